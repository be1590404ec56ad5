//! The small files around certificates: keys, policies, checkpoints, statements and notes.

use std::fs::{self, File};
use std::io::{BufWriter, Write};
use std::path::Path;

use anyhow::{Context, Result, bail};
use roomstate_certificate::{Checkpoint, Signed};
use roomstate_event::{Keys, SigningKey};
use serde::de::DeserializeOwned;

/// Reads a whole file.
pub fn read(path: &Path) -> Result<Vec<u8>> {
    fs::read(path).with_context(|| format!("cannot read {}", path.display()))
}

/// Reads a file that holds one JSON value.
pub fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T> {
    serde_json::from_slice(&read(path)?).with_context(|| unusable(path))
}

/// Reads a file that holds one JSON value a line.
pub fn read_json_lines<T: DeserializeOwned>(path: &Path) -> Result<Vec<T>> {
    let lines = read(path)?;
    let values = serde_json::Deserializer::from_slice(&lines).into_iter();
    values.collect::<Result<_, _>>().with_context(|| unusable(path))
}

/// Reads what `roomstate witness` wrote.
pub fn read_statement(path: &Path) -> Result<Signed> {
    Signed::from_bytes(&read(path)?).with_context(|| unusable(path))
}

/// Reads a key in Synapse's format. That does not name the server, so `name` or `keys` must.
pub fn read_signing_key(path: &Path, name: Option<&str>, keys: &Keys) -> Result<SigningKey> {
    let text = String::from_utf8(read(path)?).with_context(|| unusable(path))?;
    let key_of = |server| SigningKey::from_file_text(server, &text).with_context(|| unusable(path));
    if let Some(name) = name {
        return key_of(name);
    }
    let key = key_of("")?;
    let public = key.verifying_key();
    let owners =
        keys.iter().filter(|&(_, key_id, known)| (key_id, known) == (key.key_id(), &public));
    match owners.collect::<Vec<_>>()[..] {
        [(server, ..)] => key_of(server),
        _ => bail!("the keys do not tell whose key {} is: give --name", path.display()),
    }
}

/// Writes a checkpoint.
pub fn write_checkpoint(path: &Path, checkpoint: &Checkpoint) -> Result<()> {
    write(path, (serde_json::to_string_pretty(checkpoint)? + "\n").as_bytes())
}

/// Writes a whole file.
pub fn write(path: &Path, bytes: &[u8]) -> Result<()> {
    write_with(path, |out| Ok(out.write_all(bytes)?))
}

/// Writes a file through `fill`. An ordinary file is replaced only once all of it is on disk.
pub fn write_with<T>(path: &Path, fill: impl FnOnce(&mut dyn Write) -> Result<T>) -> Result<T> {
    let is_ordinary = path.symlink_metadata().map_or(true, |file| file.is_file());
    let unfinished = is_ordinary.then(|| path.with_added_extension("unfinished"));
    let write = || -> Result<T> {
        let mut out = BufWriter::new(File::create(unfinished.as_deref().unwrap_or(path))?);
        let outcome = fill(&mut out)?;
        out.flush()?;
        if let Some(unfinished) = &unfinished {
            out.get_ref().sync_all()?;
            fs::rename(unfinished, path)?;
        }
        Ok(outcome)
    };
    let outcome = write().inspect_err(|_| drop(unfinished.as_ref().map(fs::remove_file)));
    outcome.with_context(|| format!("cannot write {}", path.display()))
}

fn unusable(path: &Path) -> String {
    format!("cannot use {}", path.display())
}
