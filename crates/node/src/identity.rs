//! The server's signing key.
//!
//! It may be all that is left of a server, so it also tells a first start from a lost machine. A key
//! that roomstate has made counts as used, unless the file `KEY.unused` beside it names it. So a
//! copy of the key alone is evidence enough, and its file is never written to.

use std::fs;
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use rand::distr::{Alphanumeric, SampleString};
use roomstate_event::{ServerName, SigningKey};
use roomstate_protocol::Timers;
use roomstate_store::tables::{self, LAST_SIGNING_KEY};
use roomstate_store::{
    Cause, Database, Folder, Losses, RoomFiles, private_file, remove_if_there, sync_folder_of,
};

use crate::Records;

/// This row is there if that key lay outside the data folder.
const OUTSIDE: &[u8] = b"outside";
/// And this one if it lay inside. Earlier versions may have left neither.
const INSIDE: &[u8] = b"inside";

/// How the ID of a key begins that roomstate has made.
const MADE_HERE: &str = "ed25519:rs_";
const DAMAGED: &str = "damaged";

/// Reads a key for a server's first start, or makes one if the file is not there.
pub fn load_or_create_unused_key(server: &ServerName, path: &Path) -> Result<SigningKey> {
    if path.try_exists().is_ok_and(|exists| !exists) {
        let key = new_key(server);
        // Others may read it, since a service manager moves it to where the server runs as another user.
        fs::write(unused_mark(path), key.key_id()).with_context(|| cannot_use(path))?;
        write_secret(path, &key.to_file_text()).with_context(|| cannot_use(path))?;
    }
    load_key(server, path)
}

/// Whether a key's file shows that some server has run with it. Of a key that was made elsewhere, only
/// its succession key can tell. One outside the folder that cannot be read is an error, since the
/// folder must not be judged without it.
pub(crate) fn has_been_used(server: &ServerName, path: &Path, data: &Path) -> Result<bool> {
    match load_key(server, path) {
        Ok(key) => {
            Ok(path.with_added_extension("succession").exists() || lacks_its_mark(&key, path, data))
        }
        Err(error) if path.try_exists().unwrap_or(true) && !path.starts_with(data) => Err(error),
        Err(_) => Ok(path.exists()),
    }
}

/// Whether roomstate has made the key, and nothing says that it is unused. Earlier marks are empty.
fn lacks_its_mark(key: &SigningKey, path: &Path, data: &Path) -> bool {
    let marks = unused_marks(path, data).into_iter().filter(|it| it.exists());
    let mut named = marks.map(|mark| fs::read_to_string(mark).unwrap_or_default());
    key.key_id().starts_with(MADE_HERE) && !named.any(|it| it.is_empty() || it == key.key_id())
}

/// Records a loss if a used key comes to a folder that has only been started with another, and is
/// still empty. That start came before the key of a lost machine was back.
pub(crate) fn check_returning_key(
    (server, path, data): (&ServerName, &Path, &Path),
    records: &Records,
    losses: &Losses,
) -> Result<()> {
    let (Some(last), Ok(key)) = (last_key(records)?, load_key(server, path)) else { return Ok(()) };
    // A key that was made to replace the last one has its appointment.
    let is_related =
        fs::read_to_string(path)?.contains(&last.key_id) || last.key_id == key.key_id();
    let is_empty = |records: &mut Database| {
        let mut joins = 0;
        records.each(tables::JOINS, |_, _| joins += 1)?;
        Ok(joins + RoomFiles::listed_in(records)?.len() == 0)
    };
    if !is_related && lacks_its_mark(&key, path, data) && records.transact(is_empty)? {
        let detail =
            "the data folder is empty, but its new signing key seems to have been used before";
        losses.record(None, Cause::OldDisk, detail.into())?;
    }
    Ok(())
}

/// Records that a server has run with the key.
pub(crate) fn mark_used(path: &Path, data: &Path) {
    for mark in unused_marks(path, data).iter().filter(|mark| mark.exists()) {
        if let Err(error) = remove_if_there(mark).and_then(|()| sync_folder_of(mark)) {
            let file = mark.display();
            tracing::warn!(%error, %file, "remove this file, or a lost machine passes for a new one");
        }
    }
}

/// A service manager may show the server only a copy of its key, and then moves the mark to the folder.
fn unused_marks(key: &Path, data: &Path) -> [PathBuf; 2] {
    [unused_mark(key), unused_mark(&data.join("signing.key"))]
}

fn unused_mark(key: &Path) -> PathBuf {
    key.with_added_extension("unused")
}

/// Reads a server's signing key, or makes one if the file is not there.
fn load_or_create_key(server: &ServerName, path: &Path) -> Result<SigningKey> {
    if path.try_exists().is_ok_and(|exists| !exists) {
        let key = new_key(server);
        write_secret(path, &key.to_file_text()).with_context(|| cannot_use(path))?;
        tracing::info!(key_id = key.key_id(), file = %path.display(), "made a key");
    }
    load_key(server, path)
}

/// Reads the key on a file's first line.
pub(crate) fn load_key(server: &str, path: &Path) -> Result<SigningKey> {
    let read = || anyhow::Ok(SigningKey::from_file_text(server, &fs::read_to_string(path)?)?);
    read().with_context(|| cannot_use(path))
}

/// Makes a key with a new ID, because Synapse keeps the first key that it sees under an ID.
pub(crate) fn new_key(server: &ServerName) -> SigningKey {
    SigningKey::from_seed(server, &format!("{MADE_HERE}{}", random_name(6)), rand::random())
}

fn cannot_use(path: &Path) -> String {
    format!("cannot use the signing key {}", path.display())
}

/// The IDs of the server's own keys that its data folder knows.
pub(crate) struct EarlierKeys {
    /// All of them. They matter only if the key's file is missing.
    pub pinned: Vec<String>,
    pub retired: Vec<String>,
}

/// The key that a server starts with.
///
/// A key file has no checksum, so it is compared with the key of the last run. The data folder's
/// own key is replaced if it is missing or damaged, which is a known loss. A file that the operator
/// keeps elsewhere is never touched: if it is damaged or out of reach, the server does not start.
pub(crate) fn open_server_key(
    (server, path): (&ServerName, &Path),
    folder: &Folder,
    records: &Records,
    losses: &Losses,
    earlier: EarlierKeys,
) -> Result<SigningKey> {
    let (last, is_outside) = (last_key(records)?, path != folder.signing_key());
    let was_outside = records.transact(|records| records.get(LAST_SIGNING_KEY, OUTSIDE))?.is_some();
    let is_retired = |file: &Path| {
        load_key(server, file).is_ok_and(|key| earlier.retired.iter().any(|it| it == key.key_id()))
    };
    // As on a machine that the server had left before a change of key.
    let are_notes_old =
        secrets_and_copies(path, folder).first().is_some_and(|it| is_retired(&it.1));
    if !are_notes_old {
        recall_secrets((server, path), folder, last.as_ref())?;
    }
    let is_there = |file: &Path| file.try_exists().unwrap_or(true);
    // Whoever removes the key to get a new one leaves the file of its succession beside it.
    let is_in_reach = is_there(path) || is_there(&path.with_added_extension("succession"));
    let has_moved = last.is_none() && !earlier.pinned.is_empty();
    ensure!(
        is_in_reach || !are_notes_old && !has_moved,
        "this server's signing key is not here, and a new one would retire it: \
         put it at {0}, or set `signing_key`. If it is gone for good, make a new one with: roomstate key {0} --name {server}",
        path.display(),
    );
    let was_inside = records.transact(|records| records.get(LAST_SIGNING_KEY, INSIDE))?.is_some();
    let seems_outside = last.is_some()
        && !was_inside
        && !path.with_added_extension("succession").exists()
        && losses.outstanding().is_empty();
    // A new key, or one that was left in the folder, would retire the true one for good.
    ensure!(
        is_outside || !was_outside && !seems_outside || path.exists() && !is_retired(path),
        "this folder has run with a signing key outside it: set `signing_key`. If that key is gone \
         for good, make a new one with: roomstate key {} --name {server}",
        path.display(),
    );
    if path == folder.signing_key()
        && let Some(fault) = last.as_ref().and_then(|last| last.fault_of(server, path))
    {
        let detail = format!("signing.key was {fault}, so the server has made a new key");
        losses.record(None, Cause::SigningKey, detail)?;
        if path.exists() {
            folder.keep_damaged(path)?;
            remove_if_there(path)?;
        }
    }
    ensure!(
        is_in_reach || last.is_none() || path == folder.signing_key(),
        "the signing key {0} is missing. Is its volume mounted? If it is gone for good, make a new \
         one with: roomstate key {0} --name {server}",
        path.display(),
    );
    let key = load_or_create_key(server, path)?;
    let public = PublicHalf::of(&key);
    if last.as_ref() != Some(&public) {
        ensure!(
            last.is_none_or(|last| last.key_id != public.key_id),
            "the signing key {} is damaged, or is a new key under the ID of the last one, {}",
            path.display(),
            public.key_id,
        );
        records.transact(|records| {
            records.put(LAST_SIGNING_KEY, b"", &serde_json::to_vec(&public)?)
        })?;
    }
    if (was_outside, was_inside) != (is_outside, !is_outside) {
        let (now, past) = if is_outside { (OUTSIDE, INSIDE) } else { (INSIDE, OUTSIDE) };
        records.transact(|it| {
            it.put(LAST_SIGNING_KEY, now, b"").and_then(|()| it.delete(LAST_SIGNING_KEY, past))
        })?;
    }
    Ok(key)
}

fn last_key(records: &Records) -> Result<Option<PublicHalf>> {
    let last = records.transact(|records| records.get(LAST_SIGNING_KEY, b""))?;
    Ok(last.and_then(|json| serde_json::from_slice(&json).ok()))
}

/// Brings back from the notes the secrets that the data folder has lost, or has only damaged or outdated.
/// Whoever removes the key to get a new one leaves the file of its succession.
fn recall_secrets(
    (server, path): (&ServerName, &Path),
    folder: &Folder,
    last: Option<&PublicHalf>,
) -> Result<()> {
    let secrets = secrets_and_copies(path, folder);
    let [(key, key_copy), (succession, _)] = &secrets[..] else { return Ok(()) };
    let is_there = |file: &Path| file.try_exists().unwrap_or(true);
    let key_in = |file: &Path| load_key(server, file).ok().map(|it| PublicHalf::of(&it));
    // A folder from before a change of key has, or has last run with, a key that leads to the noted one.
    let is_outdated = last.zip(key_in(key_copy)).is_some_and(|(last, noted)| {
        let leads_to_noted = |own: &PublicHalf| {
            noted.key_id != own.key_id
                && noted.key != own.key
                && fs::read_to_string(key_copy).is_ok_and(|it| it.contains(&own.key_id))
        };
        noted != *last && leads_to_noted(key_in(key).as_ref().unwrap_or(last))
    });
    let are_lost = is_outdated || !is_there(key) && !is_there(succession);
    for (file, copy) in &secrets {
        let Some(noted) = key_in(copy) else { continue };
        // Of two that differ, the one that the server has last run with is the sound one.
        let is_damaged = noted.fault_of(server, file) == Some(DAMAGED)
            && key_in(file).is_none_or(|it| file == key && last != Some(&it));
        if is_damaged {
            tracing::error!(file = %file.display(), "a damaged key was restored from the notes");
            folder.keep_damaged(file)?;
        }
        if is_damaged || are_lost {
            copy_secret(copy, file)?;
        }
    }
    Ok(())
}

/// Copies the secrets that lie in the data folder to its notes, since they are in no backup.
/// A failing disk stops the server, since a restore would bring back the key that those notes still have.
pub(crate) fn note_secrets(path: &Path, folder: &Folder) -> Result<()> {
    let secrets = secrets_and_copies(path, folder);
    let noted = secrets.iter().try_for_each(|(file, copy)| copy_secret(file, copy));
    match noted.context("cannot keep the signing key outside the data folder") {
        Err(error) if !error.downcast_ref().is_some_and(roomstate_store::is_disk_failure) => {
            tracing::warn!("{error:#}");
            Ok(())
        }
        noted => noted,
    }
}

fn secrets_and_copies(key: &Path, folder: &Folder) -> Vec<(PathBuf, PathBuf)> {
    let copy = folder.noted_signing_key().filter(|_| key == folder.signing_key());
    let both = |copy: PathBuf| {
        ["", "succession"].map(|it| (key.with_added_extension(it), copy.with_added_extension(it)))
    };
    copy.into_iter().flat_map(both).collect()
}

fn copy_secret(from: &Path, to: &Path) -> Result<()> {
    match fs::read_to_string(from) {
        Ok(text) if fs::read_to_string(to).ok().as_ref() != Some(&text) => write_secret(to, &text),
        _ => Ok(()),
    }
}

#[derive(PartialEq, serde::Serialize, serde::Deserialize)]
struct PublicHalf {
    key_id: String,
    key: String,
}

impl PublicHalf {
    fn of(key: &SigningKey) -> Self {
        Self { key_id: key.key_id().into(), key: key.verifying_key().to_string() }
    }

    /// What is wrong with the file that last held this key. It may hold a new key by now, which
    /// differs both in its ID and in its value. Damage changes only one of them.
    fn fault_of(&self, server: &ServerName, path: &Path) -> Option<&'static str> {
        let text = match fs::read_to_string(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Some("missing"),
            Err(error) => return (error.kind() == ErrorKind::InvalidData).then_some(DAMAGED),
            Ok(text) => text,
        };
        let now = SigningKey::from_file_text(server, &text).map(|key| Self::of(&key));
        let is_sound = now.is_ok_and(|it| (it.key_id == self.key_id) == (it.key == self.key));
        (!is_sound).then_some(DAMAGED)
    }
}

/// Whether the key in this file was made within the last day.
pub(crate) fn is_new(path: &Path) -> bool {
    let age = fs::metadata(path).and_then(|file| file.modified()).map(|at| at.elapsed());
    age.is_ok_and(|age| age.unwrap_or_default() < Timers::DEFAULT.keys.new_own_key)
}

/// Letters and digits that nobody has used before.
pub(crate) fn random_name(length: usize) -> String {
    Alphanumeric.sample_string(&mut rand::rng(), length)
}

/// Replaces a file with one that only its owner can read, durably and in one step.
pub(crate) fn write_secret(path: &Path, text: &str) -> Result<()> {
    let unfinished = path.with_extension("unfinished");
    let mut file = private_file().write(true).create(true).truncate(true).open(&unfinished)?;
    file.write_all(text.as_bytes())?;
    file.sync_all()?;
    fs::rename(&unfinished, path)?;
    Ok(sync_folder_of(path)?)
}
