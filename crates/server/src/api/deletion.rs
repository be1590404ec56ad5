//! Deleting a room from this server.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, State};
use roomstate_event::RoomId;
use roomstate_federation::MatrixError;
use roomstate_node::errors;
use roomstate_node::join::JoinError;
use roomstate_store::Database;
use serde_json::{Value, json};

use super::Error;
use crate::Server;

/// Delete a room
///
/// The room's events, its parked events and its join go from this server's disk. From then on the
/// server refuses the room, also from its replicas, until it is joined, imported offline or
/// undeleted. No other server is told, and no user leaves the room by this.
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
        let has_join = match server.joins.forget(&room_id).await {
            Err(JoinError::NotFound) => false,
            forgotten => forgotten.map(|()| true)?,
        };
        let was_deleted = server.rooms.require_not_deleted(&room_id).is_err();
        let is_unreadable = server.losses().unreadable(&room_id).is_some();
        let is_known = has_join || was_deleted || is_unreadable;
        if !is_known && server.intake().parked.of_room(&room_id).is_empty() {
            server.room(&room_id)?;
        }
        errors::blocking(move || {
            server.rooms.delete(&room_id)?;
            server.matrix.forget(&room_id);
            server.intake().parked.remove(&server.intake().parked.of_room(&room_id))?;
            server.records().transact(Database::scrub)?;
            Ok(Json(json!({})))
        })
        .await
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
    if !undelete(&server, &room_id).await? {
        return Err(MatrixError::not_found("that room is not deleted"));
    }
    server.replicas().reread_room_lists();
    Ok(Json(json!({})))
}

/// Forgets that a room was deleted, and says whether it was.
pub(super) async fn undelete(server: &Server, room_id: &RoomId) -> Result<bool, MatrixError> {
    let (files, room_id) = (server.rooms.context().room_files.clone(), room_id.to_owned());
    if !files.is_deleted(&room_id) {
        return Ok(false);
    }
    errors::blocking(move || files.undelete(&room_id).map_err(errors::unavailable)).await
}
