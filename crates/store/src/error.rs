//! Why a data folder cannot be used.

use std::io;

/// Why a data folder cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    /// A read or a write has failed.
    #[error(transparent)]
    Io(#[from] io::Error),
    /// Another version of the program wrote the folder.
    #[error(
        "it has {found}, and this program has {ours}; nothing was changed. \
         See \"Upgrades\" in docs/operators/operating.md"
    )]
    OtherVersion {
        /// The folder's stamp.
        found: String,
        /// This program's stamp.
        ours: String,
    },
    /// A server of another name has run on the folder.
    #[error(
        "it belongs to the server {found}, and this one is named {ours}; nothing was changed. \
         A server's name is in its user IDs and signatures, so a new name needs a new folder"
    )]
    OtherServer {
        /// The name that the folder has recorded.
        found: String,
        /// The name in the settings.
        ours: String,
    },
}

impl StoreError {
    /// The failed read or write, if it is one.
    pub fn as_io(&self) -> Option<&io::Error> {
        if let Self::Io(error) = self { Some(error) } else { None }
    }
}

/// Whether the disk is full or has failed a write. That is no fault of the settings or the folder.
pub fn is_disk_failure(error: &io::Error) -> bool {
    use io::ErrorKind::{FileTooLarge, QuotaExceeded, StorageFull};
    use rusqlite::ErrorCode::{CannotOpen, SystemIoFailure};
    let of_sqlite = error.get_ref().and_then(|it| it.downcast_ref::<rusqlite::Error>());
    matches!(error.kind(), StorageFull | QuotaExceeded | FileTooLarge)
        || crate::files::is_bad_sector(error)
        // The second is what SQLite says if there is no room to make its write-ahead log.
        || matches!(of_sqlite.and_then(|it| it.sqlite_error_code()), Some(SystemIoFailure | CannotOpen))
}
