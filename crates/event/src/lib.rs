//! Matrix events as servers exchange them: canonical JSON, redaction, event IDs, signatures, and a
//! packed form. No I/O, no clock, and nothing about rooms beyond what a single event says.
//!
//! ```
//! use roomstate_event::{Keys, Pdu, RoomVersion, SigningKey, Template};
//!
//! let key = SigningKey::from_seed("example.org", "ed25519:a", [7; 32]);
//! let create = Template {
//!     sender: "@alice:example.org".into(),
//!     event_type: "m.room.create".into(),
//!     state_key: Some(String::new()),
//!     content: r#"{"room_version": "12"}"#.into(),
//!     ..Template::default()
//! };
//! let json = create.build(RoomVersion::V12)?.sign(&key).to_json();
//!
//! let mut keys = Keys::default();
//! keys.insert(key.server(), key.key_id(), key.verifying_key());
//! let received = Pdu::parse(json.as_bytes(), RoomVersion::V12)?;
//! received.verify(&keys)?;
//! assert_eq!(received.room_id(), received.id().to_room_id());
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

pub mod base64;
mod batch;
pub mod codec;
mod error;
mod id;
pub mod json;
mod keys;
mod names;
mod pdu;
mod signed_json;
mod version;

pub use batch::{SignatureBatch, verify_all};
pub use error::{EventError, KeyError, SignatureError};
pub use id::EventId;
pub use keys::{KeyHint, Keys, Signature, SigningKey, VerifyingKey};
pub use names::{RoomId, ServerName};
pub use pdu::{
    MAX_AUTH_EVENTS, MAX_EVENT_BYTES, MAX_INPUT_BYTES, MAX_PREV_EVENTS, POLICY_KEY_ID,
    PackingContext, Pdu, Template,
};
pub use signed_json::{sign_json, signable_json, verify_json};
pub use version::RoomVersion;

/// The server's part of a user ID: all that follows the first colon.
pub fn server_of(user_id: &str) -> Option<&str> {
    user_id.bytes().position(|byte| byte == b':').map(|colon| &user_id[colon + 1..])
}

/// Whether a text is the ID of one of a server's users.
pub fn is_user_of(server: &str, user_id: &str) -> bool {
    user_id.starts_with('@') && server_of(user_id) == Some(server)
}

#[cfg(doctest)]
#[doc = include_str!("../README.md")]
struct Readme;
