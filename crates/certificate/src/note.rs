//! Origin notes: one signature for all the events that a server has made in a room.

use roomstate_event::{EventId, Keys, SignatureError, SigningKey, base64};
use roomstate_trie::Hash;
use serde::{Deserialize, Serialize};

use crate::Signature;
use crate::statement::Purpose;

/// A server's signed claim that it made these events. It counts only for events whose sender is its
/// own.
///
/// As a line of a notes file: `{"origin": "…", "key_id": "…", "events": ["$…"], "signature": "…"}`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "NoteLine", into = "NoteLine")]
pub struct OriginNote {
    /// The events, in the order in which they were noted.
    pub events: Vec<EventId>,
    /// The origin's signature on their running hash.
    pub signature: Signature,
}

#[derive(Serialize, Deserialize)]
struct NoteLine {
    origin: String,
    key_id: String,
    events: Vec<EventId>,
    signature: String,
}

impl OriginNote {
    /// Notes `events`, in the room that `create` began.
    pub fn new(create: EventId, events: Vec<EventId>, key: &SigningKey) -> Self {
        Self { signature: Self::sign(Self::running_hash(create, &events), key), events }
    }

    /// Checks the signature.
    pub fn check(&self, create: EventId, keys: &Keys) -> Result<(), SignatureError> {
        self.signature.check(keys, Purpose::OriginNote, Self::running_hash(create, &self.events))
    }

    /// The running hash after `events`. It starts as the ID of the create event.
    pub fn running_hash(create: EventId, events: &[EventId]) -> Hash {
        events.iter().fold(Hash(*create.as_bytes()), Self::extend)
    }

    /// The running hash after one more event.
    pub fn extend(running_hash: Hash, id: &EventId) -> Hash {
        Hash::of_pair(3, &running_hash.0, id.as_bytes())
    }

    /// Signs a running hash.
    pub fn sign(running_hash: Hash, key: &SigningKey) -> Signature {
        Signature::new(key, Purpose::OriginNote, running_hash)
    }
}

impl TryFrom<NoteLine> for OriginNote {
    type Error = &'static str;

    fn try_from(line: NoteLine) -> Result<Self, Self::Error> {
        let bytes =
            base64::decode_array(&line.signature).ok_or("a signature is 64 bytes in base64")?;
        Ok(Self {
            events: line.events,
            signature: Signature { server: line.origin, key_id: line.key_id, bytes },
        })
    }
}

impl From<OriginNote> for NoteLine {
    fn from(OriginNote { events, signature }: OriginNote) -> Self {
        Self {
            origin: signature.server,
            key_id: signature.key_id,
            events,
            signature: base64::encode(signature.bytes),
        }
    }
}
