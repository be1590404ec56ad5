//! One room's sync: the handle that other parts use, and the task that carries out its decisions.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use rand::SeedableRng;
use rand::seq::IteratorRandom;
use roomstate_event::{RoomId, ServerName};
use roomstate_federation::{Gossip, HostPort, now, sleep_until};
use roomstate_protocol::readiness::Need;
use roomstate_protocol::sync::{self as protocol, Action, Contacts, Input, Report};
use roomstate_protocol::{Random, Timers};
use roomstate_store::{Cause, Losses};
use tokio::sync::Notify;
use tokio::task::JoinSet;

use super::missing::MatrixHolders;
use super::{Syncing, pull, spread};
use crate::rooms::{Context, add_join_contact, join_contacts};
use crate::{JobError, LiveRoom, Priority, RoomHandle, Standing};

/// The number of joined servers that are looked up at a time, as possible residents.
const GUESSES: usize = 32;

/// The exchange of one room's events with the other servers that hold it.
pub struct RoomSync {
    pub(super) room: RoomHandle,
    pub(super) machine: Mutex<protocol::RoomSync>,
    /// Only the busiest rooms have a mesh. The others rely on comparing.
    pub(super) gossip: Mutex<Option<Gossip>>,
    pub(super) matrix_holders: MatrixHolders,
    wake: Notify,
    /// The serial number of the newest known loss that the room has caught up after.
    recovered: AtomicU64,
}

impl RoomSync {
    pub(super) fn new(context: &Context, room: &RoomHandle) -> Self {
        let (settings, random) = (&context.settings, Random::from_rng(&mut rand::rng()));
        let (name, replicas) = (settings.name.clone(), settings.replica_names());
        let machine = protocol::RoomSync::new(now(), name, &replicas, settings.timers(), random);
        // A room that has only just been created has lost nothing.
        let is_new = room.summary().standing.is_caught_up();
        let recovered = if is_new { newest_loss(&context.losses, room.room_id()) } else { 0 };
        Self {
            room: room.clone(),
            machine: Mutex::new(machine),
            gossip: Mutex::default(),
            matrix_holders: MatrixHolders::default(),
            wake: Notify::new(),
            recovered: AtomicU64::new(recovered),
        }
    }

    /// Makes a resident a [join contact](add_join_contact). It is synced with at once, and after restarts.
    pub async fn add_contact(
        &self,
        name: &ServerName,
        referrer: Option<&str>,
    ) -> Result<(), JobError> {
        let (contact, referrer) = (name.into(), referrer.map(Into::into));
        let add = move |room: &mut LiveRoom| Ok(add_join_contact(room, contact, referrer)?);
        self.room.run_admitted(Priority::Live, 1, add).await?;
        self.heard_from(name, true);
        Ok(())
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

    /// The same, but near ones.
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

    /// The contacts that have said, when last asked, that this server is not in the room.
    pub fn refusing(&self) -> Vec<ServerName> {
        self.names(Contacts::refusing)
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

    /// The replicas that have yet to hand over this room after a known loss.
    pub(crate) fn awaited(&self) -> Vec<ServerName> {
        self.machine.lock().awaited().collect()
    }

    /// Whether the room has got back what a known loss may have cost it. One that is still being
    /// joined has acknowledged nothing.
    pub(crate) fn has_recovered(&self, serial: u64) -> bool {
        self.recovered.load(Ordering::Acquire) >= serial || self.room.is_joining()
    }

    pub(super) fn tell(&self, input: Input) {
        self.machine.lock().handle(now(), input);
        self.wake.notify_one();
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

/// Carries out what a room's state machine decides.
pub(super) struct Driver {
    syncing: Syncing,
    sync: Arc<RoomSync>,
    /// Each gives the input that answers its action, if there is one.
    tasks: JoinSet<Option<Input>>,
    /// Why the room is catching up, with the serial number of the newest loss at that time.
    need: Option<(Need, u64)>,
}

impl Driver {
    pub fn new(syncing: Syncing, sync: Arc<RoomSync>) -> Self {
        Self { syncing, sync, tasks: JoinSet::new(), need: None }
    }

    pub async fn run(mut self) {
        let (sync, mut losses) = (self.sync.clone(), self.syncing.context().losses.watch());
        let mut summary = sync.room.watch();
        let mut replicas_heard = self.syncing.replicas_heard.clone();
        let _ = summary.wait_for(|it| it.loaded).await;
        self.recall_residents().await;
        loop {
            let standing = summary.borrow_and_update().standing;
            self.follow_standing(standing).await;
            let (is_in_background, rooms_held) =
                (sync.room.is_in_background(), self.syncing.rooms.count());
            sync.machine.lock().handle(now(), Input::Load { is_in_background, rooms_held });
            while let Some(action) = { sync.machine.lock().poll_action() } {
                self.act(action).await;
            }
            let timeout = sync.machine.lock().poll_timeout();
            let input = tokio::select! {
                Some(answer) = self.tasks.join_next() => answer.ok().flatten(),
                () = sleep_until(timeout) => Some(Input::Timeout),
                () = sync.wake.notified() => None,
                _ = losses.changed() => None,
                _ = replicas_heard.changed() => Some(Input::Timeout),
                () = async { drop(summary.wait_for(|it| it.standing != standing).await) } => None,
            };
            input.into_iter().for_each(|input| sync.machine.lock().handle(now(), input));
        }
    }

    async fn recall_residents(&self) {
        let list = |room: &mut LiveRoom| Ok(Vec::from_iter(join_contacts(room).cloned()));
        let stored = self.sync.room.run_admitted(Priority::Live, 1, list).await;
        stored.into_iter().flatten().for_each(|name| self.sync.tell(Input::Introduced(name)));
    }

    /// Starts over when the room has a new reason to catch up, since earlier syncs then say nothing.
    async fn follow_standing(&mut self, standing: Standing) {
        let need = self.need_in(standing);
        if need == std::mem::replace(&mut self.need, need) {
            return;
        }
        let Some((need, _)) = need else { return self.sync.tell(Input::CaughtUp) };
        self.tasks = JoinSet::new();
        self.sync.tell(Input::CatchUp(need));
        let fall_behind = move |room: &mut LiveRoom| {
            room.fall_behind(need.is_loss());
            Ok(())
        };
        let _ = self.sync.room.run_admitted(Priority::Live, 1, fall_behind).await;
    }

    fn need_in(&self, standing: Standing) -> Option<(Need, u64)> {
        let mut losses = self.syncing.context().losses.outstanding_in(self.sync.room.room_id());
        losses.retain(|loss| loss.serial > self.sync.recovered.load(Ordering::Acquire));
        let newest = losses.iter().map(|loss| loss.serial).max().unwrap_or(0);
        let was_waiting_after_loss =
            self.need.is_some_and(|(it, _)| it.is_loss() || it == Need::AcceptedLoss);
        let need = match standing {
            Standing::Joining => Need::History,
            _ if losses.iter().any(|loss| loss.cause != Cause::Restored) => Need::Loss,
            _ if !losses.is_empty() => Need::Restore,
            Standing::Current => return None,
            _ if was_waiting_after_loss
                || self.syncing.has_accepted_loss.load(Ordering::Acquire) =>
            {
                Need::AcceptedLoss
            }
            Standing::Behind | Standing::Consulting => Need::Restart,
        };
        Some((need, newest))
    }

    async fn act(&mut self, action: Action) {
        let (syncing, sync) = (self.syncing.clone(), self.sync.clone());
        match action {
            Action::SyncWith(request) => drop(self.tasks.spawn(async move {
                let report = pull::sync_with(&syncing, &sync, &request).await;
                let is_linked = sync
                    .mesh()
                    .is_none_or(|it| it.neighbours().iter().any(|it| request.name == **it));
                Some(Input::Synced(Report { is_linked, ..report }))
            })),
            Action::ListJoinedServers => {
                let is_loss = self.need.is_some_and(|(need, _)| need == Need::Loss);
                let list = move |room: &mut LiveRoom| joined_servers(room, is_loss);
                self.tasks.spawn(async move { sync.room.run(Priority::Live, list).await.ok() });
            }
            Action::DeclareCaughtUp => self.declare_caught_up().await,
            Action::Dial(name) => drop(self.tasks.spawn(async move {
                // A contact may be there on hearsay, or banned since, and a link shows every event.
                let mesh = sync.mesh()?;
                let permit = mesh.permit(&name);
                sync.room.run_for(&name, Priority::Live, |_| Ok(())).await.ok()?;
                mesh.dial(permit);
                None
            })),
            Action::HangUp(name) => sync.mesh().iter().for_each(|mesh| mesh.hang_up(&name)),
            Action::Disconnect(name) => sync.mesh().iter().for_each(|mesh| mesh.expel(&name)),
            Action::CheckNeighbours => drop(self.tasks.spawn(async move {
                let mesh = sync.mesh().filter(|mesh| !mesh.neighbours().is_empty())?;
                let expel = move |room: &mut LiveRoom| {
                    spread::expel_unwelcome(room, &mesh);
                    Ok(())
                };
                sync.room.run(Priority::Live, expel).await.ok()?;
                None
            })),
        }
    }

    async fn declare_caught_up(&mut self) {
        let Some((need, serial)) = self.need else { return };
        // A replica may be about to say that our disk has gone back, or to return what it has parked.
        if need != Need::History && !*self.syncing.replicas_heard.borrow() {
            return;
        }
        let syncing = self.syncing.clone();
        let known = serial.max(self.sync.recovered.load(Ordering::Acquire));
        let declare = move |room: &mut LiveRoom| {
            let is_caught_up = newest_loss(&room.context.losses, room.room_id()) <= known
                && syncing.host().may_take_over(room)?;
            if is_caught_up {
                room.mark_caught_up();
            }
            Ok(is_caught_up)
        };
        if matches!(self.sync.room.run_admitted(Priority::Live, 1, declare).await, Ok(true)) {
            self.sync.recovered.fetch_max(serial, Ordering::AcqRel);
            self.syncing.recovery.notify_one();
            self.need = None;
            self.sync.tell(Input::CaughtUp);
        }
    }
}

/// The task ends when its room is deleted.
impl Drop for Driver {
    fn drop(&mut self) {
        self.syncing.forget(&self.sync);
    }
}

/// The serial number of the newest outstanding loss in a room, or 0.
fn newest_loss(losses: &Losses, room_id: &RoomId) -> u64 {
    losses.outstanding_in(room_id).iter().map(|loss| loss.serial).max().unwrap_or(0)
}

/// The servers that may share the room with us. None does while we have no user in it, unless our
/// own join is among what was lost.
fn joined_servers(room: &mut LiveRoom, is_after_loss: bool) -> Result<Input, JobError> {
    let (state, context) = (room.present().state()?, room.context.clone());
    let is_in_room = is_after_loss || room.has_joined_member(state, &context.settings.name);
    let servers = if is_in_room { room.joined_servers(state) } else { Vec::new() };
    let names = servers.iter().filter(|name| HostPort::parse(name).is_some());
    let sample = names.map(|name| name.as_str().into()).choose_multiple(&mut rand::rng(), GUESSES);
    Ok(Input::JoinedServers { sample, is_complete: servers.len() <= GUESSES })
}
