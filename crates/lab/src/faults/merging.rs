//! The merging scenario: a hostile server sends merges of the whole room, while residents restart.
//!
//! Users keep joining on every resident, and members follow. A server that delays costly merges, or
//! what descends from them, hides those joins from the members. So besides the promises that hold
//! under any fault, each acknowledged join must be below every member's forward extremities in time.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::join_all;
use parking_lot::Mutex;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng as Random;
use roomstate_event::{EventId, SigningKey};
use roomstate_federation::Client;
use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::json;
use serde_json::value::RawValue;
use tokio::time::{Instant, sleep};

use super::cast::{Cast, Servers, THRESHOLD, others};
use super::check::{self, Findings, Oracle, seconds};
use super::clients::{Clients, Wanted};
use super::ending::Ending;
use super::fault::Fault;
use super::promise::Promise;
use super::record::{Call, Got, Injected, Micros, Place, Record};
use super::rooms::{MAIN, Rooms};
use super::scenario::oracles;
use super::supervisor::Supervisor;
use super::waiting::{rest, think, within};
use crate::api::room_path;
use crate::testbed::{Setup, Testbed};

/// The residents are the witnesses of the newcomers, which stay members.
const CAST: Cast = Cast { residents: 5, newcomers: 2, liars: 0 };
/// These are each other's replicas. The other residents have none.
const GROUP: Range<usize> = 0..3;
/// How many server names a run takes. The last is the attacker's way into the network.
pub const NAMES: usize = CAST.residents + CAST.newcomers + 1;
/// The room has about 600 entries, and stands for one that is a thousand times as large.
const ROOM_SCALE: f64 = 0.001;
const ANCIENT_ENTRIES: usize = 100;
/// With this, merging the whole room takes a few hundred milliseconds, as it does in that large one.
pub const COST_OF_A_CONFLICT: Duration = Duration::from_micros(300);
/// How long the attack and the restarts last.
const LENGTH: Duration = Duration::from_secs(90);
/// How long an acknowledged join may take to reach a member, while its own server runs.
const REACHES_MEMBERS: Micros = 30_000_000;
/// How long servers may take to join, and to agree once the faults are over.
const PATIENCE: Duration = Duration::from_secs(120);

struct Story {
    clients: Arc<Clients>,
    testbed: Arc<dyn Testbed>,
    supervisor: Arc<Supervisor>,
    sights: Mutex<Vec<Sight>>,
}

/// What a member gave as its current state. It is kept out of the record, whose checks are for residents.
struct Sight {
    member: usize,
    asked: Micros,
    present: Option<Present>,
}

#[derive(Deserialize)]
struct Present {
    heads: Vec<EventId>,
    state_hash: String,
    /// A newcomer that has become a resident instead would show nothing of members.
    #[serde(rename = "member")]
    _member: IgnoredAny,
}

/// Plays the story, and judges it.
pub async fn run(
    testbed: Arc<dyn Testbed>,
    mut random: Random,
) -> Result<(Arc<Clients>, Findings)> {
    let Rooms { mut rooms, keys, founder } = Rooms::new(random.random(), ROOM_SCALE, None)?;
    rooms.truncate(MAIN + 1);
    let setups = (0..CAST.all()).map(|server| setup(server, testbed.names()));
    let Servers { machines, apis } = Servers::start(&*testbed, setups.collect(), Some(&keys))?;
    let clients = Arc::new(Clients::new(CAST, apis, rooms, keys).await?);
    clients.record().replicas = GROUP.end;
    let supervisor = Supervisor::new(&clients, &testbed, machines);
    let story = Story { clients: clients.clone(), testbed, supervisor, sights: Mutex::default() };
    story.supervisor.during(story.play(&founder, &mut random)).await?;

    let findings = {
        let (record, made) = (clients.record(), clients.made());
        let mut oracles = oracles(&record, &clients.rooms, &made)?;
        let mut findings = check::check_answers(&record, &mut oracles);
        for sight in story.sights.lock().iter() {
            sight.check(&record, &mut oracles[MAIN], &mut findings);
        }
        findings
    };
    Ok((clients, findings))
}

fn setup(server: usize, names: &[String]) -> Setup {
    let mut settings = vec![format!("limits.ancient_entries={ANCIENT_ENTRIES}")];
    if GROUP.contains(&server) {
        settings.push(format!("replicas={}", others(names, server, GROUP)));
    } else if CAST.newcomer_numbers().contains(&server) {
        settings.push(format!("witnesses.servers={}", others(names, server, 0..CAST.residents)));
        settings.push(format!("witnesses.threshold={THRESHOLD}"));
    }
    Setup { settings, conduct: None }
}

impl Story {
    async fn play(&self, attacker: &SigningKey, random: &mut Random) -> Result<()> {
        self.gather().await?;
        let (end, mut fork) = (Instant::now() + LENGTH, || Random::from_rng(random));
        let (attacking, restarting) =
            (self.attack(attacker, end, fork()), self.restart(end, fork()));
        let users = (0..CAST.residents).map(|server| self.add_users(server, end, fork()));
        let users = Vec::from_iter(users);
        let faults = async {
            let (attacked, restarted, _) = tokio::join!(attacking, restarting, join_all(users));
            attacked.and(restarted)?;
            self.end().await;
            anyhow::Ok(())
        };
        let watching = async {
            loop {
                join_all(CAST.newcomer_numbers().map(|member| self.look_at(member))).await;
                sleep(Duration::from_secs(1)).await;
            }
        };
        tokio::select! {
            outcome = faults => outcome,
            () = watching => Ok(()),
        }
    }

    /// The replicas get the room from their operator, and all others join through the first.
    async fn gather(&self) -> Result<()> {
        let (clients, room) = (&self.clients, &self.clients.rooms[MAIN]);
        let events = Vec::from_iter(&room.events);
        ensure!(within(PATIENCE, || clients.save(0, MAIN, &events)).await, "the room is not taken");
        for server in GROUP {
            let has_joined = || async { !self.add_user(server, "new").await.saved().is_empty() };
            ensure!(within(PATIENCE, has_joined).await, "server {server} cannot join");
        }
        for server in GROUP.end..CAST.all() {
            let until = if server < CAST.residents { "resident" } else { "verified" };
            let (user, via) = (clients.user("new", server), &clients.servers[0].name);
            let request = json!({"user": user, "via": [via], "until": until}).to_string();
            let joins = || async {
                let reply = clients.fetch(server, &self.path("join"), Some(request.clone())).await;
                let wanted = format!(r#""stage":"{until}""#);
                reply.is_ok_and(|statuses| String::from_utf8_lossy(&statuses).contains(&wanted))
            };
            ensure!(within(PATIENCE, joins).await, "server {server} does not join");
        }
        Ok(())
    }

    async fn add_user(&self, server: usize, localpart: &str) -> Got {
        let user = self.clients.user(localpart, server);
        let join = json!({"user_id": user, "membership": "join"});
        self.clients.change_membership(server, MAIN, &join).await
    }

    async fn add_users(&self, server: usize, end: Instant, mut random: Random) {
        while Instant::now() < end {
            self.add_user(server, &format!("u{}", random.random::<u32>())).await;
            think(2000.0, &mut random).await;
        }
    }

    /// Gives one resident after another a message on its newest event and the room's oldest.
    async fn attack(&self, key: &SigningKey, end: Instant, mut random: Random) -> Result<()> {
        let client = Client::new(key.clone(), &self.testbed.way_out(NAMES - 1)?)?;
        let room = &self.clients.rooms[MAIN];
        while Instant::now() < end {
            rest(1000..8000, &mut random).await;
            let (victim, began) = (random.random_range(0..CAST.residents), self.clients.now());
            let Got::State(present) = self.clients.ask(victim, MAIN, None, Wanted::None).await
            else {
                continue;
            };
            let newest = present.at.events().choose(&mut random).copied();
            let merge =
                room.message([room.events[1].id()].into_iter().chain(newest).collect(), key);
            self.testbed.note(&format!("{} merges the whole room at s{victim}", merge.id()));
            let pdus = [RawValue::from_string(merge.to_json())?];
            let body = json!({"origin": key.server(), "origin_server_ts": 0, "pdus": pdus});
            let path = format!("/_matrix/federation/v1/send/{}", random.random::<u64>());
            let request = client.put(&self.clients.servers[victim].name, path).json(&body);
            if request.timeout(Duration::from_secs(5)).send().await.is_ok() {
                self.note_fault(Fault::AncientMerge, victim, began);
            }
        }
        Ok(())
    }

    async fn restart(&self, end: Instant, mut random: Random) -> Result<()> {
        while Instant::now() < end {
            rest(5000..15_000, &mut random).await;
            let server = random.random_range(0..CAST.residents);
            let (_turn, began) = (self.supervisor.take_turn(server).await?, self.clients.now());
            self.supervisor.machines[server].kill()?;
            rest(2000..20_000, &mut random).await;
            self.supervisor.machines[server].start()?;
            self.note_fault(Fault::Kill, server, began);
        }
        Ok(())
    }

    fn note_fault(&self, fault: Fault, server: usize, began: Micros) {
        let (servers, time) = (vec![server], began..self.clients.now());
        self.clients.record().faults.push(Injected { fault, servers, time });
    }

    /// The residents must agree. The members are watched until the last join is due at them.
    async fn end(&self) {
        self.testbed.note("the faults are over");
        self.clients.record().healed = self.clients.now();
        let ending = Ending { clients: &self.clients, export_patience: PATIENCE };
        let deadline = Instant::now() + PATIENCE;
        sleep(Duration::from_micros(REACHES_MEMBERS) + Duration::from_secs(2)).await;
        let converged = ending.converge(deadline).await;
        self.clients.record().converged = Some(converged);
    }

    async fn look_at(&self, member: usize) {
        let asked = self.clients.now();
        let body = self.clients.fetch(member, &self.path("state?inline=false"), None).await;
        let present = body.ok().and_then(|body| serde_json::from_slice(&body).ok());
        self.sights.lock().push(Sight { member, asked, present });
    }

    fn path(&self, rest: &str) -> String {
        room_path(&self.clients.rooms[MAIN].id, rest)
    }
}

impl Sight {
    fn check(&self, record: &Record, oracle: &mut Oracle, findings: &mut Findings) {
        let (member, asked) = (self.member, seconds(self.asked));
        let heads = self.present.as_ref().map_or(&[][..], |present| &present.heads);
        if let Some(Present { state_hash, .. }) = &self.present
            && oracle.right(&Place::After(heads.to_vec())).is_none_or(|it| it.1 != *state_hash)
        {
            findings.add(Promise::RightState, format!("server {member} is wrong at {asked:.3} s"));
        }
        findings.answers_checked += 1;
        let past = oracle.past(heads);
        let is_lacking = |join: &&EventId| oracle.position(join).is_none_or(|it| !past[it]);
        let due = record.calls.iter().filter(|call| is_due(record, call, self.asked));
        let lacking = due.flat_map(Call::saved).filter(is_lacking).count();
        if lacking > 0 {
            let what =
                format!("server {member} lacks {lacking} acknowledged joins at {asked:.3} s");
            findings.add(Promise::Converges, what);
        }
    }
}

/// Whether a call's server has run for long enough since, in one stretch, to have passed its events on.
fn is_due(record: &Record, call: &Call, now: Micros) -> bool {
    let is_outage = |it: &&Injected| it.fault == Fault::Kill && it.servers == [call.server];
    let outages = record.faults.iter().filter(is_outage).map(|it| it.time.clone());
    let passed_on =
        |from: Micros, outage: Range<Micros>| match outage.start < from + REACHES_MEMBERS {
            true => from.max(outage.end),
            false => from,
        };
    outages.fold(call.time.end, passed_on) + REACHES_MEMBERS <= now
}
