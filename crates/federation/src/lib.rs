//! The wire between servers. It knows nothing about rooms or their state.
//!
//! - [`Listener`] serves HTTP, over TLS or plain, with a limit on everything.
//! - [`Client`] finds other servers, keeps connections to them and signs requests.
//! - [`Signed`] is a request whose `X-Matrix` signature was checked.
//! - [`Keyring`] learns other servers' keys, and only from sources that the operator chose.
//! - [`Gossip`] is one room's gossipsub mesh, carried over the same port as everything else.

mod activity;
mod addresses;
mod caller;
mod client;
mod clock;
pub mod descriptors;
mod error;
mod gossip;
mod keyring;
mod listener;
mod name;
mod pacing;
mod quic;
mod relay;
mod signed;
mod signing;
mod tls;
mod unwritten;

pub use addresses::{BadProxy, ClientAddress, Proxies};
pub use caller::{caller, track_caller};
pub use client::{
    Carrier, Client, ClientError, ClientSettings, Lane, Request, RequestTransport, Response,
    escape, unescape,
};
pub use clock::{now, now_ms, sleep_until};
pub use error::MatrixError;
pub use gossip::{Gossip, GossipMessage, MAX_MESSAGE_BYTES, Permit, Validation};
pub use keyring::{KeyName, KeySources, Keyring, NotaryAnswer, SaveDocument};
pub use listener::{Limits, Listener, read_body};
pub use name::HostPort;
pub use relay::{Relay, Vouching};
pub use roomstate_protocol::keys::{KeyDocument, RetiredKey};
pub use signed::{Authorization, BodyLimit, Provisional, Signed, Unchecked};
pub use tls::{Identity, TlsError};

#[cfg(doctest)]
#[doc = include_str!("../README.md")]
struct Readme;
