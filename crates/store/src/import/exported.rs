//! Events as exporters write them, with fields that their servers never signed.

use roomstate_event::{EventError, EventId, Pdu, RoomVersion, json};
use roomstate_room::Reach;

/// The fields of every PDU, and those that [`Pdu::parse`] drops by itself.
const USUAL: [&str; 13] = [
    "auth_events",
    "content",
    "depth",
    "event_id",
    "hashes",
    "origin_server_ts",
    "prev_events",
    "room_id",
    "sender",
    "signatures",
    "state_key",
    "type",
    "unsigned",
];
/// Fields that some servers do put into their events.
const TRADITIONAL: [&str; 4] = ["membership", "origin", "prev_state", "redacts"];
/// The key in `unsigned` for the target of a redaction that is itself redacted.
const TARGET: &str = "org.roomstate.redacts";
/// Every combination of the doubtful fields is tried if there are no more than this many.
const MOST_COMBINED: usize = 5;

/// Reads an event, without the top-level fields that its content hash does not cover.
///
/// An exporter may have added a field such as `__shortstatehash`, or a `room_id` to a version 12
/// create event. But a sender may put any field into an event too, and then the hash covers it. So
/// fields are dropped only if that makes the hash match.
///
/// Before version 11 some such fields survive redaction, and the line is another event without them.
/// If it is a usable copy as it stands, it is taken so, unless its `event_id` names that other one.
pub fn parse_exported(line: &[u8], version: RoomVersion) -> Result<Pdu, EventError> {
    let as_it_is = match Pdu::parse(line, version) {
        Ok(whole) if whole.is_whole() => return Ok(whole),
        other => other.ok().filter(|it| !it.is_too_redacted()),
    };
    let shortened = parse_shortened(line, version)?;
    let Some(as_it_is) = as_it_is.filter(|it| it.id() != shortened.id()) else {
        return Ok(shortened);
    };
    let canonical = json::canonical_with_any_numbers(line)?;
    let named = json::get(&canonical, "event_id").and_then(json::string);
    let is_named = named.is_some_and(|id| id.parse().is_ok_and(|id: EventId| id == shortened.id()));
    Ok(if is_named { shortened } else { as_it_is })
}

/// Writes into a redaction's canonical JSON how far it was judged to reach. Without that it would be judged
/// again by a later state, and a target that lacks its content would pass for erased.
pub fn mark_reach(redaction: &str, (reach, target): (Reach, Option<EventId>)) -> String {
    let (key, value) = mark_of(reach);
    let mut unsigned =
        json::with_member(json::get(redaction, "unsigned").unwrap_or("{}"), key, value);
    if let Some(target) = target {
        unsigned = json::with_member(&unsigned, TARGET, &format!(r#""{target}""#));
    }
    json::with_member(redaction, "unsigned", &unsigned)
}

/// What [`mark_reach`] has written into a line.
pub fn marked_reach(line: &[u8]) -> Option<(Reach, Option<EventId>)> {
    let event = json::canonical_with_any_numbers(line).ok()?;
    let unsigned = json::get(&event, "unsigned")?;
    let is_marked = |(key, value)| json::get(unsigned, key) == Some(value);
    let reach = [Reach::Nobody, Reach::OwnServer, Reach::Anybody]
        .into_iter()
        .find(|it| is_marked(mark_of(*it)))?;
    Some((reach, json::get(unsigned, TARGET).and_then(|it| json::string(it)?.parse().ok())))
}

/// The key in `unsigned`, and its value.
fn mark_of(reach: Reach) -> (&'static str, &'static str) {
    match reach {
        Reach::Nobody => ("org.roomstate.ignored", "true"),
        Reach::OwnServer => ("org.roomstate.reach", r#""own_server""#),
        Reach::Anybody => ("org.roomstate.reach", r#""anybody""#),
    }
}

/// Reads an event without whichever fields keep its content hash from matching.
pub(super) fn parse_shortened(line: &[u8], version: RoomVersion) -> Result<Pdu, EventError> {
    let as_it_is = Pdu::parse(line, version);
    if matches!(&as_it_is, Err(EventError::TooLong)) || as_it_is.as_ref().is_ok_and(Pdu::is_whole) {
        return as_it_is;
    }
    let Ok(event) = json::canonical_with_any_numbers(line) else { return as_it_is };
    let has_derived_id =
        version.room_id_is_create_id() && json::get(&event, "type") == Some(r#""m.room.create""#);
    let members = Vec::from_iter(json::members(&event));
    let is_doubtful = |key: &&str| !USUAL.contains(key) || (has_derived_id && *key == "room_id");
    let doubtful = Vec::from_iter(members.iter().map(|(key, _)| &**key).filter(is_doubtful));
    let without = |dropped: &[&str]| {
        let kept = members.iter().filter(|(key, _)| !dropped.contains(&&**key));
        let kept = kept.map(|(key, value)| format!("{}:{value}", serde_json::Value::from(&**key)));
        Pdu::parse(format!("{{{}}}", Vec::from_iter(kept).join(",")).as_bytes(), version).ok()
    };
    let foreign = Vec::from_iter(doubtful.iter().copied().filter(|it| !TRADITIONAL.contains(it)));
    let likeliest = (!foreign.is_empty()).then(|| without(&foreign)).flatten();
    if let Some(whole) = likeliest.as_ref().filter(|it| it.is_whole()) {
        return Ok(whole.clone());
    }
    let combinations = if doubtful.len() <= MOST_COMBINED { 1 << doubtful.len() } else { 0 };
    let combination = |bits: u32| {
        let chosen = (0..).zip(&doubtful).filter(|(place, _)| bits >> place & 1 == 1);
        without(&Vec::from_iter(chosen.map(|(_, key)| *key))).filter(Pdu::is_whole)
    };
    // Redaction drops foreign fields anyway, so without them a redacted copy is the same event.
    match (1..combinations).rev().find_map(combination) {
        Some(whole) => Ok(whole),
        None => as_it_is.or_else(|error| likeliest.filter(|_| !has_derived_id).ok_or(error)),
    }
}
