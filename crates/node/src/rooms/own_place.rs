//! Whether this server still has a place in a room, by the events that it holds.

use std::collections::BTreeSet;

use roomstate_event::{ServerName, is_user_of, json};
use roomstate_federation::HostPort;

use super::live::door::is_removed_behind_gap;
use super::{LiveRoom, Present};
use crate::JobError;

/// How many of a room's other servers are named.
pub(super) const MAX_SERVERS: usize = 32;
/// The most entries in which they may differ, if only a question about our place has them resolved.
const MAX_CONFLICT: usize = 1 << 12;

/// Whether this server or one of its replicas has ever had a user in the room.
pub(crate) fn has_had_user(room: &mut LiveRoom) -> bool {
    let context = room.context.clone();
    let mut names = context.settings.replicas.iter().chain([&context.settings.name]);
    names.any(|name| room.present().has_had_user(name))
}

/// Whether the state here has been the room's present. It has not while the history is coming, or while our first
/// join waits behind a gap.
pub fn has_present(room: &mut LiveRoom) -> Result<bool, JobError> {
    Ok(room.is_whole() && (has_had_user(room) || room.users_with_waiting_join()?.is_empty()))
}

/// Whether this server hears nothing more of the room, because it has left or been removed.
pub(crate) fn is_out(room: &mut LiveRoom) -> Result<bool, JobError> {
    Ok(has_lost_its_place(room)? || is_removed_behind_gap(room)?)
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
        && has_had_user(room)
        && !is_kept_by_resolution(room, None)?)
}

/// Whether the resolution of all forward extremities keeps one of our joins, or a `user`'s, of which the state of
/// the chosen parents knows nothing. Those are few, and nobody need ever merge the others.
pub(crate) fn is_kept_by_resolution(
    room: &mut LiveRoom,
    user: Option<&str>,
) -> Result<bool, JobError> {
    let (heads, context) = (room.heads(), room.context.clone());
    let server = user.and_then(roomstate_event::server_of).unwrap_or(&context.settings.name);
    if heads.len() <= roomstate_protocol::parents::MAX_CHOSEN
        || room.present().check_acl(server).is_err()
        || room.is_merge_above(&heads, MAX_CONFLICT)?
    {
        return Ok(false);
    }
    let (chosen, current) = (room.present().state()?, room.state_after(&heads)?);
    let joins = room.joins_of(current, server);
    let user_of = |id| Some(room.key_at(room.position(id)?)?.1.to_owned());
    let users = Vec::from_iter(joins.iter().filter_map(user_of));
    Ok(users.iter().any(|it| {
        user.is_none_or(|user| user == it) && room.get(chosen, "m.room.member", it).is_none()
    }))
}

/// Some of the servers with which the room has gone on, if this one has lost its place. What is added
/// to our copy then reaches nobody, and that copy lacks later bans. If nobody has stayed, it is the room.
pub fn remaining_without_us(room: &mut LiveRoom) -> Result<Vec<ServerName>, JobError> {
    match room.require_serving().is_ok() && is_out(room)? {
        true => other_servers(room),
        false => Ok(Vec::new()),
    }
}

/// Those of them that had a user who may kick `target`, when this server lost its place.
pub fn remaining_with_power_over(
    room: &mut LiveRoom,
    target: &str,
) -> Result<Vec<ServerName>, JobError> {
    let (mut names, state) = (remaining_without_us(room)?, room.present().state()?);
    let (levels, create) =
        (room.setting(state, "m.room.power_levels")?, room.event_at(Default::default())?);
    let levels = super::Levels { levels: levels.as_ref(), create: &create };
    let listed = levels.levels.and_then(|it| json::get(it.content(), "users"));
    let listed = listed.into_iter().flat_map(json::members).map(|(user, _)| user.into());
    let mut users = Vec::<String>::from_iter(listed.chain(super::creators(&create)));
    users.retain(|user| levels.lets_kick(user, target));
    names.retain(|name| users.iter().any(|user| is_user_of(name, user)));
    Ok(names)
}

/// Refuses to place another server's join, knock or leave in a room that goes on without us.
pub fn require_not_left_behind(room: &mut LiveRoom) -> Result<(), JobError> {
    match room.require_serving().is_ok() && is_out(room)? && !other_servers(room)?.is_empty() {
        true => Err(JobError::HasLeft),
        false => Ok(()),
    }
}

/// Some of the other servers that are in the room.
pub fn other_servers(room: &mut LiveRoom) -> Result<Vec<ServerName>, JobError> {
    other_servers_but(room, &BTreeSet::new())
}

/// The same without some.
pub(crate) fn other_servers_but(
    room: &mut LiveRoom,
    left_out: &BTreeSet<ServerName>,
) -> Result<Vec<ServerName>, JobError> {
    let (state, mut names) = (room.present().state()?, Vec::new());
    for name in room.joined_servers(state) {
        if names.len() < MAX_SERVERS
            && !left_out.contains(&name)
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
