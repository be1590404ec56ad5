//! Accepting an invite that has come before its event. It is shown as soon as this server has signed it.

use roomstate_event::{Pdu, RoomId, json};
use roomstate_federation::MatrixError;
use roomstate_matrix::{Change, change_through, inviters_ahead};
use roomstate_node::renewal::Renewed;
use roomstate_node::{AuthorError, Draft, errors};
use roomstate_protocol::Timers;
use tokio::time::timeout;

use crate::Server;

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
        && !matrix.inviters(room_id, user).is_empty()
        && server.members.in_charge(room_id).is_none();
    let Some(room) = server.rooms.get(room_id).filter(|_| is_acceptance) else {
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
        return Err(errors::unavailable(
            "the invite has yet to reach this server's copy of the room",
        ));
    }
    let (event, _) =
        change_through(matrix, &via, room_id, user, Change::Join, &content, None).await?;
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
