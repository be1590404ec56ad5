//! Searching a state, the entries that changed last first.

use roomstate_event::EventId;
use roomstate_resolve::{Event, History, StateId, World};
use roomstate_rules::Membership;

use super::Scan;
use crate::RoomView;

/// Which entries a [`Search`] is for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Filter {
    /// Any.
    #[default]
    All,
    /// Those that are not memberships.
    Settings,
    /// Users with this membership.
    Members(Membership),
}

/// One page of the entries of a state whose type or state key contains some text.
///
/// A state is kept as changes to an earlier one. This follows them back to the empty state, and the
/// first change that it meets for a key is the entry.
#[derive(Debug)]
pub struct Search {
    text: String,
    filter: Filter,
    to_skip: usize,
    limit: usize,
    state: StateId,
    /// How many of that state's changes have been looked at.
    changes_done: usize,
    /// One bit for each key.
    met: Vec<u64>,
    /// The entries' events.
    pub found: Vec<EventId>,
}

impl Search {
    /// Up to `limit` entries, after the first `skip`.
    pub fn new(state: StateId, text: String, filter: Filter, skip: usize, limit: usize) -> Self {
        let (met, found) = (Vec::new(), Vec::new());
        Self { text, filter, to_skip: skip, limit, state, changes_done: 0, met, found }
    }

    fn meet(&mut self, history: &History, [old, new]: [Option<Event>; 2]) {
        let Some(key) = new.or(old).and_then(|event| history.key_at(event)) else { return };
        let (word, bit) = (&mut self.met[key.index() / 64], 1 << (key.index() % 64));
        let is_first = std::mem::replace(word, *word | bit) & bit == 0;
        let Some(event) = new.filter(|_| is_first) else { return };
        let membership = history.auth_fields_at(event).membership();
        let passes = match self.filter {
            Filter::All => true,
            Filter::Settings => membership.is_none(),
            Filter::Members(wanted) => membership == Some(wanted),
        };
        let has_text = |(a, b): (&str, &str)| b.contains(&self.text) || a.contains(&self.text);
        if passes && has_text(history.names().name(key)) {
            match self.to_skip {
                0 => self.found.push(history.id(event)),
                _ => self.to_skip -= 1,
            }
        }
    }
}

impl Scan for Search {
    fn advance(&mut self, room: &impl RoomView, budget: usize) -> bool {
        let history = room.events();
        self.met.resize(history.names().len().div_ceil(64), 0);
        for _ in 0..budget {
            if self.state == StateId::EMPTY || self.found.len() == self.limit {
                return true;
            }
            let (base, changes) = history.derivation(self.state);
            if let Some(&change) = changes.get(self.changes_done) {
                self.meet(history, change);
            }
            self.changes_done += 1;
            if self.changes_done >= changes.len() {
                (self.state, self.changes_done) = (base, 0);
            }
        }
        false
    }
}
