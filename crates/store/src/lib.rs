//! Durability, and the data folder. This crate knows no network.
//!
//! A [`Store`] is a server's open data folder. Each of its [`Database`]s is one file that holds a
//! room's [`Log`](roomstate_room::Log) and tables of rows, all checksummed. Damage to any of its
//! files is either harmless or ends up among the [`Losses`].
//!
//! A [`FileLog`] is a log that lasts only as long as the process, for the command line. [`import`]
//! reads a file of events into a room.

mod age;
mod checksum;
mod commit_count;
pub mod copied;
mod copies_of_folder;
mod database;
mod error;
mod event_ids;
mod event_sum;
mod file_log;
mod file_stamp;
mod files;
mod folder;
mod format;
mod frozen;
mod group_commit;
pub mod import;
mod journal;
mod lock;
mod losses;
mod marks;
mod pages;
mod partial_rooms;
mod record_counts;
mod records;
pub mod rejoins;
mod remains;
mod repair;
mod room_files;
mod room_rows;
mod signposts;
mod store;
mod syncing;
pub mod tables;
pub mod transactions;

pub use checksum::is_damage;
pub use copies_of_folder::outdate_other_copies;
pub use database::Database;
pub use error::{StoreError, is_disk_failure};
pub use event_ids::{list_event_ids, note_events};
pub use file_log::FileLog;
pub use file_stamp::FileStamp;
pub use files::{private_file, remove_if_there, sync_folder_of};
pub use folder::Folder;
pub use format::note_listening;
pub use frozen::Frozen;
pub use losses::{Cause, Loss, Losses, intact_stretch};
pub use marks::HandBack;
pub use partial_rooms::PartialRooms;
pub use records::Records;
pub use remains::Remains;
pub use room_files::{RoomFiles, is_unreadable};
pub use room_rows::{forget_holding, forget_room};
pub use store::Store;
pub use syncing::Unsynced;
pub use tables::Table;

#[cfg(doctest)]
#[doc = include_str!("../README.md")]
struct Readme;
