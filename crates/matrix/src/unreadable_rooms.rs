//! Events that are pushed for a room which this release cannot read, or which may yet be held here.
//!
//! Asking for a retry would hold up the sender's other rooms, and what is answered is never sent
//! again. So their IDs are [saved](unread_events), and they are [fetched](refetch) once the room opens.

use std::collections::{HashMap, HashSet};

use parking_lot::Mutex;
use roomstate_event::{RoomId, ServerName};
use roomstate_federation::MatrixError;
use roomstate_node::rooms::unread_events;
use roomstate_node::{JobError, Priority, RoomHandle, errors};

use super::{Matrix, refetch};

/// Nobody can tell which senders are in such a room. Once its notes are this large, which is about
/// an event from each of 4,000 servers, a server that shares no other room is asked to retry.
const MAX_BYTES: usize = 2 << 20;
const SENDERS_PER_COMMIT: usize = 256;

/// Saves that these events are to be fetched from their sender. An error has a retry hint.
pub(super) async fn note(
    matrix: &Matrix,
    room_id: &RoomId,
    sender: &ServerName,
    events: Vec<String>,
) -> Result<(), MatrixError> {
    // Strangers can use up the space, and a retry must not hold up a room that we can read.
    let limit = (!matrix.outbox.sends_any_room_to(sender)).then_some(MAX_BYTES);
    let context = matrix.rooms.context().clone();
    if context.losses.unreadable(room_id).is_none()
        && (limit.is_some() || !matrix.absent_rooms.admit(sender, room_id))
    {
        return Err(errors::unavailable("this server may have lost that room, or is joining it"));
    }
    let (id, sender) = (room_id.clone(), sender.clone());
    errors::blocking(move || {
        Ok(unread_events::note(&context.records, &id, &sender, &events, limit)?)
    })
    .await?;
    // If the room has opened meanwhile, it may have looked for its notes already.
    match matrix.room(room_id) {
        Ok(_) => Err(errors::unavailable("that room is being opened")),
        Err(_) => Ok(()),
    }
}

/// By follower, the rooms that it has sent events for since the start, and that were not held.
#[derive(Default)]
pub(super) struct AbsentRooms(Mutex<HashMap<ServerName, HashSet<RoomId>>>);

impl AbsentRooms {
    /// Anybody can make up rooms.
    const MAX_PER_SENDER: usize = 256;

    fn admit(&self, sender: &ServerName, room_id: &RoomId) -> bool {
        let mut all = self.0.lock();
        let rooms = all.entry(sender.clone()).or_default();
        rooms.contains(room_id)
            || rooms.len() < Self::MAX_PER_SENDER && rooms.insert(room_id.clone())
    }
}

/// Moves the notes for a room that has just been opened into its own file.
pub(super) async fn hand_over(matrix: &Matrix, room: &RoomHandle) -> Result<(), JobError> {
    // Only a room that has been loaded is no longer taken for unreadable.
    room.run_admitted(Priority::Bulk, |_| Ok(())).await?;
    let (records, room_id) = (&matrix.rooms.context().records, room.room_id().clone());
    let senders = records.run(move |it| unread_events::senders(it, &room_id)).await?;
    for senders in senders.chunks(SENDERS_PER_COMMIT) {
        let (room_id, senders, version) =
            (room.room_id().clone(), senders.to_vec(), room.version());
        let notes = records.run(move |records| {
            let read = |name: ServerName| {
                unread_events::ids(records, &room_id, &name, version).map(|ids| (name, ids))
            };
            senders.into_iter().map(read).collect::<Result<Vec<_>, _>>()
        });
        let mut notes = notes.await?.into_iter();
        room.run_admitted(Priority::Bulk, move |room| {
            notes.try_for_each(|(sender, ids)| refetch::add(room, &sender, ids))
        })
        .await?;
    }
    let room_id = room.room_id().clone();
    records.run(move |it| unread_events::forget(it, &room_id)).await
}
