//! What is known of a room while it is unloaded.
//!
//! It is also kept in `server.db`, so that a start need not open the room. A stored note counts only
//! while the room's file is as it was then, so nothing has to be withdrawn before the room is written to.

use std::collections::HashMap;

use roomstate_event::{RoomId, ServerName};
use roomstate_protocol::hearing::Facts;
use roomstate_protocol::sync::idle_rooms::IdleRoom;
use roomstate_store::FileStamp;
use roomstate_store::tables::IDLE_ROOMS;
use serde::{Deserialize, Serialize};

use super::Context;
use crate::JobError;

/// A room with more key documents than this is loaded at each start.
const MAX_BYTES: usize = 128 << 10;

/// A note, and the room's key documents, which are needed before any job.
pub(super) type Stored = (IdleNote, Vec<String>);

/// A room that had nothing left to do when it was unloaded.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct IdleNote {
    /// As in its [`Summary`](super::Summary).
    pub resolved: usize,
    /// Likewise.
    pub made_whole: usize,
    /// The serial number of the newest outstanding loss that it had recovered from, or 0.
    #[serde(skip)]
    pub recovered: u64,
    pub sync: IdleRoom,
}

/// A stored note.
#[derive(Serialize, Deserialize)]
struct Row<Note> {
    stamp: FileStamp,
    /// Those of the settings, which the facts depend on.
    witnesses: Vec<ServerName>,
    facts: Facts,
    note: Note,
    keys: Vec<String>,
}

impl IdleNote {
    /// The notes that still hold. What their rooms' states say goes to the hearings. It blocks.
    pub(super) fn read_all(context: &Context) -> Result<HashMap<RoomId, Stored>, JobError> {
        let mut notes = HashMap::new();
        let read = |room_id: &[u8], json: &[u8]| {
            let room_id = RoomId::from(&*String::from_utf8_lossy(room_id));
            if let Ok(Row::<Self> { stamp, witnesses, facts, note, keys }) =
                serde_json::from_slice(json)
                && witnesses == context.settings.witnesses.servers
                && context.settings.replica_names().is_empty()
                && FileStamp::of(&context.folder.room_file(&room_id)) == Some(stamp)
            {
                context.hearings.update(&room_id, facts, note.resolved);
                notes.insert(room_id, (note, keys));
            }
        };
        context.records.transact(|records| records.each(IDLE_ROOMS, read))?;
        Ok(notes)
    }

    /// Stores the note of a room whose file has just been closed. That is durable with the next
    /// transaction. A replica stores none: it has to hear the others in every room at each start.
    pub(super) fn store(&self, context: &Context, room_id: &RoomId, keys: Vec<String>) {
        if self.sync.heads_for_replicas.is_none()
            && let Some(stamp) = FileStamp::of(&context.folder.room_file(room_id))
            && let facts = context.hearings.with(room_id, |it| it.facts.clone())
            && let witnesses = context.settings.witnesses.servers.clone()
            && let Ok(json) = serde_json::to_vec(&Row { stamp, witnesses, facts, note: self, keys })
            && json.len() <= MAX_BYTES
        {
            context.records.put_soon(IDLE_ROOMS, room_id.as_bytes(), &json);
        }
    }

    /// Deletes a room's row. It blocks.
    pub(super) fn forget(context: &Context, room_id: &RoomId) -> Result<(), JobError> {
        context.records.transact(|records| records.delete(IDLE_ROOMS, room_id.as_bytes()))
    }
}
