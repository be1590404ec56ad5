//! Knocks and leaves from servers that are not in the room: `make_…`, and then `send_…`.

use std::sync::Arc;

use axum::extract::State;
use axum::http::StatusCode;
use roomstate_event::{Pdu, ServerName};
use roomstate_federation::{MatrixError, Signed};
use roomstate_node::join::resident::{require_user_of, take_membership, unhashed};
use roomstate_node::{Draft, JobError, LiveRoom, Priority, RoomHandle};
use roomstate_room::StateId;
use ruma::RoomVersionId;
use ruma::api::federation::membership::RawStrippedState;
use ruma::api::federation::membership::create_knock_event::v1 as send_knock;
use ruma::api::federation::membership::create_leave_event::v2 as send_leave;
use ruma::api::federation::membership::prepare_knock_event::v1 as make_knock;
use ruma::api::federation::membership::prepare_leave_event::v1 as make_leave;
use serde_json::value::{RawValue, to_raw_value};

use super::wire::{self, Incoming, Outgoing};
use super::{Change, MEMBER, Matrix, raw};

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
    Incoming(request, asker): Incoming<make_leave::Request>,
) -> Result<Outgoing<make_leave::Response>, MatrixError> {
    let room = matrix.room(&request.room_id.as_str().into())?;
    let (version, event) =
        make(&room, asker, Change::Leave.draft(request.user_id.as_str())).await?;
    Ok(Outgoing(make_leave::Response::new(Some(version), event)))
}

pub(super) async fn make_knock(
    State(matrix): State<Matrix>,
    Incoming(request, asker): Incoming<make_knock::Request>,
) -> Result<Outgoing<make_knock::Response>, MatrixError> {
    let room = matrix.room(&request.room_id.as_str().into())?;
    require_version(&room, request.ver.iter().map(RoomVersionId::as_str))?;
    let (version, event) =
        make(&room, asker, Change::Knock.draft(request.user_id.as_str())).await?;
    Ok(Outgoing(make_knock::Response::new(version, event)))
}

async fn make(
    room: &RoomHandle,
    asker: Signed,
    draft: Draft,
) -> Result<(RoomVersionId, Box<RawValue>), MatrixError> {
    let sender = asker.sender();
    let make = move |room: &mut LiveRoom| template(room, &asker.origin, draft);
    let template = unhashed(&room.run_as(sender, Priority::Live, make).await?)?;
    let version = wire::id(room.version().as_str()).map_err(MatrixError::internal)?;
    Ok((version, to_raw_value(&template).map_err(MatrixError::internal)?))
}

pub(super) async fn send_leave(
    State(matrix): State<Matrix>,
    Incoming(request, sender): Incoming<send_leave::Request>,
) -> Result<Outgoing<send_leave::Response>, MatrixError> {
    let room = matrix.room(&request.room_id.as_str().into())?;
    take(&matrix, &room, &request.event_id, Change::Leave, &sender).await?;
    Ok(Outgoing(send_leave::Response::new()))
}

pub(super) async fn send_knock(
    State(matrix): State<Matrix>,
    Incoming(request, sender): Incoming<send_knock::Request>,
) -> Result<Outgoing<send_knock::Response>, MatrixError> {
    let room = matrix.room(&request.room_id.as_str().into())?;
    take(&matrix, &room, &request.event_id, Change::Knock, &sender).await?;
    let preview =
        |room: &mut LiveRoom| room.present().state().and_then(|it| preview(room, it, None));
    let preview = room.run_admitted(Priority::Live, preview).await?;
    Ok(Outgoing(send_knock::Response::new(as_room_state(&preview))))
}

async fn take(
    matrix: &Matrix,
    room: &RoomHandle,
    id: &ruma::EventId,
    change: Change,
    request: &Signed,
) -> Result<(), MatrixError> {
    let (event, relay) = (read_event(&request.body, room, id)?, Arc::new(matrix.clone()));
    take_membership((room, relay), request.sender(), (change, &event), |_, _| Ok(())).await?;
    matrix.replicas.save_copies_with_past(&event).await?;
    Ok(())
}

/// The event of a request whose path names its ID.
pub(super) fn read_event(
    json: &[u8],
    room: &RoomHandle,
    id: &ruma::EventId,
) -> Result<Pdu, MatrixError> {
    let event = Pdu::parse(json, room.version()).map_err(MatrixError::bad_json)?;
    match event.id() == wire::event_id(id)? {
        true => Ok(event),
        false => Err(MatrixError::invalid_param("the event has another ID than the path says")),
    }
}

/// A preview as an invite or the answer to a knock has it.
pub(super) fn as_room_state(preview: &[Pdu]) -> Vec<RawStrippedState> {
    preview.iter().map(|event| RawStrippedState::Pdu(raw(event))).collect()
}

/// The unsigned event of one of `origin`'s users, or Matrix's error if it would not be taken.
fn template(room: &mut LiveRoom, origin: &ServerName, draft: Draft) -> Result<Pdu, JobError> {
    require_user_of(origin, &draft.sender)?;
    room.present().check_acl(origin)?;
    room.present().draft(draft)
}

/// The events that describe the room, and the membership of whoever invites to it.
pub(super) fn preview(
    room: &mut LiveRoom,
    state: StateId,
    inviter: Option<&str>,
) -> Result<Vec<Pdu>, JobError> {
    let keys = PREVIEW.map(|event_type| (event_type, "")).into_iter();
    let keys = keys.chain(inviter.map(|user| (MEMBER, user)));
    let ids: Vec<_> = keys.filter_map(|(kind, key)| room.get(state, kind, key)).collect();
    ids.iter().map(|id| room.held(id)).collect()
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
