//! Reuse of work between merges.
//!
//! After a partition heals, hundreds of merges meet nearly the same conflict. A large [`Merge`] is
//! therefore kept, and shifted to the next parents that are close to its own.

use hashbrown::HashMap;
use smallvec::SmallVec;

use super::pairing::{Differences, Pairing};
use super::{History, Snapshot, StateId};
use crate::merge::Merge;

/// A smaller conflict is resolved anew faster than a similar one is found.
const SMALLEST_KEPT: usize = 32;
const MOST_KEPT: usize = 8;
/// In one kept merge, and in all together. Each event costs about 150 bytes.
const LARGEST_KEPT: usize = 400_000;
/// In all the smaller ones together.
const MOST_EVENTS_KEPT: usize = 170_000;
/// A shift costs about this much more for each change than a new merge does for each event.
const SHIFT_COST: usize = 4;
const MOST_RESULTS: usize = 1024;
/// Parents that differ in about this many places, or fewer, are one strand.
const STRAND: usize = 1024;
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

/// A merge, its parents in its own order, and what they resolve to.
type Merged = (Merge, Vec<Snapshot>, Snapshot);

impl Kept {
    fn is_worth_shifting(&self, changes: usize) -> bool {
        changes < SMALLEST_KEPT || changes * SHIFT_COST < self.merge.size()
    }
}

impl Reuse {
    /// The states that the kept merges will want to read.
    pub fn states(&self) -> impl Iterator<Item = StateId> {
        self.kept.iter().flat_map(|kept| kept.parents.iter().copied().chain([kept.resolved]))
    }

    fn sizes(&self) -> impl Iterator<Item = usize> {
        self.kept.iter().map(|kept| kept.merge.size())
    }

    fn keep(&mut self, kept: Kept) {
        if !(SMALLEST_KEPT..=LARGEST_KEPT).contains(&kept.merge.size())
            || kept.parents.len() > MOST_PARENTS
        {
            return;
        }
        self.kept.push(kept);
        // A huge merge is outside the lower limit, or the next small one would evict it.
        while self.sizes().filter(|&size| size <= MOST_EVENTS_KEPT).sum::<usize>()
            > MOST_EVENTS_KEPT
            || self.sizes().sum::<usize>() > LARGEST_KEPT
        {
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
        let kept = self.reuse.as_ref()?.kept.iter().find(|kept| kept.resolved == state)?;
        Some((kept.parents.clone(), kept.merge.size()))
    }

    /// The resolution of two or more distinct states, which are in order.
    pub(super) fn merge(&mut self, states: &[StateId]) -> Snapshot {
        if let Some(&known) = self.reuse.as_ref().and_then(|reuse| reuse.results.get(states)) {
            return self.snapshot(known);
        }
        let parents: Vec<_> = states.iter().rev().map(|&state| self.snapshot(state)).collect();
        let Some(mut reuse) = self.reuse.take() else {
            let Ok((merge, resolved)) = Merge::new(self, &parents);
            self.conflicts_met += merge.size() as u64;
            return resolved;
        };
        let (merge, parents, resolved) = match self.find_similar(&reuse.kept, &parents) {
            Ok((at, first, differences)) => {
                let Kept { merge, resolved, .. } = reuse.kept.remove(at);
                let resolved = self.snapshot(resolved);
                self.shift(merge, resolved, first, parents, differences)
            }
            Err(strands) => self.merge_afresh(parents, strands),
        };
        self.conflicts_met += merge.size() as u64;
        let parents = parents.iter().map(Snapshot::id).collect();
        reuse.keep(Kept { merge, parents, resolved: resolved.id });
        if reuse.results.len() == MOST_RESULTS {
            reuse.results.clear();
        }
        reuse.results.insert(states.into(), resolved.id);
        self.reuse = Some(reuse);
        resolved
    }

    /// Many parents are mostly a few strands. Only one of each meets the large conflict.
    fn merge_afresh(&mut self, parents: Vec<Snapshot>, strands: Pairing) -> Merged {
        let firsts = strands.samples();
        if firsts.len() == 1 || firsts.len() == parents.len() {
            let Ok((merge, resolved)) = Merge::new(self, &parents);
            return (merge, parents, resolved);
        }
        let Ok((merge, resolved)) = Merge::new(self, &firsts);
        self.shift(merge, resolved, firsts[0], parents, strands.differences)
    }

    fn shift(
        &mut self,
        mut merge: Merge,
        resolved: Snapshot,
        first: Snapshot,
        mut parents: Vec<Snapshot>,
        Differences { mut keys, mut events }: Differences,
    ) -> Merged {
        parents.sort_by_key(|parent| *parent != first);
        keys.sort_unstable();
        keys.dedup();
        events.sort_unstable();
        events.dedup();
        let Ok(resolved) = merge.shift(self, resolved, &parents, &keys, &events);
        (merge, parents, resolved)
    }

    /// Looks ever further afield, until starting afresh would be no more work. Gives the kept
    /// merge, the counterpart of its first parent, and where the parents differ from its own.
    /// Failing that, gives the parents' strands.
    fn find_similar(
        &mut self,
        kept: &[Kept],
        parents: &[Snapshot],
    ) -> Result<(usize, Snapshot, Differences), Pairing> {
        let mut strands = Pairing::of(&[], parents);
        let largest = kept.iter().map(|kept| kept.merge.size()).max().unwrap_or(0);
        if parents.len() > MOST_PARENTS || (largest == 0 && parents.len() == 2) {
            return Err(strands);
        }
        let mut pairings: Vec<_> = kept.iter().map(|_| None).collect();
        let mut limit = SMALLEST_KEPT / 2;
        while limit < (largest / SHIFT_COST).max(STRAND + 1) {
            let is_small = if limit <= STRAND {
                strands.connect(self, 2 * limit)
            } else {
                Pairing::of(&[], &strands.samples()).connect(self, 2 * limit)
            };
            if is_small {
                break;
            }
            for at in (0..kept.len()).rev().filter(|&at| kept[at].is_worth_shifting(limit)) {
                let pairing = pairings[at].get_or_insert_with(|| {
                    let old = kept[at].parents.iter().map(|&state| self.snapshot(state));
                    Pairing::of(&Vec::from_iter(old), parents)
                });
                pairing.connect(self, limit);
                if let Some(first) = pairing.counterpart_of_first() {
                    return Ok((at, first, std::mem::take(&mut pairing.differences)));
                }
            }
            limit *= 4;
        }
        Err(strands)
    }
}
