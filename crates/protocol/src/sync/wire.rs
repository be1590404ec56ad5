//! What servers tell each other when they sync. `docs/protocol/federation.md` lists the endpoints.
//!
//! A server's *log* is its resolved events in the order in which it resolved them. It only grows,
//! and has ancestors first. Each server has an order of its own, but events are fetched by ID,
//! so a list from one server can be fetched from any.

use roomstate_event::{EventId, ServerName};
use serde::{Deserialize, Serialize};

use crate::residents::Residents;

/// The most IDs in one answer.
pub const MAX_LISTED_IDS: usize = 32_768;
/// The most forward extremities in [`Heads`].
pub const MAX_HEADS: usize = 64;
/// The number of contacts in [`Heads`], by which every server's contacts become a sample of the room.
pub const SHARED_CONTACTS: usize = 2;

/// What a server says that it has of a room.
#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize, Serialize)]
pub struct Heads {
    /// Its newest forward extremities.
    pub heads: Vec<EventId>,
    /// Whether it has more of them than fit here.
    #[serde(default)]
    pub has_more_heads: bool,
    /// Whether it offers the room's current state, which it does only once it lacks nothing it knows of.
    pub caught_up: bool,
    /// For a replica, whether the room has been whole there, and is not known to have lost anything.
    #[serde(default)]
    pub is_whole: bool,
    /// For a replica, whether it may have lost some of the room, and so does not know what we had.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_lost: bool,
    /// For a replica, the servers that it knows as the room's residents, if it has such a loss.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub residents: Option<Residents>,
    /// For a replica, some servers that have shown it that they had nothing which it lacks.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub heard: Vec<Heard>,
    /// For a replica, a random number that changes with each start.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub run: Option<u32>,
    /// Whether it is itself in the middle of pulling a backlog.
    #[serde(default)]
    pub amid_backlog: bool,
    /// Whether it lists the asker as a replica, and so shares its rejected events too.
    #[serde(default)]
    pub shares_rejected: bool,
    /// The size and digest of its log.
    #[serde(flatten)]
    pub log: LogSummary,
    /// For a replica, the digests of some [prefixes](super::Prefixes) of its log.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub prefixes: Vec<u32>,
    /// For a replica, a [`digest`] of the waiting events that it keeps for its operator and replicas.
    #[serde(default)]
    pub waiting: u32,
    /// For a replica, some of those that an operator has posted.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub posted_waiting: Vec<EventId>,
    /// For a replica, whether some of its log rests on an assumption.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_assumed: bool,
    /// For a replica, whether it has made an assumption by itself, on the word of `assume.from`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub follows_source: bool,
    /// A digest of the servers in the room that it knows to speak only Matrix.
    #[serde(default)]
    pub followers: u32,
    /// A digest of the notary keys that it knows to have been appointed, or 0.
    #[serde(default)]
    pub appointments: u32,
    /// Other servers that hold the room.
    pub contacts: Vec<ServerName>,
}

/// A server that a replica has heard.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize, Serialize)]
pub struct Heard {
    /// Its name.
    pub server: ServerName,
    /// How long ago it was asked.
    pub age_ms: u64,
}

/// What a server says about its log, without listing it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize, Serialize)]
pub struct LogSummary {
    /// It changes whenever the room is read from disk, since the disk may be another one.
    pub epoch: u32,
    /// The number of resolved events.
    pub length: usize,
    /// The [`digest`] of their IDs. Only replicas compare it, since only they share rejected events.
    pub digest: u32,
}

/// Adds IDs to a digest, which does not depend on their order. A collision can hide only events
/// that are nobody's ancestors, and only until the next event.
pub fn digest(earlier: u32, ids: impl IntoIterator<Item = EventId>) -> u32 {
    ids.into_iter().fold(earlier, |digest, id| {
        let [a, b, c, d, ..] = *id.as_bytes();
        digest.wrapping_add(u32::from_le_bytes([a, b, c, d]))
    })
}

/// Event IDs, 32 bytes each.
pub fn pack_ids(ids: impl IntoIterator<Item = EventId>) -> Vec<u8> {
    ids.into_iter().flat_map(|id| *id.as_bytes()).collect()
}

/// The reverse of [`pack_ids`].
pub fn unpack_ids(bytes: &[u8]) -> Vec<EventId> {
    bytes.as_chunks().0.iter().copied().map(EventId::from_bytes).collect()
}

/// The page of a set that begins after some ID: its least IDs. A page that is not full is the last.
pub fn page_after(set: impl IntoIterator<Item = EventId>, after: Option<EventId>) -> Vec<EventId> {
    let mut ids = Vec::from_iter(set.into_iter().filter(|id| Some(*id) > after));
    if ids.len() > MAX_LISTED_IDS {
        ids.select_nth_unstable(MAX_LISTED_IDS);
        ids.truncate(MAX_LISTED_IDS);
    }
    ids
}
