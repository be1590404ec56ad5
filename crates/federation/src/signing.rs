//! `X-Matrix` request signatures: what they cover, and making ours.

use axum::http::StatusCode;
use roomstate_event::json::{JsonError, canonical_with_any_numbers};
use roomstate_event::{ServerName, SigningKey, base64};
use serde_json::Value;
use sha2::{Digest, Sha256};

use crate::MatrixError;

pub(crate) const BINARY: &str = "application/octet-stream";
/// The header that carries the sender's notary-signed key document.
pub(crate) const STAPLED_KEY: &str = "x-roomstate-key";

/// The header that carries the first sender's signature.
pub(crate) const RELAYED: &str = "x-roomstate-relayed";

/// The server that a relayed request was first addressed to, which its signature covers.
#[derive(Clone)]
pub(crate) struct Addressee(pub ServerName);

/// What a request's signature covers.
pub(crate) struct Covered<'a> {
    pub method: &'a str,
    pub uri: &'a str,
    pub origin: &'a str,
    pub destination: &'a str,
    pub body: &'a [u8],
    pub binary: bool,
}

impl Covered<'_> {
    /// Matrix signs JSON bodies only. A binary one is covered by its hash, under a name of its own.
    pub fn message(&self) -> Result<String, MatrixError> {
        // Floats are not allowed in events, but one such event must not void its transaction.
        // Nor must a deep EDU. Sorting costs too much at such a depth, but Synapse sends the very
        // text that it has signed.
        let canonical = |text: &[u8]| match canonical_with_any_numbers(text) {
            Err(JsonError::TooDeep) => Ok(String::from_utf8_lossy(text).into_owned()),
            other => {
                other.map_err(|it| MatrixError::new(StatusCode::BAD_REQUEST, "M_NOT_JSON", it))
            }
        };
        let content = match self.body {
            body if self.binary => {
                format!(r#""content_sha256":"{}","#, base64::encode(Sha256::digest(body)))
            }
            [] => String::new(),
            body => format!(r#""content":{},"#, canonical(body)?),
        };
        let [destination, method, origin, uri] =
            [self.destination, self.method, self.origin, self.uri].map(Value::from);
        Ok(format!(
            r#"{{{content}"destination":{destination},"method":{method},"origin":{origin},"uri":{uri}}}"#
        ))
    }
}

/// The value of the `Authorization` header.
pub(crate) fn authorization(covered: &Covered, key: &SigningKey) -> Result<String, MatrixError> {
    let signature = base64::encode(key.sign(covered.message()?.as_bytes()));
    let (origin, destination, key_id) = (covered.origin, covered.destination, key.key_id());
    Ok(format!(
        r#"X-Matrix origin="{origin}",destination="{destination}",key="{key_id}",sig="{signature}""#
    ))
}
