//! Heads for a feed that its witnesses do not have to merge.
//!
//! Each feeder has heads of its own, and asks its witnesses about them every second. In a burst of
//! joins those are 19 branches, and a popular witness would resolve and hash a new merge for every
//! feeder in the room. But it has already worked out the state after each single event, and in a busy
//! room some recent event has merged nearly everything. Members get the rest as unmerged events.

use super::comparison::Branch;
use super::{Graph, Parents, Position};
use crate::Time;

/// The heads that a feed was last given.
#[derive(Clone, Debug, Default)]
pub(super) struct LastHeads {
    heads: Vec<Position>,
    /// When they last lacked nothing.
    complete_at: Time,
}

impl Parents {
    /// What a feed takes for these [`heads`](Self::for_feed). If they are costly to merge, that is the
    /// heaviest of them alone, or else the last heads again. Either must have every restriction that
    /// `heads` have, and may lag for [`feed_lag`](crate::timers::feed::FeedTimers::feed_lag) at most.
    pub fn spare_witnesses(
        &mut self,
        now: Time,
        room: &impl Graph,
        heads: Vec<Position>,
        are_costly: bool,
    ) -> Vec<Position> {
        let is_new_merge = are_costly && heads != self.last_heads.heads;
        let cheaper = is_new_merge.then(|| self.cheaper_heads(now, room, &heads)).flatten();
        self.last_heads = cheaper.unwrap_or(LastHeads { heads, complete_at: now });
        self.last_heads.heads.clone()
    }

    /// The forward extremities that `heads` leave out and that could be heads too, oldest first. Half a
    /// backlog cannot.
    pub fn left_out(&self, now: Time, room: &impl Graph, heads: &[Position]) -> Vec<Position> {
        let must_wait = |tip| self.is_amid_backlog(now) && self.deferred.is_other_side(tip);
        let mut tips = room.forward_extremities();
        tips.retain(|&tip| {
            !heads.contains(&tip) && !must_wait(tip) && !self.merge_budget.excludes(tip)
        });
        tips
    }

    /// The oldest of those, if it has waited for as long as a feed may leave it to events.
    pub fn overdue_extremity(
        &mut self,
        now: Time,
        room: &impl Graph,
        heads: &[Position],
    ) -> Option<Position> {
        self.observe(now, room);
        // A restart must not begin the wait anew, or the members' state would move back.
        let is_overdue = |&tip: &Position| {
            tip < self.arrivals.settled
                || now.since(self.arrivals.of(tip)) >= self.timers.parents.feed_merge_overdue
        };
        self.left_out(now, room, heads).first().copied().filter(is_overdue)
    }

    fn cheaper_heads(&self, now: Time, room: &impl Graph, heads: &[Position]) -> Option<LastHeads> {
        let is_recent = |at: Time| now.since(at) < self.timers.feed.feed_lag;
        let last = &self.last_heads;
        let comparison = self.compare_near(room, heads, &last.heads);
        let (heaviest, held) = (comparison.heaviest(), comparison.set_of(&last.heads));
        let lacking = comparison.oldest_added(comparison.parents, heaviest);
        let complete_at = lacking.map_or(now, |event| self.arrivals.of(event));
        // A member may refuse heads that do not descend from its own.
        let descends = comparison.oldest_added(held, heaviest).is_none();
        if descends && comparison.is_allowed(heaviest) && is_recent(complete_at) {
            return Some(LastHeads { heads: comparison.events(heaviest), complete_at });
        }
        let is_near = held != 0 && comparison.branch(held, comparison.parents) == Branch::Near;
        (is_near && comparison.is_allowed(held) && is_recent(last.complete_at))
            .then(|| last.clone())
    }
}
