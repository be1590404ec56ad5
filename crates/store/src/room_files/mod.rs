//! The rooms in a data folder: listing, adding, loading, repairing and deleting them.

mod deleting;

use std::collections::HashSet;
use std::fmt::Display;
use std::fs::{self, File};
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use parking_lot::RwLock;
use roomstate_event::{EventError, Pdu, RoomId, RoomVersion};
use roomstate_room::{FalseTop, Restoring, Room, RoomError};

pub(crate) use self::deleting::{forget_open_deletions, prepare_marks};
use crate::commit_count::CommitCount;
use crate::files::{remove_database, remove_if_there, sync_folder_of};
use crate::journal::Journal;
use crate::marks::room_id_in;
use crate::repair::{cause_of, open_undamaged, repair, rescue_events, room_in};
use crate::tables::{CREATE_EVENTS, EARLY_ROOMS};
use crate::{Cause, Database, Folder, Loss, Losses, Records, is_damage, list_event_ids};

/// A room's ID, and its create event if that can be read.
type StoredCreate = (RoomId, Result<Pdu, EventError>);

/// The rooms' databases. Cheap to clone. All methods but `is_deleted` block.
#[derive(Clone)]
pub struct RoomFiles {
    folder: Folder,
    records: Records,
    losses: Losses,
    deleted: Arc<RwLock<HashSet<RoomId>>>,
    /// Whether all rooms have been [marked](Self::mark_all) in this run.
    is_marking: Arc<AtomicBool>,
}

impl RoomFiles {
    /// Finishes any deletion that a crash has interrupted.
    pub(crate) fn open(folder: Folder, records: Records, losses: Losses) -> io::Result<Self> {
        let (deleted, is_marking) = Default::default();
        let files = Self { folder, records, losses, deleted, is_marking };
        files.recall_deletions().map(|()| files)
    }

    /// The create event of every room in the folder. A file that is not listed yet is added,
    /// even if its room was once deleted: only the operator can have put it there.
    /// A room whose create event cannot be read is left out, as a known loss.
    pub fn find(&self) -> io::Result<Vec<Pdu>> {
        let mut stored = self.records.transact(stored_creates)?;
        let listed: HashSet<_> = stored.iter().map(|(id, _)| self.folder.room_file(id)).collect();
        for file in self.folder.room_files("db")?.iter().filter(|file| !listed.contains(*file)) {
            let in_file = |error| io::Error::other(format!("{}: {error}", file.display()));
            if let Some((room_id, create)) = self.create_in(file).map_err(in_file)?
                && self.folder.room_file(&room_id) == *file
            {
                create.iter().try_for_each(|create| self.add_brought(create))?;
                stored.push((room_id, create));
            }
        }
        let mut creates = Vec::new();
        for (room_id, create) in stored {
            match create {
                Ok(create) => creates.push(create),
                Err(error) => self.note_unreadable(&room_id, &error)?,
            }
        }
        Ok(creates)
    }

    /// The IDs of the rooms that the server's records list.
    pub fn listed_in(records: &mut Database) -> io::Result<Vec<RoomId>> {
        let mut rooms = Vec::new();
        records.each(CREATE_EVENTS, |id, _| rooms.push(room_id_in(id)))?;
        Ok(rooms)
    }

    /// Lists a room durably. Its database is made when it is first [loaded](Self::load).
    pub fn add(&self, create: &Pdu) -> io::Result<()> {
        let room_id = &create.room_id().into();
        // The count comes first, so that a listed room without one has lost it.
        CommitCount::begin(&self.folder.room_file(room_id))?;
        if self.is_deleted(room_id) {
            self.undelete(room_id)?;
        }
        self.records.transact(|records| {
            self.mark_new(records, room_id).and_then(|()| store_create(records, create))
        })
    }

    /// Lists a room whose file the operator has brought. After a loss that may be an old copy. An
    /// outstanding loss covers it anyway, and one that ended without a replica is passed on.
    fn add_brought(&self, create: &Pdu) -> io::Result<()> {
        let room_id = create.room_id().into();
        let loss =
            self.losses.all().into_iter().find(|it| it.room_id.is_none() && it.recovered_alone);
        loss.iter().try_for_each(|loss| self.losses.pass_on(loss, &room_id))?;
        self.note_early(&room_id)?;
        self.undelete(&room_id)?;
        self.add(create)
    }

    /// Notes that the operator has brought a room before the replicas could tell of their losses.
    pub fn note_early(&self, room_id: &RoomId) -> io::Result<()> {
        self.records.transact(|it| it.put(EARLY_ROOMS, room_id.as_bytes(), b""))
    }

    /// Passes a loss on to the rooms that were brought [early](Self::note_early), and forgets those.
    /// Without a loss it only forgets them.
    pub fn settle_early(&self, loss: Option<&Loss>) -> io::Result<()> {
        let mut early = Vec::new();
        self.records.transact(|it| it.each(EARLY_ROOMS, |id, _| early.push(id.to_vec())))?;
        for id in early {
            let is_listed = self.records.transact(|it| it.get(CREATE_EVENTS, &id))?.is_some();
            if let Some(loss) = loss.filter(|_| is_listed) {
                self.losses.pass_on(loss, &room_id_in(&id))?;
            }
            self.records.transact(|it| it.delete(EARLY_ROOMS, &id))?;
        }
        Ok(())
    }

    /// Removes the damaged copies of a room's file, or without a room those of `server.db`, unless a
    /// loss of that file has yet to be accepted. Nothing can erase single events in those.
    pub fn remove_accepted_copies(&self, room_id: Option<&RoomId>) -> io::Result<()> {
        if self.losses.all().iter().any(|loss| loss.room_id.as_ref() == room_id) {
            return Ok(());
        }
        for copy in self.damaged_copies(room_id) {
            tracing::info!(file = %copy.display(), "removing a damaged file that may have redacted content");
            remove_if_there(&copy)?;
            sync_folder_of(&copy)?;
        }
        Ok(())
    }

    /// Whether a damaged copy of a room's file is kept, or without a room one of `server.db`.
    pub fn has_damaged_copy(&self, room_id: Option<&RoomId>) -> bool {
        !self.damaged_copies(room_id).is_empty()
    }

    fn damaged_copies(&self, room_id: Option<&RoomId>) -> Vec<std::path::PathBuf> {
        let file =
            room_id.map_or_else(|| self.folder.server_file(), |it| self.folder.room_file(it));
        self.folder.damaged_copies_of(&file)
    }

    /// Adds the room that `build` makes in the database that it is given: all of it, or nothing.
    pub fn add_built<E: From<io::Error>>(
        &self,
        build: impl FnOnce(Database) -> Result<(Pdu, Database), E>,
    ) -> Result<(), E> {
        let unfinished = self.folder.server_file().with_file_name("preload.unfinished");
        remove_if_there(&unfinished)?;
        let result =
            build(Database::open_unsynced(&unfinished)?).and_then(|(create, mut built)| {
                let file = self.folder.room_file(&create.room_id().into());
                if file.exists() {
                    let room = create.room_id();
                    let hint =
                        format!("{room} is there already: post further events to a running server");
                    return Err(io::Error::new(io::ErrorKind::AlreadyExists, hint).into());
                }
                store_create(&mut built, &create)?;
                let commits = built.commit().map(|()| built.commits())?;
                built.close()?;
                File::open(&unfinished)?.sync_all()?;
                // SQLite would apply an earlier file's write-ahead log to this one.
                Journal::read(&file)?.keep(&self.folder, &file);
                remove_database(&file)?;
                sync_folder_of(&file)?;
                fs::rename(&unfinished, &file)?;
                sync_folder_of(&file)?;
                CommitCount::open(&file)?.write(commits)?;
                Ok(self.add_brought(&create)?)
            });
        remove_if_there(&unfinished)?;
        result
    }

    /// Reads a listed room from its file, or starts it there. Whatever turns out to be missing or
    /// damaged is recorded as a known loss, and the room comes back with the rest. If no repair
    /// helps, the error [`is_unreadable`].
    pub fn load(&self, create: &Pdu) -> io::Result<Room<Database>> {
        let room_id = RoomId::from(create.room_id());
        let room = match self.restore(create) {
            Err(damage) if is_damage(&damage) => {
                self.set_aside(create, &damage)?;
                // Twice in a row is not chance, and trying again would never end.
                self.restore(create).map_err(|it| if is_damage(&it) { unreadable(it) } else { it })
            }
            other => other,
        };
        match (&room, self.losses.unreadable(&room_id)) {
            (Err(error), _) if is_unreadable(error) => self.note_unreadable(&room_id, error)?,
            (Ok(_), Some(past)) => self.note_readable(&room_id, &past)?,
            _ => {}
        }
        room
    }

    /// No loss waits for a room that cannot be read, so it has yet to catch up after those that ended.
    fn note_readable(&self, room_id: &RoomId, unreadable: &Loss) -> io::Result<()> {
        for loss in self.losses.all() {
            let is_here = loss.room_id.as_ref().is_none_or(|it| it == room_id);
            if is_here && loss.recovered && loss.cause != Cause::SigningKey {
                self.losses.record(Some(room_id), loss.cause, loss.detail)?;
            }
        }
        self.losses.accept(|loss| loss == unreadable).map(drop)
    }

    fn note_unreadable(&self, room_id: &RoomId, why: &dyn Display) -> io::Result<()> {
        let file = self.folder.room_file(room_id);
        let file = self.folder.within(&file).display();
        let detail = format!("{file} cannot be read ({why}); `roomstate delete-room` removes it");
        self.losses.record(Some(room_id), Cause::Unreadable, detail)
    }

    /// Records damage as a known loss, and repairs the room's file. The room must not be open.
    pub fn set_aside(&self, create: &Pdu, damage: &io::Error) -> io::Result<()> {
        let room_id = &create.room_id().into();
        let file = self.folder.room_file(room_id);
        self.losses.record(Some(room_id), cause_of(damage), self.describe(&file, damage))?;
        // A false top has good checksums, and it is not known which record is the false one.
        let is_false_top = damage.get_ref().is_some_and(|it| it.is::<FalseTop>());
        repair(&self.folder, &file, |remains, rescued| {
            rescue_events(create, remains, rescued, !is_false_top)
        })
    }

    fn restore(&self, create: &Pdu) -> io::Result<Room<Database>> {
        let file = self.folder.room_file(&create.room_id().into());
        let (mut database, read) = open_undamaged(&self.folder, &file, Restoring::read)?;
        let count = CommitCount::open_in(&self.folder, &file)?;
        if let Some(shortfall) = count.shortfall(database.commits()) {
            let detail = format!("{} {shortfall}", self.folder.within(&file).display());
            self.losses.record(Some(&create.room_id().into()), Cause::CommitsMissing, detail)?;
        }
        let is_old = count.is_older_than_noted(database.commits());
        if is_old {
            self.note_old_file(&create.room_id().into(), &file)?;
        }
        // Store format 1 counted no commits, and left deleted content in the file's free space.
        if database.commits() == 0 && database.records() > 0 {
            database.rewrite()?;
            // A write makes the commit count, so that this is done only once.
            store_create(&mut database, create)?;
        }
        if is_old {
            database.commit_after(count.noted())?;
        }
        database.count_commits_in(count)?;
        database.defer_syncs()?;
        if database.get(CREATE_EVENTS, create.room_id().as_bytes())?.is_none() {
            store_create(&mut database, create)?;
        }
        self.copy_marks(&create.room_id().into(), &mut database)?;
        let room = match read {
            Some(Ok(read)) if database.records() > 1 => Room::finish_restoring(read, database),
            _ => room_in(create, database),
        };
        match room {
            Ok(room) if room.create_id() != create.id() => {
                Err(unreadable("the file holds a room with another create event"))
            }
            Ok(room) if room.version() != create.version() => {
                Err(unreadable("it was judged under another room version than it declares"))
            }
            Ok(mut room) => list_event_ids(&mut room).map(|()| room),
            Err(RoomError::Log(error)) => Err(error),
            Err(error) => Err(unreadable(error)),
        }
    }

    fn note_old_file(&self, room_id: &RoomId, file: &Path) -> io::Result<()> {
        if !self.losses.outstanding_in(room_id).is_empty() {
            return Ok(());
        }
        let file = self.folder.within(file).display();
        let detail = format!("{file} is old: the note of its age has seen a later one");
        self.losses.record(Some(room_id), Cause::OldDisk, detail)
    }

    /// The create event in a file that is not listed. If the file is too damaged to tell which room
    /// it holds, the loss is the whole server's.
    fn create_in(&self, file: &Path) -> io::Result<Option<StoredCreate>> {
        match Database::open(file).and_then(|mut database| stored_creates(&mut database)) {
            Err(damage) if is_damage(&damage) => {
                self.losses.record(None, Cause::Damaged, self.describe(file, &damage))?;
                self.folder.keep_damaged(file)?;
                remove_database(file).map(|()| None)
            }
            other => Ok(other?.pop()),
        }
    }

    fn describe(&self, file: &Path, damage: &io::Error) -> String {
        format!("{} was set aside, because {damage}", self.folder.within(file).display())
    }
}

fn store_create(database: &mut Database, create: &Pdu) -> io::Result<()> {
    database.put(CREATE_EVENTS, create.room_id().as_bytes(), create.to_json().as_bytes())
}

fn stored_creates(database: &mut Database) -> io::Result<Vec<StoredCreate>> {
    let mut creates = Vec::new();
    database.each(CREATE_EVENTS, |room_id, json| {
        let create = RoomVersion::of_create_event(json).and_then(|it| Pdu::parse_stored(json, it));
        creates.push((room_id_in(room_id), create));
    })?;
    Ok(creates)
}

/// Whether an error means that one room cannot be read, although the disk works.
pub fn is_unreadable(error: &io::Error) -> bool {
    error.get_ref().is_some_and(|cause| cause.is::<Unreadable>())
}

#[derive(Debug, thiserror::Error)]
#[error("{0}")]
struct Unreadable(String);

fn unreadable(why: impl Display) -> io::Error {
    io::Error::other(Unreadable(why.to_string()))
}
