//! Keeping a second process out of a data folder.
//!
//! SQLite's own lock comes too late: opening a database first judges its files, and may replace them.

use std::fs::{File, TryLockError};
use std::io;
use std::path::Path;

/// While this exists, nobody else can lock the folder. It ends with the process, and leaves no file.
pub(crate) struct Lock(File);

impl Lock {
    pub fn take(folder: &Path) -> io::Result<Self> {
        let folder = File::open(folder)?;
        match folder.try_lock() {
            Err(TryLockError::WouldBlock) => return Err(in_use()),
            // Some network file systems lock only files.
            Err(TryLockError::Error(error)) => {
                tracing::warn!(%error, "cannot lock the data folder")
            }
            Ok(()) => {}
        }
        Ok(Self(folder))
    }
}

/// Whether some process is using a folder just now.
pub(crate) fn is_locked(folder: &Path) -> bool {
    File::open(folder)
        .map(Lock)
        .is_ok_and(|it| matches!(it.0.try_lock_shared(), Err(TryLockError::WouldBlock)))
}

impl Drop for Lock {
    /// Closing is not enough while a child process that is being started shares the descriptor.
    fn drop(&mut self) {
        let _ = self.0.unlock();
    }
}

pub(crate) fn in_use() -> io::Error {
    io::Error::new(io::ErrorKind::ResourceBusy, "another process is using this data")
}
