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
