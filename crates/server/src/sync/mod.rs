//! Keeping rooms up to date with other roomstate servers. `docs/federation.md` has the whole picture.
//!
//! The decisions are those of [`roomstate_protocol::sync`]. This module carries them out.

mod agreement;
mod backfill;
pub mod chunk;
mod missing;
mod protocol;
mod pull;
mod readers;
mod removal;
mod room;
mod sources;
mod spread;

use std::collections::HashMap;
use std::sync::Arc;

use axum::Router;
use parking_lot::Mutex;
use roomstate_event::RoomId;
use roomstate_protocol::sync::Meshes;
use tokio::sync::{Notify, Semaphore};

pub use self::agreement::{Agreement, PeerAgreement};
pub(crate) use self::backfill::Backfill;
pub use self::protocol::{Heads, Remote, Tally, room_path};
pub use self::room::RoomSync;
pub use self::spread::read_message;
pub(crate) use self::spread::resolved;
use crate::rooms::Context;
use crate::{AppState, RoomHandle, Server};

/// The number of syncs with remote servers at once, in all rooms together.
const MAX_SYNCS: usize = 128;
/// The number of large chunks that are packed at once. Past this, a reader is told to come back.
const MAX_UPLOADS: usize = 64;

/// What the syncs of all rooms share.
pub struct Syncing {
    context: Arc<Context>,
    rooms: Mutex<HashMap<RoomId, Arc<RoomSync>>>,
    meshes: Mutex<Meshes>,
    remote_syncs: Semaphore,
    /// Replicas have places of their own, so that no remote server can keep a room from them.
    replica_syncs: Semaphore,
    uploads: Semaphore,
    /// The same for backlogs, which whole histories must not crowd out.
    backlogs: Semaphore,
    readers: Mutex<readers::Readers>,
    /// Threads that may unpack pulled events and check their signatures.
    checking: Arc<Semaphore>,
    recovery: Notify,
}

impl Syncing {
    pub(crate) fn new(context: Arc<Context>) -> Self {
        Self {
            rooms: Mutex::default(),
            meshes: Mutex::new(Meshes::new(context.settings.limits.gossip_rooms)),
            remote_syncs: Semaphore::new(MAX_SYNCS),
            replica_syncs: Semaphore::new(MAX_SYNCS),
            uploads: Semaphore::new(MAX_UPLOADS),
            backlogs: Semaphore::new(MAX_UPLOADS),
            readers: Mutex::default(),
            checking: Arc::new(Semaphore::new(context.settings.thread_count())),
            recovery: Notify::new(),
            context,
        }
    }

    /// A room's sync. Every held room compares and pulls by itself, so a newcomer only has to hold
    /// the room and [add contacts](RoomSync::add_contact).
    pub fn room(&self, room: &RoomHandle) -> Arc<RoomSync> {
        let mut rooms = self.rooms.lock();
        if let Some(sync) = rooms.get(room.room_id()).filter(|it| it.room.is_same(room)) {
            return sync.clone();
        }
        let sync = Arc::new(RoomSync::new(&self.context, room));
        if !room.is_closed() {
            rooms.insert(room.room_id().into(), sync.clone());
        }
        sync
    }

    /// Resolves when some room has caught up. It is for one listener only.
    pub(crate) async fn a_room_recovered(&self) {
        self.recovery.notified().await;
    }

    fn forget(&self, room: &RoomHandle) {
        let mut rooms = self.rooms.lock();
        if rooms.get(room.room_id()).is_some_and(|it| it.room.is_same(room)) {
            rooms.remove(room.room_id());
            self.meshes.lock().remove(room.room_id());
        }
    }
}

pub(crate) fn routes() -> Router<AppState> {
    protocol::routes()
}

/// Syncs every room, present and future, until that room is deleted.
pub(crate) fn start(server: &Arc<Server>) {
    let (mut rooms, owner) = (server.rooms.subscribe(), server.clone());
    server.spawn(async move {
        while let Some(room) = rooms.recv().await {
            let (server, sync) = (owner.clone(), owner.sync.room(&room));
            room.spawn(room::Driver::new(server.clone(), sync.clone()).run());
            room.spawn(spread::keep_spreading_own(server.clone(), sync.clone()));
            room.spawn(spread::keep_publishing(server.keyring().clone(), sync.clone()));
            room.spawn(missing::keep_fetching(server.clone(), sync));
            owner.spawn(async move {
                room.closed().await;
                server.sync.forget(&room);
            });
        }
    });
}
