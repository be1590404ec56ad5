//! Where a room can be had again. It is kept in `server.db`, so that it outlasts the room's own file.

use std::io;

use roomstate_event::{RoomId, ServerName};
use roomstate_store::Database;
use serde::{Deserialize, Serialize};

use crate::{JobError, Records};

const TABLE: &str = "known residents";
const MAX_NAMES: usize = 16;

/// The other servers that have held one room, the newest first.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct KnownResidents {
    /// The join contacts that our operator has chosen.
    pub chosen: Vec<ServerName>,
    /// Some of those that have handed the room over.
    pub answering: Vec<ServerName>,
}

impl KnownResidents {
    /// Reads a room's lists, makes a change to them, and stores them if that has changed anything.
    pub async fn update(
        records: &Records,
        room_id: &RoomId,
        change: impl FnOnce(&mut Self) + Send + 'static,
    ) -> Result<Self, JobError> {
        let key = room_id.clone();
        let update = records.run(move |records| {
            let stored = records.get(TABLE, key.as_bytes())?.unwrap_or_default();
            let mut known: Self = serde_json::from_slice(&stored).unwrap_or_default();
            let before = known.clone();
            change(&mut known);
            if known != before {
                known.store(records, &key)?;
            }
            Ok(known)
        });
        update.await
    }

    pub fn store(&self, records: &mut Database, room_id: &RoomId) -> io::Result<()> {
        records.put(TABLE, room_id.as_bytes(), &serde_json::to_vec(self)?)
    }

    /// Deletes a room's lists. It blocks.
    pub fn forget(records: &Records, room_id: &RoomId) -> Result<(), JobError> {
        records.transact(|records| records.delete(TABLE, room_id.as_bytes()))
    }

    /// Whether another answering server would push one out.
    pub fn is_full(&self) -> bool {
        self.answering.len() >= MAX_NAMES
    }

    pub fn add_chosen(&mut self, name: ServerName) {
        add(&mut self.chosen, name);
    }

    pub fn add_answering(&mut self, name: ServerName) {
        add(&mut self.answering, name);
    }
}

fn add(names: &mut Vec<ServerName>, name: ServerName) {
    if !names.contains(&name) {
        names.insert(0, name);
        names.truncate(MAX_NAMES);
    }
}
