//! `roomstate send`: sends an event into a room through a running server.

use std::fmt::{self, Display, Formatter};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result};
use roomstate_event::json::{self, Raw};
use roomstate_event::{EventId, RoomId};
use roomstate_federation::escape;
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::api::{LocalApi, Refusal};
use crate::output::Printer;

const EXAMPLES: &str = "\
The server may be a member of the room or a resident. If it asks for a retry, the command retries
under one transaction ID, so the event is sent once at most.

Examples:
  roomstate send '!room' --as @alice:example.org 'Hello!'
  roomstate send '!room' --as @alice:example.org --type m.room.topic --state-key '' --content '{\"topic\":\"Boats\"}'";

/// How often the request is made while the server says that it cannot answer yet.
const TRIES: usize = 3;

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// The room's ID.
    room: RoomId,
    /// The text of a message.
    #[arg(required_unless_present = "content", conflicts_with = "content")]
    text: Option<String>,
    /// The sender, who is one of the server's users and has joined the room.
    #[arg(long = "as", value_name = "USER_ID")]
    sender: String,
    /// The event's type.
    #[arg(long = "type", value_name = "TYPE", default_value = "m.room.message")]
    event_type: String,
    /// The state key, which makes it a state event.
    #[arg(long, value_name = "KEY")]
    state_key: Option<String>,
    /// The event's content as a JSON object, in place of a text.
    #[arg(long, value_name = "JSON")]
    content: Option<String>,
    /// A transaction ID. Running the command again with the same one sends nothing more.
    #[arg(long, value_name = "ID")]
    txn_id: Option<String>,
    #[command(flatten)]
    server: LocalApi,
    /// Print one JSON object.
    #[arg(long)]
    json: bool,
}

#[derive(Serialize, Deserialize)]
struct Sent {
    event_id: EventId,
    copies: usize,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let content: Raw = match &args.content {
        Some(json) => json.parse().context("--content is not JSON")?,
        None => Raw::of(&json!({"msgtype": "m.text", "body": args.text}))?,
    };
    let txn_id = args.txn_id.unwrap_or_else(|| format!("{:032x}", rand::random::<u128>()));
    let request = json!({
        "sender": args.sender,
        "type": args.event_type,
        "state_key": args.state_key,
        "txn_id": txn_id,
    });
    let request = json::with_member(&request.to_string(), "content", content.get());
    let (api, path) =
        (args.server.open(), format!("/_roomstate/v1/rooms/{}/send", escape(&args.room)));
    let send = || api.call::<Sent>("POST", &path, &request);
    let status = |sent: &Result<Sent>| Some(Refusal::behind(sent.as_ref().err()?)?.status);
    let mut sent = send();
    for _ in 1..TRIES {
        if status(&sent) == Some(503) {
            std::thread::sleep(Duration::from_secs(1));
            sent = send();
        }
    }
    if let (Some(403), Err(error)) = (status(&sent), &sent) {
        crate::output::tell(format_args!("refused: {error:#}"));
        return Ok(ExitCode::from(crate::REFUSED));
    }
    let mut printer = Printer::new(args.json);
    printer.print(&sent.with_context(|| format!("to try again safely, add --txn-id {txn_id}"))?)?;
    printer.finish()?;
    Ok(ExitCode::SUCCESS)
}

impl Display for Sent {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.event_id)
    }
}
