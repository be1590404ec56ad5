//! A hostile server. It speaks every federation endpoint, and draws its moves from a seed.
//!
//! The [`Attacker`] runs none of roomstate's server. It is told a room's ID and some residents, and
//! learns the rest over federation into its `memory`. Each `identity` is a server name with keys of
//! its own. `moves` draws what to do next: `forge` makes events, `deliver` hands them over and
//! `read` asks for them. `serve` answers the honest servers, and the [`Diary`] records what they
//! gave away, for the checks of `faults::attack`. `command` runs it as a process.

pub mod command;
mod deliver;
mod diary;
mod forge;
mod identity;
mod memory;
mod moves;
mod read;
mod serve;

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use axum::body::Bytes;
use parking_lot::{Mutex, MutexGuard};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng as Random;
use roomstate_event::{RoomVersion, SigningKey};
use roomstate_federation::{ClientError, ClientSettings, Request, escape};
use tokio::time::Instant;

pub use diary::{Diary, Secret, Sighting, canary};
use identity::Identity;
use memory::Memory;
use moves::Style;

const MATRIX: &str = "/_matrix/federation/v1";
const ROOMSTATE: &str = "/_roomstate/v1";
/// The attacker has better things to do than to wait for a slow answer.
const PATIENCE: Duration = Duration::from_secs(3);

/// All that the attacker is told about the room that it attacks.
#[derive(Clone, Debug)]
pub struct Target {
    /// The room.
    pub room_id: String,
    /// Its version.
    pub version: RoomVersion,
    /// Honest servers that hold the room, or soon will.
    pub victims: Vec<String>,
}

/// One operator with several server names, which share all that they learn.
pub struct Attacker {
    target: Target,
    identities: Vec<Identity>,
    style: Style,
    random: Mutex<Random>,
    memory: Mutex<Memory>,
    diary: Mutex<Diary>,
}

/// One identity's dealings with one honest server.
#[derive(Clone, Copy)]
struct Channel<'a> {
    attacker: &'a Attacker,
    identity: &'a Identity,
    victim: &'a str,
}

impl Attacker {
    /// An attacker with these server names, each with its way out. It needs a Tokio runtime.
    pub fn new(
        seed: u64,
        target: Target,
        names: Vec<(String, ClientSettings)>,
    ) -> Result<Arc<Self>> {
        let mut random = Random::seed_from_u64(seed);
        let identities = names.into_iter().map(|(name, settings)| Identity::new(name, &settings));
        Ok(Arc::new(Self {
            identities: identities.collect::<Result<_>>()?,
            style: Style::draw(&mut random),
            random: Mutex::new(random),
            memory: Mutex::default(),
            diary: Mutex::default(),
            target,
        }))
    }

    /// The user as whom one of the attacker's server names mostly acts.
    pub fn user_of(name: &str) -> String {
        format!("@mallory:{name}")
    }

    /// The key that one of the attacker's server names shows while it shows everybody the same.
    pub fn shared_key(name: &str) -> SigningKey {
        identity::make_key(name, 0, 0)
    }

    /// What the honest servers have done for the attacker so far.
    pub fn diary(&self) -> MutexGuard<'_, Diary> {
        self.diary.lock()
    }

    /// A generator of its own for one move or one answer, so that no lock is held across a wait.
    fn fork_random(&self) -> Random {
        Random::from_rng(&mut *self.random.lock())
    }

    /// Searches what an honest server has sent for secrets and for events.
    fn study(&self, identity: &Identity, server: &str, asked_at: Instant, bytes: &[u8]) {
        let events = memory::events_in(bytes, &self.target);
        let ids = events.iter().map(|event| Secret::Event(event.id()));
        self.diary().note_sightings(&identity.name, server, asked_at, ids, bytes);
        self.memory.lock().learn(events);
    }
}

impl Channel<'_> {
    fn get(&self, path: String) -> Request {
        self.identity.client_for(self.victim).get(self.victim, path)
    }

    fn post(&self, path: String) -> Request {
        self.identity.client_for(self.victim).post(self.victim, path)
    }

    fn put(&self, path: String) -> Request {
        self.identity.client_for(self.victim).put(self.victim, path)
    }

    /// The room's ID, as a part of a path.
    fn room(&self) -> String {
        escape(&self.attacker.target.room_id).to_string()
    }

    /// The path of one of roomstate's own endpoints for the room.
    fn room_path(&self, endpoint: &str) -> String {
        format!("{ROOMSTATE}/rooms/{}/{endpoint}", self.room())
    }

    /// Sends a request, and studies the answer. A refusal can give something away too.
    async fn ask(&self, request: Request) -> Option<Bytes> {
        let (mut request, asked_at) = (self.identity.disguise(request), Instant::now());
        if let Some(own) = self.identity.false_documents(self.victim, &[self.victim.into()]).first()
        {
            request = request.staple(own);
        }
        self.attacker.diary().requests_made += 1;
        let answer = async { request.timeout(PATIENCE).send().await?.bytes().await }.await;
        let bytes = match &answer {
            Ok(bytes) => bytes,
            Err(ClientError::Refused(refusal)) => refusal.message.as_bytes(),
            Err(_) => return None,
        };
        self.attacker.study(self.identity, self.victim, asked_at, bytes);
        answer.ok()
    }
}
