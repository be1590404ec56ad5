//! This server's replicas: the servers that its operator trusts with everything.
//!
//! They hold the [`copies`] that an acknowledgement requires, keep the list of rooms
//! ([`inventory`]), and remember how far this server's disk had got ([`generations`]).

pub(crate) mod copies;
mod generations;
pub(crate) mod inventory;

use std::sync::Arc;

use parking_lot::Mutex;
use rand::SeedableRng;
use roomstate_event::ServerName;
use roomstate_federation::{Client, HostPort, now};
use roomstate_protocol::readiness::Need;
use roomstate_protocol::replicas::{Inventory, InventoryInput, Replica};
use roomstate_protocol::{Random, Timers};
use tokio::sync::{Notify, watch};

use self::generations::Generations;
use crate::rooms::Context;

/// The replicas in this server's settings. Cheap to clone.
#[derive(Clone)]
pub struct Replicas(Arc<Shared>);

struct Shared {
    context: Arc<Context>,
    client: Client,
    list: Mutex<Vec<Replica>>,
    inventory: Mutex<Inventory>,
    /// Wakes the task that drives the inventory.
    wake: Notify,
    are_heard: watch::Sender<bool>,
    generations: Generations,
    /// The replicas whose lists of rooms are to be read again, although they have not changed.
    to_reread: Mutex<std::collections::HashSet<ServerName>>,
}

impl Replicas {
    pub(crate) fn new(context: Arc<Context>, client: Client) -> Self {
        let (settings, names) = (&context.settings, context.settings.replica_names());
        let replica = |name: &ServerName| {
            Replica::new(name.clone(), machine(name) != machine(&settings.name), &Timers::DEFAULT)
        };
        let random = Random::from_rng(&mut rand::rng());
        let inventory = Inventory::new(now(), Need::Restart, &names, settings.timers(), random);
        Self(Arc::new(Shared {
            client,
            list: Mutex::new(names.iter().map(replica).collect()),
            inventory: Mutex::new(inventory),
            wake: Notify::new(),
            to_reread: Mutex::default(),
            are_heard: watch::Sender::new(names.is_empty()),
            generations: Generations::new(context.clone()),
            context,
        }))
    }

    /// Every replica, and how well it has been answering.
    pub fn all(&self) -> Vec<Replica> {
        self.0.list.lock().clone()
    }

    /// The number of copies that every acknowledged event has: `copies`, or 0 without replicas.
    pub fn required_copies(&self) -> usize {
        if self.0.list.lock().is_empty() { 0 } else { self.0.context.settings.copies }
    }

    /// Whether the server's list of rooms is known to be complete.
    pub fn has_room_list(&self) -> bool {
        let losses = self.0.context.losses.outstanding();
        *self.0.are_heard.borrow() && losses.iter().all(|it| it.room_id.is_some())
    }

    /// Whether enough replicas have handed over their lists of rooms, since the start and since the
    /// last known loss. Without replicas it is always true.
    pub(crate) fn are_heard(&self) -> watch::Receiver<bool> {
        self.0.are_heard.subscribe()
    }

    /// Reads every replica's list of rooms again, because a room on it may no longer be refused.
    pub(crate) fn reread_room_lists(&self) {
        for Replica { name, .. } in self.all() {
            self.0.to_reread.lock().insert(name.clone());
            self.tell(InventoryInput::UnknownRoom(name));
        }
    }

    /// Says that a server has asked about a room that we do not hold. A replica's is then fetched.
    pub(crate) fn room_mentioned_by(&self, name: &str) {
        if self.0.context.settings.is_replica(name) {
            self.tell(InventoryInput::UnknownRoom(name.into()));
        }
    }

    fn tell(&self, input: InventoryInput) {
        self.0.inventory.lock().handle(now(), input);
        self.0.wake.notify_one();
    }

    fn update(&self, name: &ServerName, change: impl FnOnce(&mut Replica)) {
        self.0.list.lock().iter_mut().find(|replica| replica.name == *name).map(change);
    }
}

/// A server name without its port. Every loopback address is the same machine.
fn machine(name: &str) -> &str {
    match HostPort::parse(name) {
        Some(name) if name.ip().is_some_and(|address| address.is_loopback()) => "localhost",
        Some(name) => name.host,
        None => name,
    }
}

#[cfg(test)]
mod tests {
    use super::machine;

    #[test]
    fn ports_and_loopback_addresses_do_not_make_another_machine() {
        let names = ["a.example", "a.example:1", "127.0.0.9:1", "[::1]:1", "[fd00::1]"];
        let machines = ["a.example", "a.example", "localhost", "localhost", "[fd00::1]"];
        assert_eq!(names.map(machine), machines);
    }
}
