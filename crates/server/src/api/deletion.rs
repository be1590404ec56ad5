//! Deleting a room from this server.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, State};
use roomstate_event::RoomId;
use roomstate_federation::MatrixError;
use roomstate_node::errors;
use serde_json::{Value, json};

use super::Error;
use crate::Server;

/// Delete a room
///
/// The room's events, its parked events and its join go from this server's disk. From then on the
/// server refuses the room, also from its replicas, until it is joined, imported offline or
/// undeleted. Its replicas remember that for it, but keep their own copies of the room. No other server is told, and
/// no user leaves the room by this.
#[utoipa::path(
    delete,
    path = "/_roomstate/v1/rooms/{room_id}",
    operation_id = "delete_room",
    params(("room_id" = String, Path)),
    responses(
        (status = 200, description = "The room is deleted, or was already", body = Object),
        (status = 404, description = "This server has nothing of that room", body = Error)
    )
)]
pub(super) async fn delete_room(
    State(server): State<Arc<Server>>,
    Path(room_id): Path<RoomId>,
) -> Result<Json<Value>, MatrixError> {
    errors::detached(async move {
        // A deletion ends only the marks that it has seen.
        server.replicas().require_heard().await?;
        let has_something = server.joins.is_stored(&room_id).await?
            || server.rooms.require_not_deleted(&room_id).is_err()
            || server.losses().unreadable(&room_id).is_some()
            || !server.intake().parked.of_room(&room_id).is_empty();
        if !has_something {
            server.room(&room_id)?;
        }
        server.delete_room(&room_id).await?;
        super::copy_decision(&server, None).await?;
        Ok(Json(json!({})))
    })
    .await
}

/// Stop refusing a deleted room
///
/// Its events do not come back by this. They can be posted again, and a replica that holds the room
/// hands it over.
#[utoipa::path(
    post,
    path = "/_roomstate/v1/rooms/{room_id}/undelete",
    operation_id = "undelete_room",
    params(("room_id" = String, Path)),
    responses(
        (status = 200, description = "The room is no longer refused", body = Object),
        (status = 404, description = "That room is not deleted", body = Error)
    )
)]
pub(super) async fn undelete_room(
    State(server): State<Arc<Server>>,
    Path(room_id): Path<RoomId>,
) -> Result<Json<Value>, MatrixError> {
    let was_deleted = server.undelete_room(&room_id).await?;
    // An earlier request may have been refused for want of a copy.
    super::copy_decision(&server, None).await?;
    match was_deleted {
        true => Ok(Json(json!({}))),
        false => Err(MatrixError::not_found("that room is not deleted")),
    }
}
