//! A server's replicas: the servers that its operator trusts with everything.
//!
//! They alone hold the copies that an acknowledgement requires ([`Placement`]), and they alone can
//! say which rooms a server should hold and whether its disk has gone back in time ([`Inventory`]).
//! One that stays silent is taken out of those that are [`in_sync`].

pub mod in_sync;
mod inventory;
mod placement;

use std::time::Duration;

use roomstate_event::ServerName;
use serde::{Deserialize, Serialize};

pub use self::inventory::{Inventory, InventoryAction, InventoryInput};
pub use self::placement::{Placement, PlacementAction, PlacementInput};
use crate::{Now, Time, Timers};

/// One replica, and how well it has been answering.
#[derive(Clone, Debug)]
pub struct Replica {
    /// Its server name.
    pub name: ServerName,
    /// Whether it runs on another machine than this server.
    pub is_on_other_machine: bool,
    /// How long it has lately taken to answer.
    pub round_trip: Duration,
    failed_at: Option<Time>,
}

/// A moment in the life of a server's disk.
///
/// A disk cannot tell how old it is, but a replica can. A server writes each generation to its disk
/// and then leaves it with its replicas. A replica that holds a generation which the disk has never
/// reached has seen a later disk. A first start meets no generation at all.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskGeneration {
    /// A random number for each start, so that restarts on an old disk cannot count past a new one.
    pub run: u32,
    /// Counts up within a run.
    pub tick: u64,
    /// Goes up whenever a replica shows that a disk was lost, or such a loss is accepted, so that the runs of that disk can be
    /// told from later ones.
    #[serde(default)]
    pub refills: u64,
}

impl Replica {
    /// A replica that has yet to be asked anything.
    pub fn new(name: ServerName, is_on_other_machine: bool, timers: &Timers) -> Self {
        Self {
            name,
            is_on_other_machine,
            round_trip: timers.replicas.assumed_round_trip,
            failed_at: None,
        }
    }

    /// Records that a short request succeeded, and how long it took.
    pub fn answered(&mut self, took: Duration) {
        (self.round_trip, self.failed_at) = ((self.round_trip + took) / 2, None);
    }

    /// Records that it refused, or did not answer in time.
    pub fn failed(&mut self, now: Now) {
        self.failed_at = Some(now.time);
    }

    /// Whether its last answer was a failure, and a recent one.
    pub fn is_failing(&self, now: Now, timers: &Timers) -> bool {
        self.failed_at.is_some_and(|at| now.since(at) < timers.replicas.replica_failure_memory)
    }

    /// How long it may take to save a copy before the next replica is asked as well.
    pub fn patience(&self, timers: &Timers) -> Duration {
        2 * self.round_trip + timers.replicas.copy_hedge
    }
}
