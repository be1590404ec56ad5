//! The room's part in a feed: turning heads and events into updates and pages.

use std::collections::VecDeque;

use bytes::Bytes;
use parking_lot::Mutex;
use roomstate_certificate::frame::{self, Age};
use roomstate_certificate::steps::Anchor;
use roomstate_certificate::{At, Kind, MAX_SEALS, Seals, Statement};
use roomstate_event::{EventId, Keys, Pdu, ServerName, SigningKey};
use roomstate_federation::now_ms;
use roomstate_protocol::Timers;
use roomstate_protocol::feed::AncestorCache;
use roomstate_protocol::feed::publisher::Heads;
use roomstate_protocol::feed::wire::{PageRequest, Unmerged, Update};
use roomstate_protocol::parents::Ancestors;
use roomstate_room::Position;

use crate::policy::RoomPolicy;
use crate::rooms::require_not_stuck;
use crate::{JobError, LiveRoom};

/// How far back a frame and a page look for events that the member lacks. What a frame misses, the
/// member notices as a gap, and asks for in a page.
const FRAME_WINDOW: usize = 1 << 14;
const PAGE_WINDOW: usize = 1 << 18;
/// About as many ordinary events as fit in a frame.
const ORDINARY_EVENTS: usize = 200;
/// Among so many of the newest events, the witnesses are asked about all that are unmerged. In a burst
/// every forward extremity is a moment old and some witness lacks it, but each has its parents.
const NEWEST_WINDOW: usize = 128;
/// How many of its bodies a round keeps.
const KEPT_BODIES: usize = 8;

/// What one round of the feed is about.
pub(super) struct Round {
    pub heads: Heads,
    /// What the witnesses must sign about the heads.
    pub statement: Statement,
    /// The newest of the events that the heads leave out, oldest first.
    pub unmerged: Seals,
    /// The `origin_server_ts` of each of those.
    unmerged_ms: Vec<i64>,
    /// How many forward extremities the heads leave out.
    left_out: usize,
    /// Whether the heads leave events out only to spare the witnesses, so that the next round is due.
    pub lags: bool,
    /// Whether the room has a policy entry.
    pub has_policy: bool,
    /// What was packed last. Members are served in several groups, as their witnesses answer.
    bodies: Mutex<VecDeque<(Lack, Body)>>,
}

/// What some members lack of a round.
#[derive(Clone, PartialEq)]
pub(super) enum Lack {
    /// The heads, for members that have the heads `held`.
    Update { held: Heads },
    /// The unmerged events `wanted`, for members that have the round's heads and the events `sent`.
    Unmerged { sent: Heads, wanted: Vec<EventId> },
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
        require_not_stuck(room)?;
        room.present().note_feed();
        let (heads, lags) = room.present().parents_for_feed()?;
        let at = At::heads(heads);
        let tips = room.present().unmerged_for_feed(at.events())?;
        let tips = &tips[tips.len().saturating_sub(MAX_SEALS)..];
        let mut others = room.events_between(tips, at.events(), NEWEST_WINDOW, NEWEST_WINDOW);
        others.extend(tips.iter().filter_map(|id| room.position(id)));
        others.sort_unstable();
        others.dedup();
        let newest = &others[others.len().saturating_sub(MAX_SEALS)..];
        let links = newest.iter().filter_map(|&it| room.link(&room.id_at(it))).collect();
        let unmerged_ms = newest.iter().map(|&position| room.timestamp_at(position)).collect();
        let left_out = room.heads().iter().filter(|id| !at.events().contains(id)).count();
        let statement = room.statement(&at)?;
        let unmerged = Seals { create: statement.create, links };
        Ok(Self {
            heads: at.events().into(),
            statement,
            unmerged,
            unmerged_ms,
            left_out,
            lags,
            has_policy: RoomPolicy::of_present(room)?.is_some(),
            bodies: Mutex::default(),
        })
    }

    /// What `reader` is sent. All readers that see all messages get the same.
    pub fn pack(
        &self,
        room: &mut LiveRoom,
        reader: &str,
        lack: &Lack,
        key: &SigningKey,
    ) -> Result<Body, JobError> {
        let (mut bodies, is_shared) =
            (self.bodies.lock(), room.present().sees_all_messages(reader)?);
        if let Some((_, body)) = bodies.iter().find(|(it, _)| is_shared && it == lack) {
            return Ok(body.clone());
        }
        let body = match lack {
            Lack::Update { held } => self.update(room, (reader, held), key)?,
            Lack::Unmerged { sent, wanted } => {
                self.unmerged_events(room, (reader, sent), wanted)?
            }
        };
        if is_shared {
            bodies.truncate(KEPT_BODIES - 1);
            bodies.push_front((lack.clone(), body.clone()));
        }
        Ok(body)
    }

    /// The unmerged events from before a moment.
    pub fn unmerged_before(&self, unix_ms: i64) -> Heads {
        let links = self.unmerged.links.iter().zip(&self.unmerged_ms);
        links.filter(|(_, sent_ms)| **sent_ms < unix_ms).map(|(link, _)| link.id).collect()
    }

    /// The signatures of each member's witnesses are added later.
    fn update(
        &self,
        room: &mut LiveRoom,
        (reader, held): (&str, &[EventId]),
        key: &SigningKey,
    ) -> Result<Body, JobError> {
        let (claim, at) = (self.statement.claim.clone(), self.statement.claim.at());
        let anchors = vec![Anchor { claim, signatures: Vec::new() }];
        let certificate = room.prove_steps(Kind::Witnesses, &at, anchors, &Keys::default(), key)?;
        let positions = self.events_since(room, held);
        let events = copies_for(room, reader, positions, Age::New)?;
        let frame = room.pack_frame(&self.heads, events, Age::New)?;
        Ok(Body {
            bytes: Update { certificate, frame, unmerged: self.left_out }.to_bytes().into(),
            tips: self.heads.clone(),
        })
    }

    /// The events between `held` and the heads. If those are too many, the ones that were sent well
    /// before `held` are left to pages. Otherwise a heal's backlog, which has arrived last, would crowd
    /// out the new messages, and the member could not see that the heads descend from its own.
    fn events_since(&self, room: &LiveRoom, held: &[EventId]) -> Vec<Position> {
        let limits = (frame::MAX_EVENTS, FRAME_WINDOW);
        let all = room.events_between(&self.heads, held, limits.0, limits.1);
        let held_ms =
            held.iter().filter_map(|id| room.position(id)).map(|it| room.timestamp_at(it));
        let Some(held_ms) = held_ms.max().filter(|_| all.len() > ORDINARY_EVENTS) else {
            return all;
        };
        let from_ms = held_ms
            .min(now_ms())
            .saturating_sub(Timers::DEFAULT.feed.member_stale.as_millis() as i64);
        let is_old = |it| room.timestamp_at(it) < from_ms && !self.heads.contains(&room.id_at(it));
        room.events_between_unless(&self.heads, held, limits, is_old)
    }

    /// The events from `wanted` down. If they do not all fit, the newer ones wait for a later round.
    fn unmerged_events(
        &self,
        room: &mut LiveRoom,
        (reader, sent): (&str, &[EventId]),
        mut wanted: &[EventId],
    ) -> Result<Body, JobError> {
        let held = [&self.heads[..], sent].concat();
        let positions = loop {
            let positions = room.present().unmerged_events(wanted, &held, frame::MAX_EVENTS);
            if positions.len() <= ORDINARY_EVENTS || wanted.len() == 1 {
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
    let (held, limits) = (ancestors(room, held), (frame::MAX_EVENTS.min(*limit), PAGE_WINDOW));
    let positions = room.events_between_unless(from, &[], limits, |it| held.contains(it));
    let events = copies_for(room, reader, positions, Age::Old)?;
    Ok(room.pack_frame(heads, events, Age::Old)?)
}

/// Some events and all their ancestors by `prev_events`. Unknown IDs are passed over.
pub(super) fn ancestors(room: &mut LiveRoom, of: &[EventId]) -> Ancestors {
    let (cache, room) = room.slot::<AncestorCache>();
    let tips = Vec::from_iter(of.iter().filter_map(|id| room.position(id)));
    cache.ancestors(&tips, |event| room.prev_events_at(event))
}

/// For each of some events, whether it is among `of` or their ancestors.
pub(super) fn are_ancestors(room: &mut LiveRoom, events: &[EventId], of: &[EventId]) -> Vec<bool> {
    let (cache, room) = room.slot::<AncestorCache>();
    let tips = Vec::from_iter(of.iter().filter_map(|id| room.position(id)));
    let events = Vec::from_iter(events.iter().map(|id| room.position(id)));
    let known = events.iter().flatten().copied();
    let ancestors = cache.ancestors_among(known, &tips, |event| room.prev_events_at(event));
    events.iter().map(|event| event.is_some_and(|it| ancestors.contains(it))).collect()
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
