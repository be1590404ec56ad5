//! The comebacks scenario: servers return with less than they had, and are questioned at once.
//!
//! In the main scenario all residents are replicas of each other, and cover for each other's losses.
//! Here half of them are nobody's replicas, folders are put back in secret, and refills are
//! interrupted. No operator helps. A server may refuse, but must never deny an event that it has
//! acknowledged, nor give a present that lacks one.

mod replica_gone;

use std::fs;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom, SliceRandom};
use rand_chacha::ChaCha8Rng as Random;
use roomstate_event::{EventId, Keys, RoomVersion};
use serde_json::json;
use tokio::time::Instant;

use super::cast::{Cast, Servers, others};
use super::check::Findings;
use super::clients::{Clients, Wanted};
use super::fault::Fault;
use super::promise::Promise;
use super::record::{Got, Injected, Micros};
use super::supervisor::Supervisor;
use super::waiting::{rest, within};
use crate::testbed::{Machine, Setup, Testbed, disk};

/// How many server names a run takes.
pub const NAMES: usize = 6;
/// These are each other's replicas. The others have none.
const GROUP: Range<usize> = 0..3;
const ROOM: usize = 0;
/// How long servers may take to join, and to agree once a fault is over.
const PATIENCE: Duration = Duration::from_secs(120);

/// What happens to the servers.
#[derive(Clone, Copy, PartialEq)]
pub enum Script {
    /// Each kind of loss, once.
    Losses,
    /// One replica stays away while the other two restart.
    ReplicaGone,
}

/// What a server comes back with.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Loss {
    /// An earlier copy of its data folder.
    Folder,
    /// An earlier copy of its whole machine, so that no note tells the folder's age.
    Machine,
    /// Its folder without the room's file.
    RoomFile,
    /// Nothing but its signing key.
    Disk,
}

/// Each loss, and whether it strikes a server with replicas.
const DECK: [(Loss, bool); 6] = [
    (Loss::Folder, false),
    (Loss::Machine, false),
    (Loss::RoomFile, false),
    (Loss::Folder, true),
    (Loss::Machine, true),
    (Loss::Disk, true),
];

struct Story {
    clients: Arc<Clients>,
    testbed: Arc<dyn Testbed>,
    supervisor: Arc<Supervisor>,
    findings: Findings,
    /// Every acknowledged event.
    saved: Vec<EventId>,
}

/// Plays the story, and judges it.
pub async fn run(
    testbed: Arc<dyn Testbed>,
    script: Script,
    mut random: Random,
) -> Result<(Arc<Clients>, Findings)> {
    let setup = |server| {
        let replicas = format!("replicas={}", others(testbed.names(), server, GROUP));
        Setup {
            settings: Vec::from_iter(GROUP.contains(&server).then_some(replicas)),
            conduct: None,
        }
    };
    let Servers { machines, apis } =
        Servers::start(&*testbed, (0..NAMES).map(setup).collect(), None)?;
    let cast = Cast { residents: NAMES, ..Cast::default() };
    let mut clients = Clients::new(cast, apis, Vec::new(), Keys::default()).await?;
    let version = RoomVersion::ALL.choose(&mut random).unwrap_or(&RoomVersion::V12);
    clients.create_room(GROUP.start, *version, "public").await?;
    let clients = Arc::new(clients);
    let supervisor = Supervisor::new(&clients, &testbed, machines);
    let mut story = Story {
        clients: clients.clone(),
        testbed,
        supervisor: supervisor.clone(),
        findings: Findings::default(),
        saved: Vec::new(),
    };
    supervisor.during(story.play(script, &mut random)).await?;
    clients.record().crashes.iter().for_each(|it| story.findings.add(Promise::StaysUp, it));
    Ok((clients, story.findings))
}

impl Story {
    async fn play(&mut self, script: Script, random: &mut Random) -> Result<()> {
        for server in GROUP {
            self.rename(server, random).await?;
        }
        for server in GROUP.end..NAMES {
            let (clients, contact) = (&self.clients, random.random_range(0..server));
            let via = [&*clients.servers[contact].name];
            let joins = || async {
                matches!(clients.join(server, ROOM, &via, PATIENCE).await, Got::State(_))
            };
            ensure!(within(PATIENCE, joins).await, "server {server} does not join");
        }
        if script == Script::ReplicaGone {
            return self.do_without_a_replica(random).await;
        }
        let mut deck = DECK;
        deck.shuffle(random);
        for (loss, has_replicas) in deck {
            if !self.converge().await {
                return Ok(());
            }
            let server = random.random_range(if has_replicas { GROUP } else { GROUP.end..NAMES });
            let began = self.clients.now();
            self.testbed.note(&format!("{loss:?} of s{server}"));
            self.come_back(server, loss, random).await?;
            let fault = if matches!(loss, Loss::Folder | Loss::Machine) {
                Fault::OldDisk
            } else {
                Fault::EmptyDisk
            };
            self.note_fault(fault, vec![server], began);
        }
        self.converge().await;
        Ok(())
    }

    fn note_fault(&self, fault: Fault, servers: Vec<usize>, began: Micros) {
        let time = began..self.clients.now();
        self.clients.record().faults.push(Injected { fault, servers, time });
    }

    async fn come_back(&mut self, server: usize, loss: Loss, random: &mut Random) -> Result<()> {
        let supervisor = self.supervisor.clone();
        let (_turn, machine) = (supervisor.take_turn(server).await?, &*supervisor.machines[server]);
        if matches!(loss, Loss::Folder | Loss::Machine) {
            machine.kill()?;
            machine.with_disk(&mut disk::back_up)?;
            machine.start()?;
        }
        self.lose(server, machine, loss, random).await
    }

    /// Has a server acknowledge some events, and come back without them.
    async fn lose(
        &mut self,
        server: usize,
        machine: &dyn Machine,
        loss: Loss,
        random: &mut Random,
    ) -> Result<()> {
        // One replica hears of nothing, and so cannot tell that the disk is old.
        let stale = GROUP.filter(|it| *it != server && GROUP.contains(&server)).choose(random);
        within(PATIENCE, || self.clients.says_yes(server, "/ready")).await;
        self.testbed.conditions().isolated.extend(stale);
        let mut lost = Vec::new();
        for _ in 0..random.random_range(1..20) {
            lost.push(self.rename(server, random).await?);
        }
        // Without replicas, an event is safe only once the others have it.
        if stale.is_none() && !self.converge().await {
            return Ok(());
        }
        machine.kill()?;
        machine.with_disk(&mut |data| loss.inflict(data))?;
        // Nothing can tell a whole machine without replicas from a restart among vanished servers.
        if stale.is_some() || loss != Loss::Machine {
            let apart = |one: usize| one == server || Some(one) == stale;
            let pairs = (0..NAMES).flat_map(|one| (0..NAMES).map(move |other| (one, other)));
            let mut conditions = self.testbed.conditions();
            conditions.cut_links =
                pairs.filter(|(one, other)| apart(*one) != apart(*other)).collect();
            conditions.isolated.clear();
        }
        machine.start()?;
        self.question(server, &lost, Duration::from_secs(random.random_range(2..14))).await;
        self.testbed.conditions().cut_links.clear();
        self.interrupt_refill(server, machine, loss, random).await?;
        self.question(server, &lost, Duration::from_secs(2)).await;
        Ok(())
    }

    /// Restarts a server while it may be refilling. Those that have no replicas restart with it, and
    /// so forget whom they were talking to.
    async fn interrupt_refill(
        &self,
        server: usize,
        machine: &dyn Machine,
        loss: Loss,
        random: &mut Random,
    ) -> Result<()> {
        rest(0..1 << random.random_range(0..10), random).await;
        machine.kill()?;
        for other in (GROUP.end..NAMES).filter(|it| *it != server && loss == Loss::RoomFile) {
            let _turn = self.supervisor.take_turn(other).await?;
            self.supervisor.machines[other].kill()?;
            self.supervisor.machines[other].start()?;
        }
        machine.start()
    }

    /// Has a server's user take a new name, and waits for the acknowledgement.
    async fn rename(&mut self, server: usize, random: &mut Random) -> Result<EventId> {
        let (user, name) = (self.clients.user("new", server), random.random::<u64>().to_string());
        let content = json!({"membership": "join", "displayname": name});
        let event = json!({
            "sender": user, "type": "m.room.member", "state_key": user, "content": content, "txn_id": name,
        });
        let began = Instant::now();
        loop {
            let got = self.clients.send(server, ROOM, &event).await;
            if let Some(&id) = got.saved().first() {
                self.saved.push(id);
                return Ok(id);
            }
            ensure!(began.elapsed() < PATIENCE, "server {server} takes no event: {got:?}");
            rest(100..300, random).await;
        }
    }

    /// For some time, asks for the present and then for the events that the disk has lost.
    async fn question(&mut self, server: usize, lost: &[EventId], time: Duration) {
        let (end, Some(&last)) = (Instant::now() + time, lost.last()) else { return };
        while Instant::now() < end {
            let present = self.clients.ask(server, ROOM, None, Wanted::None).await;
            let at_last = self.clients.ask(server, ROOM, Some(last), Wanted::None).await;
            let what = match (present, at_last) {
                (Got::Unknown, _) => "denies the room",
                (_, Got::Unknown) => "denies an event that it has acknowledged",
                (Got::State(_), Got::NotYetResolvable { .. }) => {
                    "gives a present without its event"
                }
                _ => {
                    self.findings.answers_checked += 1;
                    tokio::time::sleep(Duration::from_millis(100)).await;
                    continue;
                }
            };
            return self.findings.add(Promise::CatchesUpFirst, format!("server {server} {what}"));
        }
    }

    /// Whether all servers come to be ready, with every acknowledged event and one current state.
    async fn converge(&mut self) -> bool {
        let healed = self.clients.now();
        within(PATIENCE, || async { self.difference().await.is_none() }).await;
        let difference = self.difference().await;
        difference.iter().for_each(|it| self.findings.add(Promise::Converges, it));
        let mut record = self.clients.record();
        record.healed = healed;
        record.converged = Some(difference.clone().map_or(Ok(self.clients.now()), Err));
        difference.is_none()
    }

    async fn difference(&self) -> Option<String> {
        let mut first = None;
        for server in 0..NAMES {
            if !self.clients.says_yes(server, "/ready").await {
                return Some(format!("server {server} is not ready"));
            }
            // The last descends from all that its server had acknowledged.
            for at in [self.saved.last().copied(), None] {
                match self.clients.ask(server, ROOM, at, Wanted::None).await {
                    Got::State(_) if at.is_some() => {}
                    Got::State(state) if *first.get_or_insert(state.at.clone()) == state.at => {}
                    got => return Some(format!("server {server} differs: {got:?}")),
                }
            }
        }
        None
    }
}

impl Script {
    /// The one that the flags of `faults` and `simulate` name, if any.
    pub fn chosen(comebacks: bool, replica_gone: bool) -> Option<Self> {
        comebacks.then_some(Self::Losses).or(replica_gone.then_some(Self::ReplicaGone))
    }
}

impl Loss {
    fn inflict(self, data: &Path) -> Result<()> {
        match self {
            Self::Folder => disk::go_back(data),
            Self::Machine => disk::go_back(data).and_then(|()| remove_age_notes(data)),
            Self::RoomFile => {
                let mut files = disk::files(&data.join("rooms"))?;
                files.retain(|file| file.extension().is_some_and(|it| it != "count"));
                Ok(files.iter().try_for_each(fs::remove_file)?)
            }
            Self::Disk => disk::wipe(data),
        }
    }
}

/// They lie beside the signing key, which lies beside the data folder.
fn remove_age_notes(data: &Path) -> Result<()> {
    for entry in fs::read_dir(data.join(".."))? {
        let entry = entry?;
        if entry.file_name().to_string_lossy().starts_with("roomstate-age-") {
            disk::files(&entry.path())?.iter().try_for_each(fs::remove_file)?;
        }
    }
    Ok(())
}
