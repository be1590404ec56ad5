//! A real room, as the choice of parents sees it.

use std::collections::HashSet;
use std::sync::Arc;

use roomstate_protocol::parents::{Ancestors, Effect, Graph, Parents, Position};
use roomstate_room::{Restrictions, Room, RoomError, StateId};
use roomstate_store::Database;

/// More forward extremities than this are not resolved only to check a replay.
const MAX_RESOLVED_EXTREMITIES: usize = 64;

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
    /// The candidates that have failed in it, and those of them that the current state has had.
    failed: Vec<Position>,
    upheld: Vec<Position>,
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
            let mut restrictions = self.room.replay(state, candidates, |it| merged.contains(it));
            self.check_failures(candidates, &restrictions)?;
            let last = &mut *self.last_replay;
            self.room.uphold(&mut restrictions, &last.upheld);
            (last.parents, last.candidates) = (parents.to_vec(), candidates.to_vec());
            last.restrictions = Arc::new(restrictions);
        }
        Ok(self.last_replay.restrictions.clone())
    }

    /// A replay is no resolution, and can fail a ban that the merge upholds. So the current state has
    /// the last word: at once if that is cheap, and otherwise as soon as somebody has asked for it.
    fn check_failures(
        &mut self,
        candidates: &[Position],
        replayed: &Restrictions,
    ) -> Result<(), RoomError> {
        let passed = HashSet::<_>::from_iter(replayed.events());
        let failed = Vec::from_iter(candidates.iter().copied().filter(|it| !passed.contains(it)));
        // A candidate that passes can make the resolution uphold one that has failed before.
        if failed == self.last_replay.failed && candidates == self.last_replay.candidates {
            return Ok(());
        }
        self.last_replay.upheld.retain(|it| failed.contains(it));
        self.last_replay.failed = failed;
        let heads = self.room.heads();
        if !self.last_replay.failed.is_empty()
            && heads.len() <= MAX_RESOLVED_EXTREMITIES
            && !self.room.is_large_merge(&heads)?
        {
            let current = self.room.state_after(&heads)?;
            self.uphold_entries_of(current);
        }
        Ok(())
    }

    /// Takes the word of the `current` state on the candidates that have failed. Returns whether that
    /// changes the restrictions.
    pub fn uphold_entries_of(&mut self, current: StateId) -> bool {
        let last = &mut *self.last_replay;
        let mut upheld = last.failed.clone();
        upheld.retain(|&it| self.room.is_entry_of(current, it));
        let is_news = upheld != last.upheld;
        if is_news {
            (last.upheld, last.parents) = (upheld, Vec::new());
        }
        is_news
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
