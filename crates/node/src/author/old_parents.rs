//! A member's event on the parents from before a gap. Like a resident's own, it can lift a ban that lies in that gap.

use roomstate_event::Pdu;

use super::draft_of;
use super::overtaken::fork_resets;
use crate::rooms::{Act, require_current, restricts};
use crate::{JobError, LiveRoom};

/// The most entries in which a member's heads may differ, if it makes us resolve them.
pub(crate) const MAX_NEW_CONFLICT: usize = 1 << 15;

/// Whether an event has been put off since the room was loaded.
#[derive(Default)]
struct HasPutOff(bool);

/// How many of a member's events, from the first on, need not pass [`require_no_reset`]. So many may have been
/// `acknowledged`. A restriction that passes takes the others along, since its own fork is the same as theirs.
pub(crate) fn unguarded(room: &mut LiveRoom, events: &[&Pdu], acknowledged: usize) -> usize {
    // There a restriction is refused like any event, which cannot be judged before its parents are stored.
    if is_beyond_gap(room).unwrap_or(true) {
        return acknowledged;
    }
    let mut passes = |event: &Pdu| {
        restricts(event)
            && room.present().check(event).is_ok()
            && require_no_reset(room, event).is_ok()
    };
    (acknowledged + 1..events.len()).rfind(|&it| passes(events[it])).unwrap_or(acknowledged)
}

/// Puts a new event off while the room's present is known to be old. Its member offers it until the gap is filled or
/// crossed, and then it is refused if it would undo what has come. A restriction is not while the member can still be
/// fed, or its target could dodge it for ever.
pub(crate) fn require_no_reset(room: &mut LiveRoom, event: &Pdu) -> Result<(), JobError> {
    let current = require_current(room, Act::TakeFromMember(&draft_of(event)));
    room.slot::<HasPutOff>().0.0 |= current.is_err();
    current?;
    let has_had_gap = room.slot::<HasPutOff>().0.0 || room.first_assumed().is_some();
    // The door refuses an event whose past is lacking, and charges for a large merge.
    if !has_had_gap || event.prev_events().iter().any(|id| room.position(id).is_none()) {
        return Ok(());
    }
    if restricts(event) && !is_beyond_gap(room)? {
        return Ok(());
    }
    let heads = [&room.present().parents()?, event.prev_events()].concat();
    match !room.is_merge_above(&heads, MAX_NEW_CONFLICT)? && fork_resets(room, event)? {
        true => Err(JobError::forbidden(
            "it would undo changes that your server has not seen yet. If that lasts, its operator can join the room again as a resident, with `assume.from`",
        )),
        false => Ok(()),
    }
}

/// Whether new events would build on an assumed state.
fn is_beyond_gap(room: &mut LiveRoom) -> Result<bool, JobError> {
    let present = room.present().parents()?;
    Ok(present.iter().filter_map(|id| room.position(id)).any(|it| room.is_assumed_at(it)))
}
