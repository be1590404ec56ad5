//! Positions in a member's timeline.

use roomstate_event::Pdu;
use serde::{Deserialize, Serialize};

/// Which positions a timeline holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Extent {
    /// It is new at each start. A disk may have been put back, and the positions that it had lost then
    /// hold other events.
    pub epoch: u32,
    pub first: u64,
    pub next: u64,
    /// The newest timestamp among the events that have left it, or the time at which they did.
    #[serde(default)]
    pub forgotten_until_ms: i64,
    /// The same among those of which not even the ID is left.
    #[serde(default)]
    pub unknown_until_ms: Option<i64>,
}

/// A place in a member's timeline.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Cursor {
    pub(crate) epoch: u32,
    /// The position in the timeline.
    pub position: u64,
}

impl Extent {
    pub fn new() -> Self {
        Self {
            epoch: rand::random(),
            first: 0,
            next: 0,
            forgotten_until_ms: 0,
            unknown_until_ms: None,
        }
    }

    /// Whether it may have had this event, and no longer knows.
    pub fn may_have_forgotten(&self, event: &Pdu) -> bool {
        event.origin_server_ts() <= self.forgotten_until_ms
    }

    /// Leaves a position empty, so that a client which passes it is told that events are missing.
    pub fn skip(&mut self) {
        self.next += 1;
    }
}
