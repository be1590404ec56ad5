//! One room's DAG: waiting events, heads, seals and proofs.
//!
//! A [`Room`] takes events in any order and answers for any of them. It does no I/O of its own:
//! what need not be in memory goes to a [`Log`], from which the room can also be restored.

mod alone;
mod ancient;
pub mod assumed;
pub mod browse;
mod commitments;
mod entry;
mod log;
mod places;
mod proving;
mod queries;
mod recent;
mod redactions;
mod resets;
mod restore;
mod restrictions;
mod room;
mod servers;
mod waiting;

pub use alone::{auth_keys_of, check_with};
pub use log::{Log, MemoryLog};
pub use proving::{Budget, Dispute, HistoryProver, Move};
pub use queries::{Answer, Resolved};
pub use redactions::{Reach, is_kept_whole};
pub use resets::StateChange;
pub use restrictions::{Effect, Restrictions, SERVER_ACL};
pub use room::{Inserted, Room, RoomError};
pub use roomstate_resolve::{HistoryError, RULE_SET, StateId, Verdict, begins_room};
pub use roomstate_rules::Membership;
pub use roomstate_trie::Hash;
