//! Newcomers without witnesses of their own join a room whose notaries die or lie.
//!
//! A join must be right unless its link names a liar, and two notaries or the only one lie. A false one must be withdrawn in time if its link
//! also names an honest server. Users of a true one must be able to talk, also once the notaries are dead.

mod partitions;

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use futures::future::{join_all, try_join_all};
use parking_lot::Mutex;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng as Random;
use roomstate_event::{Keys, RoomVersion};
use serde_json::{Value, json};
use tokio::time::{Instant, sleep, sleep_until};

use super::cast::{Cast, Servers};
use super::check::Findings;
use super::clients::{Clients, in_time};
use super::promise::Promise;
use super::record::Got;
use super::reply::parse;
use super::rooms::TestRoom;
use super::supervisor::Supervisor;
use super::waiting::{rest, within};
use crate::api::room_path;
use crate::misbehave::Conduct;
use crate::testbed::{Setup, Testbed};

const CAST: Cast = Cast { residents: 3, newcomers: 4, liars: 2 };
/// How many server names the scenario takes.
pub const NAMES: usize = CAST.residents + CAST.newcomers + CAST.liars;
const ROOM: usize = 0;
/// The resident that is never a notary, and never fails. Its answers are the truth.
const HONEST: usize = 2;
/// The two liars tell the same story.
const LYING_NOTARY: usize = NAMES - 2;
const LYING_CONTACT: usize = NAMES - 1;
/// The seeds take turns at these notaries.
const NOTARIES: [&[usize]; 4] = [&[0], &[0, 1], &[LYING_NOTARY], &[LYING_NOTARY, 0]];
/// With these, the liars can have a join verified that an honest notary would not sign.
const TWO_LIARS: &[usize] = &[LYING_NOTARY, LYING_CONTACT, 0];
const LINKS: [&[usize]; 4] = [&[HONEST], &[0], &[HONEST, 1], &[LYING_CONTACT, HONEST]];

/// How long a false join may last. The recomputation of this room takes no time to speak of.
const REFUTATION: Duration = Duration::from_secs(300);
/// How long a join and its first message may take among honest servers.
const FIRST_MESSAGE: Duration = Duration::from_secs(2);
/// How long anything else may take, such as a message after the notaries' death.
const PATIENCE: Duration = Duration::from_secs(60);

struct Story {
    clients: Arc<Clients>,
    testbed: Arc<dyn Testbed>,
    supervisor: Arc<Supervisor>,
    notaries: &'static [usize],
    /// Whether the liars put the first join on an event that only they have, and then vanish.
    liars_vanish: bool,
    findings: Mutex<Findings>,
}

/// What befalls the notaries.
#[derive(Clone, Copy)]
pub enum Plot {
    /// They lie, or die.
    LiesAndDeaths,
    /// They are cut off, or banned.
    Partitions,
}

/// Plays the story, and judges it.
pub async fn run(
    testbed: Arc<dyn Testbed>,
    plot: Plot,
    seed: u64,
    random: Random,
) -> Result<(Arc<Clients>, Findings)> {
    let liars_vanish = seed % 8 == 7;
    let notaries = match plot {
        Plot::LiesAndDeaths if liars_vanish => TWO_LIARS,
        Plot::LiesAndDeaths => NOTARIES[seed as usize % NOTARIES.len()],
        Plot::Partitions => partitions::NOTARIES,
    };
    testbed.note(&format!("the notaries are {notaries:?}"));
    let setup = |server| {
        let is_newcomer = CAST.newcomer_numbers().contains(&server);
        Setup {
            settings: Vec::from_iter(
                is_newcomer.then(|| "witnesses.notaries_from_entries=1".into()),
            ),
            conduct: CAST.liar_numbers().contains(&server).then_some(Conduct::Forge),
        }
    };
    let Servers { machines, apis } =
        Servers::start(&*testbed, (0..NAMES).map(setup).collect(), None)?;
    let mut clients = Clients::new(CAST, apis, Vec::new(), Keys::default()).await?;
    let names = Vec::from_iter(notaries.iter().map(|it| &testbed.names()[*it]));
    let request =
        json!({"creator": clients.user("admin", 0), "join_rule": "public", "notaries": names});
    let created = clients.post(0, "/_roomstate/v1/rooms", &request).await;
    let created = created.map_err(|got| anyhow!("no room: {got:?}"))?;
    let id = created["room_id"].as_str().context("the new room has no ID")?.into();
    clients.rooms.push(TestRoom {
        id,
        version: RoomVersion::V12,
        events: Vec::new(),
        home: Some(0),
    });

    let clients = Arc::new(clients);
    let supervisor = Supervisor::new(&clients, &testbed, machines);
    let story =
        Story { clients, testbed, supervisor, notaries, liars_vanish, findings: Mutex::default() };
    match plot {
        Plot::LiesAndDeaths => story.supervisor.during(story.play(random)).await?,
        Plot::Partitions => story.supervisor.during(story.play_partition(seed)).await?,
    }
    for crash in story.clients.record().crashes.clone() {
        story.findings.lock().add(Promise::StaysUp, crash);
    }
    Ok((story.clients, story.findings.into_inner()))
}

impl Story {
    async fn play(&self, mut random: Random) -> Result<()> {
        self.settle(&[1, HONEST, LYING_NOTARY, LYING_CONTACT]).await?;
        // The lie begins in the middle of the room, which one more event does not move.
        for number in 0..21 {
            let sender = self.clients.user("admin", 0);
            let entry = json!({"sender": sender, "type": "filler", "state_key": number.to_string(), "content": {}});
            self.clients.send(0, ROOM, &entry).await;
        }
        sleep(Duration::from_secs(10)).await;
        // A liar that has been asked already would keep to an earlier story.
        for liar in CAST.liar_numbers() {
            self.restart(liar).await?;
        }
        sleep(Duration::from_secs(20)).await;
        let mut newcomers = Vec::new();
        for server in CAST.newcomer_numbers() {
            newcomers.push(self.be_a_newcomer(server, Random::from_rng(&mut random)));
        }
        try_join_all(newcomers).await?;

        self.kill(self.notaries)?;
        self.clients.record().healed = self.clients.now();
        join_all(CAST.newcomer_numbers().map(|server| self.talk(server, PATIENCE))).await;
        self.clients.record().converged = Some(Ok(self.clients.now()));
        Ok(())
    }

    async fn be_a_newcomer(&self, server: usize, mut random: Random) -> Result<()> {
        let (link, is_first) = (LINKS.choose(&mut random), server == CAST.residents);
        let link = link.filter(|_| !is_first).unwrap_or(&LINKS[3]);
        // The first is cut off from the honest residents, so that the liars get their chance.
        let is_trapped = is_first && self.has_liar();
        if is_trapped {
            self.testbed.conditions().isolated.extend(0..CAST.residents);
        } else {
            rest(10_000..30_000, &mut random).await;
        }
        if is_trapped && self.liars_vanish {
            self.make_new_parents(LYING_CONTACT, "new").await;
        }
        if is_trapped && !self.liars_suffice() {
            let status = self.try_join(server, link, "verified").await;
            self.require(status["status"] != "accepted", Promise::RightState, server, &status);
            self.count("refused join");
            self.testbed.conditions().isolated.clear();
        }
        let began = Instant::now();
        let status = self.join(server, link, "verified").await;
        self.testbed.conditions().isolated.clear();
        if is_trapped && self.liars_vanish {
            self.kill(&[LYING_NOTARY, LYING_CONTACT])?;
            self.count("lost join");
            self.check_false_join(server, link, began, "lost").await;
            return Ok(());
        }
        if !self.has_liar() {
            let is_fast = status["basis"] == "witnesses" && status["chosen_by"] == "room";
            self.require(is_fast, Promise::JoinsInTime, server, &status);
            self.talk(server, FIRST_MESSAGE.saturating_sub(began.elapsed())).await;
        }
        let is_true = self.is_true(server, &status).await;
        if random.random() {
            rest(0..[50, 100_000][random.random_range(0..2)], &mut random).await;
            self.restart(server).await?;
            self.count("restart");
        }
        if is_true {
            let is_fast = status["basis"] == "witnesses";
            self.count(if is_fast { "true join on a notary" } else { "true join on history" });
            self.talk(server, PATIENCE).await;
            sleep_until(began + REFUTATION).await;
            self.check_true_join(server, link).await;
        } else {
            self.count("false join");
            let is_excused = self.liars_suffice() && link.contains(&LYING_CONTACT);
            self.require(is_excused, Promise::RightState, server, &status);
            self.check_false_join(server, link, began, "refuted").await;
        }
        Ok(())
    }

    /// It is never withdrawn, and is recomputed exactly if there is a reason.
    async fn check_true_join(&self, server: usize, link: &[usize]) {
        let status = self.get(server, "join").await;
        self.require(status["withdrawn"].is_null(), Promise::Converges, server, &status);
        let names = |field, server| self.lists(&status, field, server);
        // A liar may also have taken the join in a contact's place.
        let has_met = |liar| {
            link.contains(&liar) || self.notaries.contains(&liar) || names("contested_by", liar)
        };
        let has_reason = self.notaries.len() == 1 || CAST.liar_numbers().any(has_met);
        let is_as_expected = if has_reason || status["basis"] == "history" {
            status["stage"] == "resident"
        } else {
            self.count("stayed a member");
            status["stage"] == "verified" && link.iter().all(|it| names("checked_by", *it))
        };
        self.require(is_as_expected, Promise::CostsAreLimited, server, &status);
    }

    /// It is withdrawn in time, and the next join through the same link checks the history.
    async fn check_false_join(&self, server: usize, link: &[usize], began: Instant, fate: &str) {
        let is_withdrawn = async || self.get(server, "join").await["withdrawn"] == fate;
        let is_withdrawn = within(REFUTATION.saturating_sub(began.elapsed()), is_withdrawn).await;
        self.testbed.note(&format!("the join of s{server} is {fate} after {:?}", began.elapsed()));
        self.require(is_withdrawn, Promise::RightState, server, &self.get(server, "join").await);
        let again = self.join(server, link, "resident").await;
        let is_mended = again["basis"] == "history" && self.is_true(server, &again).await;
        self.require(is_mended, Promise::RightState, server, &again);
        self.talk(server, PATIENCE).await;
    }

    /// Makes these servers residents.
    async fn settle(&self, servers: &[usize]) -> Result<()> {
        for &server in servers {
            let status = self.join(server, &[0], "resident").await;
            ensure!(status["stage"] == "resident", "server {server} is no resident: {status}");
        }
        Ok(())
    }

    /// Has one of a server's users talk until its templates cite that.
    async fn make_new_parents(&self, server: usize, user: &str) {
        for _ in 0..2 {
            let mut message = self.message_on(server);
            message["sender"] = self.clients.user(user, server).into();
            self.clients.send(server, ROOM, &message).await;
            sleep(Duration::from_secs(2)).await;
        }
    }

    fn lists(&self, status: &Value, field: &str, server: usize) -> bool {
        status[field].as_array().is_some_and(|it| it.contains(&json!(self.testbed.names()[server])))
    }

    async fn restart(&self, server: usize) -> Result<()> {
        let _turn = self.supervisor.take_turn(server).await?;
        self.supervisor.machines[server].kill()?;
        self.supervisor.machines[server].start()
    }

    fn kill(&self, servers: &[usize]) -> Result<()> {
        servers.iter().try_for_each(|it| self.supervisor.machines[*it].kill())
    }

    /// The last status of a join that must succeed.
    async fn join(&self, server: usize, link: &[usize], until: &str) -> Value {
        let status = self.try_join(server, link, until).await;
        self.require(status["status"] == "accepted", Promise::JoinsInTime, server, &status);
        status
    }

    async fn try_join(&self, server: usize, link: &[usize], until: &str) -> Value {
        let via = Vec::from_iter(link.iter().map(|it| &self.testbed.names()[*it]));
        let request = json!({"user": self.clients.user("new", server), "via": via, "until": until});
        let path = room_path(&self.clients.rooms[ROOM].id, "join?stream=false");
        let joining = async {
            parse(
                &self.clients.open(server, &path, Some(request.to_string())).await?.bytes().await?,
            )
        };
        in_time(PATIENCE, joining).await.unwrap_or_else(|got| json!(format!("{got:?}")))
    }

    async fn is_true(&self, server: usize, status: &Value) -> bool {
        let truth = self.once_resolved(status["event_id"].as_str().unwrap_or_default()).await;
        self.require(truth.is_object(), Promise::NothingLost, server, status);
        self.findings.lock().answers_checked += 1;
        truth["state_hash"] == status["state_hash"]
    }

    /// A message must be acknowledged in time, and then reach the honest resident.
    async fn talk(&self, server: usize, patience: Duration) {
        let (began, message) = (Instant::now(), self.message_on(server));
        let got = loop {
            let got = self.clients.send(server, ROOM, &message).await;
            if matches!(got, Got::Saved { .. }) || began.elapsed() > patience {
                break got;
            }
            sleep(Duration::from_millis(250)).await;
        };
        let what = json!(format!("after {:?}, a message has got {got:?}", began.elapsed()));
        self.require(began.elapsed() <= patience, Promise::TakesEvents, server, &what);
        if let Got::Saved { saved, .. } = got {
            let is_there = self.once_resolved(&saved[0].to_string()).await["status"] == "accepted";
            self.require(is_there, Promise::NothingLost, server, &what);
        }
    }

    fn message_on(&self, server: usize) -> Value {
        let (sender, txn_id) = (self.clients.user("new", server), self.clients.now().to_string());
        json!({"sender": sender, "type": "m.room.message", "content": {}, "txn_id": txn_id})
    }

    /// What the honest resident says about an event, once it has that.
    async fn once_resolved(&self, event: &str) -> Value {
        let path = format!("state/{event}?inline=false");
        within(PATIENCE, async || self.get(HONEST, &path).await.is_object()).await;
        self.get(HONEST, &path).await
    }

    async fn get(&self, server: usize, endpoint: &str) -> Value {
        let path = room_path(&self.clients.rooms[ROOM].id, endpoint);
        let body = self.clients.fetch(server, &path, None).await;
        body.and_then(|body| parse(&body)).unwrap_or_default()
    }

    fn has_liar(&self) -> bool {
        self.notaries.contains(&LYING_NOTARY)
    }

    /// Whether liars are two of the notaries, or the only one.
    fn liars_suffice(&self) -> bool {
        self.notaries == [LYING_NOTARY] || self.notaries == TWO_LIARS
    }

    fn count(&self, outcome: &str) {
        *self.clients.record().moves.entry(outcome.into()).or_default() += 1;
    }

    fn require(&self, holds: bool, promise: Promise, server: usize, evidence: &Value) {
        if !holds {
            let mut evidence = evidence.clone();
            let is_bulky = |name: &str| matches!(name, "certificate" | "events" | "statements");
            evidence
                .as_object_mut()
                .into_iter()
                .for_each(|it| it.retain(|name, _| !is_bulky(name)));
            self.findings.lock().add(promise, format!("server {server}: {evidence}"));
        }
    }
}
