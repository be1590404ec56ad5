//! Having the replicas save the events that an assumption needs. Its own row has only their IDs.

use bytes::Bytes;
use roomstate_event::EventId;
use roomstate_node::replicas::Replicas;
use roomstate_node::{JobError, LiveRoom, Priority, RoomHandle};

use super::assumed_subjects;

/// So many of the largest events fit into one request for copies.
const EVENTS_AT_ONCE: usize = 48;

/// Succeeds once enough replicas have the events that the room's assumptions are about, its outliers,
/// and the waiting events that may become some.
pub(crate) async fn copy_events(replicas: &Replicas, room: &RoomHandle) -> Result<(), JobError> {
    if replicas.required_copies() == 0 {
        return Ok(());
    }
    let needed = room.run(Priority::Bulk, list_needed).await?;
    for ids in needed.chunks(EVENTS_AT_ONCE).map(<[_]>::to_vec) {
        let events = room.run(Priority::Bulk, move |room| read_checked(room, &ids)).await?;
        replicas.save_copies(&events).await?;
    }
    Ok(())
}

fn list_needed(room: &mut LiveRoom) -> Result<Vec<EventId>, JobError> {
    let subjects = assumed_subjects(room)?.into_iter().map(|it| it.event());
    let outliers = room.all_positions().filter(|&it| room.is_outlier_at(it));
    Ok(outliers.map(|it| room.id_at(it)).chain(room.entrusted_waiting()).chain(subjects).collect())
}

/// No replica would take a copy that is unchecked or too redacted. An assumed copy is in its row.
fn read_checked(room: &mut LiveRoom, ids: &[EventId]) -> Result<Vec<Bytes>, JobError> {
    let mut events = Vec::new();
    for id in ids {
        if room.position(id).map(|it| room.is_unverified_at(it)).transpose()? != Some(true) {
            let event = room.stored_copy(id)?.filter(|it| !it.is_too_redacted());
            events.extend(event.map(|it| Bytes::from(it.to_json())));
        }
    }
    Ok(events)
}
