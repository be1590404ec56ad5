//! The hashing that a new event needs: how much it is, and doing it in steps beforehand.
//!
//! A merge takes milliseconds, but its result may differ from every state that has tries in a
//! million leaves. Whoever must stay responsive asks first, and then works that off in between.

use roomstate_event::EventId;
use roomstate_resolve::{Event, Roots, StateId};
use roomstate_trie::ThreadPool;

use super::MOST_CHANGES;
use crate::commitments::{COST_OF_UNFOLDING, Purpose};
use crate::room::Dag;
use crate::{Log, Room, RoomError};

impl<L: Log> Room<L> {
    /// From now on, a state that is far from all others is hashed on these threads. It changes no answer.
    pub fn hash_on(&mut self, threads: &'static ThreadPool) {
        self.dag.commitments.hash_on(threads);
    }

    /// Whether the next large merge would first have to read much of the history.
    pub fn is_unready_for_merges(&self) -> bool {
        self.dag.history.lacks_columns()
    }

    /// Does a few milliseconds of that reading. It changes no answer.
    pub fn prepare_for_merges(&mut self) {
        self.dag.history.extend_columns();
    }

    /// About how many leaves must be hashed for a child of these resolved events. It merges them,
    /// but hashes nothing. A leaf of a trie that is read from the log counts several times.
    pub fn hashing_work(&mut self, parents: &[EventId]) -> Result<usize, RoomError> {
        let (events, state) = (self.all_resolved(parents)?, self.state_after(parents)?);
        let old_start = self.old_start(&events, state);
        let Dag { history, commitments, .. } = &mut self.dag;
        let Some(start) = old_start else { return Ok(commitments.work(history, state)) };
        let changes = history.changes_between([start, state], usize::MAX).unwrap_or(0);
        // A change alters a leaf of each trie.
        let work = 2 * COST_OF_UNFOLDING * changes + MOST_CHANGES;
        Ok(work.min(history.len() + history.names().len()))
    }

    /// Does a few milliseconds of that hashing, and says whether none is left. No answer depends
    /// on it.
    pub fn prepare_for_child(&mut self, parents: &[EventId]) -> bool {
        let (Ok(events), Ok(state)) = (self.all_resolved(parents), self.state_after(parents))
        else {
            return true;
        };
        let start = self.old_start(&events, state);
        if let Some(start) = start.filter(|&it| !self.dag.commitments.is_begun(it)) {
            self.recall_tries(start);
        }
        let next = start.unwrap_or(state);
        let Dag { history, commitments, seals, .. } = &mut self.dag;
        commitments.approach(history, seals, next) && next == state
    }

    /// The commitment to the state before the event that was just added.
    pub(in crate::room) fn roots_before_new(&mut self, event: Event) -> Roots {
        let (parents, state) = (self.dag.history.edges(event).prev, self.dag.history.before(event));
        if let Some(start) = self.old_start(&parents, state) {
            self.roots(start);
        }
        let dag = &mut self.dag;
        dag.commitments.roots(&mut dag.history, &dag.seals, state, Purpose::NewEvent)
    }

    /// An old state whose tries should be made first, from a top in the log, because those in
    /// memory are far from the `state` after `parents`. A new merge has no top of its own.
    fn old_start(&mut self, parents: &[Event], state: StateId) -> Option<StateId> {
        let Dag { history, commitments, .. } = &self.dag;
        let parent = parents.iter().copied().filter(|&it| history.after(it) == state).max();
        let start = history.before(parent.or_else(|| history.origin(history.derivation(state).0))?);
        let is_absent = commitments.is_empty() || self.lacks_tries_of_old(start);
        let Dag { history, commitments, .. } = &mut self.dag;
        (is_absent
            && !commitments.has(state)
            && !commitments.is_begun(state)
            && !commitments.is_near_present(history, state))
        .then_some(start)
    }
}
