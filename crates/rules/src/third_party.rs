//! Rule 5.4.1.7: the one signature that is checked inside the rules.
//!
//! The specification tries every signature with every key: half a million checks for two hostile
//! events. Synapse tries only the first signature, and gives up at the first key that it cannot
//! decode. Following it leaves at most about 1,100 checks, and they are made once: an invite
//! remembers the key that verified it, and later checks only look that key up. Under libsodium's
//! rule nobody can find a second key for one signature, so the verdicts are the same.

use std::borrow::Cow;
use std::sync::OnceLock;

use roomstate_event::{Pdu, VerifyingKey, base64, signable_json};

use crate::Rule;
use crate::json::Json;

/// The public keys of an `m.room.third_party_invite` event.
#[derive(Debug)]
pub(crate) struct InviteKeys {
    /// Sorted.
    keys: Box<[[u8; 32]]>,
}

impl InviteKeys {
    pub(crate) fn read(pdu: &Pdu) -> InviteKeys {
        let [single, list] = Json::content_of(pdu).pick(["public_key", "public_keys"]);
        let listed = list.and_then(Json::elements).into_iter().flatten();
        let written = single.map(Some).into_iter().chain(listed.map(|key| key.get("public_key")));
        let mut keys: Vec<[u8; 32]> = written.map_while(|key| decode(key?)).collect();
        // A list that Python cannot iterate over spoils even the single key.
        if list.is_some_and(|list| !list.is_collection_or_string()) {
            keys.clear();
        }
        keys.sort_unstable();
        keys.dedup();
        InviteKeys { keys: keys.into() }
    }

    pub(crate) fn only(key: [u8; 32]) -> InviteKeys {
        InviteKeys { keys: [key].into() }
    }

    pub(crate) fn count(&self) -> usize {
        self.keys.len()
    }
}

/// The `third_party_invite.signed` of an invite.
#[derive(Debug)]
pub(crate) struct SignedToken {
    message: Box<str>,
    signature: Option<[u8; 64]>,
    /// The key that made the signature, once it has been found. An invite for which its own
    /// `auth_events` offer no such key is rejected, and is never checked again.
    pub(crate) signer: OnceLock<[u8; 32]>,
}

impl SignedToken {
    /// Rules 5.4.1.2 to 5.4.1.4. Returns the token as well.
    pub(crate) fn read<'a>(invite: Json<'a>, target: &str) -> Result<(Cow<'a, str>, Self), Rule> {
        let signed = invite.get("signed").ok_or(Rule::ThirdPartyMalformed)?;
        let [mxid, signatures, token] = signed.pick(["mxid", "signatures", "token"]);
        let (mxid, token) =
            mxid.zip(token.and_then(Json::as_str)).ok_or(Rule::ThirdPartyMalformed)?;
        Rule::ThirdPartyOtherUser.unless(mxid.as_str().as_deref() == Some(target))?;

        let message = signable_json(signed.0.as_bytes()).or(Err(Rule::ThirdPartyMalformed))?.into();
        let signature = signatures.and_then(first_signature).and_then(decode);
        Ok((token, SignedToken { message, signature, signer: OnceLock::new() }))
    }

    pub(crate) fn bytes(&self) -> usize {
        self.message.len()
    }

    pub(crate) fn is_by_one_of(&self, offer: &InviteKeys) -> bool {
        let Some(signature) = &self.signature else { return false };
        if let Some(signer) = self.signer.get() {
            return offer.keys.binary_search(signer).is_ok();
        }
        let verifies = |key: &&[u8; 32]| {
            VerifyingKey::from_bytes(key)
                .into_iter()
                .any(|key| key.verify(self.message.as_bytes(), signature))
        };
        offer.keys.iter().find(verifies).map(|key| self.signer.get_or_init(|| *key)).is_some()
    }
}

/// The first Ed25519 signature in canonical order, unless something malformed comes before it.
fn first_signature(signatures: Json) -> Option<Json> {
    let by_server = signatures.members()?.map_while(|(_, by_key)| by_key.members());
    let first = by_server.flatten().find(|(key_id, _)| key_id.starts_with("ed25519:"));
    first.map(|(_, signature)| signature)
}

fn decode<const N: usize>(value: Json) -> Option<[u8; N]> {
    base64::decode_array(&value.as_str()?)
}
