//! Checking the signatures of one room's events.

use std::ops::Deref;

use roomstate_event::{Keys, Pdu, ServerName, SignatureError};
use roomstate_federation::{Keyring, MatrixError};

/// The keys of all rooms. Clones share everything.
#[derive(Clone)]
pub struct KeyStore(Keyring);

/// The keys that count for one room's events. Clones share everything.
#[derive(Clone)]
pub struct RoomKeys(Keyring);

/// An event whose signatures hold under keys that count in its room.
#[derive(Clone, Debug)]
pub struct Verified(Pdu);

/// A key that an event needs.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct MissingKey {
    /// The server that signed the event.
    pub server: ServerName,
    /// The ID under which it signed.
    pub key_id: String,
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
}

impl KeyStore {
    pub(crate) fn new(keyring: Keyring) -> Self {
        Self(keyring)
    }

    /// The keys of the room that a create event begins. The room need not be held.
    pub fn room(&self, _create: &Pdu) -> RoomKeys {
        self.own_sources()
    }

    /// The keys for an event of a room whose create event is unknown.
    pub fn own_sources(&self) -> RoomKeys {
        RoomKeys(self.0.clone())
    }

    /// The keys from this server's own sources.
    pub fn keyring(&self) -> &Keyring {
        &self.0
    }
}

impl RoomKeys {
    /// The keys that count now, for work that takes long.
    pub fn event_keys(&self) -> std::sync::Arc<roomstate_event::Keys> {
        std::sync::Arc::new(self.0.keys().clone())
    }

    /// Checks an event under the keys that are known now.
    pub fn verify(&self, event: &Pdu) -> Result<Verified, Unverified> {
        let keys = self.0.keys().only_of(event.required_signers());
        judge(event, event.verify(&keys), &keys)
    }

    /// Checks many events, in under half the time of checking each. It blocks.
    pub fn verify_all(&self, events: &[Pdu]) -> Vec<Result<Verified, Unverified>> {
        let keys = self.0.keys().only_of(events.iter().flat_map(Pdu::required_signers));
        let passed = roomstate_event::verify_all(events, &keys, rand::random());
        let check = |(event, passed): (&Pdu, bool)| {
            judge(event, if passed { Ok(()) } else { event.verify(&keys) }, &keys)
        };
        events.iter().zip(passed).map(check).collect()
    }

    /// Checks an event, and first seeks any key that it lacks.
    pub async fn verify_seeking(
        &self,
        event: &Pdu,
        deliverer: Option<&str>,
    ) -> Result<Verified, Unverified> {
        match self.verify(event) {
            Err(Unverified::Lacking(key)) => {
                self.seek(vec![key], deliverer).await;
                self.verify(event)
            }
            decided => decided,
        }
    }

    /// Asks for keys, beginning with the server that delivered their events, and returns those
    /// that were not found.
    pub async fn seek(&self, wanted: Vec<MissingKey>, deliverer: Option<&str>) -> Vec<MissingKey> {
        let names = wanted.into_iter().map(|it| (it.server.to_string(), it.key_id)).collect();
        let missing = self.0.obtain(names, deliverer).await.into_iter();
        missing.map(|(server, key_id)| MissingKey { server: server.into(), key_id }).collect()
    }
}

impl Verified {
    /// An event that this server has just made and signed.
    pub fn own(event: Pdu) -> Self {
        Self(event)
    }

    /// The copy to store.
    pub fn into_pdu(self) -> Pdu {
        self.0
    }
}

impl Deref for Verified {
    type Target = Pdu;

    fn deref(&self) -> &Pdu {
        &self.0
    }
}

impl From<Unverified> for MatrixError {
    fn from(error: Unverified) -> Self {
        Self::forbidden(error)
    }
}

fn judge(
    event: &Pdu,
    checked: Result<(), SignatureError>,
    keys: &Keys,
) -> Result<Verified, Unverified> {
    match checked {
        Ok(()) => Ok(Verified(event.clone().verified_copy(keys))),
        Err(SignatureError::UnknownKey { server, key_id }) => {
            Err(Unverified::Lacking(MissingKey { server: server.into(), key_id }))
        }
        Err(error) => Err(Unverified::Bad(error)),
    }
}
