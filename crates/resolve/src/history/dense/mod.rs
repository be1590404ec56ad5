//! The dense merge: state resolution in a few passes over the whole room, whatever the conflict.
//!
//! A state is the set of its entries, at one bit for each event. So the conflict is a few ANDs and
//! ORs, and no parent has to be ready to read. Nothing is hashed, or looked up in a table of events.
//!
//! 1. [`keyframes`] gives each parent's entries, and [`chains`] their closures. For very many
//!    parents, a [`tour`] does both.
//! 2. [`conflict`] makes the full conflicted set of them.
//! 3. [`order`] sorts it, and [`replay`] checks each event in turn. If a recent merge met nearly the
//!    same conflict, [`delta`] has them take only a small part of it.
//! 4. [`writing`] makes the result a state of the history.
//!
//! All of them read the [`columns`], which a room builds once it needs them, unless its owner does so before.

mod bits;
mod chains;
mod columns;
mod conflict;
mod delta;
mod detached;
mod keyframes;
mod order;
mod replay;
mod tour;
mod writing;

use std::sync::{Arc, RwLock, RwLockReadGuard};

use self::bits::Bits;
use self::columns::Columns;
use self::conflict::Conflict;
pub use self::detached::{DetachedMerge, FinishedMerge};
use self::keyframes::Keyframes;
use self::writing::write;
use super::{History, Snapshot, StateId};
use crate::Event;

/// More parents than this are toured. With the conflicted set, these fill four passes.
const MOST_PARENTS_PASSED: usize = 4 * chains::LANES - 1;
/// How many of the last merges the next one may start from.
const RECENT_RESULTS: usize = 4;
/// Two conflicts are nearly the same if one event in so many is not in both.
const EVENTS_FOR_EACH_NEW: usize = 16;
/// A merge reads so many events into the columns in about 30 ms, so fewer are left to it.
const EVENTS_LEFT_TO_A_MERGE: usize = 100_000;
const EVENTS_IN_A_STEP: usize = 16_384;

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
    conflict: Conflict,
    conflict_size: usize,
    /// How many merges before it have met nearly the same conflict.
    repeats: usize,
}

/// A result that is no state of the history yet.
#[derive(Debug)]
struct Unwritten {
    entries: Bits,
    /// The parents that it is likely to be near.
    bases: Vec<State>,
    conflict: Conflict,
    conflict_size: usize,
    repeats: usize,
}

#[derive(Debug, Default)]
struct State {
    id: StateId,
    entries: Bits,
}

impl History {
    /// The resolution of two or more distinct states, which are in order. There is none in a room
    /// with auth chains that the rules would not allow.
    pub(super) fn dense_merge(&mut self, parents: &[StateId]) -> Option<Snapshot> {
        self.with_columns(|workspace, history, columns| {
            let merged = workspace.resolve(history, columns, parents);
            workspace.write(history, columns, merged)
        })
    }

    fn with_columns(
        &mut self,
        merge: impl FnOnce(&mut Workspace, &mut Self, &Columns) -> Snapshot,
    ) -> Option<Snapshot> {
        let mut workspace = self.dense.0.take().unwrap_or_default();
        let shared = workspace.columns.clone();
        if read(&shared).len() < self.len() {
            shared.write().expect(UNPOISONED).catch_up(self);
        }
        let columns = read(&shared);
        let resolved = (!columns.is_irregular).then(|| merge(&mut workspace, self, &columns));
        self.dense.0 = Some(workspace);
        resolved
    }

    /// Whether the next dense merge would first spend long on building its columns.
    pub fn lacks_columns(&self) -> bool {
        self.len() > self.dense.events() + EVENTS_LEFT_TO_A_MERGE
    }

    /// Does a few milliseconds of that work, if it [is due](Self::lacks_columns).
    pub fn extend_columns(&mut self) {
        if self.lacks_columns() {
            let shared = self.dense.0.get_or_insert_default().columns.clone();
            let end = self.dense.events() + EVENTS_IN_A_STEP;
            shared.write().expect(UNPOISONED).extend(self, end);
        }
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
            let recent = it.recent.iter().map(|it| 4 * it.resolved.entries.bytes());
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
    fn resolve(&mut self, history: &History, columns: &Columns, parents: &[StateId]) -> Unwritten {
        let (conflict, bases) = self.conflict(history, columns, parents);
        let conflict_size = conflict.full.count();
        let distances =
            self.recent.iter().map(|it| (conflict.difference(&it.conflict).count(), it));
        let similar = distances
            .min_by_key(|&(distance, _)| distance)
            .filter(|(distance, _)| distance * EVENTS_FOR_EACH_NEW < conflict_size)
            .map(|(_, merged)| merged);
        let entries = similar.and_then(|it| {
            delta::resolve(history, columns, &conflict, (&it.conflict, &it.resolved.entries))
        });
        let entries = entries.unwrap_or_else(|| replay::resolve(history, columns, &conflict));
        let repeats = similar.map_or(0, |it| it.repeats + 1);
        Unwritten { entries, bases, conflict, conflict_size, repeats }
    }

    fn write(&mut self, history: &mut History, columns: &Columns, merged: Unwritten) -> Snapshot {
        let Unwritten { entries, bases: parents, conflict, conflict_size, repeats } = merged;
        let bases = parents.iter().rev().chain(self.recent.iter().map(|it| &it.resolved));
        let nearest = bases.min_by_key(|base| (entries.clone() ^ &base.entries).count());
        let resolved = write(history, columns, nearest.unwrap_or(&State::default()), &entries);

        let merged = Merged {
            repeats,
            resolved: State { id: resolved.id, entries },
            parents: parents.iter().map(|it| it.id).collect(),
            conflict,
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
