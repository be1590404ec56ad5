//! A real room, as the choice of parents sees it.

use std::sync::Arc;

use roomstate_protocol::parents::{Ancestors, Effect, Graph, Parents, Position};
use roomstate_room::{Restrictions, Room, RoomError, StateId};
use roomstate_store::Database;

pub(super) struct RoomGraph<'a> {
    pub room: &'a mut Room<Database>,
    pub last_replay: &'a mut LastReplay,
}

/// The parents and the candidates of the last replay, and its outcome.
#[derive(Default)]
pub(super) struct LastReplay {
    parents: Vec<Position>,
    candidates: Vec<Position>,
    restrictions: Arc<Restrictions>,
}

impl RoomGraph<'_> {
    pub fn state_after(&mut self, events: &[Position]) -> Result<StateId, RoomError> {
        let ids: Vec<_> = events.iter().map(|&event| self.room.id_at(event)).collect();
        self.room.state_after(&ids)
    }

    /// The restrictions over the last choice.
    pub fn restrictions_of(&mut self, parents: &Parents) -> Result<Arc<Restrictions>, RoomError> {
        self.restrictions(parents.chosen(), parents.merged(), parents.unmerged_restricting())
    }

    fn restrictions(
        &mut self,
        parents: &[Position],
        merged: &Ancestors,
        candidates: &[Position],
    ) -> Result<Arc<Restrictions>, RoomError> {
        if candidates.is_empty() {
            return Ok(Arc::default());
        }
        if self.last_replay.parents != parents || self.last_replay.candidates != candidates {
            let state = self.state_after(parents)?;
            let restrictions = self.room.replay(state, candidates, |event| merged.contains(event));
            *self.last_replay = LastReplay {
                parents: parents.to_vec(),
                candidates: candidates.to_vec(),
                restrictions: Arc::new(restrictions),
            };
        }
        Ok(self.last_replay.restrictions.clone())
    }
}

impl Graph for RoomGraph<'_> {
    fn end(&self) -> Position {
        self.room.end()
    }

    fn forward_extremities(&self) -> Vec<Position> {
        self.room.head_positions().collect()
    }

    fn prev_events(&self, event: Position) -> impl Iterator<Item = Position> {
        self.room.prev_events_at(event)
    }

    fn effect(&self, event: Position) -> Effect {
        self.room.effect_at(event)
    }

    fn sender(&self, event: Position) -> &str {
        self.room.sender_at(event)
    }

    fn timestamp(&self, event: Position) -> i64 {
        self.room.timestamp_at(event)
    }

    fn is_ancient(&mut self, event: Position, present: Position) -> bool {
        self.room.are_far_apart([event, present]).unwrap_or(false)
    }

    fn replay(
        &mut self,
        parents: &[Position],
        merged: &Ancestors,
        candidates: &[Position],
    ) -> Vec<Position> {
        // The state after resolved events is always there.
        let restrictions = self.restrictions(parents, merged, candidates).unwrap_or_default();
        restrictions.events().to_vec()
    }
}
