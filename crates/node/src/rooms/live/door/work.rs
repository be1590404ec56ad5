//! How much work remote servers may leave waiting in a room.
//!
//! An event can be measured once its ancestors have resolved. A hostile server can send those last, when
//! the parents have grown old. What is acknowledged is never dropped, so an event that lacks an ancestor
//! is acknowledged only while its deliverer has room for the worst. Further ones wait without an
//! acknowledgement. If those turn out to be far when their deliverer has gone, they are dropped, and
//! fetched again from whoever still has them.

use roomstate_event::Pdu;
use roomstate_protocol::admission::{Sender, Source};

use super::is_complete;
use super::queue::needs_turn;
use crate::{JobError, LiveRoom};

/// Getting one old state ready takes about as long as merging one in so many of the room's state events.
const RECALL_DIVISOR: u64 = 256;
/// What one old state counts for at least, since the room may grow while an event waits.
const LEAST_RECALL: u64 = 1024;
/// What a merge counts for at least while one of its parents is unknown. That may stand on any amount of
/// history that has yet to come, so an address has only two of these acknowledged, in a room of any size.
const UNKNOWN_MERGE: u64 = 1 << 18;

pub(super) fn too_much() -> JobError {
    JobError::overloaded("too much work is waiting for its turn")
}

/// The work of an event as far as it shows now, and whether more may show when its ancestors come.
pub(super) fn measure(room: &mut LiveRoom, event: &Pdu) -> Result<(u64, bool), JobError> {
    let parents = event.prev_events();
    if !is_complete(room, event) {
        let distance = if parents.len() > 1 { room.distance_from_present(parents)? } else { 0 };
        return Ok((distance, true));
    }
    Ok((if needs_turn(room, parents)? { room.state_events() } else { 0 }, false))
}

/// What an event counts for that cannot be measured yet.
pub(super) fn worst(room: &LiveRoom, event: &Pdu) -> u64 {
    let (parents, whole_room) = (event.prev_events(), room.state_events());
    if parents.len() < 2 {
        LEAST_RECALL.max(whole_room / RECALL_DIVISOR)
    } else if parents.iter().all(|id| room.position(id).is_some()) {
        LEAST_RECALL.max(whole_room)
    } else {
        UNKNOWN_MERGE.max(whole_room)
    }
}

/// Whether a deliverer may add a merge that has been measured.
pub(super) fn has_room(room: &LiveRoom, source: &Source, sender: &Sender) -> bool {
    room.door.ledger.waiting_work(&room.room, sender).has_room(source)
}

/// Whether a deliverer may be told that one more event is saved which cannot be measured yet.
pub(super) fn may_acknowledge(room: &LiveRoom, source: &Source, sender: &Sender) -> bool {
    room.door.ledger.unmeasured_work(sender).has_room(source)
}
