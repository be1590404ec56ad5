//! The task that works on the queue behind a room's door.

use roomstate_federation::{now, sleep_until};
use roomstate_protocol::Timers;

use super::live::door::work_on_queue;
use super::{Priority, RoomHandle, idle};

/// Gives postponed events their turns and lets waiting ones expire, behind all live jobs.
pub async fn keep_resuming(room: RoomHandle) {
    let mut due = room.watch_door();
    loop {
        let time = *due.borrow_and_update();
        tokio::select! {
            biased;
            // Waiting events keep the room loaded. Their time of expiry outlasts them, and must not.
            _ = idle(due.changed()) => {}
            () = sleep_until(time) => {
                if room.run_admitted(Priority::Backlog, work_on_queue).await.is_err() {
                    sleep_until(Some(now().time + Timers::DEFAULT.retry_hint)).await;
                }
            }
        }
    }
}
