//! Ending the replicas' refusal of a deleted room that one of them has joined, or none could save a copy of its
//! events. [`rejoins`] has the rule.

use roomstate_event::{RoomId, ServerName};
use roomstate_store::rejoins;

use super::{Replicas, records};
use crate::{JobError, errors};

impl Replicas {
    /// Records a join, and says whether it ends any deletion. The room `was_deleted` here, or else perhaps elsewhere.
    pub(crate) async fn note_joined(
        &self,
        room_id: &RoomId,
        was_deleted: bool,
    ) -> Result<bool, JobError> {
        let names = self.0.context.settings.replica_names();
        if names.is_empty() {
            return Ok(was_deleted);
        }
        let is_rejoin = self.store_rejoin(room_id, names.clone()).await? || was_deleted;
        if is_rejoin {
            self.reread_room_lists();
        }
        // A deletion of a moment ago may not have got here yet. The join does not wait for a silent replica.
        for name in names.into_iter().filter(|_| is_rejoin) {
            let (replicas, room_id) = (self.clone(), room_id.clone());
            self.0.context.stop.spawn(async move {
                if records::take_changed_rows(&replicas, &name).await.is_ok() {
                    // The others may have deleted the room again by now. A failure stops the server.
                    let _ = replicas.store_rejoin(&room_id, vec![name]).await;
                }
            });
        }
        Ok(is_rejoin)
    }

    async fn store_rejoin(
        &self,
        room_id: &RoomId,
        names: Vec<ServerName>,
    ) -> Result<bool, JobError> {
        let room_id = room_id.clone();
        self.0.context.records.run(move |it| rejoins::note(it, &room_id, &names)).await
    }
}

/// An old disk lacks its own later deletions until it has heard the replicas.
pub(super) async fn keep_following(replicas: Replicas) {
    let context = &replicas.0.context;
    while !replicas.all().is_empty() {
        replicas.until_heard().await;
        let context = context.clone();
        let mark = move || {
            let (name, replicas) = (&context.settings.name, context.settings.replica_names());
            context.room_files.mark_rejoined(name, &replicas).map_err(JobError::unavailable)
        };
        // A failure stops the server.
        if let Ok(true) = errors::blocking_job(mark).await {
            let _ = replicas.host().follow_deletions().await;
        }
        replicas.0.new_rejoins.notified().await;
    }
}
