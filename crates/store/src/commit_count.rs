//! How many commits a database must have, kept outside it.
//!
//! SQLite takes a damaged write-ahead log for one that a crash has torn, and drops its end without
//! a word. An emptied file is a new database to it. Neither can be seen from inside the database.
//!
//! ```text
//! file   = copy copy events?
//! copy   = commits[8] checksum[4]                     little-endian
//! events = commits[8] count[8] sum[16] checksum[4]    a room's, if its commits are the copies'
//! ```
//!
//! The count is written after the database's own fsync, so a crash never leaves it too high. It is
//! synced before anybody hears of the commit, so it is never too low for what was acknowledged. A
//! torn write or a flipped bit spoils only one of the two copies.
//!
//! A folder that is put back whole brings its old counts along. So each count is also noted outside
//! the folder, if there is a place for that. A note is synced like the count, or a power cut
//! could leave it as old as a copy of the folder. One that is missing only fails to tell.
//!
//! Without such a place, a room's note is in the folder but not among that room's files, which may be
//! put back together. That note is not synced, so a power cut may leave it some seconds behind.
//!
//! A note never goes down, or the next copy would pass. An old database counts on from its note.

use std::fs::File;
use std::io::{self, Read};
use std::panic::resume_unwind;
use std::path::{Path, PathBuf};
use std::thread::{self, ScopedJoinHandle};
use std::time::{Duration, Instant};

use crate::event_sum::EventSum;
use crate::files::{is_bad_sector, private_file, remove_if_there, sync_folder_of, unless_gone};
use crate::{Folder, checksum};

pub(crate) const EXTENSION: &str = "count";
const COPY_BYTES: usize = 12;
/// Not zero, so that a file of zeros has a wrong checksum.
const CHECKSUM_SEED: u32 = u32::from_le_bytes(*b"cnt1");
/// Starting a thread takes a tenth of this.
const WORTH_A_THREAD: Duration = Duration::from_micros(500);

#[derive(Debug)]
pub(crate) struct CommitCount {
    file: File,
    /// `None` if the file was missing, or has no intact copy.
    recorded: Option<u64>,
    is_synced: bool,
    /// Whether the last sync was [worth a thread](WORTH_A_THREAD).
    is_slow: bool,
    note: Option<Box<Self>>,
}

impl CommitCount {
    /// The count file of a database.
    pub fn path(database: &Path) -> PathBuf {
        database.with_extension(EXTENSION)
    }

    pub fn open(database: &Path) -> io::Result<Self> {
        Self::open_with(database, true)
    }

    fn open_with(database: &Path, is_synced: bool) -> io::Result<Self> {
        let path = Self::path(database);
        let open = || private_file().read(true).write(true).create(true).open(&path);
        let (mut file, mut bytes) = (open()?, Vec::new());
        match (&file).take(2 * COPY_BYTES as u64).read_to_end(&mut bytes) {
            // Writing a part of that sector would read it first, so the count begins in a new file.
            Err(error) if is_bad_sector(&error) => {
                file = remove_if_there(&path).and_then(|()| open())?
            }
            read => _ = read?,
        }
        if bytes.is_empty() && is_synced {
            sync_folder_of(&path)?;
        }
        let intact = |copy| checksum::unwrap(CHECKSUM_SEED, copy).ok()?.try_into().ok();
        let recorded = bytes.chunks(COPY_BYTES).filter_map(intact).map(u64::from_le_bytes).max();
        Ok(Self { file, recorded, is_synced, is_slow: false, note: None })
    }

    /// Like [`open`](Self::open), with the note that the folder has for this database.
    pub fn open_in(folder: &Folder, database: &Path) -> io::Result<Self> {
        let open = |note: PathBuf| Self::open_with(&note, folder.has_notes_outside());
        let note =
            folder.age_note(database).map(|note| unless_gone(open(note))).transpose()?.flatten();
        Ok(Self { note: note.map(Box::new), ..Self::open(database)? })
    }

    /// Whether the note has seen a later database than one with this many commits.
    pub fn is_older_than_noted(&self, commits: u64) -> bool {
        self.noted() > commits
    }

    /// How many commits the note has seen.
    pub fn noted(&self) -> u64 {
        self.note.as_ref().and_then(|note| note.recorded).unwrap_or_default()
    }

    /// The count that is recorded for a database, or zero.
    pub fn recorded_of(database: &Path) -> io::Result<u64> {
        Ok(Self::open(database)?.recorded.unwrap_or_default())
    }

    /// Starts the count of a database that had none.
    pub fn begin(database: &Path) -> io::Result<()> {
        let mut count = Self::open(database)?;
        if count.recorded.is_none() { count.write(0) } else { Ok(()) }
    }

    /// Whether the file was there, with an intact copy.
    pub fn is_readable(&self) -> bool {
        self.recorded.is_some()
    }

    /// What is wrong, if a database with this many commits may have lost some.
    pub fn shortfall(&self, commits: u64) -> Option<String> {
        match self.recorded {
            Some(recorded) if recorded <= commits => None,
            Some(recorded) => Some(format!("has {commits} of its {recorded} commits")),
            None => Some("may have lost commits: the file that counts them is unreadable".into()),
        }
    }

    /// The events that a room had at its last commit, if this file says so.
    pub fn events_in(file: &Path) -> Option<EventSum> {
        let bytes = std::fs::read(file).ok()?;
        let events = checksum::unwrap(CHECKSUM_SEED, bytes.get(2 * COPY_BYTES..)?).ok()?;
        let (commits, events) = events.split_first_chunk()?;
        let (count, sum) = events.split_first_chunk()?;
        let (count, sum) = (u64::from_le_bytes(*count), u128::from_le_bytes(sum.try_into().ok()?));
        (Self::recorded_of(file).ok()? == u64::from_le_bytes(*commits))
            .then_some(EventSum { count, sum })
    }

    /// Records the count durably.
    pub fn write(&mut self, commits: u64) -> io::Result<()> {
        self.write_with(commits, None)
    }

    /// The same, with the events that a room has after so many commits.
    pub fn write_with(&mut self, commits: u64, events: Option<EventSum>) -> io::Result<()> {
        let mut bytes = checksum::wrap(CHECKSUM_SEED, &commits.to_le_bytes()).repeat(2);
        if let Some(EventSum { count, sum }) = events {
            let fields = [&commits.to_le_bytes()[..], &count.to_le_bytes(), &sum.to_le_bytes()];
            bytes.extend(checksum::wrap(CHECKSUM_SEED, &fields.concat()));
        }
        self.overwrite(&bytes)?;
        self.note.iter_mut().try_for_each(|note| note.overwrite(&bytes))?;
        self.sync_with_note()?;
        self.recorded = Some(commits);
        self.note.iter_mut().for_each(|note| note.recorded = Some(commits));
        Ok(())
    }

    fn overwrite(&mut self, bytes: &[u8]) -> io::Result<()> {
        #[cfg(unix)]
        return std::os::unix::fs::FileExt::write_all_at(&self.file, bytes, 0);
        #[cfg(not(unix))]
        io::Seek::rewind(&mut self.file).and_then(|()| io::Write::write_all(&mut self.file, bytes))
    }

    /// Both follow the database's own sync, and neither needs the other. So a slow disk gets them side by side.
    fn sync_with_note(&mut self) -> io::Result<()> {
        let note = self.note.as_deref().filter(|it| it.is_synced);
        let sync_note = || note.map_or(Ok(()), |it| it.file.sync_data());
        self.is_slow = thread::scope(|scope| {
            // Without a thread to spare, they are synced in turn.
            let spawn = || thread::Builder::new().spawn_scoped(scope, sync_note).ok();
            let beside = (self.is_slow && note.is_some()).then(spawn).flatten();
            let began = Instant::now();
            if self.is_synced {
                self.file.sync_data()?;
            }
            let is_slow = began.elapsed() > WORTH_A_THREAD;
            let join = |it: ScopedJoinHandle<_>| it.join().unwrap_or_else(|it| resume_unwind(it));
            beside.map_or_else(sync_note, join).map(|()| is_slow)
        })?;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    /// `/dev/null` takes every write, and fails every sync.
    #[test]
    #[cfg(target_os = "linux")]
    fn a_note_counts_only_once_it_is_synced() {
        let folder = tempfile::tempdir().unwrap();
        let mut count = CommitCount::open(&folder.path().join("room.db")).unwrap();
        let file = File::options().write(true).open("/dev/null").unwrap();
        count.note = Some(Box::new(CommitCount {
            file,
            recorded: None,
            is_synced: true,
            is_slow: false,
            note: None,
        }));
        for is_slow in [false, true] {
            count.is_slow = is_slow;
            assert!(count.write(2).is_err());
            assert!(!count.is_older_than_noted(1));
        }
    }

    #[test]
    fn neither_a_torn_write_nor_a_flipped_bit_loses_the_count() {
        let folder = tempfile::tempdir().unwrap();
        let database = folder.path().join("room.db");
        let [old, new] = [255, 256].map(|commits| {
            CommitCount::open(&database).unwrap().write(commits).unwrap();
            fs::read(CommitCount::path(&database)).unwrap()
        });
        let read = |bytes: &[u8]| {
            fs::write(CommitCount::path(&database), bytes).unwrap();
            CommitCount::open(&database).unwrap().recorded
        };
        for written in 0..new.len() {
            let torn = [&new[..written], &old[written..]].concat();
            assert!(matches!(read(&torn), Some(255 | 256)), "torn after {written} bytes");
        }
        for bit in 0..8 * new.len() {
            let mut flipped = new.clone();
            flipped[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(read(&flipped), Some(256));
        }
        assert_eq!([read(&[]), read(&[0; 24])], [None, None]);
    }
}
