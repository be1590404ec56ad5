//! How the server is doing: for load balancers and for Prometheus.

use std::sync::Arc;

use axum::extract::State;
use axum::http::header;
use axum::response::IntoResponse;
use roomstate_federation::MatrixError;

use super::Error;
use crate::{RoomHandle, Server, errors};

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
    metrics.convicted_servers.set(server.witnessing.convictions.all().len() as i64);
    metrics.ready.set(server.is_ready().into());
    let kind = "application/openmetrics-text; version=1.0.0; charset=utf-8";
    ([(header::CONTENT_TYPE, kind)], metrics.encode())
}
