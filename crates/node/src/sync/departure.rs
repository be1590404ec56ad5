//! A server that is out of a room goes on seeking its other servers, until one of them has the end of its stay.
//!
//! The only resident that had its join may have lost its disk. The others then know no reason to ask it for anything.

use roomstate_event::EventId;
use roomstate_room::Membership;

use super::log::beyond;
use crate::{JobError, LiveRoom};

/// Whether the last of our users has left or been removed, by an event to which nothing leads that others have `shown`.
pub(super) fn is_unshown(room: &mut LiveRoom, shown: &[EventId]) -> Result<bool, JobError> {
    let (context, state) = (room.context.clone(), room.present().state()?);
    let own_name = &context.settings.name;
    // Servers that speak only Matrix show nothing, and have lists of their own.
    if room.has_joined_member(state, own_name) || !room.known_residents()?.is_known() {
        return Ok(false);
    }
    let mut ends = room.memberships_of(state, own_name);
    ends.retain(|&it| {
        room.replaced_at(it).is_some_and(|it| room.membership_at(it) == Some(Membership::Join))
    });
    Ok(ends.into_iter().max().is_some_and(|last| beyond(room, room.end(), shown).contains(&last)))
}
