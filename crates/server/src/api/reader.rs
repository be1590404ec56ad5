//! Looking into a room in short jobs, whether a server holds it or `roomstate inspect` has read it.

use roomstate_federation::MatrixError;
use roomstate_node::keys::RoomKeys;
use roomstate_node::{JobError, LiveRoom, Priority, RoomHandle};
use roomstate_room::browse::Scan;
use roomstate_room::{Room, RoomView};
use roomstate_store::Database;

/// How many events one job looks at.
pub(super) const EVENTS_PER_SLICE: usize = 16_384;

/// Runs jobs that pass the room's own numbers from one to the next.
pub(super) trait RoomReader {
    /// What the jobs are given.
    type Room: RoomView + 'static;

    /// Runs one job.
    async fn run<T: Send + 'static>(
        &self,
        job: impl FnOnce(&mut Self::Room) -> Result<T, JobError> + Send + 'static,
    ) -> Result<T, MatrixError>;

    /// The room's keys, if it has notaries whose word can be contradicted.
    fn keys(&self) -> Option<RoomKeys> {
        None
    }

    /// The refusal for an event that is not here.
    async fn unknown_event(&self) -> MatrixError {
        MatrixError::not_found("no such event here")
    }

    /// Runs `advance` in one job after another, until it says that it is finished.
    async fn repeat<T: Send + 'static>(
        &self,
        mut work: T,
        advance: fn(&mut T, &mut Self::Room) -> bool,
    ) -> Result<T, MatrixError> {
        let mut is_finished = false;
        while !is_finished {
            (is_finished, work) =
                self.run(move |room| Ok((advance(&mut work, room), work))).await?;
        }
        Ok(work)
    }

    /// Runs a scan to its end.
    async fn scan<S: Scan + Send + 'static>(&self, scan: S) -> Result<S, MatrixError> {
        self.repeat(scan, |scan, room| scan.advance(room, EVENTS_PER_SLICE)).await
    }
}

/// A server's room. Its jobs come after all other work, and fail once the room has been read from
/// disk again, which changes its numbers.
pub(super) struct LiveReader {
    room: RoomHandle,
    incarnation: u64,
}

impl LiveReader {
    pub async fn begin(room: RoomHandle) -> Result<Self, MatrixError> {
        let begin = |room: &mut LiveRoom| room.require_redactions().map(|()| room.incarnation());
        let incarnation = room.run(Priority::Bulk, begin).await?;
        Ok(Self { room, incarnation })
    }
}

impl RoomReader for LiveReader {
    type Room = Room<Database>;

    async fn run<T: Send + 'static>(
        &self,
        job: impl FnOnce(&mut Self::Room) -> Result<T, JobError> + Send + 'static,
    ) -> Result<T, MatrixError> {
        let incarnation = self.incarnation;
        let job = move |room: &mut LiveRoom| {
            room.require_incarnation(incarnation)?;
            job(room)
        };
        Ok(self.room.run_admitted(Priority::Bulk, job).await?)
    }

    fn keys(&self) -> Option<RoomKeys> {
        Some(self.room.keys().clone())
    }

    async fn unknown_event(&self) -> MatrixError {
        let refusal = self.room.run(Priority::Bulk, |room| Ok(room.unknown_event())).await;
        refusal.unwrap_or_else(|error| error).into()
    }
}
