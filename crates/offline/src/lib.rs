//! Reads rooms from what an admin has: dumps in many formats, and Synapse's database.
//!
//! Every source comes down to the same [`RoomData`]: a file with one event a line, and somebody's
//! word about the room's states. That is imported as any file of events is, and whatever then
//! waits behind a gap is worked out in a [reconstruction](roomstate_room::reconstruction).
//! `docs/operators/real-rooms.md` is the admin's side.

mod assumptions;
mod data;
mod dump;
mod error;
mod input;
mod missing_rows;
mod opened;
mod problems;
mod survey;
mod synapse;

pub use assumptions::Assumptions;
pub use data::{Options, RoomData, RoomListing};
pub use dump::{ListedEntry, read_state_list};
pub use error::InputError;
pub use input::Input;
pub use missing_rows::MissingRows;
pub use opened::{OpenedRoom, StoredFaults};
pub use problems::Problems;
pub use survey::{Survey, Unexamined};

#[cfg(doctest)]
#[doc = include_str!("../README.md")]
struct Readme;
