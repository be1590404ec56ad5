//! Reading the hints that cut a history into segments, and resolving those side by side.

use std::collections::VecDeque;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use roomstate_event::codec::{DecodeError, Reader};
use roomstate_resolve::{ClaimedHistory, Event};
use roomstate_trie::Hash;

use super::LISTED_PER_FRAME;
use super::threads::Threads;
use crate::Invalid;
use crate::invalid::require;

/// Each thread holds states of its own, so this bounds the memory.
const MOST_THREADS: usize = 16;

pub struct Segments {
    history: ClaimedHistory,
    /// Where a segment may end, as far as the hints have not said whether one does.
    candidates: VecDeque<usize>,
    /// 0, and the position after each segment that has ended.
    bounds: Vec<usize>,
    /// The handovers of the latest segment whose states are still to come.
    handovers: VecDeque<Event>,
    /// What has come of the first one's state.
    listed: Vec<Event>,
}

impl Segments {
    pub fn new(history: ClaimedHistory, candidates: Vec<usize>) -> Self {
        let (candidates, handovers) = (candidates.into(), VecDeque::new());
        Self { history, candidates, bounds: vec![0], handovers, listed: Vec::new() }
    }

    pub fn awaits_hints(&self) -> bool {
        !(self.candidates.is_empty() && self.handovers.is_empty())
    }

    pub fn hint(&mut self, input: &mut Reader) -> Result<(), Invalid> {
        if let Some(&handover) = self.handovers.front() {
            return self.listed_entries(handover, input);
        }
        let ends_here = input.byte()?;
        require(ends_here <= 1, "a flag is neither 0 nor 1")?;
        if let Some(end) = self.candidates.pop_front().filter(|_| ends_here == 1) {
            let start = self.bounds[self.bounds.len() - 1];
            self.handovers = self.history.handovers(start..end).collect();
            self.bounds.push(end);
        }
        Ok(())
    }

    fn listed_entries(&mut self, handover: Event, input: &mut Reader) -> Result<(), Invalid> {
        for _ in 0..LISTED_PER_FRAME {
            if input.is_empty() {
                self.handovers.pop_front();
                return Ok(self
                    .history
                    .claim_state(handover, &std::mem::take(&mut self.listed))?);
            }
            let above = self.listed.last().map_or(handover.index() + 1, |event| event.index());
            let gap = usize::try_from(input.varint()?).ok().filter(|&gap| gap > 0);
            let position = gap.and_then(|gap| above.checked_sub(gap));
            let position = position.ok_or(DecodeError("a hint names an event wrongly"))?;
            self.listed.push(Event::from_index(position));
        }
        Ok(())
    }

    /// Checks every hint. Returns the hash of the state that was asked about, and its entries.
    ///
    /// Segments are begun in order, and all stop at the first failure. So the earliest false hint,
    /// which is checked against true ones, is found no later than an honest check would end.
    pub fn resolve(
        mut self,
        events: usize,
        threads: Threads,
        is_abandoned: impl Fn() -> bool + Sync,
    ) -> Result<(Hash, u64), Invalid> {
        if self.history.judge_invites(&is_abandoned).is_err() {
            return Err(if is_abandoned() { Invalid::TooCostly } else { Invalid::WrongHint });
        }
        let count = threads.count().min(self.bounds.len()).min(MOST_THREADS);
        if count == 1 {
            self.bounds.truncate(1);
        }
        self.bounds.push(events);
        let (next, has_failed) = (AtomicUsize::new(0), AtomicBool::new(false));
        let should_stop = || has_failed.load(Ordering::Relaxed) || is_abandoned();
        let answer = OnceLock::new();
        threads.map(self.history.into_resolvers(count), |mut resolver| {
            while let Some(&[start, end, ref later @ ..]) =
                self.bounds.get(next.fetch_add(1, Ordering::Relaxed)..)
            {
                if should_stop() || resolver.check(start..end, should_stop).is_err() {
                    return has_failed.store(true, Ordering::Relaxed);
                } else if later.is_empty() {
                    answer.get_or_init(|| resolver.answer());
                }
            }
        });
        let answer = answer.into_inner().filter(|_| !has_failed.into_inner());
        answer.ok_or(if is_abandoned() { Invalid::TooCostly } else { Invalid::WrongHint })
    }
}
