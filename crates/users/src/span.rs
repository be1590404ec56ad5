//! What has happened in a room between two of its marks.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use futures::{FutureExt, TryStreamExt};
use parking_lot::Mutex;
use roomstate_event::{Pdu, RoomId, json};
use roomstate_node::JobError;
use roomstate_node::member::Member;
use tokio::sync::OnceCell;

use crate::allowance::Allowance;
use crate::audience::Audience;
use crate::events::{
    EventFilter, MAX_TIMELINE_BYTES, SEARCHED_AT_ONCE, ShownEvent, are_for, read_entries,
    read_state, timeline_of,
};
use crate::extent::{Extent, MAX_SEARCHED};
use crate::mark::Mark;
use crate::token::PageToken;
use crate::view::{Key, Part, Resumed, Slice, Source, View, key_of, member_key};
use crate::visibility::former_entries;

/// The entries without which a client cannot show a room. A partial state has them.
const ESSENTIALS: [&str; 10] = [
    "m.room.create",
    "m.room.power_levels",
    "m.room.join_rules",
    "m.room.history_visibility",
    "m.room.encryption",
    "m.room.name",
    "m.room.topic",
    "m.room.avatar",
    "m.room.canonical_alias",
    "m.room.tombstone",
];
/// The members after whom a client names a room without a name. One more is kept, since a user is left out.
const HEROES: usize = 6;
/// Finding them takes the whole state, so a larger room has none.
const MAX_ENTRIES_WITH_HEROES: u64 = 10_000;
/// In a larger room, a client with lazy members whose state is unknown is told that the new one is partial.
const MAX_MEMBERS_GIVEN_ANEW: u64 = 10_000;
const MAX_CACHED: usize = 64;
/// A larger span is not kept for others.
const MAX_CACHED_BYTES: usize = 1 << 20;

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
    /// Whether the user adds a whole state to the one that it has, as a Matrix client does.
    pub keeps_old_state: bool,
    /// How many bytes of events one answer may have, beyond the essentials of each room.
    pub max_bytes: Option<usize>,
}

/// What a user has of a room.
#[derive(Clone)]
pub(crate) enum Known {
    Nothing,
    /// Some of its events and of its state, and nothing tells which.
    Something,
    /// Some of its events, and a state from this extent on.
    AtLeast(Extent),
    Exactly(Extent),
}

/// What has happened in a room.
#[derive(Default)]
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
    /// Whether `state` was too large, and has only the essentials and the senders of the timeline.
    pub is_partial_state: bool,
    /// The entries that the user has, and for which the state now has none.
    pub removed: Vec<Pdu>,
    /// Some of the members, if the room has no name and its state is given or has changed.
    pub heroes: Option<Vec<String>>,
    /// How many entries a member has fetched for a whole state, those that did not fit included.
    pub fetched_entries: usize,
    extent: Extent,
    /// The timeline's events before this position come late.
    start: usize,
}

/// A span without its state, and where that is.
struct Outline {
    span: Span,
    state: Vec<Slice>,
    /// The members who are needed to show the timeline.
    needed: Vec<Key>,
    removed: Option<(Extent, Vec<Slice>)>,
}

impl Span {
    /// One that only says that something is missing.
    pub fn missing() -> Self {
        Self { is_limited: true, ..Self::default() }
    }

    /// The place from which to page back, to get what comes before the timeline's event with this index.
    pub fn token_before(&self, index: usize) -> PageToken {
        let next = self.timeline.iter().skip(index).find(|it| it.position >= self.start);
        let place = self.extent.token(next.map_or(self.extent.end, |it| it.position));
        PageToken { place, anchor: next.map(|it| it.pdu.id()), resumed: None }
    }

    /// How many users are joined, and how many are invited. A member server does not know.
    pub fn member_counts(&self) -> Option<(u64, u64)> {
        self.extent.fed.is_none().then_some((self.extent.joined, self.extent.invited))
    }

    pub(crate) fn size_bytes(&self) -> usize {
        let shown = self.timeline.iter().chain(&self.state).map(ShownEvent::size_bytes);
        shown.chain(self.removed.iter().map(Pdu::size_bytes)).sum()
    }

    /// Whether there is nothing to tell.
    pub fn is_empty(&self) -> bool {
        self.timeline.is_empty()
            && self.state.is_empty()
            && self.removed.is_empty()
            && !self.is_limited
    }

    /// The span up to an extent. Whatever only `user`
    /// needs is in it too, and nothing in it depends on events that the history visibility keeps from `user`.
    pub(crate) async fn read(
        source: &Source,
        extents: (Known, Extent),
        (options, allowance): (&SpanOptions, &Allowance),
        user: Option<&str>,
    ) -> Result<Self, JobError> {
        let limit = if allowance.is_spent() { 0 } else { options.limit };
        let (options, user) = (SpanOptions { limit, ..options.clone() }, user.map(String::from));
        let former = source.former();
        let outline = source
            .read_timeline(move |view| Outline::of(view, extents, options, user, former).boxed());
        let Outline { mut span, state, mut needed, removed } = outline.await?;
        allowance.spend(span.size_bytes());
        let (state, count) = read_within(source, (&span.extent, state), allowance).await?;
        if span.is_whole_state && span.extent.fed.is_some() {
            span.fetched_entries = count;
        }
        let removed = match removed {
            Some((from, slices)) => read_within(source, (&from, slices), allowance).await?.0,
            None => Some(Vec::new()),
        };
        span.is_partial_state |= state.is_none() || removed.is_none();
        let removed = span.removed.drain(..).chain(removed.into_iter().flatten().map(|it| it.pdu));
        let removed = BTreeMap::from_iter(removed.map(|it| (key_of(&it), it)));
        span.removed = removed.into_values().collect();
        span.state = match state {
            Some(state) => state,
            None => {
                needed.extend(ESSENTIALS.map(|it| (it.into(), String::new())));
                let mut state = read_entries(source, &span.extent, needed).await?;
                state.retain(|it| allowance.spend_on_essential(it.size_bytes()));
                state
            }
        };
        Ok(span)
    }

    /// Whether a span that was read for nobody in particular is also this user's. Its members and `is_limited`
    /// would tell of the events that the user may not see, so it is not enough to take those out.
    pub(crate) async fn suits(
        self: &Arc<Self>,
        source: &Source,
        user: &str,
    ) -> Result<bool, JobError> {
        if self.is_limited && self.extent.is_narrowed
            || self.is_partial_state
            || self.is_whole_state
        {
            return Ok(false);
        }
        if self.timeline.iter().all(|it| it.audience == Audience::Shared) {
            return Ok(true);
        }
        let (span, user) = (self.clone(), user.to_owned());
        let judged = source
            .run(move |view| async move { are_for(view, &span.timeline, &user).await }.boxed());
        Ok(!judged.await?.contains(&false))
    }
}

impl Outline {
    async fn of(
        view: &mut dyn View,
        (known, to): (Known, Extent),
        options: SpanOptions,
        user: Option<String>,
        former: Option<Member>,
    ) -> Result<Self, JobError> {
        view.require_fit(&to)?;
        let resumed = match &known {
            Known::AtLeast(from) | Known::Exactly(from) => {
                view.resume(from, &to, former.as_ref())?
            }
            Known::Nothing | Known::Something => None,
        };
        let (from, given, is_lost) = match (&known, resumed) {
            (Known::Exactly(_), Some(Resumed { from, late, is_limited })) => {
                let given = (Some(from.end), Vec::from_iter(late));
                (Some(from), given, is_limited)
            }
            (known, resumed) => {
                (resumed.map(|it| it.from), (None, Vec::new()), !matches!(known, Known::Nothing))
            }
        };
        let start = given.0.unwrap_or_default();
        let (mut timeline, is_limited) =
            newest_events(view, given, &to, &options, user.as_deref()).await?;
        let keys = Vec::from_iter(timeline.iter().filter_map(|it| key_of(&it.pdu)));
        let entries = view.entry_ids(&to, &keys).await?;
        let state_events = timeline.iter_mut().filter(|it| it.pdu.state_key().is_some());
        state_events
            .zip(entries)
            .for_each(|(it, entry)| it.is_in_force = entry == Some(it.pdu.id()));

        let (mut changed, mut removed) = (None, None);
        if let Some(from) = from
            && let Some(keys) = view.changed_keys(&from, &to).await?
        {
            let entries = view.entry_ids(&to, &keys).await?;
            let gone = keys.iter().zip(entries).filter(|it| it.1.is_none()).map(|it| it.0.clone());
            let gone = view.slices(&from, Part::Only(gone.collect()))?;
            (changed, removed) = (Some(keys), Some((from, gone)));
        }
        let is_whole_state =
            changed.is_none() || options.whole_state || matches!(known, Known::AtLeast(_));
        // Such a user keeps each member that is not named, even one who has been banned since.
        let needs_all = options.lazy_members
            && options.keeps_old_state
            && changed.is_none()
            && !matches!(known, Known::Nothing);
        let is_vague = matches!(known, Known::AtLeast(_))
            || changed.is_none() && !matches!(known, Known::Nothing);
        let former = match user.as_deref().filter(|_| is_vague && options.keeps_old_state) {
            Some(user) => former_entries(view, &to, user).await?,
            None => Some(Vec::new()),
        };
        let size = to.fed.as_ref().map_or(to.joined + to.invited, |it| it.entries);
        let is_partial_state = needs_all && size > MAX_MEMBERS_GIVEN_ANEW;
        let changed = changed.unwrap_or_default();
        let has_changed = is_whole_state || !changed.is_empty();
        let heroes = if has_changed { heroes(view, &to).await? } else { None };
        let senders = timeline.iter().map(|it| it.pdu.sender());
        let others = heroes.iter().flatten().chain(&user).filter(|_| is_whole_state);
        let needed = Vec::from_iter(senders.chain(others.map(String::as_str)).map(member_key));
        let part = match (is_whole_state, options.lazy_members && needs_all == is_partial_state) {
            (true, true) => {
                let members = changed.into_iter().filter(|it| it.0 == roomstate_node::MEMBER);
                Part::Settings(members.chain(needed.clone()).collect())
            }
            (true, false) => Part::All,
            (false, true) => Part::Only([changed, needed.clone()].concat()),
            (false, false) => Part::Only(changed),
        };
        let (state, is_limited) = (view.slices(&to, part)?, is_limited || is_lost);
        let span = Span {
            timeline,
            is_limited,
            is_whole_state,
            is_partial_state: is_partial_state || former.is_none(),
            removed: former.unwrap_or_default(),
            heroes,
            extent: to,
            start,
            ..Span::default()
        };
        Ok(Self { span, state, needed, removed })
    }
}

/// The entries in some slices, unless they are too large for what is left of an answer, and how many were read.
async fn read_within(
    source: &Source,
    (extent, slices): (&Extent, Vec<Slice>),
    allowance: &Allowance,
) -> Result<(Option<Vec<ShownEvent>>, usize), JobError> {
    let (mut slices, mut entries, mut spent) = (read_state(source, extent, slices), Vec::new(), 0);
    while let Some(slice) = slices.try_next().await? {
        let bytes = slice.iter().map(ShownEvent::size_bytes).sum();
        allowance.spend(bytes);
        spent += bytes;
        if allowance.is_spent() {
            allowance.refund(spent);
            return Ok((None, entries.len() + slice.len()));
        }
        entries.extend(slice);
    }
    let count = entries.len();
    Ok((Some(entries), count))
}

/// The newest events of an extent that `user` may see, and whether there may be more. The user has those
/// before the position `given`, except for the `late` ones.
async fn newest_events(
    view: &mut dyn View,
    (given, mut late): (Option<usize>, Vec<usize>),
    to: &Extent,
    SpanOptions { limit, filter, .. }: &SpanOptions,
    user: Option<&str>,
) -> Result<(Vec<ShownEvent>, bool), JobError> {
    let (first, mut start) = (given.unwrap_or_default(), to.end);
    let (mut events, mut bytes, mut searched, mut is_cut) = (Vec::new(), 0, 0, false);
    // A member's timeline begins at its join, and the room before that.
    let mut has_holes = given.is_none() && to.fed.is_some();
    while searched < MAX_SEARCHED && !is_cut {
        let positions = if start > first {
            let step = (limit + 1).max(searched).min(SEARCHED_AT_ONCE).min(start - first);
            start -= step;
            start..start + step
        } else if let Some(position) = late.pop() {
            position..position + 1
        } else {
            break;
        };
        searched += positions.len();
        let (found, hole) = view.events(to, positions).await?;
        has_holes |= hole.is_some();
        for event in timeline_of(view, (to, found), filter, user).await?.into_iter().rev() {
            is_cut = events.len() == *limit || bytes >= MAX_TIMELINE_BYTES;
            if is_cut {
                break;
            }
            bytes += event.size_bytes();
            events.push(event);
        }
    }
    events.reverse();
    let new = events.iter().map(|it| it.position).filter(|it| *it >= first).collect();
    let early = view.last_early_event(&new).await?;
    events.retain(|it| Some(it.position) > early || it.position < first);
    Ok((events, is_cut || early.is_some() || has_holes || start > first || !late.is_empty()))
}

async fn heroes(view: &mut dyn View, extent: &Extent) -> Result<Option<Vec<String>>, JobError> {
    for slice in view.slices(extent, Part::Only(vec![("m.room.name".into(), String::new())]))? {
        let name = |it: &Pdu| {
            json::get(it.content(), "name").and_then(json::string).is_some_and(|it| !it.is_empty())
        };
        if view.read(extent, slice).await?.0.iter().any(|it| name(&it.pdu)) {
            return Ok(None);
        }
    }
    let Some(mut members) = view.some_members(extent, MAX_ENTRIES_WITH_HEROES).await? else {
        return Ok(None);
    };
    // A user who is alone names the room after those who have left.
    if members.iter().filter(|it| it.1).count() > 1 {
        members.retain(|it| it.1);
    }
    Ok(Some(members.into_iter().take(HEROES).map(|it| it.0).collect()))
}

/// The latest spans. All who wait for a room's next message want the same one.
#[derive(Default)]
pub(crate) struct Cache(Mutex<VecDeque<(CacheKey, Cell)>>);

type CacheKey = (RoomId, [u64; 2], SpanOptions);
type Cell = Arc<OnceCell<Arc<Span>>>;

impl Cache {
    /// The span between two marks. A redaction makes a new mark, so nothing that it erases is given from here.
    pub async fn get(
        &self,
        source: &Source,
        [from, to]: [&Mark; 2],
        options: &SpanOptions,
    ) -> Result<Arc<Span>, JobError> {
        let cell = self.cell((source.room_id().clone(), [from.serial, to.serial], options.clone()));
        let extents = || (Known::Exactly(from.extent.clone()), to.extent.clone());
        let allowance = Allowance::new(options.max_bytes.map(|_| MAX_CACHED_BYTES));
        let read = || async {
            Span::read(source, extents(), (options, &allowance), None).await.map(Arc::new)
        };
        let span = cell.get_or_try_init(read).await?.clone();
        if span.size_bytes() > MAX_CACHED_BYTES {
            self.0.lock().retain(|it| !Arc::ptr_eq(&it.1, &cell));
        }
        Ok(span)
    }

    fn cell(&self, key: CacheKey) -> Cell {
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
