//! Where states have to be assumed, and the waiting events that are then left behind.

use std::collections::BTreeSet;

use hashbrown::{HashMap, HashSet};
use roomstate_event::{EventId, Pdu};

use crate::assumed::Ascent;
use crate::assumed::ascent::Step;
use crate::{Log, Room, RoomError};

/// A cut has at most this many events, unless the room has more forward extremities.
const MAX_CUT_WITH_SIBLINGS: usize = 8;

impl<L: Log> Room<L> {
    /// The events right after the gaps in the past of a waiting event, in order. Where history forks,
    /// one gap may have several.
    pub fn events_after_gaps(&mut self, id: EventId) -> Result<Vec<EventId>, RoomError> {
        let (mut seen, mut found) = (HashSet::new(), Vec::new());
        let mut pending = Vec::from_iter(Some(id).filter(|id| self.is_waiting(id)));
        while let Some(id) = pending.pop() {
            let event = self.event(&id)?.ok_or(RoomError::Unresolved(id))?;
            match self.waiting_parents(&event, &[]) {
                Some(parents) => pending.extend(parents.into_iter().filter(|it| seen.insert(*it))),
                None => found.extend((!self.is_held_up(&id)).then_some(id)),
            }
        }
        found.sort_unstable();
        Ok(found)
    }

    /// The walk up to `tips` from the oldest of the waiting events that lead to them by `prev_events`.
    pub fn ascent(&mut self, tips: &[Pdu]) -> Result<Ascent, RoomError> {
        // Depths order the branches. They can lie, so each is raised above those of the parents.
        let (mut depths, mut steps) = (HashMap::<EventId, u64>::new(), Vec::new());
        let mut pending = Vec::from_iter(tips.iter().map(|it| (it.id(), None::<(u64, Step)>)));
        while let Some((id, entered)) = pending.pop() {
            if let Some((depth, step)) = entered {
                let above = step.stateless.iter().filter_map(|it| depths.get(it));
                let depth = above.map(|it| it.saturating_add(1)).fold(depth, u64::max);
                depths.insert(id, depth);
                steps.push((depth, step));
            } else if !depths.contains_key(&id) {
                let (held, tip) = (self.event(&id)?, tips.iter().find(|it| it.id() == id));
                let event = held.as_ref().or(tip).ok_or(RoomError::Unresolved(id))?;
                let mut stateless = event.prev_events().to_vec();
                stateless.retain(|it| !self.has_state(it));
                let waiting = stateless.iter().filter(|it| self.is_waiting(it));
                let waiting = Vec::from_iter(waiting.map(|it| (*it, None)));
                // A tip that the room would not take gets no state from its parents.
                stateless.extend(held.is_none().then_some(id));
                let step = Step { end: event.into(), stateless, is_held_up: self.is_held_up(&id) };
                pending.push((id, Some((event.depth(), step))));
                pending.extend(waiting);
            }
        }
        steps.sort_by_key(|it| it.0);
        Ok(Ascent::new(steps.into_iter().map(|it| it.1).collect()))
    }

    /// Few events that lie between `tips` and all gaps, oldest first. The walk goes down by depth, and
    /// keeps the smallest such set that it meets, the last among equals. It stays above the events in
    /// `avoided`. A few siblings right after a gap count as one, since they have the same state before them.
    pub fn narrowest_cut(
        &mut self,
        tips: &[Pdu],
        avoided: &[EventId],
    ) -> Result<Vec<EventId>, RoomError> {
        let mut open = BTreeSet::from_iter(tips.iter().map(|it| (it.depth(), it.id())));
        let mut seen = HashSet::<_>::from_iter(tips.iter().map(Pdu::id));
        let (mut best, mut after_gaps) = (open.clone(), BTreeSet::new());
        let (mut best_width, mut families) = (open.len(), HashSet::new());
        let most = open.len().max(MAX_CUT_WITH_SIBLINGS);
        while let Some((depth, id)) = open.pop_last().filter(|_| families.len() <= best_width) {
            if after_gaps.len() > most {
                break;
            }
            let event = self.event(&id)?;
            match event.as_ref().and_then(|event| self.waiting_parents(event, avoided)) {
                None => {
                    let parents = event.map(|it| BTreeSet::from_iter(it.prev_events().to_vec()));
                    families.insert(parents.ok_or(id));
                    after_gaps.insert((depth, id));
                }
                Some(parents) => {
                    for parent in parents.into_iter().filter(|it| seen.insert(*it)) {
                        open.extend(self.event(&parent)?.map(|it| (it.depth(), parent)));
                    }
                }
            }
            let width = open.len() + families.len();
            if width <= best_width && open.len() + after_gaps.len() <= most {
                (best, best_width) = (&open | &after_gaps, width);
            }
        }
        Ok(best.into_iter().map(|(_, id)| id).filter(|id| !self.is_held_up(id)).collect())
    }

    /// Stops counting these events as waiting, because the room has gone on without them. They are
    /// kept, and still resolve if their ancestors come. A restore forgets this.
    pub fn skip(&mut self, ids: impl IntoIterator<Item = EventId>) {
        for id in ids {
            if self.is_waiting(&id) && !self.is_held_up(&id) {
                self.dag.waiting.skipped.insert(id);
            }
        }
    }

    /// The waiting events that have been [skipped](Self::skip).
    pub fn skipped(&self) -> &BTreeSet<EventId> {
        &self.dag.waiting.skipped
    }

    /// The waiting events that these cite, directly or through other waiting events and outliers.
    pub fn waiting_ancestors(&mut self, ids: &[EventId]) -> Result<Vec<EventId>, RoomError> {
        let (mut pending, mut seen) = (ids.to_vec(), HashSet::new());
        while let Some(id) = pending.pop().filter(|_| self.waiting_len() > 0) {
            let Some(event) = self.event(&id)? else { continue };
            let cited = event.prev_events().iter().chain(event.auth_events());
            let cited = cited.filter(|id| self.is_waiting(id) || self.is_outlier(id));
            pending.extend(cited.filter(|id| seen.insert(**id)));
        }
        Ok(seen.into_iter().filter(|id| self.is_waiting(id)).collect())
    }

    /// Whether an event has a state, be it resolved or assumed.
    pub fn has_state(&self, id: &EventId) -> bool {
        self.position(id).is_some_and(|it| !self.is_outlier_at(it))
    }

    /// The `prev_events` that a waiting event waits for. `None` if it lies right after a gap: one of
    /// them does not wait here, or it is one of its `auth_events` that it lacks.
    fn waiting_parents(&self, event: &Pdu, avoided: &[EventId]) -> Option<Vec<EventId>> {
        let parents = event.prev_events().iter().copied().filter(|id| !self.has_state(id));
        let parents = Vec::from_iter(parents);
        let all_wait = parents.iter().all(|id| self.is_waiting(id) && !avoided.contains(id));
        (all_wait && !parents.is_empty()).then_some(parents)
    }
}
