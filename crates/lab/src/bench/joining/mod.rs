//! How many verified joins one resident serves, without network delay.
//!
//! Joins are timed from when they were due.

pub mod newcomer;
pub mod newcomers;
pub mod scene;

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use clap::ValueEnum;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use roomstate_certificate::At;
use roomstate_room::{Position, Room};
use roomstate_store::FileLog;
use tempfile::TempDir;
use tokio::runtime::{Builder, Runtime};

use self::newcomers::{NEVER, Newcomers, SECONDS, Visitors};
use self::scene::{Scene, load};
use super::harbor::Harbor;
use super::report::{Report, Target, quantile};
use super::server::Server;

const RATES: [usize; 9] = [250, 500, 750, 1000, 1250, 1500, 2000, 2500, 3000];
const P99: Duration = Duration::from_millis(50);
/// Once a tenth are this late, the resident is past its limit, and no higher rate is tried.
const OVERRUN: Duration = Duration::from_millis(200);
/// Witnesses are asked about the parents of this many of the newest events.
const QUESTIONS: usize = 64;

/// The room as a data folder for residents, and a second time to check their answers.
pub struct Stock {
    /// Who takes part.
    pub scene: Arc<Scene>,
    /// The data folder.
    pub folder: TempDir,
    /// The second room.
    pub oracle: Room<FileLog>,
}

pub fn run(
    harbor: &Harbor,
    seed: u64,
    only: &[Visitors],
    cores: usize,
    report: &mut Report,
) -> Result<()> {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let Stock { scene, folder, mut oracle } = Stock::new(harbor, &mut random)?;
    let events = oracle.len();
    let parents_of =
        |position| At::heads(oracle.prev_events_at(position).map(|parent| oracle.id_at(parent)));
    let questions: Vec<_> =
        (1..events).map(Position::new).rev().take(QUESTIONS).map(parents_of).collect();
    for &visitors in if only.is_empty() { Visitors::value_variants() } else { only } {
        let servers = match visitors {
            Visitors::Copied => Vec::from(scene.start_pair(folder.path())?),
            _ if cores > 1 => vec![scene.start_on_cores(folder.path(), cores)?],
            _ => vec![scene.start(folder.path(), scene.resident.server(), 0)?],
        };
        let server = &servers[0];
        let claims = runtime()?.block_on(async {
            let newcomers =
                Newcomers::gather(&scene, oracle.room_ref(), visitors, questions.clone());
            let mut newcomers = newcomers.await?;
            grow(&mut newcomers, visitors.name(), (server, cores), &mut random, report).await?;
            anyhow::Ok(newcomers.claims)
        })?;
        newcomer::catch_up(&mut oracle, &server.url, events)?;
        let name = format!("{}: all {} answers are true", visitors.name(), claims.len());
        report.check(&name, !claims.is_empty() && claims.iter().all(|it| it.is_true(&mut oracle)));
    }
    Ok(())
}

/// The runtime for the newcomers, who take more processor time than the resident, and a socket
/// each.
pub fn runtime() -> Result<Runtime> {
    use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
    let files = getrlimit(Resource::Nofile);
    let _ = setrlimit(Resource::Nofile, Rlimit { current: files.maximum, ..files });
    // Or the table of descriptors would double, and stop every newcomer, while they are timed.
    let _ = rustix::io::fcntl_dupfd_cloexec(std::io::stderr(), 16_000);
    Ok(Builder::new_multi_thread().worker_threads(8).enable_all().build()?)
}

impl Stock {
    /// Resolves the room twice, side by side.
    pub fn new(harbor: &Harbor, random: &mut impl Rng) -> Result<Self> {
        let (scene, folder) = (Scene::new(harbor.keys.clone(), random)?, tempfile::tempdir()?);
        let oracle = std::thread::scope(|scope| {
            let oracle = scope.spawn(|| load(harbor, FileLog::scratch()?));
            roomstate_node::preload(folder.path(), scene.keys.clone(), |log| load(harbor, log))?;
            oracle.join().expect("no panic")
        })?;
        Ok(Self { scene: Arc::new(scene), folder, oracle })
    }
}

/// Raises the rate until the resident is overrun, and then sees whether it has recovered.
async fn grow(
    newcomers: &mut Newcomers,
    kind: &str,
    (server, cores): (&Server, usize),
    random: &mut impl Rng,
    report: &mut Report,
) -> Result<()> {
    let mut measure = async |rate: usize, when: &str| {
        let name = |what: &str| format!("{kind}, {rate} a second{when}: {what}");
        let busy = server.busy();
        let times = newcomers.arrive(rate, random).await?;
        let served: Vec<_> = times.iter().copied().filter(|took| *took != NEVER).collect();
        report.time(&name("p50"), quantile(&times, 0.5));
        report.time(&name("p99"), quantile(&times, 0.99));
        if served.len() < times.len() {
            report.figure(&name("served a second"), (served.len() / SECONDS) as f64, "");
            report.time(&name("p99 of those"), quantile(&served, 0.99));
        }
        if let Some((before, after)) = busy.zip(server.busy()) {
            report
                .time(&name("processor time each"), (after - before) / served.len().max(1) as u32);
        }
        anyhow::Ok(times)
    };
    let mut best = 0;
    for rate in RATES {
        let times = measure(rate, "").await?;
        best = if quantile(&times, 0.99) < P99 { rate } else { best };
        if quantile(&times, 0.9) > OVERRUN {
            break;
        }
    }
    measure(RATES[1], " again").await?;
    let name = format!("{kind}: a second with p99 under 50 ms");
    report.aim(&name, best as f64, "", Target::AtLeast(if cores < 8 { 1000.0 } else { 3000.0 }));
    Ok(())
}
