//! `roomstate-lab faults`: real servers fail under load, and every promise is checked.
//!
//! The `scenario` is the same here and in `roomstate-lab simulate`, but for the numbers in its
//! `profile`. `load` keeps `clients` busy, which write all that they send and get into a `record`.
//! Meanwhile the `nemesis` disturbs the network, `strikes` the machines of the `cast`, and sends
//! `abuse`. A `lone` server on default settings has faults of its own.
//! After the `ending`, `check` holds the record against `docs/promises.md`. `attack` is a
//! second scenario, with a hostile server in the place of the faults, and `feeding` a third, in
//! which members have a hostile feeder. In `comebacks`, a fourth, residents return with old or empty disks.
//! `merging`, with large merges at a cost, and `notaries`, with newcomers on default settings, run only in the simulation.
//!
//! A seed fixes the rooms and the draws of each client and lane of faults. It cannot fix the timing
//! of real processes, so a failure keeps its record, the servers' logs and their disks.

mod abuse;
mod answer;
pub(crate) mod attack;
pub(crate) mod cast;
mod check;
mod clients;
pub(crate) mod comebacks;
mod ending;
mod fault;
pub(crate) mod feeding;
mod figures;
mod load;
pub(crate) mod lone;
pub(crate) mod many_rooms;
pub(crate) mod merging;
pub(crate) mod nemesis;
pub(crate) mod notaries;
mod overload;
pub(crate) mod profile;
mod promise;
mod record;
mod reply;
pub(crate) mod report;
pub(crate) mod rooms;
pub(crate) mod scenario;
mod supervisor;
mod waiting;

use std::fs;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng as Random;
use roomstate_event::RoomVersion;
use tokio::runtime::Runtime;

use self::attack::Plot;
use self::cast::{Cast, Servers};
use self::check::Findings;
use self::clients::Clients;
use self::fault::Fault;
use self::nemesis::Dealing;
use self::profile::PROCESSES;
use self::record::{DiskLoss, Micros};
use self::report::Report;
use self::rooms::{MAIN, Rooms, schedule};
use self::scenario::{Plan, Run};
use self::supervisor::Supervisor;
use crate::api::Api;
use crate::loopback::roomstate_binary;
use crate::misbehave::Conduct;
use crate::testbed::Testbed;
use crate::testbed::processes::Processes;

/// The clients spend most of their time waiting, but check certificates in between.
const CLIENT_THREADS: usize = 16;

/// The options of `roomstate-lab faults`.
#[derive(clap::Args)]
pub struct Args {
    /// Decides the rooms, the load and the faults [default: a random one].
    #[arg(long)]
    seed: Option<u64>,
    /// How long load and faults go on. Each kind of fault has its turn even if that takes longer.
    #[arg(long, default_value_t = 40)]
    seconds: u64,
    /// How long the servers then have to agree.
    #[arg(long, default_value_t = 120, value_name = "SECONDS")]
    patience: u64,
    /// The size of the main room, as a share of #open-harbor.
    #[arg(long, default_value = "0.005", value_parser = roomstate_testkit::generate::parse_scale)]
    scale: f64,
    /// Take the main room from a folder that `generate` wrote.
    #[arg(long, value_name = "DIR")]
    room: Option<PathBuf>,
    /// Servers that hold every room.
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u8).range(3..))]
    residents: u8,
    /// Servers that join rooms during the run.
    #[arg(long, default_value_t = 4)]
    newcomers: u8,
    /// Servers that lie as contacts, as witnesses and in disputes. A second one vouches for all that
    /// the first says, and the threshold is then 3.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u8).range(..3))]
    liars: u8,
    /// Only these faults [default: all].
    #[arg(long, value_delimiter = ',', value_name = "FAULTS")]
    only: Vec<Fault>,
    /// No fault but one partition, which lasts for all the --seconds.
    #[arg(long, conflicts_with = "only")]
    long_partition: bool,
    /// No fault but ten times the load that one server can take. Give it a --scale of 0.1.
    #[arg(long, conflicts_with_all = ["only", "long_partition"])]
    overload: bool,
    /// No fault but a hostile server, among servers on default settings. The seed decides the rest.
    #[arg(long, conflicts_with_all = ["only", "long_partition", "overload", "resident"])]
    hostile: bool,
    /// Members with a hostile feeder, under a few faults. The seed decides the rest.
    #[arg(long, conflicts_with_all = ["only", "long_partition", "overload", "resident", "hostile"])]
    members: bool,
    /// Residents, half of them without replicas, come back with folders that were put back in secret.
    #[arg(long, conflicts_with_all = ["only", "long_partition", "overload", "resident", "hostile", "members"])]
    comebacks: bool,
    /// One of three replicas stays away, and the others restart. Then one is put back to that time.
    #[arg(long, conflicts_with_all = ["only", "long_partition", "overload", "resident", "hostile", "members", "comebacks", "many_rooms"])]
    replica_gone: bool,
    /// The usual faults among many more rooms, which the servers unload between two writes.
    #[arg(long, conflicts_with_all = ["overload", "resident", "hostile", "members", "comebacks"])]
    many_rooms: bool,
    /// The `roomstate` program [default: the one beside this program].
    #[arg(long, value_name = "FILE")]
    binary: Option<PathBuf>,
    /// Keep the record even if all is well.
    #[arg(long)]
    keep: bool,
    /// Print one JSON object.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    elsewhere: Elsewhere,
}

/// Servers that run elsewhere, where something else injects the faults.
#[derive(clap::Args)]
#[command(next_help_heading = "Servers on other machines")]
struct Elsewhere {
    /// Only write the keys that the servers need as their --keys for this --seed.
    #[arg(long, value_name = "FILE", requires = "seed")]
    write_keys: Option<PathBuf>,
    /// A running server that has the other residents as its replicas. Then none are started here.
    #[arg(long, value_name = "NAME=URL", requires = "seed", value_parser = name_and_url)]
    resident: Vec<(String, String)>,
    /// A running server that holds no room.
    #[arg(long, value_name = "NAME=URL", requires = "resident", value_parser = name_and_url)]
    newcomer: Vec<(String, String)>,
    /// The token of their local APIs.
    #[arg(long, env = "ROOMSTATE_API_TOKEN", hide_env_values = true)]
    token: Option<String>,
    /// A resident, counted from 0, that may lose its disk. The others may lose only power.
    #[arg(long, value_name = "NUMBER", requires = "resident")]
    may_lose_disk: Vec<usize>,
}

/// Runs the command.
pub fn run(args: Args) -> Result<ExitCode> {
    if let (Some(path), Some(seed)) = (&args.elsewhere.write_keys, args.seed) {
        fs::write(path, Rooms::new(seed, args.scale, args.room.as_deref())?.keys.to_json())?;
        return Ok(ExitCode::SUCCESS);
    }
    let report = trial(&args)?;
    println!("{}", if args.json { serde_json::to_string(&report)? } else { report.to_string() });
    Ok(if report.passed() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// Makes one run, and checks it.
fn trial(args: &Args) -> Result<Report> {
    let seed = args.seed.unwrap_or_else(|| rand::random::<u32>().into());
    let mut folder =
        tempfile::Builder::new().prefix(&format!("roomstate-faults-{seed}-")).tempdir()?;
    eprintln!("seed {seed}, in {}", folder.path().display());
    folder.disable_cleanup(true);
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(CLIENT_THREADS)
        .enable_all()
        .build()?;
    let trial = Trial { args, seed, folder: &folder.path().canonicalize()?, runtime: &runtime };
    let (clients, findings) = match comebacks::Script::chosen(args.comebacks, args.replica_gone) {
        Some(script) => trial.come_back(script)?,
        None if args.hostile => trial.attack()?,
        None if args.members => trial.feed()?,
        None => {
            let is_here = args.elsewhere.resident.is_empty();
            let clients = if is_here { trial.fail_here()? } else { trial.fail_elsewhere()? };
            let findings = scenario::judge(&clients)?;
            (clients, findings)
        }
    };

    let (record, made) = (clients.record(), clients.made());
    let mut report = Report::new(seed, &record, findings);
    folder.disable_cleanup(args.keep || !report.passed());
    if args.keep || !report.passed() {
        record.write(&folder.path().join("record.jsonl"))?;
        let events: String = made.iter().map(|(_, event)| event.to_json() + "\n").collect();
        fs::write(folder.path().join("made-events.jsonl"), events)?;
        report.kept = Some(folder.path().into());
    }
    Ok(report)
}

/// One run on real processes.
struct Trial<'a> {
    args: &'a Args,
    seed: u64,
    folder: &'a Path,
    runtime: &'a Runtime,
}

impl Trial<'_> {
    fn attack(&self) -> Result<(Arc<Clients>, Findings)> {
        let mut random = Random::seed_from_u64(self.seed);
        let plot = Plot::draw(&mut random);
        let testbed = self.testbed(plot.names())?;
        self.runtime.block_on(plot.run(testbed.clone(), random))
    }

    fn feed(&self) -> Result<(Arc<Clients>, Findings)> {
        let testbed = self.testbed(feeding::NAMES)?;
        self.runtime.block_on(feeding::run(
            testbed.clone(),
            feeding::Plot::Feeder,
            Random::seed_from_u64(self.seed),
        ))
    }

    fn come_back(&self, script: comebacks::Script) -> Result<(Arc<Clients>, Findings)> {
        let testbed = self.testbed(comebacks::NAMES)?;
        self.runtime.block_on(comebacks::run(
            testbed.clone(),
            script,
            Random::seed_from_u64(self.seed),
        ))
    }

    fn fail_here(&self) -> Result<Arc<Clients>> {
        let Args { residents, newcomers, liars, ref only, .. } = *self.args;
        let cast =
            Cast { residents: residents.into(), newcomers: newcomers.into(), liars: liars.into() };
        let ((plan, random), testbed) = (self.plan(cast)?, self.testbed(cast.all() + lone::NAMES)?);
        let setup = |server| cast.setup(server, testbed.names(), server % 2 == 1, Conduct::Forge);
        let mut setups = Vec::from_iter((0..cast.all()).map(setup));
        setups.iter_mut().filter(|_| self.args.many_rooms).for_each(many_rooms::adapt);
        let servers = Servers::start(&*testbed, setups, Some(&plan.rooms.keys))?;
        let dealing = match self.args.long_partition {
            true => Dealing::LongPartition,
            false => {
                Dealing::InTurn(if only.is_empty() { PROCESSES.faults } else { only }.to_vec())
            }
        };
        self.runtime.block_on(async {
            let run = Run::begin(plan, &servers, testbed.names(), random).await?;
            let clients = run.clients.clone();
            if self.args.overload {
                Supervisor::new(&clients, &testbed, servers.machines).during(overload(run)).await?;
            } else {
                run.suffer(testbed.clone(), servers.machines, dealing).await?;
            }
            if self.args.many_rooms {
                many_rooms::require_unloadings(self.folder, cast)?;
            }
            Ok(clients)
        })
    }

    /// Something else injects the faults meanwhile.
    fn fail_elsewhere(&self) -> Result<Arc<Clients>> {
        let Elsewhere { resident, newcomer, token, may_lose_disk, .. } = &self.args.elsewhere;
        ensure!(resident.len() >= 2, "it takes at least two residents");
        let cast = Cast { residents: resident.len(), newcomers: newcomer.len(), ..Cast::default() };
        let api =
            |(name, url): &(String, String)| Api::over_http(name, url, token.clone(), usize::MAX);
        let apis = resident.iter().chain(newcomer).map(api).collect::<Result<_>>()?;
        let (plan, random) = self.plan(cast)?;
        self.runtime.block_on(async {
            let run =
                Run::begin(plan, &Servers { apis, machines: Vec::new() }, &[], random).await?;
            let clients = run.clients.clone();
            let losses =
                may_lose_disk.iter().map(|&server| DiskLoss { server, time: 0..Micros::MAX });
            clients.record().disk_losses.extend(losses);
            if self.args.overload {
                overload(run).await?;
            } else {
                tokio::time::sleep(Duration::from_secs(self.args.seconds)).await;
                run.end().await?;
            }
            Ok(clients)
        })
    }

    fn plan(&self, cast: Cast) -> Result<(Plan, Random)> {
        let (args, mut random) = (self.args, Random::seed_from_u64(self.seed));
        let (length, patience) =
            (Duration::from_secs(args.seconds), Duration::from_secs(args.patience));
        let rooms = Rooms::new(self.seed, args.scale, args.room.as_deref())?;
        let mut schedule = schedule(&rooms.rooms, length, &mut random);
        // The overload posts the main room by itself.
        schedule.retain(|due| !args.overload || due.room != MAIN);
        let versions = RoomVersion::ALL.repeat(if args.many_rooms {
            many_rooms::ROOMS_PER_VERSION
        } else {
            1
        });
        Ok((
            Plan { profile: &PROCESSES, cast, rooms, schedule, versions, length, patience },
            random,
        ))
    }

    fn testbed(&self, names: usize) -> Result<Arc<dyn Testbed>> {
        Ok(Arc::new(Processes::new(names, self.folder, roomstate_binary(&self.args.binary)?)?))
    }
}

async fn overload(run: Run) -> Result<()> {
    let figures = overload::run(&run.clients).await?;
    run.clients.record().overload = Some(figures);
    run.end().await
}

fn name_and_url(text: &str) -> Result<(String, String), &'static str> {
    let (name, url) = text.split_once('=').ok_or("expected NAME=URL")?;
    Ok((name.into(), url.into()))
}
