//! `roomstate-lab simulate`: real servers on one thread, with a simulated network, clock and disk,
//! so that a seed replays a run exactly. `docs/contributors/simulation.md` has the whole picture.
//!
//! Each seed is a `trial` in a process of its own. It runs a scenario of `roomstate-lab faults` on
//! the simulated testbed, and the same checker judges it. The `summary` adds the seeds up.

mod summary;
mod trial;

use std::fs;
use std::path::Path;
use std::process::{Command, ExitCode};

use anyhow::Result;
use rayon::prelude::*;

use crate::testbed::simulated::platform;
use summary::Summary;
use trial::{Outcome, TRACE_FILE};

/// The options of `roomstate-lab simulate`.
#[derive(clap::Args)]
pub struct Args {
    /// The first seed [default: a random one].
    #[arg(long)]
    seed: Option<u64>,
    /// How many seeds to run, from that one on.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u64).range(1..))]
    seeds: u64,
    /// No faults but a hostile server, among servers on default settings.
    #[arg(long)]
    hostile: bool,
    /// Members with a hostile feeder, under a few faults.
    #[arg(long, conflicts_with = "hostile")]
    members: bool,
    /// Residents, half of them without replicas, come back with folders that were put back in secret.
    #[arg(long, conflicts_with_all = ["hostile", "members"])]
    comebacks: bool,
    /// A hostile server sends merges of the whole room, which take time, while residents restart.
    #[arg(long, conflicts_with_all = ["hostile", "members", "comebacks"])]
    merges: bool,
    /// One of three replicas stays away, and the others restart. Then one is put back to that time.
    #[arg(long, conflicts_with_all = ["hostile", "members", "comebacks", "merges"])]
    replica_gone: bool,
    /// Newcomers on default settings take the room's notaries as witnesses, which die or lie.
    #[arg(long, conflicts_with_all = ["hostile", "members", "comebacks", "merges", "replica_gone"])]
    notaries: bool,
    /// The usual faults, with many rooms that are unloaded while clients write to them.
    #[arg(long, conflicts_with_all = ["hostile", "members", "comebacks", "merges", "replica_gone", "notaries"])]
    many_rooms: bool,
    /// With --members: the feeders share rounds, and the hostile server leads or relays those.
    #[arg(long, requires = "members")]
    shared_rounds: bool,
    /// With --notaries: none lies, but they are cut off or banned, and the member restarts.
    #[arg(long, requires = "notaries")]
    notary_partitions: bool,
    /// Run each seed a second time, and fail unless the two traces are the same.
    #[arg(long)]
    twice: bool,
    /// How many seeds run at once [default: one a core].
    #[arg(long)]
    threads: Option<usize>,
    /// Print all that happened, a line each, to standard error.
    #[arg(long)]
    trace: bool,
    /// Print one JSON object.
    #[arg(long)]
    json: bool,
    /// Be the process of this one seed.
    #[arg(long, hide = true, value_name = "SEED")]
    inside: Option<u64>,
}

/// Runs the command.
pub fn run(args: Args) -> Result<ExitCode> {
    if let Some(seed) = args.inside {
        println!("{}", serde_json::to_string(&trial::run(seed, &args)?)?);
        return Ok(ExitCode::SUCCESS);
    }
    let first = args.seed.unwrap_or_else(|| rand::random::<u32>().into());
    let folder = tempfile::tempdir()?;
    let library = platform::compile(&folder.path().canonicalize()?)?;
    // A copy, so that a campaign outlasts a rebuild.
    let program = folder.path().canonicalize()?.join("roomstate-lab");
    fs::copy(std::env::current_exe()?, &program)?;

    let pool = rayon::ThreadPoolBuilder::new().num_threads(args.threads.unwrap_or(0)).build()?;
    let seeds = (0..args.seeds).into_par_iter().map(|number| first.wrapping_add(number));
    let judge = |seed| Ok((seed, judge(&args, &program, &library, seed)?));
    let outcomes = pool.install(|| seeds.map(judge).collect::<Result<Vec<_>>>())?;
    let summary = Summary::of(&outcomes);
    match &outcomes[..] {
        _ if args.json => println!("{}", serde_json::to_string(&summary)?),
        [(_, only)] if only.passed => {
            println!("{}\nthe digest of its trace is {}", only.text, only.digest)
        }
        _ => println!("{summary}"),
    }
    Ok(if summary.passed() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// Runs a seed once or twice. A failure is told at once, and keeps its traces and disks.
fn judge(args: &Args, program: &Path, library: &Path, seed: u64) -> Result<Outcome> {
    let prefix = format!("roomstate-simulation-{seed}-");
    let mut folder = tempfile::Builder::new().prefix(&prefix).tempdir()?;
    // Servers store their folder's path, whose length decides where a page splits, and so when a disk is synced.
    let (home, again) = (folder.path().join("run"), folder.path().join("2nd"));
    let mut outcome = launch(args, program, library, seed, &home)?;
    if args.twice && launch(args, program, library, seed, &again)?.digest != outcome.digest {
        outcome.passed = false;
        outcome.text += &format!("\nseed {seed} FAILED to replay: compare {}", again.display());
    }
    let trace = || fs::read_to_string(home.join(TRACE_FILE)).unwrap_or_default();
    if args.trace {
        eprint!("{}", trace());
    }
    if !outcome.passed {
        folder.disable_cleanup(true);
        let trace = trace();
        let faults: String = trace.split_inclusive('\n').filter(|it| it.contains(" ! ")).collect();
        let (text, file) = (&outcome.text, home.join(TRACE_FILE));
        eprintln!(
            "{faults}{text}\nthe whole trace is in {}; replay it with --seed {seed}\n",
            file.display()
        );
    }
    Ok(outcome)
}

fn launch(
    args: &Args,
    program: &Path,
    library: &Path,
    seed: u64,
    folder: &Path,
) -> Result<Outcome> {
    fs::create_dir(folder)?;
    let mut command = Command::new(program);
    command.args(["simulate", "--inside", &seed.to_string()]).current_dir(folder);
    command.args(args.hostile.then_some("--hostile")).args(args.members.then_some("--members"));
    command.args(args.shared_rounds.then_some("--shared-rounds"));
    command.args(args.replica_gone.then_some("--replica-gone"));
    command.args(args.notaries.then_some("--notaries"));
    command.args(args.notary_partitions.then_some("--notary-partitions"));
    command.args(args.comebacks.then_some("--comebacks")).args(args.merges.then_some("--merges"));
    command.args(args.many_rooms.then_some("--many-rooms"));
    platform::install(&mut command, library, seed);
    let output = command.output()?;
    Ok(serde_json::from_slice(&output.stdout).unwrap_or_else(|_| {
        let (status, said) = (output.status, String::from_utf8_lossy(&output.stderr));
        let text = format!("{said}seed {seed} FAILED without a verdict: {status}");
        Outcome { text, ..Outcome::default() }
    }))
}
