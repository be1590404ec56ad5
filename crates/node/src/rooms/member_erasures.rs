//! The redactions that this server has obeyed as a member. They are kept in the server's own records
//! until the room is deleted, since no later membership or copy of the room may undo an erasure.
//!
//! A row's key is a tag of the room's ID, the target, and the server that the target must be from.
//! Its value is the redaction's ID.

use std::collections::{HashMap, HashSet};
use std::io;

use roomstate_event::{EventId, Pdu};
use roomstate_room::{Reach, is_kept_whole};
use roomstate_store::Database;
use roomstate_store::tables::{MEMBER_ERASURES, TAG_BYTES, room_tag};

use super::LiveRoom;
use crate::JobError;

/// For more events than this, all of a room's rows are read in one pass.
const MOST_LOOKED_UP: usize = 256;
/// Stands for the target's server in a moderator's redaction, which holds for any.
pub(crate) const ANY_ORIGIN: &str = "";

/// Notes that a redaction erases `target`, if that is from the server `origin`.
pub(crate) fn note(
    records: &mut Database,
    redaction: &Pdu,
    target: &EventId,
    origin: &str,
) -> io::Result<()> {
    records.put(
        MEMBER_ERASURES,
        &key(redaction.room_id(), target, origin),
        redaction.id().as_bytes(),
    )
}

/// Whether a room has any.
pub(crate) fn exist(records: &mut Database, room_id: &str) -> io::Result<bool> {
    Ok(!rows(records, room_id)?.is_empty())
}

/// Whether one of them names an event, whichever server that must be from.
pub(crate) fn is_targeted(records: &mut Database, room_id: &str, id: &EventId) -> io::Result<bool> {
    let (first, mut is_found) = (key(room_id, id, ANY_ORIGIN), false);
    let end = [&first[..], &[u8::MAX]].concat();
    records.each_in(MEMBER_ERASURES, &first[..]..&end[..], |_, _| is_found = true)?;
    Ok(is_found)
}

/// Whether one of them erases an event.
pub(crate) fn cover(records: &mut Database, event: &Pdu) -> io::Result<bool> {
    Ok(!is_kept_whole(event) && redaction_of(records, event)?.is_some())
}

/// Whether one of them erases `target` if that is from the server `origin`.
pub(crate) fn is_noted(
    records: &mut Database,
    room_id: &str,
    target: &EventId,
    origin: &str,
) -> io::Result<bool> {
    Ok(records.get(MEMBER_ERASURES, &key(room_id, target, origin))?.is_some())
}

/// By its target, each of them that reaches one of a room's events, even if that is kept whole.
pub(crate) fn redactions_of(
    records: &mut Database,
    events: &[Pdu],
) -> io::Result<HashMap<EventId, EventId>> {
    let (mut suspects, mut found) = (Vec::from_iter(events), HashMap::new());
    if events.len() > MOST_LOOKED_UP {
        let rows = rows(records, events[0].room_id())?;
        let targets = rows.iter().filter_map(|(key, _)| key[TAG_BYTES..].first_chunk());
        let targets = HashSet::<_>::from_iter(targets.map(|it| EventId::from_bytes(*it)));
        suspects.retain(|it| targets.contains(&it.id()));
    }
    for event in suspects {
        found.extend(redaction_of(records, event)?.map(|it| (event.id(), it)));
    }
    Ok(found)
}

fn redaction_of(records: &mut Database, event: &Pdu) -> io::Result<Option<EventId>> {
    for origin in [ANY_ORIGIN, event.origin()] {
        if let Some(row) =
            records.get(MEMBER_ERASURES, &key(event.room_id(), &event.id(), origin))?
        {
            return Ok(Some(EventId::from_bytes(row.try_into().unwrap_or_default())));
        }
    }
    Ok(None)
}

/// Has the room obey them too. That has got its events in another order, and may have ignored some, or lack them.
pub(crate) fn hand_to(room: &mut LiveRoom) -> Result<(), JobError> {
    let rows = room.context.records.transact(|records| rows(records, room.room_id()));
    for (key, redaction) in rows.map_err(JobError::unavailable)? {
        let Some((target, origin)) = key[TAG_BYTES..].split_first_chunk() else { continue };
        let (target, origin) = (EventId::from_bytes(*target), String::from_utf8_lossy(origin));
        let redaction = redaction.try_into().ok().map(EventId::from_bytes);
        if let Some(position) = redaction.and_then(|id| room.position(&id))
            && !room.is_within_reach(&target, &origin)
        {
            let reach = if origin == ANY_ORIGIN { Reach::Anybody } else { Reach::OwnServer };
            room.judge_for_good(position, target, reach)?;
        } else if !room.is_within_reach(&target, &origin)
            && (origin == ANY_ORIGIN
                || room.event(&target)?.is_some_and(|it| it.origin() == origin))
        {
            room.obey_unplaced(target)?;
        }
    }
    Ok(())
}

/// Deletes those of a room.
pub(crate) fn forget(records: &mut Database, room_id: &str) -> io::Result<()> {
    rows(records, room_id)?.iter().try_for_each(|(key, _)| records.delete(MEMBER_ERASURES, key))
}

fn rows(records: &mut Database, room_id: &str) -> io::Result<Vec<(Vec<u8>, Vec<u8>)>> {
    let (first, mut rows) = (room_tag(room_id), Vec::new());
    // No server's name begins with such a byte.
    let end = [&first[..], &[u8::MAX; size_of::<EventId>() + 1]].concat();
    records.each_in(MEMBER_ERASURES, &first[..]..&end[..], |key, value| {
        rows.push((key.into(), value.into()))
    })?;
    Ok(rows)
}

fn key(room_id: &str, target: &EventId, origin: &str) -> Vec<u8> {
    [&room_tag(room_id)[..], target.as_bytes(), origin.as_bytes()].concat()
}
