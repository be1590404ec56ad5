//! `roomstate witness`, `checkpoint` and `key`: what certificates of steps start from, made
//! offline.

use std::io::Write;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use roomstate_certificate::{At, Checkpoint};
use roomstate_event::{EventId, Keys, ServerName};

use crate::input::{RoomFiles, read_keys};
use crate::output::{Waiting, tell};
use crate::place::{PointArgs, import_with, room_with};
use crate::{NOT_YET_RESOLVABLE, files};

const WITNESS_EXAMPLES: &str = "Examples:
  roomstate witness events.jsonl --keys keys.json --at '$…' --signing-key w1.key --out w1";

#[derive(clap::Args)]
#[command(after_help = WITNESS_EXAMPLES, mut_group("place", |place| place.required(true)))]
pub struct WitnessArgs {
    #[command(flatten)]
    files: RoomFiles,
    #[command(flatten)]
    place: PointArgs,
    /// The witness's key, in Synapse's format.
    #[arg(long, value_name = "FILE")]
    signing_key: PathBuf,
    /// The witness's server name [default: the one that has this key in KEYS].
    #[arg(long, value_name = "SERVER")]
    name: Option<String>,
    /// Where the signed statement goes.
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
}

const CHECKPOINT_EXAMPLES: &str = "Examples:
  roomstate checkpoint events.jsonl --keys keys.json --out mine.json
  roomstate checkpoint events.jsonl --keys keys.json --at '$…' --out mine.json";

#[derive(clap::Args)]
#[command(after_help = CHECKPOINT_EXAMPLES)]
pub struct CheckpointArgs {
    #[command(flatten)]
    files: RoomFiles,
    /// An event whose seal to keep. May be repeated [default: the room's forward extremities].
    #[arg(long, value_name = "EVENT_ID")]
    at: Vec<EventId>,
    /// Where the checkpoint goes.
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
}

const KEY_EXAMPLES: &str = "Examples:
  roomstate key signing.key --name example.org
  roomstate key signing.key --name example.org --add-to keys.json
  roomstate key next.key --name example.org --replacing signing.key";

#[derive(clap::Args)]
#[command(after_help = KEY_EXAMPLES)]
pub struct KeyArgs {
    /// The signing key, in Synapse's format. It is made if it is not there.
    file: PathBuf,
    /// The server whose key it is.
    #[arg(long, value_name = "SERVER")]
    name: ServerName,
    /// Add the public key to this KEYS file, instead of printing it. With --replacing it adds the
    /// replaced key, since a server that starts before the change would retire the new one.
    #[arg(long, value_name = "KEYS")]
    add_to: Option<PathBuf>,
    /// The signing key that the new one is to replace. The server then stays a notary of its rooms,
    /// whatever data folder it is given.
    #[arg(long, value_name = "FILE")]
    replacing: Option<PathBuf>,
}

pub fn witness(args: WitnessArgs) -> Result<ExitCode> {
    let at = args.place.get().context("give --at or --after")?;
    let keys = read_keys(&args.files.keys)?;
    let key = files::read_signing_key(&args.signing_key, args.name.as_deref(), &keys)?;
    let Some(mut room) = room_with(&args.files, at.events(), false)? else {
        return Ok(NOT_YET_RESOLVABLE.into());
    };
    files::write(&args.out, &room.statement(&at)?.sign(&key).to_bytes())?;
    tell(format_args!("wrote the statement of {} to {}", key.server(), args.out.display()));
    Ok(ExitCode::SUCCESS)
}

pub fn checkpoint(args: CheckpointArgs) -> Result<ExitCode> {
    let imported = import_with(&args.files, &args.at, false)?;
    let waiting = if args.at.is_empty() { imported.unresolved_len() } else { 0 };
    let Some(mut room) = imported.room else {
        tell("no checkpoint was written: the room's create event or other ancestors are missing");
        return Ok(NOT_YET_RESOLVABLE.into());
    };
    let mut seals = Vec::new();
    for id in if args.at.is_empty() { room.heads() } else { args.at } {
        seals.extend(room.statement(&At::Event(id))?.claim.links());
    }
    files::write_checkpoint(&args.out, &Checkpoint { create: room.create_id(), seals })?;
    tell(format_args!("wrote a checkpoint to {}", args.out.display()));
    if waiting > 0 {
        tell(Waiting(waiting));
        return Ok(NOT_YET_RESOLVABLE.into());
    }
    Ok(ExitCode::SUCCESS)
}

pub fn key(args: KeyArgs) -> Result<ExitCode> {
    let mut keys = match &args.add_to {
        Some(path) if path.exists() => read_keys(path)?,
        _ => Keys::default(),
    };
    if let Some(old) = &args.replacing {
        roomstate_node::keys::create_successor(&args.name, old, &args.file)?;
    }
    let file = args.replacing.as_ref().filter(|_| args.add_to.is_some()).unwrap_or(&args.file);
    let key = roomstate_node::load_or_create_unused_key(&args.name, file)?;
    keys.insert(key.server(), key.key_id(), key.verifying_key());
    let is_there = keys.with_id(key.server(), key.key_id()).len() == 1;
    ensure!(is_there, "{} already has another key called {}", key.server(), key.key_id());
    match &args.add_to {
        Some(path) => files::write(path, (keys.to_json() + "\n").as_bytes())?,
        None => writeln!(std::io::stdout(), "{}", keys.to_json())?,
    }
    Ok(ExitCode::SUCCESS)
}
