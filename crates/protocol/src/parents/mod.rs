//! Which events a server builds on, so that no fork and no flood can undo a ban.
//!
//! [`Parents`] keeps a room's *chosen parents*. The parents of a new event, of a member's feed and of
//! a join template are all made from that choice. The numbers in this module are those of the rules
//! in `docs/protocol/present-state.md`.

mod arrivals;
mod comparison;
mod deferred;
mod feeds;
mod graph;
mod merge_budget;
pub mod model;
mod order;
mod templates;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::time::Duration;

use roomstate_event::{MAX_PREV_EVENTS, server_of};

use self::arrivals::Arrivals;
pub use self::comparison::NEAR;
use self::comparison::{Branch, Comparison, Reach, Tips};
use self::deferred::{Deferred, Reason};
use self::feeds::LastHeads;
pub use self::graph::{Ancestors, Effect, Graph, Position};
use self::merge_budget::MergeBudget;
use self::order::{origins_in_turn, senders_in_turn};
pub use self::templates::Joiner;
use self::templates::Templates;
use crate::admission::Sender;
use crate::{Now, Random, Time, Timers};

/// The most parents that are chosen (rule 1). A new event has four more slots, so a restriction finds one
/// even when a flood has filled all of these for good.
pub const MAX_CHOSEN: usize = 16;
/// This many parents show that events are made faster than they spread.
const BUSY: usize = 4;
/// So many of our own events go before restrictions: a user's last, and a dummy event made beside it.
const FIRST_OWN: usize = 2;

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
    /// The events before this position were here when the server started.
    first_of_run: Position,
    last_restricting: Option<Position>,
    /// Our own last events, newest first, without those that another of them cites.
    own: VecDeque<Position>,
    /// Whether a merge of part of the present backlog could wait no longer.
    has_merged_amid_backlog: bool,
    merge_budget: MergeBudget,
    has_dummy_events: bool,
    wants_dummy_event: bool,
    arrivals: Arrivals,
    deferred: Deferred,
    templates: Templates,
    last_heads: LastHeads,
}

/// Which far branches new parents take in.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Far {
    None,
    /// Our own events.
    Own,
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
            first_of_run: room.end(),
            last_restricting: None,
            own,
            has_merged_amid_backlog: false,
            merge_budget: MergeBudget::new(timers),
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
        if self.merge_budget.end_if_calm(now) {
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
                self.last_restricting = Some(event);
                self.templates.note_restriction();
            }
            if is_own(room, event, &self.own_name) {
                self.own.retain(|&it| room.prev_events(event).all(|parent| parent != it));
                self.own.push_front(event);
                self.own.truncate(MAX_CHOSEN);
            } else {
                self.merge_budget.note(room, &self.merged, event);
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

    /// Whether the last choice left a far branch for later, or an event is excluded.
    pub fn has_deferred(&self) -> bool {
        !self.deferred.is_empty() || !self.merge_budget.is_empty()
    }

    /// Whether the last choice left the other side of a partition for later.
    pub fn has_other_side(&self) -> bool {
        self.deferred.has_other_side()
    }

    /// Parents whose state is close to that of any server's merge with that side.
    pub fn with_other_side(&self) -> Option<Vec<Position>> {
        let newest = self.deferred.because(Reason::OtherSide).next_back()?;
        Some([&self.chosen[..], &[newest]].concat())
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
                is_crowded |= !self.defer_if_far(now, &comparison, event, [branch, choice]);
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

    /// The forward extremities, oldest first. Those that are excluded give way to their parents that
    /// are not (rule 13).
    fn extremities(&self, room: &impl Graph) -> Vec<Position> {
        let mut extremities = room.forward_extremities();
        if self.merge_budget.is_empty() {
            return extremities;
        }
        extremities.retain(|&event| !self.merge_budget.excludes(event));
        let is_accepted = |&event: &Position| room.effect(event) != Effect::Rejected;
        extremities.extend(self.merge_budget.stand_ins().filter(is_accepted));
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
            && !self.merge_budget.excludes(event)
    }

    /// The candidates for free slots: restrictions, our own last event, and then the others (rule 3).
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

    /// The branch to be on, and the new choice (rule 2). That is the heaviest branch if the move drops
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
        self.merge_budget.forget_merged(room, &self.merged);
        self.restricting.retain(|&event| !self.merged.contains(event));
        is_far
    }

    /// Defers a forward extremity if it is far from `branch`, and returns whether it is.
    fn defer_if_far(
        &mut self,
        now: Time,
        comparison: &Comparison,
        event: Position,
        [branch, choice]: [Tips; 2],
    ) -> bool {
        let Some(tip) = comparison.tip(event) else { return false };
        let reason = match comparison.branch(tip, branch) {
            Branch::Near => return false,
            Branch::OtherSide => Reason::OtherSide,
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
    /// due. A large room leaves that to a dummy event, unless a restriction can wait no longer (rule 7).
    ///
    /// Our own events never wait (rule 4). One that was concurrent with an acknowledged one could undo it.
    pub fn for_event(&mut self, now: Time, room: &mut impl Graph) -> Vec<Position> {
        self.choose(now, room);
        if self.has_overdue_restriction(now, room) {
            return self.for_merge(now, room);
        } else if self.is_merge_due(now, room, Duration::ZERO) {
            if !self.has_dummy_events {
                return self.for_merge(now, room);
            }
            self.wants_dummy_event = true;
        }
        let brings_much = self.unmerged_own().any(|event| self.deferred.is_other_side(event));
        self.has_merged_amid_backlog |= brings_much && self.is_amid_backlog(now);
        let far = if self.unmerged_own().next().is_some() { Far::Own } else { Far::None };
        self.extend(room, MAX_PREV_EVENTS, far)
    }

    /// The `prev_events` for a new event that merges the far branches, whether or not that is due.
    pub fn for_merge(&mut self, now: Time, room: &mut impl Graph) -> Vec<Position> {
        self.choose(now, room);
        self.has_merged_amid_backlog = self.is_amid_backlog(now);
        // One merge is enough for lagging branches. But these parents may never be used, and a
        // restriction must not wait another quiet period for that.
        if self.restrictions(room).is_empty() {
            self.deferred.note_merge(now);
        }
        self.extend(room, MAX_PREV_EVENTS, Far::All)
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
        self.is_merge_due(now, room, Duration::ZERO).then(|| self.for_merge(now, room))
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

    /// Whether the last choice left a far branch that even a feed should have merged by now (rule 9). In a quiet
    /// room no event is to be waited for, and members are stale meanwhile.
    pub fn has_overdue_branch(&self, now: Time, room: &mut impl Graph) -> bool {
        let timers = &self.timers.parents;
        let quiet_for = now.since(self.arrivals.of(room.end().back(1)));
        let is_quiet = self.observed == room.end() && quiet_for >= *timers.merge_quiet_period.end();
        let overdue = if is_quiet { timers.merge_overdue } else { timers.feed_merge_overdue };
        !self.deferred.is_empty() && self.is_merge_due(now, room, overdue)
    }

    /// The forward extremities that a feed's `heads` leave out, and that its members should see
    /// before they are merged, oldest first. The other side of a partition comes with its merge.
    pub fn unmerged(&self, room: &impl Graph, heads: &[Position]) -> Vec<Position> {
        let mut tips = room.forward_extremities();
        tips.retain(|&tip| !self.deferred.is_other_side(tip) && !self.merge_budget.is_unpaid(tip));
        tips.retain(|tip| !heads.contains(tip));
        tips
    }

    /// Charges `origin` for its event that has just arrived, and that counts as `weight` far ones. Even
    /// with zero, an [excluded](Self::excludes) event pays for its ancestors (rules 13 and 14).
    pub fn charge_merge_budget(
        &mut self,
        now: Time,
        room: &impl Graph,
        event: Position,
        origin: &[Sender],
        weight: u32,
    ) {
        self.observe(now, room);
        match is_own(room, event, &self.own_name) {
            true => self.merge_budget.charge_own(now, weight),
            false => self.merge_budget.charge(now, (room, &self.merged), event, origin, weight),
        }
    }

    /// Whether a dummy event may be sent now (rule 7).
    ///
    /// Not while the room `is_busy` with other origins' far events, which most likely merge the same. On
    /// slow machines, each would add to the work that keeps all from seeing each other's. That does not
    /// count while an origin has overdrawn, since anybody can supply them.
    ///
    /// And anybody can leave us branches to merge, and would have the other residents exclude our events
    /// if we overdrew our own merge budget for those.
    pub fn may_send_dummy_event(
        &mut self,
        now: Time,
        room: &mut impl Graph,
        is_busy: bool,
    ) -> bool {
        self.choose(now, room);
        !(is_busy && self.merge_budget.is_empty())
            && (self.merge_budget.can_pay_own(now) || !self.restrictions(room).is_empty())
    }

    /// Whether new events keep off an event, since it is or descends from a far one that is unpaid.
    pub fn excludes(&mut self, now: Time, room: &impl Graph, event: Position) -> bool {
        if !self.merge_budget.is_empty() {
            self.observe(now, room);
        }
        self.merge_budget.excludes(event)
    }

    /// The far events that are unpaid, which must [stay so](Self::restore_unpaid) after a restart.
    pub fn unpaid(&self) -> Vec<Position> {
        self.merge_budget.unpaid().collect()
    }

    /// Goes on from the far events that were unpaid in an earlier run.
    pub fn restore_unpaid(&mut self, now: Time, room: &impl Graph, events: &[Position]) {
        self.merge_budget.exclude(now, (room, &self.merged), events.iter().map(|&it| (it, 1)));
    }

    /// Says that many events are about to arrive at once.
    pub fn expect_backlog(&mut self, now: Now, room: &mut impl Graph) {
        if !self.is_amid_backlog(now.time) {
            self.keep_pre_heal_parents(now, room);
        }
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
    }

    /// Whether a restriction must be merged now, whatever else is going on (rule 8).
    fn has_overdue_restriction(&self, now: Time, room: &mut impl Graph) -> bool {
        let longest = self.timers.parents.longest_unmerged_restriction;
        self.restrictions(room).into_iter().min().is_some_and(|oldest| {
            self.is_from_earlier_run(oldest) || now.since(self.arrivals.of(oldest)) >= longest
        })
    }

    /// Whether an unmerged restriction was here at the start, and so may have waited for any time.
    fn is_from_earlier_run(&self, restriction: Position) -> bool {
        restriction < self.first_of_run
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
            Far::None | Far::Own => self.compare_near(room, &self.chosen, &candidates),
            Far::All => self.compare(room, &candidates),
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
        if taken == Far::All {
            let after_own = far.len().min(FIRST_OWN);
            far.splice(after_own..after_own, senders_in_turn(room, restrictions.to_vec()));
            far.extend(self.deferred.because(Reason::OtherSide).take(1));
            let lagging =
                origins_in_turn(room, &Vec::from_iter(self.deferred.because(Reason::Lagging)));
            far.extend(lagging.into_iter().take(MAX_PREV_EVENTS));
        }
        // Each further parent on our own branch would take the place of a far one.
        far.extend(&self.chosen);
        if taken == Far::All {
            // The other side's oldest extremity may be one that it has long left behind.
            far.extend(self.deferred.because(Reason::OtherSide).rev().take(BUSY));
        }
        far
    }
}

fn is_own(room: &impl Graph, event: Position, own_name: &str) -> bool {
    room.effect(event) != Effect::Rejected && server_of(room.sender(event)) == Some(own_name)
}
