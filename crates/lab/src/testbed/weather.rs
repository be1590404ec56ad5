//! What the network does to traffic between the servers. Clients always get through.

use std::collections::HashSet;
use std::time::Duration;

use crate::loopback::Fate;

/// The weather of the moment. Servers go by their numbers.
#[derive(Default)]
pub struct Conditions {
    /// What is wrong between `side` and the other servers.
    pub trouble: Option<Trouble>,
    /// The servers that `trouble` sets against the others.
    pub side: Vec<usize>,
    /// Servers that are cut off from all, whatever else goes on.
    pub isolated: HashSet<usize>,
    /// Nothing gets from the first server of each pair to the second.
    pub cut_links: HashSet<(usize, usize)>,
}

/// What can be wrong between two sides.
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

impl Conditions {
    /// What becomes of something on its way, in an exchange that `caller` began.
    pub fn fate(&self, caller: usize, from: usize, to: usize) -> Fate {
        if self.isolated.contains(&from)
            || self.isolated.contains(&to)
            || self.cut_links.contains(&(from, to))
        {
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
