//! What it costs to follow the room as a member, and to feed members.
//!
//! Of two members, one is left alone and has its costs measured. A client follows the other one's
//! timeline, which gives the delay of each event.

mod audience;
pub mod scene;
mod traffic;

use std::collections::{HashMap, HashSet};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use roomstate_certificate::At;
use roomstate_event::EventId;
use roomstate_protocol::feed::updates::MAX_BYTES;
use roomstate_room::Room;
use roomstate_store::FileLog;
use serde_json::Value;

use self::audience::Audience;
use self::scene::{Member, Scene, lines};
use self::traffic::{BUSY, QUIET, Traffic};
use super::harbor::Harbor;
use super::joining::newcomer::catch_up;
use super::report::{Report, Target, quantile};
use super::rooms::resolved;
use crate::loopback::{Fate, eventually};

const SECONDS: u32 = 20;
const AUDIENCE: usize = 3000;
/// Slow witnesses answer after the feeder has stopped waiting for them.
const SLOW: Fate = Fate::Delay(Duration::from_millis(1500));
/// How long the members get to catch up once the traffic has ended and the witnesses are back.
const PATIENCE: Duration = Duration::from_secs(60);
const MIB: f64 = 1048576.0;

struct Bench<'a> {
    scene: Scene,
    traffic: Traffic,
    measured: Member,
    watched: Member,
    /// Every event that the members' timelines must have.
    sent: Vec<EventId>,
    report: &'a mut Report,
}

/// What has been used so far, or between two moments.
struct Usage {
    at: Instant,
    member_bytes: u64,
    member_busy: Duration,
    feeder_busy: Duration,
    questions: f64,
}

/// What a stretch of traffic has cost.
struct Costs {
    events: Vec<EventId>,
    delays: Vec<Duration>,
    /// Processor time of the feeder, in cores.
    feeder_load: f64,
    questions_a_second: f64,
    bytes_each: f64,
    milliseconds_each: f64,
}

pub fn run(harbor: &Harbor, seed: u64, settings: &[String], report: &mut Report) -> Result<()> {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let (scene, mut oracle) = Scene::start(harbor, settings, &mut random)?;
    let (servers, preloaded) = (harbor.manifest.servers(), oracle.len());
    let mut traffic = Traffic::new(&mut oracle, servers, ChaCha8Rng::from_rng(&mut random))?;
    for key in &scene.resident_keys {
        let join = traffic.admit(key)?;
        scene
            .residents
            .iter()
            .try_for_each(|it| it.post("/_roomstate/v1/events", &join.to_json()))?;
    }
    let (measured, watched) = (scene.member(3, &mut random)?, scene.member(4, &mut random)?);
    let (name, most) =
        ("downloaded until the first message is acknowledged", Target::AtMost(256.0));
    report.aim(name, measured.first_bytes as f64 / 1024.0, "KiB", most);
    let mut bench = Bench { scene, traffic, measured, watched, sent: Vec::new(), report };
    let servers = harbor.manifest.servers();

    let tap = Audience::gather(&bench.scene, servers.signing_keys(), 1)?;
    let alone = bench.follow()?;
    bench.footprint("following")?;
    let audience = Audience::gather(&bench.scene, &servers.signing_keys()[1..], AUDIENCE)?;
    let crowded = bench.feed_many(audience.len(), &alone)?;
    catch_up(&mut oracle, &bench.scene.feeder().url, preloaded)?;
    let is_served = eventually("all have the last frame", || {
        audience.is_served(&mut oracle, &crowded.events)?.then_some(()).context("they have not")
    });
    bench.report.check("each of them got every event, in true frames", is_served.is_ok());
    drop(audience);

    bench.without_witnesses("witnesses slow", BUSY, SLOW)?;
    bench.without_witnesses("witnesses down", BUSY, Fate::Reset)?;
    bench.without_witnesses("quiet, witnesses slow", QUIET, SLOW)?;
    bench.without_witnesses("quiet, witnesses down", QUIET, Fate::Reset)?;
    bench.heal(harbor)?;
    bench.footprint("after the heal")?;
    let (largest, most) = (tap.largest_update() as f64, Target::AtMost(MAX_BYTES as f64 / 1024.0));
    bench.report.aim("the largest update", largest / 1024.0, "KiB", most);
    let held = oracle.len();
    catch_up(&mut oracle, &bench.scene.feeder().url, held)?;
    bench.check(&mut oracle)
}

impl Bench<'_> {
    fn follow(&mut self) -> Result<Costs> {
        self.play(3, BUSY, Fate::Pass)?;
        let costs = self.play(2 * SECONDS, BUSY, Fate::Pass)?;
        let report = &mut self.report;
        report.aim("following: bytes an event", costs.bytes_each, "bytes", Target::AtMost(2500.0));
        let name = "following: a member's processor time an event";
        report.aim(name, costs.milliseconds_each, "ms", Target::AtMost(0.25));
        self.describe("following", &costs);
        Ok(costs)
    }

    fn feed_many(&mut self, members: usize, alone: &Costs) -> Result<Costs> {
        let (costs, name) = (self.play(SECONDS, BUSY, Fate::Pass)?, format!("{members} members"));
        self.describe(&name, &costs);
        let load_of_each = (costs.feeder_load - alone.feeder_load).max(1e-3) / members as f64;
        let fed = (1.0 - alone.feeder_load) / load_of_each;
        self.report.aim("members that one core feeds", fed.floor(), "", Target::AtLeast(3000.0));
        let name = format!("{name}: questions to a witness, each second");
        self.report.aim(&name, costs.questions_a_second, "", Target::AtMost(1.0));
        Ok(costs)
    }

    fn without_witnesses(&mut self, name: &str, rate: f64, fate: Fate) -> Result<()> {
        let costs = self.play(SECONDS, rate, fate)?;
        self.report.figure(&format!("{name}: bytes an event"), costs.bytes_each, "bytes");
        let figure = format!("{name}: a member's processor time an event");
        self.report.figure(&figure, costs.milliseconds_each, "ms");
        self.describe(name, &costs);
        self.until_settled()
    }

    fn describe(&mut self, name: &str, costs: &Costs) {
        self.report.time(&format!("{name}: delay, p50"), quantile(&costs.delays, 0.5));
        self.report.time(&format!("{name}: delay, p99"), quantile(&costs.delays, 0.99));
        self.report.figure(&format!("{name}: the feeder's load"), costs.feeder_load * 100.0, "%");
    }

    /// Sends traffic while the witnesses have this fate, and waits until the members have it all.
    fn play(&mut self, seconds: u32, rate: f64, fate: Fate) -> Result<Costs> {
        let plan = self.traffic.next(seconds, rate)?;
        let events = Vec::from_iter(plan.iter().map(|(_, event)| event.id()));
        let token = self.token()?;
        *self.scene.witnesses_fate.lock() = fate;
        let before = self.usage()?;
        let arrivals = thread::scope(|scope| {
            let deadline = before.at + Duration::from_secs(seconds.into()) + PATIENCE;
            let (bench, events) = (&*self, &events);
            let watching = scope.spawn(move || bench.watch(token, events, deadline));
            for (due, event) in &plan {
                thread::sleep(due.saturating_sub(before.at.elapsed()));
                self.scene.submit(event)?;
            }
            *self.scene.witnesses_fate.lock() = Fate::Pass;
            watching.join().expect("no panic")
        })?;
        let after = self.usage()?;
        let (count, took) = (plan.len() as f64, after.at - before.at);
        let delay =
            |(due, event): &(_, roomstate_event::Pdu)| arrivals[&event.id()] - (before.at + *due);
        self.sent.extend(&events);
        Ok(Costs {
            events,
            delays: plan.iter().map(delay).collect(),
            feeder_load: (after.feeder_busy - before.feeder_busy).div_duration_f64(took),
            // Each round asks both witnesses, and one may have begun just before the first moment.
            questions_a_second: ((after.questions - before.questions) / 2.0 - 1.0)
                / took.as_secs_f64(),
            bytes_each: (after.member_bytes - before.member_bytes) as f64 / count,
            milliseconds_each: (after.member_busy - before.member_busy).as_secs_f64() * 1e3 / count,
        })
    }

    /// When each of these events came out of the watched member's timeline.
    fn watch(
        &self,
        mut token: Value,
        events: &[EventId],
        deadline: Instant,
    ) -> Result<HashMap<EventId, Instant>> {
        let mut arrivals = HashMap::new();
        while !events.iter().all(|id| arrivals.contains_key(id)) {
            ensure!(Instant::now() < deadline, "the member has not got every event");
            for event in self.read_on(&self.watched, &mut token, 1000)? {
                arrivals.insert(id_of(&event)?, Instant::now());
            }
        }
        Ok(arrivals)
    }

    fn read_on(&self, member: &Member, token: &mut Value, wait_ms: u32) -> Result<Vec<Value>> {
        let from = token.as_str().context("the timeline has no token")?;
        let rest = format!("timeline?all=true&limit=500&timeout={wait_ms}&from={from}");
        let mut answer = self.scene.get(&member.server, &rest)?;
        *token = answer["next"].take();
        Ok(serde_json::from_value(answer["events"].take())?)
    }

    /// The residents get all that the other side has made, and the members follow. Nobody makes an
    /// event that merges the sides, so the feed's heads stay far apart.
    fn heal(&mut self, harbor: &Harbor) -> Result<()> {
        let partition = harbor.manifest.partition.as_ref().context("the room has no partition")?;
        let backlog = Vec::from_iter(lines(harbor, partition.sides[1].lines.clone())?);
        let events = Vec::from_iter(harbor.parse_all(&backlog)?.iter().map(|event| event.id()));
        let (backlog, token, before) = (&backlog.join("\n"), self.token()?, self.usage()?);
        thread::scope(|scope| {
            let imports = self.scene.residents.iter().map(|resident| {
                scope.spawn(move || resident.post("/_roomstate/v1/import", backlog))
            });
            let imports = Vec::from_iter(imports);
            imports.into_iter().try_for_each(|import| import.join().expect("no panic"))
        })?;
        let imported_at = Instant::now();
        let arrivals = self.watch(token, &events, imported_at + 5 * PATIENCE)?;
        self.sent.extend(&events);
        self.until_settled()?;
        let after = self.usage()?;
        self.report.figure("heal: the other side's events", events.len() as f64, "");
        let megabytes = (after.member_bytes - before.member_bytes) as f64 / 1e6;
        self.report.aim("heal: bytes", megabytes, "MB", Target::AtMost(10.0));
        let busy = (after.member_busy - before.member_busy).as_secs_f64();
        self.report.aim("heal: a member's processor time", busy, "s", Target::AtMost(0.5));
        let times = || events.iter().map(|id| arrivals[id] - imported_at);
        self.report.time(
            "heal: from the residents' intake to the first event",
            times().min().unwrap_or_default(),
        );
        self.report.time(
            "heal: from the residents' intake to the last event",
            times().max().unwrap_or_default(),
        );
        Ok(())
    }

    /// The end of the watched member's timeline.
    fn token(&self) -> Result<Value> {
        Ok(self.scene.get(&self.watched.server, "timeline?limit=1")?["next"].take())
    }

    fn status(&self, member: &Member) -> Result<Value> {
        Ok(self.scene.get(&member.server, "timeline?limit=1")?["member"].take())
    }

    /// Waits until both members are up to date, and fed by the feeder or else by a witness.
    fn until_settled(&self) -> Result<()> {
        [&self.watched, &self.measured].into_iter().try_for_each(|member| {
            eventually("a member is up to date", || {
                let status = self.status(member)?;
                ensure!(status["stale"] == false && status["has_gap"] == false, "{status}");
                Ok(())
            })
        })
    }

    fn footprint(&mut self, when: &str) -> Result<()> {
        let (server, events) = (&self.measured.server, self.sent.len() as f64);
        let (memory, disk) = (server.peak_memory().unwrap_or(0) as f64, server.disk()? as f64);
        let whole = server.peak_memory_with_program().unwrap_or(0) as f64;
        let name = format!("{when}: a member's whole process, at its peak");
        self.report.figure(&name, whole / MIB, "MiB");
        let name = format!("{when}: ... without the program's pages");
        self.report.aim(&name, memory / MIB, "MiB", Target::AtMost(32.0));
        let name = format!("{when}: ... beyond what it had before its join");
        let growth = whole - self.measured.empty_memory as f64;
        self.report.aim(&name, growth / MIB, "MiB", Target::AtMost(32.0));
        // The settings say that an event of the timeline takes about 1 KB.
        let name = format!("{when}: a member's disk, with {events} events");
        self.report.aim(&name, disk / 1e6, "MB", Target::AtMost((10.0 + events / 1e3).floor()));
        Ok(())
    }

    fn usage(&self) -> Result<Usage> {
        Ok(Usage {
            questions: self.scene.feeder().metric("feed_questions_total")?,
            member_bytes: self.scene.received_bytes(&self.measured),
            member_busy: self.measured.server.busy().unwrap_or_default(),
            feeder_busy: self.scene.feeder().busy().unwrap_or_default(),
            at: Instant::now(),
        })
    }

    /// Holds both members' whole timelines and their states against the room.
    fn check(&mut self, oracle: &mut Room<FileLog>) -> Result<()> {
        let (mut is_true, mut is_whole) = (true, true);
        for member in [&self.measured, &self.watched] {
            let newest = self.scene.get(&member.server, "timeline?limit=1")?["next"].take();
            let (epoch, _) =
                newest.as_str().and_then(|it| it.rsplit_once('.')).context("no token")?;
            let (mut token, mut seen) = (Value::from(format!("{epoch}.0")), HashSet::new());
            while let events @ [_, ..] = &self.read_on(member, &mut token, 0)?[..] {
                for event in events {
                    let truth = resolved(oracle, &id_of(event)?)?;
                    is_true &= event["state_hash"] == *truth.state_hash.to_string()
                        && (event["status"] == "accepted") == truth.verdict.is_ok();
                    is_whole &= seen.insert(id_of(event)?);
                }
            }
            is_whole &= self.sent.iter().all(|id| seen.contains(id));
            let mut state = self.scene.get(&member.server, "state?inline=false")?;
            let heads: Vec<EventId> = serde_json::from_value(state["heads"].take())?;
            is_true &=
                state["state_hash"] == *oracle.finding(&At::heads(heads))?.state_hash.to_string();
        }
        self.report.check("the members' verdicts and states are true", is_true);
        self.report.check("their timelines have every event, once", is_whole);
        Ok(())
    }
}

fn id_of(event: &Value) -> Result<EventId> {
    Ok(serde_json::from_value(event["event_id"].clone())?)
}
