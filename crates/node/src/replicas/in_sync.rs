//! Carries out what [`InSync`] decides, and stores it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use roomstate_event::ServerName;
use roomstate_federation::now;
use roomstate_protocol::Time;
use roomstate_protocol::replicas::in_sync::{Absence, Certainty, InSync};
use roomstate_store::tables::FENCED_REPLICA;
use serde::{Deserialize, Serialize};

use crate::JobError;
use crate::rooms::Context;

/// An [`InSync`] that acts only on what is durable.
pub(super) struct StoredInSync {
    context: Arc<Context>,
    machine: Mutex<InSync>,
    /// What the row says. It is locked while the row is being written.
    stored: Arc<tokio::sync::Mutex<Option<Absence>>>,
}

#[derive(Deserialize, Serialize)]
struct Row {
    absence: Absence,
    /// The replicas that have agreed on it.
    among: BTreeSet<ServerName>,
}

/// What a request to save something says of its sender.
#[derive(Deserialize)]
pub(super) struct SenderQuery {
    #[serde(default)]
    certainty: Certainty,
}

impl StoredInSync {
    pub fn load(context: Arc<Context>) -> Self {
        let (settings, names) = (&context.settings, context.settings.replica_names());
        let json = context.records.transact(|it| it.get(FENCED_REPLICA, b"")).ok().flatten();
        let row = json.and_then(|json| serde_json::from_slice::<Row>(&json).ok());
        let stored = row.as_ref().map(|it| it.absence.clone());
        let silence = Duration::from_millis(settings.limits.replica_silence_ms);
        let mut machine = InSync::new(now().time, &names, settings.copies, silence, stored.clone());
        if row.is_some_and(|it| it.among != BTreeSet::from_iter(names)) {
            machine.note_loss();
        }
        Self { context, machine: Mutex::new(machine), stored: Arc::new(stored.into()) }
    }

    /// Runs a step, and returns its result once all that the machine has decided is durable.
    pub async fn step<T>(&self, step: impl FnOnce(&mut InSync, Time) -> T) -> Result<T, JobError> {
        let mut stored = self.stored.clone().lock_owned().await;
        let (result, wanted) = {
            let mut machine = self.machine.lock();
            if !self.context.losses.outstanding().is_empty() {
                machine.note_loss();
            }
            (step(&mut machine, now().time), machine.to_store())
        };
        if *stored != wanted {
            let (context, among) = (self.context.clone(), self.context.settings.replica_names());
            let row =
                wanted.clone().map(|absence| Row { absence, among: among.into_iter().collect() });
            let store = move || {
                context.records.transact(|records| match &row {
                    Some(row) => records.put(FENCED_REPLICA, b"", &serde_json::to_vec(row)?),
                    None => records.delete(FENCED_REPLICA, b""),
                })?;
                match &wanted {
                    Some(Absence { replica, stage }) => {
                        tracing::warn!(%replica, ?stage, "a replica is not in sync")
                    }
                    None => tracing::info!("all replicas are in sync again"),
                }
                *stored = wanted;
                Ok(())
            };
            crate::errors::blocking_job(store).await?;
        }
        Ok(result)
    }

    /// Reads what may not be durable yet.
    pub fn peek<T>(&self, read: impl FnOnce(&InSync) -> T) -> T {
        read(&self.machine.lock())
    }

    /// Notes that the operator has given up the silent replicas. The next step stores that.
    pub fn give_up(&self) {
        self.machine.lock().give_up();
    }

    /// Refuses unless what a replica has just had saved here counts as a copy.
    pub async fn require_counted(
        &self,
        sender: &ServerName,
        query: SenderQuery,
    ) -> Result<(), JobError> {
        match self.step(|it, now| it.counts_copy(now, sender, query.certainty)).await? {
            true => Ok(()),
            false => Err(JobError::unavailable(NOT_IN_SYNC)),
        }
    }

    /// The query that a copy for this replica needs, or a refusal if that would not count.
    pub async fn query_for(&self, replica: &ServerName) -> Result<String, JobError> {
        let certainty = self.step(|it, now| it.certainty_for(now, replica)).await?;
        Ok(format!("certainty={:?}", certainty.ok_or_else(|| JobError::unavailable(NOT_IN_SYNC))?))
    }
}

const NOT_IN_SYNC: &str = "one of our two servers may be out of sync: see `roomstate status`";
