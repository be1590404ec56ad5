//! Resolving very many states on a copy of the history, so that the original stays free.

use roomstate_rules::Key;
use smallvec::SmallVec;

use super::{Fork, History, StateId};
use crate::{Event, apply};

/// What making one parent's state ready to read costs, in differing entries.
const WORK_PER_PARENT: usize = 32;

/// A resolution that has yet to be worked out. It holds a copy of the whole history.
#[derive(Debug)]
pub struct Detached {
    fork: Fork,
    events: Vec<Event>,
}

/// The result of a [`Detached`] resolution, for the history that it was taken from.
#[derive(Debug)]
pub struct Resolution {
    parents: SmallVec<[StateId; 4]>,
    /// A state that the original has too.
    base: StateId,
    changes: Vec<(Key, Option<Event>)>,
}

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

    /// Whether the resolution of the states after `events` is remembered.
    pub fn has_resolved(&self, events: &[Event]) -> bool {
        let parents = self.states_after(events);
        self.reuse.as_ref().is_some_and(|reuse| reuse.result(&parents).is_some())
    }

    /// Copies the history, to resolve the states after `events` elsewhere.
    pub fn detach(&self, events: Vec<Event>) -> Detached {
        Detached { fork: Fork::of(self), events }
    }

    /// Remembers a resolution that was [detached](Self::detach) from this very history.
    pub fn adopt(&mut self, Resolution { parents, base, changes }: Resolution) {
        self.tidy();
        let base = self.snapshot(base);
        let Ok(resolved) = apply(self, base, changes);
        if let Some(reuse) = &mut self.reuse {
            reuse.adopt(parents, resolved.id());
        }
    }
}

impl Detached {
    /// Does the work.
    pub fn resolve(mut self) -> Resolution {
        let (parents, fork) = (self.fork.states_after(&self.events), &mut self.fork);
        let resolved = fork.state_after(&self.events);
        let base = fork.lineage(resolved).find(|state| parents.binary_search(state).is_ok());
        let base = base.unwrap_or(StateId::EMPTY);
        let (pair, mut changes) = (fork.snapshots([base, resolved]), Vec::new());
        fork.visit_differing_entries(pair, |key, [_, new]| changes.push((key, new)));
        Resolution { parents, base, changes }
    }
}
