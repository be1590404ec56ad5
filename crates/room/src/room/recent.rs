//! The events that were asked for last. Every join reads the same few: the room's settings, and
//! the parents that it shares with the joins beside it. A frame reads each of its events twice, and
//! the frames of one round have mostly the same events.

use std::sync::Arc;

use hashbrown::HashMap;
use roomstate_event::Pdu;
use roomstate_resolve::Event;

use crate::entry::Entry;
use crate::{Log, Room, RoomError};

/// How many events, and how many bytes of content, one generation has at most.
const MOST_KEPT: usize = 1024;
const MOST_BYTES: usize = 1 << 20;
/// A server holds thousands of small rooms, so a room keeps one event for this many that it has.
const EVENTS_FOR_EACH: usize = 512;

/// By their places in the log, so an erasure must clear them. When the young ones are too many, they
/// take the place of the old.
#[derive(Debug, Default)]
pub struct Recent {
    young: HashMap<u64, Kept>,
    young_bytes: usize,
    old: HashMap<u64, Kept>,
}

type Kept = Arc<(Entry, Pdu)>;

impl<L: Log> Room<L> {
    /// An event's record, for one that is likely to be wanted again.
    pub(crate) fn read_again(&mut self, event: Event) -> Result<Kept, RoomError> {
        let (place, recent) = (self.dag.places.get(event), &mut self.dag.recent);
        if let Some(read) = recent.young.get(&place) {
            return Ok(read.clone());
        }
        let read = match recent.old.remove(&place) {
            Some(read) => read,
            None => {
                let (entry, stored) = self.read_stored(event)?;
                Arc::new((entry, self.dag.shown_copy(stored)))
            }
        };
        let recent = &mut self.dag.recent;
        let most = MOST_KEPT.min(self.dag.history.len() / EVENTS_FOR_EACH);
        if recent.young.len() >= most || recent.young_bytes >= MOST_BYTES {
            (recent.old, recent.young_bytes) = (std::mem::take(&mut recent.young), 0);
        }
        if most > 0 {
            recent.young_bytes += read.1.content().len();
            recent.young.insert(place, read.clone());
        }
        Ok(read)
    }
}
