//! A contact whose answer is tampered with on its way out.
//!
//! The server inside is the ordinary, honest one. It keeps to itself, so the join that it is sent
//! ends with it.

use std::sync::Arc;

use anyhow::{Result, ensure};
use axum::body::to_bytes;
use axum::extract::{Request, State};
use axum::http::StatusCode;
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use roomstate_api::Api;
use roomstate_certificate::Hash;
use roomstate_certificate::steps::{Draft, MAX_BYTES};
use roomstate_event::SigningKey;
use roomstate_protocol::join::Welcome;
use roomstate_sandbox::loopback::{Embedded, eventually};
use roomstate_server::Server;

use super::PATIENCE;
use super::stage::{Stage, free_name};

/// Starts a server that holds the room, and tells newcomers that its state hash is `claimed`. It
/// needs the `later` events too, because a newcomer may sign the template of one of its witnesses.
pub fn start(stage: &Stage, later: &str, claimed: Hash) -> Result<Embedded> {
    let (name, api) = (free_name()?, free_name()?);
    let settings = [format!("api_listen={api}")];
    let forger = Embedded::start(&name, &stage.furnish(&name)?, &settings, |server, routes| {
        routes.route_layer(from_fn_with_state((server.clone(), claimed), intercept))
    })?;
    eventually("the forger is ready", || {
        ensure!(forger.server().is_ready(), "it is still reading its disk");
        Ok(())
    })?;
    let api = Api::new(&format!("http://{api}"), None).with_timeout(PATIENCE);
    api.expect(200, "POST", "/_roomstate/v1/import", later)?;
    Ok(forger)
}

async fn intercept(
    State((server, claimed)): State<(Arc<Server>, Hash)>,
    request: Request,
    next: Next,
) -> Response {
    let is_join = request.uri().path().ends_with("/join");
    let honest = next.run(request).await;
    if !is_join || !honest.status().is_success() {
        return honest;
    }
    let welcome = to_bytes(honest.into_body(), MAX_BYTES).await.unwrap_or_default();
    let forged = tamper(&welcome, claimed, server.signing_key());
    forged.map_err(|_| StatusCode::INTERNAL_SERVER_ERROR).into_response()
}

/// Changes the state hash in a welcome, and signs it again, so that only checking the computation
/// exposes it.
fn tamper(welcome: &[u8], claimed: Hash, key: &SigningKey) -> Result<Vec<u8>> {
    let mut welcome = Welcome::from_bytes(welcome)?;
    let (mut certificate, _) = Draft::from_bytes(&welcome.certificate)?;
    certificate.finding.state_hash = claimed;
    welcome.certificate = certificate.sign(key);
    Ok(welcome.to_bytes())
}
