//! The rooms of a run, and the order in which their events are posted.

use std::collections::VecDeque;
use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rayon::prelude::*;
use roomstate_event::{EventId, Keys, Pdu, RoomVersion, SigningKey, Template};
use roomstate_testkit::generate::{Manifest, Recipe, Shape, generate};
use roomstate_testkit::hostile;

/// The number of the generated room, which is the largest.
pub const MAIN: usize = 0;
/// How many events of a room are held back, each for up to `LONGEST_WITHHELD`.
const WITHHELD: usize = 12;
const LONGEST_WITHHELD: Duration = Duration::from_secs(4);
/// How many auth events a jumbled schedule holds back.
const WITHHELD_WHEN_JUMBLED: usize = 3;

pub struct TestRoom {
    pub id: String,
    pub version: RoomVersion,
    /// The events that clients are to post, ancestors first.
    pub events: Vec<Pdu>,
    /// The resident that created the room. Such a room has only events that the servers make.
    pub home: Option<usize>,
}

/// The rooms that exist before any server does.
pub struct Rooms {
    pub rooms: Vec<TestRoom>,
    /// What servers need as `--keys`.
    pub keys: Keys,
    /// The key of the server that created the main room.
    pub founder: SigningKey,
}

/// An event to post, and when.
#[derive(Clone, Copy)]
pub struct Due {
    pub at: Duration,
    pub room: usize,
    pub event: usize,
}

impl Rooms {
    /// #open-harbor in small or from a folder, and two hostile rooms.
    pub fn new(seed: u64, scale: f64, folder: Option<&Path>) -> Result<Self> {
        let (events, manifest) = match folder {
            Some(folder) => read_room(folder)?,
            None => {
                let room =
                    generate(&Recipe::new(Shape::Harbor, hostile::version_of(seed), scale, seed))?;
                (room.events, room.manifest)
            }
        };
        let servers = manifest.servers();
        let founder = servers.signing_keys().iter().find(|key| key.server() == events[0].origin());
        let founder = founder.context("the manifest is of another room")?.clone();
        let (mut keys, mut rooms) = (servers.keys(), vec![TestRoom::of(events)]);
        for version in [RoomVersion::ALL[seed as usize % 6], RoomVersion::V12] {
            let room = hostile::long_room(seed, version, 3);
            for (server, key_id, key) in room.keys.iter() {
                keys.insert(server, key_id, *key);
            }
            rooms.push(TestRoom::of(room.pdus));
        }
        Ok(Self { rooms, keys, founder })
    }

    /// Nothing but one small hostile room.
    pub fn hostile(seed: u64) -> Self {
        let room = hostile::room_of(seed);
        let founder = hostile::signing_key(room.pdus[0].origin());
        Self { rooms: vec![TestRoom::of(room.pdus)], keys: room.keys, founder }
    }
}

impl TestRoom {
    pub fn of(events: Vec<Pdu>) -> Self {
        Self { id: events[0].room_id().into(), version: events[0].version(), events, home: None }
    }

    /// A new message from the creator of a generated room, with any parents at all.
    pub fn message(&self, parents: Vec<EventId>, founder: &SigningKey) -> Pdu {
        let implied = usize::from(self.version.room_id_is_create_id());
        let template = Template {
            room_id: self.id.clone(),
            sender: self.events[0].sender().into(),
            event_type: "m.room.message".into(),
            content: format!(r#"{{"body":"{:x}"}}"#, rand::random::<u64>()),
            prev_events: parents,
            auth_events: self.events[implied..2].iter().map(Pdu::id).collect(),
            depth: 3,
            origin_server_ts: self.events[0].origin_server_ts(),
            ..Template::default()
        };
        template.build(self.version).expect("a plain message is valid").sign(founder)
    }
}

/// When each event is due, earliest first: in bursts, out of order, and some auth events late.
pub fn schedule(rooms: &[TestRoom], length: Duration, random: &mut impl Rng) -> VecDeque<Due> {
    let mut all = Vec::new();
    for (number, room) in rooms.iter().enumerate().filter(|(_, room)| room.home.is_none()) {
        let count = room.events.len();
        let disorder = if number == MAIN { 0.3 } else { length.as_secs_f64() / 5.0 };
        let mut times: Vec<Duration> = (0..count)
            .map(|event| {
                let even = event as f64 / count as f64;
                // Ten swells, between a standstill and twice the mean rate.
                let swell = 20.0 * std::f64::consts::PI;
                let uneven = even + (even * swell).sin() / swell;
                length.mul_f64(0.8 * uneven)
                    + Duration::from_secs_f64(disorder * random.random::<f64>())
            })
            .collect();
        for _ in 0..WITHHELD {
            let citer = random.random_range(0..count);
            let cited = |event: &Pdu| room.events[citer].auth_events().contains(&event.id());
            if let Some(late) = room.events[..citer].iter().rposition(cited) {
                times[late] += LONGEST_WITHHELD.mul_f64(random.random());
            }
        }
        all.extend(times.into_iter().enumerate().map(|(event, at)| Due {
            at,
            room: number,
            event,
        }));
    }
    all.sort_by_key(|due| due.at);
    all.into()
}

/// A schedule for a small main room alone, which can be jumbled much more.
pub fn jumbled_schedule(events: &[Pdu], length: Duration, random: &mut impl Rng) -> VecDeque<Due> {
    let disorder = *[0.02, 0.1, 0.5].choose(random).unwrap_or(&0.0);
    let due = |event| 0.7 * event as f64 / events.len() as f64 + disorder * random.random::<f64>();
    let mut shares: Vec<f64> = (0..events.len()).map(due).collect();
    // Until the create event has come, all else is parked. That is worth only a part of a run.
    shares[0] = shares[0].min(0.2);
    let is_cited =
        |late: &usize| events.iter().any(|it| it.auth_events().contains(&events[*late].id()));
    for late in (4..events.len()).filter(is_cited).choose_multiple(random, WITHHELD_WHEN_JUMBLED) {
        shares[late] += 0.4 * random.random::<f64>();
    }
    let due = |(event, share)| Due { at: length.mul_f64(share), room: MAIN, event };
    let mut all: Vec<_> = shares.into_iter().enumerate().map(due).collect();
    all.sort_by_key(|due| due.at);
    all.into()
}

fn read_room(folder: &Path) -> Result<(Vec<Pdu>, Manifest)> {
    let manifest = Manifest::read(folder)?;
    let mut lines = BufReader::new(File::open(folder.join("events.jsonl"))?).lines();
    let mut events = Vec::with_capacity(manifest.events);
    while let batch @ [_, ..] = &lines.by_ref().take(1 << 14).collect::<Result<Vec<_>, _>>()?[..] {
        let parse = |line: &String| Pdu::parse(line.as_bytes(), manifest.room_version);
        events.extend(batch.par_iter().map(parse).collect::<Result<Vec<_>, _>>()?);
    }
    Ok((events, manifest))
}
