//! Every state that a room has had, as changes to another, with the recent ones ready to read.

use hashbrown::{HashMap, HashSet};

use super::arrays::{Array, Arrays};
use super::column::Column;
use crate::Event;

/// A state is old once this many others have been made since.
const OLD_AFTER: usize = 4096;
/// How many old states stay ready to read when another is recalled.
const OLD_STATES: usize = 4;

/// A state of one [`History`](super::History). It stays valid for as long as that does.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct StateId(u32);

/// A state that is ready to read. It is valid until its history is next
/// [tidied](super::History::tidy).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Snapshot {
    pub(super) id: StateId,
    /// By key, the event.
    pub(super) entries: Array,
    /// By event, the count.
    pub(super) counts: Array,
    pub(super) len: u32,
}

/// One entry before and after. At least one side is there, and tells the key.
pub type Change = [Option<Event>; 2];

/// The state before or after an event.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Moment {
    /// The event.
    pub event: Event,
    /// Which of the two states.
    pub after: bool,
}

/// A tree of states. The root is the empty state, and a state's base has a smaller ID.
#[derive(Clone, Debug)]
pub struct States {
    rows: Column<Row>,
    others: Vec<Other>,
    /// Those of `others`.
    changes: Column<Change>,
    live: HashMap<StateId, Live>,
    clock: u64,
}

#[derive(Clone, Debug)]
struct Row {
    base: StateId,
    /// Nearly every state is the one after an event, and this is its only change. Any other has no
    /// second side here, and its place in `others` as the first.
    change: Change,
}

/// A state that a merge or a query has made.
#[derive(Clone, Debug, Default)]
struct Other {
    /// Its changes end here, and start where those of the previous one end.
    changes_end: u32,
    /// The first event that had it before it.
    owner: Option<Event>,
}

#[derive(Clone, Debug)]
struct Live {
    snapshot: Snapshot,
    last_used: u64,
}

/// The way from a live state to another state: up the tree, and down again.
pub struct Route {
    pub start: Snapshot,
    /// From the start upwards.
    pub undo: Vec<StateId>,
    /// From the destination upwards.
    pub redo: Vec<StateId>,
}

impl StateId {
    /// The state before the create event.
    pub const EMPTY: Self = Self(0);

    pub(super) fn number(self) -> u32 {
        self.0
    }

    /// How far apart two states were made, which hints at how much they differ.
    pub fn distance(self, other: Self) -> u32 {
        self.0.abs_diff(other.0)
    }
}

impl Snapshot {
    /// The lasting name of this state.
    pub fn id(&self) -> StateId {
        self.id
    }

    /// How many entries it has.
    pub fn entries(&self) -> u64 {
        self.len.into()
    }
}

impl Row {
    fn place(&self) -> Option<usize> {
        self.change[1].is_none().then(|| Event::encode(self.change[0]) as usize)
    }
}

impl Default for States {
    fn default() -> Self {
        Self {
            rows: vec![Row { base: StateId::EMPTY, change: [None; 2] }].into(),
            others: vec![Other::default()],
            changes: Column::default(),
            live: HashMap::new(),
            clock: 0,
        }
    }
}

impl States {
    /// A tree with the same states, for another thread. The two grow apart.
    pub fn share(&mut self) -> Self {
        Self {
            rows: self.rows.share(),
            others: self.others.clone(),
            changes: self.changes.share(),
            live: self.live.clone(),
            clock: self.clock,
        }
    }

    /// Forgets the snapshots of all other states, and copies the arrays of this one.
    pub fn take_along(&mut self, mut state: Snapshot, arrays: &Arrays) -> Arrays {
        let copy = arrays.copy_of([&mut state.entries, &mut state.counts].into_iter());
        self.live.clear();
        self.remember(state);
        copy
    }

    /// The state that was made last.
    pub fn newest(&self) -> StateId {
        StateId(self.rows.len() as u32 - 1)
    }

    /// How many states are the one after an event.
    pub fn after_events(&self) -> usize {
        self.rows.len() - self.others.len()
    }

    pub fn add(&mut self, base: StateId, changes: impl IntoIterator<Item = Change>) -> StateId {
        self.changes.extend(changes);
        let place = Event::decode(self.others.len() as u32);
        self.others.push(Other { changes_end: self.changes.len() as u32, owner: None });
        self.push(Row { base, change: [place, None] })
    }

    /// Adds the state after `event`, which owns it.
    pub fn add_after(&mut self, base: StateId, replaced: Option<Event>, event: Event) -> StateId {
        self.push(Row { base, change: [replaced, Some(event)] })
    }

    fn push(&mut self, row: Row) -> StateId {
        self.rows.push(row);
        self.newest()
    }

    /// Whether the 32-bit offsets leave room for any one more step.
    pub fn has_room(&self) -> bool {
        self.changes.len().max(self.rows.len()) < i32::MAX as usize
    }

    /// Roughly how much memory the tree takes.
    pub fn bytes(&self) -> usize {
        self.rows.bytes() + size_of_val(&self.others[..]) + self.changes.bytes()
    }

    pub fn base(&self, state: StateId) -> StateId {
        self.rows[state.0 as usize].base
    }

    pub fn changes(&self, state: StateId) -> &[Change] {
        let row = &self.rows[state.0 as usize];
        let Some(place) = row.place() else { return std::slice::from_ref(&row.change) };
        let end = |place: usize| self.others[place].changes_end as usize;
        &self.changes[end(place.saturating_sub(1))..end(place)]
    }

    /// The first event that had the state before or after it.
    pub fn owner(&self, state: StateId) -> Option<Event> {
        let row = &self.rows[state.0 as usize];
        row.place().map_or(row.change[1], |place| self.others[place].owner)
    }

    pub fn claim(&mut self, state: StateId, event: Event) {
        if let Some(place) = self.rows[state.0 as usize].place() {
            self.others[place].owner.get_or_insert(event);
        }
    }

    /// The state, if it is ready to read.
    pub fn touch(&mut self, state: StateId) -> Option<Snapshot> {
        let Some(live) = self.live.get_mut(&state) else { return self.peek(state) };
        self.clock += 1;
        live.last_used = self.clock;
        Some(live.snapshot)
    }

    pub fn peek(&self, state: StateId) -> Option<Snapshot> {
        let live = self.live.get(&state).map(|live| live.snapshot);
        live.or((state == StateId::EMPTY).then(Snapshot::default))
    }

    pub fn remember(&mut self, snapshot: Snapshot) {
        self.clock += 1;
        self.live.insert(snapshot.id, Live { snapshot, last_used: self.clock });
    }

    pub fn live(&self) -> impl ExactSizeIterator<Item = Snapshot> {
        self.live.values().map(|live| live.snapshot)
    }

    /// Forgets the snapshots of all but `pinned` and the `recent` states that were used last.
    pub fn forget(&mut self, recent: usize, pinned: &HashSet<StateId>) {
        let mut uses: Vec<_> = self.live.values().map(|live| live.last_used).collect();
        let Some(surplus) = uses.len().checked_sub(recent + 1) else { return };
        let cutoff = *uses.select_nth_unstable(surplus).1;
        self.live.retain(|state, live| live.last_used > cutoff || pinned.contains(state));
    }

    /// Forgets the snapshots of old states, but for `pinned` and the few that were used last. Each
    /// may share next to nothing with the others, and so take megabytes.
    pub fn forget_old(&mut self, pinned: &HashSet<StateId>) {
        let first_new = StateId(self.rows.len().saturating_sub(OLD_AFTER) as u32);
        let is_spare = |state: &StateId| *state < first_new && !pinned.contains(state);
        self.forget_among(OLD_STATES, is_spare);
    }

    /// Forgets the snapshots of the spare states, but for the `kept` that were used last.
    pub fn forget_among(&mut self, kept: usize, is_spare: impl Fn(&StateId) -> bool) {
        let spare = self.live.iter().filter(|(state, _)| is_spare(state));
        let mut uses: Vec<_> = spare.map(|(_, live)| live.last_used).collect();
        let Some(surplus) = uses.len().checked_sub(kept + 1) else { return };
        let cutoff = *uses.select_nth_unstable(surplus).1;
        self.live.retain(|state, live| live.last_used > cutoff || !is_spare(state));
    }

    /// The state that is ready to read and was made closest in time to `target`.
    pub fn nearest_live(&self, target: StateId) -> Snapshot {
        let ranks = self.live.keys().chain([&StateId::EMPTY]);
        let ranks = ranks.map(|state| u64::from(state.distance(target)) << 32 | u64::from(state.0));
        ranks.min().and_then(|rank| self.peek(StateId(rank as u32))).unwrap_or_default()
    }

    /// How many changes lie on the [`route`](Self::route) to `target`, unless they are more than `limit`.
    pub fn route_length(&self, target: StateId, limit: usize) -> Option<usize> {
        let (mut from, mut to) = (self.nearest_live(target).id, target);
        let (mut undone, mut redone) = (0, 0);
        while from != to && redone <= limit {
            if from > to && undone <= limit {
                undone += self.changes(from).len().max(1);
                from = self.base(from);
                continue;
            }
            redone += self.changes(to).len().max(1);
            to = self.base(to);
            if self.peek(to).is_some() {
                (from, undone) = (to, 0);
            }
        }
        Some(undone + redone).filter(|length| *length <= limit)
    }

    /// A short way to `target` from a state that is ready to read.
    pub fn route(&self, target: StateId) -> Route {
        let start = self.nearest_live(target);
        let mut route = Route { start, undo: Vec::new(), redo: Vec::new() };
        let (mut from, mut to) = (route.start.id, target);
        while from != to {
            if from > to {
                route.undo.push(from);
                from = self.base(from);
                continue;
            }
            route.redo.push(to);
            to = self.base(to);
            if let Some(start) = self.peek(to) {
                return Route { start, undo: Vec::new(), redo: route.redo };
            }
        }
        route
    }
}
