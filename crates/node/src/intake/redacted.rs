//! The events of which a redacted copy was lately refused, so that the operator can be told why
//! they are still missing.

use std::collections::VecDeque;

use parking_lot::Mutex;
use roomstate_event::{EventId, Pdu};

const MOST_KEPT: usize = 1024;

/// The latest events that were refused because only a whole copy will do.
#[derive(Default)]
pub struct Redacted(Mutex<VecDeque<EventId>>);

impl Redacted {
    /// Notes those of the events that do not count for being redacted.
    pub fn note_among(&self, events: &[Pdu]) {
        for event in events.iter().filter(|it| it.is_too_redacted()) {
            let mut ids = self.0.lock();
            if !ids.contains(&event.id()) {
                ids.truncate(MOST_KEPT - 1);
                ids.push_front(event.id());
            }
        }
    }

    /// Those of `missing` that are missing for that reason.
    pub fn among(&self, missing: &[EventId]) -> Vec<EventId> {
        let ids = self.0.lock();
        missing.iter().copied().filter(|id| ids.contains(id)).collect()
    }
}
