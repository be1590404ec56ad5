//! Looking for damage in a large room's log, which a restart does not read.

use super::{LiveRoom, Priority, RoomHandle};

/// Reads the whole log once after each load, in jobs that give way to all others. Damage that it
/// finds is a known loss, as if any other job had met it.
pub async fn keep_checking_log(room: RoomHandle) {
    let mut summary = room.watch();
    while summary.wait_for(|summary| summary.has_unchecked_records).await.is_ok() {
        let check = |room: &mut LiveRoom| Ok(room.log_mut().check_some_records()?);
        let _ = room.run_admitted(Priority::Bulk, 1, check).await;
    }
}
