//! Removes what was redacted from a room's file.

use roomstate_protocol::Timers;
use roomstate_store::Database;

use super::{Priority, RoomHandle};
use crate::Records;

/// Gets erased content out of a room's write-ahead log and file. `server.db` is covered too,
/// because the content may have been parked there.
pub async fn keep_scrubbing(room: RoomHandle, records: Records) {
    let mut summary = room.watch();
    while summary.wait_for(|summary| summary.needs_scrub).await.is_ok() {
        tokio::time::sleep(Timers::DEFAULT.scrub_delay).await;
        // The room's file comes last, because scrubbing it withdraws the request.
        if records.run(Database::scrub).await.unwrap_or(false) {
            let _ = room.run_admitted(Priority::Live, |room| Ok(room.log_mut().scrub()?)).await;
        }
    }
}
