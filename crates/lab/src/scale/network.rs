//! The model of the network and of each server's core: distances, the partition, faults and queues.

use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::rc::Rc;
use std::time::Duration;

use roomstate_event::ServerName;
use roomstate_protocol::Time;

use super::clock::Clock;
use super::costs;
use crate::storm::schedule::Schedule;

/// The residents find each other for this long before the schedule begins.
const WARM_UP: Duration = Duration::from_secs(30);
/// A packet that was lost is sent again after this long.
const RETRANSMISSION: Duration = Duration::from_secs(1);
/// A connection is closed when it has been idle for this long.
const IDLE_CONNECTION: Duration = Duration::from_secs(60);

/// A server's place in the schedule.
pub type Server = usize;

pub struct Network {
    clock: Rc<Clock>,
    pub schedule: Schedule,
    pub machines: Vec<Machine>,
    /// By client and server: when the handshake ends, and when the connection was last used.
    connections: RefCell<HashMap<(Server, Server), (Time, Time)>>,
}

/// One server's machine, and what it has had to do.
pub struct Machine {
    pub name: ServerName,
    site: usize,
    side: usize,
    outages: Vec<std::ops::Range<Time>>,
    busy_until: Cell<Time>,
    pub work: Cell<Duration>,
    /// The requests that it has served.
    pub requests: Cell<u64>,
    /// The messages of gossip and of feeds that it has sent.
    pub messages: Cell<u64>,
    pub most_connections: Cell<usize>,
}

/// The simulated time of a moment in the schedule.
pub fn time_of(schedule_ms: u64) -> Time {
    Time::ZERO + WARM_UP + Duration::from_millis(schedule_ms)
}

/// The server of this name.
pub fn server_named(name: &str) -> Server {
    name[1..].parse().expect("every name is a letter and a number")
}

impl Network {
    pub fn new(clock: Rc<Clock>, schedule: Schedule) -> Self {
        let machine = |server| Machine {
            name: format!("s{server}").as_str().into(),
            site: schedule.site(server),
            side: schedule.side(server),
            outages: (schedule.faults.iter().filter(|it| it.server == server))
                .map(|it| time_of(it.at_ms)..time_of(it.at_ms + it.for_ms))
                .collect(),
            busy_until: Cell::default(),
            work: Cell::default(),
            requests: Cell::default(),
            messages: Cell::default(),
            most_connections: Cell::default(),
        };
        let machines = (0..schedule.servers.len()).map(machine).collect();
        Self { clock, schedule, machines, connections: RefCell::default() }
    }

    pub fn name(&self, server: Server) -> ServerName {
        self.machines[server].name.clone()
    }

    pub fn is_up(&self, server: Server) -> bool {
        !self.machines[server].outages.iter().any(|it| it.contains(&self.clock.time()))
    }

    pub fn connects(&self, one: Server, other: Server) -> bool {
        let is_healed = self.schedule.heal_ms.is_none_or(|at| self.clock.time() >= time_of(at));
        (is_healed || self.machines[one].side == self.machines[other].side)
            && self.is_up(one)
            && self.is_up(other)
    }

    /// Queues work on a server's core, and returns when it will be done.
    pub fn charge(&self, server: Server, cost: Duration) -> Time {
        let machine = &self.machines[server];
        machine.work.update(|work| work + cost);
        machine.busy_until.update(|until| until.max(self.clock.time()) + cost);
        machine.busy_until.get()
    }

    /// Waits until a server's core has done this work, and all that it had before.
    pub async fn work(&self, server: Server, cost: Duration) {
        self.clock.sleep_until(self.charge(server, cost)).await
    }

    /// Sends a message on a stream that is open. Returns when it arrives, unless it is lost.
    pub fn send(&self, from: Server, to: Server) -> Option<Time> {
        self.machines[from].messages.update(|count| count + 1);
        let sent = self.charge(from, costs::MESSAGE);
        self.connects(from, to).then(|| sent + self.one_way(from, to))
    }

    /// Opens a connection, or keeps the one that is open from becoming idle.
    pub fn connect(&self, client: Server, server: Server) -> Option<Time> {
        let (now, mut connections) = (self.clock.time(), self.connections.borrow_mut());
        if !self.connects(client, server) {
            connections.remove(&(client, server));
            return None;
        }
        let (ready, used) = connections.entry((client, server)).or_insert_with(|| {
            (self.charge(server, costs::HANDSHAKE) + 2 * self.one_way(client, server), now)
        });
        *used = now;
        Some(*ready)
    }

    /// Has `server` run `serve` for `client`. It is `None` if no answer has come within `patience`.
    pub async fn request<T>(
        &self,
        (client, server): (Server, Server),
        patience: Duration,
        serve: impl Future<Output = T>,
    ) -> Option<T> {
        let asking = async {
            let ready = loop {
                match self.connect(client, server) {
                    Some(ready) => break ready.max(self.clock.time()),
                    None => self.clock.sleep(RETRANSMISSION).await,
                }
            };
            self.clock.sleep_until(ready + self.one_way(client, server)).await;
            self.machines[server].requests.update(|count| count + 1);
            let answer = serve.await;
            let sent = self.charge(server, costs::REQUEST);
            self.clock.sleep_until(sent + self.one_way(server, client)).await;
            while !self.connects(client, server) {
                self.clock.sleep(RETRANSMISSION).await;
            }
            answer
        };
        self.clock.before(self.clock.time() + patience, asking).await
    }

    /// Closes the idle connections, and notes how many each server has left beside its `links`.
    pub fn count_connections(&self, links: impl Fn(Server) -> usize) {
        let mut connections = self.connections.borrow_mut();
        connections.retain(|_, (_, used)| self.clock.time().since(*used) < IDLE_CONNECTION);
        let mut counts = Vec::from_iter((0..self.machines.len()).map(links));
        connections.keys().flat_map(|&(one, other)| [one, other]).for_each(|it| counts[it] += 1);
        for (machine, count) in self.machines.iter().zip(counts) {
            machine.most_connections.update(|most| most.max(count));
        }
    }

    fn one_way(&self, from: Server, to: Server) -> Duration {
        let sites = (self.machines[from].site, self.machines[to].site);
        let round_trip_ms = self.schedule.round_trips_ms.as_ref().map(|it| it[sites.0][sites.1]);
        Duration::from_micros(500 * round_trip_ms.unwrap_or(1))
    }
}
