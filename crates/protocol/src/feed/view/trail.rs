//! A member's heads, and some earlier ones to go back to if those vanish.

use std::collections::BTreeMap;

use roomstate_certificate::marks::MAX_LISTED;
use roomstate_event::EventId;
use serde::{Deserialize, Serialize};

use super::MoveNumber;

/// How many earlier heads are kept.
const MAX_EARLIER: usize = 16;

/// The heads that one move has led to.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stop {
    /// That move.
    pub number: MoveNumber,
    /// The heads, in the order of their IDs.
    pub heads: Vec<EventId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Trail {
    pub present: Stop,
    /// The oldest first. They lie further apart the older they are.
    pub earlier: Vec<Stop>,
    /// By the move that has brought it, each event since the oldest of those that may be a restriction.
    restrictions: BTreeMap<EventId, MoveNumber>,
}

impl Trail {
    pub fn new(heads: Vec<EventId>) -> Self {
        Self {
            present: Stop { number: 0, heads },
            earlier: Vec::new(),
            restrictions: BTreeMap::new(),
        }
    }

    /// The newest first.
    pub fn stops(&self) -> impl Iterator<Item = &Stop> {
        [&self.present].into_iter().chain(self.earlier.iter().rev())
    }

    pub fn restrictions_after(&self, number: MoveNumber) -> impl Iterator<Item = EventId> {
        self.restrictions.iter().filter(move |(_, at)| **at > number).map(|(id, _)| *id)
    }

    /// Moves on from one of the stops, and forgets those after it.
    pub fn advance(&mut self, from: MoveNumber, heads: Vec<EventId>) {
        let next = Stop { number: self.present.number + 1, heads };
        self.earlier.push(std::mem::replace(&mut self.present, next));
        self.earlier.retain(|it| it.number <= from);
        if self.earlier.len() > MAX_EARLIER {
            // The stop whose neighbours are closest together, for their age.
            let (now, stops) = (self.present.number, &self.earlier);
            let spacing = |at: &usize| {
                ((stops[at + 1].number - stops[at - 1].number) << 8) / (now - stops[at + 1].number)
            };
            let least_needed = (1..stops.len() - 1).min_by_key(spacing);
            self.earlier.remove(least_needed.unwrap_or_default());
        }
    }

    pub fn note_restriction(&mut self, id: EventId, at: MoveNumber) {
        let noted = self.restrictions.entry(id).or_default();
        *noted = at.max(*noted);
        // No question could list them all.
        while self.restrictions.len() > MAX_LISTED {
            self.forbid_going_before(self.restrictions.values().copied().min().unwrap_or_default());
        }
    }

    pub fn drop_restriction(&mut self, id: &EventId) {
        self.restrictions.remove(id);
    }

    /// Forgets the stops before a move, whose restrictions are not all known.
    pub fn forbid_going_before(&mut self, number: MoveNumber) {
        self.earlier.retain(|it| it.number >= number);
        self.restrictions.retain(|_, at| *at > number);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn few_stops_are_kept_and_one_is_near_any_age() {
        let mut trail = Trail::new(Vec::new());
        for number in 0..100_000 {
            trail.advance(number, Vec::new());
        }
        assert_eq!(trail.earlier.len(), MAX_EARLIER);
        let ages = Vec::from_iter(trail.stops().skip(1).map(|it| trail.present.number - it.number));
        assert_eq!((ages[0], ages[MAX_EARLIER - 1]), (1, 100_000));
        assert!(ages.windows(2).all(|it| it[1] <= 8 * it[0]), "{ages:?}");
    }

    #[test]
    fn no_stop_is_kept_with_more_restrictions_after_it_than_a_question_lists() {
        let mut trail = Trail::new(Vec::new());
        for number in 0..3_u8 {
            trail.advance(number.into(), Vec::new());
            for index in 0..=u8::MAX {
                let bytes = std::array::from_fn(|at| if at == 0 { number } else { index });
                trail.note_restriction(EventId::from_bytes(bytes), trail.present.number);
            }
        }
        assert_eq!(Vec::from_iter(trail.stops().map(|it| it.number)), [3, 2, 1]);
        assert_eq!(trail.restrictions_after(1).count(), MAX_LISTED);
    }
}
