//! Events in the form that clients get.

use roomstate_event::json::{self, Raw};
use roomstate_event::{EventId, Pdu};
use roomstate_federation::now_ms;
use roomstate_users::ShownEvent;
use serde::Serialize;

/// Common JSON parsers give up at 128 levels, and one such event would stop a client's sync for good.
pub(crate) const MAX_CONTENT_DEPTH: usize = 100;
pub(crate) const MEMBER: &str = "m.room.member";
pub(crate) const REDACTION: &str = "m.room.redaction";

/// The spec's `ClientEvent`. Ruma's cannot carry every content.
#[derive(Serialize)]
pub(crate) struct ClientEvent<'a> {
    event_id: String,
    room_id: &'a str,
    sender: &'a str,
    #[serde(rename = "type")]
    event_type: &'a str,
    #[serde(skip_serializing_if = "Option::is_none")]
    state_key: Option<&'a str>,
    pub content: Option<Raw>,
    origin_server_ts: i64,
    /// Clients look for it here in every room version.
    #[serde(skip_serializing_if = "Option::is_none")]
    redacts: Option<EventId>,
    unsigned: Unsigned<'a>,
}

#[derive(Default, Serialize)]
struct Unsigned<'a> {
    age: i64,
    #[serde(skip_serializing_if = "Option::is_none")]
    transaction_id: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    prev_content: Option<Raw>,
    #[serde(skip_serializing_if = "Option::is_none")]
    replaces_state: Option<EventId>,
    #[serde(skip_serializing_if = "Option::is_none")]
    redacted_because: Option<Box<ClientEvent<'a>>>,
    #[serde(rename = "org.roomstate.removes", skip_serializing_if = "Option::is_none")]
    removes: Option<EventId>,
}

impl<'a> ClientEvent<'a> {
    pub fn new(event: &'a ShownEvent) -> Self {
        let mut shown = Self::bare(&event.pdu);
        shown.unsigned.prev_content = event.replaced.as_ref().and_then(content_of);
        shown.unsigned.replaces_state = event.replaced.as_ref().map(Pdu::id);
        shown.unsigned.redacted_because =
            event.redacted_because.as_ref().map(|it| Self::bare(it).into());
        shown
    }

    pub fn with_transaction_id(mut self, transaction_id: Option<String>) -> Self {
        self.unsigned.transaction_id = transaction_id;
        self
    }

    /// A merge can leave a state without an entry that it had, and Matrix has no way to tell a client so.
    /// This stands in: an event that exists nowhere, and that empties the entry.
    pub fn removing(entry: &'a Pdu) -> Self {
        // Clients drop an event that lacks a field which its type requires.
        let content = match entry.event_type() {
            MEMBER => r#"{"membership":"leave"}"#,
            "m.room.name" => r#"{"name":""}"#,
            "m.room.topic" => r#"{"topic":""}"#,
            "m.room.pinned_events" => r#"{"pinned":[]}"#,
            "m.room.join_rules" => r#"{"join_rule":"invite"}"#,
            "m.room.guest_access" => r#"{"guest_access":"forbidden"}"#,
            "m.room.history_visibility" => r#"{"history_visibility":"shared"}"#,
            _ => "{}",
        };
        let mut event = Self { content: content.parse().ok(), redacts: None, ..Self::bare(entry) };
        event.event_id += "-removed";
        event.unsigned.removes = Some(entry.id());
        event
    }

    /// This stands in for the end of a membership of which this server has no event, such as a declined invite.
    pub fn leaving(room_id: &'a str, user: &'a str, occasion: &str) -> Self {
        Self {
            event_id: format!(
                "${}-left",
                crate::accounts::hash(&format!("{room_id} {user} {occasion}"))
            ),
            room_id,
            sender: user,
            event_type: MEMBER,
            state_key: Some(user),
            content: r#"{"membership":"leave"}"#.parse().ok(),
            origin_server_ts: now_ms(),
            redacts: None,
            unsigned: Unsigned::default(),
        }
    }

    pub fn bare(event: &'a Pdu) -> Self {
        Self {
            event_id: event.id().to_string(),
            room_id: event.room_id(),
            sender: event.sender(),
            event_type: event.event_type(),
            state_key: event.state_key(),
            content: content_of(event),
            origin_server_ts: event.origin_server_ts(),
            redacts: event.redacts(),
            unsigned: Unsigned {
                age: now_ms().saturating_sub(event.origin_server_ts()).max(0),
                ..Unsigned::default()
            },
        }
    }
}

fn content_of(event: &Pdu) -> Option<Raw> {
    let content = if is_too_deep(event.content()) { "{}" } else { event.content() };
    // Before room version 11 a content may name another target, which no server obeys.
    match event.redacts() {
        Some(target) => {
            json::with_member(content, "redacts", &json::quoted(&target.to_string())).parse().ok()
        }
        None if event.event_type() == REDACTION => {
            json::without_members(content, &["redacts"]).parse().ok()
        }
        None => content.parse().ok(),
    }
}

/// Whether valid JSON is nested more than [`MAX_CONTENT_DEPTH`] levels deep.
pub(crate) fn is_too_deep(json: &str) -> bool {
    let (mut depth, mut is_in_string, mut bytes) = (0, false, json.bytes());
    while let Some(byte) = bytes.next().filter(|_| depth <= MAX_CONTENT_DEPTH) {
        match byte {
            b'\\' => drop(bytes.next()),
            b'"' => is_in_string = !is_in_string,
            b'[' | b'{' if !is_in_string => depth += 1,
            b']' | b'}' if !is_in_string => depth -= 1,
            _ => {}
        }
    }
    depth > MAX_CONTENT_DEPTH
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn brackets_in_a_string_are_no_levels() {
        let nested = |levels| "[".repeat(levels) + &"]".repeat(levels);
        assert!(!is_too_deep(&nested(MAX_CONTENT_DEPTH)));
        assert!(is_too_deep(&nested(MAX_CONTENT_DEPTH + 1)));
        assert!(!is_too_deep(&json::quoted(&format!("\"{}", nested(1000)))));
    }
}
