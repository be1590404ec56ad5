//! `roomstate-lab spread`: how events get around real servers, in calm and after faults.
//!
//! Each server is told of its two neighbours in a ring and of two notaries, and has to find the others by itself.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, BufWriter, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitCode};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use roomstate_event::SigningKey;
use roomstate_node::rooms::preload_residents;
use roomstate_testkit::generate::Manifest;
use serde_json::{Value, json};

use crate::loopback::{Network, Resident, eventually, free_port, roomstate_binary};
use crate::storm::schedule::replica_group;

/// The round trip inside a site, and what each step to the next of five sites adds: 25 to 229 ms.
const ROUND_TRIP_MS: [u64; 2] = [25, 51];
const SITES: u16 = 5;
const TIMED_EVENTS: usize = 40;
const LONGEST_WAIT: Duration = Duration::from_secs(900);

/// Arguments of `roomstate-lab spread`.
#[derive(clap::Args, Debug)]
pub struct Args {
    /// A folder written by `generate`, with a room that has a partition.
    #[arg(long, value_name = "DIR")]
    room: PathBuf,
    /// How many servers to start.
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u16).range(4..))]
    servers: u16,
    /// Seconds for contacts and links to mix at the start, and then to count idle traffic.
    #[arg(long, default_value_t = 20)]
    settle: u64,
    /// Seconds that the partition lasts at least.
    #[arg(long, default_value_t = 20)]
    apart: u64,
    /// The `roomstate` program. By default, the one beside this program.
    #[arg(long)]
    roomstate: Option<PathBuf>,
    /// A further setting for every server, as KEY=VALUE. May be repeated.
    #[arg(long)]
    set: Vec<String>,
    /// Decides the keys, and who sends what.
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// One JSON object for each step.
    #[arg(long)]
    json: bool,
}

/// Runs every step. Each ends only when all servers report the same heads and state hash.
pub fn run(args: Args) -> Result<ExitCode> {
    let folder = tempfile::tempdir()?;
    let mut federation = Federation::start(&args, folder.path())?;
    let steps = [Federation::idle, Federation::gossip, Federation::heal, Federation::refill];
    for step in steps {
        match step(&mut federation) {
            Ok(figures) if args.json => println!("{figures}"),
            Ok(figures) => {
                println!("{}", figures.to_string().replace(['"', '{', '}'], "").replace(',', "  "))
            }
            Err(error) => {
                drop(federation);
                eprintln!("failed: {error:#}\nthe logs are in {}", folder.keep().display());
                return Ok(ExitCode::FAILURE);
            }
        }
    }
    Ok(ExitCode::SUCCESS)
}

struct Federation<'a> {
    args: &'a Args,
    manifest: Manifest,
    servers: Vec<Resident>,
    network: Network,
    random: ChaCha8Rng,
    /// The events that all servers should hold by now.
    events: usize,
}

impl<'a> Federation<'a> {
    /// Starts the servers with the room as it was before its partition, and a user each in it.
    fn start(args: &'a Args, folder: &Path) -> Result<Self> {
        let (manifest, binary) = (Manifest::read(&args.room)?, roomstate_binary(&args.roomstate)?);
        let common =
            manifest.partition.as_ref().context("the room has no partition")?.common.clone();
        let preloaded = preload(&binary, &args.room, common.clone(), folder)?;
        let mut random = ChaCha8Rng::seed_from_u64(args.seed);
        let ports = (0..args.servers).map(|_| free_port()).collect::<Result<Vec<_>>>()?;
        let names: Vec<_> = ports.iter().map(|port| format!("127.0.0.1:{port}")).collect();
        let (network, mut servers) = (Network::new(round_trip)?, Vec::new());
        for (index, name) in names.iter().enumerate() {
            let [left, right] =
                [names.len() - 1, 1].map(|step| &names[(index + step) % names.len()]);
            let keys = format!("keys={}", args.room.join("keys.json").display());
            let notaries = format!("federation.notaries={},{}", names[1], names[names.len() - 1]);
            // No group of replicas lies across the partition.
            let middle = names.len() / 2;
            let half = Vec::from_iter(if index < middle { 0..middle } else { middle..names.len() });
            let group = replica_group(&half, index).iter().map(|&it| names[it].as_str());
            let replicas = format!("replicas={}", Vec::from_iter(group).join(","));
            let settings = [keys, notaries, replicas, network.connect(name)?];
            let key = SigningKey::from_seed(name, "lab", random.random());
            let rooms = Resident::folder_of(folder, name).join("rooms");
            fs::create_dir_all(&rooms)?;
            fs::copy(&preloaded, rooms.join(preloaded.file_name().context("no name")?))?;
            let (room_id, met) =
                (manifest.room_id.as_str().into(), [left, right].map(|it| it.as_str().into()));
            preload_residents(&Resident::folder_of(folder, name), &room_id, met.into())?;
            servers.push(Resident::start(
                &binary,
                folder,
                key,
                &[&settings[..], &args.set].concat(),
            )?);
        }
        let events = common.len() + servers.len();
        let federation = Self { args, manifest, servers, network, random, events };
        let room_id = &federation.manifest.room_id;
        let joins = in_parallel(&federation.servers, |server| {
            let join = json!({"user_id": server.user("operator"), "membership": "join"});
            let sent = server.post(&format!("/{room_id}/membership"), join)?;
            let id = sent["event_id"].as_str().context("no event ID")?;
            server.text("GET", &format!("/_roomstate/v1/rooms/{room_id}/events/{id}"), "")
        })?;
        // Until it has the others' joins, a server takes all but its replicas for strangers.
        in_parallel(&federation.servers, |server| {
            let post = || server.text("POST", "/_roomstate/v1/events", &joins.join("\n"));
            eventually("the joins are saved", post)
        })?;
        Ok(federation)
    }

    fn idle(&mut self) -> Result<Value> {
        self.converge(&self.servers, self.events, Instant::now())?;
        let period = Duration::from_secs(self.args.settle);
        thread::sleep(period);
        let before = self.received_bytes();
        thread::sleep(period);
        let connections =
            self.servers.iter().map(|it| self.network.traffic(it.name()).connections as u64);
        let seconds = self.args.settle.max(1);
        let rates =
            self.received_bytes().into_iter().zip(before).map(|(now, then)| (now - then) / seconds);
        Ok(
            json!({"step": "idle", "connections": summary(connections), "bytes_per_second": summary(rates)}),
        )
    }

    /// Messages one at a time, each from its request until the last server has it.
    fn gossip(&mut self) -> Result<Value> {
        let mut to_all_ms = Vec::new();
        for _ in 0..TIMED_EVENTS {
            let sender = &self.servers[self.random.random_range(0..self.servers.len())];
            let message =
                json!({"sender": sender.user("operator"), "type": "m.room.message", "content": {}});
            self.events += 1;
            let arrivals = thread::scope(|scope| {
                let watching = scope.spawn(|| hold(&self.servers, self.events, Instant::now()));
                sender.post(&format!("/{}/send", self.manifest.room_id), message)?;
                watching.join().map_err(|_| anyhow::anyhow!("a watcher panicked"))?
            })?;
            to_all_ms.extend(arrivals.into_iter().max());
        }
        self.converge(&self.servers, self.events, Instant::now())?;
        Ok(json!({"step": "gossip", "to_all_ms": summary(to_all_ms)}))
    }

    fn heal(&mut self) -> Result<Value> {
        let sides = self.manifest.partition.clone().context("no partition")?.sides;
        let halves = self.servers.split_at(self.servers.len() / 2);
        self.network.split(halves.0.iter().map(Resident::name));
        let split_at = Instant::now();
        for (half, side) in [halves.0, halves.1].into_iter().zip(&sides) {
            let mut lines = Vec::new();
            copy_lines(&self.args.room, side.lines.clone(), &mut lines)?;
            let lines = String::from_utf8(lines)?;
            eventually("a side is imported", || {
                half[0].text("POST", "/_roomstate/v1/import", &lines)
            })?;
            self.converge(half, self.events + side.lines.len(), split_at)?;
        }
        thread::sleep(Duration::from_secs(self.args.apart).saturating_sub(split_at.elapsed()));
        let new = sides.iter().map(|side| side.lines.len()).sum::<usize>();
        self.events += new;
        self.network.split([]);
        let healed_at = Instant::now();
        let held = self.converge(&self.servers, self.events, healed_at)?;
        let agreed_ms = healed_at.elapsed().as_millis() as u64;
        Ok(
            json!({"step": "heal", "events": new, "both_sides_ms": summary(held), "one_hash_ms": agreed_ms}),
        )
    }

    fn refill(&mut self) -> Result<Value> {
        let before = self.received_bytes()[0];
        let calm_us = self.answer_times(|times| times.len() < TIMED_EVENTS)?;
        self.servers[0].restart_empty()?;
        let start = Instant::now();
        let serving_us = self.answer_times(|_| {
            start.elapsed() < LONGEST_WAIT && self.servers[0].text("GET", "/ready", "").is_err()
        })?;
        let ready_ms = start.elapsed().as_millis() as u64;
        self.converge(&self.servers, self.events, start)?;
        let bytes_per_event = (self.received_bytes()[0] - before) / self.events as u64;
        Ok(json!({
            "step": "refill", "events": self.events, "ready_ms": ready_ms,
            "bytes_per_event": bytes_per_event,
            "source_calm_us": summary(calm_us), "source_serving_us": summary(serving_us),
        }))
    }

    /// How long the first server's neighbour takes to give its current state, again and again.
    fn answer_times(&self, go_on: impl Fn(&[u64]) -> bool) -> Result<Vec<u64>> {
        let mut times = Vec::new();
        while go_on(&times) {
            let start = Instant::now();
            self.servers[1].current(&self.manifest.room_id)?;
            times.push(start.elapsed().as_micros() as u64);
            thread::sleep(Duration::from_millis(50));
        }
        Ok(times)
    }

    /// Like [`hold`], and then checks that all report one current state.
    fn converge(&self, servers: &[Resident], events: usize, since: Instant) -> Result<Vec<u64>> {
        let held = hold(servers, events, since)?;
        let states = in_parallel(servers, |server| {
            let state = eventually("it has caught up", || server.current(&self.manifest.room_id))?;
            Ok(json!([state["heads"], state["state_hash"]]))
        })?;
        ensure!(states.iter().all(|state| *state == states[0]), "servers disagree: {states:?}");
        Ok(held)
    }

    fn received_bytes(&self) -> Vec<u64> {
        self.servers
            .iter()
            .map(|server| self.network.traffic(server.name()).received_bytes)
            .collect()
    }
}

/// Waits until each server has resolved this many events, and says when, in milliseconds.
fn hold(servers: &[Resident], events: usize, since: Instant) -> Result<Vec<u64>> {
    in_parallel(servers, |server| {
        loop {
            let rooms: Value = serde_json::from_str(&server.text(
                "GET",
                "/_roomstate/v1/rooms?partial=true",
                "",
            )?)?;
            let resolved = &rooms["rooms"][0]["resolved"];
            if *resolved == events {
                return Ok(since.elapsed().as_millis() as u64);
            }
            ensure!(since.elapsed() < LONGEST_WAIT, "{} has {resolved} of {events}", server.name());
            thread::sleep(Duration::from_millis(20));
        }
    })
}

fn in_parallel<T: Send>(
    servers: &[Resident],
    work: impl Fn(&Resident) -> Result<T> + Sync,
) -> Result<Vec<T>> {
    thread::scope(|scope| {
        let threads: Vec<_> = servers.iter().map(|server| scope.spawn(|| work(server))).collect();
        threads
            .into_iter()
            .map(|it| it.join().map_err(|_| anyhow::anyhow!("a thread panicked"))?)
            .collect()
    })
}

/// Imports some of the room's lines offline, and returns the room's file.
fn preload(binary: &Path, room: &Path, lines: Range<usize>, folder: &Path) -> Result<PathBuf> {
    let (events, data) = (folder.join("common.jsonl"), folder.join("preloaded"));
    copy_lines(room, lines, &mut BufWriter::new(File::create(&events)?))?;
    let mut import = Command::new(binary);
    import
        .arg("import")
        .arg(&events)
        .arg("--data")
        .arg(&data)
        .arg("--keys")
        .arg(room.join("keys.json"));
    let output = import.output()?;
    ensure!(output.status.success(), "cannot import: {}", String::from_utf8_lossy(&output.stderr));
    fs::remove_file(events)?;
    let mut files = fs::read_dir(data.join("rooms"))?.flatten().map(|entry| entry.path());
    files.find(|file| file.extension().is_some_and(|it| it == "db")).context("no room was imported")
}

fn copy_lines(room: &Path, lines: Range<usize>, out: &mut impl Write) -> Result<()> {
    let events = BufReader::new(File::open(room.join("events.jsonl"))?);
    for line in events.lines().skip(lines.start).take(lines.len()) {
        writeln!(out, "{}", line?)?;
    }
    Ok(out.flush()?)
}

fn round_trip(first: &str, second: &str) -> Duration {
    let site =
        |name: &str| name.rsplit(':').next().and_then(|it| it.parse().ok()).unwrap_or(0u16) % SITES;
    Duration::from_millis(
        ROUND_TRIP_MS[0] + ROUND_TRIP_MS[1] * u64::from(site(first).abs_diff(site(second))),
    )
}

fn summary(values: impl IntoIterator<Item = u64>) -> Value {
    let mut values = Vec::from_iter(values);
    values.sort_unstable();
    let (median, p99) = (values.get(values.len() / 2), values.get(values.len() * 99 / 100));
    json!({"median": median, "p99": p99, "worst": values.last()})
}
