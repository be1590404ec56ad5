//! Resolving segments of a [`ClaimedHistory`](super::ClaimedHistory), and checking their claims.

use std::ops::Range;
use std::sync::Arc;

use hashbrown::HashMap;
use roomstate_rules::Names;
use roomstate_trie::Hash;
use smallvec::SmallVec;

use super::{Change, History, PINNED_HEADS, Snapshot, StateId};
use crate::Event;
use crate::step::{verdict, verdict_in_state};

/// How many events ahead the memory that they will read is prefetched.
const LOOK_AHEAD: usize = 64;
/// How many states stay ready to read although no event to come is known to need them.
const RECENT_STATES: usize = 16;
/// How many states are made between two collections.
const STATES_BETWEEN_COLLECTIONS: usize = 256;

/// What all resolvers of one history know of it beside its events.
#[derive(Debug, Default)]
pub struct Outline {
    /// By event, the position of the last one that has it among its `prev_events`, or 0.
    pub last_child: Vec<u32>,
    /// In order, with their claimed states. Each of those is made from the one before.
    pub handovers: Vec<(Event, StateId)>,
    /// The answer is the resolution of the states after these.
    pub asked: Vec<Event>,
    /// Only hashing the answer needs them.
    pub names: Names,
}

/// Resolves segments on one thread, one after another.
#[derive(Debug)]
pub struct SegmentResolver {
    history: History,
    outline: Arc<Outline>,
    /// The position of the first event that is resolved here.
    start: usize,
    /// The states after the events from there on.
    after: Vec<StateId>,
    /// Those of the events whose children have not all come, and some whose children have.
    awaited: Vec<Event>,
    /// The claimed state after the last handover before those events. It stays ready to read, and the
    /// other claimed states are made from it.
    anchor: StateId,
    /// The state after the last handover.
    handed_over: StateId,
}

/// A claimed verdict or state is not the one that follows from the events.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FalseClaim;

impl SegmentResolver {
    pub(super) fn new(mut history: History, outline: Arc<Outline>) -> Self {
        history.events.unshare_create();
        let (after, awaited, anchor) = (Vec::new(), Vec::new(), StateId::EMPTY);
        Self { history, outline, start: 0, after, awaited, anchor, handed_over: anchor }
    }

    /// Checks all claims about the events at `positions`, which are one or more whole segments.
    /// It also fails as soon as `should_stop` says so.
    pub fn check(
        &mut self,
        positions: Range<usize>,
        should_stop: impl Fn() -> bool,
    ) -> Result<(), FalseClaim> {
        let outline = self.outline.clone();
        let earlier = outline.handovers.partition_point(|(it, _)| it.index() < positions.start);
        let (earlier, mut handovers) = outline.handovers.split_at(earlier);
        self.handed_over = earlier.last().map_or(StateId::EMPTY, |&(_, state)| state);
        // Equal parts of states are quick to compare only if they are the same nodes. Starting
        // afresh sees to that.
        self.history.states.forget(0, &Default::default());
        self.history.arrays = Default::default();
        self.history.set_algorithm(self.history.algorithm);
        self.anchor = self.history.snapshot(self.handed_over).id;
        self.start = positions.start;
        self.after.clear();
        self.awaited.clear();
        for position in positions.clone() {
            if should_stop() {
                return Err(FalseClaim);
            }
            self.tidy(position);
            let after = self.step(Event::from_index(position))?;
            if let [(handover, claimed), rest @ ..] = handovers
                && handover.index() == position
            {
                self.check_handover(after, *claimed)?;
                handovers = rest;
            }
            if position % LOOK_AHEAD == 0 {
                self.history
                    .prefetch(after, position + 1..positions.end.min(position + 1 + LOOK_AHEAD));
            }
        }
        Ok(())
    }

    /// The hash of the state that was asked about, and how many entries it has. The last segment
    /// must be the one that was checked last.
    pub fn answer(&mut self) -> (Hash, u64) {
        let state = self.state_after(&self.outline.clone().asked);
        (self.history.state_hash_with(&self.outline.names, state), state.entries())
    }

    /// Checks an event's verdict, and returns the state after it.
    fn step(&mut self, event: Event) -> Result<Snapshot, FalseClaim> {
        let edges = self.history.edges(event);
        let before = self.state_after(&edges.prev);
        let history = &mut self.history;
        let (auth_fields, is_accepted) =
            (history.auth_fields_at(event), history.verdict(event).is_ok());
        let Ok(found) = match is_accepted {
            true => verdict_in_state(history, &auth_fields, before, &mut ()),
            false => verdict(history, &auth_fields, &edges.auth, Some(before), &mut ()),
        };
        if found.is_ok() != is_accepted {
            return Err(FalseClaim);
        }
        let key = auth_fields.key().filter(|_| is_accepted);
        let after = key.map_or(before, |key| history.enter(before, key, event));
        self.after.push(after.id);
        self.awaited.push(event);
        Ok(after)
    }

    fn state_after(&mut self, events: &[Event]) -> Snapshot {
        let mut states: SmallVec<[_; 4]> = events.iter().map(|&event| self.after(event)).collect();
        states.sort_unstable();
        states.dedup();
        self.history.resolution_of(&states)
    }

    /// The state after an event that is resolved in this segment, or is handed over to it.
    fn after(&self, event: Event) -> StateId {
        let handovers = &self.outline.handovers;
        match event.index().checked_sub(self.start) {
            Some(at) => self.after[at],
            None => handovers[handovers.partition_point(|&(it, _)| it < event)].1,
        }
    }

    fn check_handover(&mut self, after: Snapshot, claimed: StateId) -> Result<(), FalseClaim> {
        let previous = self.history.snapshot(std::mem::replace(&mut self.handed_over, after.id));
        let mut changes = Vec::new();
        self.history.visit_differing_entries([previous, after], |_, change| changes.push(change));
        if changes == self.history.states.changes(claimed) { Ok(()) } else { Err(FalseClaim) }
    }

    /// Like [`History::tidy`], but it knows which states the events from `position` on will need.
    fn tidy(&mut self, position: usize) {
        let history = &mut self.history;
        if history.states.live().len() > history.live_limit {
            let last_child = &self.outline.last_child;
            self.awaited.retain(|event| last_child[event.index()] as usize >= position);
            self.awaited.drain(..self.awaited.len().saturating_sub(PINNED_HEADS));
            let awaited = self.awaited.iter().map(|event| self.after[event.index() - self.start]);
            let kept = history.reuse.states();
            let pinned = awaited.chain(kept).chain([self.anchor, self.handed_over]).collect();
            history.states.forget(RECENT_STATES, &pinned);
            history.live_limit = history.states.live().len() + STATES_BETWEEN_COLLECTIONS;
        } else if !history.arrays.wants_collecting() {
            return;
        }
        history.collect();
    }
}

impl History {
    /// The events that tell `to` from `from`, in order: each entry of `to` that `from` lacks, and
    /// each entry of `from` whose key `to` lacks. Every change that is followed on the way from one
    /// to the other is taken from `budget`, and there is no answer if that runs out.
    pub fn changed_entries(
        &self,
        [mut from, mut to]: [StateId; 2],
        budget: &mut usize,
    ) -> Option<Vec<Event>> {
        let mut ways = [Vec::new(), Vec::new()];
        while from != to {
            let (way, state) = if from > to { (0, &mut from) } else { (1, &mut to) };
            *budget = budget.checked_sub(self.states.changes(*state).len())?;
            ways[way].push(std::mem::replace(state, self.states.base(*state)));
        }
        let changes = |&state: &StateId| self.states.changes(state);
        let undone = ways[0].iter().flat_map(changes).map(|&[old, new]| [new, old]);
        let mut net = HashMap::<_, Change>::new();
        for change in undone.chain(ways[1].iter().rev().flat_map(changes).copied()) {
            net.entry(self.key_of(change)).or_insert(change)[1] = change[1];
        }
        let changed = net.into_values().filter(|[old, new]| old != new);
        let mut listed: Vec<_> = changed.filter_map(|[old, new]| new.or(old)).collect();
        listed.sort_unstable();
        Some(listed)
    }
}
