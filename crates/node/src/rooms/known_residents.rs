//! Where a room can be had again, and whom it must hear after a loss.
//!
//! The list is in `server.db`, so that it outlasts the room's file and comes with a backup. It is
//! noted outside the folder too, where it outlasts a restore. The later copy counts.

use std::collections::BTreeSet;
use std::io;

use roomstate_event::{RoomId, ServerName, server_of};
use roomstate_protocol::residents::Residents;
use roomstate_room::{Effect, Membership, Position, SERVER_ACL};
use roomstate_store::Database;
use serde::{Deserialize, Serialize};

use super::LiveRoom;
use super::live::door::is_in_room;
use crate::{JobError, Records};

const TABLE: &str = "known residents";
const MAX_CHOSEN: usize = 16;

/// The other servers that have held one room.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct KnownResidents {
    /// The join contacts that our operator has chosen, the newest first.
    pub chosen: Vec<ServerName>,
    #[serde(flatten)]
    pub residents: Residents,
}

/// A room's [`Residents`], once they have been read.
#[derive(Default)]
struct Cached(Option<Residents>);

impl KnownResidents {
    /// Reads a room's lists, makes a change to them, and stores them if that has changed anything.
    pub async fn update(
        records: &Records,
        room_id: &RoomId,
        change: impl FnOnce(&mut Self) + Send + 'static,
    ) -> Result<Self, JobError> {
        let key = room_id.clone();
        records.run(move |records| Self::update_in(records, &key, change)).await
    }

    fn update_in(
        records: &mut Database,
        room_id: &RoomId,
        change: impl FnOnce(&mut Self),
    ) -> io::Result<Self> {
        let stored = records.get(TABLE, room_id.as_bytes())?.unwrap_or_default();
        let mut known: Self = serde_json::from_slice(&stored).unwrap_or_default();
        let before = known.clone();
        change(&mut known);
        if known != before {
            known.store(records, room_id)?;
        }
        Ok(known)
    }

    pub fn store(&self, records: &mut Database, room_id: &RoomId) -> io::Result<()> {
        records.put(TABLE, room_id.as_bytes(), &serde_json::to_vec(self)?)
    }

    /// Deletes a room's lists. It blocks.
    pub fn forget(records: &Records, room_id: &RoomId) -> Result<(), JobError> {
        records.transact(|records| records.delete(TABLE, room_id.as_bytes()))
    }

    pub fn add_chosen(&mut self, name: ServerName) {
        if !self.chosen.contains(&name) {
            self.chosen.insert(0, name);
            self.chosen.truncate(MAX_CHOSEN);
        }
    }
}

/// The servers that the folder or its notes know as the room's residents.
pub(crate) fn known_residents(room: &mut LiveRoom) -> Result<&Residents, JobError> {
    if room.slot::<Cached>().0.0.is_none() {
        room.slot::<Cached>().0.0 = Some(read(room)?);
    }
    Ok(room.slot::<Cached>().0.0.get_or_insert_default())
}

fn read(room: &LiveRoom) -> Result<Residents, JobError> {
    let (context, room_id) = (&room.context, room.room_id());
    let stored = context.records.transact(|it| KnownResidents::update_in(it, room_id, |_| ()))?;
    let note = context.folder.residents_note(room_id).unwrap_or_default();
    let noted: Residents = serde_json::from_slice(&note).unwrap_or_default();
    let mut latest = std::cmp::max_by_key(noted, stored.residents, |it| it.version);
    // Earlier releases kept only a changing sample.
    if !latest.is_known() && !latest.names.is_empty() {
        (latest.version, latest.is_cut) = (1, true);
    }
    Ok(latest)
}

/// Whether the room itself shows that a server may hold it, and hear all that is new.
pub(crate) fn is_resident(room: &mut LiveRoom, name: &str) -> Result<bool, JobError> {
    // The door remembers for a moment who was in the room, so it is asked only about mirrors.
    let is_mirror = !room.present().has_had_user(name) && is_in_room(room, name)?;
    // That anybody may look on at a world-readable room makes nobody a resident.
    Ok(is_mirror || room.present().require_gossip_access(name).is_ok())
}

/// Lists a server with which the room syncs. That must come before it gets any event.
pub(crate) fn note_resident(room: &mut LiveRoom, name: &ServerName) -> Result<(), JobError> {
    // A room that is catching up may not know yet who has been banned.
    if !room.standing().is_serving() || room.context.is_replica(name) {
        return Ok(());
    }
    let is_witness = room.context.settings.witnesses.servers.contains(name);
    if known_residents(room)?.is_news(name, is_witness) && is_resident(room, name)? {
        change(room, |residents| residents.add(name, is_witness))?;
    }
    Ok(())
}

/// Brings the list up to date with a room that has just caught up, with the help of `sources`.
pub(crate) fn renew_residents(room: &mut LiveRoom, sources: &[ServerName]) -> Result<(), JobError> {
    if !room.standing().is_serving() {
        return Ok(());
    }
    let names = known_residents(room)?.names.clone();
    strike_off(room, names)?;
    change(room, Residents::renew)?;
    sources.iter().try_for_each(|name| note_resident(room, name))
}

/// Strikes off the servers that the events from `start` on have put out of the room. Those events must
/// be durable, and not yet acknowledged: after a loss, a banned server would hide its own ban.
pub(super) fn note_departures(room: &mut LiveRoom, start: Position) -> Result<(), JobError> {
    if !room.standing().is_serving() {
        return Ok(());
    }
    let mut suspects = BTreeSet::new();
    for event in start.until(room.end()) {
        if room.effect_at(event) != Effect::Restricts
            && room.membership_at(event) != Some(Membership::Leave)
        {
            continue;
        }
        let (event_type, state_key) = room.key_at(event).unwrap_or_default();
        let (is_acl, server) =
            (event_type == SERVER_ACL, server_of(state_key).map(ServerName::from));
        let names = known_residents(room)?.names.iter();
        suspects.extend(names.filter(|it| is_acl || Some(*it) == server.as_ref()).cloned());
    }
    strike_off(room, suspects)
}

fn strike_off(room: &mut LiveRoom, suspects: BTreeSet<ServerName>) -> Result<(), JobError> {
    let mut gone = Vec::new();
    for name in suspects {
        if !is_resident(room, &name)? {
            gone.push(name);
        }
    }
    match gone.is_empty() {
        true => Ok(()),
        false => change(room, |residents| gone.iter().for_each(|name| residents.remove(name))),
    }
}

fn change(room: &mut LiveRoom, change: impl FnOnce(&mut Residents)) -> Result<(), JobError> {
    let mut residents = known_residents(room)?.clone();
    change(&mut residents);
    if residents == *known_residents(room)? {
        return Ok(());
    }
    let (context, room_id) = (&room.context, room.room_id());
    let note = serde_json::to_vec(&residents).map_err(JobError::internal)?;
    if let Err(error) = context.folder.set_residents_note(room_id, &note) {
        tracing::warn!(%error, "cannot note a room's residents in `age_notes`");
    }
    let store = |known: &mut KnownResidents| known.residents = residents.clone();
    context.records.transact(|it| KnownResidents::update_in(it, room_id, store))?;
    room.slot::<Cached>().0.0 = Some(residents);
    Ok(())
}
