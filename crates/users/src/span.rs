//! What has happened in a room between two of its marks.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use parking_lot::Mutex;
use roomstate_event::{EventId, Pdu, RoomId};
use roomstate_matrix::MEMBER;
use roomstate_node::{JobError, LiveRoom, Priority, RoomHandle};
use roomstate_room::{Membership, Position, StateId};
use tokio::sync::OnceCell;

use crate::events::{
    EventFilter, MAX_SEARCHED, MAX_TIMELINE_BYTES, SEARCHED_AT_ONCE, ShownEvent, read_events,
    timeline_in,
};
use crate::mark::{Extent, MAX_CHANGED_ENTRIES, Mark};
use crate::token::PageToken;
use crate::visibility::{Audience, membership_event};

/// The members after whom a client names a room without a name. One more is kept, since a user is left out.
const HEROES: usize = 6;
/// Finding them takes the whole state, so a larger room has none.
const MAX_ENTRIES_WITH_HEROES: u64 = 10_000;
const MAX_CACHED: usize = 64;
/// A span with more events than this is not kept for others.
const MAX_CACHED_EVENTS: usize = 1024;

/// What a user wants of each room.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SpanOptions {
    /// The most events in a timeline.
    pub limit: usize,
    /// Which events are wanted there.
    pub filter: EventFilter,
    /// Whether a whole state has only the members who are needed to show the timeline.
    pub lazy_members: bool,
    /// Whether the whole state is wanted, and not only its changes.
    pub whole_state: bool,
}

/// What has happened in a room.
pub struct Span {
    /// The newest events, oldest first.
    pub timeline: Vec<ShownEvent>,
    /// Whether events before those are left out, or some of those may have been given before.
    pub is_limited: bool,
    /// The entries in which the state *after* the timeline differs from the one that the user has. With lazy
    /// members, also those of the timeline's senders.
    pub state: Vec<ShownEvent>,
    /// Whether the state that the user has is unknown, so that `state` replaces it.
    pub is_whole_state: bool,
    /// The entries that the user has, and for which the state now has none.
    pub removed: Vec<Pdu>,
    /// Some of the members, if the room has no name and its state is given or has changed.
    pub heroes: Option<Vec<String>>,
    extent: Extent,
}

impl Span {
    /// The place from which to page back, to get what comes before the timeline's event with this index.
    pub fn token_before(&self, index: usize) -> PageToken {
        let position = self.timeline.get(index).map(|it| it.position);
        self.extent.token(position.unwrap_or(Position::new(self.extent.end)))
    }

    /// How many users are joined, and how many are invited.
    pub fn member_counts(&self) -> (u64, u64) {
        (self.extent.joined, self.extent.invited)
    }

    /// Whether there is nothing to tell.
    pub fn is_empty(&self) -> bool {
        self.timeline.is_empty()
            && self.state.is_empty()
            && self.removed.is_empty()
            && !self.is_limited
    }

    /// The span up to an extent. Without `from`, the user has nothing of the room. Whatever only `user`
    /// needs is in it too, and nothing in it depends on events that the history visibility keeps from `user`.
    pub(crate) async fn read(
        room: &RoomHandle,
        (from, to): (Option<Extent>, Extent),
        options: &SpanOptions,
        user: Option<&str>,
    ) -> Result<Self, JobError> {
        let (options, user) = (options.clone(), user.map(String::from));
        let job = move |room: &mut LiveRoom| Self::outline(room, from, to, &options, user);
        let (mut span, ids) = room.run_admitted(Priority::Live, job).await?;
        read_events(room, &ids, span.extent.end, |events| span.state.extend(events)).await?;
        Ok(span)
    }

    /// The span without its state, and the IDs of that.
    fn outline(
        room: &mut LiveRoom,
        from: Option<Extent>,
        to: Extent,
        options: &SpanOptions,
        user: Option<String>,
    ) -> Result<(Self, Vec<EventId>), JobError> {
        room.require_redactions()?;
        to.require_fit(room)?;
        let is_lost = from.as_ref().is_some_and(|it| !it.fits(room));
        let (from, state) = (from.filter(|_| !is_lost), to.state(room)?);
        let (mut timeline, is_limited) =
            newest_events(room, (from.as_ref(), &to), options, user.as_deref())?;
        for event in &mut timeline {
            event.is_in_force = room.is_entry_of(state, event.position);
        }
        let changes = from.map(|it| changes(room, &it, (&to, state))).transpose()?.flatten();
        let is_whole_state = changes.is_none() || options.whole_state;
        let (mut ids, removed) = changes.unwrap_or_default();
        if is_whole_state {
            ids = match options.lazy_members {
                true => room.state_ids_without_members(state),
                false => room.state_ids(state),
            };
        }
        let has_changed = is_whole_state || !ids.is_empty() || !removed.is_empty();
        let heroes = if has_changed { heroes(room, state) } else { None };
        if options.lazy_members {
            let senders = timeline.iter().map(|it| it.pdu.sender());
            let others = heroes.iter().flatten().chain(&user).filter(|_| is_whole_state);
            let needed = BTreeSet::from_iter(senders.chain(others.map(String::as_str)));
            ids.extend(needed.into_iter().filter_map(|it| room.get(state, MEMBER, it)));
        }
        // A log is read fastest in its own order.
        ids.sort_by_cached_key(|id| room.position(id));
        ids.dedup();
        let (is_limited, state) = (is_limited || is_lost, Vec::new());
        Ok((Self { timeline, is_limited, state, is_whole_state, removed, heroes, extent: to }, ids))
    }

    /// Whether a span that was read for nobody in particular is also this user's. Its members and `is_limited`
    /// would tell of the events that the user may not see, so it is not enough to take those out.
    pub(crate) async fn suits(
        self: &Arc<Self>,
        room: &RoomHandle,
        user: &str,
    ) -> Result<bool, JobError> {
        if self.is_limited && self.extent.is_narrowed {
            return Ok(false);
        }
        if self.timeline.iter().all(|it| it.audience == Audience::Shared) {
            return Ok(true);
        }
        let (span, user) = (self.clone(), user.to_owned());
        let judge = move |room: &mut LiveRoom| {
            span.timeline.iter().try_fold(true, |all, it| Ok(all && it.is_for(room, &user)?))
        };
        room.run_admitted(Priority::Live, judge).await
    }

    /// The span of a user who may see nothing of a room.
    pub(crate) fn empty(extent: &Extent) -> Self {
        let (timeline, state, removed, heroes) = Default::default();
        // Not even the length of the log is told.
        let extent = Extent { end: 0, print: 0, joined: 0, invited: 0, ..extent.clone() };
        Self { timeline, is_limited: false, state, is_whole_state: false, removed, heroes, extent }
    }
}

/// The newest events between two extents that `user` may see, and whether there may be more.
fn newest_events(
    room: &mut LiveRoom,
    (from, to): (Option<&Extent>, &Extent),
    SpanOptions { limit, filter, .. }: &SpanOptions,
    user: Option<&str>,
) -> Result<(Vec<ShownEvent>, bool), JobError> {
    let (first, end) = (Position::new(from.map_or(0, |it| it.end)), Position::new(to.end));
    let (earliest, mut start) = (first.max(end.back(MAX_SEARCHED)), end);
    let (mut events, mut bytes, mut is_cut) = (Vec::new(), 0, false);
    // Returns whether an event was left out.
    let mut take = |room: &mut LiveRoom, positions| -> Result<bool, JobError> {
        for event in timeline_in(room, to, positions, filter)?.into_iter().rev() {
            if user.map_or(Ok(true), |user| event.is_for(room, user))? {
                if events.len() == *limit || bytes >= MAX_TIMELINE_BYTES {
                    return Ok(true);
                }
                bytes += event.size_bytes();
                events.push(event);
            }
        }
        Ok(false)
    };
    while start > earliest && !is_cut {
        let earlier = earliest.max(start.back((limit + 1).max(end - start).min(SEARCHED_AT_ONCE)));
        is_cut = take(room, earlier..start)?;
        start = earlier;
    }
    if let Some(from) = from.filter(|_| start <= first) {
        let late = late_events(room, from, to).filter(|&it| room.key_at(it).is_none());
        for position in Vec::from_iter(late.take(MAX_SEARCHED)).into_iter().rev() {
            is_cut = is_cut || take(room, position..position + 1)?;
        }
    }
    events.reverse();
    Ok((events, is_cut || start > first))
}

/// The events of the earlier extent that have got their content between the two.
fn late_events(room: &LiveRoom, from: &Extent, to: &Extent) -> impl Iterator<Item = Position> {
    let late = room.made_whole(from.made_whole).take(to.made_whole.saturating_sub(from.made_whole));
    let end = from.end.min(to.end);
    late.filter(move |it| it.index() < end)
}

/// The new entries of a state, and the removed ones.
type Changes = (Vec<EventId>, Vec<Pdu>);

/// The changes between two extents, unless they are too many.
fn changes(
    room: &mut LiveRoom,
    from: &Extent,
    (to, state): (&Extent, StateId),
) -> Result<Option<Changes>, JobError> {
    let before = from.state(room)?;
    let Some(keys) = room.differing_keys([before, state], MAX_CHANGED_ENTRIES) else {
        return Ok(None);
    };
    let (mut new, mut removed) = (Vec::new(), Vec::new());
    for (event_type, state_key) in keys {
        match [state, before].map(|it| room.get(it, &event_type, &state_key)) {
            [Some(id), _] => new.push(id),
            [None, Some(id)] => removed.push(room.held(&id)?),
            [None, None] => {}
        }
    }
    for position in Vec::from_iter(late_events(room, from, to)) {
        new.extend(room.is_entry_of(state, position).then(|| room.id_at(position)));
    }
    Ok(Some((new, removed)))
}

fn heroes(room: &mut LiveRoom, state: StateId) -> Option<Vec<String>> {
    let has_name = room.get(state, "m.room.name", "").is_some();
    if has_name || room.entries(state) > MAX_ENTRIES_WITH_HEROES {
        return None;
    }
    let entries = room.state_ids(state).into_iter().filter_map(|id| room.position(&id));
    let mut members = Vec::from_iter(entries.filter(|&it| {
        matches!(room.membership_at(it), Some(Membership::Join | Membership::Invite))
    }));
    members.sort_unstable();
    Some(
        members.into_iter().take(HEROES).filter_map(|it| Some(room.key_at(it)?.1.into())).collect(),
    )
}

/// A user's own entry in the state of an extent, with its position.
pub(crate) fn own_event(
    room: &mut LiveRoom,
    extent: &Extent,
    user: &str,
) -> Result<Option<ShownEvent>, JobError> {
    let state = extent.state(room)?;
    let Some(position) = membership_event(room, state, user) else { return Ok(None) };
    let event = room.event_at(position)?;
    Ok(Some(ShownEvent { is_in_force: true, ..ShownEvent::new(room, event, position.index())? }))
}

/// The latest spans. All who wait for a room's next message want the same one.
#[derive(Default)]
pub(crate) struct Cache(Mutex<VecDeque<(Key, Cell)>>);

type Key = (RoomId, [u64; 2], SpanOptions);
type Cell = Arc<OnceCell<Arc<Span>>>;

impl Cache {
    /// The span between two marks. A redaction makes a new mark, so nothing that it erases is given from here.
    pub async fn get(
        &self,
        room: &RoomHandle,
        [from, to]: [&Mark; 2],
        options: &SpanOptions,
    ) -> Result<Arc<Span>, JobError> {
        let cell = self.cell((room.room_id().clone(), [from.serial, to.serial], options.clone()));
        let extents = || (Some(from.extent.clone()), to.extent.clone());
        let read = || async { Span::read(room, extents(), options, None).await.map(Arc::new) };
        let span = cell.get_or_try_init(read).await?.clone();
        if span.timeline.len() + span.state.len() > MAX_CACHED_EVENTS {
            self.0.lock().retain(|it| !Arc::ptr_eq(&it.1, &cell));
        }
        Ok(span)
    }

    fn cell(&self, key: Key) -> Cell {
        let mut cells = self.0.lock();
        if let Some((_, cell)) = cells.iter().rfind(|it| it.0 == key) {
            return cell.clone();
        }
        cells.retain(|((room_id, [_, to], _), _)| *room_id != key.0 || *to >= key.1[1]);
        if cells.len() == MAX_CACHED {
            cells.pop_front();
        }
        let cell = Cell::default();
        cells.push_back((key, cell.clone()));
        cell
    }
}
