//! How a server finds out that its disk has gone back in time: see [`DiskGeneration`].

use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use roomstate_event::ServerName;
use roomstate_protocol::replicas::DiskGeneration;
use roomstate_store::Cause;
use serde::{Deserialize, Serialize};

use crate::rooms::{Context, Rooms};
use crate::{JobError, LiveRoom, Priority, errors};

/// The last tick of each of our runs.
const RUNS_TABLE: &str = "runs";
/// The last generation of each replica's disk.
const REPLICAS_TABLE: &str = "marks";
/// When the last loss that each replica has told us of came to light.
const LOSSES_TABLE: &str = "losses of replicas";

/// A replica's loss of its whole disk, which is neither accepted nor made good.
#[derive(Clone, Copy, Deserialize, Serialize)]
pub(super) struct OwnLoss {
    /// Tells it from an earlier one.
    pub noticed_ms: u64,
    /// Whether the note outside the lost folder says that the receiver did not know all its rooms.
    pub is_unnoted: bool,
}

/// Our own disk's generations, and those that the replicas have left here.
pub(super) struct Generations {
    context: Arc<Context>,
    run: u32,
    /// The last tick that is durable.
    tick: tokio::sync::Mutex<u64>,
    /// Whether events have come since then. An idle server writes nothing.
    has_changed: AtomicBool,
    /// The replicas whose memory of us has been examined in this run. Only those get a new one.
    examined: Mutex<HashSet<ServerName>>,
}

impl Generations {
    pub fn new(context: Arc<Context>, run: u32) -> Self {
        Self {
            context,
            run,
            tick: Default::default(),
            has_changed: AtomicBool::new(true),
            examined: Mutex::default(),
        }
    }

    /// Records that the disk has taken events. Returns whether that is news.
    pub fn note_change(&self) -> bool {
        !self.has_changed.swap(true, Ordering::AcqRel)
    }

    /// The generation to leave with a replica. It is durable here first.
    pub async fn for_replica(&self, name: &ServerName) -> Result<Option<DiskGeneration>, JobError> {
        if !self.examined.lock().contains(name) {
            return Ok(None);
        }
        let (run, mut tick) = (self.run, self.tick.lock().await);
        if self.has_changed.swap(false, Ordering::AcqRel) {
            let (key, value) = (run.to_be_bytes(), (*tick + 1).to_be_bytes());
            self.context.records.run(move |records| records.put(RUNS_TABLE, &key, &value)).await?;
            *tick += 1;
        }
        Ok(Some(DiskGeneration { run, tick: *tick }))
    }

    /// Examines the generation that a replica holds for us. One from a later disk is a known loss.
    /// It may hold none because it `has_lost` its own disk.
    pub async fn examine(
        &self,
        name: &ServerName,
        held: Option<DiskGeneration>,
        has_lost: bool,
    ) -> Result<(), JobError> {
        if self.examined.lock().contains(name) {
            return Ok(());
        }
        if let Some(DiskGeneration { run, tick }) = held {
            let stored = self.context.records.run(move |it| it.get(RUNS_TABLE, &run.to_be_bytes()));
            let reached = stored.await?.and_then(|it| it.try_into().ok()).map(u64::from_be_bytes);
            if reached < Some(tick) {
                let detail =
                    format!("this disk is empty or old, since {name} has seen a later one");
                let losses = self.context.losses.clone();
                let record = move || {
                    losses.record(None, Cause::OldDisk, detail).map_err(errors::unavailable)
                };
                errors::blocking(record).await?;
            }
        }
        self.note_if_later(name, held.is_none() && !has_lost).await?;
        self.examined.lock().insert(name.clone());
        Ok(())
    }

    /// Records which replicas have come only after a loss. That is durable before they get a
    /// generation, after which a new replica looks like an old one.
    async fn note_if_later(&self, name: &ServerName, is_new: bool) -> Result<(), JobError> {
        if self.context.losses.outstanding().is_empty() {
            return Ok(());
        }
        let (context, name) = (self.context.clone(), name.clone());
        errors::blocking_job(move || {
            let (mut replicas, noted) =
                (context.settings.replica_names(), context.folder.noted_replicas());
            let is_noted =
                |replica: &ServerName| noted.as_ref().is_none_or(|it| it.contains(replica));
            replicas.retain(|it| !is_noted(it) || *it == name && is_new);
            if replicas.is_empty() {
                return Ok(());
            }
            context.losses.mark_unknown_to(&replicas, true).map_err(JobError::unavailable)
        })
        .await
    }

    /// What a replica is told of our own loss of the whole server.
    pub async fn own_loss_for(&self, name: &ServerName) -> Result<Option<OwnLoss>, JobError> {
        let Some(noticed_ms) = self.context.losses.own_noticed_ms() else { return Ok(None) };
        let (context, name) = (self.context.clone(), name.clone());
        errors::blocking_job(move || {
            let is_unnoted = context.folder.noted_replicas().is_some_and(|it| !it.contains(&name));
            Ok(Some(OwnLoss { noticed_ms, is_unnoted }))
        })
        .await
    }

    /// Takes over, once, the loss of a replica whose lost disk we did not know. A room that the
    /// operator brings here may be as old as one that is brought there.
    pub async fn share_loss_of(
        &self,
        name: &ServerName,
        loss: OwnLoss,
        rooms: &Rooms,
    ) -> Result<(), JobError> {
        let (records, noticed) = (&self.context.records, loss.noticed_ms.to_be_bytes());
        let get = |table, key: ServerName| records.run(move |it| it.get(table, key.as_bytes()));
        if get(LOSSES_TABLE, name.clone()).await?.is_some_and(|it| it == noticed) {
            return Ok(());
        }
        let is_new = get(REPLICAS_TABLE, name.clone()).await?.is_none();
        // Being unnoted is not enough: so is an intact replica while an earlier loss is not accepted.
        if is_new && !self.context.losses.may_lack_anything() {
            for room in rooms.all().into_iter().filter(|it| !it.is_removed()) {
                let name = name.clone();
                room.run_admitted(Priority::Live, move |room| note_if_copy_of(room, &name)).await?;
            }
        }
        let (context, name) = (self.context.clone(), name.clone());
        errors::blocking_job(move || {
            if is_new || loss.is_unnoted {
                context.take_over_loss_of(&name).map_err(JobError::unavailable)?;
            }
            context.records.transact(|it| it.put(LOSSES_TABLE, name.as_bytes(), &noticed))
        })
        .await
    }

    /// Keeps the generation of a replica whose rooms we have just taken, unless it has left one here.
    /// Otherwise we would be ready, and yet pass for a replica that has never known its disk.
    pub async fn keep_first(
        &self,
        name: ServerName,
        first: DiskGeneration,
    ) -> Result<(), JobError> {
        let keep = self.context.records.run(move |records| {
            match records.get(REPLICAS_TABLE, name.as_bytes())? {
                Some(_) => Ok(()),
                None => records.put(REPLICAS_TABLE, name.as_bytes(), &serde_json::to_vec(&first)?),
            }
        });
        keep.await
    }

    /// Keeps a replica's new generation, if it gives one, and returns the one before.
    pub async fn swap(
        &self,
        name: ServerName,
        new: Option<DiskGeneration>,
    ) -> Result<Option<DiskGeneration>, JobError> {
        let swap = self.context.records.run(move |records| {
            let held = records.get(REPLICAS_TABLE, name.as_bytes())?;
            let held = held.and_then(|json| serde_json::from_slice(&json).ok());
            if new.is_some() && new != held {
                records.put(REPLICAS_TABLE, name.as_bytes(), &serde_json::to_vec(&new)?)?;
            }
            Ok(held)
        });
        swap.await
    }
}

/// A room in which the replica has a user, and we have none, may have gone on without us. So it
/// counts as one that the operator has brought.
fn note_if_copy_of(room: &mut LiveRoom, replica: &ServerName) -> Result<(), JobError> {
    let (state, context) = (room.present().state()?, room.context.clone());
    if room.has_joined_member(state, replica)
        && !room.has_joined_member(state, &context.settings.name)
    {
        context.room_files.note_early(room.room_id()).map_err(JobError::unavailable)?;
    }
    Ok(())
}
