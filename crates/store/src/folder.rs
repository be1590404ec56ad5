//! Where things are in the data folder.
//!
//! ```text
//! signing.key       unless the settings put it elsewhere
//! signing.key.unused  until the first start: it says that the key has never been used
//! server.db         the list of rooms, keys, parked events, known losses
//! rooms/HASH.db     one room's events, and whatever was signed about them
//! *.db-wal          SQLite's write-ahead log, which holds a database's newest commits
//! *.count           how many commits the database of the same name must have
//! counts/HASH.count  a room's count again, unless it is noted outside the folder
//! rooms/HASH.residents  the room's known residents, unless they are noted outside the folder
//! joins/HASH        the state at a join, until the room has been recomputed
//! states/HASH.db    a member's copy of the current state, if it keeps one
//! damaged/          files that failed a checksum, kept for the operator to look at or delete
//! rebuilding        from a backup, until the next start: it says that the folder is old
//! backup-keys.json  from a backup: the keys that were known when it ended
//! backup-keys.sum   their checksum
//! ```

use std::io::Write;
use std::path::{Path, PathBuf};
use std::{fs, io};

use roomstate_event::{RoomId, ServerName};
use sha2::{Digest, Sha256};

use crate::files::{self, remove_if_there};
use crate::{checksum, lock, signposts};

/// Among a folder's notes: its server's name, and its path.
const OWNER_NOTE: &str = "owner";
/// Among a folder's notes: the path of the notes of a copy that has taken its place.
pub(crate) const SUCCESSOR_NOTE: &str = "successor";
/// In a folder, and its copy among the notes.
const SIGNING_KEY: &str = "signing.key";
const RESIDENTS_NOTE_SEED: u32 = u32::from_le_bytes(*b"res1");

/// Reads the count that is recorded for a database.
type CountOf = fn(&Path) -> io::Result<u64>;

/// The paths of a data folder.
#[derive(Clone, Debug)]
pub struct Folder {
    path: PathBuf,
    /// Outside the folder, where each `.count` file has a twin.
    age_notes: Option<PathBuf>,
}

impl Folder {
    /// Makes the folder if it is not there, and closes it to other users.
    pub(crate) fn create(path: &Path) -> io::Result<Self> {
        files::create_private_folder(path)?;
        files::create_private_folder(&path.join("rooms"))?;
        let folder = Self { path: path.into(), age_notes: None };
        files::create_private_folder(&folder.place_of_notes()).map(|()| folder)
    }

    /// Has the folder's age noted somewhere below `place`. Servers behind a load balancer share a
    /// name and perhaps that place, so the notes are named after the folder's path too.
    ///
    /// That path may be a link, which leads to a new disk one day. So the notes have two names, after
    /// the path as it is given and after its target, and either finds them.
    pub(crate) fn note_age_in(
        &mut self,
        place: &Path,
        server_name: &str,
        count_of: CountOf,
    ) -> io::Result<()> {
        let given_path = PathBuf::from_iter(std::path::absolute(&self.path)?.components());
        let [given, target] = [given_path.clone(), fs::canonicalize(&self.path)?].map(|path| {
            let owner = format!("{server_name} {}", path.display());
            place.join(format!("roomstate-age-{}", short_hash(&owner)))
        });
        let has_notes = given.exists() || target.exists();
        let taken = self.take_notes(given, target, server_name, count_of);
        if !has_notes {
            files::unless_forbidden(taken)?;
        } else if let Err(error) = taken {
            let place = place.display();
            let reason =
                format!("cannot write the notes of the data folder's age in {place}: {error}");
            return Err(io::Error::new(error.kind(), reason));
        }
        if place == given_path.with_added_extension("notes") {
            self.notes().inspect(|it| signposts::point_to(it));
        }
        Ok(())
    }

    fn take_notes(
        &mut self,
        given: PathBuf,
        target: PathBuf,
        server_name: &str,
        count_of: CountOf,
    ) -> io::Result<()> {
        // Such a name is a link to notes that are lost.
        [&given, &target]
            .iter()
            .filter(|it| !it.exists())
            .try_for_each(|it| remove_if_there(it))?;
        // A folder that has moved may have left notes under each name. The later ones take in the others.
        let age =
            |notes: &Path| notes.exists().then(|| count_of(&notes.join("server.db"))).transpose();
        let (notes, other) =
            if age(&given)? > age(&target)? { (given, target) } else { (target, given) };
        files::create_private_folder(&notes)?;
        let notes = self.age_notes.insert(fs::canonicalize(notes)?);
        match fs::canonicalize(&other) {
            Ok(found) if found == *notes => (),
            Ok(found) => {
                take_in_notes(notes, &found, count_of).and_then(|()| fs::remove_dir_all(&other))?;
                files::link_to_sibling(&other, notes)?
            }
            Err(_) => files::link_to_sibling(&other, notes)?,
        }
        let owner = format!("{server_name}\n{}", fs::canonicalize(&self.path)?.display());
        match fs::read_to_string(notes.join(OWNER_NOTE)) {
            Ok(noted) if noted == owner => Ok(()),
            _ => replace(&notes.join(OWNER_NOTE), owner.as_bytes()),
        }
    }

    /// The notes beside ours that are of other folders of this name, and whether a server is running on each.
    pub(crate) fn other_notes(&self) -> Vec<(PathBuf, bool)> {
        let beside = self.notes().and_then(|it| fs::read_dir(it.parent()?).ok());
        self.of_other_folders(beside.into_iter().flatten().flatten().map(|it| it.path()))
    }

    /// Those among some notes that are of other folders of this name, and whether a server is running on each.
    pub(crate) fn of_other_folders(
        &self,
        notes: impl IntoIterator<Item = PathBuf>,
    ) -> Vec<(PathBuf, bool)> {
        let Some(own) = self.notes().and_then(owner_of) else { return Vec::new() };
        let of_other_folder = |notes: PathBuf| {
            let (_, path) =
                owner_of(&notes).filter(|(name, path)| *name == own.0 && *path != own.1)?;
            Some((notes, lock::is_locked(&path)))
        };
        notes.into_iter().filter_map(of_other_folder).collect()
    }

    /// Where the notes outside the folder are.
    pub(crate) fn notes(&self) -> Option<&Path> {
        self.age_notes.as_deref()
    }

    /// The note that goes with one of the databases. Inside the folder, only rooms have one.
    pub(crate) fn age_note(&self, database: &Path) -> Option<PathBuf> {
        let note = self.place_of_notes().join(database.file_name()?).with_extension("count");
        (self.has_notes_outside() || database != self.server_file()).then_some(note)
    }

    /// Where a copy of the folder's own signing key outlasts it.
    pub fn noted_signing_key(&self) -> Option<PathBuf> {
        Some(self.age_notes.as_ref()?.join(SIGNING_KEY))
    }

    /// Whether the folder's age is noted outside it.
    pub fn has_notes_outside(&self) -> bool {
        self.age_notes.is_some()
    }

    fn place_of_notes(&self) -> PathBuf {
        self.age_notes.clone().unwrap_or_else(|| self.path.join("counts"))
    }

    /// The replicas that can list all rooms of this folder, if that is noted beside its age.
    pub fn noted_replicas(&self) -> Option<Vec<ServerName>> {
        let note = fs::read(self.replicas_note()?).ok()?;
        Some(String::from_utf8_lossy(&note).lines().map(ServerName::from).collect())
    }

    /// Changes the [noted replicas](Self::noted_replicas). A failure is only logged, as for any note.
    /// A write that is cut off leaves fewer of them, which is safe.
    pub fn note_replicas(&self, replicas: &[ServerName]) {
        let is_news = self.noted_replicas().as_deref() != Some(replicas);
        let Some(note) = self.replicas_note().filter(|_| is_news) else { return };
        let write = || {
            let mut file =
                files::private_file().write(true).create(true).truncate(true).open(&note)?;
            io::Write::write_all(
                &mut file,
                String::from_iter(replicas.iter().map(|it| format!("{it}\n"))).as_bytes(),
            )?;
            file.sync_all().and_then(|()| files::sync_folder_of(&note))
        };
        if let Err(error) = write() {
            tracing::warn!(%error, "cannot note the replicas in `age_notes`");
        }
    }

    fn replicas_note(&self) -> Option<PathBuf> {
        Some(self.age_notes.as_ref()?.join("replicas"))
    }

    /// What was last [noted](Self::set_residents_note) about a room, unless that is lost or damaged.
    pub fn residents_note(&self, room_id: &RoomId) -> Option<Vec<u8>> {
        let stored = fs::read(self.residents_note_file(room_id)).ok()?;
        Some(checksum::unwrap(RESIDENTS_NOTE_SEED, &stored).ok()?.to_vec())
    }

    /// Notes a room's known residents durably, where they outlast its file, and if possible the folder.
    pub fn set_residents_note(&self, room_id: &RoomId, note: &[u8]) -> io::Result<()> {
        let note = checksum::wrap(RESIDENTS_NOTE_SEED, note);
        files::unless_gone(replace(&self.residents_note_file(room_id), &note)).map(drop)
    }

    pub(crate) fn residents_note_file(&self, room_id: &RoomId) -> PathBuf {
        let file = self.room_file(room_id);
        let outside = self.age_note(&file).filter(|_| self.has_notes_outside());
        outside.unwrap_or(file).with_extension("residents")
    }

    /// Removes the notes of all rooms' ages, which are about another folder than this one.
    pub(crate) fn remove_age_notes_of_rooms(&self) -> io::Result<()> {
        for entry in fs::read_dir(self.place_of_notes())? {
            let note = Some(entry?.path())
                .filter(|it| it.extension().is_some_and(|it| it == "count"))
                .filter(|it| self.age_note(&self.server_file()).as_ref() != Some(it));
            note.iter().try_for_each(|it| remove_if_there(it))?;
        }
        Ok(())
    }

    /// The signing key, unless the settings name another file.
    pub fn signing_key(&self) -> PathBuf {
        self.path.join(SIGNING_KEY)
    }

    /// The database of the server's own records.
    pub fn server_file(&self) -> PathBuf {
        self.path.join("server.db")
    }

    /// The keys that come with a backup.
    pub fn restored_keys(&self) -> PathBuf {
        self.path.join("backup-keys.json")
    }

    /// The file that has the checksum of the [restored keys](Self::restored_keys), and what it
    /// holds for these keys.
    pub fn restored_keys_checksum(&self, keys: &[u8]) -> (PathBuf, Vec<u8>) {
        (self.path.join("backup-keys.sum"), Sha256::digest(keys).to_vec())
    }

    /// The empty file that tells the next start that this folder was restored from a backup.
    pub fn restored_marker(&self) -> PathBuf {
        self.path.join("rebuilding")
    }

    /// The path of one of these files, relative to the folder.
    pub fn within<'a>(&self, file: &'a Path) -> &'a Path {
        file.strip_prefix(&self.path).unwrap_or(file)
    }

    /// A room's database. A room ID can hold any character, so the file is named by its hash.
    pub fn room_file(&self, room_id: &RoomId) -> PathBuf {
        self.path.join("rooms").join(short_hash(room_id) + ".db")
    }

    /// The state at this server's join of a room.
    pub fn state_file(&self, room_id: &RoomId) -> PathBuf {
        self.joins().join(self.room_file(room_id).file_stem().unwrap_or_default())
    }

    /// A member's copy of the current state of a room.
    pub fn current_state_file(&self, room_id: &RoomId) -> PathBuf {
        self.states().join(self.room_file(room_id).file_name().unwrap_or_default())
    }

    pub(crate) fn states(&self) -> PathBuf {
        self.path.join("states")
    }

    pub(crate) fn joins(&self) -> PathBuf {
        self.path.join("joins")
    }

    /// The files in `rooms/` that have this extension.
    pub(crate) fn room_files(&self, extension: &str) -> io::Result<Vec<PathBuf>> {
        let entries = fs::read_dir(self.path.join("rooms"))?;
        let mut files = entries.map(|entry| Ok(entry?.path())).collect::<io::Result<Vec<_>>>()?;
        files.retain(|file| file.extension().is_some_and(|it| it == extension));
        files.sort();
        Ok(files)
    }

    /// The copies that are kept of a database and of its write-ahead log.
    pub(crate) fn damaged_copies_of(&self, file: &Path) -> Vec<PathBuf> {
        let name = file.file_name().unwrap_or_default().as_encoded_bytes();
        let all = fs::read_dir(self.path.join("damaged")).into_iter().flatten().flatten();
        let copies = all.filter(|it| it.file_name().as_encoded_bytes().starts_with(name));
        copies.map(|it| it.path()).collect()
    }

    /// Keeps a damaged file for the operator, before it is replaced.
    pub fn keep_damaged(&self, file: &Path) -> io::Result<()> {
        if let Err(error) = fs::hard_link(file, self.place_for_damaged(file)?) {
            tracing::warn!(%error, "cannot keep the damaged file");
        }
        Ok(())
    }

    /// The same for what a file held a moment ago.
    pub(crate) fn keep_damaged_bytes(&self, file: &Path, bytes: &[u8]) {
        let write = |kept: PathBuf| {
            let mut copy = files::private_file().write(true).create_new(true).open(&kept)?;
            copy.write_all(bytes).and_then(|()| copy.sync_all())?;
            files::sync_folder_of(&kept)
        };
        if let Err(error) = self.place_for_damaged(file).and_then(write) {
            tracing::warn!(%error, "cannot keep the damaged file");
        }
    }

    /// An earlier copy may hold what a repair could not read, so it stays. Only the last place is
    /// used again, so that a failing disk does not also fill up.
    fn place_for_damaged(&self, file: &Path) -> io::Result<PathBuf> {
        let first = self.path.join("damaged").join(file.file_name().unwrap_or_default());
        files::create_private_folder(&self.path.join("damaged"))?;
        let [earlier @ .., last] = ["", "2", "3", "4"].map(|it| first.with_added_extension(it));
        let place = earlier.into_iter().find(|it| !it.exists()).unwrap_or(last);
        remove_if_there(&place).map(|()| place)
    }
}

/// The server's name and the folder that some notes are about.
pub(crate) fn owner_of(notes: &Path) -> Option<(String, PathBuf)> {
    let note = fs::read_to_string(notes.join(OWNER_NOTE)).ok()?;
    note.split_once('\n').map(|(name, path)| (name.to_owned(), PathBuf::from(path)))
}

/// The notes of the copy that has taken the place of the folder with these.
pub(crate) fn successor_of(notes: &Path) -> Option<PathBuf> {
    let noted = fs::read_to_string(notes.join(SUCCESSOR_NOTE)).ok().map(Into::into);
    signposts::successor_of(notes).filter(|it| have_one_key(notes, it)).or(noted)
}

/// Whether two folders hold the same signing key. Unrelated servers share the place of [`signposts`], and may share a name.
pub(crate) fn have_one_key(notes: &Path, others: &Path) -> bool {
    let key_of = |notes: &Path| {
        let in_folder = || fs::read(owner_of(notes)?.1.join(SIGNING_KEY)).ok();
        fs::read(notes.join(SIGNING_KEY)).ok().or_else(in_folder)
    };
    key_of(notes).is_some_and(|key| key_of(others) == Some(key))
}

/// Copies from `others` what `notes` lack, and all about each database that has a higher count there.
pub(crate) fn take_in_notes(notes: &Path, others: &Path, count_of: CountOf) -> io::Result<()> {
    let count = |note: &Path| {
        let has_own_count = note.extension().is_some_and(|it| it == "count" || it == "residents");
        let database = if has_own_count { note.into() } else { note.with_file_name("server.db") };
        if database.with_extension("count").exists() { count_of(&database) } else { Ok(0) }
    };
    let mut files =
        fs::read_dir(others)?.map(|it| Ok(it?.path())).collect::<io::Result<Vec<_>>>()?;
    files.retain(|it| !it.ends_with(OWNER_NOTE) && !it.ends_with(SUCCESSOR_NOTE));
    // The counts come last, since they decide about the rest, also after a crash.
    files.sort_by_key(|it| it.extension().is_some_and(|it| it == "count"));
    for other in files {
        let note = notes.join(other.file_name().unwrap_or_default());
        if !note.exists() || count(&other)? > count(&note)? {
            replace(&note, &fs::read(other)?)?;
        }
    }
    Ok(())
}

/// Writes a file durably: all of it, or nothing.
pub(crate) fn replace(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let unfinished = path.with_extension("unfinished");
    let mut file =
        files::private_file().write(true).create(true).truncate(true).open(&unfinished)?;
    file.write_all(bytes).and_then(|()| file.sync_all())?;
    fs::rename(unfinished, path)?;
    files::sync_folder_of(path)
}

fn short_hash(text: &str) -> String {
    Sha256::digest(text)[..16].iter().map(|it| format!("{it:02x}")).collect()
}
