//! Who delivered an event.

use serde::{Deserialize, Serialize};

/// Where events come from, which decides how much they are trusted to take up.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Source {
    /// The local API.
    Operator,
    /// A server that sent them unasked. Only a replica can start a room this way.
    Pushed(String),
    /// A server that we asked for them. A create event starts its room.
    Fetched(String),
}
