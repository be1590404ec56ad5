//! Taking all that a replica has of each room, as a start does, while the rooms go on serving.

use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};

use futures::{StreamExt, stream};
use parking_lot::Mutex;
use roomstate_event::{RoomId, ServerName};
use roomstate_protocol::readiness::has_handed_over;
use roomstate_protocol::sync::{Report, Request};
use tokio::sync::Notify;
use tokio::time::timeout;

use super::room::RoomSync;
use super::{Syncing, TIMERS, pull};
use crate::{LiveRoom, Priority, RoomHandle};

/// How many rooms are kept loaded for this at a time.
const ROOMS_AT_ONCE: usize = 16;

/// The rooms that replicas are handing over.
#[derive(Default)]
pub(super) struct HandOvers(Mutex<HashMap<(RoomId, ServerName), Waiters>>);

type Waiters = Vec<Weak<HandOver>>;

#[derive(Default)]
struct HandOver {
    has_begun: AtomicBool,
    /// Whether the merges that wait for their turn must have had it.
    awaits_turns: bool,
    done: Notify,
}

impl Syncing {
    /// Returns once every wanted room has all that the replica had when this was called.
    pub(crate) async fn take_rooms_from(
        &self,
        replica: &ServerName,
        is_wanted: fn(&RoomHandle) -> bool,
    ) {
        let rooms =
            Vec::from_iter(self.rooms.matching(is_wanted).iter().map(|it| it.room_id().clone()));
        let take = |room_id| self.take_room_from(room_id, replica, true);
        stream::iter(rooms).for_each_concurrent(ROOMS_AT_ONCE, take).await;
    }

    /// The same for one room, in which some events may still wait for their turn.
    pub(crate) async fn take_events_from(&self, replica: &ServerName, room_id: &RoomId) {
        self.take_room_from(room_id.clone(), replica, false).await;
    }

    async fn take_room_from(&self, room_id: RoomId, replica: &ServerName, awaits_turns: bool) {
        let hand_over = Arc::new(HandOver { awaits_turns, ..HandOver::default() });
        {
            let mut all = self.hand_overs.0.lock();
            all.retain(|_, waiters| {
                waiters.retain(|it| it.strong_count() > 0);
                !waiters.is_empty()
            });
            all.entry((room_id.clone(), replica.clone()))
                .or_default()
                .push(Arc::downgrade(&hand_over));
        }
        while let Some(room) = self.rooms.get(&room_id) {
            self.room(&room).heard_from(replica, true);
            if timeout(TIMERS.sync.sync_request, hand_over.done.notified()).await.is_ok() {
                return;
            }
        }
    }
}

/// An ordinary sync, or one that leaves nothing out if the server is handing over.
pub(super) async fn sync_with(syncing: &Syncing, sync: &RoomSync, request: &Request) -> Report {
    let key = (sync.room.room_id().clone(), request.name.clone());
    let hand_overs = Vec::from_iter(
        syncing.hand_overs.0.lock().get(&key).into_iter().flatten().filter_map(Weak::upgrade),
    );
    let mut request = request.clone();
    for hand_over in &hand_overs {
        request.is_after_loss = true;
        if !hand_over.has_begun.swap(true, Ordering::AcqRel) {
            (request.cursor, request.goal) = (None, None);
        }
    }
    let report = pull::sync_with(syncing, sync, &request).await;
    if !hand_overs.is_empty() && has_handed_over(Some(report.outcome)) {
        // A room that serves takes a postponed event as held, but would not hand it on yet.
        let is_settled = |room: &mut LiveRoom| Ok(room.postponed().is_empty());
        if let Ok(is_settled) = sync.room.run_admitted(Priority::Live, is_settled).await {
            let done = hand_overs.iter().filter(|it| is_settled || !it.awaits_turns);
            done.for_each(|it| it.done.notify_one());
        }
    }
    report
}
