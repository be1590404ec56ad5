//! `roomstate import`: put a room into a server's data folder.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result};

use crate::NOT_YET_RESOLVABLE;
use crate::input::RoomFiles;
use crate::output::tell;

#[derive(clap::Args)]
#[command(after_help = "No server may be running on DIR. Events under unknown keys are left out. \
                        The exit code is 3 if the room was added but some events are not resolved.")]
pub struct Args {
    #[command(flatten)]
    files: RoomFiles,
    /// The data folder. It is made if need be.
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let (mut summary, mut unresolved) = (String::new(), 0);
    roomstate_server::preload(&args.data, |log| {
        let imported = args.files.import_into(log)?;
        unresolved = imported.unresolved().len();
        let room = imported.room.context("the file has no create event under a known key")?;
        summary = format!("{}: {} events resolved, {unresolved} not", room.room_id(), room.len());
        Ok(room)
    })
    .with_context(|| format!("cannot import into {}", args.data.display()))?;
    tell(summary);
    Ok(if unresolved == 0 { ExitCode::SUCCESS } else { NOT_YET_RESOLVABLE.into() })
}
