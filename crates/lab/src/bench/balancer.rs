//! What a second server gains, behind a real HAProxy with the settings of `dist/haproxy.cfg`.
//!
//! Each server has one core. HAProxy has others, and stands in front of the lone server too.
//! Rooms are busy in proportion to their sizes, so the server with the larger share sets the pace.

use std::collections::HashMap;
use std::fs;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use rand::SeedableRng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;
use roomstate_certificate::RoomRef;
use roomstate_room::Room;

use super::joining::newcomer::{Claimed, catch_up, join};
use super::joining::runtime;
use super::joining::scene::{Scene, client};
use super::report::{Report, Target, quantile};
use super::server::{Server, get};
use super::workload::Workload;
use crate::loopback::{Process, eventually, free_port};

const SETTINGS: &str = include_str!("haproxy.cfg");
const ROOMS: usize = 200;
/// How many of the busiest rooms an operator places by hand.
const PLACED: usize = 20;
/// Each sends its next request when it has its answer.
const CLIENTS: usize = 64;
const JOINING: Duration = Duration::from_secs(8);
const NEARLY_DOUBLE: Target = Target::AtLeast(1.8);

/// The servers, and HAProxy in front of them.
struct Site {
    servers: Vec<Server>,
    /// Of the local API.
    url: String,
    _haproxy: Process,
}

pub fn run(scale: f64, seed: u64, report: &mut Report) -> Result<()> {
    if Command::new("haproxy").arg("-v").output().is_err() {
        eprintln!("haproxy is not installed, so this suite is left out");
        return Ok(());
    }
    let mut workload = Workload::new(ROOMS, scale, seed)?;
    let scene = Arc::new(Scene::new(workload.keys.clone(), &mut ChaCha8Rng::seed_from_u64(seed))?);
    let rooms: Vec<_> = workload.rooms.iter().map(|room| (room.room_ref(), room.len())).collect();
    report.figure(
        "events, in 200 rooms of sizes 1, 1/2 and so on",
        workload.events.len() as f64,
        "",
    );

    let mut measure = |layout: &str, servers: usize, map: &str, report: &mut Report| {
        let folder = tempfile::tempdir()?;
        let site = Site::start(&scene, servers, map, folder.path())?;
        site.measure(layout, &scene, &rooms, &mut workload, report)
    };
    let alone = measure("one server", 1, "", report)?;
    for (layout, map) in [("two, by hash", ""), ("two, 20 rooms placed", &place(&rooms[..PLACED]))]
    {
        let rates = measure(layout, 2, map, report)?;
        for (what, (two, one)) in ["events", "joins"].iter().zip(rates.iter().zip(alone)) {
            report.aim(
                &format!("{layout}: {what}, against one"),
                two / one,
                "times",
                NEARLY_DOUBLE,
            );
        }
    }
    Ok(())
}

/// A map that gives each room, the largest first, to the server that has less so far.
fn place(rooms: &[(RoomRef, usize)]) -> String {
    let mut loads = [0, 0];
    let line = |(room, events): &(RoomRef, usize)| {
        let server = usize::from(loads[1] < loads[0]);
        loads[server] += events;
        format!("{} {server}\n", room.room_id.trim_start_matches('!'))
    };
    rooms.iter().map(line).collect()
}

impl Site {
    fn start(scene: &Scene, count: usize, map: &str, folder: &Path) -> Result<Self> {
        let address = || anyhow::Ok(format!("127.0.0.1:{}", free_port()?));
        let (mut servers, mut command, api) = (Vec::new(), Command::new("haproxy"), address()?);
        for number in 0..count {
            let listen = address()?;
            let server = scene.start(tempfile::tempdir()?.path(), &listen, number)?;
            // A lone server stands for both.
            for place in number..2 {
                command.env(format!("FEDERATION_{place}"), &listen);
                command.env(format!("API_{place}"), server.url.trim_start_matches("http://"));
            }
            servers.push(server);
        }
        let key = rcgen::KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?;
        let certificate = rcgen::CertificateParams::new(["127.0.0.1".into()])?.self_signed(&key)?;
        fs::write(folder.join("site.pem"), certificate.pem() + &key.serialize_pem())?;
        fs::write(folder.join("rooms.map"), map)?;
        fs::write(folder.join("haproxy.cfg"), SETTINGS)?;
        fs::write(folder.join("threads.cfg"), "global\n    nbthread 6\n")?;
        command.envs([("FEDERATION", scene.resident.server()), ("API", &api)]);
        command.envs([("CERTIFICATE", "site.pem"), ("ROOMS", "rooms.map")]);
        command.args(["-f", "threads.cfg", "-f", "haproxy.cfg"]).current_dir(folder);
        let (log, url) = (folder.join("log"), format!("http://{api}"));
        let mut haproxy = Process::start(command, &log)?;
        eventually("HAProxy listens", || match haproxy.has_ended() {
            true => Ok(Err(anyhow::anyhow!("HAProxy has exited: {}", fs::read_to_string(&log)?))),
            false => get(&format!("{url}/health")).map(Ok),
        })??;
        Ok(Self { servers, url, _haproxy: haproxy })
    }

    /// Events a second, and then joins a second in the rooms that those have made.
    fn measure(
        &self,
        layout: &str,
        scene: &Arc<Scene>,
        rooms: &[(RoomRef, usize)],
        workload: &mut Workload,
        report: &mut Report,
    ) -> Result<[f64; 2]> {
        let name = |what: &str| format!("{layout}: {what}");
        let sent = workload.send(&self.url, CLIENTS, 1)?;
        report.figure(&name("events a second"), sent.rate, "");
        report.time(&name("acknowledged, p99"), quantile(&sent.times, 0.99));
        report.check(&name("every state is right"), workload.is_held_at(&self.url)?);
        let mut most = 0;
        for server in &self.servers {
            let is_held = |room: &&(RoomRef, usize)| {
                server
                    .get(&format!("/_roomstate/v1/rooms/{}/state?inline=false", room.0.room_id))
                    .is_ok()
            };
            most = most.max(rooms.iter().filter(is_held).map(|(_, events)| events).sum());
        }
        let share = 100.0 * most as f64 / workload.events.len() as f64;
        report.figure(&name("the busier server's share"), share, "%");

        let (claims, times): (Vec<_>, Vec<_>) = runtime()?.block_on(keep_joining(scene, rooms))?;
        let joins = times.len() as f64 / JOINING.as_secs_f64();
        report.figure(&name("joins a second"), joins, "");
        report.time(&name("joined, p99"), quantile(&times, 0.99));
        let mut oracles: HashMap<_, &mut Room<_>> = HashMap::new();
        for (oracle, (_, events)) in workload.rooms.iter_mut().zip(rooms) {
            catch_up(oracle, &self.url, *events)?;
            oracles.insert(oracle.create_id(), oracle);
        }
        let is_true =
            |it: &Claimed| oracles.get_mut(&it.create()).is_some_and(|room| it.is_true(room));
        report.check(&name("every welcome is true"), claims.iter().all(is_true));
        Ok([sent.rate, joins])
    }
}

/// Joins over new TLS connections, each with how long it took.
async fn keep_joining(
    scene: &Arc<Scene>,
    rooms: &[(RoomRef, usize)],
) -> Result<(Vec<Claimed>, Vec<Duration>)> {
    let end = Instant::now() + JOINING;
    let clients = scene.acquaintances.iter().take(CLIENTS).map(|key| {
        let (key, scene, rooms) = (key.clone(), scene.clone(), rooms.to_vec());
        tokio::spawn(async move {
            let mut joined = Vec::new();
            while let start = Instant::now()
                && start < end
            {
                let (room, _) = rooms.choose_weighted(&mut rand::rng(), |(_, events)| *events)?;
                let claimed = join(&client(&key, false)?, &scene.resident, room).await?;
                joined.push((claimed, start.elapsed()));
            }
            anyhow::Ok(joined)
        })
    });
    let joined = futures::future::try_join_all(clients).await?;
    Ok(joined.into_iter().collect::<Result<Vec<_>>>()?.into_iter().flatten().unzip())
}
