//! Finding every place where a gap ends, so that a crossing leaves no event behind.

use std::collections::{HashSet, VecDeque};

use roomstate_event::{EventId, Pdu};

/// A walk up the waiting past of some forward extremities, oldest first. It yields each event that would get
/// no state from its parents, although the ones yielded before it have got theirs.
#[derive(Debug, Default)]
pub struct Ascent {
    steps: VecDeque<Step>,
    /// The events passed so far that are going to have a state.
    reached: HashSet<EventId>,
    behind_refused: HashSet<EventId>,
}

/// One waiting event.
#[derive(Debug)]
pub(crate) struct Step {
    pub end: GapEnd,
    /// Those of its `prev_events` that have no state.
    pub stateless: Vec<EventId>,
    /// Whether it only awaits its turn.
    pub is_held_up: bool,
}

/// An event right after a gap.
#[derive(Clone, Debug)]
pub struct GapEnd {
    /// Its ID.
    pub id: EventId,
    /// Its `prev_events`, in order. Events with the same have the same state before them.
    pub parents: Vec<EventId>,
    /// Its `auth_events`.
    pub auth_events: Vec<EventId>,
}

impl Ascent {
    /// Parents come before their children in `steps`.
    pub(crate) fn new(steps: VecDeque<Step>) -> Self {
        Self { steps, ..Self::default() }
    }

    /// Notes that no state is to be had at the event that was just yielded. Its children are then yielded too.
    pub fn note_refused(&mut self, end: &GapEnd) {
        self.reached.remove(&end.id);
        self.behind_refused.extend(&end.parents);
    }

    /// Whether an event that has been passed is going to have a state.
    pub fn has_reached(&self, id: &EventId) -> bool {
        self.reached.contains(id)
    }

    /// The events that get a state and that a refused one cites. They would seem to be forward extremities.
    pub fn dead_ends(&self) -> HashSet<EventId> {
        &self.behind_refused & &self.reached
    }
}

impl Iterator for Ascent {
    type Item = GapEnd;

    fn next(&mut self) -> Option<GapEnd> {
        while let Some(Step { end, stateless, is_held_up }) = self.steps.pop_front() {
            // One that waits although all its parents have a state lacks an auth event.
            let follows = !stateless.is_empty() && stateless.iter().all(|id| self.has_reached(id));
            self.reached.insert(end.id);
            if !follows && !is_held_up {
                return Some(end);
            }
        }
        None
    }
}

impl From<&Pdu> for GapEnd {
    fn from(event: &Pdu) -> Self {
        let mut parents = event.prev_events().to_vec();
        parents.sort_unstable();
        Self { id: event.id(), parents, auth_events: event.auth_events().into() }
    }
}
