//! Copying events out of the log without unpacking them, for a server that passes thousands on.

use std::io;

use roomstate_event::codec::{DecodeError, Reader};
use roomstate_event::{EventId, Pdu, RoomVersion};
use roomstate_resolve::{Event, World};

use super::Dag;
use crate::{Log, Position, Room, RoomError, entry};

/// An event in the form in which the log has it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PackedEvent {
    /// Its ID.
    pub id: EventId,
    /// Its `prev_events` and its `auth_events`.
    pub cited: [Vec<EventId>; 2],
    /// All the rest, as [`Pdu::pack_body`] writes it.
    pub body: Vec<u8>,
}

impl From<&Pdu> for PackedEvent {
    fn from(event: &Pdu) -> Self {
        let mut body = Vec::new();
        event.pack_body(&mut body);
        let cited = [event.prev_events(), event.auth_events()].map(Vec::from);
        Self { id: event.id(), cited, body }
    }
}

impl PackedEvent {
    /// Takes the ID and the bytes on trust.
    pub(crate) fn unpack(&self, version: RoomVersion, room_id: &str) -> Result<Pdu, DecodeError> {
        let Self { id, cited: [prev, auth], body } = self;
        Pdu::unpack_stored(&mut Reader::new(body), version, room_id, prev, auth, *id)
    }

    fn read(record: &[u8], dag: &Dag) -> Result<Self, RoomError> {
        let history = &dag.history;
        let (entry, body) = entry::read_resolved(record, history)?;
        if dag.is_targeted(&entry.link.id) {
            return Ok(Self::from(&dag.shown_copy(entry.unpack(body, history)?)));
        }
        let ids = |events: &[Event]| Vec::from_iter(events.iter().map(|&it| history.id(it)));
        let cited = match entry.on_trust {
            Some(on_trust) => on_trust.cited,
            None => [&entry.edges.prev, entry.edges.written_auth(history.version())].map(ids),
        };
        Ok(Self { id: entry.link.id, cited, body: body.rest().into() })
    }
}

impl<L: Log> Room<L> {
    /// Whether an event's [stored copy](Self::stored_copy) may have more than readers get.
    pub fn may_hide(&self, id: &EventId) -> bool {
        self.dag.is_targeted(id)
    }

    /// The events at these positions, in the same order. Each body is taken off `bytes_left`, and
    /// the list ends once that is used up. Events that are neighbours in the log are read together.
    pub fn packed_events(
        &mut self,
        positions: &[Position],
        bytes_left: &mut usize,
    ) -> Result<Vec<PackedEvent>, RoomError> {
        let places = Vec::from_iter(positions.iter().map(|it| self.dag.places.get(it.event())));
        let mut events = Vec::with_capacity(places.len());
        for run in places.chunk_by(|place, next| place + 1 == *next) {
            let mut unread = run[0]..run[0] + run.len() as u64;
            let mut take = |record: &[u8], bytes_left: &mut usize| {
                let event = PackedEvent::read(record, &self.dag)?;
                *bytes_left = bytes_left.saturating_sub(event.body.len());
                events.push(event);
                Ok::<_, RoomError>(())
            };
            if run.len() > 1 && *bytes_left > 0 {
                self.log.scan_range(unread.clone(), &mut |place, record| {
                    if place != unread.start || *bytes_left == 0 {
                        return Ok(());
                    }
                    unread.start += 1;
                    take(record, bytes_left)
                        .map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))
                })?;
            }
            // A scan passes over a record that is gone. Reading it reports the damage.
            while *bytes_left > 0
                && let Some(place) = unread.next()
            {
                self.log.read(place, &mut self.buffer)?;
                take(&self.buffer, bytes_left)?;
            }
        }
        Ok(events)
    }
}

#[cfg(test)]
mod tests {
    use roomstate_testkit::hostile;

    use super::*;
    use crate::MemoryLog;

    #[test]
    fn copies_are_the_events_themselves_in_any_order_and_end_with_the_bytes() {
        for seed in 0..7 {
            let events = hostile::long_room(seed, hostile::version_of(seed), 3).pdus;
            let mut room = Room::create(events[0].clone(), MemoryLog::default()).unwrap();
            let redacted = events.iter().step_by(5).filter(|it| !it.needs_whole());
            let redacted = Vec::from_iter(redacted.map(Pdu::redacted));
            redacted.iter().chain(&events).for_each(|event| _ = room.insert(event).unwrap());

            let positions = room.all_positions().chain(room.all_positions().rev().step_by(3));
            let positions = Vec::from_iter(positions);
            let expected = positions.iter().map(|&at| (&room.event_at(at).unwrap()).into());
            let expected: Vec<PackedEvent> = expected.collect();
            assert_eq!(room.packed_events(&positions, &mut { usize::MAX }).unwrap(), expected);

            let mut bytes_left = expected[..9].iter().map(|it| it.body.len()).sum::<usize>() + 1;
            assert_eq!(room.packed_events(&positions, &mut bytes_left).unwrap(), expected[..10]);
            assert_eq!(bytes_left, 0);
        }
    }
}
