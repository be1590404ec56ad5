//! Known losses, and the operator's word that the server may go on without what was lost.

use axum::Json;
use axum::body::Body;
use axum::extract::State;
use roomstate_api::overview::KnownLoss;
use roomstate_event::RoomId;
use roomstate_federation::{MatrixError, read_body};
use roomstate_node::errors;
use roomstate_store::{Loss, Losses};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::MAX_JSON_BYTES;

#[derive(Default, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct Acceptance {
    /// Accepts only the losses of this room's own file.
    #[schema(value_type = Option<String>)]
    room_id: Option<RoomId>,
}

#[derive(Serialize, ToSchema)]
pub(super) struct AcceptedLosses {
    /// The losses that are no longer listed.
    accepted: Vec<KnownLoss>,
}

/// Accept known losses
///
/// The server stops waiting for what it has lost, and stops naming the losses. Events that it had
/// acknowledged may then be gone for good. An empty body accepts every loss.
#[utoipa::path(
    post,
    path = "/_roomstate/v1/losses/accept",
    operation_id = "accept_losses",
    request_body = Option<Acceptance>,
    responses((status = 200, description = "The losses that were accepted", body = AcceptedLosses))
)]
pub(super) async fn accept_losses(
    State(losses): State<Losses>,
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
    let chosen =
        move |loss: &Loss| room_id.is_none() || loss.room_id.as_deref() == room_id.as_deref();
    let accepted = errors::blocking(move || losses.accept(chosen).map_err(errors::unavailable));
    let accepted = accepted.await?.into_iter().map(KnownLoss::from).collect();
    Ok(Json(AcceptedLosses { accepted }))
}
