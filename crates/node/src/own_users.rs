//! The users for whom this server has signed a membership of their own.
//!
//! Rooms elsewhere know them, also once this server has forgotten or deleted its copy. So nobody may register such a name.

use std::io;

use roomstate_store::Database;
use roomstate_store::copied;
use roomstate_store::tables::OWN_USERS;

use crate::{JobError, Records};

/// Notes a user for good. The replicas take that with the next records.
pub async fn note(records: &Records, user: &str) -> Result<(), JobError> {
    let user = user.to_owned();
    records.run(move |records| note_in(records, &user)).await
}

pub(crate) fn note_in(records: &mut Database, user: &str) -> io::Result<()> {
    copied::put(records, OWN_USERS, user.as_bytes(), &[])
}

/// Whether a user has been noted.
pub async fn has(records: &Records, user: String) -> Result<bool, JobError> {
    records.run(move |records| Ok(records.get(OWN_USERS, user.as_bytes())?.is_some())).await
}
