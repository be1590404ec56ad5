//! Whether a room is *stuck*: the operator, or a server that the operator chose, has built on events
//! that it cannot take. These are rules 8 to 11 of `docs/protocol/caught-up.md`.
//!
//! Any member can make an event wait, or list one that nobody can check, so nobody else's events count.

use std::collections::{BTreeMap, HashSet};

use roomstate_event::{EventId, ServerName};

use super::LiveRoom;
use super::live::door::{is_in_room, join_contacts};
use super::own_place::is_out;
use crate::JobError;

/// For each chosen server that speaks only Matrix, the events on which it built and that the room lacked
/// at the last look.
#[derive(Default)]
pub(crate) struct Lacked(pub BTreeMap<ServerName, Vec<EventId>>);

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
        true => Err(refusal()),
        false => Ok(()),
    }
}

/// Rule 11: whether the next few seconds may show that the room is stuck.
pub(super) fn may_be_stuck(room: &mut LiveRoom) -> Result<bool, JobError> {
    Ok(is_asking(room) || lags_chosen_follower(room)?)
}

/// Whether the chosen servers that speak only Matrix may yet answer the first question since the start.
pub(super) fn is_asking(room: &LiveRoom) -> bool {
    let has_chosen =
        !room.context.settings.witnesses.servers.is_empty() || join_contacts(room).any(|it| it.1);
    has_chosen
        && room.require_serving().is_ok()
        && !room.context.hearings.has_asked_followers(room.room_id())
}

/// Whether a chosen server that speaks only Matrix has built on events that have not resolved here.
pub(super) fn lags_chosen_follower(room: &mut LiveRoom) -> Result<bool, JobError> {
    for (server, named) in room.slot::<Lacked>().0.0.clone() {
        let sent = room.waiting().filter(|id| room.is_waiting_from(id, &server));
        let lags = named.into_iter().chain(sent).any(|id| is_unresolved(room, &id));
        if lags && !room.untaken.is_dismissed(&server) && is_in_room(room, &server)? {
            return Ok(true);
        }
    }
    Ok(false)
}

pub(super) fn is_unresolved(room: &LiveRoom, id: &EventId) -> bool {
    room.position(id).is_none() && !room.is_held_up(id) && !room.skipped().contains(id)
}

pub(super) fn refusal() -> JobError {
    JobError::unavailable("this server cannot take the room's newest events")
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
