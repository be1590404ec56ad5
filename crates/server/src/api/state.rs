//! The state at an event, the current state, and their certificates.

use std::sync::Arc;

use axum::Json;
use axum::body::Body;
use axum::extract::{Path, Query, State};
use axum::http::header;
use axum::response::IntoResponse;
use roomstate_certificate::At;
use roomstate_event::{EventId, RoomId};
use roomstate_federation::{MatrixError, read_body};
use roomstate_node::proving::Reader;
use roomstate_node::{LiveRoom, Priority, RoomHandle};

use super::Error;
use super::answer::{AnswerQuery, Resolved};
use super::place::{Located, Place, parse_event_id};
use super::unresolvable::{NotYetResolvable, once_resolved};
use crate::Server;

/// Room for a million heads.
const MAX_HEADS_BYTES: usize = 64 << 20;

#[derive(serde::Deserialize, utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct TakesAssumed {
    /// `true` gives a state that rests on an assumption with 200, and not with 409.
    #[serde(default)]
    assumed: bool,
}

/// The current state, with the heads that it resolves
///
/// A member gives the state after the heads of its feed, which its witnesses have signed.
#[utoipa::path(
    get,
    path = "/_roomstate/v1/rooms/{room_id}/state",
    operation_id = "get_state",
    params(("room_id" = String, Path), Place, AnswerQuery),
    responses(
        (status = 200, description = "The state, with its certificate", body = Resolved),
        (status = 422, description = "`since` is too far back. The error has the `history` link", body = Error),
        (status = 503, description = "The server is catching up with the room", body = Error)
    )
)]
pub(super) async fn current(
    State(server): State<Arc<Server>>,
    Path(room_id): Path<RoomId>,
    Query(place): Query<Place>,
    Query(wishes): Query<AnswerQuery>,
) -> Result<Json<Resolved>, MatrixError> {
    if let Some(member) = super::member::answering(&server, &room_id, &place).await? {
        return super::member::state(&member, &place, &wishes).await.map(Json);
    }
    let place = place.resolve(&server, &room_id).await?;
    let room = place.room.clone();
    let answer = room.run(Priority::Live, move |room| Resolved::new(room, &place)).await?;
    answer.certified(&server, &room, wishes).await.map(Json)
}

/// The state before an event
#[utoipa::path(
    get,
    path = "/_roomstate/v1/rooms/{room_id}/state/{event_id}",
    operation_id = "get_state_at_event",
    params(("room_id" = String, Path), ("event_id" = String, Path), AnswerQuery),
    responses(
        (status = 200, description = "The verdict and the state before the event, with their certificate", body = Resolved),
        (status = 409, description = "An event is not yet resolvable", body = NotYetResolvable)
    )
)]
pub(super) async fn at_event(
    State(server): State<Arc<Server>>,
    Path((room_id, event_id)): Path<(RoomId, String)>,
    Query(wishes): Query<AnswerQuery>,
    Query(TakesAssumed { assumed }): Query<TakesAssumed>,
) -> Result<Json<Resolved>, MatrixError> {
    let place = Place { at: Some(event_id.clone()), ..Place::default() };
    if let Some(member) = super::member::answering(&server, &room_id, &place).await? {
        let answer = super::member::state(&member, &place, &wishes).await;
        // This server may have become a resident meanwhile.
        if super::member::answering(&server, &room_id, &place).await?.is_some() {
            return answer.map(Json);
        }
    }
    let answer = resolved(&server, &room_id, parse_event_id(&event_id)?, assumed).await?;
    answer.certified(&server, &server.room(&room_id)?, wishes).await.map(Json)
}

/// The answer at an event, or else 409 with what it waits for.
pub(super) async fn resolved(
    server: &Arc<Server>,
    room_id: &RoomId,
    id: EventId,
    takes_assumed: bool,
) -> Result<Resolved, MatrixError> {
    let answer = move |handle: &RoomHandle, room: &mut LiveRoom| {
        let mut place = Located::of(handle.clone(), At::Event(id));
        place.takes_assumed = takes_assumed;
        Resolved::new(room, &place)
    };
    once_resolved(server, room_id, id, answer).await?
}

/// A certificate on the `history` basis
///
/// Every ancestor, packed and streamed. `roomstate verify` needs only the keys of the events'
/// senders. A member first fetches it from a resident and checks it, which can take minutes.
#[utoipa::path(
    get,
    path = "/_roomstate/v1/rooms/{room_id}/history",
    operation_id = "get_history_certificate",
    params(("room_id" = String, Path), Place),
    responses(
        (status = 200, description = "The certificate", body = super::Binary, content_type = "application/octet-stream"),
        (status = 409, description = "An event is not yet resolvable", body = NotYetResolvable)
    )
)]
pub(super) async fn history(
    State(server): State<Arc<Server>>,
    Path(room_id): Path<RoomId>,
    Query(place): Query<Place>,
) -> Result<impl IntoResponse, MatrixError> {
    let kind = [(header::CONTENT_TYPE, "application/octet-stream")];
    if let Some(member) = super::member::answering(&server, &room_id, &place).await? {
        return Ok((None, kind, super::member::history(&server, &member, &place).await?));
    }
    let place = place.locate(&server, &room_id).await?;
    place.work_out().await?;
    let body = server.proving.stream_history(&place.room, place.at.clone(), Reader::Local).await?;
    Ok((place.waiting_header(), kind, body))
}

/// The same for the state after any number of heads, which are the body
///
/// Unlike a link with `extremities`, this works on every server that holds those events.
#[utoipa::path(
    post,
    path = "/_roomstate/v1/rooms/{room_id}/history",
    operation_id = "get_history_certificate_after",
    params(("room_id" = String, Path)),
    request_body = Vec<String>,
    responses(
        (status = 200, description = "The certificate", body = super::Binary, content_type = "application/octet-stream"),
        (status = 404, description = "The room or one of the events is unknown", body = Error),
        (status = 409, description = "One of the events is not yet resolvable", body = NotYetResolvable)
    )
)]
pub(super) async fn history_after(
    server: State<Arc<Server>>,
    room_id: Path<RoomId>,
    body: Body,
) -> Result<impl IntoResponse, MatrixError> {
    let heads = serde_json::from_slice(&read_body(body, MAX_HEADS_BYTES).await?);
    let heads: Vec<String> = heads.map_err(MatrixError::bad_json)?;
    history(server, room_id, Query(Place { heads: Some(heads.join(",")), ..Place::default() }))
        .await
}
