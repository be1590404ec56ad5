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
