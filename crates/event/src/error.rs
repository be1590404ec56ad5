//! Why an event, a signature or a key cannot be used.

use crate::codec::DecodeError;
use crate::json::JsonError;

/// Why some bytes are not a PDU. It speaks of one copy: another copy of the event may be fine.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum EventError {
    /// Not JSON, or JSON that has no canonical form.
    #[error(transparent)]
    Json(#[from] JsonError),
    /// A field that every PDU has is absent.
    #[error("the event has no `{0}`")]
    Missing(&'static str),
    /// A field has the wrong type or is out of bounds.
    #[error("`{field}` must {must}")]
    Malformed {
        /// The field's name.
        field: &'static str,
        /// What it fails to do.
        must: &'static str,
    },
    /// Over [`MAX_EVENT_BYTES`](crate::MAX_EVENT_BYTES).
    #[error("too large: the event takes {0} bytes with its signatures, and the limit is 65536")]
    TooLarge(usize),
    /// Over [`MAX_INPUT_BYTES`](crate::MAX_INPUT_BYTES), so it was not read.
    #[error("too large: over 1 MiB of text, and an event may take 65536 bytes")]
    TooLong,
    /// A room version that is not implemented here.
    #[error("room version {0:?} is not supported (6 to 12 are)")]
    UnsupportedVersion(String),
}

impl From<EventError> for DecodeError {
    fn from(error: EventError) -> Self {
        DecodeError(match error {
            EventError::Json(_) => "a packed event holds invalid JSON",
            EventError::TooLarge(_) => "a packed event is too large",
            _ => "a packed event is not a valid PDU",
        })
    }
}

/// Why something does not count as signed by a server.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, thiserror::Error)]
#[allow(missing_docs, reason = "the fields speak for themselves")]
pub enum SignatureError {
    /// The server signed, but with no key that we know. Learning the key may cure this.
    #[error("the key {key_id} of {server} is unknown")]
    UnknownKey { server: String, key_id: String },
    /// There is no well-formed Ed25519 signature by this server.
    #[error("not signed by {server}")]
    Missing { server: String },
    /// A signature under a known key is wrong.
    #[error("bad signature by {server} under its key {key_id}")]
    Bad { server: String, key_id: String },
}

/// A key, or a file of keys, cannot be read.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct KeyError(pub String);
