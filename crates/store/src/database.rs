//! One SQLite file: a log of numbered records, and tables of keys and values.

use std::io;
use std::ops::Bound::{Excluded, Included, Unbounded};
use std::ops::{Range, RangeInclusive};
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use roomstate_room::{Log, Visit};
use rusqlite::config::DbConfig;
use rusqlite::{Connection, ErrorCode, OpenFlags, Params, Row};

use crate::checksum::{self, damage, place_of_record, place_of_row};
use crate::commit_count::CommitCount;
use crate::event_sum::EventSum;
use crate::files::{close_to_others, lacks_descriptors, private_file, sync_folder_of};
use crate::frozen::{Freezer, Frozen};
use crate::group_commit::{GroupCommit, Keys, Syncs};
use crate::record_counts::{self, RecordCounts};
use crate::syncing::{Syncing, Unsynced};
use crate::tables::{TALLY, Table};

/// The exclusive lock keeps a second process out, and spares the shared-memory file.
const SETUP_BEFORE_JOURNAL: &str = "
    PRAGMA locking_mode = EXCLUSIVE;
    PRAGMA page_size = 8192;
    PRAGMA synchronous = FULL;
    PRAGMA fullfsync = ON;";

/// The heap limit is on all open files together, whose caches would otherwise add up to 2 MiB a room.
/// An empty cache takes 20 pages at its first read, unless it is smaller than three. So it is emptied,
/// and gets its size only after that read. `secure_delete` zeroes the space of whatever is deleted or overwritten.
const SETUP: &str = "
    PRAGMA journal_size_limit = 8388608;
    PRAGMA cache_size = 2;
    PRAGMA shrink_memory;
    PRAGMA user_version;
    PRAGMA cache_size = -2048;
    PRAGMA soft_heap_limit = 16777216;
    PRAGMA secure_delete = ON;
    PRAGMA cell_size_check = ON;";

/// All tables share `blobs`, whose columns are the table, the key and the value.
const SCHEMA: &str = "
    BEGIN;
    CREATE TABLE log (at INTEGER PRIMARY KEY, record BLOB NOT NULL);
    CREATE TABLE blobs (shelf TEXT NOT NULL, name BLOB NOT NULL, value BLOB NOT NULL,
                        PRIMARY KEY (shelf, name)) WITHOUT ROWID;
    PRAGMA user_version = 1;
    COMMIT;";

const PUT: &str = "INSERT OR REPLACE INTO blobs VALUES (?, ?, ?)";
const CHECKPOINT: &str = "PRAGMA wal_checkpoint(TRUNCATE)";
/// The write-ahead log starts over after so many pages: one for every 64 records, within these bounds.
/// Syncing a file that has grown takes twice as long as syncing one that was overwritten, so a small
/// room keeps its log short. A large room takes in backlogs, which would fill a short one at once.
/// Starting over costs three syncs under the lock, so a database that many threads share has the longest.
const JOURNAL_PAGES: RangeInclusive<u64> = 64..=1024;

/// Checking the records of a larger file would delay the start further. Each is checked when it is
/// read, and all are in the background.
const MAX_BYTES_CHECKED_AT_ONCE: u64 = 64 << 20;

/// How many records one slice of the log's check reads, in about a millisecond.
const RECORDS_CHECKED_AT_ONCE: u64 = 2048;

/// A durable [`Log`], with tables of keys and values beside it.
///
/// Writes are visible at once, and become durable together at the next [`commit`](Self::commit).
/// Bytes that changed on disk give an error for which [`is_damage`](crate::is_damage) holds.
#[derive(Debug)]
pub struct Database {
    connection: Connection,
    /// This comes after the connection, so that it is closed later.
    freezer: Freezer,
    counts: RecordCounts,
    syncing: Syncing,
    /// The file's path, while SQLite [leaves the syncing to us](Self::defer_syncs).
    deferred: Option<PathBuf>,
    /// Whether many threads [share](Self::share_syncs) this database.
    group: Option<GroupCommit>,
    unchecked: Option<Unchecked>,
    /// SQLite's `wal_autocheckpoint`, if it has been set.
    journal_pages: Option<u64>,
    needs_scrub: bool,
    /// Whether one of our own [copied](crate::copied) rows has changed, and nobody has been told.
    pub(crate) has_rows_to_copy: bool,
    /// A room's resolved events, and whether they [go into the count](crate::note_events).
    pub(crate) events: Option<EventSum>,
    pub(crate) are_events_noted: bool,
    dirty: bool,
    /// The first error. SQLite may have rolled back by then, so nothing is committed after it.
    failure: Option<io::Error>,
}

/// The part of the log that has yet to be checked.
#[derive(Debug, Default)]
struct Unchecked {
    start: u64,
    /// How many records lie before it.
    before: u64,
}

impl Database {
    /// Opens the file, or makes it. Fails while another `Database` has it open.
    pub fn open(path: &Path) -> io::Result<Self> {
        let mut database = Self::connect(path)?;
        database.read_counts()?;
        Ok(database)
    }

    /// How many commits SQLite finds. Unlike opening, this leaves the write-ahead log as it is.
    pub(crate) fn peek_commits(path: &Path) -> io::Result<u64> {
        // SQLite would delete the log of an empty file.
        if !std::fs::metadata(path).is_ok_and(|it| it.len() > 1) {
            return Ok(0);
        }
        let connection = connection_to(path)?;
        connection
            .set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, true)
            .map_err(to_io)?;
        connection.execute_batch("PRAGMA locking_mode = EXCLUSIVE").map_err(to_io)?;
        if version_of(&connection)? == 0 {
            return Ok(0);
        }
        Ok(Self::over(connection, path).stored_counts()?.commits)
    }

    /// Whether the file alone is undamaged and has more commits than these. Nothing is written.
    pub(crate) fn is_whole_and_newer(path: &Path, commits: u64) -> bool {
        Self::check_alone(path, |counts| counts.commits > commits).is_ok()
    }

    /// Opens a file to read it past any other connection's cache, and without its write-ahead log.
    fn open_alone(path: &Path) -> io::Result<Self> {
        // SQLite ignores the write-ahead log of an immutable file.
        let bytes = path.as_os_str().as_encoded_bytes().iter();
        let escaped = String::from_iter(bytes.map(|byte| format!("%{byte:02x}")));
        let flags = OpenFlags::SQLITE_OPEN_READ_ONLY | OpenFlags::SQLITE_OPEN_URI;
        let opened = Connection::open_with_flags(format!("file:{escaped}?immutable=1"), flags);
        Ok(Self::over(opened.map_err(to_io)?, path))
    }

    /// Checks all of a file in that way.
    fn check_alone(path: &Path, is_expected: impl FnOnce(RecordCounts) -> bool) -> io::Result<()> {
        let mut alone = Self::open_alone(path)?;
        alone.counts = alone.stored_counts()?;
        if !is_expected(alone.counts) {
            return Err(damage("the file lacks commits"));
        }
        alone.check_rows_and_structure()?;
        alone.scan(&mut |_, _| Ok(()))
    }

    fn connect(path: &Path) -> io::Result<Self> {
        // SQLite would make a file that everybody can read. Its log gets the file's rights.
        match private_file().write(true).create_new(true).open(path) {
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => close_to_others(path),
            other => drop(other?),
        }
        let connection = connection_to(path)?;
        let is_read_only = || connection.is_readonly(rusqlite::MAIN_DB).map_err(to_io);
        let is_writable_file = !is_read_only()?;
        let setup = set_up(&connection);
        if is_writable_file && is_read_only()? {
            return Err(damage("the file's header forbids writing"));
        }
        setup?;
        match version_of(&connection)? {
            0 => connection.execute_batch(SCHEMA).map_err(to_io)?,
            1 => {}
            other => return Err(damage(format!("unknown format {other}"))),
        }
        // The write-ahead log may be new too, and SQLite overlooks it if its own sync of the folder fails.
        sync_folder_of(path)?;
        // A killed process can leave a commit written but never synced. It is about to be served.
        connection.execute_batch(CHECKPOINT).map_err(to_io)?;
        Ok(Self::over(connection, path))
    }

    fn over(connection: Connection, path: &Path) -> Self {
        let (freezer, counts) = (Freezer::new(path), RecordCounts::default());
        Self {
            connection,
            freezer,
            counts,
            syncing: Syncing::default(),
            deferred: None,
            group: None,
            unchecked: None,
            journal_pages: None,
            needs_scrub: false,
            has_rows_to_copy: false,
            events: None,
            are_events_noted: false,
            dirty: false,
            failure: None,
        }
    }

    fn stored_counts(&mut self) -> io::Result<RecordCounts> {
        let rows = record_counts::ROWS.iter().filter_map(|key| self.get(TALLY, key).transpose());
        let bytes = rows.collect::<io::Result<Vec<_>>>()?.concat();
        if bytes.is_empty() {
            Ok(RecordCounts::default())
        } else {
            RecordCounts::from_bytes(&bytes)
        }
    }

    fn read_counts(&mut self) -> io::Result<()> {
        self.counts = self.stored_counts()?;
        // Store format 1 kept no sum.
        if self.counts.commits == 0 {
            self.counts.row_sum = self.sum_rows().unwrap_or_default();
        }
        Ok(())
    }

    /// Opens the file and checks its structure and every row, to find damage now and not when it
    /// matters. The records of a large file are [left for later](Self::check_some_records).
    pub fn open_checked(path: &Path) -> io::Result<Self> {
        Ok(Self::open_checked_beside(path, |_| ())?.0)
    }

    /// The same. A large file is checked on another thread, while `read` runs on this one. That must
    /// write nothing, and its result is given only if the check passes.
    pub(crate) fn open_checked_beside<T>(
        path: &Path,
        read: impl FnOnce(&mut Self) -> T,
    ) -> io::Result<(Self, Option<T>)> {
        let mut database = Self::open(path)?;
        if std::fs::metadata(path)?.len() <= MAX_BYTES_CHECKED_AT_ONCE {
            database.check_rows_and_structure()?;
            database.scan(&mut |_, _| Ok(()))?;
            return Ok((database, None));
        }
        // Opening has emptied the write-ahead log, so both connections see the same.
        let mut alone = Self::open_alone(path)?;
        alone.counts = database.counts;
        let read = std::thread::scope(|scope| {
            let check = move || alone.check_rows_and_structure();
            let check = std::thread::Builder::new().spawn_scoped(scope, check)?;
            // With records missing it may fail in any way, and the damage is then the reason to give.
            let read = catch_unwind(AssertUnwindSafe(|| read(&mut database)));
            check.join().unwrap_or_else(|panic| resume_unwind(panic)).map(|()| read)
        })?;
        database.unchecked = Some(Unchecked::default());
        Ok((database, Some(read.unwrap_or_else(|panic| resume_unwind(panic)))))
    }

    fn check_rows_and_structure(&mut self) -> io::Result<()> {
        if self.sum_rows()? != self.counts.row_sum {
            return Err(damage("rows are missing"));
        }
        // Otherwise a look-up could miss a record, or a write take a page that is in use.
        // Without `main`, SQLite opens an empty temporary database to check, and keeps its 180 KB.
        self.query("PRAGMA main.quick_check(1)", [], |row| match row.get_ref(0) {
            Ok(finding) if finding.as_str().is_ok_and(|it| it == "ok") => Ok(()),
            _ => Err(damage("a B-tree is out of order")),
        })
    }

    /// Whether some of the log has not been read since the file was opened.
    pub fn has_unchecked_records(&self) -> bool {
        self.unchecked.is_some()
    }

    /// Reads the next records of a log that was too large to check when it was opened. A room is
    /// restored without reading most of them, so damage would otherwise stay hidden.
    pub fn check_some_records(&mut self) -> io::Result<()> {
        let Some(Unchecked { start, mut before }) = self.unchecked.take() else { return Ok(()) };
        let end = start + RECORDS_CHECKED_AT_ONCE;
        let mut places = Vec::new();
        self.scan_range(start..end, &mut |at, _| {
            places.push(at);
            Ok(())
        })?;
        before += places.len() as u64;
        // A scan goes from leaf to leaf, and so passes a wrong key in an inner page.
        places.into_iter().try_for_each(|at| self.require_found(at))?;
        if end >= self.counts.appended {
            return self.require_records(before);
        }
        self.unchecked = Some(Unchecked { start: end, before });
        Ok(())
    }

    /// Writes the whole file anew, which drops all that was ever deleted from it.
    pub(crate) fn rewrite(&mut self) -> io::Result<()> {
        self.connection.execute_batch(&format!("VACUUM; {CHECKPOINT}")).map_err(to_io)
    }

    /// Commits, and from now on also records the number of commits in `count`, starting at once:
    /// a crash may have left a commit uncounted, and it is about to be served.
    pub(crate) fn count_commits_in(&mut self, count: CommitCount) -> io::Result<()> {
        self.commit()?;
        self.syncing.count_in(count, self.counts.commits)
    }

    /// Commits, with a count above this one.
    pub(crate) fn commit_after(&mut self, commits: u64) -> io::Result<()> {
        self.begin()?;
        self.counts.commits = self.counts.commits.max(commits);
        self.commit()
    }

    /// How many commits have changed something, here or in a file that this one has replaced.
    pub fn commits(&self) -> u64 {
        self.counts.commits
    }

    /// Opens a file that is worthless unless it is [closed](Self::close) and then synced. With no
    /// journal, a transaction of any size is written once and takes no extra space.
    pub fn open_unsynced(path: &Path) -> io::Result<Self> {
        let database = Self::open(path)?;
        let pragmas = "PRAGMA journal_mode = OFF; PRAGMA synchronous = OFF;";
        database.connection.execute_batch(pragmas).map_err(to_io)?;
        Ok(database)
    }

    /// Makes every write so far durable. Free if there were none.
    pub fn commit(&mut self) -> io::Result<()> {
        self.write_commit()?.sync().map_err(|error| self.fail(error))
    }

    /// From now on, [`write_commit`](Self::write_commit) does not wait for the disk, but for the one in
    /// many after which the write-ahead log starts over.
    pub(crate) fn defer_syncs(&mut self) -> io::Result<()> {
        self.commit()?;
        self.deferred = Some(self.freezer.path.clone());
        self.connection.execute_batch("PRAGMA synchronous = NORMAL").map_err(to_io)
    }

    /// The same, for a database whose commits the threads that wait for them [sync together](crate::group_commit).
    pub(crate) fn share_syncs(&mut self) -> io::Result<Arc<Syncs>> {
        self.defer_syncs()?;
        Ok(self.group.insert(GroupCommit::after(self.counts.commits)).syncs())
    }

    /// Whether a row has been written since this was last asked, or an uncommitted one read.
    pub(crate) fn take_need_of_commit(&mut self) -> bool {
        self.group.as_mut().is_none_or(GroupCommit::take_need)
    }

    fn before_read(&mut self, table: &str, keys: Keys) -> io::Result<()> {
        let waited = self.group.as_mut().map_or(Ok(()), |it| it.before_read(table, keys));
        waited.map_err(|error| self.fail(error))
    }

    /// Ends the transaction. Any thread can then make it durable, while the next one is written.
    pub fn write_commit(&mut self) -> io::Result<Unsynced> {
        let journal = self.deferred.as_ref().map(|it| self.syncing.open_journal(it)).transpose();
        if let Some(error) = journal.as_ref().err().filter(|it| !lacks_descriptors(it)) {
            return Err(self.fail(copy_of(error)));
        }
        self.end_transaction()?;
        if journal.is_err() {
            // Descriptors have run out. SQLite has one, and syncs the whole log with its next commit.
            self.deferred = None;
            let full = self.connection.execute_batch("PRAGMA synchronous = FULL");
            full.map_err(|error| self.fail(to_io(error)))?;
            self.begin().and_then(|()| self.end_transaction())?;
        }
        let commit = self.syncing.up_to(self.counts.commits, journal.unwrap_or_default());
        let commit = commit.with_events(self.events.filter(|_| self.are_events_noted));
        self.group.iter_mut().for_each(|it| it.note_commit(&commit));
        Ok(commit)
    }

    fn end_transaction(&mut self) -> io::Result<()> {
        if let Some(failure) = &self.failure {
            return Err(copy_of(failure));
        }
        if !self.dirty {
            return Ok(());
        }
        self.counts.commits += 1;
        for (key, value) in
            record_counts::ROWS.iter().zip(self.counts.to_bytes().chunks(record_counts::ROW_BYTES))
        {
            let stored = checksum::wrap(place_of_row(TALLY.name(), key), value);
            self.write(PUT, (TALLY.name(), key, stored))?;
        }
        self.limit_journal()?;
        self.execute("COMMIT", [])?;
        self.dirty = false;
        Ok(())
    }

    /// Sets when the write-ahead log is copied into the file, which is never while that is frozen.
    fn limit_journal(&mut self) -> io::Result<()> {
        let (least, most) = JOURNAL_PAGES.into_inner();
        let pages = (self.counts.remaining / 64).next_power_of_two().clamp(least, most);
        let pages = if self.group.is_some() { most } else { pages };
        let pages = if self.freezer.current().is_some() { 0 } else { pages };
        if self.journal_pages.replace(pages) != Some(pages) {
            let pragma = format!("PRAGMA wal_autocheckpoint = {pages}");
            self.connection.execute_batch(&pragma).map_err(to_io)?;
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
        self.connection.execute_batch(CHECKPOINT).map_err(|error| self.fail(to_io(error)))?;
        self.freezer.freeze(self.counts)
    }

    /// Gives back the descriptors that copying and checking a frozen file have taken. Closing one drops
    /// SQLite's locks, so this opens the file anew. It does nothing while the file is frozen.
    pub fn thaw(&mut self) -> io::Result<()> {
        if !self.scrub()? {
            return Ok(());
        }
        let path = self.freezer.path.clone();
        let reopen = |this: &mut Self| {
            this.connection = Connection::open_in_memory().map_err(to_io)?;
            (this.freezer, this.journal_pages) = (Freezer::new(&path), None);
            this.syncing.forget_journal();
            this.connection = Self::connect(&path)?.connection;
            if this.deferred.take().is_some() { this.defer_syncs() } else { Ok(()) }
        };
        reopen(self).map_err(|error| self.fail(error))
    }

    /// Some bytes of a frozen file. `None` if it has been opened anew since.
    pub fn read_frozen(
        &mut self,
        frozen: &Frozen,
        bytes: Range<u64>,
    ) -> io::Result<Option<Vec<u8>>> {
        self.freezer.read(frozen, bytes)
    }

    /// The work of checking all of a frozen file as it is on the disk, for any thread. That work
    /// does not keep the file frozen, and its result counts only if something else has.
    pub fn check_of(frozen: &Frozen) -> impl FnOnce() -> io::Result<()> + use<> {
        let (path, counts) = (frozen.path.clone(), frozen.counts);
        move || Self::check_alone(&path, |found| found == counts)
    }

    /// Fails with the damage that a [check](Self::check_of) has found, as if a read had met it,
    /// unless the file has been opened anew since.
    pub fn note_damage(&mut self, frozen: &Frozen, damage: io::Error) -> io::Result<()> {
        if self.freezer.is_current(frozen) { Err(self.fail(damage)) } else { Ok(()) }
    }

    /// Notes that content has been erased. Its old pages stay in the file and in the write-ahead
    /// log until the next [`scrub`](Self::scrub), or until the file is opened again.
    pub fn request_scrub(&mut self) {
        self.needs_scrub = true;
    }

    /// Whether a scrub has been requested since the last one.
    pub fn needs_scrub(&self) -> bool {
        self.needs_scrub
    }

    /// Commits, and removes all remains of deleted and overwritten values from the disk. Returns
    /// false if that has to wait because the file is [frozen](Self::freeze).
    pub fn scrub(&mut self) -> io::Result<bool> {
        self.commit()?;
        if self.freezer.current().is_some() {
            return Ok(false);
        }
        self.connection.execute_batch(CHECKPOINT).map_err(|error| self.fail(to_io(error)))?;
        self.needs_scrub = false;
        Ok(true)
    }

    /// Whether [`commit`](Self::commit) has something to do: writes to sync, or a failure to
    /// report.
    pub fn needs_commit(&self) -> bool {
        self.dirty || self.failure.is_some()
    }

    /// Whether a read or a write has failed, so that nothing more will be committed.
    pub fn has_failed(&self) -> bool {
        self.failure.is_some()
    }

    /// The number of records in the log.
    pub fn records(&self) -> u64 {
        self.counts.remaining
    }

    /// Stores a row, in place of any that had its key.
    pub fn put(&mut self, table: Table, key: &[u8], value: &[u8]) -> io::Result<()> {
        self.put_named(table.name(), key, value)
    }

    /// Reads a row's value.
    pub fn get(&mut self, table: Table, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        self.get_named(table.name(), key)
    }

    /// Removes a row, if it is there.
    pub fn delete(&mut self, table: Table, key: &[u8]) -> io::Result<()> {
        self.delete_named(table.name(), key)
    }

    /// A repair and a replica's rows bring their tables' names, which may be another version's.
    pub(crate) fn put_named(&mut self, table: &str, key: &[u8], value: &[u8]) -> io::Result<()> {
        let old = self.stored(table, key)?.unwrap_or_default();
        let new = checksum::wrap(place_of_row(table, key), value);
        self.counts.replace_row(&old, &new);
        self.group.iter_mut().for_each(|it| it.note_write(table, key));
        self.write(PUT, (table, key, new)).map(drop)
    }

    pub(crate) fn get_named(&mut self, table: &str, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        self.before_read(table, (Included(key), Included(key)))?;
        self.get_to_replace(table, key)
    }

    /// Reads a row that may not be durable yet, only to work out its next value.
    pub(crate) fn get_to_replace(
        &mut self,
        table: &str,
        key: &[u8],
    ) -> io::Result<Option<Vec<u8>>> {
        let Some(stored) = self.stored(table, key)? else { return Ok(None) };
        let value = checksum::unwrap(place_of_row(table, key), &stored);
        Ok(Some(value.map_err(|error| self.fail(error))?.to_vec()))
    }

    pub(crate) fn delete_named(&mut self, table: &str, key: &[u8]) -> io::Result<()> {
        let Some(old) = self.stored(table, key)? else {
            return self.before_read(table, (Included(key), Included(key)));
        };
        self.counts.replace_row(&old, &[]);
        self.group.iter_mut().for_each(|it| it.note_write(table, key));
        self.write("DELETE FROM blobs WHERE shelf = ? AND name = ?", (table, key)).map(drop)
    }

    /// Visits the key and value of every row of a table, in the order of their keys.
    pub fn each(&mut self, table: Table, mut visit: impl FnMut(&[u8], &[u8])) -> io::Result<()> {
        let table = table.name();
        self.before_read(table, (Unbounded, Unbounded))?;
        self.query("SELECT name, value FROM blobs WHERE shelf = ? ORDER BY name", [table], |row| {
            let key = blob(row, 0)?;
            visit(key, checksum::unwrap(place_of_row(table, key), blob(row, 1)?)?);
            Ok(())
        })
    }

    /// The same for the rows whose keys are in a range.
    pub fn each_in(
        &mut self,
        table: Table,
        keys: Range<&[u8]>,
        mut visit: impl FnMut(&[u8], &[u8]),
    ) -> io::Result<()> {
        let table = table.name();
        self.before_read(table, (Included(keys.start), Excluded(keys.end)))?;
        let sql = "SELECT name, value FROM blobs WHERE shelf = ? AND name >= ? AND name < ? ORDER BY name";
        self.query(sql, (table, keys.start, keys.end), |row| {
            let key = blob(row, 0)?;
            visit(key, checksum::unwrap(place_of_row(table, key), blob(row, 1)?)?);
            Ok(())
        })
    }

    /// The keys that begin with `prefix`, in their order.
    pub fn keys_under(&mut self, table: Table, prefix: &[u8]) -> io::Result<Vec<Vec<u8>>> {
        let mut keys = Vec::new();
        let visit = |key: &[u8], _: &[u8]| keys.extend(key.starts_with(prefix).then(|| key.into()));
        match prefix.iter().rposition(|byte| *byte < u8::MAX) {
            Some(last) => {
                let end = [&prefix[..last], &[prefix[last] + 1]].concat();
                self.each_in(table, prefix..&end, visit)?;
            }
            None => self.each(table, visit)?,
        }
        Ok(keys)
    }

    /// A row's value with its checksum, unchecked.
    fn stored(&mut self, table: &str, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        let mut found = None;
        self.query("SELECT value FROM blobs WHERE shelf = ? AND name = ?", (table, key), |row| {
            found = Some(blob(row, 0)?.to_vec());
            Ok(())
        })?;
        Ok(found)
    }

    /// Checks every row, and adds up the checksums.
    fn sum_rows(&mut self) -> io::Result<u64> {
        let mut counts = RecordCounts::default();
        self.each_stored_row(|table, key, stored| {
            counts.replace_row(&[], stored);
            checksum::unwrap(place_of_row(table, key), stored).map(drop)
        })?;
        Ok(counts.row_sum)
    }

    /// Visits every row but the record counts, unchecked.
    fn each_stored_row(
        &mut self,
        mut visit: impl FnMut(&str, &[u8], &[u8]) -> io::Result<()>,
    ) -> io::Result<()> {
        self.query("SELECT shelf, name, value FROM blobs", [], |row| {
            // A flipped bit can change a column's type alone, which hides the row from look-ups.
            let table = row.get_ref(0).map_err(damage)?.as_str().map_err(damage)?;
            let (key, stored) = (blob(row, 1)?, blob(row, 2)?);
            if table == TALLY.name() { Ok(()) } else { visit(table, key, stored) }
        })
    }

    /// Adds a record at a place after all others.
    pub(crate) fn insert(&mut self, at: u64, record: &[u8]) -> io::Result<()> {
        let stored = checksum::wrap(place_of_record(at), record);
        self.write("INSERT INTO log VALUES (?, ?)", (at as i64, stored))?;
        self.counts.appended = at + 1;
        self.counts.remaining += 1;
        Ok(())
    }

    fn write(&mut self, sql: &str, params: impl Params) -> io::Result<usize> {
        self.begin()?;
        self.execute(sql, params)
    }

    fn begin(&mut self) -> io::Result<()> {
        if let Some(failure) = &self.failure {
            return Err(copy_of(failure));
        }
        if !self.dirty {
            self.execute("BEGIN", [])?;
            self.dirty = true;
        }
        Ok(())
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

    /// Visits the records that a query gives, which must be in order from `least` on, and counts them.
    fn scan_rows(
        &mut self,
        sql: &str,
        params: impl Params,
        mut least: u64,
        visit: &mut Visit,
    ) -> io::Result<u64> {
        let mut count = 0;
        self.query(sql, params, |row| {
            let at = row.get::<_, i64>(0).map_err(damage)? as u64;
            if at < least {
                return Err(damage("records are out of order"));
            }
            (count, least) = (count + 1, at.saturating_add(1));
            visit(at, checksum::unwrap(place_of_record(at), blob(row, 1)?)?)
        })?;
        Ok(count)
    }

    fn require_records(&mut self, count: u64) -> io::Result<()> {
        match self.counts.remaining {
            remaining if remaining == count => Ok(()),
            remaining => Err(self.fail(damage(format!("{count} of {remaining} records")))),
        }
    }

    fn require_found(&mut self, at: u64) -> io::Result<()> {
        let mut is_there = false;
        self.query("SELECT at FROM log WHERE at = ?", [at as i64], |_| {
            is_there = true;
            Ok(())
        })?;
        self.require_record(at, is_there)
    }

    /// Checks that a search for `start` passes over no record at or after it. A wrong key in an inner
    /// page sends the search one leaf too far, and such a record would seem to have been removed.
    fn require_none_passed_over(&mut self, start: i64) -> io::Result<()> {
        self.query("SELECT at FROM log WHERE at < ? ORDER BY at DESC LIMIT 1", [start], |row| {
            match row.get::<_, i64>(0).map_err(damage)? {
                at if at < start => Ok(()),
                at => Err(damage(format!("record {at} cannot be looked up"))),
            }
        })
    }

    fn require_record(&mut self, at: u64, is_there: bool) -> io::Result<()> {
        if is_there { Ok(()) } else { Err(self.fail(damage(format!("record {at} is gone")))) }
    }

    /// Returns the first failure. Later ones may only follow from it, and then prove no damage.
    pub(crate) fn fail(&mut self, error: io::Error) -> io::Error {
        if let Some(first) = &self.failure {
            return copy_of(first);
        }
        self.failure = Some(copy_of(&error));
        error
    }
}

impl Log for Database {
    fn append(&mut self, record: &[u8]) -> io::Result<u64> {
        let at = self.counts.appended;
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
        self.require_record(at, found)
    }

    fn replace(&mut self, at: u64, record: &[u8]) -> io::Result<()> {
        let stored = checksum::wrap(place_of_record(at), record);
        let replaced = self.write("UPDATE log SET record = ? WHERE at = ?", (stored, at as i64))?;
        self.require_record(at, replaced == 1)
    }

    fn remove(&mut self, at: u64) -> io::Result<()> {
        let removed = self.write("DELETE FROM log WHERE at = ?", [at as i64])?;
        if removed == 0 {
            self.require_none_passed_over(at as i64)?;
        }
        self.counts.remaining = self.counts.remaining.saturating_sub(removed as u64);
        if let Some(unchecked) = self.unchecked.as_mut().filter(|it| at < it.start) {
            unchecked.before = unchecked.before.saturating_sub(removed as u64);
        }
        Ok(())
    }

    fn scan(&mut self, visit: &mut Visit) -> io::Result<()> {
        let count = self.scan_rows("SELECT at, record FROM log ORDER BY at", [], 0, visit)?;
        self.require_records(count)
    }

    fn scan_range(&mut self, places: Range<u64>, visit: &mut Visit) -> io::Result<()> {
        let bounds = [places.start, places.end].map(|at| at.min(self.counts.appended) as i64);
        self.require_none_passed_over(bounds[0])?;
        let sql = "SELECT at, record FROM log WHERE at >= ? AND at < ? ORDER BY at";
        self.scan_rows(sql, bounds, places.start, visit).map(drop)
    }

    fn find_last(&mut self, kind: u8) -> io::Result<Option<u64>> {
        let sql = "SELECT at FROM log WHERE substr(record, 1, 1) = ? ORDER BY at DESC LIMIT 1";
        let mut found = None;
        self.query(sql, [[kind]], |row| {
            found = Some(row.get::<_, i64>(0).map_err(damage)? as u64);
            Ok(())
        })?;
        Ok(found)
    }
}

fn connection_to(path: &Path) -> io::Result<Connection> {
    let flags = OpenFlags::SQLITE_OPEN_READ_WRITE | OpenFlags::SQLITE_OPEN_NO_MUTEX;
    let connection = Connection::open_with_flags(path, flags).map_err(|error| {
        // This makes no file, so here that code is no sign of a full disk.
        match error.sqlite_error_code() {
            Some(ErrorCode::CannotOpen) => io::Error::other(error.to_string()),
            _ => to_io(error),
        }
    })?;
    connection.busy_timeout(std::time::Duration::ZERO).map_err(to_io)?;
    Ok(connection)
}

fn set_up(connection: &Connection) -> io::Result<()> {
    connection.execute_batch(SETUP_BEFORE_JOURNAL).map_err(to_io)?;
    // This commits only after its row, and a batch would drop the error of that.
    let mut mode = String::new();
    let read_mode = |row: &Row| row.get(0).map(|it| mode = it);
    let mut statement = connection.prepare("PRAGMA journal_mode = WAL").map_err(to_io)?;
    statement
        .query_map([], read_mode)
        .and_then(Iterator::collect::<Result<(), _>>)
        .map_err(to_io)?;
    if mode != "wal" {
        return Err(io::Error::other("the file cannot have a write-ahead log"));
    }
    connection.execute_batch(SETUP).map_err(to_io)
}

/// It is 0 until the file has its schema.
fn version_of(connection: &Connection) -> io::Result<i64> {
    connection.pragma_query_value(None, "user_version", |row| row.get(0)).map_err(to_io)
}

fn blob<'row>(row: &'row Row, column: usize) -> io::Result<&'row [u8]> {
    row.get_ref(column).map_err(damage)?.as_blob().map_err(damage)
}

/// Classifies an error of SQLite's. Our statements are fixed and valid, so an error that the
/// machine has not caused means that the file is damaged.
fn to_io(error: rusqlite::Error) -> io::Error {
    let code = error.sqlite_error().map(|error| error.extended_code.get());
    match error.sqlite_error_code() {
        // The read itself has worked, and found the file's end inside a large row.
        _ if code == Some(rusqlite::ffi::SQLITE_IOERR_SHORT_READ) => damage(error),
        // A sector cannot be read.
        _ if code == Some(rusqlite::ffi::SQLITE_IOERR_CORRUPTFS) => damage(error),
        Some(ErrorCode::DiskFull) => io::Error::new(io::ErrorKind::StorageFull, error),
        Some(ErrorCode::DatabaseBusy | ErrorCode::DatabaseLocked) => crate::lock::in_use(),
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

#[cfg(test)]
mod tests {
    use super::*;

    const TABLE: Table = Table::undeclared("table");

    #[test]
    fn a_thawed_file_goes_on_with_durable_commits() {
        let folder = tempfile::tempdir().unwrap();
        let [path, copy] = ["room.db", "copy.db"].map(|it| folder.path().join(it));
        let mut database = Database::open(&path).unwrap();
        database.defer_syncs().and_then(|()| database.put(TABLE, b"before", b"")).unwrap();
        let _under_way = database.write_commit().unwrap();
        database.freeze().map(drop).and_then(|()| database.thaw()).unwrap();
        database.put(TABLE, b"after", b"").and_then(|()| database.commit()).unwrap();
        assert_eq!(Database::open(&path).unwrap_err().kind(), io::ErrorKind::ResourceBusy);

        for extension in ["db", "db-wal"] {
            std::fs::copy(path.with_extension(extension), copy.with_extension(extension)).unwrap();
        }
        let mut keys = Vec::new();
        Database::open_checked(&copy)
            .unwrap()
            .each(TABLE, |key, _| keys.push(key.to_vec()))
            .unwrap();
        assert_eq!(keys, [&b"after"[..], b"before"]);
    }

    #[test]
    fn checking_a_file_opens_no_second_database() {
        let folder = tempfile::tempdir().unwrap();
        let database = Database::open_checked(&folder.path().join("room.db")).unwrap();
        let count = "SELECT count(*) FROM pragma_database_list";
        assert_eq!(database.connection.query_row(count, [], |row| row.get(0)), Ok(1));
    }
}
