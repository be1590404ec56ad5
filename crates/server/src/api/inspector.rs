//! The inspector's files, which are built into the binary. They are in `inspector/`, beside `src/`.

use axum::Router;
use axum::http::header::{CACHE_CONTROL, CONTENT_TYPE};
use axum::routing::get;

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
    file!("api.js", SCRIPT),
    file!("certificate.js", SCRIPT),
    file!("details.js", SCRIPT),
    file!("dom.js", SCRIPT),
    file!("explanation.js", SCRIPT),
    file!("graph.js", SCRIPT),
    file!("lanes.js", SCRIPT),
    file!("main.js", SCRIPT),
    file!("overview.js", SCRIPT),
    file!("room.js", SCRIPT),
    file!("state.js", SCRIPT),
    file!("words.js", SCRIPT),
];

pub(super) fn routes<S: Clone + Send + Sync + 'static>() -> Router<S> {
    FILES.iter().fold(Router::new(), |routes, &(path, kind, text)| {
        routes.route(path, get(([(CONTENT_TYPE, kind), (CACHE_CONTROL, "no-cache")], text)))
    })
}

/// Whether the path is one of these files, which are the same on every server.
pub(super) fn serves(path: &str) -> bool {
    FILES.iter().any(|(served, ..)| *served == path)
}
