//! The events that were asked for last. Every join reads the same few: the room's settings, and
//! the parents that it shares with the joins beside it.

use std::collections::VecDeque;
use std::sync::Arc;

use roomstate_event::Pdu;
use roomstate_resolve::Event;

use crate::entry::{self, Entry};
use crate::{Log, Room, RoomError};

const MOST_KEPT: usize = 48;
/// A server holds thousands of small rooms, so a room keeps one event for this many that it has.
const EVENTS_FOR_EACH: usize = 256;

/// By their places in the log, so an erasure must clear them. The last one used is first.
#[derive(Debug, Default)]
pub struct Recent(VecDeque<(u64, Arc<(Entry, Pdu)>)>);

impl<L: Log> Room<L> {
    /// An event's record, for one that is likely to be wanted again.
    pub(crate) fn read_again(&mut self, event: Event) -> Result<Arc<(Entry, Pdu)>, RoomError> {
        let (place, Recent(kept)) = (self.dag.places.get(event), &mut self.dag.recent);
        let found = kept.iter().position(|(at, _)| *at == place).and_then(|it| kept.remove(it));
        let read = match found {
            Some((_, read)) => read,
            None => {
                self.log.read(place, &mut self.buffer)?;
                let (entry, body) = entry::read_resolved(&self.buffer, &self.dag.history)?;
                let pdu = entry.unpack(body, &self.dag.history)?;
                Arc::new((entry, pdu))
            }
        };
        kept.push_front((place, read.clone()));
        kept.truncate(MOST_KEPT.min(self.dag.history.len() / EVENTS_FOR_EACH));
        Ok(read)
    }
}
