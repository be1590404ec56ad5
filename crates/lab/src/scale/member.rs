//! One member, as its follower's driver and its feeders share it.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::time::Duration;

use roomstate_event::EventId;
use roomstate_protocol::Time;
use roomstate_protocol::feed::feeder::FeedId;
use roomstate_protocol::feed::follower;

use super::network::Server;
use super::room::EventIndex;
use super::world::Inbox;
use crate::storm::schedule::Arrival;

/// How many other residents a member is referred to.
pub const REFERRALS: usize = 8;

pub struct Member {
    pub arrival: Arrival,
    pub join: EventIndex,
    pub heads: RefCell<Vec<EventId>>,
    pub inbox: Inbox<follower::Input>,
    pub feeds: RefCell<BTreeMap<Server, FeedId>>,
    pub fresh_until: Cell<Time>,
    pub stale_for: Cell<Duration>,
}

impl Member {
    pub fn server(&self) -> Server {
        self.arrival.server
    }

    pub fn threshold(&self) -> usize {
        self.arrival.threshold
    }

    /// How long it has been stale, in all.
    pub fn stale_for(&self, now: Time) -> Duration {
        self.stale_for.get() + now.since(self.fresh_until.get())
    }

    pub fn note_proof(&self, now: Time, fresh_until: Time) {
        if fresh_until > now.max(self.fresh_until.get()) {
            self.stale_for.set(self.stale_for(now));
            self.fresh_until.set(fresh_until);
        }
    }
}
