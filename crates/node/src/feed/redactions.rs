//! Telling a member why an old event has no content.

use axum::Json;
use axum::extract::{Path, State};
use roomstate_event::{EventId, RoomId};
use roomstate_federation::{MatrixError, Signed};

use super::Feeds;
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
