//! How a server stops being a member.

use std::sync::Arc;

use roomstate_event::EventId;
use serde::{Deserialize, Serialize};

/// How a membership has ended.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Ending {
    /// The witnesses have said that this server is no longer in the room. This user's event has
    /// removed it, unless state resolution has. A merge can undo either, and the membership then goes on.
    Removed(Option<String>),
    /// The join has been shown to be wrong, so nothing that followed from it can be trusted.
    Refuted,
    /// Nobody gives the events that a notary has signed. They may be invented, or beyond a partition.
    Lost,
    /// This server has become a resident.
    Resident(#[serde(with = "shared")] Arc<Handover>),
}

/// What takes the place of a membership that is erased.
#[derive(Clone, PartialEq)]
pub(crate) enum Successor {
    /// The operator has forgotten the join.
    None,
    /// A new join by this user.
    JoinOf(String),
    /// The room, or a join that a replica has handed back.
    Other,
}

/// What lets a client that follows the timeline carry on from a member's to a resident's.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Handover {
    /// The member's last events, and then those of the room that it had not got yet.
    /// The create event stands for a position at which clients are told that events are missing.
    pub events: Vec<EventId>,
    /// The indices of those that have come before. They come again only with their content.
    #[serde(default)]
    pub repeats: Vec<usize>,
    /// The indices of those that were hidden at first, and are listed again where they came late.
    #[serde(default)]
    pub postponed: Vec<usize>,
    /// The position of the first of them in the member's timeline.
    pub first: u64,
    /// Whether the member lacked more events than could be listed.
    #[serde(default)]
    pub is_limited: bool,
    /// The room's newest event at that moment.
    pub newest: EventId,
}

/// For what is cloned for every request, and can be large.
pub(super) mod shared {
    use super::*;

    pub fn serialize<T: Serialize, S: serde::Serializer>(
        it: &Arc<T>,
        to: S,
    ) -> Result<S::Ok, S::Error> {
        T::serialize(it, to)
    }

    pub fn deserialize<'a, T: Deserialize<'a>, D: serde::Deserializer<'a>>(
        from: D,
    ) -> Result<Arc<T>, D::Error> {
        T::deserialize(from).map(Arc::new)
    }
}
