//! How the server is doing: for load balancers, for Prometheus and for people.

use std::sync::Arc;

use axum::extract::State;
use axum::http::header;
use axum::response::{Html, IntoResponse};
use roomstate_federation::MatrixError;

use super::Error;
use crate::{RoomHandle, Server, errors};

const MAX_ROOMS_SHOWN: usize = 500;

/// Whether the process is alive
#[utoipa::path(get, path = "/health", responses((status = 200, body = String)))]
pub(super) async fn health() -> &'static str {
    "OK"
}

/// Whether every room is loaded and caught up
#[utoipa::path(get, path = "/ready", responses((status = 200, body = String), (status = 503, body = Error)))]
pub(super) async fn ready(State(server): State<Arc<Server>>) -> Result<&'static str, MatrixError> {
    if server.is_ready() {
        Ok("OK")
    } else {
        Err(errors::unavailable("loading, or catching up with peers"))
    }
}

/// Prometheus metrics
#[utoipa::path(get, path = "/metrics", responses((status = 200, body = String)))]
pub(super) async fn metrics(State(server): State<Arc<Server>>) -> impl IntoResponse {
    let metrics = server.metrics();
    let rooms: Vec<_> = server.rooms().iter().map(RoomHandle::summary).collect();
    metrics.rooms.set(rooms.len() as i64);
    metrics.resolved_events.set(rooms.iter().map(|room| room.resolved as i64).sum());
    metrics.waiting_events.set(rooms.iter().map(|room| room.waiting as i64).sum());
    metrics.parked_events.set(server.parked.len() as i64);
    metrics.peers.set(server.peers().ranked().len() as i64);
    metrics.ready.set(server.is_ready().into());
    let kind = "application/openmetrics-text; version=1.0.0; charset=utf-8";
    ([(header::CONTENT_TYPE, kind)], metrics.encode())
}

/// A status page
#[utoipa::path(get, path = "/", responses((status = 200, body = String, content_type = "text/html")))]
pub(super) async fn page(State(server): State<Arc<Server>>) -> Html<String> {
    let rooms: String = server.rooms().iter().take(MAX_ROOMS_SHOWN).map(room_row).collect();
    let peers = server.peers().ranked().into_iter().map(|peer| {
        let origin = if peer.configured { "configured" } else { "met" };
        let state = if peer.is_failing() { "failing" } else { "" };
        format!("<tr><td>{}<td>{origin}<td>{state}", escape(&peer.name))
    });
    Html(format!(
        include_str!("status.html"),
        name = escape(server.name()),
        version = env!("CARGO_PKG_VERSION"),
        key_id = escape(server.signing_key().key_id()),
        readiness = if server.is_ready() { "Ready" } else { "Loading, or catching up with peers" },
        parked = server.parked.len(),
        rooms = rooms,
        peers = peers.collect::<String>(),
    ))
}

fn room_row(room: &RoomHandle) -> String {
    let (summary, path) = (room.summary(), roomstate_federation::escape(room.room_id()));
    format!(
        r#"<tr><td><a href="_roomstate/v1/rooms/{path}/state">{}</a><td>{}<td>{}<td>{}<td>{:?}"#,
        escape(room.room_id()),
        room.version(),
        summary.resolved,
        summary.waiting,
        summary.standing
    )
}

/// For text between tags. Other servers choose room IDs.
fn escape(text: &str) -> String {
    text.replace('&', "&amp;").replace('<', "&lt;")
}
