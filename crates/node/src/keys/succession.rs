//! A server stays a notary when its operator replaces its signing key.
//!
//! The old secret may be gone by the time that the server sees the new one. So each signing key
//! appoints a succession key at its first start, which appoints the next signing key. Nobody learns
//! of these appointments until the key does change.
//!
//! The appointments must outlast the data folder, which may be restored or made anew. So they are
//! kept with the secrets: a key's file has its key on the first line, and appointments on the others.

use std::fs;
use std::path::Path;

use anyhow::{Result, bail, ensure};
use roomstate_event::{ServerName, SigningKey};
use roomstate_protocol::keys::Appointment;
use roomstate_store::Folder;

use crate::identity;

/// The ID of every succession key. It signs nothing but an appointment, and is in no key document.
pub(super) const SUCCESSION_KEY_ID: &str = "ed25519:succession";

/// Makes a signing key that is a notary key wherever the one in `old_file` is.
pub fn create_successor(server: &ServerName, old_file: &Path, new_file: &Path) -> Result<()> {
    ensure!(!new_file.exists(), "{} is there already", new_file.display());
    let (old, new) = (identity::load_key(server, old_file)?, identity::new_key(server));
    let mut chain = appointments_in(old_file);
    chain.push(appoint(&new, &old));
    write(new_file, &new, &chain)
}

/// Provides for the next signing key, and returns the appointments that lead to the present one.
pub(super) fn link(own: &SigningKey, key_file: &Path, folder: &Folder) -> Result<Vec<Appointment>> {
    let (mut chain, mut is_provided_for) = (appointments_in(key_file), false);
    let carries_its_appointment = !chain.is_empty();
    let mut appointed_by = None;
    // The key's own folder may be read-only, as systemd's credentials are.
    let places = [key_file, &folder.signing_key()].map(|it| it.with_added_extension("succession"));
    for file in &places {
        let Ok(successor) = identity::load_key(own.server(), file) else { continue };
        let mut links = appointments_in(file);
        // The last line is the successor's own appointment, by the key that it is to succeed.
        match links.pop_if(|last| *last == appoint(&successor, own)) {
            Some(_) => is_provided_for = true,
            None => {
                links.push(appoint(own, &successor));
                appointed_by = appointed_by.or(Some(file));
            }
        }
        links.retain(|link| !chain.contains(link));
        chain.extend(links);
    }
    // A backup has no secrets, so the key's file may be all that is brought to a restored folder.
    if key_file == folder.signing_key()
        && chain != appointments_in(key_file)
        && let Err(error) = write(key_file, own, &chain)
    {
        tracing::warn!("cannot keep the signing key's appointment with it: {error:#}");
    }
    if !is_provided_for {
        // Whoever stole the old signing key may have the old succession key too.
        let successor = SigningKey::from_seed(own.server(), SUCCESSION_KEY_ID, rand::random());
        let links = [&chain[..], &[appoint(&successor, own)]].concat();
        let is_beside = write(&places[0], &successor, &links).is_ok();
        // An appointment that only the data folder has would be lost with it, or with a restore.
        if let Some(file) = appointed_by.filter(|_| !is_beside && !carries_its_appointment) {
            bail!(
                "{} is a new key, and its appointment as a notary cannot be kept beside it. Put in \
                 its place the key that this makes: roomstate key next.key --name {} --replacing {}",
                key_file.display(),
                own.server(),
                file.display(),
            );
        }
        if !is_beside && write(&places[1], &successor, &links).is_err() {
            tracing::warn!("make the next signing key with `roomstate key --replacing`");
        }
    }
    Ok(chain)
}

fn appoint(new: &SigningKey, by: &SigningKey) -> Appointment {
    Appointment::new((new.server(), new.key_id(), &new.verifying_key()), None, by)
}

fn appointments_in(file: &Path) -> Vec<Appointment> {
    let bytes = fs::read(file).unwrap_or_default();
    // A store of secrets may have joined the lines.
    String::from_utf8_lossy(&bytes).split_whitespace().filter_map(Appointment::parse).collect()
}

fn write(file: &Path, key: &SigningKey, appointments: &[Appointment]) -> Result<()> {
    let lines = appointments.iter().map(|appointment| appointment.to_json() + "\n");
    identity::write_secret(file, &(key.to_file_text() + &String::from_iter(lines)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_file_whose_lines_are_joined_keeps_its_appointment() {
        let (folder, server) = (tempfile::tempdir().unwrap(), "a.example".into());
        let [old, new] = ["old", "new"].map(|it| folder.path().join(it));
        write(&old, &identity::new_key(&server), &[]).unwrap();
        create_successor(&server, &old, &new).unwrap();
        fs::write(&new, fs::read_to_string(&new).unwrap().replace('\n', " ")).unwrap();
        assert_eq!(appointments_in(&new).len(), 1);
    }
}
