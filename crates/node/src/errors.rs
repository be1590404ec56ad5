//! The error that the server's parts have in common, and the HTTP response for each kind.

use std::fmt::Display;
use std::io;
use std::time::Duration;

use axum::http::StatusCode;
use roomstate_event::{EventError, EventId};
use roomstate_federation::{ClientError, MatrixError};
use roomstate_protocol::Timers;
use roomstate_protocol::admission::Refusal;
use roomstate_room::RoomError;

/// The field that marks a refusal by a server which is catching up, and may lack the asker's join.
pub(crate) const UNDECIDED: &str = "undecided";
/// The field by which such a refusal asks for an offer of that join, which a loss may have taken.
pub(crate) const WANTS_OFFER: &str = "wants_offer";
/// The field by which a replica says that it lacks a room because it cannot read it.
pub(crate) const HAS_LOST: &str = "has_lost";
/// The field by which a server says that a room which it lacks may have gone with a known loss.
pub const MAY_HAVE_LOST: &str = "may_have_lost";
/// The field of a 503 that names an event which a join cites, and the resident lacks.
pub(crate) const MISSING: &str = "missing";
/// The field of a refusal that names the events up to which a removed server may still read.
pub(crate) const UP_TO: &str = "up_to";
/// The field that marks the 404 of a server which holds a room, and is no longer in it.
pub(crate) const HAS_LEFT: &str = "has_left";
const RETRY_AFTER: Duration = Timers::DEFAULT.retry_hint;

/// Why a job on a room failed, or was never run. A handler turns it into a response with `?`.
#[derive(Clone, Debug, thiserror::Error)]
pub enum JobError {
    /// A queue is full, or the sender has used up its budget for now. It becomes a 429.
    #[error("{reason}")]
    Overloaded {
        /// What is used up.
        reason: String,
        /// When to try again.
        retry_after: Duration,
    },
    /// The room cannot answer yet, or not any more. It becomes a 503.
    #[error("{0}")]
    Unavailable(String),
    /// The room's file failed, and the room will be read from disk again. It becomes a 503.
    #[error("{0}")]
    Storage(String),
    /// The rules of admission keep an event out. It becomes a 403, or a 503 if that may change.
    #[error(transparent)]
    Refused(#[from] Refusal),
    /// The room cannot tell yet whether the asking server is in it. It becomes a 503 that says so.
    #[error("this server is catching up with the room")]
    Undecided,
    /// The entry that a draft was to replace has changed. It becomes a 503.
    #[error("that entry has changed meanwhile")]
    Outdated,
    /// A join, a knock or a leave cites an event that has no state here. It becomes a 503 that names it.
    #[error("{0} is not resolved here")]
    Unresolved(EventId),
    /// The asking server has lost its place in the room. It becomes its `refusal`, with `up_to`.
    #[error("{refusal}")]
    Removed {
        /// What any other stranger would be told.
        refusal: Box<JobError>,
        /// The events that it may still read, with their ancestors.
        up_to: Vec<EventId>,
    },
    /// The room goes on without this server. It becomes a 404, after which a Matrix server asks another.
    #[error("this server is no longer in that room")]
    HasLeft,
    /// A restricted join needs an authoriser, and we have none. Another resident may.
    #[error("no user of this server may invite")]
    NoAuthoriser,
    /// A restricted join rests on rooms that we are not in. Another resident may be.
    #[error("this server is not in the rooms that allow a join")]
    UnknownAllowedRooms,
    /// There is no such room or event. It becomes a 404.
    #[error("{0}")]
    NotFound(String),
    /// The rules or the sender's place in the room do not allow it. It becomes a 403.
    #[error("{0}")]
    Forbidden(String),
    /// An event cannot be parsed or built. It becomes a 400.
    #[error("{0}")]
    Malformed(String),
    /// The room cannot do what was asked with these arguments. It becomes a 400.
    #[error("{0}")]
    Invalid(String),
    /// A bug, or stored data that cannot be used. It becomes a 500.
    #[error("{0}")]
    Internal(String),
    /// A job that a handler wrote has chosen the response itself.
    #[error(transparent)]
    Response(#[from] MatrixError),
}

impl JobError {
    /// [`Overloaded`](Self::Overloaded), with the usual retry hint.
    pub fn overloaded(reason: impl Display) -> Self {
        Self::Overloaded { reason: reason.to_string(), retry_after: RETRY_AFTER }
    }

    /// [`Unavailable`](Self::Unavailable), for this reason.
    pub fn unavailable(reason: impl Display) -> Self {
        Self::Unavailable(reason.to_string())
    }

    /// [`NotFound`](Self::NotFound), for this reason.
    pub fn not_found(reason: impl Display) -> Self {
        Self::NotFound(reason.to_string())
    }

    /// [`Forbidden`](Self::Forbidden), for this reason.
    pub fn forbidden(reason: impl Display) -> Self {
        Self::Forbidden(reason.to_string())
    }

    /// [`Invalid`](Self::Invalid), for this reason.
    pub fn invalid(reason: impl Display) -> Self {
        Self::Invalid(reason.to_string())
    }

    /// [`Malformed`](Self::Malformed), for this reason.
    pub fn malformed(reason: impl Display) -> Self {
        Self::Malformed(reason.to_string())
    }

    /// [`Internal`](Self::Internal), for this reason.
    pub fn internal(reason: impl Display) -> Self {
        Self::Internal(reason.to_string())
    }

    /// Whether the rules or the sender's place in the room refuse it, as opposed to its being faulty.
    pub fn is_forbidden(&self) -> bool {
        MatrixError::from(self.clone()).status == 403
    }

    /// When to try again, or `None` if the error is final.
    pub fn retry_after(&self) -> Option<Duration> {
        match self {
            Self::Overloaded { retry_after, .. } => Some(*retry_after),
            Self::Unavailable(_)
            | Self::Storage(_)
            | Self::Outdated
            | Self::Undecided
            | Self::Unresolved(_) => Some(RETRY_AFTER),
            Self::Removed { refusal, .. } => refusal.retry_after(),
            Self::Refused(refusal) => refusal.is_temporary().then_some(RETRY_AFTER),
            Self::Response(response) => response.retry_after(),
            Self::HasLeft
            | Self::NoAuthoriser
            | Self::UnknownAllowedRooms
            | Self::NotFound(_)
            | Self::Forbidden(_)
            | Self::Malformed(_)
            | Self::Invalid(_)
            | Self::Internal(_) => None,
        }
    }
}

impl From<JobError> for MatrixError {
    fn from(error: JobError) -> Self {
        match error {
            JobError::Overloaded { reason, retry_after } => Self::overloaded(reason, retry_after),
            JobError::Unavailable(reason) | JobError::Storage(reason) => unavailable(reason),
            JobError::Refused(refusal) if refusal.is_temporary() => unavailable(refusal),
            JobError::Refused(refusal) => Self::forbidden(refusal),
            JobError::Outdated => unavailable(error),
            JobError::Undecided => unavailable(error).with(UNDECIDED, true),
            JobError::Unresolved(id) => unavailable(error).with(MISSING, id.to_string()),
            JobError::Removed { refusal, up_to } => {
                Self::from(*refusal).with(UP_TO, serde_json::json!(up_to))
            }
            JobError::HasLeft => Self::not_found(error).with(HAS_LEFT, true),
            JobError::NoAuthoriser => {
                Self::new(StatusCode::BAD_REQUEST, "M_UNABLE_TO_GRANT_JOIN", error)
            }
            JobError::UnknownAllowedRooms => {
                Self::new(StatusCode::BAD_REQUEST, "M_UNABLE_TO_AUTHORISE_JOIN", error)
            }
            JobError::NotFound(reason) => Self::not_found(reason),
            JobError::Forbidden(reason) => Self::forbidden(reason),
            JobError::Malformed(reason) => Self::bad_json(reason),
            JobError::Invalid(reason) => Self::invalid_param(reason),
            JobError::Internal(reason) => Self::internal(reason),
            JobError::Response(response) => response,
        }
    }
}

/// A job that an exchange with another server needed has failed.
impl From<JobError> for ClientError {
    fn from(error: JobError) -> Self {
        Self::Refused(error.into())
    }
}

impl From<io::Error> for JobError {
    fn from(error: io::Error) -> Self {
        Self::Storage(error.to_string())
    }
}

impl From<EventError> for JobError {
    fn from(error: EventError) -> Self {
        Self::Malformed(error.to_string())
    }
}

impl From<RoomError> for JobError {
    fn from(error: RoomError) -> Self {
        match error {
            RoomError::Log(error) => error.into(),
            RoomError::Assumed(_) => assumed(error).into(),
            other => Self::invalid(other),
        }
    }
}

/// Runs work that would hold up the network's threads. Handlers use [`blocking`].
pub async fn blocking_job<T: Send + 'static>(
    work: impl FnOnce() -> Result<T, JobError> + Send + 'static,
) -> Result<T, JobError> {
    crate::blocking::spawn(work).await.map_err(JobError::internal)?
}

/// 409: the answer rests on an assumption.
pub fn assumed(message: impl Display) -> MatrixError {
    MatrixError::new(StatusCode::CONFLICT, "M_NOT_YET_RESOLVABLE", message)
        .with("status", "assumed")
}

/// 429 with a retry hint: a queue is full.
pub fn overloaded(message: impl Display) -> MatrixError {
    MatrixError::overloaded(message, RETRY_AFTER)
}

/// 503 with a retry hint: the server cannot answer yet, or not any more.
pub fn unavailable(message: impl Display) -> MatrixError {
    MatrixError::unavailable(message, RETRY_AFTER)
}

/// Runs work that would hold up the network's threads.
pub async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> Result<T, MatrixError> + Send + 'static,
) -> Result<T, MatrixError> {
    crate::blocking::spawn(work).await.map_err(MatrixError::internal)?
}

/// Runs a future to its end even if the client hangs up, for steps that must not stop halfway.
pub async fn detached<T: Send + 'static>(
    work: impl Future<Output = Result<T, MatrixError>> + Send + 'static,
) -> Result<T, MatrixError> {
    tokio::spawn(work).await.map_err(MatrixError::internal)?
}
