//! An event as JSON, and the two hashes that are taken of it.
//!
//! | JSON of the event         | without                | gives                  |
//! |---------------------------|------------------------|------------------------|
//! | whole                     | `hashes`, `signatures` | the content hash       |
//! | redacted                  | `signatures`           | the ID; what is signed |

use std::ops::Range;

use ::base64::engine::general_purpose::STANDARD_NO_PAD;
use sha2::{Digest, Sha256};

use super::redaction::Stripped;
use super::{Hashes, Pdu, append};
use crate::json::{self, write_string};
use crate::{EventError, EventId, base64};

const USUAL_HASHES: (&str, &str) = (r#"{"sha256":""#, r#""}"#);

/// An event's canonical JSON without `hashes` and `signatures`, and the places where those go.
struct Outline {
    json: Vec<u8>,
    content: Range<usize>,
    hashes_at: usize,
    signatures_at: usize,
}

impl Pdu {
    /// This copy in canonical JSON, as it is sent to other servers.
    pub fn to_json(&self) -> String {
        let mut outline = self.outline(None);
        let signatures = self.signatures_json();
        insert(
            &mut outline.json,
            outline.signatures_at,
            &[br#""signatures":"#, signatures.as_bytes(), b","],
        );
        json::into_text(self.with_hashes(outline))
    }

    /// What servers sign, and what the ID is the hash of.
    pub fn signed_bytes(&self) -> Vec<u8> {
        self.with_hashes(self.outline(self.strip().as_ref()))
    }

    /// A member of `hashes` beside the content hash, as JSON.
    pub fn extra_hash(&self, name: &str) -> Option<&str> {
        let Hashes::Odd(hashes) = self.hashes else { return None };
        json::get(self.str(hashes), name)
    }

    /// This whole event, unsigned, with a further member in `hashes`. A redaction keeps it, and the
    /// event's ID covers it.
    pub fn with_extra_hash(&self, name: &str, value: &str) -> Result<Pdu, EventError> {
        let Outline { mut json, hashes_at, .. } = self.outline(None);
        let hashes =
            serde_json::json!({name: value, "sha256": base64::encode(self.content_hash())});
        insert(
            &mut json,
            hashes_at,
            &[br#""hashes":"#, hashes.to_string().as_bytes(), br#","signatures":{},"#],
        );
        Pdu::parse(&json, self.version())
    }

    /// Takes in the `hashes` that the event came with, as canonical JSON.
    pub(super) fn set_hashes(&mut self, hashes: &str) -> Result<(), EventError> {
        let (before, after) = USUAL_HASHES;
        let usual = hashes.strip_prefix(before).and_then(|rest| rest.strip_suffix(after));
        self.hashes = match usual.and_then(|text| base64::decode_hash(&STANDARD_NO_PAD, text)) {
            Some(hash) => Hashes::Usual(hash),
            None if claimed_hash(hashes).is_some() => {
                Hashes::Odd(append(&mut self.text, &[hashes]))
            }
            None => {
                let must = "map algorithms, sha256 among them, to base64";
                return Err(EventError::Malformed { field: "hashes", must });
            }
        };
        Ok(())
    }

    /// Computes the ID, and whether the content hash matches. Returns false if it does not and the
    /// copy has parts that redaction strips: nothing vouches for those.
    #[must_use]
    pub(super) fn identify(&mut self) -> bool {
        let stripped = self.strip();
        let mut outline = self.outline(None);
        // Both hashes start with the same bytes, a good third of the event, unless extra fields go.
        let shared = match &stripped {
            None => outline.hashes_at,
            Some(it) if it.extra.len() == self.str(self.extra).len() => outline.content.start,
            Some(_) => 0,
        };
        let mut id = Sha256::new_with_prefix(&outline.json[..shared]);
        let content_hash = id.clone().chain_update(&outline.json[shared..]).finalize();
        self.compare_content_hash(content_hash.into());

        match &stripped {
            None => {}
            Some(stripped) if shared > 0 => outline.shorten_content(&stripped.content),
            Some(stripped) => outline = self.outline(Some(stripped)),
        }
        id.update(&self.with_hashes(outline)[shared..]);
        self.set_id(EventId::from_bytes(id.finalize().into()));
        self.whole || stripped.is_none()
    }

    /// Like [`identify`](Self::identify), for a copy that is taken to be redacted whatever its
    /// content hashes to. That spares one of the two hashes.
    #[must_use]
    pub(super) fn identify_redacted(&mut self) -> bool {
        self.set_id(EventId::from_bytes(
            Sha256::digest(self.with_hashes(self.outline(None))).into(),
        ));
        self.strip().is_none()
    }

    /// The hash of this copy as it is.
    pub(super) fn content_hash(&self) -> [u8; 32] {
        Sha256::digest(self.outline(None).json).into()
    }

    fn compare_content_hash(&mut self, actual: [u8; 32]) {
        match self.hashes {
            Hashes::Implied => self.hashes = Hashes::Usual(actual),
            Hashes::Usual(claimed) => self.whole = claimed == actual,
            Hashes::Odd(hashes) => {
                self.whole =
                    claimed_hash(self.str(hashes)).is_some_and(|claimed| claimed == actual);
            }
        }
    }

    fn with_hashes(&self, outline: Outline) -> Vec<u8> {
        const KEY: &[u8] = br#""hashes":"#;
        let Outline { mut json, hashes_at, .. } = outline;
        let hash = match self.hashes {
            Hashes::Usual(hash) => hash,
            Hashes::Implied => self.content_hash(),
            Hashes::Odd(hashes) => {
                insert(&mut json, hashes_at, &[KEY, self.str(hashes).as_bytes(), b","]);
                return json;
            }
        };
        let (before, after) = USUAL_HASHES;
        let hash = base64::STANDARD_PAIRS.encode_hash(&hash);
        insert(&mut json, hashes_at, &[KEY, before.as_bytes(), &hash, after.as_bytes(), b","]);
        json
    }

    /// The outline of this copy, or of what is left of it after redaction.
    fn outline(&self, stripped: Option<&Stripped>) -> Outline {
        let (content, extra) = match stripped {
            Some(stripped) => (&*stripped.content, stripped.extra.as_str()),
            None => (self.content(), self.str(self.extra)),
        };
        let mut out = Vec::with_capacity(self.text.len() + 47 * self.edges.len() + 256);
        out.push(b'{');
        let mut object = ObjectWriter { out, extra: json::members(extra).peekable() };
        object.member("auth_events", |out| write_ids(self.auth_events(), out));
        object.member("content", |out| out.extend_from_slice(content.as_bytes()));
        let content_end = object.out.len() - 1;
        object.member("depth", |out| write_integer(self.depth, out));
        let hashes_at = object.place_of("hashes");
        object.member("origin_server_ts", |out| write_integer(self.origin_server_ts, out));
        object.member("prev_events", |out| write_ids(self.prev_events(), out));
        if !self.has_derived_room_id() {
            object.member("room_id", |out| write_string(self.room_id(), out));
        }
        object.member("sender", |out| write_string(self.sender(), out));
        let signatures_at = object.place_of("signatures");
        if let Some(state_key) = self.state_key() {
            object.member("state_key", |out| write_string(state_key, out));
        }
        object.member("type", |out| write_string(self.event_type(), out));
        let content = content_end - content.len()..content_end;
        Outline { json: object.finish(), content, hashes_at, signatures_at }
    }
}

impl Outline {
    fn shorten_content(&mut self, content: &str) {
        let end = self.content.start + content.len();
        self.json[self.content.start..end].copy_from_slice(content.as_bytes());
        let removed = self.json.drain(end..self.content.end).len();
        self.content.end = end;
        self.hashes_at -= removed;
        self.signatures_at -= removed;
    }
}

/// The content hash that `hashes` claims, if it is an object of strings that claims one.
fn claimed_hash(hashes: &str) -> Option<Vec<u8>> {
    if !json::members(hashes).all(|(_, hash)| hash.starts_with('"')) {
        return None;
    }
    base64::decode(&json::string(json::get(hashes, "sha256")?)?)
}

/// Writes an object's known members, given in order, with the extra ones merged in among them.
struct ObjectWriter<Extra: Iterator> {
    out: Vec<u8>,
    extra: std::iter::Peekable<Extra>,
}

impl<'a, Extra: Iterator<Item = (std::borrow::Cow<'a, str>, &'a str)>> ObjectWriter<Extra> {
    #[inline(always)]
    fn member(&mut self, key: &str, write_value: impl FnOnce(&mut Vec<u8>)) {
        self.place_of(key);
        self.out.push(b'"');
        self.out.extend_from_slice(key.as_bytes());
        self.out.extend_from_slice(b"\":");
        write_value(&mut self.out);
        self.out.push(b',');
    }

    /// Where a member with this key goes.
    #[inline(always)]
    fn place_of(&mut self, key: &str) -> usize {
        while self.extra.peek().is_some_and(|(extra_key, _)| **extra_key < *key) {
            self.write_extra();
        }
        self.out.len()
    }

    fn write_extra(&mut self) {
        if let Some((key, value)) = self.extra.next() {
            write_string(&key, &mut self.out);
            self.out.push(b':');
            self.out.extend_from_slice(value.as_bytes());
            self.out.push(b',');
        }
    }

    fn finish(mut self) -> Vec<u8> {
        while self.extra.peek().is_some() {
            self.write_extra();
        }
        self.out.pop();
        self.out.push(b'}');
        self.out
    }
}

fn write_ids(ids: &[EventId], out: &mut Vec<u8>) {
    out.push(b'[');
    for (index, id) in ids.iter().enumerate() {
        if index > 0 {
            out.push(b',');
        }
        out.extend_from_slice(b"\"$");
        out.extend_from_slice(&id.base64());
        out.push(b'"');
    }
    out.push(b']');
}

fn write_integer(integer: impl itoa::Integer, out: &mut Vec<u8>) {
    out.extend_from_slice(itoa::Buffer::new().format(integer).as_bytes());
}

#[inline(always)]
fn insert(json: &mut Vec<u8>, mut at: usize, pieces: &[&[u8]]) {
    let (end, len) = (json.len(), pieces.iter().map(|piece| piece.len()).sum::<usize>());
    json.resize(end + len, 0);
    json.copy_within(at..end, at + len);
    for piece in pieces {
        json[at..at + piece.len()].copy_from_slice(piece);
        at += piece.len();
    }
}
