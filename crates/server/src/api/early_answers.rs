//! Accepting an invite that has come before its event. It is shown as soon as this server has signed it.

use roomstate_event::{Pdu, RoomId, json};
use roomstate_federation::MatrixError;
use roomstate_matrix::{Change, change_through, inviters_ahead, is_invite_unfed};
use roomstate_node::member::Member;
use roomstate_node::renewal::Renewed;
use roomstate_node::{AuthorError, Draft, errors};
use roomstate_protocol::Timers;
use tokio::time::timeout;

use crate::Server;

const NOT_YET: &str = "the invite has yet to reach this server's copy of the room";

type Outcome = Result<(Pdu, usize, Option<Renewed>), MatrixError>;

/// Makes a join that our copy of the room has given a `refusal`, if its user has an open invite.
pub(super) async fn join<F: Future<Output = Outcome>>(
    server: &Server,
    room_id: &RoomId,
    (draft, txn_id): (&Draft, Option<&str>),
    refusal: MatrixError,
    send_again: impl Fn() -> F,
) -> Outcome {
    let (matrix, user) = (&server.matrix, &draft.sender);
    let content = json::canonical(draft.content.as_bytes()).unwrap_or_default();
    let is_acceptance = draft.state_key.as_ref() == Some(user)
        && json::get(&content, "membership") == Some(r#""join""#)
        && draft.condition != roomstate_node::Condition::WhileJoined
        && !matrix.inviters(room_id, user).is_empty();
    if let Some(member) = server.members.taking_part(room_id).filter(|_| is_acceptance) {
        return join_as_member(server, &member, user, send_again).await;
    }
    let is_held = is_acceptance && server.members.in_charge(room_id).is_none();
    let Some(room) = server.rooms.get(room_id).filter(|_| is_held) else {
        return Err(refusal);
    };
    let mut changes = room.watch();
    let arrival = async {
        while inviters_ahead(matrix, &room, user).await.is_ok_and(|it| it.is_awaited)
            && changes.changed().await.is_ok()
        {}
    };
    let _ = timeout(Timers::DEFAULT.matrix.invite_check, arrival).await;
    let via = inviters_ahead(matrix, &room, user).await?.takers;
    if via.is_empty() {
        return send_again().await;
    } else if txn_id.is_some() {
        return Err(errors::unavailable(NOT_YET));
    }
    let was_young = matrix.has_young_invite(room_id, user);
    let (event, _) =
        match change_through(matrix, &via, room_id, user, Change::Join, &content, None).await {
            Err(refusal) if was_young && refusal.status == 403 => {
                return Err(errors::unavailable(NOT_YET));
            }
            joined => joined?,
        };
    let copied = server.replicas().save_copies(&[event.to_json().into()]).await;
    let copies = copied.map_err(|cause| AuthorError::EventLeft { cause, event_id: event.id() })?;
    let id = event.id();
    let resolved = async {
        let look = move |room: &mut roomstate_node::LiveRoom| Ok(room.position(&id).is_some());
        while !room.run(roomstate_node::Priority::Join, look).await?
            && changes.changed().await.is_ok()
        {}
        Ok((event, copies, None))
    };
    let late = |_| {
        errors::unavailable("the inviter has taken the join, and its ancestors have yet to come")
    };
    timeout(Timers::DEFAULT.join.join_request, resolved).await.map_err(late)?
}

/// A member's refusal is also the inviter's, which may not have stored its own invite yet.
async fn join_as_member<F: Future<Output = Outcome>>(
    server: &Server,
    member: &Member,
    user: &str,
    send_again: impl Fn() -> F,
) -> Outcome {
    let is_unfed = async || is_invite_unfed(&server.matrix, member, user).await;
    let arrival = async {
        while let moved = member.until_moved()
            && is_unfed().await.unwrap_or(false)
        {
            moved.await;
        }
    };
    let _ = timeout(Timers::DEFAULT.matrix.invite_check, arrival).await;
    let was_unfed = is_unfed().await?;
    match send_again().await {
        Err(refusal) if was_unfed && refusal.status == 403 => Err(errors::unavailable(NOT_YET)),
        sent => sent,
    }
}
