//! Working out a large merge, or listing a whole state, on another thread, so that the history stays free meanwhile.

use roomstate_event::EventId;
use roomstate_rules::{Key, Names};
use smallvec::SmallVec;

use super::arrays::Arrays;
use super::reuse::{Kept, Reuse};
use super::{History, Snapshot, StateId};
use crate::{Event, World, apply};

/// What making one parent's state ready to read costs, in differing entries.
const WORK_PER_PARENT: usize = 32;
/// Moving a kept merge costs this many times more for each difference than a new merge does.
const DEARER_SHIFT: usize = 2;
/// How far back among the states that a state was made from to look for one that is ready to read.
const LINEAGE: usize = 4096;

/// A resolution that has yet to be worked out.
#[derive(Debug)]
pub struct Detached {
    /// It has no names and cannot find an event by its ID, since a merge needs neither.
    history: History,
    parents: SmallVec<[StateId; 4]>,
}

/// The result of a [`Detached`] resolution, for the history that it was taken from.
#[derive(Debug)]
pub struct Resolution {
    parents: SmallVec<[StateId; 4]>,
    /// A state that the original has too.
    base: StateId,
    changes: Vec<(Key, Option<Event>)>,
    kept: Vec<Kept>,
    /// The result, by the name that it has among the `kept` merges.
    resolved: StateId,
}

/// One state that another thread can read.
#[derive(Debug)]
pub struct DetachedState {
    history: History,
    state: Snapshot,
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

    /// How many state events have been accepted. No closure has more, and so no conflict.
    pub fn state_events(&self) -> usize {
        self.states.after_events()
    }

    /// The same as [`merge_work`](Self::merge_work), unless making those states ready to read would
    /// follow more than `reach` changes.
    pub fn merge_work_within(
        &mut self,
        events: &[Event],
        reach: usize,
        limit: usize,
    ) -> Option<usize> {
        let is_at_hand = self.are_within_reach(&self.states_after(events), reach);
        is_at_hand.then(|| self.merge_work(events, limit))
    }

    /// Whether the resolution of the states after `events` is remembered, or they are all one state.
    pub fn has_resolved(&self, events: &[Event]) -> bool {
        let parents = self.states_after(events);
        parents.len() < 2 || self.reuse.result(&parents).is_some()
    }

    /// Whether resolving the states after `events` takes more work than comparing `limit` entries,
    /// and no merge that is kept is similar enough to start from. Finding that out is no more work
    /// than that either, so a merge is large if its parents would take long to recall.
    pub fn is_large_merge(&mut self, events: &[Event], limit: usize) -> bool {
        if self.has_resolved(events) {
            return false;
        }
        let parents = self.states_after(events);
        !self.are_within_reach(&parents, limit)
            || self.merge_work(events, limit) > limit
                && !self.keeps_similar(&parents, limit / DEARER_SHIFT)
    }

    /// The same for a history that has yet to resolve any merge like this one.
    pub fn is_large_from_scratch(&mut self, events: &[Event], limit: usize) -> bool {
        let parents = self.states_after(events);
        parents.len() > 1
            && (!self.are_within_reach(&parents, limit) || self.merge_work(events, limit) > limit)
    }

    /// Prepares to resolve the states after `events` on another thread. That shares the events and
    /// the tree of states with this history, and copies only the states that the merge starts from.
    ///
    /// With `lends_kept`, the large merges that are kept go along, until the result is adopted.
    pub fn detach(&mut self, events: &[Event], lends_kept: bool) -> Detached {
        let parents = self.states_after(events);
        let reuse = if lends_kept { self.reuse.lend_large() } else { Reuse::default() };
        let history = self.share_with(parents.iter().copied().chain(reuse.states()));
        Detached { history: History { reuse, ..history }, parents }
    }

    /// Lets another thread read a state.
    pub fn detach_state(&mut self, state: Snapshot) -> DetachedState {
        let mut history = self.share_with([state.id()].into_iter());
        DetachedState { state: history.snapshot(state.id()), history }
    }

    /// Like [`Self::share`], with the arrays from which these states are quickest to get ready.
    fn share_with(&mut self, states: impl Iterator<Item = StateId>) -> Self {
        let (wanted, mut history) = (self.states.starts(states, LINEAGE), self.share());
        history.arrays = history.states.take_along(&wanted, &self.arrays);
        history
    }

    /// A history with the same events and states, but without names, and without the arrays that
    /// make any of the states ready to read.
    pub(super) fn share(&mut self) -> Self {
        Self {
            room_id: self.room_id.clone(),
            names: Names::default(),
            events: self.events.share(),
            states: self.states.share(),
            arrays: Arrays::default(),
            reuse: Reuse::default(),
            dense: Default::default(),
            conflicts_met: 0,
            ..*self
        }
    }

    /// Remembers a resolution that was [detached](Self::detach) from this very history.
    pub fn adopt(&mut self, resolution: Resolution) {
        let Resolution { parents, base, changes, mut kept, resolved: its_name } = resolution;
        self.tidy();
        let base = self.snapshot(base);
        let Ok(resolved) = apply(self, base, changes);
        kept.iter_mut().for_each(|kept| kept.rename(its_name, resolved.id()));
        self.reuse.adopt(parents, resolved.id(), kept);
    }
}

impl DetachedState {
    /// The state's events.
    pub fn event_ids(&mut self) -> Vec<EventId> {
        self.history.entries(self.state).map(|(_, event)| self.history.id(event)).collect()
    }

    /// The state's auth chain, which is read off its closure. Ancestors come first.
    pub fn auth_chain(&self) -> Vec<EventId> {
        let (Self { history, state }, mut chain) = (self, Vec::new());
        history.visit_differing_counts([Snapshot::default(), *state], |event, [_, count]| {
            let entry = history.key_at(event).and_then(|key| history.get(*state, key));
            if count > u32::from(entry == Some(event)) {
                chain.push(history.id(event));
            }
        });
        chain
    }
}

impl Detached {
    /// Does the work.
    pub fn resolve(self) -> Resolution {
        let Self { mut history, parents } = self;
        let newest_shared = history.states.newest();
        let resolved = history.resolution_of(&parents);
        let base = history.lineage(resolved.id()).find(|state| *state <= newest_shared);
        let base = history.snapshot(base.unwrap_or_default());
        let mut changes = Vec::new();
        history.visit_differing_entries([base, resolved], |key, [_, new]| changes.push((key, new)));
        let kept = history.reuse.into_kept();
        Resolution { parents, base: base.id(), changes, kept, resolved: resolved.id() }
    }
}
