//! Reading memberships.

use std::borrow::Cow;

use roomstate_event::{Pdu, json};
use roomstate_room::{Room, StateId, is_restriction};
use roomstate_store::Database;

use crate::JobError;

const MEMBER: &str = "m.room.member";

/// The `membership` of a member event.
pub fn membership_of(event: &Pdu) -> Option<Cow<'_, str>> {
    let membership = json::get(event.content(), "membership");
    membership.filter(|_| event.event_type() == MEMBER).and_then(json::string)
}

/// Whether an event [is a restriction](is_restriction).
pub fn restricts(event: &Pdu) -> bool {
    let removes = || matches!(membership_of(event).as_deref(), Some("ban" | "leave"));
    is_restriction((event.event_type(), event.state_key()), event.sender(), removes)
}

/// A user's membership in a state, if there is any.
pub fn membership_in(
    room: &mut Room<Database>,
    state: StateId,
    user: &str,
) -> Result<Option<String>, JobError> {
    let event = room.get(state, MEMBER, user).map(|id| room.event(&id)).transpose()?.flatten();
    Ok(event.as_ref().and_then(membership_of).map(Into::into))
}
