//! `roomstate-lab module`: real Synapses on PostgreSQL, with and without roomstate's module.
//!
//! `hostile` looks for wrong answers, `speed` times forks, and `joins` tells lies to a newcomer.
//! What must run inside Synapse's interpreter is in `tools/synapse`.

mod hostile;
mod joins;
mod liar;
mod speed;

use std::ffi::OsStr;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitCode, Stdio};

use anyhow::{Context, Result, ensure};
use serde::de::DeserializeOwned;
use serde_json::{Map, Value};

use crate::interop::synapse;
use crate::race::postgres::Postgres;

/// Arguments of `roomstate-lab module`.
#[derive(clap::Args, Debug)]
pub struct Args {
    /// The size of the room in which forks are timed.
    #[arg(long, default_value_t = 10_000, value_parser = clap::value_parser!(u64).range(3..))]
    members: u64,
    /// How many forks are timed. The partition grows with it.
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u64).range(1..))]
    rounds: u64,
    /// How many hostile rooms. Each reaches Synapse in one of six ways.
    #[arg(long, default_value_t = 120, value_parser = clap::value_parser!(u64).range(18..))]
    rooms: u64,
    /// Decides the rooms.
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// How many Synapses take hostile rooms at once.
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u64).range(1..=16))]
    jobs: u64,
    /// The parts to run. `workers` needs `redis-server`, and `txredisapi` in Synapse's environment.
    #[arg(long, value_delimiter = ',', default_value = "hostile,speed,joins")]
    only: Vec<Part>,
    /// The interpreter of a virtual environment with Synapse and the module. By default, both are
    /// installed into `.venv`.
    #[arg(long)]
    python: Option<PathBuf>,
    /// The folder with `initdb` and `postgres`. By default, what `pg_config --bindir` says.
    #[arg(long)]
    postgres: Option<PathBuf>,
    /// The `roomstate` program. By default, the one beside this program.
    #[arg(long)]
    roomstate: Option<PathBuf>,
    /// roomstate's source tree. By default, the one that this program was built from.
    #[arg(long, default_value = concat!(env!("CARGO_MANIFEST_DIR"), "/../.."))]
    source: PathBuf,
    /// Print the report as one line of JSON.
    #[arg(long)]
    json: bool,
}

#[derive(clap::ValueEnum, Clone, Copy, Debug)]
enum Part {
    Hostile,
    Speed,
    Joins,
    Workers,
}

/// What the parts share.
struct Bench<'a> {
    args: &'a Args,
    python: PathBuf,
    postgres: Postgres,
    folder: &'a Path,
}

/// What the parts have found.
#[derive(Default)]
struct Report {
    figures: Map<String, Value>,
    broken: Vec<String>,
}

/// Runs the subcommand. A wrong state fails it, and a missed target for speed does not.
pub fn run(args: Args) -> Result<ExitCode> {
    let python =
        std::path::absolute(args.python.clone().map_or_else(|| install(&args.source), Ok)?)?;
    let (folder, mut report) = (tempfile::tempdir()?, Report::default());
    let postgres = Postgres::start(args.postgres.as_deref(), &folder.path().join("postgres.log"))?;
    let bench = Bench { args: &args, python, postgres, folder: folder.path() };
    for part in &args.only {
        eprintln!("running {part:?}");
        let outcome = match part {
            Part::Hostile => hostile::run(&bench, &mut report),
            Part::Speed => speed::run(&bench, &mut report),
            Part::Joins => joins::run(&bench, &mut report),
            Part::Workers => speed::with_workers(&bench, &mut report),
        };
        report.broken.extend(outcome.err().map(|error| format!("{part:?}: {error:#}")));
    }
    drop(bench);
    report.note("broken", report.broken.clone());
    match args.json {
        true => println!("{}", Value::from(report.figures)),
        false => report.figures.iter().for_each(|(name, value)| println!("{name}: {value}")),
    }
    if report.broken.is_empty() {
        return Ok(ExitCode::SUCCESS);
    }
    eprintln!("failed: {:#?}\nthe logs are in {}", report.broken, folder.keep().display());
    Ok(ExitCode::FAILURE)
}

fn install(source: &Path) -> Result<PathBuf> {
    let python = synapse::install(Path::new(".venv"))?;
    eprintln!("building the module");
    let packages = ["python/roomstate", "python/roomstate-synapse"].map(|it| source.join(it));
    let mut pip = Command::new(&python);
    pip.args(["-m", "pip", "install", "--quiet", "--disable-pip-version-check"]).args(packages);
    ensure!(pip.stdout(std::io::stderr()).status()?.success(), "cannot install the module");
    Ok(python)
}

impl Bench<'_> {
    /// A script of `tools/synapse`, which can reach PostgreSQL.
    fn script(&self, name: &str, arguments: &[impl AsRef<OsStr>]) -> Command {
        let mut command = Command::new(&self.python);
        command.arg(self.args.source.join("tools/synapse").join(name)).args(arguments);
        command.env("ROOMSTATE_POSTGRES", self.postgres.synapse_settings()["args"].to_string());
        command.stderr(Stdio::inherit());
        command
    }
}

/// The lines of JSON that a script prints.
fn output_of<T: DeserializeOwned>(mut script: Command) -> Result<Vec<T>> {
    let output = script.output().with_context(|| format!("cannot run {script:?}"))?;
    ensure!(output.status.success(), "{:?} has failed", script.get_args().next());
    let lines = serde_json::Deserializer::from_slice(&output.stdout).into_iter();
    Ok(lines.collect::<Result<_, _>>()?)
}

impl Report {
    fn note(&mut self, name: &str, value: impl Into<Value>) {
        self.figures.insert(name.into(), value.into());
    }

    fn require(&mut self, holds: bool, otherwise: &str) {
        self.broken.extend((!holds).then(|| otherwise.into()));
    }
}
