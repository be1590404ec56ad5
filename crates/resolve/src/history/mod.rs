//! The [`World`] that holds a whole room: every event, and the state at each.
//!
//! No step here hashes anything. A server commits to these states in Merkle tries of its own, and
//! the verifier of a whole history needs no tries at all.

mod arrays;
mod assumed;
mod checkpoint;
mod claimed;
mod column;
mod dense;
mod detached;
mod estimates;
mod events;
mod fork;
mod hashing;
mod hosted;
mod labels;
mod merging;
mod metered;
mod prefetch;
mod reading;
mod recall;
mod reuse;
mod saved;
mod segment;
mod small_merge;
mod states;

use std::ops::RangeInclusive;

use hashbrown::HashSet;
use roomstate_event::{EventId, Pdu, RoomId, RoomVersion};
use roomstate_rules::{AuthFields, Key, Names};

use self::arrays::Arrays;
pub use self::assumed::Trust;
pub use self::claimed::ClaimedHistory;
use self::dense::Dense;
pub use self::dense::{DetachedMerge, FinishedMerge};
pub use self::detached::DetachedState;
use self::events::{Arrival, EventTable};
pub use self::fork::{Fork, Past};
pub use self::hosted::Hosted;
pub use self::labels::{Label, Trusted};
pub use self::merging::Algorithm;
use self::reading::few;
use self::reuse::Reuse;
pub use self::saved::Saved;
pub use self::segment::{FalseClaim, SegmentResolver};
use self::states::States;
pub use self::states::{Change, Moment, Snapshot, StateId};
use crate::closure::recount;
use crate::{Edges, Event, Outcome, Verdict, World, step};

/// How many of the states that were used last stay ready to read: one for every 64 events,
/// within these bounds. A server holds many small rooms, and in those any state is cheap to recall.
const RECENT_STATES: RangeInclusive<usize> = 128..=1024;
/// How many of the newest heads keep their states ready, however long ago those were used.
const PINNED_HEADS: usize = 8192;
/// A state that lacks so many of the present's entries may take megabytes of its own.
const FAR_ENTRIES: u64 = 32_768;

/// A room's resolved events, ancestors first.
#[derive(Debug)]
pub struct History {
    version: RoomVersion,
    create: EventId,
    room_id: RoomId,
    names: Names,
    events: EventTable,
    states: States,
    arrays: Arrays,
    algorithm: Algorithm,
    reuse: Reuse,
    dense: Dense,
    /// What generic merges have read beyond the cost of dense ones, since the last dense one.
    excess_reads: usize,
    /// How many states may be ready to read before some are forgotten.
    live_limit: usize,
    is_streamed: bool,
    /// The entries of the state that the owner builds on, once it has named one.
    present_entries: Option<u64>,
    conflicts_met: u64,
    dense_merges: u64,
}

/// Why an event cannot be part of a history.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum HistoryError {
    /// The event has another room ID or room version.
    #[error("the event belongs to another room, {0}")]
    OtherRoom(String),
    /// A room is its create event, so a second one begins another room.
    #[error("the room already has another create event, {0}")]
    OtherCreate(EventId),
    /// Redaction strips a field that decides this event's verdict.
    #[error("this event counts only as a whole copy, and this copy is redacted")]
    NeedsWhole,
    /// The room has as many events or keys as can be numbered.
    #[error("the room is full")]
    Full,
}

/// Whether this is a create event without ancestors. One with ancestors is merely rejected.
pub fn begins_room(pdu: &Pdu) -> bool {
    pdu.is_create() && pdu.prev_events().is_empty() && pdu.auth_events().is_empty()
}

/// Whether this copy of an event could ever be part of the room that `create` began.
pub fn check_copy(
    pdu: &Pdu,
    create: EventId,
    version: RoomVersion,
    room_id: &str,
) -> Result<(), HistoryError> {
    if pdu.room_id() != room_id || pdu.version() != version {
        Err(HistoryError::OtherRoom(pdu.room_id().into()))
    } else if begins_room(pdu) && pdu.id() != create {
        Err(HistoryError::OtherCreate(create))
    } else if pdu.is_too_redacted() {
        Err(HistoryError::NeedsWhole)
    } else {
        Ok(())
    }
}

impl History {
    /// The history of the room that `create` begins. It is empty: that event must be added too.
    pub fn new(create: &Pdu) -> Self {
        Self {
            version: create.version(),
            create: create.id(),
            room_id: create.room_id().into(),
            names: Names::default(),
            events: EventTable::default(),
            states: States::default(),
            arrays: Arrays::default(),
            algorithm: Algorithm::default(),
            reuse: Reuse::default(),
            dense: Dense::default(),
            excess_reads: 0,
            live_limit: 2 * RECENT_STATES.start(),
            is_streamed: false,
            present_entries: None,
            conflicts_met: 0,
            dense_merges: 0,
        }
    }

    /// Like [`new`](Self::new), for one pass that asks nothing until its end. It keeps few states
    /// ready to read.
    pub fn streamed(create: &Pdu) -> Self {
        Self { is_streamed: true, ..Self::new(create) }
    }

    /// Whether this copy of an event could ever be added.
    pub fn check_copy(&self, pdu: &Pdu) -> Result<(), HistoryError> {
        check_copy(pdu, self.create, self.version, &self.room_id)
    }

    /// The parents of `pdu`, or the first of them that is not here. An outlier will not do among the
    /// `prev_events`.
    pub fn find_edges(&self, pdu: &Pdu) -> Result<Edges, EventId> {
        let edges = Edges::of(pdu, self.create, |id| self.find(id).ok_or(*id))?;
        match edges.prev.iter().find(|&&parent| self.is_outlier(parent)) {
            Some(&outlier) => Err(self.events.id(outlier)),
            None => Ok(edges),
        }
    }

    /// Takes the [`step`] to a new event, whose parents are `edges`.
    pub fn add(&mut self, pdu: &Pdu, edges: &Edges) -> Result<Event, HistoryError> {
        self.admit(pdu)?;
        let auth_fields = self.auth_fields_of(pdu);
        self.tidy();
        let Ok(outcome) = step(self, &auth_fields, edges);
        Ok(self.push(pdu, auth_fields, edges, outcome))
    }

    fn push(
        &mut self,
        pdu: &Pdu,
        auth_fields: AuthFields,
        edges: &Edges,
        outcome: Outcome<Snapshot>,
    ) -> Event {
        let Outcome { before, verdict, facts } = outcome;
        let key = auth_fields.key().filter(|_| verdict.is_ok());
        let (id, timestamp) = (pdu.id(), pdu.origin_server_ts());
        let arrival = Arrival { id, auth_fields, timestamp, verdict, facts, before: before.id };
        let event = self.events.push(arrival, edges);
        self.events.index();
        self.states.claim(before.id, event);
        if let Some(key) = key {
            let after = self.enter(before, key, event);
            self.events.set_after(after.id);
        }
        event
    }

    /// The state after an accepted state event.
    fn enter(&mut self, before: Snapshot, key: Key, event: Event) -> Snapshot {
        let replaced = self.get(before, key);
        let entries = [(key, [replaced, Some(event)])];
        let Ok(counts) = recount(self, before, &entries);
        let after = self.states.add_after(before.id, replaced, event);
        self.write(after, before, &entries, &counts)
    }

    /// Looks at what the rules need of an event that may never be added. Its names are forgotten
    /// afterwards, or anybody could fill memory by asking for join templates.
    pub fn with_auth_fields<T>(
        &mut self,
        pdu: &Pdu,
        look: impl FnOnce(&Self, &AuthFields) -> T,
    ) -> T {
        self.with_auth_fields_of_all(&[pdu], |history, all_auth_fields| {
            look(history, &all_auth_fields[0])
        })
    }

    /// Like [`with_auth_fields`](Self::with_auth_fields), for several events that may name each
    /// other.
    pub fn with_auth_fields_of_all<T>(
        &mut self,
        pdus: &[&Pdu],
        look: impl FnOnce(&Self, &[AuthFields]) -> T,
    ) -> T {
        let mark = self.names.mark();
        // The auth fields that are kept of a third-party invite spare all its signature checks.
        let auth_fields = |pdu: &&Pdu| match self.find(&pdu.id()) {
            Some(event) => self.auth_fields_at(event),
            None => self.auth_fields_of(pdu),
        };
        let all_auth_fields: Vec<_> = pdus.iter().map(auth_fields).collect();
        let seen = look(self, &all_auth_fields);
        self.names.rewind(mark);
        seen
    }

    /// Judges an event that may never be added by its `auth_events` alone, if they are all here.
    pub fn check_against_auth_events(&mut self, pdu: &Pdu) -> Option<crate::Verdict> {
        let auth = Edges::auth_of(pdu, self.create, |id| self.find(id).ok_or(())).ok()?;
        let mark = self.names.mark();
        let auth_fields = self.auth_fields_of(pdu);
        let Ok(verdict) = crate::step::verdict(self, &auth_fields, &auth, None, &mut ());
        self.names.rewind(mark);
        Some(verdict)
    }

    fn auth_fields_of(&mut self, pdu: &Pdu) -> AuthFields {
        AuthFields::of(pdu, self.create, &mut self.names)
    }

    /// Whether a state is ready to read.
    pub fn is_live(&self, state: StateId) -> bool {
        self.states.peek(state).is_some()
    }

    /// How many entries a state has, if it is ready to read.
    pub fn live_entries(&self, state: StateId) -> Option<u64> {
        self.states.peek(state).map(|snapshot| snapshot.entries())
    }

    /// Frees memory if that is due, which makes every [`Snapshot`] invalid. [`Self::add`] does
    /// this by itself; whoever only reads should call it now and then.
    pub fn tidy(&mut self) {
        let is_crowded = self.states.live().len() > self.live_limit;
        if is_crowded {
            let pinned = self.pinned_states();
            let (least, most) = RECENT_STATES.into_inner();
            let recent =
                if self.is_streamed { least } else { (self.len() / 64).clamp(least, most) };
            self.states.forget(recent, &pinned);
            self.live_limit =
                self.states.live().len() + if self.is_streamed { 4 * recent } else { recent };
        }
        if self.arrays.wants_collecting() || (is_crowded && self.is_streamed) {
            self.collect();
        }
    }

    /// The states that stay ready to read, however long ago they were used.
    fn pinned_states(&self) -> HashSet<StateId> {
        let heads = self.events.heads().iter().rev().take(PINNED_HEADS);
        let heads = heads.flat_map(|&head| [self.before(head), self.after(head)]);
        let heads = heads.filter(|&state| !self.is_far_from_present(state));
        heads.chain(self.reuse.states()).collect()
    }

    /// Says how many entries the state has that new events build on. Anybody can leave heads on states
    /// that are far from it, and those are then not kept ready to read.
    pub fn set_present(&mut self, entries: u64) {
        self.present_entries = Some(entries);
    }

    fn is_far_from_present(&self, state: StateId) -> bool {
        let sizes = self.live_entries(state).zip(self.present_entries);
        sizes.is_some_and(|(entries, present)| entries + FAR_ENTRIES < present)
    }

    fn collect(&mut self) {
        self.arrays.collect(self.states.live().flat_map(|state| [state.entries, state.counts]));
    }

    /// The room's create event.
    pub fn create_id(&self) -> EventId {
        self.create
    }

    /// The room's ID.
    pub fn room_id(&self) -> &RoomId {
        &self.room_id
    }

    /// The types and state keys behind each [`Key`].
    pub fn names(&self) -> &Names {
        &self.names
    }

    /// How many events there are.
    pub fn len(&self) -> usize {
        self.events.len()
    }

    /// The summed sizes of the full conflicted sets of the merges worked out so far.
    pub fn conflicts_met(&self) -> u64 {
        self.conflicts_met
    }

    /// How many of those merges were dense ones, each of which reads the whole room.
    pub fn dense_merges(&self) -> u64 {
        self.dense_merges
    }

    /// Whether not even the create event is here.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// The event with this ID.
    pub fn find(&self, id: &EventId) -> Option<Event> {
        self.events.find(id)
    }

    /// An event's parents.
    pub fn edges(&self, event: Event) -> Edges {
        Edges { prev: few(self.events.prev(event)), auth: few(self.events.auth(event)) }
    }

    /// An event's `prev_events`.
    #[inline]
    pub fn prev_of(&self, event: Event) -> &[Event] {
        self.events.prev(event)
    }

    /// An event's `auth_events`, the implied one included.
    pub fn auth_of(&self, event: Event) -> &[Event] {
        self.events.auth(event)
    }

    /// An event's parents of both kinds.
    #[inline]
    pub fn parents(&self, event: Event) -> impl Iterator<Item = Event> {
        self.events.parents(event).iter().copied()
    }

    /// What the rules need of an event.
    #[inline]
    pub fn auth_fields_at(&self, event: Event) -> AuthFields {
        self.events.auth_fields(event)
    }

    /// The state entry that an event sets, if it is a state event.
    #[inline]
    pub fn key_at(&self, event: Event) -> Option<Key> {
        self.events.row(event).auth_fields.key
    }

    /// Who sent an event.
    #[inline]
    pub fn sender_at(&self, event: Event) -> Key {
        self.events.row(event).auth_fields.sender
    }

    /// An event's `origin_server_ts`.
    pub fn timestamp_of(&self, event: Event) -> i64 {
        self.events.timestamp(event)
    }

    /// An event's verdict.
    pub fn verdict(&self, event: Event) -> Verdict {
        self.events.row(event).verdict
    }

    /// The state before an event.
    pub fn before(&self, event: Event) -> StateId {
        let row = self.events.row(event);
        if row.changes_state() { self.states.base(row.after) } else { row.after }
    }

    /// The state after an event.
    pub fn after(&self, event: Event) -> StateId {
        self.events.row(event).after
    }

    /// The entry that an accepted state event took the place of, in the state before it.
    pub fn replaced_by(&self, event: Event) -> Option<Event> {
        let changes =
            self.events.row(event).changes_state().then(|| self.states.changes(self.after(event)));
        changes?.first()?[0]
    }

    /// The states that `state` was made from, the nearest first. Each differs little from the last.
    pub fn lineage(&self, state: StateId) -> impl Iterator<Item = StateId> {
        std::iter::successors(Some(state), |&at| {
            (at != StateId::EMPTY).then(|| self.states.base(at))
        })
    }

    /// Whether `event` is an entry of `state`. That costs the distance between the two, and does
    /// not make the state ready to read.
    pub fn holds(&self, state: StateId, event: Event) -> bool {
        let since = self.lineage(state).take_while(|&at| at >= self.after(event));
        let mut changes = since.flat_map(|at| self.states.changes(at));
        changes.find(|change| change.contains(&Some(event))).is_some_and(|it| it[1] == Some(event))
    }

    /// The state that `state` was made from, and the changes that made it.
    pub fn derivation(&self, state: StateId) -> (StateId, &[Change]) {
        (self.states.base(state), self.states.changes(state))
    }

    /// The accepted events that have no accepted descendant, oldest first.
    pub fn heads(&self) -> impl DoubleEndedIterator<Item = Event> + ExactSizeIterator {
        self.events.heads().iter().copied()
    }

    /// What [`Self::heads`] were when the history had only its first `count` events.
    pub fn heads_among_first(&self, count: usize) -> Vec<Event> {
        let (mut is_covered, mut heads) = (vec![false; count.min(self.len())], Vec::new());
        for event in (0..is_covered.len()).rev().map(Event::from_index) {
            let is_accepted = self.verdict(event).is_ok() && !self.is_outlier(event);
            if is_accepted && !is_covered[event.index()] {
                heads.push(event);
            }
            if is_accepted || is_covered[event.index()] {
                self.prev_of(event).iter().for_each(|parent| is_covered[parent.index()] = true);
            }
        }
        heads
    }

    /// A state's entry for `key`.
    #[inline]
    pub fn get(&self, state: Snapshot, key: Key) -> Option<Event> {
        Event::decode(self.arrays.get(state.entries, key.index()))
    }

    /// The count of `event` in a state's closure.
    #[inline]
    pub fn count_in(&self, state: Snapshot, event: Event) -> u32 {
        self.arrays.get(state.counts, event.index())
    }

    /// All of a state's entries.
    pub fn entries(&mut self, state: Snapshot) -> impl Iterator<Item = (Key, Event)> + use<> {
        let Ok(entries) = self.differing_entries([Snapshot::default(), state]);
        entries.into_iter().filter_map(|(key, [_, event])| Some((key, event?)))
    }

    fn admit(&self, pdu: &Pdu) -> Result<(), HistoryError> {
        self.check_copy(pdu)?;
        self.check_size()
    }

    fn check_size(&self) -> Result<(), HistoryError> {
        // One event names fewer keys than it has bytes.
        let numbers = self.len().max(self.names.len() + 65_536);
        let has_room = self.events.has_room() && self.states.has_room() && self.names.has_room();
        if numbers >= arrays::LENGTH || !has_room {
            return Err(HistoryError::Full);
        }
        Ok(())
    }

    fn key_of(&self, [old, new]: Change) -> Option<Key> {
        self.key_at(new.or(old)?)
    }

    /// Makes `state` ready to read, from another state and changes that are in order.
    fn write(
        &mut self,
        state: StateId,
        from: Snapshot,
        entries: &[(Key, Change)],
        counts: &[(Event, u32)],
    ) -> Snapshot {
        let present = |side: usize| {
            entries.iter().filter(|(_, change)| change[side].is_some()).count() as u32
        };
        let snapshot = Snapshot {
            id: state,
            entries: self
                .arrays
                .set(from.entries, entries, |(key, [_, new])| (key.index(), Event::encode(*new))),
            counts: self.arrays.set(from.counts, counts, |(event, count)| (event.index(), *count)),
            len: from.len + present(1) - present(0),
        };
        self.states.remember(snapshot);
        snapshot
    }
}
