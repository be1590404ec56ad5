//! A room as a job sees it.

use std::collections::{HashMap, HashSet};
use std::ops::{Deref, DerefMut, Range};
use std::sync::Arc;

use roomstate_event::{EventId, Pdu};
use roomstate_federation::MatrixError;
use roomstate_room::{Inserted, Room, RoomError, StateId};
use roomstate_store::Database;

use super::crowd::Crowd;
use super::parents::Parents;
use super::present::Present;
use super::ration::Ration;
use super::ripe::Ripe;
use super::slots::Slots;
use super::{Context, Source, Standing, Summary};
use crate::JobError;
use crate::intake::Claim;
use crate::{assumed, errors, matrix, sync};

/// The [`Room`], to which it dereferences, and what the server keeps beside it.
///
/// `log_mut()` is the room's database. Blobs put there are committed together with the events.
pub struct LiveRoom {
    pub(super) room: Room<Database>,
    standing: Standing,
    pub(super) parents: Parents,
    pub(super) crowd: Crowd,
    pub(super) ration: Ration,
    pub(super) ripe: Ripe,
    /// The waiting events that each stranger has left here, with their sizes.
    strangers: HashMap<Arc<str>, Vec<(EventId, usize)>>,
    settled_at: usize,
    incarnation: u64,
    /// Who delivered the events that have resolved since the last commit.
    pub(super) deliveries: Vec<(Range<usize>, Source)>,
    slots: Slots,
    pub(crate) tally: sync::Tally,
    pub(crate) matrix: matrix::Cache,
    assumed: Option<assumed::Kept>,
    pub(crate) context: Arc<Context>,
}

impl LiveRoom {
    pub(super) fn new(mut room: Room<Database>, standing: Standing, context: Arc<Context>) -> Self {
        room.postpone_ancient(context.settings.limits.ancient_entries);
        Self {
            room,
            standing,
            parents: Parents::default(),
            crowd: Crowd::default(),
            ripe: Ripe::default(),
            ration: Ration::default(),
            strangers: HashMap::new(),
            settled_at: 0,
            incarnation: rand::random(),
            deliveries: Vec::new(),
            slots: Slots::default(),
            tally: sync::Tally::default(),
            matrix: matrix::Cache::default(),
            assumed: None,
            context,
        }
    }

    /// The state of type `T` that a higher layer keeps for this room, beside the room itself.
    /// It starts as `T::default()`, and does so again whenever the room is read from disk again.
    pub fn slot<T: Default + Send + 'static>(&mut self) -> (&mut T, &mut Room<Database>) {
        (self.slots.get(), &mut self.room)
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

    /// Records who delivered the events that have resolved from position `first` on.
    pub(crate) fn note_delivery(&mut self, first: usize, source: &Source) {
        let end = self.len();
        match self.deliveries.last_mut() {
            _ if first == end => {}
            Some((last, same)) if last.end == first && same == source => last.end = end,
            _ => self.deliveries.push((first..end, source.clone())),
        }
    }

    /// Declares that the room holds all that a peer had after this server started.
    pub fn mark_caught_up(&mut self) {
        if self.standing != Standing::Current {
            tracing::info!(room = self.room_id(), events = self.len(), "caught up");
            self.standing = Standing::Current;
        }
    }

    /// Refuses with a retry hint unless the room is caught up. It guards joins, the current state
    /// and new events. The state at a given event needs no guard, since that never changes.
    pub fn require_caught_up(&self) -> Result<(), MatrixError> {
        match self.standing {
            Standing::Current => Ok(()),
            _ => Err(errors::unavailable("this server is catching up with the room")),
        }
    }

    /// 404, or a retry hint if the event may be one that this server had and has yet to get back.
    pub fn unknown_event(&self) -> MatrixError {
        self.require_caught_up()
            .err()
            .unwrap_or_else(|| MatrixError::not_found("no such event here"))
    }

    /// Positions hold from one job to the next only while this stays the same. It changes when the
    /// room is read from disk again, as after a repair.
    pub fn incarnation(&self) -> u64 {
        self.incarnation
    }

    /// Refuses if the [`incarnation`](Self::incarnation) has changed.
    pub fn require_incarnation(&self, incarnation: u64) -> Result<(), MatrixError> {
        match incarnation == self.incarnation {
            true => Ok(()),
            false => Err(errors::unavailable("the room was repaired meanwhile")),
        }
    }

    /// The room as it stands now: its parents, its restrictions, and who may read it.
    pub fn present(&mut self) -> Present<'_> {
        Present(self)
    }

    /// An event that a resolved event or a state refers to, and that the room must therefore hold.
    pub fn held(&mut self, id: &EventId) -> Result<Pdu, JobError> {
        Ok(self.event(id)?.ok_or_else(|| MatrixError::internal(format!("{id} is not held")))?)
    }

    /// The event of this type with an empty state key, in a state.
    pub(crate) fn setting(
        &mut self,
        state: StateId,
        event_type: &str,
    ) -> Result<Option<Pdu>, JobError> {
        self.get(state, event_type, "").map(|id| self.held(&id)).transpose()
    }

    /// The positions of those of the events that have resolved.
    pub(super) fn positions(&self, ids: &[EventId]) -> Vec<usize> {
        ids.iter().filter_map(|id| self.position(id)).collect()
    }

    /// The operator's assumptions if they have been read, beside the room that they are about.
    pub(crate) fn with_assumed(&mut self) -> (&mut Option<assumed::Kept>, &mut Room<Database>) {
        (&mut self.assumed, &mut self.room)
    }

    pub(super) fn summary(&self) -> Summary {
        let (resolved, waiting) = (self.len(), self.waiting_len());
        Summary {
            loaded: true,
            standing: self.standing,
            resolved,
            waiting,
            postponed: self.postponed().len(),
        }
    }

    /// The waiting events that are not a stranger's. Peers share those, and a stranger's would
    /// take up room on each of them without anybody's allowance being charged.
    pub(crate) fn entrusted_waiting(&self) -> impl Iterator<Item = EventId> {
        let strangers: HashSet<_> = self.strangers.values().flatten().map(|(id, _)| id).collect();
        self.waiting().filter(move |id| !strangers.contains(id))
    }

    /// Inserts an event from a server that we have no reason to trust. `None` if it would have to
    /// wait and the allowance for that is used up: nothing that was saved is ever evicted.
    pub(crate) fn insert_from_stranger(
        &mut self,
        event: &Pdu,
        stranger: &Arc<str>,
        anyway: bool,
    ) -> Result<Option<Inserted>, RoomError> {
        let mut cited = event.prev_events().iter().chain(event.auth_events());
        if cited.all(|id| self.room.position(id).is_some())
            && (self.position(&event.id()).is_some() || !self.is_costly(event.prev_events())?)
        {
            return self.insert(event).map(Some);
        }
        let bytes = event.to_json().len();
        let claim = match anyway {
            true => Claim::Saved,
            false if self.room.has_heard_of(stranger) => Claim::Member,
            false => Claim::Unknown,
        };
        let charge = |room: &Self| room.context.allowance.charge(stranger, bytes, claim);
        if !charge(self) {
            self.settle_with_strangers();
            self.settle_assumed()?;
            if !charge(self) {
                return Ok(None);
            }
        }
        let inserted = self.room.insert(event);
        match inserted {
            Ok(Inserted::Waiting) => {
                self.strangers.entry(stranger.clone()).or_default().push((event.id(), bytes));
            }
            _ => self.context.allowance.refund(stranger, bytes),
        }
        let inserted = inserted?;
        self.sort_postponed().map(|()| Some(inserted))
    }

    pub(super) fn is_a_stranger_s(&self, waiting: &EventId) -> bool {
        self.strangers.values().flatten().any(|(id, _)| id == waiting)
    }

    /// Gives strangers back the allowance of their events that have resolved since.
    pub(super) fn settle_with_strangers(&mut self) {
        if std::mem::replace(&mut self.settled_at, self.room.len()) == self.room.len() {
            return;
        }
        self.refund_strangers(|room, id| room.position(id).is_some());
    }

    /// The same for events that have an assumed answer. Otherwise a room with a gap that never
    /// closes could not be followed for long.
    fn settle_assumed(&mut self) -> Result<(), RoomError> {
        if !self.assumed_subjects()?.is_empty() {
            let ids = Vec::from_iter(self.strangers.values().flatten().map(|(id, _)| *id));
            let answered = self.assuming(|all, room| all.answerable(room, ids))?;
            let answered: HashSet<_> = answered.into_iter().collect();
            self.refund_strangers(|_, id| answered.contains(id));
        }
        Ok(())
    }

    fn refund_strangers(&mut self, is_settled: impl Fn(&Room<Database>, &EventId) -> bool) {
        self.strangers.retain(|stranger, events| {
            let settled = events.extract_if(.., |(id, _)| is_settled(&self.room, id));
            self.context.allowance.refund(stranger, settled.map(|(_, bytes)| bytes).sum());
            !events.is_empty()
        });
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
