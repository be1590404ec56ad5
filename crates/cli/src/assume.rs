//! `roomstate assume`: making, listing and withdrawing a running server's assumptions.

use std::fmt::{self, Display};
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result};
use roomstate_event::json::Raw;
use roomstate_event::{EventId, RoomId};
use roomstate_node::room_path;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::NOT_YET_RESOLVABLE;
use crate::api::LocalApi;
use crate::input::read_state;
use crate::output::print_gaps;
use crate::output::{Printable, Printer};

const EXAMPLES: &str = "\
Answers that rest on an assumption are labelled \"assumed\", are never signed, and stay until it is
withdrawn. Exit code 3 means that a new assumption is kept, but is not in force.

Examples:
  roomstate assume gaps '!room' '$…'
  roomstate assume state '!room' '$…' --from synapse.example
  roomstate assume copy '!room' '$…' --file redacted.json
  roomstate assume list '!room' --api http://127.0.0.1:8228
  roomstate assume withdraw '!room' state '$…'";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
    #[command(flatten)]
    server: LocalApi,
    /// Print one JSON object a line.
    #[arg(long, global = true)]
    json: bool,
}

#[derive(clap::Subcommand)]
enum Action {
    /// List the events at which states have to be assumed for this one to get an answer.
    Gaps { room_id: RoomId, event_id: EventId },
    /// Assume the state before an event that lies after a gap.
    State(AssumeArgs),
    /// Assume that a redacted copy will do, of an event that counts only as a whole copy.
    Copy(AssumeArgs),
    /// Show a room's assumptions, and what has become of them.
    List { room_id: RoomId },
    /// Take an assumption back.
    Withdraw {
        room_id: RoomId,
        #[arg(value_parser = ["state", "copy"])]
        kind: String,
        event_id: EventId,
    },
}

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("source").required(true))]
struct AssumeArgs {
    room_id: RoomId,
    event_id: EventId,
    /// Take it from this server, with the events that it needs.
    #[arg(long, value_name = "SERVER", group = "source")]
    from: Option<String>,
    /// Take it from a JSON file: a list of event IDs or an answer to /state_ids, or the copy.
    #[arg(long, group = "source")]
    file: Option<PathBuf>,
}

/// An assumption, as the local API describes it.
#[derive(Serialize)]
struct Listed(Value);

#[derive(Deserialize)]
struct Fields {
    kind: String,
    event_id: EventId,
    from: Option<String>,
    standing: String,
    #[serde(default)]
    missing: Vec<EventId>,
    #[serde(default)]
    only_redacted: Vec<EventId>,
    flaw: Option<String>,
    was_right: Option<bool>,
}

pub fn run(Args { action, server, json }: Args) -> Result<ExitCode> {
    let (server, all) = (server.open(), |room_id: &RoomId| room_path(room_id, "assumptions"));
    let make = |kind: &str, claim: &AssumeArgs| {
        let path = format!("{}/{kind}/{}", all(&claim.room_id), claim.event_id);
        server.call::<Value>("PUT", &path, &claim.body(kind)?)
    };
    let shown = match &action {
        Action::Gaps { room_id, event_id } => {
            let mut gaps: Value = server.get(&room_path(room_id, &format!("gaps/{event_id}")))?;
            return print_gaps(serde_json::from_value(gaps["assume_at"].take())?, json);
        }
        Action::State(claim) => vec![make("state", claim)?],
        Action::Copy(claim) => vec![make("copy", claim)?],
        Action::List { room_id } => {
            serde_json::from_value(server.get::<Value>(&all(room_id))?["assumptions"].take())?
        }
        Action::Withdraw { room_id, kind, event_id } => {
            server.call::<Value>("DELETE", &format!("{}/{kind}/{event_id}", all(room_id)), "")?;
            Vec::new()
        }
    };
    let is_idle = |it: &Value| it["standing"] == "incomplete" || it["standing"] == "unusable";
    let in_vain = !matches!(action, Action::List { .. }) && shown.iter().any(is_idle);
    let mut printer = Printer::new(json);
    shown.into_iter().try_for_each(|assumption| printer.print(&Listed(assumption)))?;
    printer.finish()?;
    Ok(if in_vain { NOT_YET_RESOLVABLE.into() } else { ExitCode::SUCCESS })
}

impl AssumeArgs {
    fn body(&self, kind: &str) -> Result<String> {
        Ok(match &self.file {
            None => json!({"from": self.from}).to_string(),
            Some(file) if kind == "state" => json!({"state": read_state(file)?}).to_string(),
            Some(file) => {
                let failure = || format!("cannot use {}", file.display());
                let json = std::fs::read(file).with_context(failure)?;
                let event: Raw = roomstate_event::json::from_slice(&json).with_context(failure)?;
                format!(r#"{{"event":{event}}}"#)
            }
        })
    }
}

impl Display for Listed {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Ok(it) = Fields::deserialize(&self.0) else { return write!(f, "{}", self.0) };
        let (kind, standing) = (Printable(&it.kind), it.standing.replace('_', " "));
        write!(f, "{kind} {}: {}", it.event_id, Printable(&standing))?;
        match it.was_right {
            Some(true) => write!(f, ", and it was right")?,
            Some(false) => write!(f, ", and it was WRONG")?,
            None => {}
        }
        it.from.iter().try_for_each(|from| write!(f, "\n  on the word of {}", Printable(from)))?;
        it.flaw.iter().try_for_each(|flaw| write!(f, "\n  {}", Printable(flaw)))?;
        it.missing.iter().try_for_each(|id| match it.only_redacted.contains(id) {
            true => write!(f, "\n  missing {id}: only a redacted copy has come"),
            false => write!(f, "\n  missing {id}"),
        })
    }
}
