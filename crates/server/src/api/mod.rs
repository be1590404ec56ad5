//! The local API: plain HTTP, for the operator and for the programs that serve this server's users.

mod account_tags;
mod answer;
mod assumed;
mod backup;
mod browse;
pub(crate) mod client_joins;
mod compare;
mod deletion;
mod early_answers;
mod entries;
mod events;
pub(crate) mod explain;
mod further_users;
mod guard;
mod inspector;
mod joins;
mod keys;
mod lines;
pub(crate) mod long_polls;
mod losses;
mod member;
mod members;
pub(crate) mod offline;
mod older_power;
mod openapi;
mod overview;
mod partial;
mod place;
mod reader;
mod rooms;
mod state;
mod status;
pub(crate) mod stranded_invites;
mod timeline;
mod unresolvable;
pub(crate) mod user_host;
mod users;

use std::sync::Arc;

use axum::body::Body;
use axum::middleware;
use axum::routing::get;
use axum::{Json, Router};
use roomstate_event::{RoomId, json};
use roomstate_federation::{MatrixError, read_body};
use serde::de::DeserializeOwned;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use self::openapi::{Binary, Error};
use crate::{AppState, Server};

const MAX_JSON_BYTES: usize = 128 << 10;

pub(crate) fn routes(server: &Arc<Server>) -> Router<AppState> {
    let (guarded, description) = OpenApiRouter::new()
        .routes(routes!(status::health))
        .routes(routes!(status::ready))
        .routes(routes!(status::metrics))
        .routes(routes!(events::save))
        .routes(routes!(events::import))
        .routes(routes!(events::export))
        .routes(routes!(events::one))
        .routes(routes!(rooms::list, rooms::create))
        .routes(routes!(rooms::send))
        .routes(routes!(deletion::delete_room))
        .routes(routes!(deletion::undelete_room))
        .routes(routes!(timeline::follow))
        .routes(routes!(timeline::scroll_back))
        .routes(routes!(users::rooms))
        .routes(routes!(users::stream))
        .routes(routes!(members::change))
        .routes(routes!(members::invites))
        .routes(routes!(state::current))
        .routes(routes!(state::at_event))
        .routes(routes!(state::history, state::history_after))
        .routes(routes!(keys::known_keys))
        .routes(routes!(keys::approve_key))
        .routes(routes!(keys::appoint_notary))
        .routes(routes!(keys::key_documents, keys::add_key_documents))
        .routes(routes!(assumed::list))
        .routes(routes!(assumed::gaps))
        .routes(routes!(assumed::make, assumed::withdraw))
        .routes(routes!(assumed::state))
        .routes(routes!(entries::one))
        .routes(routes!(entries::page))
        .routes(routes!(browse::graph))
        .routes(routes!(browse::search))
        .routes(routes!(backup::backup))
        .routes(routes!(losses::accept_losses))
        .routes(routes!(explain::explain))
        .routes(routes!(explain::resets))
        .routes(routes!(compare::seal_page, compare::seals))
        .routes(routes!(compare::state_ids))
        .routes(routes!(compare::state_keys))
        .routes(routes!(overview::overview))
        .routes(routes!(overview::peers))
        .routes(routes!(joins::join, joins::status, joins::forget_join))
        .routes(routes!(joins::state))
        .routes(routes!(joins::convicted))
        .routes(routes!(joins::fraud_proof))
        .split_for_parts();
    let description = openapi::complete(description);
    guarded
        .route_layer(middleware::from_fn_with_state(server.clone(), unresolvable::never_deny_known))
        .route_layer(middleware::from_fn_with_state(
            long_polls::places(server.settings().limits.connections, "`limits.connections`"),
            long_polls::limit,
        ))
        .route("/openapi.json", get(async move || Json(description)))
        .route("/inspector/verifier.wasm", get(inspector::verifier))
        .merge(inspector::routes())
        .layer(middleware::from_fn_with_state(
            server.settings().api_token.as_deref().map(Arc::from),
            guard::guard,
        ))
}

/// A JSON body, whatever its content type says, so that a plain `curl -d` works.
pub(crate) async fn json_body<T: DeserializeOwned>(body: Body) -> Result<T, MatrixError> {
    json::from_slice(&read_body(body, MAX_JSON_BYTES).await?).map_err(MatrixError::bad_json)
}

/// Has the replicas save what the operator has just decided, and a room's key documents with it.
async fn copy_decision(server: &Server, room_id: Option<&RoomId>) -> Result<(), MatrixError> {
    server.replicas().save_records(room_id).await.map(drop).map_err(|error| {
        let mut error = MatrixError::from(error);
        error.message += ". It is in force here. Repeat the request to have it acknowledged";
        error
    })
}

/// Refuses while the replicas may have some of our rows that have yet to come back.
fn require_records(server: &Server) -> Result<(), MatrixError> {
    match server.replicas().has_room_list() || server.replicas().all().is_empty() {
        true => Ok(()),
        false => {
            Err(roomstate_node::errors::unavailable("this server is catching up with its replicas"))
        }
    }
}
