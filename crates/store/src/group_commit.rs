//! Lets the transactions of many threads share their syncs.
//!
//! A transaction writes its commit under the database's lock, and waits for the disk without it. One
//! waiting thread then syncs the newest commit for all. Nobody is shown what a power cut could take
//! back: reading a row whose commit is not durable waits for that commit, and reading others does not.

use std::collections::BTreeMap;
use std::io;
use std::ops::Bound;
use std::sync::Arc;

use parking_lot::{Condvar, Mutex, MutexGuard};

use crate::syncing::Unsynced;

/// A range of one table's keys.
pub(crate) type Keys<'a> = (Bound<&'a [u8]>, Bound<&'a [u8]>);

/// A database's side: which rows are not durable, and which of them the present transaction needs.
#[derive(Debug, Default)]
pub(crate) struct GroupCommit {
    syncs: Arc<Syncs>,
    /// The number of the last commit that has changed each row, by table and key.
    unsynced: BTreeMap<String, BTreeMap<Vec<u8>, u64>>,
    /// No row of an earlier commit is listed.
    forgotten: u64,
    /// How many commits are written.
    written: u64,
    is_open_commit_needed: bool,
}

/// The waiting threads' side.
#[derive(Debug, Default)]
pub(crate) struct Syncs {
    state: Mutex<State>,
    has_ended: Condvar,
}

#[derive(Debug, Default)]
struct State {
    /// The newest commit, unless a sync of it has begun.
    newest: Option<Unsynced>,
    synced: u64,
    is_syncing: bool,
}

impl GroupCommit {
    /// Begins after so many commits, which are durable.
    pub fn after(commits: u64) -> Self {
        let this = Self { written: commits, forgotten: commits, ..Self::default() };
        this.syncs.state.lock().synced = commits;
        this
    }

    pub fn syncs(&self) -> Arc<Syncs> {
        self.syncs.clone()
    }

    /// Says that the open commit changes a row.
    pub fn note_write(&mut self, table: &str, key: &[u8]) {
        self.unsynced.entry(table.into()).or_default().insert(key.into(), self.written + 1);
        self.is_open_commit_needed = true;
    }

    /// Waits until what is written of these rows is durable. If the open commit has changed one, the
    /// transaction needs that commit.
    pub fn before_read(&mut self, table: &str, keys: Keys) -> io::Result<()> {
        let is_reversed = matches!(keys, (Bound::Included(from), Bound::Excluded(to)) if from > to);
        let Some(rows) = self.unsynced.get(table).filter(|_| !is_reversed) else { return Ok(()) };
        let newest = rows.range::<[u8], _>(keys).map(|(_, commit)| *commit);
        let (written, open) = newest.fold((0, false), |(most, open), commit| {
            if commit > self.written { (most, true) } else { (most.max(commit), open) }
        });
        self.is_open_commit_needed |= open;
        self.syncs.until_durable(written)
    }

    /// Whether the open commit has been written to or read from since this was last asked.
    pub fn take_need(&mut self) -> bool {
        std::mem::take(&mut self.is_open_commit_needed)
    }

    /// Takes the commit that has just been written.
    pub fn note_commit(&mut self, commit: &Unsynced) {
        self.written = commit.number();
        let mut state = self.syncs.state.lock();
        let synced = state.synced;
        state.newest = (synced < self.written).then(|| commit.clone());
        drop(state);
        if std::mem::replace(&mut self.forgotten, synced) < synced {
            self.unsynced.values_mut().for_each(|rows| rows.retain(|_, commit| *commit > synced));
            self.unsynced.retain(|_, rows| !rows.is_empty());
        }
    }
}

impl Syncs {
    /// Blocks until the commit with this number is durable.
    pub fn until_durable(&self, commit: u64) -> io::Result<()> {
        let mut state = self.state.lock();
        while state.synced < commit {
            if state.is_syncing {
                self.has_ended.wait(&mut state);
                continue;
            }
            let failed = || io::Error::other("an earlier commit could not be synced");
            let newest = state.newest.take().ok_or_else(failed)?;
            state.is_syncing = true;
            let result = MutexGuard::unlocked(&mut state, || newest.sync());
            state.is_syncing = false;
            self.has_ended.notify_all();
            result?;
            state.synced = newest.number();
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::path::{Path, PathBuf};
    use std::sync::atomic::AtomicU64;
    use std::sync::atomic::Ordering::Relaxed;

    use crate::commit_count::CommitCount;
    use crate::{Store, Table};

    const TABLE: Table = Table::undeclared("table");

    fn open(folder: &Path) -> (Store, PathBuf) {
        let store = Store::open(folder, None, |_| ()).unwrap();
        let file = store.folder.server_file();
        (store, file)
    }

    fn durable(file: &Path) -> u64 {
        CommitCount::recorded_of(file).unwrap()
    }

    #[test]
    fn a_transaction_waits_for_just_the_rows_that_it_has_seen() {
        type Work = fn(&mut crate::Database) -> std::io::Result<()>;
        // The row `b` has been put, and the row `d` deleted.
        let cases: [(&str, Work, bool); 11] = [
            ("get it", |it| it.get(TABLE, b"b").map(drop), true),
            ("get another", |it| it.get(TABLE, b"a").map(drop), false),
            ("miss the deleted", |it| it.get(TABLE, b"d").map(drop), true),
            ("delete the deleted", |it| it.delete(TABLE, b"d"), true),
            ("delete nothing", |it| it.delete(TABLE, b"a"), false),
            ("all", |it| it.each(TABLE, |_, _| ()), true),
            ("another table", |it| it.each(Table::undeclared("other"), |_, _| ()), false),
            ("a range with it", |it| it.each_in(TABLE, &b"b"[..]..b"c", |_, _| ()), true),
            ("a range up to it", |it| it.each_in(TABLE, &b"a"[..]..b"b", |_, _| ()), false),
            ("a reversed range", |it| it.each_in(TABLE, &b"z"[..]..b"a", |_, _| ()), false),
            ("write another", |it| it.put(TABLE, b"a", b""), true),
        ];
        for is_committed in [false, true] {
            for (name, work, waits) in cases {
                let folder = tempfile::tempdir().unwrap();
                let (Store { records, .. }, file) = open(folder.path());
                records.transact(|it| it.put(TABLE, b"d", b"")).unwrap();
                let before = durable(&file);
                records.put_soon(TABLE, b"b", b"");
                records.change_soon(TABLE, b"d", None);
                if is_committed {
                    records.transact(|_| Ok(())).unwrap();
                }
                records.transact(work).unwrap();
                assert_eq!(durable(&file) > before, waits, "{name}, {is_committed}");
                records.flush().unwrap();
                assert!(durable(&file) > before && !records.is_unsaved(TABLE, b""));
            }
        }
    }

    #[test]
    fn no_thread_sees_or_reports_a_row_before_it_is_durable() {
        let folder = tempfile::tempdir().unwrap();
        let (Store { records, .. }, file) = open(folder.path());
        // Each row holds the number of its own commit.
        let write = |key: u8| {
            let put = |it: &mut crate::Database| {
                let commit = it.commits() + 1;
                it.put(TABLE, &[key], &commit.to_le_bytes()).map(|()| commit)
            };
            assert!(records.transact(put).unwrap() <= durable(&file));
        };
        let read = |key: u8| {
            let check = |it: &mut crate::Database| {
                let row = it.get(TABLE, &[key])?;
                let commit = row.map_or(0, |it| u64::from_le_bytes(it.try_into().unwrap()));
                assert!(commit <= durable(&file));
                Ok(())
            };
            records.transact(check).unwrap();
        };
        std::thread::scope(|scope| {
            for key in 0..8 {
                scope.spawn(move || (0..50).for_each(|_| write(key)));
                scope.spawn(move || (0..200).for_each(|_| read(key)));
            }
        });
    }

    #[test]
    fn what_a_transaction_learns_from_memory_is_durable_when_it_returns() {
        let folder = tempfile::tempdir().unwrap();
        let (Store { records, .. }, file) = open(folder.path());
        let noted = AtomicU64::new(0);
        let write = |it: &mut crate::Database| {
            noted.store(it.commits() + 1, Relaxed);
            it.put(TABLE, b"", b"")
        };
        std::thread::scope(|scope| {
            let writer = scope.spawn(|| (0..200).for_each(|_| records.transact(write).unwrap()));
            while !writer.is_finished() {
                assert!(records.transact(|_| Ok(noted.load(Relaxed))).unwrap() <= durable(&file));
            }
        });
    }

    #[test]
    fn one_sync_serves_all_commits_that_are_written() {
        let folder = tempfile::tempdir().unwrap();
        let file = folder.path().join("server.db");
        let mut database = crate::Database::open(&file).unwrap();
        database.count_commits_in(CommitCount::open(&file).unwrap()).unwrap();
        let syncs = database.share_syncs().unwrap();
        for key in 0..3 {
            database
                .put(TABLE, &[key], b"")
                .and_then(|()| database.write_commit())
                .map(drop)
                .unwrap();
        }
        assert_eq!(durable(&file), 0);
        syncs.until_durable(1).unwrap();
        assert_eq!(durable(&file), 3);
    }
}
