//! Where a room can be had again, and whom it must hear after a loss.
//!
//! The list is in `server.db`, so that it outlasts the room's file and comes with a backup. It is
//! noted outside the folder too, where it outlasts a restore. The later copy counts.

use std::io;

use roomstate_event::{RoomId, ServerName};
use roomstate_protocol::residents::Residents;
use roomstate_store::Database;
use roomstate_store::tables::KNOWN_RESIDENTS;
use serde::{Deserialize, Serialize};

use super::Context;
use crate::{JobError, Records};

const MAX_CHOSEN: usize = 16;

/// The other servers that have held one room.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct KnownResidents {
    /// The join contacts that our operator has chosen, the newest first.
    pub chosen: Vec<ServerName>,
    #[serde(flatten)]
    pub residents: Residents,
}

impl KnownResidents {
    /// Reads a room's lists, makes a change to them, and stores them if that has changed anything.
    pub async fn update(
        records: &Records,
        room_id: &RoomId,
        change: impl FnOnce(&mut Self) + Send + 'static,
    ) -> Result<Self, JobError> {
        let key = room_id.clone();
        records.run(move |records| Self::update_in(records, &key, change)).await
    }

    fn update_in(
        records: &mut Database,
        room_id: &RoomId,
        change: impl FnOnce(&mut Self),
    ) -> io::Result<Self> {
        let stored = records.get(KNOWN_RESIDENTS, room_id.as_bytes())?.unwrap_or_default();
        let mut known: Self = serde_json::from_slice(&stored).unwrap_or_default();
        let before = known.clone();
        change(&mut known);
        if known != before {
            known.store(records, room_id)?;
        }
        Ok(known)
    }

    pub fn store(&self, records: &mut Database, room_id: &RoomId) -> io::Result<()> {
        records.put(KNOWN_RESIDENTS, room_id.as_bytes(), &serde_json::to_vec(self)?)
    }

    pub fn add_chosen(&mut self, name: ServerName) {
        if !self.chosen.contains(&name) {
            self.chosen.insert(0, name);
            self.chosen.truncate(MAX_CHOSEN);
        }
    }
}

/// The servers that the folder or its notes know as a room's residents. It blocks.
pub(super) fn read(context: &Context, room_id: &RoomId) -> Result<Residents, JobError> {
    let stored = context.records.transact(|it| KnownResidents::update_in(it, room_id, |_| ()))?;
    let note = context.folder.residents_note(room_id).unwrap_or_default();
    let noted: Residents = serde_json::from_slice(&note).unwrap_or_default();
    let mut latest = std::cmp::max_by_key(&noted, &stored.residents, |it| it.version).clone();
    // Earlier releases kept only a changing sample.
    if !latest.is_known() && !latest.names.is_empty() {
        (latest.version, latest.is_cut) = (1, true);
    }
    // The next loss may take the other copy.
    if latest != noted || latest != stored.residents {
        write(context, room_id, &latest)?;
    }
    Ok(latest)
}

/// Writes the notes that are missing, as in a new place. An idle room may never be loaded for that. It blocks.
pub(super) fn note_all(context: &Context) -> Result<(), JobError> {
    let mut rooms = Vec::new();
    let list = |id: &[u8], _: &[u8]| rooms.push(RoomId::from(&*String::from_utf8_lossy(id)));
    context.records.transact(|it| it.each(KNOWN_RESIDENTS, list))?;
    rooms.retain(|it| context.folder.residents_note(it).is_none());
    rooms.iter().try_for_each(|it| read(context, it).map(drop))
}

/// Stores both copies of a room's residents. It blocks.
pub(super) fn write(
    context: &Context,
    room_id: &RoomId,
    residents: &Residents,
) -> Result<(), JobError> {
    // A deletion ends the list, so its own count of changes begins anew. The folder's goes on.
    let commits = context.records.transact(|it| it.commit().map(|()| it.commits()))?;
    let version = if residents.is_known() { residents.version.max(commits) } else { 0 };
    let residents = &Residents { version, ..residents.clone() };
    let note = serde_json::to_vec(residents).map_err(JobError::internal)?;
    if let Err(error) = context.folder.set_residents_note(room_id, &note) {
        context.stop.fail(format!("the note of the residents of {room_id}: {error}"));
        return Err(JobError::unavailable("the server is stopping"));
    }
    let store = |known: &mut KnownResidents| known.residents = residents.clone();
    context.records.transact(|it| KnownResidents::update_in(it, room_id, store)).map(drop)
}
