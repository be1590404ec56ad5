//! Keeping the index up with the rooms and the invites.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use roomstate_event::RoomId;
use roomstate_node::rooms::Rooms;
use roomstate_node::{JobError, LiveRoom, Priority, RoomHandle, Standing};
use roomstate_store::Cause;
use tokio::sync::{Notify, Semaphore, watch};
use tokio::time::sleep;

use crate::host::{Host, Present};
use crate::index::{Change, Index};
use crate::mark::Extent;

/// How many rooms are read from disk at once, in order to be measured.
const LOADED_AT_ONCE: usize = 16;
/// A room that is stale or unavailable is looked at again after this long, and then ever less often.
const FIRST_RECHECK: Duration = Duration::from_millis(500);
const LONGEST_RECHECK: Duration = Duration::from_secs(30);

/// The tasks that follow the rooms. Cheap to clone.
#[derive(Clone)]
pub(crate) struct Following {
    pub index: Index,
    rooms: Rooms,
    host: Arc<dyn Host>,
    progress: Arc<Mutex<HashMap<RoomId, watch::Sender<Progress>>>>,
    loading: Arc<Semaphore>,
    /// A membership in a held room may have ended an invite.
    invites_may_have_ended: Arc<Notify>,
}

#[derive(Default)]
struct Progress {
    /// The version of the room that has been marked.
    marked: Option<Version>,
    /// How often the room has been looked at.
    looks: u64,
    /// Whether a reader has failed since, so that the mark may be wrong.
    has_failed: bool,
}

/// What changes whenever a room may need a new mark.
#[derive(Clone, Copy, PartialEq)]
struct Version(Standing, [usize; 3]);

impl Version {
    fn of(room: &RoomHandle) -> Self {
        let summary = room.summary();
        Self(summary.standing, [summary.resolved, summary.waiting, summary.made_whole])
    }
}

impl Following {
    pub async fn start(rooms: Rooms, host: Arc<dyn Host>) -> Result<Self, JobError> {
        let context = rooms.context();
        let losses = context.losses.all();
        let is_damaged = losses.iter().any(|it| it.room_id.is_none() && it.cause == Cause::Damaged);
        let following = Self {
            index: Index::open(context.records.clone(), is_damaged).await?,
            rooms: rooms.clone(),
            host,
            progress: Arc::default(),
            loading: Arc::new(Semaphore::new(LOADED_AT_ONCE)),
            invites_may_have_ended: Arc::default(),
        };
        context.stop.spawn(following.clone().follow_rooms());
        context.stop.spawn(following.clone().follow_invites());
        Ok(following)
    }

    /// Waits until a room's mark has all that the room has committed by now.
    pub async fn settle(&self, room_id: &RoomId) {
        let Some(room) = self.rooms.get(room_id) else { return };
        let (mut progress, version) = (self.progress_of(room_id).subscribe(), Version::of(&room));
        // A look that is under way may have begun before that commit.
        let enough = progress.borrow().looks + 2;
        tokio::select! {
            biased;
            _ = progress.wait_for(|it| it.marked == Some(version) || it.looks >= enough) => {}
            () = room.closed() => {}
        }
    }

    /// Has a room marked anew in a moment, although it has not changed.
    pub fn look_again(&self, room_id: &RoomId) {
        self.progress_of(room_id).send_modify(|progress| progress.has_failed = true);
    }

    fn progress_of(&self, room_id: &RoomId) -> watch::Sender<Progress> {
        self.progress.lock().entry(room_id.clone()).or_default().clone()
    }

    async fn follow_rooms(self) {
        let (mut held, stop) = (self.rooms.subscribe(), &self.rooms.context().stop);
        for room_id in self.index.marked_rooms() {
            if self.rooms.get(&room_id).is_none() {
                self.mark(&room_id).await;
            }
        }
        while let Some(room) = held.recv().await {
            let following = self.clone();
            stop.spawn(async move {
                tokio::select! {
                    () = following.follow_room(&room) => {}
                    () = room.closed() => {}
                }
                if room.is_removed() {
                    following.progress.lock().remove(room.room_id());
                    following.mark(room.room_id()).await;
                }
            });
        }
    }

    async fn follow_room(&self, room: &RoomHandle) {
        let (mut summaries, room_id, mut pause) = (room.watch(), room.room_id(), FIRST_RECHECK);
        loop {
            let (version, progress) = (Version::of(room), self.progress_of(room_id));
            progress.send_modify(|it| it.has_failed = false);
            let turn = if room.summary().loaded { None } else { Some(self.loading.acquire().await) };
            self.mark(room_id).await;
            drop(turn);
            progress.send_modify(|it| (it.marked, it.looks) = (Some(version), it.looks + 1));
            let is_stale = self.index.latest_mark(room_id).is_some_and(|it| !it.status.caught_up);
            let changed = async {
                while Version::of(room) == version && summaries.changed().await.is_ok() {}
            };
            let is_in_doubt = is_stale && self.index.has_joined_user(room_id);
            let recheck = async {
                let _ = progress.subscribe().wait_for(|it| it.has_failed || is_in_doubt).await;
                sleep(pause).await;
            };
            tokio::select! {
                () = changed => pause = FIRST_RECHECK,
                () = recheck => pause = LONGEST_RECHECK.min(2 * pause),
            }
        }
    }

    async fn mark(&self, room_id: &RoomId) {
        let (room_id, measured) = (room_id.clone(), self.measure(room_id).await);
        let change = measured.unwrap_or_else(|error| match self.is_gone(&room_id) {
            true => Change::Gone(room_id),
            false => Change::Unavailable { room_id, reason: reason_of(error), is_skipped: false },
        });
        let has_own = matches!(&change, Change::Measured { own, .. } if !own.changed.is_empty());
        // Only the disk can fail here, and that stops the server.
        let _ = self.index.save(change).await;
        if has_own {
            self.invites_may_have_ended.notify_one();
        }
    }

    /// A room that cannot be read is not held either, but that is a known loss.
    fn is_gone(&self, room_id: &RoomId) -> bool {
        self.rooms.get(room_id).is_none() && self.rooms.context().losses.unreadable(room_id).is_none()
    }

    async fn measure(&self, room_id: &RoomId) -> Result<Change, JobError> {
        let Present { room, heads, status } = self.host.present(room_id.clone()).await?;
        let earlier = self.index.latest_mark(room_id);
        let measure = move |room: &mut LiveRoom| {
            Extent::measure(room, &heads, earlier.as_ref().map(|it| &it.extent))
        };
        let (extent, own) = room.run_admitted(Priority::Live, measure).await?;
        Ok(Change::Measured { room_id: room_id.clone(), extent, status, own })
    }

    async fn follow_invites(self) {
        let mut changes = self.host.watch_invites();
        loop {
            let open = self.host.invites().await;
            let mut joining = self.index.inviting_rooms();
            joining.retain(|room_id| self.host.is_joining(room_id));
            let may_fail = !joining.is_empty();
            let _ = self.index.save(Change::Invites { open, joining }).await;
            tokio::select! {
                Ok(()) = changes.changed() => {}
                () = self.invites_may_have_ended.notified() => {}
                () = sleep(LONGEST_RECHECK), if may_fail => {}
            }
        }
    }
}

/// The words of an error, without its status.
pub(crate) fn reason_of(error: JobError) -> String {
    roomstate_federation::MatrixError::from(error).message
}
