//! `roomstate-lab faults`: real servers fail under load, and every promise is checked.
//!
//! `load` keeps `clients` busy, which write all that they send and get into a `record`. Meanwhile
//! the `nemesis` strikes the servers' `machine`s, `hardware` and network (`weather`), and sends
//! `abuse`. After the `ending`, `check` holds the record against `docs/promises.md`.
//!
//! A seed fixes the rooms and the draws of each client and lane of faults. It cannot fix the timing
//! of real processes, so a failure keeps its record, the servers' logs and their disks.

mod abuse;
pub(crate) mod answer;
pub(crate) mod api;
pub(crate) mod check;
pub(crate) mod clients;
mod ending;
pub(crate) mod hardware;
pub(crate) mod load;
mod machine;
pub(crate) mod nemesis;
mod overload;
pub(crate) mod record;
pub(crate) mod report;
pub(crate) mod rooms;
pub(crate) mod weather;

use std::collections::HashSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, sleep};
use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use clap::ValueEnum;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use roomstate_event::Pdu;

use crate::loopback::roomstate_binary;
use abuse::Abuse;
use api::Api;
use check::Oracle;
use clients::{Clients, locked};
use hardware::Switch;
use load::Load;
use machine::{Cast, Federation};
use nemesis::{Fault, Lane, Nemesis, within};
use record::{Call, DiskLoss, Micros, Record};
use report::Report;
use rooms::{MAIN, Rooms, TestRoom};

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
    #[arg(long, default_value = "0.005", value_parser = crate::generate::parse_scale)]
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
    /// A running server that has the other residents as its peers. Then none are started here.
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
    let rooms = Rooms::new(seed, args.scale, args.room.as_deref())?;
    let (clients, federation) = assemble(args, &folder.path().canonicalize()?, rooms)?;
    drive(args, &clients, federation.as_ref(), &mut ChaCha8Rng::seed_from_u64(seed))?;
    for machine in federation.into_iter().flat_map(|federation| federation.machines) {
        clients.record().crashes.extend(locked(&machine).panics()?);
    }

    let (record, made) = (clients.record(), clients.made());
    let mut oracles = oracles(&record, &clients.rooms, &made)?;
    let mut report = Report::new(seed, &record, check::check(&record, &mut oracles));
    folder.disable_cleanup(args.keep || !report.passed());
    if args.keep || !report.passed() {
        record.write(&folder.path().join("record.jsonl"))?;
        let events: String = made.iter().map(|(_, event)| event.to_json() + "\n").collect();
        fs::write(folder.path().join("made-events.jsonl"), events)?;
        report.kept = Some(folder.path().into());
    }
    Ok(report)
}

/// The offline resolution of each room, with the events that were `made` during the run.
pub(crate) fn oracles(
    record: &Record,
    rooms: &[TestRoom],
    made: &[(usize, Pdu)],
) -> Result<Vec<Oracle>> {
    let held = record.holdings.iter().flat_map(|holding| &holding.events);
    let real: HashSet<_> = held.chain(record.calls.iter().flat_map(Call::saved)).collect();
    let oracle = |(number, room): (usize, &TestRoom)| {
        // What was never acknowledged may have been lost, and is no part of the room then.
        let made = made.iter().filter(|(room, _)| *room == number).map(|(_, event)| event);
        let made = made.filter(|event| real.contains(&event.id()));
        Oracle::new(room.events.iter().chain(made))
    };
    rooms.iter().enumerate().map(oracle).collect()
}

/// Starts the servers, unless they run elsewhere.
fn assemble(args: &Args, folder: &Path, rooms: Rooms) -> Result<(Clients, Option<Federation>)> {
    let Elsewhere { resident, newcomer, token, may_lose_disk, .. } = &args.elsewhere;
    if resident.is_empty() {
        let cast = Cast {
            residents: args.residents.into(),
            newcomers: args.newcomers.into(),
            liars: args.liars.into(),
        };
        let (federation, mut apis) = Federation::start(
            [&roomstate_binary(&args.binary)?, &std::env::current_exe()?],
            folder,
            cast,
            &rooms.keys,
        )?;
        let liars = apis.split_off(cast.residents + cast.newcomers);
        return Ok((Clients::new(apis, cast.residents, liars, rooms)?, Some(federation)));
    }
    ensure!(resident.len() >= 2, "it takes at least two residents");
    let apis =
        resident.iter().chain(newcomer).map(|(name, url)| Api::new(name, url, token.clone()));
    let clients = Clients::new(apis.collect(), resident.len(), Vec::new(), rooms)?;
    let losses = may_lose_disk.iter().map(|&server| DiskLoss { server, time: 0..Micros::MAX });
    clients.record().disk_losses.extend(losses);
    Ok((clients, None))
}

/// Load and faults, and then the wait for agreement.
fn drive(
    args: &Args,
    clients: &Clients,
    federation: Option<&Federation>,
    random: &mut ChaCha8Rng,
) -> Result<()> {
    let (length, patience) =
        (Duration::from_secs(args.seconds), Duration::from_secs(args.patience));
    let (load, abuse) = (&Load::new(clients, length, random), &Abuse::new(clients));
    let nemesis = federation.map(|federation| Nemesis {
        clients,
        load,
        federation,
        abuse,
        rebuilding: Mutex::default(),
    });
    let is_over = AtomicBool::new(false);
    thread::scope(|scope| {
        let supervisor = scope.spawn(|| {
            while let Some(nemesis) = nemesis.as_ref().filter(|_| !is_over.load(Ordering::Relaxed))
            {
                nemesis.supervise()?;
                sleep(Duration::from_millis(100));
            }
            Ok(())
        });
        if args.overload {
            load.take_main_room();
        }
        let running = load.start(scope, random);
        let outcome = match &nemesis {
            _ if args.overload => {
                overload::run(clients).map(|it| clients.record().overload = Some(it))
            }
            Some(nemesis) => inject(args, nemesis, random),
            None => {
                sleep(length);
                Ok(())
            }
        };
        load.heal();
        let healed = clients.now();
        eprintln!("the faults are over");
        let mut withheld = abuse.take_withheld();
        let all_is_in = within(patience, || {
            withheld.retain(|event| !clients.save(0, MAIN, &[event]));
            withheld.is_empty() && running.iter().all(|client| client.is_finished())
        });
        load.abandon();
        running.into_iter().try_for_each(joined)?;
        let converged = ending::converge(clients, healed + patience.as_micros() as Micros);
        let unfinished = || "some posts or joins never succeeded".to_owned();
        let mut record = clients.record();
        record.healed = healed;
        record.converged =
            Some(converged.and_then(|time| all_is_in.then_some(time).ok_or_else(unfinished)));
        drop(record);
        is_over.store(true, Ordering::Relaxed);
        outcome.and(joined(supervisor)?)
    })
}

fn inject(args: &Args, nemesis: &Nemesis, random: &mut ChaCha8Rng) -> Result<()> {
    if args.long_partition {
        sleep(Duration::from_secs(5));
        nemesis.partition(Duration::from_secs(args.seconds));
        return Ok(());
    }
    let faults = if args.only.is_empty() { Fault::value_variants() } else { &args.only };
    thread::scope(|scope| {
        let lanes = [Lane::Process, Lane::Disk, Lane::Network, Lane::Abuse].map(|lane| {
            let deck: Vec<_> =
                faults.iter().copied().filter(|fault| fault.lane() == lane).collect();
            let mut random = ChaCha8Rng::from_rng(random);
            scope.spawn(move || nemesis.play(&deck, args.seconds * 1_000_000, &mut random))
        });
        lanes.into_iter().try_for_each(|lane| joined(lane)?)
    })?;
    let mut machines = nemesis.federation.machines.iter();
    machines.try_for_each(|machine| locked(machine).hardware.set(Switch::SkewSeconds, 0))
}

fn joined<T>(thread: thread::ScopedJoinHandle<T>) -> Result<T> {
    thread.join().map_err(|_| anyhow!("a thread of the harness panicked"))
}

fn name_and_url(text: &str) -> Result<(String, String), &'static str> {
    let (name, url) = text.split_once('=').ok_or("expected NAME=URL")?;
    Ok((name.into(), url.into()))
}
