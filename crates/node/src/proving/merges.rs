//! Resolving very many forward extremities without holding up their room.
//!
//! Any member can make thousands of them. Their merge is worked out on another
//! thread, and the room then only takes in the result.

use std::sync::Arc;

use roomstate_event::EventId;

use super::Proving;
use crate::pace::Pace;
use crate::{JobError, LiveRoom, Priority, RoomHandle, blocking};

/// A merge that compares no more entries than this is made on the room's own thread.
const WORK_IN_ROOM: usize = 50_000;

/// Whether the state after `heads` should be worked out [beside](Proving::merge_beside) the room.
pub fn is_slow_to_merge(room: &mut LiveRoom, heads: &[EventId]) -> Result<bool, JobError> {
    Ok(room.is_merge_above(heads, WORK_IN_ROOM)?)
}

impl Proving {
    /// Returns once the room remembers the state after `heads`. Work that has begun is finished
    /// even if the caller stops waiting, for the sake of the next request.
    pub async fn merge_beside(
        &self,
        room: &RoomHandle,
        heads: Vec<EventId>,
    ) -> Result<(), JobError> {
        let turn = Arc::clone(&self.detached_merge).acquire_owned().await;
        let room = room.clone();
        let work = async move {
            let _turn = turn;
            let detach = move |room: &mut LiveRoom| {
                let detached = is_slow_to_merge(room, &heads)?.then(|| room.detach_merge(&heads));
                Ok((detached.transpose()?, room.incarnation()))
            };
            let (Some(detached), incarnation) = room.run(Priority::Bulk, detach).await? else {
                return Ok(());
            };
            let resolution = blocking::spawn(move || Pace::Polite.run(|| detached.resolve()));
            let resolution = resolution.await.map_err(JobError::unavailable)?;
            let adopt = move |room: &mut LiveRoom| {
                room.require_incarnation(incarnation)?;
                room.adopt_merge(resolution);
                Ok(())
            };
            room.run_admitted(Priority::Bulk, adopt).await
        };
        tokio::spawn(work).await.map_err(JobError::unavailable)?
    }
}
