//! The IDs of events that were pushed for a room which this release cannot read.
//!
//! They are kept in `server.db`, since that room's file cannot be written. An ID depends on the
//! room's version, which may be unreadable too, so each version's is kept.

use std::collections::BTreeMap;
use std::io;

use roomstate_event::{EventId, Pdu, RoomId, RoomVersion, ServerName};
use roomstate_store::Database;
use roomstate_store::tables::UNREADABLE_ROOM_EVENTS;

use crate::JobError;
use crate::records::Records;

/// How many events are kept for one sender. Older ones come as ancestors of the newer ones.
const MAX_KEPT: usize = 256;

/// One event's ID under each room version in which it is well-formed.
type Ids = BTreeMap<String, EventId>;

/// Saves the IDs of these events, unless the room's notes have `max_bytes` and would grow. It blocks,
/// and an error has a retry hint.
pub fn note(
    records: &Records,
    room_id: &RoomId,
    sender: &str,
    events: &[String],
    max_bytes: Option<usize>,
) -> Result<(), JobError> {
    let events = Vec::from_iter(events.iter().filter_map(|json| ids_and_parents(json)));
    if events.is_empty() || records.transact(|it| add(it, room_id, sender, events, max_bytes))? {
        return Ok(());
    }
    Err(JobError::overloaded("too much has been sent to a room that cannot be read"))
}

/// The servers that have sent something.
pub fn senders(records: &mut Database, room_id: &RoomId) -> io::Result<Vec<ServerName>> {
    let mut names = Vec::new();
    each(records, room_id, |name, _| names.push(String::from_utf8_lossy(name).as_ref().into()))?;
    Ok(names)
}

/// What one of them has sent, the newest last.
pub fn ids(
    records: &mut Database,
    room_id: &RoomId,
    sender: &str,
    version: RoomVersion,
) -> io::Result<Vec<EventId>> {
    let noted = read(records, &key(room_id, sender))?;
    Ok(noted.iter().filter_map(|it| it.get(version.as_str()).copied()).collect())
}

/// Deletes all that is noted for a room.
pub fn forget(records: &mut Database, room_id: &RoomId) -> io::Result<()> {
    senders(records, room_id)?
        .iter()
        .try_for_each(|it| records.delete(UNREADABLE_ROOM_EVENTS, &key(room_id, it)))
}

/// `None` if it is malformed under every version.
fn ids_and_parents(json: &str) -> Option<(Ids, Vec<EventId>)> {
    let parsed = RoomVersion::ALL.into_iter().filter_map(|it| Pdu::parse(json.as_bytes(), it).ok());
    let parsed = Vec::from_iter(parsed);
    let ids = parsed.iter().map(|it| (it.version().to_string(), it.id())).collect();
    Some((ids, parsed.first()?.prev_events().into()))
}

/// Returns whether there was space.
fn add(
    records: &mut Database,
    room_id: &RoomId,
    sender: &str,
    events: Vec<(Ids, Vec<EventId>)>,
    max_bytes: Option<usize>,
) -> io::Result<bool> {
    let key = key(room_id, sender);
    let mut noted = read(records, &key)?;
    let count = noted.len();
    for (ids, parents) in events {
        noted.retain(|it| *it != ids && !it.values().any(|id| parents.contains(id)));
        noted.push(ids);
    }
    let newest = &noted[noted.len().saturating_sub(MAX_KEPT)..];
    if let Some(max_bytes) = max_bytes.filter(|_| newest.len() > count) {
        let mut bytes = 0;
        each(records, room_id, |_, row| bytes += row.len())?;
        if bytes >= max_bytes {
            return Ok(false);
        }
    }
    records.put(UNREADABLE_ROOM_EVENTS, &key, &serde_json::to_vec(newest)?).map(|()| true)
}

/// Visits each sender's name and row.
fn each(
    records: &mut Database,
    room_id: &RoomId,
    mut visit: impl FnMut(&[u8], &[u8]),
) -> io::Result<()> {
    let first = key(room_id, "");
    let end = [&first[..], &[u8::MAX]].concat();
    records.each_in(UNREADABLE_ROOM_EVENTS, &first[..]..&end[..], |key, row| {
        visit(&key[first.len()..], row)
    })
}

fn read(records: &mut Database, key: &[u8]) -> io::Result<Vec<Ids>> {
    let row = records.get(UNREADABLE_ROOM_EVENTS, key)?;
    Ok(row.and_then(|json| serde_json::from_slice(&json).ok()).unwrap_or_default())
}

/// No text has the byte between the two.
fn key(room_id: &RoomId, sender: &str) -> Vec<u8> {
    [room_id.as_bytes(), &[u8::MAX], sender.as_bytes()].concat()
}
