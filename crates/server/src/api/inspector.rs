//! The inspector's files, which are built into the binary. They are in `inspector/`, beside `src/`.

use std::sync::Arc;

use axum::Router;
use axum::extract::State;
use axum::http::header::{CACHE_CONTROL, CONTENT_TYPE};
use axum::response::IntoResponse;
use axum::routing::get;
use roomstate_federation::MatrixError;
use roomstate_node::errors;

use crate::Server;

const SCRIPT: &str = "text/javascript; charset=utf-8";

macro_rules! file {
    ($name:literal, $kind:expr) => {
        (concat!("/inspector/", $name), $kind, include_str!(concat!("../../inspector/", $name)))
    };
}

/// Path, content type and text.
const FILES: &[(&str, &str, &str)] = &[
    ("/", "text/html; charset=utf-8", include_str!("../../inspector/index.html")),
    file!("icon.svg", "image/svg+xml"),
    file!("style.css", "text/css; charset=utf-8"),
    file!("agreement.js", SCRIPT),
    file!("api.js", SCRIPT),
    file!("certificate.js", SCRIPT),
    file!("details.js", SCRIPT),
    file!("dom.js", SCRIPT),
    file!("explanation.js", SCRIPT),
    file!("graph.js", SCRIPT),
    file!("lanes.js", SCRIPT),
    file!("main.js", SCRIPT),
    file!("overview.js", SCRIPT),
    file!("resets.js", SCRIPT),
    file!("room.js", SCRIPT),
    file!("state.js", SCRIPT),
    file!("verifier.js", SCRIPT),
    file!("words.js", SCRIPT),
];

pub(super) fn routes<S: Clone + Send + Sync + 'static>() -> Router<S> {
    FILES.iter().fold(Router::new(), |routes, &(path, kind, text)| {
        routes.route(path, get(([(CONTENT_TYPE, kind), (CACHE_CONTROL, "no-cache")], text)))
    })
}

/// The verifier as a WebAssembly module. The ordinary build cannot make it, so the operator names a file.
pub(super) async fn verifier(
    State(server): State<Arc<Server>>,
) -> Result<impl IntoResponse, MatrixError> {
    let file = server.settings().inspector_verifier.clone();
    let file = file.ok_or_else(|| MatrixError::not_found("`inspector_verifier` is not set"))?;
    let module = errors::blocking(move || Ok(std::fs::read(file))).await?;
    let unreadable =
        |error| MatrixError::not_found(format!("cannot read `inspector_verifier`: {error}"));
    Ok(([(CONTENT_TYPE, "application/wasm")], module.map_err(unreadable)?))
}

/// Whether the path is one of these files, which are the same on every server.
pub(super) fn serves(path: &str) -> bool {
    FILES.iter().any(|(served, ..)| *served == path)
}
