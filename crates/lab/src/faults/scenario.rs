//! The one fault scenario: load and faults, and then the wait for agreement.

use std::collections::{HashSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng as Random;
use roomstate_event::{Pdu, RoomVersion};
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout_at};

use super::abuse::Abuse;
use super::cast::{Cast, Servers};
use super::check::{self, Findings, Oracle};
use super::clients::Clients;
use super::ending::Ending;
use super::load::Load;
use super::lone::Lone;
use super::nemesis::{Dealing, Nemesis};
use super::profile::Profile;
use super::promise::Promise;
use super::record::{Call, Micros, Record};
use super::rooms::{Due, MAIN, Rooms, TestRoom};
use super::supervisor::Supervisor;
use crate::attacker::Attacker;
use crate::testbed::{Machine, Testbed};

/// A run that has shown too little goes on with other faults, in so many acts at most.
const MOST_ACTS: usize = 4;

/// All that is fixed before a run begins.
pub struct Plan {
    pub profile: &'static Profile,
    pub cast: Cast,
    /// The rooms that clients post, and when each of their events is due.
    pub rooms: Rooms,
    pub schedule: VecDeque<Due>,
    /// The residents create a room of each of these versions, in turn.
    pub versions: Vec<RoomVersion>,
    /// How long faults keep beginning.
    pub length: Duration,
    /// How long the servers then have to agree.
    pub patience: Duration,
}

/// A run whose clients are at work.
pub struct Run {
    pub clients: Arc<Clients>,
    abuse: Arc<Abuse>,
    load: Arc<Load>,
    running: JoinSet<()>,
    length: Duration,
    patience: Duration,
    random: Random,
}

impl Run {
    /// Waits for the servers, has them create rooms, and starts the clients. Those of the
    /// testbed's `names` that are beyond the cast may come to visit.
    pub async fn begin(
        plan: Plan,
        servers: &Servers,
        names: &[String],
        mut random: Random,
    ) -> Result<Self> {
        let Plan { profile, cast, rooms, schedule, versions, length, patience } = plan;
        let Rooms { rooms, mut keys, founder } = rooms;
        for key in names.iter().skip(cast.all()).map(|name| Attacker::shared_key(name)) {
            keys.insert(key.server(), key.key_id(), key.verifying_key());
        }
        let mut clients = Clients::new(cast, servers.apis.clone(), rooms, keys).await?;
        for (number, version) in versions.into_iter().enumerate() {
            clients.create_room(number % cast.residents, version, "public").await?;
        }
        let clients = Arc::new(clients);
        let abuse = Arc::new(Abuse::new(clients.clone(), profile, founder));
        let load = Load::new(&abuse, length, schedule, &mut random);
        let running = load.start(&mut random);
        Ok(Self { clients, abuse, load, running, length, patience, random })
    }

    /// Injects faults, and ends the run. Gives the number of acts.
    pub async fn suffer(
        mut self,
        testbed: Arc<dyn Testbed>,
        machines: Vec<Arc<dyn Machine>>,
        dealing: Dealing,
    ) -> Result<usize> {
        let lone_faults = dealing.lone_faults(self.abuse.profile, &mut self.random);
        let (mut random, length) = (Random::from_rng(&mut self.random), self.length);
        let (lone_testbed, clients) = (testbed.clone(), self.clients.clone());
        let lone = async move {
            if lone_faults.is_empty() {
                return Ok(());
            }
            let lone = Lone::start(lone_testbed, clients, &mut random).await?;
            lone.play(lone_faults, length, random).await
        };
        let supervisor = Supervisor::new(&self.clients, &testbed, machines);
        let nemesis = Arc::new(Nemesis {
            clients: self.clients.clone(),
            load: self.load.clone(),
            abuse: self.abuse.clone(),
            profile: self.abuse.profile,
            supervisor: supervisor.clone(),
            testbed,
            dealing,
        });
        let story = async {
            let story = async {
                let acts = self.play(&nemesis).await?;
                self.end().await.map(|()| acts)
            };
            Ok(tokio::try_join!(story, lone)?.0)
        };
        supervisor.during(story).await
    }

    /// Some draws leave no server that may answer, as when all restart within a long partition.
    /// Such a run has shown too little to pass, so it goes on, and is judged as a whole. A
    /// campaign may have only a few of those.
    async fn play(&mut self, nemesis: &Arc<Nemesis>) -> Result<usize> {
        let most = if matches!(nemesis.dealing, Dealing::SomeKinds) { MOST_ACTS } else { 1 };
        for act in 1..=most {
            nemesis.play(self.length, &mut self.random).await?;
            let (mut record, mut findings) = (self.clients.record(), Findings::default());
            record.healed = self.clients.now();
            check::enough_was_answered(&record, &mut findings);
            if findings.broken.is_empty() {
                return Ok(act);
            }
        }
        Ok(most)
    }

    /// Lets the clients finish, posts what was withheld, and waits until the servers agree.
    pub async fn end(mut self) -> Result<()> {
        self.load.heal();
        self.clients.record().healed = self.clients.now();
        let deadline = Instant::now() + self.patience;
        let (load, withheld) = (self.load, self.abuse.take_withheld());
        let mut random = Random::from_rng(&mut self.random);
        self.running.spawn(async move {
            for event in &withheld {
                load.insist(MAIN, &[event], &mut random).await;
            }
        });
        let all_is_in = timeout_at(deadline, async {
            while let Some(client) = self.running.join_next().await {
                client?;
            }
            anyhow::Ok(())
        });
        let all_is_in = all_is_in.await.ok().transpose()?;
        self.running.shutdown().await;
        let export_patience = self.abuse.profile.export_patience;
        let ending = Ending { clients: &self.clients, export_patience };
        let converged = ending.converge(deadline).await;
        Self::ask_about_losses(&self.clients).await;
        let all_is_in = all_is_in.ok_or_else(|| "some posts or joins never succeeded".to_owned());
        self.clients.record().converged = Some(converged.and_then(|time| all_is_in.map(|()| time)));
        Ok(())
    }

    /// No server names damage that its disk never had.
    async fn ask_about_losses(clients: &Clients) {
        for server in 0..clients.cast.honest() {
            let is_damage = |cause: &String| cause == "damaged" || cause == "commits_missing";
            let damage = clients.losses(server).await.into_iter().find(is_damage);
            let mut record = clients.record();
            if let Some(cause) = damage.filter(|_| !record.disk_lost(server, 0, Micros::MAX)) {
                let what = format!("server {server} names a loss ({cause}), and has lost no disk");
                record.breaches.push((Promise::NothingLost, what));
            }
        }
    }
}

/// Holds the record of a finished run against every promise.
pub fn judge(clients: &Clients) -> Result<Findings> {
    let (record, made) = (clients.record(), clients.made());
    let mut findings = check::check(&record, &mut oracles(&record, &clients.rooms, &made)?);
    for (room, TestRoom { events, home, .. }) in clients.rooms.iter().enumerate() {
        let made = Vec::from_iter(made.iter().filter(|it| it.0 == room).map(|(_, event)| event));
        check::events::keep_their_content(&record, room, events, &made, &mut findings);
        if home.is_some() {
            check::events::are_as_asked_for(&record, room, &made, &mut findings);
        }
    }
    Ok(findings)
}

/// The offline resolution of each room, with the events that were `made` during the run.
pub fn oracles(record: &Record, rooms: &[TestRoom], made: &[(usize, Pdu)]) -> Result<Vec<Oracle>> {
    let held = record.holdings.iter().flat_map(|holding| &holding.events);
    let real: HashSet<_> = held.chain(record.calls.iter().flat_map(Call::saved)).collect();
    let oracle = |(number, room): (usize, &TestRoom)| {
        // What was never acknowledged may have been lost, and is no part of the room then.
        let made = made.iter().filter(|(room, _)| *room == number).map(|(_, event)| event);
        let (made, others): (Vec<_>, Vec<_>) = made.partition(|event| real.contains(&event.id()));
        let others = others.into_iter().filter(|event| record.at_newcomers.contains(&event.id()));
        Ok(Oracle::new(room.events.iter().chain(made))?.set_aside(others.cloned().collect()))
    };
    rooms.iter().enumerate().map(oracle).collect()
}
