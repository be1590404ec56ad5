//! Event IDs.

use std::cmp::Ordering;
use std::fmt;
use std::str::FromStr;

use base64::engine::general_purpose::URL_SAFE_NO_PAD;

use crate::EventError;
use crate::base64::{HASH_CHARS, URL_SAFE_PAIRS, decode_hash};

/// An event's reference hash, written as `$` and unpadded URL-safe base64.
///
/// IDs are ordered as their text is, since state resolution breaks ties by that.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct EventId([u8; 32]);

impl EventId {
    /// The ID with this hash.
    pub const fn from_bytes(bytes: [u8; 32]) -> Self {
        Self(bytes)
    }

    /// The hash.
    pub const fn as_bytes(&self) -> &[u8; 32] {
        &self.0
    }

    /// The ID of the version 12 room that this event creates.
    pub fn to_room_id(&self) -> String {
        format!("!{}", &self.to_string()[1..])
    }

    /// The create event that the ID of a version 12 room names.
    pub fn from_room_id(room_id: &str) -> Option<Self> {
        decode_hash(&URL_SAFE_NO_PAD, room_id.strip_prefix('!')?).map(Self)
    }

    /// The text after the `$`.
    pub(crate) fn base64(&self) -> [u8; HASH_CHARS] {
        URL_SAFE_PAIRS.encode_hash(&self.0)
    }

    /// The character that stands for this bit of the hash, among others.
    fn character_at_bit(&self, bit: usize) -> u8 {
        const ALPHABET: &[u8; 64] =
            b"ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_";
        let start = bit - bit % 6;
        let next_byte = self.0.get(start / 8 + 1).copied().unwrap_or(0);
        let window = u16::from_be_bytes([self.0[start / 8], next_byte]);
        ALPHABET[usize::from(window >> (10 - start % 8)) & 63]
    }
}

impl Ord for EventId {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        let Some(byte) = (0..32).find(|&at| self.0[at] != other.0[at]) else {
            return Ordering::Equal;
        };
        let bit = byte * 8 + (self.0[byte] ^ other.0[byte]).leading_zeros() as usize;
        self.character_at_bit(bit).cmp(&other.character_at_bit(bit))
    }
}

impl PartialOrd for EventId {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl FromStr for EventId {
    type Err = EventError;

    fn from_str(text: &str) -> Result<Self, EventError> {
        let hash = text.strip_prefix('$').and_then(|text| decode_hash(&URL_SAFE_NO_PAD, text));
        hash.map(Self).ok_or(EventError::Malformed {
            field: "event_id",
            must: "be `$` and 43 characters of URL-safe base64",
        })
    }
}

impl fmt::Display for EventId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "${}", str::from_utf8(&self.base64()).map_err(|_| fmt::Error)?)
    }
}

impl fmt::Debug for EventId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

impl serde::Serialize for EventId {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl<'de> serde::Deserialize<'de> for EventId {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        String::deserialize(deserializer)?.parse().map_err(serde::de::Error::custom)
    }
}
