//! Servers that have purged the events on which this one builds. Synapse drops a new event on those, so it would be
//! acknowledged in vain.
//!
//! Any server can say so. It counts only from one whose user could stop our sends anyway, by a waiting demotion.

use std::collections::{BTreeMap, BTreeSet};

use roomstate_event::{EventId, ServerName};
use roomstate_protocol::sync::wire::unpack_ids;

use super::demotions::{demoters_of, is_aimed_at};
use super::stuck::is_unresolved;
use crate::{Draft, JobError, LiveRoom};

/// By server, an event beyond its gap. It is stored, since that server may be down after a start.
const TABLE: &str = "purged gaps";

#[derive(Default)]
struct Purges {
    gaps: BTreeMap<ServerName, EventId>,
    /// Those that the operator has told us to disregard, until the room is next loaded.
    dismissed: BTreeSet<ServerName>,
}

/// Records that a server has purged our present and has gone on to an event `beyond` that, or that it has not.
pub fn note_purge(
    room: &mut LiveRoom,
    server: &ServerName,
    beyond: Option<EventId>,
) -> Result<(), JobError> {
    let gaps = &mut purges(room)?.gaps;
    match beyond {
        Some(id) if gaps.insert(server.clone(), id) != beyond => {
            room.log_mut().put(TABLE, server.as_bytes(), id.as_bytes())?
        }
        None if gaps.remove(server).is_some() => room.log_mut().delete(TABLE, server.as_bytes())?,
        _ => {}
    }
    Ok(())
}

/// Whether such a gap is open.
pub fn has_purged(room: &mut LiveRoom, server: &ServerName) -> Result<bool, JobError> {
    let beyond = purges(room)?.gaps.get(server).copied();
    Ok(beyond.is_some_and(|id| is_unresolved(room, &id)))
}

/// Whether a server's purge stops a draft. It cannot keep its own users from losing their power.
pub(super) fn stops(
    room: &mut LiveRoom,
    server: &ServerName,
    draft: &Draft,
) -> Result<bool, JobError> {
    if !has_purged(room, server)? || purges(room)?.dismissed.contains(server) {
        return Ok(false);
    }
    let users = demoters_of(room, server)?;
    for user in &users {
        if is_aimed_at(room, draft, user)? {
            return Ok(false);
        }
    }
    Ok(!users.is_empty())
}

/// Disregards the servers that have purged so far.
pub(super) fn dismiss(room: &mut LiveRoom) -> Result<(), JobError> {
    let Purges { gaps, dismissed } = purges(room)?;
    dismissed.extend(gaps.keys().cloned());
    Ok(())
}

fn purges(room: &mut LiveRoom) -> Result<&mut Purges, JobError> {
    let (slot, room) = room.slot::<Option<Purges>>();
    if slot.is_none() {
        let mut read = Purges::default();
        room.log_mut().each(TABLE, |name, id| {
            let name = ServerName::from(&*String::from_utf8_lossy(name));
            read.gaps.extend(unpack_ids(id).pop().map(|id| (name, id)));
        })?;
        *slot = Some(read);
    }
    Ok(slot.get_or_insert_default())
}
