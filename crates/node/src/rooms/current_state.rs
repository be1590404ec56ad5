//! Resolving very many forward extremities without holding up their room.
//!
//! Any member can make thousands of them. Their merge is worked out on another thread, and the room
//! only takes in the result.

use std::sync::Arc;

use roomstate_event::EventId;
use roomstate_federation::now;
use roomstate_protocol::Timers;

use super::{LiveRoom, Priority, RoomHandle, idle};
use crate::JobError;
use crate::errors::blocking_job;
use crate::pace::Pace;

/// Returns once the room remembers the state after `heads`. Work that has begun is finished even if
/// the caller stops waiting, for the sake of the next request.
pub async fn merge_beside(room: &RoomHandle, heads: Vec<EventId>) -> Result<(), JobError> {
    let turn = Arc::clone(&room.context().detached_merge).acquire_owned().await;
    let room = room.clone();
    let work = async move {
        let _turn = turn;
        let detach = move |room: &mut LiveRoom| {
            let detached = room.is_slow_to_merge(&heads)?.then(|| room.detach_merge(&heads));
            Ok((detached.transpose()?, room.incarnation()))
        };
        let (Some(detached), incarnation) = room.run(Priority::Bulk, detach).await? else {
            return Ok(());
        };
        let merge = blocking_job(move || Ok(Pace::Polite.run(|| detached.resolve()))).await?;
        let adopt = move |room: &mut LiveRoom| {
            room.require_incarnation(incarnation).map(|()| room.adopt_merge(merge))
        };
        room.run_admitted(Priority::Bulk, adopt).await
    };
    tokio::spawn(work).await.map_err(JobError::unavailable)?
}

/// Has the state of all forward extremities overrule the replay of restrictions (rule 17 of
/// `docs/protocol/present-state.md`), whenever that is too slow for a job.
pub async fn keep_checking_restrictions(room: RoomHandle) {
    let mut summary = room.watch();
    while idle(summary.wait_for(|it| it.wants_current_state)).await.is_ok() {
        if check_restrictions(&room).await.is_err() {
            tokio::time::sleep(Timers::DEFAULT.retry_hint).await;
        }
    }
}

async fn check_restrictions(room: &RoomHandle) -> Result<(), JobError> {
    let look = |room: &mut LiveRoom| Ok((room.heads(), room.end(), room.incarnation()));
    let (began, (heads, end, incarnation)) = (now().time, room.run(Priority::Live, look).await?);
    merge_beside(room, heads.clone()).await?;
    let check = move |room: &mut LiveRoom| {
        room.require_incarnation(incarnation)?;
        room.present().check_restrictions((&heads, end), began)
    };
    room.run_admitted(Priority::Live, check).await
}

#[cfg(test)]
mod tests {
    use roomstate_event::Template;

    use super::*;
    use crate::rooms::test_room::{append, ban, open, opening};

    const BANS: usize = 1700;

    #[tokio::test]
    async fn no_job_merges_thousands_of_restrictions_to_check_them() {
        let (_folder, room, key) = open(&[]);
        let fill = move |room: &mut LiveRoom| {
            opening().into_iter().for_each(|it| _ = append(room, &key, it));
            let fork = room.heads();
            for user in (0..BANS).map(|it| format!("@u{it}:b.example")) {
                append(room, &key, Template { prev_events: fork.clone(), ..ban(&user) });
            }
            Ok(())
        };
        room.run(Priority::Live, fill).await.unwrap();
        let look = |room: &mut LiveRoom| {
            let in_force = room.present().parents()?.len() + room.present().restrictions()?.len();
            Ok((in_force, room.has_resolved(&room.heads())?))
        };
        assert_eq!(room.run(Priority::Live, look).await.unwrap(), (BANS, false));
        tokio::spawn(keep_checking_restrictions(room.clone()));
        drop(room.watch().wait_for(|it| !it.wants_current_state).await);
        assert_eq!(room.run(Priority::Live, look).await.unwrap(), (BANS, true));
    }
}
