//! What goes when a join ends, whichever way it does.

use roomstate_event::RoomId;
use roomstate_store::remove_if_there;

use super::Joins;
use crate::member::{Successor, remove_whole_state};
use crate::{JobError, errors};

impl Joins {
    /// Erases all that a join has kept beside its record and the room: its membership and its files of the
    /// state. No redaction would reach those any more.
    pub(super) async fn clear(
        &self,
        room_id: &RoomId,
        successor: Successor,
    ) -> Result<(), JobError> {
        self.members.end(room_id, successor).await?;
        self.remove_state_files(room_id).await
    }

    /// Only the files, where the membership goes on or gives way to the next in one step.
    pub(super) async fn remove_state_files(&self, room_id: &RoomId) -> Result<(), JobError> {
        let folder = &self.rooms.context().folder;
        let (path, copy) = (folder.state_file(room_id), folder.current_state_file(room_id));
        let remove = move || remove_if_there(&path).and_then(|()| remove_whole_state(&copy));
        errors::blocking_job(move || remove().map_err(JobError::unavailable)).await
    }
}
