//! The servers that have lately failed in some room, so that other rooms try them last.

use std::collections::VecDeque;

use parking_lot::Mutex;
use roomstate_event::ServerName;
use roomstate_federation::now;
use roomstate_protocol::{Time, Timers};

const MOST_SERVERS: usize = 64;

/// Each with the time of its last failure, newest first.
#[derive(Default)]
pub(crate) struct RecentFailures(Mutex<VecDeque<(ServerName, Time)>>);

impl RecentFailures {
    pub fn note(&self, server: &ServerName) {
        let mut failures = self.0.lock();
        failures.retain(|(it, _)| it != server);
        failures.truncate(MOST_SERVERS - 1);
        failures.push_front((server.clone(), now().time));
    }

    pub fn contains(&self, server: &ServerName) -> bool {
        let is_recent = |at| now().since(at) < *Timers::DEFAULT.retry.end();
        self.0.lock().iter().any(|(it, at)| it == server && is_recent(*at))
    }
}
