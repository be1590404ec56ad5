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
