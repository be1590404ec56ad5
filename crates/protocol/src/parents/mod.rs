//! Which events a server builds on, so that no fork and no flood can undo a ban.
//!
//! [`Parents`] keeps a room's *chosen parents*. Three rules govern them:
//!
//! 1. A new choice may drop only events that arrived lately, and never a ban, a kick, an ACL, a join
//!    rule or power levels. Within that limit the heaviest branch leads, and far branches wait.
//! 2. Events of those five kinds that the parents lack are replayed over the parents' state. Those
//!    that pass are the *restrictions*, and are in force although they are not merged.
//! 3. Free slots go to restrictions, then to our own last event, then to origins in turn.
//!
//! A user's event also descends from our own earlier events, wherever the choice has left those.
//! The parents of a new event, of a member's feed and of a join template are all made from that
//! choice. `docs/protocol/present-state.md` has the reasons.

mod arrivals;
mod comparison;
mod deferred;
mod feeds;
mod graph;
mod held_back;
pub mod model;
mod order;
mod templates;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use roomstate_event::{MAX_PREV_EVENTS, server_of};

use self::arrivals::Arrivals;
pub use self::comparison::NEAR;
use self::comparison::{Branch, Comparison, Reach, Tips};
use self::deferred::{Deferred, Reason};
use self::feeds::LastHeads;
pub use self::graph::{Ancestors, Effect, Graph, Position};
use self::held_back::HeldBack;
use self::order::{origins_in_turn, senders_in_turn};
pub use self::templates::Joiner;
use self::templates::Templates;
use crate::{Now, Random, Time, Timers};

/// The most parents that are chosen. A new event has four more slots, so a restriction finds one
/// even when a flood has filled all of these for good.
pub const MAX_CHOSEN: usize = 16;
/// This many parents show that events are made faster than they spread.
const BUSY: usize = 4;
/// So many of our own events go before restrictions: a user's last, and a dummy event made beside it.
const FIRST_OWN: usize = 2;
/// A backlog that brings fewer events a second is not waited for. Overloaded machines have taken in 400.
const HEALING_RATE: u128 = 256;

/// One room's chosen parents on one server.
#[derive(Debug)]
pub struct Parents {
    timers: &'static Timers,
    own_name: String,
    chosen: Vec<Position>,
    /// The chosen parents and their ancestors.
    merged: Ancestors,
    last_choice: Option<Choice>,
    /// The events before this position have been looked at.
    observed: Position,
    /// How many of those were state events other than joins.
    changes: u64,
    /// The events that could be restrictions, and are not merged.
    restricting: Vec<Position>,
    /// When each of those arrived, if that was in this run.
    restricting_since: BTreeMap<Position, Time>,
    last_restricting: Option<Position>,
    /// Our own last events, newest first, without those that another of them cites.
    own: VecDeque<Position>,
    /// Whether a merge of part of the present backlog could wait no longer.
    has_merged_amid_backlog: bool,
    /// When a backlog was last announced, by both clocks.
    backlog_announced: Option<Now>,
    held_back: HeldBack,
    /// How many costly merges have been held back in this run.
    costly_merges: u64,
    has_dummy_events: bool,
    wants_dummy_event: bool,
    arrivals: Arrivals,
    deferred: Deferred,
    templates: Templates,
    last_heads: LastHeads,
}

/// Which far branches new parents take in.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Far<'a> {
    None,
    /// Our own events, and then these.
    Own(&'a [Position]),
    /// Our own events, restrictions, and the other side of a partition.
    Urgent,
    All,
}

/// The circumstances of a choice.
#[derive(Debug)]
struct Choice {
    at: Time,
    end: Position,
    changes: u64,
    was_amid_backlog: bool,
    /// Whether a forward extremity found no slot.
    is_crowded: bool,
    /// The parents without far branches that were last made from it, and for how many slots.
    extended: Option<(usize, Vec<Position>)>,
}

/// The chosen parents.
impl Parents {
    /// Goes on from the parents that were stored in an earlier run, if there are any.
    pub fn new(
        now: Time,
        room: &impl Graph,
        mut stored: Vec<Position>,
        own_name: &str,
        timers: &'static Timers,
        random: Random,
    ) -> Self {
        stored.truncate(MAX_CHOSEN);
        let mut merged = Ancestors::default();
        merged.add(&stored, |event| room.prev_events(event));
        let restricts = |&event: &Position| room.effect(event) == Effect::Restricts;
        let restricting = merged.others(room.end()).filter(restricts).collect();
        let own = merged.others(room.end()).rev().filter(|&event| is_own(room, event, own_name));
        let own = own.take(MAX_CHOSEN).collect();
        Self {
            timers,
            own_name: own_name.to_owned(),
            chosen: stored,
            merged,
            last_choice: None,
            observed: room.end(),
            changes: 0,
            restricting,
            restricting_since: BTreeMap::new(),
            last_restricting: None,
            own,
            has_merged_amid_backlog: false,
            backlog_announced: None,
            held_back: HeldBack::default(),
            costly_merges: 0,
            has_dummy_events: false,
            wants_dummy_event: false,
            arrivals: Arrivals::new(now, room.end()),
            deferred: Deferred::new(timers, random),
            templates: Templates::default(),
            last_heads: LastHeads::default(),
        }
    }

    /// Takes note of the events that have arrived. All methods that take the room do this first.
    pub fn observe(&mut self, now: Time, room: &impl Graph) {
        self.arrivals.settle(now, self.timers.parents.settling);
        if self.held_back.release(now) {
            self.last_choice = None;
        }
        if self.observed == room.end() {
            return;
        }
        self.arrivals.note(now, room.end());
        for event in std::mem::replace(&mut self.observed, room.end()).until(room.end()) {
            let effect = room.effect(event);
            self.changes += u64::from(matches!(effect, Effect::Restricts | Effect::SetsState));
            if effect == Effect::Restricts {
                self.restricting.push(event);
                self.restricting_since.insert(event, now);
                self.last_restricting = Some(event);
                self.templates.note_restriction();
            }
            if is_own(room, event, &self.own_name) {
                self.own.retain(|&it| room.prev_events(event).all(|parent| parent != it));
                self.own.push_front(event);
                self.own.truncate(MAX_CHOSEN);
            } else {
                self.held_back.note(room, &self.merged, event);
            }
        }
    }

    /// Says that the room is still catching up, so that its events do not settle yet. The branch
    /// that happened to come first is no better than any other.
    pub fn note_catching_up(&mut self, now: Time) {
        self.arrivals.renew(now);
    }

    /// Chooses the parents anew, if anything has arrived since the last choice.
    pub fn choose(&mut self, now: Time, room: &mut impl Graph) -> &[Position] {
        self.observe(now, room);
        let circumstances = (room.end(), self.deferred.is_amid_backlog(now));
        if self.last_choice.as_ref().is_none_or(|it| (it.end, it.was_amid_backlog) != circumstances)
        {
            self.choose_anew(now, room);
        }
        &self.chosen
    }

    /// Like [`choose`](Self::choose), but while the room is busy a choice serves for a few
    /// milliseconds, unless a state event other than a join arrives. Joins that are under way
    /// together then share one state resolution.
    pub fn choose_shared(&mut self, now: Time, room: &mut impl Graph) -> &[Position] {
        self.observe(now, room);
        let still_serves = |it: &Choice| {
            it.changes == self.changes && now.since(it.at) < self.timers.parents.shared_choice
        };
        match self.is_busy() && self.last_choice.as_ref().is_some_and(still_serves) {
            true => &self.chosen,
            false => self.choose(now, room),
        }
    }

    /// The last choice, oldest first.
    pub fn chosen(&self) -> &[Position] {
        &self.chosen
    }

    /// The last choice with its ancestors.
    pub fn merged(&self) -> &Ancestors {
        &self.merged
    }

    /// The bans, kicks, ACLs, join rules and power levels that the last choice lacks, whether or
    /// not they are in force.
    pub fn unmerged_restricting(&self) -> &[Position] {
        &self.restricting
    }

    /// The last such event that has arrived in this run, merged or not.
    pub fn last_restricting(&self) -> Option<Position> {
        self.last_restricting
    }

    /// Our own last events that the last choice lacks, newest first.
    pub fn unmerged_own(&self) -> impl Iterator<Item = Position> {
        self.own.iter().copied().filter(|&event| !self.merged.contains(event))
    }

    /// How many state events other than joins have arrived in this run.
    pub fn changes(&self) -> u64 {
        self.changes
    }

    /// Whether the last choice found events being made faster than they spread.
    pub fn is_busy(&self) -> bool {
        self.chosen.len() >= BUSY
    }

    /// Whether the last choice left a far branch or a costly merge for later.
    pub fn has_deferred(&self) -> bool {
        !self.deferred.is_empty() || !self.held_back.is_empty()
    }

    /// Whether the last choice left the other side of a partition for later.
    pub fn has_other_side(&self) -> bool {
        self.deferred.has_other_side()
    }

    fn restrictions(&self, room: &mut impl Graph) -> Vec<Position> {
        match self.restricting.is_empty() || self.chosen.is_empty() {
            true => Vec::new(),
            false => room.replay(&self.chosen, &self.merged, &self.restricting),
        }
    }

    fn choose_anew(&mut self, now: Time, room: &mut impl Graph) {
        let (extremities, amid_backlog) = (self.extremities(room), self.is_amid_backlog(now));
        self.deferred.forget_other_side();
        let waiting = self.waiting(&extremities);
        // With a slot for everything the order does not matter, and the replay can be saved.
        let slots_are_short = self.chosen.len() + waiting.len() > MAX_CHOSEN && !amid_backlog;
        let restrictions = if slots_are_short { self.restrictions(room) } else { Vec::new() };
        let candidates = self.in_order(room, restrictions, &waiting);
        let comparison = match amid_backlog && !self.has_merged_amid_backlog {
            true => self.compare_near(room, &self.chosen, &candidates),
            false => self.compare(room, &candidates),
        };
        let (branch, choice) = self.pick(&comparison, &candidates, amid_backlog);

        let has_moved_far = self.move_to(room, &comparison, choice);
        self.deferred.update(now, &extremities, &self.merged);
        self.has_merged_amid_backlog &= amid_backlog && !has_moved_far;
        if has_moved_far {
            self.deferred.note_merge(now);
            self.deferred.forget(Reason::Lagging);
        }
        let mut is_crowded = false;
        for event in extremities {
            if !self.merged.contains(event) && !self.deferred.contains(event) {
                is_crowded |= !self.defer_if_far(now, room, &comparison, event, [branch, choice]);
            }
        }
        self.last_choice = Some(Choice {
            at: now,
            end: room.end(),
            changes: self.changes,
            was_amid_backlog: amid_backlog,
            is_crowded,
            extended: None,
        });
    }

    /// The forward extremities, oldest first. Those that are held back give way to the parents that are
    /// not. An old parent stays hidden, since the merge above it is what takes it in.
    fn extremities(&self, room: &impl Graph) -> Vec<Position> {
        let mut extremities = room.forward_extremities();
        if self.held_back.is_empty() {
            return extremities;
        }
        extremities.retain(|&event| !self.held_back.contains(event));
        let counts = |&(event, was_held_back): &(Position, bool)| {
            (was_held_back || event + NEAR > room.end()) && room.effect(event) != Effect::Rejected
        };
        extremities.extend(self.held_back.uncovered().filter(counts).map(|(event, _)| event));
        extremities.sort_unstable();
        extremities.dedup();
        extremities
    }

    /// Those of the `extremities` that could be merged now.
    fn waiting(&self, extremities: &[Position]) -> Vec<Position> {
        extremities.iter().copied().filter(|&event| self.could_merge(event)).collect()
    }

    fn could_merge(&self, event: Position) -> bool {
        !self.merged.contains(event)
            && !self.deferred.contains(event)
            && !self.held_back.contains(event)
    }

    /// The candidates for free slots: restrictions, our own last event, and then the others.
    fn in_order(
        &self,
        room: &impl Graph,
        restrictions: Vec<Position>,
        others: &[Position],
    ) -> Vec<Position> {
        let own = self.own.front().copied().filter(|&it| self.could_merge(it));
        [senders_in_turn(room, restrictions), Vec::from_iter(own), origins_in_turn(room, others)]
            .concat()
    }

    fn compare(&self, room: &impl Graph, candidates: &[Position]) -> Comparison {
        let reach = Reach::OtherSide(&self.merged);
        Comparison::new(room, &self.chosen, candidates, self.arrivals.settled, reach)
    }

    /// A comparison that is exact only about the candidates which are near `parents`.
    fn compare_near(
        &self,
        room: &impl Graph,
        parents: &[Position],
        candidates: &[Position],
    ) -> Comparison {
        Comparison::new(room, parents, candidates, self.arrivals.settled, Reach::Near(&self.merged))
    }

    /// The branch to be on, and the new choice. That is the heaviest branch if the move drops
    /// nothing that is binding, and otherwise our own. Half a backlog is not moved to, unless we
    /// have had to merge it: otherwise its bans would stay due, and every event would merge again.
    fn pick(
        &self,
        comparison: &Comparison,
        candidates: &[Position],
        amid_backlog: bool,
    ) -> (Tips, Tips) {
        let fill = |kept: Tips, branch: Tips| {
            let mut near = candidates.to_vec();
            near.retain(|&event| comparison.is_near(event, branch));
            comparison.fill(kept, &near, MAX_CHOSEN)
        };
        let leader = match amid_backlog && !self.chosen.is_empty() {
            false => Some(comparison.heaviest()),
            true => comparison.far_merge().filter(|_| self.has_merged_amid_backlog),
        };
        if let Some(leader) = leader {
            let mut kept = self.chosen.clone();
            kept.retain(|&event| comparison.is_near(event, leader));
            let choice =
                fill(if kept.is_empty() { leader } else { comparison.set_of(&kept) }, leader);
            if comparison.is_allowed(choice) {
                return (leader, choice);
            }
        }
        (comparison.parents, fill(comparison.parents, comparison.parents))
    }

    /// Makes `choice` the chosen parents. It returns whether they are far from the last ones.
    fn move_to(&mut self, room: &impl Graph, comparison: &Comparison, choice: Tips) -> bool {
        let is_far = comparison.branch(choice, comparison.parents) != Branch::Near;
        if let Some(dropped) = comparison.oldest_added(comparison.parents, choice) {
            self.merged.truncate(dropped);
        }
        self.chosen = comparison.events(choice);
        self.merged.add(&self.chosen, |event| room.prev_events(event));
        self.held_back.forget_merged(room, &self.merged);
        self.restricting.retain(|&event| !self.merged.contains(event));
        self.restricting_since.retain(|&event, _| !self.merged.contains(event));
        is_far
    }

    /// Defers a forward extremity if it is far from `branch`, and returns whether it is.
    fn defer_if_far(
        &mut self,
        now: Time,
        room: &mut impl Graph,
        comparison: &Comparison,
        event: Position,
        [branch, choice]: [Tips; 2],
    ) -> bool {
        let Some(tip) = comparison.tip(event) else { return false };
        let present = self.chosen.last().copied().unwrap_or(event);
        let reason = match comparison.branch(tip, branch) {
            Branch::Near => return false,
            Branch::OtherSide => Reason::OtherSide,
            Branch::Lagging if room.is_ancient(event, present) => Reason::Ancient,
            Branch::Lagging => Reason::Lagging,
        };
        let oldest = comparison.oldest_added(tip, choice).unwrap_or(event);
        self.deferred.insert(now, event, reason, oldest);
        true
    }
}

/// The parents of new events.
impl Parents {
    /// The `prev_events` for a new event of one of our users. It merges far branches when that is
    /// due. The other side of a large room's partition takes a second to merge, so that is left to
    /// a dummy event, for which nobody waits, unless a restriction can wait no longer.
    ///
    /// Our own events never wait. One that was concurrent with an acknowledged one could undo it.
    pub fn for_event(&mut self, now: Time, room: &mut impl Graph) -> Vec<Position> {
        self.choose(now, room);
        if self.has_overdue_restriction(now, room) {
            return self.for_due_merge(now, room);
        } else if self.is_merge_due(now, room, Duration::ZERO) {
            if !(self.has_dummy_events && self.has_other_side()) {
                return self.for_due_merge(now, room);
            }
            self.wants_dummy_event = true;
        }
        let brings_much = self.unmerged_own().any(|event| self.deferred.is_large(event));
        self.has_merged_amid_backlog |= brings_much && self.is_amid_backlog(now);
        let far = if self.unmerged_own().next().is_some() { Far::Own(&[]) } else { Far::None };
        self.extend(room, MAX_PREV_EVENTS, far)
    }

    /// The `prev_events` for a user's restriction. It merges overdue ones even amid a heal, since it
    /// could undo them by taking their sender's power.
    pub fn for_restriction(&mut self, now: Time, room: &mut impl Graph) -> Vec<Position> {
        self.choose(now, room);
        match self.is_overdue(now, &self.restrictions(room)) {
            true => self.for_due_merge(now, room),
            false => self.for_event(now, room),
        }
    }

    /// The `prev_events` for a new event that merges the far branches, whether or not that is due.
    pub fn for_merge(&mut self, now: Time, room: &mut impl Graph) -> Vec<Position> {
        self.merge(now, room, Far::All)
    }

    /// While other servers' large merges are waiting to be worked out, ours leaves the lagging
    /// branches out. They would make it one more large merge, and the queue would never empty.
    fn for_due_merge(&mut self, now: Time, room: &mut impl Graph) -> Vec<Position> {
        let far = if self.deferred.expects_merge(now) { Far::Urgent } else { Far::All };
        self.merge(now, room, far)
    }

    fn merge(&mut self, now: Time, room: &mut impl Graph, far: Far) -> Vec<Position> {
        self.choose(now, room);
        self.has_merged_amid_backlog = self.is_amid_backlog(now);
        // One merge is enough for lagging branches. But these parents may never be used, and a
        // restriction must not wait another quiet period for that.
        if self.restrictions(room).is_empty() {
            self.deferred.note_merge(now);
        }
        self.extend(room, MAX_PREV_EVENTS, far)
    }

    /// Says whether this server sends a dummy event when one is [wanted](Self::wants_dummy_event).
    ///
    /// A feed's heads and a template are no events, so nobody moves on from their merges. Each would
    /// be a new large merge for us and for every witness, second after second. With dummy events
    /// they make none, and the server merges once.
    pub fn use_dummy_events(&mut self, has_dummy_events: bool) {
        self.has_dummy_events = has_dummy_events;
    }

    /// Whether an event, a feed or a template has left a merge that is due to a dummy event.
    pub fn wants_dummy_event(&self) -> bool {
        self.wants_dummy_event
    }

    /// The `prev_events` for that event, if its merge is still due.
    pub fn for_dummy_event(&mut self, now: Time, room: &mut impl Graph) -> Option<Vec<Position>> {
        self.choose(now, room);
        self.wants_dummy_event = false;
        // Amid a backlog the choice keeps off other servers' merges of it. But one of those is as
        // good as ours, and all residents that are still pulling reach their deadline together.
        if self.is_amid_backlog(now) && self.is_merge_due(now, room, Duration::ZERO) {
            self.has_merged_amid_backlog = true;
            self.choose_anew(now, room);
        }
        self.is_merge_due(now, room, Duration::ZERO).then(|| self.for_due_merge(now, room))
    }

    /// The `prev_events` for a dummy event that merges ancient branches.
    pub fn for_ancient_merge(&mut self, now: Time, room: &mut impl Graph) -> Vec<Position> {
        self.choose(now, room);
        let ancient =
            origins_in_turn(room, &Vec::from_iter(self.deferred.because(Reason::Ancient)));
        let comparison = self.compare(room, &ancient);
        comparison.events(comparison.fill(comparison.fewest_parents(), &ancient, MAX_PREV_EVENTS))
    }

    /// If the last choice left an ancient branch: how many costly merges have been held back.
    pub fn ancient_round(&self) -> Option<u64> {
        self.deferred.has_ancient().then_some(self.costly_merges)
    }

    /// The heads of a member's feed, which leave one slot for the member's own last event. They
    /// merge far branches only when that is overdue, since witnesses must work out their state.
    pub fn for_feed(&mut self, now: Time, room: &mut impl Graph) -> Vec<Position> {
        self.choose(now, room);
        // A member is stale for as long as it lacks a restriction, and anybody can claim a backlog.
        let waits_for_backlog = self.has_dummy_events && self.is_amid_backlog(now);
        let is_urgent = self.deferred.has_other_side() && !waits_for_backlog
            || !self.restrictions(room).is_empty();
        let overdue = if is_urgent {
            self.timers.parents.merge_overdue
        } else {
            self.timers.parents.feed_merge_overdue
        };
        let is_due = self.is_merge_due(now, room, overdue);
        self.wants_dummy_event |= is_due && self.has_dummy_events;
        let merges = is_due && !self.has_dummy_events;
        self.extend(room, MAX_PREV_EVENTS - 1, if merges { Far::All } else { Far::None })
    }

    /// Whether the last choice left a far branch that even a feed should have merged by now. In a quiet
    /// room no event does, and until then a witness cannot tell a member that its feed lacks the branch.
    pub fn has_overdue_branch(&self, now: Time, room: &mut impl Graph) -> bool {
        !self.deferred.is_empty()
            && self.is_merge_due(now, room, self.timers.parents.feed_merge_overdue)
    }

    /// The forward extremities that a feed's `heads` leave out, and that its members should see
    /// before they are merged, oldest first. The other side of a partition comes with its merge.
    pub fn unmerged(&self, room: &impl Graph, heads: &[Position]) -> Vec<Position> {
        let mut tips = room.forward_extremities();
        tips.retain(|&tip| !self.deferred.is_large(tip) && !self.held_back.is_merge(tip));
        tips.retain(|tip| !heads.contains(tip));
        tips
    }

    /// Keeps new events off costly merges, for which other servers may have had no turn yet, and off
    /// all that descends from them. It must be called before the next choice.
    pub fn hold_back(&mut self, now: Time, room: &impl Graph, merges: &[Position]) {
        self.hold_back_for(now, room, merges, self.timers.parents.costly_deferral);
    }

    /// Does that for `at_least` so long, if that is longer than usual. With zero, it ends early if
    /// costly merges are few and no more come, as after a heal: all have had time for those by then.
    pub fn hold_back_for(
        &mut self,
        now: Time,
        room: &impl Graph,
        merges: &[Position],
        at_least: Duration,
    ) {
        self.observe(now, room);
        self.costly_merges += merges.len() as u64;
        let unmerged = merges.iter().copied().filter(|&merge| !self.merged.contains(merge));
        let until = now + self.timers.parents.costly_deferral.max(at_least);
        for merge in unmerged.clone() {
            self.held_back.insert(merge, until);
            let for_all = self.timers.parents.turn_for_costly_merge * self.held_back.len() as u32;
            self.held_back.expect_work(if at_least.is_zero() { now + for_all } else { until });
        }
        self.held_back.retrace(room, &self.merged, unmerged.min().unwrap_or(room.end()));
        // Our dummy event for an ancient branch is held back too. Its parents stand in for it.
        let stand_ins = |&event: &Position| match room.effect(event) {
            Effect::Message if self.held_back.is_merge(event) => room.prev_events(event).collect(),
            _ => vec![event],
        };
        let own = self.own.iter().flat_map(stand_ins);
        self.own = own.filter(|&it| is_own(room, it, &self.own_name)).take(MAX_CHOSEN).collect();
    }

    /// The merges that are [held back](Self::hold_back), which must be so after a restart too.
    pub fn held_back(&self) -> Vec<Position> {
        self.held_back.merges().collect()
    }

    /// Says that another server's large merge has arrived, and is not resolved yet. It most likely
    /// takes in the far branches, so ours can wait.
    pub fn expect_merge(&mut self, now: Time) {
        self.deferred.expect_merge(now);
    }

    /// Whether such a merge is still [expected](Self::expect_merge).
    pub fn awaits_foreign_merge(&self, now: Time) -> bool {
        self.deferred.awaits_foreign_merge(now)
    }

    /// Says that many events are about to arrive at once.
    pub fn expect_backlog(&mut self, now: Now, room: &mut impl Graph) {
        if !self.is_amid_backlog(now.time) {
            self.keep_pre_heal_parents(now, room);
        }
        self.backlog_announced = Some(now);
        self.note_backlog(now.time, true);
    }

    /// Says that part of a backlog has arrived, and whether more will.
    pub fn note_backlog(&mut self, now: Time, more: bool) {
        self.deferred.note_backlog(now, more);
        self.templates.note_backlog(now);
    }

    /// Whether more of a backlog is expected.
    pub fn is_amid_backlog(&self, now: Time) -> bool {
        self.deferred.is_amid_backlog(now)
    }

    fn is_merge_due(&self, now: Time, room: &mut impl Graph, since: Duration) -> bool {
        let restrictions = self.restrictions(room);
        let due_at = self.deferred.due_at(&self.arrivals, &restrictions);
        due_at.is_some_and(|due_at| now >= due_at + since)
            && !self.is_healing(now, room, &restrictions)
    }

    /// Whether a large room is still taking in a backlog with these restrictions, or another
    /// server's merge of it. No merge is due then, and new events stay on our side.
    ///
    /// Otherwise each resident would merge the part that it has so far, and working out all those
    /// merges would keep the backlog from ever ending. Anybody can claim to have one, so it counts only
    /// while events do come in bulk, and with restrictions in force, which only moderators can make.
    fn is_healing(&self, now: Time, room: &impl Graph, restrictions: &[Position]) -> bool {
        if !(self.has_dummy_events && self.deferred.is_healing(now)) {
            return false;
        }
        let with_age =
            |event: &Position| Some((*event, now.since(*self.restricting_since.get(event)?)));
        let Some((first, span)) = restrictions.iter().min().and_then(with_age) else {
            return false;
        };
        let brought = self.made_before(now - span, room, restrictions);
        let pause = brought.iter().max().and_then(with_age);
        brought.len() > MAX_PREV_EVENTS
            && pause.is_some_and(|(_, pause)| pause < self.timers.parents.longest_deferral)
            && span < self.timers.parents.longest_heal
            && 1000 * (room.end() - first) as u128 >= HEALING_RATE * span.as_millis()
    }

    /// The `events` that can be part of a backlog which was arriving at `time`. If later ones counted,
    /// any member could make a heal out of its own flood and the bans with which a moderator answers.
    fn made_before(&self, time: Time, room: &impl Graph, events: &[Position]) -> Vec<Position> {
        let Some(clocks) = self.backlog_announced else { return Vec::new() };
        let [after, before] =
            [time.since(clocks.time), clocks.since(time)].map(|it| it.as_millis() as i64);
        let unix_ms = clocks.unix_ms + after - before;
        events.iter().copied().filter(|&event| room.timestamp(event) <= unix_ms).collect()
    }

    fn has_overdue_restriction(&self, now: Time, room: &mut impl Graph) -> bool {
        let restrictions = self.restrictions(room);
        self.is_overdue(now, &restrictions) && !self.is_healing(now, room, &restrictions)
    }

    fn is_overdue(&self, now: Time, restrictions: &[Position]) -> bool {
        let longest = self.timers.parents.longest_unmerged_restriction;
        restrictions.iter().min().is_some_and(|&oldest| {
            self.is_from_earlier_run(oldest) || now.since(self.arrivals.of(oldest)) >= longest
        })
    }

    /// Whether an unmerged restriction was here at the start, and so may have waited for any time.
    fn is_from_earlier_run(&self, restriction: Position) -> bool {
        !self.restricting_since.contains_key(&restriction)
    }

    /// The last choice, with further events in the slots that it leaves free.
    fn extend(&mut self, room: &mut impl Graph, slots: usize, taken: Far) -> Vec<Position> {
        let merges = taken != Far::None;
        let Some(choice) = &self.last_choice else { return Vec::new() };
        match &choice.extended {
            Some((its_slots, parents)) if *its_slots == slots && !merges => return parents.clone(),
            _ if !merges && !choice.is_crowded && self.restricting.is_empty() => {
                return self.chosen.clone();
            }
            _ => {}
        }
        let (restrictions, waiting) =
            (self.restrictions(room), self.waiting(&self.extremities(room)));
        let far = self.far_in_order(room, &restrictions, taken);
        let mut near = self.in_order(room, restrictions, &waiting);
        let candidates = [&far[..], &near].concat();
        let comparison = match taken {
            Far::None | Far::Own(_) => self.compare_near(room, &self.chosen, &candidates),
            Far::Urgent | Far::All => self.compare(room, &candidates),
        };
        near.retain(|&event| comparison.is_near(event, comparison.parents));
        let kept = if merges { comparison.fewest_parents() } else { comparison.parents };
        let parents = comparison.events(comparison.fill(kept, &[far, near].concat(), slots));
        if let Some(choice) = self.last_choice.as_mut().filter(|_| !merges) {
            choice.extended = Some((slots, parents.clone()));
        }
        parents
    }

    /// The events that a merge takes in, however far they are.
    fn far_in_order(
        &self,
        room: &impl Graph,
        restrictions: &[Position],
        taken: Far,
    ) -> Vec<Position> {
        if taken == Far::None {
            return Vec::new();
        }
        let could_be_dropped = |&it: &_| it >= self.arrivals.settled || !self.merged.contains(it);
        let mut far = Vec::from_iter(self.own.iter().copied().filter(could_be_dropped));
        if let Far::Own(further) = taken {
            far.extend(further);
        } else {
            let after_own = far.len().min(FIRST_OWN);
            far.splice(after_own..after_own, senders_in_turn(room, restrictions.to_vec()));
            far.extend(self.deferred.because(Reason::OtherSide).take(1));
        }
        if taken == Far::All {
            let lagging = origins_in_turn(room, &Vec::from_iter(self.deferred.mergeable()));
            far.extend(lagging.into_iter().take(MAX_PREV_EVENTS));
        }
        // Each further parent on our own branch would take the place of a far one.
        far.extend(&self.chosen);
        far
    }
}

fn is_own(room: &impl Graph, event: Position, own_name: &str) -> bool {
    room.effect(event) != Effect::Rejected && server_of(room.sender(event)) == Some(own_name)
}
