//! One server's part in roomstate's protocol: it holds rooms, and drives [`roomstate_protocol`].
//!
//! - A room is reached through its [`RoomHandle`], by queueing a job. A job's result is held back
//!   until all that it saw is durable, so nothing is reported that a crash could take back.
//! - Events enter a room through [`Delivery::admit`] alone, whoever sends them. [`Intake`] checks
//!   their signatures on the way there, and [`Replicas::save_copies`] precedes an acknowledgement.
//! - Whatever follows from new events listens to the room's one stream of [`Commits`].
//!
//! Each part is a struct that holds the few parts that it needs. This crate knows neither the
//! local API nor Synapse: where it must call upward, it takes a trait that the server fills in.

pub mod author;
pub mod blocking;
pub mod directory;
pub mod errors;
pub mod feed;
mod identity;
pub mod intake;
pub mod invite;
pub mod join;
pub mod key_exchange;
pub mod keys;
pub mod member;
pub mod metrics;
pub mod own_users;
pub mod pace;
mod paths;
pub mod policy;
mod policy_server;
pub mod proving;
mod recent_failures;
mod records;
mod refusals;
pub mod renewal;
pub mod replicas;
pub mod restricted;
pub mod rooms;
mod settings;
mod stop;
pub mod sync;
pub mod timeline;
pub mod witness;
pub mod write_batch;

pub use author::{Author, AuthorError, Memberships, NewRoom};
pub use blocking::simulate_threads;
pub use errors::JobError;
pub use identity::load_or_create_unused_key;
pub use intake::{Incoming, Intake, Outcomes, Saved};
pub use paths::room_path;
pub use proving::keep_note;
pub use records::Records;
pub use replicas::Replicas;
pub use rooms::{
    Access, Commit, Commits, Condition, Delivery, Draft, Joiner, LiveRoom, Present, Priority,
    RoomHandle, Source, Standing, Summary, preload,
};
pub use settings::{
    ClientApiSettings, FederationSettings, Limits, LogSettings, Settings, WitnessSettings,
};
pub use stop::{DiskFailure, Stop};

/// The type of membership events.
pub const MEMBER: &str = "m.room.member";

#[cfg(doctest)]
#[doc = include_str!("../README.md")]
struct Readme;
pub use roomstate_store::{copied, tables};
