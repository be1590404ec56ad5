//! The generated room that the suites share, kept in files so that memory can be measured.

use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use rayon::prelude::*;
use roomstate_certificate::OriginNote;
use roomstate_event::{Keys, Pdu};
use roomstate_testkit::generate::Manifest;

const BATCH_LINES: usize = 4096;

/// A folder that `roomstate-lab generate` wrote.
pub struct Harbor {
    /// Where it is.
    pub folder: PathBuf,
    /// Its manifest.
    pub manifest: Manifest,
    /// Its servers' public keys.
    pub keys: Keys,
}

impl Harbor {
    /// Reads all but the events.
    pub fn open(folder: &Path) -> Result<Self> {
        let manifest = Manifest::read(folder)?;
        let keys =
            Keys::from_json(&fs::read(folder.join("keys.json")).context("reading keys.json")?)?;
        Ok(Self { folder: folder.to_owned(), manifest, keys })
    }

    /// The lines of `events.jsonl`, a few thousand at a time.
    pub fn batches(&self) -> Result<impl Iterator<Item = Result<Vec<String>>> + use<>> {
        let file = File::open(self.folder.join("events.jsonl")).context("reading events.jsonl")?;
        let mut lines = BufReader::with_capacity(1 << 20, file).lines();
        Ok(std::iter::from_fn(move || {
            match lines.by_ref().take(BATCH_LINES).collect::<Result<Vec<_>, _>>() {
                Ok(batch) if batch.is_empty() => None,
                batch => Some(batch.map_err(Into::into)),
            }
        }))
    }

    /// Each server's latest origin note.
    pub fn notes(&self) -> Result<Vec<OriginNote>> {
        let lines = fs::read(self.folder.join("notes.jsonl")).context("reading notes.jsonl")?;
        Ok(serde_json::Deserializer::from_slice(&lines).into_iter().collect::<Result<_, _>>()?)
    }

    /// One line as an event.
    pub fn parse(&self, line: &str) -> Result<Pdu> {
        Ok(Pdu::parse(line.as_bytes(), self.manifest.room_version)?)
    }

    /// Many lines as events, on every core.
    pub fn parse_all(&self, lines: &[String]) -> Result<Vec<Pdu>> {
        lines.par_iter().map(|line| self.parse(line)).collect()
    }

    /// Every event, ancestors first. Signatures are not checked.
    pub fn events(&self) -> Result<Vec<Pdu>> {
        let mut events = Vec::with_capacity(self.manifest.events);
        for batch in self.batches()? {
            events.extend(self.parse_all(&batch?)?);
        }
        Ok(events)
    }
}
