//! Matrix's server-server API, so that servers which know nothing of roomstate can take part.

mod access;
mod acl;
mod archive;
mod handshake;
mod history;
mod join;
mod outbox;
mod reply;
mod state;
mod transactions;

use std::sync::Arc;

use axum::routing::{get, post, put};
use axum::{Json, Router};
use parking_lot::Mutex;
use roomstate_event::{EventId, Pdu};
use roomstate_federation::escape;
use serde_json::value::RawValue;
use serde_json::{Value, json};
use tokio::sync::Semaphore;

pub(crate) use self::archive::Archive;
pub(crate) use self::handshake::{Change, Handshake, Proposal, Receipt, all_failed};
pub(crate) use self::outbox::{joined_through, start};
use crate::AppState;

const V1: &str = "/_matrix/federation/v1";
const V2: &str = "/_matrix/federation/v2";
const MEMBER: &str = "m.room.member";
/// The field in which a join of a restricted room names the member who vouches for it.
pub(crate) const AUTHORISER: &str = "join_authorised_via_users_server";
/// Responses that list a whole state or auth chain, which can be hundreds of megabytes.
const MAX_LARGE_REPLIES: usize = 4;

/// What all rooms share.
pub(crate) struct Matrix {
    large_replies: Arc<Semaphore>,
    followers: Mutex<outbox::Followers>,
    /// Where the last event that was asked for by its ID alone was found.
    last_room_asked: Mutex<String>,
}

impl Default for Matrix {
    fn default() -> Self {
        let large_replies = Arc::new(Semaphore::new(MAX_LARGE_REPLIES));
        Self { large_replies, followers: Mutex::default(), last_room_asked: Mutex::default() }
    }
}

/// What one room remembers between requests. All of it can be worked out again.
#[derive(Default)]
pub(crate) struct Cache {
    admitted: access::Admitted,
    secrecy: access::Secrecy,
    partial_state: Option<Arc<state::PartialState>>,
}

pub(crate) fn routes() -> Router<AppState> {
    let v1 = Router::new()
        .route("/version", get(version))
        .route("/make_join/{room_id}/{user_id}", get(join::make_join))
        .route("/send/{transaction_id}", put(transactions::receive))
        .route("/event/{event_id}", get(history::event))
        .route("/backfill/{room_id}", get(history::backfill))
        .route("/get_missing_events/{room_id}", post(history::missing_events))
        .route("/event_auth/{room_id}/{event_id}", get(state::event_auth))
        .route("/state_ids/{room_id}", get(state::state_ids))
        .route("/state/{room_id}", get(state::state));
    Router::new()
        .nest(V1, v1)
        .route("/_matrix/federation/v2/send_join/{room_id}/{event_id}", put(join::send_join))
}

async fn version() -> Json<Value> {
    Json(json!({"server": {"name": "roomstate", "version": env!("CARGO_PKG_VERSION")}}))
}

/// An event ID as a part of a path or a query.
fn escaped(id: &EventId) -> String {
    escape(&id.to_string()).to_string()
}

/// An event as a part of a request or a response.
fn raw(event: &Pdu) -> Box<RawValue> {
    RawValue::from_string(event.to_json()).unwrap_or_default()
}

/// The values of one parameter of a query, in which Matrix writes a list by repeating the name.
fn repeated<'a>(query: &'a [(String, String)], name: &'a str) -> impl Iterator<Item = &'a str> {
    query.iter().filter(move |(key, _)| key == name).map(|(_, value)| value.as_str())
}
