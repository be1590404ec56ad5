//! Replacing a damaged database with what can be saved of it.

use std::path::Path;
use std::{fs, io};

use roomstate_event::Pdu;
use roomstate_room::{Log, Room, RoomError, Salvage};

use crate::commit_count::CommitCount;
use crate::files::{journal_of, remove_database, remove_if_there, sync_folder_of};
use crate::{Database, Folder, is_damage};

/// Moves a damaged database out of the way, and leaves in its place what can still be trusted.
///
/// `complete` gets the damaged database, if that can be opened, and the new one with the intact
/// rows. Until the last rename the damaged file stays where it is, so a crash only repeats the repair.
pub(crate) fn repair(
    folder: &Folder,
    file: &Path,
    complete: impl FnOnce(Option<&mut Database>, Database) -> io::Result<()>,
) -> io::Result<()> {
    let rescued_file = file.with_extension("rescued");
    remove_database(&rescued_file)?;
    let mut rescued = Database::open(&rescued_file)?;
    let mut damaged = match Database::open_damaged(file) {
        Err(error) if is_damage(&error) => None,
        opened => Some(opened?),
    };
    damaged.iter_mut().try_for_each(|damaged| damaged.salvage_rows(&mut rescued))?;
    complete(damaged.as_mut(), rescued)?;
    drop(damaged);
    Database::open(&rescued_file)?.close()?;

    folder.keep_damaged(file)?;
    remove_if_there(&journal_of(file))?;
    fs::rename(&rescued_file, file)?;
    sync_folder_of(file)?;
    // The new file counts from the beginning, which is no further loss.
    CommitCount::open(file)?.write(0)
}

/// Commits all intact events of a room's damaged log to a new one. The records before the damage
/// are copied if they pass `keeps`, and the later events are inserted anew.
pub(crate) fn rescue_events(
    create: &Pdu,
    damaged: &mut Database,
    mut rescued: Database,
    keeps: fn(&[u8]) -> bool,
) -> io::Result<()> {
    let salvage = survey(create, damaged);
    let (first_damaged, mut has_later) = (salvage.first_damaged(), false);
    damaged.salvage_records(|place, record| match place {
        // A failure to write surfaces in the commit.
        Some(place) if place < first_damaged && keeps(record) => {
            drop(rescued.insert(place, record))
        }
        place => has_later |= place >= Some(first_damaged),
    });
    rescued.commit()?;
    // If even the beginning gives no room, that comes to light when the room is loaded.
    let Some(Ok(mut room)) = has_later.then(|| room_in(create, rescued)) else { return Ok(()) };
    rescue_from(first_damaged, damaged, &salvage, &mut room)
}

/// The first pass over a room's damaged log.
pub(crate) fn survey(create: &Pdu, damaged: &mut Database) -> Salvage {
    let mut salvage = Salvage::new(create);
    damaged.salvage_records(|place, record| match place {
        Some(place) => salvage.note(place, record),
        None => salvage.note_damaged(record),
    });
    salvage
}

/// Commits the intact events of a damaged log to a room, from a place on.
pub(crate) fn rescue_from(
    first: u64,
    damaged: &mut Database,
    salvage: &Salvage,
    room: &mut Room<Database>,
) -> io::Result<()> {
    damaged.salvage_records(|place, record| {
        if place >= Some(first) {
            // A failure to write surfaces in the commit.
            let _ = salvage.rescue(room, record);
        }
    });
    room.log_mut().commit()
}

/// The room in a database, which may have none yet.
pub(crate) fn room_in(create: &Pdu, mut database: Database) -> Result<Room<Database>, RoomError> {
    // Salvage can leave a room's header without the create event that should follow it.
    if database.records() == 1 {
        let mut header = 0;
        database.scan(&mut |at, _| {
            header = at;
            Ok(())
        })?;
        database.remove(header)?;
    }
    match database.records() {
        0 => Room::create(create.clone(), database),
        _ => Room::restore(database),
    }
}
