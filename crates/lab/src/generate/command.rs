//! The command line, and the files that it writes.

use std::fs::{self, File};
use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::Context;
use indicatif::ProgressBar;
use rayon::prelude::*;
use roomstate_event::{Pdu, RoomVersion};

use super::{Manifest, Recipe, Shape, stream};

/// Arguments of `roomstate-lab generate`.
#[derive(Debug, clap::Args)]
pub struct Args {
    /// The folder for events.jsonl, keys.json and manifest.json.
    #[arg(long, default_value = "room")]
    pub out: PathBuf,
    /// The kind of room.
    #[arg(long, value_enum, default_value_t = Shape::Harbor)]
    pub shape: Shape,
    /// The share of the full size. #open-harbor at 1 takes 1.6 GB.
    #[arg(long, default_value_t = 0.01, value_parser = parse_scale)]
    pub scale: f64,
    /// 10, 11 or 12.
    #[arg(long, default_value = "12")]
    pub room_version: RoomVersion,
    /// The same seed gives the same room.
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Print the manifest as one line of JSON.
    #[arg(long)]
    pub json: bool,
}

/// Runs the subcommand.
pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let recipe = Recipe::new(args.shape, args.room_version, args.scale, args.seed);
    let manifest = write_room(&recipe, &args.out)
        .with_context(|| format!("writing a room to {}", args.out.display()))?;
    if args.json {
        println!("{}", serde_json::to_string(&manifest)?);
    } else {
        let Manifest { room_id, events, state_events, merges, users, servers, .. } = manifest;
        println!("Wrote {room_id} to {}:", args.out.display());
        println!("{events} events ({state_events} state events, {merges} merges)");
        println!("{users} users on {servers} servers");
    }
    Ok(ExitCode::SUCCESS)
}

/// Generates a room into `folder`.
pub fn write_room(recipe: &Recipe, folder: &Path) -> anyhow::Result<Manifest> {
    fs::create_dir_all(folder)?;
    let mut events = BufWriter::with_capacity(1 << 20, File::create(folder.join("events.jsonl"))?);
    let progress = ProgressBar::new(recipe.state_events as u64);
    let manifest = stream(recipe, |batch| {
        progress.inc(batch.iter().filter(|event| event.state_key().is_some()).count() as u64);
        for json in batch.par_iter().map(Pdu::to_json).collect::<Vec<_>>() {
            writeln!(events, "{json}")?;
        }
        Ok(())
    })?;
    events.flush()?;
    progress.finish_and_clear();
    fs::write(folder.join("keys.json"), manifest.servers().keys().to_json())?;
    fs::write(folder.join("manifest.json"), serde_json::to_string_pretty(&manifest)? + "\n")?;
    Ok(manifest)
}

/// Parses the value of a `--scale` option.
pub fn parse_scale(text: &str) -> Result<f64, String> {
    let scale = text.parse().ok().filter(|&scale: &f64| scale > 0.0 && scale <= 10.0);
    scale.ok_or_else(|| "expected a number above 0 and at most 10".to_owned())
}
