//! `roomstate-lab scale`: the protocol of a whole federation in one process.
//!
//! The state machines of `roomstate-protocol` go through the schedule of `roomstate-lab storm`.
//! `sync`, `join`, `witness`, `feed`, `feeder` and `rounds` drive them as a server does. `room`, `costs`, `network` and
//! `gossip` are models. `docs/contributors/simulation.md` says what that can show, and what it cannot.

mod attack;
mod clock;
mod costs;
mod far_events;
mod feed;
mod feeder;
mod gossip;
mod join;
mod member;
mod network;
mod report;
mod resident;
mod room;
mod rounds;
mod sync;
mod waits;
mod witness;
mod world;

use std::cell::RefCell;
use std::process::ExitCode;
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::executor::LocalPool;
use roomstate_protocol::Timers;
use roomstate_protocol::parents::Effect;
use roomstate_protocol::timers::parents::ParentTimers;
use roomstate_protocol::timers::sync::SyncTimers;

use self::attack::Attack;
use self::clock::Clock;
use self::feed::Feeds;
use self::gossip::Gossip;
use self::join::{JoinRecord, Joining};
use self::network::{Server, time_of};
pub use self::report::{Report, Spread};
use self::room::EventIndex;
use self::sync::Syncing;
use self::waits::Waits;
use self::world::World;
use crate::storm::harborline::{Hardship, MIN_RESIDENTS, Weather};
use crate::storm::schedule::UserJoin;

/// Users go on joining for this long after the schedule, while the last newcomers finish.
const AFTERMATH_MS: u64 = 40_000;
const CONNECTION_COUNTS: Duration = Duration::from_secs(2);

/// Arguments of `roomstate-lab scale`.
#[derive(clap::Parser, Clone, Debug)]
pub struct Args {
    /// Decides the schedule, and every random choice in the run.
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// The number of servers that hold the room.
    #[arg(long, default_value_t = 1000)]
    residents: usize,
    /// The number of servers that join it, and stay members.
    #[arg(long, default_value_t = 3000)]
    newcomers: usize,
    /// The length of the storm in seconds. The partition heals after two fifths of it.
    #[arg(long, default_value_t = 600, value_parser = clap::value_parser!(u64).range(60..=86_400))]
    duration: u64,
    /// How many new users of the residents join in an hour.
    #[arg(long, default_value_t = 40_000)]
    users_per_hour: u64,
    /// How many events the two sides of the partition have made apart.
    #[arg(long, default_value_t = 50_000, value_parser = clap::value_parser!(u32).range(4096..=500_000))]
    conflicts: u32,
    /// Switches off one of the protocol's mechanisms, to show what it is for.
    #[arg(long)]
    without: Option<Mechanism>,
    /// What members at eight addresses send, for 90 seconds from the heal on.
    #[arg(long)]
    attack: Option<Attack>,
}

/// A mechanism that is switched off through its timers.
#[derive(Clone, Copy, Debug, clap::ValueEnum)]
enum Mechanism {
    /// Join templates stay on the parents from before a heal.
    PreHealParents,
    /// Lagging branches wait, and are merged together.
    DeferredMerges,
    /// If they are too many for one merge, each further merge waits too.
    MergeSeries,
    /// A pull goes past far events that have kept it waiting.
    PullPatience,
}

/// Runs the subcommand.
pub fn run(args: Args) -> Result<ExitCode> {
    let report = simulate(&args)?;
    print!("{report}");
    report.failures().iter().for_each(|failure| println!("FAILED: {failure}"));
    Ok(ExitCode::from(u8::from(!report.failures().is_empty())))
}

/// Runs one storm. The same arguments give the same report.
pub fn simulate(args: &Args) -> Result<Report> {
    let residents = args.residents;
    ensure!(residents >= MIN_RESIDENTS, "there must be {MIN_RESIDENTS} residents or more");
    let weather = Weather {
        seed: args.seed,
        machines: residents,
        residents,
        newcomers: args.newcomers,
        duration_ms: 1000 * args.duration,
        users_per_hour: args.users_per_hour,
        without: vec![Hardship::Attackers, Hardship::Cut, Hardship::SlowDisks],
    };
    let (tasks, timers) = (LocalPool::new(), timers_without(args.without));
    let (clock, conflicts) = (Clock::new(&tasks), args.conflicts as usize);
    let world = Rc::new(World::new(clock, weather.schedule(), conflicts, timers, args.seed));
    let (gossip, feeds) = (Rc::new(Gossip::new(world.clone())), Rc::new(Feeds::new(world.clone())));
    let (clock, schedule) = (&world.clock, &world.network.schedule);

    for server in 0..residents {
        clock.spawn(Syncing { world: world.clone(), gossip: gossip.clone(), server }.run());
        clock.spawn(feeds.publish(server));
        clock.spawn(gossip.clone().keep_taking_turns(server));
        clock.spawn(keep_sending_dummy_events(world.clone(), gossip.clone(), server));
    }
    let again =
        schedule.users.iter().map(|&it| UserJoin { at_ms: it.at_ms + schedule.duration_ms, ..it });
    for (number, user) in schedule.users.iter().copied().chain(again).enumerate() {
        let (world, gossip) = (world.clone(), gossip.clone());
        clock.call_at(time_of(user.at_ms), move || add_user(&world, &gossip, user.server, number));
    }
    let arrivals = schedule.arrivals.iter().filter(|it| schedule.is_honest(it.server));
    let joins = Vec::from_iter(arrivals.map(|it| (it.clone(), JoinRecord::default())));
    let joins = Rc::new(RefCell::new(joins));
    for (number, (arrival, _)) in joins.borrow().iter().cloned().enumerate() {
        let joining = Joining::new(world.clone(), gossip.clone(), arrival.clone());
        let (world, feeds, joins) = (world.clone(), feeds.clone(), joins.clone());
        clock.spawn(async move {
            world.clock.sleep_until(time_of(arrival.at_ms)).await;
            let record = joining.clone().run().await;
            joins.borrow_mut()[number].1 = record.clone();
            if let Some((join, sender, _)) = record.verified {
                world.clock.spawn(joining.send_first_message(join, sender));
                feeds.follow(arrival, join, sender).await;
            }
        });
    }
    args.attack.inspect(|attack| clock.spawn(attack.run(world.clone(), gossip.clone())));
    let waits = Waits::watch(&world);
    clock.spawn(keep_counting_connections(world.clone(), gossip));
    clock.run_until(tasks, time_of(schedule.duration_ms + AFTERMATH_MS));
    Ok(Report::new(&world, &feeds, &joins.borrow(), &waits.0.borrow()))
}

fn timers_without(mechanism: Option<Mechanism>) -> &'static Timers {
    const ZERO: Duration = Duration::ZERO;
    macro_rules! with {
        ($($name:ident: $value:expr),*) => {
            &const {
                let parents = ParentTimers { $($name: $value,)* ..ParentTimers::DEFAULT };
                Timers { parents, ..Timers::DEFAULT }
            }
        };
    }
    match mechanism {
        None => &Timers::DEFAULT,
        Some(Mechanism::PullPatience) => {
            &const {
                let sync = SyncTimers { far_events_patience: Duration::MAX, ..SyncTimers::DEFAULT };
                Timers { sync, ..Timers::DEFAULT }
            }
        }
        Some(Mechanism::PreHealParents) => with!(longest_pre_heal: ZERO),
        Some(Mechanism::MergeSeries) => with!(longest_merge_series: ZERO),
        Some(Mechanism::DeferredMerges) => with!(
            merge_quiet_period: ZERO..=ZERO,
            merge_overdue: ZERO,
            feed_merge_overdue: ZERO
        ),
    }
}

/// A new user of a resident joins the room, if that resident is up.
fn add_user(world: &World, gossip: &Rc<Gossip>, server: Server, number: usize) {
    if !world.network.is_up(server) {
        return;
    }
    let now = world.clock.time();
    let parents =
        world.room(server).choose(&world.events.borrow(), |it, room| it.for_event(now, room));
    send_event(world, gossip, (server, number), parents, Effect::Joins);
    world.residents[server].dummy_inbox.send(());
}

/// Makes the merges that a resident leaves to a dummy event, as a large room does.
async fn keep_sending_dummy_events(world: Rc<World>, gossip: Rc<Gossip>, server: Server) {
    let mut inbox = world.residents[server].dummy_inbox.open();
    while world.clock.next(&mut inbox, None).await.is_some() {
        if !world.network.is_up(server) || !world.room(server).wants_dummy_event() {
            continue;
        }
        while !world.room(server).with_parents(&world.events.borrow(), |it, room| {
            let now = world.clock.time();
            it.may_send_dummy_event(now, room, world.residents[server].far_events.is_busy(now))
        }) {
            world.clock.sleep(world.timers.retry_hint).await;
        }
        let parents = world.room(server).choose(&world.events.borrow(), |it, room| {
            it.for_dummy_event(world.clock.time(), room).unwrap_or_default()
        });
        if !parents.is_empty() {
            send_event(&world, &gossip, (server, 0), parents, Effect::Message);
        }
    }
}

/// Has a resident make an event for the user with this number, and spread it.
fn send_event(
    world: &World,
    gossip: &Rc<Gossip>,
    (server, user): (Server, usize),
    parents: Vec<EventIndex>,
    effect: Effect,
) {
    let (mut events, unix_ms) = (world.events.borrow_mut(), world.clock.now().unix_ms);
    world.network.charge(server, world.room(server).resolve(&events, &parents));
    let sender = format!("@user{user}:{}", world.network.name(server));
    let event = events.add(None, parents, effect, sender.into(), unix_ms);
    drop(events);
    gossip.publish(server, event);
}

async fn keep_counting_connections(world: Rc<World>, gossip: Rc<Gossip>) {
    loop {
        world.clock.sleep(CONNECTION_COUNTS).await;
        world.network.count_connections(|server| gossip.links(server).len());
    }
}
