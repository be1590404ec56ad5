//! A note in the machine's memory, which outlasts a server's process and does not go back with any disk.
//!
//! Nothing on a disk tells a crash from a crash after which that whole disk was put back. This note does, until the
//! machine reboots. It has the commits of each database that one run has written, and `server.db` has its name. The next
//! start takes it away. One that is missing only fails to tell.
//!
//! ```text
//! file = folder line*         the folder's path, padded to a multiple of 64 bytes
//! line = database commits     64 bytes, so that a kill cannot tear it
//! ```

use std::collections::HashMap;
use std::fs::{self, File};
use std::io::{self, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};

use parking_lot::Mutex;

use crate::files::{private_file, remove_if_there};

const PREFIX: &str = "roomstate-run-";
const LINE_BYTES: usize = 64;

/// Reads the commits that a database must have.
type CountOf = fn(&Path) -> Option<u64>;

/// The note of one data folder.
#[derive(Debug)]
pub struct BootNote {
    folder: PathBuf,
    state: Mutex<State>,
}

#[derive(Debug, Default)]
struct State {
    is_folder_as_left: bool,
    /// The number of each database's line, and its commits.
    lines: HashMap<PathBuf, (usize, u64)>,
    written: Option<Written>,
}

#[derive(Debug)]
struct Written {
    path: PathBuf,
    file: File,
    header_bytes: usize,
}

impl BootNote {
    pub(crate) fn new(folder: &Path) -> io::Result<Self> {
        Ok(Self { folder: fs::canonicalize(folder)?, state: Mutex::default() })
    }

    /// Whether the last run had begun its note, and this start has found all that it wrote.
    pub fn is_folder_as_left(&self) -> bool {
        self.state.lock().is_folder_as_left
    }

    /// Leaves the note from now on, under a new `name`.
    pub(crate) fn begin(&self, name: &str) -> io::Result<()> {
        self.remove_abandoned();
        let (path, mut state) = (path_of(name), self.state.lock());
        match self.create(path.clone(), &state) {
            Ok(written) => state.written = Some(written),
            Err(error) => {
                tracing::warn!(%error, note = %path.display(), "cannot leave a note in the machine's memory");
                if self.is_ours(&path) {
                    remove_if_there(&path)?;
                }
            }
        }
        Ok(())
    }

    /// Holds the folder against the last run's note, and removes that. This comes before any commit.
    pub(crate) fn take_last(&self, name: &str, count_of: CountOf) -> io::Result<()> {
        let path = path_of(name);
        if !self.is_ours(&path) {
            return Ok(());
        }
        let note = fs::read_to_string(&path).unwrap_or_default();
        let lines = Vec::from_iter(note.lines().skip(1));
        let has_all =
            !lines.is_empty() && lines.iter().all(|it| self.has(it, count_of) == Some(true));
        self.state.lock().is_folder_as_left = has_all;
        remove_if_there(&path)
    }

    /// Notes a database's commits, before anybody hears of the last. A note that would fall behind is removed.
    pub(crate) fn write(&self, database: &Path, commits: u64) -> io::Result<()> {
        let mut state = self.state.lock();
        let line = state.lines.get(database).map_or(state.lines.len(), |it| it.0);
        state.lines.insert(database.into(), (line, commits));
        match state.written.take_if(|it| it.write(line, database, commits).is_err()) {
            Some(failed) => remove_if_there(&failed.path),
            None => Ok(()),
        }
    }

    /// A room's file that is gone was deleted, or else `server.db` makes that a known loss.
    fn has(&self, line: &str, count_of: CountOf) -> Option<bool> {
        let (database, commits) = line.trim_end().split_once(' ')?;
        let (file, commits) = (self.folder.join(database), commits.parse().ok()?);
        Some(!file.exists() || count_of(&file)? >= commits)
    }

    fn create(&self, path: PathBuf, state: &State) -> io::Result<Written> {
        let mut file = private_file().write(true).create_new(true).open(&path)?;
        let mut header = self.folder.to_string_lossy().replace('\n', "?").into_bytes();
        header.resize((header.len() + 1).next_multiple_of(LINE_BYTES) - 1, b' ');
        header.push(b'\n');
        file.write_all(&header)?;
        let mut written = Written { path, file, header_bytes: header.len() };
        for (database, (line, commits)) in &state.lines {
            written.write(*line, database, *commits)?;
        }
        Ok(written)
    }

    /// Removes the notes of folders that are gone, which no start would take away.
    fn remove_abandoned(&self) {
        let all = fs::read_dir(place()).into_iter().flatten().flatten();
        let notes = all.filter(|it| it.file_name().to_string_lossy().starts_with(PREFIX));
        for path in notes.map(|it| it.path()).filter(|it| self.is_ours(it)) {
            let note = fs::read_to_string(&path).unwrap_or_default();
            if note.split_once('\n').is_some_and(|it| !Path::new(it.0.trim_end()).exists()) {
                let _ = fs::remove_file(path);
            }
        }
    }

    /// Every user can make files in that place.
    fn is_ours(&self, note: &Path) -> bool {
        #[cfg(unix)]
        let owner = |it: fs::Metadata| std::os::unix::fs::MetadataExt::uid(&it);
        #[cfg(not(unix))]
        let owner = drop;
        let note = fs::symlink_metadata(note).ok().filter(|it| it.is_file()).map(owner);
        note.is_some() && note == fs::metadata(&self.folder).ok().map(owner)
    }
}

impl Written {
    fn write(&mut self, line: usize, database: &Path, commits: u64) -> io::Result<()> {
        let text = format!("{} {commits}", database.display());
        self.file.seek(SeekFrom::Start((self.header_bytes + line * LINE_BYTES) as u64))?;
        self.file.write_all(format!("{text:0$}\n", LINE_BYTES - 1).as_bytes())
    }
}

/// systemd empties `/dev/shm` of a service's files when that stops, and gives it a place in `/run` instead.
fn place() -> PathBuf {
    std::env::var_os("RUNTIME_DIRECTORY").map_or_else(|| "/dev/shm".into(), PathBuf::from)
}

fn path_of(name: &str) -> PathBuf {
    place().join(format!("{PREFIX}{}", name.replace('/', "")))
}
