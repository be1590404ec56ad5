//! The signed document in which a server publishes its keys.

use std::collections::BTreeMap;
use std::sync::Arc;

use roomstate_event::{
    Keys, Pdu, Signature, SigningKey, VerifyingKey, base64,
    json::{self, canonical},
    signable_json,
};
use serde::Deserialize;
use serde_json::{Value, json};

/// The size of the largest key document that is fetched from its own server.
pub const MAX_PUBLISHED_BYTES: usize = 16 << 10;
/// The size of the largest key document that is read or signed. It has room for notaries'
/// signatures.
pub const MAX_DOCUMENT_BYTES: usize = MAX_PUBLISHED_BYTES + 1024;

/// A key document of the right shape. Holding one says nothing about who signed it.
#[derive(Clone, Debug)]
pub struct KeyDocument(Arc<Parsed>);

#[derive(Debug)]
struct Parsed {
    json: Box<str>,
    server: String,
    valid_until_ms: i64,
    keys: Box<[ListedKey]>,
}

/// One of the keys in a [`KeyDocument`].
#[derive(Debug)]
pub struct ListedKey {
    /// Such as `ed25519:abc`.
    pub id: String,
    /// The public key.
    pub key: VerifyingKey,
    /// A retired key still counts for events, but not for requests.
    pub retired: bool,
    /// The last timestamp of an event that it may have signed, as far as this document tells.
    pub valid_until_ms: i64,
}

/// A key that a server no longer signs with. It stays published, for the events that it signed.
#[derive(Clone, Debug)]
pub struct RetiredKey {
    /// Such as `ed25519:abc`.
    pub id: String,
    /// The public key.
    pub key: VerifyingKey,
    /// When the server stopped using it.
    pub expired_ms: i64,
}

impl KeyDocument {
    /// Reads a document. Keys of other algorithms than Ed25519 are left out, and so is `unsigned`.
    ///
    /// Every document is made here, so [`json`](Self::json) always reads back as the same one.
    pub fn parse(json: &str) -> Option<Self> {
        (json.len() <= MAX_DOCUMENT_BYTES).then_some(())?;
        Self::from_canonical(json::without_members(
            &canonical(json.as_bytes()).ok()?,
            &["unsigned"],
        ))
    }

    /// The document that publishes `key` and its forerunners, signed with it.
    pub fn publishing(
        key: &SigningKey,
        retired: &[RetiredKey],
        valid_until_ms: i64,
    ) -> Option<Self> {
        let describe =
            |old: &RetiredKey| json!({"key": old.key.to_string(), "expired_ts": old.expired_ms});
        let retired: Value = retired.iter().map(|old| (&old.id, describe(old))).collect();
        let public = base64::encode(key.verifying_key().as_bytes());
        let unsigned = json!({
            "server_name": key.server(),
            "valid_until_ts": valid_until_ms,
            "verify_keys": { key.key_id(): { "key": public } },
            "old_verify_keys": retired,
            "signatures": {},
        });
        Self::parse(&unsigned.to_string())?.countersigned(key)
    }

    /// The same, with only as many of the newest forerunners as other servers will fetch.
    pub fn publishing_newest(
        key: &SigningKey,
        mut retired: Vec<RetiredKey>,
        valid_until_ms: i64,
    ) -> Option<Self> {
        /// An entry of `old_verify_keys` without its ID.
        const ENTRY_BYTES: usize = 90;
        let mut bytes = Self::publishing(key, &[], valid_until_ms)?.json().len();
        retired.sort_by_key(|old| std::cmp::Reverse(old.expired_ms));
        retired.retain(|old| {
            bytes += old.id.len() + ENTRY_BYTES;
            bytes <= MAX_PUBLISHED_BYTES
        });
        Self::publishing(key, &retired, valid_until_ms)
    }

    /// A server's own note that another's key is retired, for an export. Nobody signs it, so that no
    /// document which came from elsewhere can [pass for one](Self::is_note).
    pub fn noting(server: &str, old: &RetiredKey) -> Option<Self> {
        let note = json!({
            "server_name": server,
            "valid_until_ts": 0,
            "verify_keys": {},
            "old_verify_keys": { &old.id: { "key": old.key, "expired_ts": old.expired_ms } },
            "signatures": {},
        });
        Self::parse(&note.to_string())
    }

    /// Whether it has no signature at all.
    pub fn is_note(&self) -> bool {
        json::get(self.json(), "signatures") == Some("{}")
    }

    /// A notary's word for a key that its operator has pinned or approved, for which it has no
    /// document of the key's own server. It has always expired, so it authenticates no request.
    pub fn vouching(
        server: &str,
        key_id: &str,
        key: &VerifyingKey,
        notary: &SigningKey,
    ) -> Option<Self> {
        let unsigned = json!({
            "server_name": server,
            "valid_until_ts": 0,
            "verify_keys": { key_id: { "key": key } },
            "signatures": {},
        });
        Self::parse(&unsigned.to_string())?.countersigned(notary)
    }

    /// The server whose keys these are.
    pub fn server(&self) -> &str {
        &self.0.server
    }

    /// The document with all its signatures, as canonical JSON.
    pub fn json(&self) -> &str {
        &self.0.json
    }

    /// The bytes that it counts as against a limit. Each key takes about a kilobyte of memory, in
    /// its decompressed copies and in indexes. The limits allow for one key in each document.
    pub fn weight(&self) -> usize {
        self.json().len() + 1024 * self.keys().len().saturating_sub(1)
    }

    /// The same document with one more signature, as a notary hands it out. `None` if that would be
    /// too large for others to read.
    pub fn countersigned(&self, key: &SigningKey) -> Option<Self> {
        let signature = key.sign(signable_json(self.json().as_bytes()).ok()?.as_bytes());
        let all = json::get(self.json(), "signatures")?;
        let by_id = json::get(all, key.server()).unwrap_or("{}");
        let by_id =
            json::with_member(by_id, key.key_id(), &json::quoted(&base64::encode(signature)));
        let all = json::with_member(all, key.server(), &by_id);
        Self::parse(&json::with_member(self.json(), "signatures", &all))
    }

    /// The same document with only the signatures that hold under `keys`. Anybody can add others.
    pub fn with_signatures_under(&self, keys: &Keys) -> Option<Self> {
        let (message, mut kept) = (signable_json(self.json().as_bytes()).ok()?, json!({}));
        for signer in keys.servers() {
            for (id, text) in self.signatures_of(signer) {
                let Some(bytes) = base64::decode_array(&text) else { continue };
                if keys.signer(Signature::new(signer, &id, &bytes), message.as_bytes()).is_ok() {
                    kept[signer][id] = base64::encode(bytes).into();
                }
            }
        }
        Self::parse(&json::with_member(self.json(), "signatures", &kept.to_string()))
    }

    /// When the document expires.
    pub fn valid_until_ms(&self) -> i64 {
        self.0.valid_until_ms
    }

    /// The keys in use, and then the retired ones.
    pub fn keys(&self) -> &[ListedKey] {
        &self.0.keys
    }

    /// The key with this ID.
    pub fn key(&self, id: &str) -> Option<&ListedKey> {
        self.keys().iter().find(|listed| listed.id == id)
    }

    /// The keys that may have made one of the signatures that an event needs.
    pub fn keys_for(&self, event: &Pdu) -> impl Iterator<Item = &ListedKey> {
        let is_needed = event.required_signers().any(|signer| signer == self.server());
        let signatures =
            event.signatures().filter(move |it| is_needed && it.server == self.server());
        signatures.flat_map(|signature| {
            self.keys()
                .iter()
                .filter(move |it| it.id == signature.key_id && signature.hint.fits(&it.key))
        })
    }

    /// The key with this ID, if it may sign requests now: it is not retired, and has not expired.
    pub fn request_key(&self, id: &str, now_ms: i64) -> Option<VerifyingKey> {
        let listed = self.key(id).filter(|it| !it.retired && now_ms < self.valid_until_ms());
        listed.map(|listed| listed.key)
    }

    /// Whether one of the keys that it lists as in use has signed it.
    pub fn is_self_signed(&self) -> bool {
        let mut keys = Keys::default();
        for listed in self.keys().iter().filter(|listed| !listed.retired) {
            keys.insert(self.server(), &listed.id, listed.key);
        }
        self.is_signed_by(self.server(), &keys)
    }

    /// Whether one of `signer`'s signatures holds under one of `keys`.
    pub fn is_signed_by(&self, signer: &str, keys: &Keys) -> bool {
        let signatures = self.signatures_of(signer);
        if signatures.is_empty() {
            return false;
        }
        let Ok(message) = signable_json(self.json().as_bytes()) else { return false };
        signatures.iter().any(|(id, text)| {
            base64::decode_array(text).is_some_and(|bytes| {
                keys.signer(Signature::new(signer, id, &bytes), message.as_bytes()).is_ok()
            })
        })
    }

    /// The IDs of the keys with which `signer` seems to have signed.
    pub fn signature_ids(&self, signer: &str) -> Vec<String> {
        self.signatures_of(signer).into_iter().map(|(id, _)| id).collect()
    }

    fn signatures_of(&self, signer: &str) -> Vec<(String, String)> {
        let all = json::get(self.json(), "signatures");
        let by_id = all.and_then(|all| json::get(all, signer)).into_iter().flat_map(json::members);
        by_id.filter_map(|(id, text)| Some((id.into(), json::string(text)?.into()))).collect()
    }

    fn from_canonical(json: String) -> Option<Self> {
        #[derive(Deserialize)]
        struct Shape {
            server_name: String,
            valid_until_ts: i64,
            verify_keys: BTreeMap<String, Entry>,
            #[serde(default)]
            old_verify_keys: BTreeMap<String, Entry>,
            #[serde(rename = "signatures")]
            _signatures: BTreeMap<String, BTreeMap<String, String>>,
        }
        #[derive(Deserialize)]
        struct Entry {
            key: String,
            expired_ts: Option<json::Raw>,
        }

        let shape = json::from_str::<Shape>(&json).ok()?;
        let current = shape.verify_keys.into_iter().map(|entry| (entry, false));
        let retired = shape.old_verify_keys.into_iter().map(|entry| (entry, true));
        let keys = current.chain(retired).filter_map(|((id, entry), retired)| {
            let key = VerifyingKey::from_base64(&entry.key)?;
            let expiry = entry.expired_ts.filter(|_| retired).and_then(|it| it.get().parse().ok());
            let valid_until_ms = expiry.unwrap_or(shape.valid_until_ts);
            id.starts_with("ed25519:").then_some(ListedKey { id, key, retired, valid_until_ms })
        });
        Some(Self(Arc::new(Parsed {
            keys: keys.collect(),
            server: shape.server_name,
            valid_until_ms: shape.valid_until_ts,
            json: json.as_str().into(),
        })))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn key(server: &str, id: &str) -> SigningKey {
        SigningKey::from_seed(server, id, [id.as_bytes()[0]; 32])
    }

    fn document(valid_until_ms: i64) -> KeyDocument {
        let old = key("a", "old");
        let retired =
            RetiredKey { id: old.key_id().into(), key: old.verifying_key(), expired_ms: 1 };
        KeyDocument::publishing(&key("a", "new"), &[retired], valid_until_ms).unwrap()
    }

    #[test]
    fn only_a_key_that_is_in_use_and_has_not_expired_signs_requests() {
        let (document, new) = (document(1000), key("a", "new").verifying_key());
        assert_eq!(document.request_key("ed25519:new", 999), Some(new));
        assert_eq!(document.request_key("ed25519:new", 1000), None);
        assert_eq!(document.request_key("ed25519:new", 1001), None);
        assert!(document.key("ed25519:old").is_some_and(|it| it.retired));
        assert_eq!(document.request_key("ed25519:old", 0), None);
    }

    #[test]
    fn neither_a_retired_key_nor_a_notary_makes_a_document_self_signed() {
        assert!(document(1000).is_self_signed());
        let mut unsigned: Value = serde_json::from_str(document(1000).json()).unwrap();
        unsigned["signatures"] = json!({});
        for signer in [key("a", "old"), key("notary", "new")] {
            let signed =
                KeyDocument::parse(&unsigned.to_string()).unwrap().countersigned(&signer).unwrap();
            assert_eq!(signed.signature_ids(signer.server()), [signer.key_id()]);
            assert!(!signed.is_self_signed());
        }
    }

    #[test]
    fn a_notary_signs_only_what_others_can_read() {
        let padded = |bytes: usize| {
            let with =
                |padding: &str| json::with_member(document(1).json(), "x", &json::quoted(padding));
            KeyDocument::parse(&with(&"x".repeat(bytes - with("").len()))).unwrap()
        };
        let notary = key("notary", "new");
        let signed = padded(MAX_PUBLISHED_BYTES).countersigned(&notary).unwrap();
        assert_eq!(KeyDocument::parse(signed.json()).unwrap().json(), signed.json());
        assert!(padded(MAX_DOCUMENT_BYTES).countersigned(&notary).is_none());
    }
}
