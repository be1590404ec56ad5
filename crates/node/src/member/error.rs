//! Why a member cannot do what was asked, and the response for each case.

use std::fmt::Display;

use roomstate_event::{EventError, EventId};
use roomstate_federation::MatrixError;
use roomstate_protocol::feed::Hold;

use super::{Ending, TIMERS};
use crate::JobError;
use crate::author::SigningError;

/// Why a member cannot do what was asked.
#[derive(Clone, Debug, thiserror::Error)]
pub enum MemberError {
    /// The member's view is too old for that. It becomes a 503.
    #[error(transparent)]
    Held(#[from] Hold),
    /// No resident or witness has given what was needed. It becomes a 503.
    #[error("{0}")]
    Unanswered(String),
    /// The event is made, and too few witnesses have said that they have saved it. It becomes a 503.
    #[error("too few witnesses have saved the event yet, and this server goes on offering it: {1}")]
    Undelivered(EventId, String),
    /// The event cited an invalid one, and is dropped. It becomes a 503.
    #[error("the event was not sent, because it cites one that is invalid")]
    BehindRefused,
    /// The state at hand lacks an event that this server has made. It becomes a 503.
    #[error("this server's view of that room still lacks one of its own events")]
    LacksOwnEvent,
    /// The entry that a draft was to replace has changed. It becomes a 503.
    #[error("that entry has changed meanwhile")]
    Outdated,
    /// Too many events are on their way. It becomes a 429.
    #[error("too many of this server's events are on their way into that room")]
    OutboxFull,
    /// The witnesses have said that this server has lost its place. It becomes a 403.
    #[error("this server is no longer in that room")]
    Removed,
    /// The join has been shown to be wrong. It becomes a 403.
    #[error("this server's join of that room was wrong, and is withdrawn. It can join again")]
    Refuted,
    /// Nobody gives the events that the join rests on. It becomes a 503.
    #[error(
        "no server in reach has the events that this server's join of that room rests on. It goes on asking, and can join again"
    )]
    Lost,
    /// The witnesses have refused an event, which another may have taken. It becomes a 403.
    #[error("{1}")]
    Refused(EventId, String),
    /// The room has taken over, and should be asked instead. It becomes a 503.
    #[error("this server has just become a resident of that room")]
    Resident,
    /// The rules do not allow the event. It becomes a 403.
    #[error("{0}")]
    Forbidden(String),
    /// The room's policy server has not signed the event.
    #[error(transparent)]
    PolicyServer(Box<MatrixError>),
    /// The request cannot be used. It becomes a 400.
    #[error("{0}")]
    Invalid(String),
    /// The event is not known. It becomes a 404.
    #[error("neither this server nor its witnesses know that event")]
    UnknownEvent,
    /// The server is stopping, or the membership has been forgotten. It becomes a 503.
    #[error("this server is stopping, or has just left that room")]
    Stopping,
}

impl MemberError {
    pub(super) fn unanswered(reason: impl Display) -> Self {
        Self::Unanswered(reason.to_string())
    }
}

impl From<&Ending> for MemberError {
    fn from(ending: &Ending) -> Self {
        match ending {
            Ending::Removed(_) => Self::Removed,
            Ending::Refuted => Self::Refuted,
            Ending::Lost => Self::Lost,
            Ending::Resident(_) => Self::Resident,
        }
    }
}

impl From<EventError> for MemberError {
    fn from(error: EventError) -> Self {
        Self::Invalid(error.to_string())
    }
}

impl From<SigningError> for MemberError {
    fn from(error: SigningError) -> Self {
        match error {
            SigningError::Malformed(error) => error.into(),
            SigningError::NeedsOtherSigner(reason) => Self::Forbidden(reason),
        }
    }
}

/// A failed transaction has stopped the server.
impl From<JobError> for MemberError {
    fn from(_: JobError) -> Self {
        Self::Stopping
    }
}

impl From<MemberError> for crate::JobError {
    fn from(error: MemberError) -> Self {
        Self::Response(error.into())
    }
}

impl From<MemberError> for MatrixError {
    fn from(error: MemberError) -> Self {
        match &error {
            MemberError::Held(_)
            | MemberError::Unanswered(_)
            | MemberError::BehindRefused
            | MemberError::Outdated
            | MemberError::LacksOwnEvent
            | MemberError::Lost
            | MemberError::Stopping
            | MemberError::Resident => Self::unavailable(error, TIMERS.retry_hint),
            MemberError::Undelivered(id, _) => {
                Self::unavailable(&error, TIMERS.retry_hint).with("event_id", id.to_string())
            }
            MemberError::Refused(id, _) => Self::forbidden(&error).with("event_id", id.to_string()),
            MemberError::OutboxFull => Self::overloaded(error, TIMERS.retry_hint),
            MemberError::Removed | MemberError::Refuted | MemberError::Forbidden(_) => {
                Self::forbidden(error)
            }
            MemberError::PolicyServer(response) => (**response).clone(),
            MemberError::Invalid(_) => Self::invalid_param(error),
            MemberError::UnknownEvent => Self::not_found(error),
        }
    }
}
