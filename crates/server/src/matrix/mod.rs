//! Matrix's server-server API, so that servers which know nothing of roomstate can take part.

mod archive;
mod event_finder;
mod followers;
mod gaps;
mod handshake;
mod history;
mod invites;
mod join;
mod membership;
mod outbox;
mod plain_join;
mod reply;
mod state;
mod transactions;

use std::sync::Arc;

use axum::routing::{get, post, put};
use axum::{Json, Router};
use roomstate_event::{EventId, Pdu};
use roomstate_federation::{MatrixError, escape};
use serde_json::value::RawValue;
use serde_json::{Value, json};
use tokio::sync::Semaphore;

pub(crate) use self::archive::Archive;
pub(crate) use self::followers::followers_digest;
pub(crate) use self::gaps::fetch_missing;
use self::handshake::all_failed;
pub(crate) use self::invites::{Invite, Stripped};
pub(crate) use crate::join::resident::Change;
use crate::rooms::{membership_in, membership_of};
use crate::{AppState, Records, RoomHandle, Server};

const V1: &str = "/_matrix/federation/v1";
const V2: &str = "/_matrix/federation/v2";
pub(crate) const MEMBER: &str = "m.room.member";
/// Responses that list a whole state or auth chain, which can be hundreds of megabytes.
const MAX_LARGE_REPLIES: usize = 4;

/// What all rooms share.
pub(crate) struct Matrix {
    large_replies: Arc<Semaphore>,
    outbox: outbox::Outbox,
    pub invites: invites::Invites,
    event_finder: event_finder::EventFinder,
}

impl Matrix {
    pub fn load(records: &Records) -> Result<Self, MatrixError> {
        Ok(Self {
            large_replies: Arc::new(Semaphore::new(MAX_LARGE_REPLIES)),
            outbox: outbox::Outbox::default(),
            invites: invites::Invites::load(records)?,
            event_finder: Default::default(),
        })
    }

    /// Forgets a deleted room.
    pub fn forget(&self, room_id: &str) {
        self.outbox.forget(room_id);
    }

    /// Whether a server is in the room, and is taken to speak only Matrix.
    pub fn is_follower(&self, room: &RoomHandle, name: &str) -> bool {
        self.outbox.sends_to(room, name)
    }
}

pub(crate) fn routes() -> Router<AppState> {
    let v1 = Router::new()
        .route("/version", get(version))
        .route("/make_join/{room_id}/{user_id}", get(join::make_join))
        .route("/make_knock/{room_id}/{user_id}", get(membership::make_knock))
        .route("/make_leave/{room_id}/{user_id}", get(membership::make_leave))
        .route("/send_knock/{room_id}/{event_id}", put(membership::send_knock))
        .route("/send/{transaction_id}", put(transactions::receive))
        .route("/event/{event_id}", get(history::event))
        .route("/backfill/{room_id}", get(history::backfill))
        .route("/get_missing_events/{room_id}", post(history::missing_events))
        .route("/event_auth/{room_id}/{event_id}", get(state::event_auth))
        .route("/state_ids/{room_id}", get(state::state_ids))
        .route("/state/{room_id}", get(state::state));
    let v2 = Router::new()
        .route("/send_join/{room_id}/{event_id}", put(join::send_join))
        .route("/send_leave/{room_id}/{event_id}", put(membership::send_leave))
        .route("/invite/{room_id}/{event_id}", put(invites::receive));
    let ours =
        Router::new().route("/_roomstate/v1/rooms/{room_id}/followers", post(followers::swap));
    ours.nest(V1, v1).nest(V2, v2)
}

pub(crate) fn start(server: &Arc<Server>) {
    let watcher = server.clone();
    server.rooms.for_each_room(move |room| followers::keep_watching(watcher.clone(), room));
    server.spawn(followers::resume(server.clone()));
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
