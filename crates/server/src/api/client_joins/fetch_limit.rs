//! The limit on the history that a client's join has this server fetch, if no witness vouches for it.
//!
//! No contact's word on a room's size is taken. The pull stops at the limit, and the join is then given up.

use std::sync::Arc;

use roomstate_event::RoomId;
use roomstate_federation::MatrixError;
use roomstate_matrix::{Change, change_through, owe_leave};
use roomstate_node::JobError;
use roomstate_node::join::SavedJoin;
use roomstate_protocol::Timers;
use roomstate_protocol::join::ChosenBy;
use roomstate_store::tables::CLIENT_JOINS;

use crate::Server;

/// Refuses a room that has turned out too large, so that it is not tried again and again.
pub(super) async fn require_not_too_large(
    server: &Server,
    room_id: &RoomId,
) -> Result<(), MatrixError> {
    let (key, most) = (room_id.clone(), server.settings().client.fetched_events);
    let row = server.records().run(move |it| it.get(CLIENT_JOINS, key.as_bytes())).await?;
    let size = row.and_then(|it| it.try_into().ok()).map_or(0, u64::from_be_bytes);
    if size <= most {
        return Ok(());
    }
    Err(MatrixError::forbidden(format!(
        "that room has over {most} events, which this server fetches only for its operator. \
         The operator can join the room, name witnesses, or raise `client.fetched_events`"
    )))
}

/// Keeps a room's history from coming beyond the limit, for as long as the result is held.
pub(super) fn impose(server: &Server, room_id: &RoomId) -> Arc<u64> {
    server.rooms.context().partial_rooms.limit(room_id, server.settings().client.fetched_events)
}

/// Holds a client's join to the limit, also across a restart.
pub(super) async fn watch(server: &Arc<Server>, room_id: &RoomId) -> Result<(), JobError> {
    if fetching_join(server, room_id).is_some() {
        store(server, room_id, Some(0)).await?;
        server.spawn(enforce(server.clone(), impose(server, room_id), room_id.clone()));
    }
    Ok(())
}

/// Watches the joins that a restart has interrupted.
pub(super) async fn resume(server: Arc<Server>) {
    let list = server.records().run(|records| {
        let mut rooms = Vec::new();
        records.each(CLIENT_JOINS, |key, size| {
            rooms.extend(str::from_utf8(key).ok().filter(|_| size == [0; 8]).map(RoomId::from));
        })?;
        Ok(rooms)
    });
    for room_id in list.await.unwrap_or_default() {
        server.spawn(enforce(server.clone(), impose(&server, &room_id), room_id));
    }
}

async fn enforce(server: Arc<Server>, limit: Arc<u64>, room_id: RoomId) {
    while let Some(SavedJoin { status, residents, .. }) = fetching_join(&server, &room_id) {
        let held = server.rooms.get(&room_id).map_or(0, |it| it.summary().resolved as u64);
        let size = status.entries.max(status.events_fetched).max(held);
        if size <= *limit {
            tokio::time::sleep(Timers::DEFAULT.retry_hint).await;
            continue;
        }
        tracing::warn!(room = %room_id, status.user, "a join is over `client.fetched_events`, and is given up");
        let (via, user) = ([vec![status.sender], residents].concat(), &status.user);
        // Once the join is forgotten, nothing else would remember that its user has to leave.
        let owing = || owe_leave(&server.matrix, (&room_id, user), status.event_id, via.clone());
        while let Some(pause) = owing().await.err().and_then(|it| it.retry_after()) {
            tokio::time::sleep(pause).await;
        }
        // Only the disk can fail here, and that stops the server.
        let _ = store(&server, &room_id, Some(size)).await;
        let _ = server.joins.forget(&room_id).await;
        let leaving =
            change_through(&server.matrix, &via, &room_id, user, Change::Leave, "{}", None);
        if let Err(error) = leaving.await {
            tracing::warn!(room = %room_id, user, %error, "other servers still list the user");
        }
        return;
    }
    let _ = store(&server, &room_id, None).await;
}

/// Only the operator's witnesses lift the limit. A user who picks the room picks its notaries too, and since the check
/// on those must not be cut short, the whole join is given up.
fn fetching_join(server: &Server, room_id: &RoomId) -> Option<SavedJoin> {
    let saved = server.joins.get(room_id).ok()?.saved()?;
    let is_limited =
        saved.status.witnesses.is_empty() || saved.status.chosen_by == Some(ChosenBy::Room);
    (server.joins.is_fetching(room_id) && is_limited).then_some(saved)
}

async fn store(server: &Server, room_id: &RoomId, size: Option<u64>) -> Result<(), JobError> {
    let key = room_id.clone();
    let write = server.records().run(move |records| match size {
        Some(size) => records.put(CLIENT_JOINS, key.as_bytes(), &size.to_be_bytes()),
        None => records.delete(CLIENT_JOINS, key.as_bytes()),
    });
    write.await
}
