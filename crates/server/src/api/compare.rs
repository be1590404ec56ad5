//! What `roomstate diff` asks. None of it reads an event from disk.

use std::sync::Arc;

use axum::Json;
use axum::body::Body;
use axum::extract::{Path, Query, State};
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use roomstate_event::{EventId, RoomId};
use roomstate_explain::{SealPage, keys_of, seals_of};
use roomstate_federation::{MatrixError, read_body};
use roomstate_node::{LiveRoom, Priority, errors};
use serde::Deserialize;
use utoipa::IntoParams;

use super::place::Place;
use super::unresolvable::NotYetResolvable;
use crate::Server;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct SealsQuery {
    /// The first position. This server's order has ancestors first; others have other orders.
    from: usize,
    /// The position after the last. A page ends after 16,384 events anyway.
    to: usize,
    /// `true` lists only the events that have no child in the page.
    tips: Option<bool>,
}

/// Resolved events with their seals, in pages
#[utoipa::path(
    get,
    path = "/_roomstate/v1/rooms/{room_id}/seals",
    operation_id = "get_seal_page",
    params(("room_id" = String, Path), SealsQuery),
    responses(
        (status = 200, description = "The events at those positions, with their seals", body = SealPage)
    )
)]
pub(super) async fn seal_page(
    State(server): State<Arc<Server>>,
    Path(room_id): Path<RoomId>,
    Query(SealsQuery { from, to, tips }): Query<SealsQuery>,
) -> Result<Json<SealPage>, MatrixError> {
    let list = move |room: &mut LiveRoom| Ok(SealPage::of(room, from..to, tips == Some(true)));
    server.room(&room_id)?.run(Priority::Bulk, list).await.map(Json).map_err(Into::into)
}

/// The seals of up to 16,384 events, with null for each that is not resolved here
#[utoipa::path(
    post,
    path = "/_roomstate/v1/rooms/{room_id}/seals",
    operation_id = "get_seals",
    params(("room_id" = String, Path)),
    request_body = Vec<super::openapi::EventId>,
    responses(
        (status = 200, description = "Each event's seal, or null if it is not resolved here", body = Vec<Option<String>>)
    )
)]
pub(super) async fn seals(
    State(server): State<Arc<Server>>,
    Path(room_id): Path<RoomId>,
    body: Body,
) -> Result<Json<Vec<Option<String>>>, MatrixError> {
    let ids = event_ids(body).await?;
    let look_up = move |room: &mut LiveRoom| Ok(seals_of(room, &ids));
    server.room(&room_id)?.run(Priority::Bulk, look_up).await.map(Json).map_err(Into::into)
}

/// The IDs of a state's events, in no order and with no proof
#[utoipa::path(
    get,
    path = "/_roomstate/v1/rooms/{room_id}/state_ids",
    operation_id = "get_state_ids",
    params(("room_id" = String, Path), Place),
    responses(
        (status = 200, description = "The IDs of the state's events", body = Vec<String>),
        (status = 409, description = "An event is not yet resolvable", body = NotYetResolvable)
    )
)]
pub(super) async fn state_ids(
    State(server): State<Arc<Server>>,
    Path(room_id): Path<RoomId>,
    Query(place): Query<Place>,
) -> Result<impl IntoResponse, MatrixError> {
    let place = place.locate(&server, &room_id).await?;
    place.work_out().await?;
    let asked = place.clone();
    let list = move |room: &mut LiveRoom| {
        super::answer::require_taken(room, &asked)?;
        let state = room.state_at(&asked.at)?;
        Ok(room.state_ids(state))
    };
    let ids = place.room.run(Priority::Bulk, list).await?;
    let json = errors::blocking(move || serde_json::to_vec(&ids).map_err(MatrixError::internal));
    Ok((place.waiting_header(), [(CONTENT_TYPE, "application/json")], json.await?))
}

/// The type and state key of up to 16,384 events, with null for any but resolved state events
#[utoipa::path(
    post,
    path = "/_roomstate/v1/rooms/{room_id}/state_keys",
    operation_id = "get_state_keys",
    params(("room_id" = String, Path)),
    request_body = Vec<super::openapi::EventId>,
    responses(
        (status = 200, description = "Each event's type and state key, or null", body = Vec<Option<Vec<String>>>)
    )
)]
pub(super) async fn state_keys(
    State(server): State<Arc<Server>>,
    Path(room_id): Path<RoomId>,
    body: Body,
) -> Result<impl IntoResponse, MatrixError> {
    let ids = event_ids(body).await?;
    let look_up = move |room: &mut LiveRoom| Ok(keys_of(&**room, &ids));
    server.room(&room_id)?.run(Priority::Bulk, look_up).await.map(Json).map_err(Into::into)
}

/// A JSON array of up to a page of them.
async fn event_ids(body: Body) -> Result<Vec<EventId>, MatrixError> {
    let body = read_body(body, SealPage::EVENTS * 48).await?;
    serde_json::from_slice(&body).map_err(MatrixError::bad_json)
}
