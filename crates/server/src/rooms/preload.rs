//! Putting a room into a data folder while no server runs on it.

use std::fs::{self, File};
use std::path::Path;

use anyhow::{Result, ensure};
use roomstate_event::Keys;
use roomstate_room::Room;
use roomstate_store::{Database, sync_folder_of};

use super::{can_start_room, store_create};
use crate::folder::{Folder, remove_if_there};
use crate::{format, keys};

/// Adds the room that `build` makes in the log that it is given, and pins the keys of its events.
/// Either all of it is added or none.
///
/// Nothing that is written names the server, so the folder can be copied for any number of them.
pub fn preload(
    data: &Path,
    keys: Keys,
    build: impl FnOnce(Database) -> Result<Room<Database>>,
) -> Result<()> {
    let folder = Folder::create(data)?;
    // While this is open, no server can start on the folder.
    let mut records = Database::open(&folder.server_file())?;
    format::check(&format::stamp(&mut records)?)?;
    let unfinished = data.join("preload.unfinished");
    remove_if_there(&unfinished)?;
    let result = build(Database::open_unsynced(&unfinished)?).and_then(|mut room| {
        let create = room.event_at(0)?;
        let file = folder.room_file(create.room_id());
        ensure!(can_start_room(&create), "the rules reject the room's create event");
        ensure!(
            !file.exists(),
            "{} is there already: post further events to a running server",
            create.room_id()
        );
        keys::pin(&mut records, keys)?;
        records.commit()?;
        store_create(room.log_mut(), &create)?;
        room.into_log().close()?;
        File::open(&unfinished)?.sync_all()?;
        fs::rename(&unfinished, &file)?;
        Ok(sync_folder_of(&file)?)
    });
    remove_if_there(&unfinished)?;
    result
}
