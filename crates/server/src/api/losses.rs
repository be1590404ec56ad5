//! Known losses, and the operator's word that the server may go on without what was lost.

use std::sync::Arc;

use axum::Json;
use axum::body::Body;
use axum::extract::State;
use roomstate_api::overview::KnownLoss;
use roomstate_event::{RoomId, ServerName};
use roomstate_federation::{MatrixError, read_body};
use roomstate_node::{LiveRoom, Priority, errors};
use roomstate_store::Loss;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::MAX_JSON_BYTES;
use crate::Server;

#[derive(Default, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct Acceptance {
    /// Accepts only the losses of this room's own file. If the room has never been whole here, what
    /// there is of it counts as whole from now on. No replica is given up, since it may have more of other rooms.
    #[schema(value_type = Option<String>)]
    room_id: Option<RoomId>,
}

#[derive(Serialize, ToSchema)]
pub(super) struct AcceptedLosses {
    /// The losses that are no longer listed.
    accepted: Vec<KnownLoss>,
    /// The replicas that are no longer waited for, until the next start or loss.
    #[schema(value_type = Vec<String>, required = false)]
    #[serde(skip_serializing_if = "Vec::is_empty")]
    given_up: Vec<ServerName>,
}

/// Accept known losses
///
/// The server stops waiting for what it has lost and for silent replicas, and stops naming the
/// losses. Events that it had acknowledged may then be gone for good. An empty body accepts every loss.
#[utoipa::path(
    post,
    path = "/_roomstate/v1/losses/accept",
    operation_id = "accept_losses",
    request_body = Option<Acceptance>,
    responses((status = 200, description = "The losses that were accepted", body = AcceptedLosses))
)]
pub(super) async fn accept_losses(
    State(server): State<Arc<Server>>,
    body: Body,
) -> Result<Json<AcceptedLosses>, MatrixError> {
    let Acceptance { room_id } = match read_body(body, MAX_JSON_BYTES).await?.trim_ascii() {
        [] => Acceptance::default(),
        json => {
            let acceptance: Option<_> =
                serde_json::from_slice(json).map_err(MatrixError::bad_json)?;
            acceptance.unwrap_or_default()
        }
    };
    let (losses, is_for_all) = (server.losses().clone(), room_id.is_none());
    for room in
        server.rooms().into_iter().filter(|it| is_for_all || room_id.as_ref() == Some(it.room_id()))
    {
        if losses.outstanding_in(room.room_id()).iter().any(|loss| loss.room_id.is_some()) {
            // Reading the file can show more of the same loss. One that cannot be read is accepted too.
            // It takes a job, since a room counts as loaded while its file is being repaired.
            let _ = room.run_admitted(roomstate_node::Priority::Live, |_| Ok(())).await;
        }
        if room.is_idle() && !server.rooms.context().hearings.awaits_witnesses(room.room_id()) {
            continue;
        } else if room.summary().standing.is_caught_up() {
            room.run_admitted(Priority::Live, LiveRoom::dismiss_doubts).await?;
        } else if !is_for_all && !room.is_whole() && !room.is_removed() {
            room.mark_whole().await?;
        }
    }
    let has_old_records = server.may_lack_rooms()
        || server.losses().outstanding().iter().any(|it| it.room_id.is_none());
    if let Some(clients) = server.client_api.get().filter(|_| is_for_all && has_old_records) {
        clients.accept_loss().await?;
    }
    let accept = move || losses.accept(|loss: &Loss| is_for_all || loss.room_id == room_id);
    let accepted = errors::blocking(move || accept().map_err(errors::unavailable)).await?;
    let given_up = if is_for_all { server.replicas().give_up_awaited() } else { Vec::new() };
    Ok(Json(AcceptedLosses {
        accepted: accepted.into_iter().map(KnownLoss::from).collect(),
        given_up,
    }))
}
