//! The task that carries out the decisions of one room's sync.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use rand::seq::IteratorRandom;
use roomstate_event::ServerName;
use roomstate_federation::{HostPort, now, sleep_until};
use roomstate_protocol::readiness::{Need, Situation};
use roomstate_protocol::sync::{Action, Input, Report};
use roomstate_store::Cause;
use tokio::task::JoinSet;

use super::room::{RoomSync, newest_loss};
use super::{Syncing, gossip, pull};
use crate::rooms::join_contacts;
use crate::{JobError, LiveRoom, Priority, Standing};

/// The number of joined servers that are looked up at a time, as possible residents.
pub(super) const GUESSES: usize = 32;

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
        let list = |room: &mut LiveRoom| {
            let recall = |(name, is_chosen): (&ServerName, bool)| match is_chosen {
                true => Input::Chosen(name.clone()),
                false => Input::Introduced(name.clone()),
            };
            Ok(Vec::from_iter(join_contacts(room).map(recall)))
        };
        let stored = self.sync.room.run_admitted(Priority::Live, list).await;
        stored.into_iter().flatten().for_each(|input| self.sync.tell(input));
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
        let _ = self.sync.room.run_admitted(Priority::Live, fall_behind).await;
    }

    fn need_in(&self, standing: Standing) -> Option<(Need, u64)> {
        let mut losses = self.syncing.context().losses.outstanding_in(self.sync.room.room_id());
        losses.retain(|loss| loss.serial > self.sync.recovered.load(Ordering::Acquire));
        let newest = losses.iter().map(|loss| loss.serial).max().unwrap_or(0);
        let situation = Situation {
            is_joining: standing == Standing::Joining,
            is_caught_up: standing.is_caught_up(),
            has_lost: losses.iter().any(|loss| loss.cause != Cause::Restored),
            was_restored: losses.iter().any(|loss| loss.cause == Cause::Restored),
            has_accepted_loss: self.syncing.has_accepted_loss.load(Ordering::Acquire),
        };
        Some((situation.need(self.need.map(|(need, _)| need))?, newest))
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
                let check = move |room: &mut LiveRoom| room.present().require_gossip_access(&name);
                sync.room.run(Priority::Live, check).await.ok()?;
                mesh.dial(permit);
                None
            })),
            Action::HangUp(name) => sync.mesh().iter().for_each(|mesh| mesh.hang_up(&name)),
            Action::Disconnect(name) => sync.mesh().iter().for_each(|mesh| mesh.expel(&name)),
            Action::CheckNeighbours => drop(self.tasks.spawn(async move {
                let mesh = sync.mesh().filter(|mesh| !mesh.neighbours().is_empty())?;
                let expel = move |room: &mut LiveRoom| {
                    gossip::expel_unwelcome(room, &mesh);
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
        if matches!(self.sync.room.run_admitted(Priority::Live, declare).await, Ok(true)) {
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

/// The servers that may share the room with us. None does while we have no user in it, unless our
/// own join is among what was lost.
pub(super) fn joined_servers(room: &mut LiveRoom, is_after_loss: bool) -> Result<Input, JobError> {
    let (state, context) = (room.present().state()?, room.context.clone());
    let is_in_room = is_after_loss || room.has_joined_member(state, &context.settings.name);
    let servers = if is_in_room { room.joined_servers(state) } else { Vec::new() };
    let names = servers.iter().filter(|name| HostPort::parse(name).is_some());
    let sample = names.cloned().choose_multiple(&mut rand::rng(), GUESSES);
    Ok(Input::JoinedServers { sample, is_complete: servers.len() <= GUESSES })
}
