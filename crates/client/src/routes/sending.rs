//! Messages, state and redactions.

use axum::http::StatusCode;
use roomstate_event::{EventId, RoomId, json};
use roomstate_federation::MatrixError;
use roomstate_node::{Condition, Draft};
use ruma::api::client::message::send_message_event;
use ruma::api::client::redact::redact_event;
use ruma::api::client::state::send_state_event;
use serde_json::json;

use super::aliases::check_canonical;
use crate::accounts::Session;
use crate::api::Api;
use crate::events::{MAX_CONTENT_DEPTH, MEMBER, REDACTION, is_too_deep};
use crate::lost_names::{reader, require_own_stay};
use crate::wire::{Answer, Call, reply_json};

/// No event is larger. Those that are too large only with their other fields are refused when they are made.
const MAX_CONTENT_BYTES: usize = 65_536;

pub(super) async fn send(
    call: Call,
    session: Session,
    request: send_message_event::v3::Request,
) -> Answer {
    // Ruma would give some types another name.
    let (room_id, event_type) = (RoomId::from(request.room_id.as_str()), &call.path[1]);
    let draft = checked_draft(&session.user, event_type, None, &call.body)?;
    send_once(&call.api, &session, (room_id, draft), "send", request.txn_id.as_str()).await
}

pub(super) async fn redact(
    call: Call,
    session: Session,
    request: redact_event::v3::Request,
) -> Answer {
    let mut content = json!({"redacts": request.event_id});
    request.reason.into_iter().for_each(|reason| content["reason"] = reason.into());
    let draft = checked_draft(&session.user, REDACTION, None, content.to_string().as_bytes())?;
    let (room_id, target) = (RoomId::from(request.room_id.as_str()), request.event_id.as_str());
    send_once(&call.api, &session, (room_id, draft), target, request.txn_id.as_str()).await
}

pub(super) async fn set_state(
    call: Call,
    session: Session,
    request: send_state_event::v3::Request,
) -> Answer {
    let (api, room_id, event_type) =
        (&call.api, RoomId::from(request.room_id.as_str()), &call.path[1]);
    let mut draft = checked_draft(&session.user, event_type, Some(request.state_key), &call.body)?;
    if event_type == MEMBER && draft.state_key.as_ref() == Some(&session.user) {
        // The retry of a leave finds its user gone.
        api.users.require_has_been_joined(&session.user, &room_id).await?;
        draft.condition = Condition::WhileJoined;
    } else {
        api.require_joined(&session.user, &room_id).await?;
    }
    if event_type == "m.room.canonical_alias" {
        let earlier = reader(api, &session.user, &room_id).await?.entry(event_type, "").await?;
        let earlier = earlier.as_ref().map_or("{}", |it| it.pdu.content());
        check_canonical(api, Some(&room_id), [earlier, &draft.content])?;
    }
    let is_own_entry = draft.condition == Condition::WhileJoined;
    let sending = send_state(api, room_id.clone(), draft);
    let event_id = match is_own_entry {
        true => crate::names::overrule(api, &session.user, &room_id, sending).await?,
        false => sending.await?,
    };
    reply_json(json!({"event_id": event_id}))
}

/// Sends a state event, and returns once all of this server's users can see what it has changed.
pub(super) async fn send_state(
    api: &Api,
    room_id: RoomId,
    draft: Draft,
) -> Result<EventId, MatrixError> {
    api.limits.sends.take(&draft.sender, 1)?;
    require_own_stay(api, &draft.sender, &room_id).await?;
    let event_id = api.host.send(room_id.clone(), draft, None).await?;
    api.users.settle(&room_id).await?;
    Ok(event_id)
}

async fn send_once(
    api: &Api,
    session: &Session,
    (room_id, mut draft): (RoomId, Draft),
    endpoint: &str,
    txn_id: &str,
) -> Answer {
    // The rules refuse a former member's new event, but a retry must still get the event that it has made.
    api.users.require_has_been_joined(&session.user, &room_id).await?;
    api.limits.sends.take(&session.user, 1)?;
    if draft.event_type == REDACTION {
        let target = json::get(&draft.content, "redacts")
            .and_then(json::string)
            .and_then(|it| it.parse().ok());
        let target = target.ok_or_else(|| MatrixError::not_found("there is no such event"))?;
        if reader(api, &session.user, &room_id).await?.sender_of(target).await? != session.user {
            draft.condition = Condition::PowerToRedact;
        }
    }
    require_own_stay(api, &session.user, &room_id).await?;
    let txn_id = api.transactions.begin(session, (&room_id, &draft), endpoint, txn_id)?;
    reply_json(json!({"event_id": api.host.send(room_id, draft, Some(txn_id)).await?}))
}

/// The draft for a content that a client has written, unless it is one that this server must not sign.
pub(super) fn checked_draft(
    sender: &str,
    event_type: &str,
    state_key: Option<String>,
    content: &[u8],
) -> Result<Draft, MatrixError> {
    let mut content = json::canonical(content).map_err(MatrixError::bad_json)?;
    if !content.starts_with('{') || is_too_deep(&content) {
        return Err(MatrixError::bad_json(format!(
            "a content is an object of at most {MAX_CONTENT_DEPTH} levels"
        )));
    }
    if content.len() > MAX_CONTENT_BYTES {
        return Err(MatrixError::new(
            StatusCode::PAYLOAD_TOO_LARGE,
            "M_TOO_LARGE",
            "the event is too large",
        ));
    }
    match (event_type, &state_key) {
        ("m.room.encryption", Some(_)) => {
            return Err(MatrixError::forbidden("this server has no encryption"));
        }
        (REDACTION, Some(_)) => {
            return Err(MatrixError::invalid_param("a redaction is no state event"));
        }
        // Our signature would vouch that this user may enter a restricted room.
        (MEMBER, _) => {
            content = json::without_members(&content, &["join_authorised_via_users_server"])
        }
        _ => {}
    }
    Ok(Draft {
        sender: sender.into(),
        event_type: event_type.into(),
        state_key,
        content,
        condition: Condition::RulesAlone,
    })
}
