//! Getting the ancestors of what a replica wants saved, without which that would wait for ever.

use roomstate_event::{EventId, RoomId, ServerName};
use roomstate_federation::MatrixError;
use roomstate_protocol::Timers;
use tokio::time::timeout;

use super::Replicas;
use crate::{RoomHandle, errors, sync};

/// A room that a replica has named. If it is not here yet, it is fetched.
pub(super) fn held_room(
    replicas: &Replicas,
    sender: &ServerName,
    room_id: Option<RoomId>,
) -> Result<RoomHandle, MatrixError> {
    let room_id = room_id.ok_or_else(|| MatrixError::bad_json("the event names no room"))?;
    if replicas.0.rooms.require_not_deleted(&room_id).is_err() {
        let cure = "that room is deleted here: run `roomstate delete-room --undo` on this replica";
        return Err(MatrixError::forbidden(cure));
    }
    replicas.0.rooms.get(&room_id).ok_or_else(|| {
        replicas.room_needed_by(sender, &room_id);
        errors::unavailable("this server does not hold the room yet")
    })
}

/// Waits for events that gossip is probably bringing, and then for a pull from their sender.
pub(super) async fn pull_until_resolved(
    replicas: &Replicas,
    room: &RoomHandle,
    sender: &str,
    mut events: Vec<EventId>,
) -> Result<(), MatrixError> {
    let timers = Timers::DEFAULT;
    if let Ok(outcome) =
        timeout(timers.replicas.copy_overtaken, sync::resolved(room, &mut events)).await
    {
        return Ok(outcome?);
    }
    replicas.0.syncing.room(room).heard_from(sender, true);
    let pulled = timeout(timers.replicas.copy_pull, sync::resolved(room, &mut events)).await;
    Ok(pulled
        .map_err(|_| errors::unavailable("the ancestors of these events are not all here yet"))??)
}
