//! `roomstate delete-room`: removes a room from a running server.

use std::process::ExitCode;

use anyhow::Result;
use roomstate_event::RoomId;
use roomstate_federation::escape;
use serde_json::Value;

use crate::api::LocalApi;
use crate::output::{self, Printable};

const EXAMPLES: &str = "\
The room's events and its join go from the server's disk, and the server refuses the room from then
on. No other server is told, so delete it on every replica too. To have its users leave the room,
send their leaves first. It is refused while some events have yet to reach the other servers.

Examples:
  roomstate delete-room '!room'
  roomstate delete-room '!room' --undo";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// The room's ID.
    room_id: RoomId,
    #[command(flatten)]
    server: LocalApi,
    /// Stop refusing a deleted room, so that it can be posted again or come back from a replica.
    #[arg(long)]
    undo: bool,
    /// Delete it although that destroys events which other servers have yet to get.
    #[arg(long, conflicts_with = "undo")]
    force: bool,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let path = format!("/_roomstate/v1/rooms/{}", escape(&args.room_id));
    let (method, path, outcome) = match args.undo {
        true => ("POST", path + "/undelete", "is no longer refused"),
        false if args.force => ("DELETE", path + "?force=true", "is deleted"),
        false => ("DELETE", path, "is deleted"),
    };
    args.server.open().call::<Value>(method, &path, "")?;
    output::tell(format_args!("{} {outcome}", Printable(&args.room_id)));
    Ok(ExitCode::SUCCESS)
}
