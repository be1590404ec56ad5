//! The clients' behaviour: posters, authors, readers and joiners.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::time::Duration;

use futures::future::join_all;
use futures::join;
use rand::seq::{IndexedRandom, IteratorRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng as Random;
use roomstate_event::Pdu;
use tokio::time::{Instant, sleep, sleep_until};

use super::clients::{Clients, MADE, POSTED};
use crate::faults::clients::Wanted;
use crate::faults::load::{invent_event, pick_event};
use crate::faults::record::Got;
use crate::hostile::signing_key;

const POSTERS: usize = 3;
const READERS: usize = 2;
/// How many of the posted room's auth events are held back.
const WITHHELD: usize = 3;
/// Few, so that they get in each other's way.
const USERS_PER_SERVER: usize = 3;

pub struct Load<'a> {
    clients: &'a Clients,
    began: Instant,
    length: Duration,
    /// The events of the posted room by their numbers, and when each is due.
    unposted: RefCell<VecDeque<(Duration, usize)>>,
    /// Parents of events that have been posted, which come when the faults are over.
    withheld: RefCell<Vec<Pdu>>,
    pub is_healed: Cell<bool>,
}

impl<'a> Load<'a> {
    pub fn new(clients: &'a Clients, length: Duration, random: &mut Random) -> Self {
        let events = &clients.rooms[POSTED].events;
        let disorder = *[0.02, 0.1, 0.5].choose(random).unwrap_or(&0.0);
        let due =
            |event| 0.7 * event as f64 / events.len() as f64 + disorder * random.random::<f64>();
        let mut shares: Vec<f64> = (0..events.len()).map(due).collect();
        // Until the create event has come, all else is parked. That is worth only a part of a run.
        shares[0] = shares[0].min(0.2);
        let is_cited =
            |late: &usize| events.iter().any(|it| it.auth_events().contains(&events[*late].id()));
        for late in (4..events.len()).filter(is_cited).choose_multiple(random, WITHHELD) {
            shares[late] += 0.4 * random.random::<f64>();
        }
        let mut unposted: Vec<_> =
            shares.into_iter().map(|it| length.mul_f64(it)).zip(0..).collect();
        unposted.sort();
        let (unposted, withheld) = (RefCell::new(unposted.into()), RefCell::default());
        Self { clients, began: Instant::now(), length, unposted, withheld, is_healed: false.into() }
    }

    /// Runs the clients. Once the faults are over, they end when all is posted and joined.
    pub async fn run(&self, mut random: Random) {
        let (cast, mut fork) = (self.clients.cast, || Random::from_rng(&mut random));
        let posters = join_all((0..POSTERS).map(|_| self.post(fork())));
        let readers = join_all((0..READERS).map(|_| self.read(fork())));
        let authors = join_all((0..cast.honest()).map(|server| self.author(server, fork())));
        let joins = (cast.residents..cast.honest()).flat_map(|it| [(it, POSTED), (it, MADE)]);
        let joiners = join_all(joins.map(|(server, room)| self.join(server, room, fork())));
        let others = async {
            join!(posters, readers, authors);
            for event in self.withheld.take() {
                self.insist(&[&event], &mut random).await;
            }
        };
        join!(others, joiners);
    }

    /// A new event of the posted room. It merges an ancient parent, or else its parent is withheld.
    pub fn odd_event(&self, is_orphan: bool, random: &mut Random) -> Pdu {
        let room = &self.clients.rooms[POSTED];
        let make = |parents| {
            let event = room.message(parents, &signing_key(room.events[0].origin()));
            self.clients.made.borrow_mut().push((POSTED, event.clone()));
            event
        };
        let any = room.events[random.random_range(2..room.events.len())].id();
        if !is_orphan {
            return make(vec![room.events[1].id(), any]);
        }
        let parent = make(vec![any]);
        self.withheld.borrow_mut().push(parent.clone());
        make(vec![parent.id()])
    }

    async fn post(&self, mut random: Random) {
        while let Some(due) = self.next_due() {
            sleep_until(self.began + due).await;
            let mut batch = self.take_due(1 << random.random_range(0..6));
            batch.shuffle(&mut random);
            if !batch.is_empty() {
                self.insist(&batch, &mut random).await;
            }
            think(300.0, &mut random).await;
        }
        while !self.is_healed.get() {
            self.insist(&[&self.odd_event(false, &mut random)], &mut random).await;
            think(1000.0, &mut random).await;
        }
    }

    fn next_due(&self) -> Option<Duration> {
        self.unposted.borrow().front().map(|(due, _)| *due)
    }

    fn take_due(&self, most: usize) -> Vec<&Pdu> {
        let mut unposted = self.unposted.borrow_mut();
        let due = unposted.partition_point(|(due, _)| *due <= self.began.elapsed());
        let events = &self.clients.rooms[POSTED].events;
        unposted.drain(..due.min(most)).map(|(_, event)| &events[event]).collect()
    }

    /// What has been acknowledged is never posted again, which would hide its loss.
    async fn insist(&self, events: &[&Pdu], random: &mut Random) {
        while !self.clients.save(random.random_range(0..self.clients.cast.residents), events).await
        {
            think(300.0, random).await;
        }
    }

    async fn author(&self, server: usize, mut random: Random) {
        let (names, residents) = (&self.clients.network.names, self.clients.cast.residents);
        let servers = [server, (server + 1) % residents].map(|it| names[it].as_str());
        let at_home = self.clients.rooms[MADE].home == Some(server);
        while !self.is_healed.get() {
            let event = invent_event(servers, USERS_PER_SERVER, at_home, &mut random);
            self.clients.send(server, &event).await;
            think(if server < residents { 400.0 } else { 1200.0 }, &mut random).await;
        }
    }

    async fn read(&self, mut random: Random) {
        while !self.is_healed.get() {
            let (mut server, room, event) = pick_event(&self.clients.record.borrow(), &mut random);
            match random.random_range(0..10) {
                0..3 => {}
                3..9 => server = random.random_range(0..self.clients.cast.residents),
                _ => server = random.random_range(0..self.clients.cast.honest()),
            }
            let at = event.filter(|_| random.random_bool(0.7));
            let wanted = if random.random_bool(0.02) { Wanted::History } else { Wanted::Inline };
            self.clients.ask(server, room, at, wanted).await;
            think(120.0, &mut random).await;
        }
    }

    /// The posted room's own story may close it, so only the other must be joined in the end.
    async fn join(&self, server: usize, room: usize, mut random: Random) {
        let cast = self.clients.cast;
        sleep(self.length.mul_f64(random.random_range(0.05..0.8))).await;
        // Beside an honest contact a liar is seldom chosen, and once convicted it never is.
        let mut via: Vec<usize> = (cast.honest()..cast.all()).filter(|_| random.random()).collect();
        while room == MADE || !self.is_healed.get() {
            if via.is_empty() {
                via = cast.mirrors().choose_multiple(&mut random, 2);
                via.shuffle(&mut random);
            }
            match self.clients.join(server, room, &std::mem::take(&mut via)).await {
                Got::State(_) => return,
                Got::Forbidden if room == POSTED => return,
                _ => think(500.0, &mut random).await,
            }
        }
    }
}

/// Mostly short, and now and then long.
async fn think(mean_ms: f64, random: &mut Random) {
    let factor = -(1.0 - random.random::<f64>()).ln();
    sleep(Duration::from_micros((1000.0 * mean_ms * factor) as u64)).await;
}
