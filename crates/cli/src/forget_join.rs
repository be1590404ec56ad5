//! `roomstate forget-join`: has a running server drop what it has stored of a join.

use std::process::ExitCode;

use anyhow::Result;
use roomstate_event::RoomId;
use roomstate_federation::escape;
use serde_json::Value;

use crate::api::LocalApi;
use crate::output::{Printable, tell};

const EXAMPLES: &str = "\
The next request to join the room then starts afresh, with a new join event. The user does not leave
the room by this. A room whose history has been fetched completely stays on the server.

Example:
  roomstate forget-join '!room'";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// The room's ID.
    room: RoomId,
    #[command(flatten)]
    server: LocalApi,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let path = format!("/_roomstate/v1/rooms/{}/join", escape(&args.room));
    args.server.open().call::<Value>("DELETE", &path, "")?;
    tell(format_args!("The join of {} is forgotten.", Printable(&args.room)));
    Ok(ExitCode::SUCCESS)
}
