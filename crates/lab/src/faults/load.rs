//! The clients' behaviour: posters, authors, readers and joiners, each a thread.

use std::collections::VecDeque;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{Scope, ScopedJoinHandle, sleep};
use std::time::Duration;

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use roomstate_event::EventId;
use serde_json::{Value, json};

use super::clients::{Clients, PATIENCE, Wanted, locked};
use super::record::{Asked, Call, Got, Record};
use super::rooms::{Due, MAIN, schedule};

const POSTERS: usize = 6;
const READERS: usize = 4;
/// Up to this size the main room is also written to by the servers, joined, and proven by history.
const SMALL_ROOM: usize = 200_000;
const USERS_PER_SERVER: usize = 40;

pub struct Load<'a> {
    clients: &'a Clients,
    length: Duration,
    /// How many times slower than usual the authors and readers are, so that a long run stays small.
    slowness: f64,
    unposted: Mutex<VecDeque<Due>>,
    /// The newcomers and rooms whose joins are still to begin.
    unjoined: Mutex<Vec<(usize, usize)>>,
    healed: AtomicBool,
    abandoned: AtomicBool,
}

impl<'a> Load<'a> {
    pub fn new(clients: &'a Clients, length: Duration, random: &mut impl Rng) -> Self {
        let newcomers = clients.residents..clients.servers.len();
        let mut unjoined: Vec<_> = newcomers
            .flat_map(|server| open_rooms(clients).into_iter().map(move |room| (server, room)))
            .collect();
        unjoined.shuffle(random);
        Self {
            clients,
            length,
            slowness: (length.as_secs_f64() / 180.0).max(1.0),
            unposted: Mutex::new(schedule(&clients.rooms, length, random)),
            unjoined: Mutex::new(unjoined),
            healed: false.into(),
            abandoned: false.into(),
        }
    }

    /// Starts the clients. After [`Load::heal`] they end as soon as all is posted and joined.
    pub fn start<'scope>(
        &'scope self,
        scope: &'scope Scope<'scope, '_>,
        random: &mut impl Rng,
    ) -> Vec<ScopedJoinHandle<'scope, ()>> {
        let mut running = Vec::new();
        let mut spawn = |client: Box<dyn FnOnce(&mut ChaCha8Rng) + Send + 'scope>| {
            let mut random = ChaCha8Rng::from_rng(random);
            running.push(scope.spawn(move || client(&mut random)));
        };
        (0..POSTERS).for_each(|_| spawn(Box::new(|random| self.post(random))));
        (0..READERS).for_each(|_| spawn(Box::new(|random| self.read(random))));
        for server in 0..self.clients.residents {
            spawn(Box::new(move |random| self.author(server, random)));
        }
        for (server, room) in locked(&self.unjoined).clone() {
            spawn(Box::new(move |random| self.join(server, room, random)));
        }
        running
    }

    /// The faults are over.
    pub fn heal(&self) {
        self.healed.store(true, Ordering::Relaxed);
    }

    pub fn is_healed(&self) -> bool {
        self.healed.load(Ordering::Relaxed)
    }

    /// Gives up on what is still to be posted or joined.
    pub fn abandon(&self) {
        self.abandoned.store(true, Ordering::Relaxed);
    }

    /// Leaves the posting of the main room to the caller.
    pub fn take_main_room(&self) {
        locked(&self.unposted).retain(|due| due.room != MAIN);
    }

    /// Takes a join that has not begun, so that a fault can begin it and strike.
    pub fn take_join(&self) -> Option<(usize, usize)> {
        locked(&self.unjoined).pop()
    }

    fn goes_on(&self) -> bool {
        !self.abandoned.load(Ordering::Relaxed)
    }

    fn elapsed(&self) -> Duration {
        Duration::from_micros(self.clients.now())
    }

    /// Mostly short, and now and then long.
    fn think(&self, mean_ms: f64, random: &mut impl Rng) {
        let factor = -(1.0 - random.random::<f64>()).ln();
        sleep(Duration::from_secs_f64(self.slowness * mean_ms * factor / 1000.0));
    }

    /// The first resident gets the most.
    fn resident(&self, random: &mut impl Rng) -> usize {
        (random.random::<f64>().powf(1.5) * self.clients.residents as f64) as usize
    }

    /// What has been acknowledged is never posted again, which would hide its loss.
    fn post(&self, random: &mut impl Rng) {
        while self.goes_on() {
            let Some(mut batch) = self.take_due(1 << random.random_range(0..11)) else { return };
            batch.shuffle(random);
            batch.sort_by_key(|due| due.room);
            for batch in batch.chunk_by(|a, b| a.room == b.room) {
                let room = batch[0].room;
                let events: Vec<_> =
                    batch.iter().map(|due| &self.clients.rooms[room].events[due.event]).collect();
                while self.goes_on() && !self.clients.save(self.resident(random), room, &events) {
                    self.think(30.0, random);
                }
            }
            if batch.len() < 64 {
                sleep(Duration::from_millis(random.random_range(1..20)));
            }
        }
    }

    fn take_due(&self, most: usize) -> Option<Vec<Due>> {
        let (mut unposted, now) = (locked(&self.unposted), self.elapsed());
        let due = unposted.partition_point(|due| due.at <= now || self.is_healed());
        (!unposted.is_empty()).then(|| unposted.drain(..due.min(most)).collect())
    }

    fn author(&self, server: usize, random: &mut impl Rng) {
        let rooms = open_rooms(self.clients);
        let next = (server + 1) % self.clients.residents;
        let names = [server, next].map(|it| &*self.clients.servers[it].name);
        while !self.is_healed() {
            let room = rooms[random.random_range(0..rooms.len())];
            let at_home = self.clients.rooms[room].home == Some(server);
            self.clients.send(
                server,
                room,
                &invent_event(names, USERS_PER_SERVER, at_home, random),
            );
            self.think(50.0, random);
        }
    }

    fn read(&self, random: &mut impl Rng) {
        while !self.is_healed() {
            let (mut server, room, event) = pick_event(&self.clients.record(), random);
            match random.random_range(0..10) {
                0..3 => {}
                3..9 => server = self.resident(random),
                _ => server = random.random_range(0..self.clients.servers.len()),
            }
            let at = event.filter(|_| random.random_bool(0.8));
            // Where the history is long, a current state is left without its certificate, which
            // may be nothing but that history.
            let wanted = match self.clients.rooms[room].events.len() > SMALL_ROOM {
                true if at.is_none() => Wanted::None,
                false if random.random_bool(0.02) => Wanted::History,
                _ => Wanted::Inline,
            };
            self.clients.ask(server, room, at, wanted);
            self.think(10.0, random);
        }
    }

    fn join(&self, server: usize, room: usize, random: &mut impl Rng) {
        // Beside an honest contact a liar is seldom chosen, and once convicted it never is. So
        // each newcomer's first join goes to the liar alone.
        let is_first = room == self.clients.rooms.len() - 1;
        let share = if is_first { 0.05 } else { random.random_range(0.1..1.0) };
        let (due, pair) = (self.length.mul_f64(share), (server, room));
        while self.elapsed() < due && !self.is_healed() && locked(&self.unjoined).contains(&pair) {
            sleep(Duration::from_millis(200));
        }
        locked(&self.unjoined).retain(|other| *other != pair);
        if let Some(liar) = self.clients.liars.first().filter(|_| is_first) {
            self.clients.join(server, room, &[liar], PATIENCE);
        }
        while self.goes_on() {
            let residents = &self.clients.servers[..self.clients.residents];
            let mut via: Vec<&str> =
                residents.choose_multiple(random, 2).map(|api| &*api.name).collect();
            via.splice(
                0..0,
                self.clients.liars.iter().map(String::as_str).filter(|_| random.random()),
            );
            match self.clients.join(server, room, &via, 3 * PATIENCE) {
                // The main room's own story may close it.
                Got::Forbidden if room == MAIN => return,
                Got::State(_) => return,
                _ => self.think(300.0, random),
            }
        }
    }
}

/// Users come and go, and the room's creator bans them, which conflicts across a partition.
/// The event is for the first of the two servers to make, and `at_home` if that created the room.
pub fn invent_event(
    servers: [&str; 2],
    users: usize,
    at_home: bool,
    random: &mut impl Rng,
) -> Value {
    let [own, other] =
        servers.map(|server| format!("@u{}:{server}", random.random_range(0..users)));
    let (admin, text) = (format!("@admin:{}", servers[0]), random.random::<u32>().to_string());
    let member = |sender: &str, target: &str, membership: &str| {
        let content = json!({"membership": membership, "displayname": text});
        json!({"sender": sender, "type": "m.room.member", "state_key": target, "content": content})
    };
    match random.random_range(0..10) {
        0 if at_home => member(&admin, &other, "ban"),
        1 | 2 if at_home => member(&admin, &other, "leave"),
        3 if at_home => {
            json!({"sender": admin, "type": "m.room.topic", "state_key": "", "content": {"topic": text}})
        }
        4 => member(&own, &own, "leave"),
        5 => json!({"sender": own, "type": "m.room.message", "content": {"body": text}}),
        _ => member(&own, &own, "join"),
    }
}

/// An event of an earlier call, most often a recent one, with its server and room.
pub fn pick_event(record: &Record, random: &mut impl Rng) -> (usize, usize, Option<EventId>) {
    let age = (record.calls.len() as f64).powf(random.random()) as usize;
    let earlier = record.calls.iter().rev().skip(age);
    let mut sources = earlier.filter_map(|call| match (&call.asked, call.state()) {
        (Asked::Save(events), _) => Some((call, &events[..])),
        (Asked::Send, _) => Some((call, call.saved())),
        (Asked::Join, Some(state)) => Some((call, state.at.events())),
        _ => None,
    });
    let picked = |(call, events): (&Call, &[EventId])| {
        (call.server, call.room, events.choose(random).copied())
    };
    sources.next().map_or((0, MAIN, None), picked)
}

/// The rooms that servers write to and that newcomers join.
fn open_rooms(clients: &Clients) -> Vec<usize> {
    let is_open = |&number: &usize| {
        let room = &clients.rooms[number];
        room.home.is_some() || number == MAIN && room.events.len() <= SMALL_ROOM
    };
    (0..clients.rooms.len()).filter(is_open).collect()
}
