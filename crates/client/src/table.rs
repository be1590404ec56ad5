//! A table that cannot be had again: in memory, in `server.db`, and on the replicas.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::RwLock;
use roomstate_event::json;
use roomstate_federation::MatrixError;
use roomstate_node::copied::{self, Row};
use roomstate_node::rooms::Context;
use roomstate_node::{JobError, Records, Replicas};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

type Rows<T> = HashMap<String, T>;

pub(crate) struct Table<T> {
    name: &'static str,
    rows: Arc<RwLock<Rows<T>>>,
    records: Records,
    replicas: Replicas,
}

/// A row as it is stored.
#[derive(Serialize, Deserialize)]
struct Stored<T> {
    key: String,
    value: T,
}

impl<T: Clone + Serialize + DeserializeOwned + Send + Sync + 'static> Table<T> {
    pub fn load(
        name: &'static str,
        context: &Context,
        replicas: &Replicas,
    ) -> Result<Self, JobError> {
        let stored: Vec<Stored<T>> = context.losses.readable_rows(name)?;
        let rows = Rows::from_iter(stored.into_iter().map(|it| (it.key, it.value)));
        let (records, replicas) = (context.records.clone(), replicas.clone());
        Ok(Self { name, rows: Arc::new(rows.into()), records, replicas })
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
        let key = key.to_owned();
        self.write(move |rows| Ok(vec![(key.clone(), change(rows.get(&key).cloned())?)])).await?;
        self.replicas.save_records(None).await.map(drop).map_err(|error| {
            let mut error = MatrixError::from(error);
            error.message += ". The change is in force, but this server's disk alone has it";
            error
        })
    }

    /// Stores the rows that `change` gives, or deletes them. The transaction's lock keeps changes in order.
    pub async fn write(
        &self,
        change: impl FnOnce(&Rows<T>) -> Result<Vec<(String, Option<T>)>, MatrixError> + Send + 'static,
    ) -> Result<(), JobError> {
        let (name, rows) = (self.name, self.rows.clone());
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
            changes.into_iter().for_each(|(key, value)| set(&mut rows.write(), key, value));
            Ok(Ok(()))
        });
        Ok(write.await??)
    }

    /// Takes up a row that a replica has handed back, if it is of this table.
    pub fn restore(&self, row: &Row) {
        if row.table == self.name {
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
