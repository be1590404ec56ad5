//! What a server notes outside a room's file: the last events that have put some server out of the
//! room, and who was left. If nobody was, one without replicas notes how far the room has got since.
//!
//! After a loss, the banned server that hides its ban looks like an honest one whose neighbours have
//! vanished. Only something that has outlasted the loss can tell them apart. Nor can a server
//! that has left say whether the room went on without it.

use std::collections::HashSet;

use roomstate_event::{EventId, RoomId, ServerName, server_of};
use roomstate_protocol::sync::wire::MAX_HEADS;
use roomstate_room::{Effect, Membership, Position, SERVER_ACL};
use serde::{Deserialize, Serialize};

use super::own_place::{MAX_SERVERS, other_servers};
use super::{Context, LiveRoom};
use crate::JobError;

/// The newest removals nearly always descend from the others.
const MAX_REMOVALS: usize = 16;
const MAX_SEARCHED: usize = 1024;

/// A room's note.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct RemovalNote {
    /// The newest first.
    removals: Vec<EventId>,
    /// Some of the other servers that were in the room after the newest.
    pub remaining: Vec<ServerName>,
    /// The last servers that have left by themselves, each with its leave. The newest first.
    #[serde(default)]
    leaves: Vec<(ServerName, EventId)>,
    /// The room's forward extremities, for as long as all other servers have gone from it.
    #[serde(default)]
    last_events: Vec<EventId>,
    /// Whether a loss has taken some of those. Otherwise the note may be as old as the room's file.
    #[serde(default)]
    has_outlasted_loss: bool,
}

/// How much of a room's log has been searched for removals.
#[derive(Default)]
struct Searched(Position);

/// Whether the room's note has its last events, and so must follow each commit.
#[derive(Default)]
struct IsDeserted(bool);

impl RemovalNote {
    /// A note that is missing or damaged is empty. It blocks.
    pub fn read(context: &Context, room_id: &RoomId) -> Self {
        let json = context.folder.removal_note(room_id).unwrap_or_default();
        serde_json::from_slice(&json).unwrap_or_default()
    }

    /// Reads the note of a room that has a known loss, and records whether it is the newer of the two.
    pub fn read_after_loss(room: &LiveRoom) -> Self {
        let mut note = Self::read(&room.context, room.room_id());
        if !note.has_outlasted_loss && note.last_events.iter().any(|id| room.position(id).is_none())
        {
            note.has_outlasted_loss = true;
            note.write(room);
        }
        note
    }

    /// The events with which a room has all that it had before its loss, if that is known.
    pub fn awaited(&self) -> &[EventId] {
        if self.has_outlasted_loss { &self.last_events } else { &[] }
    }

    /// Whether the room has lost a removal, and not got it back.
    pub fn names_more_than(&self, room: &LiveRoom) -> bool {
        self.removals.iter().any(|id| room.position(id).is_none())
    }

    /// The noted removals that a room lacks while it catches up after a loss that is neither accepted
    /// nor made good by a replica.
    pub fn awaited_in(room: &LiveRoom) -> Vec<EventId> {
        if room.standing().is_caught_up() || !room.context.losses.may_lack_some_of(room.room_id()) {
            return Vec::new();
        }
        let mut removals = Self::read(&room.context, room.room_id()).removals;
        removals.retain(|id| room.position(id).is_none());
        removals
    }

    /// Whether this removal is noted.
    pub fn names(&self, removal: &EventId) -> bool {
        self.removals.contains(removal)
    }

    /// Whether a server has left by an event that the room has lost, and not got back.
    pub fn has_lost_leave_of(&self, room: &LiveRoom, server: &ServerName) -> bool {
        self.leaves.iter().any(|(name, id)| name == server && room.position(id).is_none())
    }

    /// Gives up the removals and leaves that the room has not got back.
    pub fn forget_lost(mut self, room: &LiveRoom) {
        if self.names_more_than(room) || self.leaves.iter().any(|it| room.position(&it.1).is_none())
        {
            tracing::warn!(room = room.room_id().as_str(), "the removal of a server has been lost");
            self.removals.retain(|id| room.position(id).is_some());
            self.leaves.retain(|(_, id)| room.position(id).is_some());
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
    let note = RemovalNote::read(&room.context, room.room_id());
    *room.slot().0 = IsDeserted(!note.last_events.is_empty());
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
    let departures = departures(room, start)?;
    if !restrictions.is_empty() {
        note_among(room, restrictions)?;
    }
    note_leaves_among(room, &departures);
    if room.slot::<IsDeserted>().0.0 || !departures.is_empty() {
        note_last_events(room)?;
    }
    *room.slot().0 = Searched(end);
    Ok(())
}

/// Whether to note without asking who is in the room. That takes a new view of the present, and a
/// replica that made one at each commit of a backlog would fall behind the others. Each removal of a
/// user then counts as its server's, and nobody as remaining, which can only prolong a wait.
fn must_keep_up(room: &mut LiveRoom) -> bool {
    !room.context.settings.replica_names().is_empty() && room.present().is_amid_backlog()
}

/// The last events from `start` on by which some server has gone from the room, the newest first.
fn departures(room: &mut LiveRoom, start: Position) -> Result<Vec<Position>, JobError> {
    let is_exit = |&it: &Position| {
        room.effect_at(it) == Effect::Restricts || room.membership_at(it) == Some(Membership::Leave)
    };
    let mut departures = Vec::new();
    for event in Vec::from_iter(start.until(room.end()).rev().filter(is_exit).take(MAX_REMOVALS)) {
        if removes_a_server(room, event)? {
            departures.push(event);
        }
    }
    Ok(departures)
}

/// Anybody can leave, so leaves have their own list, where they push out no ban.
fn note_leaves_among(room: &LiveRoom, departures: &[Position]) {
    let leaves = departures.iter().filter(|&&it| room.effect_at(it) != Effect::Restricts);
    let named = |&it: &Position| Some((server_of(room.sender_at(it))?.into(), room.id_at(it)));
    let mut leaves: Vec<(ServerName, EventId)> = leaves.filter_map(named).collect();
    if leaves.is_empty() {
        return;
    }
    let (note, mut servers) = (RemovalNote::read(&room.context, room.room_id()), HashSet::new());
    leaves.extend(note.leaves.iter().cloned());
    leaves.retain(|(server, _)| servers.insert(server.clone()));
    leaves.truncate(MAX_SERVERS);
    if leaves != note.leaves {
        RemovalNote { leaves, ..note }.write(room);
    }
}

fn note_last_events(room: &mut LiveRoom) -> Result<(), JobError> {
    let is_deserted =
        room.context.settings.replica_names().is_empty() && other_servers(room)?.is_empty();
    let was_deserted = std::mem::replace(room.slot().0, IsDeserted(is_deserted)).0;
    if is_deserted || was_deserted {
        let heads = Some(room.heads()).filter(|it| is_deserted && it.len() <= MAX_HEADS);
        let (last_events, note) =
            (heads.unwrap_or_default(), RemovalNote::read(&room.context, room.room_id()));
        if note.last_events != last_events || note.has_outlasted_loss {
            RemovalNote { last_events, has_outlasted_loss: false, ..note }.write(room);
        }
    }
    Ok(())
}

fn note_among(room: &mut LiveRoom, restrictions: Vec<Position>) -> Result<(), JobError> {
    let mut removals = Vec::new();
    for event in restrictions {
        if removals.len() < MAX_REMOVALS && removes_a_server(room, event)? {
            removals.push(room.id_at(event));
        }
    }
    let mut earlier = RemovalNote::read(&room.context, room.room_id());
    if removals.iter().any(|id| !earlier.removals.contains(id)) {
        earlier.removals.retain(|id| !removals.contains(id));
        removals.append(&mut earlier.removals);
        removals.truncate(MAX_REMOVALS);
        let remaining = if must_keep_up(room) { Vec::new() } else { other_servers(room)? };
        RemovalNote { removals, remaining, ..earlier }.write(room);
    }
    Ok(())
}

/// Whether an event is an ACL, or has ended the join of a user whose server is now out. The ban of
/// a user who had left counts too, or a server could keep its ban out of the note by leaving first.
fn removes_a_server(room: &mut LiveRoom, event: Position) -> Result<bool, JobError> {
    let (event_type, state_key) = room.key_at(event).unwrap_or_default();
    let is_ban = room.membership_at(event) == Some(Membership::Ban);
    let was_there =
        room.replaced_at(event).is_some_and(|it| is_ban || room.effect_at(it) == Effect::Joins);
    match server_of(state_key).filter(|_| was_there).map(ServerName::from) {
        Some(server) if server == room.context.settings.name => Ok(false),
        Some(server) => Ok(must_keep_up(room) || !room.present().is_in_room(&server)?),
        None => Ok(event_type == SERVER_ACL),
    }
}
