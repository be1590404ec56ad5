//! One room's DAG: waiting events, heads, seals and proofs.
//!
//! A [`Room`] takes events in any order and answers for any of them. It does no I/O of its own:
//! what need not be in memory goes to a [`Log`], from which the room can also be restored.

mod alone;
pub mod assumed;
pub mod browse;
mod commitments;
mod entry;
mod error;
mod log;
mod places;
mod position;
pub mod reconstruction;
mod room;
mod salvage;
mod servers;
mod trial;
mod view;

pub use alone::{auth_keys_of, check_with};
pub use entry::{Reach, is_derived};
pub use error::RoomError;
pub use log::{Log, MemoryLog, Visit};
pub use position::Position;
pub use room::assuming::{Filled, Filling};
pub use room::copying::PackedEvent;
pub use room::evasion::MAX_EARLIER_LEVELS;
pub use room::moves;
pub use room::proving::{
    BegunChunk, Budget, ChunkDraft, Dispute, HistoryProver, Move, PackedChunk,
};
pub use room::queries::{Answer, Resolved};
pub use room::redactions::is_kept_whole;
pub use room::resets::StateChange;
pub use room::restore::Restoring;
pub use room::restrictions::{Effect, Restrictions, SERVER_ACL, is_restriction};
pub use room::showing::Age;
pub use room::{Inserted, Room};
pub use roomstate_resolve::{
    Algorithm, DetachedState, HistoryError, RULE_SET, StateId, Verdict, begins_room,
};
pub use roomstate_rules::{Membership, Power};
pub use roomstate_trie::{FalseTop, Hash};
pub use salvage::Salvage;
pub use trial::Trial;
pub use view::{Footing, RoomView};

#[cfg(doctest)]
#[doc = include_str!("../README.md")]
struct Readme;
