//! `roomstate-lab interop`: real Synapse and roomstate processes in the same rooms, on loopback.
//!
//! Each room version has a `Lab` of its own, and all go through the `SCENARIOS` side by side.

mod assumed;
mod attested;
mod compare;
mod diff;
mod endpoints;
mod flows;
mod founder;
mod joins;
mod lab;
mod members;
mod partition;
mod policy;
mod queries;
mod reaching;
pub(crate) mod synapse;
mod under_load;
mod user;

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result, anyhow, ensure};
use roomstate_event::RoomVersion;

use self::lab::Lab;

type Scenario = fn(&Lab) -> Result<()>;

const SCENARIOS: &[(&str, Scenario)] = &[
    ("join-us", joins::synapse_joins_through_us),
    ("join-synapse", joins::we_join_through_synapse),
    ("both-ways", flows::both_ways),
    ("endpoints", endpoints::answer_alike),
    ("queries", queries::about_us),
    ("reaching", reaching::delegated_and_slow),
    ("gateway", flows::without_the_gateway),
    ("members", members::beside_synapse),
    ("withheld", flows::what_is_withheld),
    ("policy-server", policy::moderated_room),
    ("partition", partition::cut_and_heal),
    ("gap", assumed::gap),
    ("redacted-copy", assumed::redacted_copy),
    ("across-gaps", assumed::unattended),
    ("diff", diff::with_synapse),
    ("attested", attested::every_gap),
    ("under-load", under_load::outages_purges_and_withdrawals),
];

/// Arguments of `roomstate-lab interop`.
#[derive(clap::Args, Debug)]
pub struct Args {
    /// The interpreter of a virtual environment with tools/synapse/requirements.txt installed.
    /// Without it, that is installed into --venv.
    #[arg(long)]
    python: Option<PathBuf>,
    /// Where to install Synapse, unless it is there already.
    #[arg(long, default_value = ".venv", conflicts_with = "python")]
    venv: PathBuf,
    /// The `roomstate` program. By default, the one beside this program.
    #[arg(long)]
    roomstate: Option<PathBuf>,
    /// A room version to run in. May be repeated [default: all, from 6 to 12].
    #[arg(long, value_parser = RoomVersion::ALL.map(RoomVersion::as_str))]
    room_version: Vec<String>,
    /// A scenario to run. May be repeated [default: all].
    #[arg(long, value_parser = Vec::from_iter(SCENARIOS.iter().map(|it| it.0)))]
    only: Vec<String>,
    /// Changes in a room's history before the other kind of server joins it.
    #[arg(long, default_value_t = 60)]
    changes: usize,
    /// Decides the keys and the rooms' histories.
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// One JSON object for each step.
    #[arg(long)]
    json: bool,
}

/// Runs the scenarios in every room version. After a failure, the servers' logs are kept.
pub fn run(args: Args) -> Result<ExitCode> {
    let python = args.python.clone().map_or_else(|| synapse::install(&args.venv), Ok)?;
    ensure!(python.exists(), "{} is missing", python.display());
    let binary = crate::loopback::roomstate_binary(&args.roomstate)?;
    let folder = tempfile::tempdir()?;
    let is_chosen =
        |chosen: &[String], name: &str| chosen.is_empty() || chosen.iter().any(|it| it == name);
    let run_in = |version: RoomVersion| {
        let folder = folder.path().join(version.as_str());
        let lab = Lab::start(&args, &python, &binary, &folder, version)?;
        let mut chosen = SCENARIOS.iter().filter(|(name, _)| is_chosen(&args.only, name));
        let outcome = chosen.try_for_each(|(name, scenario)| scenario(&lab).context(*name));
        outcome.with_context(|| format!("version {}", version.as_str()))
    };
    let failures: Vec<_> = std::thread::scope(|scope| {
        let versions = RoomVersion::ALL.into_iter();
        let versions = versions.filter(|it| is_chosen(&args.room_version, it.as_str()));
        let runs: Vec<_> = versions.map(|version| scope.spawn(move || run_in(version))).collect();
        let outcomes = runs.into_iter().map(|run| run.join().unwrap_or(Err(anyhow!("a panic"))));
        outcomes.filter_map(Result::err).collect()
    });
    if failures.is_empty() {
        return Ok(ExitCode::SUCCESS);
    }
    failures.iter().for_each(|error| eprintln!("failed: {error:#}"));
    eprintln!("the logs are in {}", folder.keep().display());
    Ok(ExitCode::FAILURE)
}
