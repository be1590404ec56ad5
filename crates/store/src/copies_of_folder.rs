//! A data folder that is copied, moved or restored to another path, where it gets other notes.
//!
//! Whichever of the two has served last is the current one, and a start on the other is a known loss.
//! If both have served the same rooms at once, as in a rehearsal, the copy is old once the original has gone on.

use std::path::{Path, PathBuf};
use std::{fs, io};

use crate::commit_count::CommitCount;
use crate::files::{remove_if_there, unless_failing, unless_forbidden, unless_gone};
use crate::folder::{SUCCESSOR_NOTE, owner_of, replace, successor_of, take_in_notes};
use crate::{Database, Folder, age, format, lock, signposts};

/// Has a folder's notes say all that those of its other copies do. The caller commits.
pub(crate) fn take_in_their_notes(folder: &Folder, records: &mut Database) -> io::Result<()> {
    let Some(own) = folder.notes() else { return Ok(()) };
    for notes in notes_of_copies(own, records)? {
        match take_in_notes(own, &notes, CommitCount::recorded_of) {
            taken if notes.parent() == own.parent() => _ = unless_forbidden(taken)?,
            taken => _ = unless_failing(&notes, taken),
        }
    }
    if format::last_notes(records)?.is_none() {
        format::set_last_notes(records, own)
    } else {
        Ok(())
    }
}

/// Makes a folder's other copies old, but for those on which a twin is running. The server must be
/// listening and have begun to serve, or a start by mistake would outdate the right folder.
pub fn outdate_other_copies(folder: &Folder, records: &mut Database) -> io::Result<()> {
    let Some(own) = folder.notes() else { return Ok(()) };
    let mut copies = notes_of_copies(own, records)?;
    let beside = format::running_copy(records)?.map(|it| it.0);
    let is_unlisted = |it: &PathBuf| {
        it != own && !copies.contains(it) && age::commits_in_our_rooms(folder, it).is_some()
    };
    let beside = beside.filter(is_unlisted);
    copies.extend(beside);
    let is_stopped = |notes: &PathBuf| owner_of(notes).is_none_or(|it| !lock::is_locked(&it.1));
    let (stopped, running): (Vec<_>, Vec<_>) = copies.into_iter().partition(is_stopped);
    for notes in &stopped {
        let mut outdated = None;
        if let Some(age) = unless_failing(notes, age::later_than(notes)) {
            // After a crash in between, this folder takes those notes in again.
            records.commit_after(age)?;
            // The age comes first, since it needs no room on a full disk.
            let name_ours =
                |()| replace(&notes.join(SUCCESSOR_NOTE), own.to_string_lossy().as_bytes());
            outdated = unless_failing(notes, age::note(notes, age).and_then(name_ours));
        }
        if outdated.is_none() {
            signposts::name_successor(notes, own);
        }
    }
    let with_commits =
        |notes: PathBuf| age::commits_in_our_rooms(folder, &notes).map(|it| (notes, it));
    // Notes that this very folder has had in another place look as if a copy ran on them.
    let mut others = running.into_iter().filter(|notes| owner_of(notes) != owner_of(own));
    format::set_running_copy(records, others.find_map(with_commits))?;
    unless_gone(remove_if_there(&own.join(SUCCESSOR_NOTE)))?;
    signposts::forget_successor_of(own);
    // Their disk may not be mounted, and an earlier version has stored only their name.
    let is_out_of_reach = |it: &PathBuf| places_of(it, own).all(|it| owner_of(&it).is_none());
    if let Some(last) = format::last_notes(records)?.filter(|it| it != own).filter(is_out_of_reach)
    {
        signposts::name_successor(&last, own);
    }
    format::set_last_notes(records, own)
}

/// Whether a copy that has served beside this folder has gone on since. Their ages tell nothing, as each has counted by itself.
pub(crate) fn has_other_gone_on(folder: &Folder, records: &mut Database) -> io::Result<bool> {
    let Some((notes, then)) = format::running_copy(records)? else { return Ok(false) };
    Ok(age::commits_in_our_rooms(folder, &notes).is_some_and(|now| now != then))
}

/// The notes with which the folder has last served, and those of all that have taken their place or ours.
fn notes_of_copies(own: &Path, records: &mut Database) -> io::Result<Vec<PathBuf>> {
    let mut named =
        Vec::from_iter(format::last_notes(records)?.into_iter().chain(successor_of(own)));
    let mut found = Vec::new();
    while let Some(path) = named.pop() {
        for notes in places_of(&path, own) {
            if notes != own && owner_of(&notes).is_some() && !found.contains(&notes) {
                named.extend(successor_of(&notes));
                found.push(notes);
            }
        }
    }
    Ok(found)
}

/// Where some notes are found. The place of all notes may have moved too.
fn places_of(notes: &Path, own: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    let beside_ours = own.with_file_name(notes.file_name().unwrap_or_default());
    [notes.into(), beside_ours].into_iter().filter_map(|it| fs::canonicalize(it).ok())
}
