//! Telling a database from a dump, and choosing a room.

use std::path::PathBuf;

use crate::synapse::{self, Synapse};
use crate::{InputError, RoomData, RoomListing, dump};

/// What was named on the command line.
pub struct Input(Kind);

enum Kind {
    Files(Vec<PathBuf>),
    Synapse(Box<Synapse>),
}

impl Input {
    /// Takes files of one room, or a `postgresql://` URL, or an SQLite file.
    pub fn open(names: &[String]) -> Result<Self, InputError> {
        Ok(Self(match names {
            [name] if synapse::is_database(name) => Kind::Synapse(Synapse::open(name)?.into()),
            _ if names.iter().any(|name| synapse::is_database(name)) => Err(InputError::Mixed)?,
            _ => Kind::Files(names.iter().map(PathBuf::from).collect()),
        }))
    }

    /// A name as it may be shown. The URL of a database can hold a password.
    pub fn label(name: &str) -> &str {
        if synapse::is_url(name) { "the PostgreSQL database" } else { name }
    }

    /// Whether it is a database, which brings its own keys and states.
    pub fn is_database(&self) -> bool {
        matches!(self.0, Kind::Synapse(_))
    }

    /// The rooms of a database, the largest first. Files have one room, which is not listed.
    pub fn rooms(&mut self) -> Result<Vec<RoomListing>, InputError> {
        match &mut self.0 {
            Kind::Files(_) => Ok(Vec::new()),
            Kind::Synapse(synapse) => synapse.rooms(),
        }
    }

    /// Reads one room. In a database it may also be named by its name or its canonical alias.
    /// Without a name, it is the database's only room, or the one that most events belong to.
    pub fn read(&mut self, room: Option<&str>) -> Result<RoomData, InputError> {
        match &mut self.0 {
            Kind::Files(paths) => {
                Ok(RoomData { room_id: room.map(Into::into), ..dump::read(paths)? })
            }
            Kind::Synapse(synapse) => synapse.read(room),
        }
    }
}
