//! Other servers' keys, kept across restarts. Certificates need them long after their events came.

use std::fs;
use std::sync::Arc;

use anyhow::{Context as _, Result};
use parking_lot::Mutex;
use roomstate_event::Keys;
use roomstate_federation::{Client, Keyring};
use roomstate_store::Database;
use tokio::sync::watch;

use crate::Server;
use crate::rooms::Context;

const DOCUMENTS_SHELF: &str = "keys";
const PINNED_SHELF: &str = "pinned";

/// A copy of the keyring's keys, made again only when more have been learnt.
pub(crate) struct Snapshot(Mutex<(watch::Receiver<()>, Option<Arc<Keys>>)>);

impl Snapshot {
    pub fn new(keyring: &Keyring) -> Self {
        Self(Mutex::new((keyring.learnt(), None)))
    }
}

impl Server {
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

pub(crate) fn open_keyring(context: &Context, client: Client) -> Result<Keyring> {
    let (settings, records) = (&context.settings, context.records.clone());
    let from_file = match &settings.keys {
        None => Keys::default(),
        Some(file) => fs::read(file)
            .map_err(anyhow::Error::from)
            .and_then(|json| Ok(Keys::from_json(&json)?))
            .with_context(|| format!("cannot use {}", file.display()))?,
    };
    // Our own too: events that were signed with it outlive a change of key.
    let (mut pinned, own) = (Keys::default(), client.signing_key());
    pinned.insert(own.server(), own.key_id(), own.verifying_key());
    add_missing(&mut pinned, &from_file);
    let pinned = records.transact(|records| pin(records, pinned))?;

    let save = move |name: &str, json: &str| {
        records.put_soon(DOCUMENTS_SHELF, name.as_bytes(), json.as_bytes());
    };
    let keyring =
        Keyring::new(client, pinned, settings.federation.notaries.clone(), Box::new(save));
    context.records.transact(|records| {
        records.each(DOCUMENTS_SHELF, |name, json| {
            keyring.restore(&String::from_utf8_lossy(name), &String::from_utf8_lossy(json));
        })
    })?;
    Ok(keyring)
}

/// Adds to the keys that have ever been pinned here, and returns them all. Where two disagree,
/// the operator's later word wins.
pub(crate) fn pin(records: &mut Database, mut keys: Keys) -> std::io::Result<Keys> {
    let stored = records.get(PINNED_SHELF, b"")?.unwrap_or_else(|| b"{}".into());
    // Usually nothing has changed, and reading thousands of keys again would slow the start.
    if keys.to_json().as_bytes() != stored {
        add_missing(&mut keys, &Keys::from_json(&stored).map_err(std::io::Error::other)?);
        records.put(PINNED_SHELF, b"", keys.to_json().as_bytes())?;
    }
    Ok(keys)
}

fn add_missing(keys: &mut Keys, more: &Keys) {
    for (server, key_id, key) in more.iter() {
        keys.insert(server, key_id, *key);
    }
}
