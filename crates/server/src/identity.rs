//! The server's signing key.

use std::fs::{self, OpenOptions};
use std::io::{ErrorKind, Write};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use rand::distr::{Alphanumeric, SampleString};
use roomstate_event::SigningKey;
use roomstate_store::sync_folder_of;

/// Reads a server's signing key, or makes one if the file is not there.
pub fn load_or_create_key(server: &str, path: &Path) -> Result<SigningKey> {
    match fs::read_to_string(path) {
        Ok(text) => SigningKey::from_file_text(server, &text).map_err(Into::into),
        Err(error) if error.kind() == ErrorKind::NotFound => create(server, path),
        Err(error) => Err(error.into()),
    }
    .with_context(|| format!("cannot use the signing key {}", path.display()))
}

/// Whether the key in this file was made within the last day.
pub(crate) fn is_new(path: &Path) -> bool {
    let age = fs::metadata(path).and_then(|file| file.modified()).map(|at| at.elapsed());
    age.is_ok_and(|age| age.unwrap_or_default() < Duration::from_secs(24 * 3600))
}

/// Letters and digits that nobody has used before.
pub(crate) fn random_name(length: usize) -> String {
    Alphanumeric.sample_string(&mut rand::rng(), length)
}

fn create(server: &str, path: &Path) -> Result<SigningKey> {
    // Others keep the first key that they see under an ID, so a new key must never reuse one.
    let key_id = format!("ed25519:{}", random_name(8));
    let key = SigningKey::from_seed(server, &key_id, rand::random());

    let unfinished = path.with_extension("unfinished");
    let mut options = OpenOptions::new();
    #[cfg(unix)]
    std::os::unix::fs::OpenOptionsExt::mode(&mut options, 0o600);
    let mut file = options.write(true).create(true).truncate(true).open(&unfinished)?;
    file.write_all(key.to_file_text().as_bytes())?;
    file.sync_all()?;
    fs::rename(&unfinished, path)?;
    sync_folder_of(path)?;
    tracing::info!(key_id, file = %path.display(), "made a signing key");
    Ok(key)
}
