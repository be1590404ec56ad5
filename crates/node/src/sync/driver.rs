//! The task that carries out the decisions of one room's sync.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use rand::seq::IteratorRandom;
use roomstate_event::ServerName;
use roomstate_federation::{HostPort, now, sleep_until};
use roomstate_protocol::readiness::{Doubts, Need, Outcome, Situation};
use roomstate_protocol::residents::Residents;
use roomstate_protocol::sync::{Action, Input, Lost, Report};
use roomstate_store::{Cause, Loss};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::timeout;

use super::room::{RoomSync, newest_loss};
use super::{Syncing, TIMERS, departure, gossip, hand_over};
use crate::rooms::{
    KnownResidents, excuse_own_events, has_had_user, idle_if, join_contacts, note_residents,
    renew_residents,
};
use crate::{JobError, LiveRoom, Priority, RoomHandle, Standing};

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
    /// Whether the room is new here, or its replicas have been heard since the start.
    has_heard_replicas: bool,
    new_runs: watch::Receiver<()>,
    /// What was stored of the room's other servers when it last began to catch up.
    known: KnownResidents,
    /// What the machine was last told of the room's losses.
    lost: Option<Lost>,
    /// The witnesses that held the room before the start and have not answered since, and how many
    /// of them still have to.
    unheard_witnesses: (Vec<ServerName>, usize),
}

impl Driver {
    pub fn new(syncing: Syncing, sync: Arc<RoomSync>) -> Self {
        Self {
            has_heard_replicas: sync.room.is_joining() && *syncing.replicas_heard.borrow(),
            new_runs: syncing.runs.watch(),
            syncing,
            sync,
            tasks: JoinSet::new(),
            need: None,
            known: Default::default(),
            lost: None,
            unheard_witnesses: Default::default(),
        }
    }

    pub async fn run(mut self) {
        let (sync, mut losses) = (self.sync.clone(), self.syncing.context().losses.watch());
        let mut summary = sync.room.watch();
        let mut replicas_heard = self.syncing.replicas_heard.clone();
        let mut new_runs = self.new_runs.clone();
        let _ = summary.wait_for(|it| it.loaded).await;
        self.recall_residents().await;
        self.recall_witnesses().await;
        loop {
            let standing = summary.borrow_and_update().standing;
            self.follow_standing(standing).await;
            sync.has_begun.store(true, Ordering::Release);
            self.follow_runs();
            self.follow_losses();
            self.follow_wholeness().await;
            let (is_in_background, rooms_held) =
                (sync.room.is_in_background(), self.syncing.rooms.count_loaded());
            sync.machine.lock().handle(now(), Input::Load { is_in_background, rooms_held });
            while let Some(action) = { sync.machine.lock().poll_action() } {
                self.act(action).await;
            }
            let (timeout, is_at_rest) = (sync.machine.lock().poll_timeout(), self.is_at_rest());
            let input = tokio::select! {
                Some(answer) = self.tasks.join_next() => answer.ok().flatten(),
                () = idle_if(is_at_rest, sleep_until(timeout)) => Some(Input::Timeout),
                () = sync.wake.notified() => None,
                _ = losses.changed() => None,
                _ = new_runs.changed(), if self.need.is_some() => None,
                _ = replicas_heard.changed() => Some(Input::Timeout),
                () = async { drop(summary.wait_for(|it| it.standing != standing).await) } => None,
            };
            if let Some(Input::Synced(report)) = &input {
                self.remember(report).await;
                self.hear_witness(report).await;
            }
            let has_synced = matches!(input, Some(Input::Synced(_)));
            input.into_iter().for_each(|input| sync.machine.lock().handle(now(), input));
            if has_synced {
                sync.synced.notify_one();
            }
        }
    }

    fn is_at_rest(&self) -> bool {
        self.tasks.is_empty() && self.need.is_none()
    }

    async fn recall_residents(&mut self) {
        let list = |room: &mut LiveRoom| {
            Ok(Vec::from_iter(
                join_contacts(room).map(|(name, is_chosen)| (name.clone(), is_chosen)),
            ))
        };
        let contacts = self.sync.room.run_admitted(Priority::Live, list).await.unwrap_or_default();
        let chosen = Vec::from_iter(contacts.iter().filter(|it| it.1).map(|it| it.0.clone()));
        // An older data folder has its join contacts in the room's file alone.
        let adopt = move |known: &mut KnownResidents| {
            if known.chosen.is_empty() {
                chosen.into_iter().for_each(|name| known.add_chosen(name));
            }
        };
        self.known = self.sync.update_known(adopt).await.unwrap_or_default();
        let answering = self.known.residents.names.iter().map(|name| (name.clone(), false));
        for (name, is_chosen) in answering.chain(contacts) {
            self.sync.tell(if is_chosen { Input::Chosen(name) } else { Input::Introduced(name) });
        }
    }

    /// A whole machine may have been put back. A stranger must not hold up a start, but the witnesses
    /// are the operator's choice, so the present is in doubt until enough of them have answered.
    async fn recall_witnesses(&mut self) {
        let (room, hearings) = (&self.sync.room, &self.syncing.context().hearings);
        let is_restart = room.summary().standing == Standing::Consulting
            || hearings.awaits_witnesses(room.room_id());
        let policy = self.syncing.context().settings.witnesses.policy().ok().flatten();
        let Some(policy) = policy.filter(|_| is_restart) else { return };
        let KnownResidents { chosen, residents } = &self.known;
        let has_held =
            |name: &&ServerName| chosen.contains(name) || residents.names.contains(*name);
        let names = Vec::from_iter(policy.witnesses().iter().filter(has_held).cloned());
        names.iter().for_each(|name| self.sync.tell(Input::Chosen(name.clone())));
        let needed = policy.threshold().min(names.len());
        self.unheard_witnesses = (names, needed);
        self.tell_of_witnesses().await;
    }

    async fn hear_witness(&mut self, report: &Report) {
        let (names, needed) = &mut self.unheard_witnesses;
        if *needed > 0 && report.outcome.has_nothing_more() && names.contains(&report.name) {
            names.retain(|name| *name != report.name);
            *needed -= 1;
            if *needed == 0 {
                self.tell_of_witnesses().await;
            }
        }
    }

    async fn tell_of_witnesses(&self) {
        let awaits = self.unheard_witnesses.1 > 0;
        let tell = move |room: &mut LiveRoom| {
            room.set_awaits_witnesses(awaits);
            Ok(())
        };
        let _ = self.sync.room.run_admitted(Priority::Live, tell).await;
    }

    /// Lists a resident that shares the room, before a gossip link gives it any event.
    async fn remember(&self, report: &Report) {
        let name = report.name.clone();
        if report.outcome.is_sharing() && !self.syncing.context().is_replica(&name) {
            let note = move |room: &mut LiveRoom| note_residents(room, &[name]);
            let _ = self.sync.room.run_admitted(Priority::Live, note).await;
        }
    }

    /// After a loss the room's own file may name nobody who can bring it back.
    async fn recall_after_loss(&mut self) {
        for name in self.sync.update_known(|_| ()).await.unwrap_or_default().chosen {
            let _ = self.sync.add_contact(&name, None).await;
        }
        if let Ok(Some(policy)) = self.syncing.context().settings.witnesses.policy() {
            let (names, threshold) =
                (policy.witnesses().iter().cloned().collect(), policy.threshold());
            self.sync.tell(Input::Witnesses { names, threshold });
        }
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
        if need != Need::History {
            let fall_behind = move |room: &mut LiveRoom| {
                room.fall_behind(need == Need::Loss);
                Ok(())
            };
            let _ = self.sync.room.run_admitted(Priority::Live, fall_behind).await;
        }
        let read = |room: &mut LiveRoom| room.known_residents().cloned();
        // A list that cannot be read must not pass for an empty one.
        let unread = |_| Residents { version: 1, is_cut: true, ..Residents::default() };
        let residents = self.sync.room.run_admitted(Priority::Live, read).await;
        self.known.residents = residents.unwrap_or_else(unread);
        if need == Need::Loss {
            excuse_own_events(self.syncing.context(), self.sync.room.room_id());
            self.syncing.context().hearings.forget(self.sync.room.room_id());
            self.recall_after_loss().await;
        }
    }

    fn need_in(&self, standing: Standing) -> Option<(Need, u64)> {
        let context = self.syncing.context();
        let newest = newest_loss(&context.losses, self.sync.room.room_id());
        let has_lost = newest > self.sync.recovered.load(Ordering::Acquire);
        let awaits_replicas =
            (has_lost || !self.has_heard_replicas) && !context.settings.replica_names().is_empty();
        let situation = Situation {
            is_joining: standing == Standing::Joining && !awaits_replicas,
            is_caught_up: standing.is_caught_up(),
            has_lost,
            has_accepted_loss: self.syncing.has_accepted_loss.load(Ordering::Acquire),
        };
        let need = situation.need(self.need.map(|(need, _)| need))?;
        Some((need, if has_lost { newest } else { 0 }))
    }

    /// Starts over if a replica has named a new run since the last look. Returns whether it did.
    fn follow_runs(&mut self) -> bool {
        let is_news = self.new_runs.borrow_and_update().has_changed();
        let need = self.need.filter(|(need, _)| is_news && need.awaits_replicas());
        if let Some((need, _)) = need {
            self.tasks = JoinSet::new();
            self.sync.tell(Input::CatchUp(need));
        }
        need.is_some()
    }

    /// Tells the machine who can make good what the room may have lost.
    fn follow_losses(&mut self) {
        let (context, room) = (self.syncing.context(), &self.sync.room);
        let losses =
            self.need.map(|_| context.losses.listed_in(room.room_id())).unwrap_or_default();
        let lost = (!losses.is_empty()).then(|| {
            let mut replicas = context.settings.replica_names();
            // A damaged file that no replica gives back makes its room a partial one instead.
            let has_gone_back = |loss: &Loss| {
                !loss.recovered && (loss.room_id.is_none() || loss.cause == Cause::OldDisk)
            };
            let is_unknown = |loss: &Loss| {
                has_gone_back(loss)
                    && (loss.recovered_alone
                        || replicas.iter().any(|name| loss.unknown_to.contains(name)))
            };
            // A room that has never been whole here waits for a whole one anyway.
            let are_replicas_unaware = room.is_whole() && losses.iter().any(is_unknown);
            let has_replicas = !replicas.is_empty();
            let doubts = Doubts {
                is_old_copy: has_replicas && room.is_whole() && losses.iter().any(has_gone_back),
                is_uncopied: has_replicas && context.settings.copies == 0,
            };
            let is_open =
                |loss: &&Loss| !loss.recovered || loss.recovered_alone && !room.is_whole();
            replicas.retain(|name| losses.iter().filter(is_open).any(|it| it.is_older_than(name)));
            let residents = self.known.residents.clone();
            Lost { residents, later_replicas: replicas, are_replicas_unaware, doubts }
        });
        if lost != self.lost {
            self.lost.clone_from(&lost);
            self.sync.machine.lock().handle(now(), Input::Lost(lost));
        }
    }

    /// Records it durably once the room is whole. That need not wait for a silent replica.
    async fn follow_wholeness(&mut self) {
        let (syncing, room) = (self.syncing.clone(), self.sync.room.clone());
        // What is posted after a loss may be an old export.
        let has_lost = syncing.context().losses.may_lack_some_of(room.room_id());
        let is_posted = syncing.context().partial_rooms.is_posted(room.room_id()) && !has_lost;
        if !room.is_whole() && self.sync.machine.lock().is_whole(is_posted) {
            let may_take_over = move |room: &mut LiveRoom| syncing.host().may_take_over(room);
            if matches!(room.run_admitted(Priority::Live, may_take_over).await, Ok(true)) {
                let _ = room.mark_whole().await;
            }
        }
        if room.is_whole() && matches!(self.need, Some((Need::History, _))) {
            self.declare_caught_up().await;
        }
    }

    async fn act(&mut self, action: Action) {
        let (syncing, sync) = (self.syncing.clone(), self.sync.clone());
        match action {
            // A replica that is out has nothing to hand over which the others lack.
            Action::SyncWith(request)
                if matches!(self.need, Some((Need::Restart, _)))
                    && syncing.runs.excuses(&request.name) =>
            {
                sync.tell(Input::Synced(Report::new(&request, Outcome::Absent)));
            }
            Action::SyncWith(request) => drop(self.tasks.spawn(async move {
                let report = hand_over::sync_with(&syncing, &sync, &request).await;
                take_appointments(&sync.room, &report).await;
                let is_linked = sync
                    .mesh()
                    .is_none_or(|it| it.neighbours().iter().any(|it| request.name == **it));
                Some(Input::Synced(Report { is_linked, ..report }))
            })),
            Action::ListJoinedServers => {
                let is_loss = self.need.is_some_and(|(need, _)| need == Need::Loss);
                // A start does not wait for those whom a server without a user asks.
                let (is_caught_up, lacks_source) = (self.need.is_none(), sync.sources().is_empty());
                let shown = sync.shown();
                let list = move |room: &mut LiveRoom| {
                    let asks_anyway = is_loss
                        || is_caught_up && lacks_source && !has_had_user(room)
                        || is_caught_up && departure::is_unshown(room, &shown)?;
                    joined_servers(room, asks_anyway)
                };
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
        let may_declare = match need {
            Need::History => self.sync.room.is_whole(),
            _ => *self.syncing.replicas_heard.borrow(),
        };
        if !may_declare || self.follow_runs() {
            return;
        }
        // What the replicas know is certain only now that they have been heard.
        self.follow_losses();
        if need == Need::Loss && !self.sync.machine.lock().is_caught_up() {
            return;
        }
        let syncing = self.syncing.clone();
        let known = serial.max(self.sync.recovered.load(Ordering::Acquire));
        let (is_loss, is_alone) =
            (need == Need::Loss, syncing.context().settings.replica_names().is_empty());
        // Replicas that have only a part of the room cannot have given back what its file has lost.
        let lacks_source = is_loss && !is_alone && !self.sync.machine.lock().is_whole(false);
        let sources = self.sync.sources();
        let declare = move |room: &mut LiveRoom| {
            if newest_loss(&room.context.losses, room.room_id()) > known {
                return Ok(false);
            }
            if lacks_source && room.is_damaged() {
                room.mark_partial()?;
            }
            if room.is_whole() && !syncing.host().may_take_over(room)? {
                return Ok(false);
            }
            let (files, room_id) = (room.context.room_files.clone(), room.room_id().clone());
            files.copy_marks(&room_id, room.log_mut())?;
            if room.is_whole() {
                room.context.partial_rooms.remove(&room_id).map_err(JobError::unavailable)?;
            }
            room.mark_caught_up();
            renew_residents(room, &sources).map(|()| true)
        };
        if matches!(self.sync.room.run_admitted(Priority::Live, declare).await, Ok(true)) {
            self.sync.recovered.fetch_max(serial, Ordering::AcqRel);
            self.syncing.recovery.notify_one();
            (self.need, self.has_heard_replicas) = (None, true);
            self.sync.tell(Input::CaughtUp);
        }
    }
}

/// The task ends when its room is deleted or unloaded.
impl Drop for Driver {
    fn drop(&mut self) {
        self.syncing.leave(&self.sync, self.is_at_rest());
    }
}

/// Fetches the appointments of notaries that a server has, unless they are the same as ours.
async fn take_appointments(room: &RoomHandle, report: &Report) {
    let (keys, theirs) = (room.keys(), report.answer.as_ref().map_or(0, |it| it.appointments));
    if theirs != 0 && keys.has_notaries() && theirs != keys.appointments_digest() {
        let _ = timeout(TIMERS.sync.sync_request, keys.exchange_appointments(&report.name)).await;
        // Every commit saves what the room's keys have gained.
        let _ = room.run_admitted(Priority::Live, |_| Ok(())).await;
    }
}

/// The servers that may share the room with us. None does while we have no user in it, but it
/// `asks_anyway` if its own join may have been lost, if it is a mirror that nobody keeps up to date,
/// or if nobody has shown its [departure].
pub(super) fn joined_servers(room: &mut LiveRoom, asks_anyway: bool) -> Result<Input, JobError> {
    let (state, context) = (room.present().state()?, room.context.clone());
    let is_in_room = asks_anyway || room.has_joined_member(state, &context.settings.name);
    let servers = if is_in_room { room.joined_servers(state) } else { Vec::new() };
    let names = servers.iter().filter(|name| HostPort::parse(name).is_some());
    let sample = names.cloned().choose_multiple(&mut rand::rng(), GUESSES);
    Ok(Input::JoinedServers { sample, is_complete: servers.len() <= GUESSES })
}
