//! The feeding scenario: members follow a room and talk in it, and their first feeder is hostile.
//!
//! Meanwhile servers are killed, paused, slowed down and cut off, users are banned and messages are
//! redacted. `mishaps` has the rarer things that befall a member. Then
//! `check` holds what the members have said against the promises about members in
//! `docs/promises.md`.

mod check;
mod mishaps;

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use futures::future::join_all;
use parking_lot::Mutex;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng as Random;
use roomstate_event::{EventId, Keys, RoomVersion};
use serde::de::DeserializeOwned;
use serde_json::json;
use tokio::sync::RwLock;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use self::check::{Life, Minutes, Present, TimelinePage};
use super::cast::{Cast, Servers, THRESHOLD, others};
use super::check::Findings;
use super::clients::{Clients, Wanted};
use super::ending::Ending;
use super::promise::Promise;
use super::record::{Got, Micros};
use super::supervisor::Supervisor;
use super::waiting::{rest, think, within};
use crate::api::room_path;
use crate::misbehave::Conduct;
use crate::testbed::weather::Trouble;
use crate::testbed::{Setup, Testbed, blocking};

/// The residents are the members' witnesses. Members prefer a feeder that is none: the liar.
const CAST: Cast = Cast { residents: 3, newcomers: 2, liars: 1 };
/// How many server names a run takes.
pub const NAMES: usize = CAST.residents + CAST.newcomers + CAST.liars;
const FEEDER: usize = NAMES - 1;
const ROOM: usize = 0;
/// The server that creates the room, and whose user is its administrator.
const HOME: usize = 0;
const FAULTS: usize = 8;
/// How long servers may take to join, and to agree once the faults are over.
const PATIENCE: Duration = Duration::from_secs(120);

struct Story {
    clients: Arc<Clients>,
    testbed: Arc<dyn Testbed>,
    supervisor: Arc<Supervisor>,
    minutes: Mutex<Minutes>,
    /// A server's clients hold this for each turn, and stand back while it has no membership.
    turns: Vec<RwLock<()>>,
    is_over: AtomicBool,
}

/// What the hostile server does.
#[derive(Clone, Copy, PartialEq)]
pub enum Plot {
    /// It feeds members falsely.
    Feeder,
    /// The feeders share rounds, and it is a witness that lures them to its own, or a relay.
    Lead,
}

/// Plays the story, and judges it.
pub async fn run(
    testbed: Arc<dyn Testbed>,
    plot: Plot,
    mut random: Random,
) -> Result<(Arc<Clients>, Findings)> {
    let setups = (0..NAMES).map(|server| setup(server, testbed.names(), plot));
    let Servers { machines, apis } = Servers::start(&*testbed, setups.collect(), None)?;
    let mut clients = Clients::new(CAST, apis, Vec::new(), Keys::default()).await?;
    clients.record().replicas = 0;
    let version = RoomVersion::ALL.choose(&mut random).unwrap_or(&RoomVersion::V12);
    clients.create_room(HOME, *version, "public").await?;
    // Only the residents have an export to compare.
    clients.rooms[ROOM].home = None;
    let clients = Arc::new(clients);
    let story = Arc::new(Story {
        supervisor: Supervisor::new(&clients, &testbed, machines),
        clients: clients.clone(),
        minutes: Mutex::default(),
        turns: (0..NAMES).map(|_| RwLock::default()).collect(),
        is_over: false.into(),
        testbed,
    });
    story.supervisor.during(story.play(&mut random)).await?;
    let findings = blocking(|| check::judge(&clients, &story.minutes.lock()))?;
    Ok((clients, findings))
}

fn setup(server: usize, names: &[String], plot: Plot) -> Setup {
    let mut settings = Vec::new();
    if CAST.newcomer_numbers().contains(&server) {
        let mut witnesses = others(names, server, 0..CAST.residents);
        if plot == Plot::Lead {
            witnesses = format!("{witnesses},{}", names[FEEDER]);
        }
        settings.push(format!("witnesses.servers={witnesses}"));
        settings.push(format!("witnesses.threshold={THRESHOLD}"));
    }
    if plot == Plot::Lead {
        let shared = ["limits.shared_rounds_from=2", "limits.round_streams=1", "limits.members=1"];
        settings.extend(shared.map(String::from));
    }
    let conduct = if plot == Plot::Lead { Conduct::Mislead } else { Conduct::Misfeed };
    Setup { settings, conduct: (server == FEEDER).then_some(conduct) }
}

impl Story {
    async fn play(self: &Arc<Self>, random: &mut Random) -> Result<()> {
        for server in (1..CAST.residents).chain([FEEDER]) {
            self.join(server, HOME, "resident").await?;
        }
        let mut tasks = JoinSet::new();
        for member in CAST.newcomer_numbers() {
            self.join(member, FEEDER, "verified").await?;
            self.minutes.lock().lives.push(Life { member, ..Life::default() });
            tasks.spawn(self.clone().watch(member, Random::from_rng(random)));
        }
        let span = self.clients.now()..Micros::MAX;
        self.minutes.lock().lives.iter_mut().for_each(|life| life.span = span.clone());
        for server in 0..NAMES {
            tasks.spawn(self.clone().talk(server, Random::from_rng(random)));
        }
        for _ in 0..FAULTS {
            rest(1000..6000, random).await;
            tasks.spawn(self.clone().ban_somebody(Random::from_rng(random)));
            tasks.spawn(self.clone().redact_something(Random::from_rng(random)));
            self.strike(random).await?;
            self.perhaps_a_mishap(random).await?;
        }
        self.is_over.store(true, Relaxed);
        while let Some(task) = tasks.join_next().await {
            task?;
        }
        self.end().await;
        self.check_erased().await;
        self.remove(random.random_range(CAST.newcomer_numbers())).await;
        self.converge().await;
        Ok(())
    }

    async fn join(&self, server: usize, via: usize, until: &str) -> Result<()> {
        let (user, via) = (self.clients.user("new", server), &self.clients.servers[via].name);
        let request = json!({"user": user, "via": [via], "until": until}).to_string();
        let reply = self.clients.open(server, &self.path("join"), Some(request)).await;
        let statuses =
            reply.map_err(|got| anyhow!("{server} cannot join: {got:?}"))?.bytes().await?;
        let statuses = String::from_utf8_lossy(&statuses);
        ensure!(statuses.contains(&format!(r#""stage":"{until}""#)), "{server}: {statuses}");
        Ok(())
    }

    /// One fault, from its beginning to its end. A member that restarts tries the liar again.
    async fn strike(&self, random: &mut Random) -> Result<()> {
        let server = random.random_range(0..CAST.honest());
        let (kind, machine) = (random.random_range(0..6), &self.supervisor.machines[server]);
        let (side, trouble) = match kind {
            0 | 1 => {
                let server =
                    if kind == 0 { server } else { random.random_range(CAST.newcomer_numbers()) };
                let _turn = self.supervisor.take_turn(server).await?;
                self.supervisor.machines[server].kill()?;
                self.supervisor.machines[server].cut_power(1.0, random)?;
                rest(0..3000, random).await;
                return self.supervisor.machines[server].start();
            }
            2 => {
                let _turn = self.supervisor.take_turn(server).await?;
                self.testbed.note(&format!("s{server} is paused"));
                machine.pause(true)?;
                rest(1000..8000, random).await;
                return machine.pause(false);
            }
            3 => (Vec::from_iter((0..NAMES).filter(|_| random.random())), Trouble::Cut),
            // The feeder still gets the room's events from its home, but only one signature.
            4 => (vec![1, 2], Trouble::Cut),
            _ => (Vec::from_iter(0..CAST.residents), Trouble::Slow(Duration::from_millis(1200))),
        };
        self.testbed.note(&format!("trouble of kind {kind} sets {side:?} against the others"));
        self.testbed.conditions().side = side;
        self.testbed.conditions().trouble = Some(trouble);
        rest(2000..12_000, random).await;
        self.testbed.conditions().trouble = None;
        self.testbed.note("the trouble is over");
        Ok(())
    }

    async fn talk(self: Arc<Self>, server: usize, mut random: Random) {
        let sender = self.clients.user(if server == HOME { "admin" } else { "new" }, server);
        while !self.is_over.load(Relaxed) {
            let content = json!({"body": random.random::<u64>().to_string()});
            let event = json!({"sender": sender, "type": "m.room.message", "content": content});
            let turn = self.turns[server].read().await;
            self.clients.send(server, ROOM, &event).await;
            drop(turn);
            think(2000.0, &mut random).await;
        }
    }

    /// Bans somebody during a fault, and notes from when on all the witnesses hold that ban.
    async fn ban_somebody(self: Arc<Self>, mut random: Random) {
        rest(0..4000, &mut random).await;
        let user = self.clients.user(&format!("spam{}", random.random::<u32>()), HOME);
        let ban = json!({"sender": self.clients.user("admin", HOME), "user_id": user, "membership": "ban"});
        let turn = self.turns[HOME].read().await;
        let banned = self.clients.change_membership(HOME, ROOM, &ban).await;
        drop(turn);
        let Some(&ban) = banned.saved().first() else { return };
        self.testbed.note(&format!("{ban} is a ban"));
        let path = &self.path(&format!("state/{ban}?inline=false"));
        let clients = &self.clients;
        let holds = |server| within(PATIENCE, move || clients.says_yes(server, path));
        if join_all((0..CAST.residents).map(holds)).await.into_iter().all(|holds| holds) {
            self.minutes.lock().bans.push((ban, self.clients.now()));
        }
    }

    /// A member's client asks for its state, follows its timeline, and asks about events in that.
    async fn watch(self: Arc<Self>, member: usize, mut random: Random) {
        while !self.is_over.load(Relaxed) {
            let turn = self.turns[member].read().await;
            self.look_at(member).await;
            let newest = self.read_on(member).await.unwrap_or_default().pop();
            if newest.is_some() && random.random_bool(0.3) {
                self.clients.ask(member, ROOM, newest, Wanted::Inline).await;
            }
            drop(turn);
            think(300.0, &mut random).await;
        }
    }

    async fn look_at(&self, member: usize) -> Option<Present> {
        let asked = self.clients.now();
        let present: Present = self.get(member, "state?inline=false").await?;
        self.minutes.lock().life(member).states.push((asked, present.clone()));
        Some(present)
    }

    async fn read_on(&self, member: usize) -> Option<Vec<EventId>> {
        let from =
            self.minutes.lock().life(member).token.as_ref().map(|token| format!("&from={token}"));
        let rest = format!("timeline?all=true&limit=500{}", from.unwrap_or_default());
        let page: TimelinePage = self.get(member, &rest).await?;
        let ids = page.events.iter().map(|event| event.event_id).collect();
        let mut minutes = self.minutes.lock();
        minutes.life(member).token = Some(page.next.clone());
        minutes.life(member).pages.push(page);
        Some(ids)
    }

    /// Each member must come to the residents' state, with all its own events and no gap.
    async fn end(&self) {
        self.testbed.note("the faults are over");
        let clients = &self.clients;
        clients.record().healed = clients.now();
        let is_settled = async |member| {
            let (ours, theirs) =
                (self.look_at(member).await, clients.ask(HOME, ROOM, None, Wanted::None).await);
            matches!((ours, theirs), (Some(ours), Got::State(theirs)) if ours.is_settled_at(theirs.at.events()))
        };
        let all_settled =
            || async { !join_all(CAST.newcomer_numbers().map(is_settled)).await.contains(&false) };
        within(PATIENCE, all_settled).await;
        self.converge().await;
        sleep(Duration::from_secs(1)).await;
        if !within(PATIENCE, all_settled).await {
            let last_of = |member| self.minutes.lock().life(member).states.last().cloned();
            let last = Vec::from_iter(CAST.newcomer_numbers().map(last_of));
            clients
                .record()
                .breaches
                .push((Promise::Converges, format!("the members say {last:?}")));
        }
        for member in CAST.newcomer_numbers() {
            while self.read_on(member).await.is_some_and(|events| !events.is_empty()) {}
        }
    }

    /// The residents must agree. An earlier failure to do so stands.
    async fn converge(&self) {
        let ending = Ending { clients: &self.clients, export_patience: PATIENCE };
        let converged = ending.converge(Instant::now() + PATIENCE).await;
        let mut record = self.clients.record();
        record.converged = record.converged.take().filter(Result::is_err).or(Some(converged));
    }

    /// A member that is down, or has no feed yet, gives nothing.
    async fn get<T: DeserializeOwned>(&self, member: usize, rest: &str) -> Option<T> {
        let what = match self.clients.fetch(member, &self.path(rest), None).await {
            Ok(body) => match serde_json::from_slice(&body) {
                Ok(answer) => return Some(answer),
                Err(error) => error.to_string(),
            },
            Err(Got::Silence | Got::Busy { retry_hint: true }) => return None,
            Err(got) => format!("{got:?}"),
        };
        let what = format!("server {member} answers {rest} with {what}");
        self.clients.record().breaches.push((Promise::ClearRefusal, what));
        None
    }

    fn path(&self, rest: &str) -> String {
        room_path(&self.clients.rooms[ROOM].id, rest)
    }
}
