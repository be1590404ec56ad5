//! The joins that a room has fetched from its contacts before it was whole, and that had to wait.
//!
//! Matrix hands history out backwards, so this can be every join of the room. They are only noted here, and
//! resolve as they wake. One that still waits when the room is whole was no part of that history, and
//! becomes a [late join](super::late_joins) of its deliverer. None of them counts as acknowledged.

use std::collections::HashSet;
use std::io;

use roomstate_event::{EventId, ServerName};
use roomstate_room::Room;
use roomstate_store::Database;
use roomstate_store::tables::FETCHED_JOINS;

use super::late_joins::Came;
use super::ledger::{self, Entry};
use crate::{JobError, LiveRoom};

/// Some may have resolved since.
pub(super) struct FetchedJoins(HashSet<EventId>);

impl FetchedJoins {
    pub fn load(room: &mut Room<Database>) -> io::Result<Self> {
        let mut ids = HashSet::new();
        room.log_mut()
            .each(FETCHED_JOINS, |id, _| ids.extend(id.try_into().map(EventId::from_bytes)))?;
        Ok(Self(ids))
    }

    pub fn contains(&self, id: &EventId) -> bool {
        self.0.contains(id)
    }

    pub fn add(&mut self, file: &mut Database, id: EventId, deliverer: &str) -> io::Result<()> {
        self.0.insert(id);
        file.put(FETCHED_JOINS, id.as_bytes(), deliverer.as_bytes())
    }

    pub fn remove(&mut self, file: &mut Database, id: &EventId) -> io::Result<()> {
        if self.0.remove(id) { file.delete(FETCHED_JOINS, id.as_bytes()) } else { Ok(()) }
    }
}

/// Moves the joins that still wait to the ledger, if the room has become whole. Call it before any event can wake.
pub(super) fn enter_in_ledger(room: &mut LiveRoom) -> Result<(), JobError> {
    if room.door.fetched_joins.0.is_empty() || !room.is_whole() {
        return Ok(());
    }
    let mut rows = Vec::new();
    room.log_mut().each(FETCHED_JOINS, |id, name| {
        let name = ServerName::from(&*String::from_utf8_lossy(name));
        rows.extend(id.try_into().map(|id| (EventId::from_bytes(id), name)));
    })?;
    for (id, deliverer) in rows {
        if room.is_waiting(&id) && room.door.ledger.get(&id).is_none() {
            let entry =
                Entry::unacknowledged(deliverer.into(), &room.held(&id)?, Some(Came::Fetched));
            ledger::add_entry(room, id, entry)?;
        }
        room.log_mut().delete(FETCHED_JOINS, id.as_bytes())?;
    }
    room.door.fetched_joins.0 = HashSet::new();
    Ok(())
}
