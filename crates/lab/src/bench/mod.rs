//! `roomstate-lab bench`: speed and memory against their targets, with every answer checked.
//!
//! A missed target is reported. Only a wrong answer makes the command fail.

mod backlog;
mod balancer;
mod certificates;
mod cliffs;
mod cost;
mod disputes;
mod explaining;
mod harbor;
mod intake;
mod joining;
mod large_merges;
mod many_rooms;
mod members;
mod memory;
mod merges;
mod orders;
mod past;
mod report;
mod rooms;
mod server;
mod serving;
mod stage;
mod workload;

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use clap::ValueEnum;
use roomstate_event::RoomVersion;
use roomstate_testkit::generate::{Recipe, Shape, parse_scale, write_room};

use self::harbor::Harbor;
use self::joining::newcomers::Visitors;
use self::report::Report;

/// Arguments of `roomstate-lab bench`.
#[derive(Debug, clap::Args)]
pub struct Args {
    /// What to measure. By default, everything.
    #[arg(value_enum)]
    pub suites: Vec<Suite>,
    /// The share of the full size. The targets are set for 1, which takes about 15 minutes and 12 GiB.
    #[arg(long, default_value_t = 0.05, value_parser = parse_scale)]
    pub scale: f64,
    /// From 6 to 12.
    #[arg(long, default_value = "12")]
    pub room_version: RoomVersion,
    /// The same seed gives the same rooms.
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Use the room that `generate` wrote to this folder as #open-harbor.
    #[arg(long, value_name = "FOLDER")]
    pub room: Option<PathBuf>,
    /// Where the large-merges suite keeps that room's database, to take it in only once.
    #[arg(long, value_name = "FILE", requires = "room")]
    pub database: Option<PathBuf>,
    /// Where the backlog and residency suites keep their residents' data folder, to make it only once.
    #[arg(long, value_name = "FOLDER", requires = "room")]
    pub stock: Option<PathBuf>,
    /// The round trips between the backlog suite's residents, in milliseconds.
    #[arg(long, value_name = "MS", value_delimiter = ',', default_value = "0,100,200")]
    pub round_trips: Vec<u64>,
    /// A Python that has `matrix-synapse` installed. Without it, Synapse is not timed.
    #[arg(long)]
    pub python: Option<PathBuf>,
    /// Who comes to the resident of the joining suite. By default, each kind in turn.
    #[arg(long, value_enum, value_delimiter = ',')]
    pub visitors: Vec<Visitors>,
    /// How many cores that resident has.
    #[arg(long, default_value_t = 1)]
    pub cores: usize,
    /// A setting for the residents of the members suite.
    #[arg(long = "set", value_name = "KEY=VALUE")]
    pub settings: Vec<String>,
    /// Print one JSON object a line.
    #[arg(long)]
    pub json: bool,
    /// Fail if a target is missed, and not only if an answer is wrong.
    #[arg(long)]
    pub strict: bool,
    /// How the memory suite calls this program: the database to fill or restore.
    #[arg(long, hide = true, requires = "room")]
    pub footprint: Option<PathBuf>,
    /// How the certificates suite calls this program: the certificate to check.
    #[arg(long, hide = true, requires = "room")]
    pub certificate: Option<PathBuf>,
}

/// A group of figures.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Suite {
    /// A small fork and a healing partition, beside ruma and Synapse.
    Merges,
    /// Ancient parents, 10,000 forward extremities, and the worst merge that a member can force.
    LargeMerges,
    /// Loading a room in which each member has invited the next.
    InviteChain,
    /// Taking in the whole room on one core, beside its signatures alone.
    Intake,
    /// Memory and disk for the whole room, and restoring it.
    Memory,
    /// A real server on one core: durable intake across many rooms, and overload.
    Serving,
    /// A real resident on one core: verified joins a second.
    Joining,
    /// What one join costs at this scale: processor time, bytes, stage 2, and a resident's memory.
    Cost,
    /// A real resident: its restart, its memory, and states at old events, alone and beside joins.
    Past,
    /// Two real residents: their start, and the backlog of a heal.
    Backlog,
    /// A real newcomer that fetches and resolves the whole history.
    Residency,
    /// Real members and their feeder: following the room, a heal, and witnesses that fail.
    Members,
    /// Two real residents of 10,000 rooms, a few of them busy, one of those servers with the whole room, and a member of 5,000.
    Rooms,
    /// Two servers against one, behind HAProxy.
    Balancer,
    /// Unusual shapes of history, beside an ordinary room.
    Cliffs,
    /// Finding a lie anywhere in the room, and proving it.
    Disputes,
    /// Explaining merges on a real server, and finding where two servers differ.
    Explaining,
    /// The same seals in any order of arrival, with and without reuse.
    Orders,
    /// Making and checking certificates on each basis, beside recomputing the room.
    Certificates,
}

/// Runs the subcommand.
pub fn run(args: Args) -> Result<ExitCode> {
    let scratch = tempfile::tempdir()?;
    let harbor = || {
        let folder = args.room.as_deref().unwrap_or(scratch.path());
        if args.room.is_none() && !folder.join("manifest.json").exists() {
            write_room(
                &Recipe::new(Shape::Harbor, args.room_version, args.scale, args.seed),
                folder,
            )?;
        }
        Harbor::open(folder)
    };
    if let Some(database) = &args.footprint {
        return memory::measure(&harbor()?, database).map(|()| ExitCode::SUCCESS);
    }
    if let Some(certificate) = &args.certificate {
        return certificates::measure_memory(&harbor()?, certificate).map(|()| ExitCode::SUCCESS);
    }

    let stock = args.stock.clone().unwrap_or(scratch.path().join("stock"));
    let mut report = Report::new(args.json);
    for suite in if args.suites.is_empty() { Suite::value_variants() } else { &args.suites } {
        report.begin(&format!("{suite:?}").to_lowercase());
        match suite {
            Suite::Merges => merges::run(&harbor()?, args.python.as_deref(), &mut report)?,
            Suite::LargeMerges => {
                let database = args.database.clone().unwrap_or(scratch.path().join("room.db"));
                large_merges::run(&harbor()?, &database, args.seed, &mut report)?
            }
            Suite::InviteChain => {
                large_merges::run_invite_chain(args.scale, args.seed, &mut report)?
            }
            Suite::Intake => intake::run(&harbor()?, &mut report)?,
            Suite::Memory => memory::run(&harbor()?, &mut report)?,
            Suite::Certificates => certificates::run(&harbor()?, &mut report)?,
            Suite::Disputes => disputes::run(&harbor()?, args.seed, &mut report)?,
            Suite::Explaining => explaining::run(&harbor()?, &mut report)?,
            Suite::Serving => serving::run(args.scale, args.seed, &mut report)?,
            Suite::Joining => {
                joining::run(&harbor()?, args.seed, &args.visitors, args.cores, &mut report)?
            }
            Suite::Cost => cost::run(&harbor()?, args.seed, &mut report)?,
            Suite::Past => past::run(&harbor()?, args.seed, &mut report)?,
            Suite::Backlog => {
                backlog::run(&harbor()?, &stock, &args.round_trips, args.seed, &mut report)?
            }
            Suite::Residency => backlog::run_residency(&harbor()?, &stock, args.seed, &mut report)?,
            Suite::Members => members::run(&harbor()?, args.seed, &args.settings, &mut report)?,
            Suite::Rooms => many_rooms::run(&harbor()?, args.scale, args.seed, &mut report)?,
            Suite::Balancer => balancer::run(args.scale, args.seed, &mut report)?,
            Suite::Cliffs => cliffs::run(args.scale, args.seed, &mut report)?,
            Suite::Orders => orders::run(&harbor()?.events()?, args.seed, &mut report)?,
        }
    }
    let fails_on_a_miss = args.strict && report.has_missed();
    Ok(if report.finish() && !fails_on_a_miss { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
