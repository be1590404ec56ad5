//! How much is left of the log that a timeline token was made from.
//!
//! A log that has lost its end may get the same events back in the same order, but other copies of
//! them. So each start or repair of a room begins an epoch, and notes how far the earlier ones now reach.

use std::io;

use roomstate_room::{Position, Room};
use roomstate_store::Database;
use roomstate_store::tables::TIMELINE_EPOCHS;
use serde::{Deserialize, Serialize};

use super::{Context, LiveRoom};

const KEY: &[u8] = b"all";
const MAX_EPOCHS: usize = 256;

pub(super) struct Epochs {
    /// Those in which tokens have been given out, oldest first.
    all: Vec<Epoch>,
    /// The name of the present one.
    pub present: u32,
}

/// The least that any later loading has found.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Epoch {
    name: u32,
    events: usize,
    made_whole: usize,
}

impl Epochs {
    /// A room that was only unloaded goes on in its `earlier` epoch.
    pub fn load(
        room: &mut Room<Database>,
        context: &Context,
        earlier: Option<u32>,
    ) -> io::Result<Self> {
        let json = room.log_mut().get(TIMELINE_EPOCHS, KEY)?;
        let stored: Vec<Epoch> =
            json.and_then(|json| serde_json::from_slice(&json).ok()).unwrap_or_default();
        let mut epochs = Self {
            all: stored.clone(),
            present: earlier.unwrap_or_else(|| rand::random::<u32>().max(1)),
        };
        // Damage may also take a whole copy from the middle of the log.
        let losses = context.losses.outstanding_in(room.room_id());
        if earlier.is_none() && losses.iter().any(|it| it.room_id.is_some()) {
            epochs.all.clear();
        }
        for epoch in epochs.all.iter_mut().filter(|it| Some(it.name) != earlier) {
            epoch.events = epoch.events.min(room.len());
            epoch.made_whole = epoch.made_whole.min(room.made_whole(0).len());
        }
        if epochs.all != stored {
            epochs.store(room)?;
        }
        Ok(epochs)
    }

    fn store(&self, room: &mut Room<Database>) -> io::Result<()> {
        room.log_mut().put(TIMELINE_EPOCHS, KEY, &serde_json::to_vec(&self.all)?)
    }
}

impl LiveRoom {
    /// The present epoch, which is never 0. The first call stores it.
    pub(crate) fn timeline_epoch(&mut self) -> io::Result<u32> {
        let (name, epochs) = (self.epochs.present, &mut self.epochs.all);
        if epochs.last().is_none_or(|it| it.name != name) {
            epochs.drain(..epochs.len().saturating_sub(MAX_EPOCHS - 1));
            epochs.push(Epoch { name, events: usize::MAX, made_whole: usize::MAX });
            self.epochs.store(&mut self.room)?;
        }
        Ok(name)
    }

    /// Whether an epoch's events before `end`, and its first `made_whole` late copies, were never lost.
    pub(crate) fn has_kept(&self, epoch: u32, end: Position, made_whole: usize) -> bool {
        let mut epochs = self.epochs.all.iter().filter(|it| it.name == epoch);
        epochs.any(|it| end.index() <= it.events && made_whole <= it.made_whole)
    }
}
