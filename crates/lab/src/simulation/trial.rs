//! One seed, from the first start to the verdict, in a process of its own.

use std::fs;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng as Random;
use roomstate_event::RoomVersion;
use roomstate_testkit::hostile;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::faults::attack::Plot;
use crate::faults::cast::{Cast, Servers};
use crate::faults::nemesis::Dealing;
use crate::faults::profile::SIMULATION;
use crate::faults::report::Report;
use crate::faults::rooms::{MAIN, Rooms, jumbled_schedule};
use crate::faults::scenario::{Plan, Run, judge};
use crate::faults::{comebacks, feeding, lone, many_rooms, merging, notaries};
use crate::misbehave::Conduct;
use crate::testbed::Testbed;
use crate::testbed::simulated::{simulate, simulate_at_cost, trace};

/// The file in the run's folder that has the trace.
pub const TRACE_FILE: &str = "trace.log";
/// How long faults keep beginning in one act.
const LENGTH: Duration = Duration::from_secs(10);
/// How long the servers then have to agree.
const PATIENCE: Duration = Duration::from_secs(120);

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

/// Makes the run of the chosen scenario, with its files in the current folder.
pub fn run(seed: u64, args: &super::Args) -> Result<Outcome> {
    let mut random = Random::seed_from_u64(seed);
    let mut clock = Random::from_rng(&mut random);
    let ended = if args.hostile {
        let plot = Plot::draw(&mut random);
        simulate(plot.names(), &mut clock, async |testbed| {
            let (clients, findings) = plot.run(testbed, random).await?;
            Ok((Report::new(seed, &clients.record(), findings), 1))
        })
    } else if args.members {
        let plot = if args.shared_rounds { feeding::Plot::Lead } else { feeding::Plot::Feeder };
        simulate(feeding::NAMES, &mut clock, async |testbed| {
            let (clients, findings) = feeding::run(testbed, plot, random).await?;
            Ok((Report::new(seed, &clients.record(), findings), 1))
        })
    } else if let Some(script) = comebacks::Script::chosen(args.comebacks, args.replica_gone) {
        simulate(comebacks::NAMES, &mut clock, async |testbed| {
            let (clients, findings) = comebacks::run(testbed, script, random).await?;
            Ok((Report::new(seed, &clients.record(), findings), 1))
        })
    } else if args.notaries {
        let plot = match args.notary_partitions {
            true => notaries::Plot::Partitions,
            false => notaries::Plot::LiesAndDeaths,
        };
        simulate(notaries::NAMES, &mut clock, async |testbed| {
            let (clients, findings) = notaries::run(testbed, plot, seed, random).await?;
            Ok((Report::new(seed, &clients.record(), findings), 1))
        })
    } else if args.merges {
        simulate_at_cost(merging::NAMES, merging::COST_OF_A_CONFLICT, &mut clock, async |testbed| {
            let (clients, findings) = merging::run(testbed, random).await?;
            Ok((Report::new(seed, &clients.record(), findings), 1))
        })
    } else {
        let cast = draw_cast(&mut random);
        simulate(cast.all() + lone::NAMES, &mut clock, async |testbed| {
            suffer(seed, cast, args.many_rooms, testbed, random).await
        })
    };
    let text = trace::take_text();
    fs::write(TRACE_FILE, &text)?;
    let (report, acts) = ended?;
    ensure!(!args.many_rooms || text.contains(many_rooms::UNLOADED), "no room was unloaded");
    ensure!(!args.shared_rounds || text.contains("has left a lead"), "no lead was followed");
    Ok(Outcome {
        passed: report.passed(),
        prolonged: acts > 1,
        digest: trace::digest(&text),
        text: report.to_string(),
        figures: serde_json::to_value(&report)?,
    })
}

fn draw_cast(random: &mut Random) -> Cast {
    Cast {
        residents: 3 + usize::from(random.random_bool(0.25)),
        newcomers: 1 + usize::from(random.random_bool(0.25)),
        liars: usize::from(random.random_bool(0.4)),
    }
}

/// Runs the fault scenario. Gives its report and the number of acts.
async fn suffer(
    seed: u64,
    cast: Cast,
    has_many_rooms: bool,
    testbed: Arc<dyn Testbed>,
    mut random: Random,
) -> Result<(Report, usize)> {
    testbed.note(&format!("seed {seed}: {cast:?}"));
    // Only a forged welcome gets as far as the count of witnesses.
    let conduct = if random.random() { Conduct::Lie } else { Conduct::Forge };
    let setup = |server| {
        let mut setup = cast.setup(server, testbed.names(), random.random_bool(0.6), conduct);
        setup.settings.extend(random.random_ratio(1, 3).then(|| "limits.room_queue=8".into()));
        if has_many_rooms {
            many_rooms::adapt(&mut setup);
        }
        setup
    };
    let (rooms, setups) = (Rooms::hostile(seed), (0..cast.all()).map(setup).collect());
    let servers = Servers::start(&*testbed, setups, Some(&rooms.keys))?;
    let plan = Plan {
        profile: &SIMULATION,
        cast,
        schedule: jumbled_schedule(&rooms.rooms[MAIN].events, LENGTH, &mut random),
        rooms,
        versions: match has_many_rooms {
            true => RoomVersion::ALL.repeat(many_rooms::ROOMS_PER_VERSION),
            false => vec![hostile::version_of(random.random::<u32>().into())],
        },
        length: LENGTH,
        patience: PATIENCE,
    };
    let run = Run::begin(plan, &servers, testbed.names(), random).await?;
    let clients = run.clients.clone();
    let acts = run.suffer(testbed, servers.machines, Dealing::SomeKinds).await?;
    let findings = judge(&clients)?;
    Ok((Report::new(seed, &clients.record(), findings), acts))
}
