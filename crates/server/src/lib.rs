//! The roomstate server: one process, one server name, many rooms.
//!
//! [`run`] is `roomstate serve`. Everything hangs off a shared [`Server`]:
//!
//! - events come in through [`Delivery::admit`], whoever sends them, and are acknowledged after
//!   [`Replicas::save_copies`];
//! - a room is reached through its [`RoomHandle`], by queueing a job. A job's result is held back
//!   until all that it saw is durable, so nothing is reported that a crash could take back.

mod api;
mod assumed;
mod author;
mod blocking;
mod directory;
mod errors;
mod feed;
mod http;
mod identity;
mod intake;
pub mod join;
mod key_exchange;
pub mod keys;
mod matrix;
pub mod member;
mod metrics;
pub mod overview;
mod process;
mod proving;
mod records;
mod replicas;
mod rooms;
mod server;
mod serving;
mod settings;
mod stop;
pub mod sync;
mod sync_host;
mod timeline;
mod unhurried;
pub mod witness;
mod write_batch;

pub use author::{Author, AuthorError, Memberships, NewRoom};
pub use blocking::simulate_threads;
pub use errors::JobError;
pub use identity::load_or_create_key;
pub use intake::{Incoming, Intake, Outcomes, Saved};
pub use process::{run, run_with, termination};
pub use proving::keep_note;
pub use records::Records;
pub use replicas::Replicas;
pub use rooms::{
    Access, Commit, Commits, Delivery, Draft, Joiner, LiveRoom, Present, Priority, RoomHandle,
    Source, Standing, Summary, preload,
};
pub use server::{AppState, Server};
pub use serving::{Routers, federation_routes, serve, start};
pub use settings::{FederationSettings, Limits, LogSettings, Settings, WitnessSettings};
pub use stop::{DiskFailure, Stop};
