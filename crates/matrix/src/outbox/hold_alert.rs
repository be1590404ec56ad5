//! Telling the operator what a follower's events wait for.

use roomstate_protocol::delivery::Hold;

use super::checking::Checker;

/// One follower's part of the metric, which ends with the follower's task.
pub(super) struct HoldAlert {
    follower: Checker,
    warning: Option<&'static str>,
}

impl HoldAlert {
    pub fn new(follower: Checker) -> Self {
        Self { follower, warning: None }
    }

    pub fn set(&mut self, hold: Option<&Hold>) {
        let Checker { matrix, room, name, .. } = &self.follower;
        let earlier = std::mem::replace(&mut self.warning, hold.map(warning_of));
        let change = i64::from(hold.is_some()) - i64::from(earlier.is_some());
        matrix.rooms.context().metrics.queues_behind_gaps.inc_by(change);
        if let Some(warning) = self.warning.filter(|_| self.warning != earlier) {
            tracing::warn!(room = room.room_id().as_str(), server = name.as_str(), "{warning}");
        }
    }
}

impl Drop for HoldAlert {
    fn drop(&mut self) {
        self.set(None);
    }
}

fn warning_of(hold: &Hold) -> &'static str {
    match hold {
        Hold::Gap(_) => {
            "that server has built beyond a gap, and drops our events. They are kept, and arrive \
             once the gap is crossed: name a server to follow in `assume.from`"
        }
        Hold::NoUser => {
            "that server drops events that we forward for others, and knows no user of ours. They \
             are kept: let a user of this server join the room, after crossing any gap"
        }
    }
}
