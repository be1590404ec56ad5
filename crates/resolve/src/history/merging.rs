//! Which algorithm resolves a merge.
//!
//! The generic [`Merge`] costs as much as the conflict, and the dense one as much as the room. So the
//! generic one goes first, and is given up once it has read as much as the dense one would cost.
//!
//! Only the generic one can be [kept](super::reuse), which makes the next like it nearly free. So a
//! conflict that keeps coming back gets a generic merge, once dense ones have cost as much as that.

use super::metered::{Metered, OutOfReads};
use super::reuse::Reuse;
use super::{History, Snapshot, StateId};
use crate::merge::Merge;

/// A dense merge costs as much as one read for every so many events, and so many reads besides.
const EVENTS_FOR_EACH_READ: usize = 16;
const LEAST_READS: usize = 512;
/// Building its columns costs a read for each event. With so many more, a small room builds none.
const READS_BEFORE_COLUMNS: usize = 16_384;
/// Making a parent ready to read costs so many reads for each change on the way.
const READS_FOR_EACH_CHANGE: usize = 2;
/// The generic merge takes about so many reads for each event of the full conflicted set.
const READS_FOR_EACH_CONFLICTED: usize = 24;
/// A larger conflict would take the generic merge half a second, and is left to dense ones.
const LARGEST_REPEATED: usize = 100_000;

/// How a history resolves merges. No result depends on it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Algorithm {
    /// Whichever is cheapest, with work reused between merges.
    #[default]
    Cheapest,
    /// What a verifier of steps runs, afresh for each merge. It is for checking the others, since a
    /// large conflict takes it a hundred times as long. See `journal/dense-merge.md`.
    Generic,
    /// The dense merge, however small the conflict. It is for checking that one in small rooms,
    /// since it reads the whole room for each merge. See `journal/dense-merge.md`.
    Dense,
}

impl History {
    /// Forgets all earlier merges, and resolves the next ones like this.
    pub fn set_algorithm(&mut self, algorithm: Algorithm) {
        (self.algorithm, self.reuse) = (algorithm, Reuse::default());
        self.dense.forget_merges();
    }

    /// The resolution of two or more distinct states, which are in order.
    pub(super) fn merge(&mut self, states: &[StateId]) -> Snapshot {
        if self.algorithm == Algorithm::Generic {
            return self.merge_afresh(states);
        }
        if let Some(known) = self.reuse.result(states) {
            return self.snapshot(known);
        }
        let tried = (self.algorithm == Algorithm::Cheapest).then(|| self.try_generic(states).ok());
        let resolved = tried.flatten().or_else(|| {
            self.excess_reads = 0;
            self.dense_merge(states)
        });
        let resolved = resolved.unwrap_or_else(|| self.merge_afresh(states));
        self.reuse.note_result(states, resolved.id);
        resolved
    }

    fn merge_afresh(&mut self, states: &[StateId]) -> Snapshot {
        let parents = self.newest_first(states);
        let Ok((merge, resolved)) = Merge::new(self, &parents);
        self.conflicts_met += merge.size() as u64;
        resolved
    }

    /// While the columns are not built, merges may cost more than a dense one, until all that excess
    /// would have paid for them.
    fn try_generic(&mut self, states: &[StateId]) -> Result<Snapshot, OutOfReads> {
        let dense = LEAST_READS + self.len() / EVENTS_FOR_EACH_READ;
        let building = match self.dense.events() {
            0 => self.len() + READS_BEFORE_COLUMNS,
            events => self.len() - events,
        };
        let credit = building.saturating_sub(self.excess_reads);
        let reach = (dense + credit.min(READS_BEFORE_COLUMNS)) / READS_FOR_EACH_CHANGE;
        if !self.are_within_reach(states, reach) {
            return Err(OutOfReads);
        }
        let parents = self.newest_first(states);
        if let Some(resolved) = self.small_merge(&parents) {
            return Ok(resolved);
        }
        let (resolved, reads_left) = self.merge_and_keep(&parents, dense + credit);
        self.excess_reads += credit.saturating_sub(reads_left);
        resolved.or_else(|OutOfReads| {
            let is_due = |size, repeats| {
                size <= LARGEST_REPEATED && repeats * dense >= size * READS_FOR_EACH_CONFLICTED
            };
            let size = self.dense.take_repeated(is_due).ok_or(OutOfReads)?;
            self.merge_and_keep(&parents, 2 * size * READS_FOR_EACH_CONFLICTED).0
        })
    }

    /// Also says how many of the `reads` are left.
    fn merge_and_keep(
        &mut self,
        parents: &[Snapshot],
        reads: usize,
    ) -> (Result<Snapshot, OutOfReads>, usize) {
        let mut reuse = std::mem::take(&mut self.reuse);
        let mut metered = Metered::new(self, reads);
        let outcome = (reuse.merge(&mut metered, parents), metered.reads_left);
        self.reuse = reuse;
        outcome
    }

    pub(super) fn newest_first(&mut self, states: &[StateId]) -> Vec<Snapshot> {
        states.iter().rev().map(|&state| self.snapshot(state)).collect()
    }
}
