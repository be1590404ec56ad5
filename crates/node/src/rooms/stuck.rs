//! Whether a room is *stuck*: the operator, or a server that the operator chose, has built on events
//! that it cannot take. These are rules 8 to 10 of `docs/protocol/caught-up.md`.
//!
//! Any member can make an event wait, or list one that nobody can check, so nobody else's events count.

use std::collections::HashSet;

use roomstate_event::{EventId, ServerName};

use super::LiveRoom;
use super::live::door::is_in_room;
use super::own_place::is_out;
use crate::JobError;

/// Rule 8.
pub fn is_stuck(room: &mut LiveRoom) -> Result<bool, JobError> {
    let gaps = gaps(room)?;
    Ok(gaps.iter().any(|(server, _)| room.choice_of(server).is_chosen())
        || room.has_overdue_posted()?)
}

/// Rule 9: refuses to give parents for another server's event. Whoever has the rest of the room would
/// have to merge that event, which can undo what has happened since.
pub fn require_not_stuck(room: &mut LiveRoom) -> Result<(), JobError> {
    match is_stuck(room)? {
        true => Err(JobError::unavailable("this server cannot take the room's newest events")),
        false => Ok(()),
    }
}

/// Rules 9 and 10: whether this server may sign that some events lack nothing now.
pub(super) fn may_sign_fresh_time(room: &mut LiveRoom) -> Result<bool, JobError> {
    Ok(!room.context.hearings.awaits_witnesses(room.room_id())
        && !is_stuck(room)?
        && !is_out(room)?)
}

/// How many events other servers have built on that are not even saved here.
pub(super) fn lacking(room: &mut LiveRoom) -> Result<usize, JobError> {
    let ids = HashSet::<_>::from_iter(gaps(room)?.into_iter().flat_map(|(_, ids)| ids));
    Ok(ids.iter().filter(|id| !room.is_waiting(id)).count())
}

fn gaps(room: &mut LiveRoom) -> Result<Vec<(ServerName, Vec<EventId>)>, JobError> {
    let mut gaps = Vec::new();
    for (server, ids) in Vec::from_iter(room.untaken.gaps(&room.room)) {
        if room.context.is_replica(&server) || is_in_room(room, &server)? {
            gaps.push((server, ids));
        }
    }
    Ok(gaps)
}
