//! `roomstate accept-loss`: lets a server go on without what its disk has lost.

use std::fmt::{self, Display, Formatter};
use std::process::ExitCode;

use anyhow::Result;
use roomstate_api::overview::KnownLoss;
use roomstate_event::RoomId;
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::api::LocalApi;
use crate::output::{Printable, Printer};

const EXAMPLES: &str = "\
`roomstate status` lists the known losses. If the server has caught up since, accepting one only
takes it off that list. Otherwise it ends the server's wait, and events that it had acknowledged may
be gone for good unless they are posted again. A room's file in `damaged/` is then deleted as soon as
that room has obeyed a redaction.
A server that waits for a silent replica after a start gives that replica up, until its next start.

Examples:
  roomstate accept-loss
  roomstate accept-loss --room '!room'";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    #[command(flatten)]
    server: LocalApi,
    /// Accept only the losses of this room's own file, and give up no replica.
    #[arg(long, value_name = "ROOM_ID")]
    room: Option<RoomId>,
    /// Print one JSON object.
    #[arg(long)]
    json: bool,
}

#[derive(Serialize, Deserialize)]
struct Report {
    accepted: Vec<KnownLoss>,
    #[serde(default)]
    given_up: Vec<String>,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let request = json!({"room_id": args.room}).to_string();
    let report: Report =
        args.server.open().call("POST", "/_roomstate/v1/losses/accept", &request)?;
    let mut printer = Printer::new(args.json);
    printer.print(&report)?;
    printer.finish()?;
    Ok(ExitCode::SUCCESS)
}

impl Display for Report {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        match self.accepted.len() {
            0 => write!(f, "There is no known loss to accept.")?,
            1 => write!(f, "Accepted 1 known loss:")?,
            count => write!(f, "Accepted {count} known losses:")?,
        }
        self.accepted.iter().try_for_each(|it| describe(f, it))?;
        let given_up =
            |name: &String| write!(f, "\nGave up the replica {} for this run.", Printable(name));
        self.given_up.iter().try_for_each(given_up)
    }
}

/// A loss, on lines of its own.
pub fn describe(f: &mut Formatter<'_>, loss: &KnownLoss) -> fmt::Result {
    let place = loss.room_id.as_deref().unwrap_or("the whole server");
    let state = if loss.recovered { "caught up since" } else { "not caught up" };
    write!(f, "\n  {}  {state}\n    {}", Printable(place), Printable(&loss.detail))
}
