//! The budget for events with ancient parents, each of which can hold a large room for seconds.
//!
//! Those of the operator and of configured peers are worked out at once. Those of strangers take
//! turns, with a rest after each, so that together they get a tenth of the room's time at most.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use roomstate_event::{EventId, Pdu};
use roomstate_federation::MatrixError;
use roomstate_room::{Inserted, RoomError};
use tokio::time::sleep;

use super::{LiveRoom, Priority, RoomHandle, Standing};
use crate::JobError;

/// The rest after one such event, as a multiple of the time that it took: for all, and for its origin.
const SHARED_REST: u32 = 9;
const ORIGIN_REST: u32 = 39;
const SHORTEST_ORIGIN_REST: Duration = Duration::from_secs(1);
const INTERVAL: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(super) struct Ration {
    /// The origins of the postponed events that have to wait for their turn.
    queued: HashMap<EventId, String>,
    next_turn: Option<Instant>,
    resting: HashMap<String, Instant>,
}

impl Ration {
    fn wait_for(&self, origin: &str) -> Duration {
        let turn = self.next_turn.max(self.resting.get(origin).copied());
        turn.map_or(Duration::ZERO, |turn| turn.saturating_duration_since(Instant::now()))
    }

    fn charge(&mut self, origin: String, took: Duration) {
        let now = Instant::now();
        self.next_turn = Some(now + took * SHARED_REST);
        self.resting.retain(|_, until| *until > now);
        self.resting.insert(origin, now + SHORTEST_ORIGIN_REST.max(took * ORIGIN_REST));
    }
}

impl LiveRoom {
    /// Inserts an event from a trusted source, whatever it costs. Strangers' events that waited
    /// for it still need their turn.
    pub fn insert(&mut self, event: &Pdu) -> Result<Inserted, RoomError> {
        let mut inserted = self.room.insert(event)?;
        if self.postponed().contains(&event.id()) {
            self.room.resume(&event.id())?;
            inserted = Inserted::Resolved;
        }
        self.sort_postponed().map(|()| inserted)
    }

    /// Refuses with a retry hint if an event is costly and it is not its origin's turn. Otherwise
    /// runs the `work` that resolves it, and charges for that. Its parents must be resolved.
    pub(crate) fn rationed<T>(
        &mut self,
        event: &Pdu,
        work: impl FnOnce(&mut Self) -> Result<T, JobError>,
    ) -> Result<T, JobError> {
        if !self.needs_turn(event) {
            return work(self);
        }
        let wait = self.ration.wait_for(event.origin());
        if !wait.is_zero() {
            return Err(
                MatrixError::overloaded("events on ancient parents are rationed", wait).into()
            );
        }
        let (began, outcome) = (Instant::now(), work(self));
        self.ration.charge(event.origin().into(), began.elapsed());
        self.present().hold_back(event);
        outcome
    }

    /// Like [`insert`](Self::insert), for an event that was pulled. One that has to wait for its turn
    /// is the outer error, and ends the pull for now.
    pub(crate) fn insert_pulled(
        &mut self,
        event: &Pdu,
        from: &str,
    ) -> Result<Result<Inserted, RoomError>, JobError> {
        if self.needs_turn(event) && !self.context.peers.is_configured(from) {
            return self.rationed(event, |room| Ok(room.insert(event)));
        }
        Ok(self.insert(event))
    }

    /// A server that is catching up serves nobody, and must take the history as it is.
    fn needs_turn(&mut self, event: &Pdu) -> bool {
        self.summary().standing == Standing::Current
            && self.position(&event.id()).is_none()
            && self.room.is_costly(event.prev_events()).unwrap_or(false)
    }

    /// Has postponed events wait for their turn, unless `is_trusted`. Those are resolved now.
    pub(super) fn queue_postponed(
        &mut self,
        is_trusted: impl Fn(&Self, &EventId) -> bool,
    ) -> Result<(), RoomError> {
        let mut sorted = 0;
        while let Some(&id) = self.postponed().get(sorted) {
            if !self.ration.queued.contains_key(&id) {
                if is_trusted(self, &id) {
                    self.room.resume(&id)?;
                    continue;
                }
                let origin = self.event(&id)?.map(|event| event.origin().into());
                self.ration.queued.insert(id, origin.unwrap_or_default());
                self.context.metrics.postponed_events.inc();
            }
            sorted += 1;
        }
        Ok(())
    }

    pub(super) fn sort_postponed(&mut self) -> Result<(), RoomError> {
        self.queue_postponed(|room, id| !room.is_a_stranger_s(id))
    }

    /// Resolves the oldest postponed event whose origin has rested.
    fn take_turn(&mut self) -> Result<(), JobError> {
        self.sort_postponed()?;
        let Self { room, ration, .. } = self;
        ration.queued.retain(|id, _| room.is_waiting(id));
        let is_due =
            |id: &&EventId| ration.queued.get(id).is_some_and(|it| ration.wait_for(it).is_zero());
        let Some(id) = room.postponed().iter().find(is_due).copied() else { return Ok(()) };
        let (event, began) = (self.held(&id)?, Instant::now());
        self.room.resume(&id)?;
        self.ration.charge(event.origin().into(), began.elapsed());
        self.present().hold_back(&event);
        Ok(self.sort_postponed()?)
    }
}

impl RoomHandle {
    /// Works off the postponed events, behind all other jobs. It never ends.
    pub(crate) async fn keep_taking_turns(self) {
        let mut summary = self.watch();
        while summary.wait_for(|it| it.postponed > 0).await.is_ok() {
            let _ = self.run(Priority::Bulk, LiveRoom::take_turn).await;
            sleep(INTERVAL).await;
        }
    }
}
