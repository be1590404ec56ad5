//! Ending the replicas' refusal of a deleted room that one of them has joined, or none could save a copy of its
//! events. [`rejoins`] has the rule.

use futures::future::join_all;
use roomstate_event::{RoomId, ServerName};
use roomstate_protocol::Timers;
use roomstate_store::rejoins;
use tokio::time::timeout;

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
        if !(self.store_rejoin(room_id, &names).await? || was_deleted) {
            return Ok(false);
        }
        self.reread_room_lists();
        // A deletion of a moment ago may not have got here yet. One that comes after the join's answer may be later
        // than the join, so that of a silent replica stands.
        let taking = join_all(names.iter().map(|name| records::take_changed_rows(self, name)));
        let _ = timeout(Timers::DEFAULT.replicas.rejoin_patience, taking).await;
        self.store_rejoin(room_id, &names).await.map(|_| true)
    }

    async fn store_rejoin(&self, room_id: &RoomId, names: &[ServerName]) -> Result<bool, JobError> {
        let (room_id, names) = (room_id.clone(), names.to_vec());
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
