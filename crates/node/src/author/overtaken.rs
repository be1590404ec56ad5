//! Telling whether a planned event would take back what has happened since it was drafted.
//!
//! It does not descend from those events. So the resolution applies a demotion or a ban first, and
//! then drops what the user has done meanwhile, such as banning somebody else.

use roomstate_event::Pdu;
use roomstate_room::{Position, check_with};

use crate::rooms::membership_of;
use crate::{JobError, LiveRoom};

const MEMBER: &str = "m.room.member";
/// With more events at stake, one of them is taken to be undone.
const MAX_CHECKED: usize = 1024;

/// Whether a state event that came after the parents of `planned` is not allowed once that is in force.
pub(super) fn would_undo(room: &mut LiveRoom, planned: &Pdu) -> Result<bool, JobError> {
    let at_stake = at_stake(room, planned);
    if at_stake.len() > MAX_CHECKED {
        return Ok(true);
    }
    for position in at_stake {
        let (later, create_id) = (room.event_at(position)?, room.create_id());
        // Of two entries with one key, the first counts.
        let mut entries = vec![planned.clone()];
        for id in later.auth_events() {
            entries.push(room.held(id)?);
        }
        if check_with(&later, &room.held(&create_id)?, &entries).is_err() {
            return Ok(true);
        }
    }
    Ok(false)
}

/// The later state events that rest on the entry which `planned` replaces.
fn at_stake(room: &LiveRoom, planned: &Pdu) -> Vec<Position> {
    let is_removal = matches!(membership_of(planned).as_deref(), Some("ban" | "leave"));
    let removed = match (planned.event_type(), planned.state_key()) {
        ("m.room.power_levels" | "m.room.join_rules", Some("")) => None,
        (MEMBER, Some(user)) if is_removal => Some(user),
        _ => return Vec::new(),
    };
    // A removal is meant to replace the user's own membership.
    let rests_on_it = |&event: &Position| {
        let Some(key) = room.key_at(event) else { return false };
        removed.is_none_or(|user| room.sender_at(event) == user && key != (MEMBER, user))
    };
    let last_parent = planned.prev_events().iter().filter_map(|id| room.position(id)).max();
    let later = last_parent.unwrap_or_default().until(room.end()).skip(1).filter(rests_on_it);
    later.filter(|&event| room.verdict_at(event).is_ok()).take(MAX_CHECKED + 1).collect()
}
