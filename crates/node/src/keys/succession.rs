//! A server stays a notary when its operator replaces its signing key's file.
//!
//! The old secret is gone by the time that the server sees the new one, so the old key cannot
//! appoint it. Each signing key therefore appoints a succession key at its first start, which is
//! kept in a file beside it and appoints the next signing key. Nobody learns of these appointments
//! until the key does change.

use std::path::Path;

use anyhow::Result;
use roomstate_event::SigningKey;
use roomstate_protocol::keys::Appointment;

use super::stored::APPOINTMENTS_TABLE;
use crate::{Records, identity};

/// The ID of every succession key. It signs nothing but an appointment, and is in no key document.
pub(super) const SUCCESSION_KEY_ID: &str = "ed25519:succession";
/// The ID of the signing key at the last start, and its appointment of the succession key.
const TABLE: &str = "succession";

/// Links a signing key, at its first start, to the key before it and to the one that will follow.
pub(super) fn link(records: &Records, own: &SigningKey, key_file: &Path) -> Result<()> {
    let (key_id, file) = (own.key_id().as_bytes(), key_file.with_added_extension("succession"));
    let appointing = |new: &SigningKey, by: &SigningKey| {
        let key = (new.server(), new.key_id(), &new.verifying_key());
        Appointment::new(key, None, by).to_json().into_bytes()
    };
    let last =
        records.transact(|it| Ok(it.get(TABLE, b"key")?.zip(it.get(TABLE, b"appointment")?)))?;
    match last {
        Some((last_id, _)) if last_id == key_id && file.exists() => return Ok(()),
        Some((last_id, earlier)) if last_id != key_id && file.exists() => {
            tracing::info!(key_id = own.key_id(), "appointing the new signing key as a notary key");
            let chain =
                [earlier, appointing(own, &identity::load_or_create_key(own.server(), &file)?)];
            records.transact(|it| {
                chain.iter().try_for_each(|json| it.put(APPOINTMENTS_TABLE, json, b""))
            })?;
        }
        _ => {}
    }
    // Whoever stole the old signing key may have the old succession key too.
    let appointment = appointing(&identity::create(own.server(), SUCCESSION_KEY_ID, &file)?, own);
    Ok(records.transact(|it| {
        it.put(TABLE, b"key", key_id).and(it.put(TABLE, b"appointment", &appointment))
    })?)
}
