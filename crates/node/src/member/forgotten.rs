//! The IDs of events that have left a member's timeline. A gap can bring them again: one that was open
//! meanwhile, or that of a branch which the member had left.

use std::io;

use roomstate_event::EventId;
use roomstate_store::Database;

use super::Inner;
use super::entries::position_of;
use super::extent::Extent;
use super::progress::{FORGOTTEN, FORGOTTEN_ORDER};

/// So many positions before the timeline's start are covered.
const MOST_REMEMBERED: u64 = 100_000;

/// Whether an event without a row is known to have had one. Format 7 kept the position of one that had come loose.
pub(super) fn has_had(member: &Inner, database: &mut Database, id: &EventId) -> io::Result<bool> {
    Ok(position_of(member, database, id)?.is_some() || contains(member, database, id)?)
}

/// Whether the timeline has had an event, and knows that.
fn contains(member: &Inner, database: &mut Database, id: &EventId) -> io::Result<bool> {
    Ok(database.get(FORGOTTEN, &member.tables.key(id.as_bytes()))?.is_some())
}

/// Notes the event that leaves the timeline's first position. It takes the place of one that left long ago.
pub(super) fn note(
    member: &Inner,
    database: &mut Database,
    extent: &mut Extent,
    (id, sent_ms): (EventId, i64),
) -> io::Result<()> {
    let slot = member.tables.key((extent.first % MOST_REMEMBERED).to_be_bytes());
    if let Some(row) = database.get(FORGOTTEN_ORDER, &slot)?
        && let Some((old_ms, old_id)) = row.split_first_chunk()
    {
        database.delete(FORGOTTEN, &member.tables.key(old_id))?;
        extent.unknown_until_ms = extent.unknown_until_ms.max(Some(i64::from_be_bytes(*old_ms)));
    }
    database.put(FORGOTTEN_ORDER, &slot, &[&sent_ms.to_be_bytes()[..], id.as_bytes()].concat())?;
    database.put(FORGOTTEN, &member.tables.key(id.as_bytes()), &[])
}
