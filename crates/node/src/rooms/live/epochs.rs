//! How much is left of the log that a timeline token was made from.
//!
//! A log that has lost its end may get the same events back in the same order, but other copies of
//! them. So each loading of a room begins an epoch, and notes how far the earlier ones now reach.

use std::io;

use roomstate_room::{Position, Room};
use roomstate_store::Database;
use serde::{Deserialize, Serialize};

use super::{Context, LiveRoom};

const TABLE: &str = "timeline epochs";
const KEY: &[u8] = b"all";
const MAX_EPOCHS: usize = 256;

/// The epochs in which tokens have been given out, oldest first.
pub(super) struct Epochs(Vec<Epoch>);

/// The least that any later loading has found.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Epoch {
    name: u32,
    events: usize,
    made_whole: usize,
}

impl Epochs {
    pub fn load(room: &mut Room<Database>, context: &Context) -> io::Result<Self> {
        let json = room.log_mut().get(TABLE, KEY)?;
        let stored: Vec<Epoch> =
            json.and_then(|json| serde_json::from_slice(&json).ok()).unwrap_or_default();
        let mut epochs = Self(stored.clone());
        // Damage may also take a whole copy from the middle of the log.
        if context.losses.outstanding_in(room.room_id()).iter().any(|it| it.room_id.is_some()) {
            epochs.0.clear();
        }
        for epoch in &mut epochs.0 {
            epoch.events = epoch.events.min(room.len());
            epoch.made_whole = epoch.made_whole.min(room.made_whole(0).len());
        }
        if epochs.0 != stored {
            epochs.store(room)?;
        }
        Ok(epochs)
    }

    fn store(&self, room: &mut Room<Database>) -> io::Result<()> {
        room.log_mut().put(TABLE, KEY, &serde_json::to_vec(&self.0)?)
    }
}

impl LiveRoom {
    /// The present epoch, which is never 0. The first call stores it.
    pub(crate) fn timeline_epoch(&mut self) -> io::Result<u32> {
        let (name, epochs) = ((self.incarnation as u32).max(1), &mut self.epochs.0);
        if epochs.last().is_none_or(|it| it.name != name) {
            epochs.drain(..epochs.len().saturating_sub(MAX_EPOCHS - 1));
            epochs.push(Epoch { name, events: usize::MAX, made_whole: usize::MAX });
            self.epochs.store(&mut self.room)?;
        }
        Ok(name)
    }

    /// Whether an epoch's events before `end`, and its first `made_whole` late copies, were never lost.
    pub(crate) fn has_kept(&self, epoch: u32, end: Position, made_whole: usize) -> bool {
        let mut epochs = self.epochs.0.iter().filter(|it| it.name == epoch);
        epochs.any(|it| end.index() <= it.events && made_whole <= it.made_whole)
    }
}
