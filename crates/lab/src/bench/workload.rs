//! Many rooms of uneven size, and clients that send their events to a local API.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use roomstate_api::{Api, Response};
use roomstate_event::{Keys, RoomVersion};
use roomstate_federation::escape;
use roomstate_room::Room;
use roomstate_store::FileLog;
use roomstate_testkit::generate::{Recipe, Shape, generate};
use serde_json::Value;

use super::rooms::{begin, fill};
use super::server::get;

/// Refused clients come back much sooner than they are told to, as the worst ones do.
const IMPATIENCE: Duration = Duration::from_millis(200);

/// Rooms of sizes 1, 1/2, 1/3 and so on.
pub struct Workload {
    /// The keys that signed their events.
    pub keys: Keys,
    /// The rooms, resolved offline.
    pub rooms: Vec<Room<FileLog>>,
    /// The events of all of them, interleaved, each with its room's ID.
    pub events: Vec<(String, String)>,
    /// Each room's ID with its state hash after those.
    finals: Vec<(String, String)>,
}

/// How sending a workload went.
pub struct Sent {
    /// Events a second.
    pub rate: f64,
    /// How long each request took to be acknowledged, with its retries.
    pub times: Vec<Duration>,
    /// How many were answered with 429.
    pub refusals: usize,
}

impl Workload {
    /// The largest room is the ordinary one at `scale`.
    pub fn new(rooms: usize, scale: f64, seed: u64) -> Result<Self> {
        let (keys, mut timeline) = (Keys::default(), Vec::new());
        let mut workload = Self { keys, rooms: Vec::new(), events: Vec::new(), finals: Vec::new() };
        let mut seed = seed;
        while workload.rooms.len() < rooms {
            seed += 1;
            let scale = scale / (workload.rooms.len() + 1) as f64;
            let generated = generate(&Recipe::new(Shape::Ordinary, RoomVersion::V12, scale, seed))?;
            let keys = generated.servers.keys();
            // Two seeds can make up the same name for different keys.
            if keys.iter().any(|(server, key_id, _)| workload.keys.get(server, key_id).is_some()) {
                continue;
            }
            let (mut room, events) = (begin(&generated.events)?, &generated.events);
            fill(&mut room, events)?;
            let state = room.state_after(&room.heads())?;
            workload.finals.push((room.room_id().to_string(), room.state_hash(state).to_string()));
            for (server, key_id, key) in keys.iter() {
                workload.keys.insert(server, key_id, *key);
            }
            timeline.extend(events.iter().enumerate().map(|(at, event)| {
                ((at << 32) / events.len(), (room.room_id().to_string(), event.to_json()))
            }));
            workload.rooms.push(room);
        }
        timeline.sort_by_key(|(moment, _)| *moment);
        workload.events = timeline.into_iter().map(|(_, event)| event).collect();
        Ok(workload)
    }

    /// Sends every event, as fast as that many clients can. A request names the room of its first
    /// event, which is all that a load balancer looks at.
    pub fn send(&self, url: &str, clients: usize, batch: usize) -> Result<Sent> {
        let request = |events: &[(String, String)]| {
            let lines: Vec<_> = events.iter().map(|(_, line)| line.as_str()).collect();
            (format!("/_roomstate/v1/events?room={}", escape(&events[0].0)), lines.join("\n"))
        };
        let requests: Vec<_> = self.events.chunks(batch).map(request).collect();
        let (next, refusals) = (AtomicUsize::new(0), AtomicUsize::new(0));
        let client = || {
            let (api, mut times) = (Api::new(url, None), Vec::new());
            while let Some((path, body)) = requests.get(next.fetch_add(1, Relaxed)) {
                let start = Instant::now();
                while !save(&api, path, body)? {
                    refusals.fetch_add(1, Relaxed);
                    thread::sleep(IMPATIENCE);
                }
                times.push(start.elapsed());
            }
            anyhow::Ok(times)
        };
        let start = Instant::now();
        let times = thread::scope(|scope| {
            let clients: Vec<_> = (0..clients).map(|_| scope.spawn(client)).collect();
            clients.into_iter().map(|it| it.join().expect("no panic")).collect::<Result<Vec<_>>>()
        })?;
        let rate = self.events.len() as f64 / start.elapsed().as_secs_f64();
        Ok(Sent { rate, times: times.concat(), refusals: refusals.into_inner() })
    }

    /// Whether every room's current state at the local API is the offline one.
    pub fn is_held_at(&self, url: &str) -> Result<bool> {
        let mut right = true;
        for (room_id, state_hash) in &self.finals {
            let answer = get(&format!("{url}/_roomstate/v1/rooms/{room_id}/state?inline=false"))?;
            right &= serde_json::from_str::<Value>(&answer)?["state_hash"] == **state_hash;
        }
        Ok(right)
    }
}

/// Whether the events were acknowledged, or else refused with a retry hint.
fn save(api: &Api, path: &str, events: &str) -> Result<bool> {
    let Response { status, has_retry_hint, body } = api.exchange("POST", path, events)?;
    match status {
        200 if body.contains(r#""refused":[]"#) => Ok(true),
        429 if has_retry_hint => Ok(false),
        _ => bail!("{status}: {body}"),
    }
}
