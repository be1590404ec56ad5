//! Why an input is of no use.

use std::io;
use std::path::{Path, PathBuf};

use roomstate_event::EventId;
use roomstate_room::RoomError;
use roomstate_room::assumed::Flaw;
use roomstate_store::import::ImportError;

/// Why an input is of no use.
#[derive(Debug, thiserror::Error)]
pub enum InputError {
    /// A file cannot be read, or is in none of the known formats.
    #[error("cannot use {}: {reason}", path.display())]
    File {
        /// The file.
        path: PathBuf,
        /// What is wrong with it.
        reason: String,
    },
    /// The database cannot be reached, or does not have Synapse's tables.
    #[error("cannot read Synapse's database: {0}")]
    Database(String),
    /// A database was named together with something else.
    #[error("a database cannot be read together with other files")]
    Mixed,
    /// The database has several rooms, and none was named.
    #[error(
        "the database has {0} rooms: name one with --room (`roomstate audit --list` lists them)"
    )]
    WhichRoom(usize),
    /// No room has this ID, name or alias, or several have.
    #[error("the database does not have exactly one room that is called {0}")]
    UnknownRoom(String),
    /// The table of rooms lacks this ID, although other tables may have it.
    #[error("the database's table `rooms` does not have {0}")]
    UnlistedRoom(String),
    /// Synapse has joined the room quickly, and is still fetching its state.
    #[error("Synapse has only a part of this room's state so far")]
    PartialState,
    /// The source has events of the room, but not its beginning. An invitation alone is so.
    #[error("the room's create event is missing")]
    NoCreate,
    /// An event of a made-up room cannot be turned into a PDU.
    #[error("the event {0} of the scenario is unusable: {1}")]
    Scenario(String, String),
    /// An assumption names a copy that is not here.
    #[error("there is no validly signed copy of {0} to assume")]
    NoCopy(EventId),
    /// No room can have an assumed state.
    #[error("cannot assume the state before {0}: {1}")]
    Unusable(EventId, Flaw),
    /// The events do not make a room.
    #[error(transparent)]
    Import(#[from] ImportError),
    /// The room's scratch file failed.
    #[error(transparent)]
    Room(#[from] RoomError),
    /// Another scratch file failed.
    #[error("cannot use a scratch file in TMPDIR: {0}")]
    Scratch(#[from] io::Error),
}

impl InputError {
    /// Whether the other rooms of the same database may still be read.
    pub fn is_about_one_room(&self) -> bool {
        match self {
            Self::Import(error) => !matches!(error, ImportError::Io(_) | ImportError::Room(_)),
            other => matches!(other, Self::PartialState | Self::NoCreate | Self::UnlistedRoom(_)),
        }
    }

    /// Turns any error into one about this file.
    pub(crate) fn in_file<E: ToString>(path: &Path) -> impl Fn(E) -> Self {
        move |reason| Self::File { path: path.into(), reason: reason.to_string() }
    }
}
