//! Telling the operator that a follower's events wait behind a gap.

use super::checking::Checker;

/// One follower's part of the metric, which ends with the follower's task.
pub(super) struct GapAlert {
    follower: Checker,
    is_raised: bool,
}

impl GapAlert {
    pub fn new(follower: Checker) -> Self {
        Self { follower, is_raised: false }
    }

    pub fn set(&mut self, is_behind_gap: bool) {
        let Checker { matrix, room, name, .. } = &self.follower;
        let gauge = &matrix.rooms.context().metrics.queues_behind_gaps;
        match (std::mem::replace(&mut self.is_raised, is_behind_gap), is_behind_gap) {
            (false, true) => {
                gauge.inc();
                tracing::warn!(
                    room = room.room_id().as_str(),
                    server = name.as_str(),
                    "that server has built beyond a gap, and drops our events. They are kept, and \
                     arrive once the gap is crossed: name a server to follow in `assume.from`"
                );
            }
            (true, false) => drop(gauge.dec()),
            _ => {}
        }
    }
}

impl Drop for GapAlert {
    fn drop(&mut self) {
        self.set(false);
    }
}
