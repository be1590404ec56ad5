//! What a server without replicas notes outside a room's file: the last events that have put some
//! server out of the room, and who was left.
//!
//! After a loss, the banned server that hides its ban looks like an honest one whose neighbours have
//! vanished. Only something that has outlasted the loss can tell them apart.

use roomstate_event::{EventId, RoomId, ServerName, server_of};
use roomstate_federation::HostPort;
use roomstate_room::{Effect, Position, SERVER_ACL};
use serde::{Deserialize, Serialize};

use super::{Context, LiveRoom};
use crate::JobError;

/// The newest removals nearly always descend from the others.
const MAX_REMOVALS: usize = 16;
const MAX_SERVERS: usize = 32;
const MAX_SEARCHED: usize = 1024;

/// A room's note.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct RemovalNote {
    /// The newest first.
    removals: Vec<EventId>,
    /// Some of the other servers that were in the room after the newest.
    pub remaining: Vec<ServerName>,
}

/// How much of a room's log has been searched for removals.
#[derive(Default)]
struct Searched(Position);

impl RemovalNote {
    /// A note that is missing or damaged is empty. It blocks.
    pub fn read(context: &Context, room_id: &RoomId) -> Self {
        let json = context.folder.removal_note(room_id).unwrap_or_default();
        serde_json::from_slice(&json).unwrap_or_default()
    }

    /// Whether the room has lost a removal, and not got it back.
    pub fn names_more_than(&self, room: &LiveRoom) -> bool {
        self.removals.iter().any(|id| room.position(id).is_none())
    }

    /// Gives up the removals that the room has not got back.
    pub fn forget_lost(mut self, room: &LiveRoom) {
        if self.names_more_than(room) {
            tracing::warn!(room = room.room_id().as_str(), "the removal of a server has been lost");
            self.removals.retain(|id| room.position(id).is_some());
            self.write(room);
        }
    }

    fn write(&self, room: &LiveRoom) {
        let json = serde_json::to_vec(self).unwrap_or_default();
        if let Err(error) = room.context.folder.set_removal_note(room.room_id(), &json) {
            tracing::warn!(%error, "cannot note the removal of a server outside the room's file");
        }
    }
}

/// Passes over what a room has just read from its file, but for the end, which a crash may have
/// kept out of the note.
pub(super) fn skip_stored(room: &mut LiveRoom) {
    *room.slot().0 = Searched(room.end().back(MAX_SEARCHED));
}

/// Notes the removals among a room's new events. Those must be durable, and not yet acknowledged.
pub(super) fn note_removals(room: &mut LiveRoom) -> Result<(), JobError> {
    let (start, end) = (room.slot::<Searched>().0.0, room.end());
    // A refill must not push the lost removals out of the note with the old ones that it brings.
    if start == end || !room.standing().is_caught_up() {
        return Ok(());
    }
    let restrictions = start.until(end).rev().filter(|&it| room.effect_at(it) == Effect::Restricts);
    let restrictions = Vec::from_iter(restrictions.take(MAX_SEARCHED));
    if !restrictions.is_empty() && room.context.settings.replica_names().is_empty() {
        note_among(room, restrictions)?;
    }
    *room.slot().0 = Searched(end);
    Ok(())
}

fn note_among(room: &mut LiveRoom, restrictions: Vec<Position>) -> Result<(), JobError> {
    let mut removals = Vec::new();
    for event in restrictions {
        if removals.len() < MAX_REMOVALS && removes_a_server(room, event)? {
            removals.push(room.id_at(event));
        }
    }
    let mut earlier = RemovalNote::read(&room.context, room.room_id()).removals;
    if removals.iter().any(|id| !earlier.contains(id)) {
        earlier.retain(|id| !removals.contains(id));
        removals.extend(earlier);
        removals.truncate(MAX_REMOVALS);
        RemovalNote { removals, remaining: other_servers(room)? }.write(room);
    }
    Ok(())
}

/// Whether a restriction is an ACL, or has banned or kicked a user of a server that is now out.
fn removes_a_server(room: &mut LiveRoom, event: Position) -> Result<bool, JobError> {
    let (event_type, state_key) = room.key_at(event).unwrap_or_default();
    let was_joined = room.replaced_at(event).is_some_and(|it| room.effect_at(it) == Effect::Joins);
    match server_of(state_key).filter(|_| was_joined).map(ServerName::from) {
        Some(server) if server == room.context.settings.name => Ok(false),
        Some(server) => Ok(!room.present().is_in_room(&server)?),
        None => Ok(event_type == SERVER_ACL),
    }
}

fn other_servers(room: &mut LiveRoom) -> Result<Vec<ServerName>, JobError> {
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
