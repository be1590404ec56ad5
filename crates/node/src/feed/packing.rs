//! The room's part in a feed: turning heads and events into updates and pages.

use roomstate_certificate::frame::{self, Age};
use roomstate_certificate::steps::Anchor;
use roomstate_certificate::{At, Kind};
use roomstate_event::{EventId, Keys, Pdu, SigningKey};
use roomstate_protocol::feed::wire::{MAX_HEADS, MAX_STEPS_BYTES, PageRequest, Update};
use roomstate_room::{Budget, Position, RoomError};

use crate::{JobError, LiveRoom};

/// How far back a frame and a page look for events that the member lacks. What a frame misses, the
/// member notices as a gap, and asks for in a page.
const FRAME_WINDOW: usize = 1 << 14;
const PAGE_WINDOW: usize = 1 << 18;
/// The most work that the steps of one update may take. Beyond it, members wait for witnesses.
const STEPS_BUDGET: Budget = Budget::of_steps(128);

/// What stands behind the heads of an update.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Basis {
    /// Signatures of the member's witnesses, which are added for each member.
    Witnesses,
    /// Steps from the heads that the member has.
    Steps,
}

/// Packs updates for members that hold the same heads, and may see the same copies of events.
pub(super) struct Packer<'a> {
    pub key: &'a SigningKey,
    pub event_keys: &'a Keys,
    /// One of those members.
    pub reader: &'a str,
    pub held: &'a [EventId],
}

impl Packer<'_> {
    /// The update up to `heads`, with the heads that it ends at. There is none if steps would
    /// bring nothing new, or would cost too much.
    pub fn update(
        &self,
        room: &mut LiveRoom,
        heads: &[EventId],
        basis: Basis,
    ) -> Result<Option<(Update, Vec<EventId>)>, JobError> {
        let proven = match basis {
            Basis::Witnesses => Some(self.on_witnesses(room, heads)?),
            Basis::Steps => self.on_steps(room, heads)?,
        };
        let Some((certificate, at)) = proven else { return Ok(None) };
        let heads = at.events();
        let positions = room.events_between(heads, self.held, frame::MAX_EVENTS, FRAME_WINDOW);
        let events = copies_for(room, self.reader, positions, Age::New)?;
        let frame = room.pack_frame(heads, events, Age::New)?;
        Ok(Some((Update { certificate, frame }, heads.into())))
    }

    fn on_witnesses(
        &self,
        room: &mut LiveRoom,
        heads: &[EventId],
    ) -> Result<(Vec<u8>, At), JobError> {
        let at = At::heads(heads.iter().copied());
        let anchors = vec![Anchor { claim: room.statement(&at)?.claim, signatures: Vec::new() }];
        Ok((room.prove_steps(Kind::Witnesses, &at, anchors, self.event_keys, self.key)?, at))
    }

    fn on_steps(
        &self,
        room: &mut LiveRoom,
        heads: &[EventId],
    ) -> Result<Option<(Vec<u8>, At)>, JobError> {
        if self.held.iter().any(|id| room.position(id).is_none()) {
            return Ok(None);
        }
        // Steps say nothing of their age, so a member takes only heads that descend from its own.
        let dropped = room.events_between(self.held, heads, frame::MAX_EVENTS, FRAME_WINDOW);
        let is_dropped = |id: &&EventId| room.position(id).is_some_and(|it| dropped.contains(&it));
        let at = At::heads(heads.iter().chain(self.held.iter().filter(is_dropped)).copied());
        if at.events().len() > MAX_HEADS {
            return Ok(None);
        }
        let mut anchors = Vec::new();
        for id in self.held {
            let claim = room.statement(&At::Event(*id))?.claim;
            anchors.push(Anchor { claim, signatures: Vec::new() });
        }
        let certificate = room.check_budget(&at, self.held, STEPS_BUDGET).and_then(|()| {
            room.prove_steps(Kind::Checkpoint, &at, anchors, self.event_keys, self.key)
        });
        match certificate {
            Ok(bytes) => Ok((bytes.len() <= MAX_STEPS_BYTES).then_some((bytes, at))),
            Err(RoomError::TooFar | RoomError::Unprovable(_)) => Ok(None),
            Err(error) => Err(error.into()),
        }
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
