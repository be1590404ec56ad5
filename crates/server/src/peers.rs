//! The roomstate servers that this one knows: those in its settings, and those it has met.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use roomstate_federation::{HostPort, MatrixError};

use crate::{Records, Settings};

const SHELF: &str = "peers";
/// Enough to find one in reach after any partition, and it does not grow with the federation.
const MAX_MET: usize = 64;
const ASSUMED_ROUND_TRIP: Duration = Duration::from_millis(100);
/// How long a failure sends a peer to the back of the list.
const FAILURE_MEMORY: Duration = Duration::from_secs(30);

/// Known peers, and how well each has been answering.
pub struct Peers {
    own_name: String,
    known: Mutex<BTreeMap<String, Peer>>,
    records: Records,
}

/// What is known of one peer.
#[derive(Clone, Debug)]
pub struct Peer {
    /// Its server name.
    pub name: String,
    /// Whether the operator listed it.
    pub configured: bool,
    /// Whether its name points at another host than ours does.
    pub elsewhere: bool,
    /// How long it has lately taken to answer.
    pub round_trip: Duration,
    failed_at: Option<Instant>,
}

impl Peers {
    pub(crate) fn load(settings: &Settings, records: Records) -> Result<Self, MatrixError> {
        let mut met = Vec::new();
        records.transact(|it| {
            it.each(SHELF, |name, _| met.push(String::from_utf8_lossy(name).into()))
        })?;
        let met = met.iter().map(|name: &String| (name, false));
        let known = met
            .chain(settings.peers.iter().map(|name| (name, true)))
            .filter(|(name, _)| **name != settings.name)
            .map(|(name, configured)| (name.clone(), Peer::new(name, configured, &settings.name)))
            .collect();
        Ok(Self { own_name: settings.name.clone(), known: Mutex::new(known), records })
    }

    /// Whether the server runs alone: it has no peers in its settings and has never met one.
    pub fn is_empty(&self) -> bool {
        self.known.lock().is_empty()
    }

    /// Whether the operator listed this server.
    pub fn is_configured(&self, name: &str) -> bool {
        self.known.lock().get(name).is_some_and(|peer| peer.configured)
    }

    /// Every peer, the best place for a copy first: answering, on another machine, listed, near.
    pub fn ranked(&self) -> Vec<Peer> {
        let mut peers: Vec<_> = self.known.lock().values().cloned().collect();
        peers.sort_by_cached_key(|it| {
            (it.is_failing(), !it.elsewhere, !it.configured, it.round_trip)
        });
        peers
    }

    /// Remembers a roomstate server that shares a room with this one, across restarts.
    ///
    /// From then on, acknowledgements need a copy and restarts need catching up. When the list is
    /// full, the newcomer can only take the place of a peer that is failing.
    pub async fn met(&self, name: &str) -> Result<(), MatrixError> {
        let replaced = {
            let mut known = self.known.lock();
            if name == self.own_name || known.contains_key(name) {
                return Ok(());
            }
            let met = || known.values().filter(|peer| !peer.configured);
            let full = met().count() >= MAX_MET;
            let replaced = met().find(|it| full && it.is_failing()).map(|it| it.name.clone());
            match &replaced {
                Some(replaced) => drop(known.remove(replaced)),
                None if full => return Ok(()),
                None => {}
            }
            known.insert(name.into(), Peer::new(name, false, &self.own_name));
            replaced
        };
        let name = name.to_owned();
        self.records
            .run(move |records| {
                replaced.map_or(Ok(()), |it| records.delete(SHELF, it.as_bytes()))?;
                records.put(SHELF, name.as_bytes(), &[])
            })
            .await
    }

    /// Notes that a short request to a peer succeeded, and how long it took.
    pub fn answered(&self, name: &str, took: Duration) {
        if let Some(peer) = self.known.lock().get_mut(name) {
            peer.round_trip = (peer.round_trip + took) / 2;
            peer.failed_at = None;
        }
    }

    /// Notes that a peer refused, or did not answer in time.
    pub fn failed(&self, name: &str) {
        if let Some(peer) = self.known.lock().get_mut(name) {
            peer.failed_at = Some(Instant::now());
        }
    }
}

impl Peer {
    fn new(name: &str, configured: bool, own_name: &str) -> Self {
        let elsewhere = machine(name) != machine(own_name);
        let round_trip = ASSUMED_ROUND_TRIP;
        Self { name: name.into(), configured, elsewhere, round_trip, failed_at: None }
    }

    /// Whether its last answer was a failure, and a recent one.
    pub fn is_failing(&self) -> bool {
        self.failed_at.is_some_and(|at| at.elapsed() < FAILURE_MEMORY)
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
