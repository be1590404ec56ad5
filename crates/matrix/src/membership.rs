//! Knocks and leaves from servers that are not in the room: `make_…`, and then `send_…`.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use roomstate_event::json::Raw;
use roomstate_event::{EventId, Pdu, RoomId, RoomVersion, ServerName};
use roomstate_federation::{MatrixError, Signed};
use roomstate_node::invite::preview;
use roomstate_node::join::resident::{require_user_of, take_membership, unhashed};
use roomstate_node::rooms::run_unless_stuck;
use roomstate_node::{Draft, JobError, LiveRoom, Priority, RoomHandle};
use ruma::RoomVersionId;
use ruma::api::federation::membership::prepare_knock_event::v1 as make_knock;
use ruma::api::federation::membership::prepare_leave_event::v1 as make_leave;
use serde::Serialize;

use super::wire::Incoming;
use super::{Change, Matrix};

#[derive(Serialize)]
pub(super) struct Template {
    room_version: RoomVersion,
    event: Raw,
}

#[derive(Serialize)]
pub(super) struct LeaveTaken {}

#[derive(Serialize)]
pub(super) struct KnockTaken {
    knock_room_state: Vec<Raw>,
}

pub(super) async fn make_leave(
    State(matrix): State<Matrix>,
    Incoming(request, asker): Incoming<make_leave::Request>,
) -> Result<Json<Template>, MatrixError> {
    let room = matrix.room(&request.room_id.as_str().into())?;
    make(&room, asker, Change::Leave.draft(request.user_id.as_str())).await
}

pub(super) async fn make_knock(
    State(matrix): State<Matrix>,
    Incoming(request, asker): Incoming<make_knock::Request>,
) -> Result<Json<Template>, MatrixError> {
    let room = matrix.room(&request.room_id.as_str().into())?;
    require_version(&room, request.ver.iter().map(RoomVersionId::as_str))?;
    make(&room, asker, Change::Knock.draft(request.user_id.as_str())).await
}

async fn make(
    room: &RoomHandle,
    asker: Signed,
    draft: Draft,
) -> Result<Json<Template>, MatrixError> {
    require_user_of(&asker.origin, &draft.sender)?;
    let sender = asker.sender();
    let make = move |room: &mut LiveRoom| template(room, &asker.origin, draft);
    let event = unhashed(&run_unless_stuck(room, (sender, Priority::Live), make).await?)?;
    Ok(Json(Template { room_version: room.version(), event }))
}

pub(super) async fn send_leave(
    State(matrix): State<Matrix>,
    Path((room_id, id)): Path<(RoomId, String)>,
    request: Signed,
) -> Result<Json<LeaveTaken>, MatrixError> {
    let room = matrix.room(&room_id)?;
    take(&matrix, &room, &id, Change::Leave, &request).await?;
    Ok(Json(LeaveTaken {}))
}

pub(super) async fn send_knock(
    State(matrix): State<Matrix>,
    Path((room_id, id)): Path<(RoomId, String)>,
    request: Signed,
) -> Result<Json<KnockTaken>, MatrixError> {
    let room = matrix.room(&room_id)?;
    take(&matrix, &room, &id, Change::Knock, &request).await?;
    let preview =
        |room: &mut LiveRoom| room.present().state().and_then(|it| preview(room, it, None));
    let preview = room.run_admitted(Priority::Live, preview).await?;
    Ok(Json(KnockTaken { knock_room_state: preview.iter().map(Raw::from).collect() }))
}

async fn take(
    matrix: &Matrix,
    room: &RoomHandle,
    id: &str,
    change: Change,
    request: &Signed,
) -> Result<(), MatrixError> {
    let (event, relay) = (read_event(&request.body, room, id)?, Arc::new(matrix.clone()));
    take_membership((room, relay), request.sender(), (change, &event), |_, _| Ok(())).await?;
    matrix.replicas.save_copies_with_past(&event).await?;
    Ok(())
}

/// The event of a request whose path names its ID.
pub(super) fn read_event(json: &[u8], room: &RoomHandle, id: &str) -> Result<Pdu, MatrixError> {
    let event = Pdu::parse(json, room.version()).map_err(MatrixError::bad_json)?;
    match event.id() == id.parse::<EventId>().map_err(MatrixError::invalid_param)? {
        true => Ok(event),
        false => Err(MatrixError::invalid_param("the event has another ID than the path says")),
    }
}

/// The unsigned event of one of `origin`'s users, or Matrix's error if it would not be taken.
fn template(room: &mut LiveRoom, origin: &ServerName, draft: Draft) -> Result<Pdu, JobError> {
    room.present().check_acl(origin)?;
    room.present().draft(draft)
}

/// Refuses unless the asker supports the room's version.
pub(super) fn require_version<'a>(
    room: &RoomHandle,
    mut supported: impl Iterator<Item = &'a str>,
) -> Result<(), MatrixError> {
    let version = room.version().as_str();
    if supported.any(|supported| supported == version) {
        return Ok(());
    }
    let (errcode, message) =
        ("M_INCOMPATIBLE_ROOM_VERSION", "your server lacks this room's version");
    Err(MatrixError::new(StatusCode::BAD_REQUEST, errcode, message).with("room_version", version))
}
