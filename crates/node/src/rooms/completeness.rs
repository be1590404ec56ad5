//! Whether a room's present can be called complete.

use std::collections::HashSet;

use roomstate_event::{Pdu, ServerName};
use roomstate_federation::HostPort;
use roomstate_room::{Position, SERVER_ACL};

use super::live::door::{is_in_room, is_removed_behind_gap, join_contacts};
use super::live::doubts::Finding;
use super::{Levels, LiveRoom, Present};
use crate::JobError;

/// How many of a room's other servers are named.
pub(super) const MAX_SERVERS: usize = 32;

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
            && !room.doubts.awaits_witnesses
            && !is_cut_off(room)?
            && !room.doubts.is_replica_denied()
            && !room.has_overdue_posted()?;
        let mut lacking = HashSet::new();
        for (server, ids) in Vec::from_iter(room.doubts.gaps(&room.room)) {
            if room.context.is_replica(&server) || is_in_room(room, &server)? {
                is_complete &= !is_trusted(room, &server);
                lacking.extend(ids.into_iter().filter(|id| !room.is_waiting(id)));
            }
        }
        for server in Vec::from_iter(room.doubts.refusing(&room.room)) {
            is_complete &= !refusal_matters(room, &server)?;
        }
        for event in room.doubts.denials() {
            is_complete &= !denial_stands(room, &event)?;
        }
        Ok(Self { lacking: lacking.len(), is_complete })
    }
}

fn refusal_matters(room: &mut LiveRoom, server: &ServerName) -> Result<bool, JobError> {
    let (own_name, is_in_room) =
        (room.context.settings.name.clone(), room.present().is_in_room(server)?);
    // A mirror has no other way to learn what that server's users have done.
    if !has_had_user(room) {
        return Ok(is_in_room);
    }
    // Only our own events can have undone that removal, and those do not count there.
    if is_in_room && room.doubts.has_shown_removal(server) {
        return Ok(true);
    }
    let is_trusted = is_trusted(room, server);
    let mut present = room.present();
    let is_mirror = !present.has_had_user(server) && present.check_acl(server).is_ok();
    // Everybody refuses a server that is in the room only through its replica.
    Ok(is_trusted && (is_in_room || is_mirror) && present.is_in_room(&own_name)?)
}

/// Whether an event shows that a server which we deny has shut us out in turn. Neither takes anything
/// from the other then. The event may be backdated, so it counts only while its sender has the power.
pub(crate) fn is_denial(room: &mut LiveRoom, event: &Pdu) -> Result<bool, JobError> {
    Ok(room.present().would_shut_us_out(event) && denial_stands(room, event)?)
}

fn denial_stands(room: &mut LiveRoom, event: &Pdu) -> Result<bool, JobError> {
    if room.position(&event.id()).is_some() || room.present().check_acl(event.origin()).is_ok() {
        return Ok(false);
    }
    // Whoever has set our ACL may set ACLs, so a user who may not cannot have banned that one.
    let levels = room.present().settings("m.room.power_levels")?;
    let create = &room.event_at(Position::FIRST)?;
    if !(Levels { levels: levels.last(), create }).lets_set(event.sender(), SERVER_ACL) {
        return Ok(false);
    }
    match room.present().check(event) {
        Err(JobError::Forbidden(_)) => Ok(false),
        outcome => outcome.map(|()| true),
    }
}

/// Records [such an event](is_denial), whose signature has been checked. While another server of the
/// room is `sharing` with us it is ignored, or a denied server could stop all of a room's witnesses.
pub(crate) fn note_denial(
    room: &mut LiveRoom,
    sharing: &[ServerName],
    event: &Pdu,
) -> Result<(), JobError> {
    if !has_other_resident(room, sharing)? && room.doubts.note_denial(&mut room.room, event)? {
        tracing::warn!(
            room = room.room_id().as_str(),
            server = event.origin(),
            "a server that the ACL denies has shut us out in turn: both must lift that, or `roomstate accept-loss` dismisses it"
        );
    }
    Ok(())
}

/// Whether one of the `sharing` servers is in the room, and no replica of ours.
pub(crate) fn has_other_resident(
    room: &mut LiveRoom,
    sharing: &[ServerName],
) -> Result<bool, JobError> {
    for server in sharing {
        let is_other = !room.context.is_replica(server) && room.present().check_acl(server).is_ok();
        if is_other && room.present().is_in_room(server)? {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Whether this server is a mirror that follows the room all the same, whoever refuses it: through
/// one of the `sharing` servers that is in the room, or through a replica that does.
pub(crate) fn is_followed_through(
    room: &mut LiveRoom,
    sharing: &[ServerName],
) -> Result<bool, JobError> {
    // No honest server shares any other room with a mirror.
    if sharing.is_empty() || has_had_user(room) || !room.present().is_open_to_mirrors()? {
        return Ok(false);
    }
    for server in sharing {
        if room.context.is_replica(server) || room.present().is_in_room(server)? {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Forgets who has refused a mirror that [follows the room](is_followed_through) all the same, and
/// has all that they build on. It also forgets the [denials](note_denial) that no longer count.
pub(crate) fn excuse_refusals(room: &mut LiveRoom, sharing: &[ServerName]) -> Result<(), JobError> {
    if room.doubts.has_refusals() && is_followed_through(room, sharing)? {
        room.doubts.note_source(&room.room);
    }
    for event in room.doubts.denials() {
        if room.require_serving().is_ok()
            && (has_other_resident(room, sharing)? || !denial_stands(room, &event)?)
        {
            room.doubts.forget_denial(&mut room.room, event.origin())?;
        }
    }
    Ok(())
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
        Finding::Removal(ids) if !room.present().has_own_removal_among(&ids)? => {
            Finding::Refusal(Vec::new())
        }
        // What a server has withheld from a mirror is still lacking when that server goes down.
        Finding::Silence if !has_had_user(room) && !room.doubts.is_stood_in_for(server) => {
            return Ok(());
        }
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
pub(crate) fn has_had_user(room: &mut LiveRoom) -> bool {
    let context = room.context.clone();
    let mut names = context.settings.replicas.iter().chain([&context.settings.name]);
    names.any(|name| room.present().has_had_user(name))
}

/// Whether this server hears nothing more of the room, by its own state or by the word of the others.
pub(crate) fn is_cut_off(room: &mut LiveRoom) -> Result<bool, JobError> {
    Ok(room.doubts.is_join_denied() || is_out(room)?)
}

fn is_out(room: &mut LiveRoom) -> Result<bool, JobError> {
    Ok(has_lost_its_place(room)? || is_removed_behind_gap(room)?)
}

/// Refuses our users' events while their removal waits for an ancestor. Nobody else would take them.
pub(crate) fn require_no_waiting_removal(room: &mut LiveRoom) -> Result<(), JobError> {
    match is_removed_behind_gap(room)? {
        true => Err(JobError::unavailable(
            "an event that removes this server from that room waits for its ancestors: \
             join again with `via`",
        )),
        false => Ok(()),
    }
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

/// Some of the servers with which the room has gone on, if this one has lost its place. What is added
/// to our copy then reaches nobody, and that copy lacks later bans. If nobody has stayed, it is the room.
pub fn remaining_without_us(room: &mut LiveRoom) -> Result<Vec<ServerName>, JobError> {
    match room.require_serving().is_ok() && is_out(room)? {
        true => other_servers(room),
        false => Ok(Vec::new()),
    }
}

/// Refuses to place another server's join, knock or leave in a room that goes on without us.
pub fn require_not_left_behind(room: &mut LiveRoom) -> Result<(), JobError> {
    match room.require_serving().is_ok() && is_cut_off(room)? && !other_servers(room)?.is_empty() {
        true => Err(JobError::HasLeft),
        false => Ok(()),
    }
}

/// Some of the other servers that are in the room.
pub(super) fn other_servers(room: &mut LiveRoom) -> Result<Vec<ServerName>, JobError> {
    let (state, mut names) = (room.present().state()?, Vec::new());
    for name in room.joined_servers(state) {
        if names.len() < MAX_SERVERS
            && name != room.context.settings.name
            && HostPort::parse(&name).is_some()
            && room.present().check_acl(&name).is_ok()
            && room.present().is_in_room(&name)?
        {
            names.push(name);
        }
    }
    Ok(names)
}
