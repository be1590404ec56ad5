//! One SQLite file: a log of numbered records, and blobs by shelf and name.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use roomstate_room::Log;
use rusqlite::{Connection, ErrorCode, OpenFlags, Params, Row};

use crate::checksum::{self, damage, place_of_blob, place_of_record};
use crate::frozen::{Freezer, Frozen};

/// The exclusive lock keeps a second process out, and spares the shared-memory file. The heap limit
/// is on all open files together, whose caches would otherwise add up to 2 MiB a room.
const SETUP: &str = "
    PRAGMA locking_mode = EXCLUSIVE;
    PRAGMA page_size = 8192;
    PRAGMA synchronous = FULL;
    PRAGMA fullfsync = ON;
    PRAGMA journal_mode = WAL;
    PRAGMA journal_size_limit = 8388608;
    PRAGMA cache_size = -2048;
    PRAGMA soft_heap_limit = 16777216;
    PRAGMA cell_size_check = ON;";

const SCHEMA: &str = "
    BEGIN;
    CREATE TABLE log (at INTEGER PRIMARY KEY, record BLOB NOT NULL);
    CREATE TABLE blobs (shelf TEXT NOT NULL, name BLOB NOT NULL, value BLOB NOT NULL,
                        PRIMARY KEY (shelf, name)) WITHOUT ROWID;
    PRAGMA user_version = 1;
    COMMIT;";

const CHECKPOINT: &str = "PRAGMA wal_checkpoint(TRUNCATE)";
const RESUME_CHECKPOINTS: &str = "PRAGMA wal_autocheckpoint = 1000";

const TALLY_SHELF: &str = "tally";

/// A durable [`Log`], with named blobs beside it.
///
/// Writes are visible at once, and become durable together at the next [`commit`](Self::commit).
/// Bytes that changed on disk give an error for which [`is_damage`](crate::is_damage) holds.
#[derive(Debug)]
pub struct Database {
    connection: Connection,
    /// After the connection, so that it is closed later.
    freezer: Freezer,
    tally: Tally,
    committed_tally: Tally,
    dirty: bool,
    /// The first error. SQLite may have rolled back by then, so nothing is committed after it.
    failure: Option<io::Error>,
}

/// Checksums cannot notice a record that is gone, but a count can.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
struct Tally {
    appended: u64,
    remaining: u64,
}

impl Database {
    /// Opens the file, or makes it. Fails while another `Database` has it open.
    pub fn open(path: &Path) -> io::Result<Self> {
        let flags = OpenFlags::SQLITE_OPEN_READ_WRITE
            | OpenFlags::SQLITE_OPEN_CREATE
            | OpenFlags::SQLITE_OPEN_NO_MUTEX;
        let connection = Connection::open_with_flags(path, flags).map_err(to_io)?;
        connection.busy_timeout(std::time::Duration::ZERO).map_err(to_io)?;
        connection.execute_batch(SETUP).map_err(to_io)?;
        let version = connection.pragma_query_value(None, "user_version", |row| row.get(0));
        match version.map_err(to_io)? {
            0 => {
                connection.execute_batch(SCHEMA).map_err(to_io)?;
                sync_folder_of(path)?;
            }
            1 => {}
            other @ i64::MIN.. => return Err(damage(format!("unknown format {other}"))),
        }
        // A killed process can leave a commit written but never synced. It is about to be served.
        connection.execute_batch(CHECKPOINT).map_err(to_io)?;
        let tally = Tally::default();
        let freezer = Freezer::new(path);
        let mut database = Self {
            connection,
            freezer,
            tally,
            committed_tally: tally,
            dirty: false,
            failure: None,
        };
        if let Some(bytes) = database.get(TALLY_SHELF, b"")? {
            database.tally = Tally::from_bytes(&bytes)?;
            database.committed_tally = database.tally;
        }
        Ok(database)
    }

    /// Opens a file that is worthless unless it is [closed](Self::close) and then synced. With no
    /// journal, a transaction of any size is written once and takes no extra space.
    pub fn open_unsynced(path: &Path) -> io::Result<Self> {
        let database = Self::open(path)?;
        let pragmas = "PRAGMA journal_mode = OFF; PRAGMA synchronous = OFF;";
        database.connection.execute_batch(pragmas).map_err(to_io)?;
        Ok(database)
    }

    /// Makes every write so far durable, with one fsync. Free if there were none.
    pub fn commit(&mut self) -> io::Result<()> {
        if let Some(failure) = &self.failure {
            return Err(copy_of(failure));
        }
        if self.tally != self.committed_tally {
            self.put(TALLY_SHELF, b"", &self.tally.to_bytes())?;
            self.committed_tally = self.tally;
        }
        if self.dirty {
            if self.freezer.thaw() {
                self.connection.execute_batch(RESUME_CHECKPOINTS).map_err(to_io)?;
            }
            self.execute("COMMIT", [])?;
            self.dirty = false;
        }
        Ok(())
    }

    /// Commits, and leaves everything in the one file, which can then be copied or renamed.
    pub fn close(mut self) -> io::Result<()> {
        self.commit()?;
        self.connection.execute_batch(CHECKPOINT).map_err(to_io)
    }

    /// Commits, and keeps the file as it then is, so that it can be copied. Later commits are as
    /// durable as ever, but stay in the journal, which grows until the result is dropped. While
    /// one copy is under way, another gets the same moment.
    pub fn freeze(&mut self) -> io::Result<Arc<Frozen>> {
        self.commit()?;
        if let Some(frozen) = self.freezer.current() {
            return Ok(frozen);
        }
        let pragmas = format!("{CHECKPOINT}; PRAGMA wal_autocheckpoint = 0");
        self.connection.execute_batch(&pragmas).map_err(|error| self.fail(to_io(error)))?;
        self.freezer.freeze()
    }

    /// Some bytes of a frozen file. `None` if it has been opened anew since.
    pub fn read_frozen(
        &mut self,
        frozen: &Frozen,
        bytes: Range<u64>,
    ) -> io::Result<Option<Vec<u8>>> {
        self.freezer.read(frozen, bytes)
    }

    /// Reads every blob, to find damage now and not when one is needed.
    pub fn check_blobs(&mut self) -> io::Result<()> {
        self.each_stored_blob(|_, _, value| value.map(drop))
    }

    /// Whether [`commit`](Self::commit) has something to do: writes to sync, or a failure to report.
    pub fn needs_commit(&self) -> bool {
        self.dirty || self.failure.is_some()
    }

    /// Whether a read or a write has failed, so that nothing more will be committed.
    pub fn has_failed(&self) -> bool {
        self.failure.is_some()
    }

    /// The number of records in the log.
    pub fn records(&self) -> u64 {
        self.tally.remaining
    }

    /// Stores a blob, in place of any that had its name.
    pub fn put(&mut self, shelf: &str, name: &[u8], value: &[u8]) -> io::Result<()> {
        let stored = checksum::wrap(place_of_blob(shelf, name), value);
        self.write("INSERT OR REPLACE INTO blobs VALUES (?, ?, ?)", (shelf, name, stored)).map(drop)
    }

    /// Reads a blob.
    pub fn get(&mut self, shelf: &str, name: &[u8]) -> io::Result<Option<Vec<u8>>> {
        let mut found = None;
        self.query("SELECT value FROM blobs WHERE shelf = ? AND name = ?", (shelf, name), |row| {
            found = Some(checksum::unwrap(place_of_blob(shelf, name), blob(row, 0)?)?.to_vec());
            Ok(())
        })?;
        Ok(found)
    }

    /// Removes a blob, if it is there.
    pub fn delete(&mut self, shelf: &str, name: &[u8]) -> io::Result<()> {
        self.write("DELETE FROM blobs WHERE shelf = ? AND name = ?", (shelf, name)).map(drop)
    }

    /// Visits the name and value of every blob on a shelf, in the order of their names.
    pub fn each(&mut self, shelf: &str, mut visit: impl FnMut(&[u8], &[u8])) -> io::Result<()> {
        self.query("SELECT name, value FROM blobs WHERE shelf = ? ORDER BY name", [shelf], |row| {
            let name = blob(row, 0)?;
            visit(name, checksum::unwrap(place_of_blob(shelf, name), blob(row, 1)?)?);
            Ok(())
        })
    }

    /// Copies what can still be trusted into an empty database, and commits it: the log as far as
    /// its first damaged record, and the intact blobs.
    pub fn salvage(&mut self, into: &mut Database) -> io::Result<()> {
        // The scans are expected to end in damage. A failure to write surfaces in the commit.
        let _ = self.scan(&mut |at, record| into.insert(at, record));
        let _ = self.each_stored_blob(|shelf, name, value| match value {
            Ok(value) if shelf != TALLY_SHELF => into.put(shelf, name, value),
            _ => Ok(()),
        });
        into.commit()
    }

    fn each_stored_blob(
        &mut self,
        mut visit: impl FnMut(&str, &[u8], io::Result<&[u8]>) -> io::Result<()>,
    ) -> io::Result<()> {
        self.query("SELECT shelf, name, value FROM blobs", [], |row| {
            let (shelf, name) = (String::from_utf8_lossy(blob(row, 0)?), blob(row, 1)?);
            visit(&shelf, name, checksum::unwrap(place_of_blob(&shelf, name), blob(row, 2)?))
        })
    }

    fn insert(&mut self, at: u64, record: &[u8]) -> io::Result<()> {
        let stored = checksum::wrap(place_of_record(at), record);
        self.write("INSERT INTO log VALUES (?, ?)", (at as i64, stored))?;
        self.tally = Tally { appended: at + 1, remaining: self.tally.remaining + 1 };
        Ok(())
    }

    fn write(&mut self, sql: &str, params: impl Params) -> io::Result<usize> {
        if let Some(failure) = &self.failure {
            return Err(copy_of(failure));
        }
        if !self.dirty {
            self.execute("BEGIN", [])?;
            self.dirty = true;
        }
        self.execute(sql, params)
    }

    fn execute(&mut self, sql: &str, params: impl Params) -> io::Result<usize> {
        let result = self.connection.prepare_cached(sql).and_then(|mut it| it.execute(params));
        result.map_err(|error| self.fail(to_io(error)))
    }

    fn query(
        &mut self,
        sql: &str,
        params: impl Params,
        mut visit: impl FnMut(&Row) -> io::Result<()>,
    ) -> io::Result<()> {
        let run = || {
            let mut statement = self.connection.prepare_cached(sql).map_err(to_io)?;
            let mut rows = statement.query(params).map_err(to_io)?;
            while let Some(row) = rows.next().map_err(to_io)? {
                visit(row)?;
            }
            Ok(())
        };
        run().map_err(|error| self.fail(error))
    }

    fn fail(&mut self, error: io::Error) -> io::Error {
        self.failure.get_or_insert_with(|| copy_of(&error));
        error
    }
}

impl Log for Database {
    fn append(&mut self, record: &[u8]) -> io::Result<u64> {
        let at = self.tally.appended;
        self.insert(at, record)?;
        Ok(at)
    }

    fn read(&mut self, at: u64, record: &mut Vec<u8>) -> io::Result<()> {
        let mut found = false;
        self.query("SELECT record FROM log WHERE at = ?", [at as i64], |row| {
            record.clear();
            record.extend_from_slice(checksum::unwrap(place_of_record(at), blob(row, 0)?)?);
            found = true;
            Ok(())
        })?;
        if found { Ok(()) } else { Err(self.fail(damage(format!("record {at} is gone")))) }
    }

    fn remove(&mut self, at: u64) -> io::Result<()> {
        let removed = self.write("DELETE FROM log WHERE at = ?", [at as i64])?;
        self.tally.remaining = self.tally.remaining.saturating_sub(removed as u64);
        Ok(())
    }

    fn scan(&mut self, visit: &mut dyn FnMut(u64, &[u8]) -> io::Result<()>) -> io::Result<()> {
        let (mut count, mut least) = (0, 0);
        self.query("SELECT at, record FROM log ORDER BY at", [], |row| {
            let at = row.get::<_, i64>(0).map_err(damage)? as u64;
            if at < least {
                return Err(damage("records are out of order"));
            }
            (count, least) = (count + 1, at.saturating_add(1));
            visit(at, checksum::unwrap(place_of_record(at), blob(row, 1)?)?)
        })?;
        if count != self.tally.remaining {
            return Err(self.fail(damage(format!("{count} of {} records", self.tally.remaining))));
        }
        Ok(())
    }
}

impl Tally {
    fn to_bytes(self) -> Vec<u8> {
        [self.appended.to_le_bytes(), self.remaining.to_le_bytes()].concat()
    }

    fn from_bytes(bytes: &[u8]) -> io::Result<Self> {
        let ([appended, remaining], []) = bytes.as_chunks() else {
            return Err(damage("the tally has the wrong length"));
        };
        let (appended, remaining) = (u64::from_le_bytes(*appended), u64::from_le_bytes(*remaining));
        Ok(Self { appended, remaining })
    }
}

fn blob<'row>(row: &'row Row, column: usize) -> io::Result<&'row [u8]> {
    row.get_ref(column).map_err(damage)?.as_bytes().map_err(damage)
}

/// Our statements are fixed and valid, so an error that is not the machine's is the file's.
fn to_io(error: rusqlite::Error) -> io::Error {
    match error.sqlite_error_code() {
        Some(ErrorCode::DiskFull) => io::Error::new(io::ErrorKind::StorageFull, error),
        Some(ErrorCode::DatabaseBusy | ErrorCode::DatabaseLocked) => {
            io::Error::new(io::ErrorKind::ResourceBusy, "another process is using this data")
        }
        Some(
            ErrorCode::SystemIoFailure
            | ErrorCode::CannotOpen
            | ErrorCode::OutOfMemory
            | ErrorCode::PermissionDenied
            | ErrorCode::ReadOnly,
        ) => io::Error::other(error),
        _ => damage(error),
    }
}

fn copy_of(error: &io::Error) -> io::Error {
    io::Error::new(error.kind(), error.to_string())
}

/// Makes the creation or renaming of a file durable.
pub fn sync_folder_of(path: &Path) -> io::Result<()> {
    let folder = path.parent().filter(|folder| !folder.as_os_str().is_empty());
    File::open(folder.unwrap_or(Path::new(".")))?.sync_all()
}
