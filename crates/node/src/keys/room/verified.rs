//! The outcome of checking an event's signatures.

use std::fmt;
use std::ops::Deref;

use roomstate_event::{Keys, Pdu, SignatureError};
use roomstate_federation::{KeyDocument, MatrixError};
use roomstate_protocol::Timers;

use crate::keys::{MissingKey, RoomKeys};

/// An event whose signatures hold under keys that count in its room.
#[derive(Clone)]
pub struct Verified {
    pub(super) event: Pdu,
    /// The key documents that the event needs, and that its room does not yet keep for good. The list
    /// is empty if they are on their way to `server.db`.
    pub(super) documents: Option<(RoomKeys, Vec<KeyDocument>)>,
}

/// Why an event does not count as signed.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Unverified {
    /// The event may be good, but its key is not known here.
    #[error("the key {} of {} is unknown", .0.key_id, .0.server)]
    Lacking(MissingKey),
    /// A signature is absent, or holds under none of the keys with its ID.
    #[error(transparent)]
    Bad(SignatureError),
    /// The room's notaries were asked for the key, and none answered.
    #[error(
        "none of the room's notaries is in reach, so the key {} of {} cannot be signed", .0.key_id, .0.server
    )]
    NoNotary(MissingKey),
    /// The room's notaries were asked for the key, and did not have it or did not answer in time.
    #[error(
        "none of the room's notaries has signed the key {} of {}: are they in reach, and can \
         they reach that server?", .0.key_id, .0.server
    )]
    NotNotarised(MissingKey),
}

impl Unverified {
    /// The field of a 503 that tells its receiver to get the key signed by a notary itself.
    pub(crate) const UNSIGNED_KEY: &str = "org.roomstate.unsigned_key";

    /// The key that might make the event count after all. A bad signature may be by another key
    /// with the same ID as one that was `tried`, which its server has shown to somebody else.
    pub(crate) fn key_wanted_beside(&self, tried: &Keys) -> Option<MissingKey> {
        match self {
            Self::Lacking(key) | Self::NoNotary(key) | Self::NotNotarised(key) => Some(key.clone()),
            Self::Bad(SignatureError::Bad { server, key_id }) => {
                Some(MissingKey::beside(tried, server, key_id))
            }
            Self::Bad(_) => None,
        }
    }
}

impl Verified {
    /// An event that this server has just made and signed, after [`RoomKeys::certify_own_key`].
    pub(crate) fn own(event: Pdu) -> Self {
        Self { event, documents: None }
    }

    /// Has the room keep the event's key documents for good. They are saved with the room's next
    /// commit, so this is called in the job that stores the event.
    pub fn keep_keys(&self) {
        if let Some((room, documents)) = &self.documents {
            room.keep(documents);
            room.require_saved(&self.event);
        }
    }

    /// The copy to store.
    pub fn into_pdu(self) -> Pdu {
        self.event
    }
}

impl Deref for Verified {
    type Target = Pdu;

    fn deref(&self) -> &Pdu {
        &self.event
    }
}

impl fmt::Debug for Verified {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.event.fmt(f)
    }
}

impl From<Unverified> for crate::JobError {
    fn from(error: Unverified) -> Self {
        Self::Response(error.into())
    }
}

impl From<Unverified> for MatrixError {
    fn from(error: Unverified) -> Self {
        match error {
            Unverified::Lacking(_) | Unverified::Bad(_) => Self::forbidden(error),
            Unverified::NoNotary(_) | Unverified::NotNotarised(_) => {
                Self::unavailable(error, Timers::DEFAULT.retry_hint)
                    .with(Unverified::UNSIGNED_KEY, true)
            }
        }
    }
}
