//! Assumptions about a room in a file.

use std::collections::BTreeSet;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, anyhow, bail};
use roomstate_event::EventId;
use roomstate_room::assumed::{Assumption, Assumptions, Standing, Subject};
use roomstate_store::FileLog;
use roomstate_store::import::Imported;
use serde::Deserialize;

use crate::output::tell;

/// The arguments that make assumptions.
#[derive(clap::Args)]
#[command(next_help_heading = "Assumptions (answers that rest on one are labelled \"assumed\")")]
pub struct Assume {
    /// Assume the state before an event that lies after a gap. FILE has a JSON list of event IDs,
    /// or an answer to /state_ids. May be repeated.
    #[arg(long, value_name = "EVENT_ID=FILE", value_parser = parse_pair)]
    assume_state: Vec<(EventId, PathBuf)>,
    /// Assume that the redacted copy of this event in EVENTS will do. May be repeated.
    #[arg(long, value_name = "EVENT_ID")]
    pub assume_copy: Vec<EventId>,
    /// Instead of answering, list the events at which states have to be assumed for an answer.
    #[arg(long, requires = "at", conflicts_with = "all")]
    pub gaps: bool,
}

impl Assume {
    /// Reads the assumed states. That comes first, since reading the room may take minutes.
    pub fn read_states(&self) -> Result<Assumptions> {
        let mut assumptions = Assumptions::default();
        for (at, file) in &self.assume_state {
            assumptions.make(Assumption::State { at: *at, state: read_state(file)? });
        }
        Ok(assumptions)
    }

    /// Adds the copies, and says which assumptions are of no use.
    pub fn complete(
        &self,
        assumptions: &mut Assumptions,
        imported: &mut Imported<FileLog>,
    ) -> Result<()> {
        let Some(room) = &mut imported.room else { return Ok(()) };
        for &id in &self.assume_copy {
            match imported.redacted_copies.remove(&id) {
                Some(copy) => assumptions.make(Assumption::Copy(copy.into())),
                None if Subject::Copy(id).is_superseded(room) => {}
                None if assumptions.subjects().contains(&Subject::Copy(id)) => {}
                None => bail!("there is no validly signed copy of {id} to assume"),
            }
        }
        for subject in assumptions.subjects() {
            match assumptions.standing(room, subject)? {
                Some(Standing::Unusable(flaw)) => bail!("cannot assume {subject}: {flaw}"),
                Some(Standing::Incomplete(missing)) => {
                    let missing = Vec::from_iter(missing.iter().map(EventId::to_string)).join(" ");
                    tell(format_args!("{subject} is not assumed, for want of {missing}"));
                }
                Some(Standing::Superseded { was_right: Some(false) }) => {
                    tell(format_args!("{subject} is known, and is not the one that was assumed"));
                }
                _ => {}
            }
        }
        Ok(())
    }
}

/// Reads the IDs of a state's events.
pub fn read_state(file: &Path) -> Result<Vec<EventId>> {
    #[derive(Deserialize)]
    #[serde(untagged, expecting = "expected a list of event IDs, or an object with `pdu_ids`")]
    enum Listing {
        Plain(Vec<EventId>),
        StateIds { pdu_ids: Vec<EventId> },
    }

    let failure = || format!("cannot use the state in {}", file.display());
    let json = std::fs::read(file).with_context(failure)?;
    let (Listing::Plain(ids) | Listing::StateIds { pdu_ids: ids }) =
        serde_json::from_slice(&json).with_context(failure)?;
    Ok(ids)
}

/// Prints the events right after some gaps.
pub fn print_gaps(events: BTreeSet<EventId>, json: bool) -> Result<ExitCode> {
    let mut out = io::stdout().lock();
    events.iter().try_for_each(|id| match json {
        true => writeln!(out, "{}", serde_json::json!({"assume_at": id})),
        false => writeln!(out, "{id}"),
    })?;
    Ok(ExitCode::SUCCESS)
}

fn parse_pair(text: &str) -> Result<(EventId, PathBuf)> {
    let (id, file) = text.split_once('=').context("expected EVENT_ID=FILE")?;
    Ok((id.parse().map_err(|error| anyhow!("{error}"))?, file.into()))
}
