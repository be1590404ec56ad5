//! Marking the rooms that are wanted, and removing those that are deleted. [`marks`] has the rule.

use std::collections::BTreeSet;
use std::io;
use std::sync::atomic::Ordering;

use roomstate_event::{RoomId, ServerName};
use serde::{Deserialize, Serialize};

use super::RoomFiles;
use crate::commit_count::CommitCount;
use crate::files::{remove_database, remove_if_there, sync_folder_of};
use crate::losses::has_lost_everywhere;
use crate::marks::{self, Marks, room_id_in};
use crate::repair::REPLACEMENTS;
use crate::tables::{
    CREATE_EVENTS, DELETED_ROOMS, JOINS, LAST_MARKING, ROOM_MARKS, UNFINISHED_REMOVALS,
};
use crate::{Database, Folder, Loss, Remains, rejoins};

/// Earlier versions said so in the row of the deletion.
const FILES_REMAIN: &[u8] = b"files remain";

/// The circumstances under which all rooms were marked. Under others, some replica may know of a
/// deletion that has ended those marks.
#[derive(Default, Serialize, Deserialize)]
struct Marking {
    replicas: Vec<ServerName>,
    /// When the newest loss of the whole server came to light.
    loss_ms: Option<u64>,
}

impl RoomFiles {
    /// Whether the operator has deleted this room, so that nobody else may bring it back.
    pub fn is_deleted(&self, room_id: &RoomId) -> bool {
        self.deleted.read().contains(room_id)
    }

    /// Deletes a room, which must not be open, and remembers that it did. Whatever was known to be
    /// lost of the room is accepted.
    pub fn delete(&self, room_id: &RoomId) -> io::Result<()> {
        self.records.transact(|records| {
            marks::end_all(records, room_id)?;
            self.deleted.write().insert(room_id.into());
            unlist(records, room_id)
        })?;
        self.remove_files(room_id)
    }

    /// Carries out a deletion that has come back from a replica, unless the room has a mark which that
    /// has not seen. The room must not be open. Says whether it is deleted.
    pub fn delete_if_ended(&self, room_id: &RoomId) -> io::Result<bool> {
        let mut in_file = Vec::new();
        Remains::read(&self.folder.room_file(room_id))?.each_row(|table, key, _| {
            in_file.extend(marks::parse(key).filter(|_| table == ROOM_MARKS.name()));
            Ok(())
        })?;
        let is_deleted = self.records.transact(|records| {
            in_file.iter().try_for_each(|(_, mark)| marks::give(records, room_id, mark))?;
            let is_deleted = Marks::of(records, room_id)?.is_deleted();
            if is_deleted {
                self.deleted.write().insert(room_id.into());
                unlist(records, room_id)?;
            }
            Ok(is_deleted)
        })?;
        if is_deleted { self.remove_files(room_id).map(|()| true) } else { Ok(false) }
    }

    /// Removes a room, which must not be open, without refusing it from now on.
    pub fn discard(&self, room_id: &RoomId) -> io::Result<()> {
        self.records.transact(|records| unlist(records, room_id))?;
        self.remove_files(room_id)
    }

    /// Stops refusing the rooms that are wanted by the rows which have come back from a replica. Says
    /// whether there were any, and returns the rooms that are [to be deleted](Self::delete_if_ended).
    pub fn follow_marks(&self) -> io::Result<(bool, Vec<RoomId>)> {
        self.records.transact(|records| {
            let (by_marks, mut refused) = (marks::deleted_rooms(records)?, self.deleted.write());
            let before = refused.len();
            refused.retain(|it| by_marks.contains(it));
            let due = by_marks.into_iter().filter(|it| !refused.contains(it));
            Ok((refused.len() < before, due.collect()))
        })
    }

    /// Records that the operator wants a room. That ends its deletion, also one that this disk has lost
    /// and a replica may yet hand back. Says whether it was deleted here. No event comes back by this.
    pub fn undelete(&self, room_id: &RoomId) -> io::Result<bool> {
        self.forget_residents_of_deleted(room_id)?;
        self.records.transact(|records| {
            marks::give_new(records, room_id)?;
            Ok(self.deleted.write().remove(room_id))
        })
    }

    /// The same for a room that is about to be joined. Unless it was deleted, the mark shares the sync of the join's record.
    pub fn undelete_for_join(&self, room_id: &RoomId) -> io::Result<bool> {
        match self.is_deleted(room_id) {
            true => self.undelete(room_id),
            false => self.records.transact_soon(|it| marks::give_new(it, room_id)).map(|()| false),
        }
    }

    /// Marks the deleted rooms that one of the `replicas` has [joined since](rejoins), and says whether there are any.
    /// They are refused until the marks are [followed](Self::follow_marks).
    pub fn mark_rejoined(&self, own_name: &str, replicas: &[ServerName]) -> io::Result<bool> {
        let rooms = self.records.transact(|it| rejoins::follow(it, own_name, replicas))?;
        rooms.iter().try_for_each(|it| self.forget_residents_of_deleted(it))?;
        Ok(!rooms.is_empty())
    }

    /// After a loss, the note may be what a room that comes back has to catch up by.
    fn forget_residents_of_deleted(&self, room_id: &RoomId) -> io::Result<()> {
        match self.is_deleted(room_id) && self.losses.all().is_empty() {
            true => remove_if_there(&self.folder.residents_note_file(room_id)),
            false => Ok(()),
        }
    }

    /// Marks every room that is held, joined or `parked`, and from now on each that comes. That is due
    /// before any of them serves: once the `replicas` have handed back our rows, or some `are_given_up`.
    pub fn mark_all(
        &self,
        parked: Vec<RoomId>,
        replicas: Vec<ServerName>,
        are_given_up: bool,
    ) -> io::Result<()> {
        let newest = self.losses.all().into_iter().rfind(Loss::is_of_server);
        self.records.transact(|records| {
            let stored = records.get(LAST_MARKING, b"")?.unwrap_or_default();
            let last: Marking = serde_json::from_slice(&stored).unwrap_or_default();
            let loss_ms = newest.map(|it| it.noticed_ms).or(last.loss_ms);
            let renews = stored.is_empty()
                || are_given_up
                || replicas != last.replicas
                || loss_ms != last.loss_ms;
            let mut rooms =
                BTreeSet::from_iter(Self::listed_in(records)?.into_iter().chain(parked));
            records.each(JOINS, |key, _| _ = rooms.insert(room_id_in(key)))?;
            for room_id in rooms.iter().filter(|it| !self.is_deleted(it)) {
                if renews || !Marks::of(records, room_id)?.is_wanted() {
                    marks::give_new(records, room_id)?;
                }
            }
            self.is_marking.store(true, Ordering::Release);
            let marking = serde_json::to_vec(&Marking { replicas, loss_ms })?;
            if renews { records.put(LAST_MARKING, b"", &marking) } else { Ok(()) }
        })
    }

    /// Marks a room of which an event is being parked, in that transaction.
    pub fn mark_parked(&self, records: &mut Database, room_id: &RoomId) -> io::Result<()> {
        let is_due = !self.is_deleted(room_id) && !Marks::of(records, room_id)?.is_wanted();
        if is_due { self.mark_new(records, room_id) } else { Ok(()) }
    }

    /// Writes a room's marks into its own `file` too, where they outlast damage to `server.db`.
    pub fn copy_marks(&self, room_id: &RoomId, file: &mut Database) -> io::Result<()> {
        let marks = self.records.transact(|records| Marks::of(records, room_id))?;
        for key in marks.live().map(|mark| marks::key_of(room_id, mark)) {
            if file.get(ROOM_MARKS, &key)?.is_none() {
                file.put(ROOM_MARKS, &key, b"")?;
            }
        }
        Ok(())
    }

    /// Until the replicas are heard, one of them may have the deletion of a room that another hands over.
    pub(super) fn mark_new(&self, records: &mut Database, room_id: &RoomId) -> io::Result<()> {
        match self.is_marking.load(Ordering::Acquire) {
            true => marks::give_new(records, room_id),
            false => Ok(()),
        }
    }

    /// Finishes the removals that a crash has interrupted, and reads which rooms are refused.
    pub(super) fn recall_deletions(&self) -> io::Result<()> {
        let unfinished = self.records.transact(|records| {
            let mut rooms = Vec::new();
            records.each(DELETED_ROOMS, |key, value| {
                rooms.extend((value == FILES_REMAIN).then(|| room_id_in(key)))
            })?;
            for room_id in rooms.drain(..) {
                records.put(DELETED_ROOMS, room_id.as_bytes(), b"")?;
                unlist(records, &room_id)?;
            }
            records.each(UNFINISHED_REMOVALS, |key, _| rooms.push(room_id_in(key))).map(|()| rooms)
        })?;
        unfinished.iter().try_for_each(|room_id| self.remove_files(room_id))?;
        self.records.transact(|records| {
            let mut deleted = marks::deleted_rooms(records)?;
            // Such a deletion has come back from a replica, and the room's file may yet have another mark.
            Self::listed_in(records)?.iter().for_each(|room_id| _ = deleted.remove(room_id));
            self.deleted.write().extend(deleted);
            Ok(())
        })
    }

    fn remove_files(&self, room_id: &RoomId) -> io::Result<()> {
        let file = self.folder.room_file(room_id);
        remove_database(&file)?;
        REPLACEMENTS.iter().try_for_each(|it| remove_database(&file.with_extension(it)))?;
        remove_if_there(&CommitCount::path(&file))?;
        self.folder.age_note(&file).iter().try_for_each(|note| remove_if_there(note))?;
        let note = self.folder.residents_note_file(room_id);
        // A backup may bring the room back, and must not believe those who were banned since.
        if !(self.is_deleted(room_id) && self.folder.has_notes_outside()) {
            remove_if_there(&note)?;
        }
        // That is the note of earlier releases.
        remove_if_there(&note.with_extension("removals"))?;
        self.folder.damaged_copies_of(&file).iter().try_for_each(|copy| remove_if_there(copy))?;
        sync_folder_of(&file)?;
        self.losses.accept(|loss| loss.room_id.as_deref() == Some(room_id))?;
        self.records.transact(|records| records.delete(UNFINISHED_REMOVALS, room_id.as_bytes()))
    }
}

/// Brings the marks of a `server.db` that is being opened in line with its age. The caller commits.
pub(crate) fn prepare_marks(records: &mut Database) -> io::Result<()> {
    let has_had_marks = records.get(LAST_MARKING, b"")?.is_some();
    if has_lost_everywhere(records)? {
        marks::doubt_deletions(records)?;
    } else if !has_had_marks {
        let held = RoomFiles::listed_in(records)?;
        marks::give_first(records, held)?;
    }
    if has_had_marks { Ok(()) } else { records.put(LAST_MARKING, b"", b"") }
}

/// A salvaged row may be older than its room's file, which must not be deleted on its word. Such a
/// deletion was undone since, or never acknowledged, or comes back from a replica.
pub(crate) fn forget_open_deletions(folder: &Folder, rescued: &mut Database) -> io::Result<()> {
    for table in [DELETED_ROOMS, UNFINISHED_REMOVALS] {
        let mut rooms = Vec::new();
        rescued.each(table, |key, _| rooms.push(room_id_in(key)))?;
        rooms.retain(|room_id| folder.room_file(room_id).exists());
        rooms.iter().try_for_each(|room_id| rescued.delete(table, room_id.as_bytes()))?;
    }
    Ok(())
}

fn unlist(records: &mut Database, room_id: &RoomId) -> io::Result<()> {
    records.delete(CREATE_EVENTS, room_id.as_bytes())?;
    records.put(UNFINISHED_REMOVALS, room_id.as_bytes(), b"")
}
