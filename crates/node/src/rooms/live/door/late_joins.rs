//! Joins that cannot be resolved when they come.
//!
//! No moderator can see such a join. A server could leave one waiting for a key or a parent, and have it
//! resolve after its own ban. So it is never acknowledged, and when its turn comes it is treated as if it
//! had arrived only then. Nor is it handed on before that, or another server would take it on our word.

use roomstate_event::Pdu;
use serde::{Deserialize, Serialize};

use super::{is_allowed, is_in_room};
use crate::rooms::membership_of;
use crate::{JobError, LiveRoom};

/// How a waiting join has come.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Came {
    /// By a push or by gossip. Its deliverer need not have resolved it.
    Unasked,
    /// Its deliverer has resolved it, if that is honest.
    Fetched,
}

pub(crate) fn is_join(event: &Pdu) -> bool {
    membership_of(event).as_deref() == Some("join")
}

/// Whether a join that has waited may be taken now. If not, a server in the room may bring it again.
pub(super) fn may_take(
    room: &mut LiveRoom,
    join: &Pdu,
    came: Came,
    deliverer: &str,
) -> Result<bool, JobError> {
    Ok(came == Came::Fetched && is_in_room(room, deliverer)? || passes_now(room, join)?)
}

pub(super) fn passes_now(room: &mut LiveRoom, join: &Pdu) -> Result<bool, JobError> {
    match is_allowed(room.present().check_stranger(join.origin(), join, &[])) {
        Err(error @ JobError::Storage(_)) => Err(error),
        outcome => Ok(outcome.unwrap_or(false)),
    }
}
