//! Which servers a seed has, and their settings.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use rand::Rng;
use rand::seq::IndexedRandom;
use roomstate_server::{FederationSettings, Limits, Settings, WitnessSettings};

use super::machine::Machine;
use super::network::Network;
use crate::faults::clients::THRESHOLD;

/// The file with the keys that every server is given: those of the posted room's authors.
pub const KEYS_FILE: &str = "keys.json";

/// How many servers of each kind there are. They are numbered in this order.
#[derive(Clone, Copy, Debug)]
pub struct Cast {
    /// They mirror each other.
    pub residents: usize,
    /// They know nothing but witnesses and notaries.
    pub newcomers: usize,
    /// They are trusted as far as the settings can trust.
    pub liars: usize,
    /// The longest that one way takes in good weather.
    pub latency: Duration,
}

impl Cast {
    pub fn draw(random: &mut impl Rng) -> Self {
        Self {
            residents: 3 + usize::from(random.random_bool(0.25)),
            newcomers: 1 + usize::from(random.random_bool(0.25)),
            liars: usize::from(random.random_bool(0.4)),
            latency: Duration::from_millis(1 << random.random_range(1..8)),
        }
    }

    /// The servers that clients ask.
    pub fn honest(self) -> usize {
        self.residents + self.newcomers
    }

    pub fn all(self) -> usize {
        self.honest() + self.liars
    }

    /// The servers that hold every room, and that are named as witnesses.
    pub fn mirrors(self) -> impl Iterator<Item = usize> {
        (0..self.residents).chain(self.honest()..self.all())
    }

    pub fn machine(
        self,
        number: usize,
        network: &Arc<Network>,
        random: &mut impl Rng,
    ) -> Result<Machine> {
        let others = |servers: &mut dyn Iterator<Item = usize>| -> Vec<String> {
            servers.filter(|it| *it != number).map(|it| network.names[it].clone()).collect()
        };
        let mut settings = Settings {
            keys: Some(KEYS_FILE.into()),
            threads: 2,
            limits: Limits {
                // libp2p keeps its timers on a thread of its own.
                gossip_rooms: 0,
                room_queue: *[8, 4096, 4096].choose(random).unwrap_or(&4096),
                ..Limits::default()
            },
            ..Settings::default()
        };
        if (self.residents..self.honest()).contains(&number) {
            let notaries = others(&mut (0..self.residents));
            settings.federation = FederationSettings { notaries, ..settings.federation };
        } else {
            settings.replicas = others(&mut self.mirrors());
        }
        // The others use the `history` basis for joins, and `checkpoint` for answers.
        if random.random_bool(0.6) {
            let servers = others(&mut self.mirrors());
            settings.witnesses = WitnessSettings { servers, threshold: THRESHOLD };
        }
        Machine::new(network, number, settings, number >= self.honest())
    }
}
