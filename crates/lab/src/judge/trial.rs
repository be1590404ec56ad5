//! A room as both sides receive it, and what each says about its events.

use std::collections::BTreeSet;

use roomstate_event::{EventId, RoomVersion};
use roomstate_rules::Rule;
use roomstate_testkit::hostile;
use serde::{Deserialize, Serialize};

/// One room, in the harness's input format.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Case {
    /// Says how to make this room again.
    pub name: String,
    /// The room version.
    pub version: RoomVersion,
    /// The servers' keys, as in a `KEYS` file.
    pub keys: serde_json::Value,
    /// JSON texts, ancestors first. They need not be valid.
    pub pdus: Vec<String>,
}

impl Case {
    /// The hostile room for this seed.
    pub fn hostile(seed: u64, stretch: usize) -> anyhow::Result<Self> {
        let room = hostile::long_room(seed, hostile::version_of(seed), stretch);
        Ok(Self {
            name: format!("hostile room {seed}"),
            version: room.pdus[0].version(),
            keys: serde_json::from_str(&room.keys.to_json())?,
            pdus: room.pdus.iter().map(|pdu| pdu.to_json()).collect(),
        })
    }
}

/// What became of one PDU.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Ruling {
    /// The verdict, or why there is none.
    pub outcome: Outcome,
    /// The event's ID, unless this copy was dropped.
    pub id: Option<EventId>,
    /// Whether the content hash matched, unless this copy was dropped.
    pub whole: Option<bool>,
    /// The events in the state before this one, if it came to that.
    pub state: Option<BTreeSet<EventId>>,
    /// The rule by which we rejected it.
    #[serde(skip)]
    pub rule: Option<Rule>,
    /// The error, for people.
    #[serde(default)]
    pub why: String,
}

impl Ruling {
    /// Whether all but the outcome is the same.
    pub fn same_event_and_state(&self, other: &Self) -> bool {
        (self.id, self.whole, &self.state) == (other.id, other.whole, &other.state)
    }
}

/// How far a PDU got.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    /// Dropped for its shape or size.
    Malformed,
    /// Dropped for its signatures.
    Unsigned,
    /// An ancestor is missing.
    Waiting,
    /// Passed the rules.
    Accepted,
    /// Failed them.
    Rejected,
    /// Synapse's rules raised some other error instead of deciding.
    Raised,
    /// They did so while Synapse resolved the state before the event.
    RaisedInMerge,
    /// Synapse's database cannot hold the event.
    Unstorable,
    /// We keep no copy that is redacted where that could change the verdict.
    NeedsWhole,
    /// To us the event belongs to another room.
    OtherRoom,
    /// Any other error.
    Failed,
}

/// A case with Synapse's ruling on each of its PDUs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Trial {
    /// What Synapse was given.
    pub case: Case,
    /// What it said.
    pub rulings: Vec<Ruling>,
}
