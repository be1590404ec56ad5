//! Events that would cost about as much as the whole room.
//!
//! Whoever sends an event chooses its parents, and an ancient one makes most of the state a
//! conflict. A room can postpone such events, so that its owner decides when each is worked out.
//! They wait in the log like any other, and get the same answer whenever that is.

use roomstate_event::EventId;
use roomstate_resolve::{Edges, Event};

use crate::{Log, Room, RoomError};

#[derive(Debug, Default)]
pub struct Ancient {
    /// How many entries a parent's state may lack before it is ancient.
    limit: Option<u64>,
    /// The entries of the largest state so far. States hardly ever lose any.
    pub largest: u64,
    /// Whether every event that has waited is postponed, whatever its parents.
    pub postpones_woken: bool,
    /// Waiting events that lack nothing, oldest first.
    pub postponed: Vec<EventId>,
}

impl<L: Log> Room<L> {
    /// From now on, an event is postponed if the state of one of its parents lacks `entries`.
    pub fn postpone_ancient(&mut self, entries: u64) {
        self.dag.ancient.limit = Some(entries);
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

    /// Whether the state after a resolved event is far smaller than the room's.
    pub fn is_ancient(&mut self, id: &EventId) -> Result<bool, RoomError> {
        let event = self.dag.history.find(id).ok_or(RoomError::Unresolved(*id))?;
        let Some(limit) = self.ancient_limit() else { return Ok(false) };
        Ok(self.entries_at(event)?.0 + limit <= self.dag.ancient.largest)
    }

    /// Whether building on these resolved events is costly: their states are far apart in size,
    /// or one is both ancient and no longer in memory. A long fork that goes on is neither.
    pub fn is_costly(&mut self, parents: &[EventId]) -> Result<bool, RoomError> {
        let find = |id: &EventId| self.dag.history.find(id).ok_or(RoomError::Unresolved(*id));
        let prev = parents.iter().map(find).collect::<Result<_, _>>()?;
        self.should_postpone(&Edges { prev, ..Edges::default() })
    }

    pub(crate) fn should_postpone(&mut self, edges: &Edges) -> Result<bool, RoomError> {
        let Some(limit) = self.ancient_limit() else { return Ok(false) };
        let (mut least, mut most) = (u64::MAX, 0);
        for &parent in &edges.prev {
            let (entries, is_live) = self.entries_at(parent)?;
            if !is_live && entries + limit <= self.dag.ancient.largest {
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
