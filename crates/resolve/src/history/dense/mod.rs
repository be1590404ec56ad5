//! The dense merge: state resolution in a few passes over the whole room, whatever the conflict.
//!
//! A state is the set of its entries, at one bit for each event. So the conflict is a few ANDs and
//! ORs, and no parent has to be ready to read. Nothing is hashed, or looked up in a table of events.
//!
//! 1. [`keyframes`] gives each parent's entries, and [`chains`] their closures. For very many
//!    parents, a [`tour`] does both.
//! 2. [`conflict`] makes the full conflicted set of them.
//! 3. [`order`] sorts it, and [`replay`] checks each event in turn.
//! 4. [`writing`] makes the result a state of the history.
//!
//! All of them read the [`columns`], which a room builds only once it needs them.

mod bits;
mod chains;
mod columns;
mod conflict;
mod keyframes;
mod order;
mod replay;
mod tour;
mod writing;

use std::sync::{Arc, RwLock, RwLockReadGuard};

use self::bits::Bits;
use self::columns::Columns;
use self::conflict::Conflict;
use self::keyframes::Keyframes;
use self::writing::write;
use super::{History, Snapshot, StateId};
use crate::Event;

/// More parents than this are toured. With the conflicted set, these fill four passes.
const MOST_PARENTS_PASSED: usize = 4 * chains::LANES - 1;
/// How many of the last results the next one may be written as a change to.
const RECENT_RESULTS: usize = 8;
/// Two conflicts are nearly the same if one event in so many is not in both.
const EVENTS_FOR_EACH_NEW: usize = 8;
/// How many events [`History::prepare_merges`] takes in at a time.
const EVENTS_FOR_A_STEP: usize = 1 << 15;

/// What dense merges keep between them. Until the first, that is nothing.
#[derive(Debug, Default)]
pub struct Dense(Option<Box<Workspace>>);

#[derive(Debug, Default)]
struct Workspace {
    /// Threads that resolve the same events share them.
    columns: Arc<RwLock<Columns>>,
    keyframes: Keyframes,
    /// The newest first.
    recent: Vec<Merged>,
}

#[derive(Debug)]
struct Merged {
    resolved: State,
    /// The parents that it was likely to be near.
    parents: Vec<StateId>,
    full: Bits,
    conflict_size: usize,
    /// How many merges before it have met nearly the same conflict.
    repeats: usize,
}

#[derive(Debug, Default)]
struct State {
    id: StateId,
    entries: Bits,
}

impl History {
    /// Does a few milliseconds of what the first large merge would have to do, and says whether
    /// nothing is left. That takes 26 bytes for each event. No result depends on it.
    pub fn prepare_merges(&mut self) -> bool {
        let end = self.len().min(self.dense.events() + EVENTS_FOR_A_STEP);
        self.with_columns(end, |history, workspace, _| {
            if let Some(last) = end.checked_sub(1) {
                workspace.keyframes.entries(history, history.after(Event::from_index(last)));
            }
        });
        end == self.len()
    }

    /// The resolution of two or more distinct states, which are in order. There is none in a room
    /// with auth chains that the rules would not allow.
    pub(super) fn dense_merge(&mut self, parents: &[StateId]) -> Option<Snapshot> {
        self.with_columns(self.len(), |history, workspace, columns| {
            (!columns.is_irregular).then(|| workspace.merge(history, columns, parents))
        })
    }

    /// Lets `work` read columns that have the events below `end`.
    fn with_columns<T>(
        &mut self,
        end: usize,
        work: impl FnOnce(&mut Self, &mut Workspace, &Columns) -> T,
    ) -> T {
        let mut workspace = self.dense.0.take().unwrap_or_default();
        let columns = workspace.columns.clone();
        if read(&columns).len() < end {
            columns.write().expect(UNPOISONED).extend(self, end);
        }
        let outcome = work(self, &mut workspace, &read(&columns));
        self.dense.0 = Some(workspace);
        outcome
    }
}

impl Dense {
    /// One for a copy of the history. Neither may gain an event afterwards.
    pub fn share(&mut self) -> Self {
        let columns = self.0.get_or_insert_default().columns.clone();
        Self(Some(Box::new(Workspace { columns, ..Workspace::default() })))
    }

    /// How many events the columns have.
    pub fn events(&self) -> usize {
        self.0.as_ref().map_or(0, |it| read(&it.columns).len())
    }

    /// Roughly how much memory it takes.
    pub fn bytes(&self) -> usize {
        self.0.as_ref().map_or(0, |it| {
            let recent = it.recent.iter().map(|it| it.resolved.entries.bytes() + it.full.bytes());
            read(&it.columns).bytes() + it.keyframes.bytes() + recent.sum::<usize>()
        })
    }

    /// If `state` is a recent result: some of its parents, and the size of their conflict.
    pub fn merged_from(&self, state: StateId) -> Option<(Vec<StateId>, usize)> {
        let merged = self.0.as_ref()?.recent.iter().find(|it| it.resolved.id == state)?;
        Some((merged.parents.clone(), merged.conflict_size))
    }

    /// The size of a conflict that keeps coming back, if `is_due` holds for that size and the number
    /// of its repeats. Those then count from 0 again.
    pub fn take_repeated(&mut self, is_due: impl Fn(usize, usize) -> bool) -> Option<usize> {
        let recent = &mut self.0.as_mut()?.recent;
        let size = recent.iter().find(|it| is_due(it.conflict_size, it.repeats))?.conflict_size;
        recent.iter_mut().for_each(|it| it.repeats = 0);
        Some(size)
    }

    pub fn forget_merges(&mut self) {
        self.0.iter_mut().for_each(|it| it.recent.clear());
    }
}

impl Workspace {
    fn merge(&mut self, history: &mut History, columns: &Columns, parents: &[StateId]) -> Snapshot {
        let (conflict, parents) = self.conflict(history, columns, parents);
        let entries = replay::resolve(history, columns, &conflict);
        let bases = parents.iter().rev().chain(self.recent.iter().map(|it| &it.resolved));
        let nearest = bases.min_by_key(|base| (entries.clone() ^ &base.entries).count());
        let resolved = write(history, columns, nearest.unwrap_or(&State::default()), &entries);

        let conflict_size = conflict.full.count();
        let is_similar = |it: &&Merged| {
            (conflict.full.clone() ^ &it.full).count() * EVENTS_FOR_EACH_NEW < conflict_size
        };
        let merged = Merged {
            repeats: self.recent.iter().find(is_similar).map_or(0, |it| it.repeats + 1),
            resolved: State { id: resolved.id, entries },
            parents: parents.iter().map(|it| it.id).collect(),
            full: conflict.full,
            conflict_size,
        };
        history.dense_merges += 1;
        history.conflicts_met += merged.conflict_size as u64;
        self.recent.retain(|it| it.resolved.id != resolved.id);
        self.recent.insert(0, merged);
        self.recent.truncate(RECENT_RESULTS);
        resolved
    }

    /// Also gives the parents that the result is likely to be near.
    fn conflict(
        &mut self,
        history: &History,
        columns: &Columns,
        parents: &[StateId],
    ) -> (Conflict, Vec<State>) {
        let keyframes = &mut self.keyframes;
        let has_subgraph = history.version.state_resolution_v2_1();
        if parents.len() <= MOST_PARENTS_PASSED {
            let sets = Vec::from_iter(parents.iter().map(|&it| keyframes.entries(history, it)));
            let conflict = Conflict::between(columns, &sets, has_subgraph);
            let bases = parents.iter().zip(sets).map(|(&id, entries)| State { id, entries });
            return (conflict, bases.collect());
        }
        let [entries, closures] = tour::spreads(history, columns, keyframes, parents);
        let largest = parents.iter().max_by_key(|&&it| history.live_entries(it));
        let bases = largest.into_iter().chain(parents.last());
        let bases = bases.map(|&id| State { id, entries: keyframes.entries(history, id) });
        let bases = bases.collect();
        (Conflict::of(columns, entries, &closures, has_subgraph), bases)
    }
}

const UNPOISONED: &str = "no thread fails while it builds the columns";

fn read(columns: &RwLock<Columns>) -> RwLockReadGuard<'_, Columns> {
    columns.read().expect(UNPOISONED)
}

/// The passes call events by their bare numbers.
#[inline(always)]
fn event(number: u32) -> Event {
    Event::from_index(number as usize)
}
