//! Telling a member of the redactions that its feed has not brought.

use axum::Json;
use axum::extract::{Path, State};
use roomstate_certificate::At;
use roomstate_event::{EventId, RoomId};
use roomstate_federation::{MatrixError, Signed};
use roomstate_protocol::feed::wire::{MAX_HEADS, MAX_REDACTED, RedactedRequest};

use super::Feeds;
use super::requests::{require_at_most, require_readable, until_resolved};
use crate::{LiveRoom, Priority};

/// Names the obeyed redaction of an event, if there is one.
pub(super) async fn redaction(
    State(feeds): State<Feeds>,
    Path(room_id): Path<RoomId>,
    request: Signed,
) -> Result<Json<Option<EventId>>, MatrixError> {
    let (target, room): (EventId, _) = (request.json()?, feeds.room(&room_id)?);
    let asker = request.origin.clone();
    let job = move |room: &mut LiveRoom| {
        room.present().require_full_access(&asker)?;
        room.require_serving()?;
        let redaction = room.event(&target)?.and_then(|it| room.redaction_reaching(&it));
        Ok(redaction.map(|it| room.id_at(it)))
    };
    Ok(Json(room.run_as(request.sender(), Priority::Live, job).await?))
}

/// Names the redacted events whose copies do not show that, since the rules need them whole.
pub(super) async fn redacted(
    State(feeds): State<Feeds>,
    Path(room_id): Path<RoomId>,
    request: Signed,
) -> Result<Json<Vec<EventId>>, MatrixError> {
    let (RedactedRequest { heads }, room) = (request.json()?, feeds.room(&room_id)?);
    require_at_most(heads.len(), MAX_HEADS, "heads")?;
    until_resolved(&room, heads.clone()).await?;
    let sender = request.sender();
    let job = move |room: &mut LiveRoom| {
        require_readable(room, &sender, &At::heads(heads))?;
        room.require_redactions()?;
        let mut readable = Vec::new();
        for id in room.redacted_state_events_kept_whole() {
            if readable.len() < MAX_REDACTED && room.present().may_read(&sender.name, &id)? {
                readable.push(id);
            }
        }
        Ok(readable)
    };
    Ok(Json(room.run_as(request.sender(), Priority::Live, job).await?))
}
