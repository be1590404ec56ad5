//! A table that cannot be had again: in memory, in `server.db`, and on the replicas.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::{Mutex, RwLock};
use roomstate_event::json;
use roomstate_federation::MatrixError;
use roomstate_node::copied::{self, Row};
use roomstate_node::rooms::Context;
use roomstate_node::{JobError, Records, Replicas, tables};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

type Rows<T> = HashMap<String, T>;

pub(crate) struct Table<T> {
    name: tables::Table,
    rows: Arc<RwLock<Rows<T>>>,
    records: Records,
    replicas: Replicas,
    /// How many changes have been made. A start counts as one, since the last run may have left any uncopied.
    written: Arc<AtomicU64>,
    /// How many of them the replicas are known to have.
    copied: AtomicU64,
    /// The rows whose last change was refused for want of copies, after it had been made.
    unacknowledged: Mutex<HashSet<String>>,
}

/// A row as it is stored.
#[derive(Serialize, Deserialize)]
struct Stored<T> {
    key: String,
    value: T,
}

impl<T: Clone + Serialize + DeserializeOwned + Send + Sync + 'static> Table<T> {
    pub fn load(
        name: tables::Table,
        context: &Context,
        replicas: &Replicas,
    ) -> Result<Self, JobError> {
        let stored: Vec<Stored<T>> = context.losses.readable_rows(name)?;
        let rows = Rows::from_iter(stored.into_iter().map(|it| (it.key, it.value)));
        let (records, replicas) = (context.records.clone(), replicas.clone());
        Ok(Self {
            name,
            rows: Arc::new(rows.into()),
            records,
            replicas,
            written: Arc::new(1.into()),
            copied: 0.into(),
            unacknowledged: Mutex::default(),
        })
    }

    pub fn read<R>(&self, read: impl FnOnce(&Rows<T>) -> R) -> R {
        read(&self.rows.read())
    }

    pub fn get(&self, key: &str) -> Option<T> {
        self.read(|rows| rows.get(key).cloned())
    }

    /// Replaces a row with what `change` makes of it, and returns once the replicas have that too.
    pub async fn update(
        &self,
        key: &str,
        change: impl FnOnce(Option<T>) -> Result<Option<T>, MatrixError> + Send + 'static,
    ) -> Result<(), MatrixError> {
        self.change_row(key, change).await?;
        self.acknowledge(key).await
    }

    /// The first half of an [`update`](Self::update). A refusal rests on the row, so it needs the copies too.
    pub async fn change_row(
        &self,
        key: &str,
        change: impl FnOnce(Option<T>) -> Result<Option<T>, MatrixError> + Send + 'static,
    ) -> Result<(), MatrixError> {
        let key = key.to_owned();
        match self
            .write(move |rows| Ok(vec![(key.clone(), change(rows.get(&key).cloned())?)]))
            .await
        {
            Ok(()) => Ok(()),
            Err(refusal) => Err(self.confirmed(refusal.into()).await),
        }
    }

    /// Its second half, and all that is left to do for its retry.
    pub async fn acknowledge(&self, key: &str) -> Result<(), MatrixError> {
        self.unacknowledged.lock().insert(key.into());
        self.copy("The change is in force, but this server's disk alone has it").await?;
        self.unacknowledged.lock().remove(key);
        Ok(())
    }

    /// Whether the request that last changed a row has yet to succeed.
    pub fn is_unacknowledged(&self, key: &str) -> bool {
        self.unacknowledged.lock().contains(key)
    }

    /// A refusal that rests on the rows, once the replicas have those. A lost disk could otherwise make it untrue.
    pub async fn confirmed(&self, refusal: MatrixError) -> MatrixError {
        self.copy("The answer may rest on a change that this server's disk alone has")
            .await
            .err()
            .unwrap_or(refusal)
    }

    async fn copy(&self, otherwise: &str) -> Result<(), MatrixError> {
        let written = self.written.load(Ordering::SeqCst);
        if self.copied.load(Ordering::SeqCst) < written {
            self.replicas.save_records(None).await.map_err(|error| {
                let mut error = MatrixError::from(error);
                error.message += &format!(". {otherwise}");
                error
            })?;
            self.copied.fetch_max(written, Ordering::SeqCst);
        }
        Ok(())
    }

    /// Stores the rows that `change` gives, or deletes them. The transaction's lock keeps changes in order.
    pub async fn write(
        &self,
        change: impl FnOnce(&Rows<T>) -> Result<Vec<(String, Option<T>)>, MatrixError> + Send + 'static,
    ) -> Result<(), JobError> {
        let (name, rows, written) = (self.name, self.rows.clone(), self.written.clone());
        let write = self.records.run(move |records| {
            let changes = match change(&rows.read()) {
                Ok(changes) => changes,
                Err(refusal) => return Ok(Err(refusal)),
            };
            for (key, value) in &changes {
                match value.as_ref().map(|value| Stored { key: key.clone(), value }) {
                    Some(row) => {
                        copied::put(records, name, key.as_bytes(), &serde_json::to_vec(&row)?)?
                    }
                    None => copied::delete(records, name, key.as_bytes())?,
                }
            }
            records.commit()?;
            written.fetch_add(1, Ordering::SeqCst);
            changes.into_iter().for_each(|(key, value)| set(&mut rows.write(), key, value));
            Ok(Ok(()))
        });
        Ok(write.await??)
    }

    /// Takes up a row that a replica has handed back, if it is of this table.
    pub fn restore(&self, row: &Row) {
        if row.is_in(self.name) {
            let value = json::from_slice(&row.value).ok().map(|it: Stored<T>| it.value);
            set(&mut self.rows.write(), String::from_utf8_lossy(&row.key).into(), value);
        }
    }
}

fn set<T>(rows: &mut Rows<T>, key: String, value: Option<T>) {
    match value {
        Some(value) => rows.insert(key, value),
        None => rows.remove(&key),
    };
}
