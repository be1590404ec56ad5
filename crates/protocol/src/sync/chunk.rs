//! Events in the packed form, as gossip and bulk transfers carry them.
//!
//! ```text
//! chunk = event*
//! event = count reference*  count reference*  body     prev_events, auth_events, the rest
//! reference = 0 id[32] | distance                      a new ID, or one that came this far back
//! ```
//!
//! Every event and every new ID takes the next place in the list that distances count back in.
//! A chunk needs nothing else to be read, and the reader computes each event's ID itself.

use std::collections::HashMap;

use roomstate_event::codec::{DecodeError, Reader, Write};
use roomstate_event::{EventId, MAX_AUTH_EVENTS, MAX_PREV_EVENTS, Pdu, RoomId, RoomVersion};
use roomstate_room::PackedEvent;

/// The most events in one chunk: a few milliseconds of a room's time, so that joins get theirs.
pub const MAX_EVENTS: usize = 1024;
/// A chunk ends with the event that takes its events' bodies past this size.
pub const FULL_BYTES: usize = 2 << 20;

/// Packs events, best with ancestors first.
#[derive(Default)]
pub struct Packer {
    bytes: Vec<u8>,
    places: HashMap<EventId, u64>,
    next_place: u64,
}

impl Packer {
    /// Adds an event.
    pub fn push(&mut self, event: &Pdu) {
        self.cite([event.prev_events(), event.auth_events()]);
        event.pack_body(&mut self.bytes);
        self.list(event.id());
    }

    /// Adds an event that is packed already.
    pub fn push_packed(&mut self, PackedEvent { id, cited, body }: &PackedEvent) {
        self.cite(cited.each_ref().map(Vec::as_slice));
        self.bytes.extend(body);
        self.list(*id);
    }

    /// The size so far, in bytes.
    pub fn size(&self) -> usize {
        self.bytes.len()
    }

    /// The chunk.
    pub fn finish(self) -> Vec<u8> {
        self.bytes
    }

    fn cite(&mut self, lists: [&[EventId]; 2]) {
        for cited in lists {
            self.bytes.put_varint(cited.len() as u64);
            for id in cited {
                if let Some(place) = self.places.get(id) {
                    self.bytes.put_varint(self.next_place - place);
                } else {
                    self.bytes.put_varint(0);
                    self.bytes.extend(id.as_bytes());
                    self.list(*id);
                }
            }
        }
    }

    fn list(&mut self, id: EventId) {
        self.places.insert(id, self.next_place);
        self.next_place += 1;
    }
}

/// Reads a chunk from anybody. The events' signatures are still to be checked.
pub fn unpack(
    chunk: &[u8],
    version: RoomVersion,
    room_id: &RoomId,
) -> Result<Vec<Pdu>, DecodeError> {
    let mut input = Reader::new(chunk);
    let (mut events, mut listed) = (Vec::new(), Vec::new());
    while !input.is_empty() {
        if events.len() == MAX_EVENTS {
            return Err(DecodeError("too many events in one chunk"));
        }
        let prev = read_references(&mut input, MAX_PREV_EVENTS, &mut listed)?;
        let auth = read_references(&mut input, MAX_AUTH_EVENTS, &mut listed)?;
        let event = Pdu::unpack_body(&mut input, version, room_id, &prev, &auth)
            .ok()
            .filter(|event| event.room_id() == room_id)
            .ok_or(DecodeError("not a valid event of this room"))?;
        listed.push(event.id());
        events.push(event);
    }
    Ok(events)
}

fn read_references(
    input: &mut Reader,
    max: usize,
    listed: &mut Vec<EventId>,
) -> Result<Vec<EventId>, DecodeError> {
    let count = input.count(max)?;
    let mut read_one = || match input.varint()? {
        0 => {
            let id = EventId::from_bytes(input.array()?);
            listed.push(id);
            Ok(id)
        }
        distance => (listed.len() as u64)
            .checked_sub(distance)
            .map(|place| listed[place as usize])
            .ok_or(DecodeError("a reference to before the chunk")),
    };
    (0..count).map(|_| read_one()).collect()
}

#[cfg(test)]
mod tests {
    use roomstate_event::{SigningKey, Template};

    use super::*;

    const ROOM: &str = "!room:a.example";

    #[test]
    fn a_chunk_gives_back_its_events_and_damage_never_gives_them() {
        let key = SigningKey::from_seed("a.example", "a", [1; 32]);
        let mut events: Vec<Pdu> = Vec::new();
        for depth in 0..6 {
            let template = Template {
                room_id: ROOM.into(),
                sender: "@a:a.example".into(),
                event_type: "m.room.message".into(),
                content: format!(r#"{{"body":"{depth}"}}"#),
                prev_events: events.iter().rev().take(2).map(Pdu::id).collect(),
                auth_events: vec![EventId::from_bytes([7; 32])],
                depth,
                ..Template::default()
            };
            let event = template.build(RoomVersion::V11).unwrap().sign(&key);
            events.push(if depth == 3 { event.redacted() } else { event });
        }
        let mut packer = Packer::default();
        events.iter().for_each(|event| packer.push(event));
        let (size, chunk) = (packer.size(), packer.finish());
        assert_eq!(size, chunk.len());
        let mut packer = Packer::default();
        events.iter().for_each(|event| packer.push_packed(&event.into()));
        assert_eq!(packer.finish(), chunk);
        let copies_of = |id: &[u8]| chunk.windows(id.len()).filter(|bytes| *bytes == id).count();
        assert_eq!([copies_of(&[7; 32]), copies_of(events[0].id().as_bytes())], [1, 0]);
        let as_json = |events: &[Pdu]| events.iter().map(Pdu::to_json).collect::<Vec<_>>();
        let read =
            |chunk: &[u8]| unpack(chunk, RoomVersion::V11, &ROOM.into()).map(|it| as_json(&it));
        assert_eq!(read(&chunk), Ok(as_json(&events)));

        for place in 0..chunk.len() {
            let mut damaged = chunk.clone();
            damaged[place] ^= 0x41;
            assert_ne!(read(&damaged), Ok(as_json(&events)));
            assert_ne!(read(&chunk[..place]), Ok(as_json(&events)));
        }
    }
}
