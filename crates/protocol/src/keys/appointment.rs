//! The statement by which one notary key makes another key a notary key.

use roomstate_event::codec::Write;
use roomstate_event::{Keys, RoomId, ServerName, Signature, SigningKey, VerifyingKey, base64};
use serde::{Deserialize, Serialize};

/// A notary signs any JSON that a stranger publishes as a key document. So what an appointment's
/// signature covers starts with bytes that no JSON starts with.
const CONTEXT: &[u8] = b"roomstate notary appointment\0";
const MAX_BYTES: usize = 2048;

/// A notary's signed word that another key is a notary key too, wherever its own key is one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Appointment {
    /// The server that becomes a notary.
    pub appointed: ServerName,
    /// The ID of its key.
    pub key_id: String,
    /// The key, in base64.
    key: String,
    /// The one room in which the appointment counts, if it does not count in all.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    room_id: Option<RoomId>,
    /// The notary that appoints it.
    pub by: ServerName,
    by_key_id: String,
    signature: String,
}

impl Appointment {
    /// Appoints a server's key, in one room or in all that have `notary` among their notary keys.
    pub fn new(
        (server, key_id, key): (&str, &str, &VerifyingKey),
        room_id: Option<RoomId>,
        notary: &SigningKey,
    ) -> Self {
        let unsigned = Self {
            appointed: server.into(),
            key_id: key_id.into(),
            key: key.to_string(),
            room_id,
            by: notary.server().into(),
            by_key_id: notary.key_id().into(),
            signature: String::new(),
        };
        Self { signature: base64::encode(notary.sign(&unsigned.message())), ..unsigned }
    }

    /// Reads an appointment. That says nothing about who signed it.
    pub fn parse(json: &str) -> Option<Self> {
        (json.len() <= MAX_BYTES).then(|| serde_json::from_str(json).ok())?
    }

    /// Writes what [`parse`](Self::parse) reads.
    pub fn to_json(&self) -> String {
        serde_json::to_string(self).expect("a struct of strings is JSON")
    }

    /// The appointed key.
    pub fn key(&self) -> Option<VerifyingKey> {
        VerifyingKey::from_base64(&self.key)
    }

    /// Whether it is meant for this room, and one of the room's `notaries` has signed it.
    pub fn holds_in(&self, room_id: &RoomId, notaries: &Keys) -> bool {
        let is_signed = |bytes| {
            let signature = Signature::new(&self.by, &self.by_key_id, &bytes);
            notaries.signer(signature, &self.message()).is_ok()
        };
        self.room_id.as_ref().is_none_or(|only| only == room_id)
            && base64::decode_array(&self.signature).is_some_and(is_signed)
    }

    fn message(&self) -> Vec<u8> {
        let mut message = CONTEXT.to_vec();
        let parts = [&*self.appointed, &self.key_id, &self.key, &self.by, &self.by_key_id];
        parts.into_iter().chain(self.room_id.as_deref()).for_each(|part| message.put_str(part));
        message
    }
}
