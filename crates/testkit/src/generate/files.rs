//! A generated room as files.

use std::fs::{self, File};
use std::io::{BufWriter, Write};
use std::path::Path;

use indicatif::ProgressBar;
use rayon::prelude::*;
use roomstate_event::Pdu;

use super::{Manifest, Recipe, stream};

/// Generates a room into `folder`.
pub fn write_room(recipe: &Recipe, folder: &Path) -> anyhow::Result<Manifest> {
    fs::create_dir_all(folder)?;
    let mut events = BufWriter::with_capacity(1 << 20, File::create(folder.join("events.jsonl"))?);
    let progress = ProgressBar::new(recipe.state_events as u64);
    let (manifest, notes) = stream(recipe, |batch| {
        progress.inc(batch.iter().filter(|event| event.state_key().is_some()).count() as u64);
        for json in batch.par_iter().map(Pdu::to_json).collect::<Vec<_>>() {
            writeln!(events, "{json}")?;
        }
        Ok(())
    })?;
    events.flush()?;
    progress.finish_and_clear();
    let mut notes_file = BufWriter::new(File::create(folder.join("notes.jsonl"))?);
    for note in notes {
        writeln!(notes_file, "{}", serde_json::to_string(&note)?)?;
    }
    notes_file.flush()?;
    fs::write(folder.join("keys.json"), manifest.servers().keys().to_json())?;
    fs::write(folder.join("manifest.json"), serde_json::to_string_pretty(&manifest)? + "\n")?;
    Ok(manifest)
}
