//! Joining, leaving, inviting, kicking and banning.

use std::sync::Arc;

use axum::http::StatusCode;
use roomstate_event::{RoomId, ServerName};
use roomstate_federation::MatrixError;
use roomstate_node::{Condition, Draft, errors};
use roomstate_users::Membership;
use ruma::api::client::membership::invite_user::v3::InvitationRecipient;
use ruma::api::client::membership::{
    ban_user, invite_user, join_room_by_id, join_room_by_id_or_alias, kick_user, leave_room,
    unban_user,
};
use ruma::{OwnedRoomId, OwnedUserId};
use serde_json::json;

use super::aliases::resolve;
use super::sending::send_state;
use crate::accounts::Session;
use crate::api::Api;
use crate::drafts::{member_draft, own_join};
use crate::wire::{Answer, Call, done, reply_json};
use crate::{inviting, lost_names, places};

/// A larger content may not fit into an event on another server's template, which would look like that server's fault.
const MAX_CONTENT_BYTES: usize = 60_000;

/// A join can cost this server a room's whole history, so it counts as this many sends.
const SENDS_FOR_A_REMOTE_JOIN: usize = 20;

pub(super) async fn join(
    call: Call,
    session: Session,
    request: join_room_by_id_or_alias::v3::Request,
) -> Answer {
    let mut via = Vec::from_iter(request.via.iter().map(|it| ServerName::from(it.as_str())));
    let room_id = match OwnedRoomId::try_from(request.room_id_or_alias) {
        Ok(room_id) => room_id.as_str().into(),
        Err(alias) => {
            let address = resolve(&call, &alias).await?;
            via = [vec![alias.server_name().as_str().into()], via, address.servers].concat();
            address.room_id
        }
    };
    join_through(&call.api, &session.user, room_id, via, request.reason).await
}

pub(super) async fn join_by_id(
    call: Call,
    session: Session,
    request: join_room_by_id::v3::Request,
) -> Answer {
    join_through(
        &call.api,
        &session.user,
        request.room_id.as_str().into(),
        Vec::new(),
        request.reason,
    )
    .await
}

async fn join_through(
    api: &Arc<Api>,
    user: &str,
    room_id: RoomId,
    via: Vec<ServerName>,
    reason: Option<String>,
) -> Answer {
    let (is_held, draft) = (api.users.holds(&room_id), own_join(api, user, reason));
    require_fits(&draft)?;
    if is_held {
        lost_names::require_own_way_in(api, user, &room_id).await?;
    }
    api.limits.sends.take(user, if is_held { 1 } else { SENDS_FOR_A_REMOTE_JOIN })?;
    let place =
        if is_held { None } else { Some(places::reserve(api, user, Some(&room_id)).await?) };
    let (shared, room) = (api.clone(), room_id.clone());
    // The join goes on if the client hangs up, and so keeps its place, and is followed by a new display name.
    let basis = errors::detached(async move {
        let joined = (shared.host.join(room.clone(), draft.clone(), via).await, place).0;
        // One that has failed may have been made.
        crate::names::follow_join(&shared, &room, &draft).await?;
        joined
    })
    .await?;
    api.users.settle(&room_id).await?;
    reply_json(json!({"room_id": room_id, "org.roomstate.join": basis}))
}

fn require_fits(draft: &Draft) -> Result<(), MatrixError> {
    let refusal =
        || MatrixError::new(StatusCode::PAYLOAD_TOO_LARGE, "M_TOO_LARGE", "the reason is too long");
    (draft.content.len() <= MAX_CONTENT_BYTES).then_some(()).ok_or_else(refusal)
}

pub(super) async fn leave(
    Call { api, .. }: Call,
    Session { user, .. }: Session,
    request: leave_room::v3::Request,
) -> Answer {
    let room_id = RoomId::from(request.room_id.as_str());
    let has_reason = request.reason.is_some();
    let draft = member_draft(&api, [&user, &user], json!({"membership": "leave"}), request.reason);
    let draft = Draft { condition: Condition::Leave, ..draft };
    let try_leave = async |is_decline| {
        api.limits.sends.take(&user, 1)?;
        lost_names::require_own_name(&api, &user).await?;
        match api.host.leave(room_id.clone(), draft.clone(), is_decline).await {
            Err(error)
                if error.retry_after().is_some() && error.status != StatusCode::BAD_GATEWAY
                    || error.status == StatusCode::INTERNAL_SERVER_ERROR
                    // The user can leave without that reason.
                    || has_reason && error.has("org.roomstate.policy_server") =>
            {
                Err(error)
            }
            left => Ok::<_, MatrixError>(left),
        }
    };
    if api.host.awaits_history(room_id.clone(), user.clone()).await? {
        drop(try_leave(false).await?);
        // The history may have come meanwhile.
        if api.membership(&user, &room_id).await? == Membership::Leave {
            return done();
        }
    }
    let known = api.users.room_of(&user, &room_id).await?;
    let invite = known.ok_or_else(roomstate_users::not_in_room)?.invite();
    if invite.is_some() {
        require_fits(&draft)?;
    }
    let left = try_leave(invite.is_some()).await?;
    let now = api.users.room_of(&user, &room_id).await?.map(|it| (it.invite(), it.membership()));
    match now {
        // An inviter that is out of reach, or that refuses, cannot keep the user invited.
        Some((Some(shown), _)) if invite.is_some() => {
            api.users.note_declined(&user, &room_id, shown).await?
        }
        // This server may have no part in the room any more, and so nothing to acknowledge.
        None | Some((_, Membership::Leave | Membership::Ban)) => {
            // The room may still have the invite when this server comes to hold it.
            if let Some(invite) = invite.filter(|_| left.is_err()) {
                api.users.note_declined(&user, &room_id, invite).await?;
            }
        }
        _ => left?,
    }
    done()
}

pub(super) async fn invite(
    call: Call,
    session: Session,
    request: invite_user::v3::Request,
) -> Answer {
    let InvitationRecipient::UserId(recipient) = request.recipient else {
        return Err(MatrixError::invalid_param("this server invites only by user ID"));
    };
    let change =
        Change { room_id: request.room_id, target: recipient.user_id, reason: recipient.reason };
    change.make(&call.api, &session.user, "invite", Condition::RulesAlone).await
}

pub(super) async fn kick(call: Call, session: Session, request: kick_user::v3::Request) -> Answer {
    let change =
        Change { room_id: request.room_id, target: request.user_id, reason: request.reason };
    let (room_id, target) = (change.room_id.as_str().into(), change.target.as_str());
    let was_owed = inviting::take_back(&call.api, &room_id, [&session.user, target]).await?;
    match change.make(&call.api, &session.user, "leave", Condition::Kick).await {
        // The room has no membership to end.
        Err(refusal) if was_owed && refusal.message.ends_with("is not in the room") => done(),
        answer => answer,
    }
}

pub(super) async fn ban(call: Call, session: Session, request: ban_user::v3::Request) -> Answer {
    let change =
        Change { room_id: request.room_id, target: request.user_id, reason: request.reason };
    change.make(&call.api, &session.user, "ban", Condition::RulesAlone).await
}

pub(super) async fn unban(
    call: Call,
    session: Session,
    request: unban_user::v3::Request,
) -> Answer {
    let change =
        Change { room_id: request.room_id, target: request.user_id, reason: request.reason };
    change.make(&call.api, &session.user, "leave", Condition::Unban).await
}

/// A change to another user's membership.
struct Change {
    room_id: OwnedRoomId,
    target: OwnedUserId,
    reason: Option<String>,
}

impl Change {
    async fn make(self, api: &Api, user: &str, membership: &str, condition: Condition) -> Answer {
        let (room_id, target) = (RoomId::from(self.room_id.as_str()), self.target.as_str());
        api.require_joined(user, &room_id).await?;
        let draft =
            member_draft(api, [user, target], json!({"membership": membership}), self.reason);
        send_state(api, room_id, Draft { condition, ..draft }).await?;
        done()
    }
}
