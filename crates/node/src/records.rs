//! The server's own records, for tasks that must not block.

use std::io;

use roomstate_protocol::Timers;
use roomstate_store::{Database, Table};

use crate::{JobError, blocking};

/// The tables of `server.db`. Any failed transaction stops the server.
#[derive(Clone)]
pub struct Records(pub(crate) roomstate_store::Records);

impl Records {
    /// Reads and writes in one transaction. All that it has read or written is durable once this returns. It blocks.
    pub fn transact<T>(
        &self,
        work: impl FnOnce(&mut Database) -> io::Result<T>,
    ) -> Result<T, JobError> {
        self.0.transact(work).map_err(stopping)
    }

    /// Writes a row that becomes durable with the next transaction that writes.
    pub fn put_soon(&self, table: Table, key: &[u8], value: &[u8]) {
        self.0.put_soon(table, key, value);
    }

    /// Makes all that was put durable, or else stops the server.
    pub async fn flush(&self) {
        let _ = self.try_flush().await;
    }

    /// The same, and says whether it has worked.
    pub(crate) async fn try_flush(&self) -> Result<(), JobError> {
        let records = self.0.clone();
        blocking::spawn(move || records.flush())
            .await
            .map_err(JobError::unavailable)?
            .map_err(stopping)
    }

    /// Gets the remains of replaced values off the disk, once no backup is reading the file.
    pub(crate) async fn scrub(&self) {
        while !self.run(Database::scrub).await.unwrap_or(true) {
            tokio::time::sleep(Timers::DEFAULT.disk.scrub_delay).await;
        }
    }

    /// The same without waiting.
    pub(crate) fn scrub_soon(&self) {
        let records = self.clone();
        tokio::spawn(async move { records.scrub().await });
    }

    /// [`transact`](Self::transact), off the network's threads.
    pub async fn run<T: Send + 'static>(
        &self,
        work: impl FnOnce(&mut Database) -> io::Result<T> + Send + 'static,
    ) -> Result<T, JobError> {
        let records = self.clone();
        blocking::spawn(move || records.transact(work)).await.map_err(JobError::unavailable)?
    }
}

fn stopping(_: io::Error) -> JobError {
    JobError::unavailable("the server is stopping")
}
