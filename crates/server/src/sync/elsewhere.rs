//! Recent events that another server is known to have, with all their ancestors.
//!
//! An event that builds only on such parents needs no more than a plain copy. Asking its holder to
//! resolve it as well would make every acknowledgement in a heal wait for a second server's merge.

use std::collections::HashSet;

use parking_lot::Mutex;
use roomstate_event::EventId;

/// A few seconds of a very busy room. What is forgotten only costs a copy some time.
const GENERATION: usize = 2048;

/// The newer generation, and the older.
#[derive(Default)]
pub(crate) struct Elsewhere(Mutex<[HashSet<EventId>; 2]>);

impl Elsewhere {
    /// Notes events that are a peer's heads, that it has gossiped, or that were acknowledged here.
    pub fn note(&self, events: impl IntoIterator<Item = EventId>) {
        let [newer, older] = &mut *self.0.lock();
        for event in events {
            if newer.len() == GENERATION {
                *older = std::mem::take(newer);
            }
            newer.insert(event);
        }
    }

    pub fn has_all(&self, events: &[EventId]) -> bool {
        let generations = self.0.lock();
        events.iter().all(|event| generations.iter().any(|it| it.contains(event)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_keeps_the_newest_and_vouches_for_no_other() {
        let id = |number: usize| {
            EventId::from_bytes(std::array::from_fn(|byte| (number >> (byte % 2 * 8)) as u8))
        };
        let (elsewhere, end) = (Elsewhere::default(), 2 * GENERATION + 1);
        elsewhere.note((0..end).map(id));
        assert!(elsewhere.has_all(&[id(GENERATION), id(end - 1)]));
        assert!(!elsewhere.has_all(&[id(end - 1), id(end)]) && !elsewhere.has_all(&[id(0)]));
    }
}
