//! The deliberate differences from Synapse. `docs/developers/synapse.md` gives the reason for each.
//!
//! Each is recognised as narrowly as it can be, so that it hides no mistake.

use std::collections::BTreeSet;

use roomstate_event::{EventId, MAX_EVENT_BYTES};
use roomstate_rules::Rule;
use serde::Serialize;
use serde_json::Value;

use super::trial::Outcome::*;
use super::trial::{Case, Ruling};

/// A deliberate difference.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Stated {
    /// Synapse raises some other error instead of deciding. We reject.
    RaisedInsteadOfDeciding,
    /// It does so while it replays an event in a merge, and so has no answer there or after.
    RaisedInMerge,
    /// It accepts a create event with `auth_events`. We reject it.
    CreateWithAuthEvents,
    /// A room is its create event. We take no other, and no event of another room.
    OtherRoom,
    /// It judges a redacted copy where that could change the verdict. We wait for a whole one.
    NeedsWhole,
    /// It authorises against redacted state. To us a redaction changes no verdict.
    AfterRedaction,
    /// It never admits the event either. We say so at once.
    NeverAdmitted,
    /// One side drops a copy that the other takes, for something that is outside the event ID.
    OnlyThisCopy,
}

/// What Synapse may add to an event before it measures it: `,"unsigned":{"replaces_state":"$…"}`.
const ADDED_BYTES: usize = 77;

impl Stated {
    /// The difference that explains the last of each side's rulings on `case`, if any does.
    pub fn of(case: &Case, theirs: &[Ruling], ours: &[Ruling]) -> Option<Self> {
        let ((theirs, their_past), (ours, our_past)) = (theirs.split_last()?, ours.split_last()?);
        let text = &case.pdus[our_past.len()];
        let event: Value = serde_json::from_str(text).unwrap_or_default();
        let same_state = theirs.same_event_and_state(ours);
        let no_membership =
            event["type"] == "m.room.member" && event["content"].get("membership").is_none();
        let gave_up = their_past.iter().any(|ruling| ruling.outcome == RaisedInMerge);
        let met_other_room = our_past.iter().any(|ruling| ruling.outcome == OtherRoom);
        let follows_redaction = || case.pdus[our_past.len() - 1].contains(r#""redacts":"$"#);

        Some(match (theirs.outcome, ours.outcome) {
            (Raised, Rejected) if same_state => Self::RaisedInsteadOfDeciding,
            (Malformed, Rejected) if no_membership => Self::RaisedInsteadOfDeciding,
            (RaisedInMerge, Accepted | Rejected) => Self::RaisedInMerge,
            (Waiting, Accepted | Rejected) if gave_up => Self::RaisedInMerge,
            (Accepted, Rejected) if same_state && ours.rule == Some(Rule::CreateHasAuthEvents) => {
                Self::CreateWithAuthEvents
            }
            (Accepted, Rejected) if same_state && !our_past.is_empty() && follows_redaction() => {
                Self::AfterRedaction
            }
            (Accepted | Rejected, OtherRoom) if is_foreign(&event, case) => Self::OtherRoom,
            (Rejected, Waiting) if met_other_room => Self::OtherRoom,
            (Accepted | Rejected, NeedsWhole) if theirs.whole == Some(false) => Self::NeedsWhole,
            (Waiting | Unstorable, Malformed) if has_impossible_edges(&event) => {
                Self::NeverAdmitted
            }
            (Malformed, Accepted | Unsigned) if has_ignored_field(&event) => Self::OnlyThisCopy,
            (Malformed, Accepted) if is_nearly_too_large(text) => Self::OnlyThisCopy,
            (Unstorable, Accepted) if same_state && is_container(&event["redacts"]) => {
                Self::OnlyThisCopy
            }
            // Valid only because a duplicate key overwrites the lone surrogate.
            (Accepted, Malformed) if text.contains(r"\ud800") => Self::OnlyThisCopy,
            _ => return None,
        })
    }
}

/// A create event without parents, or an event with another room ID than the room's first join.
fn is_foreign(event: &Value, case: &Case) -> bool {
    let second = case.pdus.get(1).and_then(|text| serde_json::from_str::<Value>(text).ok());
    let parentless = event["prev_events"].as_array().is_some_and(Vec::is_empty);
    (event["type"] == "m.room.create" && parentless)
        || second.is_some_and(|second| second["room_id"] != event["room_id"])
}

/// Whether an event cites what can be no event's ID, or has the same parent twice.
fn has_impossible_edges(event: &Value) -> bool {
    let ids = |field| serde_json::from_value::<Vec<EventId>>(event[field].clone());
    match (ids("prev_events"), ids("auth_events")) {
        (Ok(parents), Ok(_)) => BTreeSet::from_iter(&parents).len() < parents.len(),
        _ => true,
    }
}

/// We drop these fields unread, and Synapse drops the copy for them.
fn has_ignored_field(event: &Value) -> bool {
    event.get("event_id").is_some() || event.get("unsigned").is_some_and(|value| !value.is_object())
}

fn is_nearly_too_large(text: &str) -> bool {
    (MAX_EVENT_BYTES - ADDED_BYTES + 1..=MAX_EVENT_BYTES).contains(&text.len())
}

fn is_container(value: &Value) -> bool {
    value.is_array() || value.is_object()
}
