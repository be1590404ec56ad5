//! `roomstate-lab storm`: real servers under a storm of joins. `docs/contributors/storm.md` is the manual.
//!
//! 1. `harborline` draws a `schedule`, `lists` and `defaults` may change it, and `cast` gives its
//!    servers names. `stock` is the room.
//! 2. Each `host` starts its `fleet`, `drive`s it and `observe`s it, and writes `records`. Each
//!    newcomer's timeline has one of the `readers`, which keeps an `inbox`, as its `clients` do.
//!    On one machine, a `network` of `proxies` stands in for the distances and the partition.
//!    A `moderator` bans spammers, and `moderation` checks what each server shows of them.
//! 3. `outcome` checks all records against the `oracle`, and `report`, `headline` and `delivery`
//!    set them against the targets. `reach` says which servers could have answered, and `split` which
//!    residents have ended apart. `phases` says where the time went, by each server's `meter`.
//!
//! A `wide` storm also reads each server's `load`, and `width` has its figures.

mod api;
mod args;
mod cast;
mod clients;
mod clock;
mod defaults;
mod delivery;
mod drive;
mod figure;
mod fleet;
pub(crate) mod harborline;
mod headline;
mod host;
mod inbox;
mod lists;
mod load;
mod meter;
mod moderation;
mod moderator;
mod network;
mod observe;
mod oracle;
mod outcome;
mod phases;
mod probe;
mod process;
mod proxies;
mod reach;
mod readers;
mod records;
mod report;
pub(crate) mod schedule;
mod split;
mod stock;
mod wide;
mod width;

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, bail, ensure};
use roomstate_event::Keys;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

pub use self::args::Args;
use self::cast::Cast;
use self::fleet::Yard;
use self::host::Host;
use self::outcome::Outcome;
use self::records::{Record, Recorder, Setup};
use self::schedule::{Cut, SITES, Schedule};
use self::stock::Stock;

/// Runs the subcommand.
pub fn run(args: Args) -> Result<ExitCode> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
    if args.serve_proxies {
        return proxies::run().map(|()| ExitCode::SUCCESS);
    }
    if let Some(folder) = &args.prepare {
        let mut notaries = Keys::default();
        if !args.no_room_notaries {
            let hosts = args.hosts()?;
            let schedule = args.script(hosts.as_ref().map(Vec::len))?.schedule()?;
            let hosts = hosts.unwrap_or_else(|| vec![own_loopback_address()]);
            notaries = Cast::new(schedule, &hosts, args.first_port)?.notary_keys();
        }
        let stock =
            Stock::prepare(folder, &args.roomstate()?, args.room_scale(), args.seed, notaries)?;
        eprintln!("prepared {} in {}", stock.manifest.room_id, folder.display());
        return Ok(ExitCode::SUCCESS);
    }
    if !args.report.is_empty() {
        return report(&args, &args.report);
    }
    let hosts = args.hosts()?;
    if args.plan {
        let schedule = args.script(hosts.as_ref().map(Vec::len))?.schedule()?;
        match args.json {
            true => println!("{}", serde_json::to_string(&schedule)?),
            false => print_plan(&args, &schedule),
        }
        return Ok(ExitCode::SUCCESS);
    }
    ensure!(hosts.is_some() == args.host_index.is_some(), "--hosts needs --host-index");
    let parent = args.data.clone().unwrap_or_else(std::env::temp_dir);
    let folder = std::fs::create_dir_all(&parent)
        .and_then(|()| tempfile::Builder::new().prefix("roomstate-storm-").tempdir_in(&parent))
        .with_context(|| format!("cannot use {}", parent.display()))?;
    let records = play(&args, hosts, folder.path())?;
    match args.host_index {
        Some(_) => Ok(ExitCode::SUCCESS),
        None => report(&args, &[records]),
    }
}

/// Plays this host's share, and returns its file of records.
fn play(args: &Args, hosts: Option<Vec<String>>, folder: &Path) -> Result<PathBuf> {
    let runtime = tokio::runtime::Runtime::new()?;
    let interrupted = runtime.block_on(async { roomstate_server::termination() })?;
    let script = args.script(hosts.as_ref().map(Vec::len))?;
    let schedule = script.schedule()?;
    if let Some((hosts, index)) = hosts.as_ref().zip(args.host_index) {
        ensure!(index < hosts.len(), "--host-index is not among the hosts");
        ensure!(
            hosts.len() == schedule.machines,
            "the schedule has {} machines",
            schedule.machines
        );
    }
    let prepared = args.prepared.as_deref().map(Stock::read).transpose()?;
    let hosts = hosts.unwrap_or_else(|| {
        vec![prepared.as_ref().and_then(Stock::loopback_host).unwrap_or_else(own_loopback_address)]
    });
    let is_rough = schedule.round_trips_ms.is_some()
        || schedule.heal_ms.is_some()
        || !schedule.cuts.is_empty();
    let proxied = is_rough && hosts.iter().all(|host| cast::is_loopback(host));
    let cast = Cast::new(schedule, &hosts, args.first_port)?;

    let roomstate = args.roomstate()?;
    let stock_folder = args.prepared.clone().unwrap_or_else(|| folder.join("stock"));
    let notaries = if args.no_room_notaries { Keys::default() } else { cast.notary_keys() };
    let stock = match prepared {
        Some(stock) => stock,
        None => Stock::prepare(
            &stock_folder,
            &roomstate,
            args.room_scale(),
            args.seed,
            notaries.clone(),
        )?,
    };
    ensure!(
        stock.notaries() == notaries || stock.notaries().is_empty() && !args.room_notaries,
        "the prepared room names other notaries than this storm has: prepare it with this storm's \
         arguments, or with --no-room-notaries"
    );
    let (out, index) = (args.out.as_deref().unwrap_or(folder), args.host_index.unwrap_or(0));
    let (recorder, records) = Recorder::create(out, index)?;
    if index == 0 {
        let (first_port, goals, stock) = (args.first_port, args.goals(), stock.clone());
        recorder.write(&Record::Setup(Setup { script, hosts, first_port, goals, stock }.into()));
    }
    recorder.write(&Record::FileSystem(process::file_system_of(folder)));
    let yard = Yard {
        cast: &cast,
        stock: &stock,
        preamble: &stock.preamble(&cast)?,
        stock_folder: &stock_folder,
        folder,
        log_folder: if args.logs { out } else { folder },
        roomstate: &roomstate,
        settings: &args.set,
        newcomers_know_notaries: !args.unknown_notaries,
        clients: args.clients.into(),
        proxied,
    };
    let start = args
        .start_at
        .map(Duration::try_from_secs_f64)
        .transpose()
        .context("--start-at is no time")?;
    let start = start.and_then(|since| UNIX_EPOCH.checked_add(since));
    let (goals, patience, share) = (args.goals(), args.patience(), args.host_index.zip(start));
    let host = Host { yard, recorder: &recorder, goals, patience, share };

    let played = runtime.block_on(async {
        tokio::select! {
            biased;
            () = interrupted => bail!("interrupted"),
            played = host.run() => played,
        }
    });
    played.inspect_err(|error| {
        recorder.write(&Record::Trouble(format!("host {index}: {error:#}")))
    })?;
    Ok(records)
}

fn report(args: &Args, records: &[PathBuf]) -> Result<ExitCode> {
    eprintln!("checking every answer against an offline resolution");
    let outcome = Outcome::of(records::read(records)?)?;
    if let Some(folder) = &args.out {
        outcome.write_rows(folder)?;
    }
    outcome.print(args.json, args.limit_ms);
    Ok(if outcome.is_sound() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// What has to be done to the network from outside, when there are several hosts.
fn print_plan(args: &Args, schedule: &Schedule) {
    let Schedule { residents, machines, arrivals, users, .. } = schedule;
    let (newcomers, users) = (arrivals.len(), users.len());
    println!("{residents} residents, {newcomers} newcomers and {users} users on {machines} hosts");
    for site in 0..SITES {
        let mut hosts = (0..*machines).filter(|&it| schedule.site_of_machine(it) == site);
        let Some(first) = hosts.next() else { continue };
        let hosts = format!("{first}-{}", hosts.next_back().unwrap_or(first));
        let round_trips = schedule.round_trips_ms.map(|table| table[site]).unwrap_or_default();
        println!("site {site}: hosts {hosts:<9} round trips in ms, 200 Mbit/s: {round_trips:3?}");
    }
    let time = |ms: u64| {
        let absolute = args.start_at.map(|at| format!(" ({:.1})", at + ms as f64 / 1e3));
        format!("{:6.1} s{}", ms as f64 / 1e3, absolute.unwrap_or_default())
    };
    if let Some(heal_ms) = schedule.heal_ms {
        println!("before any host starts: cut sites 0-3 off from sites 4-7");
        println!("{}: heal", time(heal_ms));
    }
    for cut in &schedule.cuts {
        let Cut { at_ms, from_site, to_site, .. } = cut;
        println!("{}: lose all that site {from_site} sends to site {to_site}", time(*at_ms));
        println!("{}: end that cut", time(cut.span_ms().end));
    }
    println!("{}: the last newcomer has arrived", time(schedule.duration_ms));
    let end = Duration::from_millis(schedule.duration_ms) + args.patience() + host::LAST_WAIT;
    println!("{}: the hosts write their last records, and stop", time(end.as_millis() as u64));
}

/// Linux has a whole network of them, so storms that run at the same time need not share ports.
fn own_loopback_address() -> String {
    let [_, high, middle, low] = std::process::id().to_be_bytes();
    match cfg!(target_os = "linux") {
        true => format!("127.{}.{middle}.{low}", high + 64),
        false => "127.0.0.1".into(),
    }
}
