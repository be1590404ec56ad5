//! One seed, from the first start to the verdict, in a process of its own.

use std::cell::RefCell;
use std::fs;
use std::pin::pin;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng as Random;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tokio::time::{Instant, sleep, timeout_at};

use super::cast::{Cast, KEYS_FILE};
use super::clients::Clients;
use super::host::Host;
use super::load::Load;
use super::machine::Machine;
use super::nemesis::Nemesis;
use super::network::Network;
use super::platform::{Defects, Platform};
use super::{ending, trace};
use crate::faults::report::Report;
use crate::faults::rooms::TestRoom;
use crate::faults::{check, oracles};
use crate::hostile;

/// The file in the run's folder that has the trace.
pub const TRACE_FILE: &str = "trace.log";
/// How long faults keep beginning in one act.
const LENGTH: Duration = Duration::from_secs(10);
const MAX_ACTS: usize = 4;
/// How long the servers then have to agree.
const PATIENCE: Duration = Duration::from_secs(120);
/// The clock moves by up to this much at once, and then each host runs until it has to wait.
const LONGEST_TICK_MICROS: u64 = 10_000;

/// What a run tells the process that started it.
#[derive(Default, Serialize, Deserialize)]
pub struct Outcome {
    pub passed: bool,
    /// Whether too little was answered in the first act.
    pub prolonged: bool,
    /// Of the whole trace.
    pub digest: String,
    /// The [`Report`], as text and as JSON.
    pub text: String,
    pub figures: Value,
}

/// Makes the run, with its files in the current folder.
pub fn run(seed: u64) -> Result<Outcome> {
    let mut platform = Platform::connect()?;
    trace::begin();
    roomstate_server::simulate_threads(thread_delay);
    let (mut random, director) = (Random::seed_from_u64(seed), Host::new()?);
    let (cast, room) = (Cast::draw(&mut random), hostile::room_of(seed));
    trace::note(format_args!("! seed {seed}: {cast:?}"));
    fs::write(KEYS_FILE, room.keys.to_json())?;
    let network = Network::new(cast.all(), cast.latency, director.handle.clone());
    let machines =
        (0..cast.all()).map(|it| cast.machine(it, &network, &mut random).map(RefCell::new));
    let machines = machines.collect::<Result<Vec<_>>>()?;
    let mut clients = Clients::new(cast, network, TestRoom::of(room.pdus), room.keys)?;

    let ended = {
        let mut story = pin!(story(&mut clients, &machines, Random::from_rng(&mut random)));
        loop {
            platform.advance(Duration::from_micros(random.random_range(1..LONGEST_TICK_MICROS)));
            platform.enter(Defects::default())?;
            if let Some(ended) = director.settle(&mut story) {
                break ended;
            }
            machines.iter().try_for_each(|machine| machine.borrow().run(&platform))?;
        }
    };
    let trace = trace::take();
    fs::write(TRACE_FILE, &trace.text)?;
    let acts = ended?;

    let mut record = clients.record.take();
    record.crashes.extend(trace.panics);
    let mut oracles = oracles(&record, &clients.rooms, &clients.made.borrow())?;
    let report = Report::new(seed, &record, check::check(&record, &mut oracles));
    // Nothing is left to learn from an orderly end of the servers.
    std::mem::forget(machines);
    Ok(Outcome {
        passed: report.passed(),
        prolonged: acts > 1,
        digest: trace::digest(&trace.text),
        text: report.to_string(),
        figures: serde_json::to_value(&report)?,
    })
}

/// Most work finds a thread at once. Some waits, so that other work overtakes it or a kill does.
fn thread_delay() -> Option<Duration> {
    rand::random_bool(0.3).then(|| Duration::from_micros(1 << rand::random_range(8..17)))
}

/// Gives the number of acts.
async fn story(
    clients: &mut Clients,
    machines: &[RefCell<Machine>],
    mut random: Random,
) -> Result<usize> {
    machines.iter().try_for_each(|machine| machine.borrow_mut().start())?;
    create_room(clients, random.random()).await?;
    let load = Load::new(clients, LENGTH, &mut random);
    let nemesis = Nemesis::new(clients, &load, machines);
    let mut loading = pin!(load.run(Random::from_rng(&mut random)));
    let run = async {
        let acts = tokio::select! {
            played = play(clients, &nemesis, random) => played?,
            () = &mut loading => bail!("the clients have stopped early"),
        };
        load.is_healed.set(true);
        let deadline = Instant::now() + PATIENCE;
        let all_is_in = timeout_at(deadline, loading).await;
        let converged = ending::converge(clients, deadline).await;
        let all_is_in = all_is_in.map_err(|_| "some posts or joins never succeeded".into());
        clients.record.borrow_mut().converged =
            Some(converged.and_then(|time| all_is_in.map(|()| time)));
        Ok(acts)
    };
    tokio::select! {
        ended = run => ended,
        Err(error) = nemesis.supervise() => Err(error),
    }
}

/// Some draws leave no server that may answer, as when all restart within a long partition. Such a
/// run has shown too little to pass, so it goes on with other faults, and is judged as a whole.
/// A campaign may have only a few of those.
async fn play(clients: &Clients, nemesis: &Nemesis<'_>, mut random: Random) -> Result<usize> {
    for act in 1..=MAX_ACTS {
        nemesis.play(LENGTH, &mut random).await?;
        let (mut record, mut findings) = (clients.record.borrow_mut(), check::Findings::default());
        record.healed = trace::now();
        check::enough_was_answered(&record, &mut findings);
        if findings.broken.is_empty() {
            return Ok(act);
        }
    }
    Ok(MAX_ACTS)
}

/// Has the first resident create a room, as soon as it can.
async fn create_room(clients: &mut Clients, draw: u32) -> Result<()> {
    let version = hostile::version_of(draw.into());
    let creator = format!("@admin:{}", clients.network.names[0]);
    let request = json!({"creator": creator, "room_version": version}).to_string();
    while clients.fetch(0, "/ready", None).await.is_err() && trace::now() < 60_000_000 {
        sleep(Duration::from_millis(100)).await;
    }
    let created =
        clients.fetch(0, "/_roomstate/v1/rooms", Some(request)).await.and_then(|it| it.json());
    let created =
        created.map_err(|got| anyhow::anyhow!("no room, though nothing fails yet: {got:?}"))?;
    let id = created["room_id"].as_str().context("the new room has no ID")?.into();
    clients.rooms.push(TestRoom { id, version, events: Vec::new(), home: Some(0) });
    Ok(())
}
