//! A room's events, as users are shown them.

use std::collections::HashSet;
use std::ops::Range;

use futures::future::OptionFuture;
use roomstate_event::{EventId, Pdu};
use roomstate_matrix::MEMBER;
use roomstate_node::timeline::judge_between;
use roomstate_node::{JobError, LiveRoom, Priority, RoomHandle};
use roomstate_room::{Position, StateId};
use tokio::sync::Semaphore;

use crate::mark::Extent;
use crate::visibility::Audience;

/// How many state events one job reads, so that a large state does not hold up its room.
const EVENTS_PER_JOB: usize = 2048;
/// A larger read takes much memory, so such reads take turns.
const LARGE_READ_EVENTS: usize = 20_000;
const LARGE_READS_AT_ONCE: usize = 2;
/// How many events one request looks at in search of those that it wants.
pub(crate) const MAX_SEARCHED: usize = 2048;
/// How many of those are read at once.
pub(crate) const SEARCHED_AT_ONCE: usize = 64;
/// A timeline or a page ends early at this size, so that a short request cannot take much memory.
pub(crate) const MAX_TIMELINE_BYTES: usize = 2 << 20;
const REDACTION: &str = "m.room.redaction";
const DUMMY_EVENT: &str = "org.matrix.dummy_event";

/// An event, with what a user is told beside it.
#[derive(Clone, Debug)]
pub struct ShownEvent {
    /// The event.
    pub pdu: Pdu,
    /// In a timeline: the state event that it replaced.
    pub replaced: Option<Pdu>,
    /// The redaction that has erased its content.
    pub redacted_because: Option<Pdu>,
    /// In the stream's timeline: whether it is an entry of the state after that timeline.
    pub is_in_force: bool,
    pub(crate) position: Position,
    pub(crate) audience: Audience,
}

/// Which events are wanted. A type may have `*` for any text.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct EventFilter {
    /// Only these types.
    pub types: Option<Vec<String>>,
    /// None of these types.
    pub not_types: Vec<String>,
    /// Only these senders.
    pub senders: Option<Vec<String>>,
    /// None of these senders.
    pub not_senders: Vec<String>,
}

impl EventFilter {
    /// Whether an event is wanted.
    pub fn allows(&self, event: &Pdu) -> bool {
        let has_type = |list: &Vec<String>| list.iter().any(|it| matches(it, event.event_type()));
        let has_sender = |list: &Vec<String>| list.iter().any(|it| it == event.sender());
        self.types.as_ref().is_none_or(has_type)
            && self.senders.as_ref().is_none_or(has_sender)
            && !has_type(&self.not_types)
            && !has_sender(&self.not_senders)
    }
}

fn matches(pattern: &str, text: &str) -> bool {
    let Some((fixed, last)) = pattern.rsplit_once('*') else { return pattern == text };
    let mut parts = fixed.split('*');
    let rest = text.strip_prefix(parts.next().unwrap_or_default());
    let rest = rest.and_then(|it| parts.try_fold(it, |rest, part| Some(rest.split_once(part)?.1)));
    rest.is_some_and(|rest| rest.ends_with(last))
}

impl ShownEvent {
    /// An event, for a user who may see the first `end` events. A redaction that is later, or that not
    /// every member may see, comes without its reason.
    pub(crate) fn new(room: &mut LiveRoom, pdu: Pdu, end: usize) -> Result<Self, JobError> {
        let unresolved = || JobError::Unresolved(pdu.id());
        let position = room.position(&pdu.id()).ok_or_else(unresolved)?;
        let mut redacted_because = None;
        if let Some(at) = room.redaction_of(&pdu) {
            let redaction = room.event_at(at)?;
            let is_open = at.index() < end && Audience::of(room, &redaction)? == Audience::Shared;
            redacted_because = Some(if is_open { redaction } else { redaction.redacted() });
        }
        let audience = Audience::default();
        Ok(Self { pdu, replaced: None, redacted_because, is_in_force: false, position, audience })
    }

    pub(crate) fn size_bytes(&self) -> usize {
        let beside = self.replaced.iter().chain(&self.redacted_because);
        beside.chain([&self.pdu]).map(Pdu::size_bytes).sum()
    }

    /// Whether a user may see it, whose last stay has not ended before it.
    pub(crate) fn is_for(&self, room: &mut LiveRoom, user: &str) -> Result<bool, JobError> {
        self.audience.has(room, &self.pdu, user)
    }
}

/// The events in a part of an extent that belong in a timeline and are wanted, oldest first.
///
/// A message whose content has not come yet is left out, so that it is given once, with that content.
pub(crate) fn timeline_in(
    room: &mut LiveRoom,
    extent: &Extent,
    positions: Range<Position>,
    filter: &EventFilter,
) -> Result<Vec<ShownEvent>, JobError> {
    let (late, mut shown) = (HashSet::<_>::from_iter(room.made_whole(extent.made_whole)), vec![]);
    let judged = judge_between(room, positions.start, positions.end)?;
    for event in judged {
        let pdu = event.pdu;
        let position = room.position(&pdu.id()).ok_or(JobError::Unresolved(pdu.id()))?;
        let awaits_content = pdu.state_key().is_none()
            && (room.lacks_content_at(position) || late.contains(&position));
        if !event.is_shown
            || awaits_content
            || pdu.event_type() == DUMMY_EVENT
            || !filter.allows(&pdu)
            || is_ignored_redaction(room, &pdu, position)?
        {
            continue;
        }
        let audience =
            if extent.is_narrowed { Audience::of(room, &pdu)? } else { Audience::Shared };
        let replaced = room.replaced_at(position).map(|it| room.event_at(it)).transpose()?;
        shown.push(ShownEvent { replaced, audience, ..ShownEvent::new(room, pdu, extent.end)? });
    }
    Ok(shown)
}

/// A client obeys every redaction that it is given.
fn is_ignored_redaction(
    room: &mut LiveRoom,
    event: &Pdu,
    position: Position,
) -> Result<bool, JobError> {
    if event.event_type() != REDACTION {
        return Ok(false);
    }
    let target = room.target_at(position)?.map(|id| room.event(&id)).transpose()?.flatten();
    Ok(!target.is_some_and(|it| room.is_erased(&it)))
}

/// The entries of a state that have one type, in no particular order.
pub fn entries_of_type(room: &mut LiveRoom, state: StateId, event_type: &str) -> Vec<EventId> {
    let mut ids = match event_type {
        MEMBER => room.state_ids(state),
        _ => room.state_ids_without_members(state),
    };
    ids.retain(|id| {
        room.position(id).and_then(|it| room.key_at(it)).is_some_and(|it| it.0 == event_type)
    });
    ids
}

/// Reads state events in short jobs, and hands each slice to `take`. The user may see the first `end` events.
pub async fn read_events(
    room: &RoomHandle,
    ids: &[EventId],
    end: usize,
    mut take: impl FnMut(Vec<ShownEvent>),
) -> Result<(), JobError> {
    let priority = if ids.len() > EVENTS_PER_JOB { Priority::Bulk } else { Priority::Live };
    static LARGE_READS: Semaphore = Semaphore::const_new(LARGE_READS_AT_ONCE);
    let is_large = ids.len() > LARGE_READ_EVENTS;
    let _turn = OptionFuture::from(is_large.then(|| LARGE_READS.acquire())).await;
    for slice in ids.chunks(EVENTS_PER_JOB).map(Vec::from) {
        let read = move |room: &mut LiveRoom| {
            room.require_redactions()?;
            let show = |id| room.held(id).and_then(|pdu| ShownEvent::new(room, pdu, end));
            slice.iter().map(show).collect()
        };
        take(room.run_admitted(priority, read).await?);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::matches;

    #[test]
    fn a_star_in_a_type_stands_for_any_text() {
        for pattern in ["m.room.name", "m.*", "*", "*.name", "m.*.n*e", "m.room.name*"] {
            assert!(matches(pattern, "m.room.name"), "{pattern}");
        }
        for pattern in ["m.room", "n*", "*.room", "m.room.n*name", "m.*x*"] {
            assert!(!matches(pattern, "m.room.name"), "{pattern}");
        }
    }
}
