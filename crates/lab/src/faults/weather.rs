//! What the network does to traffic between the servers. Clients always get through.

use std::collections::HashSet;
use std::io;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use super::clients::locked;
use crate::loopback::{Fate, Hop, Network};

pub struct Weather {
    network: Network,
    conditions: Arc<Mutex<Conditions>>,
}

#[derive(Default)]
pub struct Conditions {
    pub trouble: Option<Trouble>,
    /// The servers that `trouble` sets against the others.
    pub side: Vec<usize>,
    /// Servers that are cut off from all, whatever else goes on.
    pub isolated: HashSet<usize>,
}

#[derive(Clone, Copy)]
pub enum Trouble {
    /// Nothing crosses.
    Cut,
    /// What the side sends is lost, so a request may be carried out and its answer never come.
    Mute,
    /// The side can be called, and cannot call: a firewall that lets through one way.
    NoCalls,
    /// Delays of up to this much, which reorder what goes over different connections.
    Slow(Duration),
    /// This share of all reads ends its connection, and senders must repeat themselves.
    Lossy(f64),
}

impl Weather {
    pub fn new(names: &[String]) -> io::Result<Self> {
        let network = Network::new(|_, _| Duration::from_millis(2))?;
        let conditions = Arc::<Mutex<Conditions>>::default();
        let (names, shared) = (names.to_vec(), conditions.clone());
        network.impair(move |Hop { caller, from, to }| {
            match [caller, from, to].map(|end| names.iter().position(|name| name == end)) {
                [Some(caller), Some(from), Some(to)] => locked(&shared).fate(caller, from, to),
                _ => Fate::Reset,
            }
        });
        Ok(Self { network, conditions })
    }

    /// The setting that puts a server's connections under this weather.
    pub fn connect(&self, server: &str) -> io::Result<String> {
        self.network.connect(server)
    }

    pub fn conditions(&self) -> MutexGuard<'_, Conditions> {
        locked(&self.conditions)
    }
}

impl Conditions {
    /// What becomes of something on its way, in an exchange that `caller` began.
    pub fn fate(&self, caller: usize, from: usize, to: usize) -> Fate {
        if self.isolated.contains(&from) || self.isolated.contains(&to) {
            return Fate::Drop;
        }
        match self.trouble.filter(|_| self.side.contains(&from) != self.side.contains(&to)) {
            Some(Trouble::Cut) => Fate::Drop,
            Some(Trouble::Mute) if self.side.contains(&from) => Fate::Drop,
            Some(Trouble::NoCalls) if self.side.contains(&caller) => Fate::Drop,
            Some(Trouble::Slow(most)) => Fate::Delay(most.mul_f64(rand::random())),
            Some(Trouble::Lossy(share)) if rand::random_bool(share) => Fate::Reset,
            _ => Fate::Pass,
        }
    }
}
