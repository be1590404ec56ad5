//! Whether a data folder is the one that its server last had. Any sign of another life is a loss.

use std::io;
use std::path::{Path, PathBuf};

use roomstate_event::RoomId;

use crate::commit_count::CommitCount;
use crate::event_ids::sum_of_listed;
use crate::files::{remove_if_there, unless_failing, unless_gone};
use crate::folder::{SUCCESSOR_NOTE, have_one_key, replace, successor_of};
use crate::losses::{REPLACED, has_lost_everywhere, mark_unnoted, record_in, record_recovered_in};
use crate::tables;
use crate::{Cause, Database, Folder, RoomFiles, copied, format, signposts};

/// More commits than a crash can have left unnoted.
const OUTDATED_BY: u64 = 16;

/// What a server finds at its start.
#[derive(Clone, Copy, Debug, Default)]
struct Signs {
    /// No server has ever listened on this folder.
    is_new: bool,
    has_rooms: bool,
    /// The notes of this path, or of a copy that has run beside it, have seen a later folder.
    is_older_than_noted: bool,
    is_key_used: bool,
    /// The name has other folders, and a server is running on each, as behind a load balancer.
    has_running_twin: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Age {
    Current,
    /// Rooms were imported at a path that had no folder, which is how a server moves.
    Moved,
    /// It is the first start of a twin, if the server comes to listen beside the other.
    Twin,
    /// It is empty or old, by the notes.
    Old,
    /// Rooms were imported in the place of a folder that is lost.
    Replaced,
    /// It is empty, and only the key tells of an earlier one.
    Emptied,
}

impl Signs {
    fn age(self) -> Age {
        match self {
            Self { is_older_than_noted: true, is_new: true, has_rooms: true, .. } => Age::Replaced,
            Self { is_older_than_noted: true, .. } => Age::Old,
            Self { is_new: true, has_rooms: true, .. } => Age::Moved,
            Self { is_new: true, is_key_used: true, has_running_twin: true, .. } => Age::Twin,
            Self { is_new: true, is_key_used: true, .. } => Age::Emptied,
            _ => Age::Current,
        }
    }
}

/// Records the loss that a starting server's folder shows, unless one is known already.
pub(crate) fn check(
    folder: &Folder,
    records: &mut Database,
    count: &CommitCount,
    (is_key_used, has_other_gone_on): (bool, bool),
) -> io::Result<()> {
    let signs = Signs {
        is_new: !format::names_a_server(records)? || format::is_untried(records)?,
        has_rooms: !folder.room_files("db")?.is_empty(),
        is_older_than_noted: count.is_older_than_noted(format::take_age(records)?)
            || has_other_gone_on,
        is_key_used,
        has_running_twin: false,
    };
    let others = if signs.age() == Age::Emptied { folder.other_notes() } else { Vec::new() };
    let has_running_twin = !others.is_empty() && others.iter().all(|(_, is_running)| *is_running);
    let age = Signs { has_running_twin, ..signs }.age();
    format::set_untried(records, matches!(age, Age::Twin | Age::Moved))?;
    if !has_lost_everywhere(records)? {
        record_loss(folder, records, age)?;
    }
    if matches!(age, Age::Old | Age::Replaced | Age::Moved) {
        let earlier = if signs.is_new { outdate_earlier_folders(folder, records)? } else { 0 };
        records.commit_after(count.noted().max(earlier))?;
        unless_gone(folder.remove_age_notes_of_rooms())?;
    }
    if age == Age::Moved {
        // The accounts stay behind, and other servers' rooms know their names, as after an accepted loss.
        copied::put(records, tables::RETIRED_TOKENS, b"moved", br#"{"key":"moved","value":null}"#)?;
    }
    Ok(())
}

/// Makes the folders old from which rooms have moved here, and returns the highest of their ages.
/// Twins never hold the same room.
fn outdate_earlier_folders(folder: &Folder, records: &mut Database) -> io::Result<u64> {
    let (rooms, mut highest) = (folder.room_files("db")?, 0);
    let mut elsewhere = folder.of_other_folders(signposts::all());
    elsewhere.retain(|(notes, _)| folder.notes().is_some_and(|own| have_one_key(own, notes)));
    let others = [folder.other_notes(), elsewhere].concat();
    let mut running = others.iter().filter(|(_, is_running)| *is_running);
    let with_commits =
        |(notes, _): &(PathBuf, _)| Some((notes.clone(), commits_in_our_rooms(folder, notes)?));
    if let Some(original) = running.find_map(with_commits) {
        format::set_running_copy(records, Some(original))?;
    }
    for (notes, _) in others.iter().filter(|(_, is_running)| !is_running) {
        let counts =
            rooms.iter().filter_map(|it| Some(CommitCount::path(&notes.join(it.file_name()?))));
        let moved = Vec::from_iter(counts.filter(|it| it.exists()));
        if moved.is_empty() {
            continue;
        }
        let outdated = later_than(notes).and_then(|age| {
            note(notes, age)?;
            // If the operator goes back, that folder then makes this one old.
            if let Some(own) = folder.notes() {
                unless_failing(
                    notes,
                    replace(&notes.join(SUCCESSOR_NOTE), own.to_string_lossy().as_bytes()),
                );
            }
            // The imported files count from the beginning, so these would outrank our notes.
            moved.iter().try_for_each(|it| remove_if_there(it)).map(|()| age)
        });
        highest = highest.max(match notes.parent() == folder.notes().and_then(Path::parent) {
            true => outdated?,
            false => unless_failing(notes, outdated).unwrap_or_default(),
        });
    }
    Ok(highest)
}

/// The commits that some notes have seen, of their server and of the rooms that this folder holds too. Twins have no such room.
pub(crate) fn commits_in_our_rooms(folder: &Folder, notes: &Path) -> Option<u64> {
    let add_up = || {
        let rooms = folder.room_files("db")?.into_iter();
        let mut files = Vec::from_iter(rooms.filter_map(|it| Some(notes.join(it.file_name()?))));
        files.retain(|it| CommitCount::path(it).exists());
        if files.is_empty() {
            return Ok(None);
        }
        files.push(notes.join("server.db"));
        files.iter().map(|it| CommitCount::recorded_of(it)).sum::<io::Result<u64>>().map(Some)
    };
    unless_failing(notes, add_up()).flatten()
}

/// An age that the folder with these notes has not reached.
pub(crate) fn later_than(notes: &Path) -> io::Result<u64> {
    Ok(CommitCount::recorded_of(&notes.join("server.db"))? + OUTDATED_BY)
}

/// Writes an age into another folder's notes.
pub(crate) fn note(notes: &Path, age: u64) -> io::Result<()> {
    CommitCount::open(&notes.join("server.db"))?.write(age)
}

/// Whether an imported room has just the events that the lost folder had, by its notes.
fn lacks_nothing(folder: &Folder, room_id: &RoomId) -> bool {
    let file = folder.room_file(room_id);
    let noted = folder.age_note(&file).and_then(|note| CommitCount::events_in(&note));
    let imported = || Database::open(&file).and_then(|mut it| sum_of_listed(&mut it));
    let has_gone_on = folder.notes().and_then(successor_of).is_some();
    !has_gone_on && noted.is_some_and(|noted| imported().is_ok_and(|it| it == noted))
}

fn record_loss(folder: &Folder, records: &mut Database, age: Age) -> io::Result<()> {
    let by_notes = "the data folder is empty or old: the note of its age has seen a later one";
    let by_key = "the data folder is empty, but its signing key seems to have been used before. \
                  If this is the server's first start, run `roomstate accept-loss`";
    match age {
        Age::Current | Age::Moved | Age::Twin => Ok(()),
        Age::Old => record_in(records, None, Cause::OldDisk, by_notes.into()),
        Age::Emptied => record_in(records, None, Cause::OldDisk, by_key.into())
            .and_then(|()| mark_unnoted(folder, records)),
        // The operator has brought these rooms on purpose, so only those wait that others have more of.
        Age::Replaced => {
            record_recovered_in(records, None, Cause::OldDisk, REPLACED.into())?;
            let mut rooms = RoomFiles::listed_in(records)?;
            rooms.retain(|it| folder.residents_note(it).is_some() && !lacks_nothing(folder, it));
            let detail = "the room was imported in the place of a lost folder, and may be old";
            rooms
                .iter()
                .try_for_each(|it| record_in(records, Some(it), Cause::OldDisk, detail.into()))
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_move_and_a_running_twin_excuse_a_sign_of_another_life() {
        for (letters, age) in [
            ("n", Age::Current),
            ("rk", Age::Current),
            ("kt", Age::Current),
            ("nk", Age::Emptied),
            ("nkt", Age::Twin),
            ("nrk", Age::Moved),
            ("no", Age::Old),
            ("nokt", Age::Old),
            ("rok", Age::Old),
            ("nrok", Age::Replaced),
        ] {
            let [is_new, has_rooms, is_older_than_noted, is_key_used, has_running_twin] =
                ['n', 'r', 'o', 'k', 't'].map(|it| letters.contains(it));
            let signs =
                Signs { is_new, has_rooms, is_older_than_noted, is_key_used, has_running_twin };
            assert_eq!(signs.age(), age, "{signs:?}");
        }
    }
}
