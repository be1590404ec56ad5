//! Who the servers of a schedule are: their names, addresses, keys and users.

use std::collections::HashMap;
use std::net::{IpAddr, Ipv4Addr};

use anyhow::{Context, Result};
use roomstate_event::{Keys, SigningKey};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use super::schedule::Schedule;

/// Each server has three ports in a row: federation, the local API, and its outbound proxy.
const PORTS_PER_SERVER: usize = 3;

/// The servers' names and keys. They are the same on every machine of a storm, so that none has to
/// tell another anything.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Cast {
    pub schedule: Schedule,
    places: Vec<(String, u16)>,
}

impl Cast {
    /// `hosts` has one name for each machine, or one for all of them. Machines may share a name.
    pub fn new(schedule: Schedule, hosts: &[String], first_port: u16) -> Result<Self> {
        let mut next_ports = HashMap::new();
        let mut places = vec![Default::default(); schedule.servers.len()];
        // Notaries get the first ports, so that a prepared room suits any number of residents.
        let mut servers = Vec::from_iter(0..places.len());
        servers.sort_by_key(|server| !schedule.notaries.contains(server));
        for server in servers {
            let host = &hosts[schedule.servers[server].machine % hosts.len()];
            let next_port = next_ports.entry(host).or_insert(usize::from(first_port));
            *next_port += PORTS_PER_SERVER;
            let end = u16::try_from(*next_port).context("a host has too few ports")?;
            places[server] = (host.clone(), end - PORTS_PER_SERVER as u16);
        }
        Ok(Self { places, schedule })
    }

    pub fn name(&self, server: usize) -> String {
        let (host, port) = &self.places[server];
        format!("{host}:{port}")
    }

    pub fn names(&self, servers: &[usize]) -> Vec<String> {
        servers.iter().map(|&server| self.name(server)).collect()
    }

    pub fn listen_address(&self, server: usize) -> String {
        self.address(server, "0.0.0.0", 0)
    }

    pub fn api_address(&self, server: usize) -> String {
        self.address(server, "127.0.0.1", 1)
    }

    pub fn proxy_address(&self, server: usize) -> String {
        self.address(server, "127.0.0.1", 2)
    }

    /// The local API's port on another loopback address, so that clients change no server's name.
    pub fn client_address(&self, server: usize) -> String {
        let (host, port) = &self.places[server];
        let own = host.parse().ok().filter(Ipv4Addr::is_loopback);
        let [first, second, third, fourth] = own.unwrap_or(Ipv4Addr::LOCALHOST).octets();
        format!("{}:{}", Ipv4Addr::new(first, second ^ 128, third, fourth), port + 1)
    }

    /// Residents sign their own joins before they first start, so their keys follow from their names.
    pub fn resident_key(&self, server: usize) -> SigningKey {
        let name = self.name(server);
        let secret = Sha256::digest(format!("roomstate-lab storm {name}"));
        SigningKey::from_seed(&name, "ed25519:storm", secret.into())
    }

    /// The keys of those of the schedule's notaries that are residents, for a room to name.
    pub fn notary_keys(&self) -> Keys {
        let mut keys = Keys::default();
        for &notary in self.schedule.notaries.iter().filter(|it| **it < self.schedule.residents) {
            let key = self.resident_key(notary);
            keys.insert(key.server(), key.key_id(), key.verifying_key());
        }
        keys
    }

    /// The user through whom a server is in the room.
    pub fn first_user(&self, server: usize) -> String {
        format!("@first:{}", self.name(server))
    }

    /// What a newcomer's user says as soon as the join is verified.
    pub fn greeting(&self, server: usize) -> String {
        format!("Hello from {}", self.name(server))
    }

    /// The user at this place in the schedule's `users`.
    pub fn user(&self, number: usize) -> String {
        format!("@user{number}:{}", self.name(self.schedule.users[number].server))
    }

    /// A host with a loopback address keeps to it, so that several fit on one machine.
    fn address(&self, server: usize, otherwise: &str, offset: u16) -> String {
        let (host, port) = &self.places[server];
        format!("{}:{}", if is_loopback(host) { host } else { otherwise }, port + offset)
    }
}

pub fn is_loopback(host: &str) -> bool {
    host.parse().is_ok_and(|address: IpAddr| address.is_loopback())
}
