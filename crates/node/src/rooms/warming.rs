//! The work that a large room leaves until after its restart, so that it can serve at once.

use super::{LiveRoom, Priority, RoomHandle, idle};

/// After each load, unfolds the tries of the present state and reads the whole log, in short jobs
/// that give way to all others. Damage in the log is a known loss, as if any other job had met it.
pub async fn keep_warming_up(room: RoomHandle) {
    let mut summary = room.watch();
    while idle(summary.wait_for(|summary| summary.is_warming_up)).await.is_ok() {
        let job = |room: &mut LiveRoom| {
            room.unfold_some();
            Ok(room.log_mut().check_some_records()?)
        };
        let _ = room.run_admitted(Priority::Bulk, job).await;
    }
}
