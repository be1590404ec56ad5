//! State events that a source has forged in the name of our own users. In another server's name, a forgery
//! looks like a true event whose key is lost. But we know what we have signed.

use roomstate_event::{EventId, Pdu};
use roomstate_federation::ClientError;
use roomstate_node::{JobError, LiveRoom, Priority};
use roomstate_room::assumed::Unchecked;

use crate::RemoteHistory;
use crate::remote_state::fetch_state;

/// Like [`fetch_state`], but our present entry takes the place of a forged one.
pub(super) async fn fetch_unforged_state(
    source: RemoteHistory<'_>,
    at: EventId,
    copies: &mut Unchecked,
) -> Result<Vec<EventId>, ClientError> {
    let (mut state, mut forged) = (fetch_state(source, at, copies).await?, Unchecked::new());
    for (id, copy) in copies.iter() {
        forged.extend(is_forged(source, copy).await?.then(|| (*id, copy.clone())));
    }
    copies.retain(|id, _| !forged.contains_key(id));
    let from = source.holder.clone();
    let mend = move |room: &mut LiveRoom| {
        for id in Vec::from_iter(state.extract_if(.., |id| forged.contains_key(id))) {
            tracing::warn!(room = room.room_id().as_str(), %from, "leaving out {id}, which this server has not signed");
            let (entry, present) = (&forged[&id], room.present().state()?);
            state.extend(room.get(
                present,
                entry.event_type(),
                entry.state_key().unwrap_or_default(),
            ));
        }
        Ok(state)
    };
    Ok(source.room.run(Priority::Bulk, mend).await?)
}

/// Whether an event that the room lacks is such a forgery. Until the room has our join, it may be a true
/// one from an earlier server of our name.
pub(super) async fn is_forged(source: RemoteHistory<'_>, event: &Pdu) -> Result<bool, JobError> {
    let (room, name) = (source.room, source.matrix.rooms.context().settings.name.clone());
    if event.state_key().is_none()
        || name != event.origin()
        || room.keys().verify_seeking(event, None).await.is_ok()
    {
        return Ok(false);
    }
    let has_joined = move |room: &mut LiveRoom| {
        Ok(room.require_serving().is_ok() && room.present().is_in_room(&name)?)
    };
    room.run(Priority::Bulk, has_joined).await
}
