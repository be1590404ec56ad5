//! Clients and strangers that mean harm.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::FutureExt;
use parking_lot::Mutex;
use rand::Rng;
use roomstate_event::{EventId, Pdu, SigningKey};
use roomstate_federation::Client;
use serde_json::json;
use serde_json::value::RawValue;
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;

use super::clients::Clients;
use super::fault::Fault;
use super::profile::Profile;
use super::record::Asked;
use super::rooms::MAIN;
use super::waiting::rest;
use crate::api::room_path;
use crate::attacker::command::trial_settings;

const EVENTS_PER_TRANSACTION: usize = 50;
const SLOW_READERS: usize = 48;
/// In a room of up to this many events, any event is as good a parent as a recent one.
const TINY_ROOM: usize = 200;

pub struct Abuse {
    pub clients: Arc<Clients>,
    pub profile: &'static Profile,
    /// The key of the server that created the main room.
    founder: SigningKey,
    /// The parents of the orphans. They are posted when all faults are over, and then every orphan
    /// that was acknowledged must turn up.
    withheld: Mutex<Vec<Pdu>>,
}

impl Abuse {
    pub fn new(clients: Arc<Clients>, profile: &'static Profile, founder: SigningKey) -> Self {
        Self { clients, profile, founder, withheld: Mutex::default() }
    }

    pub async fn inject(&self, fault: Fault, server: usize, random: &mut impl Rng) -> Result<()> {
        match fault {
            Fault::Flood => {
                let orphans = self.orphans(self.profile.orphans, random);
                self.clients.save(server, MAIN, &Vec::from_iter(orphans.iter().rev())).await;
                if self.profile.flood_transactions > 0 {
                    self.flood_as_stranger(server, random).await?;
                }
            }
            Fault::AncientMerge => {
                self.clients.save(server, MAIN, &[&self.ancient_merge(random)]).await;
            }
            _ => self.read_slowly(server, random).await?,
        }
        rest(self.profile.after_abuse.clone(), random).await;
        Ok(())
    }

    /// A chain of new events whose first parent is withheld.
    pub fn orphans(&self, count: usize, random: &mut impl Rng) -> Vec<Pdu> {
        let parent = self.make(vec![self.recent_event(random)]);
        let chain =
            std::iter::successors(Some(parent.clone()), |last| Some(self.make(vec![last.id()])));
        self.withheld.lock().push(parent);
        chain.skip(1).take(count).collect()
    }

    pub fn take_withheld(&self) -> Vec<Pdu> {
        std::mem::take(&mut self.withheld.lock())
    }

    /// An event that makes the whole room one conflict.
    pub fn ancient_merge(&self, random: &mut impl Rng) -> Pdu {
        let mut parents = vec![self.clients.rooms[MAIN].events[1].id(), self.recent_event(random)];
        parents.dedup();
        self.make(parents)
    }

    fn make(&self, parents: Vec<EventId>) -> Pdu {
        let event = self.clients.rooms[MAIN].message(parents, &self.founder);
        self.clients.made().push((MAIN, event.clone()));
        event
    }

    /// One of the main room's own events that was posted lately.
    fn recent_event(&self, random: &mut impl Rng) -> EventId {
        let events = &self.clients.rooms[MAIN].events;
        if events.len() <= TINY_ROOM {
            return events[random.random_range(2..events.len())].id();
        }
        let posted = self.clients.record().calls.iter().fold(0, |sum, call| match &call.asked {
            Asked::Save(_) if call.room == MAIN => sum + call.saved().len(),
            _ => sum,
        });
        let made = self.clients.made().len();
        let position = posted.saturating_sub(made + random.random_range(0..100));
        events[position.clamp(1, events.len() - 1)].id()
    }

    /// A member of the room sends events whose parents do not exist. Nothing is promised of those.
    async fn flood_as_stranger(&self, server: usize, random: &mut impl Rng) -> Result<()> {
        let (room, key) = (&self.clients.rooms[MAIN], &self.founder);
        let client = Client::new(key.clone(), &trial_settings(None))?;
        for _ in 0..self.profile.flood_transactions {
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
    }

    /// Asks for long answers and reads none, or never finishes asking.
    async fn read_slowly(&self, server: usize, random: &mut impl Rng) -> Result<()> {
        let (api, room) = (&self.clients.servers[server], &self.clients.rooms[MAIN].id);
        let requests = [
            format!("GET {} HTTP/1.1\r\nHost: localhost\r\n\r\n", room_path(room, "export")),
            format!("GET {} HTTP/1.1\r\nHost: localhost\r\n\r\n", room_path(room, "history")),
            "POST /_roomstate/v1/events HTTP/1.1\r\nHost: localhost\r\nContent-Length: 9999\r\n\r\n{"
                .into(),
            "GET /hea".into(),
        ];
        let address = api.address.as_ref().context("slow readers need a real connection")?;
        let mut held = Vec::new();
        for request in requests.iter().cycle().take(SLOW_READERS) {
            if let Ok(mut stream) = TcpStream::connect(address).await
                && stream.write_all(request.as_bytes()).await.is_ok()
            {
                held.push(stream);
            }
        }
        rest(1000..4000, random).await;
        // A request that is turned away for its form holds nothing open, and tests nothing.
        for stream in held {
            let mut head = [0; 12];
            let _ = stream.peek(&mut head).now_or_never();
            let head = String::from_utf8_lossy(&head);
            ensure!(!head.ends_with("401") && !head.ends_with("403"), "a slow reader got {head}");
        }
        Ok(())
    }
}
