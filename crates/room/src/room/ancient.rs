//! Events that would cost about as much as the whole room.
//!
//! Whoever sends an event chooses its parents, and an ancient one makes most of the state a
//! conflict. A room can postpone such events, so that its owner decides when each is worked out.
//! They wait in the log like any other, and get the same answer whenever that is.

use std::collections::VecDeque;

use roomstate_event::{EventId, Pdu};
use roomstate_resolve::{DetachedMerge, Edges, Event, FinishedMerge, StateId};

use crate::{Inserted, Log, Room, RoomError};

/// A merge is large if it compares more entries and counts than this. It then takes about 20 ms.
const LARGE_MERGE: usize = 16_384;
/// A merge that compares more than this is worth another thread.
const SLOW_MERGE: usize = 50_000;

#[derive(Debug, Default)]
pub struct Ancient {
    /// How many entries a parent's state may lack before it is ancient.
    limit: Option<u64>,
    /// The entries of the largest state so far, which may be on a fork that the resolution discards.
    pub largest: u64,
    /// The entries of the state that the room's owner builds on, once it has named one.
    present: Option<u64>,
    /// Whether every event that has waited is postponed, whatever its parents.
    pub postpones_woken: bool,
    /// Waiting events that lack nothing, oldest first.
    pub postponed: Vec<EventId>,
    /// Those that the room's owner has yet to be told of.
    unseen: VecDeque<EventId>,
}

impl Ancient {
    pub fn postpone(&mut self, id: EventId) {
        self.postponed.push(id);
        self.unseen.push_back(id);
    }
}

impl<L: Log> Room<L> {
    /// From now on, an event is postponed if the state of one of its parents lacks `entries`.
    pub fn postpone_ancient(&mut self, entries: u64) {
        self.dag.ancient.limit = Some(entries);
    }

    /// Names the state that new events build on, so that no state near it counts as ancient.
    pub fn set_present(&mut self, state: StateId) {
        let entries = self.entries(state);
        self.dag.ancient.present = Some(entries);
        self.dag.history.set_present(entries);
    }

    /// While this is on, an event whose last ancestor arrives is postponed too. One insertion then
    /// resolves one event, however many others were stacked up behind it.
    pub fn postpone_woken(&mut self, on: bool) {
        self.dag.ancient.postpones_woken = on;
    }

    /// The events that wait only for [`resume`](Self::resume), oldest first.
    pub fn postponed(&self) -> &[EventId] {
        &self.dag.ancient.postponed
    }

    /// Names each postponed event once, oldest first.
    pub fn next_postponed(&mut self) -> Option<EventId> {
        let super::Dag { ancient, waiting, .. } = &mut self.dag;
        std::iter::from_fn(|| ancient.unseen.pop_front())
            .find(|id| waiting.blocker_of(id) == Some(*id))
    }

    /// Resolves a postponed event, and all that then can be. Any other event is left as it is.
    pub fn resume(&mut self, id: &EventId) -> Result<(), RoomError> {
        let index = self.postponed().iter().position(|postponed| postponed == id);
        let (Some(index), Some(place)) = (index, self.dag.waiting.place(id)) else { return Ok(()) };
        self.dag.ancient.postponed.remove(index);
        let pdu = self.read_waiting(place)?;
        let edges = self.dag.history.find_edges(&pdu).map_err(RoomError::Unresolved)?;
        self.resolve(&pdu, &edges)?;
        self.log.remove(place)?;
        self.wake(*id)
    }

    /// Whether building on these resolved events is costly: their states are far apart in size,
    /// or one is both ancient and no longer in memory. A long fork that goes on is neither.
    pub fn is_costly(&mut self, parents: &[EventId]) -> Result<bool, RoomError> {
        let prev = self.all_resolved(parents)?.into();
        self.should_postpone(&Edges { prev, ..Edges::default() })
    }

    /// How many entries from the present the farthest of these events is, among those that have
    /// resolved. It is 0 if that is less than makes a merge large.
    pub fn distance_from_present(&mut self, parents: &[EventId]) -> Result<u64, RoomError> {
        let (Ancient { largest, present, .. }, least) = (&self.dag.ancient, self.least_distance());
        let (largest, present) = (*largest, *present);
        if largest < least {
            return Ok(0);
        }
        let mut farthest = 0;
        for id in parents {
            let Some(parent) = self.dag.history.find(id) else { continue };
            let (entries, _) = self.entries_at(parent)?;
            let distances = [largest, present.unwrap_or(largest)].map(|it| it.abs_diff(entries));
            farthest = farthest.max(distances[0].min(distances[1]));
        }
        Ok(if farthest < least { 0 } else { farthest })
    }

    /// The least distance that makes a merge large.
    fn least_distance(&self) -> u64 {
        self.dag.ancient.limit.unwrap_or(u64::MAX).min(LARGE_MERGE as u64 / 2)
    }

    /// How many state events have been accepted. No two states differ in more.
    pub fn state_events(&self) -> u64 {
        self.dag.history.state_events() as u64
    }

    /// Whether merging these resolved events takes long. It no longer does once the result is at hand.
    pub fn is_large_merge(&mut self, parents: &[EventId]) -> Result<bool, RoomError> {
        let prev = self.all_resolved(parents)?.into();
        self.is_large(&Edges { prev, ..Edges::default() })
    }

    /// Whether merging these resolved events is worth [detaching](Self::detach_merge).
    pub fn is_slow_to_merge(&mut self, heads: &[EventId]) -> Result<bool, RoomError> {
        self.is_merge_above(heads, SLOW_MERGE)
    }

    /// Lets another thread resolve the states after these events, while the room goes on.
    pub fn detach_merge(&mut self, heads: &[EventId]) -> Result<DetachedMerge, RoomError> {
        let events = self.all_resolved(heads)?;
        Ok(self.dag.history.detach_merge(&events))
    }

    /// Takes in the result, so that [`Self::state_after`] finds it. The room must not have been
    /// restored since the merge was detached.
    pub fn adopt_merge(&mut self, merge: FinishedMerge) {
        self.dag.history.tidy();
        self.dag.history.adopt_merge(merge);
    }

    /// Whether merging these resolved events is large for a server that has seen no merge like it.
    pub fn is_large_from_scratch(&mut self, parents: &[EventId]) -> Result<bool, RoomError> {
        let prev = self.all_resolved(parents)?;
        Ok(self.dag.history.is_large_from_scratch(&prev, LARGE_MERGE))
    }

    /// Whether the state after these resolved events is at hand, with nothing left to merge.
    pub fn has_resolved(&self, parents: &[EventId]) -> Result<bool, RoomError> {
        Ok(self.dag.history.has_resolved(&self.all_resolved(parents)?))
    }

    /// Whether the event waits, directly or through other waiting events, for one that is postponed.
    /// Nobody needs to send anything for it until that one has had its turn.
    pub fn is_held_up(&self, id: &EventId) -> bool {
        self.dag.waiting.is_held_up(id)
    }

    /// The postponed event that a [held-up](Self::is_held_up) one waits for now, which may be itself.
    pub fn blocker_of(&self, id: &EventId) -> Option<EventId> {
        self.dag.waiting.blocker_of(id)
    }

    /// Like [`insert`](Self::insert), but even an event that lacks nothing is left to
    /// [`resume`](Self::resume).
    pub fn insert_postponed(&mut self, pdu: &Pdu) -> Result<Inserted, RoomError> {
        self.insert_or_postpone(pdu, true)
    }

    pub(crate) fn should_postpone_woken(&mut self, edges: &Edges) -> Result<bool, RoomError> {
        Ok(self.dag.ancient.postpones_woken
            || self.should_postpone(edges)?
            || self.is_large(edges)?)
    }

    fn is_large(&mut self, edges: &Edges) -> Result<bool, RoomError> {
        if self.dag.ancient.limit.is_none() || self.dag.history.has_resolved(&edges.prev) {
            return Ok(false);
        }
        // Measuring an ancient state means recalling it, which is better done beside the room too.
        Ok(self.should_postpone(edges)?
            || 2 * self.len() > LARGE_MERGE
                && self.dag.history.is_large_merge(&edges.prev, LARGE_MERGE))
    }

    pub(crate) fn should_postpone(&mut self, edges: &Edges) -> Result<bool, RoomError> {
        let Some(limit) = self.ancient_limit() else { return Ok(false) };
        let (mut least, mut most) = (u64::MAX, 0);
        for &parent in &edges.prev {
            let (entries, is_live) = self.entries_at(parent)?;
            let Ancient { largest, present, .. } = self.dag.ancient;
            let is_far = |size: u64| entries.abs_diff(size) >= limit;
            // The present may have been named before a long backlog.
            if !is_live && is_far(largest) && present.is_none_or(is_far) {
                return Ok(true);
            }
            (least, most) = (least.min(entries), most.max(entries));
        }
        Ok(most.saturating_sub(least) >= limit)
    }

    fn ancient_limit(&self) -> Option<u64> {
        self.dag.ancient.limit.filter(|limit| *limit <= self.dag.ancient.largest)
    }

    /// About how many entries the state after an event has, and whether it is in memory.
    fn entries_at(&mut self, event: Event) -> Result<(u64, bool), RoomError> {
        match self.dag.history.live_entries(self.dag.history.after(event)) {
            Some(entries) => Ok((entries, true)),
            None => Ok((self.read_entry(event)?.roots.entries, false)),
        }
    }
}
