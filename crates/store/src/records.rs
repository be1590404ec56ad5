//! The server's own records, which belong to no one room: keys, parked events, evidence, progress.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use parking_lot::Mutex;
use tokio::sync::watch;

use crate::Database;
use crate::lock::Lock;

/// A table, a key and a value.
type Row = (&'static str, Vec<u8>, Vec<u8>);

/// `server.db`, shared by all parts of a server. Cheap to clone.
#[derive(Clone)]
pub struct Records(Arc<Shared>);

struct Shared {
    database: Mutex<Database>,
    /// What the next transaction writes first. The network's threads must not wait for an fsync.
    pending: Mutex<Vec<Row>>,
    /// How many rows have been put soon, and are not durable yet.
    unsaved: AtomicUsize,
    rows_to_copy: watch::Sender<()>,
    on_failure: Box<dyn Fn(&io::Error) + Send + Sync>,
    /// This comes after the database, so that it ends later.
    _lock: Lock,
}

impl Records {
    pub(crate) fn new(
        database: Database,
        lock: Lock,
        on_failure: impl Fn(&io::Error) + Send + Sync + 'static,
    ) -> Self {
        let (database, on_failure) = (Mutex::new(database), Box::new(on_failure));
        let (pending, unsaved, rows_to_copy) = Default::default();
        Self(Arc::new(Shared { database, pending, unsaved, rows_to_copy, on_failure, _lock: lock }))
    }

    /// Reads and writes in one transaction, which is durable once this returns. It blocks.
    ///
    /// After an error the server has to stop. If it was damage, the next start repairs it.
    pub fn transact<T>(&self, work: impl FnOnce(&mut Database) -> io::Result<T>) -> io::Result<T> {
        let mut database = self.0.database.lock();
        let pending = std::mem::take(&mut *self.0.pending.lock());
        let put =
            pending.iter().try_for_each(|(table, key, value)| database.put(table, key, value));
        let value = put
            .and_then(|()| work(&mut database))
            .and_then(|value| database.commit().map(|()| value))
            .inspect_err(|error| (self.0.on_failure)(error))?;
        self.0.unsaved.fetch_sub(pending.len(), Ordering::AcqRel);
        self.0.rows_to_copy.send_if_modified(|()| std::mem::take(&mut database.has_rows_to_copy));
        Ok(value)
    }

    /// Changes whenever one of our own [copied](crate::copied) rows has.
    pub fn rows_to_copy(&self) -> watch::Receiver<()> {
        self.0.rows_to_copy.subscribe()
    }

    /// Writes a row that becomes durable with the next transaction, which also reports any error.
    pub fn put_soon(&self, table: &'static str, key: &[u8], value: &[u8]) {
        self.0.unsaved.fetch_add(1, Ordering::AcqRel);
        self.0.pending.lock().push((table, key.into(), value.into()));
    }

    /// Makes all that was [put soon](Self::put_soon) durable. It blocks, unless there is nothing to do.
    pub fn flush(&self) -> io::Result<()> {
        match self.0.unsaved.load(Ordering::Acquire) {
            0 => Ok(()),
            _ => self.transact(|_| Ok(())),
        }
    }
}
