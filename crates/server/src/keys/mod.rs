//! Other servers' keys, kept across restarts. Certificates need them long after their events came.

mod eviction;
mod room;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::{fs, io};

use anyhow::{Context as _, Result};
use parking_lot::Mutex;
use roomstate_event::{Keys, SigningKey};
use roomstate_federation::{Client, KeyName, Keyring, Lenders, now_ms};
use roomstate_store::Database;
use tokio::sync::watch;

pub(crate) use self::eviction::keep_evicting;
pub use self::room::{KeyStore, MissingKey, RoomKeys, Unverified, Verified};
use crate::{Records, Server, Settings};
use roomstate_store::Folder;

const DOCUMENTS_SHELF: &str = "keys";
const PINNED_SHELF: &str = "pinned";
const RETIRED_SHELF: &str = "retired";
const MAX_MISSING: usize = 256;

/// A copy of the keyring's keys, made again only when more have been learnt.
pub(crate) struct Snapshot(Mutex<(watch::Receiver<()>, Option<Arc<Keys>>)>);

impl Snapshot {
    pub fn new(keyring: &Keyring) -> Self {
        Self(Mutex::new((keyring.learnt(), None)))
    }
}

/// Keys that were sought for a room's events and not found, each with that room's ID.
#[derive(Default)]
pub(crate) struct Missing(Mutex<BTreeSet<(String, KeyName)>>);

impl Server {
    /// The keys for want of which events of a room, or of any room, cannot be taken in.
    pub fn missing_keys(&self, room_id: Option<&str>) -> Vec<KeyName> {
        let mut missing = self.missing_keys.0.lock();
        missing.retain(|(_, (server, key_id))| self.keyring().keys().get(server, key_id).is_none());
        let in_room = missing.iter().filter(|(room, _)| room_id.is_none_or(|id| id == room));
        Vec::from_iter(BTreeSet::from_iter(in_room.map(|(_, key)| key.clone())))
    }

    /// Seeks keys that a room's events need, and remembers those that cannot be found.
    pub(crate) async fn seek_keys(&self, room_id: &str, keys: Vec<KeyName>, carrier: Option<&str>) {
        let not_found = self.keyring().obtain(keys, carrier).await;
        let mut missing = self.missing_keys.0.lock();
        for (server, key_id) in not_found.into_iter().take(MAX_MISSING / 4) {
            if missing.len() >= MAX_MISSING {
                missing.pop_last();
            }
            if missing.insert((room_id.into(), (server.clone(), key_id.clone()))) {
                tracing::warn!(room = room_id, server, key_id, "cannot find a signing key");
            }
        }
    }

    /// The keys known now, for work that takes long. Holding the keyring's own guard that long
    /// would stall every request as soon as one more key is learnt.
    pub fn keys_snapshot(&self) -> Arc<Keys> {
        let (learnt, keys) = &mut *self.keys_snapshot.0.lock();
        if learnt.borrow_and_update().has_changed() {
            *keys = None;
        }
        keys.get_or_insert_with(|| Arc::new(self.keyring().keys().clone())).clone()
    }
}

pub(crate) fn open_keyring(
    settings: &Settings,
    folder: &Folder,
    records: &Records,
    client: Client,
) -> Result<Keyring> {
    // Our own too: events that were signed with it outlive a change of key.
    let (mut pinned, own) = (Keys::default(), client.signing_key());
    pinned.insert(own.server(), own.key_id(), own.verifying_key());
    let restored = Some(folder.restored_keys()).filter(|file| file.exists());
    for file in settings.keys.iter().chain(&restored) {
        let (keys, problems) = fs::read(file)
            .map_err(anyhow::Error::from)
            .and_then(|json| Ok(Keys::read_file(&json)?))
            .with_context(|| format!("cannot use {}", file.display()))?;
        for problem in problems {
            tracing::warn!(file = %file.display(), %problem, "passing over an entry of a keys file");
        }
        add_missing(&mut pinned, &keys);
    }
    let pinned = records.transact(|records| pin(records, pinned))?;
    let retired = records.transact(|records| retire(records, &pinned, own))?;

    let saving = records.clone();
    let save = move |name: &str, json: &str| {
        saving.put_soon(DOCUMENTS_SHELF, name.as_bytes(), json.as_bytes());
    };
    let keyring =
        Keyring::new(client, pinned, settings.federation.notaries.clone(), Box::new(save));
    retired.iter().for_each(|(key_id, expired_ms)| keyring.date_retirement(key_id, *expired_ms));
    keyring.limit_spare_documents(settings.limits.stranger_keys_mib << 20);
    records.transact(|records| {
        records.each(DOCUMENTS_SHELF, |name, json| {
            keyring.restore(&String::from_utf8_lossy(name), &String::from_utf8_lossy(json));
        })
    })?;
    Ok(keyring)
}

/// Whoever names notaries has chosen whom to believe about keys, and borrows from nobody else.
pub(crate) fn lenders(settings: &Settings, own_key_is_new: bool) -> Result<Lenders> {
    if !settings.federation.borrow_keys || !settings.federation.notaries.is_empty() {
        return Ok(Lenders::default());
    }
    let threshold = settings.witnesses.policy()?.map_or(1, |policy| policy.threshold());
    let (peers, witnesses) = (settings.replicas.clone(), settings.witnesses.servers.clone());
    Ok(Lenders { peers, witnesses, threshold, own_key_is_new })
}

/// Adds to the keys that have ever been pinned here, and returns them all. Where two disagree,
/// the operator's later word wins.
pub(crate) fn pin(records: &mut Database, mut keys: Keys) -> io::Result<Keys> {
    let stored = records.get(PINNED_SHELF, b"")?.unwrap_or_else(|| b"{}".into());
    // Usually nothing has changed, and reading thousands of keys again would slow the start.
    if keys.to_json().as_bytes() != stored {
        add_missing(&mut keys, &Keys::from_json(&stored).map_err(io::Error::other)?);
        records.put(PINNED_SHELF, b"", keys.to_json().as_bytes())?;
    }
    Ok(keys)
}

/// Every key of this server but the one in use, each retired at the first start that found it so.
fn retire(records: &mut Database, keys: &Keys, own: &SigningKey) -> io::Result<Vec<(String, i64)>> {
    records.delete(RETIRED_SHELF, own.key_id().as_bytes())?;
    let mut retired = Vec::new();
    for (id, _) in keys.of(own.server()).filter(|(id, _)| *id != own.key_id()) {
        let stored = records.get(RETIRED_SHELF, id.as_bytes())?.and_then(|it| it.try_into().ok());
        let expired_ms = stored.map_or_else(now_ms, i64::from_le_bytes);
        if stored.is_none() {
            tracing::info!(key_id = id, "retired a signing key");
            records.put(RETIRED_SHELF, id.as_bytes(), &expired_ms.to_le_bytes())?;
        }
        retired.push((id.into(), expired_ms));
    }
    Ok(retired)
}

fn pinned(records: &mut Database) -> io::Result<Keys> {
    let stored = records.get(PINNED_SHELF, b"")?.unwrap_or_else(|| b"{}".into());
    Keys::from_json(&stored).map_err(io::Error::other)
}

/// Adds those of `more` whose key IDs are not in `keys`.
fn add_missing(keys: &mut Keys, more: &Keys) {
    let before = keys.clone();
    for (server, key_id, key) in more.iter().filter(|it| before.get(it.0, it.1).is_none()) {
        keys.insert(server, key_id, *key);
    }
}
