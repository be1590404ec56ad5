//! Keeping rooms level with other roomstate servers. `docs/federation.md` has the whole picture.
//!
//! Gossip brings new events fast, and may forget. So each room also compares heads with a few
//! contacts, and pulls what it lacks. The same pull heals a partition, refills an empty disk and
//! makes a newcomer a resident.

mod agreement;
mod backfill;
pub mod chunk;
mod circle;
mod contacts;
mod elsewhere;
mod marks;
mod missing;
mod protocol;
mod pull;
mod readers;
mod rebuild;
mod sources;
mod spread;
mod survey;

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use axum::Router;
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore};

pub use self::agreement::{Agreement, PeerAgreement};
pub(crate) use self::backfill::Backfill;
pub use self::circle::Circle;
pub use self::protocol::{Heads, Remote, Tally, room_path};
pub use self::spread::read_message;
pub(crate) use self::spread::resolved;
use crate::{AppState, RoomHandle, Server, Settings};

/// The field of a 503 which says that the asker is not in the room, as far as we have caught up.
pub(crate) const UNDECIDED: &str = "undecided";
const MAX_VISITS: usize = 128;
/// Large chunks being packed at once. Past this, a peer is told to come back.
const MAX_UPLOADS: usize = 64;
/// How soon a room that nobody has asked about begins to look for its peers.
const NEW_ROOMS_INTERVAL: Duration = Duration::from_millis(200);

/// What all rooms share.
pub(crate) struct Syncing {
    circles: Mutex<HashMap<String, Arc<Circle>>>,
    visits: Semaphore,
    uploads: Semaphore,
    /// The same for backlogs, which whole histories must not crowd out.
    backlogs: Semaphore,
    readers: Mutex<readers::Readers>,
    /// Threads that may unpack pulled events and check their signatures.
    checking: Arc<Semaphore>,
    /// Tells this run of the server from others.
    epoch: u32,
    /// A configured peer that has asked about a room that we do not hold.
    mentioned_by: Mutex<Option<String>>,
    mention: Notify,
    marks: marks::Marks,
    /// The peers that a rebuild has yet to hear, and whether it has stopped waiting for them.
    awaited: Mutex<BTreeSet<String>>,
    gave_up: AtomicBool,
}

impl Syncing {
    pub fn new(settings: &Settings) -> Self {
        Self {
            circles: Mutex::default(),
            visits: Semaphore::new(MAX_VISITS),
            uploads: Semaphore::new(MAX_UPLOADS),
            backlogs: Semaphore::new(MAX_UPLOADS),
            readers: Mutex::default(),
            checking: Arc::new(Semaphore::new(settings.thread_count())),
            epoch: rand::random(),
            mentioned_by: Mutex::default(),
            mention: Notify::new(),
            marks: marks::Marks::default(),
            awaited: Mutex::default(),
            gave_up: AtomicBool::new(false),
        }
    }

    fn rooms(&self) -> usize {
        self.circles.lock().len()
    }
}

impl Server {
    /// The servers that a room exchanges events with. Every held room compares and pulls by
    /// itself, so a newcomer only has to hold the room and [add contacts](Circle::add_contact).
    pub fn circle(self: &Arc<Self>, room: &RoomHandle) -> Arc<Circle> {
        let mut circles = self.sync.circles.lock();
        if let Some(circle) = circles.get(room.room_id()) {
            return circle.clone();
        }
        let with_gossip = circles.len() < self.settings().limits.gossip_rooms;
        let circle = Circle::start(self, room, with_gossip);
        circles.insert(room.room_id().to_owned(), circle.clone());
        circle
    }

    fn room_mentioned_by(&self, server: &str) {
        if self.peers().is_configured(server) {
            *self.sync.mentioned_by.lock() = Some(server.to_owned());
            self.sync.mention.notify_one();
        }
    }
}

pub(crate) fn routes() -> Router<AppState> {
    protocol::routes().merge(survey::routes())
}

pub(crate) fn start(server: &Arc<Server>) {
    server.spawn(survey::keep_surveying(server.clone()));
    server.spawn(rebuild::keep_rebuilding(server.clone()));
    let spreader = server.clone();
    server.rooms.for_each_room(move |room| spread::keep_spreading_own(spreader.clone(), room));
    server.spawn(keep_starting_circles(server.clone()));
}

async fn keep_starting_circles(server: Arc<Server>) {
    loop {
        if server.rooms.len() > server.sync.rooms() {
            server.rooms().iter().for_each(|room| drop(server.circle(room)));
        }
        tokio::time::sleep(NEW_ROOMS_INTERVAL).await;
    }
}
