//! The task that resumes a room's postponed events, and works out their merges beside the room.

use roomstate_federation::{now, sleep_until};
use roomstate_protocol::Timers;

use super::live::door::{Begun, resume_all};
use super::{Priority, RoomHandle, idle_if};

/// Gives postponed events their turns and lets waiting ones expire, behind all live jobs.
pub async fn keep_resuming(room: RoomHandle) {
    let mut due = room.watch_door();
    loop {
        let time = *due.borrow_and_update();
        tokio::select! {
            biased;
            _ = idle_if(time.is_none(), due.changed()) => {}
            () = sleep_until(time) => match room.run_admitted(Priority::Backlog, resume_all).await {
                Ok(begun) => begun.into_iter().for_each(|it| room.spawn(finish(room.clone(), it))),
                Err(_) => sleep_until(Some(now().time + Timers::DEFAULT.retry_hint)).await,
            }
        }
    }
}

async fn finish(room: RoomHandle, merge: Begun) {
    let (mut adoption, mut priority) = (merge.work_out(room.room_id()).await, Priority::Live);
    // After a failure the room is read from disk again, and its lanes are free.
    while let Ok(Some(rest)) = room.run_admitted(priority, |room| adoption.go_on(room)).await {
        (adoption, priority) = (rest, Priority::Backlog);
    }
}
