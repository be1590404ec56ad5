//! Who may use the local API, and what a browser may do with its answers.

use std::sync::Arc;

use axum::extract::{Request, State};
use axum::http::{HeaderMap, HeaderValue, StatusCode, header};
use axum::middleware::Next;
use axum::response::Response;
use roomstate_federation::{HostPort, MatrixError};
use sha2::{Digest, Sha256};

use super::inspector;

/// Events are written by strangers. With no trusted type allowed, a browser refuses to turn any
/// string into markup or code, even if the inspector should try.
const FOR_BROWSERS: [(&str, &str); 4] = [
    (
        "content-security-policy",
        "default-src 'none'; script-src 'self' 'wasm-unsafe-eval'; style-src 'self'; img-src 'self'; \
         connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; \
         require-trusted-types-for 'script'; trusted-types 'none'",
    ),
    ("x-content-type-options", "nosniff"),
    ("cross-origin-resource-policy", "same-origin"),
    ("referrer-policy", "same-origin"),
];

/// Probes and the inspector's files need no token: neither a load balancer nor an address bar has
/// one, and they tell nothing about this server or any room.
pub(super) async fn guard(
    State(token): State<Option<Arc<str>>>,
    request: Request,
    next: Next,
) -> Result<Response, MatrixError> {
    let path = request.uri().path();
    match &token {
        _ if is_probe(path) || inspector::serves(path) => {}
        Some(token) => require_token(request.headers(), token)?,
        None => refuse_other_sites(&request)?,
    }
    let mut response = next.run(request).await;
    for (name, value) in FOR_BROWSERS {
        response.headers_mut().insert(name, HeaderValue::from_static(value));
    }
    Ok(response)
}

pub(super) fn is_probe(path: &str) -> bool {
    matches!(path, "/health" | "/ready")
}

fn require_token(headers: &HeaderMap, token: &str) -> Result<(), MatrixError> {
    let refuse =
        |errcode, message| Err(MatrixError::new(StatusCode::UNAUTHORIZED, errcode, message));
    match headers.get(header::AUTHORIZATION).and_then(|it| it.as_bytes().strip_prefix(b"Bearer ")) {
        // Comparing hashes keeps the time taken from telling how much of a guess was right.
        Some(given) if Sha256::digest(given) == Sha256::digest(token) => Ok(()),
        Some(_) => refuse("M_UNKNOWN_TOKEN", "that is not this server's token"),
        None => refuse("M_MISSING_TOKEN", "send the header `Authorization: Bearer TOKEN`"),
    }
}

/// Any web page that the operator visits can make the browser ask a loopback address. It can even
/// read the answer, by pointing its own name there, and then only `Host` gives it away.
fn refuse_other_sites(request: &Request) -> Result<(), MatrixError> {
    let text = |name| request.headers().get(name).map(|it| it.to_str().unwrap_or_default());
    let host = text("host").or(request.uri().authority().map(|it| it.as_str()));
    let needs_no_dns =
        |host| HostPort::parse(host).is_some_and(|it| it.host == "localhost" || it.ip().is_some());
    if !host.is_none_or(needs_no_dns) {
        return Err(MatrixError::forbidden(
            "without an api_token, the Host header must be `localhost` or an IP address",
        ));
    }
    let is_ours = |origin: &str| origin.split_once("://").is_some_and(|(_, it)| Some(it) == host);
    // Images and links have no `Origin`. "none" is an address that somebody has typed.
    let is_asked_by_us = |site| matches!(site, "same-origin" | "none");
    if !text("origin").is_none_or(is_ours) || !text("sec-fetch-site").is_none_or(is_asked_by_us) {
        return Err(MatrixError::forbidden("web pages from elsewhere may not use the local API"));
    }
    Ok(())
}
