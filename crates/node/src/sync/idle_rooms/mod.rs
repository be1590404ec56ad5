//! Keeping rooms up to date while they are unloaded. [`roomstate_protocol::sync::idle_rooms`] has the idea.

mod answering;
mod asking;
mod describing;

pub(super) use self::answering::{Lists, heads_of, serve};
pub(super) use self::asking::keep_asking;
pub(super) use self::describing::describe;

/// Where a server is asked about all idle rooms.
pub(super) const PATH: &str = "/_roomstate/v1/idle_rooms";
