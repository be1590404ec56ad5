//! How many far events one origin can make us build on (rules 13 to 15).
//!
//! Whoever builds on an event makes every other server work out all its ancestors first. A hostile
//! member can give each resident other far events, and would so cut the residents off from each other.
//! So each origin has a budget of them. What it makes beyond that is *excluded* from `prev_events`,
//! with all descendants, since anybody can sign one of those under another name.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use super::graph::{Ancestors, Graph, Position};
use crate::admission::Sender;
use crate::budget::{Budget, Cost, Rates};
use crate::{Time, Timers};

/// How many far events one origin may make at once.
const BURST: u32 = 8;
/// It may build on so many times as many of others at once, since an honest server has built on the
/// bursts that several hostile ones have given it. In the long run it gets no more than a maker.
const BUILDING_FACTOR: u32 = 4;
/// How many far events are remembered to be paid for.
const MOST_REMEMBERED: usize = 64;

/// The accounts of one room's origins, and the events that they could not pay for.
#[derive(Debug)]
pub(super) struct MergeBudget {
    timers: &'static Timers,
    /// What origins have made, and which unpaid far events they have built on.
    made: Budget,
    built_on: Budget,
    /// When our own far events will have been paid for.
    own_paid_off_at: Time,
    /// The last far events that were paid for, the newest first.
    paid: VecDeque<Position>,
    /// The far events that were not, and how many each counts as.
    unpaid: BTreeMap<Position, u32>,
    /// Those and their descendants.
    excluded: BTreeSet<Position>,
    /// The unmerged parents of those, which stand in for them. Otherwise anybody could hide any event.
    stand_ins: BTreeSet<Position>,
    /// When the last far event was left unpaid, unless all have been forgiven since.
    overdrawn_at: Option<Time>,
}

impl MergeBudget {
    pub fn new(timers: &'static Timers) -> Self {
        let [made, built_on] = [1, BUILDING_FACTOR].map(|factor| {
            let rates = Rates { cpu_percent: 100, bytes_per_second: 0 };
            Budget::new(rates, factor * BURST * timers.parents.far_event_interval)
        });
        let (own_paid_off_at, paid, unpaid, excluded, stand_ins) = Default::default();
        Self {
            timers,
            made,
            built_on,
            own_paid_off_at,
            paid,
            unpaid,
            excluded,
            stand_ins,
            overdrawn_at: None,
        }
    }

    /// Takes note of an event, after all its ancestors.
    pub fn note(&mut self, room: &impl Graph, merged: &Ancestors, event: Position) {
        if self.unpaid.is_empty() || merged.contains(event) {
            return;
        }
        if self.unpaid.contains_key(&event) || room.prev_events(event).any(|it| self.excludes(it)) {
            let stands_in = |it: &Position| !merged.contains(*it) && !self.excluded.contains(it);
            self.stand_ins.extend(room.prev_events(event).filter(stands_in));
            self.excluded.insert(event);
        }
    }

    /// Charges `origin` for an event that counts as `weight` far ones, and for the unpaid ones below it.
    /// It has paid only if each of its accounts has.
    pub fn charge(
        &mut self,
        now: Time,
        (room, merged): (&impl Graph, &Ancestors),
        event: Position,
        origin: &[Sender],
        weight: u32,
    ) {
        let interval = self.timers.parents.far_event_interval;
        let is_solvent =
            |accounts: &Budget| origin.iter().all(|it| accounts.wait(now, it).is_none());
        let pay = |accounts: &mut Budget, count: u32| {
            let cost = Cost { time: interval * count, bytes: 0 };
            origin.iter().for_each(|it| accounts.charge(now, it, cost));
            is_solvent(accounts)
        };
        // Rule 14. An origin that cannot pay is charged all the same, or it could try each resident in turn.
        let may_pay = is_solvent(&self.made) && is_solvent(&self.built_on);
        if self.excludes(event) && may_pay {
            let below = self.unpaid_below(room, event);
            if pay(&mut self.built_on, below.iter().map(|it| self.unpaid[it]).sum()) {
                self.forgive(room, merged, |it| below.contains(&it));
            }
        }
        // Rule 13. The joins from one template are one merge, and one merge alone never overdraws.
        let parents = |event| BTreeSet::from_iter(room.prev_events(event));
        if weight == 0 || self.paid.iter().any(|&it| parents(it) == parents(event)) {
            return;
        }
        let weight = weight.min(BURST / 2);
        if pay(&mut self.made, weight) {
            self.paid.push_front(event);
            self.paid.truncate(MOST_REMEMBERED);
        } else {
            self.exclude(now, (room, merged), [(event, weight)]);
        }
    }

    /// Counts a far event of our own, as the other residents do.
    pub fn charge_own(&mut self, now: Time, weight: u32) {
        let time = self.timers.parents.far_event_interval * weight.min(BURST / 2);
        self.own_paid_off_at = self.own_paid_off_at.max(now) + time;
    }

    /// Whether they would build on another, however much that changes.
    pub fn can_pay_own(&self, now: Time) -> bool {
        self.own_paid_off_at.since(now) <= self.timers.parents.far_event_interval * (BURST / 2)
    }

    /// Leaves far events unpaid, each with how many it counts as.
    pub fn exclude(
        &mut self,
        now: Time,
        (room, merged): (&impl Graph, &Ancestors),
        events: impl IntoIterator<Item = (Position, u32)>,
    ) {
        let mut first = room.end();
        for (event, weight) in events.into_iter().filter(|(it, _)| !merged.contains(*it)) {
            self.unpaid.insert(event, weight);
            (first, self.overdrawn_at) = (first.min(event), Some(now));
        }
        first.until(room.end()).for_each(|event| self.note(room, merged, event));
    }

    /// Begins anew once no origin has overdrawn for a while (rule 15), and says whether it has.
    pub fn end_if_calm(&mut self, now: Time) -> bool {
        let calm = self.timers.parents.far_events_ended;
        let is_calm = self.overdrawn_at.is_some_and(|at| now.since(at) >= calm);
        if is_calm {
            *self = Self { own_paid_off_at: self.own_paid_off_at, ..Self::new(self.timers) };
        }
        is_calm
    }

    /// Lets go of the far events that we have built on after all, as we do for a restriction.
    pub fn forget_merged(&mut self, room: &impl Graph, merged: &Ancestors) {
        self.stand_ins.retain(|&event| !merged.contains(event));
        self.forgive(room, merged, |event| merged.contains(event));
    }

    pub fn excludes(&self, event: Position) -> bool {
        self.excluded.contains(&event)
    }

    pub fn is_unpaid(&self, event: Position) -> bool {
        self.unpaid.contains_key(&event)
    }

    pub fn is_empty(&self) -> bool {
        self.unpaid.is_empty()
    }

    pub fn unpaid(&self) -> impl Iterator<Item = Position> {
        self.unpaid.keys().copied()
    }

    pub fn stand_ins(&self) -> impl Iterator<Item = Position> {
        self.stand_ins.iter().copied().filter(|&event| !self.excludes(event))
    }

    /// The unpaid ancestors of an event, or at least more of them than anybody can pay for.
    fn unpaid_below(&self, room: &impl Graph, event: Position) -> Vec<Position> {
        let excluded_parents = |event| room.prev_events(event).filter(|&it| self.excludes(it));
        let (mut unvisited, mut found) = (BTreeSet::from_iter(excluded_parents(event)), Vec::new());
        while found.len() <= (BURST * BUILDING_FACTOR) as usize
            && let Some(ancestor) = unvisited.pop_last()
        {
            found.extend(self.is_unpaid(ancestor).then_some(ancestor));
            unvisited.extend(excluded_parents(ancestor));
        }
        found
    }

    fn forgive(&mut self, room: &impl Graph, merged: &Ancestors, is: impl Fn(Position) -> bool) {
        if self.unpaid.extract_if(.., |&event, _| is(event)).count() > 0 {
            self.excluded.clear();
            self.stand_ins.clear();
            let first = self.unpaid().next().unwrap_or(room.end());
            first.until(room.end()).for_each(|event| self.note(room, merged, event));
        }
    }
}
