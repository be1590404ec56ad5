//! Erasing the events that a join's record quotes, once a redaction reaches them.

use roomstate_event::{EventId, Pdu};
use roomstate_protocol::Timers;
use tokio::sync::Mutex;
use tokio::time::sleep;

use super::{Join, SavedJoin};
use crate::member::Member;
use crate::rooms::{Rooms, idle, member_erasures};
use crate::{JobError, LiveRoom, Priority, Records, RoomHandle, errors};

/// Follows the redactions in a member's timeline, for as long as the join quotes any words.
pub(super) async fn follow_member(
    join: &Join,
    member: &Member,
    records: &Records,
    turn: &Mutex<()>,
) {
    // Finding the quoted events would slow a start with many rooms, and few rooms have an erasure.
    let (moved, room_id) = (member.until_timeline_moves(), join.room_id.clone());
    let turn = turn.lock().await;
    let has_erasures = records.run(move |it| member_erasures::exist(it, &room_id)).await;
    drop(turn);
    if has_erasures.is_ok_and(|it| !it) {
        moved.await;
    }
    while let Some(quoted) = erasable(join) {
        let (moved, member) = (member.until_timeline_moves(), member.clone());
        let find = move || {
            let mut redacted = Vec::new();
            for event in quoted {
                let is_redacted = member.has_redacted(&event).map_err(JobError::unavailable)?;
                redacted.extend(is_redacted.then(|| event.id()));
            }
            Ok(redacted)
        };
        let Ok(redacted) = errors::blocking_job(find).await else { return };
        erase(join, &redacted, records).await;
        moved.await;
        sleep(Timers::DEFAULT.disk.scrub_delay).await;
    }
}

/// The same for the join's room, whenever that is held.
pub(super) async fn follow_room(join: &Join, rooms: &Rooms) {
    loop {
        let room = rooms.once_held(&join.room_id).await;
        tokio::select! {
            () = room.whenever_loaded(|| follow(join, &room, &rooms.context().records)) => {}
            () = room.closed() => {}
        }
        if erasable(join).is_none() {
            return;
        }
    }
}

async fn follow(join: &Join, room: &RoomHandle, records: &Records) {
    let mut summary = room.watch();
    while let Some(quoted) = erasable(join) {
        summary.mark_unchanged();
        let find = move |room: &mut LiveRoom| {
            Ok(Vec::from_iter(quoted.iter().filter(|it| room.is_erased(it)).map(Pdu::id)))
        };
        if let Ok(redacted) = room.run_admitted(Priority::Live, find).await {
            erase(join, &redacted, records).await;
            let _ = idle(summary.changed()).await;
        }
        sleep(Timers::DEFAULT.disk.scrub_delay).await;
    }
}

fn erasable(join: &Join) -> Option<Vec<Pdu>> {
    Some(join.saved()?.erasable_events()).filter(|events| !events.is_empty())
}

async fn erase(join: &Join, redacted: &[EventId], records: &Records) {
    if !redacted.is_empty() && join.save(|it: &mut SavedJoin| it.erase(redacted)).await.is_ok() {
        records.scrub().await;
    }
}
