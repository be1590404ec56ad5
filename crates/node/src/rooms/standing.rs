//! Whether a room has caught up, and what can be known of it without a job.

use roomstate_event::RoomId;

use super::Context;

const LARGE_ROOM_EVENTS: usize = 100_000;

/// Whether a room may be missing events that this server once had, or has never had them all.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize, utoipa::ToSchema,
)]
#[serde(rename_all = "snake_case")]
pub enum Standing {
    /// It has never been whole on this server, which is still fetching its history.
    Joining,
    /// It may lack acknowledged events, and has yet to catch up with the replicas or its known residents.
    Behind,
    /// Restarted without replicas, and waiting for the room's other servers, for some seconds at most.
    Consulting,
    /// Caught up.
    Current,
}

impl Standing {
    /// Whether the server has caught up with the room, and so may witness. [`readiness`](roomstate_protocol::readiness)
    /// decides when that is.
    pub fn is_caught_up(self) -> bool {
        self == Self::Current
    }

    /// Whether the server offers joins and the current state, and makes events.
    pub fn is_serving(self) -> bool {
        self.is_caught_up()
    }

    /// Whether the room may lack what this server has acknowledged. It then gives no present and no
    /// content, and denies nothing.
    pub fn is_gated(self, context: &Context, room_id: &RoomId) -> bool {
        self == Self::Behind
            || !self.is_serving() && !context.losses.outstanding_in(room_id).is_empty()
    }

    /// The standing of a room that has just been read from a disk, which cannot tell its own age.
    pub(super) fn after_restart(context: &Context, room_id: &RoomId) -> Self {
        if !context.settings.replica_names().is_empty() {
            Self::Behind
        } else if context.partial_rooms.contains(room_id) {
            Self::Joining
        } else if context.losses.outstanding_in(room_id).is_empty() {
            Self::Consulting
        } else {
            Self::Behind
        }
    }
}

/// A room as of its last commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Summary {
    /// Whether it is in memory. The counts are 0 until it first is, unless it was idle at the start.
    pub loaded: bool,
    /// Whether it is caught up.
    pub standing: Standing,
    /// Events that have a state. They are at the positions `0..resolved`.
    pub resolved: usize,
    /// A count that changes with every event but a join.
    pub non_joins: u64,
    /// Events that wait for ancestors.
    pub waiting: usize,
    /// Events that lack ancestors too, but that an assumption has left behind.
    pub skipped: usize,
    /// Waiting events that only wait for their turn, in the room's queue.
    pub postponed: usize,
    /// How many events have got their content after their redacted copy.
    pub made_whole: usize,
    /// How many events have had their content erased since the room was loaded.
    pub erasures: u64,
    /// Whether some of its events rest on an assumption.
    pub has_assumptions: bool,
    /// Whether any of its events may name a policy server.
    pub may_have_policy: bool,
    /// How many far states the room's queue has worked out since it was read.
    pub turns_taken: u64,
    /// Whether a feed or a template has left a merge to a dummy event.
    pub wants_dummy_event: bool,
    /// Whether a feed has lately had too few heads for all forward extremities.
    pub has_crowded_feed: bool,
    /// Whether its restrictions wait for a state of all forward extremities that is slow to work out.
    pub wants_current_state: bool,
    /// Whether its files may still hold remains of content that a redaction has erased.
    pub needs_scrub: bool,
    /// Whether work is left from its last load: unfolding its tries, or checking its log for damage.
    pub is_warming_up: bool,
}

impl Summary {
    /// Whether work on the whole room takes noticeable time and memory.
    pub fn is_large(&self) -> bool {
        self.resolved >= LARGE_ROOM_EVENTS
    }
}
