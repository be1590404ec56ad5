//! How the server is doing: for load balancers and for Prometheus.

use std::sync::Arc;

use axum::extract::State;
use axum::http::header;
use axum::response::IntoResponse;
use roomstate_api::overview::KnownLoss;
use roomstate_federation::MatrixError;
use roomstate_node::{RoomHandle, errors};
use roomstate_store::Cause;
use serde_json::json;

use super::Error;
use crate::Server;

/// Whether the process is alive
#[utoipa::path(
    get,
    path = "/health",
    operation_id = "get_health",
    responses((status = 200, description = "The process is alive", body = String))
)]
pub(super) async fn health() -> &'static str {
    "OK"
}

/// Whether every room is loaded and caught up
///
/// If not, `awaited_peers` are the replicas that have yet to hand over what they have, and
/// `missing_keys` are the signing keys that hold up a room, as pairs of server and key ID.
/// `losses` are the known losses. Until they are accepted, a 200 names them too, each on a line.
#[utoipa::path(
    get,
    path = "/ready",
    operation_id = "get_readiness",
    responses(
        (status = 200, description = "The server should get traffic", body = String),
        (status = 503, description = "The server is not ready, and the error says why", body = Error)
    )
)]
pub(super) async fn ready(State(server): State<Arc<Server>>) -> Result<String, MatrixError> {
    let (is_ready, losses) = (server.is_ready(), server.losses().all());
    if is_ready {
        return Ok(losses
            .iter()
            .fold("OK".into(), |text, it| text + "\nknown loss: " + &it.detail));
    }
    let (replicas, keys) = (server.replicas().awaited(), server.keys().missing(None));
    let disagreeing = server.replicas().disagreeing();
    let reason = match (replicas.is_empty(), keys.is_empty()) {
        _ if !disagreeing.is_empty() => {
            format!(
                "all replicas must have the same list of `replicas`, and {} does not",
                disagreeing[0]
            )
        }
        (_, false) => {
            "signing keys cannot be found: `roomstate status` says how to approve them".into()
        }
        (false, _) => format!(
            "waiting for {}, which may have what this disk lacks. If one is gone for good, \
             `roomstate accept-loss` gives it up",
            Vec::from_iter(replicas.iter().map(|it| it.as_str())).join(", ")
        ),
        _ if losses.iter().any(|loss| !loss.recovered) => {
            "this disk has lost something: see `roomstate status`, and `roomstate accept-loss`"
                .into()
        }
        _ => "loading, or catching up with the rooms' other servers".into(),
    };
    let losses = json!(Vec::from_iter(losses.into_iter().map(KnownLoss::from)));
    Err(errors::unavailable(reason)
        .with("losses", losses)
        .with("awaited_peers", json!(replicas))
        .with("missing_keys", json!(keys)))
}

/// Prometheus metrics
#[utoipa::path(
    get,
    path = "/metrics",
    operation_id = "get_metrics",
    responses((status = 200, description = "The metrics, in Prometheus's format", body = String, content_type = "application/openmetrics-text"))
)]
pub(super) async fn metrics(State(server): State<Arc<Server>>) -> impl IntoResponse {
    let metrics = server.metrics();
    let rooms: Vec<_> = server.rooms().iter().map(RoomHandle::summary).collect();
    metrics.rooms.set(rooms.len() as i64);
    metrics.loaded_rooms.set(server.rooms.count_loaded() as i64);
    metrics.resolved_events.set(rooms.iter().map(|room| room.resolved as i64).sum());
    metrics.waiting_events.set(rooms.iter().map(|room| room.waiting as i64).sum());
    metrics.parked_events.set(server.intake().parked.count() as i64);
    metrics.replicas.set(server.replicas().all().len() as i64);
    metrics.convicted_servers.set(server.witness.convictions().all().len() as i64);
    metrics.awaited_replicas.set(server.replicas().awaited().len() as i64);
    let cut_off = server.rooms().into_iter().filter(|room| room.keys().has_no_notary_in_reach());
    metrics.rooms_without_notary_in_reach.set(cut_off.count() as i64);
    metrics.missing_keys.set(server.keys().missing(None).len() as i64);
    let losses = server.losses().all();
    metrics.known_losses.set(losses.len() as i64);
    let damaged = losses.iter().filter(|loss| loss.cause == Cause::Damaged).count() as u64;
    metrics.damaged_files.inner().fetch_max(damaged, std::sync::atomic::Ordering::Relaxed);
    let stale =
        server.members.all().into_iter().filter(|it| it.ending().is_none() && it.status().stale);
    metrics.stale_members.set(stale.count() as i64);
    let (streams, led) = server.feeds.rounds_totals();
    metrics.round_streams.set(streams as i64);
    metrics.rooms_with_other_lead.set(led as i64);
    #[cfg(target_os = "linux")]
    if let Ok(disk) = rustix::fs::statvfs(&server.settings().data) {
        metrics.disk_free_bytes.set(disk.f_bavail.saturating_mul(disk.f_frsize) as i64);
        metrics.disk_size_bytes.set(disk.f_blocks.saturating_mul(disk.f_frsize) as i64);
    }
    metrics.ready.set(server.is_ready().into());
    let kind = "application/openmetrics-text; version=1.0.0; charset=utf-8";
    ([(header::CONTENT_TYPE, kind)], metrics.encode())
}
