//! The data folder.
//!
//! ```text
//! signing.key      unless the settings put it elsewhere
//! server.db        the list of rooms, keys, peers, parked events
//! rooms/HASH.db    one room's events and whatever was signed about them
//! joins/HASH       the state at a join, until the room has been recomputed
//! backup-keys.json from a backup: the keys that were known when it ended
//! rebuilding       there from when a loss is noticed, or a backup unpacked, until every peer has been heard
//! damaged/         files that failed a checksum, kept for the operator to look at or delete
//! ```

use std::path::{Path, PathBuf};
use std::{fs, io};

use roomstate_store::{Database, is_damage, sync_folder_of};
use sha2::{Digest, Sha256};

#[derive(Clone, Debug)]
pub(crate) struct Folder(PathBuf);

impl Folder {
    pub fn create(path: &Path) -> io::Result<Self> {
        let rooms = path.join("rooms");
        if !rooms.is_dir() {
            fs::create_dir_all(&rooms)?;
            sync_folder_of(&rooms)?;
            sync_folder_of(path)?;
        }
        Ok(Self(path.into()))
    }

    pub fn signing_key(&self) -> PathBuf {
        self.0.join("signing.key")
    }

    pub fn server_file(&self) -> PathBuf {
        self.0.join("server.db")
    }

    pub fn restored_keys(&self) -> PathBuf {
        self.0.join("backup-keys.json")
    }

    /// The path of one of these files from the folder.
    pub fn within<'a>(&self, file: &'a Path) -> &'a Path {
        file.strip_prefix(&self.0).unwrap_or(file)
    }

    /// A room ID can hold any character, so the file is named by its hash.
    pub fn room_file(&self, room_id: &str) -> PathBuf {
        let name: String =
            Sha256::digest(room_id)[..16].iter().map(|it| format!("{it:02x}")).collect();
        self.0.join("rooms").join(name + ".db")
    }

    pub fn state_file(&self, room_id: &str) -> PathBuf {
        self.0.join("joins").join(self.room_file(room_id).file_stem().unwrap_or_default())
    }

    pub fn room_files(&self) -> io::Result<Vec<PathBuf>> {
        let entries = fs::read_dir(self.0.join("rooms"))?;
        let mut files = entries.map(|entry| Ok(entry?.path())).collect::<io::Result<Vec<_>>>()?;
        files.retain(|file| file.extension().is_some_and(|extension| extension == "db"));
        files.sort();
        Ok(files)
    }

    /// Notes durably that this folder has lost something.
    pub fn note_loss(&self) -> io::Result<()> {
        fs::File::create(self.loss_file())?;
        sync_folder_of(&self.loss_file())
    }

    pub fn has_loss(&self) -> bool {
        self.loss_file().exists()
    }

    pub fn forget_loss(&self) -> io::Result<()> {
        remove_if_there(&self.loss_file())
    }

    pub fn loss_file(&self) -> PathBuf {
        self.0.join("rebuilding")
    }

    /// Moves a damaged database out of the way, and leaves in its place what can still be trusted.
    pub fn repair(&self, file: &Path) -> io::Result<()> {
        self.note_loss()?;
        // Until the last rename the damaged file stays where it is, so a crash only repeats this.
        let rescued = file.with_extension("rescued");
        remove_database(&rescued)?;
        let mut fresh = Database::open(&rescued)?;
        match Database::open(file) {
            Ok(mut damaged) => damaged.salvage(&mut fresh)?,
            Err(error) if is_damage(&error) => {}
            Err(error) => return Err(error),
        }
        fresh.close()?;

        // Only the latest is kept, so that a failing disk does not also fill up.
        let kept = self.0.join("damaged").join(file.file_name().unwrap_or_default());
        fs::create_dir_all(self.0.join("damaged"))?;
        remove_if_there(&kept)?;
        if let Err(error) = fs::hard_link(file, &kept) {
            tracing::warn!(%error, "cannot keep the damaged file");
        }
        remove_if_there(&journal_of(file))?;
        fs::rename(&rescued, file)?;
        sync_folder_of(file)
    }
}

pub(crate) fn remove_database(file: &Path) -> io::Result<()> {
    remove_if_there(&journal_of(file)).and_then(|()| remove_if_there(file))
}

fn journal_of(file: &Path) -> PathBuf {
    let mut name = file.as_os_str().to_owned();
    name.push("-wal");
    name.into()
}

pub(crate) fn remove_if_there(file: &Path) -> io::Result<()> {
    match fs::remove_file(file) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result,
    }
}
