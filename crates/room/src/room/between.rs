//! The events that lie between two sets of heads.

use roomstate_event::EventId;

use crate::{Log, Position, Room};

/// How an event was reached by [`Room::events_between`]. Being held wins over being wanted.
const WANTED: u8 = 1;
const HELD: u8 = 2;

impl<L: Log> Room<L> {
    /// The positions of the events `from` and of their ancestors by `prev_events`, the newest
    /// first, without the events `held` and their ancestors. Unknown IDs are passed over.
    ///
    /// The list ends after `limit` events, or once the walk has gone `window` positions back from
    /// the newest of all those events, so one that cites an ancient parent costs no more than that.
    pub fn events_between(
        &self,
        from: &[EventId],
        held: &[EventId],
        limit: usize,
        window: usize,
    ) -> Vec<Position> {
        self.events_between_unless(from, held, (limit, window), |_| false)
    }

    /// The same for a caller that can tell at a glance that an event `is_held`, and so are its
    /// ancestors. The walk does not have to go through those.
    pub fn events_between_unless(
        &self,
        from: &[EventId],
        held: &[EventId],
        (limit, window): (usize, usize),
        is_held: impl Fn(Position) -> bool,
    ) -> Vec<Position> {
        let positions = |ids: &[EventId]| {
            Vec::from_iter(ids.iter().filter_map(|id| self.position(id)).filter(|&it| !is_held(it)))
        };
        let (from, held) = (positions(from), positions(held));
        let newest = from.iter().chain(&held).copied().max().unwrap_or(Position::FIRST);
        let mut walk = Walk { newest, window, marks: Vec::new(), wanted: 0 };
        held.into_iter().for_each(|position| walk.mark(position, HELD));
        from.into_iter().for_each(|position| walk.mark(position, WANTED));

        let (mut found, mut distance) = (Vec::new(), 0);
        while walk.wanted > 0 && found.len() < limit {
            let (position, mark) = (newest.back(distance), walk.marks[distance]);
            if mark == WANTED {
                found.push(position);
                walk.wanted -= 1;
            }
            if mark != 0 {
                let parents = self.prev_events_at(position).filter(|&parent| !is_held(parent));
                parents.for_each(|parent| walk.mark(parent, mark));
            }
            distance += 1;
        }
        found
    }
}

/// Marks on the events near the newest, by their distance from it.
struct Walk {
    newest: Position,
    window: usize,
    marks: Vec<u8>,
    /// How many events are marked as wanted, and have yet to be visited.
    wanted: usize,
}

impl Walk {
    fn mark(&mut self, position: Position, mark: u8) {
        let distance = self.newest - position;
        if distance >= self.window {
            return;
        }
        self.marks.resize(self.marks.len().max(distance + 1), 0);
        let (old, new) = (self.marks[distance], self.marks[distance].max(mark));
        self.wanted = self.wanted + usize::from(new == WANTED) - usize::from(old == WANTED);
        self.marks[distance] = new;
    }
}
