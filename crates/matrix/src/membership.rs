//! Knocks and leaves from servers that are not in the room: `make_…`, and then `send_…`.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, Query, State};
use roomstate_event::{EventId, Pdu};
use roomstate_federation::{MatrixError, Signed};
use roomstate_node::join::resident::{require_user_of, take_membership, unhashed};
use roomstate_node::{Draft, JobError, LiveRoom, Priority, RoomHandle};
use roomstate_room::StateId;
use serde::Serialize;
use serde_json::value::RawValue;
use serde_json::{Value, json};

use super::Matrix;
use super::join::require_version;
use super::{Change, MEMBER, raw};

/// What somebody who is invited, or knocks, is shown of a room.
pub(super) const PREVIEW: [&str; 7] = [
    "m.room.create",
    "m.room.join_rules",
    "m.room.name",
    "m.room.avatar",
    "m.room.topic",
    "m.room.canonical_alias",
    "m.room.encryption",
];

pub(super) async fn make_leave(
    State(matrix): State<Matrix>,
    Path((room_id, user)): Path<(String, String)>,
    Signed { origin, .. }: Signed,
) -> Result<Json<Value>, MatrixError> {
    make(&matrix.room(&room_id)?, origin, Change::Leave, user).await
}

pub(super) async fn make_knock(
    State(matrix): State<Matrix>,
    Path((room_id, user)): Path<(String, String)>,
    Query(query): Query<Vec<(String, String)>>,
    Signed { origin, .. }: Signed,
) -> Result<Json<Value>, MatrixError> {
    let room = matrix.room(&room_id)?;
    require_version(&room, &query)?;
    make(&room, origin, Change::Knock, user).await
}

async fn make(
    room: &RoomHandle,
    origin: String,
    change: Change,
    user: String,
) -> Result<Json<Value>, MatrixError> {
    let make = move |room: &mut LiveRoom| template(room, &origin, change.draft(&user));
    let template = room.run(Priority::Live, make).await?;
    Ok(Json(json!({"room_version": room.version(), "event": unhashed(&template)?})))
}

pub(super) async fn send_leave(
    State(matrix): State<Matrix>,
    Path((room_id, id)): Path<(String, EventId)>,
    request: Signed,
) -> Result<Json<Value>, MatrixError> {
    take(&matrix, &matrix.room(&room_id)?, id, Change::Leave, &request).await?;
    Ok(Json(json!({})))
}

#[derive(Serialize)]
pub(super) struct Knocked {
    knock_room_state: Vec<Box<RawValue>>,
}

pub(super) async fn send_knock(
    State(matrix): State<Matrix>,
    Path((room_id, id)): Path<(String, EventId)>,
    request: Signed,
) -> Result<Json<Knocked>, MatrixError> {
    let room = matrix.room(&room_id)?;
    take(&matrix, &room, id, Change::Knock, &request).await?;
    let preview =
        |room: &mut LiveRoom| room.present().state().and_then(|it| preview(room, it, None));
    Ok(Json(Knocked { knock_room_state: room.run_admitted(Priority::Live, 1, preview).await? }))
}

async fn take(
    matrix: &Matrix,
    room: &RoomHandle,
    id: EventId,
    change: Change,
    request: &Signed,
) -> Result<(), MatrixError> {
    let event = read_event(&request.body, room, id)?;
    take_membership(
        (room, Arc::new(matrix.clone())),
        request.sender(),
        (change, &event),
        |_, _| Ok(()),
    )
    .await?;
    matrix.replicas.save_copies_with_past(&event).await?;
    Ok(())
}

/// The event of a request whose path names its ID.
pub(super) fn read_event(json: &[u8], room: &RoomHandle, id: EventId) -> Result<Pdu, MatrixError> {
    let event = Pdu::parse(json, room.version()).map_err(MatrixError::bad_json)?;
    match event.id() == id {
        true => Ok(event),
        false => Err(MatrixError::invalid_param("the event has another ID than the path says")),
    }
}

/// The unsigned event of one of `origin`'s users, or Matrix's error if it would not be taken.
fn template(room: &mut LiveRoom, origin: &str, draft: Draft) -> Result<Pdu, JobError> {
    require_user_of(origin, &draft.sender)?;
    room.present().check_acl(origin)?;
    room.present().draft(draft)
}

/// The events that describe the room, and the membership of whoever invites to it.
pub(super) fn preview(
    room: &mut LiveRoom,
    state: StateId,
    inviter: Option<&str>,
) -> Result<Vec<Box<RawValue>>, JobError> {
    let keys = PREVIEW.map(|event_type| (event_type, "")).into_iter();
    let keys = keys.chain(inviter.map(|user| (MEMBER, user)));
    let ids: Vec<_> = keys.filter_map(|(kind, key)| room.get(state, kind, key)).collect();
    ids.iter().map(|id| Ok(raw(&room.held(id)?))).collect()
}
