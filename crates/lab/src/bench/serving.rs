//! One real server process taking in many rooms of uneven size, from one client up to far too many.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use roomstate_event::{Keys, RoomVersion};
use serde_json::Value;

use super::report::{Report, Target, quantile};
use super::rooms::{begin, fill};
use super::server::{Server, agent};
use crate::generate::{Recipe, Shape, generate};

const ROOMS: usize = 50;
/// A hundred times Harborline's 40,000 an hour.
const EVENTS_A_SECOND: f64 = 1111.0;
/// Refused clients come back much sooner than they are told to, as the worst ones do.
const IMPATIENCE: Duration = Duration::from_millis(200);

/// The events of all rooms, interleaved, and each room's ID with its final state hash.
struct Workload {
    keys: Keys,
    lines: Vec<String>,
    finals: Vec<(String, String)>,
}

pub fn run(scale: f64, seed: u64, report: &mut Report) -> Result<()> {
    let workload = Workload::new(scale, seed)?;
    report.figure(
        "events, in 50 rooms of sizes 1, 1/2, 1/3 and so on",
        workload.lines.len() as f64,
        "",
    );
    let start = Instant::now();
    let idle = Server::start(&Keys::default())?;
    report.time("idle: from start to ready", start.elapsed());
    report.figure("idle: memory", idle.metric("resident_bytes")? / 1048576.0, "MiB");
    drop(idle);

    load(&workload, 1, 1, report)?;
    let rate = load(&workload, 64, 1, report)?;
    report.aim("events a second, one a request", rate, "", Target::AtLeast(EVENTS_A_SECOND));
    let peak = load(&workload, 16, 100, report)?;
    let overloaded = load(&workload, 1000, 100, report)?;
    report.aim(
        "useful work under overload",
        overloaded / peak,
        "of the peak",
        Target::AtLeast(0.8),
    );
    Ok(())
}

/// Sends the whole workload to a fresh server, checks every room, and returns the events a second.
fn load(workload: &Workload, clients: usize, batch: usize, report: &mut Report) -> Result<f64> {
    let server = Server::start(&workload.keys)?;
    let bodies: Vec<_> = workload.lines.chunks(batch).map(|lines| lines.join("\n")).collect();
    let (next, refusals, done) = (AtomicUsize::new(0), AtomicUsize::new(0), AtomicBool::new(false));
    let client = || {
        let (agent, mut times) = (agent(), Vec::new());
        while let Some(body) = bodies.get(next.fetch_add(1, Relaxed)) {
            let start = Instant::now();
            while !server.save(&agent, body)? {
                refusals.fetch_add(1, Relaxed);
                thread::sleep(IMPATIENCE);
            }
            times.push(start.elapsed());
        }
        anyhow::Ok(times)
    };
    let start = Instant::now();
    let (times, probes) = thread::scope(|scope| {
        let prober = scope.spawn(|| server.probe_until(&done));
        let clients: Vec<_> = (0..clients).map(|_| scope.spawn(client)).collect();
        let times: Vec<_> = clients.into_iter().map(|it| it.join().expect("no panic")).collect();
        done.store(true, Relaxed);
        (times.into_iter().collect::<Result<Vec<_>>>(), prober.join().expect("no panic"))
    });
    let (events, elapsed) = (workload.lines.len() as f64, start.elapsed());
    let name = |what: &str| format!("{clients} clients, {batch} a request: {what}");
    report.figure(&name("events a second"), events / elapsed.as_secs_f64(), "");
    report.time(&name("acknowledged, p99"), quantile(&times?.concat(), 0.99));
    report.time(&name("/health, p99"), quantile(&probes?, 0.99));
    report.figure(&name("refusals"), refusals.into_inner() as f64, "");
    report.figure(&name("events an fsync"), events / server.metric("commit_seconds_count")?, "");
    report.figure(&name("peak memory"), server.metric("peak_resident_bytes")? / 1048576.0, "MiB");
    let mut right = true;
    for (room_id, state_hash) in &workload.finals {
        let answer = server.get(&format!("/_roomstate/v1/rooms/{room_id}/state?inline=false"))?;
        right &= serde_json::from_str::<Value>(&answer)?["state_hash"] == **state_hash;
    }
    report.check(&name("every room's state is the offline one"), right);
    Ok(events / elapsed.as_secs_f64())
}

impl Workload {
    fn new(scale: f64, seed: u64) -> Result<Self> {
        let (mut keys, mut timeline, mut finals) = (Keys::default(), Vec::new(), Vec::new());
        for rank in 1..=ROOMS {
            let (scale, seed) = (scale / rank as f64, seed + rank as u64);
            let generated = generate(&Recipe::new(Shape::Ordinary, RoomVersion::V12, scale, seed))?;
            let (mut room, events) = (begin(&generated.events)?, &generated.events);
            fill(&mut room, events)?;
            let state = room.state_after(&room.heads())?;
            finals.push((room.room_id().to_owned(), room.state_hash(state).to_string()));
            for (server, key_id, key) in generated.servers.keys().iter() {
                keys.insert(server, key_id, *key);
            }
            let moment = |index: usize| (index << 32) / events.len();
            timeline.extend(events.iter().enumerate().map(|(at, it)| (moment(at), it.to_json())));
        }
        timeline.sort_by_key(|(moment, _)| *moment);
        Ok(Self { keys, lines: timeline.into_iter().map(|(_, line)| line).collect(), finals })
    }
}

impl Server {
    /// Whether the events were acknowledged, or else refused with a retry hint.
    fn save(&self, agent: &ureq::Agent, body: &str) -> Result<bool> {
        let mut response = agent.post(format!("{}/_roomstate/v1/events", self.url)).send(body)?;
        let text = response.body_mut().read_to_string()?;
        match response.status().as_u16() {
            200 if text.ends_with(r#""refused":[]}"#) => Ok(true),
            429 if response.headers().contains_key("retry-after") => Ok(false),
            status => bail!("{status}: {text}"),
        }
    }

    fn probe_until(&self, done: &AtomicBool) -> Result<Vec<Duration>> {
        let mut times = Vec::new();
        while times.is_empty() || !done.load(Relaxed) {
            let start = Instant::now();
            self.get("/health")?;
            times.push(start.elapsed());
            thread::sleep(Duration::from_millis(20));
        }
        Ok(times)
    }
}
