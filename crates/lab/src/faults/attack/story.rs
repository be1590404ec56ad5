//! What the honest servers and their users do while they are under attack.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use futures::future::join_all;
use parking_lot::Mutex;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng as Random;
use roomstate_event::EventId;
use serde_json::{Value, json};
use tokio::sync::RwLock;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

use super::{HOME, MODERATED, Plot, ROOM, Sanction};
use crate::api::room_path;
use crate::attacker::{Attacker, canary};
use crate::faults::check::seconds;
use crate::faults::clients::{Clients, Wanted};
use crate::faults::ending::Ending;
use crate::faults::promise::Promise;
use crate::faults::record::{Got, Micros};
use crate::faults::supervisor::Supervisor;
use crate::faults::waiting::{rest, think, within};
use crate::testbed::Testbed;
use crate::testbed::weather::Trouble;

/// The events and templates of a server that holds a ban descend from it within this time.
pub const BAN_DELAY: Duration = Duration::from_secs(30);
/// A newcomer's join is verified within this time.
const JOIN_DELAY: Duration = Duration::from_secs(3);
/// A user's event is taken within this time, if the user heeds the hints to try again.
const SEND_PATIENCE: Duration = Duration::from_secs(10);
/// How long a server may take to become a resident, to be ready, or to agree with the others.
const PATIENCE: Duration = Duration::from_secs(60);
/// How many moves the attacker has under way at once.
const HANDS: usize = 2;
const THINK_BETWEEN_MOVES_MS: f64 = 400.0;
const THINK_BETWEEN_MESSAGES_MS: f64 = 1500.0;
/// In the long wait after a ban everybody is this much slower, so that a seed stays cheap.
const LULL: usize = 5;

pub struct Story {
    pub plot: Plot,
    pub clients: Arc<Clients>,
    pub attacker: Arc<Attacker>,
    pub minutes: Mutex<Minutes>,
    testbed: Arc<dyn Testbed>,
    supervisor: Arc<Supervisor>,
    /// How many times slower than at first the attacker and the users are.
    slowness: AtomicUsize,
    is_over: AtomicBool,
    /// Users hold this for reading while they send, so that no restart interrupts them.
    is_up: RwLock<()>,
}

/// What the checks need to know beyond the record of calls.
#[derive(Default)]
pub struct Minutes {
    /// Each canary's server, and when that was first asked to send it.
    pub canaries: Vec<(usize, Micros)>,
    pub restrictions: Vec<Restriction>,
}

/// A ban or an ACL.
pub struct Restriction {
    pub event: EventId,
    /// The attacker's names that it throws out.
    pub names: Vec<String>,
    pub is_acl: bool,
    /// For each honest server, a time at which it held the event already.
    pub held_since: Vec<Option<Micros>>,
}

impl Story {
    pub fn new(
        plot: Plot,
        clients: &Arc<Clients>,
        testbed: Arc<dyn Testbed>,
        attacker: Arc<Attacker>,
        supervisor: &Arc<Supervisor>,
    ) -> Arc<Self> {
        Arc::new(Self {
            plot,
            clients: clients.clone(),
            attacker,
            minutes: Mutex::default(),
            testbed,
            supervisor: supervisor.clone(),
            slowness: 1.into(),
            is_over: false.into(),
            is_up: RwLock::default(),
        })
    }

    /// From the first join to the servers' agreement.
    pub async fn play(self: &Arc<Self>, mut random: Random) -> Result<()> {
        let (random, residents) = (&mut random, self.plot.cast.residents);
        self.settle_in().await?;
        let mut tasks = JoinSet::new();
        for server in 0..residents {
            tasks.spawn(self.clone().talk(server, Random::from_rng(random)));
        }
        self.let_attacker_in(&mut tasks, random).await;
        if self.plot.has_partition {
            tasks.spawn(self.clone().partition(Random::from_rng(random)));
        }
        rest(1000..5000, random).await;
        let has_thrown_out = self.throw_out(&mut tasks).await;
        self.attacker.begin_a_spell();
        rest(5000..8000, random).await;

        self.slowness.store(LULL, Relaxed);
        if has_thrown_out {
            sleep(BAN_DELAY).await;
        }
        within(PATIENCE, || async { self.testbed.conditions().trouble.is_none() }).await;
        self.slowness.store(1, Relaxed);
        self.welcome(residents, &mut tasks, random).await;
        if self.plot.vanishes {
            self.testbed.note("the attacker vanishes");
            self.attacker.vanish();
        }
        self.restart_all(random).await?;
        self.welcome(residents + 1, &mut tasks, random).await;
        rest(1000..3000, random).await;
        self.end(tasks).await
    }

    /// The residents join, and one gets a moderator. Nothing hostile has happened yet.
    async fn settle_in(&self) -> Result<()> {
        let clients = &self.clients;
        for server in 1..self.plot.cast.residents {
            self.invite(&clients.user("new", server)).await;
            let joined = clients.join(server, ROOM, &[&clients.servers[HOME].name], PATIENCE).await;
            ensure!(matches!(joined, Got::State(_)), "server {server} cannot join: {joined:?}");
        }
        let mut users = json!({clients.user("mod", MODERATED): 50});
        if !self.plot.version.privileged_creators() {
            users[self.speaker(HOME)] = 100.into();
        }
        let levels = json!({"users": users, "invite": 50});
        let Some(promotion) = self.set_state("m.room.power_levels", levels).await else {
            bail!("the administrator cannot promote anybody");
        };
        let invite = self.invite(&clients.user("mod", MODERATED)).await;
        self.await_everywhere(invite.unwrap_or(promotion)).await;
        let joined = self.change_membership(MODERATED, "mod", None, "join").await;
        ensure!(joined.is_some(), "the moderator cannot join");
        Ok(())
    }

    async fn let_attacker_in(self: &Arc<Self>, tasks: &mut JoinSet<()>, random: &mut Random) {
        for (identity, career) in self.plot.careers.iter().enumerate() {
            if career.enters {
                if let Some(invite) =
                    self.invite(&Attacker::user_of(&self.clients.hostile[identity])).await
                {
                    self.await_everywhere(invite).await;
                }
                self.attacker.enter(identity, |what| self.testbed.note(&what)).await;
            }
        }
        for _ in 0..HANDS {
            tasks.spawn(self.clone().attack(Random::from_rng(random)));
        }
    }

    async fn attack(self: Arc<Self>, mut random: Random) {
        while !self.is_over.load(Relaxed) {
            self.attacker.make_a_move(|what| self.testbed.note(&what)).await;
            self.think(THINK_BETWEEN_MOVES_MS, &mut random).await;
        }
    }

    /// A server's user says things that the attacker would like to hear.
    async fn talk(self: Arc<Self>, server: usize, mut random: Random) {
        while !self.is_over.load(Relaxed) {
            self.say_something(server, server == HOME && random.random_bool(0.3)).await;
            self.think(THINK_BETWEEN_MESSAGES_MS, &mut random).await;
        }
    }

    async fn say_something(&self, server: usize, as_topic: bool) {
        let text = {
            let canaries = &mut self.minutes.lock().canaries;
            canaries.push((server, self.clients.now()));
            canary(canaries.len() - 1)
        };
        if as_topic {
            self.set_state("m.room.topic", json!({"topic": text})).await;
        } else {
            let sender = self.speaker(server);
            let event = json!({"sender": sender, "type": "m.room.message", "content": {"body": text}, "txn_id": text});
            self.insist(server, || self.clients.send(server, ROOM, &event)).await;
        }
    }

    async fn partition(self: Arc<Self>, mut random: Random) {
        rest(0..4000, &mut random).await;
        // The attacker's names are on either side, so it can show each side something else.
        let side = Vec::from_iter((0..self.plot.names()).filter(|_| random.random()));
        self.testbed.note(&format!("Partition of {side:?}"));
        self.testbed.conditions().side = side;
        self.testbed.conditions().trouble = Some(Trouble::Cut);
        rest(500..3000, &mut random).await;
        self.testbed.conditions().trouble = None;
        self.testbed.note("the partition is over");
    }

    /// Carries out the sanctions, and tells whether there were any.
    async fn throw_out(self: &Arc<Self>, tasks: &mut JoinSet<()>) -> bool {
        let (mut denied, mut moderator_has_banned) = (Vec::new(), false);
        for (career, name) in self.plot.careers.iter().zip(&self.clients.hostile) {
            let Some(sanction) = career.sanction else { continue };
            if matches!(sanction, Sanction::Acl | Sanction::BanAndAcl) {
                denied.push(name.clone());
            }
            let (server, sender) = match sanction {
                Sanction::Acl => continue,
                Sanction::BanByModerator => (MODERATED, "mod"),
                _ => (HOME, "admin"),
            };
            moderator_has_banned |= server == MODERATED;
            let user = Attacker::user_of(name);
            let ban = self.change_membership(server, sender, Some(&user), "ban").await;
            self.track(ban, vec![name.clone()], false, tasks);
        }
        if moderator_has_banned {
            self.change_membership(MODERATED, "mod", None, "leave").await;
        }
        if !denied.is_empty() {
            let hosts = Vec::from_iter(denied.iter().filter_map(|name| name.split(':').next()));
            let acl =
                self.set_state("m.room.server_acl", json!({"allow": ["*"], "deny": hosts})).await;
            self.track(acl, denied, true, tasks);
        }
        !self.minutes.lock().restrictions.is_empty()
    }

    /// Keeps looking from when on each server holds a restriction.
    fn track(
        self: &Arc<Self>,
        event: Option<EventId>,
        names: Vec<String>,
        is_acl: bool,
        tasks: &mut JoinSet<()>,
    ) {
        let Some(event) = event else { return };
        self.testbed.note(&format!("{event} throws out {names:?}"));
        let restrictions = &mut self.minutes.lock().restrictions;
        let (number, held_since) = (restrictions.len(), vec![None; self.plot.cast.honest()]);
        restrictions.push(Restriction { event, names, is_acl, held_since });
        for server in 0..self.plot.cast.honest() {
            let story = self.clone();
            tasks.spawn(async move {
                let is_over = || story.is_over.load(Relaxed);
                within(Duration::MAX, || async { is_over() || story.holds(server, event).await })
                    .await;
                let since = (!is_over()).then(|| story.clients.now());
                story.minutes.lock().restrictions[number].held_since[server] = since;
            });
        }
    }

    /// A newcomer joins through a resident, and perhaps through the attacker too.
    async fn welcome(
        self: &Arc<Self>,
        newcomer: usize,
        tasks: &mut JoinSet<()>,
        random: &mut Random,
    ) {
        let clients = &self.clients;
        let mut via =
            vec![&*clients.servers[random.random_range(0..self.plot.cast.residents)].name];
        if random.random() {
            via.extend(clients.hostile.choose(random).map(String::as_str));
        }
        via.shuffle(random);
        if let Some(invite) = self.invite(&clients.user("new", newcomer)).await {
            self.await_everywhere(invite).await;
        }
        self.testbed.note(&format!("s{newcomer} joins through {via:?}"));
        let first_call = clients.record().calls.len();
        let outcome = clients.join(newcomer, ROOM, &via, PATIENCE).await;
        let verified = {
            let record = clients.record();
            let mut stages = record.calls[first_call..].iter().filter(|it| it.server == newcomer);
            stages.find(|call| call.state().is_some()).map(|call| call.time.end - call.time.start)
        };
        match (verified, outcome) {
            (Some(time), _) if time > JOIN_DELAY.as_micros() as Micros => {
                self.blame(
                    Promise::JoinsInTime,
                    newcomer,
                    format!("waited {:.1} s", seconds(time)),
                );
            }
            (_, Got::State(_)) => {}
            (_, outcome) => {
                let stage = if verified.is_some() { "no resident" } else { "not verified" };
                return self.blame(
                    Promise::JoinsInTime,
                    newcomer,
                    format!("is {stage}: {outcome:?}"),
                );
            }
        }
        tasks.spawn(self.clone().talk(newcomer, Random::from_rng(random)));
    }

    async fn restart_all(&self, random: &mut Random) -> Result<()> {
        let (_users_wait, mut turns) = (self.is_up.write().await, Vec::new());
        for (server, machine) in self.supervisor.machines.iter().enumerate() {
            turns.push(self.supervisor.take_turn(server).await?);
            machine.kill()?;
        }
        for machine in &self.supervisor.machines {
            rest(0..300, random).await;
            machine.start()?;
        }
        drop(turns);
        let is_ready = |server| within(PATIENCE, move || self.clients.says_yes(server, "/ready"));
        let ready = join_all((0..self.plot.cast.honest()).map(is_ready)).await;
        for server in (0..ready.len()).filter(|server| !ready[*server]) {
            self.blame(Promise::BecomesReady, server, "is not ready after a restart".into());
        }
        Ok(())
    }

    /// The attacker makes no more events, but goes on reading. Each user has a last word.
    async fn end(&self, mut tasks: JoinSet<()>) -> Result<()> {
        self.is_over.store(true, Relaxed);
        while let Some(task) = tasks.join_next().await {
            task?;
        }
        self.testbed.note("the attack is over");
        let (clients, servers) = (&self.clients, 0..self.plot.cast.honest());
        join_all(servers.clone().map(|server| self.say_something(server, false))).await;
        clients.record().healed = clients.now();
        let ending = Ending { clients, export_patience: PATIENCE };
        let eavesdropping = async {
            loop {
                let next = Instant::now() + Duration::from_millis(THINK_BETWEEN_MOVES_MS as u64);
                self.attacker.eavesdrop().await;
                sleep_until(next).await;
            }
        };
        // Events that the attacker has made earlier may be pulled from it even now. So the exports
        // are taken again after the last answer, which is held against them.
        let converging = async {
            let deadline = Instant::now() + PATIENCE;
            let first = ending.converge(deadline).await;
            clients.ask(HOME, ROOM, None, Wanted::History).await;
            ending.converge(deadline).await.and(first)
        };
        let converged = tokio::select! {
            converged = converging => converged,
            never = eavesdropping => never,
        };
        clients.record().converged = Some(converged);
        Ok(())
    }

    /// Nobody needs an invite to a public room. The attacker may fail to take its own.
    async fn invite(&self, user: &str) -> Option<EventId> {
        if self.plot.is_public {
            return None;
        }
        if self.clients.hostile.iter().any(|name| user.ends_with(name)) {
            let invite =
                json!({"sender": self.speaker(HOME), "user_id": user, "membership": "invite"});
            return self
                .clients
                .change_membership(HOME, ROOM, &invite)
                .await
                .saved()
                .first()
                .copied();
        }
        self.change_membership(HOME, "admin", Some(user), "invite").await
    }

    async fn change_membership(
        &self,
        server: usize,
        sender: &str,
        target: Option<&str>,
        membership: &str,
    ) -> Option<EventId> {
        let sender = self.clients.user(sender, server);
        let change = json!({"sender": sender, "user_id": target.unwrap_or(&sender), "membership": membership});
        self.insist(server, || self.clients.change_membership(server, ROOM, &change)).await
    }

    async fn set_state(&self, event_type: &str, content: Value) -> Option<EventId> {
        let event = json!({"sender": self.speaker(HOME), "type": event_type, "state_key": "", "content": content});
        self.insist(HOME, || self.clients.send(HOME, ROOM, &event)).await
    }

    /// Sends an event until it is acknowledged, which it must be soon.
    async fn insist<F: Future<Output = Got>>(
        &self,
        server: usize,
        send: impl Fn() -> F,
    ) -> Option<EventId> {
        let (_no_restart, began) = (self.is_up.read().await, Instant::now());
        loop {
            match send().await {
                Got::Saved { saved, .. } => return saved.first().copied(),
                Got::Busy { .. } if began.elapsed() < SEND_PATIENCE => {
                    sleep(SEND_PATIENCE / 20).await
                }
                other => {
                    self.blame(Promise::TakesEvents, server, format!("answers its user {other:?}"));
                    return None;
                }
            }
        }
    }

    /// A failure here shows up in what follows.
    async fn await_everywhere(&self, event: EventId) {
        let waits = (0..self.plot.cast.residents)
            .map(|server| within(SEND_PATIENCE, move || self.holds(server, event)));
        join_all(waits).await;
    }

    async fn holds(&self, server: usize, event: EventId) -> bool {
        let path = room_path(&self.clients.rooms[ROOM].id, &format!("state/{event}?inline=false"));
        self.clients.says_yes(server, &path).await
    }

    /// The user who talks on a server.
    fn speaker(&self, server: usize) -> String {
        self.clients.user(if server == HOME { "admin" } else { "new" }, server)
    }

    async fn think(&self, mean_ms: f64, random: &mut Random) {
        think(mean_ms * self.slowness.load(Relaxed) as f64, random).await;
    }

    fn blame(&self, promise: Promise, server: usize, what: String) {
        let what = format!("at {:.3} s, server {server} {what}", seconds(self.clients.now()));
        self.testbed.note(&format!("BROKEN: {what}"));
        self.clients.record().breaches.push((promise, what));
    }
}
