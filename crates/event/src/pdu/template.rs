//! Making new events.

use super::limits::{MAX_INPUT_BYTES, require};
use super::redaction::extra_object;
use super::{Fields, Pdu, REDACTION, storable};
use crate::{EventError, EventId, RoomVersion, json};

/// The fields of a new event.
#[derive(Clone, Debug, Default)]
pub struct Template {
    /// The room. A version 12 create event ignores it.
    pub room_id: String,
    /// The sender's user ID.
    pub sender: String,
    /// The `type`.
    pub event_type: String,
    /// The state key, for a state event.
    pub state_key: Option<String>,
    /// A JSON object, which need not be canonical.
    pub content: String,
    /// The events that come right before this one.
    pub prev_events: Vec<EventId>,
    /// The events that authorise this one. In version 12, not the create event.
    pub auth_events: Vec<EventId>,
    /// One more than the greatest depth among `prev_events`, if the sender is honest.
    pub depth: u64,
    /// The time, in milliseconds since 1970.
    pub origin_server_ts: i64,
}

impl Template {
    /// Like [`build`](Self::build), but refuses the valid events that Synapse cannot store.
    pub fn build_for_sending(&self, version: RoomVersion) -> Result<Pdu, EventError> {
        let event = self.build(version)?;
        storable::check(&event).map(|()| event)
    }

    /// Like [`build_for_sending`](Self::build_for_sending), with the `origin` that the specification
    /// requires of an event in `send_join`, `send_knock` and `send_leave`.
    pub fn build_with_origin(&self, version: RoomVersion, origin: &str) -> Result<Pdu, EventError> {
        let event = self.assemble(version, Some(origin))?;
        storable::check(&event).map(|()| event)
    }

    /// The whole event, still to be [signed](Pdu::sign). Its ID is final.
    pub fn build(&self, version: RoomVersion) -> Result<Pdu, EventError> {
        self.assemble(version, None)
    }

    fn assemble(&self, version: RoomVersion, origin: Option<&str>) -> Result<Pdu, EventError> {
        let texts = [&self.room_id, &self.sender, &self.event_type, &self.content];
        let size: usize = texts.into_iter().chain(&self.state_key).map(String::len).sum();
        if size > MAX_INPUT_BYTES {
            return Err(EventError::TooLong);
        }
        let content = json::canonical_within(self.content.as_bytes(), json::MAX_NESTING - 1)?;
        require(content.starts_with('{'), "content", "be an object")?;
        // Before version 11, a redaction's target is beside the content.
        let is_old_redaction = self.event_type == REDACTION && !version.updated_redaction();
        let redacts =
            json::get(&content, "redacts").filter(|it| is_old_redaction && it.starts_with('"'));
        let origin = origin.map(json::quoted);
        let extra = [("origin", origin.as_deref()), ("redacts", redacts)].into_iter();
        let extra = extra_object(extra.filter_map(|(key, value)| Some((key.into(), value?))));
        let fields = Fields {
            version,
            room_id: &self.room_id,
            sender: &self.sender,
            event_type: &self.event_type,
            state_key: self.state_key.as_deref(),
            content: &[&content],
            extra: &extra,
            prev_events: &self.prev_events,
            auth_events: &self.auth_events,
            origin_server_ts: self.origin_server_ts,
            depth: self.depth,
        };
        Pdu::assemble(&fields).finish()
    }
}
