//! What a held room had before a user's leave, kick or ban.

use roomstate_node::{LiveRoom, MEMBER};
use roomstate_room::{Membership, Position};

/// An event and its ancestors. The log before a removal also has other branches, which may follow another
/// removal of the same user.
pub(super) struct Past {
    pub last: Position,
    /// By distance from the removal, whether an event is among them.
    is_ancestor: Vec<bool>,
    /// For how many events, from the removal back, the parents have been noted.
    walked: usize,
    /// If the removal lies in a gap, and so has no known ancestors: the other removals since the user's last join.
    earlier: Option<Vec<Position>>,
}

impl Past {
    pub fn of(room: &LiveRoom, removal: Position) -> Self {
        let earlier = room.is_outlier_at(removal).then(|| {
            let user = room.key_at(removal).unwrap_or_default().1;
            let own = room.positions_of(MEMBER, user, Position::FIRST..removal).into_iter();
            let own = own.rev().filter(|&it| room.verdict_at(it).is_ok());
            own.take_while(|&it| room.membership_at(it) != Some(Membership::Join)).collect()
        });
        Self { last: removal, is_ancestor: vec![true], walked: 0, earlier }
    }

    pub fn contains(&mut self, room: &LiveRoom, event: Position) -> bool {
        if event >= self.last {
            return event == self.last;
        }
        if let Some(earlier) = &self.earlier {
            let pairs = Vec::from_iter(earlier.iter().map(|&it| [it, event]));
            return !room.precede(&pairs).contains(&true);
        }
        let distance = self.last - event;
        while self.walked < distance.min(self.is_ancestor.len()) {
            if self.is_ancestor[self.walked] {
                for parent in room.prev_events_at(self.last.back(self.walked)) {
                    let at = self.last - parent;
                    self.is_ancestor.resize(self.is_ancestor.len().max(at + 1), false);
                    self.is_ancestor[at] = true;
                }
            }
            self.walked += 1;
        }
        self.is_ancestor.get(distance) == Some(&true)
    }
}
