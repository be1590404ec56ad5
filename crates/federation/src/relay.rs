//! Handing a signed request on to a server that can answer it.
//!
//! The relay sends the same method, path and body under its own signature, and puts the first
//! sender's `Authorization` header beside its own. The receiver checks both. So a relay can ask
//! nothing in another server's name that this server has not asked of it.

use axum::body::Body;
use axum::extract::{FromRequest, OriginalUri, Request};
use axum::http::{HeaderValue, Method, header};
use serde_json::value::RawValue;

use crate::signing::{Addressee, RELAYED};
use crate::{Client, Keyring, MatrixError, Signed};

/// A `GET` or `PUT` whose signature was checked, and that another server is to answer.
pub struct Relay {
    /// Whether its sender says that it runs roomstate.
    pub is_roomstate: bool,
    path: String,
    body: Option<Box<RawValue>>,
    authorization: HeaderValue,
}

impl Relay {
    /// Checks a request that was sent to this server.
    pub async fn of(request: Request, keyring: &Keyring) -> Result<Self, MatrixError> {
        let uri = request.extensions().get::<OriginalUri>().map_or(request.uri(), |it| &it.0);
        let path = uri.path_and_query().map_or("/", |path| path.as_str()).to_owned();
        let is_put = request.method() == Method::PUT;
        let authorization = request.headers().get(header::AUTHORIZATION).cloned();
        let signed = Signed::from_request(request, keyring).await?;
        Ok(Self {
            is_roomstate: signed.is_roomstate,
            path,
            body: is_put.then(|| signed.json()).transpose()?,
            authorization: authorization.unwrap_or(HeaderValue::from_static("")),
        })
    }

    /// Whether the request has a body, and so changes something.
    pub fn is_put(&self) -> bool {
        self.body.is_some()
    }

    /// The same request to another server.
    pub fn to(&self, client: &Client, server: &str) -> crate::Request {
        let request = match &self.body {
            Some(body) => client.put(server, &self.path).json(body),
            None => client.get(server, &self.path),
        };
        request.relaying(self.authorization.clone())
    }

    /// Whether a request has come through a relay.
    pub fn has_brought(request: &Request) -> bool {
        request.headers().contains_key(RELAYED)
    }

    /// Checks the relay's signature, and returns its name and the request that it was sent. That
    /// passes as [`Signed`] by its first sender, so the caller must decide whether the relay may
    /// see the answer.
    pub async fn open(
        request: Request,
        keyring: &Keyring,
    ) -> Result<(String, Request), MatrixError> {
        let (mut parts, body) = request.into_parts();
        let outer = Request::from_parts(parts.clone(), body);
        let Signed { origin, body, .. } = Signed::from_request(outer, keyring).await?;
        let first = parts.headers.remove(RELAYED);
        parts.headers.clear();
        parts.headers.extend(first.map(|first| (header::AUTHORIZATION, first)));
        parts.extensions.insert(Addressee(origin.clone()));
        Ok((origin, Request::from_parts(parts, Body::from(body))))
    }
}
