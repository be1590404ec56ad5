//! The server's own records, which belong to no one room: keys, parked events, evidence, progress.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use tokio::sync::watch;

use crate::group_commit::Syncs;
use crate::lock::Lock;
use crate::{Database, Table};

type TableAndKey = (Table, Vec<u8>);

/// The rows that have been put soon, and are not durable yet. They are numbered from 1.
#[derive(Default)]
struct Pending {
    rows: BTreeMap<TableAndKey, (u64, Option<Vec<u8>>)>,
    newest: u64,
    written: u64,
    saved: u64,
    required: u64,
}

/// What has to be durable before a transaction returns.
#[derive(Clone, Copy)]
enum Awaited {
    Nothing,
    WhatItSaw,
    Everything,
}

/// `server.db`, shared by all parts of a server. Cheap to clone.
#[derive(Clone)]
pub struct Records(Arc<Shared>);

struct Shared {
    database: Mutex<Database>,
    syncs: Arc<Syncs>,
    /// The newest commit that a transaction has waited for. It changes under the database's lock. Later transactions
    /// wait for it too, since they may have seen in memory what that one has done.
    promised: AtomicU64,
    /// What the next transaction writes first. The network's threads must not wait for an fsync.
    pending: Mutex<Pending>,
    rows_to_copy: watch::Sender<()>,
    on_failure: Box<dyn Fn(&io::Error) + Send + Sync>,
    /// This comes after the database, so that it ends later.
    _lock: Lock,
}

impl Records {
    pub(crate) fn new(
        mut database: Database,
        lock: Lock,
        on_failure: impl Fn(&io::Error) + Send + Sync + 'static,
    ) -> io::Result<Self> {
        let syncs = database.share_syncs()?;
        let (database, on_failure) = (Mutex::new(database), Box::new(on_failure));
        let (promised, pending, rows_to_copy) = Default::default();
        let shared =
            Shared { database, syncs, promised, pending, rows_to_copy, on_failure, _lock: lock };
        Ok(Self(Arc::new(shared)))
    }

    /// Reads and writes in one transaction. Once this returns, it and all earlier ones are durable.
    /// It blocks, but begins a sync only if it writes, or reads a row that was put soon.
    ///
    /// After an error the server has to stop. If it was damage, the next start repairs it.
    pub fn transact<T>(&self, work: impl FnOnce(&mut Database) -> io::Result<T>) -> io::Result<T> {
        self.run(work, Awaited::WhatItSaw)
    }

    /// The same, but what it writes becomes durable only with the next transaction that waits for the disk.
    pub fn transact_soon(
        &self,
        work: impl FnOnce(&mut Database) -> io::Result<()>,
    ) -> io::Result<()> {
        self.run(work, Awaited::Nothing)
    }

    /// Makes all rows durable that have been [put soon](Self::put_soon). It blocks.
    pub fn flush(&self) -> io::Result<()> {
        self.run(|_| Ok(()), Awaited::Everything)
    }

    fn run<T>(
        &self,
        work: impl FnOnce(&mut Database) -> io::Result<T>,
        awaited: Awaited,
    ) -> io::Result<T> {
        let run = || {
            let mut database = self.0.database.lock();
            let newest = self.write_pending(&mut database)?;
            let value = work(&mut database)?;
            let has_seen_it = database.take_need_of_commit();
            let is_needed = match awaited {
                Awaited::Nothing => false,
                Awaited::WhatItSaw => has_seen_it,
                Awaited::Everything => true,
            };
            if is_needed || database.needs_commit() {
                let commit = database.write_commit()?.number();
                self.0.promised.fetch_max(if is_needed { commit } else { 0 }, Relaxed);
            }
            let has_rows_to_copy = std::mem::take(&mut database.has_rows_to_copy);
            let promised = self.0.promised.load(Relaxed);
            drop(database);
            if !matches!(awaited, Awaited::Nothing) {
                let synced = self.0.syncs.until_durable(promised);
                synced.map_err(|error| self.0.database.lock().fail(error))?;
            }
            if is_needed {
                self.0.pending.lock().note_saved(newest);
            }
            self.0.rows_to_copy.send_if_modified(|()| has_rows_to_copy);
            Ok(value)
        };
        run().inspect_err(|error| (self.0.on_failure)(error))
    }

    /// Writes the rows that were put soon, and returns the newest one's number.
    fn write_pending(&self, database: &mut Database) -> io::Result<u64> {
        let (rows, newest) = {
            let pending = &mut *self.0.pending.lock();
            let written = std::mem::replace(&mut pending.written, pending.newest);
            let rows = pending.rows.iter().filter(|(_, (number, _))| *number > written);
            (
                Vec::from_iter(rows.map(|(at, (_, value))| (at.clone(), value.clone()))),
                pending.newest,
            )
        };
        rows.iter().try_for_each(|((table, key), value)| match value {
            Some(value) => database.put(*table, key, value),
            None => database.delete(*table, key),
        })?;
        database.take_need_of_commit();
        Ok(newest)
    }

    /// Changes whenever one of our own [copied](crate::copied) rows has.
    pub fn rows_to_copy(&self) -> watch::Receiver<()> {
        self.0.rows_to_copy.subscribe()
    }

    /// Sets a row that the next transaction writes, and reports any error for. It becomes durable with the next
    /// that waits for the disk.
    pub fn put_soon(&self, table: Table, key: &[u8], value: &[u8]) {
        self.change_soon(table, key, Some(value));
    }

    /// The same, or without a value a deletion.
    pub fn change_soon(&self, table: Table, key: &[u8], value: Option<&[u8]>) {
        let pending = &mut *self.0.pending.lock();
        pending.newest += 1;
        pending.rows.insert((table, key.into()), (pending.newest, value.map(Into::into)));
    }

    /// Whether a row whose key begins like this has been [put soon](Self::put_soon), and is not durable yet.
    pub fn is_unsaved(&self, table: Table, prefix: &[u8]) -> bool {
        self.0.pending.lock().newest_under(table, prefix).is_some()
    }

    /// Says that something which is about to be committed elsewhere depends on such rows.
    pub fn require(&self, table: Table, prefix: &[u8]) {
        let mut pending = self.0.pending.lock();
        pending.required = pending.required.max(pending.newest_under(table, prefix).unwrap_or(0));
    }

    /// Makes the [required](Self::require) rows durable. It blocks, unless they are already.
    pub fn save_required(&self) -> io::Result<()> {
        let pending = self.0.pending.lock();
        let is_saved = pending.required <= pending.saved;
        drop(pending);
        if is_saved { Ok(()) } else { self.flush() }
    }
}

impl Pending {
    fn note_saved(&mut self, newest: u64) {
        self.rows.retain(|_, (number, _)| *number > newest);
        self.saved = self.saved.max(newest);
    }

    fn newest_under(&self, table: Table, prefix: &[u8]) -> Option<u64> {
        let rows = self.rows.range((table, prefix.to_vec())..);
        let rows = rows.take_while(|((it, key), _)| *it == table && key.starts_with(prefix));
        rows.map(|(_, (number, _))| *number).max()
    }
}
