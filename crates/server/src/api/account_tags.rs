//! Putting an account's [tag](roomstate_protocol::lost_names) into its memberships, whichever API asks for them.

use roomstate_event::{RoomId, json};
use roomstate_matrix::MEMBER;
use roomstate_node::Draft;

use crate::Server;

/// A draft with the tag of its target's account, if it is that user's own membership or an invite.
/// A room that is being created has no ID yet.
pub(super) fn tagged(
    server: &Server,
    room_id: Option<&RoomId>,
    mut draft: Draft,
    txn_id: Option<&str>,
) -> Draft {
    let is_invite = json::get(&draft.content, "membership") == Some(r#""invite""#);
    let is_for = |user: &&str| *user == draft.sender || is_invite;
    let user = draft.state_key.as_deref().filter(|_| draft.event_type == MEMBER).filter(is_for);
    let Some((user, clients)) = user.zip(server.client_api.get()) else { return draft };
    // The retry of a transaction must have the same content, although the room has cleared the account since.
    let is_needed = txn_id.is_some() || room_id.is_none_or(|it| clients.is_uncleared_in(user, it));
    if let Some(tag) = clients.tag_of(user, room_id).filter(|_| is_needed) {
        draft.content = tag.put_into(&draft.content);
    }
    draft
}
