//! The arguments that say where in a room's history an answer is wanted.

use anyhow::Result;
use roomstate_certificate::At;
use roomstate_event::EventId;
use roomstate_room::{Answer, Room};
use roomstate_store::FileLog;
use roomstate_store::import::Imported;

use crate::files;
use crate::input::RoomFiles;
use crate::output::{EventAnswer, Missing, Printer, Status};

/// Before one event, or after several.
#[derive(clap::Args)]
#[group(id = "place", multiple = false)]
pub struct PointArgs {
    /// The event: its verdict, and the state before it.
    #[arg(long, value_name = "EVENT_ID")]
    at: Option<EventId>,
    /// Instead, the state after these events: for a room's forward extremities, its current state.
    #[arg(long, value_name = "EVENT_ID", num_args = 1..)]
    after: Vec<EventId>,
    /// Like --after, for more events than fit on a command line: a file with a JSON list of them.
    #[arg(long, value_name = "FILE", value_parser = read_heads)]
    after_file: Option<At>,
}

impl PointArgs {
    /// The place, if one was given.
    pub fn get(&self) -> Option<At> {
        let heads = (!self.after.is_empty()).then(|| At::heads(self.after.iter().copied()));
        self.at.map(At::Event).or(heads).or_else(|| self.after_file.clone())
    }
}

fn read_heads(path: &str) -> Result<At, String> {
    match files::read_json::<Vec<EventId>>(path.as_ref()) {
        Ok(heads) if heads.is_empty() => Err("the list is empty".into()),
        Ok(heads) => Ok(At::heads(heads)),
        Err(error) => Err(format!("{error:#}")),
    }
}

/// The room, if all of `events` are resolved in it. Otherwise prints what they lack.
pub fn room_with(
    files: &RoomFiles,
    events: &[EventId],
    json: bool,
) -> Result<Option<Room<FileLog>>> {
    Ok(import_with(files, events, json)?.room)
}

/// Imports the room, and also returns what the import has left out.
pub fn import_with(files: &RoomFiles, events: &[EventId], json: bool) -> Result<Imported<FileLog>> {
    let (mut imported, mut printer, mut all_resolved) = (files.import()?, Printer::new(json), true);
    for &event_id in events {
        if let Answer::Waiting { missing } = imported.answer(&event_id)? {
            let status = Status::NotYetResolvable(Missing::new(missing, |id| imported.lack(id)));
            printer.print(&EventAnswer { event_id, status })?;
            all_resolved = false;
        }
    }
    printer.finish()?;
    imported.room.take_if(|_| !all_resolved);
    Ok(imported)
}
