//! The state at an event, and the current state.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use roomstate_event::EventId;
use roomstate_federation::{KeyName, MatrixError};
use roomstate_room::Answer;
use serde::Serialize;
use utoipa::ToSchema;

use super::Error;
use crate::{JobError, LiveRoom, Priority, Server, errors};

const MAX_MISSING: usize = 64;

/// An event's verdict, and the state before it. It never changes.
#[derive(Serialize, ToSchema)]
struct Resolved {
    #[schema(value_type = String)]
    event_id: EventId,
    /// "accepted" or "rejected".
    status: &'static str,
    state_hash: String,
    entries: u64,
    /// The rule that rejects it.
    #[serde(skip_serializing_if = "Option::is_none")]
    reason: Option<String>,
    /// The hash of the whole computation up to this event.
    seal: String,
}

/// The event is saved, and has no state yet.
#[derive(Serialize, ToSchema)]
struct NotYetResolvable {
    #[schema(value_type = String)]
    event_id: EventId,
    /// "not_yet_resolvable".
    status: &'static str,
    /// Ancestors that have not come, or have come only under an unknown key. At most 64.
    #[schema(value_type = Vec<String>)]
    missing: Vec<EventId>,
    /// The signing keys that are unknown, as pairs of server and key ID.
    #[schema(value_type = Vec<Vec<String>>)]
    missing_keys: Vec<KeyName>,
}

#[derive(Serialize, ToSchema)]
pub(super) struct Current {
    /// The accepted events that have no accepted descendant. The state is their resolution.
    #[schema(value_type = Vec<String>)]
    heads: Vec<EventId>,
    state_hash: String,
    entries: u64,
}

/// The current state, with the heads that it resolves
#[utoipa::path(
    get,
    path = "/_roomstate/v1/rooms/{room_id}/state",
    params(("room_id" = String, Path)),
    responses(
        (status = 200, body = Current),
        (status = 404, body = Error),
        (status = 503, description = "The server is catching up with the room", body = Error)
    )
)]
pub(super) async fn current(
    State(server): State<Arc<Server>>,
    Path(room_id): Path<String>,
) -> Result<Json<Current>, MatrixError> {
    let job = |room: &mut LiveRoom| {
        room.require_caught_up()?;
        let heads = room.heads();
        let state = room.state_after(&heads)?;
        let (state_hash, entries) = (room.state_hash(state).to_string(), room.entries(state));
        Ok(Current { heads, state_hash, entries })
    };
    server.room(&room_id)?.run(Priority::Live, job).await.map(Json)
}

/// The state before an event
#[utoipa::path(
    get,
    path = "/_roomstate/v1/rooms/{room_id}/state/{event_id}",
    params(("room_id" = String, Path), ("event_id" = String, Path)),
    responses(
        (status = 200, body = Resolved),
        (status = 404, body = Error),
        (status = 409, body = NotYetResolvable)
    )
)]
pub(super) async fn at_event(
    State(server): State<Arc<Server>>,
    Path((room_id, event_id)): Path<(String, String)>,
) -> Result<Response, MatrixError> {
    let id = parse_event_id(&event_id)?;
    // Parked first: an event leaves there only after it has entered its room, so it cannot slip
    // between the two looks.
    let was_parked = server.parked.holds(&room_id, &id);
    let answer = match server.room(&room_id) {
        Ok(room) => room.run(Priority::Live, move |room| look_up(room, id, was_parked)).await?,
        Err(_) if was_parked => Answer::Unknown,
        Err(error) => return Err(error),
    };
    let waits_for = match answer {
        Answer::Waiting { missing } => missing,
        Answer::Unknown => vec![id],
        Answer::Resolved(resolved) => {
            let answer = Resolved {
                event_id: id,
                status: if resolved.verdict.is_ok() { "accepted" } else { "rejected" },
                state_hash: resolved.state_hash.to_string(),
                entries: resolved.entries,
                reason: resolved.verdict.err().map(|rule| rule.to_string()),
                seal: resolved.seal.to_string(),
            };
            return Ok(Json(answer).into_response());
        }
    };
    let answer = explain_wait(&server, room_id, id, waits_for).await?;
    Ok((StatusCode::CONFLICT, Json(answer)).into_response())
}

fn look_up(room: &mut LiveRoom, id: EventId, was_parked: bool) -> Result<Answer, JobError> {
    match room.answer(&id)? {
        Answer::Unknown if !was_parked => Err(room.unknown_event().into()),
        answer => Ok(answer),
    }
}

/// What the room lacks may be parked here. Then it is what *those* events lack that is missing.
async fn explain_wait(
    server: &Arc<Server>,
    room_id: String,
    event_id: EventId,
    waits_for: Vec<EventId>,
) -> Result<NotYetResolvable, MatrixError> {
    let (room, parked) = (server.rooms.get(&room_id), server.clone());
    let create = EventId::from_room_id(&room_id).filter(|_| room.is_none());
    let starts = waits_for.into_iter().chain(create).collect();
    let lacks = errors::blocking(move || Ok(parked.parked.lacks(&room_id, starts))).await?;
    let mut missing = lacks.events;
    if let Some(room) = room {
        let job = move |room: &mut LiveRoom| {
            missing.retain(|id| room.position(id).is_none());
            Ok(missing)
        };
        missing = room.run(Priority::Live, job).await?;
    }
    missing.sort_unstable();
    missing.truncate(MAX_MISSING);
    let missing_keys = lacks.keys.into_iter().take(MAX_MISSING).collect();
    Ok(NotYetResolvable { event_id, status: "not_yet_resolvable", missing, missing_keys })
}

/// No event of a supported room version has an ID of any other shape.
pub(super) fn parse_event_id(text: &str) -> Result<EventId, MatrixError> {
    text.parse().map_err(|_| MatrixError::not_found("that is not the ID of any event"))
}
