//! A room's events, as users are shown them.

use futures::stream::BoxStream;
use futures::{FutureExt, TryStreamExt};
use roomstate_event::{EventId, Pdu, json};
use roomstate_node::{JobError, LiveRoom, MEMBER};
use roomstate_room::StateId;

use crate::audience::Audience;
use crate::extent::Extent;
use crate::view::{Found, Key, Part, Slice, Source, View, key_of};
use crate::visibility::{are_visible, audiences};

/// How many events a search reads at once.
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
    pub(crate) position: usize,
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
    /// Only these rooms.
    pub rooms: Option<Vec<String>>,
    /// None of these rooms.
    pub not_rooms: Vec<String>,
    /// Only events whose content has a `url`, or only those without one.
    pub contains_url: Option<bool>,
}

impl EventFilter {
    /// Whether an event is wanted.
    pub fn allows(&self, event: &Pdu) -> bool {
        let has_type = |list: &Vec<String>| list.iter().any(|it| matches(it, event.event_type()));
        let has_sender = |list: &Vec<String>| list.iter().any(|it| it == event.sender());
        let has_room = |list: &Vec<String>| list.iter().any(|it| it == event.room_id());
        self.types.as_ref().is_none_or(has_type)
            && self.rooms.as_ref().is_none_or(has_room)
            && !has_room(&self.not_rooms)
            && self.contains_url.is_none_or(|it| it == json::get(event.content(), "url").is_some())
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
    /// An event, for a user who may see an extent. A redaction that is later or hidden, or that not every member may
    /// see, comes without its reason.
    async fn new(view: &mut dyn View, found: Found, extent: &Extent) -> Result<Self, JobError> {
        let (Found { pdu, position, redaction, .. }, mut redacted_because) = (found, None);
        if let Some((redaction, at)) = redaction {
            let is_open = at < extent.end
                && !view.within(extent, vec![redaction.id()]).await?.is_empty()
                && view.is_approved(at).await?
                && audiences(view, &[&redaction]).await? == [Audience::Shared];
            redacted_because = Some(if is_open { redaction } else { redaction.redacted() });
        }
        let audience = Audience::default();
        Ok(Self { pdu, replaced: None, redacted_because, is_in_force: false, position, audience })
    }

    pub(crate) fn size_bytes(&self) -> usize {
        let beside = self.replaced.iter().chain(&self.redacted_because);
        beside.chain([&self.pdu]).map(Pdu::size_bytes).sum()
    }
}

/// Those of an extent's events that belong in a timeline and are wanted. With a user, only those which
/// that user may see, whose last stay must not have ended before them.
///
/// A message whose content has not come yet is left out, so that it is given once, with that content.
pub(crate) async fn timeline_of(
    view: &mut dyn View,
    (extent, events): (&Extent, Vec<Found>),
    filter: &EventFilter,
    user: Option<&str>,
) -> Result<Vec<ShownEvent>, JobError> {
    let mut shown = Vec::new();
    for found in events {
        let pdu = &found.pdu;
        let is_left_out = found.lacks_content && pdu.state_key().is_none()
            || pdu.event_type() == DUMMY_EVENT
            || !filter.allows(pdu)
            // A client obeys every redaction that it is given.
            || pdu.event_type() == REDACTION && !view.is_obeyed(&found).await?;
        if !is_left_out {
            shown.push(ShownEvent::new(view, found, extent).await?);
        }
    }
    if extent.is_narrowed {
        let audiences = audiences(view, &Vec::from_iter(shown.iter().map(|it| &it.pdu))).await?;
        shown.iter_mut().zip(audiences).for_each(|(event, it)| event.audience = it);
    }
    if let Some(user) = user {
        let mut are_visible = are_for(view, &shown, user).await?.into_iter();
        shown.retain(|_| are_visible.next() == Some(true));
    }
    let keys = Vec::from_iter(shown.iter().filter_map(|it| Some((it.pdu.id(), key_of(&it.pdu)?))));
    let replaced = view.entries_before(keys).await?;
    let state_events = shown.iter_mut().filter(|it| it.pdu.state_key().is_some());
    state_events.zip(replaced).for_each(|(event, it)| event.replaced = it);
    Ok(shown)
}

/// Whether a user may see each event of a timeline.
pub(crate) async fn are_for(
    view: &mut dyn View,
    timeline: &[ShownEvent],
    user: &str,
) -> Result<Vec<bool>, JobError> {
    let events = Vec::from_iter(timeline.iter().map(|it| (&it.pdu, it.audience)));
    are_visible(view, &events, user).await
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

/// The entries in some slices of an extent's state.
pub(crate) fn read_state(
    source: &Source,
    extent: &Extent,
    slices: Vec<Slice>,
) -> BoxStream<'static, Result<Vec<ShownEvent>, JobError>> {
    source
        .read_slices(extent, slices, |view, extent, slice| read_slice(view, extent, slice).boxed())
}

async fn read_slice(
    view: &mut dyn View,
    extent: Extent,
    slice: Slice,
) -> Result<(Vec<ShownEvent>, Vec<Slice>), JobError> {
    view.require_fit(&extent)?;
    let ((entries, rest), mut shown) = (view.read(&extent, slice).await?, Vec::new());
    for found in entries {
        shown.push(ShownEvent::new(view, found, &extent).await?);
    }
    Ok((shown, rest))
}

/// The slices that have a part of an extent's state.
pub(crate) async fn slices_of(
    source: &Source,
    extent: &Extent,
    part: Part,
) -> Result<Vec<Slice>, JobError> {
    let extent = extent.clone();
    source
        .run(move |view| {
            async move { view.require_fit(&extent).and_then(|()| view.slices(&extent, part)) }
                .boxed()
        })
        .await
}

/// A few entries of an extent's state.
pub(crate) async fn read_entries(
    source: &Source,
    extent: &Extent,
    keys: Vec<Key>,
) -> Result<Vec<ShownEvent>, JobError> {
    read_state(source, extent, slices_of(source, extent, Part::Only(keys)).await?)
        .try_concat()
        .await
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
