//! Keeping rooms up to date with other roomstate servers. `docs/protocol/federation.md` has the whole
//! picture.
//!
//! The decisions are those of [`roomstate_protocol::sync`]. This module carries them out.

mod agreement;
mod askers;
mod client;
mod departure;
mod driver;
mod entrants;
mod gossip;
mod hand_over;
mod heads;
mod hearing;
mod hidden_redactions;
mod idle_rooms;
mod log;
mod missing;
mod offer;
mod pipeline;
mod places;
mod posted;
mod pull;
mod pushing;
mod redactions;
mod room;
mod routes;
mod runs;
mod sources;
mod undelivered;
mod whole_copies;

use std::collections::HashMap;
use std::ops::Deref;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use futures::future::BoxFuture;
use parking_lot::Mutex;
use roomstate_event::{EventId, Pdu, RoomId, ServerName};
use roomstate_federation::{Client, ClientError, Keyring};
use roomstate_protocol::Timers;
pub use roomstate_protocol::sync::chunk;
pub use roomstate_protocol::sync::wire::{Heads, LogSummary};
use roomstate_protocol::sync::{Meshes, Readers};
use tokio::sync::{Notify, Semaphore, watch};

pub use self::agreement::{Agreement, ServerAgreement};
pub use self::hearing::users_to_ask_for;

pub use self::gossip::read_message;
pub use self::gossip::resolved;
pub use self::missing::{missing_to_ask, waiter_known_to};
pub use self::room::RoomSync;
use self::runs::Runs;
use crate::rooms::{Context, Rooms, idle, keep_unloading};
use crate::{JobError, LiveRoom, Outcomes, Priority, RoomHandle, Source};

const TIMERS: Timers = Timers::DEFAULT;
/// The number of large chunks that are packed at once. Past this, a reader is told to come back.
const MAX_UPLOADS: usize = 64;

/// The syncs of all rooms. Cheap to clone.
#[derive(Clone)]
pub struct Syncing(Arc<Shared>);

/// What the syncs of all rooms share.
pub struct Shared {
    rooms: Rooms,
    client: Client,
    keyring: Keyring,
    host: OnceLock<Box<dyn Host>>,
    /// Whether the replicas have handed over their lists of rooms.
    replicas_heard: watch::Receiver<bool>,
    /// Our own run, and the replicas'.
    pub(crate) runs: Runs,
    /// Whether the operator has given up the replicas that were being waited for.
    has_accepted_loss: AtomicBool,
    syncs: Mutex<HashMap<RoomId, Arc<RoomSync>>>,
    meshes: Mutex<Meshes>,
    idle_lists: idle_rooms::Lists,
    hand_overs: hand_over::HandOvers,
    places: places::Places,
    posted_readers: posted::Readers,
    uploads: Semaphore,
    /// Backlogs have their own places, so that whole histories cannot take them all.
    backlogs: Semaphore,
    readers: Mutex<Readers>,
    /// Threads that may unpack pulled events and check their signatures.
    checking: Arc<Semaphore>,
    /// The one copy of a history in which a stranger's join may be tried.
    trials: Semaphore,
    scratch_sizes: entrants::ScratchSizes,
    recovery: Notify,
}

/// What syncing needs from the rest of the server.
pub trait Host: Send + Sync + 'static {
    /// Takes in events whose signatures are yet to be checked.
    fn submit(
        &self,
        source: Source,
        priority: Priority,
        events: Vec<Pdu>,
    ) -> BoxFuture<'static, Result<Outcomes, JobError>>;

    /// Whether a room holds all that its join has proven to exist, whatever other servers say.
    fn may_take_over(&self, room: &mut LiveRoom) -> Result<bool, JobError>;

    /// Says that a server has asked about a room that we do not hold.
    fn unknown_room_mentioned_by(&self, name: &ServerName);

    /// Whether so many newcomers ask this witness that it can spare little for readers of history.
    fn is_witness_in_demand(&self) -> bool;

    /// A digest of the room's servers that speak only Matrix.
    fn followers_digest(&self, room: &mut LiveRoom) -> Result<u32, JobError>;

    /// Those servers.
    fn followers(&self, room: &mut LiveRoom) -> Result<Vec<ServerName>, JobError>;

    /// Whether a server is one of them.
    fn is_follower(&self, room: &RoomHandle, name: &ServerName) -> bool;

    /// The forward extremities of one of them, and whether those are all. `user` is ours, and joined.
    fn extremities_of_follower(
        &self,
        room: &RoomHandle,
        name: &ServerName,
        users: Vec<String>,
    ) -> BoxFuture<'static, Result<(Vec<EventId>, bool), ClientError>>;

    /// Whether one of those has an event, and withholds it because this server is not in the room.
    fn is_denied_by_follower(
        &self,
        room: &RoomHandle,
        name: &ServerName,
        event: EventId,
    ) -> BoxFuture<'static, bool>;

    /// Swaps lists of those with a resident, if its digest differs from ours.
    fn compare_followers(
        &self,
        room: &RoomHandle,
        name: &ServerName,
        theirs: u32,
    ) -> BoxFuture<'static, ()>;

    /// The first few of these events with some of their ancestors, by Matrix's own endpoints. Their
    /// signatures are yet to be checked.
    fn fetch_unchecked_from_matrix(
        &self,
        room: &RoomHandle,
        name: &ServerName,
        ids: Vec<EventId>,
    ) -> BoxFuture<'static, Vec<Pdu>>;

    /// Fetches and saves events from a server that speaks only Matrix.
    fn fetch_and_save_from_matrix(
        &self,
        room: &RoomHandle,
        name: &ServerName,
        ids: Vec<EventId>,
    ) -> BoxFuture<'static, Outcomes>;

    /// Replaces redacted copies with the events that a Matrix server has in the state before `at`.
    /// Says whether it has answered.
    fn mend_from_matrix_state(
        &self,
        room: &RoomHandle,
        name: &ServerName,
        at: EventId,
    ) -> BoxFuture<'static, bool>;
}

impl Syncing {
    pub(crate) fn new(
        rooms: Rooms,
        client: Client,
        keyring: Keyring,
        replicas_heard: watch::Receiver<bool>,
    ) -> Self {
        let settings = &rooms.context().settings;
        Self(Arc::new(Shared {
            client,
            keyring,
            host: OnceLock::new(),
            replicas_heard,
            runs: Runs::new(),
            has_accepted_loss: AtomicBool::new(false),
            syncs: Mutex::default(),
            meshes: Mutex::new(Meshes::new(settings.limits.gossip_rooms)),
            places: places::Places::default(),
            posted_readers: Default::default(),
            idle_lists: Default::default(),
            hand_overs: Default::default(),
            uploads: Semaphore::new(MAX_UPLOADS),
            backlogs: Semaphore::new(MAX_UPLOADS),
            readers: Mutex::default(),
            checking: Arc::new(Semaphore::new(settings.thread_count())),
            trials: Semaphore::new(1),
            scratch_sizes: Default::default(),
            recovery: Notify::new(),
            rooms,
        }))
    }

    /// Syncs every room, present and future, until that room is deleted.
    pub fn start(&self, host: impl Host) {
        self.host.get_or_init(|| Box::new(host));
        let syncing = self.clone();
        self.rooms.for_each_room(move |room| {
            let (syncing, sync) = (syncing.clone(), syncing.room(&room));
            room.spawn(gossip::keep_publishing(syncing.clone(), sync.clone()));
            // Waiting events and redacted copies keep a room loaded by themselves.
            room.spawn(idle(missing::keep_fetching_ancestors(syncing.clone(), sync.clone())));
            room.spawn(idle(whole_copies::keep_fetching(syncing.clone(), sync.clone())));
            room.spawn(hidden_redactions::keep_asking(syncing.clone(), sync.clone()));
            room.spawn(redactions::keep_comparing(syncing.clone(), room.clone()));
            room.spawn(idle(hearing::keep_hearing(syncing.clone(), sync.clone())));
            driver::Driver::new(syncing, sync).run()
        });
        let (syncing, stop) = (self.clone(), &self.context().stop);
        stop.spawn(idle_rooms::keep_asking(self.clone(), self.rooms.unloadings()));
        let describe = move |handle: &RoomHandle, room: &mut LiveRoom| {
            idle_rooms::describe(&syncing, handle, room)
        };
        stop.spawn(keep_unloading(self.rooms.clone(), describe));
    }

    /// A room's sync. Every held room compares and pulls by itself, so a newcomer only has to hold
    /// the room and [add contacts](RoomSync::add_contact).
    pub fn room(&self, room: &RoomHandle) -> Arc<RoomSync> {
        let mut syncs = self.syncs.lock();
        if let Some(sync) = syncs.get(room.room_id()).filter(|it| it.room.is_same(room)) {
            return sync.clone();
        }
        let sync = Arc::new(RoomSync::new(self.context(), room));
        if !room.is_closed() {
            syncs.insert(room.room_id().into(), sync.clone());
        }
        sync
    }

    /// Whoever has set the limit gives the join up.
    fn require_within_limit(&self, room: &RoomHandle) -> Result<(), JobError> {
        match self.context().partial_rooms.is_over_limit(room.room_id(), room.summary().resolved) {
            true => Err(JobError::unavailable("the room is over `client.fetched_events`")),
            false => Ok(()),
        }
    }

    /// Records that a room has all its history, which has come by other means than a sync. Returns
    /// once the room serves.
    pub async fn declare_whole(&self, room: &RoomHandle) -> Result<(), JobError> {
        self.require_within_limit(room)?;
        room.mark_whole().await?;
        self.room(room).wake.notify_one();
        let mut summary = room.watch();
        tokio::select! {
            _ = summary.wait_for(|it| it.standing.is_serving()) => Ok(()),
            () = room.closed() => Err(JobError::unavailable("the room has been closed")),
        }
    }

    /// Resolves when some room has caught up. It is for one listener only.
    pub(crate) async fn a_room_recovered(&self) {
        self.recovery.notified().await;
    }

    /// Has every room stop waiting for silent replicas, because the operator has given them up.
    pub(crate) fn note_accepted_loss(&self) {
        self.has_accepted_loss.store(true, Ordering::Release);
        self.syncs.lock().values().for_each(|sync| sync.wake.notify_one());
    }

    /// Ends a room's mesh. A sync that `is_at_rest` is kept for the room's next load.
    fn leave(&self, sync: &RoomSync, is_at_rest: bool) {
        let mut syncs = self.syncs.lock();
        if syncs.get(sync.room.room_id()).is_some_and(|it| it.room.is_same(&sync.room)) {
            if !is_at_rest || sync.room.is_closed() {
                syncs.remove(sync.room.room_id());
            }
            self.meshes.lock().remove(sync.room.room_id());
        }
        *sync.gossip.lock() = None;
    }

    fn context(&self) -> &Arc<Context> {
        self.rooms.context()
    }

    /// The room's servers that are taken to speak only Matrix.
    pub(crate) fn followers(&self, room: &mut LiveRoom) -> Result<Vec<ServerName>, JobError> {
        self.host().followers(room)
    }

    fn host(&self) -> &dyn Host {
        &**self.host.get().expect("no task or route runs before the start")
    }
}

impl Deref for Syncing {
    type Target = Shared;

    fn deref(&self) -> &Shared {
        &self.0
    }
}
