//! Removes what was redacted from a room's file.

use std::sync::Arc;

use roomstate_protocol::Timers;
use roomstate_store::Database;

use super::{Context, LiveRoom, Priority, RoomHandle, idle, idle_if};
use crate::Records;

/// Gets erased content out of a room's write-ahead log and file. `server.db` is covered too,
/// because the content may have been parked there.
pub async fn keep_scrubbing(room: RoomHandle, records: Records) {
    let mut summary = room.watch();
    while idle(summary.wait_for(|summary| summary.needs_scrub)).await.is_ok() {
        tokio::time::sleep(Timers::DEFAULT.disk.scrub_delay).await;
        // The room's file comes last, because scrubbing it withdraws the request.
        if records.run(Database::scrub).await.unwrap_or(false) {
            let _ = room.run_admitted(Priority::Live, |room| Ok(room.log_mut().scrub()?)).await;
        }
    }
}

/// Removes the damaged copies of a room's file and of `server.db`, once their loss is accepted and the
/// room has obeyed a redaction. Until then they may hold the only copy of an event.
pub async fn keep_removing_damaged_copies(room: RoomHandle, context: Arc<Context>) {
    let (mut summary, mut losses) = (room.watch(), context.losses.watch());
    // A repair keeps the copy before it names the loss, so this must be a job of the room.
    let remove = |room: &mut LiveRoom| {
        let (files, owners) = (&room.context.room_files, [Some(room.room_id()), None]);
        if room.has_obeyed_redaction() {
            owners.into_iter().try_for_each(|it| files.remove_accepted_copies(it))?;
        }
        Ok((owners.into_iter().any(|it| files.has_damaged_copy(it)), room.has_obeyed_redaction()))
    };
    while summary.wait_for(|summary| summary.loaded).await.is_ok() {
        losses.mark_unchanged();
        let (has_copy, has_redacted) =
            room.run_admitted(Priority::Bulk, remove).await.unwrap_or((true, true));
        let news = async {
            tokio::select! {
                _ = losses.changed() => {}
                _ = summary.changed(), if has_copy => {}
            }
        };
        // Accepting a loss loads no room, so one that has a copy to remove then stays loaded.
        idle_if(!(has_copy && has_redacted), news).await;
        tokio::time::sleep(Timers::DEFAULT.disk.scrub_delay).await;
    }
}
