//! `POST join` for a user of a server that has joined the room already, by another of its users.

use std::sync::Arc;

use roomstate_certificate::At;
use roomstate_certificate::steps::Draft as Certificate;
use roomstate_event::{Pdu, RoomId, ServerName};
use roomstate_federation::{MatrixError, now};
use roomstate_matrix::{Change, MEMBER};
use roomstate_node::author::AuthorError;
use roomstate_node::join::{ComputedJoin, JoinStatus};
use roomstate_node::rooms::membership_of;
use roomstate_node::witness::RoomWitnesses;
use roomstate_node::{LiveRoom, Priority};
use roomstate_protocol::join::ChosenBy;

use super::answer::padded_base64;
use super::rooms::send_event;
use crate::Server;

/// Lets the user in, unless that user is joined, and describes that join.
pub(super) async fn join(
    server: &Arc<Server>,
    room_id: &RoomId,
    user: &str,
    via: &[ServerName],
) -> Result<JoinStatus, MatrixError> {
    let event = match membership(server, room_id, user).await? {
        Some(event) if membership_of(&event).as_deref() == Some("join") => {
            if server.members.in_charge(room_id).is_none() {
                server.joins.require_standing(&server.room(room_id)?, &event, via).await?;
            }
            event
        }
        _ => send_event(server, room_id, Change::Join.draft(user), None, false).await?.0,
    };
    let at = At::Event(event.id());
    let Some(member) = server.members.in_charge(room_id) else {
        let room = server.room(room_id)?;
        let id = event.id();
        let computed = room.run(Priority::Join, move |room| ComputedJoin::of(room, id)).await?;
        // The join may be left from a request that was refused for want of a copy.
        let copies = match server.replicas().save_copies_with_past(&event).await {
            Ok(0) => server.joins.save_as_a_member_would(&event).await.map(|()| 0),
            copies => copies,
        };
        let copies =
            copies.map_err(|cause| AuthorError::EventLeft { cause, event_id: event.id() })?;
        let mut status =
            JoinStatus { copies, ..JoinStatus::of_further_user(&event, &computed.finding) };
        status.note_computed(&computed);
        return Ok(status);
    };
    let proven = member.state_at(&at).await?;
    let (certificate, _) =
        Certificate::from_bytes(&proven.certificate).map_err(MatrixError::internal)?;
    let signatures = certificate.plan.anchors.iter().flat_map(|anchor| &anchor.signatures);
    Ok(JoinStatus {
        basis: "witnesses".into(),
        assumes: match proven.chosen_by {
            ChosenBy::Operator => "fewer than the threshold of this server's witnesses lie".into(),
            ChosenBy::Room => RoomWitnesses::NOTARIES_ASSUME.into(),
        },
        chosen_by: Some(proven.chosen_by),
        witnesses: signatures.map(|signature| signature.server.as_str().into()).collect(),
        certificate_bytes: proven.certificate.len() as u64,
        certificate: Some(padded_base64(&proven.certificate)),
        ..JoinStatus::of_further_user(&event, &proven.finding)
    })
}

async fn membership(
    server: &Server,
    room_id: &RoomId,
    user: &str,
) -> Result<Option<Pdu>, MatrixError> {
    if let Some(member) = server.members.in_charge(room_id) {
        let asked_at = now().time;
        let entry = member.entry(MEMBER, user).await?;
        // The feed lags, and the user may have been removed since.
        let Some(join) = entry.filter(|it| membership_of(it).as_deref() == Some("join")) else {
            return Ok(None);
        };
        member.until_confirmed(&join, asked_at).await?;
        return Ok(member.entry(MEMBER, user).await?);
    }
    let user = user.to_owned();
    let read = move |room: &mut LiveRoom| {
        room.require_serving()?;
        let present = room.present().state()?;
        room.get(present, MEMBER, &user).map(|id| room.held(&id)).transpose()
    };
    Ok(server.room(room_id)?.run(Priority::Join, read).await?)
}
