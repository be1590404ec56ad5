//! Kicks and bans of our own users that wait for an ancestor.
//!
//! Synapse gives no history to a server that it has removed, so such an event may never resolve. It
//! counts only while its sender has the power to remove that user, and so could have done it openly.

use std::collections::BTreeMap;
use std::io;

use roomstate_event::{EventId, Pdu, server_of};
use roomstate_protocol::sync::wire::unpack_ids;
use roomstate_room::Room;
use roomstate_store::Database;
use roomstate_store::tables::WAITING_REMOVALS;

use super::is_allowed;
use crate::rooms::membership_of;
use crate::{JobError, LiveRoom};

#[derive(Default)]
pub(super) struct WaitingRemovals {
    /// By join of a user of this server or a replica, the waiting event that ends it.
    by_join: BTreeMap<EventId, EventId>,
    /// Kicks and bans that came before the room was whole, each with its user.
    unjudged: BTreeMap<EventId, String>,
}

impl WaitingRemovals {
    pub fn load(room: &mut Room<Database>) -> io::Result<Self> {
        let mut by_join = BTreeMap::new();
        room.log_mut().each(WAITING_REMOVALS, |join, row| {
            // A longer row holds a server's refusal, which shows no removal.
            let event = row.try_into().ok().map(EventId::from_bytes);
            by_join.extend(unpack_ids(join).pop().zip(event));
        })?;
        Ok(Self { by_join, ..Self::default() })
    }
}

/// Whether this server and its replicas have users in the room, and each has such a removal. While one
/// has none, the gap can still be filled.
pub(crate) fn is_removed_behind_gap(room: &mut LiveRoom) -> Result<bool, JobError> {
    forget(room, |room, removal| !room.is_waiting(removal) || room.skipped().contains(removal))?;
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
    forget(room, |_, _| true)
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
    if has_power(room, &event)? && !is_ended(room, &join)? {
        room.log_mut().put(WAITING_REMOVALS, join.as_bytes(), id.as_bytes())?;
        room.door.waiting_removals.by_join.insert(join, id);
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
    let removal = room.door.waiting_removals.by_join.get(join).copied();
    let Some(id) = removal.filter(|id| room.is_waiting(id) && !room.is_held_up(id)) else {
        return Ok(false);
    };
    let removal = room.held(&id)?;
    has_power(room, &removal)
}

fn has_power(room: &mut LiveRoom, removal: &Pdu) -> Result<bool, JobError> {
    let mut present = room.present();
    Ok(is_allowed(present.check_acl(removal.origin()))? && is_allowed(present.check(removal))?)
}

fn forget(
    room: &mut LiveRoom,
    is_over: impl Fn(&Room<Database>, &EventId) -> bool,
) -> io::Result<()> {
    let LiveRoom { door, room, .. } = room;
    let over = door.waiting_removals.by_join.extract_if(.., |_, removal| is_over(room, removal));
    Vec::from_iter(over)
        .iter()
        .try_for_each(|it| room.log_mut().delete(WAITING_REMOVALS, it.0.as_bytes()))
}
