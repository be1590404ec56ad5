//! Jobs that follow each other without waiting for the disk in between.

use tokio::sync::oneshot;
use tokio_util::task::AbortOnDropHandle;

use crate::{JobError, LiveRoom, Priority, RoomHandle};

/// The jobs that have run, and whose commits may not be durable yet.
///
/// A backlog takes a hundred jobs, and a slow disk takes longer for a commit than a job lasts.
#[derive(Default)]
pub(super) struct Pipeline(Vec<AbortOnDropHandle<Result<(), JobError>>>);

impl Pipeline {
    /// Gives a job's result as soon as it has run. A crash can still take back what it has written,
    /// so nobody may be told of that before [`finish`](Self::finish).
    pub async fn run<T: Send + 'static>(
        &mut self,
        room: &RoomHandle,
        priority: Priority,
        job: impl FnOnce(&mut LiveRoom) -> Result<T, JobError> + Send + 'static,
    ) -> Result<T, JobError> {
        let ((sender, result), room) = (oneshot::channel(), room.clone());
        let job = move |room: &mut LiveRoom| {
            let _ = sender.send(job(room));
            Ok(())
        };
        let durable = tokio::spawn(async move { room.run(priority, job).await });
        self.0.push(AbortOnDropHandle::new(durable));
        match result.await {
            Ok(result) => result,
            Err(never_ran) => self.finish().await.and(Err(JobError::internal(never_ran))),
        }
    }

    /// Waits until all the jobs are durable. It fails if any commit has.
    pub async fn finish(&mut self) -> Result<(), JobError> {
        for durable in std::mem::take(&mut self.0) {
            durable.await.map_err(JobError::internal)??;
        }
        Ok(())
    }
}
