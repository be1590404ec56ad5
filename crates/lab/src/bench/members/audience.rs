//! Thousands of servers that take the feed as members do. Each update is checked once for all.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::Arc;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use roomstate_certificate::marks::Word;
use roomstate_certificate::{At, Hash, RoomRef};
use roomstate_event::{EventId, SigningKey};
use roomstate_federation::{ClientError, Response, escape};
use roomstate_protocol::feed::updates::{Base, Message, Messages, Shared, Subscription};
use roomstate_room::{Log, Position, Room};
use tokio::runtime::Runtime;

use super::scene::Scene;
use crate::bench::joining::runtime;
use crate::bench::joining::scene::client;

/// The subscribers. They leave when this is dropped.
pub struct Audience {
    runtime: Runtime,
    heard: Arc<Mutex<Heard>>,
}

#[derive(Default)]
struct Heard {
    updates: HashMap<Hash, Shared>,
    by_subscriber: Vec<Vec<Hash>>,
    largest_bytes: usize,
}

impl Audience {
    /// Subscribes with each of these keys that the feeder lets read the room, up to `most`.
    pub fn gather(scene: &Scene, keys: &[SigningKey], most: usize) -> Result<Self> {
        let audience = Self { runtime: runtime()?, heard: Arc::default() };
        let heads = scene.get(scene.feeder(), "state?inline=false")?["heads"].take();
        let heads = Vec::from_iter(serde_json::from_value::<BTreeSet<EventId>>(heads)?);
        let [feeder, witnesses @ ..] = &scene.resident_keys;
        let witnesses = witnesses.iter().map(|key| key.server().into()).collect();
        let (join, bases) = (heads[0], vec![Base { heads, events: Vec::new() }]);
        let subscription = Subscription { join, bases, witnesses, threshold: 2 };
        let path = format!("/_roomstate/v1/rooms/{}/updates", escape(&scene.room_id));
        for key in keys.iter().take_while(|_| audience.len() < most) {
            let _inside = audience.runtime.enter();
            let client = client(key, false)?;
            let request = client.post(feeder.server(), path.clone()).json(&subscription);
            let response =
                match audience.runtime.block_on(request.max_response_bytes(usize::MAX).send()) {
                    Err(ClientError::Refused(_)) => continue,
                    response => response?,
                };
            let (heard, number) = (audience.heard.clone(), audience.len());
            heard.lock().by_subscriber.push(Vec::new());
            audience.runtime.spawn(async move { (listen(response, &heard, number).await, client) });
        }
        Ok(audience)
    }

    /// How many have subscribed.
    pub fn len(&self) -> usize {
        self.heard.lock().by_subscriber.len()
    }

    /// The size of the largest update that any has got.
    pub fn largest_update(&self) -> usize {
        self.heard.lock().largest_bytes
    }

    /// Whether every update is true, and every subscriber has got each of the `wanted` events.
    pub fn is_served(&self, oracle: &mut Room<impl Log>, wanted: &[EventId]) -> Result<bool> {
        let (heard, create, mut events) =
            (self.heard.lock(), oracle.event_at(Position::FIRST)?, HashMap::new());
        for (hash, update) in &heard.updates {
            let statement = oracle.statement(&At::Heads(update.question.heads.clone()))?;
            if !matches!(&update.own.answer.word, Word::Statement(it) if it.statement == statement)
            {
                return Ok(false);
            }
            let copies = update.copies(&RoomRef::of(&create))?;
            events.insert(hash, Vec::from_iter(copies.iter().map(|event| event.id())));
        }
        Ok(HashSet::<_>::from_iter(&heard.by_subscriber).into_iter().all(|updates| {
            let got = BTreeSet::from_iter(updates.iter().flat_map(|hash| &events[hash]));
            wanted.iter().all(|id| got.contains(id))
        }))
    }
}

async fn listen(mut response: Response, heard: &Mutex<Heard>, number: usize) -> Result<()> {
    let mut messages = Messages::default();
    loop {
        messages.push(&response.chunk().await?.context("the feed has ended")?);
        while let Some(message) = messages.pop()? {
            let Message::Update(update) = message else { continue };
            let (hash, bytes) = (Hash::of(&[&update.shared.to_bytes()]), update.to_bytes().len());
            let mut heard = heard.lock();
            heard.largest_bytes = heard.largest_bytes.max(bytes);
            heard.by_subscriber[number].push(hash);
            heard.updates.entry(hash).or_insert(update.shared);
        }
    }
}
