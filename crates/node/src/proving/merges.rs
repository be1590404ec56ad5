//! Resolving very many forward extremities without holding up their room.
//!
//! Any member can make thousands of them, and their merge then reads the whole room. Such merges take
//! turns behind the room's other work, and rest for as long as each took.

use std::sync::Arc;
use std::time::Instant;

use roomstate_event::EventId;

use super::Proving;
use crate::{JobError, LiveRoom, Priority, RoomHandle};

/// A merge that compares no more entries than this needs no turn.
const WORK_IN_ROOM: usize = 50_000;

/// Whether the state after `heads` should [wait for its turn](Proving::merge_in_turn).
pub fn is_slow_to_merge(room: &mut LiveRoom, heads: &[EventId]) -> Result<bool, JobError> {
    Ok(room.is_merge_above(heads, WORK_IN_ROOM)?)
}

impl Proving {
    /// Returns once the room remembers the state after `heads`. Work that has begun is finished
    /// even if the caller stops waiting, for the sake of the next request.
    pub async fn merge_in_turn(
        &self,
        room: &RoomHandle,
        heads: Vec<EventId>,
    ) -> Result<(), JobError> {
        let turn = Arc::clone(&self.large_merge).acquire_owned().await;
        let room = room.clone();
        let work = async move {
            let merge = move |room: &mut LiveRoom| {
                let began = Instant::now();
                room.state_after(&heads)?;
                Ok(began.elapsed())
            };
            let took = room.run(Priority::Bulk, merge).await?;
            tokio::spawn(async move {
                tokio::time::sleep(took).await;
                drop(turn);
            });
            Ok(())
        };
        tokio::spawn(work).await.map_err(JobError::unavailable)?
    }
}
