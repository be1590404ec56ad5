//! The model of gossip: a resident relays each event that it accepts on all of its links.
//!
//! The links are those that the real `RoomSync` dials. Gossipsub relays on some of them and
//! announces on the others, so the model sends more messages than it does.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use roomstate_protocol::{Time, sync};

use super::costs;
use super::network::Server;
use super::room::EventIndex;
use super::world::World;

const MAX_INBOUND_LINKS: usize = 12;
/// A resident's links are flushed no more often than this.
const CORK: Duration = Duration::from_millis(40);

pub struct Gossip {
    world: Rc<World>,
    peers: Vec<RefCell<Peer>>,
}

#[derive(Default)]
struct Peer {
    dialled: BTreeSet<Server>,
    accepted: BTreeSet<Server>,
    flushed_at: Time,
    /// For each event of the run: when its first copy arrives. Later copies are only counted.
    first_copy: Vec<Option<Time>>,
    /// The events that have overtaken a parent, each with the neighbour that sent it.
    waiting: Vec<(EventIndex, Server)>,
}

impl Gossip {
    pub fn new(world: Rc<World>) -> Self {
        Self { peers: world.residents.iter().map(|_| RefCell::default()).collect(), world }
    }

    pub fn links(&self, server: Server) -> Vec<Server> {
        let peer = self.peers.get(server).map(RefCell::borrow);
        peer.iter().flat_map(|peer| peer.dialled.union(&peer.accepted)).copied().collect()
    }

    pub fn dial(&self, server: Server, other: Server) {
        let mut theirs = self.peers[other].borrow_mut();
        if theirs.accepted.len() < MAX_INBOUND_LINKS && self.world.network.connects(server, other) {
            self.world.network.charge(other, costs::HANDSHAKE);
            theirs.accepted.insert(server);
            self.peers[server].borrow_mut().dialled.insert(other);
        }
    }

    pub fn hang_up(&self, server: Server, other: Server) {
        self.peers[server].borrow_mut().dialled.remove(&other);
        self.peers.get(other).map(|theirs| theirs.borrow_mut().accepted.remove(&server));
    }

    pub fn disconnect(&self, server: Server, other: Server) {
        self.hang_up(server, other);
        self.hang_up(other, server);
    }

    /// Inserts an event that enters the federation at `server`, and spreads it if it is new there.
    pub fn publish(self: &Rc<Self>, server: Server, event: EventIndex) {
        if self.world.insert(server, &[event], costs::EVENT).0 == 0 {
            return;
        }
        if self.links(server).is_empty() {
            self.world.residents[server].sync_inbox.send(sync::Input::HaveNews);
        }
        self.is_first_copy(server, event, self.world.clock.time());
        self.relay(server, event, server);
        self.retry_waiting(server);
    }

    /// Takes in the events whose parents have come since.
    pub fn retry_waiting(self: &Rc<Self>, server: Server) {
        loop {
            let mut peer = self.peers[server].borrow_mut();
            let is_resolved = |it: &(_, _)| self.world.insert(server, &[it.0], costs::EVENT).1;
            let Some(place) = peer.waiting.iter().position(is_resolved) else { return };
            let (event, from) = peer.waiting.remove(place);
            drop(peer);
            self.relay(server, event, from);
        }
    }

    fn relay(self: &Rc<Self>, server: Server, event: EventIndex, from: Server) {
        let (clock, flushed_at) = (&self.world.clock, self.peers[server].borrow().flushed_at);
        let now = clock.time();
        let flush = if flushed_at > now { flushed_at } else { now.max(flushed_at + CORK) };
        self.peers[server].borrow_mut().flushed_at = flush;
        for other in self.links(server).into_iter().filter(|other| *other != from) {
            let arrival = self.world.network.send(server, other).map(|it| it + flush.since(now));
            if let Some(at) = arrival.filter(|at| self.is_first_copy(other, event, *at)) {
                let gossip = self.clone();
                clock.call_at(at, move || gossip.receive(other, event, server));
            }
        }
    }

    /// Notes a copy that arrives `at` this time, and returns whether it is the first to.
    fn is_first_copy(&self, server: Server, event: EventIndex, at: Time) -> bool {
        let (copies, place) = (&mut self.peers[server].borrow_mut().first_copy, self.place(event));
        copies.resize(copies.len().max(place + 1), None);
        let is_first = copies[place].is_none_or(|earlier| at < earlier);
        copies[place] = copies[place].filter(|_| !is_first).or(Some(at));
        is_first
    }

    fn place(&self, event: EventIndex) -> usize {
        event - self.world.events.borrow().initial
    }

    fn receive(self: Rc<Self>, server: Server, event: EventIndex, from: Server) {
        let (world, now) = (&self.world, self.world.clock.time());
        if self.peers[server].borrow().first_copy[self.place(event)] != Some(now) {
            return;
        }
        if world.insert(server, &[event], costs::EVENT).1 {
            self.relay(server, event, from);
            self.retry_waiting(server);
        } else if world.residents[server].sync.borrow().is_transferring() {
            world.heard_from(server, from, true);
        } else {
            self.peers[server].borrow_mut().waiting.push((event, from));
            world.clock.spawn(self.clone().wait_for_parents(server, event, from));
        }
    }

    /// Asks for a pull if the parents do not come, and in the end leaves the event to that.
    async fn wait_for_parents(self: Rc<Self>, server: Server, event: EventIndex, from: Server) {
        for _ in 0..2 {
            self.world.clock.sleep(self.world.timers.sync.gossip_overtaken).await;
            if self.world.room(server).log.has(event) {
                break;
            }
            self.world.heard_from(server, from, true);
        }
        self.peers[server].borrow_mut().waiting.retain(|(waiting, _)| *waiting != event);
    }
}
