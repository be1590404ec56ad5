//! The deliberate differences from Synapse. `docs/synapse.md` gives the reason for each.
//!
//! Each is recognised as narrowly as it can be, so that it hides no mistake.

use roomstate_rules::Rule;
use serde::Serialize;
use serde_json::Value;

use super::trial::Outcome::*;
use super::trial::Ruling;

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
}

impl Stated {
    /// The difference that explains two rulings on `pdu`, if any does. `gave_up` tells whether
    /// Synapse has failed to resolve an earlier merge of the room.
    pub fn of(pdu: &str, theirs: &Ruling, ours: &Ruling, gave_up: bool) -> Option<Self> {
        let event: Value = serde_json::from_str(pdu).unwrap_or_default();
        let same_state = theirs.same_event_and_state(ours);
        let no_membership =
            event["type"] == "m.room.member" && event["content"].get("membership").is_none();
        Some(match (theirs.outcome, ours.outcome) {
            (Raised, Rejected) if same_state => Self::RaisedInsteadOfDeciding,
            (Malformed, Rejected) if no_membership => Self::RaisedInsteadOfDeciding,
            (RaisedInMerge, Accepted | Rejected) => Self::RaisedInMerge,
            (Waiting, Accepted | Rejected) if gave_up => Self::RaisedInMerge,
            (Accepted, Rejected) if same_state && ours.rule == Some(Rule::CreateHasAuthEvents) => {
                Self::CreateWithAuthEvents
            }
            _ => return None,
        })
    }
}
