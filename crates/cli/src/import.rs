//! `roomstate import`: put a room into a server's data folder.

use std::fs::File;
use std::io::BufReader;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result};
use roomstate_event::Keys;
use roomstate_room::Room;
use roomstate_store::Database;

use crate::NOT_YET_RESOLVABLE;
use crate::input::{RoomFiles, read_keys};
use crate::output::tell;

const EXAMPLES: &str = "No server may be running on DIR. Events under unknown keys are left out. \
The exit code is 3 if the room was added but some events are not resolved.

Examples:
  roomstate import events.jsonl --keys keys.json --data data
  roomstate import events.jsonl --keys keys.json --notes notes.jsonl --data data";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    #[command(flatten)]
    files: RoomFiles,
    /// The data folder. It is made if need be.
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    /// Origin notes, one a line. They make the room's `history` certificates cheaper to check.
    #[arg(long, value_name = "FILE")]
    notes: Option<PathBuf>,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let (mut summary, mut unresolved) = (String::new(), 0);
    let keys = read_keys(&args.files.keys)?;
    roomstate_node::preload(&args.data, keys.clone(), |log| {
        let imported = args.files.import_into(log)?;
        unresolved = imported.unresolved_len();
        let mut room = imported.room.context("the file has no create event under a known key")?;
        if let Some(file) = &args.notes {
            keep_notes(&mut room, file, &keys)
                .with_context(|| format!("cannot use {}", file.display()))?;
        }
        summary = format!("{}: {} events resolved, {unresolved} not", room.room_id(), room.len());
        Ok(room)
    })
    .with_context(|| format!("cannot import into {}", args.data.display()))?;
    tell(summary);
    Ok(if unresolved == 0 { ExitCode::SUCCESS } else { NOT_YET_RESOLVABLE.into() })
}

fn keep_notes(room: &mut Room<Database>, file: &Path, keys: &Keys) -> Result<()> {
    let input = serde_json::Deserializer::from_reader(BufReader::new(File::open(file)?));
    for (line, note) in (1..).zip(input.into_iter()) {
        if !roomstate_node::keep_note(room, &note?, keys)? {
            tell(format_args!("note {line}: its signature does not hold"));
        }
    }
    Ok(())
}
