//! Two real residents that share many rooms, nearly all of them idle, and a member of half of those.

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
use super::server::{Cores, Server};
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

/// One of the servers.
struct Node {
    server: Server,
    name: String,
    core: usize,
    /// A member has one.
    witness: Option<String>,
}

impl Node {
    fn start(
        name: String,
        folder: TempDir,
        core: usize,
        witness: Option<String>,
        settings: &[&str],
    ) -> Result<Self> {
        let makes_rooms = settings == SETTING_UP && witness.is_none();
        let cores = if makes_rooms { Cores::Any(4) } else { Cores::Pinned(core) };
        let always = ["limits.rooms=1000000", "limits.rooms_kept_loaded=0"];
        let settings = always.iter().chain(settings).flat_map(|it| ["--set", it]);
        let mut arguments =
            Vec::from_iter(["--trial", "--listen", &name].into_iter().chain(settings));
        arguments.extend(witness.iter().flat_map(|it| ["--witness", it]));
        let server =
            Server::launch_on(&name, folder, &Keys::default(), cores, &arguments)?.ready()?;
        Ok(Self { server, name, core, witness })
    }

    /// Kills it, and starts it on default settings once `meanwhile` has seen its folder.
    fn restart(self, meanwhile: impl FnOnce(&TempDir) -> Result<()>) -> Result<Self> {
        let folder = self.server.kill();
        meanwhile(&folder)?;
        Self::start(self.name, folder, self.core, self.witness, &[])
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

    fn join(&self, room: &str, contact: &Self, until: &str) -> Result<()> {
        let join = json!({"user": self.user(), "via": [contact.name], "until": until}).to_string();
        let path = format!("/_roomstate/v1/rooms/{}/join", escape(room));
        eventually("the join has passed", || self.server.post(&path, &join))
    }

    fn timeline(&self, room: &str) -> Result<Value> {
        self.call("GET", &format!("/{}/timeline", escape(room)), &Value::Null)
    }

    /// A member would fetch an event that it is asked for, so its timeline has to show it.
    fn require_event(&self, room: &str, event: &str) -> Result<()> {
        if self.witness.is_none() {
            return self
                .call("GET", &format!("/{}/events/{}", escape(room), escape(event)), &Value::Null)
                .map(drop);
        }
        ensure!(self.timeline(room)?["events"].to_string().contains(event), "it is not shown");
        Ok(())
    }

    fn is_fresh_in(&self, room: &str) -> bool {
        self.timeline(room)
            .is_ok_and(|it| it["member"]["stale"] == false && it["member"]["read_only"] == false)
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
    let start = |core, witness| {
        Node::start(
            format!("127.0.0.1:{}", free_port()?),
            tempfile::tempdir()?,
            core,
            witness,
            &SETTING_UP,
        )
    };
    let (first, second) = (start(0, None)?, start(1, None)?);
    let count = ((ROOMS * scale) as usize).max(2 * BUSY_ROOMS);
    let sharing = rayon::ThreadPoolBuilder::new().num_threads(16).build()?;
    let rooms: Vec<_> = sharing.install(|| {
        (0..count).into_par_iter().map(|_| share_room(&first, &second)).collect::<Result<_>>()
    })?;
    report.figure("rooms that both servers hold", count as f64, "");
    [&first, &second].into_iter().try_for_each(|it| it.until_idle(0.0))?;
    report.figure("idle after making those joins on four threads: memory", memory(&second)?, "MiB");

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
    let watched = WATCHED.mul_f64(scale.min(1.0)).max(Duration::from_secs(1));
    watch_idle("idle", &second, (watched, 1.0), report)?;
    report.figure("idle, with the whole room too: memory", memory(&first)?, "MiB");
    time_messages("later", [&second, &first], (late, busy), &mut random, report)?;

    let (member, joined) =
        (start(2, Some(second.name.clone()))?, &rooms[..(count / 2).max(2 * BUSY_ROOMS)]);
    sharing
        .install(|| joined.par_iter().try_for_each(|room| member.join(room, &first, "verified")))?;
    report.figure("rooms of the member", joined.len() as f64, "");
    let mut time_member = |when, member: &Node, report: &mut Report| {
        let idle = Vec::from_iter(joined[BUSY_ROOMS..].choose_multiple(&mut random, early.len()));
        time_messages(when, [&first, member], (&idle, busy), &mut random, report)
    };
    for room in joined {
        eventually("a feed has brought the join", || member.require_event(room, &member.user()))?;
    }
    time_member("to the member", &member, report)?;
    let member = member.restart(|_| Ok(()))?;
    let ready = member.server.started.elapsed().as_secs_f64();
    report.aim("the member: ready after a start", ready, "s", Target::AtMost(2.0));
    time_member("to the member just after its start", &member, report)?;
    second.until_idle(0.0)?;
    let witness_before = second.server.busy().unwrap_or_default();
    watch_idle("the idle member", &member, (watched, 2.0), report)?;
    let witness_busy = second.server.busy().unwrap_or_default() - witness_before;
    report.figure(
        "its witness: share of a core",
        100.0 * witness_busy.div_duration_f64(watched),
        "%",
    );
    report.check(
        "the member is fresh in all its rooms",
        joined.iter().all(|it| member.is_fresh_in(it)),
    );
    let refused = Vec::from_iter(joined.iter().filter_map(|room| member.say(room).err()));
    refused
        .first()
        .inspect(|error| eprintln!("{} rooms have refused, such as: {error}", refused.len()));
    report.check("it sends a message in each", refused.is_empty());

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

fn share_room(first: &Node, second: &Node) -> Result<String> {
    let room = first.call("POST", "", &json!({"creator": first.user()}))?;
    let room = room["room_id"].as_str().context("no room ID")?;
    second.join(room, first, "resident")?;
    Ok(room.into())
}

/// Times a message in each idle room until the other server has it, beside traffic in the busy ones.
fn time_messages(
    when: &str,
    [from, to]: [&Node; 2],
    (idle, busy): (&[&String], &[String]),
    random: &mut ChaCha8Rng,
    report: &mut Report,
) -> Result<()> {
    let deliver = |room: &&String| {
        let (began, event) = (Instant::now(), from.say(room)?);
        // Asking would load the room, so the message gets a start.
        sleep(BUSY_PAUSE);
        eventually("the message has arrived", || to.require_event(room, &event))?;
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
    who: &str,
    node: &Node,
    (time, most_percent): (Duration, f64),
    report: &mut Report,
) -> Result<()> {
    let read = || (node.server.busy(), loopback_bytes());
    let (before, (), after) = (read(), sleep(time), read());
    if let Some((before, after)) = before.0.zip(after.0) {
        report.aim(
            &format!("{who}: share of a core"),
            100.0 * (after - before).div_duration_f64(time),
            "%",
            Target::AtMost(most_percent),
        );
    }
    if let Some((before, after)) = before.1.zip(after.1) {
        let rate = (after - before) as f64 / 1000.0 / time.as_secs_f64();
        report.aim(&format!("{who}: all traffic on loopback"), rate, "KB/s", Target::AtMost(5.0));
    }
    report.aim(&format!("{who}: memory"), memory(node)?, "MiB", Target::AtMost(256.0));
    if let Some(descriptors) = node.server.descriptors() {
        report.aim(
            &format!("{who}: file descriptors"),
            descriptors as f64,
            "",
            Target::AtMost(1000.0),
        );
    }
    Ok(())
}

fn memory(node: &Node) -> Result<f64> {
    Ok(node.server.metric("resident_bytes")? / 1048576.0)
}

fn loopback_bytes() -> Option<u64> {
    let devices = fs::read_to_string("/proc/net/dev").ok()?;
    let counters = devices.lines().find_map(|line| line.trim_start().strip_prefix("lo:"))?;
    counters.split_whitespace().next()?.parse().ok()
}
