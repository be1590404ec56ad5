//! Telling, without opening it, whether a database is as it was when it was closed.

use std::fs;
use std::path::Path;
use std::time::SystemTime;

use serde::{Deserialize, Serialize};

use crate::commit_count::CommitCount;
use crate::files::journal_of;

/// What the file system says of a closed database. Damage that leaves all this alone shows only once the
/// file is opened.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileStamp {
    bytes: u64,
    modified: SystemTime,
    /// The file that counts its commits, since two commits can have one time.
    count: Vec<u8>,
}

impl FileStamp {
    /// `None` if the database is missing, or was not closed.
    pub fn of(database: &Path) -> Option<Self> {
        let file = fs::metadata(database).ok().filter(|_| !journal_of(database).exists())?;
        let count = fs::read(CommitCount::path(database)).ok()?;
        Some(Self { bytes: file.len(), modified: file.modified().ok()?, count })
    }
}
