//! Every state that a room has had, as changes to another, with the recent ones ready to read.

use hashbrown::HashMap;

use super::arrays::Array;
use crate::Event;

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
    rows: Vec<Row>,
    changes: Vec<Change>,
    /// By state, the first event that had it before or after it, as far as any were claimed.
    owners: Vec<Option<Event>>,
    live: HashMap<StateId, Live>,
    clock: u64,
}

#[derive(Clone, Debug, Default)]
struct Row {
    base: StateId,
    /// Its changes end here, and start where those of the previous row end.
    changes_end: u32,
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

impl Default for States {
    fn default() -> Self {
        Self {
            rows: vec![Row::default()],
            changes: Vec::new(),
            owners: Vec::new(),
            live: HashMap::new(),
            clock: 0,
        }
    }
}

impl States {
    pub fn add(&mut self, base: StateId, changes: impl IntoIterator<Item = Change>) -> StateId {
        self.changes.extend(changes);
        self.rows.push(Row { base, changes_end: self.changes.len() as u32 });
        StateId(self.rows.len() as u32 - 1)
    }

    /// Whether the 32-bit offsets leave room for any one more step.
    pub fn has_room(&self) -> bool {
        self.changes.len().max(self.rows.len()) < i32::MAX as usize
    }

    pub fn base(&self, state: StateId) -> StateId {
        self.rows[state.0 as usize].base
    }

    pub fn changes(&self, state: StateId) -> &[Change] {
        let end = |row: u32| self.rows[row as usize].changes_end as usize;
        &self.changes[end(state.0.saturating_sub(1))..end(state.0)]
    }

    pub fn owner(&self, state: StateId) -> Option<Event> {
        *self.owners.get(state.0 as usize)?
    }

    pub fn claim(&mut self, state: StateId, event: Event) {
        self.owners.resize(self.rows.len(), None);
        self.owners[state.0 as usize].get_or_insert(event);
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
    pub fn forget(&mut self, recent: usize, pinned: impl IntoIterator<Item = StateId>) {
        let pinned: hashbrown::HashSet<_> = pinned.into_iter().collect();
        let mut uses: Vec<_> = self.live.values().map(|live| live.last_used).collect();
        let Some(surplus) = uses.len().checked_sub(recent + 1) else { return };
        let cutoff = *uses.select_nth_unstable(surplus).1;
        self.live.retain(|state, live| live.last_used > cutoff || pinned.contains(state));
    }

    /// A short way to `target` from a state that is ready to read.
    pub fn route(&self, target: StateId) -> Route {
        let nearest =
            self.live().chain([Snapshot::default()]).min_by_key(|s| (s.id.distance(target), s.id));
        let mut route =
            Route { start: nearest.unwrap_or_default(), undo: Vec::new(), redo: Vec::new() };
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
