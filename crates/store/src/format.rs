//! Which program and which server a data folder belongs to.
//!
//! To a program of another version, a room's file would look damaged, and be set aside. So a folder
//! says what wrote it, and is left alone by any program that would not read it right.

use std::io;
use std::path::{Path, PathBuf};

use roomstate_room::RULE_SET;

use crate::tables::FOLDER_FORMAT;
use crate::{Database, StoreError};

/// Raise it with any change to the files that an earlier version cannot read. The stamp itself must
/// stay where it is.
const STORE_FORMAT: u8 = 8;
/// This format has no count files, and is upgraded in place. The later ones only lack some kinds of
/// rows and records, which is no obstacle to reading them.
const UNCOUNTED_FORMAT: u8 = 1;
const STAMP: &[u8] = b"";
const SERVER_NAME: &[u8] = b"server name";
const AGE_BEFORE_IMPORTS: &[u8] = b"age before imports";
const UNTRIED: &[u8] = b"untried twin";
const NAME_OF_NOTES: &[u8] = b"name of notes";
const RUNNING_COPY: &[u8] = b"running copy";

/// What `server.db` says of its format.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Format {
    /// The file is new, or has lost its stamp.
    Unstamped,
    Uncounted,
    Current,
}

/// Refuses a folder that another version wrote, or that a server of another name has run on.
pub(crate) fn check(records: &mut Database, name: Option<&str>) -> Result<Format, StoreError> {
    let mut text = |key| {
        io::Result::Ok(
            records.get(FOLDER_FORMAT, key)?.map(|it| String::from_utf8_lossy(&it).into_owned()),
        )
    };
    let format = match text(STAMP)? {
        None => Format::Unstamped,
        Some(found) if found == stamp_of(UNCOUNTED_FORMAT) => Format::Uncounted,
        Some(found) if (UNCOUNTED_FORMAT..=STORE_FORMAT).any(|it| found == stamp_of(it)) => {
            Format::Current
        }
        Some(found) => {
            return Err(StoreError::OtherVersion { found, ours: stamp_of(STORE_FORMAT) });
        }
    };
    match text(SERVER_NAME)?.zip(name) {
        Some((found, ours)) if found != ours => {
            Err(StoreError::OtherServer { found, ours: ours.into() })
        }
        _ => Ok(format),
    }
}

/// Whether a server has run on the folder.
pub(crate) fn names_a_server(records: &mut Database) -> io::Result<bool> {
    Ok(records.get(FOLDER_FORMAT, SERVER_NAME)?.is_some())
}

/// Whether a running twin or a move has excused the new folder, and no server has listened on it yet.
pub(crate) fn is_untried(records: &mut Database) -> io::Result<bool> {
    Ok(records.get(FOLDER_FORMAT, UNTRIED)?.is_some())
}

pub(crate) fn set_untried(records: &mut Database, is_so: bool) -> io::Result<()> {
    if is_so {
        records.put(FOLDER_FORMAT, UNTRIED, b"")
    } else {
        records.delete(FOLDER_FORMAT, UNTRIED)
    }
}

/// Records that the server has bound its ports. One that was started a second time by mistake, on
/// another folder, does not get that far, and so does not pass for a twin once the first has stopped.
pub fn note_listening(records: &mut Database) -> io::Result<()> {
    set_untried(records, false)
}

/// Keeps the folder's age as its server has left it. An import knows no note of that age, and its
/// commits would otherwise make an old folder look current.
pub(crate) fn keep_age(records: &mut Database) -> io::Result<()> {
    if names_a_server(records)? && records.get(FOLDER_FORMAT, AGE_BEFORE_IMPORTS)?.is_none() {
        records.put(FOLDER_FORMAT, AGE_BEFORE_IMPORTS, &records.commits().to_le_bytes())?;
    }
    Ok(())
}

/// How many commits the folder had when its server last ran. The caller commits.
pub(crate) fn take_age(records: &mut Database) -> io::Result<u64> {
    let kept = records.get(FOLDER_FORMAT, AGE_BEFORE_IMPORTS)?.and_then(|it| it.try_into().ok());
    records.delete(FOLDER_FORMAT, AGE_BEFORE_IMPORTS)?;
    Ok(kept.map_or(records.commits(), u64::from_le_bytes))
}

/// The notes that the folder had when it last served. Earlier versions have stored only their name.
pub(crate) fn last_notes(records: &mut Database) -> io::Result<Option<PathBuf>> {
    let last = records.get(FOLDER_FORMAT, NAME_OF_NOTES)?;
    Ok(last.map(|it| PathBuf::from(&*String::from_utf8_lossy(&it))))
}

/// The caller commits.
pub(crate) fn set_last_notes(records: &mut Database, notes: &Path) -> io::Result<()> {
    match last_notes(records)? {
        Some(last) if last == notes => Ok(()),
        _ => records.put(FOLDER_FORMAT, NAME_OF_NOTES, notes.to_string_lossy().as_bytes()),
    }
}

/// The notes of another copy of the folder that has served beside it, and how far that had got then.
pub(crate) fn running_copy(records: &mut Database) -> io::Result<Option<(PathBuf, u64)>> {
    let row = records.get(FOLDER_FORMAT, RUNNING_COPY)?.unwrap_or_default();
    Ok(row.split_first_chunk().map(|(commits, notes)| {
        (PathBuf::from(&*String::from_utf8_lossy(notes)), u64::from_le_bytes(*commits))
    }))
}

/// The caller commits.
pub(crate) fn set_running_copy(
    records: &mut Database,
    copy: Option<(PathBuf, u64)>,
) -> io::Result<()> {
    match copy {
        _ if copy == running_copy(records)? => Ok(()),
        Some((notes, commits)) => {
            let row = [&commits.to_le_bytes(), notes.to_string_lossy().as_bytes()].concat();
            records.put(FOLDER_FORMAT, RUNNING_COPY, &row)
        }
        None => records.delete(FOLDER_FORMAT, RUNNING_COPY),
    }
}

/// Writes this program's stamp and the server's name, unless they are there.
pub(crate) fn stamp(records: &mut Database, name: Option<&str>) -> io::Result<()> {
    for (key, value) in [(STAMP, Some(&*stamp_of(STORE_FORMAT))), (SERVER_NAME, name)] {
        if let Some(value) = value.map(str::as_bytes)
            && records.get(FOLDER_FORMAT, key)?.as_deref() != Some(value)
        {
            records.put(FOLDER_FORMAT, key, value)?;
        }
    }
    Ok(())
}

fn stamp_of(store_format: u8) -> String {
    format!("store format {store_format} and rule set {RULE_SET}")
}
