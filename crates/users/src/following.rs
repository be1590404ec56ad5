//! Keeping the index up with the rooms and the invites.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::OptionFuture;
use parking_lot::Mutex;
use roomstate_event::RoomId;
use roomstate_node::member::{Member, Snapshot};
use roomstate_node::rooms::Claim;
use roomstate_node::rooms::{Rooms, idle};
use roomstate_node::{JobError, RoomHandle, Summary};
use roomstate_store::Loss;
use tokio::sync::{Notify, Semaphore, watch};
use tokio::time::sleep;

use crate::host::{Host, Present, Status};
use crate::index::{Change, Index};
use crate::mark::{Mark, measure};
use crate::view::{Source, Sources};

/// How many rooms are read from disk at once, in order to be measured.
const LOADED_AT_ONCE: usize = 16;
/// A room goes stale without changing, so this often each mark's status is compared with what has been heard.
const HEARING_CHECK: Duration = Duration::from_secs(2);
/// A room that is unavailable is looked at again after this long, and then ever less often.
const FIRST_RECHECK: Duration = Duration::from_millis(500);
const LONGEST_RECHECK: Duration = Duration::from_secs(30);

/// The tasks that follow the rooms. Cheap to clone.
#[derive(Clone)]
pub(crate) struct Following {
    pub index: Index,
    rooms: Rooms,
    host: Arc<dyn Host>,
    sources: Sources,
    progress: Arc<Mutex<HashMap<RoomId, watch::Sender<Progress>>>>,
    loading: Arc<Semaphore>,
    /// A membership in a held room may have ended an invite.
    invites_may_have_ended: Arc<Notify>,
}

/// How far a room's task has come. That task knows only the room's ID, so it keeps no room loaded.
#[derive(Default)]
struct Progress {
    /// The version of the room that has been marked.
    marked: Option<Version>,
    /// Whether the last look has failed, so that the index may lack memberships of the room.
    is_unread: bool,
    /// How often the room has been looked at.
    looks: u64,
    /// Whether the room needs a new mark although it has not changed.
    is_outdated: bool,
}

/// What changes whenever a room may need a new mark.
#[derive(Clone, PartialEq)]
enum Version {
    Held { is_serving: bool, resolved: usize, waiting: usize, made_whole: usize },
    Fed { snapshot: Option<Snapshot>, is_caught_up: bool },
}

impl Version {
    fn of(room: RoomHandle) -> Self {
        let Summary { standing, resolved, waiting, made_whole, .. } = room.summary();
        Self::Held { is_serving: standing.is_serving(), resolved, waiting, made_whole }
    }

    /// The version that a mark is still good for, if its room had nothing to wait for.
    fn marked_by(Mark { extent, status, is_skipped, .. }: &Mark) -> Option<Self> {
        let (resolved, made_whole) = (extent.end, extent.made_whole);
        let version =
            Self::Held { is_serving: true, resolved, waiting: status.waiting, made_whole };
        (status.caught_up && !is_skipped && extent.fed.is_none()).then_some(version)
    }
}

impl Following {
    pub async fn start(
        rooms: Rooms,
        host: Arc<dyn Host>,
        sources: Sources,
    ) -> Result<Self, JobError> {
        let context = rooms.context();
        let losses = context.losses.all();
        let is_damaged = losses.iter().any(Loss::has_salvaged_records);
        let following = Self {
            index: Index::open(context.records.clone(), is_damaged).await?,
            rooms: rooms.clone(),
            host,
            sources,
            progress: Arc::default(),
            loading: Arc::new(Semaphore::new(LOADED_AT_ONCE)),
            invites_may_have_ended: Arc::default(),
        };
        let listener = following.clone();
        rooms.for_each_room(move |room| listener.clone().keep_noticing(room));
        following
            .room_ids()
            .into_iter()
            .chain(following.index.marked_rooms())
            .for_each(|it| following.notice(&it));
        context.stop.spawn(following.clone().follow_invites());
        context.stop.spawn(following.clone().follow_hearings());
        Ok(following)
    }

    /// The rooms that this server holds, or is a member of.
    pub fn room_ids(&self) -> Vec<RoomId> {
        let held = self.rooms.all().into_iter().map(|room| room.room_id().clone());
        held.chain(self.host.member_rooms()).collect()
    }

    /// Says that a room may have changed, or may be gone.
    pub fn notice(&self, room_id: &RoomId) {
        self.progress_of(room_id).send_modify(|_| ());
    }

    /// Waits until a room's mark has all that the room has committed by now.
    pub async fn settle(&self, room_id: &RoomId) {
        let version @ Some(_) = self.version_of(room_id) else { return };
        let mut progress = self.progress_of(room_id).subscribe();
        if progress.borrow().marked == version {
            return;
        }
        // A look that is under way may have begun before that commit.
        let enough = progress.borrow().looks + 2;
        self.notice(room_id);
        let has_all = |it: &Progress| {
            it.looks >= enough || it.marked == version || it.marked == self.version_of(room_id)
        };
        let _ = progress.wait_for(has_all).await;
    }

    /// The rooms that could not be marked when they were last looked at, as while they catch up.
    pub fn unread_rooms(&self) -> Vec<RoomId> {
        let progress = self.progress.lock();
        progress.iter().filter(|it| it.1.borrow().is_unread).map(|it| it.0.clone()).collect()
    }

    /// Has a room marked anew in a moment.
    pub fn note_outdated(&self, room_id: &RoomId) {
        self.progress_of(room_id).send_modify(|progress| progress.is_outdated = true);
    }

    fn version_of(&self, room_id: &RoomId) -> Option<Version> {
        match self.member(room_id) {
            Some(it) => {
                Some(Version::Fed { snapshot: it.snapshot(), is_caught_up: is_caught_up(&it) })
            }
            None => self.rooms.get(room_id).map(Version::of),
        }
    }

    fn member(&self, room_id: &RoomId) -> Option<Member> {
        self.host.member(room_id).filter(Member::is_in_charge)
    }

    fn progress_of(&self, room_id: &RoomId) -> watch::Sender<Progress> {
        let begin = || {
            let marked = self.index.latest_mark(room_id).and_then(|it| Version::marked_by(&it));
            let progress = watch::Sender::new(Progress { marked, ..Progress::default() });
            let task = self.clone().keep_marking(room_id.clone(), progress.clone());
            self.rooms.context().stop.spawn(task);
            progress
        };
        self.progress.lock().entry(room_id.clone()).or_insert_with(begin).clone()
    }

    async fn keep_noticing(self, room: RoomHandle) {
        let mut summaries = room.watch();
        loop {
            self.notice(room.room_id());
            if idle(summaries.changed()).await.is_err() {
                return;
            }
        }
    }

    async fn keep_marking(self, room_id: RoomId, progress: watch::Sender<Progress>) {
        let (mut notices, mut pause) = (progress.subscribe(), FIRST_RECHECK);
        let mut is_due = self.rooms.get(&room_id).is_none();
        loop {
            let moved = OptionFuture::from(self.member(&room_id).map(|it| it.until_moved()));
            let version = self.version_of(&room_id);
            if is_due || progress.borrow().marked != version {
                progress.send_modify(|it| it.is_outdated = false);
                let is_unread = !Box::pin(self.mark(&room_id)).await;
                progress.send_modify(|it| it.is_unread = is_unread);
                progress.send_modify(|it| (it.marked, it.looks) = (version, it.looks + 1));
            }
            let is_unavailable =
                self.index.latest_mark(&room_id).is_some_and(|it| it.status.unavailable.is_some());
            // A member's look fails with its residents, and nothing here changes when they are back.
            let has_failed = progress.borrow().is_unread && self.member(&room_id).is_some();
            let is_in_doubt = has_failed || is_unavailable && self.index.has_joined_user(&room_id);
            let changed =
                async { drop(notices.wait_for(|it| it.marked != self.version_of(&room_id)).await) };
            let recheck = async {
                drop(progress.subscribe().wait_for(|it| it.is_outdated || is_in_doubt).await);
                sleep(pause).await;
            };
            (is_due, pause) = tokio::select! {
                () = changed => (false, FIRST_RECHECK),
                Some(()) = moved => (false, FIRST_RECHECK),
                () = recheck => (true, if is_unavailable || has_failed { LONGEST_RECHECK.min(2 * pause) } else { FIRST_RECHECK }),
            };
        }
    }

    /// Returns whether the room could be read.
    async fn mark(&self, room_id: &RoomId) -> bool {
        let is_loaded = self.rooms.get(room_id).is_none_or(|it| it.summary().loaded);
        let turn = if is_loaded { None } else { Some(self.loading.acquire().await) };
        let (room_id, measured) = (room_id.clone(), self.measure(room_id).await);
        drop(turn);
        let change = measured.unwrap_or_else(|error| match self.is_gone(&room_id) {
            true => Change::Gone(room_id),
            false => Change::Unavailable { room_id, reason: reason_of(error), is_skipped: false },
        });
        let is_read = !matches!(change, Change::Unavailable { .. });
        let has_own = matches!(&change, Change::Measured { own, .. } if !own.is_empty());
        // Only the disk can fail here, and that stops the server.
        let _ = self.index.save(change).await;
        if has_own {
            self.invites_may_have_ended.notify_one();
        }
        is_read
    }

    /// A room that cannot be read is not held either, but that is a known loss.
    fn is_gone(&self, room_id: &RoomId) -> bool {
        if let Some(member) = self.member(room_id) {
            return member.snapshot().is_none() && member.is_in_charge();
        }
        self.rooms.get(room_id).is_none()
            && self.rooms.context().losses.unreadable(room_id).is_none()
    }

    async fn measure(&self, room_id: &RoomId) -> Result<Change, JobError> {
        let (source, heads, status) = match self.sources.of(room_id)? {
            ref source @ Source::Member(ref member, _) => {
                let (caught_up, join) = (is_caught_up(member), self.host.basis_of(room_id));
                (source.clone(), Vec::new(), Status { caught_up, join, ..Status::default() })
            }
            Source::Resident(..) => {
                let Present { room, heads, status } = self.host.present(room_id.clone()).await?;
                (Source::Resident(room, None), heads, status)
            }
        };
        let earlier = self.index.latest_mark(room_id).map(|it| it.extent.clone());
        let known = self.index.users_in(room_id);
        let (extent, own) =
            source.run(move |view| measure(view, heads, earlier, known).boxed()).await?;
        Ok(Change::Measured { room_id: room_id.clone(), extent, status, own })
    }

    async fn follow_hearings(self) {
        let is_outdated = |room_id: &RoomId| {
            let (room, mark) = (self.rooms.get(room_id)?, self.index.latest_mark(room_id)?);
            let is_caught_up = Claim::still_holds(self.rooms.context(), room_id, &room.summary());
            Some(is_caught_up != mark.status.caught_up && self.index.has_joined_user(room_id))
        };
        loop {
            sleep(HEARING_CHECK).await;
            self.host.member_rooms().iter().for_each(|it| self.notice(it));
            let mut rooms = self.index.marked_rooms();
            rooms.retain(|it| self.member(it).is_none());
            // A membership may have been forgotten.
            rooms.iter().filter(|it| self.rooms.get(it).is_none()).for_each(|it| self.notice(it));
            rooms
                .iter()
                .filter(|it| is_outdated(it) == Some(true))
                .for_each(|it| self.note_outdated(it));
        }
    }

    async fn follow_invites(self) {
        let mut changes = self.host.watch_invites();
        loop {
            let open = self.host.invites().await;
            let mut joining = self.index.inviting_rooms();
            joining.retain(|room_id| self.host.is_joining(room_id));
            let (may_fail, may_end) =
                (!joining.is_empty(), !joining.is_empty() || !open.is_empty());
            let _ = self.index.save(Change::Invites { open, joining }).await;
            tokio::select! {
                Ok(()) = changes.changed() => {}
                () = self.invites_may_have_ended.notified(), if may_end => {}
                () = sleep(LONGEST_RECHECK), if may_fail => {}
            }
        }
    }
}

fn is_caught_up(member: &Member) -> bool {
    let status = member.status();
    !(status.stale || status.removed || member.snapshot().is_none_or(|it| it.has_gap))
}

/// The words of an error, without its status.
pub(crate) fn reason_of(error: JobError) -> String {
    roomstate_federation::MatrixError::from(error).message
}
