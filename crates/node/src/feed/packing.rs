//! The room's part in a feed: turning heads and events into updates and pages.

use bytes::Bytes;
use roomstate_certificate::frame::{self, Age};
use roomstate_certificate::steps::Anchor;
use roomstate_certificate::{At, Kind, MAX_SEALS, Seals, Statement};
use roomstate_event::{EventId, Keys, Pdu, ServerName, SigningKey};
use roomstate_protocol::feed::publisher::Heads;
use roomstate_protocol::feed::wire::{PageRequest, Unmerged, Update};
use roomstate_room::Position;

use crate::{JobError, LiveRoom};

/// How far back a frame and a page look for events that the member lacks. What a frame misses, the
/// member notices as a gap, and asks for in a page.
const FRAME_WINDOW: usize = 1 << 14;
const PAGE_WINDOW: usize = 1 << 18;
/// About as many ordinary events as fit in a frame.
const UNMERGED_EVENTS: usize = 200;

/// What one round of the feed is about.
pub(super) struct Round {
    pub heads: Heads,
    /// What the witnesses must sign about the heads.
    pub statement: Statement,
    /// The newest of the forward extremities that the heads leave out, oldest first.
    pub unmerged: Seals,
    /// The `origin_server_ts` of each of those.
    unmerged_ms: Vec<i64>,
    /// Whether the heads leave events out only to spare the witnesses, so that the next round is due.
    pub lags: bool,
}

/// The part of a message that members share.
#[derive(Clone)]
pub(super) struct Body {
    pub bytes: Bytes,
    /// The events that it ends at. The next message of its kind leaves out their ancestors.
    pub tips: Heads,
}

impl Round {
    pub fn choose(room: &mut LiveRoom) -> Result<Self, JobError> {
        let (heads, lags) = room.present().parents_for_feed()?;
        let at = At::heads(heads);
        let others = room.present().unmerged_for_feed(at.events())?;
        let newest = &others[others.len().saturating_sub(MAX_SEALS)..];
        let links = newest.iter().filter_map(|id| room.link(id)).collect();
        let positions = newest.iter().filter_map(|id| room.position(id));
        let unmerged_ms = positions.map(|position| room.timestamp_at(position)).collect();
        let statement = room.statement(&at)?;
        let unmerged = Seals { create: statement.create, links };
        Ok(Self { heads: at.events().into(), statement, unmerged, unmerged_ms, lags })
    }

    /// The unmerged extremities from before a moment. A member that joined then does not wait for them.
    pub fn unmerged_before(&self, unix_ms: i64) -> Heads {
        let links = self.unmerged.links.iter().zip(&self.unmerged_ms);
        links.filter(|(_, sent_ms)| **sent_ms < unix_ms).map(|(link, _)| link.id).collect()
    }

    /// The update for members that have the heads `held`, and may see the same copies of events as
    /// `reader`. The signatures of each member's witnesses are added later.
    pub fn update(
        &self,
        room: &mut LiveRoom,
        (reader, held): (&str, &[EventId]),
        key: &SigningKey,
    ) -> Result<Body, JobError> {
        let (claim, at) = (self.statement.claim.clone(), self.statement.claim.at());
        let anchors = vec![Anchor { claim, signatures: Vec::new() }];
        let certificate = room.prove_steps(Kind::Witnesses, &at, anchors, &Keys::default(), key)?;
        let positions = room.events_between(&self.heads, held, frame::MAX_EVENTS, FRAME_WINDOW);
        let events = copies_for(room, reader, positions, Age::New)?;
        let frame = room.pack_frame(&self.heads, events, Age::New)?;
        Ok(Body {
            bytes: Update { certificate, frame }.to_bytes().into(),
            tips: self.heads.clone(),
        })
    }

    /// The events from the unmerged extremities `wanted` down, for members that have this round's
    /// heads and the extremities `sent`. If they do not all fit, the newer ones wait for a later round.
    pub fn unmerged_events(
        &self,
        room: &mut LiveRoom,
        (reader, sent): (&str, &[EventId]),
        mut wanted: &[EventId],
    ) -> Result<Body, JobError> {
        let held = [&self.heads[..], sent].concat();
        let positions = loop {
            let positions = room.present().unmerged_events(wanted, &held, frame::MAX_EVENTS);
            if positions.len() <= UNMERGED_EVENTS || wanted.len() == 1 {
                break positions;
            }
            wanted = &wanted[..wanted.len() * 2 / 3];
        };
        let events = copies_for(room, reader, positions, Age::Unmerged)?;
        let frame = room.pack_frame(&self.heads, events, Age::Unmerged)?;
        let ids = self.unmerged.links.iter().map(|link| link.id);
        let tips = ids.filter(|id| wanted.contains(id) || sent.contains(id)).collect();
        Ok(Body { bytes: Unmerged { seals: self.unmerged.clone(), frame }.to_bytes().into(), tips })
    }
}

/// A frame of old events for `reader`, which may read the request's heads.
pub(super) fn page(
    room: &mut LiveRoom,
    reader: &ServerName,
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
