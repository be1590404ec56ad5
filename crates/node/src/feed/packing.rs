//! The room's part in a feed: turning heads and events into updates and pages.

use roomstate_certificate::frame::{self, Age};
use roomstate_certificate::steps::Anchor;
use roomstate_certificate::{At, Kind};
use roomstate_event::{EventId, Keys, Pdu, SigningKey};
use roomstate_protocol::feed::wire::{PageRequest, Update};
use roomstate_room::Position;

use crate::{JobError, LiveRoom};

/// How far back a frame and a page look for events that the member lacks. What a frame misses, the
/// member notices as a gap, and asks for in a page.
const FRAME_WINDOW: usize = 1 << 14;
const PAGE_WINDOW: usize = 1 << 18;

/// Packs updates for members that hold the same heads, and may see the same copies of events.
pub(super) struct Packer<'a> {
    pub key: &'a SigningKey,
    /// One of those members.
    pub reader: &'a str,
    pub held: &'a [EventId],
}

impl Packer<'_> {
    /// The update up to `heads`. The signatures of each member's witnesses are added later.
    pub fn update(&self, room: &mut LiveRoom, heads: &[EventId]) -> Result<Update, JobError> {
        let at = At::heads(heads.iter().copied());
        let anchors = vec![Anchor { claim: room.statement(&at)?.claim, signatures: Vec::new() }];
        let certificate =
            room.prove_steps(Kind::Witnesses, &at, anchors, &Keys::default(), self.key)?;
        let positions = room.events_between(heads, self.held, frame::MAX_EVENTS, FRAME_WINDOW);
        let events = copies_for(room, self.reader, positions, Age::New)?;
        Ok(Update { certificate, frame: room.pack_frame(heads, events, Age::New)? })
    }
}

/// A frame of old events for `reader`, which may read the request's heads.
pub(super) fn page(
    room: &mut LiveRoom,
    reader: &str,
    PageRequest { from, held, heads, limit }: &PageRequest,
) -> Result<Vec<u8>, JobError> {
    let positions = room.events_between(from, held, frame::MAX_EVENTS.min(*limit), PAGE_WINDOW);
    let events = copies_for(room, reader, positions, Age::Old)?;
    Ok(room.pack_frame(heads, events, Age::Old)?)
}

/// The copies that `reader` gets of as many of these events as fit in a frame.
fn copies_for(
    room: &mut LiveRoom,
    reader: &str,
    positions: Vec<Position>,
    age: Age,
) -> Result<Vec<Pdu>, JobError> {
    let (mut events, mut bytes) = (Vec::new(), 0);
    for position in positions {
        let id = room.id_at(position);
        let copy = room.present().event_for(reader, &id)?;
        let copy =
            copy.ok_or_else(|| JobError::forbidden("your server may not read that event"))?;
        bytes += age.cost(&copy);
        if bytes > frame::MAX_BYTES {
            break;
        }
        events.push(copy);
    }
    Ok(events)
}
