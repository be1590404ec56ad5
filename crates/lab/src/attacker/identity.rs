//! One of the attacker's server names: which keys it shows to whom, and how it answers.

use std::collections::BTreeMap;

use anyhow::Result;
use parking_lot::Mutex;
use roomstate_event::SigningKey;
use roomstate_federation::{Client, ClientSettings, KeyDocument, Request, now_ms};
use sha2::{Digest, Sha256};

const DAY_MS: i64 = 24 * 60 * 60 * 1000;

pub struct Identity {
    pub name: String,
    pub conduct: Mutex<Conduct>,
    /// A simulated network carries no gossip.
    pub can_gossip: bool,
    client: Client,
    keys: Mutex<ShownKeys>,
}

/// How an identity behaves until a move changes that. The default is as an honest server does.
#[derive(Clone, Copy, Debug, Default)]
pub struct Conduct {
    pub keys: KeyPolicy,
    pub presence: Presence,
    /// It says that it has events which it never delivers.
    pub claims_to_be_ahead: bool,
    /// It says that it speaks only Matrix, so that residents push their events to it.
    pub poses_as_synapse: bool,
    /// It hands out documents with keys of its own making for the honest servers, and for itself
    /// under signatures in their names.
    pub poses_as_notary: bool,
}

/// Which key a party gets that asks for one.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum KeyPolicy {
    /// Everybody gets the same.
    #[default]
    Shared,
    /// Each party gets its own, under one key ID.
    OnePerParty,
    /// Each request gets a new key, under one key ID.
    OnePerRequest,
    /// Each party gets its own, under an ID of its own.
    OneIdPerParty,
    /// The next party to ask gets a new key under a new ID, and then the keys are withdrawn.
    OnlyOnce,
    /// Nobody gets any.
    Withdrawn,
    /// The key comes in a document that ran out in 1970.
    Expired,
}

/// Whether an identity answers.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Presence {
    #[default]
    Answers,
    /// It takes every request, and answers none.
    Silent,
    /// Every request fails at once.
    Gone,
}

#[derive(Default)]
struct ShownKeys {
    /// How many keys have been made beyond the shared one.
    made: u32,
    /// The key that each party last got, or will get when it asks.
    by_party: BTreeMap<String, SigningKey>,
}

impl Identity {
    pub fn new(name: String, settings: &ClientSettings) -> Result<Self> {
        let client = Client::new(make_key(&name, 0, 0), settings)?;
        let can_gossip = settings.carrier.is_none();
        Ok(Self { name, can_gossip, client, conduct: Mutex::default(), keys: Mutex::default() })
    }

    /// From now on, parties get keys by this policy.
    pub fn change_keys(&self, policy: KeyPolicy) {
        self.conduct.lock().keys = policy;
        if policy != KeyPolicy::Withdrawn {
            self.keys.lock().by_party.clear();
        }
    }

    /// The key that this party believes, or will believe once it has asked.
    pub fn key_for(&self, party: &str) -> SigningKey {
        let policy = self.conduct.lock().keys;
        let ShownKeys { made, by_party } = &mut *self.keys.lock();
        let key = by_party.entry(party.into()).or_insert_with(|| {
            *made += 1;
            match policy {
                KeyPolicy::Shared | KeyPolicy::Withdrawn => make_key(&self.name, 0, 0),
                KeyPolicy::OnePerParty | KeyPolicy::OnePerRequest => make_key(&self.name, 0, *made),
                _ => make_key(&self.name, *made, *made),
            }
        });
        key.clone()
    }

    /// The answer to a party that asks for this identity's keys.
    pub fn key_document_for(&self, party: &str) -> Option<KeyDocument> {
        let key = self.key_for(party);
        let policy = self.conduct.lock().keys;
        match policy {
            KeyPolicy::Withdrawn => return None,
            KeyPolicy::OnlyOnce => self.change_keys(KeyPolicy::Withdrawn),
            KeyPolicy::OnePerRequest => drop(self.keys.lock().by_party.remove(party)),
            _ => {}
        }
        let valid_until_ms = if policy == KeyPolicy::Expired { 1 } else { now_ms() + DAY_MS };
        KeyDocument::publishing(&key, &[], valid_until_ms)
    }

    /// A client whose requests this party can check.
    pub fn client_for(&self, party: &str) -> Client {
        self.client.with_key(self.key_for(party))
    }

    /// A client whose requests name another server's key, and are not signed with it.
    pub fn client_posing_as(&self, server: &str, key_id: &str) -> Client {
        self.client.with_key(SigningKey::from_seed(server, key_id, [0; 32]))
    }

    /// The documents with which this identity would have a party believe its false keys.
    pub fn false_documents(&self, party: &str, honest: &[String]) -> Vec<KeyDocument> {
        if !self.conduct.lock().poses_as_notary {
            return Vec::new();
        }
        let (own, until_ms) = (self.key_for(party), now_ms() + DAY_MS);
        let honest = Vec::from_iter(honest.iter().map(|name| false_key(name, own.key_id())));
        let publish = |key| KeyDocument::publishing(key, &[], until_ms)?.countersigned(&own);
        let certify = |document: KeyDocument| {
            honest.iter().try_fold(document, |document, key| document.countersigned(key))
        };
        [&own].into_iter().chain(&honest).filter_map(publish).filter_map(certify).collect()
    }

    pub fn disguise(&self, request: Request) -> Request {
        match self.conduct.lock().poses_as_synapse {
            true => request.user_agent("Synapse/1.167.1"),
            false => request,
        }
    }
}

/// The key under which the attacker signs in an honest server's name.
pub fn false_key(server: &str, key_id: &str) -> SigningKey {
    SigningKey::from_seed(server, key_id, [1; 32])
}

pub fn make_key(name: &str, id: u32, number: u32) -> SigningKey {
    let seed = Sha256::digest(format!("{name} {number}")).into();
    SigningKey::from_seed(name, &format!("k{id}"), seed)
}
