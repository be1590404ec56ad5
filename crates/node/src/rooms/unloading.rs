//! The two tasks that load the rooms which have something to do, and unload those that are idle.

use std::time::Duration;

use futures::{StreamExt, stream};
use roomstate_protocol::Timers;
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::handle::Urgency;
use super::{IdleNote, LiveRoom, RoomHandle, Rooms};
use crate::JobError;

/// A thousand rooms must not be a thousand threads.
const ROOMS_AT_ONCE: usize = 32;
/// With more open rooms than this, one is idle after a part of the usual time.
const CROWDED: usize = 128;
/// That part. The open rooms are also looked through so often in the usual time.
const HASTE: u32 = 40;
/// With twice as many open rooms, only one more is loaded in this time, so that unloading keeps up. The
/// allocator would keep the memory of a peak for good.
const CROWDED_PAUSE: Duration = Duration::from_millis(2);

/// Loads the rooms that are due: after a start, after a loss, and when another server has news.
pub async fn keep_loading(rooms: Rooms) {
    let (context, open_rooms) = (rooms.context(), &rooms.open_rooms);
    let (mut losses, mut loading) = (context.losses.watch(), JoinSet::new());
    let (mut next, mut has_warned) = (None, false);
    loop {
        while loading.len() < ROOMS_AT_ONCE
            && let Some(room) = next.take().or_else(|| open_rooms.take_due())
        {
            if room.is_open() || room.is_idle() || room.is_closed() {
                continue;
            }
            if let Err(error) = open_rooms.require_place(context, Urgency::Background) {
                if !std::mem::replace(&mut has_warned, true) {
                    tracing::warn!(%error, "rooms wait to be loaded");
                }
                next = Some(room);
                break;
            }
            let room = room.held();
            room.open();
            loading.spawn(async move { drop(room.load().await) });
            if open_rooms.count() > 2 * CROWDED {
                sleep(CROWDED_PAUSE).await;
            }
        }
        tokio::select! {
            biased;
            Ok(()) = losses.changed() => rooms.all().iter().for_each(|room| _ = room.is_idle()),
            Some(_) = loading.join_next() => {}
            () = sleep(*Timers::DEFAULT.retry.start()), if next.is_some() => {}
            () = open_rooms.has_due.notified() => {}
        }
    }
}

/// Unloads each room that has not been used for a while, and that `describe` finds idle.
pub(crate) async fn keep_unloading<D>(rooms: Rooms, describe: D)
where
    D: Fn(&RoomHandle, &mut LiveRoom) -> Result<Option<IdleNote>, JobError>
        + Clone
        + Send
        + Sync
        + 'static,
{
    let usual = Duration::from_millis(rooms.context().settings.limits.idle_room_ms);
    let mut additions = rooms.additions();
    loop {
        while !rooms.unloads() {
            let _ = additions.changed().await;
        }
        sleep(usual / HASTE).await;
        let patience = if rooms.count_loaded() > rooms.open_rooms.affordable(CROWDED) {
            usual / HASTE
        } else {
            usual
        };
        let unload = async |room: RoomHandle| {
            let summary = room.summary();
            // A large room takes too long to load, and the budgets for far merges are in memory alone.
            let may_be_idle =
                summary.loaded && summary.standing.is_serving() && !summary.is_large();
            if may_be_idle
                && summary.waiting + summary.skipped == 0
                && summary.turns_taken == 0
                && room.unused_for() >= Some(patience)
            {
                let (describe, handle) = (describe.clone(), room.clone());
                room.unload(move |room| describe(&handle, room)).await;
            }
        };
        stream::iter(rooms.open_rooms.all()).for_each_concurrent(ROOMS_AT_ONCE, unload).await;
        rooms.context().records.flush().await;
    }
}
