//! The keys from this server's own sources, kept across restarts. Certificates need them long after
//! their events came.

use std::path::Path;
use std::{fs, io};

use anyhow::{Context as _, Result};
use roomstate_event::{Keys, SigningKey};
use roomstate_federation::{Client, KeyDocument, KeySources, Keyring, now_ms};
use roomstate_protocol::keys::Appointment;
use roomstate_store::Database;
use roomstate_store::Folder;
use roomstate_store::copied;
use roomstate_store::tables::{
    APPOINTMENTS, APPROVALS, APPROVED_KEYS, IMPORTED_RETIREMENTS, KNOWN_KEYS, OWN_KEYS,
    PINNED_KEYS, RETIRED_KEYS, Table,
};
use sha2::{Digest, Sha256};

use crate::{Records, Settings};

/// The pinned keys are stored in pieces. SQLite copies a whole row whenever a search passes it, so
/// one row with thousands of keys would slow down all the server's records.
const PIECE_BYTES: usize = 1024;

/// The keys that come with an import.
pub struct ImportedKeys {
    /// They count for events alone.
    pub keys: Keys,
    /// The exporting server's [notes](KeyDocument::noting) of those that are retired.
    pub retirements: Vec<KeyDocument>,
}

impl From<Keys> for ImportedKeys {
    fn from(keys: Keys) -> Self {
        Self { keys, retirements: Vec::new() }
    }
}

pub(super) fn open_keyring(
    settings: &Settings,
    folder: &Folder,
    records: &Records,
    client: Client,
    own_key_is_new: bool,
) -> Result<Keyring> {
    // Our own key is pinned too, because the events that it has signed outlive a change of key.
    let (mut pinned, own) = (Keys::default(), client.signing_key());
    pinned.insert(own.server(), own.key_id(), own.verifying_key());
    let mut retired_in_file = Vec::new();
    if let Some(file) = &settings.keys {
        add_missing(&mut pinned, &read_keys(file)?);
        retired_in_file = Keys::retirements_in_file(&fs::read(file)?)?;
    }
    // A backup, an import or an earlier keys file does not say which of its keys have expired.
    let for_requests = pinned.clone();
    if folder.restored_keys().exists() {
        add_missing(&mut pinned, &read_keys(&folder.restored_keys())?);
    }
    let pinned = records.transact(|records| {
        // The keys that this folder has run with are pinned already. Others came from a replica.
        if settings.federation.borrow_keys {
            let add =
                |json: &[u8], _: &[u8]| add_missing(&mut pinned, &read_stored(OWN_KEYS, json));
            records.each(OWN_KEYS, add)?;
        }
        pin(records, pinned)
    })?;
    records.transact(|records| keep_own_keys(records, own.server(), &pinned))?;
    let retired = records.transact(|records| retire(records, &pinned, own))?;

    let saving = records.clone();
    let save = move |name: &str, json: Option<&str>| {
        saving.0.change_soon(KNOWN_KEYS, name.as_bytes(), json.map(str::as_bytes));
    };
    let keyring =
        Keyring::new(client, pinned, settings.federation.notaries.clone(), Box::new(save));
    keyring.pin_for_requests_only(for_requests);
    retired_in_file.iter().for_each(|(server, id, ms)| keyring.date_retirement(server, id, *ms));
    retired.iter().for_each(|(id, ms)| keyring.date_retirement(&settings.name, id, *ms));
    keyring.set_replicas(settings.replica_names());
    keyring.limit_spare_documents(settings.limits.stranger_keys_mib << 20);
    keyring.borrow_from(lenders(settings, own_key_is_new)?);
    records.transact(|records| {
        if let Some(json) = records.get(APPROVED_KEYS, b"")? {
            keep_approval(records, &json)?;
        }
        records.each(APPROVALS, |_, json| restore_approval(&keyring, json))?;
        records.each(APPOINTMENTS, |json, _| restore_appointment(&keyring, json))?;
        records.each(IMPORTED_RETIREMENTS, |json, _| {
            let note = KeyDocument::parse(&String::from_utf8_lossy(json));
            note.iter().for_each(|it| keyring.recall_retirement(it));
        })?;
        records.each(KNOWN_KEYS, |name, json| {
            keyring.restore(&String::from_utf8_lossy(name), &String::from_utf8_lossy(json));
        })
    })?;
    Ok(keyring)
}

fn read_keys(file: &Path) -> Result<Keys> {
    let (keys, problems) = fs::read(file)
        .map_err(anyhow::Error::from)
        .and_then(|json| Ok(Keys::read_file(&json)?))
        .with_context(|| format!("cannot use {}", file.display()))?;
    for problem in problems {
        tracing::warn!(file = %file.display(), %problem, "passing over an entry of a keys file");
    }
    Ok(keys)
}

/// The servers that keys may be borrowed from.
fn lenders(settings: &Settings, own_key_is_new: bool) -> Result<KeySources> {
    if !settings.federation.borrow_keys {
        return Ok(KeySources::default());
    }
    let threshold = settings.witnesses.policy()?.map_or(1, |policy| policy.threshold());
    let (replicas, witnesses) = (settings.replicas.clone(), settings.witnesses.servers.clone());
    Ok(KeySources { replicas, witnesses, threshold, own_key_is_new })
}

/// The rows of the keys that have ever been pinned here, and those keys as JSON.
fn read_pinned(records: &mut Database) -> io::Result<(Vec<Vec<u8>>, Vec<u8>)> {
    let (mut rows, mut stored) = (Vec::new(), Vec::new());
    records.each(PINNED_KEYS, |row, piece| {
        rows.push(row.to_vec());
        stored.extend_from_slice(piece);
    })?;
    Ok((rows, stored))
}

/// The IDs of a server's keys that have ever been pinned here, by an import too.
pub(crate) fn pinned_ids(records: &mut Database, server: &str) -> io::Result<Vec<String>> {
    let (rows, stored) = read_pinned(records)?;
    let keys = if rows.is_empty() { Keys::default() } else { read_stored(PINNED_KEYS, &stored) };
    Ok(keys.of(server).map(|(id, _)| id.into()).collect())
}

/// The IDs of this server's keys that it has retired.
pub(crate) fn retired_ids(records: &mut Database) -> io::Result<Vec<String>> {
    let mut ids = Vec::new();
    records.each(RETIRED_KEYS, |id, _| ids.push(String::from_utf8_lossy(id).into()))?;
    Ok(ids)
}

/// Pins an import's keys beside any others under their IDs, which other rooms may need.
pub(crate) fn pin_imported(
    records: &mut Database,
    ImportedKeys { mut keys, retirements }: ImportedKeys,
) -> io::Result<()> {
    for note in retirements {
        records.put(IMPORTED_RETIREMENTS, note.json().as_bytes(), b"")?;
    }
    let (rows, stored) = read_pinned(records)?;
    if !rows.is_empty() {
        keys.extend(&read_stored(PINNED_KEYS, &stored));
    }
    pin(records, keys).map(drop)
}

/// Adds to the keys that have ever been pinned here, and returns them all. Where two disagree,
/// the operator's later word wins.
fn pin(records: &mut Database, mut keys: Keys) -> io::Result<Keys> {
    let (rows, stored) = read_pinned(records)?;
    // Usually nothing has changed, and reading thousands of keys again would slow the start.
    if keys.to_json().as_bytes() != stored {
        if !rows.is_empty() {
            add_missing(&mut keys, &read_stored(PINNED_KEYS, &stored));
        }
        rows.iter().try_for_each(|row| records.delete(PINNED_KEYS, row))?;
        for (number, piece) in (0_u32..).zip(keys.to_json().as_bytes().chunks(PIECE_BYTES)) {
            records.put(PINNED_KEYS, &number.to_be_bytes(), piece)?;
        }
    }
    Ok(keys)
}

/// Every key of this server but the one in use, each retired at the first start that found it so.
fn retire(records: &mut Database, keys: &Keys, own: &SigningKey) -> io::Result<Vec<(String, i64)>> {
    records.delete(RETIRED_KEYS, own.key_id().as_bytes())?;
    let mut retired = Vec::new();
    for (id, _) in keys.of(own.server()).filter(|(id, _)| *id != own.key_id()) {
        let stored = records.get(RETIRED_KEYS, id.as_bytes())?.and_then(|it| it.try_into().ok());
        let expired_ms = stored.map_or_else(now_ms, i64::from_le_bytes);
        if stored.is_none() {
            tracing::info!(key_id = id, "retired a signing key");
            records.put(RETIRED_KEYS, id.as_bytes(), &expired_ms.to_le_bytes())?;
        }
        retired.push((id.into(), expired_ms));
    }
    Ok(retired)
}

/// Our past events need these keys, and the replicas are not believed about them otherwise.
fn keep_own_keys(records: &mut Database, name: &str, pinned: &Keys) -> io::Result<()> {
    pinned.of(name).try_for_each(|(key_id, key)| {
        let mut one = Keys::default();
        one.insert(name, key_id, *key);
        copied::put(records, OWN_KEYS, one.to_json().as_bytes(), b"")
    })
}

pub(super) fn restore_own_key(keyring: &Keyring, json: &[u8]) {
    for (server, key_id, key) in read_stored(OWN_KEYS, json).iter() {
        keyring.pin_for_events(server, key_id, *key);
    }
}

/// Stores appointments that this server is to publish.
pub(super) fn keep_appointments(records: &mut Database, all: &[Appointment]) -> io::Result<()> {
    all.iter().try_for_each(|it| copied::put(records, APPOINTMENTS, it.to_json().as_bytes(), b""))
}

/// Stores keys, given as JSON, that the operator has approved.
pub(super) fn keep_approval(records: &mut Database, json: &[u8]) -> io::Result<()> {
    copied::put(records, APPROVALS, &Sha256::digest(json), json)
}

pub(super) fn restore_approval(keyring: &Keyring, json: &[u8]) {
    for (server, key_id, key) in read_stored(APPROVALS, json).iter() {
        keyring.approve(server, key_id, *key);
    }
}

pub(super) fn restore_appointment(keyring: &Keyring, json: &[u8]) {
    let appointment = Appointment::parse(&String::from_utf8_lossy(json));
    appointment.into_iter().for_each(|it| keyring.publish_appointment(it));
}

/// A stored key that cannot be read costs only itself. Events that need it wait, and name it.
fn read_stored(table: Table, json: &[u8]) -> Keys {
    let (keys, problems) = Keys::read_file(json).unwrap_or_else(|it| (Keys::default(), vec![it]));
    for problem in problems {
        tracing::error!(%table, %problem, "passing over a stored key");
    }
    keys
}

/// Adds those of `more` whose key IDs are not in `keys`.
fn add_missing(keys: &mut Keys, more: &Keys) {
    let before = keys.clone();
    for (server, key_id, key) in more.iter().filter(|it| before.get(it.0, it.1).is_none()) {
        keys.insert(server, key_id, *key);
    }
}
