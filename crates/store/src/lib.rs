//! Durability.
//!
//! A [`Database`] is one file that holds a room's [`Log`](roomstate_room::Log) and named blobs,
//! every one checksummed. A [`FileLog`] is a log that lasts only as long as the process, for the
//! command line. [`import`] reads a file of events into a room.

mod checksum;
mod database;
mod file_log;
mod frozen;
pub mod import;

pub use checksum::is_damage;
pub use database::{Database, sync_folder_of};
pub use file_log::FileLog;
pub use frozen::Frozen;
