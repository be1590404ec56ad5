//! A room as a job sees it.

pub(super) mod door;
mod epochs;
mod shown;
pub(super) mod untaken;
mod waiting_joins;

use std::collections::BTreeMap;
use std::io;
use std::ops::{Deref, DerefMut, Range};
use std::sync::Arc;
use std::time::Duration;

use roomstate_event::{EventId, Pdu, ServerName};
use roomstate_protocol::Timers;
use roomstate_protocol::residents::Residents;
use roomstate_room::{Position, Room, StateId};
use roomstate_store::tables::FRESH_IMPORT;
use roomstate_store::{Cause, Database, Loss};

use self::door::Door;
use self::epochs::Epochs;
use self::shown::Shown;
use self::untaken::Untaken;
use super::present::{self, Present, PresentMemory};
use super::slots::Slots;
use super::{Context, Source, Standing, Summary, known_residents};
use crate::JobError;
use crate::policy_server::POLICY_TYPES;

/// The [`Room`], to which it dereferences, and what the server keeps beside it.
///
/// `log_mut()` is the room's database. Rows put there are committed together with the events.
pub struct LiveRoom {
    pub(super) room: Room<Database>,
    standing: Standing,
    pub(super) door: Door,
    pub(super) untaken: Untaken,
    present: PresentMemory,
    shown: Shown,
    epochs: Epochs,
    incarnation: u64,
    /// Who delivered the events that have resolved since the last commit.
    pub(super) deliveries: Vec<(Range<Position>, Source)>,
    /// How long the last commit took.
    pub(super) commit_time: Duration,
    /// The known residents, once they have been read.
    residents: Option<Residents>,
    slots: Slots,
    lasting_slots: Slots,
    /// What all rooms share.
    pub context: Arc<Context>,
}

/// What a room keeps in memory while it is unloaded.
#[derive(Default)]
pub(super) struct LastingMemory {
    /// The timeline's epoch goes on, or a few hundred unloadings would void every token.
    epoch: Option<u32>,
    slots: Slots,
}

impl LiveRoom {
    pub(super) fn new(
        mut room: Room<Database>,
        standing: Standing,
        context: Arc<Context>,
        memory: LastingMemory,
    ) -> io::Result<Self> {
        room.index_subjects();
        Ok(Self {
            door: Door::load(&mut room, &context)?,
            untaken: Untaken::load(&mut room)?,
            present: PresentMemory::load(&mut room, &context.settings.name),
            epochs: Epochs::load(&mut room, &context, memory.epoch)?,
            shown: Shown::after_load(&room),
            room,
            standing,
            incarnation: rand::random(),
            deliveries: Vec::new(),
            commit_time: Duration::ZERO,
            residents: None,
            slots: Slots::default(),
            lasting_slots: memory.slots,
            context,
        })
    }

    /// Closes the room's file, whose last commit has all that was written.
    pub(super) fn close(self) -> LastingMemory {
        LastingMemory { epoch: Some(self.epochs.present), slots: self.lasting_slots }
    }

    /// How long a long job should run at a time, if `usual` is enough on a fast disk. Each slice
    /// ends in a commit, so on a slow disk short slices would leave little time for the work.
    pub fn slice(&self, usual: Duration) -> Duration {
        usual.max(self.commit_time.min(Timers::DEFAULT.sync.longest_slice))
    }

    /// The state of type `T` that a higher layer keeps for this room, beside the room itself.
    /// It starts as `T::default()`, and does so again whenever the room is read from disk again.
    pub fn slot<T: Default + Send + 'static>(&mut self) -> (&mut T, &mut Room<Database>) {
        (self.slots.get(), &mut self.room)
    }

    /// Like [`slot`](Self::slot), for what must outlast an unloading, as a limit on others must. It
    /// cannot hold a [`StateId`].
    pub fn lasting_slot<T: Default + Send + 'static>(&mut self) -> &mut T {
        self.lasting_slots.get()
    }

    /// Like [`slot`](Self::slot), for work that needs the whole `LiveRoom`. The slot holds a
    /// default value while `work` runs.
    pub fn with_slot<T: Default + Send + 'static, R>(
        &mut self,
        work: impl FnOnce(&mut T, &mut Self) -> R,
    ) -> R {
        let mut value = std::mem::take(self.slots.get::<T>());
        let result = work(&mut value, self);
        *self.slots.get() = value;
        result
    }

    /// Whether a server has delivered or signed a waiting event.
    pub(crate) fn is_waiting_from(&self, id: &EventId, server: &str) -> bool {
        self.door.deliverer_and_origin(id).into_iter().flatten().any(|it| *it == *server)
    }

    /// The missing events, by the deliverer and the origin of the events that they hold up. Those
    /// are `None` for events that no remote server answers for, like the operator's.
    pub(crate) fn missing_by_source(&self) -> BTreeMap<Option<[&ServerName; 2]>, Vec<EventId>> {
        let mut lists = BTreeMap::<_, Vec<_>>::new();
        for (missing, waiters) in self.room.missing_with_waiters() {
            for waiter in waiters {
                let list = lists.entry(self.door.deliverer_and_origin(&waiter)).or_default();
                list.extend((list.last() != Some(&missing)).then_some(missing));
            }
        }
        lists
    }

    /// Records who delivered the events that have resolved from position `first` on.
    pub(super) fn note_delivery(&mut self, first: Position, source: &Source) {
        let end = self.end();
        match self.deliveries.last_mut() {
            _ if first == end => {}
            Some((last, same)) if last.end == first && same == source => last.end = end,
            _ => self.deliveries.push((first..end, source.clone())),
        }
    }

    pub(super) fn standing(&self) -> Standing {
        self.standing
    }

    /// Whether the room has ever had all its history here.
    pub(crate) fn is_whole(&self) -> bool {
        !self.context.partial_rooms.contains(self.room.room_id())
    }

    /// The servers that the folder or its notes know as the room's residents.
    pub(crate) fn known_residents(&mut self) -> Result<&Residents, JobError> {
        if self.residents.is_none() {
            self.residents = Some(known_residents::read(&self.context, self.room.room_id())?);
        }
        Ok(self.residents.get_or_insert_default())
    }

    /// Changes those, and stores them if that has changed anything.
    pub(super) fn change_known_residents(
        &mut self,
        change: impl FnOnce(&mut Residents),
    ) -> Result<(), JobError> {
        let mut residents = self.known_residents()?.clone();
        change(&mut residents);
        if Some(&residents) != self.residents.as_ref() {
            known_residents::write(&self.context, self.room.room_id(), &residents)?;
            self.residents = Some(residents);
        }
        Ok(())
    }

    /// Whether the room's own file has lost something, and not yet recovered.
    pub(crate) fn is_damaged(&self) -> bool {
        let is_damage = |loss: &Loss| {
            loss.room_id.is_some() && matches!(loss.cause, Cause::Damaged | Cause::CommitsMissing)
        };
        self.context.losses.outstanding_in(self.room.room_id()).iter().any(is_damage)
    }

    /// Takes a damaged room for one that has never been whole here.
    pub(crate) fn mark_partial(&mut self) -> Result<(), JobError> {
        let (context, room_id) = (self.context.clone(), self.room.room_id().clone());
        context.partial_rooms.add(&room_id).map_err(JobError::unavailable)?;
        context.partial_rooms.reconcile(&room_id, self.room.log_mut())?;
        // What is left was acknowledged, so it must not pass for something that a join has fetched.
        door::note_unmet_servers(self)?;
        Ok(())
    }

    /// Declares that the room has all that it could lack. Unless it is whole, it goes on joining.
    pub fn mark_caught_up(&mut self) {
        if !self.is_whole() {
            self.standing = Standing::Joining;
        } else if !self.standing.is_caught_up() {
            tracing::info!(room = self.room_id().as_str(), events = self.len(), "caught up");
            if self.standing != Standing::Consulting {
                self.present().leave_the_past();
            }
            self.standing = Standing::Current;
            // A failure surfaces in the commit.
            if matches!(self.room.log_mut().get(FRESH_IMPORT, b""), Ok(Some(_))) {
                let _ = self.room.log_mut().delete(FRESH_IMPORT, b"");
            }
        }
    }

    /// Takes the standing that fits the known losses as they are now. A room that has caught up
    /// keeps its standing, unless it `has_lost` something since.
    pub(crate) fn fall_behind(&mut self, has_lost: bool) {
        if has_lost || !self.standing.is_caught_up() {
            self.standing = Standing::after_restart(&self.context, self.room.room_id());
        }
    }

    /// Refuses with a retry hint while the room [consults](Standing::Consulting) others, or is behind.
    pub fn require_may_witness(&self) -> Result<(), JobError> {
        self.standing.is_caught_up().then_some(()).ok_or_else(present::catching_up)
    }

    /// Refuses with a retry hint unless the room [is serving](Standing::is_serving). It guards joins, the current state
    /// and new events. The state at a given event needs no guard, since that never changes.
    pub fn require_serving(&self) -> Result<(), JobError> {
        self.standing.is_serving().then_some(()).ok_or_else(present::catching_up)
    }

    /// Refuses with a retry hint while the room [is behind the gate](Standing::is_gated). It guards the
    /// content of events, since the room may lack their redactions, or have yet to judge some after a restart.
    pub fn require_redactions(&mut self) -> Result<(), JobError> {
        let may_lack_some = self.standing.is_gated(&self.context, self.room_id())
            || self.standing == Standing::Consulting && self.unjudged_redaction().is_some();
        match may_lack_some && !self.is_private_import()? {
            true => Err(present::catching_up()),
            false => Ok(()),
        }
    }

    /// Whether the room is just as the operator has imported it, and no other server can have a copy.
    /// Its content is then that of the operator's own file.
    fn is_private_import(&mut self) -> Result<bool, JobError> {
        let context = self.context.clone();
        Ok(self.room.log_mut().get(FRESH_IMPORT, b"")?.is_some()
            && context.settings.replica_names().is_empty()
            && self.names_only(&context.settings.name)
            && self.waiting().next().is_none()
            && !self.known_residents()?.is_known())
    }

    /// The error for an unknown event: 404, or a retry hint if the event may be one that this
    /// server had and has yet to get back.
    pub fn unknown_event(&self) -> JobError {
        self.require_serving().err().unwrap_or_else(|| JobError::not_found("no such event here"))
    }

    /// Positions hold from one job to the next only while this stays the same. It changes when the
    /// room is read from disk again, as after a repair.
    pub fn incarnation(&self) -> u64 {
        self.incarnation
    }

    /// Refuses if the [`incarnation`](Self::incarnation) has changed.
    pub fn require_incarnation(&self, incarnation: u64) -> Result<(), JobError> {
        match incarnation == self.incarnation {
            true => Ok(()),
            false => Err(JobError::unavailable("the room was repaired meanwhile")),
        }
    }

    /// The room as it stands now: its parents, its restrictions, and who may read it.
    pub fn present(&mut self) -> Present<'_> {
        self.room.index_subjects();
        let Self { room, present: memory, context, standing, door, .. } = self;
        Present { room, memory, context, standing: *standing, join_contacts: door.join_contacts() }
    }

    /// An event that a resolved event or a state refers to, and that the room must therefore hold.
    pub fn held(&mut self, id: &EventId) -> Result<Pdu, JobError> {
        present::held(&mut self.room, id)
    }

    /// The event of this type with an empty state key, in a state.
    pub(crate) fn setting(
        &mut self,
        state: StateId,
        event_type: &str,
    ) -> Result<Option<Pdu>, JobError> {
        self.get(state, event_type, "").map(|id| self.held(&id)).transpose()
    }

    /// Whether any event may name a policy server. It reads no state.
    pub(crate) fn may_have_policy(&self) -> bool {
        POLICY_TYPES.iter().any(|it| self.has_heard_of_key(it, ""))
    }

    /// The positions of those of the events that have resolved.
    pub(super) fn positions(&self, ids: &[EventId]) -> Vec<Position> {
        ids.iter().filter_map(|id| self.position(id)).collect()
    }

    pub(super) fn summary(&self) -> Summary {
        let (resolved, waiting) = (self.len(), self.waiting_len());
        Summary {
            loaded: true,
            standing: self.standing,
            resolved,
            non_joins: resolved as u64 - self.state_events() + self.present.changes(),
            waiting,
            skipped: self.skipped().len(),
            postponed: self.postponed().len(),
            made_whole: self.made_whole(0).len(),
            erasures: self.erasures(),
            has_assumptions: self.has_assumed_events(),
            may_have_policy: self.may_have_policy(),
            turns_taken: self.door.turns_taken,
            wants_dummy_event: self.present.wants_dummy_event(),
            has_crowded_feed: self.present.has_crowded_feed(),
            wants_current_state: self.present.wants_current_state(),
            needs_scrub: self.room.log().needs_scrub(),
            is_warming_up: self.is_folded()
                || self.room.log().has_unchecked_records()
                || self.standing != Standing::Joining && self.is_unready_for_merges(),
        }
    }

    /// Whether an event is here to stay: it has resolved, or waits and will not expire.
    pub(crate) fn keeps(&self, id: &EventId) -> bool {
        self.position(id).is_some() || self.is_waiting(id) && !self.door.is_expiring(id)
    }

    /// The waiting events that somebody may have been told are saved. Replicas share those.
    pub(crate) fn acknowledged_waiting(&self) -> impl Iterator<Item = EventId> {
        self.waiting().chain(self.skipped().iter().copied()).filter(|id| !self.door.is_expiring(id))
    }

    /// The waiting events that did not come from a remote server.
    pub fn entrusted_waiting(&self) -> impl Iterator<Item = EventId> {
        self.waiting().filter(|id| !self.door.is_charged(id))
    }
}

impl Deref for LiveRoom {
    type Target = Room<Database>;

    fn deref(&self) -> &Self::Target {
        &self.room
    }
}

impl DerefMut for LiveRoom {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.room
    }
}
