//! Making a database's commits durable, on any thread.
//!
//! 1. SQLite writes a commit to its write-ahead log.
//! 2. That log is synced, by SQLite or here.
//! 3. Only then is the commit [counted](crate::commit_count).

use std::fs::File;
use std::io;
use std::path::Path;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;

use crate::commit_count::CommitCount;
use crate::event_sum::EventSum;
use crate::files::journal_of;

/// A commit that a power cut could still take back.
#[derive(Clone, Debug)]
#[must_use]
pub struct Unsynced {
    progress: Arc<Mutex<Progress>>,
    /// The write-ahead log, unless SQLite has synced it.
    journal: Option<Arc<File>>,
    commits: u64,
    events: Option<EventSum>,
}

/// A database's side of its syncs.
#[derive(Debug, Default)]
pub(crate) struct Syncing {
    progress: Arc<Mutex<Progress>>,
    /// It is open only while a commit needs it. Those that overlap share it, since a descriptor does
    /// not hear of a failed write that another has heard of before it was opened.
    journal: Weak<File>,
}

#[derive(Debug, Default)]
struct Progress {
    /// How many commits are durable.
    synced: u64,
    count: Option<CommitCount>,
    /// A second fsync may report success for pages that the first has dropped.
    has_failed: bool,
}

impl Unsynced {
    pub(crate) fn with_events(self, events: Option<EventSum>) -> Self {
        Self { events, ..self }
    }

    /// How many commits the database has with this one.
    pub(crate) fn number(&self) -> u64 {
        self.commits
    }

    /// Makes this commit and all earlier ones durable. It blocks, unless they are already.
    pub fn sync(&self) -> io::Result<()> {
        let mut progress = self.progress.lock();
        if self.commits <= progress.synced {
            return Ok(());
        }
        if std::mem::replace(&mut progress.has_failed, true) {
            return Err(io::Error::other("an earlier commit could not be synced"));
        }
        self.journal.iter().try_for_each(|it| it.sync_data())?;
        progress.count.iter_mut().try_for_each(|it| it.write_with(self.commits, self.events))?;
        (progress.synced, progress.has_failed) = (self.commits, false);
        Ok(())
    }
}

impl Syncing {
    /// Records so many commits, which are durable, and from now on every other.
    pub fn count_in(&mut self, mut count: CommitCount, commits: u64) -> io::Result<()> {
        count.write(commits)?;
        *self.progress.lock() = Progress { synced: commits, count: Some(count), has_failed: false };
        Ok(())
    }

    /// This comes before the commit's own writes.
    pub fn open_journal(&mut self, database: &Path) -> io::Result<Arc<File>> {
        let journal = match self.journal.upgrade() {
            Some(journal) => journal,
            None => Arc::new(File::options().write(true).open(journal_of(database))?),
        };
        self.journal = Arc::downgrade(&journal);
        Ok(journal)
    }

    /// Says that the write-ahead log has been removed, and that the next is another file.
    pub fn forget_journal(&mut self) {
        self.journal = Weak::new();
    }

    pub fn up_to(&self, commits: u64, journal: Option<Arc<File>>) -> Unsynced {
        Unsynced { progress: self.progress.clone(), journal, commits, events: None }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Table;

    const TABLE: Table = Table::undeclared("table");
    use crate::Database;

    #[test]
    fn a_commit_is_counted_only_once_it_or_a_later_one_is_synced() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("room.db");
        let mut database = Database::open(&path).unwrap();
        database.count_commits_in(CommitCount::open(&path).unwrap()).unwrap();
        database.defer_syncs().unwrap();
        let [first, second, _third] = [b"1", b"2", b"3"].map(|key| {
            database.put(TABLE, key, b"").unwrap();
            database.write_commit().unwrap()
        });
        let counted = || CommitCount::recorded_of(&path).unwrap();
        assert_eq!(counted(), 0);
        second.sync().and_then(|()| first.sync()).unwrap();
        assert_eq!(counted(), 2);
        database.commit().unwrap();
        assert_eq!(counted(), 3);
    }

    /// `/dev/null` fails every sync.
    #[test]
    #[cfg(target_os = "linux")]
    fn nothing_is_durable_after_a_failed_sync() {
        let (syncing, bad) = (Syncing::default(), File::open("/dev/null").unwrap());
        assert!(syncing.up_to(1, Some(Arc::new(bad))).sync().is_err());
        assert!(syncing.up_to(2, Some(Arc::new(tempfile::tempfile().unwrap()))).sync().is_err());
    }
}
