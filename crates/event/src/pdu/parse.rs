//! Reading an event from JSON.

use std::borrow::Cow;

use smallvec::SmallVec;

use super::limits::{MAX_INPUT_BYTES, MAX_SIGNER_BYTES, require};
use super::redaction::extra_object;
use super::{CREATE, Fields, Pdu};
use crate::keys::KEY_ID_PREFIX;
use crate::{EventError, EventId, RoomVersion, base64, json};

/// Top-level fields that no hash or signature covers, so that any relay may have written them.
/// The last three are covered by the spec's content hash, but not by Synapse's.
const DROPPED: &[&str] = &["unsigned", "event_id", "age_ts", "destinations", "outlier"];

impl Pdu {
    /// Reads an event in the federation's format, and checks its shape and its limits.
    ///
    /// A copy whose content hash does not match gives the redacted copy. What nothing vouches for
    /// is dropped: `unsigned`, `event_id`, and signatures that are not Ed25519's 64 bytes.
    pub fn parse(json: &[u8], version: RoomVersion) -> Result<Pdu, EventError> {
        let event = Self::parse_stored(json, version)?;
        event.check_size().map(|()| event)
    }

    /// Like [`parse`](Self::parse), for what we have stored ourselves. Earlier releases could sign
    /// an event that was a few bytes too large, and its room must still open.
    pub fn parse_stored(json: &[u8], version: RoomVersion) -> Result<Pdu, EventError> {
        let canonical = canonical_event(json)?;
        let members = Members::split(&canonical);
        let mut event = members.to_event(version)?;
        event.set_hashes(members.hashes.ok_or(EventError::Missing("hashes"))?)?;
        event.add_signatures(members.signatures.unwrap_or("{}"))?;
        event.identified()
    }

    /// Makes a whole, unsigned event from JSON that lacks its content hash, such as the template
    /// that `make_join` returns. Any `hashes` and `signatures` in it are ignored.
    pub fn from_unhashed_json(json: &[u8], version: RoomVersion) -> Result<Pdu, EventError> {
        Members::split(&canonical_event(json)?).to_event(version)?.finish()
    }

    /// Checks and hashes a newly assembled event.
    pub(super) fn finish(self) -> Result<Pdu, EventError> {
        let event = self.identified()?;
        event.check_size().map(|()| event)
    }

    fn identified(mut self) -> Result<Pdu, EventError> {
        self.check_fields()?;
        // If the damage lay only in what redaction strips, a second look finds a whole copy.
        while !self.identify() {
            self = self.redacted();
        }
        Ok(self)
    }

    fn add_signatures(&mut self, signatures: &str) -> Result<(), EventError> {
        let must_start = |value: &str, first: char| {
            require(value.starts_with(first), "signatures", "map servers to key IDs to strings")
        };
        must_start(signatures, '{')?;
        for (server, by_key) in json::members(signatures) {
            must_start(by_key, '{')?;
            for (key_id, signature) in json::members(by_key) {
                must_start(signature, '"')?;
                let bytes = json::string(signature).and_then(|text| base64::decode_array(&text));
                let is_usable =
                    key_id.starts_with(KEY_ID_PREFIX) && server.len() <= MAX_SIGNER_BYTES;
                if let Some(bytes) = bytes.filter(|_| is_usable) {
                    self.set_signature(&server, &[&key_id], bytes);
                }
            }
        }
        Ok(())
    }
}

/// Whether a top-level field is one of those that [`Pdu::extra`] holds.
pub(super) fn is_extra(key: &str) -> bool {
    !DROPPED.contains(&key) && Members::default().slot(key).is_none()
}

fn canonical_event(json: &[u8]) -> Result<String, EventError> {
    if json.len() > MAX_INPUT_BYTES {
        return Err(EventError::TooLong);
    }
    Ok(json::canonical_object(json, DROPPED)?)
}

/// An event's top-level values, as canonical JSON.
#[derive(Default)]
struct Members<'a> {
    auth_events: Option<&'a str>,
    content: Option<&'a str>,
    depth: Option<&'a str>,
    hashes: Option<&'a str>,
    origin_server_ts: Option<&'a str>,
    prev_events: Option<&'a str>,
    room_id: Option<&'a str>,
    sender: Option<&'a str>,
    signatures: Option<&'a str>,
    state_key: Option<&'a str>,
    event_type: Option<&'a str>,
    extra: String,
}

impl<'a> Members<'a> {
    fn split(event: &'a str) -> Self {
        let mut members = Self::default();
        let mut extra = Vec::new();
        for (key, value) in json::members(event) {
            match members.slot(&key) {
                Some(slot) => *slot = Some(value),
                None if DROPPED.contains(&&*key) => {}
                None => extra.push((key, value)),
            }
        }
        Self { extra: extra_object(extra.into_iter()), ..members }
    }

    fn slot(&mut self, key: &str) -> Option<&mut Option<&'a str>> {
        Some(match key {
            "auth_events" => &mut self.auth_events,
            "content" => &mut self.content,
            "depth" => &mut self.depth,
            "hashes" => &mut self.hashes,
            "origin_server_ts" => &mut self.origin_server_ts,
            "prev_events" => &mut self.prev_events,
            "room_id" => &mut self.room_id,
            "sender" => &mut self.sender,
            "signatures" => &mut self.signatures,
            "state_key" => &mut self.state_key,
            "type" => &mut self.event_type,
            _ => return None,
        })
    }

    /// All but `hashes` and `signatures`.
    fn to_event(&self, version: RoomVersion) -> Result<Pdu, EventError> {
        let event_type = string("type", self.event_type)?;
        let room_id = if version.room_id_is_create_id() && event_type == CREATE {
            require(self.room_id.is_none(), "room_id", "be absent from a version 12 create event")?;
            Cow::Borrowed("")
        } else {
            string("room_id", self.room_id)?
        };
        let state_key = self.state_key.map(|value| string("state_key", Some(value))).transpose()?;
        let as_object = |value: &'a str| value.starts_with('{').then_some(value);
        let as_depth = |value: &str| value.parse().ok();
        Ok(Pdu::assemble(&Fields {
            version,
            room_id: &room_id,
            sender: &string("sender", self.sender)?,
            event_type: &event_type,
            state_key: state_key.as_deref(),
            content: &[read("content", self.content, "be an object", as_object)?],
            extra: &self.extra,
            prev_events: &read("prev_events", self.prev_events, "list event IDs", as_ids)?,
            auth_events: &read("auth_events", self.auth_events, "list event IDs", as_ids)?,
            origin_server_ts: read(
                "origin_server_ts",
                self.origin_server_ts,
                "be an integer",
                json::integer,
            )?,
            depth: read("depth", self.depth, "be an integer from 0 up", as_depth)?,
        }))
    }
}

fn read<'a, T>(
    field: &'static str,
    value: Option<&'a str>,
    must: &'static str,
    convert: impl FnOnce(&'a str) -> Option<T>,
) -> Result<T, EventError> {
    convert(value.ok_or(EventError::Missing(field))?).ok_or(EventError::Malformed { field, must })
}

fn string<'a>(field: &'static str, value: Option<&'a str>) -> Result<Cow<'a, str>, EventError> {
    read(field, value, "be a string", json::string)
}

fn as_ids(array: &str) -> Option<SmallVec<[EventId; 6]>> {
    let as_id = |value: &str| value.strip_prefix('"')?.strip_suffix('"')?.parse().ok();
    array.starts_with('[').then(|| json::elements(array).map(as_id).collect())?
}
