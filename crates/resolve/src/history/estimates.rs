//! What a merge would cost, without working it out.

use super::History;
use crate::Event;

/// What making one parent's state ready to read costs, in differing entries.
const WORK_PER_PARENT: usize = 32;
/// Moving a kept merge costs this many times more for each difference than a new merge does.
const DEARER_SHIFT: usize = 2;

impl History {
    /// What resolving the states after `events` from scratch costs: the entries and closure counts
    /// in which they differ from the newest. Counting stops once it is above `limit`.
    pub fn merge_work(&mut self, events: &[Event], limit: usize) -> usize {
        let parents = self.states_after(events);
        let [others @ .., newest] = &parents[..] else { return 0 };
        self.tidy();
        let mut work = others.len() * WORK_PER_PARENT;
        for &other in others {
            if work > limit {
                break;
            }
            let pair = [*newest, other].map(|state| self.snapshot(state));
            work += self.distance(pair, limit - work);
        }
        work
    }

    /// How many state events have been accepted. No closure has more, and so no conflict.
    pub fn state_events(&self) -> usize {
        self.states.after_events()
    }

    /// Whether the resolution of the states after `events` is remembered, or they are all one state.
    pub fn has_resolved(&self, events: &[Event]) -> bool {
        let parents = self.states_after(events);
        parents.len() < 2 || self.reuse.result(&parents).is_some()
    }

    /// Whether resolving the states after `events` takes more work than comparing `limit` entries,
    /// and no merge that is kept is similar enough to start from. Finding that out is no more work
    /// than that either, so a merge is large if its parents would take long to recall.
    pub fn is_large_merge(&mut self, events: &[Event], limit: usize) -> bool {
        if self.has_resolved(events) {
            return false;
        }
        let parents = self.states_after(events);
        !self.are_within_reach(&parents, limit)
            || self.merge_work(events, limit) > limit
                && !self.keeps_similar(&parents, limit / DEARER_SHIFT)
    }

    /// The same for a history that has yet to resolve any merge like this one.
    pub fn is_large_from_scratch(&mut self, events: &[Event], limit: usize) -> bool {
        let parents = self.states_after(events);
        parents.len() > 1
            && (!self.are_within_reach(&parents, limit) || self.merge_work(events, limit) > limit)
    }
}
