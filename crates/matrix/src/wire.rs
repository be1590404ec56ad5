//! Requests and responses, over roomstate's own client and request signatures.
//!
//! Ruma's types serve for those without events. A body that holds events has a type of our own,
//! since ruma keeps them in `serde_json`'s types, which cannot carry every event.

use std::fmt::Display;

use axum::extract::{FromRequest, FromRequestParts, Path, Request};
use axum::http::{self, Method};
use roomstate_event::json::Raw;
use roomstate_event::{EventId, ServerName};
use roomstate_federation::{Client, ClientError, MatrixError, Signed, now_ms};
use ruma::api::error::DeserializationError;
use ruma::api::path_builder::SinglePath;
use ruma::api::{IncomingRequest, IncomingResponse, OutgoingBody, OutgoingRequest};
use serde::{Deserialize, Serialize};

use super::Matrix;

/// The most events that a transaction may have.
pub(super) const MAX_PDUS: usize = 50;

/// A request whose signature was checked, and who sent it.
pub(super) struct Incoming<R>(pub R, pub Signed);

/// A transaction of ours, or our response to `event` or `backfill`.
#[derive(Serialize)]
pub(super) struct OwnTransaction {
    origin: String,
    origin_server_ts: i64,
    pdus: Vec<Raw>,
}

impl OwnTransaction {
    pub fn new(matrix: &Matrix, pdus: Vec<Raw>) -> Self {
        Self { origin: matrix.name().into(), origin_server_ts: now_ms(), pdus }
    }
}

/// All that we read of a transaction, or of the response to `event` or `backfill`. We believe neither
/// its `origin` nor its time.
#[derive(Deserialize)]
pub(super) struct Transaction {
    #[serde(default)]
    pub pdus: Vec<Raw>,
}

impl<R: IncomingRequest> FromRequest<Matrix> for Incoming<R> {
    type Rejection = MatrixError;

    async fn from_request(request: Request, matrix: &Matrix) -> Result<Self, MatrixError> {
        let (mut parts, body) = request.into_parts();
        let path = Path::<Vec<String>>::from_request_parts(&mut parts, matrix).await;
        let (path, uri) = (path.map_err(MatrixError::invalid_param)?, parts.uri.clone());
        let signed = Signed::from_request(Request::from_parts(parts, body), matrix).await?;
        let mut request = http::Request::new(&signed.body[..]);
        *request.uri_mut() = uri;
        let path = Vec::from_iter(path.iter().map(String::as_str));
        match R::try_from_http_request_inner(request, &path) {
            Ok(request) => Ok(Self(request, signed)),
            Err(DeserializationError::Json(error)) => Err(MatrixError::bad_json(error)),
            Err(error) => Err(MatrixError::invalid_param(error)),
        }
    }
}

/// Sends a request, with the limits that `limit` gives it, and reads its response.
pub(super) async fn ask<R: OutgoingRequest<PathBuilder = SinglePath>>(
    (client, server): (&Client, &ServerName),
    request: R,
    limit: impl FnOnce(roomstate_federation::Request) -> roomstate_federation::Request,
) -> Result<R::IncomingResponse, ClientError> {
    let body = limit(prepare(client, server, request)?).send().await?.bytes().await?;
    R::IncomingResponse::try_from_http_response_inner(http::Response::new(&body[..]))
        .map_err(|error| ClientError::BadResponse(error.to_string()))
}

/// Turns ruma's request into one for our client, which signs it.
pub(super) fn prepare<R: OutgoingRequest<PathBuilder = SinglePath>>(
    client: &Client,
    server: &str,
    request: R,
) -> Result<roomstate_federation::Request, ClientError> {
    let (parts, body) = request.try_into_http_request_inner("", ()).map_err(unusable)?.into_parts();
    let path = parts.uri.to_string().trim_end_matches('?').to_owned();
    let request = match parts.method {
        Method::GET => return Ok(client.get(server, path)),
        Method::POST => client.post(server, path),
        _ => client.put(server, path),
    };
    let json: Vec<u8> = body.try_into_buf().map_err(|error| unusable(error.into()))?;
    Ok(request.json(&roomstate_event::json::from_slice::<Raw>(&json).map_err(unusable)?))
}

/// One of our IDs or names as ruma's type.
pub(super) fn id<T: TryFrom<String, Error: Display>>(id: impl Display) -> Result<T, ClientError> {
    T::try_from(id.to_string()).map_err(unusable)
}

/// An event ID of a request, which must have the form that room versions 6 to 12 give it.
pub(super) fn event_id(id: &ruma::EventId) -> Result<EventId, MatrixError> {
    id.as_str().parse().map_err(MatrixError::invalid_param)
}

/// Like [`event_id`], for a list.
pub(super) fn event_ids(ids: &[ruma::OwnedEventId]) -> Result<Vec<EventId>, MatrixError> {
    ids.iter().map(|id| event_id(id)).collect()
}

fn unusable(error: impl Display) -> ClientError {
    ClientError::BadRequest(error.to_string())
}
