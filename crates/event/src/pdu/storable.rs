//! The valid events that Synapse cannot store. It loses such an event, and others that come with it
//! or build on it. So we make none, although we accept them from others.

use std::collections::HashSet;

use super::limits::{MAX_EVENT_BYTES, require};
use super::{POWER_LEVELS, Pdu, REDACTION};
use crate::{EventError, json};

/// What an event may still gain: a mark, two signatures, and Synapse's `unsigned`, which it counts.
const BYTES_TO_SPARE: usize = 1024;
/// PostgreSQL indexes 2,704 bytes of a row, and a relation has three texts in one index.
const MAX_INDEXED_BYTES: usize = 800;
const BE_INDEXABLE: &str = "be a string of at most 800 bytes, without a NUL character";
/// A level that is written as a string of this length fits into 64 bits.
const MAX_LEVEL_BYTES: usize = 18;
const LABELS: &str = "org.matrix.labels";

/// Refuses an unsigned event whose size, or whose fields that Synapse puts into columns, do not fit.
pub(super) fn check(event: &Pdu) -> Result<(), EventError> {
    let (content, size) = (event.content(), event.to_json().len());
    let be_smaller = "be smaller: too large an event, which may take 64512 bytes unsigned";
    require(size + BYTES_TO_SPARE <= MAX_EVENT_BYTES, "content", be_smaller)?;
    for (field, text) in [("type", Some(event.event_type())), ("state_key", event.state_key())] {
        require(text.is_none_or(|it| !it.contains('\0')), field, "have no NUL character")?;
    }
    // From room version 11 on, Synapse reads it in events of every type.
    let is_read = |value: &&str| {
        event.event_type() == REDACTION || event.version().updated_redaction() && *value != "null"
    };
    let redacts = json::get(content, "redacts").filter(is_read);
    require(redacts.is_none_or(is_indexable), "redacts", BE_INDEXABLE)?;
    for field in ["rel_type", "event_id", "key"] {
        let value = json::get(content, "m.relates_to").and_then(|it| json::get(it, field));
        // Synapse passes over one that is no string.
        require(
            value.is_none_or(|it| !it.starts_with('"') || is_indexable(it)),
            field,
            BE_INDEXABLE,
        )?;
    }
    // From room version 10 on, the rules see to that.
    if event.event_type() == POWER_LEVELS && !event.version().integer_power_levels() {
        check_levels(content)?;
    }
    let be_labels = "list distinct strings of at most 800 bytes, without a NUL character";
    require(json::get(content, LABELS).is_none_or(are_labels), LABELS, be_labels)
}

/// Synapse takes these power levels, and then fails on every later message.
fn check_levels(content: &str) -> Result<(), EventError> {
    for field in ["events", "notifications"] {
        let is_object = json::get(content, field).is_none_or(|it| it.starts_with('{'));
        require(is_object, field, "be an object")?;
    }
    let mut levels = json::get(content, "notifications").into_iter().flat_map(json::members);
    let fits = levels.all(|(_, it)| json::string(it).is_none_or(|it| it.len() <= MAX_LEVEL_BYTES));
    require(fits, "notifications", "have no level of more than 18 digits")
}

fn are_labels(value: &str) -> bool {
    let mut seen = HashSet::new();
    value.starts_with('[') && json::elements(value).all(|it| is_indexable(it) && seen.insert(it))
}

fn is_indexable(value: &str) -> bool {
    let text = json::string(value);
    text.is_some_and(|it| it.len() <= MAX_INDEXED_BYTES && !it.contains('\0'))
}
