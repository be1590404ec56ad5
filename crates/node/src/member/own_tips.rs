//! Which of its own events a member asks about, when its heads may have moved to another branch.

use std::collections::BTreeSet;

use roomstate_event::EventId;
use serde::{Deserialize, Serialize};

const MOST_TIPS: usize = 32;

/// Between two jumps of the heads, each of our events descends from the one before. So the last ones before
/// the jumps lead to all.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct OwnTips {
    /// How many events have been added.
    count: u64,
    /// The last of them, unless it is among the tips.
    newest: Option<EventId>,
    tips: Vec<EventId>,
    /// How many jumps there have been, and how many there were at the last check.
    jumps: u64,
    checked: u64,
}

impl OwnTips {
    /// Adds an event that the heads have come to lead to, and returns its number.
    pub fn add(&mut self, id: EventId) -> u64 {
        (self.newest, self.count) = (Some(id), self.count + 1);
        self.count - 1
    }

    /// Notes that the heads may no longer lead to all of them.
    pub fn note_jump(&mut self) {
        if let Some(id) = self.newest.take() {
            self.add_tip(id);
        }
        self.jumps += u64::from(!self.tips.is_empty());
    }

    pub fn needs_check(&self) -> bool {
        self.checked < self.jumps
    }

    pub fn tips(&self) -> &[EventId] {
        &self.tips
    }

    /// Notes which of the events `asked` for, oldest first, the heads led to when this was as `then`.
    pub fn note_check(&mut self, then: &Self, asked: &[EventId], reached: &BTreeSet<EventId>) {
        self.checked = self.checked.max(then.jumps);
        self.tips.retain(|id| reached.contains(id) || !asked.contains(id));
        for pair in asked.windows(2) {
            if reached.contains(&pair[0]) && !reached.contains(&pair[1]) {
                self.add_tip(pair[0]);
            }
        }
    }

    fn add_tip(&mut self, id: EventId) {
        self.tips.retain(|it| *it != id);
        self.tips.truncate(MOST_TIPS - 1);
        self.tips.insert(0, id);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_tips_lead_to_every_event_that_is_not_owed() {
        let [a, b, c] = [1, 2, 3].map(|it| EventId::from_bytes([it; 32]));
        let mut own = OwnTips::default();
        own.note_jump();
        assert!(!own.needs_check());

        assert_eq!([own.add(a), own.add(b)], [0, 1]);
        own.note_jump();
        let then = own.clone();
        assert_eq!(own.tips(), [b]);

        // Another event and another jump come while the witnesses are asked.
        own.add(c);
        own.note_jump();
        own.note_check(&then, &[a, b], &BTreeSet::from([a]));
        assert!(own.needs_check());
        assert_eq!(own.tips(), [a, c]);

        own.note_check(&own.clone(), &[], &BTreeSet::new());
        assert!(!own.needs_check());
    }
}
