//! The membership events of a member's users that involve other servers.

use roomstate_event::{Pdu, json, server_of};
use roomstate_federation::MatrixError;
use roomstate_node::author::{Planner, Taker};
use roomstate_node::invite::PREVIEW;
use roomstate_node::member::{Member, MemberError};
use roomstate_node::{Condition, Draft};

use super::handshake::{Handshake, Proposal};
use super::invites::sending::{deliver, invited_server};
use super::invites::{close_answered, notices};
use super::{Change, MEMBER, Matrix, change_through};

/// Sends an `m.room.member` event as one of a member's users.
pub async fn change_as_member(
    matrix: &Matrix,
    member: &Member,
    draft: Draft,
    planner: Option<&Planner>,
) -> Result<Pdu, MatrixError> {
    let draft = match planner {
        Some(it) if !member.has_used(Some(it.transaction())).await? => {
            it.first_draft(draft).await?
        }
        _ => draft,
    };
    if let Some(invited) = invited_server(&draft, matrix.name()).map(String::from) {
        let condition = draft.condition;
        let countersign = |invite| countersign(matrix, member, &invited, (invite, condition));
        return member.send_countersigned(draft, planner, countersign).await;
    }
    let target = draft.state_key.clone().unwrap_or_default();
    if target == draft.sender {
        return change_own(matrix, member, draft, planner).await;
    }
    let is_remote = server_of(&target) != Some(matrix.name());
    let before = if is_remote { member.entry(MEMBER, &target).await? } else { None };
    let event = member.send(draft, planner).await?;
    notices::owe_as_member(matrix, member, before, &event).await?;
    Ok(event)
}

async fn countersign(
    matrix: &Matrix,
    member: &Member,
    invited: &str,
    (invite, condition): (Pdu, Condition),
) -> Result<Pdu, MatrixError> {
    let mut keys = Vec::from(PREVIEW.map(|event_type| (event_type, "")));
    keys.push((MEMBER, invite.sender()));
    let preview = member.entries(&keys).await?;
    deliver(matrix, invited, (&invite, condition), &preview).await
}

/// What the member's own state forbids may still be allowed: a resident can vouch for a join of a
/// restricted room, and may have an invite that the feed has not brought yet.
async fn change_own(
    matrix: &Matrix,
    member: &Member,
    draft: Draft,
    planner: Option<&Planner>,
) -> Result<Pdu, MatrixError> {
    let (room_id, user) = (member.room_id(), &draft.sender);
    let content = json::canonical(draft.content.as_bytes()).unwrap_or_default();
    let membership = json::get(&content, "membership").and_then(json::string);
    let change = membership.as_deref().and_then(Change::named);
    let transaction = planner.map(Planner::transaction);
    if let Some(planner) = planner
        && !member.has_used(transaction).await?
        && let Some(event) = hand_over_again(matrix, member, planner, &draft, change).await?
    {
        return Ok(list(member, Some(planner), event).await);
    }
    let inviters = matrix.inviters(room_id, user);
    // A resident's template knows nothing of the condition.
    let may_pass = |change: &Change| {
        draft.condition != Condition::WhileJoined
            && (*change == Change::Join || !inviters.is_empty())
    };
    let sent = member.send(draft.clone(), planner).await;
    let is_forbidden = matches!(sent, Err(MemberError::Forbidden(_) | MemberError::Refused(..)));
    // A resident may have yet to get our own ban, and would offer a template.
    let mut own = member.unconfirmed_events().into_iter();
    let last = own.rfind(|it| it.event_type() == MEMBER && it.state_key() == Some(user));
    let is_banned_by_us =
        last.is_some_and(|it| json::get(it.content(), "membership") == Some(r#""ban""#));
    match change.filter(may_pass) {
        Some(change)
            if is_forbidden && !is_banned_by_us && !may_have_event(member, planner).await? =>
        {
            let mut via = Vec::from_iter(member.residents().into_iter().chain(inviters));
            if let Some(planner) = planner {
                let failed = planner.failed_takers().await?;
                via.sort_by_key(|name| failed.contains(name));
            }
            let taken = change_through(matrix, &via, room_id, user, change, &content, planner);
            // A witness may have our own event, although the others have refused it.
            let taken = taken.await.map_err(|error| match &sent {
                Err(MemberError::Refused(id, _)) if !error.has("event_id") => {
                    error.with("event_id", id.to_string())
                }
                _ => error,
            });
            Ok(list(member, planner, taken?.0).await)
        }
        _ => {
            let event = sent?;
            close_answered(matrix, &event).await.map(|()| event)
        }
    }
}

/// A witness may have an event that the others have refused, or of which only the plan is left.
async fn may_have_event(member: &Member, planner: Option<&Planner>) -> Result<bool, MatrixError> {
    let Some(planner) = planner else { return Ok(false) };
    Ok(member.has_used(Some(planner.transaction())).await? || planner.earlier().await?.is_some())
}

/// The event that an earlier request has handed to a resident, once that resident has taken it.
async fn hand_over_again(
    matrix: &Matrix,
    member: &Member,
    planner: &Planner,
    draft: &Draft,
    change: Option<Change>,
) -> Result<Option<Pdu>, MatrixError> {
    let Some((plan, change)) = planner.earlier().await?.zip(change) else { return Ok(None) };
    let Some(Taker { name, runs_roomstate }) = plan.clone().into_taker() else { return Ok(None) };
    let (room_id, user) = (member.room_id(), &draft.sender);
    let event = planner.follow(&plan)?;
    let handshake = Handshake { matrix, resident: &name, room_id, user, change };
    let proposal = Proposal { event, by_roomstate: runs_roomstate };
    handshake.send_planned(planner, proposal, false).await.map(Some)
}

/// Lists an event that a resident has taken, in place of its plan. The feed might pass it over.
async fn list(member: &Member, planner: Option<&Planner>, event: Pdu) -> Pdu {
    if let Some(planner) = planner
        && member.note_taken(planner.transaction(), event.id()).await.is_ok()
    {
        let _ = planner.discard().await;
    }
    event
}
