//! This server's replicas: the servers that its operator trusts with everything.
//!
//! They hold the [`copies`] that an acknowledgement requires, keep the list of rooms
//! (`inventory`) and what is stored beside the rooms (`records`), and remember how far this server's disk had got (`generations`).

mod agreement;
pub mod copies;
mod fence;
mod generations;
mod in_sync;
mod inventory;
mod past;
mod records;
mod rejoined;
mod returning;
mod watching;

use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use axum::Router;
use axum::extract::FromRef;
use bytes::Bytes;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use rand::SeedableRng;
use roomstate_event::{Pdu, RoomId, ServerName};
use roomstate_federation::{Client, HostPort, Keyring, MatrixError, now};
use roomstate_protocol::readiness::Need;
use roomstate_protocol::replicas::{Inventory, InventoryInput, Replica};
use roomstate_protocol::{Random, Timers};
use roomstate_store::copied::Row;
use tokio::sync::{Notify, watch};

use self::agreement::Agreement;
use self::fence::Fence;
use self::generations::Generations;
use self::in_sync::StoredInSync;
use crate::intake::Provenance;
use crate::rooms::{Context, Rooms};
use crate::sync::Syncing;
use crate::{JobError, Outcomes, Priority, Source, Standing};

/// The replicas in this server's settings. Cheap to clone.
#[derive(Clone)]
pub struct Replicas(Arc<Shared>);

struct Shared {
    context: Arc<Context>,
    rooms: Rooms,
    syncing: Syncing,
    client: Client,
    keyring: Keyring,
    host: OnceLock<Box<dyn Host>>,
    list: Mutex<Vec<Replica>>,
    inventory: Mutex<Inventory>,
    /// Wakes the task that drives the inventory.
    wake: Notify,
    /// Wakes the task that follows the replicas' joins of deleted rooms.
    new_rejoins: Notify,
    /// Whether all replicas have handed over their lists of rooms, since the start and since the
    /// last known loss. Without replicas it is always true.
    are_heard: watch::Sender<bool>,
    /// Whether the operator has just given up the replicas that are awaited.
    is_giving_up: AtomicBool,
    is_scrub_due: AtomicBool,
    /// The number of the server's memberships, once a feed has confirmed each since the start.
    memberships: OnceLock<usize>,
    agreement: Agreement,
    fence: Fence,
    in_sync: StoredInSync,
    generations: Generations,
    taken: records::Taken,
    /// Up to where we have each replica's parked events.
    reclaimed: Mutex<HashMap<ServerName, copies::Mark>>,
    /// The replicas whose lists of rooms are to be read again, although they have not changed.
    to_reread: Mutex<HashSet<ServerName>>,
    /// The rooms that have gone with a forgotten join, since those lists were read.
    discarded: Mutex<HashSet<RoomId>>,
}

/// What the replicas need from the server's intake.
pub trait Host: Send + Sync + 'static {
    /// Takes in events, each as JSON, whose signatures are yet to be checked.
    fn submit_json(
        &self,
        source: Source,
        provenance: Provenance,
        priority: Priority,
        events: Vec<Bytes>,
    ) -> BoxFuture<'static, Result<Outcomes, JobError>>;

    /// Starts to hold a replica's rooms. Returns whether every create event could be checked.
    fn hold_rooms(
        &self,
        replica: &ServerName,
        creates: Vec<Pdu>,
        standing: Standing,
    ) -> BoxFuture<'static, bool>;

    /// Waits until a feed has confirmed each of the server's memberships, and returns their number.
    fn until_memberships_are_confirmed(&self) -> BoxFuture<'static, usize>;

    /// Puts into effect one of our own rows that has come back from a replica, and is stored.
    fn restore_row(&self, row: Row) -> BoxFuture<'static, Result<(), JobError>>;

    /// Carries out the deletions of rooms that have come back from a replica, and their undoing.
    fn follow_deletions(&self) -> BoxFuture<'static, Result<(), JobError>>;

    /// [Marks](roomstate_store::RoomFiles::mark_all) all rooms that the server has anything of. It blocks.
    fn mark_rooms(&self, are_given_up: bool) -> Result<(), JobError>;

    /// A page of the parked events whose deliverers were told that they are saved. It blocks.
    /// With `since`, it leaves out those of earlier runs, and so many of this one.
    fn acknowledged_parked(
        &self,
        after: &str,
        since: Option<u64>,
    ) -> Result<copies::Page, JobError>;
}

impl FromRef<Replicas> for Keyring {
    fn from_ref(replicas: &Replicas) -> Self {
        replicas.0.keyring.clone()
    }
}

impl Replicas {
    /// Reads the replicas from the settings. None is asked before [`start`](Self::start).
    pub fn new(rooms: Rooms, client: Client, keyring: Keyring) -> Self {
        let context = rooms.context().clone();
        let (settings, names) = (&context.settings, context.settings.replica_names());
        let replica = |name: &ServerName| {
            Replica::new(name.clone(), machine(name) != machine(&settings.name), &Timers::DEFAULT)
        };
        let random = Random::from_rng(&mut rand::rng());
        let inventory = Inventory::new(now(), Need::Restart, &names, Timers::DEFAULT, random);
        let (are_heard, heard) = watch::channel(names.is_empty());
        let syncing = Syncing::new(rooms.clone(), client.clone(), keyring.clone(), heard);
        Self(Arc::new(Shared {
            fence: Fence::new(syncing.runs.own, context.settings.replica_names()),
            generations: Generations::new(context.clone(), syncing.runs.own),
            agreement: Agreement::load(context.clone()),
            in_sync: StoredInSync::load(context.clone()),
            is_giving_up: AtomicBool::new(false),
            is_scrub_due: AtomicBool::new(false),
            memberships: OnceLock::new(),
            syncing,
            rooms,
            client,
            keyring,
            host: OnceLock::new(),
            list: Mutex::new(names.iter().map(replica).collect()),
            inventory: Mutex::new(inventory),
            wake: Notify::new(),
            new_rejoins: Notify::new(),
            reclaimed: Mutex::default(),
            to_reread: Mutex::default(),
            discarded: Mutex::default(),
            are_heard,
            taken: records::Taken::new(&names),
            context,
        }))
    }

    /// The syncs of the rooms, which catch up with the replicas among others.
    pub fn syncing(&self) -> &Syncing {
        &self.0.syncing
    }

    /// The endpoints by which replicas save copies and list their rooms.
    pub fn routes<S>(&self) -> Router<S> {
        copies::routes()
            .merge(inventory::routes())
            .merge(records::routes())
            .with_state(self.clone())
    }

    /// Begins to ask the replicas for their rooms, and to tell them of our disk's generations.
    pub fn start(&self, host: impl Host) {
        self.0.host.get_or_init(|| Box::new(host));
        self.0.context.stop.spawn(inventory::Driver::new(self.clone()).run());
        self.0.context.stop.spawn(watching::keep_watching(self.clone()));
        self.0.context.stop.spawn(returning::keep_catching_up(self.clone()));
        self.0.context.stop.spawn(rejoined::keep_following(self.clone()));
        for Replica { name, .. } in self.all() {
            self.0.context.stop.spawn(records::keep_telling(self.clone(), name));
        }
        let replicas = self.clone();
        self.0.rooms.for_each_room(move |room| {
            let (replicas, mut summary) = (replicas.clone(), room.watch());
            async move {
                while !replicas.all().is_empty()
                    && crate::rooms::idle(summary.changed()).await.is_ok()
                {
                    replicas.note_disk_change();
                }
            }
        });
    }

    /// The replicas that have yet to hand over, since the start or a known loss. They may hold what
    /// this server's disk lacks, so while there are any, no other disk should be given up.
    /// A replica that has yet to let a returning one back in is awaited too.
    pub fn awaited(&self) -> Vec<ServerName> {
        let Shared { rooms, syncing, inventory, .. } = &*self.0;
        let mut names = BTreeSet::from_iter(inventory.lock().awaited().cloned());
        let behind = rooms.matching(|it| it.summary().standing == Standing::Behind);
        names.extend(behind.iter().flat_map(|room| syncing.room(room).awaited()));
        self.0.in_sync.peek(|it| names.extend(it.awaited().cloned()));
        if self.may_lack_events() {
            self.0.in_sync.peek(|it| names.extend(it.silent(now().time).cloned()));
        }
        names.extend(self.all().into_iter().map(|it| it.name).filter(|_| self.may_be_out()));
        names.into_iter().collect()
    }

    /// The replica that all others have taken out, so that a restart does not wait for it.
    pub fn out_of_sync(&self) -> Option<ServerName> {
        self.0.in_sync.peek(|it| it.excused().cloned())
    }

    /// The replicas whose last answer had another list of replicas than ours.
    pub fn disagreeing(&self) -> Vec<ServerName> {
        self.0.agreement.disagreeing()
    }

    /// Stops waiting for the [awaited](Self::awaited) replicas, until the next start or loss.
    /// Returns their names.
    pub fn give_up_awaited(&self) -> Vec<ServerName> {
        let awaited = self.awaited();
        if !awaited.is_empty() {
            tracing::warn!(replicas = ?awaited, "the operator has given up replicas for this run");
            self.0.in_sync.give_up();
            self.0.is_giving_up.store(true, Ordering::Release);
            self.0.wake.notify_one();
        }
        awaited
    }

    /// Refuses with a retry hint, unless the replicas are heard within the time that a copy may take.
    pub async fn require_heard(&self) -> Result<(), JobError> {
        let heard = tokio::time::timeout(self.copy_timeout(), self.until_heard()).await;
        let refusal = |_| JobError::unavailable("this server has yet to hear all its replicas");
        heard.map_err(refusal)
    }

    /// Waits until each replica has handed back what it has, or is given up.
    pub(crate) async fn until_heard(&self) {
        drop(self.0.are_heard.subscribe().wait_for(|it| *it).await);
    }

    fn copy_timeout(&self) -> Duration {
        Duration::from_millis(self.0.context.settings.limits.copy_timeout_ms)
    }

    /// Every replica, and how well it has been answering.
    pub fn all(&self) -> Vec<Replica> {
        self.0.list.lock().clone()
    }

    /// The number of copies that every acknowledged event has: `copies`, or 0 without replicas.
    pub fn required_copies(&self) -> usize {
        if self.0.list.lock().is_empty() { 0 } else { self.0.context.settings.copies }
    }

    /// Whether the server's list of rooms is known to be complete.
    pub fn has_room_list(&self) -> bool {
        self.has_own_records() && !self.may_be_out()
    }

    /// Whether the server has all rooms and rows that its disk has ever had.
    fn has_own_records(&self) -> bool {
        let losses = self.0.context.losses.outstanding();
        *self.0.are_heard.borrow() && losses.iter().all(|it| it.room_id.is_some())
    }

    /// Whether a membership may be older than what this server has shown of it. Replicas can tell
    /// of such a loss, but only the membership's own feed makes it good.
    pub fn may_have_old_memberships(&self) -> bool {
        let Shared { context, memberships, are_heard, .. } = &*self.0;
        let are_unconfirmed = memberships.get().is_none() && !self.all().is_empty();
        let losses =
            if are_unconfirmed { context.losses.all() } else { context.losses.outstanding() };
        are_unconfirmed && !*are_heard.borrow() || losses.iter().any(|it| it.room_id.is_none())
    }

    /// Reads every replica's list of rooms again, because a room on it may no longer be refused.
    pub fn reread_room_lists(&self) {
        for Replica { name, .. } in self.all() {
            self.0.to_reread.lock().insert(name.clone());
            self.tell(InventoryInput::UnknownRoom(name));
        }
    }

    /// Says that a room has gone without being deleted. It is fetched again once a replica needs it here.
    pub fn note_discarded(&self, room_id: &RoomId) {
        if !self.all().is_empty() {
            self.0.discarded.lock().insert(room_id.clone());
        }
    }

    /// Fetches a room that we do not hold, and of which a replica wants a copy saved.
    fn room_needed_by(&self, name: &ServerName, room_id: &RoomId) {
        if self.0.discarded.lock().remove(room_id) {
            self.0.to_reread.lock().insert(name.clone());
        }
        self.room_mentioned_by(name);
    }

    /// Says that a server has asked about a room that we do not hold. A replica's is then fetched.
    pub fn room_mentioned_by(&self, name: &ServerName) {
        if self.0.context.settings.is_replica(name) {
            self.tell(InventoryInput::UnknownRoom(name.into()));
        }
    }

    /// Records that the disk has taken events, so that the replicas hear of a new generation.
    fn note_disk_change(&self) {
        if self.0.generations.note_change() {
            self.tell(InventoryInput::DiskChanged);
        }
    }

    fn host(&self) -> &dyn Host {
        &**self.0.host.get().expect("no task or route runs before the start")
    }

    fn tell(&self, input: InventoryInput) {
        self.0.inventory.lock().handle(now(), input);
        self.0.wake.notify_one();
    }

    fn update(&self, name: &ServerName, change: impl FnOnce(&mut Replica)) {
        self.0.list.lock().iter_mut().find(|replica| replica.name == *name).map(change);
    }
}

fn not_listed() -> MatrixError {
    MatrixError::forbidden("this server does not list yours among its `replicas`")
}

/// A server name without its port. Every loopback address is the same machine.
fn machine(name: &str) -> &str {
    match HostPort::parse(name) {
        Some(name) if name.ip().is_some_and(|address| address.is_loopback()) => "localhost",
        Some(name) => name.host,
        None => name,
    }
}

#[cfg(test)]
mod tests {
    use super::machine;

    #[test]
    fn ports_and_loopback_addresses_do_not_make_another_machine() {
        let names = ["a.example", "a.example:1", "127.0.0.9:1", "[::1]:1", "[fd00::1]"];
        let machines = ["a.example", "a.example", "localhost", "localhost", "[fd00::1]"];
        assert_eq!(names.map(machine), machines);
    }
}
