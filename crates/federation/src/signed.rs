//! `X-Matrix` request signatures: checking those of other servers.

use std::time::Duration;

use axum::body::Body;
use axum::extract::{FromRef, FromRequest, OriginalUri, Request};
use axum::http::request::Parts;
use axum::http::{Extensions, HeaderMap, header};
use bytes::Bytes;
use hyper::upgrade::OnUpgrade;
use roomstate_event::{ServerName, VerifyingKey, base64};
use roomstate_protocol::admission::Sender;
use serde::de::DeserializeOwned;

use crate::addresses::sender_address;
use crate::keyring::Doubt;
use crate::signing::{Addressee, BINARY, Covered, STAPLED_KEY};
use crate::{ClientAddress, Keyring, MatrixError, read_body};

/// The size of the largest body, on a route without a [`BodyLimit`].
const MAX_BODY_BYTES: usize = 4 << 20;

/// As an extension of a route: the size of the largest body that it takes as [`Signed`].
#[derive(Clone, Copy)]
pub struct BodyLimit(pub usize);

/// A request from another server, whose signature was checked. It is the last argument of a
/// handler whose state gives a [`Keyring`].
pub struct Signed {
    /// The server that signed the request.
    pub origin: ServerName,
    /// The body, which the signature covers.
    pub body: Bytes,
    /// Whether the sender says that it runs roomstate, and so has our own endpoints.
    pub is_roomstate: bool,
    /// The connection, if the sender asks to switch it to another protocol.
    pub upgrade: Option<OnUpgrade>,
    /// The address that answers for the request.
    pub address: ClientAddress,
}

impl Signed {
    /// The name and the address that the request's cost is charged to.
    pub fn sender(&self) -> Sender {
        self.address.sender(&self.origin)
    }

    /// The body as JSON.
    pub fn json<T: DeserializeOwned>(&self) -> Result<T, MatrixError> {
        roomstate_event::json::from_slice(&self.body).map_err(MatrixError::bad_json)
    }
}

impl<S: Sync> FromRequest<S> for Signed
where
    Keyring: FromRef<S>,
{
    type Rejection = MatrixError;

    async fn from_request(request: Request, state: &S) -> Result<Self, MatrixError> {
        let (keyring, (parts, body)) = (Keyring::from_ref(state), request.into_parts());
        let (claim, doubt) = identify(&parts, &keyring).await?;
        let keys = keys_after(doubt, &claim, &keyring).await?;
        Self::check((parts, body), &keyring, &claim, &keys).await
    }
}

impl Signed {
    async fn check(
        (mut parts, body): (Parts, Body),
        keyring: &Keyring,
        claim: &Authorization,
        keys: &[VerifyingKey],
    ) -> Result<Self, MatrixError> {
        let max_bytes = parts.extensions.get().map_or(MAX_BODY_BYTES, |&BodyLimit(it)| it);
        let body = read_body(body, max_bytes).await?;
        claim.check((&parts, &body), keyring, keys)?;
        crate::caller::note_signer(&claim.origin);
        keyring.client().note_address(&claim.origin, sender_address(&parts.extensions));
        let agent = text(&parts.headers, header::USER_AGENT.as_str());
        Ok(Self {
            origin: claim.origin.clone(),
            body,
            is_roomstate: agent.starts_with("roomstate/"),
            upgrade: parts.extensions.remove(),
            address: parts.extensions.remove().unwrap_or_default(),
        })
    }
}

/// A signed request whose key may yet turn out to be retired. Until that is [confirmed](Self::confirm), its
/// sender may be given only what any stranger would get. The look-up then overlaps the sender's next round trip.
pub struct Provisional {
    /// The request.
    pub request: Signed,
    key: (Option<Doubt>, Authorization, Keyring),
}

impl Provisional {
    /// Whether our notaries are still being asked about the key.
    pub fn is_in_doubt(&self) -> bool {
        self.key.0.is_some()
    }

    /// Waits for them, and refuses a retired key.
    pub async fn confirm(&self) -> Result<(), MatrixError> {
        let (doubt, claim, keyring) = &self.key;
        keys_after(doubt.clone(), claim, keyring).await.map(drop)
    }
}

impl<S: Sync> FromRequest<S> for Provisional
where
    Keyring: FromRef<S>,
{
    type Rejection = MatrixError;

    async fn from_request(request: Request, state: &S) -> Result<Self, MatrixError> {
        let (keyring, (parts, body)) = (Keyring::from_ref(state), request.into_parts());
        let (claim, doubt) = identify(&parts, &keyring).await?;
        let keys = keys_after(None, &claim, &keyring).await?;
        let request = Signed::check((parts, body), &keyring, &claim, &keys).await?;
        Ok(Self { request, key: (doubt, claim, keyring) })
    }
}

/// A request whose signature was **not** checked, for a body that has a signature of its own. The
/// key that it names is now in the [`Keyring`], and is not retired.
pub struct Unchecked {
    /// The server that the request claims to come from.
    pub origin: ServerName,
    /// The key that the body must be signed with.
    pub key_id: String,
    /// The body.
    pub body: Bytes,
    /// The address that answers for the request.
    pub address: ClientAddress,
    signature: (Parts, Authorization, Keyring, Vec<VerifyingKey>),
}

impl Unchecked {
    /// Checks the request's signature after all.
    pub fn is_signed(&self) -> bool {
        let (parts, claim, keyring, keys) = &self.signature;
        claim.check((parts, &self.body), keyring, keys).is_ok()
    }
}

impl<S: Sync> FromRequest<S> for Unchecked
where
    Keyring: FromRef<S>,
{
    type Rejection = MatrixError;

    async fn from_request(request: Request, state: &S) -> Result<Self, MatrixError> {
        let (parts, body) = request.into_parts();
        let keyring = Keyring::from_ref(state);
        let (claim, doubt) = identify(&parts, &keyring).await?;
        let keys = keys_after(doubt, &claim, &keyring).await?;
        Ok(Self {
            origin: claim.origin.clone(),
            key_id: claim.key_id.clone(),
            address: parts.extensions.get().copied().unwrap_or_default(),
            body: read_body(body, MAX_BODY_BYTES).await?,
            signature: (parts, claim, keyring, keys),
        })
    }
}

/// Who a request says that it is from. The key that it names has been sought.
async fn identify(
    Parts { headers, extensions, .. }: &Parts,
    keyring: &Keyring,
) -> Result<(Authorization, Option<Doubt>), MatrixError> {
    let claim = Authorization::parse(text(headers, header::AUTHORIZATION.as_str()))
        .ok_or_else(|| MatrixError::unauthorized("no valid X-Matrix authorization header"))?;
    if claim.destination.as_ref().is_some_and(|named| named != addressee(extensions, keyring)) {
        return Err(MatrixError::unauthorized("this request is meant for another server"));
    }
    let stapled = text(headers, STAPLED_KEY);
    let name = (claim.origin.as_str(), claim.key_id.as_str());
    let doubt = keyring.seek_request_key(name, stapled, sender_address(extensions)).await;
    Ok((claim, doubt))
}

/// The keys with the ID that a request names, once a doubt about them is settled.
async fn keys_after(
    doubt: Option<Doubt>,
    claim: &Authorization,
    keyring: &Keyring,
) -> Result<Vec<VerifyingKey>, MatrixError> {
    if let Some(doubt) = doubt {
        doubt.until_settled().await;
    }
    let keys = keyring.request_keys(&claim.origin, &claim.key_id);
    if keys.is_empty() {
        let message = format!(
            "cannot get the key {} from {} or a notary: is it in reach, with a TLS certificate \
                 that this server accepts, and is the key neither expired nor retired?",
            claim.key_id, claim.origin
        );
        let retry_after = Duration::from_secs(1).as_millis() as u64;
        return Err(MatrixError::unauthorized(message).with("retry_after_ms", retry_after));
    }
    Ok(keys)
}

/// The server that a request must have been signed for.
fn addressee<'a>(extensions: &'a Extensions, keyring: &'a Keyring) -> &'a str {
    extensions.get().map_or(keyring.own_name(), |Addressee(relay)| relay)
}

/// An `Authorization` header, not yet checked.
#[derive(Debug, PartialEq)]
pub struct Authorization {
    origin: ServerName,
    destination: Option<ServerName>,
    key_id: String,
    signature: [u8; 64],
}

impl Authorization {
    /// The server, the key ID and the stapled key document, or "", that a request claims.
    pub fn key_of(headers: &HeaderMap) -> Option<(crate::KeyName, &str)> {
        let claim = Self::parse(text(headers, header::AUTHORIZATION.as_str()))?;
        Some(((claim.origin.to_string(), claim.key_id), text(headers, STAPLED_KEY)))
    }

    /// Refuses a request unless one of the keys has signed it.
    fn check(
        &self,
        (parts, body): (&Parts, &[u8]),
        keyring: &Keyring,
        keys: &[VerifyingKey],
    ) -> Result<(), MatrixError> {
        let uri = parts.extensions.get::<OriginalUri>().map_or(&parts.uri, |original| &original.0);
        let covered = Covered {
            method: parts.method.as_str(),
            uri: uri.path_and_query().map_or("/", |path| path.as_str()),
            origin: &self.origin,
            destination: addressee(&parts.extensions, keyring),
            body,
            binary: text(&parts.headers, header::CONTENT_TYPE.as_str()) == BINARY,
        };
        let message = covered.message()?;
        if !keys.iter().any(|key| key.verify(message.as_bytes(), &self.signature)) {
            return Err(MatrixError::unauthorized("the request's signature is wrong"));
        }
        Ok(())
    }

    /// Reads the header's value, in any style that servers send.
    pub fn parse(header: &str) -> Option<Self> {
        let (scheme, parameters) = header.split_once(' ')?;
        let parameter = |wanted: &str| {
            let mut pairs = parameters.split(',').filter_map(|pair| pair.split_once('='));
            let (_, value) = pairs.find(|(name, _)| name.trim().eq_ignore_ascii_case(wanted))?;
            // No valid value holds a comma, a quote or a backslash.
            Some(value.trim().trim_matches('"').replace('\\', ""))
        };
        let claim = Self {
            origin: parameter("origin")?.into(),
            destination: parameter("destination").map(Into::into),
            key_id: parameter("key")?,
            signature: base64::decode_array(&parameter("sig")?)?,
        };
        let valid = scheme.eq_ignore_ascii_case("X-Matrix") && claim.key_id.len() <= 255;
        (valid && crate::HostPort::parse(&claim.origin).is_some()).then_some(claim)
    }
}

fn text<'a>(headers: &'a HeaderMap, name: &str) -> &'a str {
    headers.get(name).and_then(|value| value.to_str().ok()).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn headers_are_read_in_every_style_that_servers_send() {
        let sig = base64::encode([7; 64]);
        let expected = Some(Authorization {
            origin: "a.org:8448".into(),
            destination: None,
            key_id: "ed25519:1".into(),
            signature: [7; 64],
        });
        let old = format!(r#"X-Matrix origin=a.org:8448,key="ed25519:1",sig="{sig}""#);
        let loose = format!(r#"x-matrix  SIG="{sig}==" , Key=ed25519:1,x=y, origin="a\.org:8448""#);
        assert_eq!(Authorization::parse(&old), expected);
        assert_eq!(Authorization::parse(&loose), expected);
        assert_eq!(Authorization::parse(&old.replace("X-Matrix", "Bearer")), None);
        assert_eq!(Authorization::parse(&old.replace("a.org", "a/b")), None);
    }
}
