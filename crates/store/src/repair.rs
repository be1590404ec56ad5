//! Replacing a damaged database with what can be saved of it.

use std::path::Path;
use std::{fs, io};

use crate::commit_count::CommitCount;
use crate::files::{journal_of, remove_database, remove_if_there, sync_folder_of};
use crate::{Database, Folder, is_damage};

/// Moves a damaged database out of the way, and leaves in its place what can still be trusted.
///
/// `record_loss` gets the new database before that is committed. Until the last rename the damaged
/// file stays where it is, so a crash only repeats the repair.
pub(crate) fn repair(
    folder: &Folder,
    file: &Path,
    keeps: fn(&[u8]) -> bool,
    record_loss: impl FnOnce(&mut Database) -> io::Result<()>,
) -> io::Result<()> {
    let rescued_file = file.with_extension("rescued");
    remove_database(&rescued_file)?;
    let mut rescued = Database::open(&rescued_file)?;
    match Database::open(file) {
        Ok(mut damaged) => damaged.salvage(&mut rescued, keeps)?,
        Err(error) if is_damage(&error) => {}
        Err(error) => return Err(error),
    }
    record_loss(&mut rescued)?;
    rescued.close()?;

    folder.keep_damaged(file)?;
    remove_if_there(&journal_of(file))?;
    fs::rename(&rescued_file, file)?;
    sync_folder_of(file)?;
    // The new file counts from the beginning, which is no further loss.
    CommitCount::open(file)?.write(0)
}
