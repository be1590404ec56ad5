//! Servers' Ed25519 keys.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::{Arc, LazyLock};

use curve25519_dalek::Scalar;
use curve25519_dalek::constants::EIGHT_TORSION;
use ed25519_dalek::{Signer, Verifier};
use serde_json::Value;
use sha2::{Digest, Sha512};

use crate::json::{self, RawRef};
use crate::{KeyError, SignatureError, base64};

/// What every key ID starts with.
pub(crate) const KEY_ID_PREFIX: &str = "ed25519:";

/// Public keys, by server and key ID. One ID may have several keys, because a server can show
/// different keys under the same ID to different parties.
///
/// A server copies all of them whenever it has learnt one, so copies share each server's keys.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Keys(BTreeMap<Arc<str>, Arc<ServerKeys>>);

/// In the order of their IDs, then of their bytes. There is mostly one, for which a map would take 2.5 KB.
type ServerKeys = Vec<(String, VerifyingKey)>;

/// The first bytes of the key that verified a signature, so that the next server to check it need
/// not try every key with that ID. It is not trusted: a wrong hint only makes its own copy unusable.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct KeyHint(pub(crate) [u8; 4]);

impl KeyHint {
    /// The hint of a signature that may be by any key with its ID.
    pub const NONE: Self = Self([0; 4]);

    /// Whether a signature with this hint may be by this key.
    pub fn fits(self, key: &VerifyingKey) -> bool {
        self == Self::NONE || self == Self::of(key)
    }

    pub(crate) fn of(key: &VerifyingKey) -> Self {
        Self(std::array::from_fn(|index| key.as_bytes()[index]))
    }
}

/// The elements of an array, or any other value alone.
fn as_list(value: &str) -> Vec<&str> {
    let list = json::from_str::<Vec<RawRef>>(value);
    list.map_or_else(|_| vec![value], |list| list.iter().map(RawRef::get).collect())
}

/// The documents in a notary's answer, or else what [`as_list`] gives. A key document may have a
/// field `server_keys` too, and a server may have that name.
fn documents_in(value: &str) -> Vec<&str> {
    let fields = json::from_str::<BTreeMap<String, RawRef>>(value).unwrap_or_default();
    let listed = fields.get("server_keys").map(RawRef::get);
    let listed = listed.filter(|it| it.starts_with('[') && !fields.contains_key("server_name"));
    as_list(listed.unwrap_or(value))
}

impl Keys {
    /// Adds a key beside any others with its ID, and says whether it is new.
    pub fn insert(&mut self, server: &str, key_id: &str, key: VerifyingKey) -> bool {
        let wanted = (key_id, key.as_bytes());
        let found =
            self.slice(server).binary_search_by(|(id, it)| (&**id, it.as_bytes()).cmp(&wanted));
        let Err(at) = found else { return false };
        let empty = || Arc::new(Vec::with_capacity(1));
        let keys = self.0.entry(server.into()).or_insert_with(empty);
        Arc::make_mut(keys).insert(at, (key_id.into(), key));
        true
    }

    /// Adds all keys of `other`.
    pub fn extend(&mut self, other: &Keys) {
        for (server, key_id, key) in other.iter() {
            self.insert(server, key_id, *key);
        }
    }

    /// The keys of these servers alone. The copy shares its memory with the original.
    pub fn only_of(&self, servers: impl IntoIterator<Item = impl AsRef<str>>) -> Keys {
        let held = servers.into_iter().filter_map(|server| self.0.get_key_value(server.as_ref()));
        Self(held.map(|(server, keys)| (server.clone(), keys.clone())).collect())
    }

    /// The servers that have a key here, in order.
    pub fn servers(&self) -> impl Iterator<Item = &str> {
        self.0.keys().map(|server| &**server)
    }

    /// Whether there are no keys at all.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Drops all keys of a server.
    pub fn forget(&mut self, server: &str) {
        self.0.remove(server);
    }

    /// One of a server's keys with this ID. To check a signature, use [`signer`](Self::signer).
    pub fn get(&self, server: &str, key_id: &str) -> Option<&VerifyingKey> {
        self.with_id(server, key_id).next()
    }

    /// All of a server's keys with this ID.
    pub fn with_id<'a>(
        &'a self,
        server: &str,
        key_id: &str,
    ) -> impl ExactSizeIterator<Item = &'a VerifyingKey> + Clone + use<'a> {
        let keys = self.slice(server);
        let keys = &keys[keys.partition_point(|(id, _)| **id < *key_id)..];
        keys[..keys.partition_point(|(id, _)| id == key_id)].iter().map(|(_, key)| key)
    }

    /// Whether this very key is here.
    pub fn contains(&self, server: &str, key_id: &str, key: &VerifyingKey) -> bool {
        self.with_id(server, key_id).any(|known| known == key)
    }

    /// The key under which a signature on `message` holds.
    pub fn signer(
        &self,
        signature: Signature,
        message: &[u8],
    ) -> Result<&VerifyingKey, SignatureError> {
        let mut candidates = self.candidates(signature).peekable();
        candidates.peek().ok_or_else(|| signature.unknown_key())?;
        candidates.find(|key| key.verify(message, signature.bytes)).ok_or_else(|| signature.bad())
    }

    /// The one key under which a signature can hold. Where there is a single candidate, the
    /// signature is **not** checked and `message` is not called, so that the caller can use a batch.
    pub fn candidate<M: AsRef<[u8]>>(
        &self,
        signature: Signature,
        message: impl FnOnce() -> M,
    ) -> Result<&VerifyingKey, SignatureError> {
        let mut candidates = self.candidates(signature);
        match (candidates.next(), candidates.next()) {
            (Some(only), None) => Ok(only),
            (None, _) => Err(signature.unknown_key()),
            _ => self.signer(signature, message().as_ref()),
        }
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

    /// Reads `{"server": {"ed25519:id": "unpadded base64"}}`, where a list of keys may stand in
    /// for one key. A malformed entry is an error: [`read_file`](Self::read_file) passes over it.
    pub fn from_json(json: &[u8]) -> Result<Self, KeyError> {
        let (keys, problems) = Self::read_file(json)?;
        problems.into_iter().next().map_or(Ok(keys), Err)
    }

    /// Reads the good entries of a keys file, and says what is wrong with each of the others.
    ///
    /// The file may also hold key documents as servers publish them: alone, one after another, in
    /// a list, or in a notary's answer. Whoever gives such a file vouches for it, so their
    /// signatures are not checked.
    pub fn read_file(json: &[u8]) -> Result<(Self, Vec<KeyError>), KeyError> {
        let (mut keys, mut problems) = (Self::default(), Vec::new());
        for value in Self::values_in_file(json)? {
            match json::canonical_with_any_numbers(value.as_bytes()) {
                Ok(object) if object.starts_with('{') => keys.read_object(&object, &mut problems),
                _ => problems.push(KeyError("an entry is no key document".into())),
            }
        }
        Ok((keys, problems))
    }

    /// The JSON values of such a file, of which at least one is an object.
    pub fn values_in_file(json: &[u8]) -> Result<Vec<&str>, KeyError> {
        let unusable = |error: &dyn fmt::Display| {
            KeyError(format!(r#"expected {{"server": {{"ed25519:id": "key"}}}}: {error}"#))
        };
        let text = str::from_utf8(json).map_err(|it| unusable(&it))?;
        let values =
            json::split_values(without_byte_order_mark(text)).map_err(|it| unusable(&it))?;
        let listed = Vec::from_iter(values.into_iter().flat_map(documents_in));
        match listed.iter().any(|value| value.starts_with('{')) {
            true => Ok(listed),
            false => Err(unusable(&"there is no such object")),
        }
    }

    /// The server, the ID and the `expired_ts` of each key that such a file's documents have retired.
    pub fn retirements_in_file(json: &[u8]) -> Result<Vec<(String, String, i64)>, KeyError> {
        let mut retired = Vec::new();
        for value in Self::values_in_file(json)? {
            let document = json::canonical_with_any_numbers(value.as_bytes()).unwrap_or_default();
            let field = |name| json::get(&document, name).unwrap_or("{}");
            let Some(server) = json::string(field("server_name")) else { continue };
            for (key_id, listed) in json::members(field("old_verify_keys")) {
                let expired_ms = json::get(listed, "expired_ts").and_then(json::integer);
                retired.push((server.to_string(), key_id.into(), expired_ms.unwrap_or(i64::MAX)));
            }
        }
        Ok(retired)
    }

    /// Reads a key document, which speaks for its own server alone, or else keys by their servers.
    fn read_object(&mut self, object: &str, problems: &mut Vec<KeyError>) {
        let Some(server) = json::get(object, "server_name").and_then(json::string) else {
            return json::members(object)
                .for_each(|(server, by_id)| self.read_entry(&server, by_id, problems));
        };
        self.read_entry(&server, json::get(object, "verify_keys").unwrap_or_default(), problems);
        if let Some(retired) = json::get(object, "old_verify_keys").filter(|it| *it != "null") {
            self.read_entry(&server, retired, problems);
        }
    }

    /// Reads one server's keys by their IDs. In a key document, each is an object with a `key`.
    fn read_entry(&mut self, server: &str, by_id: &str, problems: &mut Vec<KeyError>) {
        if !by_id.starts_with('{') {
            problems.push(KeyError(format!("the entry of {server} is no object of key IDs")));
        }
        for (key_id, listed) in json::members(by_id) {
            for text in as_list(json::get(listed, "key").unwrap_or(listed)) {
                let key = json::string(text).and_then(|text| VerifyingKey::from_base64(&text));
                match key.filter(|_| key_id.starts_with(KEY_ID_PREFIX)) {
                    Some(key) => drop(self.insert(server, &key_id, key)),
                    None => {
                        problems.push(KeyError(format!("{key_id} of {server} is no Ed25519 key")))
                    }
                }
            }
        }
    }

    /// How many keys of a server there are.
    pub fn count_of(&self, server: &str) -> usize {
        self.slice(server).len()
    }

    /// Writes what [`from_json`](Self::from_json) reads.
    pub fn to_json(&self) -> String {
        let listed = |alike: &[(String, VerifyingKey)]| match alike {
            [(_, only)] => Value::from(only.to_string()),
            several => several.iter().map(|(_, key)| key.to_string()).collect(),
        };
        let file = self.0.iter().map(|(server, keys)| {
            let by_id = keys.chunk_by(|a, b| a.0 == b.0).map(|it| (&*it[0].0, listed(it)));
            (&**server, BTreeMap::from_iter(by_id))
        });
        serde_json::to_string(&BTreeMap::from_iter(file)).expect("maps of strings are JSON")
    }

    /// The rule for "signed by this server": at least one of its signatures is under a key that we
    /// know, and `check` passes every such one.
    pub(crate) fn check_signatures<'a>(
        &self,
        server: &str,
        message: &[u8],
        signatures: impl Iterator<Item = Signature<'a>>,
        mut check: impl FnMut(&VerifyingKey, &[u8], &[u8; 64]) -> bool,
    ) -> Result<(), SignatureError> {
        let (mut any_known, mut unknown) = (false, None);
        for signature in signatures {
            match self.candidate(signature, || message) {
                Ok(key) if check(key, message, signature.bytes) => any_known = true,
                Err(error @ SignatureError::UnknownKey { .. }) => unknown = unknown.or(Some(error)),
                _ => return Err(signature.bad()),
            }
        }
        match any_known {
            true => Ok(()),
            false => {
                Err(unknown.unwrap_or_else(|| SignatureError::Missing { server: server.into() }))
            }
        }
    }

    fn candidates(&self, signature: Signature) -> impl Iterator<Item = &VerifyingKey> + use<'_> {
        let hint = signature.hint;
        let with_id = self.with_id(signature.server, signature.key_id);
        with_id.filter(move |key| hint.fits(key))
    }

    fn slice(&self, server: &str) -> &[(String, VerifyingKey)] {
        self.0.get(server).map_or(&[], |keys| keys)
    }
}

/// Editors on Windows begin a file with one.
fn without_byte_order_mark(text: &str) -> &str {
    text.trim_start_matches('\u{feff}')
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
        let words: Vec<_> = without_byte_order_mark(text).split_whitespace().take(3).collect();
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

/// A signature that a copy carries, right or wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Signature<'a> {
    /// The server that it is filed under.
    pub server: &'a str,
    /// The key ID that it is filed under.
    pub key_id: &'a str,
    /// The signature itself.
    pub bytes: &'a [u8; 64],
    /// Which of the keys with that ID verified it. Only the packed form carries this.
    pub hint: KeyHint,
}

impl<'a> Signature<'a> {
    /// A signature that may be by any of the keys with its ID.
    pub fn new(server: &'a str, key_id: &'a str, bytes: &'a [u8; 64]) -> Self {
        Self { server, key_id, bytes, hint: KeyHint::NONE }
    }

    /// The error for a signature that holds under none of the keys with its ID.
    pub fn bad(self) -> SignatureError {
        SignatureError::Bad { server: self.server.into(), key_id: self.key_id.into() }
    }

    pub(crate) fn unknown_key(self) -> SignatureError {
        SignatureError::UnknownKey { server: self.server.into(), key_id: self.key_id.into() }
    }
}
