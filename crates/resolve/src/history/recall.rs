//! Making an old state ready to read again.

use hashbrown::{HashMap, HashSet};
use roomstate_rules::Key;

use super::states::Route;
use super::{History, Snapshot, StateId};
use crate::Event;
use crate::closure::recount;

/// Following one change costs about as much as sweeping over this many events.
const SWEPT_FOR_EACH_CHANGE: usize = 16;
/// Finding the nearest state that is ready to read costs about as much as following so many changes.
const CHANGES_PER_ROUTE: usize = 32;
/// A state that is so many changes from all others takes much memory of its own.
const MANY_CHANGES: usize = 1024;
/// How many states that are far from the present stay ready to read when another is recalled. One
/// event can merge nearly as many.
const FAR_STATES: usize = 24;

impl History {
    /// Makes a state ready to read. That costs its distance from the nearest one that is, and at
    /// most a few sweeps over the room.
    pub fn snapshot(&mut self, state: StateId) -> Snapshot {
        if let Some(snapshot) = self.states.touch(state) {
            return snapshot;
        }
        let route = self.states.route(state);
        let changes = route.undo.iter().chain(&route.redo).map(|&at| self.states.changes(at).len());
        let changes = changes.sum::<usize>();
        if changes * SWEPT_FOR_EACH_CHANGE < self.len() {
            if changes > MANY_CHANGES {
                self.forget_far_states();
            }
            self.follow(state, &route)
        } else {
            self.sweep(state, &route)
        }
    }

    /// Whether making all these states ready to read follows no more than `limit` changes. Unlike
    /// doing so, finding that out costs no more than the limit.
    pub(super) fn are_within_reach(&self, states: &[StateId], limit: usize) -> bool {
        let mut absent = states.iter().filter(|&&state| !self.is_live(state));
        let spend = |left: usize, &state: &StateId| {
            (left - self.states.route_length(state, left)?).checked_sub(CHANGES_PER_ROUTE)
        };
        absent.try_fold(limit, spend).is_some()
    }

    /// The state that is ready to read and was made closest in time to `state`.
    pub fn nearest_live(&self, state: StateId) -> StateId {
        self.states.nearest_live(state).id
    }

    /// The first event that had `state`, or else the nearest state that it was made from.
    pub fn origin(&self, state: StateId) -> Option<Event> {
        self.lineage(state).find_map(|at| self.states.owner(at))
    }

    /// How many changes lie on the way between two states, unless they are more than `limit`.
    /// Neither has to be ready to read.
    pub fn changes_between(&self, [mut a, mut b]: [StateId; 2], limit: usize) -> Option<usize> {
        let mut changes = 0;
        while a != b && changes <= limit {
            let newer = if a > b { &mut a } else { &mut b };
            changes += self.states.changes(*newer).len().max(1);
            *newer = self.states.base(*newer);
        }
        (changes <= limit).then_some(changes)
    }

    /// Works out only the entries and counts that change on the way.
    fn follow(&mut self, state: StateId, route: &Route) -> Snapshot {
        let entries: HashMap<_, _> = self.entries_along(route).collect();
        let mut changes: Vec<_> = entries
            .into_iter()
            .map(|(key, new)| (key, [self.get(route.start, key), new]))
            .filter(|(_, [old, new])| old != new)
            .collect();
        changes.sort_unstable();
        let Ok(counts) = recount(self, route.start, &changes);
        self.write(state, route.start, &changes, &counts)
    }

    /// Counts the whole closure afresh. Citers come after what they cite, so one pass will do.
    fn sweep(&mut self, id: StateId, route: &Route) -> Snapshot {
        let mut entries = Vec::with_capacity(self.names.len());
        let mut set = |key: Key, event| {
            entries.resize(entries.len().max(key.index() + 1), 0);
            entries[key.index()] = Event::encode(event);
        };
        self.visit_differing_entries([Snapshot::default(), route.start], |key, [_, event]| {
            set(key, event)
        });
        self.entries_along(route).for_each(|(key, event)| set(key, event));

        let (mut counts, mut len) = (vec![0; self.len()], 0);
        for event in entries.iter().filter_map(|&entry| Event::decode(entry)) {
            counts[event.index()] = 1;
            len += 1;
        }
        for citer in (0..counts.len()).rev() {
            if counts[citer] > 0 {
                self.events
                    .auth(Event::from_index(citer))
                    .iter()
                    .for_each(|cited| counts[cited.index()] += 1);
            }
        }
        let entries = self.arrays.assign(route.start.entries, &entries);
        let counts = self.arrays.assign(route.start.counts, &counts);
        self.remember_afresh(Snapshot { id, entries, counts, len })
    }

    /// Lets go of all but a few of the old states that are ready to read.
    pub fn forget_old_states(&mut self) {
        self.states.forget_old(&self.pinned_states());
        self.forget_far_states();
    }

    /// A state that was made a moment ago on an old one is as large as that.
    fn forget_far_states(&mut self) {
        let far = self.states.live().map(|it| it.id).filter(|&it| self.is_far_from_present(it));
        let mut far: HashSet<_> = far.collect();
        self.reuse.states().for_each(|kept| _ = far.remove(&kept));
        self.states.forget_among(FAR_STATES, |state| far.contains(state));
    }

    /// Keeps ready a state that may share little with any other. Other old states are dropped for
    /// it.
    pub(super) fn remember_afresh(&mut self, snapshot: Snapshot) -> Snapshot {
        self.forget_old_states();
        self.states.remember(snapshot);
        snapshot
    }

    /// The entries that are set or removed on the way, in order.
    fn entries_along(&self, route: &Route) -> impl Iterator<Item = (Key, Option<Event>)> {
        let undone = route.undo.iter().map(|&state| (state, 0));
        let redone = route.redo.iter().rev().map(|&state| (state, 1));
        undone.chain(redone).flat_map(move |(state, side)| {
            let changes = self.states.changes(state).iter();
            changes.filter_map(move |&change| Some((self.key_of(change)?, change[side])))
        })
    }
}
