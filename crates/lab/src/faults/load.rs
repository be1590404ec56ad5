//! The clients' behaviour: posters, authors, readers and joiners, each a task.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use rand::seq::{IndexedRandom, IteratorRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng as Random;
use roomstate_event::{EventId, Pdu};
use serde_json::{Value, json};
use tokio::task::JoinSet;
use tokio::time::{Instant, Sleep, sleep};

use super::abuse::Abuse;
use super::clients::{Clients, PATIENCE, Wanted};
use super::profile::Profile;
use super::record::{Asked, Call, Got, Record};
use super::rooms::{Due, MAIN};
use super::waiting::think;

/// Up to this size the main room is joined, and proven by its history.
const SMALL_ROOM: usize = 200_000;
/// After a post of this many events, the poster does not pause.
const LARGE_POST: usize = 64;
const THINK_BETWEEN_MERGES_MS: f64 = 1000.0;
const THINK_BETWEEN_REDACTIONS_MS: f64 = 1000.0;
/// How often a client that waits for its time looks whether it need wait no longer.
const LOOK_AGAIN: Duration = Duration::from_millis(200);

pub struct Load {
    clients: Arc<Clients>,
    abuse: Arc<Abuse>,
    profile: &'static Profile,
    began: Instant,
    length: Duration,
    /// How many times slower than usual the clients are, so that a long run stays small.
    slowness: f64,
    unposted: Mutex<VecDeque<Due>>,
    /// The newcomers and rooms whose joins are still to begin.
    unjoined: Mutex<Vec<(usize, usize)>>,
    is_healed: AtomicBool,
}

impl Load {
    pub fn new(
        abuse: &Arc<Abuse>,
        length: Duration,
        schedule: VecDeque<Due>,
        random: &mut Random,
    ) -> Arc<Self> {
        let clients = abuse.clients.clone();
        let rooms = rooms_where(&clients, true);
        let joins = clients.cast.newcomer_numbers();
        let mut unjoined: Vec<_> =
            joins.flat_map(|it| rooms.iter().map(move |room| (it, *room))).collect();
        unjoined.shuffle(random);
        Arc::new(Self {
            clients,
            abuse: abuse.clone(),
            profile: abuse.profile,
            began: Instant::now(),
            length,
            slowness: (length.as_secs_f64() / 180.0).max(1.0),
            unposted: Mutex::new(schedule),
            unjoined: Mutex::new(unjoined),
            is_healed: false.into(),
        })
    }

    /// Starts the clients. After [`Load::heal`] they end as soon as all is posted and joined.
    pub fn start(self: &Arc<Self>, random: &mut Random) -> JoinSet<()> {
        let (mut running, mut fork) = (JoinSet::new(), || Random::from_rng(random));
        for _ in 0..self.profile.posters {
            running.spawn(self.clone().post(fork()));
        }
        for _ in 0..self.profile.readers {
            running.spawn(self.clone().read(fork()));
        }
        for server in 0..self.clients.cast.honest() {
            running.spawn(self.clone().author(server, fork()));
        }
        let last = self.clients.rooms.len() - 1;
        if let Some(home) = self.clients.rooms[last].home {
            running.spawn(self.clone().redact(last, home, fork()));
        }
        for (server, room) in self.unjoined.lock().clone() {
            running.spawn(self.clone().join(server, room, fork()));
        }
        running
    }

    /// The faults are over.
    pub fn heal(&self) {
        self.is_healed.store(true, Ordering::Relaxed);
    }

    /// Takes a join that has not begun, so that a fault can begin it and strike.
    pub fn take_join(&self) -> Option<(usize, usize)> {
        self.unjoined.lock().pop()
    }

    /// Posts until that is acknowledged, and never afterwards, which would hide a loss.
    pub async fn insist(&self, room: usize, events: &[&Pdu], random: &mut Random) {
        while !self.clients.save(self.resident(random), room, events).await {
            self.think(self.profile.think_before_retry, random).await;
        }
    }

    fn is_healed(&self) -> bool {
        self.is_healed.load(Ordering::Relaxed)
    }

    fn think(&self, mean_ms: f64, random: &mut Random) -> Sleep {
        think(self.slowness * mean_ms, random)
    }

    fn resident(&self, random: &mut Random) -> usize {
        let share = random.random::<f64>().powf(self.profile.popularity);
        (share * self.clients.cast.residents as f64) as usize
    }

    async fn post(self: Arc<Self>, mut random: Random) {
        let (random, profile) = (&mut random, self.profile);
        while let Some(wait) = self.until_next_post() {
            sleep(wait.min(LOOK_AGAIN)).await;
            let mut batch = self.take_due(1 << random.random_range(0..=profile.largest_post_log2));
            batch.shuffle(random);
            batch.sort_by_key(|due| due.room);
            let by_room: Vec<&[Due]> = batch.chunk_by(|a, b| a.room == b.room).collect();
            for batch in by_room {
                let events = &self.clients.rooms[batch[0].room].events;
                let events: Vec<_> = batch.iter().map(|due| &events[due.event]).collect();
                self.insist(batch[0].room, &events, random).await;
            }
            if (1..LARGE_POST).contains(&batch.len()) {
                think(profile.think_between_posts, random).await;
            }
        }
        while profile.merges_are_cheap && !self.is_healed() {
            self.insist(MAIN, &[&self.abuse.ancient_merge(random)], random).await;
            self.think(THINK_BETWEEN_MERGES_MS, random).await;
        }
    }

    fn until_next_post(&self) -> Option<Duration> {
        let due = self.unposted.lock().front()?.at;
        Some(if self.is_healed() {
            Duration::ZERO
        } else {
            due.saturating_sub(self.began.elapsed())
        })
    }

    fn take_due(&self, most: usize) -> Vec<Due> {
        let (mut unposted, now) = (self.unposted.lock(), self.began.elapsed());
        let due = unposted.partition_point(|due| due.at <= now || self.is_healed());
        unposted.drain(..due.min(most)).collect()
    }

    async fn author(self: Arc<Self>, server: usize, mut random: Random) {
        let (clients, profile, random) = (&self.clients, self.profile, &mut random);
        let rooms = rooms_where(clients, profile.main_room_is_open);
        let next = (server + 1) % clients.cast.residents;
        let names = [server, next].map(|it| &*clients.servers[it].name);
        let leisure = if server < clients.cast.residents { 1.0 } else { 3.0 };
        while !self.is_healed() {
            let room = rooms[random.random_range(0..rooms.len())];
            let at_home = clients.rooms[room].home == Some(server);
            let event = invent_event(names, profile.users_per_server, at_home, random);
            self.send(server, room, event, leisure * profile.think_between_sends, random).await;
        }
    }

    /// The creator of a room says things, and takes half of them back.
    async fn redact(self: Arc<Self>, room: usize, home: usize, mut random: Random) {
        let (sender, random) = (self.clients.user("admin", home), &mut random);
        while !self.is_healed() {
            let content = json!({"body": random.random::<u64>().to_string()});
            let message = json!({"sender": sender, "type": "m.room.message", "content": content});
            let sent = self.send(home, room, message, THINK_BETWEEN_REDACTIONS_MS, random).await;
            if let Some(target) = sent.filter(|_| random.random()) {
                let content = json!({"redacts": target, "reason": target});
                let redaction =
                    json!({"sender": sender, "type": "m.room.redaction", "content": content});
                self.send(home, room, redaction, THINK_BETWEEN_REDACTIONS_MS, random).await;
            }
        }
    }

    /// Sends an event, and thinks. After a failure, half the time it tries again under the same
    /// transaction ID.
    async fn send(
        &self,
        server: usize,
        room: usize,
        mut event: Value,
        think_ms: f64,
        random: &mut Random,
    ) -> Option<EventId> {
        event["txn_id"] = random.random::<u64>().to_string().into();
        loop {
            let got = self.clients.send(server, room, &event).await;
            self.think(think_ms, random).await;
            if !matches!(got, Got::Busy { .. } | Got::Silence)
                || self.is_healed()
                || random.random()
            {
                return got.saved().first().copied();
            }
        }
    }

    async fn read(self: Arc<Self>, mut random: Random) {
        let (clients, random) = (&self.clients, &mut random);
        while !self.is_healed() {
            let (mut server, room, event) = pick_event(&clients.record(), random);
            match random.random_range(0..10) {
                0..3 => {}
                3..9 => server = self.resident(random),
                _ => server = random.random_range(0..clients.cast.honest()),
            }
            let at = event.filter(|_| random.random_bool(self.profile.share_at_events));
            // Where the history is long, a current state is left without its certificate, which
            // may be nothing but that history.
            let wanted = match clients.rooms[room].events.len() > SMALL_ROOM {
                true if at.is_none() => Wanted::None,
                false if random.random_bool(0.02) => Wanted::History,
                _ => Wanted::Inline,
            };
            clients.ask(server, room, at, wanted).await;
            self.think(self.profile.think_between_reads, random).await;
        }
    }

    async fn join(self: Arc<Self>, server: usize, room: usize, mut random: Random) {
        let (clients, profile, random) = (&self.clients, self.profile, &mut random);
        // Beside an honest contact a liar is seldom chosen, and once convicted it never is. So
        // half of the joins go to a liar alone at first. With many rooms, an early one always does.
        let is_early = clients.rooms.len() > 2 && room == clients.rooms.len() - 1;
        let share = if is_early { 0.05 } else { random.random_range(profile.joins_begin.clone()) };
        let (due, pair) = (self.length.mul_f64(share), (server, room));
        while self.began.elapsed() < due
            && !self.is_healed()
            && self.unjoined.lock().contains(&pair)
        {
            sleep(due.saturating_sub(self.began.elapsed()).min(LOOK_AGAIN)).await;
        }
        self.unjoined.lock().retain(|other| *other != pair);
        let mut via = Vec::from_iter(clients.cast.liar_numbers().take(1));
        via.retain(|_| is_early || random.random());
        while room != MAIN || profile.main_room_is_open || !self.is_healed() {
            if via.is_empty() {
                via = self.contacts(random);
            }
            let names: Vec<&str> = via.drain(..).map(|it| &*clients.servers[it].name).collect();
            match clients.join(server, room, &names, 3 * PATIENCE).await {
                // The main room's own story may close it.
                Got::Forbidden if room == MAIN => return,
                Got::State(_) => return,
                _ => self.think(profile.think_between_joins, random).await,
            }
        }
    }

    /// Any two of the replicas, and half the time each liar before them.
    fn contacts(&self, random: &mut Random) -> Vec<usize> {
        let mut two = self.clients.cast.replicas().choose_multiple(random, 2);
        two.shuffle(random);
        let liars =
            self.clients.cast.liar_numbers().filter(|it| !two.contains(it) && random.random());
        liars.chain(two.clone()).collect()
    }
}

/// The rooms that servers have made, and the main room if it is wanted and small.
fn rooms_where(clients: &Clients, main_is_wanted: bool) -> Vec<usize> {
    let is_wanted = |&number: &usize| {
        let room = &clients.rooms[number];
        room.home.is_some() || main_is_wanted && number == MAIN && room.events.len() <= SMALL_ROOM
    };
    (0..clients.rooms.len()).filter(is_wanted).collect()
}

/// Users come and go, and the room's creator bans them, which conflicts across a partition.
/// The event is for the first of the two servers to make, and `at_home` if that created the room.
fn invent_event(servers: [&str; 2], users: usize, at_home: bool, random: &mut impl Rng) -> Value {
    let [own, other] =
        servers.map(|server| format!("@u{}:{server}", random.random_range(0..users)));
    let (admin, text) = (format!("@admin:{}", servers[0]), random.random::<u64>().to_string());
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
fn pick_event(record: &Record, random: &mut impl Rng) -> (usize, usize, Option<EventId>) {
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
