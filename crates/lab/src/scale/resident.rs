//! One resident's copy of the room, with the protocol's memory of its parents.

use std::collections::BTreeSet;
use std::time::Duration;

use roomstate_certificate::Freshness;
use roomstate_protocol::parents::{Effect, Graph, Parents, Position};
use roomstate_protocol::witness::{RecentParents, present};
use roomstate_protocol::{Now, Random, Time, Timers};

use super::costs;
use super::room::{EventIndex, Events, Log, Room};

/// Each so much work counts like one more far event in the merge budget.
const WORK_PER_WEIGHT: Duration = Duration::from_millis(250);

pub struct Resident {
    timers: &'static Timers,
    pub log: Log,
    parents: Parents,
    recent_parents: RecentParents,
    chosen_at: Time,
    /// The large merges that it has worked out, for events and for questions.
    pub large_merges: BTreeSet<Vec<EventIndex>>,
    /// When it first held an event that descends from both sides of the partition.
    pub merged_at: Option<Time>,
}

impl Resident {
    pub fn new(
        (name, now): (&str, Now),
        (events, log): (&Events, Log),
        timers: &'static Timers,
        random: Random,
    ) -> Self {
        let room = Room(events, &log);
        let mut parents =
            Parents::new(now.time, &room, room.forward_extremities(), name, timers, random);
        parents.use_dummy_events(true);
        let mut resident = Self {
            timers,
            log,
            parents,
            recent_parents: RecentParents::default(),
            chosen_at: now.time,
            large_merges: BTreeSet::new(),
            merged_at: None,
        };
        resident.commit(now, events);
        resident
    }

    /// Calls the protocol's choice of parents.
    pub fn with_parents<T>(
        &mut self,
        events: &Events,
        call: impl FnOnce(&mut Parents, &mut Room) -> T,
    ) -> T {
        call(&mut self.parents, &mut Room(events, &self.log))
    }

    /// The events that a call of the protocol's chooses.
    pub fn choose(
        &mut self,
        events: &Events,
        call: impl FnOnce(&mut Parents, &mut Room) -> Vec<Position>,
    ) -> Vec<EventIndex> {
        let chosen = self.with_parents(events, call);
        chosen.into_iter().map(|position| self.log.at(position)).collect()
    }

    /// Whether a choice of parents has left a merge to a dummy event.
    pub fn wants_dummy_event(&self) -> bool {
        self.parents.wants_dummy_event()
    }

    /// Adds a new event whose parents are here. Returns what resolving those has cost.
    pub fn insert(&mut self, now: Now, events: &Events, event: EventIndex) -> Duration {
        self.log.push(events, event);
        if events.get(event).sides == super::room::BOTH_SIDES {
            self.merged_at.get_or_insert(now.time);
        }
        let (made, position) = (events.get(event), self.log.end().back(1));
        let weight = events.far_cost(&made.parents);
        let weight = weight.map_or(0, |it| 1 + it.div_duration_f64(WORK_PER_WEIGHT) as u32);
        let room = Room(events, &self.log);
        if weight > 0 || self.parents.excludes(now.time, &room, position) {
            self.parents.charge_merge_budget(now.time, &room, position, &[made.origin()], weight);
        }
        self.resolve(events, &made.parents)
    }

    /// Whether the chosen parents are or descend from an event.
    pub fn has_merged(&self, event: EventIndex) -> bool {
        self.log.position(event).is_some_and(|it| self.parents.merged().contains(it))
    }

    /// Whether a new event would descend from an event.
    pub fn would_merge(&mut self, now: Time, events: &Events, event: EventIndex) -> bool {
        let room = &mut Room(events, &self.log);
        let (parents, mut merged) =
            (self.parents.for_event(now, room), self.parents.merged().clone());
        merged.add(&parents, |it| room.prev_events(it));
        self.log.position(event).is_some_and(|it| merged.contains(it))
    }

    /// Whether a child of these events is far, and their state has yet to be worked out.
    pub fn needs_turn(&self, events: &Events, parents: &[EventIndex]) -> bool {
        events.far_cost(parents).is_some() && !self.large_merges.contains(&sorted(parents))
    }

    /// What it costs to resolve the states after these events.
    pub fn resolve(&mut self, events: &Events, heads: &[EventIndex]) -> Duration {
        let far_cost = events.far_cost(heads).filter(|_| self.large_merges.insert(sorted(heads)));
        far_cost.unwrap_or(costs::SMALL_MERGE * u32::from(heads.len() > 1))
    }

    /// Ends a job that has inserted events. Like a real room, it chooses parents when that is
    /// cheap or due, and remembers them for witnessing.
    pub fn commit(&mut self, now: Now, events: &Events) {
        let (parents, room) = (&mut self.parents, &mut Room(events, &self.log));
        parents.observe(now.time, room);
        let is_cheap =
            !(parents.is_busy() || parents.has_deferred() || parents.is_amid_backlog(now.time));
        if is_cheap || now.since(self.chosen_at) >= self.timers.parents.idle_choice {
            parents.choose(now.time, room);
            self.chosen_at = now.time;
        }
        self.recent_parents.note_end(self.log.end(), now, self.timers);
        if self.recent_parents.is_snapshot_due(now, self.timers) {
            let (chosen, restrictions) = self.present(now, events);
            self.recent_parents.take_snapshot(chosen, &restrictions, now);
        }
    }

    /// The times that it signs for heads that it holds.
    pub fn freshness(&mut self, now: Now, events: &Events, heads: &[EventIndex]) -> Freshness {
        let (chosen, restrictions) = self.present(now, events);
        let heads = Vec::from_iter(heads.iter().filter_map(|&head| self.log.position(head)));
        let (room, present_ms) = (Room(events, &self.log), present(now, self.timers));
        self.recent_parents.freshness(&room, &heads, (&chosen, &restrictions), present_ms)
    }

    /// The chosen parents, and the restrictions that are unmerged or newer than the last snapshot.
    fn present(&mut self, now: Now, events: &Events) -> (Vec<Position>, Vec<Position>) {
        let room = &mut Room(events, &self.log);
        let chosen = self.parents.choose_shared(now.time, room).to_vec();
        let end = self.parents.last_restricting().map_or(Position::FIRST, |last| last + 1);
        let new = self
            .recent_parents
            .first_new()
            .until(end)
            .filter(|&position| room.effect(position) == Effect::Restricts);
        (chosen, new.chain(self.parents.unmerged_restricting().iter().copied()).collect())
    }
}

fn sorted(events: &[EventIndex]) -> Vec<EventIndex> {
    BTreeSet::from_iter(events.iter().copied()).into_iter().collect()
}
