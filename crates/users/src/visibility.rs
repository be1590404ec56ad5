//! Which of a room's events a user may see: Matrix's history visibility.

use std::iter::successors;

use roomstate_event::{Pdu, json};
use roomstate_matrix::MEMBER;
use roomstate_node::{JobError, LiveRoom};
use roomstate_room::{Membership, Position, StateId};

const HISTORY_VISIBILITY: &str = "m.room.history_visibility";

/// Who may see an event, the widest audience first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Audience {
    /// Whoever is joined at any later time. Nobody looks on from outside, so `world_readable` is this too.
    #[default]
    Shared,
    /// Whoever was invited or joined.
    Invited,
    /// Whoever was joined.
    Joined,
}

impl Audience {
    /// The audience of an accepted event. A change of the visibility has the wider of the two.
    pub fn of(room: &mut LiveRoom, event: &Pdu) -> Result<Self, JobError> {
        // An outlier has no state to tell by.
        let Ok(before) = room.state_before(&event.id()) else { return Ok(Self::Joined) };
        let setting = room.get(before, HISTORY_VISIBILITY, "").map(|id| room.held(&id));
        let before = setting.transpose()?.as_ref().map_or(Self::Shared, Self::set_by);
        let is_setting = (event.event_type(), event.state_key()) == (HISTORY_VISIBILITY, Some(""));
        Ok(if is_setting { before.min(Self::set_by(event)) } else { before })
    }

    /// The spec takes a value that it does not know for `shared`.
    fn set_by(setting: &Pdu) -> Self {
        match json::get(setting.content(), "history_visibility").and_then(json::string).as_deref() {
            Some("invited") => Self::Invited,
            Some("joined") => Self::Joined,
            _ => Self::Shared,
        }
    }

    /// Whether a user is among this audience of an event from before the end of that user's last stay.
    pub fn has(self, room: &mut LiveRoom, event: &Pdu, user: &str) -> Result<bool, JobError> {
        if self == Self::Shared || (event.event_type(), event.state_key()) == (MEMBER, Some(user)) {
            return Ok(true);
        }
        let before = room.state_before(&event.id())?;
        Ok(match membership_event(room, before, user).and_then(|it| room.membership_at(it)) {
            Some(Membership::Join) => true,
            Some(Membership::Invite) => self == Self::Invited,
            _ => false,
        })
    }
}

/// Whether any of these events narrows the audience.
pub(crate) fn is_narrowed_among(
    room: &mut LiveRoom,
    positions: impl Iterator<Item = Position>,
) -> Result<bool, JobError> {
    for position in room.positions_of(HISTORY_VISIBILITY, "", positions) {
        if Audience::set_by(&room.event_at(position)?) != Audience::Shared {
            return Ok(true);
        }
    }
    Ok(false)
}

/// The position of a user's entry in a state.
pub(crate) fn membership_event(
    room: &mut LiveRoom,
    state: StateId,
    user: &str,
) -> Option<Position> {
    room.get(state, MEMBER, user).and_then(|id| room.position(&id))
}

/// A membership event, and then each that the one before has replaced.
pub(crate) fn line_of(room: &LiveRoom, entry: Position) -> impl Iterator<Item = Position> {
    successors(Some(entry), |&it| room.replaced_at(it))
}

/// How a user stands to a room's history.
pub(crate) enum Stay {
    /// Joined now.
    Lasts,
    /// This leave, kick or ban has ended the last stay. Nothing after it may be seen.
    EndedBy(Position),
    /// Never joined.
    Never,
}

impl Stay {
    pub fn of(room: &mut LiveRoom, state: StateId, user: &str) -> Self {
        let Some(entry) = membership_event(room, state, user) else { return Self::Never };
        let mut stay = Self::Lasts;
        for event in line_of(room, entry) {
            if room.membership_at(event) == Some(Membership::Join) {
                return stay;
            }
            stay = Self::EndedBy(event);
        }
        Self::Never
    }
}
