//! What a live heal costs one resident, when every server merges all the heads that it has.
//!
//!     cargo run --release -p roomstate-store --example heal -- DATABASE SIDE SIDE SEED THREADS
//!
//! `roomstate-lab storm --prepare` writes the three files. Nothing is committed to the database.

use std::error::Error;
use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::sync::{Condvar, Mutex};
use std::time::{Duration, Instant};
use std::{env, thread};

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use roomstate_event::{EventId, MAX_PREV_EVENTS, Pdu, Template};
use roomstate_room::{Position, Room};
use roomstate_store::Database;

type Result<T> = std::result::Result<T, Box<dyn Error>>;

/// Time is counted in events, of which a burst has 70 a second.
const EVENTS: usize = 1000;
const SERVERS: usize = 100;
/// By when every server has the other side's backlog.
const HEALED: usize = 560;
/// How long a server takes to get it.
const PULL: usize = 140;
/// How long an event may take to reach a server.
const LAG: usize = 140;
const BOTH: u8 = 0b11;

/// An event since the heal, or a head from before it.
struct Sent {
    id: EventId,
    at: usize,
    /// A bit for each side that it descends from.
    sides: u8,
    parents: Vec<usize>,
}

struct Heal {
    room: Room<Database>,
    random: StdRng,
    backlogs: [Vec<EventId>; 2],
    /// By server, when it begins to get the other side's backlog.
    pulls: Vec<usize>,
    sent: Vec<Sent>,
    times: Vec<Duration>,
}

fn main() -> Result<()> {
    let arguments: Vec<_> = env::args().skip(1).collect();
    let [database, left, right, seed, threads] = &arguments[..] else {
        return Err("usage: heal DATABASE SIDE SIDE SEED THREADS".into());
    };
    let (heal, threads) = (Heal::begin(database, [left, right], seed.parse()?)?, threads.parse()?);

    // A server's jobs run on whichever thread of a pool is free, and the allocator notices.
    let (heal, turn) = (Mutex::new(heal), Condvar::new());
    let work = |thread: usize| {
        for now in (thread..EVENTS).step_by(threads) {
            let mut heal =
                turn.wait_while(heal.lock().unwrap(), |it| it.times.len() < now).unwrap();
            heal.step(now).unwrap();
            turn.notify_all();
        }
    };
    thread::scope(|scope| (0..threads).for_each(|thread| drop(scope.spawn(move || work(thread)))));

    let Heal { mut room, mut times, .. } = heal.into_inner()?;
    let total: Duration = times.iter().sum();
    let slow = times.iter().filter(|time| time.as_millis() >= 50).count();
    times.sort_unstable();
    let [p50, p90, most] = [EVENTS / 2, EVENTS * 9 / 10, EVENTS - 1].map(|at| times[at]);
    println!(
        "{total:.1?} in all; p50 {p50:.1?}, p90 {p90:.1?}, most {most:.1?}; {slow} over 50 ms"
    );
    println!("after the heal: {}", memory()?);
    println!("last seal: {}", room.record(&room.id_at(room.end().back(1)))?.link().seal);
    Ok(())
}

impl Heal {
    fn begin(database: &str, files: [&String; 2], seed: u64) -> Result<Self> {
        let start = Instant::now();
        let mut room = Room::restore(Database::open(database.as_ref())?)?;
        room.state_hash(room.state_before(&room.id_at(room.end().back(1)))?);
        println!("restored in {:.2?}: {}", start.elapsed(), memory()?);
        while room.is_folded() {
            room.unfold_some();
        }
        println!("unfolded after {:.2?}: {}", start.elapsed(), memory()?);
        let (mut sent, mut backlogs) = (Vec::<Sent>::new(), [Vec::new(), Vec::new()]);
        for (side, file) in files.into_iter().enumerate() {
            let mut inserting = Duration::ZERO;
            for line in BufReader::new(File::open(file)?).lines() {
                let (event, start) =
                    (Pdu::parse(line?.as_bytes(), room.version())?, Instant::now());
                room.insert(&event)?;
                inserting += start.elapsed();
                backlogs[side].push(event.id());
            }
            println!(
                "side {side}, {} events in {inserting:.2?}: {}",
                backlogs[side].len(),
                memory()?
            );
            let mut heads = room.heads();
            heads.retain(|head| sent.iter().all(|it| it.id != *head));
            sent.extend(heads.into_iter().map(|id| Sent {
                id,
                at: 0,
                sides: 1 << side,
                parents: Vec::new(),
            }));
        }
        let mut random = StdRng::seed_from_u64(seed);
        let pulls = (0..SERVERS).map(|_| random.random_range(0..HEALED - PULL)).collect();
        Ok(Self { room, random, backlogs, pulls, sent, times: Vec::new() })
    }

    /// Some server lets a user join, and the resident takes that in.
    fn step(&mut self, now: usize) -> Result<()> {
        let Self { room, random, sent, .. } = self;
        let server = random.random_range(0..SERVERS);
        let (side, pulled) = (server % 2, now.saturating_sub(self.pulls[server]));
        let has = if pulled >= PULL { BOTH } else { 1 << side };
        let parents = heads_among(sent, has, now.saturating_sub(random.random_range(0..LAG)));
        let mut sides = parents.iter().fold(0, |sides, &it| sides | sent[it].sides);
        let mut prev: Vec<_> = parents.iter().map(|&it| sent[it].id).collect();
        if (1..PULL).contains(&pulled) {
            let backlog = &self.backlogs[1 - side];
            prev.push(backlog[backlog.len() * pulled / PULL]);
            sides = BOTH;
        }
        // One in ten is a user that the room knows.
        let user = match random.random_ratio(1, 10) {
            true => room.sender_at(Position::new(random.random_range(0..room.len()))).to_owned(),
            false => format!("@user{now}:server{server}.example"),
        };
        let start = Instant::now();
        let id = join(room, user, prev, now)?;
        self.times.push(start.elapsed());
        sent.push(Sent { id, at: now + 1, sides, parents });
        Ok(())
    }
}

/// The heads of a server that has these sides, and the events up to that time.
fn heads_among(sent: &[Sent], sides: u8, until: usize) -> Vec<usize> {
    let mut is_head = vec![false; sent.len()];
    for (index, event) in sent.iter().enumerate() {
        if event.at <= until && event.sides & !sides == 0 {
            is_head[index] = true;
            event.parents.iter().for_each(|&parent| is_head[parent] = false);
        }
    }
    (0..sent.len()).rev().filter(|&index| is_head[index]).take(MAX_PREV_EVENTS - 1).collect()
}

fn join(
    room: &mut Room<Database>,
    user: String,
    prev: Vec<EventId>,
    now: usize,
) -> Result<EventId> {
    let state = room.state_after(&prev)?;
    let mut template = Template {
        room_id: room.room_id().into(),
        sender: user.clone(),
        event_type: "m.room.member".into(),
        state_key: Some(user),
        content: r#"{"membership":"join"}"#.into(),
        prev_events: prev,
        auth_events: Vec::new(),
        depth: 1,
        origin_server_ts: 1_800_000_000_000 + now as i64,
    };
    template.auth_events = room.auth_events_for(state, &template.build(room.version())?);
    let event = template.build(room.version())?;
    room.insert(&event)?;
    Ok(event.id())
}

fn memory() -> Result<String> {
    let status = fs::read_to_string("/proc/self/status")?;
    let mib = |name: &str| {
        let line = status.lines().find_map(|line| line.strip_prefix(name))?;
        Some(line.split_whitespace().next()?.parse::<u64>().ok()? / 1024)
    };
    let [now, peak] = ["VmRSS:", "VmHWM:"].map(|name| mib(name).unwrap_or_default());
    Ok(format!("{now} MiB, peak {peak} MiB"))
}
