//! Replacing a damaged database with what can be saved of it.

use std::path::Path;
use std::{fs, io};

use roomstate_event::Pdu;
use roomstate_room::{Log, Room, RoomError, Salvage, is_derived};

use crate::checksum::damage;
use crate::commit_count::CommitCount;
use crate::files::{journal_of, remove_database, remove_if_there, sync_folder_of};
use crate::journal::Journal;
use crate::tables::{STORED_IDS, TALLY, TRANSACTION_EVENTS};
use crate::{Cause, Database, Folder, Remains, copied, event_ids, transactions};

/// The extensions of a database's replacement while it is being written, and once it is complete.
pub(crate) const REPLACEMENTS: [&str; 2] = ["rescued", "repaired"];

#[derive(Debug, thiserror::Error)]
#[error("it {0}")]
struct CommitsMissing(String);

/// Opens and checks a database of the data folder. It counts as damaged if SQLite would drop commits
/// from its write-ahead log, which is then left as it is. A large file is `read` meanwhile.
pub(crate) fn open_undamaged<T>(
    folder: &Folder,
    file: &Path,
    read: impl FnOnce(&mut Database) -> T,
) -> io::Result<(Database, Option<T>)> {
    finish(file)?;
    if fs::metadata(journal_of(file)).is_ok_and(|it| it.len() > 0) {
        check_journal(folder, file)?;
    }
    let opened = Database::open_checked_beside(file, read)?;
    // A repair may have begun after a failed read. Nothing erases redacted content from its copy.
    remove_database(&file.with_extension(REPLACEMENTS[0]))?;
    Ok(opened)
}

fn check_journal(folder: &Folder, file: &Path) -> io::Result<()> {
    let journal = Journal::read(file)?;
    if journal.has_bad_sector {
        return Err(damage("a sector of its write-ahead log cannot be read"));
    }
    let logged = journal.last_commit();
    if logged.is_some_and(|commits| Database::is_whole_and_newer(file, commits)) {
        tracing::warn!(file = %file.display(), "setting aside a write-ahead log that is older than its database");
        journal.keep(folder, file);
        return remove_if_there(&journal_of(file)).and_then(|()| sync_folder_of(file));
    }
    let (commits, count) = (Database::peek_commits(file)?, CommitCount::open(file)?);
    // A file that the operator has brought has no count.
    match count.shortfall(commits).filter(|_| count.is_readable() || logged > Some(commits)) {
        Some(lack) => Err(io::Error::new(io::ErrorKind::InvalidData, CommitsMissing(lack))),
        None => Ok(()),
    }
}

/// What the loss is called that this damage leads to.
pub(crate) fn cause_of(damage: &io::Error) -> Cause {
    match damage.get_ref().is_some_and(|it| it.is::<CommitsMissing>()) {
        true => Cause::CommitsMissing,
        false => Cause::Damaged,
    }
}

/// Moves a damaged database out of the way, and leaves in its place what can still be trusted.
///
/// `complete` gets what remains of it, and the new one with the intact rows. Until that is complete
/// the damaged files stay as they are, so a crash only repeats the repair.
pub(crate) fn repair(
    folder: &Folder,
    file: &Path,
    complete: impl FnOnce(&Remains, Database) -> io::Result<()>,
) -> io::Result<()> {
    let [rescued_file, repaired_file] = REPLACEMENTS.map(|it| file.with_extension(it));
    remove_database(&rescued_file)?;
    let (mut rescued, remains) = (Database::open(&rescued_file)?, Remains::read(file)?);
    remains.each_row(|table, key, value| match table {
        _ if table == TALLY.name() || table == STORED_IDS.name() => Ok(()),
        _ if table == TRANSACTION_EVENTS.name() && key == transactions::SEARCHED => Ok(()),
        _ => copied::salvage(&mut rescued, table, key, value),
    })?;
    complete(&remains, rescued)?;
    Database::open(&rescued_file)?.close()?;

    folder.keep_damaged(file)?;
    remains.journal.keep(folder, file);
    drop(remains);
    fs::rename(&rescued_file, repaired_file)?;
    sync_folder_of(file)?;
    finish(file)
}

/// Puts a complete replacement in a database's place, if there is one.
fn finish(file: &Path) -> io::Result<()> {
    let [_, repaired_file] = REPLACEMENTS.map(|it| file.with_extension(it));
    if !repaired_file.exists() {
        return Ok(());
    }
    // The new file counts from the beginning, which is no further loss.
    CommitCount::open(file)?.write(0)?;
    remove_if_there(&journal_of(file))?;
    sync_folder_of(file)?;
    fs::rename(repaired_file, file)?;
    sync_folder_of(file)
}

/// Commits all intact events of a room's damaged log to a new one. The records before the damage
/// are copied, derived ones only if `trusts_derived`, and the later events are inserted anew.
pub(crate) fn rescue_events(
    create: &Pdu,
    remains: &Remains,
    mut rescued: Database,
    mut trusts_derived: bool,
) -> io::Result<()> {
    let mut salvage = Salvage::new(create, event_ids::listed_in(remains)?);
    remains.each_record(|place, record| match place {
        Some(place) => salvage.note(place, record),
        None => salvage.note_damaged(record),
    })?;
    let (first_damaged, mut next) = (Some(salvage.first_damaged()), 0);
    remains.each_record(|place, record| {
        let Some(place) = place.filter(|_| place < first_damaged) else { return };
        let is_outdated = salvage.is_outdated(record);
        // A derived record may name an earlier one, and a gap does not tell what was there.
        trusts_derived &= std::mem::replace(&mut next, place + 1) == place && !is_outdated;
        if !is_outdated && (trusts_derived || !is_derived(record)) {
            // A failure to write surfaces in the commit.
            let _ = rescued.insert(place, record);
        }
    })?;
    rescued.commit()?;
    // If even the beginning gives no room, that comes to light when the room is loaded.
    let Ok(mut room) = room_in(create, rescued) else { return Ok(()) };
    remains.each_record(|place, record| {
        if place >= first_damaged {
            let _ = salvage.rescue(&mut room, record);
        }
    })?;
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
