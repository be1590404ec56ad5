//! The way from some anchors to an event: which steps to take, and which records to follow.

use std::collections::{BTreeMap, BTreeSet};

use hashbrown::{HashMap, HashSet};
use roomstate_certificate::steps::{Anchor, Plan};
use roomstate_certificate::{At, Invalid};
use roomstate_event::EventId;
use roomstate_resolve::{Event, History, World};

use crate::{Log, Room, RoomError};

/// Beyond this many events, a certificate would be too large, and `history` is cheaper anyway.
const MAX_EVENTS: usize = 50_000;
/// Checking a step costs about as much as resolving two events, and `history` a fifth of resolving all.
const EVENTS_PER_FAIR_STEP: usize = 10;
/// So many steps are checked in a moment, whatever the room's size.
const FAIR_STEPS: usize = 500;
const USUAL_CONTENT_BYTES: usize = 256;

/// How much work making a certificate of steps may take. It is estimated from the graph and the
/// sizes of the conflicts, before anything is read from the log or hashed.
#[derive(Clone, Copy, Debug)]
pub struct Budget(usize);

impl Budget {
    /// A budget that has only the limits of the format.
    pub const UNLIMITED: Self = Self(usize::MAX);

    const STEP: usize = 100;
    const RECORD: usize = 20;
    /// The cost of each entry or closure count in which the parents of a merge differ.
    const DIFFERENCE: usize = 6;
    const VISIT: usize = 1;

    /// As much work as this many steps without merges.
    pub const fn of_steps(steps: usize) -> Self {
        Self(steps.saturating_mul(Self::STEP))
    }

    /// Twice what the estimate allows for.
    pub(super) fn allowance(self) -> Allowance {
        let records = self.0 / Self::DIFFERENCE * 2;
        Allowance {
            records: Self(records),
            content_bytes: Self(records.saturating_mul(USUAL_CONTENT_BYTES)),
        }
    }

    fn spend(&mut self, work: usize) -> Result<(), RoomError> {
        self.0 = self.0.checked_sub(work).ok_or(RoomError::TooFar)?;
        Ok(())
    }

    fn spend_on_merge(
        &mut self,
        history: &mut History,
        parents: &[Event],
    ) -> Result<(), RoomError> {
        // No conflict could use up so much, and so none needs to be measured.
        if self.0 > Self::UNLIMITED.0 / 2 {
            return Ok(());
        }
        self.spend(history.merge_work(parents, self.0 / Self::DIFFERENCE) * Self::DIFFERENCE)
    }
}

/// What a prover may open as it runs. No estimate knows how many events leave the auth closure in one step, nor their sizes.
pub(super) struct Allowance {
    records: Budget,
    content_bytes: Budget,
}

impl Allowance {
    pub fn spend(&mut self, records: usize, content_bytes: usize) -> Result<(), RoomError> {
        self.records.spend(records).and_then(|()| self.content_bytes.spend(content_bytes))
    }
}

/// A walk down the history from the anchors and the targets at once, the newest event first.
#[derive(Default)]
struct Route {
    /// The targets and their ancestors that are not anchors or ancestors of anchors.
    steps: Vec<Event>,
    /// The records that lead from anchors to what those steps read.
    ancestor_path: BTreeSet<Event>,
    /// The anchors in which ancestor paths start.
    anchors: HashSet<Event>,
    /// For each ancestor of an anchor that was met, the newest child through which it was.
    covered: HashMap<Event, Option<Event>>,
    /// The events yet to be looked at, and whether each needs a step unless it gets covered.
    frontier: BTreeMap<Event, bool>,
    needed: usize,
}

impl Route {
    fn find(
        history: &mut History,
        anchors: impl IntoIterator<Item = Event>,
        targets: &[Event],
        mut budget: Budget,
    ) -> Result<Self, RoomError> {
        let mut route = Self::default();
        anchors.into_iter().for_each(|anchor| route.cover(anchor, None));
        targets.iter().for_each(|&target| route.need(target));
        while route.needed > 0
            && let Some((event, needed)) = route.frontier.pop_last()
        {
            route.needed -= usize::from(needed);
            budget.spend(Budget::VISIT)?;
            if route.covered.contains_key(&event) {
                history.parents(event).for_each(|parent| route.cover(parent, Some(event)));
            } else {
                budget.spend(Budget::STEP)?;
                let parents = history.edges(event).prev;
                budget.spend_on_merge(history, &parents)?;
                route.step(history, event);
            }
            if route.steps.len() + route.ancestor_path.len() > MAX_EVENTS {
                return Err(RoomError::TooFar);
            }
        }
        budget.spend(route.ancestor_path.len() * Budget::RECORD).map(|()| route)
    }

    fn step(&mut self, history: &mut History, event: Event) {
        self.steps.push(event);
        history.tidy();
        let (edges, before) = (history.edges(event), history.snapshot(history.before(event)));
        // The closure has the seals of all usual auth events, so no way to those is needed.
        let unusual = edges.auth.into_iter().filter(|&auth| history.count_in(before, auth) == 0);
        edges.prev.into_iter().chain(unusual).for_each(|parent| self.need(parent));
    }

    fn need(&mut self, event: Event) {
        if self.covered.contains_key(&event) {
            self.follow_to(event);
        } else if self.frontier.insert(event, true).is_none() {
            self.needed += 1;
        }
    }

    fn cover(&mut self, event: Event, child: Option<Event>) {
        if self.covered.try_insert(event, child).is_ok()
            && self.frontier.insert(event, false) == Some(true)
        {
            self.needed -= 1;
            self.follow_to(event);
        }
    }

    fn follow_to(&mut self, mut event: Event) {
        while let Some(child) = self.covered[&event] {
            if !self.ancestor_path.insert(child) {
                return;
            }
            event = child;
        }
        self.anchors.insert(event);
    }
}

impl<L: Log> Room<L> {
    /// Refuses with [`RoomError::TooFar`] if a certificate for `at` from the seals of the events
    /// `since` would take more than `budget`, or its check would come near the cost of resolving the
    /// room. Finding that out takes a small part of the budget.
    pub fn check_budget(
        &mut self,
        at: &At,
        since: &[EventId],
        budget: Budget,
    ) -> Result<(), RoomError> {
        let fair = Budget::of_steps(FAIR_STEPS.max(self.len() / EVENTS_PER_FAIR_STEP));
        let mut budget = Budget(budget.0.min(fair.0));
        let anchors = self.all_resolved(since)?;
        let targets = self.events_at(at)?;
        self.recall_states_after(&anchors);
        let history = &mut self.dag.history;
        budget.spend(anchors.len().max(targets.len()) * Budget::RECORD)?;
        budget.spend_on_merge(history, &targets)?;
        Route::find(history, anchors, &targets, budget).map(drop)
    }

    pub(super) fn plan(&mut self, at: &At, mut anchors: Vec<Anchor>) -> Result<Plan, RoomError> {
        let mut anchored = Vec::new();
        for link in anchors.iter().flat_map(|anchor| anchor.claim.links()) {
            let event = self.resolved(&link.id)?;
            if self.dag.link(event) != *link {
                return Err(Invalid::Contradiction(link.id).into());
            }
            anchored.push(event);
        }
        let targets = self.events_at(at)?;
        self.recall_states_after(&anchored);
        let route = Route::find(&mut self.dag.history, anchored, &targets, Budget::UNLIMITED)?;
        let history = &self.dag.history;
        anchors.retain(|anchor| {
            anchor
                .claim
                .links()
                .iter()
                .filter_map(|link| history.find(&link.id))
                .any(|event| route.anchors.contains(&event))
        });
        let ancestor_path =
            route.ancestor_path.iter().rev().map(|&event| history.id(event)).collect();
        let steps =
            route.steps.into_iter().map(|event| self.read_pdu(event)).collect::<Result<_, _>>()?;
        Ok(Plan { anchors, ancestor_path, steps })
    }
}
