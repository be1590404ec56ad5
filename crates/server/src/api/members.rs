//! Memberships of this server's users, in rooms that it holds and in those that it does not.

use std::sync::Arc;

use axum::Json;
use axum::body::Body;
use axum::extract::{Path, State};
use roomstate_event::{RoomId, ServerName, json};
use roomstate_federation::MatrixError;
use roomstate_matrix::{Change, Invite, MEMBER};
use roomstate_node::rooms::{servers_that_removed_us, until_current};
use roomstate_node::{AuthorError, Condition, Draft, Priority};
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};
use utoipa::ToSchema;

use super::account_tags::tagged;
use super::rooms::{Sent, send_draft};
use super::{Error, json_body};
use crate::Server;

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct ChangeMembership {
    /// Whose membership changes.
    user_id: String,
    /// "join", "leave", "invite", "ban" or "knock".
    membership: String,
    /// The user of this server who changes it, by default `user_id`.
    sender: Option<String>,
    reason: Option<String>,
    displayname: Option<String>,
    /// Servers in the room, of which one is to take the user's own knock, leave or join.
    #[serde(default)]
    #[schema(value_type = Vec<String>)]
    via: Vec<ServerName>,
    /// As for sending an event. It has no effect on a change with `via`, or on one that declines an invite to a room that this server is not in.
    #[serde(alias = "transaction_id")]
    #[schema(min_length = 1, max_length = 255)]
    txn_id: Option<String>,
    /// As for sending an event.
    #[schema(default = true)]
    renew_bans: Option<bool>,
}

#[derive(Serialize, ToSchema)]
pub(super) struct InviteList {
    invites: Vec<Invite>,
}

/// Join, leave, knock, invite, kick or ban
///
/// In a room that this server holds, it is short for sending an `m.room.member` event. With `via`,
/// another server takes the event. That is how to knock on a room that is not held, to come back to
/// one that this server has left, and to join a restricted room where no user of ours may invite.
/// To decline an invite, leave: `via` is then the inviting server by default.
#[utoipa::path(
    post,
    path = "/_roomstate/v1/rooms/{room_id}/membership",
    operation_id = "change_membership",
    params(("room_id" = String, Path)),
    request_body = ChangeMembership,
    responses(
        (status = 200, description = "The event is saved", body = Sent),
        (status = 403, description = "The rules forbid it", body = Error),
        (status = 502, description = "The invited user's server, or all in `via`, cannot be reached", body = Error)
    )
)]
pub(super) async fn change(
    State(server): State<Arc<Server>>,
    Path(room_id): Path<RoomId>,
    body: Body,
) -> Result<Json<Sent>, MatrixError> {
    let ChangeMembership {
        user_id,
        membership,
        sender,
        reason,
        displayname,
        via,
        txn_id,
        renew_bans,
    } = json_body(body).await?;
    let sender = sender.unwrap_or_else(|| user_id.clone());
    let fields =
        [("membership", Some(membership)), ("reason", reason), ("displayname", displayname)];
    let content: Map<_, _> =
        fields.into_iter().filter_map(|(name, it)| Some((name.into(), it?.into()))).collect();
    let content = Value::Object(content).to_string();
    let draft = Draft {
        sender,
        event_type: MEMBER.into(),
        state_key: Some(user_id),
        content,
        condition: Condition::RulesAlone,
    };
    change_to(&server, &room_id, draft, via, txn_id.as_deref(), renew_bans).await
}

/// Sends a membership, here or `via` another server.
pub(super) async fn change_to(
    server: &Arc<Server>,
    room_id: &RoomId,
    draft: Draft,
    mut via: Vec<ServerName>,
    txn_id: Option<&str>,
    renew_bans: Option<bool>,
) -> Result<Json<Sent>, MatrixError> {
    let (user_id, membership) =
        (&draft.sender, json::get(&draft.content, "membership").and_then(json::string));
    let is_own = draft.state_key.as_ref() == Some(user_id);
    let own_change = membership.and_then(|it| Change::named(&it)).filter(|_| is_own);
    let mut may_have_joined = false;
    let is_leave = own_change == Some(Change::Leave);
    if via.is_empty() && is_leave {
        via.extend(
            server.joins.awaiting_history(room_id, user_id).await?.into_iter().flat_map(|it| it.1),
        );
    }
    if via.is_empty() && is_leave {
        via = roomstate_matrix::takers_of_leave(&server.matrix, room_id, user_id).await?;
        if via.is_empty() {
            via = server.joins.takers_of_unverified(room_id, user_id).await?;
            may_have_joined = !via.is_empty();
        }
        if !via.is_empty() && is_retry(server, room_id, &draft, txn_id).await? {
            via.clear();
        }
    }
    let removers = if is_leave { removers_of(server, room_id).await? } else { Vec::new() };
    if via.is_empty() && !removers.is_empty() && !is_retry(server, room_id, &draft, txn_id).await? {
        via.clone_from(&removers);
    }
    if via.is_empty() {
        let user = user_id.clone();
        let sent = send_draft(server, room_id, draft, txn_id, renew_bans).await?;
        // The users' index is not started for this, on a server that has no other use for it.
        if own_change == Some(Change::Join)
            && roomstate_matrix::drop_refused_leave(&server.matrix, (room_id, &user)).await?
        {
            note_return(server, room_id, &user).await?;
        }
        return Ok(sent);
    }
    let change = own_change.ok_or_else(|| {
        MatrixError::invalid_param(
            "only a user's own join, knock or leave can go `via` another server",
        )
    })?;
    let changed = roomstate_matrix::change_through(
        &server.matrix,
        &via,
        room_id,
        user_id,
        change,
        &tagged(server, Some(room_id), draft.clone(), None).content,
        None,
    )
    .await;
    // The leave is made, refused or owed, unless this server wants the request again.
    if is_leave
        && changed.as_ref().err().is_none_or(|it| it.status == 502 || it.retry_after().is_none())
    {
        let plain = Arc::new(server.matrix.clone());
        let had_join = server.joins.awaiting_history(room_id, user_id).await?.is_some();
        server.joins.note_left_before_history(plain, room_id, user_id).await?;
        // Otherwise a replica would hand the join back after a lost disk.
        if had_join && changed.is_err() {
            server.replicas().save_records(None).await?;
        }
    }
    if changed.as_ref().is_err_and(|it| it.status == 403)
        && via.iter().any(|it| removers.contains(it))
    {
        roomstate_matrix::owe_refused_leave(&server.matrix, (room_id, user_id), removers).await?;
        server.users()?.note_unseen_removal(user_id, room_id, true).await?;
    }
    let (event, room_state) =
        changed.map_err(|error| match may_have_joined && error.status.is_server_error() {
            true => roomstate_node::errors::unavailable(error.message),
            false => error,
        })?;
    // Without the room, the event would stay parked on the replicas for ever.
    let copied = match server.rooms.get(room_id) {
        Some(_) => server.replicas().save_copies(&[event.to_json().into()]).await,
        None => server.replicas().save_records(None).await,
    };
    let copies = copied.map_err(|cause| AuthorError::EventLeft { cause, event_id: event.id() })?;
    let label = super::rooms::label_of(server, room_id, &event).await?;
    let mut sent = Sent::of(&event, copies, room_state)?;
    sent.0.label = label;
    Ok(sent)
}

/// Takes back a leave that was refused, once its user has joined again. That join may be the old event.
pub(super) async fn note_return(
    server: &Server,
    room_id: &RoomId,
    user: &str,
) -> Result<(), MatrixError> {
    let users = server.users()?;
    if users.has_unseen_removal(user, room_id).await? {
        roomstate_matrix::drop_refused_leave(&server.matrix, (room_id, user)).await?;
        users.note_unseen_removal(user, room_id, false).await?;
    }
    Ok(())
}

/// See [`servers_that_removed_us`].
pub(super) async fn removers_of(
    server: &Server,
    room_id: &RoomId,
) -> Result<Vec<ServerName>, MatrixError> {
    let room = server.rooms.get(room_id).filter(|_| server.members.in_charge(room_id).is_none());
    let Some(room) = room.filter(|it| it.is_whole()) else { return Ok(Vec::new()) };
    until_current(&room).await;
    Ok(room.run(Priority::Join, servers_that_removed_us).await?)
}

/// Whether a request's transaction has made an event here, also in a membership that has ended.
async fn is_retry(
    server: &Server,
    room_id: &RoomId,
    draft: &Draft,
    txn_id: Option<&str>,
) -> Result<bool, MatrixError> {
    if let Some(member) = server.members.get(room_id)
        && let Some(planner) = server.author().planner_for(room_id, draft, txn_id).await?
        && member.has_used(Some(planner.transaction())).await?
    {
        return Ok(true);
    }
    Ok(server.author().is_retry(room_id, draft, txn_id).await?)
}

/// The invites from other servers that this server's users have not answered
///
/// To accept one, join through the sender's server. To decline it, leave.
#[utoipa::path(
    get,
    path = "/_roomstate/v1/invites",
    operation_id = "list_invites",
    responses((status = 200, description = "The open invites", body = InviteList))
)]
pub(super) async fn invites(
    State(server): State<Arc<Server>>,
) -> Result<Json<InviteList>, MatrixError> {
    super::require_records(&server)?;
    Ok(Json(InviteList { invites: server.matrix.invites().await }))
}
