//! One room's sync: the handle that other parts use. `driver` carries out its decisions.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use parking_lot::Mutex;
use rand::SeedableRng;
use roomstate_event::{EventId, RoomId, ServerName};
use roomstate_federation::{Gossip, HostPort, now};
use roomstate_protocol::sync::{self as protocol, Contacts, Input};
use roomstate_protocol::{Random, Timers};
use roomstate_store::Losses;
use tokio::sync::Notify;

use super::askers::Askers;
use crate::rooms::{Context, KnownResidents, add_join_contact};
use crate::{JobError, LiveRoom, Priority, Records, RoomHandle};

/// The exchange of one room's events with the other servers that hold it.
pub struct RoomSync {
    pub(super) room: RoomHandle,
    records: Records,
    replicas: Vec<ServerName>,
    pub(super) machine: Mutex<protocol::RoomSync>,
    /// Only the busiest rooms have a mesh. The others rely on comparing.
    pub(super) gossip: Mutex<Option<Gossip>>,
    pub(super) matrix_holders: MatrixHolders,
    pub(super) askers: Askers,
    pub(super) pushes: Arc<Mutex<protocol::Pushes>>,
    /// Up to where we store every event of each replica's log, in a room with gaps.
    pub(super) stored_cursors: Mutex<BTreeMap<ServerName, protocol::Cursor>>,
    /// The forward extremities that some remote servers have last named.
    pub(super) shown_heads: Mutex<BTreeMap<ServerName, Vec<EventId>>>,
    pub(super) wake: Notify,
    /// Tells one listener that the machine has recorded a sync.
    pub(super) synced: Notify,
    /// The serial number of the newest known loss that the room has caught up after.
    pub(super) recovered: AtomicU64,
    /// Whether the machine has been told what the room waits for. That follows the room's loading.
    pub(super) has_begun: AtomicBool,
}

/// The servers that speak only Matrix and are likely to have what a room's events wait for.
#[derive(Default)]
pub(super) struct MatrixHolders {
    /// The newest first.
    pub(super) names: Mutex<VecDeque<ServerName>>,
    pub(super) added: Notify,
    /// Each backfill that is under way holds a clone.
    pub backfills: Arc<()>,
}

impl RoomSync {
    pub(super) fn new(context: &Context, room: &RoomHandle) -> Self {
        let (settings, random) = (&context.settings, Random::from_rng(&mut rand::rng()));
        let (name, replicas) = (settings.name.clone(), settings.replica_names());
        let machine = protocol::RoomSync::new(now(), name, &replicas, &Timers::DEFAULT, random);
        // A room that has only just been created has lost nothing.
        let is_new = room.summary().standing.is_caught_up() && !room.has_been_idle();
        let recovered = if is_new { newest_loss(&context.losses, room.room_id()) } else { 0 };
        Self {
            room: room.unheld(),
            records: context.records.clone(),
            replicas,
            machine: Mutex::new(machine),
            gossip: Mutex::default(),
            matrix_holders: MatrixHolders::default(),
            askers: Askers::default(),
            pushes: Arc::default(),
            stored_cursors: Mutex::default(),
            shown_heads: Mutex::default(),
            wake: Notify::new(),
            synced: Notify::new(),
            recovered: AtomicU64::new(recovered),
            has_begun: AtomicBool::new(false),
        }
    }

    /// Makes a resident a [join contact](add_join_contact). It is synced with at once, and after restarts.
    pub async fn add_contact(
        &self,
        name: &ServerName,
        referrer: Option<&str>,
    ) -> Result<(), JobError> {
        let chosen = referrer.is_none().then(|| name.clone());
        chosen.iter().for_each(|name| self.tell(Input::Chosen(name.clone())));
        let (contact, referrer) = (name.into(), referrer.map(Into::into));
        let add = move |room: &mut LiveRoom| Ok(add_join_contact(room, contact, referrer)?);
        self.room.run_admitted(Priority::Live, add).await?;
        self.heard_from(name, true);
        if let Some(name) = chosen {
            self.update_known(move |known| known.add_chosen(name)).await?;
        }
        Ok(())
    }

    pub(super) async fn update_known(
        &self,
        change: impl FnOnce(&mut KnownResidents) + Send + 'static,
    ) -> Result<KnownResidents, JobError> {
        KnownResidents::update(&self.records, self.room.room_id(), change).await
    }

    /// Says that a server which holds the room is alive, and perhaps that it has events that we lack.
    pub fn heard_from(&self, name: &str, has_news: bool) {
        if HostPort::parse(name).is_some() {
            self.tell(Input::HeardFrom { name: name.into(), has_news });
        }
    }

    /// Some servers that hold the room and have been sharing it.
    pub fn residents(&self, count: usize) -> Vec<ServerName> {
        self.names(|contacts| contacts.recommended(count, &mut rand::rng()))
    }

    /// Like [`residents`](Self::residents), but among the nearest.
    pub fn near_residents(&self, count: usize) -> Vec<ServerName> {
        self.names(|contacts| contacts.near(count, &mut rand::rng()))
    }

    /// Some servers that hold the room, even if they have only just turned up.
    pub fn last_heard(&self, count: usize) -> Vec<ServerName> {
        self.names(|contacts| contacts.last_heard(count))
    }

    /// Whether gossip takes a noticeable time to reach the room's servers.
    pub fn is_wide(&self) -> bool {
        self.machine.lock().contacts().are_widespread(&Timers::DEFAULT)
    }

    /// Whether a large transfer is bringing events.
    pub fn is_transferring(&self) -> bool {
        self.machine.lock().is_transferring()
    }

    /// The contacts that shared the room when last asked, but for replicas.
    pub(super) fn sources(&self) -> Vec<ServerName> {
        let mut names = self.names(Contacts::sharing);
        names.retain(|name| !self.replicas.contains(name));
        names
    }

    /// Names a server that speaks only Matrix as likely to have what events wait for.
    pub fn ask_for_ancestors(&self, server: &ServerName) {
        self.matrix_holders.add(server);
    }

    /// Keeps the room from asking for missing events by itself, for as long as the result is held.
    pub fn hold_off_asking(&self) -> Arc<()> {
        self.matrix_holders.backfills.clone()
    }

    /// Lets the partners know that there is something to pull, which gossip will not bring them.
    pub fn tell_partners(&self) {
        self.tell(Input::HaveNews);
    }

    /// The replicas that have yet to hand over this room.
    pub(crate) fn awaited(&self) -> Vec<ServerName> {
        match self.has_begun.load(Ordering::Acquire) || self.room.is_removed() {
            true => self.machine.lock().awaited().collect(),
            false => self.replicas.clone(),
        }
    }

    /// The known residents that have yet to hand over this room, if only those can make a loss good.
    pub fn awaited_residents(&self) -> Option<Vec<ServerName>> {
        self.machine.lock().awaited_residents()
    }

    /// Whether the room has got back what a known loss may have cost it.
    pub(crate) fn has_recovered(&self, serial: u64) -> bool {
        self.recovered.load(Ordering::Acquire) >= serial
    }

    pub(super) fn note_shown(&self, name: &ServerName, heads: &[EventId]) {
        let mut shown = self.shown_heads.lock();
        if !self.replicas.contains(name) && (shown.len() < MAX_HOLDERS || shown.contains_key(name))
        {
            shown.insert(name.clone(), heads.into());
        }
    }

    /// All that the remote servers have last named, unless they have denied holding the room since.
    pub(super) fn shown(&self) -> Vec<EventId> {
        self.shown_heads.lock().values().flatten().copied().collect()
    }

    pub(super) fn tell(&self, input: Input) {
        self.machine.lock().handle(now(), input);
        self.wake.notify_one();
        self.room.load_soon();
    }

    fn names(&self, choose: impl FnOnce(&Contacts) -> Vec<ServerName>) -> Vec<ServerName> {
        choose(self.machine.lock().contacts())
    }

    /// The mesh, if it may have links. A room that is far from the newest events can relay none,
    /// so to its neighbours it would be a hole in the mesh.
    pub(super) fn mesh(&self) -> Option<Gossip> {
        self.gossip.lock().clone().filter(|_| !self.room.is_in_background())
    }
}

pub(super) const MAX_HOLDERS: usize = 8;

impl MatrixHolders {
    pub fn add(&self, server: &ServerName) {
        let mut names = self.names.lock();
        names.retain(|name| name != server);
        names.push_front(server.into());
        names.truncate(MAX_HOLDERS);
        self.added.notify_one();
    }
}

/// The serial number of the newest outstanding loss in a room, or 0.
pub(super) fn newest_loss(losses: &Losses, room_id: &RoomId) -> u64 {
    losses.outstanding_in(room_id).iter().map(|loss| loss.serial).max().unwrap_or(0)
}
