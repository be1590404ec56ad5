//! Deleting a room from all of a server's parts.

use std::sync::Arc;

use roomstate_event::RoomId;
use roomstate_federation::MatrixError;
use roomstate_node::join::JoinError;
use roomstate_node::{JobError, errors};
use roomstate_store::{Database, forget_room};

use super::Server;

impl Server {
    /// Deletes a room, its parked events and its join, and refuses the room from now on.
    pub(crate) async fn delete_room(self: &Arc<Self>, room_id: &RoomId) -> Result<(), MatrixError> {
        let _no_join = self.joins.pause_for_deletion().await;
        self.forget_join(room_id).await?;
        let (rooms, id) = (self.rooms.clone(), room_id.clone());
        errors::blocking_job(move || rooms.delete(&id)).await?;
        self.clear_deleted(room_id).await
    }

    /// Forgets that a room was deleted, so that a replica may hand it over. Says whether it was.
    pub(crate) async fn undelete_room(&self, room_id: &RoomId) -> Result<bool, MatrixError> {
        let _no_deletion = self.joins.pause_for_deletion().await;
        let (rooms, room_id) = (self.rooms.clone(), room_id.clone());
        let was_deleted = errors::blocking_job(move || rooms.undelete(&room_id)).await?;
        if was_deleted {
            self.replicas.reread_room_lists();
        }
        Ok(was_deleted)
    }

    /// Carries out the deletions that have come back from a replica, and their undoing.
    pub(crate) async fn follow_deletions(self: &Arc<Self>) -> Result<(), MatrixError> {
        let files = self.context.room_files.clone();
        let follow = move || files.follow_marks().map_err(errors::unavailable);
        let (are_some_undone, due) = errors::blocking(follow).await?;
        if are_some_undone {
            self.replicas.reread_room_lists();
        }
        for room_id in due {
            let _no_join = self.joins.pause_for_deletion().await;
            let (rooms, id) = (self.rooms.clone(), room_id.clone());
            if errors::blocking_job(move || rooms.delete_if_ended(&id)).await? {
                self.forget_join(&room_id).await?;
                self.clear_deleted(&room_id).await?;
            }
        }
        Ok(())
    }

    /// Keeps all that the server has from the deletions that it has not heard of. It blocks.
    pub(crate) fn mark_rooms(&self, are_given_up: bool) -> Result<(), JobError> {
        let (parked, replicas) = (self.intake.parked.rooms(), self.settings().replica_names());
        let marked = self.context.room_files.mark_all(parked, replicas, are_given_up);
        marked.map_err(JobError::unavailable)
    }

    async fn forget_join(&self, room_id: &RoomId) -> Result<(), JoinError> {
        match self.joins.forget(room_id).await {
            Err(JoinError::NotFound) => Ok(()),
            forgotten => forgotten,
        }
    }

    async fn clear_deleted(self: &Arc<Self>, room_id: &RoomId) -> Result<(), MatrixError> {
        self.matrix.forget_invites_to(room_id).await?;
        let (server, room_id) = (self.clone(), room_id.clone());
        errors::blocking(move || {
            server.matrix.forget(&room_id);
            server.users.get().inspect(|users| users.note_deleted(&room_id));
            server.intake.parked.remove(&server.intake.parked.of_room(&room_id))?;
            server.records().transact(|records| forget_room(records, &room_id))?;
            if !server.records().transact(Database::scrub)? {
                server.replicas.scrub_records_soon();
            }
            Ok(())
        })
        .await
    }
}
