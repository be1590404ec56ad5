//! A room's history, its state and its members.

use axum::body::Body;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use futures::{StreamExt, TryStreamExt, stream};
use roomstate_event::{RoomId, json};
use roomstate_federation::MatrixError;
use roomstate_node::JobError;
use roomstate_node::rooms::membership_of;
use roomstate_users::{Direction, Entries, Reader, ShownEvent};
use ruma::api::client::config::get_room_account_data;
use ruma::api::client::membership::{get_member_events, joined_members, joined_rooms};
use ruma::api::client::message::get_message_events;
use ruma::api::client::room::get_room_event;
use ruma::api::client::state::get_state_event_for_key::v3::StateEventFormat;
use ruma::api::client::state::{get_state_event_for_key, get_state_events};
use serde::Serialize;
use serde_json::json;

use super::filters;
use super::sync::{MAX_LIMIT, STATUS};
use crate::accounts::Session;
use crate::events::ClientEvent;
use crate::wire::{Answer, Call, reply_json};

#[derive(Serialize)]
struct Messages<'a> {
    start: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    end: Option<String>,
    chunk: Vec<ClientEvent<'a>>,
    state: Vec<ClientEvent<'a>>,
}

pub(super) async fn joined_rooms(
    call: Call,
    session: Session,
    _: joined_rooms::v3::Request,
) -> Answer {
    reply_json(json!({"joined_rooms": call.api.users.all_joined_rooms(&session.user).await?}))
}

/// The only account data is the status, which `/sync` gives too.
pub(super) async fn status(
    call: Call,
    session: Session,
    request: get_room_account_data::v3::Request,
) -> Answer {
    filters::require_own(&session, &request.user_id)?;
    let room = call.api.users.room_of(&session.user, &request.room_id.as_str().into()).await?;
    let status = room
        .as_ref()
        .and_then(|it| it.status())
        .filter(|_| request.event_type.to_string() == STATUS);
    reply_json(status.ok_or_else(|| MatrixError::not_found("there is no such account data"))?)
}

pub(super) async fn messages(
    call: Call,
    session: Session,
    request: get_message_events::v3::Request,
) -> Answer {
    call.api.users.fetch_lacking_content(&session.user, &request.room_id.as_str().into()).await;
    let reader = reader(&call, &session, &request.room_id).await?;
    let parse = |token: &Option<String>| {
        token.as_deref().filter(|it| !it.is_empty()).map(str::parse).transpose()
    };
    let direction = match request.dir {
        ruma::api::Direction::Backward => Direction::Backward,
        ruma::api::Direction::Forward => Direction::Forward,
    };
    let limit = u64::from(request.limit).clamp(1, MAX_LIMIT as u64) as usize;
    let (tokens, filter) =
        ([parse(&request.from)?, parse(&request.to)?], filters::of_events(&request.filter)?);
    let share = reader.is_fetched().then_some(&call.api.limits.fetched_pages);
    // A client that hangs up has paid for the events that it asked for.
    share.map_or(Ok(()), |it| it.take(&session.user, limit))?;
    // One user's pages must not fill the room's queue.
    let turn = call.api.users.page_turn_of(&session.user, request.room_id.as_str().into()).await?;
    let reading = roomstate_node::errors::detached(async move {
        let page = reader.page(tokens, direction, limit, filter).await?;
        drop(turn);
        Ok((page, reader))
    });
    let (page, reader) = reading.await?;
    share.inspect(|it| it.charge(&session.user, page.searched.saturating_sub(limit)));
    let senders = match request.filter.lazy_load_options.is_disabled() {
        true => Vec::new(),
        false => reader.senders_of(&page.events).await?,
    };
    reply_json(Messages {
        start: request.from.unwrap_or_else(|| page.start.to_string()),
        end: page.next.map(|it| it.to_string()),
        chunk: page.events.iter().map(|it| show(&call, &session, it)).collect(),
        state: senders.iter().map(ClientEvent::new).collect(),
    })
}

pub(super) async fn event(
    call: Call,
    session: Session,
    request: get_room_event::v3::Request,
) -> Answer {
    let reader = reader(&call, &session, &request.room_id).await?;
    let id = request
        .event_id
        .as_str()
        .parse()
        .map_err(|_| MatrixError::not_found("that is not the ID of any event"))?;
    reply_json(show(&call, &session, &reader.event(id).await?))
}

pub(super) async fn entry(
    call: Call,
    session: Session,
    request: get_state_event_for_key::v3::Request,
) -> Answer {
    let reader = reader(&call, &session, &request.room_id).await?;
    let entry = reader.entry(&call.path[1], &request.state_key).await?;
    let unknown = JobError::not_found("the state has no such entry");
    let entry =
        entry.ok_or_else(|| reader.refusal_by_entry(&call.path[1], &request.state_key, unknown))?;
    match request.format {
        StateEventFormat::Event => reply_json(ClientEvent::new(&entry)),
        _ => reply_json(ClientEvent::new(&entry).content),
    }
}

pub(super) async fn state(
    call: Call,
    session: Session,
    request: get_state_events::v3::Request,
) -> Answer {
    let reader = reader(&call, &session, &request.room_id).await?;
    list((&call, &session, &reader), reader.state(), ["[", "]"], as_json).await
}

pub(super) async fn members(
    call: Call,
    session: Session,
    request: get_member_events::v3::Request,
) -> Answer {
    let mut reader = reader(&call, &session, &request.room_id).await?;
    if let Some(token) = request.at.as_ref().and_then(|it| it.parse().ok()) {
        reader = reader.at(token).await?;
    }
    let write = move |event: &ShownEvent| {
        let membership = membership_of(&event.pdu)?;
        let is_wanted = request.membership.as_ref().map(|it| it.as_str() == membership);
        let is_not_unwanted = request.not_membership.as_ref().map(|it| it.as_str() != membership);
        // The spec asks for either, if both are given.
        is_wanted.max(is_not_unwanted).unwrap_or(true).then(|| as_json(event))?
    };
    list((&call, &session, &reader), reader.members(), [r#"{"chunk":["#, "]}"], write).await
}

pub(super) async fn joined_members(
    call: Call,
    session: Session,
    request: joined_members::v3::Request,
) -> Answer {
    call.api.require_joined(&session.user, &request.room_id.as_str().into()).await?;
    let write = |ShownEvent { pdu, .. }: &ShownEvent| {
        let user = pdu.state_key().filter(|_| membership_of(pdu).as_deref() == Some("join"))?;
        let text = |field| json::get(pdu.content(), field).and_then(json::string);
        let member = json!({"display_name": text("displayname"), "avatar_url": text("avatar_url")});
        Some(format!("{}:{member}", json::quoted(user)))
    };
    let reader = reader(&call, &session, &request.room_id).await?;
    list((&call, &session, &reader), reader.members(), [r#"{"joined":{"#, "}}"], write).await
}

/// Sends a state's entries as they are read, since there may be a million. A failure after the first
/// slice breaks the connection, so that no part passes for the whole.
async fn list(
    (call, session, reader): (&Call, &Session, &Reader),
    entries: impl Future<Output = Result<Entries, JobError>>,
    [opening, closing]: [&'static str; 2],
    write: impl Fn(&ShownEvent) -> Option<String> + Send + 'static,
) -> Answer {
    let turn = call.api.users.turn_of(&session.user).await?;
    let (payer, api) = (reader.is_fetched().then(|| session.user.clone()), call.api.clone());
    payer.iter().try_for_each(|it| api.limits.fetched_lists.check(it))?;
    let entries = entries.await?.inspect_ok(move |slice| {
        payer.iter().for_each(|it| api.limits.fetched_lists.charge(it, slice.len()));
    });
    let (mut entries, mut separator) = (entries.fuse(), "");
    let first = entries.try_next().await?;
    let elements = stream::iter(first.map(Ok)).chain(entries).map_ok(move |slice| {
        let (_turn, mut text) = (&turn, String::new());
        for element in slice.iter().filter_map(&write) {
            text.extend([std::mem::replace(&mut separator, ","), &element]);
        }
        text
    });
    let [opening, closing] = [opening, closing].map(|it| stream::iter([Ok(it.to_owned())]));
    let body = opening.chain(elements).chain(closing).map_err(|it| MatrixError::from(it).message);
    Ok(([(CONTENT_TYPE, "application/json")], Body::from_stream(body)).into_response())
}

fn as_json(event: &ShownEvent) -> Option<String> {
    serde_json::to_string(&ClientEvent::new(event)).ok()
}

fn show<'a>(call: &Call, session: &Session, event: &'a ShownEvent) -> ClientEvent<'a> {
    ClientEvent::new(event).with_transaction_id(call.api.transactions.id_of(&event.pdu, session))
}

async fn reader(
    call: &Call,
    session: &Session,
    room_id: &ruma::RoomId,
) -> Result<Reader, MatrixError> {
    crate::lost_names::reader(&call.api, &session.user, &RoomId::from(room_id.as_str())).await
}
