//! What choosing parents needs to know of a room.

pub use roomstate_room::{Effect, Position};

/// A room's resolved events. A server implements this on its room, and a simulation on a model.
pub trait Graph {
    /// The position that the next event will get.
    fn end(&self) -> Position;

    /// The accepted events that have no accepted descendant, oldest first.
    fn forward_extremities(&self) -> Vec<Position>;

    /// An event's `prev_events`.
    fn prev_events(&self, event: Position) -> impl Iterator<Item = Position>;

    /// What an event does to the state.
    fn effect(&self, event: Position) -> Effect;

    /// The user ID of an event's sender.
    fn sender(&self, event: Position) -> &str;

    /// An event's `origin_server_ts`.
    fn timestamp(&self, event: Position) -> i64;

    /// Replays `candidates` over the state after `parents`, in Matrix's power order, and returns
    /// those that pass. `merged` holds the parents and their ancestors.
    fn replay(
        &mut self,
        parents: &[Position],
        merged: &Ancestors,
        candidates: &[Position],
    ) -> Vec<Position>;
}

/// Some events and all their ancestors, as one bit for each position.
#[derive(Clone, Debug, Default)]
pub struct Ancestors(Vec<u64>);

impl Ancestors {
    /// Whether the event is in the set.
    pub fn contains(&self, event: Position) -> bool {
        let event = event.index();
        self.0.get(event / 64).is_some_and(|word| word >> (event % 64) & 1 == 1)
    }

    /// Adds `tips` and their ancestors, and returns how many events that were.
    pub fn add<I: Iterator<Item = Position>>(
        &mut self,
        tips: &[Position],
        parents_of: impl Fn(Position) -> I,
    ) -> usize {
        let words = tips.iter().map(|tip| tip.index() / 64 + 1).fold(self.0.len(), usize::max);
        self.0.resize(words, 0);
        let (mut unvisited, mut added) = (Vec::new(), 0);
        let mut mark = |event: Position, unvisited: &mut Vec<Position>| {
            if !self.contains(event) {
                self.0[event.index() / 64] |= 1 << (event.index() % 64);
                unvisited.push(event);
                added += 1;
            }
        };
        tips.iter().for_each(|&tip| mark(tip, &mut unvisited));
        while let Some(event) = unvisited.pop() {
            parents_of(event).for_each(|parent| mark(parent, &mut unvisited));
        }
        added
    }

    /// The positions below `end` that are not in the set, in order.
    pub fn others(&self, end: Position) -> impl DoubleEndedIterator<Item = Position> {
        let with_gaps =
            (0..end.index().div_ceil(64)).filter(|&word| self.0.get(word) != Some(&u64::MAX));
        let positions = with_gaps.flat_map(|word| 64 * word..64 * (word + 1)).map(Position::new);
        positions.filter(move |&event| event < end && !self.contains(event))
    }

    /// Removes every event from `start` on, and perhaps a few before it.
    pub(super) fn truncate(&mut self, start: Position) {
        self.0.truncate(start.index() / 64);
    }
}
