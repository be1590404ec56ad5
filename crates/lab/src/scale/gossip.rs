//! The model of gossip: a resident relays each event that it accepts on all of its links.
//!
//! The links are those that the real `RoomSync` dials. Gossipsub relays on some of them and
//! announces on the others, so the model sends more messages than it does.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use roomstate_protocol::parents::Position;
use roomstate_protocol::{Time, sync};

use super::costs;
use super::network::Server;
use super::room::EventIndex;
use super::world::{Obstacle, World};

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
    /// The events that wait, by the parent that they lack.
    waiting: BTreeMap<EventIndex, Vec<Message>>,
    /// Those that wait for their turn.
    postponed: Vec<Message>,
    /// How far the log has been searched for such parents.
    searched: Position,
}

#[derive(Clone, Copy)]
struct Message {
    event: EventIndex,
    /// The neighbour that sent it, or the resident itself if the event enters the federation there.
    from: Server,
    arrived_at: Time,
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
        self.take(server, Message { event, from: server, arrived_at: self.world.clock.time() });
        self.retry_waiting(server);
    }

    /// Takes in the events whose parents have come since.
    pub fn retry_waiting(self: &Rc<Self>, server: Server) {
        loop {
            let (mut peer, room) = (self.peers[server].borrow_mut(), self.world.room(server));
            let new = std::mem::replace(&mut peer.searched, room.log.end()).until(room.log.end());
            if peer.waiting.is_empty() {
                return;
            }
            let woken = new.filter_map(|position| peer.waiting.remove(&room.log.at(position)));
            let woken = Vec::from_iter(woken.flatten());
            drop((peer, room));
            if woken.is_empty() {
                return;
            }
            woken.into_iter().for_each(|message| _ = self.take(server, message));
        }
    }

    /// Works out a resident's far events, a slice of time at a time, and takes in those that waited for that.
    pub async fn keep_taking_turns(self: Rc<Self>, server: Server) {
        let (world, node) = (&self.world, &self.world.residents[server]);
        let mut inbox = node.far_inbox.open();
        while world.clock.next(&mut inbox, None).await.is_some() {
            while let Some(event) = node.far_events.current() {
                let parents = world.events.borrow().get(event).parents.clone();
                let needs_turn = world.room(server).needs_turn(&world.events.borrow(), &parents);
                let cost = world.events.borrow().far_cost(&parents).filter(|_| needs_turn);
                let (began, mut left) = (world.clock.time(), cost.unwrap_or_default());
                while !left.is_zero() {
                    let slice = left.min(world.timers.sync.transfer_slice);
                    world.network.work(server, slice).await;
                    left -= slice;
                }
                world.room(server).resolve(&world.events.borrow(), &parents);
                node.far_events.finish(world.clock.time(), world.clock.time().since(began));
                let postponed = std::mem::take(&mut self.peers[server].borrow_mut().postponed);
                postponed.into_iter().for_each(|message| _ = self.take(server, message));
                self.retry_waiting(server);
            }
        }
    }

    /// Inserts an event and relays it, unless that has taken too long. Otherwise it is left waiting.
    fn take(self: &Rc<Self>, server: Server, message: Message) -> Option<Obstacle> {
        let (world, Message { event, from, arrived_at }) = (&self.world, message);
        let (now, (new, obstacle)) =
            (world.clock.time(), world.insert(server, &[event], costs::EVENT));
        let is_late = now.since(arrived_at) > 2 * world.timers.sync.gossip_overtaken;
        match obstacle {
            Some(Obstacle::Parent(parent)) => {
                self.peers[server].borrow_mut().waiting.entry(parent).or_default().push(message);
            }
            Some(Obstacle::Turn(_)) => {
                world.ask_for_turn(server, event);
                self.peers[server].borrow_mut().postponed.push(message);
            }
            None if from == server && new > 0 => {
                if self.links(server).is_empty() {
                    world.residents[server].sync_inbox.send(sync::Input::HaveNews);
                }
                self.is_first_copy(server, event, now);
                self.relay(server, event, from);
            }
            None if from != server && !is_late => self.relay(server, event, from),
            None => {}
        }
        obstacle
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
        let has_parents = world.room(server).log.has_all(&world.events.borrow().get(event).parents);
        if !has_parents && world.residents[server].sync.borrow().is_transferring() {
            world.heard_from(server, from, true);
        } else if self.take(server, Message { event, from, arrived_at: now }).is_some() {
            world.clock.spawn(self.clone().wait_for_parents(server, event, from));
        } else {
            self.retry_waiting(server);
        }
    }

    /// Asks for a pull if the parents do not come.
    async fn wait_for_parents(self: Rc<Self>, server: Server, event: EventIndex, from: Server) {
        for _ in 0..2 {
            self.world.clock.sleep(self.world.timers.sync.gossip_overtaken).await;
            if self.world.room(server).log.has(event) {
                break;
            }
            self.world.heard_from(server, from, true);
        }
    }
}
