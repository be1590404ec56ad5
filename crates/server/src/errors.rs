//! The errors that the server's parts have in common.

use std::fmt::Display;
use std::io;
use std::time::Duration;

use roomstate_event::EventError;
use roomstate_federation::MatrixError;
use roomstate_room::RoomError;

const RETRY_AFTER: Duration = Duration::from_secs(1);

/// Why a job on a room failed. It exists so that `?` works on the room's errors and on Matrix's.
#[derive(Debug)]
pub struct JobError(pub MatrixError);

impl From<MatrixError> for JobError {
    fn from(error: MatrixError) -> Self {
        Self(error)
    }
}

impl From<io::Error> for JobError {
    fn from(error: io::Error) -> Self {
        Self(unavailable(error))
    }
}

impl From<EventError> for JobError {
    fn from(error: EventError) -> Self {
        Self(MatrixError::bad_json(error))
    }
}

impl From<RoomError> for JobError {
    fn from(error: RoomError) -> Self {
        match error {
            RoomError::Log(error) => error.into(),
            other => Self(MatrixError::invalid_param(other)),
        }
    }
}

/// 429 with a retry hint: a queue is full.
pub(crate) fn overloaded(message: impl Display) -> MatrixError {
    MatrixError::overloaded(message, RETRY_AFTER)
}

/// 503 with a retry hint: the server cannot answer yet, or not any more.
pub(crate) fn unavailable(message: impl Display) -> MatrixError {
    MatrixError::unavailable(message, RETRY_AFTER)
}

/// Runs work that would hold up the network's threads.
pub(crate) async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> Result<T, MatrixError> + Send + 'static,
) -> Result<T, MatrixError> {
    crate::blocking::spawn(work).await.map_err(MatrixError::internal)?
}

/// Runs a future to its end even if the client hangs up, for steps that must not stop halfway.
pub(crate) async fn detached<T: Send + 'static>(
    work: impl Future<Output = Result<T, MatrixError>> + Send + 'static,
) -> Result<T, MatrixError> {
    tokio::spawn(work).await.map_err(MatrixError::internal)?
}
