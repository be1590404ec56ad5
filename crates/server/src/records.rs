//! The server's own records, which belong to no one room: keys, peers, evidence, progress.

use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use roomstate_federation::MatrixError;
use roomstate_store::{Database, is_damage};

use crate::folder::Folder;
use crate::metrics::Metrics;
use crate::{Stop, errors};

/// A shelf, a name and a value.
type Blob = (&'static str, Vec<u8>, Vec<u8>);

/// Durable blobs, by shelf and name.
#[derive(Clone)]
pub struct Records {
    database: Arc<Mutex<Database>>,
    /// What the next transaction writes first. The network's threads must not wait for an fsync.
    pending: Arc<Mutex<Vec<Blob>>>,
    stop: Stop,
}

impl Records {
    pub(crate) fn open(folder: &Folder, metrics: &Metrics, stop: Stop) -> io::Result<Self> {
        let file = folder.server_file();
        let open = || {
            let mut database = Database::open(&file)?;
            database.check_blobs().map(|()| database)
        };
        let database = match open() {
            Err(error) if is_damage(&error) => {
                tracing::error!(file = %file.display(), %error, "setting a damaged file aside");
                metrics.damaged_files.inc();
                folder.repair(&file)?;
                open()?
            }
            other => other?,
        };
        Ok(Self { database: Arc::new(Mutex::new(database)), pending: Arc::default(), stop })
    }

    /// Reads and writes in one transaction, which is durable once this returns. It blocks.
    ///
    /// Any error stops the server. If it was damage, the next start repairs it.
    pub fn transact<T>(
        &self,
        work: impl FnOnce(&mut Database) -> io::Result<T>,
    ) -> Result<T, MatrixError> {
        let mut database = self.database.lock();
        let pending = std::mem::take(&mut *self.pending.lock());
        let put =
            pending.iter().try_for_each(|(shelf, name, value)| database.put(shelf, name, value));
        put.and_then(|()| work(&mut database))
            .and_then(|value| database.commit().map(|()| value))
            .map_err(|error| {
                self.stop.fail(format!("server.db: {error}"));
                errors::unavailable("the server is stopping")
            })
    }

    /// Writes a blob that becomes durable with the next transaction, which also reports any error.
    pub(crate) fn put_soon(&self, shelf: &'static str, name: &[u8], value: &[u8]) {
        self.pending.lock().push((shelf, name.into(), value.into()));
    }

    /// Makes all that was [put](Self::put_soon) durable, or else stops the server.
    pub(crate) async fn flush(&self) {
        let _ = self.run(|_| Ok(())).await;
    }

    /// [`transact`](Self::transact), off the network's threads.
    pub async fn run<T: Send + 'static>(
        &self,
        work: impl FnOnce(&mut Database) -> io::Result<T> + Send + 'static,
    ) -> Result<T, MatrixError> {
        let records = self.clone();
        errors::blocking(move || records.transact(work)).await
    }
}
