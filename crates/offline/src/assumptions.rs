//! What an operator assumes about a room in a file.

use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};

use roomstate_event::EventId;
use roomstate_room::reconstruction::{EntryNumber, Stored, StoredState};
use serde::Deserialize;
use serde::de::{self, IgnoredAny, SeqAccess, Visitor};

use crate::{InputError, read_state_list};

/// What an operator assumes. Nothing is read until a room is opened.
#[derive(Clone, Debug, Default)]
pub struct Assumptions {
    /// A file with one assumption a line.
    pub file: Option<PathBuf>,
    /// Events, each with a file that lists the state before it.
    pub states: Vec<(EventId, PathBuf)>,
    /// The events whose redacted copies will do.
    pub copies: Vec<EventId>,
    /// Whether any redacted copy will do.
    pub all_copies: bool,
}

/// One line of a file of assumptions. Other fields are ignored, so that an answer of
/// `roomstate resolve --with-state --json` is one.
#[derive(Deserialize)]
struct Line {
    event_id: EventId,
    /// The whole state before the event.
    #[serde(alias = "pdu_ids")]
    state: Option<Vec<Listed>>,
    /// Or the event of an earlier line, from whose state this one differs by `add` and `remove`.
    base: Option<EventId>,
    #[serde(default)]
    add: Vec<Listed>,
    #[serde(default)]
    remove: Vec<Listed>,
    /// Whether the redacted copy of the event will do.
    #[serde(default)]
    copy: bool,
}

/// An event ID, alone or after its type and state key.
struct Listed(EventId);

impl Assumptions {
    /// Adds the states to those of the source, and returns the events whose copies are assumed.
    pub(crate) fn store(&self, stored: &mut Stored) -> Result<Vec<EventId>, InputError> {
        let mut copies = self.copies.clone();
        if let Some(path) = &self.file {
            read_lines(path, stored, &mut copies).map_err(InputError::in_file(path))?;
        }
        for (at, path) in &self.states {
            let not_a_list = || InputError::in_file(path)("it is not a list of a state's events");
            let listed = read_state_list(path)?.ok_or_else(not_a_list)?.into_iter();
            let entries = listed.map(|it| stored.groups.number(it.event_id, None)).collect();
            stored.states.insert(*at, StoredState::Before(stored.groups.add_list(entries)));
        }
        Ok(copies)
    }
}

fn read_lines(path: &Path, stored: &mut Stored, copies: &mut Vec<EventId>) -> Result<(), String> {
    let file = File::open(path).map_err(|error| error.to_string())?;
    for (number, text) in (1..).zip(BufReader::with_capacity(1 << 18, file).lines()) {
        let text = text.map_err(|error| error.to_string())?;
        if text.trim().is_empty() {
            continue;
        }
        let line = serde_json::from_str::<Line>(&text).map_err(|error| error.to_string());
        let taken = line.and_then(|line| line.store(stored, copies).map_err(String::from));
        taken.map_err(|error| format!("assumption {number}: {error}"))?;
    }
    Ok(())
}

impl Line {
    fn store(self, stored: &mut Stored, copies: &mut Vec<EventId>) -> Result<(), &'static str> {
        let mut number = |listed: Vec<Listed>| -> Vec<EntryNumber> {
            listed.into_iter().map(|Listed(id)| stored.groups.number(id, None)).collect()
        };
        copies.extend(self.copy.then_some(self.event_id));
        let group = match (self.state, self.base) {
            (Some(state), None) => {
                let entries = number(state);
                stored.groups.add_list(entries)
            }
            (None, Some(base)) => {
                let (added, removed) = (number(self.add), number(self.remove));
                let Some(&StoredState::Before(base)) = stored.states.get(&base) else {
                    return Err("no earlier line has the state of its `base`");
                };
                stored.groups.add_changes(base, added, removed)
            }
            (None, None) if self.copy => return Ok(()),
            _ => return Err("it must have one of `state`, `base` and `copy`"),
        };
        stored.states.insert(self.event_id, StoredState::Before(group));
        Ok(())
    }
}

impl<'de> Deserialize<'de> for Listed {
    fn deserialize<D: de::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(ListedVisitor)
    }
}

struct ListedVisitor;

impl<'de> Visitor<'de> for ListedVisitor {
    type Value = Listed;

    fn expecting(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str("an event ID, or a type, a state key and an event ID")
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<Listed, E> {
        text.parse().map(Listed).map_err(E::custom)
    }

    fn visit_seq<A: SeqAccess<'de>>(self, parts: A) -> Result<Listed, A::Error> {
        let parts = de::value::SeqAccessDeserializer::new(parts);
        <(IgnoredAny, IgnoredAny, EventId)>::deserialize(parts).map(|(.., id)| Listed(id))
    }
}
