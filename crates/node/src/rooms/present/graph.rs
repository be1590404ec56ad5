//! A real room, as the choice of parents sees it.

use std::collections::HashSet;
use std::sync::Arc;

use roomstate_event::EventId;
use roomstate_federation::now;
use roomstate_protocol::Time;
use roomstate_protocol::parents::{Ancestors, Effect, Graph, Parents, Position};
use roomstate_room::{Restrictions, Room, RoomError, StateId};
use roomstate_store::Database;

/// A merge of more forward extremities than this is never taken to be cheap.
const MAX_CHEAP_EXTREMITIES: usize = 64;
/// Resolving all forward extremities to check a replay takes one part in so many of the time.
const CHECKING_DIVISOR: u32 = 10;

pub(super) struct RoomGraph<'a> {
    pub room: &'a mut Room<Database>,
    pub last_replay: &'a mut LastReplay,
    /// Whether many events are arriving, so that the forward extremities change all the time.
    pub is_catching_up: bool,
}

/// The parents and the candidates of the last replay, and its outcome.
#[derive(Default)]
pub(super) struct LastReplay {
    parents: Vec<Position>,
    candidates: Vec<Position>,
    replayed: Restrictions,
    /// What the current state has made of that.
    correction: Correction,
    restrictions: Arc<Restrictions>,
    /// The room's end when the current state was last asked, and when it may next be.
    checked: (Position, Time),
    /// Whether that is due, and is left to another thread.
    pub wants_current_state: bool,
}

/// Where the resolution of all forward extremities disagrees with a replay.
#[derive(Clone, Default, PartialEq)]
struct Correction {
    /// The candidates that have failed, and are entries of the current state.
    upheld: Vec<Position>,
    /// Those that have passed, although the current state keeps the entry that they would replace.
    undone: Vec<Position>,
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
        let is_new = self.last_replay.candidates != candidates;
        if is_new || self.last_replay.parents != parents {
            let state = self.state_after(parents)?;
            let last = &mut *self.last_replay;
            last.replayed = self.room.replay(state, candidates, |it| merged.contains(it));
            (last.parents, last.candidates) = (parents.to_vec(), candidates.to_vec());
            let Correction { mut upheld, mut undone } = last.correction.clone();
            upheld.retain(|it| candidates.binary_search(it).is_ok());
            // A new candidate can give an earlier one its effect back.
            undone.retain(|_| !is_new);
            self.apply(Correction { upheld, undone });
        }
        let began = now().time;
        if self.is_check_due(is_new)? {
            self.check_against((&self.room.heads(), self.room.end()), began)?;
        } else if self.is_catching_up && !self.last_replay.correction.undone.is_empty() {
            self.apply(Correction { undone: Vec::new(), ..self.last_replay.correction.clone() });
            self.last_replay.checked.0 = Position::FIRST;
        }
        Ok(self.last_replay.restrictions.clone())
    }

    /// A ban that fails in the replay is checked at once if that is cheap, and all else in good time.
    fn is_check_due(&mut self, has_new_candidates: bool) -> Result<bool, RoomError> {
        let LastReplay { candidates, replayed, checked: (end, next), .. } = &*self.last_replay;
        let has_news = has_new_candidates || *end != self.room.end();
        let is_urgent = has_new_candidates && replayed.events().len() < candidates.len();
        let is_due = has_news && !self.is_catching_up && now().time >= *next;
        if is_due && !self.last_replay.wants_current_state {
            if !self.room.is_slow_to_merge(&self.room.heads())? {
                return Ok(true);
            }
            self.last_replay.wants_current_state = true;
        }
        let heads = if is_urgent { self.room.heads() } else { return Ok(false) };
        Ok(heads.len() <= MAX_CHEAP_EXTREMITIES && !self.room.is_large_merge(&heads)?)
    }

    /// A replay is no resolution, so the state of all forward extremities has the last word (rule 17).
    /// These were the `heads` when the room ended at `end`, and the work on them `began`.
    pub fn check_against(
        &mut self,
        (heads, end): (&[EventId], Position),
        began: Time,
    ) -> Result<(), RoomError> {
        if end < self.last_replay.checked.0 {
            return Ok(());
        }
        let parents = self.last_replay.parents.clone();
        let states = [self.state_after(&parents)?, self.room.state_after(heads)?];
        let (room, last) = (&mut *self.room, &mut *self.last_replay);
        let passed = HashSet::<_>::from_iter(last.replayed.events());
        let (mut undone, mut upheld): (Vec<_>, Vec<_>) =
            last.candidates.iter().partition(|it| passed.contains(it));
        upheld.retain(|&it| room.is_entry_of(states[1], it));
        // A later candidate can give an earlier one its effect back.
        let has_all = last.candidates.iter().all(|&it| it < end);
        undone.retain(|&it| has_all && room.agree_on_key_of(states, it));
        last.checked = (end, began + CHECKING_DIVISOR * now().since(began));
        let correction = Correction { upheld, undone };
        if correction != last.correction {
            self.apply(correction);
        }
        Ok(())
    }

    fn apply(&mut self, correction: Correction) {
        let (last, Correction { upheld, undone }) = (&mut *self.last_replay, &correction);
        last.restrictions = Arc::new(self.room.corrected(&last.replayed, upheld, undone));
        last.correction = correction;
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
        // Nothing may be built on an outlier, and it has had its effect in an assumed state.
        if self.room.is_outlier_at(event) { Effect::Rejected } else { self.room.effect_at(event) }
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
