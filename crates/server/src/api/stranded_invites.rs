//! The invites in the state of a room that this server has left. Nobody tells it when they end.

use std::sync::Arc;

use roomstate_event::{RoomId, ServerName};
use roomstate_node::rooms::{remaining_with_power_over, remaining_without_us};
use roomstate_node::{JobError, Priority};
use roomstate_protocol::Timers;

use crate::Server;

const ASKED: usize = 4;

/// The servers with which a room has gone on, if this one has left it.
pub(super) async fn remaining_servers(
    server: &Server,
    room_id: &RoomId,
) -> Result<Vec<ServerName>, JobError> {
    match (server.members.in_charge(room_id), server.rooms.get(room_id)) {
        (Some(member), _) => Ok(member.ending().map(|_| member.residents()).unwrap_or_default()),
        (None, Some(room)) => room.run(Priority::Bulk, remaining_without_us).await,
        (None, None) => Ok(Vec::new()),
    }
}

/// Whose word ends a user's invite: a former member's witnesses, or servers that could take it back anyway.
async fn trusted_servers(
    server: &Server,
    room_id: &RoomId,
    user: String,
) -> Result<Vec<ServerName>, JobError> {
    match (server.members.in_charge(room_id), server.rooms.get(room_id)) {
        (Some(member), _) => Ok(member.witnesses().filter(|_| member.ending().is_some()).collect()),
        (None, Some(room)) => {
            room.run(Priority::Bulk, move |it| remaining_with_power_over(it, &user)).await
        }
        (None, None) => Ok(Vec::new()),
    }
}

/// Asks from time to time.
pub(crate) async fn keep_asking(server: Arc<Server>) {
    loop {
        tokio::time::sleep(Timers::DEFAULT.matrix.stranded_invite_looks).await;
        let Some(users) = server.users.get() else { continue };
        for (user, room_id, invite) in users.unheard_invites() {
            let mut servers =
                trusted_servers(&server, &room_id, user.clone()).await.unwrap_or_default();
            servers.truncate(ASKED);
            if roomstate_matrix::has_ended_at(&server.matrix, &servers, &room_id, (&user, invite))
                .await
            {
                // Only the disk can fail here, and that stops the server.
                let _ = users.note_declined(&user, &room_id, invite).await;
            }
        }
    }
}
