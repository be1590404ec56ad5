//! Heads for a feed that its witnesses do not have to merge.
//!
//! Each feeder has heads of its own, and asks its witnesses about them every second. In a burst of
//! joins those are 19 branches, and a popular witness would resolve and hash a new merge for every
//! feeder in the room. But it has already worked out the state after each single event, and in a busy
//! room some recent event has merged nearly everything. Members get the rest as unmerged events.

use super::{Graph, Parents, Position};
use crate::Time;

/// The last costly heads that a feed was given, and when.
#[derive(Debug, Default)]
pub(super) struct CostlyHeads {
    heads: Vec<Position>,
    given_at: Time,
}

impl Parents {
    /// What a feed takes in place of [`heads`](Self::for_feed) that are costly to merge: the heaviest
    /// of them alone, or else the last costly ones again. Either must have every restriction that
    /// `heads` have, and may lag for [`feed_lag`](crate::Timers::feed_lag) at most.
    pub fn spare_witnesses(
        &mut self,
        now: Time,
        room: &impl Graph,
        heads: Vec<Position>,
    ) -> Vec<Position> {
        let CostlyHeads { heads: last, given_at } = &self.costly_heads;
        if heads == *last {
            return heads;
        }
        let is_recent = |at: Time| now.since(at) < self.timers.feed_lag;
        let last = if is_recent(*given_at) { &last[..] } else { &[] };
        let comparison = self.compare_near(room, &heads, last);
        let heaviest = comparison.heaviest();
        let lacking = comparison.oldest_added(comparison.parents, heaviest);
        if comparison.is_allowed(heaviest)
            && lacking.is_none_or(|it| is_recent(self.arrivals.of(it)))
        {
            return comparison.events(heaviest);
        }
        if !last.is_empty() && comparison.is_allowed(comparison.set_of(last)) {
            return last.to_vec();
        }
        self.costly_heads = CostlyHeads { heads: heads.clone(), given_at: now };
        heads
    }
}
