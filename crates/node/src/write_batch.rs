//! The write batch: events that are posted one a request, and are saved together.
//!
//! Checking and resolving an event is a sixth of what its request costs. The rest is threads
//! waking, an fsync, and a request for its copy. So while one batch of a room is being saved, the
//! next gathers, and its events share all that. Each room has its own, so none waits for another.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use roomstate_event::RoomId;
use roomstate_protocol::Timers;
use tokio::sync::oneshot;
use tokio::time::timeout;

use crate::intake::Provenance;
use crate::replicas::Replicas;
use crate::replicas::copies::room_id_of;
use crate::{Intake, JobError, Outcomes, Priority, Saved, Source};

/// Together these keep a batch within what one request for copies may hold.
const MAX_EVENTS: usize = 256;
const MAX_EVENT_BYTES: usize = 8 << 10;

/// Saves the operator's events. Cheap to clone.
#[derive(Clone)]
pub struct WriteBatches {
    intake: Arc<Intake>,
    replicas: Replicas,
    /// The batch that is gathering, for each room in which another is being saved.
    gathering: Arc<Mutex<HashMap<RoomId, Vec<Write>>>>,
}

/// What became of one event, and how many copies its batch has.
type Outcome = (Result<Saved, JobError>, usize);
type Write = (Bytes, oneshot::Sender<Outcome>);

impl WriteBatches {
    /// Batches that go to `intake`, and are acknowledged once `replicas` have their copies.
    pub fn new(intake: Arc<Intake>, replicas: Replicas) -> Self {
        Self { intake, replicas, gathering: Arc::default() }
    }

    /// Takes in the operator's events and has them copied. Those that are `Ok` may be acknowledged.
    /// An error with a retry hint, for any of them, is returned for all. The number is that of the copies.
    pub async fn save(
        &self,
        priority: Priority,
        events: Vec<Bytes>,
    ) -> Result<(Outcomes, usize), JobError> {
        let Some(outcome) = self.add_to_batch(priority, &events) else {
            return self.save_together(priority, events).await;
        };
        match outcome.await.map_err(|_| JobError::unavailable("the server is stopping"))? {
            (Err(error), _) if error.retry_after().is_some() => Err(error),
            (outcome, copies) => Ok((vec![outcome], copies)),
        }
    }

    /// Adds a lone, small event to its room's next batch.
    fn add_to_batch(
        &self,
        priority: Priority,
        events: &[Bytes],
    ) -> Option<oneshot::Receiver<Outcome>> {
        let [event] = events else { return None };
        (priority == Priority::Live && event.len() <= MAX_EVENT_BYTES).then_some(())?;
        let (room_id, (caller, outcome)) = (room_id_of(event)?, oneshot::channel());
        match self.gathering.lock().entry(room_id.clone()) {
            Entry::Occupied(batch) if batch.get().len() >= MAX_EVENTS => return None,
            Entry::Occupied(batch) => batch.into_mut().push((event.clone(), caller)),
            Entry::Vacant(entry) => {
                entry.insert(vec![(event.clone(), caller)]);
                tokio::spawn(self.clone().keep_saving(room_id));
            }
        }
        Some(outcome)
    }

    async fn keep_saving(self, room_id: RoomId) {
        while let Some(batch) = self.take_batch(&room_id) {
            let _ = timeout(
                Timers::DEFAULT.author.write_batch,
                tokio::spawn(self.clone().save_batch(batch)),
            )
            .await;
        }
    }

    /// The events that have gathered. If there are none, the room's entry goes.
    fn take_batch(&self, room_id: &RoomId) -> Option<Vec<Write>> {
        let mut gathering = self.gathering.lock();
        let batch = std::mem::take(gathering.get_mut(room_id)?);
        if batch.is_empty() {
            gathering.remove(room_id);
        }
        Some(batch).filter(|batch| !batch.is_empty())
    }

    async fn save_batch(self, batch: Vec<Write>) {
        let (events, callers): (Vec<_>, Vec<_>) = batch.into_iter().unzip();
        let outcomes = self.save_together(Priority::Live, events).await;
        let (outcomes, copies) =
            outcomes.unwrap_or_else(|error| (vec![Err(error); callers.len()], 0));
        for (caller, outcome) in callers.into_iter().zip(outcomes) {
            let _ = caller.send((outcome, copies));
        }
    }

    async fn save_together(
        &self,
        priority: Priority,
        events: Vec<Bytes>,
    ) -> Result<(Outcomes, usize), JobError> {
        let outcomes = self.intake.submit(Source::Operator, priority, events.clone()).await?;
        let (mut saved, mut parked) = (Vec::new(), Vec::new());
        for (event, outcome) in events.into_iter().zip(&outcomes) {
            match outcome {
                Ok(Saved { inserted: None, .. }) => parked.push(event),
                Ok(_) => saved.push(event),
                Err(error) if error.retry_after().is_some() => return Err(error.clone()),
                Err(_) => {}
            }
        }
        // Duplicates are copied too, since they may be here from an attempt that failed for want of
        // a copy.
        let mut copies = Vec::new();
        for (provenance, events) in [(Provenance::Replica, saved), (Provenance::Operator, parked)] {
            if !events.is_empty() {
                copies.push(self.replicas.save_copies_from(provenance, &events).await?);
            }
        }
        Ok((outcomes, copies.into_iter().min().unwrap_or(0)))
    }
}
