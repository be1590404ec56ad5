//! `roomstate import`: put a room into a server's data folder.

use std::fs::File;
use std::io::BufReader;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use roomstate_event::{EventId, Keys, Pdu, RoomVersion};
use roomstate_node::keys::ImportedKeys;
use roomstate_protocol::keys::{KeyDocument, NotarisedKeys};
use roomstate_room::Room;
use roomstate_store::Database;

use crate::NOT_YET_RESOLVABLE;
use crate::input::{RoomFiles, read_keys};
use crate::output::tell;

const EXAMPLES: &str = "No server may be running on DIR. Events under unknown keys are left out. \
The exit code is 3 if the room was added but some events are not resolved.

Examples:
  roomstate import events.jsonl --keys keys.json --data data
  roomstate import room.jsonl --keys keys.json --documents room.documents --data data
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
    /// What `GET /rooms/ROOM/keys` gives. The keys that the room's notaries have signed then count
    /// for its events, and are kept with it.
    #[arg(long, value_name = "FILE")]
    documents: Option<PathBuf>,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let (mut summary, mut unresolved) = (String::new(), 0);
    let keys = read_keys(&args.files.keys)?;
    let documents = args.documents.as_ref().map(|file| {
        read_documents(file, &keys).with_context(|| format!("cannot use {}", file.display()))
    });
    let Documents { notarised: mut documents, retirements } =
        documents.transpose()?.unwrap_or_default();
    let mut event_keys = keys.clone();
    documents.iter().for_each(|(_, notarised)| event_keys.extend(notarised.event_keys()));
    roomstate_node::preload(&args.data, ImportedKeys { keys, retirements }, |log| {
        let imported = args.files.import_into(log, event_keys.clone())?;
        unresolved = imported.unresolved_len();
        let mut room = imported.room.context("the file has no create event under a known key")?;
        roomstate_node::rooms::imported_redactions::obey_marks(&mut room, imported.marks)?;
        if let Some((create, notarised)) = &mut documents {
            ensure!(*create == room.create_id(), "the documents are of another room");
            roomstate_node::keys::save_documents(room.log_mut(), notarised)?;
        }
        if let Some(file) = &args.notes {
            keep_notes(&mut room, file, &event_keys)
                .with_context(|| format!("cannot use {}", file.display()))?;
        }
        summary = format!("{}: {} events resolved, {unresolved} not", room.room_id(), room.len());
        Ok(room)
    })
    .with_context(|| format!("cannot import into {}", args.data.display()))?;
    tell(summary);
    Ok(if unresolved == 0 { ExitCode::SUCCESS } else { NOT_YET_RESOLVABLE.into() })
}

#[derive(Default)]
struct Documents {
    /// The create event's ID and what its notaries have signed, unless it names none.
    notarised: Option<(EventId, NotarisedKeys)>,
    retirements: Vec<KeyDocument>,
}

fn read_documents(file: &Path, own_keys: &Keys) -> Result<Documents> {
    let text = String::from_utf8(crate::files::read(file)?)?;
    let mut lines = text.lines();
    let json = lines.next().unwrap_or_default().as_bytes();
    let create = RoomVersion::of_create_event(json).and_then(|version| Pdu::parse(json, version));
    let create = create.context("its first line is no create event")?;
    if !create.version().room_id_is_create_id() {
        create
            .verify(own_keys)
            .context("before version 12, a create event needs a key from --keys")?;
    }
    let notes = lines.clone().filter_map(KeyDocument::parse).filter(KeyDocument::is_note);
    let retirements = notes.collect();
    let Some(mut notarised) = NotarisedKeys::of(&create) else {
        return Ok(Documents { notarised: None, retirements });
    };
    for line in lines {
        if notarised.offer(line) {
            KeyDocument::parse(line).inspect(|document| _ = notarised.keep(document));
        }
    }
    Ok(Documents { notarised: Some((create.id(), notarised)), retirements })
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
