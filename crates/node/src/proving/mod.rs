//! Certificates for this server's answers.

mod chunks;
mod inline;
mod notes;
mod streams;

use std::sync::Arc;

use axum::Router;
use parking_lot::Mutex;
use roomstate_federation::{Client, Keyring};
use roomstate_protocol::Timers;
use roomstate_protocol::history_streams::HistoryStreams;
use roomstate_room::HistoryProver;
use tokio::sync::Semaphore;

pub use self::inline::InlineError;
pub use self::inline::Start;
use self::notes::Notes;
pub use self::notes::keep_note;
pub use self::streams::Reader;
use crate::rooms::Rooms;

/// Makes certificates. Cheap to clone.
#[derive(Clone)]
pub struct Proving {
    notes: Notes,
    client: Client,
    streams: Arc<Mutex<HistoryStreams<HistoryProver>>>,
    /// One chunk is packed at a time, since each thread has its own share of a busy core.
    packing: Arc<Semaphore>,
}

impl Proving {
    /// Proves the states of `rooms`.
    pub fn new(rooms: Rooms, client: Client, keyring: Keyring) -> Self {
        Self {
            notes: Notes::new(rooms, client.clone(), keyring),
            client,
            streams: Arc::new(Mutex::new(HistoryStreams::new(&Timers::DEFAULT))),
            packing: Arc::new(Semaphore::new(1)),
        }
    }

    /// The routes for other servers.
    pub fn routes<S>(&self) -> Router<S> {
        self.notes.routes()
    }
}
