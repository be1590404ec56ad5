//! Telling a line that has been damaged from one that the room can do without.

use roomstate_event::{Keys, Pdu, RoomVersion, SignatureError, json};
use serde::Deserialize;
use serde::de::IgnoredAny;

use super::{EventError, LineError, parse_exported};

/// Whether a line that is no usable event may hide some. It begins like one, or with the zeros that
/// a crash leaves, and is no JSON as far as it was read. Or it is a list or a response with events
/// inside, the rest of an event whose beginning is spoilt, or no text at all. An invalid event is
/// JSON, and nothing is missing without it.
pub(super) fn is_damaged(line: &[u8]) -> bool {
    #[derive(Deserialize)]
    struct Event {
        #[serde(rename = "sender")]
        _sender: IgnoredAny,
    }
    let is_json = |text| serde_json::from_str::<IgnoredAny>(text).is_ok();
    let has_sender = || String::from_utf8_lossy(line).contains(r#""sender""#);
    match line.trim_ascii_start().first() {
        Some(b'{' | 0) if !str::from_utf8(line).is_ok_and(is_json) => true,
        Some(b'{') => json::from_slice::<Event>(line).is_err() && has_sender(),
        _ => has_sender() || line.trim_ascii_end().ends_with(b"}") || str::from_utf8(line).is_err(),
    }
}

/// Whether a line that passes for a malformed event, or another room's, is not as any server has made it.
pub(super) fn is_altered(line: &[u8], error: &LineError, room_id: &str, keys: &Keys) -> bool {
    let (LineError::Refused(_)
    | LineError::Invalid(EventError::Missing(_) | EventError::Malformed { .. })) = error
    else {
        return false;
    };
    let Ok(event) = json::canonical_with_any_numbers(line) else { return false };
    let readings = |line| RoomVersion::ALL.into_iter().flat_map(move |it| parse_exported(line, it));
    let is_sealed = ["hashes", "signatures"].iter().any(|it| json::get(&event, it).is_some());
    // Before version 3 an event cites others by pairs, and cannot be read here.
    let is_ancient = json::get(&event, "auth_events").is_some_and(|it| it.starts_with("[["));
    if !is_sealed || is_ancient || readings(line).any(|it| it.is_whole() || it.verify(keys).is_ok())
    {
        return false;
    }
    // A redacted event of another room may be under a key that nobody has given us.
    let is_unchecked = |it: Pdu| matches!(it.verify(keys), Err(SignatureError::UnknownKey { .. }));
    let as_ours =
        json::with_member(&event, "room_id", &serde_json::Value::from(room_id).to_string());
    !readings(line).any(is_unchecked) || readings(as_ours.as_bytes()).any(|it| it.is_whole())
}
