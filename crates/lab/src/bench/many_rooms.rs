//! Two real residents that share many rooms, nearly all of them idle.

use std::fs;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use roomstate_api::Api;
use roomstate_event::Keys;
use roomstate_federation::escape;
use serde_json::{Value, json};
use tempfile::TempDir;

use super::harbor::Harbor;
use super::joining::scene::load;
use super::report::{Report, Target, quantile};
use super::server::Server;
use crate::loopback::{eventually, free_port};

const ROOMS: f64 = 10_000.0;
/// How many messages are timed, each in a room of its own, at the full size.
const TIMED: f64 = 200.0;
/// For how long the idle servers are watched at the full size.
const WATCHED: Duration = Duration::from_secs(30);
/// Room `n` of these gets a share of `1/n` of the traffic that goes on meanwhile.
const BUSY_ROOMS: usize = 5;
const BUSY_PAUSE: Duration = Duration::from_millis(20);
/// Making so many rooms at once is no ordinary traffic, and a small run must unload its rooms too.
const SETTING_UP: [&str; 2] = ["limits.sender_cpu_percent=0", "limits.idle_room_ms=1000"];

/// One of the two servers.
struct Resident {
    server: Server,
    name: String,
    core: usize,
}

impl Resident {
    fn start(name: String, folder: TempDir, core: usize, settings: &[&str]) -> Result<Self> {
        let always = ["limits.rooms=1000000", "limits.rooms_kept_loaded=0"];
        let settings = always.iter().chain(settings).flat_map(|it| ["--set", it]);
        let arguments = Vec::from_iter(["--trial", "--listen", &name].into_iter().chain(settings));
        let server = Server::launch(&name, folder, &Keys::default(), core, &arguments)?.ready()?;
        Ok(Self { server, name, core })
    }

    /// Kills it, and starts it on default settings once `meanwhile` has seen its folder.
    fn restart(self, meanwhile: impl FnOnce(&TempDir) -> Result<()>) -> Result<Self> {
        let folder = self.server.kill();
        meanwhile(&folder)?;
        Self::start(self.name, folder, self.core, &[])
    }

    fn user(&self) -> String {
        format!("@ada:{}", self.name)
    }

    fn call(&self, method: &str, path: &str, body: &Value) -> Result<Value> {
        let body = if body.is_null() { String::new() } else { body.to_string() };
        Api::new(&self.server.url, None).call(method, &format!("/_roomstate/v1/rooms{path}"), &body)
    }

    fn say(&self, room: &str) -> Result<String> {
        let message =
            json!({"sender": self.user(), "type": "m.room.message", "content": {"body": "hello"}});
        let reply = self.call("POST", &format!("/{}/send", escape(room)), &message)?;
        Ok(reply["event_id"].as_str().context("no event ID")?.into())
    }

    /// By room, how many events have resolved. This loads no room.
    fn sizes(&self) -> Result<Vec<(Value, Value)>> {
        let rooms = self.call("GET", "", &Value::Null)?["rooms"].take();
        let size = |room: &Value| (room["room_id"].clone(), room["resolved"].clone());
        Ok(rooms.as_array().context("no list of rooms")?.iter().map(size).collect())
    }

    fn until_idle(&self, loaded: f64) -> Result<()> {
        eventually("the rooms are unloaded", || {
            ensure!(self.server.metric("loaded_rooms")? <= loaded, "some are loaded");
            Ok(())
        })
    }
}

pub fn run(harbor: &Harbor, scale: f64, seed: u64, report: &mut Report) -> Result<()> {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let start = |core| {
        Resident::start(
            format!("127.0.0.1:{}", free_port()?),
            tempfile::tempdir()?,
            core,
            &SETTING_UP,
        )
    };
    let (first, second) = (start(0)?, start(1)?);
    let count = ((ROOMS * scale) as usize).max(2 * BUSY_ROOMS);
    let sharing = rayon::ThreadPoolBuilder::new().num_threads(16).build()?;
    let rooms: Vec<_> = sharing.install(|| {
        (0..count).into_par_iter().map(|_| share_room(&first, &second)).collect::<Result<_>>()
    })?;
    report.figure("rooms that both servers hold", count as f64, "");
    [&first, &second].into_iter().try_for_each(|it| it.until_idle(0.0))?;

    let first = first.restart(|folder| {
        roomstate_node::preload(&folder.path().join("data"), harbor.keys.clone(), |log| {
            load(harbor, log)
        })
    })?;
    report.time("with the whole room too: ready after a start", first.server.started.elapsed());
    let second = second.restart(|_| Ok(()))?;
    report.aim(
        "ready after a start",
        second.server.started.elapsed().as_secs_f64(),
        "s",
        Target::AtMost(2.0),
    );

    let (busy, idle) = rooms.split_at(BUSY_ROOMS);
    let timed =
        Vec::from_iter(idle.choose_multiple(&mut random, ((2.0 * TIMED * scale) as usize).max(2)));
    let (early, late) = timed.split_at(timed.len() / 2);
    time_messages("just after a start", [&first, &second], (early, busy), &mut random, report)?;
    second.until_idle(0.0)?;
    watch_idle(
        &first,
        &second,
        WATCHED.mul_f64(scale.min(1.0)).max(Duration::from_secs(1)),
        report,
    )?;
    time_messages("later", [&second, &first], (late, busy), &mut random, report)?;

    let agree = || {
        let (all, shared) = (first.sizes()?, second.sizes()?);
        let all = std::collections::HashSet::<_>::from_iter(all);
        ensure!(
            shared.len() == count && shared.iter().all(|it| all.contains(it)),
            "some room differs"
        );
        Ok(())
    };
    report.check(
        "both servers have all events of every room",
        eventually("they agree", agree).is_ok(),
    );
    Ok(())
}

fn share_room(first: &Resident, second: &Resident) -> Result<String> {
    let room = first.call("POST", "", &json!({"creator": first.user()}))?;
    let room = room["room_id"].as_str().context("no room ID")?;
    let join = json!({"user": second.user(), "via": [first.name], "until": "resident"}).to_string();
    let path = format!("/_roomstate/v1/rooms/{}/join", escape(room));
    eventually("the join has passed", || second.server.post(&path, &join))?;
    Ok(room.into())
}

/// Times a message in each idle room until the other server has it, beside traffic in the busy ones.
fn time_messages(
    when: &str,
    [from, to]: [&Resident; 2],
    (idle, busy): (&[&String], &[String]),
    random: &mut ChaCha8Rng,
    report: &mut Report,
) -> Result<()> {
    let deliver = |room: &&String| {
        let (began, event) = (Instant::now(), from.say(room)?);
        let path = format!("/_roomstate/v1/rooms/{}/events/{}", escape(room), escape(&event));
        // Asking would load the room, so the message gets a start.
        sleep(BUSY_PAUSE);
        eventually("the message has arrived", || to.server.get(&path))?;
        Ok(began.elapsed())
    };
    let is_done = AtomicBool::new(false);
    let times = thread::scope(|scope| {
        let traffic = scope.spawn(|| {
            while !is_done.load(Relaxed) {
                let rank = (BUSY_ROOMS as f64 + 1.0).powf(random.random()) as usize;
                from.say(&busy[rank - 1])?;
                sleep(BUSY_PAUSE);
            }
            anyhow::Ok(())
        });
        let times: Result<Vec<_>> = idle.iter().map(deliver).collect();
        is_done.store(true, Relaxed);
        traffic.join().expect("no panic").and(times)
    })?;
    let name = |what| format!("a message in a room that was idle, {when}: {what}");
    report.time(&name("p50"), quantile(&times, 0.5));
    report.aim(&name("p99"), quantile(&times, 0.99).as_secs_f64(), "s", Target::AtMost(0.5));
    Ok(())
}

fn watch_idle(
    first: &Resident,
    second: &Resident,
    time: Duration,
    report: &mut Report,
) -> Result<()> {
    let read = || (second.server.busy(), loopback_bytes());
    let (before, (), after) = (read(), sleep(time), read());
    if let Some((before, after)) = before.0.zip(after.0) {
        report.aim(
            "idle: share of a core",
            100.0 * (after - before).div_duration_f64(time),
            "%",
            Target::AtMost(1.0),
        );
    }
    if let Some((before, after)) = before.1.zip(after.1) {
        let rate = (after - before) as f64 / 1000.0 / time.as_secs_f64();
        report.aim("idle: all traffic on loopback", rate, "KB/s", Target::AtMost(5.0));
    }
    let memory = |it: &Resident| anyhow::Ok(it.server.metric("resident_bytes")? / 1048576.0);
    report.aim("idle: memory", memory(second)?, "MiB", Target::AtMost(256.0));
    report.figure("idle, with the whole room too: memory", memory(first)?, "MiB");
    if let Some(descriptors) = second.server.descriptors() {
        report.aim("idle: file descriptors", descriptors as f64, "", Target::AtMost(1000.0));
    }
    Ok(())
}

fn loopback_bytes() -> Option<u64> {
    let devices = fs::read_to_string("/proc/net/dev").ok()?;
    let counters = devices.lines().find_map(|line| line.trim_start().strip_prefix("lo:"))?;
    counters.split_whitespace().next()?.parse().ok()
}
