//! What the drivers of all servers share: the clock, the network, the events and each resident.

use std::cell::{Cell, RefCell, RefMut};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use futures::channel::mpsc::{UnboundedReceiver, UnboundedSender, unbounded};
use rand::SeedableRng;
use roomstate_event::ServerName;
use roomstate_protocol::join::KeptStatements;
use roomstate_protocol::sync::{self, RoomSync};
use roomstate_protocol::{Random, Timers};

use super::clock::Clock;
use super::far_events::FarEvents;
use super::network::{Network, Server};
use super::resident::Resident;
use super::room::{EventIndex, Events};
use crate::misbehave::Conduct;
use crate::storm::schedule::Schedule;

pub struct World {
    pub clock: Rc<Clock>,
    pub network: Network,
    pub timers: &'static Timers,
    pub events: RefCell<Events>,
    pub residents: Vec<Node>,
    /// The residents that each member refers newcomers to.
    pub referrals: RefCell<BTreeMap<Server, Vec<ServerName>>>,
    random: RefCell<Random>,
}

/// The parts of one resident.
pub struct Node {
    room: RefCell<Resident>,
    pub sync: RefCell<RoomSync>,
    pub sync_inbox: Inbox<sync::Input>,
    /// Is told whenever a choice of parents may have left a merge to a dummy event.
    pub dummy_inbox: Inbox<()>,
    pub far_events: FarEvents,
    /// Is told whenever a far event has asked for its turn.
    pub far_inbox: Inbox<()>,
    pub kept: RefCell<KeptStatements>,
    /// Is called once, at the room's next commit.
    pub on_commit: Cell<Option<Box<dyn FnOnce()>>>,
    /// The questions that it has been asked as a witness.
    pub questions: Cell<u64>,
    /// Those that leads and feeders have put to it for members.
    pub feed_questions: Cell<u64>,
}

/// Why a resident cannot take an event in yet.
#[derive(Clone, Copy)]
pub enum Obstacle {
    /// It lacks this parent.
    Parent(EventIndex),
    /// This event is far, and has yet to have its turn.
    Turn(EventIndex),
}

/// The inputs that wait for a state machine.
pub struct Inbox<T> {
    sender: UnboundedSender<T>,
    receiver: Cell<Option<UnboundedReceiver<T>>>,
}

impl World {
    pub fn new(
        clock: Clock,
        schedule: Schedule,
        conflicting_events: usize,
        timers: &'static Timers,
        seed: u64,
    ) -> Self {
        let (clock, mut random) = (Rc::new(clock), Random::seed_from_u64(seed));
        let (network, now) = (Network::new(clock.clone(), schedule), clock.now());
        let (events, logs) = Events::partitioned(conflicting_events / 2);
        let node = |server| {
            let (name, log) = (network.name(server), logs[network.schedule.side(server)].clone());
            let [first, second] = [(); 2].map(|()| Random::from_rng(&mut random));
            let room = Resident::new((&name, now), (&events, log), timers, first);
            Node {
                room: room.into(),
                sync: RoomSync::new(now, name, &[], timers, second).into(),
                sync_inbox: Inbox::default(),
                dummy_inbox: Inbox::default(),
                far_events: FarEvents::default(),
                far_inbox: Inbox::default(),
                kept: RefCell::default(),
                on_commit: Cell::default(),
                questions: Cell::default(),
                feed_questions: Cell::default(),
            }
        };
        let residents = (0..network.schedule.residents).map(node).collect();
        let (events, referrals, random) = (events.into(), RefCell::default(), random.into());
        Self { clock, network, timers, events, residents, referrals, random }
    }

    pub fn room(&self, server: Server) -> RefMut<'_, Resident> {
        self.residents[server].room.borrow_mut()
    }

    pub fn random(&self) -> RefMut<'_, Random> {
        self.random.borrow_mut()
    }

    /// A source of randomness for one state machine.
    pub fn new_random(&self) -> Random {
        Random::from_rng(&mut *self.random())
    }

    pub fn is_resident(&self, server: Server) -> bool {
        server < self.residents.len()
    }

    pub fn conduct(&self, server: Server) -> Option<Conduct> {
        self.network.schedule.servers[server].conduct
    }

    /// Some residents that `server` would name to others.
    pub fn recommended(&self, server: Server, count: usize) -> Vec<ServerName> {
        self.residents[server].sync.borrow().contacts().recommended(count, &mut *self.random())
    }

    /// Tells a resident's sync that `other` is alive, and whether it has events that we lack.
    pub fn heard_from(&self, server: Server, other: Server, has_news: bool) {
        let input = sync::Input::HeardFrom { name: self.network.name(other), has_news };
        self.residents[server].sync_inbox.send(input);
    }

    /// Puts a far event into a resident's queue.
    pub fn ask_for_turn(&self, server: Server, event: EventIndex) {
        self.residents[server].far_events.ask(&self.events.borrow(), event);
        self.residents[server].far_inbox.send(());
    }

    /// Has a resident take in events in their order, up to the first that it cannot.
    /// Returns how many were new, and what has stopped it.
    pub fn insert(
        &self,
        server: Server,
        batch: &[EventIndex],
        each: Duration,
    ) -> (usize, Option<Obstacle>) {
        let (now, events, mut room) = (self.clock.now(), self.events.borrow(), self.room(server));
        let (before, mut cost) = (room.log.len(), Duration::ZERO);
        let obstacle = batch.iter().find_map(|&event| {
            let parents = &events.get(event).parents;
            match parents.iter().find(|&&it| !room.log.has(it)) {
                Some(&parent) => return Some(Obstacle::Parent(parent)),
                None if room.log.has(event) => {}
                None if room.needs_turn(&events, parents) => return Some(Obstacle::Turn(event)),
                None => cost += each + room.insert(now, &events, event),
            }
            None
        });
        if room.log.len() > before {
            room.commit(now, &events);
            self.network.charge(server, cost);
            self.residents[server].on_commit.take().into_iter().for_each(|call| call());
        }
        (room.log.len() - before, obstacle)
    }
}

impl<T> Default for Inbox<T> {
    fn default() -> Self {
        let (sender, receiver) = unbounded();
        Self { sender, receiver: Some(receiver).into() }
    }
}

impl<T> Inbox<T> {
    /// An input for a state machine that has finished is dropped.
    pub fn send(&self, input: T) {
        let _ = self.sender.unbounded_send(input);
    }

    pub fn open(&self) -> UnboundedReceiver<T> {
        self.receiver.take().expect("each state machine has one driver")
    }
}
