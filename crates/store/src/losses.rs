//! Known losses: what the data folder is known or feared to have lost.
//!
//! A loss is *outstanding* until the server has caught up with those who may hold what was lost. It
//! stays listed until the operator accepts it. The list is in `server.db`, so losing the list is a
//! known loss too.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::SystemTime;

use parking_lot::Mutex;
use roomstate_event::{RoomId, ServerName};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use crate::tables::{KNOWN_LOSSES, Table};
use crate::{Database, Folder, Records};

const LIST: &[u8] = b"list";
const LAST_SERIAL: &[u8] = b"last serial";
/// The serial number of the newest loss that was accepted while it might have cost records.
const LAST_GIVEN_UP: &[u8] = b"last given up";
/// How a loss's detail begins if the server's records were salvaged. Its cause does not tell: a file
/// that is gone or cut short lacks commits, and so does a whole one without its count.
pub(crate) const RECORDS_SET_ASIDE: &str = "server.db was set aside";
/// The detail of a loss that nothing waits for until the server has said whether it has replicas.
pub(crate) const REPLACED: &str = "rooms were imported in the place of a lost data folder";

/// One known loss.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Loss {
    /// Tells this loss from an earlier one in the same place.
    pub serial: u64,
    /// The room whose file it concerns, or `None` if anything on the server may be affected.
    pub room_id: Option<RoomId>,
    /// How it came to light.
    pub cause: Cause,
    /// A sentence for the operator.
    pub detail: String,
    /// When it came to light, in milliseconds since 1970.
    pub noticed_ms: u64,
    /// Whether the server has since caught up with those who may hold what was lost.
    pub recovered: bool,
    /// Whether it, or a loss that it goes on from, ended without a replica that knew the lost disk.
    /// No other can know what that had.
    #[serde(default)]
    pub recovered_alone: bool,
    /// Whether it, or a loss that it goes on from, ended although the replicas may not have had all of
    /// the server's records.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub lacks_records: bool,
    /// Whether the notes outside the folder went with it, so that its lists of residents are old too.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_lost_notes: bool,
    /// Whether those notes have not seen the disk that it, or a loss that it goes on from, has taken.
    /// So nothing tells whether that disk has ever run without the replicas.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_unnoted: bool,
    /// The replicas that did not know the lost disk, because they came after it or had a loss too.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub unknown_to: BTreeSet<ServerName>,
    /// Those of them that came after it.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub later_replicas: BTreeSet<ServerName>,
    /// Whether it was a replica's disk that was lost, and not this one.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_taken_over: bool,
}

/// How a loss came to light.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    /// A file failed a checksum, and was set aside.
    Damaged,
    /// A file has fewer commits than it once had, or their count is gone.
    CommitsMissing,
    /// A replica, or the note of its age, has seen a later disk than this one.
    OldDisk,
    /// The operator has restored a backup.
    Restored,
    /// The signing key was missing or damaged, and has been replaced. No event was lost with it.
    SigningKey,
    /// A room or a row is intact, but this release cannot make sense of it. It is left as it is.
    /// Catching up cannot cure that, so it holds nothing else up.
    Unreadable,
}

impl Loss {
    /// Whether it may have taken whole rooms, and any of the server's records.
    pub fn is_of_server(&self) -> bool {
        self.room_id.is_none() && !matches!(self.cause, Cause::SigningKey | Cause::Unreadable)
    }

    /// Whether the server's records were salvaged, so that any of their rows may be missing.
    pub fn has_salvaged_records(&self) -> bool {
        self.room_id.is_none()
            && (self.cause == Cause::Damaged || self.detail.starts_with(RECORDS_SET_ASIDE))
    }

    /// Whether rooms were imported in the place of the lost folder, and serve without what it had parked.
    pub fn is_replaced_by_import(&self) -> bool {
        self.detail == REPLACED
    }

    /// Whether a replica has come only after it, and so may have a copy of any age.
    pub fn is_older_than(&self, replica: &ServerName) -> bool {
        self.later_replicas.contains(replica)
            || self.recovered_alone && !self.unknown_to.contains(replica)
    }

    /// Whether the server has yet to catch up after it.
    fn is_outstanding(&self) -> bool {
        !self.recovered && self.cause != Cause::Unreadable
    }

    /// Whether this disk may lack records by it, its own or those that it keeps for the replicas.
    fn may_have_cost_records(&self) -> bool {
        self.is_of_server() && !self.is_taken_over && (self.is_open() || self.lacks_records)
    }

    /// Whether no replica has made it good.
    fn is_open(&self) -> bool {
        self.is_outstanding() || self.recovered_alone
    }
}

/// The losses that the operator has not accepted yet. Cheap to clone.
///
/// The methods that change them block until the change is durable.
#[derive(Clone)]
pub struct Losses {
    records: Records,
    list: watch::Sender<Vec<Loss>>,
    /// Held during a change, so that changes are published in the order in which they were stored.
    changing: Arc<Mutex<()>>,
}

impl Losses {
    pub(crate) fn load(records: Records) -> io::Result<Self> {
        let list = watch::Sender::new(records.transact(|it| read(it, LIST))?);
        Ok(Self { records, list, changing: Arc::default() })
    }

    /// Every loss that has not been accepted, the oldest first.
    pub fn all(&self) -> Vec<Loss> {
        self.list.borrow().clone()
    }

    /// The losses that are neither recovered nor accepted.
    pub fn outstanding(&self) -> Vec<Loss> {
        self.list.borrow().iter().filter(|loss| loss.is_outstanding()).cloned().collect()
    }

    /// The outstanding losses of a room's own file, and those of the whole server.
    pub fn outstanding_in(&self, room_id: &RoomId) -> Vec<Loss> {
        let concerns = |loss: &&Loss| loss.room_id.as_ref().is_none_or(|it| it == room_id);
        self.list
            .borrow()
            .iter()
            .filter(|loss| loss.is_outstanding())
            .filter(concerns)
            .cloned()
            .collect()
    }

    /// Whether a loss of the whole server is neither accepted nor made good by a replica.
    pub fn may_lack_anything(&self) -> bool {
        self.list.borrow().iter().any(|it| it.room_id.is_none() && it.is_open())
    }

    /// The serial number of the newest loss that there has been, or 0.
    pub fn last_serial(records: &mut Database) -> io::Result<u64> {
        read(records, LAST_SERIAL)
    }

    /// Whether a later loss than this one may have cost records. Accepting it does not bring them back.
    pub fn has_lost_records_since(records: &mut Database, serial: u64) -> io::Result<bool> {
        let is_later = |it: &Loss| it.serial > serial && it.may_have_cost_records();
        Ok(read::<u64>(records, LAST_GIVEN_UP)? > serial
            || read::<Vec<Loss>>(records, LIST)?.iter().any(is_later))
    }

    /// Like [`has_lost_records_since`](Self::has_lost_records_since) the first, if every accepted loss counts.
    pub fn may_ever_have_lost_records(records: &mut Database) -> io::Result<bool> {
        let listed = read::<Vec<Loss>>(records, LIST)?.len() as u64;
        Ok(Self::last_serial(records)? > listed || Self::has_lost_records_since(records, 0)?)
    }

    /// When the newest open loss of the whole server came to light, of those that were not taken over.
    pub fn own_noticed_ms(&self) -> Option<u64> {
        let is_own = |it: &&Loss| it.room_id.is_none() && it.is_open() && !it.is_taken_over;
        self.list.borrow().iter().rfind(is_own).map(|it| it.noticed_ms)
    }

    /// Like [`may_lack_anything`](Self::may_lack_anything), with the losses of a room's own file.
    pub fn may_lack_some_of(&self, room_id: &RoomId) -> bool {
        let concerns = |loss: &Loss| loss.room_id.as_ref().is_none_or(|it| it == room_id);
        self.list.borrow().iter().any(|it| concerns(it) && it.is_open())
    }

    /// The losses that may have taken events of a room, whether or not it has caught up since.
    pub fn listed_in(&self, room_id: &RoomId) -> Vec<Loss> {
        let concerns = |loss: &&Loss| {
            loss.room_id.as_ref().is_none_or(|it| it == room_id)
                && !matches!(loss.cause, Cause::SigningKey | Cause::Unreadable)
        };
        self.list.borrow().iter().filter(concerns).cloned().collect()
    }

    /// The loss of a room that cannot be read.
    pub fn unreadable(&self, room_id: &RoomId) -> Option<Loss> {
        let is_it =
            |it: &&Loss| it.cause == Cause::Unreadable && it.room_id.as_ref() == Some(room_id);
        self.list.borrow().iter().find(is_it).cloned()
    }

    /// The rows of a table in the server's records, which are JSON. One that cannot be read costs
    /// only itself, as a known loss.
    pub fn readable_rows<T: DeserializeOwned>(&self, table: Table) -> io::Result<Vec<T>> {
        let (mut rows, mut unreadable) = (Vec::new(), Vec::new());
        self.records.transact(|records| {
            records.each(table, |key, json| match roomstate_event::json::from_slice(json) {
                Ok(row) => rows.push(row),
                Err(error) => {
                    unreadable.push(format!("{:?} ({error})", String::from_utf8_lossy(key)))
                }
            })
        })?;
        if let Some(first) = unreadable.first() {
            let count = unreadable.len();
            let detail = format!("{count} of the stored {table} cannot be read, such as {first}");
            self.record(None, Cause::Unreadable, detail)?;
        }
        Ok(rows)
    }

    /// Wakes whenever a loss is recorded, recovered or accepted.
    pub fn watch(&self) -> watch::Receiver<Vec<Loss>> {
        self.list.subscribe()
    }

    /// Logs and records a loss. It takes the place of an earlier one of that room and cause.
    pub fn record(&self, room_id: Option<&RoomId>, cause: Cause, detail: String) -> io::Result<()> {
        self.change(|records| record_in(records, room_id, cause, detail))
    }

    /// Logs and records that a replica has seen a later disk than this one.
    pub fn record_old_disk(&self, folder: &Folder, replica: &ServerName) -> io::Result<()> {
        let detail = format!("this disk is empty or old, since {replica} has seen a later one");
        self.change(|records| {
            let was_known = has_lost_everywhere(records)?;
            record_in(records, None, Cause::OldDisk, detail)?;
            if was_known { Ok(()) } else { mark_unnoted(folder, records) }
        })
    }

    /// Logs and lists a loss that came to light only when it was made good, unless one is listed
    /// that covers it.
    pub fn record_recovered(
        &self,
        room_id: &RoomId,
        cause: Cause,
        detail: String,
    ) -> io::Result<()> {
        self.change(|records| {
            let covers = |it: &Loss| it.room_id.as_ref().is_none_or(|id| id == room_id);
            if read::<Vec<Loss>>(records, LIST)?.iter().any(covers) {
                return Ok(());
            }
            record_recovered_in(records, Some(room_id), cause, detail)
        })
    }

    /// Records that a room which is about to be added may be one that an `earlier` loss has taken,
    /// which no replica could make good.
    pub fn pass_on(&self, earlier: &Loss, room_id: &RoomId) -> io::Result<()> {
        self.change(|records| {
            let detail =
                format!("the room was added after a loss, and may be old: {}", earlier.detail);
            record_in(records, Some(room_id), Cause::OldDisk, detail)?;
            let mut list: Vec<Loss> = read(records, LIST)?;
            if let Some(it) = list.last_mut() {
                (it.recovered_alone, it.unknown_to) = (true, earlier.unknown_to.clone());
                it.later_replicas = earlier.later_replicas.clone();
                it.is_taken_over = earlier.is_taken_over;
            }
            write(records, LIST, &list)
        })
    }

    /// Has the replicas make good the loss of a folder that an import has replaced. Without any, it has
    /// ended alone.
    pub fn judge_import(&self, has_replicas: bool) -> io::Result<()> {
        match self.all().into_iter().find(|it| it.detail == REPLACED && !it.recovered_alone) {
            Some(it) if has_replicas => {
                self.record(None, it.cause, format!("{REPLACED}, which may have had more"))
            }
            Some(it) => self.mark_recovered(it.serial, true),
            None => Ok(()),
        }
    }

    /// Records a replica's loss of its whole disk. This disk has lost nothing, so it is not outstanding.
    pub fn take_over(&self, replica: &ServerName) -> io::Result<()> {
        self.change(|records| {
            let detail =
                format!("{replica} had a known loss before it became a replica of this folder");
            record_in(records, None, Cause::OldDisk, detail)?;
            let mut list: Vec<Loss> = read(records, LIST)?;
            if let Some(it) = list.last_mut() {
                (it.recovered, it.recovered_alone, it.is_taken_over) = (true, true, true);
                // It did not come after its own loss, so it vouches once it has caught up.
                it.unknown_to.insert(replica.clone());
            }
            write(records, LIST, &list)
        })
    }

    /// Notes in the outstanding losses that these replicas did not know the lost disk, and whether
    /// that is because they `are_later`.
    pub fn mark_unknown_to(&self, replicas: &[ServerName], are_later: bool) -> io::Result<()> {
        self.edit(|list| {
            for loss in list.iter_mut().filter(|it| it.is_outstanding()) {
                for replica in replicas {
                    // A loss that was taken over is older than all replicas but the one that had it.
                    if are_later && !loss.is_taken_over || loss.is_older_than(replica) {
                        loss.later_replicas.insert(replica.clone());
                    }
                    loss.unknown_to.insert(replica.clone());
                }
            }
        })
    }

    /// Notes that the replicas may not have had all the records that a loss has taken.
    pub fn mark_lacking_records(&self, serial: u64) -> io::Result<()> {
        self.edit(|list| {
            list.iter_mut().filter(|it| it.serial == serial).for_each(|it| it.lacks_records = true)
        })
    }

    /// Notes that the server has caught up after a loss. It stays listed.
    pub fn mark_recovered(&self, serial: u64, is_alone: bool) -> io::Result<()> {
        self.edit(|list| {
            for loss in list.iter_mut().filter(|it| it.serial == serial) {
                (loss.recovered, loss.recovered_alone) = (true, loss.recovered_alone || is_alone);
            }
        })
    }

    /// Strikes losses off the list, so that the server goes on without what it has not got back.
    /// Returns those that were chosen.
    pub fn accept(&self, chosen: impl Fn(&Loss) -> bool) -> io::Result<Vec<Loss>> {
        let accepted = self.change(|records| {
            let mut list: Vec<Loss> = read(records, LIST)?;
            let accepted = Vec::from_iter(list.extract_if(.., |it| chosen(it)));
            if let Some(given_up) = accepted.iter().rfind(|it| it.may_have_cost_records()) {
                write(records, LAST_GIVEN_UP, &given_up.serial)?;
            }
            write(records, LIST, &list).map(|()| accepted)
        })?;
        for Loss { room_id, detail, recovered, .. } in &accepted {
            tracing::warn!(room = room_id.as_deref(), recovered, "accepted a known loss: {detail}");
        }
        Ok(accepted)
    }

    fn edit<T>(&self, edit: impl FnOnce(&mut Vec<Loss>) -> T) -> io::Result<T> {
        self.change(|records| {
            let mut list = read(records, LIST)?;
            let result = edit(&mut list);
            write(records, LIST, &list).map(|()| result)
        })
    }

    fn change<T>(&self, work: impl FnOnce(&mut Database) -> io::Result<T>) -> io::Result<T> {
        let _changing = self.changing.lock();
        let (result, list) = self.records.transact(|it| Ok((work(it)?, read(it, LIST)?)))?;
        self.list.send_replace(list);
        Ok(result)
    }
}

/// A number for the time since this disk's last known loss. It becomes the `random` one at the first call after a loss.
pub fn intact_stretch(records: &mut Database, random: u64) -> io::Result<u64> {
    const STRETCH: &[u8] = b"intact stretch";
    let serial = read::<u64>(records, LAST_SERIAL)?;
    match read::<Option<(u64, u64)>>(records, STRETCH)? {
        Some((since, stretch)) if since == serial => Ok(stretch),
        _ => records
            .put(KNOWN_LOSSES, STRETCH, &serde_json::to_vec(&(serial, random))?)
            .map(|()| random),
    }
}

/// [`Losses::record`] for a `server.db` that is still being opened. The caller commits.
pub(crate) fn record_in(
    records: &mut Database,
    room_id: Option<&RoomId>,
    cause: Cause,
    detail: String,
) -> io::Result<()> {
    tracing::error!(room = room_id.map(RoomId::as_str), "known loss: {detail}");
    let serial = read::<u64>(records, LAST_SERIAL)? + 1;
    let mut list: Vec<Loss> = read(records, LIST)?;
    let is_replaced = |loss: &mut Loss| (loss.room_id.as_ref(), loss.cause) == (room_id, cause);
    // What no replica could give back after the earlier loss is still gone.
    let earlier = list.extract_if(.., is_replaced).last();
    let lacks_records = earlier.as_ref().is_some_and(|it| it.lacks_records);
    let is_unnoted = earlier.as_ref().is_some_and(|it| it.is_unnoted);
    let (recovered_alone, unknown_to, later_replicas) = earlier
        .map(|it| (it.recovered_alone, it.unknown_to, it.later_replicas))
        .unwrap_or_default();
    list.push(Loss {
        serial,
        room_id: room_id.map(RoomId::from),
        cause,
        detail,
        noticed_ms: SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64,
        recovered: cause == Cause::SigningKey,
        recovered_alone,
        lacks_records,
        has_lost_notes: false,
        is_unnoted,
        unknown_to,
        later_replicas,
        is_taken_over: false,
    });
    write(records, LAST_SERIAL, &serial)?;
    write(records, LIST, &list)
}

/// The same for a loss that nothing has to wait for.
pub(crate) fn record_recovered_in(
    records: &mut Database,
    room_id: Option<&RoomId>,
    cause: Cause,
    detail: String,
) -> io::Result<()> {
    record_in(records, room_id, cause, detail)?;
    let mut list: Vec<Loss> = read(records, LIST)?;
    list.last_mut().into_iter().for_each(|it| it.recovered = true);
    write(records, LIST, &list)
}

/// Says in the outstanding losses that the notes outside the folder are gone too.
pub(crate) fn mark_notes_lost(records: &mut Database) -> io::Result<()> {
    edit_outstanding(records, |it| (it.has_lost_notes, it.is_unnoted) = (true, true))
}

/// Says in the outstanding losses that the notes outside the folder have not seen the lost disk.
pub(crate) fn mark_unnoted(folder: &Folder, records: &mut Database) -> io::Result<()> {
    edit_outstanding(records, |it| it.is_unnoted |= folder.has_notes_outside())
}

fn edit_outstanding(records: &mut Database, edit: impl FnMut(&mut Loss)) -> io::Result<()> {
    let mut list: Vec<Loss> = read(records, LIST)?;
    list.iter_mut().filter(|it| it.is_outstanding()).for_each(edit);
    write(records, LIST, &list)
}

/// Whether a loss of the whole server is outstanding, in a `server.db` that is still being opened.
pub(crate) fn has_lost_everywhere(records: &mut Database) -> io::Result<bool> {
    Ok(read::<Vec<Loss>>(records, LIST)?.iter().any(|it| it.room_id.is_none() && !it.recovered))
}

fn read<T: Default + for<'a> Deserialize<'a>>(records: &mut Database, key: &[u8]) -> io::Result<T> {
    let json = records.get(KNOWN_LOSSES, key)?;
    Ok(json.map(|json| serde_json::from_slice(&json)).transpose()?.unwrap_or_default())
}

fn write(records: &mut Database, key: &[u8], value: &impl Serialize) -> io::Result<()> {
    records.put(KNOWN_LOSSES, key, &serde_json::to_vec(value)?)
}
