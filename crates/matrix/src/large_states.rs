//! Reading a source's large state only once. That takes Synapse about 15 seconds for each 100,000 members.
//!
//! A join looks for whole copies in the source's state, and then crosses the gap with it. Both share one answer.

use std::sync::Arc;

use roomstate_event::{EventId, ServerName};
use roomstate_federation::ClientError;
use roomstate_node::{JobError, LiveRoom, Priority};
use roomstate_protocol::Timers;
use roomstate_room::assumed::Unchecked;
use tokio::sync::{Mutex, OwnedMutexGuard};
use tokio::time::{Instant, sleep};

use crate::RemoteHistory;
use crate::remote_state::{LARGE_STATE, lacking, most_fetched_singly};
use crate::resident_copies::fetch_from_residents;

/// The events of a large state that was read lately, with its source. It is locked during a reading or a crossing.
#[derive(Default)]
struct LastRead(Arc<Mutex<Option<(ServerName, Unchecked)>>>);

/// When that state was read.
#[derive(Default)]
struct ReadAt(Option<Instant>);

/// Whether a source's state has just been found large. No other server's is worth reading then.
pub(crate) fn has_just_read(room: &mut LiveRoom) -> bool {
    room.slot::<ReadAt>().0.0.is_some_and(|it| it.elapsed() < Timers::DEFAULT.matrix.matrix_state)
}

/// The sole right to read a source's state for one room.
pub(crate) struct Turn<'a> {
    source: RemoteHistory<'a>,
    last: OwnedMutexGuard<Option<(ServerName, Unchecked)>>,
}

impl<'a> Turn<'a> {
    pub async fn take(source: RemoteHistory<'a>) -> Result<Self, JobError> {
        let find = |room: &mut LiveRoom| Ok(room.slot::<LastRead>().0.0.clone());
        let mut last = source.room.run(Priority::Bulk, find).await?.lock_owned().await;
        last.take_if(|it| it.0 != *source.holder);
        Ok(Self { source, last })
    }

    /// Looks at the events of the state before `at`, or of the large one that was read lately.
    pub async fn look_at<T>(
        &mut self,
        at: EventId,
        look: impl AsyncFnOnce(&Unchecked) -> T,
    ) -> Result<T, ClientError> {
        if let Some((_, events)) = &*self.last {
            return Ok(look(events).await);
        }
        let mut events = Unchecked::new();
        let has_most = match self.source.state_ids(at).await {
            Ok([state, chain]) if state.len() > LARGE_STATE => {
                let most_singly = most_fetched_singly(state.len());
                let mut wanted = lacking(self.source, [state, chain].concat(), &events).await?;
                fetch_from_residents(self.source, &mut wanted, &mut events).await?;
                !events.is_empty() && wanted.len() <= most_singly
            }
            _ => false,
        };
        if !has_most {
            self.source.read_state(at, |_| true, &mut events).await?;
        }
        let found = look(&events).await;
        if events.len() > LARGE_STATE {
            *self.last = Some((self.source.holder.clone(), events));
            let last = OwnedMutexGuard::mutex(&self.last).clone();
            self.source.room.spawn(async move {
                sleep(Timers::DEFAULT.matrix.matrix_state).await;
                *last.lock().await = None;
            });
            let note = |room: &mut LiveRoom| Ok(room.slot::<ReadAt>().0.0.replace(Instant::now()));
            self.source.room.run(Priority::Bulk, note).await?;
        }
        Ok(found)
    }

    /// Gives away those events of that state that the room lacks.
    pub async fn hand_over(&mut self) -> Result<Unchecked, JobError> {
        let Some((_, mut events)) = self.last.take() else { return Ok(Unchecked::new()) };
        let keep_lacking = move |room: &mut LiveRoom| {
            events.retain(|id, _| !room.holds(id));
            Ok(events)
        };
        self.source.room.run(Priority::Bulk, keep_lacking).await
    }
}
