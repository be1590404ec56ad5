//! How a server finds out that its disk has gone back in time: see [`DiskGeneration`].

use std::collections::HashSet;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use roomstate_event::ServerName;
use roomstate_protocol::readiness::{Receipt, are_records_back};
use roomstate_protocol::replicas::DiskGeneration;
use roomstate_store::tables::{LOSSES_OF_REPLICAS, OWN_RUNS, REPLICA_DISKS};
use roomstate_store::{Database, Loss, Losses};
use serde::{Deserialize, Serialize};

use crate::rooms::{Context, Rooms};
use crate::{JobError, LiveRoom, Priority, Settings, errors};

const REFILLS: &[u8] = b"refills";
/// The refills that were made good. All that an earlier disk had is on this one.
const COMPLETE_REFILLS: &[u8] = b"complete refills";

/// A replica's loss of its whole disk, which is neither accepted nor made good.
#[derive(Clone, Copy, Deserialize, Serialize)]
pub(super) struct OwnLoss {
    /// Tells it from an earlier one.
    pub noticed_ms: u64,
    /// Whether the note outside the lost folder says that the receiver did not know all its rooms.
    pub is_unnoted: bool,
}

/// A replica's last generation.
#[derive(Clone, Copy, PartialEq, Deserialize, Serialize)]
struct Heard {
    #[serde(flatten)]
    generation: DiskGeneration,
    /// The serial number of our newest loss, as of when that disk last had all its records. An earlier
    /// version has stored neither that, nor what its accepted losses had cost.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    after_loss: Option<u64>,
    /// How many other replicas have been taken off the list since. Each counts as a lost disk.
    #[serde(default)]
    others_dropped: usize,
    /// Whether it has been taken off the list itself.
    #[serde(default)]
    is_dropped: bool,
}

/// The generation that a replica holds for us.
#[derive(Clone, Copy, Deserialize, Serialize)]
pub(super) struct Held {
    run: u32,
    tick: u64,
    /// An earlier version drops it, so that no refill of ours can explain what that holds.
    refills: Option<u64>,
}

impl From<DiskGeneration> for Held {
    fn from(DiskGeneration { run, tick, refills }: DiskGeneration) -> Self {
        Self { run, tick, refills: Some(refills) }
    }
}

/// What we know of a replica's earlier disk.
pub(super) struct Memory {
    pub generation: Option<DiskGeneration>,
    /// Whether we may have lost some of the records that we kept for it.
    pub lacks_records: bool,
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
    /// The replicas that have said, while we were catching up, that they may have lost some of our records.
    lacking: Mutex<HashSet<ServerName>>,
}

impl Generations {
    pub fn new(context: Arc<Context>, run: u32) -> Self {
        // A failure stops the server.
        let _ = context.records.transact(|it| count_dropped(it, &context.settings));
        Self {
            context,
            run,
            tick: Default::default(),
            has_changed: AtomicBool::new(true),
            examined: Mutex::default(),
            lacking: Mutex::default(),
        }
    }

    /// Records that the disk has taken events. Returns whether that is news.
    pub fn note_change(&self) -> bool {
        !self.has_changed.swap(true, Ordering::AcqRel)
    }

    /// Whether this disk has been held against a replica's memory of it, in this run.
    pub fn is_examined_by(&self, name: &ServerName) -> bool {
        self.examined.lock().contains(name)
    }

    /// The generation to leave with a replica. It is durable here first.
    pub async fn for_replica(&self, name: &ServerName) -> Result<Option<DiskGeneration>, JobError> {
        if !self.is_examined_by(name) {
            return Ok(None);
        }
        let (run, mut tick) = (self.run, self.tick.lock().await);
        if self.has_changed.swap(false, Ordering::AcqRel) {
            let (key, value) = (run.to_be_bytes(), (*tick + 1).to_be_bytes());
            self.context.records.run(move |records| records.put(OWN_RUNS, &key, &value)).await?;
            *tick += 1;
        }
        let refills = self.context.records.run(|it| number(it, REFILLS)).await?.unwrap_or(0);
        Ok(Some(DiskGeneration { run, tick: *tick, refills }))
    }

    /// Examines the generation that a replica holds for us. One from a later disk is a known loss.
    /// It may hold none because it `has_lost` its own disk.
    pub async fn examine(
        &self,
        name: &ServerName,
        held: Option<Held>,
        has_lost: bool,
    ) -> Result<(), JobError> {
        if self.is_examined_by(name) {
            return Ok(());
        }
        if let Some(held) = held
            && self.context.records.run(move |it| is_of_later_disk(it, held)).await?
        {
            let (context, name) = (self.context.clone(), name.clone());
            errors::blocking_job(move || {
                context
                    .losses
                    .record_old_disk(&context.folder, &name)
                    .map_err(JobError::unavailable)?;
                context.records.transact(|records| {
                    let refills = number(records, REFILLS)?
                        .unwrap_or(0)
                        .max(held.refills.unwrap_or(0).saturating_add(1));
                    records.put(OWN_RUNS, REFILLS, &refills.to_be_bytes())
                })
            })
            .await?;
        }
        self.note_if_later(name, held.is_none() && !has_lost).await?;
        self.examined.lock().insert(name.clone());
        Ok(())
    }

    /// Earlier versions have not counted their refills. Once every replica has found this disk current,
    /// its past losses count as one that is complete.
    pub async fn count_earlier_refills(&self) {
        let count = |records: &mut Database| {
            if number(records, REFILLS)?.is_some() || Losses::last_serial(records)? == 0 {
                return Ok(());
            }
            [REFILLS, COMPLETE_REFILLS]
                .iter()
                .try_for_each(|it| records.put(OWN_RUNS, it, &1_u64.to_be_bytes()))
        };
        if !self.context.losses.may_lack_anything() {
            // A failure stops the server.
            let _ = self.context.records.run(count).await;
        }
    }

    /// Notes that a replica may have lost some of our records.
    pub fn note_lacking(&self, name: &ServerName) {
        self.lacking.lock().insert(name.clone());
    }

    /// Records that the server has caught up after a loss, and what the replicas' word was worth.
    pub async fn end_loss(&self, loss: &Loss) -> Result<(), JobError> {
        let (context, serial, names) =
            (self.context.clone(), loss.serial, self.context.settings.replica_names());
        let is_alone = names.iter().all(|it| loss.unknown_to.contains(it));
        let receipts = Vec::from_iter(names.iter().map(|name| match name {
            _ if self.lacking.lock().contains(name) => Receipt::AfterOwnLoss,
            _ if loss.later_replicas.contains(name) => Receipt::Later,
            _ => Receipt::Intact,
        }));
        let lacks_records =
            loss.is_of_server() && !are_records_back(&receipts, context.settings.copies);
        let is_refill = loss.is_of_server() && !is_alone;
        errors::blocking_job(move || {
            context.records.transact(|records| {
                match number(records, REFILLS)?.filter(|_| is_refill) {
                    Some(refills) => {
                        records.put(OWN_RUNS, COMPLETE_REFILLS, &refills.to_be_bytes())
                    }
                    None => Ok(()),
                }
            })?;
            if lacks_records {
                context.losses.mark_lacking_records(serial).map_err(JobError::unavailable)?;
            }
            context.losses.mark_recovered(serial, is_alone).map_err(JobError::unavailable)
        })
        .await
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
        if get(LOSSES_OF_REPLICAS, name.clone()).await?.is_some_and(|it| it == noticed) {
            return Ok(());
        }
        let is_new = get(REPLICA_DISKS, name.clone()).await?.is_none();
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
            context.records.transact(|it| it.put(LOSSES_OF_REPLICAS, name.as_bytes(), &noticed))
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
            match records.get(REPLICA_DISKS, name.as_bytes())? {
                Some(_) => Ok(()),
                None => {
                    let heard = Heard::now(records, first)?;
                    records.put(REPLICA_DISKS, name.as_bytes(), &serde_json::to_vec(&heard)?)
                }
            }
        });
        keep.await
    }

    /// Keeps a replica's new generation, if it gives one, and returns what we knew before. A disk that
    /// `lacks_records` itself cannot make up for those that we have lost of it.
    pub async fn swap(
        &self,
        name: ServerName,
        new: Option<DiskGeneration>,
        lacks_records: bool,
    ) -> Result<Memory, JobError> {
        let copies = self.context.settings.copies;
        let swap = self.context.records.run(move |records| {
            let held = records.get(REPLICA_DISKS, name.as_bytes())?;
            let held: Option<Heard> = held.and_then(|json| serde_json::from_slice(&json).ok());
            let (after_loss, others_dropped) =
                held.map_or((None, 0), |it| (it.after_loss, it.others_dropped));
            let new = new.map(|generation| Heard::now(records, generation)).transpose()?;
            let new = new.map(|it| {
                if lacks_records { Heard { after_loss, others_dropped, ..it } } else { it }
            });
            if new.is_some() && new != held {
                records.put(REPLICA_DISKS, name.as_bytes(), &serde_json::to_vec(&new)?)?;
            }
            let has_lost = match after_loss {
                Some(serial) => Losses::has_lost_records_since(records, serial)?,
                None => Losses::may_ever_have_lost_records(records)?,
            };
            Ok(Memory {
                generation: held.map(|it| it.generation),
                lacks_records: has_lost || others_dropped >= copies.max(1),
            })
        });
        swap.await
    }
}

impl Heard {
    fn now(records: &mut Database, generation: DiskGeneration) -> io::Result<Self> {
        Ok(Self {
            generation,
            after_loss: Some(Losses::last_serial(records)?),
            others_dropped: 0,
            is_dropped: false,
        })
    }
}

/// Notes with each replica how many others have been taken off the list since the last start.
fn count_dropped(records: &mut Database, settings: &Settings) -> io::Result<()> {
    let mut all = Vec::<(String, Heard)>::new();
    records.each(REPLICA_DISKS, |name, json| {
        all.extend(
            serde_json::from_slice(json).ok().map(|it| (String::from_utf8_lossy(name).into(), it)),
        )
    })?;
    let is_news = |(name, heard): &(String, Heard)| !heard.is_dropped && !settings.is_replica(name);
    let dropped = all.iter().filter(|it| is_news(it)).count();
    for entry @ (name, heard) in all.iter().filter(|_| dropped > 0) {
        let others_dropped = heard.others_dropped + dropped - usize::from(is_news(entry));
        let heard = Heard { others_dropped, is_dropped: !settings.is_replica(name), ..*heard };
        records.put(REPLICA_DISKS, name.as_bytes(), &serde_json::to_vec(&heard)?)?;
    }
    Ok(())
}

fn is_of_later_disk(records: &mut Database, held: Held) -> io::Result<bool> {
    let complete = number(records, COMPLETE_REFILLS)?.unwrap_or(0);
    Ok(number(records, &held.run.to_be_bytes())? < Some(held.tick)
        && held.refills.is_none_or(|it| complete <= it))
}

fn number(records: &mut Database, key: &[u8]) -> io::Result<Option<u64>> {
    Ok(records.get(OWN_RUNS, key)?.and_then(|it| it.try_into().ok()).map(u64::from_be_bytes))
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
