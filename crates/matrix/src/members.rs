//! The membership events of a member's users that involve other servers.

use roomstate_event::{Pdu, json, server_of};
use roomstate_federation::MatrixError;
use roomstate_node::Draft;
use roomstate_node::member::{Member, MemberError};
use roomstate_node::rooms::membership_of;

use super::invites::{close_invites, deliver, invited_server, is_removal, tell_of_removal};
use super::membership::PREVIEW;
use super::{Change, MEMBER, Matrix, change_through};

/// Sends an `m.room.member` event as one of a member's users.
pub async fn change_as_member(
    matrix: &Matrix,
    member: &Member,
    draft: Draft,
    txn_id: Option<&str>,
) -> Result<Pdu, MatrixError> {
    if let Some(invited) = invited_server(&draft, matrix.name()).map(String::from) {
        let countersign = |invite| countersign(matrix, member, &invited, invite);
        return member.send_countersigned(draft, txn_id, countersign).await;
    }
    let target = draft.state_key.clone().unwrap_or_default();
    if target == draft.sender {
        return change_own(matrix, member, draft, txn_id).await;
    }
    let is_remote = server_of(&target) != Some(matrix.name());
    let before = if is_remote { member.entry(MEMBER, &target).await? } else { None };
    let event = member.send(draft, txn_id).await?;
    let was_pending =
        matches!(before.as_ref().and_then(membership_of).as_deref(), Some("invite" | "knock"));
    if was_pending && is_removal(&event) {
        matrix.spawn(tell_of_removal(matrix.clone(), event.clone()));
    }
    Ok(event)
}

async fn countersign(
    matrix: &Matrix,
    member: &Member,
    invited: &str,
    invite: Pdu,
) -> Result<Pdu, MatrixError> {
    let mut keys = Vec::from(PREVIEW.map(|event_type| (event_type, "")));
    keys.push((MEMBER, invite.sender()));
    let preview = member.entries(&keys).await?;
    deliver(matrix, invited, &invite, &preview).await
}

/// What the member's own state forbids may still be allowed: a resident can vouch for a join of a
/// restricted room, and may have an invite that the feed has not brought yet.
async fn change_own(
    matrix: &Matrix,
    member: &Member,
    draft: Draft,
    txn_id: Option<&str>,
) -> Result<Pdu, MatrixError> {
    let (room_id, user) = (member.room_id(), &draft.sender);
    let content = json::canonical(draft.content.as_bytes()).unwrap_or_default();
    let membership = json::get(&content, "membership").and_then(json::string);
    let change = membership.as_deref().and_then(Change::named);
    let inviters = matrix.inviters(room_id, user);
    let may_pass = |change: &Change| *change == Change::Join || !inviters.is_empty();
    match (member.send(draft.clone(), txn_id).await, change.filter(may_pass)) {
        (Err(MemberError::Forbidden(_)), Some(change)) => {
            let residents = member.residents().into_iter();
            let via = Vec::from_iter(residents.chain(inviters));
            let mark = member.transaction_of(&draft, txn_id)?;
            Ok(change_through(matrix, &via, room_id, user, change, &content, mark).await?.0)
        }
        (sent, _) => {
            let event = sent?;
            close_invites(matrix, room_id, user).await.map(|()| event)
        }
    }
}
