//! When a postponed event gets its turn.

use std::time::Duration;

use roomstate_federation::now;
use roomstate_protocol::Time;

/// When a postponed event is next worth a look.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Turn {
    At(Time),
    /// When a merge beside the room has ended, which may be its own.
    AfterMerge,
}

impl Turn {
    pub(super) fn after(wait: Duration) -> Self {
        Self::At(now().time + wait)
    }

    pub(super) fn time(self) -> Option<Time> {
        match self {
            Self::At(time) => Some(time),
            Self::AfterMerge => None,
        }
    }
}
