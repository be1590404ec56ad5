//! What a member needs to follow a room's policy server. Frames have no signatures, so it cannot
//! tell by itself which events that server has signed.

use axum::Json;
use axum::extract::{Path, State};
use roomstate_certificate::At;
use roomstate_event::RoomId;
use roomstate_event::json::Raw;
use roomstate_federation::{MatrixError, Signed};
use roomstate_protocol::feed::wire::{JoinedUserRequest, MAX_JUDGED, UnapprovedRequest};
use roomstate_protocol::witness::MAX_QUESTION_HEADS;

use super::Feeds;
use super::requests::{require_at_most, require_readable, until_resolved};
use crate::policy::RoomPolicy;
use crate::{JobError, LiveRoom, Priority};

/// Names a joined user of a server, whose entry the member then has proven.
pub(super) async fn joined_user(
    State(feeds): State<Feeds>,
    Path(room_id): Path<RoomId>,
    request: Signed,
) -> Result<Json<Option<String>>, MatrixError> {
    let (JoinedUserRequest { heads, server }, room) = (request.json()?, feeds.room(&room_id)?);
    require_at_most(heads.len(), MAX_QUESTION_HEADS, "heads")?;
    until_resolved(&room, heads.clone()).await?;
    let (sender, at) = (request.sender(), At::heads(heads));
    let job = move |room: &mut LiveRoom| {
        require_readable(room, &sender, &at)?;
        let state = room.state_at(&at)?;
        let join = room.joins_of(state, &server).first().and_then(|id| room.position(id));
        Ok(join.and_then(|it| room.key_at(it)).map(|(_, user)| user.into()))
    };
    Ok(Json(room.run_as(request.sender(), Priority::Live, job).await?))
}

/// Lists the events about which the member must ask the policy server.
pub(super) async fn unapproved(
    State(feeds): State<Feeds>,
    Path(room_id): Path<RoomId>,
    request: Signed,
) -> Result<Json<Vec<Raw>>, MatrixError> {
    let (UnapprovedRequest { events, with_signed }, room) =
        (request.json()?, feeds.room(&room_id)?);
    require_at_most(events.len(), MAX_JUDGED, "events")?;
    until_resolved(&room, events.clone()).await?;
    let reader = request.origin.clone();
    let job = move |room: &mut LiveRoom| {
        room.present().require_some_access(&reader)?;
        let (policy, mut found) = (RoomPolicy::of_present(room)?, Vec::new());
        for id in &events {
            if !room.present().may_read(&reader, id)? {
                return Err(JobError::forbidden("your server may not read that event"));
            }
            let event = room.held(id)?;
            if let Some(policy) = &policy
                && (policy.allows(room, &event)? != Some(true)
                    || with_signed && policy.has_signed(&event))
            {
                found.push(Raw::from(&event.redacted()));
            }
        }
        Ok(found)
    };
    Ok(Json(room.run_as(request.sender(), Priority::Live, job).await?))
}
