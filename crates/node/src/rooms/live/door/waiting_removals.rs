//! Kicks and bans of our own users that wait for an ancestor.
//!
//! Synapse gives no history to a server that it has removed, so such an event may never resolve. It
//! counts only while its sender has the power to remove that user, and so could have done it openly.
//! If the room has gone on, Synapse sends a later event in place of the removal. Its refusal of that
//! event's ancestors then counts, while one of its users has that power.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use roomstate_event::{EventId, Pdu, is_user_of, json, server_of};
use roomstate_protocol::sync::wire::unpack_ids;
use roomstate_room::{Position, Room};
use roomstate_store::Database;

use super::is_allowed;
use crate::rooms::{Levels, creators, membership_of};
use crate::{JobError, LiveRoom};

const TABLE: &str = "waiting removals";
/// How many of a server's waiting events are read when it refuses us.
const MAX_WAITERS_READ: usize = 256;

#[derive(Default)]
pub(super) struct WaitingRemovals {
    /// By join of a user of this server or a replica, what ends it.
    by_join: BTreeMap<EventId, Removal>,
    /// Kicks and bans that came before the room was whole, each with its user.
    unjudged: BTreeMap<EventId, String>,
    /// The joins against which no refusal counts until the next start.
    dismissed: BTreeSet<EventId>,
}

/// Its row holds the event's ID, and then the moderator if there is one.
#[derive(Clone)]
struct Removal {
    /// A waiting event.
    event: EventId,
    /// Unless that is the kick or the ban, a moderator on the server that refuses its ancestors.
    moderator: Option<String>,
}

impl WaitingRemovals {
    pub fn load(room: &mut Room<Database>) -> io::Result<Self> {
        let mut by_join = BTreeMap::new();
        room.log_mut().each(TABLE, |join, row| {
            let Some((event, user)) = row.split_first_chunk() else { return };
            let moderator = (!user.is_empty()).then(|| String::from_utf8_lossy(user).into());
            let removal = Removal { event: EventId::from_bytes(*event), moderator };
            by_join.extend(unpack_ids(join).pop().zip(Some(removal)));
        })?;
        Ok(Self { by_join, ..Self::default() })
    }
}

/// How many joins have such a removal noted.
pub(crate) fn count_waiting_removals(room: &LiveRoom) -> usize {
    room.door.waiting_removals.by_join.len()
}

/// Whether this server and its replicas have users in the room, and each has such a removal. While one
/// has none, the gap can still be filled.
pub(crate) fn is_removed_behind_gap(room: &mut LiveRoom) -> Result<bool, JobError> {
    forget(room, |room, removal| !room.is_waiting(&removal.event))?;
    for (id, user) in std::mem::take(&mut room.door.waiting_removals.unjudged) {
        note(room, id, &user)?;
    }
    if room.door.waiting_removals.by_join.is_empty() {
        return Ok(false);
    }
    let (context, state) = (room.context.clone(), room.present().state()?);
    let names = context.settings.replicas.iter().chain([&context.settings.name]);
    let joins = Vec::from_iter(names.flat_map(|name| room.joins_of(state, name)));
    for join in &joins {
        if !is_ended(room, join)? {
            return Ok(false);
        }
    }
    Ok(!joins.is_empty())
}

/// Disregards the removals that are waiting now.
pub(crate) fn dismiss_waiting_removals(room: &mut LiveRoom) -> io::Result<()> {
    let WaitingRemovals { by_join, dismissed, .. } = &mut room.door.waiting_removals;
    dismissed.extend(by_join.keys());
    forget(room, |_, _| true)
}

/// Notes that a Matrix server forbids us the room's history. That counts against each of our own users
/// whom one of its users may remove, while an event waits that it has itself delivered.
pub fn note_history_refused(room: &mut LiveRoom, server: &str) -> Result<(), JobError> {
    if !room.is_whole() {
        return Ok(());
    }
    let ids = waiters_delivered_by(room, server);
    // A server that is out of the room itself refuses everybody, and did so before its leave came.
    if has_leave_of(room, &ids, server)? {
        return note_history_given(room, server);
    }
    let Some(event) = ids.into_iter().find(|id| lacks_ancestor(room, id)) else { return Ok(()) };
    let (context, state) = (room.context.clone(), room.present().state()?);
    let listed = listed_users(room, server)?;
    for join in room.joins_of(state, &context.settings.name) {
        if room.door.waiting_removals.dismissed.contains(&join) || is_ended(room, &join)? {
            continue;
        }
        for user in &listed {
            if may_remove(room, user, &join)? {
                save(room, join, Removal { event, moderator: Some(user.clone()) })?;
                break;
            }
        }
    }
    Ok(())
}

/// Takes back a server's [refusal](note_history_refused).
pub fn note_history_given(room: &mut LiveRoom, server: &str) -> Result<(), JobError> {
    Ok(forget(room, |_, it| it.moderator.as_ref().is_some_and(|it| is_user_of(server, it)))?)
}

/// Notes a waiting event if it is such a removal. It must cite the join, so a new join ends its effect.
pub(super) fn note(room: &mut LiveRoom, id: EventId, user: &str) -> Result<(), JobError> {
    if !room.is_waiting(&id) {
        return Ok(());
    }
    // Part of a history has no present to judge by.
    if !room.is_whole() {
        room.door.waiting_removals.unjudged.insert(id, user.into());
        return Ok(());
    }
    let (event, state) = (room.held(&id)?, room.present().state()?);
    let join = room.get(state, "m.room.member", user);
    let Some(join) = join.filter(|it| event.auth_events().contains(it)) else { return Ok(()) };
    // A refusal can be taken back, so it gives way to the removal itself.
    let is_shown =
        room.door.waiting_removals.by_join.get(&join).is_some_and(|it| it.moderator.is_none());
    if has_power(room, &event)? && !(is_shown && is_ended(room, &join)?) {
        save(room, join, Removal { event: id, moderator: None })?;
    }
    Ok(())
}

/// The user of this server or a replica whom an event kicks or bans.
pub(super) fn removed_user(room: &LiveRoom, event: &Pdu) -> Option<String> {
    let user = event.state_key().filter(|it| *it != event.sender())?;
    let (server, settings) = (server_of(user)?, &room.context.settings);
    let is_ours = settings.name == *server || settings.replicas.iter().any(|it| *it == *server);
    (is_ours && is_leave_or_ban(event)).then(|| user.into())
}

fn is_leave_or_ban(event: &Pdu) -> bool {
    event.event_type() == "m.room.member"
        && matches!(membership_of(event).as_deref(), Some("leave" | "ban"))
}

fn is_ended(room: &mut LiveRoom, join: &EventId) -> Result<bool, JobError> {
    let removal = room.door.waiting_removals.by_join.get(join).cloned();
    match removal.filter(|it| lacks_ancestor(room, &it.event)) {
        None => Ok(false),
        Some(Removal { moderator: Some(user), .. }) => may_remove(room, &user, join),
        Some(Removal { event, .. }) => {
            let event = room.held(&event)?;
            has_power(room, &event)
        }
    }
}

fn lacks_ancestor(room: &LiveRoom, id: &EventId) -> bool {
    room.is_waiting(id) && !room.is_held_up(id)
}

fn waiters_delivered_by(room: &LiveRoom, server: &str) -> Vec<EventId> {
    let is_theirs =
        |id: &EventId| room.door.deliverer_and_origin(id).is_some_and(|[it, _]| *it == *server);
    room.waiting().filter(is_theirs).take(MAX_WAITERS_READ).collect()
}

/// Whether one of the events ends the membership of a server's user.
fn has_leave_of(room: &mut LiveRoom, ids: &[EventId], server: &str) -> Result<bool, JobError> {
    for id in ids {
        let event = room.held(id)?;
        if event.state_key().is_some_and(|it| is_user_of(server, it)) && is_leave_or_ban(&event) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// A server's users who have made the room, or have a level of their own.
fn listed_users(room: &mut LiveRoom, server: &str) -> Result<Vec<String>, JobError> {
    let mut users = creators(&room.event_at(Position::FIRST)?);
    let levels = room.present().settings("m.room.power_levels")?;
    let listed = levels.last().and_then(|it| json::get(it.content(), "users"));
    users.extend(listed.into_iter().flat_map(json::members).map(|(user, _)| user.into()));
    users.retain(|it| is_user_of(server, it));
    Ok(users)
}

fn may_remove(room: &mut LiveRoom, moderator: &str, join: &EventId) -> Result<bool, JobError> {
    let (join, create) = (room.held(join)?, room.event_at(Position::FIRST)?);
    let mut present = room.present();
    let levels = present.settings("m.room.power_levels")?;
    let levels = Levels { levels: levels.last(), create: &create };
    Ok((levels.lets_kick(moderator, join.sender()) || levels.lets_ban(moderator, join.sender()))
        && present.is_joined(moderator)?
        && is_allowed(present.check_acl(server_of(moderator).unwrap_or_default()))?)
}

fn has_power(room: &mut LiveRoom, removal: &Pdu) -> Result<bool, JobError> {
    let mut present = room.present();
    Ok(is_allowed(present.check_acl(removal.origin()))? && is_allowed(present.check(removal))?)
}

fn save(room: &mut LiveRoom, join: EventId, removal: Removal) -> io::Result<()> {
    let moderator = removal.moderator.as_deref().unwrap_or_default().as_bytes();
    room.log_mut().put(TABLE, join.as_bytes(), &[removal.event.as_bytes(), moderator].concat())?;
    room.door.waiting_removals.by_join.insert(join, removal);
    Ok(())
}

fn forget(
    room: &mut LiveRoom,
    is_over: impl Fn(&Room<Database>, &Removal) -> bool,
) -> io::Result<()> {
    let LiveRoom { door, room, .. } = room;
    let over = door.waiting_removals.by_join.extract_if(.., |_, removal| is_over(room, removal));
    Vec::from_iter(over).iter().try_for_each(|it| room.log_mut().delete(TABLE, it.0.as_bytes()))
}
