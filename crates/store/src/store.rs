//! Opening a data folder, and finding out what it has lost.

use std::path::Path;
use std::{fs, io};

use crate::commit_count::{self, CommitCount};
use crate::files::{self, sync_folder_of};
use crate::format::{self, Format};
use crate::lock::Lock;
use crate::losses::{RECORDS_SET_ASIDE, mark_notes_lost, record_in};
use crate::repair::{cause_of, open_undamaged, repair};
use crate::room_files::{forget_open_deletions, prepare_marks};
use crate::{Cause, Database, Folder, Losses, Records, RoomFiles, StoreError, is_damage};

/// An open data folder. No other process can open it while any of its parts is in use.
#[derive(Clone)]
pub struct Store {
    /// Where its files are.
    pub folder: Folder,
    /// The server's own records.
    pub records: Records,
    /// What it is known to have lost.
    pub losses: Losses,
    /// The rooms' databases.
    pub room_files: RoomFiles,
}

impl Store {
    /// Opens a data folder, makes whatever is missing from it, and repairs `server.db` if need be.
    ///
    /// The first `server_name` that a folder is opened under is the only one that it accepts from
    /// then on. `on_failure` hears of every failed transaction of the [`Records`].
    pub fn open(
        path: &Path,
        server_name: Option<&str>,
        on_failure: impl Fn(&io::Error) + Send + Sync + 'static,
    ) -> Result<Self, StoreError> {
        Self::open_noting_age(path, server_name, None, false, on_failure)
    }

    /// Like [`open`](Self::open), and keeps the folder's age below `age_notes` too, which is outside
    /// it. A folder that was emptied or put back is then a known loss. So is an empty one without notes,
    /// if the signing key shows that the server `has_run_before`.
    pub fn open_noting_age(
        path: &Path,
        server_name: Option<&str>,
        age_notes: Option<&Path>,
        has_run_before: bool,
        on_failure: impl Fn(&io::Error) + Send + Sync + 'static,
    ) -> Result<Self, StoreError> {
        let mut folder = Folder::create(path)?;
        let lock = Lock::take(path)?;
        if let Some((place, name)) = age_notes.zip(server_name) {
            folder.note_age_in(place, name, CommitCount::recorded_of)?;
        }
        let mut database = open_or_repair(&folder)?;
        let format = format::check(&mut database, server_name)?;
        crate::copies_of_folder::take_in_their_notes(&folder, &mut database)?;
        let is_restored = folder.restored_marker().exists();
        if is_restored {
            let detail = "the data folder was restored from a backup, and lacks what came later";
            record_in(&mut database, None, Cause::Restored, detail.into())?;
        }
        if is_restored || format == Format::Uncounted || is_unused(&folder, format)? {
            CommitCount::begin(&folder.server_file())?;
            folder.room_files("db")?.iter().try_for_each(|file| CommitCount::begin(file))?;
        }
        let count = CommitCount::open_in(&folder, &folder.server_file())?;
        if is_restored && count.noted() < database.commits() {
            mark_notes_lost(&mut database)?;
        }
        if let Some(shortfall) = count.shortfall(database.commits()) {
            record_in(
                &mut database,
                None,
                Cause::CommitsMissing,
                format!("server.db {shortfall}"),
            )?;
        }
        match server_name {
            Some(_) => {
                let has_other_gone_on =
                    crate::copies_of_folder::has_other_gone_on(&folder, &mut database)?;
                crate::age::check(
                    &folder,
                    &mut database,
                    &count,
                    (has_run_before, has_other_gone_on),
                )?
            }
            None => format::keep_age(&mut database)?,
        }
        format::stamp(&mut database, server_name)?;
        crate::copied::reconcile(&mut database)?;
        prepare_marks(&mut database)?;
        database.count_commits_in(count)?;
        files::create_private_folder(&folder.joins())?;
        files::create_private_folder(&folder.states())?;
        check_restored_keys(&folder)?;
        if is_restored {
            fs::remove_file(folder.restored_marker())?;
            sync_folder_of(&folder.restored_marker())?;
        }

        let records = Records::new(database, lock, on_failure)?;
        let losses = Losses::load(records.clone())?;
        let room_files = RoomFiles::open(folder.clone(), records.clone(), losses.clone())?;
        Ok(Self { folder, records, losses, room_files })
    }
}

/// Whether nothing shows that the folder has been opened before. Rooms' databases do not show it,
/// because they may be copied into a new folder.
fn is_unused(folder: &Folder, format: Format) -> io::Result<bool> {
    Ok(format == Format::Unstamped
        && !folder.joins().exists()
        && folder.room_files(commit_count::EXTENSION)?.is_empty())
}

/// Sets a backup's keys aside if they are damaged. That is no further loss: either an earlier start
/// has stored them, or the folder is only now known to be restored. Older backups have no checksum.
fn check_restored_keys(folder: &Folder) -> io::Result<()> {
    let Ok(keys) = fs::read(folder.restored_keys()) else { return Ok(()) };
    let (checksum_file, checksum) = folder.restored_keys_checksum(&keys);
    if fs::read(checksum_file).is_ok_and(|stored| stored != checksum) {
        tracing::error!("the keys that came with the backup are damaged, and were set aside");
        folder.keep_damaged(&folder.restored_keys())?;
        fs::remove_file(folder.restored_keys())?;
    }
    Ok(())
}

fn open_or_repair(folder: &Folder) -> io::Result<Database> {
    let file = folder.server_file();
    match open_undamaged(folder, &file, |_| ()) {
        Err(damage) if is_damage(&damage) => {
            let detail = format!("{RECORDS_SET_ASIDE}, because {damage}");
            repair(folder, &file, |_, mut rescued| {
                record_in(&mut rescued, None, cause_of(&damage), detail)?;
                forget_open_deletions(folder, &mut rescued)?;
                rescued.commit()
            })?;
            Database::open_checked(&file)
        }
        other => Ok(other?.0),
    }
}
