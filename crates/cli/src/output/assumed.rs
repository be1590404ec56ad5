//! An answer that rests on assumptions.

use std::fmt::{self, Display};

use roomstate_room::assumed::{self, Place, Subject};
use serde::ser::SerializeMap;
use serde::{Serialize, Serializer};

use super::{Missing, State};

/// An answer that is right only if the assumptions are.
#[derive(Serialize)]
pub struct Assumed {
    #[serde(flatten, serialize_with = "write_place")]
    place: Place,
    #[serde(flatten)]
    state: State,
    #[serde(serialize_with = "write_subjects")]
    assumptions: Vec<Subject>,
    /// What the real answer waits for.
    #[serde(flatten)]
    missing: Missing,
}

impl Assumed {
    /// An assumed answer, with what keeps the real answer from being known.
    pub fn new(assumed: assumed::Assumed, missing: Missing) -> Self {
        let assumed::Assumed { place, state_hash, entries, state, rests_on } = assumed;
        let state = State { state_hash: state_hash.to_string(), entries, state };
        Self { place, state, assumptions: rests_on, missing }
    }
}

impl Display for Assumed {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.place {
            Place::Before(_, Ok(())) => write!(f, "assumed to be accepted\n  state before it")?,
            Place::Before(_, Err(rule)) => {
                let (number, reason) = (rule.number(), rule.reason());
                write!(f, "assumed to be rejected by rule {number}: {reason}\n  state before it")?
            }
            Place::After(heads) => {
                write!(f, "assumed")?;
                heads.iter().try_for_each(|head| write!(f, "\n  head {head}"))?;
                write!(f, "\n  current state")?
            }
        }
        write!(f, ": {}", self.state)?;
        self.assumptions.iter().try_for_each(|subject| write!(f, "\n  assumes {subject}"))?;
        self.missing.fmt(f)
    }
}

fn write_place<S: Serializer>(place: &Place, serializer: S) -> Result<S::Ok, S::Error> {
    let mut fields = serializer.serialize_map(None)?;
    match place {
        Place::After(heads) => fields.serialize_entry("heads", heads)?,
        Place::Before(_, Ok(())) => fields.serialize_entry("verdict", "accepted")?,
        Place::Before(_, Err(rule)) => {
            fields.serialize_entry("verdict", "rejected")?;
            fields.serialize_entry("rule", rule.number())?;
            fields.serialize_entry("reason", rule.reason())?;
        }
    }
    fields.end()
}

fn write_subjects<S: Serializer>(subjects: &[Subject], serializer: S) -> Result<S::Ok, S::Error> {
    let name = |it: &Subject| serde_json::json!({"kind": it.kind(), "event_id": it.event()});
    serializer.collect_seq(subjects.iter().map(name))
}
