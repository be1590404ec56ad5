//! Whether a room's present can be called complete.

use std::collections::HashSet;

use roomstate_event::ServerName;

use super::live::door::{is_in_room, join_contacts};
use super::live::doubts::Finding;
use super::{LiveRoom, Present};
use crate::JobError;

/// What a server must admit about a room's present.
#[derive(Clone, Copy, Debug)]
pub struct Completeness {
    /// How many events other servers are known to have, that this one could not take.
    pub lacking: usize,
    /// Whether the room has caught up, and nothing since has given cause for doubt.
    pub is_complete: bool,
}

impl Completeness {
    /// Of the room as it stands now.
    pub fn of(room: &mut LiveRoom) -> Result<Self, JobError> {
        let mut is_complete = room.require_serving().is_ok()
            && !has_lost_its_place(room)?
            && !room.has_overdue_posted()?;
        let mut lacking = HashSet::new();
        for (server, ids) in Vec::from_iter(room.doubts.gaps(&room.room)) {
            if room.context.is_replica(&server) || is_in_room(room, &server)? {
                is_complete &= !is_trusted(room, &server);
                lacking.extend(ids.into_iter().filter(|id| !room.is_waiting(id)));
            }
        }
        for server in Vec::from_iter(room.doubts.refusing()) {
            // A mirror has no other way to learn what that server's users have done.
            let matters = is_trusted(room, &server) || !has_had_user(room);
            // Only our own events can have undone that removal, and those do not count there.
            let matters = matters || room.doubts.has_shown_removal(&server);
            is_complete &= !(matters && room.present().is_in_room(&server)?);
        }
        Ok(Self { lacking: lacking.len(), is_complete })
    }
}

/// Whether an earlier sync with this server has left something to doubt.
pub(crate) fn has_finding(room: &LiveRoom, server: &ServerName) -> bool {
    room.doubts.concern(server)
}

/// Records how a sync with a server has ended.
pub(crate) fn note_finding(
    room: &mut LiveRoom,
    server: &ServerName,
    finding: Finding,
) -> Result<(), JobError> {
    let is_trusted = is_trusted(room, server);
    let finding = match finding {
        Finding::Removal(ids) if !room.present().has_own_removal_among(&ids)? => Finding::Refusal,
        finding => finding,
    };
    Ok(room.doubts.note(&mut room.room, (server, is_trusted), finding)?)
}

/// Whether our operator has named the server: as a replica, a witness or the contact of a join.
fn is_trusted(room: &LiveRoom, server: &ServerName) -> bool {
    room.context.is_replica(server)
        || room.context.settings.witnesses.servers.contains(server)
        || join_contacts(room).any(|contact| contact == (server, true))
}

/// Whether this server or one of its replicas has ever had a user in the room.
fn has_had_user(room: &mut LiveRoom) -> bool {
    let context = room.context.clone();
    let mut names = context.settings.replicas.iter().chain([&context.settings.name]);
    names.any(|name| room.present().has_had_user(name))
}

/// Whether this server and all its replicas have been removed from the room, and so hear nothing
/// more of it.
pub(crate) fn has_lost_its_place(room: &mut LiveRoom) -> Result<bool, JobError> {
    let context = room.context.clone();
    let names = || context.settings.replicas.iter().chain([&context.settings.name]);
    let is_in = |present: &mut Present, name| {
        present.check_acl(name).is_ok() && present.is_in_room(name).unwrap_or(false)
    };
    Ok(names().any(|name| room.has_heard_of(name))
        && !names().any(|name| is_in(&mut room.present(), name))
        && has_had_user(room))
}
