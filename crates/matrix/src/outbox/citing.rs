//! Events whose parents a follower has purged. Synapse drops such an event when it is pushed, but fetches
//! it as the parent of a newer one. So a dummy event cites it, and those after it then have their parents.

use std::collections::HashSet;

use roomstate_event::{EventId, ServerName, server_of};
use roomstate_node::{JobError, LiveRoom, Priority, RoomHandle};

use crate::Matrix;
use crate::roster::LOOK_BACK;

/// The events that such dummy events have cited since the room was loaded.
#[derive(Default)]
struct Cited(HashSet<EventId>);

/// Cites an event that a follower keeps dropping, if the follower's own events have gone on beyond it.
pub(super) async fn cite_dropped(
    matrix: &Matrix,
    room: &RoomHandle,
    name: ServerName,
    id: EventId,
) -> Result<(), JobError> {
    let choose = move |room: &mut LiveRoom| {
        let is_theirs = |it: &_| server_of(room.sender_at(*it)) == Some(&name);
        let newest = room.end().back(LOOK_BACK).until(room.end()).rev().find(is_theirs);
        let (Some(newest), Some(_)) = (newest, room.position(&id)) else { return Ok(Vec::new()) };
        let event = room.held(&id)?;
        // Else a follower that shows nothing would have us cite each dummy event in turn.
        let is_due = event.event_type() != "org.matrix.dummy_event"
            && room.event_at(newest)?.depth() >= event.depth();
        harmless_among(room, Vec::from_iter(is_due.then_some(id)))
    };
    cite(matrix, room, room.run(Priority::Bulk, choose).await?).await
}

/// Sends a dummy event that cites these, if there are any.
pub(crate) async fn cite(
    matrix: &Matrix,
    room: &RoomHandle,
    ids: Vec<EventId>,
) -> Result<(), JobError> {
    if ids.is_empty() {
        return Ok(());
    }
    matrix.author.merge(room, ids.clone()).await?;
    let note = move |room: &mut LiveRoom| {
        room.slot::<Cited>().0.0.extend(ids);
        Ok(())
    };
    room.run_admitted(Priority::Bulk, note).await
}

/// Those of some events that are yet to be cited, as far as merging them changes no entry. Delivering a
/// message is not worth a lifted ban.
pub(crate) fn harmless_among(
    room: &mut LiveRoom,
    mut ids: Vec<EventId>,
) -> Result<Vec<EventId>, JobError> {
    ids.retain(|id| !room.slot::<Cited>().0.0.contains(id));
    let (parents, mut harmless) = (room.present().parents()?, Vec::new());
    for id in ids {
        let (present, merged) = (
            room.state_after(&parents)?,
            room.state_after(&[&parents[..], &harmless, &[id]].concat())?,
        );
        harmless.extend((room.state_hash(present) == room.state_hash(merged)).then_some(id));
    }
    Ok(harmless)
}
