//! Real residents of the whole room: a start, the backlog of a heal, and a newcomer that becomes one.

use std::ops::Range;
use std::path::Path;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use roomstate_event::{EventId, Keys, Pdu, SigningKey, Template};
use roomstate_node::rooms::preload_residents;
use roomstate_testkit::generate::Partition;
use serde_json::{Value, json};
use tempfile::TempDir;

use super::harbor::Harbor;
use super::members::scene::{lines, load_first, new_key};
use super::report::{Report, Target};
use super::server::{Cores, Server};
use crate::api::room_path;
use crate::loopback::{Network, copy_folder};

/// How the lines of power levels and of join rules end.
const SETTINGS: [&str; 2] = [r#""type":"m.room.power_levels"}"#, r#""type":"m.room.join_rules"}"#];

const LINES_IN_A_REQUEST: usize = 1000;
const EVENTS: &str = "/_roomstate/v1/events";
const POLLING: Duration = Duration::from_millis(10);
const PATIENCE: Duration = Duration::from_secs(1800);

/// Two residents that start from the history before the partition, and a newcomer.
struct Scene<'a> {
    harbor: &'a Harbor,
    network: Network,
    signing_keys: [SigningKey; 3],
    keys: Keys,
    last_common: Pdu,
    /// What a join cites there.
    settings: Vec<EventId>,
}

/// Cuts two residents off from each other, gives each its side of the partition, and heals that.
pub fn run(
    harbor: &Harbor,
    stock: &Path,
    round_trips_ms: &[u64],
    seed: u64,
    report: &mut Report,
) -> Result<()> {
    let Partition { sides, .. } = prepare(harbor, stock)?;
    report.figure("a backlog", sides[0].lines.len() as f64, "events");
    for &round_trip in round_trips_ms {
        let scene = &Scene::new(harbor, Duration::from_millis(round_trip), seed)?;
        let residents = scene.start_residents(stock)?;
        scene.network.split([scene.name(0)]);
        on_both(|side| scene.post(&residents[side], sides[side].lines.clone()))?;

        let before = [0, 1].map(|side| scene.received_bytes(side));
        scene.network.split([]);
        wait_until(|| [0, 1].map(|side| scene.received_bytes(side)) != before)?;
        let (healed, busy) = (Instant::now(), residents[0].busy());
        let times = on_both(|side| {
            let has = |head| scene.seal(&residents[side], head).is_ok();
            wait_until(|| sides[1 - side].heads.iter().all(has)).map(|()| healed.elapsed())
        })?;
        let name = format!("from the first byte to both backlogs, {round_trip} ms apart");
        report.aim(&name, times[0].max(times[1]).as_secs_f64(), "s", Target::AtMost(2.0));
        report.time("to the first, while the other may be reconnecting", times[0].min(times[1]));
        report_costs(&residents[0], busy, report);
        let heads = sides.iter().flat_map(|side| &side.heads);
        report.check("both have the same seals", scene.agree(residents.each_ref(), heads)?);

        let [first, _second] = residents;
        let restarted = scene.launch(0, first.kill(), &[])?.ready()?.started.elapsed();
        report.aim("ready after a kill", restarted.as_secs_f64(), "s", Target::AtMost(1.5));
    }
    Ok(())
}

/// Has an empty server join, and fetch and resolve the whole history.
pub fn run_residency(harbor: &Harbor, stock: &Path, seed: u64, report: &mut Report) -> Result<()> {
    report.figure("the history", prepare(harbor, stock)?.common.len() as f64, "events");
    let scene = Scene::new(harbor, Duration::ZERO, seed)?;
    let residents = scene.start_residents(stock)?;
    let newcomer =
        scene.launch(2, scene.folder(2, None)?, &["--witness", scene.name(1)])?.ready()?;
    let (began, path) = (Instant::now(), scene.path("join"));
    newcomer.post(&path, &json!({"via": [scene.name(0)], "until": "resident"}).to_string()).ok();
    let status = || anyhow::Ok(serde_json::from_str::<Value>(&newcomer.get(&path)?)?);
    wait_until(|| status().is_ok_and(|status| status["stage"] == "resident"))?;
    report.aim("becoming a resident", began.elapsed().as_secs_f64(), "s", Target::AtMost(60.0));
    report_costs(&newcomer, Some(Duration::ZERO), report);
    let join = serde_json::from_value(status()?["event_id"].take())?;
    report.check("it has its contact's seal", scene.agree([&residents[0], &newcomer], [&join])?);
    Ok(())
}

/// Makes `stock` a data folder with the history before the partition, unless it exists.
fn prepare<'a>(harbor: &'a Harbor, stock: &Path) -> Result<&'a Partition> {
    let partition = harbor.manifest.partition.as_ref().context("the room has no partition")?;
    if !stock.exists() {
        let load = |log| load_first(harbor, partition.common.end, log);
        roomstate_node::preload(stock, harbor.keys.clone(), load)?;
    }
    Ok(partition)
}

impl<'a> Scene<'a> {
    fn new(harbor: &'a Harbor, round_trip: Duration, seed: u64) -> Result<Self> {
        let (random, mut keys) = (&mut ChaCha8Rng::seed_from_u64(seed), harbor.keys.clone());
        let signing_keys = [new_key(random)?, new_key(random)?, new_key(random)?];
        for key in &signing_keys {
            keys.insert(key.server(), key.key_id(), key.verifying_key());
        }
        let common = harbor.manifest.partition.iter().map(|it| it.common.end).sum();
        let (mut last, mut settings) = (String::new(), [String::new(), String::new()]);
        for line in lines(harbor, 0..common)? {
            let kind = SETTINGS.iter().position(|ending| line.ends_with(ending));
            kind.inspect(|&kind| settings[kind].clone_from(&line));
            last = line;
        }
        let (last_common, network) = (harbor.parse(&last)?, Network::new(move |_, _| round_trip)?);
        let mut settings = Vec::from_iter(harbor.parse_all(&settings)?.iter().map(Pdu::id));
        let cites_create = !last_common.version().room_id_is_create_id();
        settings.extend(cites_create.then_some(harbor.manifest.create_id));
        Ok(Self { harbor, network, signing_keys, keys, last_common, settings })
    }

    /// They are no replicas, so each is held to the other's budgets. Each has a user in the room.
    fn start_residents(&self, stock: &Path) -> Result<[Server; 2]> {
        let joins = self.joins()?;
        let start = |number| {
            let server = self.launch(number, self.folder(number, Some(stock))?, &[])?;
            wait_until(|| server.post(EVENTS, &joins).is_ok())?;
            server.ready()
        };
        let residents = on_both(start)?;
        for resident in &residents {
            let mut last = None;
            // A room that has just been loaded goes on warming up for some seconds.
            wait_until(|| {
                thread::sleep(50 * POLLING);
                let busy = resident.busy().unwrap_or_default();
                last.replace(busy).is_some_and(|last| busy - last < 5 * POLLING)
            })?;
        }
        Ok(residents)
    }

    /// The joins of both residents' users, just before the partition, one a line.
    fn joins(&self) -> Result<String> {
        let (mut last, mut lines) = (self.last_common.clone(), String::new());
        for key in &self.signing_keys[..2] {
            let user = format!("@user:{}", key.server());
            let join = Template {
                room_id: self.harbor.manifest.room_id.clone(),
                sender: user.clone(),
                event_type: "m.room.member".into(),
                state_key: Some(user),
                content: r#"{"membership":"join"}"#.into(),
                prev_events: vec![last.id()],
                auth_events: self.settings.clone(),
                depth: last.depth() + 1,
                origin_server_ts: last.origin_server_ts() + 1,
            };
            last = join.build(last.version())?.sign(key);
            lines += &(last.to_json() + "\n");
        }
        Ok(lines)
    }

    fn folder(&self, number: usize, stock: Option<&Path>) -> Result<TempDir> {
        let folder = tempfile::tempdir()?;
        if let Some(stock) = stock {
            let (data, room_id) = (folder.path().join("data"), &*self.harbor.manifest.room_id);
            copy_folder(stock, &data)?;
            preload_residents(&data, &room_id.into(), vec![self.name(1 - number).into()])?;
        }
        let key = self.signing_keys[number].to_file_text();
        std::fs::write(folder.path().join("signing.key"), key)?;
        Ok(folder)
    }

    fn launch(&self, number: usize, folder: TempDir, more: &[&str]) -> Result<Server> {
        let name = self.name(number);
        let proxy = self.network.connect(name)?;
        let usual = ["--trial", "--signing-key", "signing.key", "--listen", name, "--set", &proxy];
        Server::launch_on(name, folder, &self.keys, Cores::Any(4), &[&usual, more].concat())
    }

    fn post(&self, server: &Server, range: Range<usize>) -> Result<()> {
        let lines = Vec::from_iter(lines(self.harbor, range)?);
        let post = |lines: &[String]| server.post(EVENTS, &lines.join("\n"));
        lines.chunks(LINES_IN_A_REQUEST).try_for_each(post)
    }

    fn seal(&self, server: &Server, event: &EventId) -> Result<String> {
        let answer = server.get(&self.path(&format!("state/{event}?inline=false")))?;
        let answer: Value = serde_json::from_str(&answer)?;
        Ok(answer["seal"].as_str().context("the answer has no seal")?.into())
    }

    fn agree<'e>(
        &self,
        [first, second]: [&Server; 2],
        events: impl IntoIterator<Item = &'e EventId>,
    ) -> Result<bool> {
        let agree = |all: bool, id| Ok(all && self.seal(first, id)? == self.seal(second, id)?);
        events.into_iter().try_fold(true, agree)
    }

    fn received_bytes(&self, number: usize) -> u64 {
        self.network.traffic(self.name(number)).received_bytes
    }

    fn name(&self, number: usize) -> &str {
        self.signing_keys[number].server()
    }

    fn path(&self, rest: &str) -> String {
        room_path(&self.harbor.manifest.room_id, rest)
    }
}

fn report_costs(server: &Server, busy_before: Option<Duration>, report: &mut Report) {
    if let Some((before, after)) = busy_before.zip(server.busy()) {
        report.time("processor time", after - before);
    }
    if let Some(bytes) = server.peak_memory() {
        report.aim("peak memory", bytes as f64 / 1048576.0, "MiB", Target::AtMost(650.0));
    }
}

fn on_both<T: Send>(work: impl Fn(usize) -> Result<T> + Sync) -> Result<[T; 2]> {
    thread::scope(|scope| {
        let second = scope.spawn(|| work(1));
        Ok([work(0)?, second.join().expect("no panic")?])
    })
}

fn wait_until(mut is_done: impl FnMut() -> bool) -> Result<()> {
    let began = Instant::now();
    while !is_done() {
        ensure!(began.elapsed() < PATIENCE, "nothing has happened for {PATIENCE:?}");
        thread::sleep(POLLING);
    }
    Ok(())
}
