//! The end of a client's join whose history does not come. Its user leaves, and the next request is told why.

use std::sync::Arc;

use axum::http::StatusCode;
use futures::future::join_all;
use roomstate_event::{RoomId, ServerName};
use roomstate_federation::MatrixError;
use roomstate_matrix::Change;
use roomstate_node::Draft;
use roomstate_node::join::JoinStatus;

use crate::Server;
use crate::api::members::change_to;

/// The whole room reads this, so it says nothing of this server's settings.
const LEAVE: &str =
    r#"{"membership":"leave","reason":"This user's server could not check the room's history"}"#;

/// Runs for as long as the server does.
pub(super) async fn keep_giving_up(server: Arc<Server>) {
    let is_clients = |user: &str| server.client_api.get().is_some_and(|it| it.has_account(user));
    loop {
        let rooms = server.joins.stalls.next_overdue().await;
        let statuses = rooms.iter().filter_map(|it| server.joins.get(it).ok()?.status());
        let stalled =
            statuses.filter(|it| it.stalled && it.error.is_none() && is_clients(&it.user));
        join_all(Vec::from_iter(stalled.map(|it| give_up(&server, it)))).await;
    }
}

/// A leave that no server takes is owed. If it cannot even be stored, the join's next round leads here again.
async fn give_up(server: &Arc<Server>, status: JoinStatus) {
    let JoinStatus { room_id, user, advice, .. } = &status;
    if !matches!(server.joins.awaiting_history(room_id, user).await, Ok(Some(_))) {
        return;
    }
    tracing::warn!(room = %room_id, user, advice, "a client's join is given up, and its user leaves");
    server.joins.stalls.note_given_up(&status);
    let draft = Draft { content: LEAVE.into(), ..Change::Leave.draft(user) };
    if let Err(error) = change_to(server, room_id, draft, Vec::new(), None, None).await {
        tracing::warn!(room = %room_id, user, %error, "no server has taken that leave yet");
    }
}

/// Refuses a join that would go the way of one that has stalled, so that the room sees no row of joins and leaves.
pub(super) fn refuse_repetition(
    server: &Server,
    room_id: &RoomId,
    via: &[ServerName],
) -> Result<(), MatrixError> {
    let status = server.joins.get(room_id).ok().and_then(|it| it.status());
    let stalled = status.filter(|it| it.stalled && via.contains(&it.sender));
    let advice = stalled.and_then(|it| it.advice);
    match advice.or_else(|| server.joins.stalls.tell_given_up(room_id, via)) {
        Some(advice) => {
            let message = format!("this server has failed to join that room: {advice}");
            Err(MatrixError::new(StatusCode::BAD_GATEWAY, "M_UNABLE_TO_AUTHORISE_JOIN", message))
        }
        None => Ok(()),
    }
}
