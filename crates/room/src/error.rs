//! The errors of a room.

use std::io;

use roomstate_certificate::Invalid;
use roomstate_event::EventId;
use roomstate_resolve::HistoryError;

/// Why a room could not do what was asked.
#[derive(Debug, thiserror::Error)]
pub enum RoomError {
    /// This copy of the event is refused. The room is as it was.
    #[error(transparent)]
    Refused(#[from] HistoryError),
    /// A room begins with its create event.
    #[error("{0} is not a create event without ancestors")]
    NotCreate(EventId),
    /// The event is not here, or waits for its ancestors.
    #[error("{0} is not resolved here")]
    Unresolved(EventId),
    /// The event rests on an assumption, so it has no seal, and nothing about it is signed or proven.
    #[error("{0} rests on an assumption here, so nothing about it can be proven")]
    Assumed(EventId),
    /// No certificate can be made from these anchors, or for this place.
    #[error("no certificate can be made: {0}")]
    Unprovable(#[from] Invalid),
    /// A certificate of steps would be too large.
    #[error("the event is too far from the anchors; use the `history` basis")]
    TooFar,
    /// The log failed, or is damaged. The room must not be used again.
    #[error("the room's log failed: {0}")]
    Log(#[from] io::Error),
}
