//! Putting a room into a data folder while no server runs on it.

use std::path::Path;

use anyhow::{Result, ensure};
use roomstate_event::{RoomId, ServerName};
use roomstate_room::{Position, Room};
use roomstate_store::tables::FRESH_IMPORT;
use roomstate_store::{Database, Store, list_event_ids};

use super::{KnownResidents, can_start_room};
use crate::keys;

/// Adds the room that `build` makes in the log that it is given, and pins the keys of its events.
/// Either all of it is added or none.
///
/// Nothing that is written names the server, so the folder can be copied for any number of them.
pub fn preload(
    data: &Path,
    keys: impl Into<keys::ImportedKeys>,
    build: impl FnOnce(Database) -> Result<Room<Database>>,
) -> Result<()> {
    // While this is open, no server can start on the folder.
    let store = Store::open(data, None, |_| ())?;
    store.room_files.add_built(|database| {
        let mut room = build(database)?;
        let create = room.event_at(Position::FIRST)?;
        ensure!(can_start_room(&create), "the rules reject the room's create event");
        store.records.transact(|records| keys::pin_imported(records, keys.into()))?;
        super::redactions::keep_imported_erasures(&mut room)?;
        super::live::door::note_unmet_servers_in(room.log_mut())?;
        room.log_mut().put(FRESH_IMPORT, b"", b"")?;
        list_event_ids(&mut room)?;
        Ok((create, room.into_log()))
    })
}

/// Tells a data folder of other servers that hold a room, as if its server had met them before.
pub fn preload_residents(data: &Path, room_id: &RoomId, names: Vec<ServerName>) -> Result<()> {
    let mut known = KnownResidents::default();
    names.iter().for_each(|name| known.residents.add(name, false));
    Ok(Store::open(data, None, |_| ())?.records.transact(|it| known.store(it, room_id))?)
}
