//! Servers' Ed25519 keys.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::{Arc, LazyLock};

use curve25519_dalek::Scalar;
use curve25519_dalek::constants::EIGHT_TORSION;
use ed25519_dalek::{Signer, Verifier};
use sha2::{Digest, Sha512};

use crate::{KeyError, SignatureError, base64};

/// What every key ID starts with.
pub(crate) const KEY_ID_PREFIX: &str = "ed25519:";

/// The keys that we know, by server and key ID. They only accumulate.
///
/// A server copies all of them whenever it has learnt one, so copies share each server's keys.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Keys(BTreeMap<Arc<str>, Arc<ServerKeys>>);

/// In the order of their IDs. There is mostly one, for which a map would take 2.5 KB.
type ServerKeys = Vec<(String, VerifyingKey)>;

impl Keys {
    /// Learns a key, and says whether its ID is new. A known ID keeps the key that it has.
    pub fn insert(&mut self, server: &str, key_id: &str, key: VerifyingKey) -> bool {
        let Err(at) = place(self.0.get(server).map_or(&[], |keys| keys), key_id) else {
            return false;
        };
        let empty = || Arc::new(Vec::with_capacity(1));
        let keys = self.0.entry(server.into()).or_insert_with(empty);
        Arc::make_mut(keys).insert(at, (key_id.into(), key));
        true
    }

    /// Drops all keys of a server.
    pub fn forget(&mut self, server: &str) {
        self.0.remove(server);
    }

    /// A server's key.
    pub fn get(&self, server: &str, key_id: &str) -> Option<&VerifyingKey> {
        let keys = self.0.get(server)?;
        Some(&keys[place(keys, key_id).ok()?].1)
    }

    /// Whether any key of `server` is here.
    pub fn knows(&self, server: &str) -> bool {
        self.0.contains_key(server)
    }

    /// One server's key IDs and keys, in order.
    pub fn of(&self, server: &str) -> impl Iterator<Item = (&str, &VerifyingKey)> {
        self.0
            .get(server)
            .into_iter()
            .flat_map(|keys| keys.iter())
            .map(|(key_id, key)| (key_id.as_str(), key))
    }

    /// Every server, key ID and key, in order.
    pub fn iter(&self) -> impl Iterator<Item = (&str, &str, &VerifyingKey)> {
        self.0.iter().flat_map(|(server, keys)| {
            keys.iter().map(move |(key_id, key)| (&**server, key_id.as_str(), key))
        })
    }

    /// Reads `{"server": {"ed25519:id": "unpadded base64"}}`.
    pub fn from_json(json: &[u8]) -> Result<Self, KeyError> {
        let file: BTreeMap<String, BTreeMap<String, String>> = serde_json::from_slice(json)
            .map_err(|error| {
                KeyError(format!(r#"expected {{"server": {{"ed25519:id": "key"}}}}: {error}"#))
            })?;
        let mut keys = Self::default();
        for (server, by_id) in &file {
            for (key_id, text) in by_id {
                let key = VerifyingKey::from_base64(text)
                    .filter(|_| key_id.starts_with(KEY_ID_PREFIX))
                    .ok_or_else(|| KeyError(format!("{key_id} of {server} is no Ed25519 key")))?;
                keys.insert(server, key_id, key);
            }
        }
        Ok(keys)
    }

    /// Writes what [`from_json`](Self::from_json) reads.
    pub fn to_json(&self) -> String {
        let by_id = |server| BTreeMap::from_iter(self.of(server));
        let file = BTreeMap::from_iter(self.0.keys().map(|server| (&**server, by_id(server))));
        serde_json::to_string(&file).expect("maps of strings are JSON")
    }

    /// The rule for "signed by this server": at least one of its signatures is under a key that we
    /// know, and `check` passes every such one.
    pub(crate) fn check_signatures<'a>(
        &self,
        server: &str,
        signatures: impl Iterator<Item = (&'a str, &'a [u8; 64])>,
        mut check: impl FnMut(&VerifyingKey, &[u8; 64]) -> bool,
    ) -> Result<(), SignatureError> {
        let (mut any_known, mut unknown) = (false, None);
        for (key_id, signature) in signatures {
            match self.get(server, key_id) {
                Some(key) if check(key, signature) => any_known = true,
                Some(_) => {
                    return Err(SignatureError::Bad {
                        server: server.into(),
                        key_id: key_id.into(),
                    });
                }
                None => unknown = unknown.or(Some(key_id)),
            }
        }
        match unknown {
            _ if any_known => Ok(()),
            Some(key_id) => {
                Err(SignatureError::UnknownKey { server: server.into(), key_id: key_id.into() })
            }
            None => Err(SignatureError::Missing { server: server.into() }),
        }
    }
}

fn place(keys: &[(String, VerifyingKey)], key_id: &str) -> Result<usize, usize> {
    keys.binary_search_by(|(id, _)| id.as_str().cmp(key_id))
}

/// A public key, decompressed once so that it can be used many times.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct VerifyingKey {
    pub(crate) point: ed25519_dalek::VerifyingKey,
    /// Anyone can sign for a key of small order, so nothing counts as signed by one.
    pub(crate) has_small_order: bool,
}

impl VerifyingKey {
    /// The key with this encoding, if it is a point of the curve.
    pub fn from_bytes(bytes: &[u8; 32]) -> Option<Self> {
        ed25519_dalek::VerifyingKey::from_bytes(bytes).ok().map(Self::new)
    }

    /// Reads what [`Display`](fmt::Display) writes: unpadded base64.
    pub fn from_base64(text: &str) -> Option<Self> {
        Self::from_bytes(&base64::decode_array(text)?)
    }

    /// The key's encoding.
    pub fn as_bytes(&self) -> &[u8; 32] {
        self.point.as_bytes()
    }

    /// Checks a signature as libsodium does: without the cofactor, and refusing small-order points.
    #[must_use]
    pub fn verify(&self, message: &[u8], signature: &[u8; 64]) -> bool {
        // This is dalek's `verify_strict`, less the decompression of R, which is a tenth of its
        // cost.
        !self.involves_small_order(signature)
            && self.point.verify(message, &signature.into()).is_ok()
    }

    /// Whether the key or R has a small order. Only a reduced y can pass, and its bytes tell.
    pub(crate) fn involves_small_order(&self, signature: &[u8; 64]) -> bool {
        static SMALL_ORDER: LazyLock<[[u8; 32]; 8]> =
            LazyLock::new(|| EIGHT_TORSION.map(|point| point.compress().0));
        let has_y_of = |point: &[u8; 32]| {
            signature[..31] == point[..31] && (signature[31] ^ point[31]) & 0x7f == 0
        };
        self.has_small_order || SMALL_ORDER.iter().any(has_y_of)
    }

    /// The k of a signature: the hash of R, the key and the message.
    pub(crate) fn challenge(&self, r: &[u8; 32], message: &[u8]) -> Scalar {
        let hash =
            Sha512::new().chain_update(r).chain_update(self.as_bytes()).chain_update(message);
        Scalar::from_bytes_mod_order_wide(&hash.finalize().into())
    }

    fn new(point: ed25519_dalek::VerifyingKey) -> Self {
        Self { point, has_small_order: point.is_weak() }
    }
}

impl fmt::Display for VerifyingKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&base64::encode(self.as_bytes()))
    }
}

impl fmt::Debug for VerifyingKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

impl serde::Serialize for VerifyingKey {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

/// A server's secret key, with the names under which others know it.
#[derive(Clone, Debug)]
pub struct SigningKey {
    server: String,
    key_id: String,
    secret: ed25519_dalek::SigningKey,
}

impl SigningKey {
    /// The key that grows from a seed. `ed25519:` is put before a key ID that lacks it.
    pub fn from_seed(server: &str, key_id: &str, seed: [u8; 32]) -> Self {
        let name = key_id.strip_prefix(KEY_ID_PREFIX).unwrap_or(key_id);
        Self {
            server: server.into(),
            key_id: format!("{KEY_ID_PREFIX}{name}"),
            secret: seed.into(),
        }
    }

    /// Reads the first key of a file in Synapse's format: `ed25519 <name> <seed in base64>`.
    pub fn from_file_text(server: &str, text: &str) -> Result<Self, KeyError> {
        let words: Vec<_> = text.split_whitespace().take(3).collect();
        if let ["ed25519", name, seed] = words[..]
            && let Some(seed) = base64::decode_array(seed)
        {
            return Ok(Self::from_seed(server, name, seed));
        }
        Err(KeyError("expected a signing key: `ed25519 <name> <32 bytes in base64>`".into()))
    }

    /// Writes what [`from_file_text`](Self::from_file_text) reads. It is the secret.
    pub fn to_file_text(&self) -> String {
        let name = &self.key_id[KEY_ID_PREFIX.len()..];
        format!("ed25519 {name} {}\n", base64::encode(self.secret.as_bytes()))
    }

    /// The server that this key belongs to.
    pub fn server(&self) -> &str {
        &self.server
    }

    /// The key ID, such as `ed25519:a`.
    pub fn key_id(&self) -> &str {
        &self.key_id
    }

    /// The public half.
    pub fn verifying_key(&self) -> VerifyingKey {
        VerifyingKey::new(self.secret.verifying_key())
    }

    /// Signs some bytes.
    pub fn sign(&self, message: &[u8]) -> [u8; 64] {
        self.secret.sign(message).to_bytes()
    }
}
