//! Answers and their certificates.

use std::time::Duration;

use super::secs;

timers! {
    AnswerTimers

    /// A request for the current state waits this long for a resolution of all forward extremities
    /// that is being worked out beside the room. Then it gets the state of the chosen parents.
    whole_state_patience: Duration = secs(2),
    /// A reader that has taken nothing of a `history` certificate for this long gives up its place
    /// to one that has none. TCP's buffers make an honest reader pause for a few seconds.
    history_reader_stall: Duration = secs(10),
    /// Sending a history makes a server ask a room's busiest origins for fresh notes, at most this often.
    note_gathering: Duration = secs(60),
}
