//! What `roomstate status` shows.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, Query, State};
use roomstate_api::overview::Overview;
use roomstate_event::RoomId;
use roomstate_federation::MatrixError;
use roomstate_node::sync::ServerAgreement;
use serde::Deserialize;
use utoipa::IntoParams;

use crate::Server;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Only {
    /// Leaves out what concerns other rooms.
    #[param(value_type = Option<String>)]
    room_id: Option<RoomId>,
}

/// Rooms, heads, what events wait for, replicas, joins and fraud proofs
#[utoipa::path(
    get,
    path = "/_roomstate/v1/status",
    operation_id = "get_status",
    params(Only),
    responses((status = 200, description = "How the server is doing", body = Overview))
)]
pub(super) async fn overview(
    State(server): State<Arc<Server>>,
    Query(only): Query<Only>,
) -> Json<Overview> {
    Json(crate::overview::overview(&server, only.room_id.as_ref()).await)
}

/// Whether other servers agree on a room
///
/// Up to 16 are asked now, for their heads and for signed seals. A silent one takes five seconds.
#[utoipa::path(
    get,
    path = "/_roomstate/v1/rooms/{room_id}/peers",
    operation_id = "list_peers",
    params(("room_id" = String, Path)),
    responses(
        (status = 200, description = "Whether each server agrees with this one", body = Vec<ServerAgreement>)
    )
)]
pub(super) async fn peers(
    State(server): State<Arc<Server>>,
    Path(room_id): Path<RoomId>,
) -> Result<Json<Vec<ServerAgreement>>, MatrixError> {
    Ok(Json(server.sync().agreements(&server.room(&room_id)?).await))
}
