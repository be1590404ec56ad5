//! How many verified joins one resident serves on one core, without network delay.
//!
//! Joins arrive at random, whether or not earlier ones have finished, and are timed from when they
//! were due. The resident has the newcomers' keys, and no peer that would take copies. In place of
//! witnesses, a second room recomputes every statement afterwards.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use roomstate_certificate::chunk::check_entry;
use roomstate_certificate::{At, Conditional, Finding, RoomRef, Statement, Trust};
use roomstate_event::{EventId, Keys, Pdu, SigningKey, Template};
use roomstate_federation::{Client, ClientError, ClientSettings, Lane, escape, now_ms};
use roomstate_room::{Log, Room};
use roomstate_server::join::protocol::{Welcome, first_entries};
use roomstate_store::FileLog;
use serde::Deserialize;
use tokio::runtime::Builder;
use tokio::time::Instant;

use super::harbor::Harbor;
use super::report::{Report, Target, quantile};
use super::rooms::fill;
use super::server::Server;
use crate::loopback::{copy_folder, free_port};

const RATES: [usize; 6] = [250, 500, 750, 1000, 1250, 1500];
const SECONDS: usize = 4;
const SERVERS: usize = 500;
const P99: Duration = Duration::from_millis(50);
/// Once the median is this late, the resident is past its limit, and no higher rate is tried.
const OVERRUN: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, PartialEq)]
enum Connections {
    Kept,
    NewTcp,
    NewQuic,
}

/// What all newcomers know.
struct Scene {
    resident: String,
    room: RoomRef,
    keys: Keys,
}

/// A join, and what its welcome proves if the statement is true.
struct Joined {
    join: Pdu,
    statement: Statement,
    finding: Finding,
}

#[derive(Deserialize)]
struct Offer {
    event: Place,
}

#[derive(Deserialize)]
struct Place {
    prev_events: Vec<EventId>,
    auth_events: Vec<EventId>,
    depth: u64,
}

pub fn run(harbor: &Harbor, seed: u64, report: &mut Report) -> Result<()> {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let mut key_of = |name: &str| SigningKey::from_seed(name, "ed25519:1", random.random());
    let resident = key_of(&format!("127.0.0.1:{}", free_port()?));
    let names =
        (0..SERVERS).map(|number| format!("127.0.{}.{}:1", 1 + number / 250, 1 + number % 250));
    let newcomers: Vec<_> = names.map(|name| key_of(&name)).collect();
    let mut keys = harbor.keys.clone();
    for key in newcomers.iter().chain([&resident]) {
        keys.insert(key.server(), key.key_id(), key.verifying_key());
    }
    let stock = tempfile::tempdir()?;
    let mut oracle = std::thread::scope(|scope| {
        let oracle = scope.spawn(|| load(harbor, FileLog::scratch()?));
        roomstate_server::preload(stock.path(), keys.clone(), |log| load(harbor, log))?;
        oracle.join().expect("no panic")
    })?;
    let scene =
        Arc::new(Scene { resident: resident.server().into(), room: oracle.room_ref(), keys });
    let export = format!("/_roomstate/v1/rooms/{}/export?from={}", oracle.room_id(), oracle.len());
    let runtime = Builder::new_multi_thread().worker_threads(4).enable_all().build()?;

    let mut joined = Vec::new();
    for connections in [Connections::Kept, Connections::NewTcp, Connections::NewQuic] {
        let server = start(stock.path(), &resident, &scene.keys)?;
        runtime.block_on(async {
            let crowd = Crowd::gather(&scene, &newcomers, connections).await?;
            crowd.grow(&server, &mut random, &mut joined, report).await
        })?;
        // Joins that timed out may have been saved, and be parents of others.
        server
            .get(&export)?
            .lines()
            .try_for_each(|line| fill(&mut oracle, [&harbor.parse(line)?]))?;
    }
    report.figure("joins", joined.len() as f64, "");
    let mut right = !joined.is_empty();
    for Joined { join, statement, finding } in joined {
        right &= oracle.statement(&At::heads(join.prev_events().iter().copied()))? == statement
            && oracle.finding(&At::Event(join.id()))? == finding;
    }
    report.check("every welcome holds, and its statement is true", right);
    Ok(())
}

fn load<L: Log>(harbor: &Harbor, log: L) -> Result<Room<L>> {
    let first = harbor.batches()?.next().context("the room has no events")??;
    let mut room = Room::create(harbor.parse(&first[0])?, log)?;
    for batch in harbor.batches()? {
        fill(&mut room, &harbor.parse_all(&batch?)?)?;
    }
    Ok(room)
}

fn start(stock: &Path, key: &SigningKey, keys: &Keys) -> Result<Server> {
    let (folder, name) = (tempfile::tempdir()?, key.server());
    copy_folder(stock, &folder.path().join("data"))?;
    std::fs::write(folder.path().join("signing.key"), key.to_file_text())?;
    let place = ["--trial", "--name", name, "--listen", name, "--data", "data"];
    let rest = ["--signing-key", "signing.key", "--set", "copies=0"];
    Server::start_in(folder, keys, &[&place[..], &rest].concat())
}

/// The newcomers' servers.
struct Crowd {
    scene: Arc<Scene>,
    clients: Vec<Client>,
    connections: Connections,
}

impl Crowd {
    /// A server that keeps its connection opens it with a first join, which is not timed.
    async fn gather(
        scene: &Arc<Scene>,
        keys: &[SigningKey],
        connections: Connections,
    ) -> Result<Self> {
        let clients = keys.iter().map(|key| connections.client(key)).collect::<Result<Vec<_>>>()?;
        for client in clients.iter().filter(|_| connections == Connections::Kept) {
            join(scene, client, format!("@first:{}", client.signing_key().server())).await?;
        }
        Ok(Self { scene: scene.clone(), clients, connections })
    }

    /// Raises the rate until the resident is overrun.
    async fn grow(
        &self,
        server: &Server,
        random: &mut impl Rng,
        joined: &mut Vec<Joined>,
        report: &mut Report,
    ) -> Result<()> {
        let (kind, mut best) = (self.connections.name(), 0);
        for rate in RATES {
            let name = |what: &str| format!("{kind}, {rate} a second: {what}");
            let busy = server.busy();
            let times = self.arrive(rate, random, joined).await?;
            let [median, p99] = [0.5, 0.99].map(|share| quantile(&times, share));
            report.time(&name("p50"), median);
            report.time(&name("p99"), p99);
            if let Some((before, after)) = busy.zip(server.busy()) {
                report.time(&name("processor time a join"), (after - before) / times.len() as u32);
            }
            best = if p99 < P99 { rate } else { best };
            if median > OVERRUN {
                break;
            }
        }
        let name = format!("{kind}: joins a second with p99 under 50 ms");
        report.aim(&name, best as f64, "", Target::AtLeast(1000.0));
        Ok(())
    }

    /// How long each join took. One that is refused or times out counts as a minute.
    async fn arrive(
        &self,
        rate: usize,
        random: &mut impl Rng,
        joined: &mut Vec<Joined>,
    ) -> Result<Vec<Duration>> {
        let (mut due, mut tasks) = (Instant::now(), Vec::new());
        for _ in 0..rate * SECONDS {
            due += Duration::from_secs_f64(-(1.0 - random.random::<f64>()).ln() / rate as f64);
            let kept = self.clients[random.random_range(0..self.clients.len())].clone();
            let user = format!("@u{}:{}", random.random::<u64>(), kept.signing_key().server());
            let (scene, connections) = (self.scene.clone(), self.connections);
            tokio::time::sleep_until(due).await;
            tasks.push(tokio::spawn(async move {
                let client = match connections {
                    Connections::Kept => kept,
                    _ => connections.client(kept.signing_key())?,
                };
                anyhow::Ok((join(&scene, &client, user).await?, due.elapsed()))
            }));
        }
        let mut times = Vec::new();
        for task in tasks {
            times.push(match task.await? {
                Ok((one, took)) => {
                    joined.push(one);
                    took
                }
                Err(error) if error.is::<ClientError>() => Duration::from_secs(60),
                Err(error) => return Err(error.context("a wrong welcome")),
            });
        }
        Ok(times)
    }
}

impl Connections {
    fn name(self) -> &'static str {
        match self {
            Self::Kept => "kept connections",
            Self::NewTcp => "new TLS connections",
            Self::NewQuic => "new QUIC connections",
        }
    }

    fn client(self, key: &SigningKey) -> Result<Client> {
        let settings = ClientSettings {
            accept_self_signed: true,
            allow_private_addresses: true,
            quic: self == Self::NewQuic,
            ..ClientSettings::default()
        };
        Ok(Client::new(key.clone(), &settings)?)
    }
}

/// Stage 1, with every check but that of the witnesses' signatures.
async fn join(scene: &Scene, client: &Client, user: String) -> Result<Joined> {
    let Scene { resident, room, keys } = scene;
    let (room_id, version) = (escape(&room.room_id).to_string(), room.version.as_str());
    let path =
        format!("/_matrix/federation/v1/make_join/{room_id}/{}?ver={version}", escape(&user));
    let Offer { event } = client.get(resident, path).lane(Lane::Join).send().await?.json().await?;
    let template = Template {
        room_id: room.room_id.clone(),
        sender: user.clone(),
        event_type: "m.room.member".into(),
        state_key: Some(user.clone()),
        content: r#"{"membership":"join"}"#.into(),
        prev_events: event.prev_events,
        auth_events: event.auth_events,
        depth: event.depth,
        origin_server_ts: now_ms(),
    };
    let join = template.build(room.version)?.sign(client.signing_key());
    let request = client.put(resident, format!("/_roomstate/v1/rooms/{room_id}/join"));
    let answer = request.lane(Lane::Join).bytes(join.to_json()).send().await?.bytes().await?;

    let (welcome, at) = (Welcome::from_bytes(&answer)?, At::Event(join.id()));
    welcome.statement.check(keys)?;
    let conditional = Conditional::check(&welcome.certificate, Trust::new(&at, keys))?;
    let (statement, finding) = (welcome.statement.statement, conditional.unverified().clone());
    ensure!(finding.accepted && conditional.statements().eq([statement.clone()]), "a bad welcome");
    for (proof, (event_type, state_key)) in welcome.entries.iter().zip(first_entries(&user)) {
        check_entry(proof, room, finding.state_hash, event_type, state_key)?;
    }
    Ok(Joined { join, statement, finding })
}
