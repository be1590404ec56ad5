//! Listing the bans in a state.

use roomstate_certificate::At;
use roomstate_room::Membership;

use super::LiveRoom;
use crate::JobError;

/// The users who are banned in a state, by `sender` or by anybody. No event is read from the disk.
pub(crate) fn banned_users(
    room: &mut LiveRoom,
    at: &At,
    sender: Option<&str>,
) -> Result<Vec<String>, JobError> {
    let (state, mut users) = (room.state_at(at)?, Vec::new());
    for event in room.all_positions() {
        if room.membership_at(event) == Some(Membership::Ban)
            && sender.is_none_or(|sender| sender == room.sender_at(event))
            && room.is_entry_of(state, event)
        {
            users.extend(room.key_at(event).map(|(_, user)| user.to_owned()));
        }
    }
    Ok(users)
}
