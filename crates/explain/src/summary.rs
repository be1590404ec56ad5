//! An event's content in a few words.

use std::collections::{BTreeMap, BTreeSet};

use roomstate_event::{Pdu, json};
use roomstate_resolve::Event;
use roomstate_room::{RoomError, RoomView};
use roomstate_rules::Key;

const MAX_CHARS: usize = 100;

/// An event without what was redacted. Power levels stay whole, since verdicts rest on all of them.
pub fn to_summarise(room: &mut impl RoomView, event: Event) -> Result<Pdu, RoomError> {
    match room.events().key_at(event) {
        Some(Key::POWER_LEVELS) => room.pdu(event),
        _ => room.quotable(event),
    }
}

/// What an event says. For power levels, what it changes of those that it `replaced`.
pub fn summarise(event: &Pdu, replaced: Option<&Pdu>) -> String {
    let content = event.content();
    let text = |field| json::get(content, field).and_then(json::string);
    let quoted = |field| text(field).map(|text| format!("\"{text}\""));
    let summary = match event.event_type() {
        "m.room.create" => Some(format!("room version {}", event.version())),
        "m.room.member" => text("membership").map(|membership| {
            let is_kick = membership == "leave" && event.state_key() != Some(event.sender());
            let name = quoted("displayname").filter(|_| membership == "join");
            match name {
                Some(name) => format!("join as {name}"),
                None if is_kick => "leave (a kick or an unban)".into(),
                None => membership.into(),
            }
        }),
        "m.room.join_rules" => text("join_rule").map(Into::into),
        "m.room.topic" => quoted("topic"),
        "m.room.name" => quoted("name"),
        "m.room.power_levels" => Some(changed_levels(replaced.map_or("{}", Pdu::content), content)),
        // Messages are nobody's business here, and decide nothing.
        _ if event.state_key().is_none() => Some(String::new()),
        _ => None,
    };
    shorten(summary.unwrap_or_else(|| if event.is_whole() { content } else { "redacted" }.into()))
}

/// Such as `@bob:b.example 50 -> 0, ban 50 -> 100`.
fn changed_levels(old: &str, new: &str) -> String {
    let (old, new) = (levels(old), levels(new));
    let names: BTreeSet<_> = old.keys().chain(new.keys()).collect();
    let changes = names.into_iter().filter_map(|name| match (old.get(name), new.get(name)) {
        (None, Some(new)) => Some(format!("{name} {new}")),
        (Some(old), None) => Some(format!("{name} {old} -> default")),
        (Some(old), Some(new)) if old != new => Some(format!("{name} {old} -> {new}")),
        _ => None,
    });
    let changes = Vec::from_iter(changes.take(MAX_CHARS));
    if changes.is_empty() { "no level changes".into() } else { changes.join(", ") }
}

fn levels(content: &str) -> BTreeMap<String, i64> {
    let nested = json::members(content).filter(|(_, value)| value.starts_with('{'));
    let all = json::members(content).chain(nested.flat_map(|(_, value)| json::members(value)));
    all.filter_map(|(name, value)| Some((name.into(), json::integer(value)?))).collect()
}

/// Cuts off what would not fit on a line.
fn shorten(mut text: String) -> String {
    if let Some((end, _)) = text.char_indices().nth(MAX_CHARS) {
        text.replace_range(end.., "...");
    }
    text
}
