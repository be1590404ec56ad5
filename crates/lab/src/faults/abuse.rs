//! Clients and strangers that mean harm.

use std::io::Write;
use std::net::TcpStream;
use std::sync::Mutex;
use std::time::Duration;

use anyhow::{Result, ensure};
use rand::Rng;
use roomstate_event::{EventId, Pdu};
use roomstate_federation::{Client, ClientSettings};
use serde_json::json;
use serde_json::value::RawValue;

use super::api::room_path;
use super::clients::{Clients, locked};
use super::nemesis::{Fault, rest};
use super::record::Asked;
use super::rooms::MAIN;

const ORPHANS: usize = 200;
const TRANSACTIONS: usize = 20;
const EVENTS_PER_TRANSACTION: usize = 50;
const SLOW_READERS: usize = 48;

pub struct Abuse<'a> {
    clients: &'a Clients,
    /// The parents of the orphans. They are posted when all faults are over, and then every orphan
    /// that was acknowledged must turn up.
    withheld: Mutex<Vec<Pdu>>,
}

impl<'a> Abuse<'a> {
    pub fn new(clients: &'a Clients) -> Self {
        Self { clients, withheld: Mutex::default() }
    }

    pub fn inject(&self, fault: Fault, server: usize, random: &mut impl Rng) -> Result<()> {
        match fault {
            Fault::Flood => {
                let orphans = self.orphans(ORPHANS, random);
                self.clients.save(server, MAIN, &orphans.iter().rev().collect::<Vec<_>>());
                self.flood_as_stranger(server, random)?;
            }
            Fault::AncientMerge => {
                _ = self.clients.save(server, MAIN, &[&self.ancient_merge(random)])
            }
            _ => self.read_slowly(server, random)?,
        }
        rest(500..1500, random);
        Ok(())
    }

    /// A chain of new events whose first parent is withheld.
    pub fn orphans(&self, count: usize, random: &mut impl Rng) -> Vec<Pdu> {
        let parent = self.make(vec![self.recent_event(random)]);
        let chain =
            std::iter::successors(Some(parent.clone()), |last| Some(self.make(vec![last.id()])));
        locked(&self.withheld).push(parent);
        chain.skip(1).take(count).collect()
    }

    pub fn take_withheld(&self) -> Vec<Pdu> {
        std::mem::take(&mut locked(&self.withheld))
    }

    /// An event that makes the whole room one conflict.
    pub fn ancient_merge(&self, random: &mut impl Rng) -> Pdu {
        let mut parents = vec![self.clients.rooms[MAIN].events[1].id(), self.recent_event(random)];
        parents.dedup();
        self.make(parents)
    }

    fn make(&self, parents: Vec<EventId>) -> Pdu {
        let event = self.clients.rooms[MAIN].message(parents, &self.clients.founder);
        self.clients.made().push((MAIN, event.clone()));
        event
    }

    /// One of the main room's own events that was posted lately.
    fn recent_event(&self, random: &mut impl Rng) -> EventId {
        let posted = self.clients.record().calls.iter().fold(0, |sum, call| match &call.asked {
            Asked::Save(_) if call.room == MAIN => sum + call.saved().len(),
            _ => sum,
        });
        let (events, made) = (&self.clients.rooms[MAIN].events, self.clients.made().len());
        let position = posted.saturating_sub(made + random.random_range(0..100));
        events[position.clamp(1, events.len() - 1)].id()
    }

    /// A member of the room sends events whose parents do not exist. Nothing is promised of those.
    fn flood_as_stranger(&self, server: usize, random: &mut impl Rng) -> Result<()> {
        let (room, key) = (&self.clients.rooms[MAIN], &self.clients.founder);
        let settings = ClientSettings {
            accept_self_signed: true,
            allow_private_addresses: true,
            ..ClientSettings::default()
        };
        tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
            let client = Client::new(key.clone(), &settings)?;
            for _ in 0..TRANSACTIONS {
                let events = (0..EVENTS_PER_TRANSACTION).map(|_| {
                    let event = room.message(vec![EventId::from_bytes(random.random())], key);
                    RawValue::from_string(event.to_json())
                });
                let events = events.collect::<Result<Vec<_>, _>>()?;
                let body = json!({"origin": key.server(), "origin_server_ts": 0, "pdus": events});
                let path = format!("/_matrix/federation/v1/send/{}", random.random::<u64>());
                let request = client.put(&self.clients.servers[server].name, path).json(&body);
                if request.timeout(Duration::from_secs(2)).send().await.is_err() {
                    break;
                }
            }
            Ok(())
        })
    }

    /// Asks for long answers and reads none, or never finishes asking.
    fn read_slowly(&self, server: usize, random: &mut impl Rng) -> Result<()> {
        let (api, room) = (&self.clients.servers[server], &self.clients.rooms[MAIN].id);
        let requests = [
            format!("GET {} HTTP/1.1\r\nHost: localhost\r\n\r\n", room_path(room, "export")),
            format!("GET {} HTTP/1.1\r\nHost: localhost\r\n\r\n", room_path(room, "history")),
            "POST /_roomstate/v1/events HTTP/1.1\r\nHost: localhost\r\nContent-Length: 9999\r\n\r\n{"
                .into(),
            "GET /hea".into(),
        ];
        let open = |request: &String| {
            let mut stream = TcpStream::connect(api.url.trim_start_matches("http://")).ok()?;
            stream.write_all(request.as_bytes()).ok().map(|()| stream)
        };
        let held: Vec<_> = requests.iter().cycle().take(SLOW_READERS).filter_map(open).collect();
        rest(1000..4000, random);
        // A request that is turned away for its form holds nothing open, and tests nothing.
        for stream in held {
            let mut head = [0; 12];
            let _ = stream.set_nonblocking(true).and_then(|()| stream.peek(&mut head));
            let head = String::from_utf8_lossy(&head);
            ensure!(!head.ends_with("401") && !head.ends_with("403"), "a slow reader got {head}");
        }
        Ok(())
    }
}
