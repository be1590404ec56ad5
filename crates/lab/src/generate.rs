//! `roomstate-lab generate`: the generated rooms and the hostile ones, as files.

use std::fs;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::LazyLock;

use anyhow::Context;
use clap::ValueEnum;
use clap::builder::PossibleValue;
use roomstate_event::{Keys, RoomVersion};
use roomstate_testkit::generate::*;
use roomstate_testkit::hostile;

/// Arguments of `roomstate-lab generate`.
#[derive(Debug, clap::Args)]
pub struct Args {
    /// The folder for events.jsonl, notes.jsonl, keys.json and manifest.json.
    #[arg(long, default_value = "room")]
    pub out: PathBuf,
    /// The kind of room.
    #[arg(long, value_enum, default_value = "harbor")]
    shape: AnyShape,
    /// The share of the full size. #open-harbor at 1 takes 1.6 GB.
    #[arg(long, default_value_t = 0.01, value_parser = parse_scale)]
    pub scale: f64,
    /// From 6 to 12.
    #[arg(long, default_value = "12")]
    pub room_version: RoomVersion,
    /// The same seed gives the same room.
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// A keys file with the notaries that the room is to name. They must pin the room's keys.json.
    #[arg(long, value_name = "KEYS")]
    pub notaries: Option<PathBuf>,
    /// Print the manifest as one line of JSON.
    #[arg(long)]
    pub json: bool,
}

#[derive(Clone, Copy, Debug)]
enum AnyShape {
    Large(Shape),
    Hostile,
}

impl ValueEnum for AnyShape {
    fn value_variants<'a>() -> &'a [Self] {
        static ALL: LazyLock<Vec<AnyShape>> = LazyLock::new(|| {
            let large = Shape::value_variants().iter().copied().map(AnyShape::Large);
            large.chain([AnyShape::Hostile]).collect()
        });
        &ALL
    }

    fn to_possible_value(&self) -> Option<PossibleValue> {
        let help = "About 80 events that try every rule and tie-break, at any scale; no manifest";
        match self {
            Self::Large(shape) => shape.to_possible_value(),
            Self::Hostile => Some(PossibleValue::new("hostile").help(help)),
        }
    }
}

/// Runs the subcommand.
pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let AnyShape::Large(shape) = args.shape else {
        anyhow::ensure!(args.notaries.is_none(), "a hostile room names no notaries");
        return write_hostile_room(&args);
    };
    let mut recipe = Recipe::new(shape, args.room_version, args.scale, args.seed);
    if let Some(file) = &args.notaries {
        let failure = || format!("cannot use {}", file.display());
        recipe.notaries =
            Keys::from_json(&fs::read(file).with_context(failure)?).with_context(failure)?;
    }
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

fn write_hostile_room(args: &Args) -> anyhow::Result<ExitCode> {
    let room = hostile::room(args.seed, args.room_version);
    let lines: String = room.pdus.iter().map(|pdu| pdu.to_json() + "\n").collect();
    fs::create_dir_all(&args.out)
        .and_then(|()| fs::write(args.out.join("events.jsonl"), lines))
        .and_then(|()| fs::write(args.out.join("keys.json"), room.keys.to_json()))
        .with_context(|| format!("writing a room to {}", args.out.display()))?;
    let (room_id, events) = (room.pdus[0].room_id(), room.pdus.len());
    if args.json {
        println!("{}", serde_json::json!({"room_id": room_id, "events": events}));
    } else {
        println!("Wrote {room_id} to {}: {events} events", args.out.display());
    }
    Ok(ExitCode::SUCCESS)
}
