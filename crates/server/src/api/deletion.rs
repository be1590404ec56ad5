//! Deleting a room from this server.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, Query, State};
use axum::http::StatusCode;
use roomstate_event::RoomId;
use roomstate_federation::MatrixError;
use roomstate_matrix::{follower_names, owed_to_followers};
use roomstate_node::join::resident::MatrixRelay;
use roomstate_node::rooms::close_for_deletion;
use roomstate_node::{Priority, RoomHandle, errors};
use roomstate_protocol::Timers;
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep};
use utoipa::IntoParams;

use super::Error;
use crate::Server;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Deletion {
    /// Deletes the room although some of its events have yet to reach other servers.
    #[serde(default)]
    force: bool,
}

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
    params(("room_id" = String, Path), Deletion),
    responses(
        (status = 200, description = "The room is deleted, or was already", body = Object),
        (status = 409, description = "So many events as `undelivered` says may be owed to other servers", body = Error),
        (status = 404, description = "This server has nothing of that room", body = Error)
    )
)]
pub(super) async fn delete_room(
    State(server): State<Arc<Server>>,
    Path(room_id): Path<RoomId>,
    Query(Deletion { force }): Query<Deletion>,
) -> Result<Json<Value>, MatrixError> {
    // A deletion ends only the marks that it has seen.
    server.replicas().require_heard().await?;
    if !force {
        until_none_is_owed(|| count_owed_as_member(&server, &room_id)).await?;
    }
    let mut closed = None;
    if let Some(room) = server.rooms.get(&room_id).filter(|_| !force) {
        match close_once_delivered(&server, &room).await {
            Ok(closure) => closed = Some((room, closure)),
            // Nothing can be sent from a room that cannot be read.
            Err(_) if room.is_removed() => {}
            Err(refusal) => return Err(refusal),
        }
    }
    errors::detached(async move {
        let has_something = server.joins.is_stored(&room_id).await?
            || server.rooms.require_not_deleted(&room_id).is_err()
            || server.losses().unreadable(&room_id).is_some()
            || !server.intake().parked.of_room(&room_id).is_empty();
        if !has_something {
            server.room(&room_id)?;
        }
        server.delete_room(&room_id).await?;
        drop(closed);
        super::copy_decision(&server, None).await?;
        Ok(Json(json!({})))
    })
    .await
}

/// Only a count in a room that takes no more events is final. One comes before that, so that a deletion
/// which is refused anyway holds nobody up.
async fn close_once_delivered(server: &Server, room: &RoomHandle) -> Result<Arc<()>, MatrixError> {
    require_delivered(server, room).await?;
    let closure = room.run_admitted(Priority::Live, |room| Ok(close_for_deletion(room))).await?;
    require_delivered(server, room).await.map(|()| closure)
}

async fn require_delivered(server: &Server, room: &RoomHandle) -> Result<(), MatrixError> {
    until_none_is_owed(|| count_owed(server, room)).await
}

async fn count_owed_as_member(server: &Server, room_id: &RoomId) -> Result<usize, MatrixError> {
    let create = server.rooms.get(room_id).map(|it| it.create().clone());
    let unsaved = server.members.unsaved_events(room_id, create.as_ref()).await?;
    Ok(match server.members.in_charge(room_id) {
        Some(_) => unsaved + server.matrix.owed_notices(room_id).await?.len(),
        None => unsaved,
    })
}

async fn count_owed(server: &Server, room: &RoomHandle) -> Result<usize, MatrixError> {
    let followers = room.run_admitted(Priority::Live, follower_names).await?;
    followers.iter().for_each(|it| roomstate_matrix::hurry_confirmations(&server.matrix, it));
    let matrix = server.matrix.clone();
    let taken = room.run_admitted(Priority::Live, move |room| matrix.taken(room)).await?;
    let to_residents =
        server.sync.undelivered(room, followers, taken.into_iter().collect()).await?;
    let mut owed = room.run_admitted(Priority::Live, owed_to_followers).await?;
    owed.extend(to_residents);
    owed.extend(server.matrix.owed_notices(room.room_id()).await?);
    Ok(owed.len())
}

/// Waits a little for the events that are owed to other servers, and else refuses with their number.
async fn until_none_is_owed<F: Future<Output = Result<usize, MatrixError>>>(
    count: impl Fn() -> F,
) -> Result<(), MatrixError> {
    let (began, timers) = (Instant::now(), Timers::DEFAULT.replicas);
    loop {
        let owed = count().await?;
        if owed == 0 {
            return Ok(());
        } else if began.elapsed() >= timers.deletion_patience {
            let message = format!(
                "other servers have yet to show that they have {owed} of this room's events, which a deletion \
                 would destroy. Try again once they are in reach, or force it (`--force`, `?force=true`)"
            );
            let refusal = MatrixError::new(StatusCode::CONFLICT, "M_UNKNOWN", message);
            return Err(refusal.with("undelivered", owed));
        }
        sleep(timers.catching_up_patience).await;
    }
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
