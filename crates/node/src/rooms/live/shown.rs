//! What a room's current state has shown, so that a stand-in for it never goes back.

use roomstate_event::EventId;
use roomstate_room::{Position, Room};
use roomstate_store::Database;

use super::LiveRoom;
use crate::JobError;

/// Events from which all that the current state has shown can be reached.
pub(super) struct Shown {
    heads: Vec<Position>,
    /// The room's length at the latest answer that had all forward extremities.
    moment: usize,
}

impl Shown {
    /// Nothing of this is stored, so anything that a room has just read may have been shown.
    pub fn after_load(room: &Room<Database>) -> Self {
        Self { heads: room.head_positions().collect(), moment: room.len() }
    }
}

impl LiveRoom {
    /// Notes an answer about the present, with the forward extremities of the first `moment` events.
    pub fn note_shown(&mut self, extremities: &[EventId], moment: usize) {
        if moment > self.shown.moment {
            let mut heads = self.positions(extremities);
            heads.extend(self.shown.heads.iter().filter(|it| it.index() >= moment));
            self.shown = Shown { heads, moment };
        }
    }

    /// The heads that stand in while all forward extremities are slow to resolve: the chosen parents,
    /// and whatever they lack of the restrictions in force and of earlier answers.
    pub fn stand_in_heads(&mut self) -> Result<Vec<EventId>, JobError> {
        let (mut heads, restrictions) = (self.present().parents()?, self.present().restrictions()?);
        heads.extend(restrictions);
        for id in Vec::from_iter(self.shown.heads.iter().map(|&it| self.id_at(it))) {
            heads.extend((!self.present().has_merged(&id)?).then_some(id));
        }
        heads.sort_unstable();
        heads.dedup();
        self.shown.heads = self.positions(&heads);
        Ok(heads)
    }
}
