//! Handing a signed request on to a server that can answer it.
//!
//! The relay sends the same method, path and body under its own signature, and puts the first
//! sender's `Authorization` header beside its own. The receiver checks both. So a relay can ask
//! nothing in another server's name that this server has not asked of it.

use axum::body::Body;
use axum::extract::{FromRequest, OriginalUri, Request};
use axum::http::{HeaderValue, Method, StatusCode, header};
use roomstate_event::json::Raw;
use roomstate_event::{MAX_EVENT_BYTES, ServerName, base64};
use roomstate_protocol::admission::Sender;

use crate::signing::{Addressee, RELAYED};
use crate::{Client, Keyring, MatrixError, Signed};

/// The header in which a relay vouches for a join.
const VOUCHING: &str = "x-roomstate-vouching";
/// A body is one event, perhaps with white space and `unsigned`.
const MAX_BODY_BYTES: usize = 2 * MAX_EVENT_BYTES;

/// A `GET` or `PUT` whose signature was checked, and that another server is to answer.
pub struct Relay {
    /// Whether its sender says that it runs roomstate.
    pub is_roomstate: bool,
    /// Who answers for what it costs.
    pub sender: Sender,
    path: String,
    body: Option<Raw>,
    authorization: HeaderValue,
    vouching: Option<HeaderValue>,
}

/// A relay's word that it vouches for a join of a restricted room. It is an extension of the request
/// that [`Relay::open`] returns.
#[derive(Clone, Debug)]
pub struct Vouching {
    /// The relay.
    pub server: ServerName,
    /// Its key ID and its signature on the join, once there is an event to sign. It is not checked.
    pub signature: Option<(String, [u8; 64])>,
}

impl Relay {
    /// Checks a request that was sent to this server.
    pub async fn of(request: Request, keyring: &Keyring) -> Result<Self, MatrixError> {
        let uri = request.extensions().get::<OriginalUri>().map_or(request.uri(), |it| &it.0);
        let path = uri.path_and_query().map_or("/", |path| path.as_str()).to_owned();
        let is_put = request.method() == Method::PUT;
        let authorization = request.headers().get(header::AUTHORIZATION).cloned();
        let signed = Signed::from_request(request, keyring).await?;
        if signed.body.len() > MAX_BODY_BYTES {
            let reason = "that is too large for one event";
            return Err(MatrixError::new(StatusCode::PAYLOAD_TOO_LARGE, "M_TOO_LARGE", reason));
        }
        Ok(Self {
            is_roomstate: signed.is_roomstate,
            sender: signed.sender(),
            path,
            body: is_put.then(|| signed.json()).transpose()?,
            authorization: authorization.unwrap_or(HeaderValue::from_static("")),
            vouching: None,
        })
    }

    /// Whether the request has a body, and so changes something.
    pub fn is_put(&self) -> bool {
        self.body.is_some()
    }

    /// The size of its body.
    pub fn bytes(&self) -> usize {
        self.body.as_ref().map_or(0, |body| body.get().len())
    }

    /// Its body.
    pub fn body(&self) -> Option<&str> {
        self.body.as_ref().map(Raw::get)
    }

    /// Says that this server vouches for the join, with its signature if there is an event already.
    pub fn vouch(&mut self, signature: Option<(&str, [u8; 64])>) {
        let text = signature.map(|(key_id, bytes)| format!("{key_id} {}", base64::encode(bytes)));
        self.vouching = text.unwrap_or_else(|| "yes".into()).try_into().ok();
    }

    /// The same request to another server.
    pub fn to(&self, client: &Client, server: &str) -> crate::Request {
        let request = match &self.body {
            Some(body) => client.put(server, &self.path).json(body),
            None => client.get(server, &self.path),
        };
        let vouching = self.vouching.clone().map(|value| (VOUCHING, value));
        request.relaying(vouching.into_iter().chain([(RELAYED, self.authorization.clone())]))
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
    ) -> Result<(ServerName, Request), MatrixError> {
        let (mut parts, body) = request.into_parts();
        let outer = Request::from_parts(parts.clone(), body);
        let Signed { origin, body, .. } = Signed::from_request(outer, keyring).await?;
        let first = parts.headers.remove(RELAYED);
        if let Some(value) = parts.headers.remove(VOUCHING) {
            parts
                .extensions
                .insert(Vouching { server: origin.clone(), signature: signature_in(&value) });
        }
        parts.headers.clear();
        parts.headers.extend(first.map(|first| (header::AUTHORIZATION, first)));
        parts.extensions.insert(Addressee(origin.clone()));
        Ok((origin, Request::from_parts(parts, Body::from(body))))
    }
}

fn signature_in(header: &HeaderValue) -> Option<(String, [u8; 64])> {
    let (key_id, bytes) = header.to_str().ok()?.split_once(' ')?;
    Some((key_id.into(), base64::decode(bytes)?.try_into().ok()?))
}

#[cfg(test)]
mod tests {
    use roomstate_event::{Keys, SigningKey};

    use super::*;
    use crate::ClientSettings;
    use crate::signing::{Covered, authorization};

    /// What a resident makes of a request from `relay.org`, if the joiner has signed this.
    async fn origin_given(signed_for: &str, signed_path: &str) -> Result<String, MatrixError> {
        let [joiner, relay, resident] = [("joiner.org", 1), ("relay.org", 2), ("resident.org", 3)]
            .map(|(name, seed)| SigningKey::from_seed(name, "a", [seed; 32]));
        let sign = |key: &SigningKey, destination, uri| {
            let (method, origin) = ("GET", key.server());
            authorization(
                &Covered { method, uri, origin, destination, body: &[], binary: false },
                key,
            )
        };
        let request = Request::get("/asked")
            .header(header::AUTHORIZATION, sign(&relay, "resident.org", "/asked")?)
            .header(RELAYED, sign(&joiner, signed_for, signed_path)?);
        let mut keys = Keys::default();
        for key in [&joiner, &relay] {
            keys.insert(key.server(), key.key_id(), key.verifying_key());
        }
        let client = Client::new(resident, &ClientSettings::default()).unwrap();
        let keyring = Keyring::new(client, keys, Vec::new(), Box::new(|_, _| ()));
        let (name, request) = Relay::open(request.body(Body::empty()).unwrap(), &keyring).await?;
        assert_eq!(name, "relay.org");
        Ok(Signed::from_request(request, &keyring).await?.origin.to_string())
    }

    #[tokio::test]
    async fn a_relay_can_pass_on_only_what_it_was_asked_itself() {
        assert_eq!(origin_given("relay.org", "/asked").await.unwrap(), "joiner.org");
        for (server, path) in [("relay.org", "/other"), ("other.org", "/asked")] {
            assert_eq!(origin_given(server, path).await.unwrap_err().status, 401);
        }
    }
}
