//! A server on default settings beside the configured ones, and strangers who come and go.
//!
//! No replica covers for this server, so whatever it loses shows. Its one user does one thing at a
//! time. After each restart, the server must have every event that it has acknowledged, exactly
//! once, or else name a loss. It may name one only after its disk was damaged, and must not deny an
//! event before its operator has accepted that loss.

use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use rand::Rng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng as Random;
use roomstate_event::{EventId, Keys, Pdu, RoomVersion};
use serde_json::{Value, json};
use tokio::time::{Instant, sleep};

use super::cast::Cast;
use super::clients::{Clients, Wanted};
use super::fault::Fault;
use super::promise::Promise;
use super::record::{Got, Injected};
use super::reply::parse;
use super::supervisor::Supervisor;
use super::waiting::{rest, within};
use crate::api::room_path;
use crate::attacker::{Attacker, Target};
use crate::testbed::{Machine, Setup, Testbed, disk};

/// The lone server, its visitor, and the visitor of the configured servers.
pub const NAMES: usize = 3;
/// The number of the lone server among its own clients' servers.
const ONLY: usize = 0;
/// The room that its user talks in. After a known loss, a new one takes this number.
const ROOM: usize = 0;
const ROOMS: &str = "/_roomstate/v1/rooms";
/// How long the lone server may take to be ready, or to name a loss, on a busy machine.
const RECOVERY: Duration = Duration::from_secs(25);
/// How long the operator leaves the first loss alone. A restarted room waits 10 s for other servers.
const HESITATION: Duration = Duration::from_secs(12);
const BETWEEN_QUESTIONS: Duration = Duration::from_millis(500);

pub struct Lone {
    /// Its number on the testbed. The visitors come next.
    number: usize,
    testbed: Arc<dyn Testbed>,
    /// The clients of the configured servers, whose record gets the faults and the findings.
    others: Arc<Clients>,
    clients: Arc<Clients>,
    supervisor: Arc<Supervisor>,
    visitors: Vec<Arc<Attacker>>,
    acknowledged: Vec<EventId>,
    is_damaged: bool,
    /// How long the operator has hesitated so far, which is no part of the time for faults.
    hesitated: Duration,
}

impl Lone {
    /// Starts the server, which creates its room.
    pub async fn start(
        testbed: Arc<dyn Testbed>,
        others: Arc<Clients>,
        random: &mut Random,
    ) -> Result<Self> {
        let number = others.cast.all();
        let (machine, api) = testbed.install(number, &Setup::default())?;
        machine.start()?;
        let cast = Cast { residents: 1, ..Cast::default() };
        let mut clients = Clients::new(cast, vec![api], Vec::new(), Keys::default()).await?;
        clients
            .create_room(
                ONLY,
                *RoomVersion::ALL.choose(random).unwrap_or(&RoomVersion::V12),
                "public",
            )
            .await?;
        let (clients, mut visitors) = (Arc::new(clients), Vec::new());
        for (hosts, number) in [&clients, &others].into_iter().zip(number + 1..) {
            let room = &hosts.rooms[hosts.rooms.len() - 1];
            let victims = hosts.servers[..hosts.cast.residents].iter().map(|it| it.name.clone());
            let target = Target {
                room_id: room.id.clone(),
                version: room.version,
                victims: victims.collect(),
            };
            let name = (testbed.names()[number].clone(), testbed.way_out(number)?);
            let visitor = Attacker::new(random.random(), target, vec![name])?;
            testbed.serve(number, visitor.routes(0))?;
            visitors.push(visitor);
        }
        let supervisor = Supervisor::new(&others, &testbed, vec![machine]);
        let (acknowledged, is_damaged) = (Vec::new(), false);
        Ok(Self {
            number,
            testbed,
            others,
            clients,
            supervisor,
            visitors,
            acknowledged,
            is_damaged,
            hesitated: Duration::ZERO,
        })
    }

    /// Talks and fails for about so long, with each of these faults at least once.
    pub async fn play(
        mut self,
        faults: Vec<Fault>,
        length: Duration,
        mut random: Random,
    ) -> Result<()> {
        let (supervisor, end, random) =
            (self.supervisor.clone(), Instant::now() + length, &mut random);
        let mut untried = faults.clone();
        let story = async {
            while Instant::now() < end + self.hesitated || !untried.is_empty() {
                for _ in 0..random.random_range(1..4) {
                    self.say(&self.message(random)).await;
                }
                let Some(fault) = untried.pop().or(faults.choose(random).copied()) else { break };
                let began = self.others.now();
                self.testbed.note(&format!("{fault:?} of the lone s{}", self.number));
                self.inject(fault, random).await?;
                let (servers, time) = (vec![self.number], began..self.others.now());
                self.others.record().faults.push(Injected { fault, servers, time });
                rest(200..2000, random).await;
            }
            Ok(())
        };
        supervisor.during(story).await
    }

    async fn inject(&mut self, fault: Fault, random: &mut Random) -> Result<()> {
        if fault == Fault::Visit {
            self.visitors[random.random_range(0..self.visitors.len())].visit(random.random()).await;
            return Ok(());
        }
        let (supervisor, message) = (self.supervisor.clone(), self.message(random));
        let rooms = self.rooms().await;
        let mut turn = supervisor.take_turn(ONLY).await?;
        // The server dies at some point of a request, which its user then repeats.
        let kill = async {
            rest(0..1 << random.random_range(0..7), random).await;
            self.machine().kill()
        };
        // It dies while it creates a room too, unless a loss is about to blur which rooms it has.
        let creation = json!({"creator": message["sender"], "txn_id": message["txn_id"]});
        let create = async {
            (fault == Fault::KillMidSend).then_some(())?;
            Some(self.clients.post(ONLY, ROOMS, &creation).await.ok())
        };
        let (first_try, created, killed) =
            tokio::join!(self.clients.send(ONLY, ROOM, &message), create, kill);
        self.acknowledged.extend(first_try.saved());
        killed?;
        self.machine().cut_power(1.0, random)?;
        if fault == Fault::QuietDamage {
            self.machine().with_disk(&mut |data| disk::damage_quietly(data, random))?;
            (self.is_damaged, turn.disk_is_bad) = (true, true);
        }
        self.machine().start()?;
        drop(turn);
        if self.is_whole().await? {
            self.say(&message).await;
            if self.is_whole().await?
                && let Some(first_try) = created
            {
                self.repeat_creation(&creation, first_try, rooms).await;
            }
        }
        Ok(())
    }

    /// Two tries leave one whole room beside the `earlier` ones. The operator then deletes it, so that
    /// it draws no damage away from the room that has the user's events.
    async fn repeat_creation(
        &self,
        request: &Value,
        first_try: Option<Value>,
        earlier: BTreeSet<String>,
    ) {
        let created = match self.clients.post(ONLY, ROOMS, request).await {
            Ok(created) => created,
            Err(_) if self.is_damaged && self.comes_to_name_a_loss().await => return,
            Err(got) => {
                return self.blame(Promise::EnoughAnswered, format!("makes no room: {got:?}"));
            }
        };
        let room_id = created["room_id"].as_str().unwrap_or_default();
        let new = Vec::from_iter(&self.rooms().await - &earlier);
        if new != [room_id] || first_try.is_some_and(|it| it["events"] != created["events"]) {
            self.blame(Promise::SentOnce, format!("has made {new:?} for {created}"));
        }
        let _ = self.clients.servers[ONLY].delete(&format!("{ROOMS}/{room_id}")).await;
        if self.rooms().await != earlier {
            self.blame(Promise::Erased, format!("has not deleted {room_id}, and it alone"));
        }
    }

    async fn rooms(&self) -> BTreeSet<String> {
        let list = || async { parse(&self.clients.fetch(ONLY, ROOMS, None).await?) };
        within(RECOVERY, || async { list().await.is_ok() }).await;
        let list = list().await.unwrap_or_default();
        let rooms = list["rooms"].as_array().into_iter().flatten();
        rooms.filter_map(|room| room["room_id"].as_str().map(Into::into)).collect()
    }

    fn message(&self, random: &mut Random) -> Value {
        let (sender, text) = (self.clients.user("admin", ONLY), random.random::<u64>().to_string());
        json!({"sender": sender, "type": "m.room.message", "content": {"body": text}, "txn_id": text})
    }

    /// Whoever has joined or vanished, the server takes the event, and claims no copy of it.
    async fn say(&mut self, message: &Value) {
        match self.clients.send(ONLY, ROOM, message).await {
            Got::Saved { saved, copies: 0, .. } => self.acknowledged.extend(saved),
            _ if self.is_damaged && self.comes_to_name_a_loss().await => {}
            other => self.blame(Promise::EnoughAnswered, format!("answers its user {other:?}")),
        }
    }

    /// Holds the server to all that it has acknowledged, unless it names a loss. Then its operator
    /// accepts that, and its user starts afresh.
    async fn is_whole(&mut self) -> Result<bool> {
        let has_settled = || async { self.names_a_loss().await || self.export().await.is_some() };
        within(RECOVERY, has_settled).await;
        let export = self.export().await;
        if self.names_a_loss().await
            || export.is_none() && self.is_damaged && self.comes_to_name_a_loss().await
        {
            self.accept_loss().await?;
            return Ok(false);
        }
        let Some(events) = export else {
            self.blame(Promise::Converges, "is not ready, and names no loss".into());
            return Ok(false);
        };
        let held: HashSet<EventId> =
            events.iter().filter(|it| it.is_whole()).map(Pdu::id).collect();
        if let Some(lost) = self.acknowledged.iter().find(|id| !held.contains(id)) {
            self.blame(Promise::NothingLost, format!("has lost {lost}, and does not say so"));
        }
        let (messages, mut seen) =
            (events.iter().filter(|it| it.state_key().is_none()), HashSet::new());
        if let Some(twin) = messages.into_iter().find(|it| !seen.insert(it.content())) {
            self.blame(Promise::SentOnce, format!("has sent {} twice", twin.content()));
        }
        Ok(true)
    }

    async fn accept_loss(&mut self) -> Result<()> {
        if !self.is_damaged {
            self.blame(
                Promise::NothingLost,
                "names a loss, though its disk was not damaged".into(),
            );
        }
        self.hesitate().await;
        let accept = || async {
            let _ =
                self.clients.fetch(ONLY, "/_roomstate/v1/losses/accept", Some("{}".into())).await;
            self.clients.says_yes(ONLY, "/ready").await
        };
        ensure!(
            within(RECOVERY, accept).await,
            "the lone server is not ready after its loss was accepted"
        );
        let (keys, version) = (self.clients.keys.clone(), self.clients.rooms[ROOM].version);
        let mut clients =
            Clients::new(self.clients.cast, self.clients.servers.clone(), Vec::new(), keys).await?;
        clients.create_room(ONLY, version, "public").await?;
        (self.clients, self.acknowledged) = (Arc::new(clients), Vec::new());
        Ok(())
    }

    /// Questions the server while its loss stands: for long at the first loss, and once at the others.
    async fn hesitate(&mut self) {
        let began = Instant::now();
        let mut false_answer = self.false_answer().await;
        while false_answer.is_none() && self.hesitated + began.elapsed() < HESITATION {
            sleep(BETWEEN_QUESTIONS).await;
            false_answer = self.false_answer().await;
        }
        self.hesitated += began.elapsed();
        if let Some(what) = false_answer {
            self.blame(Promise::CatchesUpFirst, format!("{what}, before its loss is accepted"));
        }
    }

    /// The server may refuse, but neither deny its last acknowledged event nor give a present without it.
    async fn false_answer(&self) -> Option<&'static str> {
        let present = self.clients.ask(ONLY, ROOM, None, Wanted::None).await;
        let last = *self.acknowledged.last()?;
        match (present, self.clients.ask(ONLY, ROOM, Some(last), Wanted::None).await) {
            (Got::Unknown, _) => Some("denies its room"),
            (_, Got::Unknown) => Some("denies an event that it has acknowledged"),
            (Got::State(_), Got::NotYetResolvable { .. }) => {
                Some("gives a present without its event")
            }
            _ => None,
        }
    }

    /// The room's events, if the server is ready.
    async fn export(&self) -> Option<Vec<Pdu>> {
        let room = &self.clients.rooms[ROOM];
        self.clients.says_yes(ONLY, "/ready").await.then_some(())?;
        let lines = match self.clients.fetch(ONLY, &room_path(&room.id, "export"), None).await {
            Err(Got::Unknown) => Vec::new(),
            lines => lines.ok()?,
        };
        let lines = lines.split(|byte| *byte == b'\n');
        Some(lines.filter_map(|line| Pdu::parse(line, room.version).ok()).collect())
    }

    async fn names_a_loss(&self) -> bool {
        !self.clients.losses(ONLY).await.is_empty()
    }

    /// Damage may come to light only when the damaged page is read.
    async fn comes_to_name_a_loss(&self) -> bool {
        within(RECOVERY, || self.names_a_loss()).await
    }

    fn machine(&self) -> &dyn Machine {
        &*self.supervisor.machines[ONLY]
    }

    fn blame(&self, promise: Promise, what: String) {
        let what = format!("the lone server {} {what}", self.number);
        self.testbed.note(&format!("BROKEN: {what}"));
        self.others.record().breaches.push((promise, what));
    }
}
