//! Proofs of single entries, and the chunks of a whole state, as files beside a certificate.

use std::collections::BTreeSet;
use std::fmt::{self, Display};
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use roomstate_certificate::chunk::{self, Range};
use roomstate_certificate::{At, Finding, Invalid};
use roomstate_event::{EventId, Pdu};
use roomstate_room::Room;
use roomstate_store::FileLog;
use serde::Serialize;

use crate::files;
use crate::output::{Entry, Printable};

const EXTENSION: &str = "chunk";

/// The files that `prove` writes and `verify` checks.
#[derive(clap::Args)]
pub struct EntryFiles {
    /// The proof that the state has this entry, or has none. May be repeated.
    #[arg(long, num_args = 3, value_names = ["TYPE", "STATE_KEY", "FILE"])]
    entry: Vec<String>,
    /// A folder of chunks that together are the whole state, with its events.
    #[arg(long, value_name = "FOLDER")]
    chunks: Option<PathBuf>,
}

/// What a state has under one key.
#[derive(Serialize)]
pub struct ProvenEntry {
    #[serde(rename = "type")]
    event_type: String,
    state_key: String,
    /// `None` if it is proven to have nothing there.
    event_id: Option<EventId>,
    #[serde(skip_serializing_if = "Option::is_none")]
    content: Option<roomstate_event::json::Raw>,
    /// The state hash fixes the event. It cannot stop a relay from redacting it.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    redacted: bool,
}

impl ProvenEntry {
    /// `event` is what a proof has shown to be under that key.
    pub fn new(event_type: String, state_key: String, event: Option<Pdu>) -> Result<Self> {
        Ok(Self {
            event_type,
            state_key,
            event_id: event.as_ref().map(Pdu::id),
            redacted: event.as_ref().is_some_and(|event| !event.is_whole()),
            content: event.map(|event| event.content().parse()).transpose()?,
        })
    }
}

impl EntryFiles {
    /// Writes the files for the state at `at`.
    pub fn write(&self, room: &mut Room<FileLog>, at: &At) -> Result<()> {
        let state = room.state_at(at)?;
        for [event_type, state_key, file] in self.entry.as_chunks().0 {
            files::write(file.as_ref(), &room.prove_entry(state, event_type, state_key)?)?;
        }
        let Some(folder) = &self.chunks else { return Ok(()) };
        fs::create_dir_all(folder).with_context(|| format!("cannot make {}", folder.display()))?;
        let mut ranges = Range::cover(room.entries(state));
        while let Some(range) = ranges.pop() {
            let file = file_of(folder, range);
            if let Some(chunk) = room.chunk(state, range)? {
                files::write(&file, &chunk)?;
                continue;
            }
            ranges.extend(range.halves().context("one event does not fit in a chunk")?);
            // One that is left from another state would be read in place of the halves.
            if file.exists() {
                fs::remove_file(file)?;
            }
        }
        Ok(())
    }

    /// Checks the proofs of single entries. A bad one gives an [`Invalid`].
    pub fn check_entries(&self, finding: &Finding) -> Result<Vec<ProvenEntry>> {
        let check = |[event_type, state_key, file]: &[String; 3]| {
            let (proof, room) = (files::read(file.as_ref())?, &finding.room);
            let event = chunk::check_entry(&proof, room, finding.state_hash, event_type, state_key)
                .with_context(|| format!("the proof in {file}"))?;
            ProvenEntry::new(event_type.clone(), state_key.clone(), event)
        };
        self.entry.as_chunks().0.iter().map(check).collect()
    }

    /// The whole state, if it was asked for. A bad or missing chunk gives an [`Invalid`].
    /// Its redacted copies are added to `redacted`.
    pub fn check_state(
        &self,
        finding: &Finding,
        redacted: &mut Vec<EventId>,
    ) -> Result<Option<Vec<Entry>>> {
        let Some(folder) = &self.chunks else { return Ok(None) };
        let held =
            ranges_in(folder).with_context(|| format!("cannot read {}", folder.display()))?;
        let (mut ranges, mut state) = (Range::cover(finding.entries), Vec::new());
        while let Some(range) = ranges.pop() {
            if !held.contains(&range) {
                let inside = held.range(range..).next().filter(|held| range.contains(held.path()));
                let missing = || Invalid::Incomplete(format!("the chunk {range}"));
                ranges.extend(inside.and(range.halves()).ok_or_else(missing)?);
                continue;
            }
            let file = file_of(folder, range);
            let events =
                chunk::check(&files::read(&file)?, &finding.room, finding.state_hash, range);
            for event in events.with_context(|| format!("the chunk in {}", file.display()))? {
                let state_key = event.state_key().unwrap_or_default();
                redacted.extend((!event.is_whole()).then(|| event.id()));
                state.push((event.event_type().into(), state_key.into(), event.id()));
            }
        }
        state.sort_unstable();
        Ok(Some(state))
    }
}

fn file_of(folder: &Path, range: Range) -> PathBuf {
    folder.join(format!("{range}.{EXTENSION}"))
}

fn ranges_in(folder: &Path) -> std::io::Result<BTreeSet<Range>> {
    let range = |file: &Path| {
        file.file_stem()
            .filter(|_| file.extension() == Some(EXTENSION.as_ref()))?
            .to_str()?
            .parse()
            .ok()
    };
    fs::read_dir(folder)?
        .filter_map(|file| file.map(|file| range(&file.path())).transpose())
        .collect()
}

impl Display for ProvenEntry {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} {:?}: ", Printable(&self.event_type), self.state_key)?;
        let (Some(id), Some(content)) = (self.event_id, &self.content) else {
            return f.write_str("absent");
        };
        let copy = if self.redacted { " (a redacted copy)" } else { "" };
        write!(f, "{id} {}{copy}", Printable(&content.to_string()))
    }
}
