//! Reuse of work between merges.
//!
//! After a partition heals, hundreds of merges meet nearly the same conflict. A large [`Merge`] is
//! therefore kept, and shifted to the next parents that are close to its own.

use std::ops::ControlFlow;

use hashbrown::HashMap;
use roomstate_rules::Key;
use smallvec::SmallVec;

use super::metered::{Metered, OutOfReads};
use super::{History, Snapshot, StateId};
use crate::Event;
use crate::merge::Merge;

/// A smaller conflict is resolved anew faster than a similar one is found.
const SMALLEST_KEPT: usize = 32;
const MOST_KEPT: usize = 8;
/// How many events all the kept merges may hold together.
const MOST_EVENTS_KEPT: usize = 400_000;
/// About what one event costs in a kept merge.
const BYTES_PER_EVENT: usize = 150;
/// A shift that runs out of reads loses its merge, so it gets so many more for each event of that.
const READS_TO_SAVE_AN_EVENT: usize = 8;
const MOST_RESULTS: usize = 1024;
/// Pairing up old and new parents is quadratic.
const MOST_PARENTS: usize = 20;

#[derive(Debug, Default)]
pub struct Reuse {
    /// What recent sets of parents resolved to.
    results: HashMap<SmallVec<[StateId; 4]>, StateId>,
    /// The most recently used last.
    kept: Vec<Kept>,
}

#[derive(Debug)]
struct Kept {
    merge: Merge,
    parents: Vec<StateId>,
    resolved: StateId,
}

/// Where new parents differ from those of a kept merge.
#[derive(Default)]
struct Shift {
    /// The new parents, the counterpart of the old first parent first.
    parents: Vec<Snapshot>,
    keys: Vec<Key>,
    events: Vec<Event>,
}

impl Reuse {
    /// The states that the kept merges will want to read.
    pub fn states(&self) -> impl Iterator<Item = StateId> {
        self.kept.iter().flat_map(|kept| kept.parents.iter().copied().chain([kept.resolved]))
    }

    /// What these distinct states, which are in order, resolved to lately.
    pub fn result(&self, parents: &[StateId]) -> Option<StateId> {
        self.results.get(parents).copied()
    }

    pub fn note_result(&mut self, parents: &[StateId], resolved: StateId) {
        if self.results.len() == MOST_RESULTS {
            self.results.clear();
        }
        self.results.insert(parents.into(), resolved);
    }

    /// Shifts a kept merge if one is similar, and otherwise starts afresh.
    pub fn merge(
        &mut self,
        world: &mut Metered,
        parents: &[Snapshot],
    ) -> Result<Snapshot, OutOfReads> {
        let similar = world.history.find_similar(&self.kept, parents, usize::MAX);
        let (merge, parents, resolved) = match similar {
            Some((at, Shift { parents, keys, events })) => {
                let Kept { mut merge, resolved, .. } = self.kept.remove(at);
                let resolved = world.history.snapshot(resolved);
                world.reads_left += merge.size() * READS_TO_SAVE_AN_EVENT;
                let resolved = merge.shift(world, resolved, &parents, &keys, &events)?;
                (merge, parents, resolved)
            }
            None => {
                let (merge, resolved) = Merge::new(world, parents)?;
                (merge, parents.to_vec(), resolved)
            }
        };
        world.history.conflicts_met += merge.size() as u64;
        let parents = parents.iter().map(Snapshot::id).collect();
        self.keep(Kept { merge, parents, resolved: resolved.id });
        Ok(resolved)
    }

    /// Roughly how much memory the kept merges take.
    pub fn bytes(&self) -> usize {
        self.kept.iter().map(|kept| kept.merge.size() * BYTES_PER_EVENT).sum()
    }

    fn keep(&mut self, kept: Kept) {
        if !(SMALLEST_KEPT..=MOST_EVENTS_KEPT).contains(&kept.merge.size())
            || kept.parents.len() > MOST_PARENTS
        {
            return;
        }
        self.kept.push(kept);
        while self.kept.iter().map(|kept| kept.merge.size()).sum::<usize>() > MOST_EVENTS_KEPT {
            self.kept.remove(0);
        }
        if self.kept.len() > MOST_KEPT {
            // Of the older half, the cheapest to redo goes: small merges must not flush a huge one.
            let older = 0..MOST_KEPT / 2;
            self.kept.remove(older.min_by_key(|&at| self.kept[at].merge.size()).unwrap_or(0));
        }
    }
}

impl History {
    /// If `state` came from a large merge lately: its parents, and the size of their conflict.
    pub fn merged_from(&self, state: StateId) -> Option<(Vec<StateId>, usize)> {
        let kept = self.reuse.kept.iter().find(|kept| kept.resolved == state);
        let kept = kept.map(|kept| (kept.parents.clone(), kept.merge.size()));
        kept.or_else(|| self.dense.merged_from(state))
    }

    /// Whether a merge is kept whose parents are each within `most` changes of one of these.
    pub(super) fn keeps_similar(&mut self, states: &[StateId], most: usize) -> bool {
        if states.len() > MOST_PARENTS {
            return false;
        }
        let (parents, reuse) = (self.newest_first(states), std::mem::take(&mut self.reuse));
        let is_found = self.find_similar(&reuse.kept, &parents, most).is_some();
        self.reuse = reuse;
        is_found
    }

    /// Looks ever further afield, up to `most` changes, until starting afresh would be no more work.
    fn find_similar(
        &mut self,
        kept: &[Kept],
        parents: &[Snapshot],
        most: usize,
    ) -> Option<(usize, Shift)> {
        let largest = kept.iter().map(|kept| kept.merge.size()).max()?.min(most);
        let mut limit = SMALLEST_KEPT / 2;
        while limit < largest && parents.len() <= MOST_PARENTS {
            let is_small = |&other| {
                self.add_differences([parents[0], other], 2 * limit, &mut Shift::default())
            };
            if parents[1..].iter().all(is_small) {
                break;
            }
            for (at, kept) in
                kept.iter().enumerate().rev().filter(|(_, kept)| kept.merge.size() > limit)
            {
                let old: Vec<_> = kept.parents.iter().map(|&state| self.snapshot(state)).collect();
                if let Some(shift) = self.pair_up(&old, parents, limit) {
                    return Some((at, shift));
                }
            }
            limit *= 4;
        }
        None
    }

    /// Finds each old parent a new one within `limit` changes of it, and each new one an old one.
    fn pair_up(&self, old: &[Snapshot], new: &[Snapshot], limit: usize) -> Option<Shift> {
        let mut shift = Shift::default();
        for &old in old {
            let &near =
                new.iter().find(|&&new| self.add_differences([old, new], limit, &mut shift))?;
            if !shift.parents.contains(&near) {
                shift.parents.push(near);
            }
        }
        for &new in new {
            if !shift.parents.contains(&new) {
                old.iter().find(|&&old| self.add_differences([old, new], limit, &mut shift))?;
                shift.parents.push(new);
            }
        }
        shift.keys.sort_unstable();
        shift.keys.dedup();
        shift.events.sort_unstable();
        shift.events.dedup();
        Some(shift)
    }

    /// Adds to `shift` where two states differ, unless that is in more than `limit` places.
    fn add_differences(&self, states: [Snapshot; 2], limit: usize, shift: &mut Shift) -> bool {
        let (keys, events) = (shift.keys.len(), shift.events.len());
        let within = |found: usize| {
            if found > limit { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        };
        let mut flow = self.arrays.diff(states.map(|state| state.counts), &mut |event, _| {
            shift.events.push(Event::from_index(event));
            within(shift.events.len() - events)
        });
        if flow.is_continue() {
            flow = self.arrays.diff(states.map(|state| state.entries), &mut |key, _| {
                shift.keys.push(Key::from_index(key));
                within(shift.keys.len() - keys)
            });
        }
        if flow.is_break() {
            shift.keys.truncate(keys);
            shift.events.truncate(events);
        }
        flow.is_continue()
    }
}
