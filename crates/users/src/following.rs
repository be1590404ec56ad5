//! Keeping the index up with the rooms and the invites.

use std::collections::{BTreeSet, HashMap, HashSet};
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
use tokio::sync::{Notify, Semaphore, watch};
use tokio::time::sleep;

use crate::host::{Host, Present, Status, reason_of};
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
    /// Why the last look has failed. The room's mark is then older than `marked`.
    failure: Option<JobError>,
    /// Whether a request waits for another look.
    is_wanted: bool,
    /// The users whose entries a member's next look has to prove.
    sought: BTreeSet<String>,
    /// Those whose entries have been proven since the member's timeline began.
    proven: HashSet<String>,
    /// How often the room has been looked at.
    looks: u64,
    /// Whether the room needs a new mark although it has not changed.
    is_outdated: bool,
}

/// What changes whenever a room may need a new mark.
#[derive(Clone, PartialEq)]
enum Version {
    Held { is_serving: bool, resolved: usize, waiting: usize, made_whole: usize, erasures: u64 },
    Fed { snapshot: Option<Snapshot>, is_caught_up: bool, is_restored: bool },
    Absent { is_suspended: bool },
}

impl Version {
    fn of(room: RoomHandle) -> Self {
        let Summary { standing, resolved, waiting, made_whole, erasures, .. } = room.summary();
        Self::Held { is_serving: standing.is_serving(), resolved, waiting, made_whole, erasures }
    }

    /// The version that a mark is still good for, if its room had nothing to wait for.
    fn marked_by(Mark { extent, status, is_skipped, .. }: &Mark) -> Option<Self> {
        let (resolved, made_whole) = (extent.end, extent.made_whole);
        let version = Self::Held {
            is_serving: true,
            resolved,
            waiting: status.waiting,
            made_whole,
            erasures: 0,
        };
        (status.caught_up && !is_skipped && extent.fed.is_none() && extent.withheld.is_empty())
            .then_some(version)
    }
}

impl Following {
    pub async fn start(
        rooms: Rooms,
        host: Arc<dyn Host>,
        sources: Sources,
    ) -> Result<Self, JobError> {
        let context = rooms.context();
        let following = Self {
            index: Index::open(context.records.clone()).await?,
            rooms: rooms.clone(),
            host,
            sources,
            progress: Arc::default(),
            loading: Arc::new(Semaphore::new(LOADED_AT_ONCE)),
            invites_may_have_ended: Arc::default(),
        };
        // What an earlier run has heard is no evidence in this one.
        let mut unheard = following.index.marked_rooms();
        unheard.retain(|it| following.index.has_joined_user(it) && !following.is_caught_up(it));
        following.index.save(Change::Unheard(unheard)).await?;
        let listener = following.clone();
        rooms.for_each_room(move |room| listener.clone().keep_noticing(room));
        following.room_ids().iter().for_each(|it| following.notice(it));
        context.stop.spawn(following.clone().follow_invites());
        context.stop.spawn(following.clone().follow_hearings());
        Ok(following)
    }

    /// The rooms that this server holds or is a member of, and those that the index takes for such.
    pub fn room_ids(&self) -> Vec<RoomId> {
        let held = self.rooms.all().into_iter().map(|room| room.room_id().clone());
        let all = held.chain(self.host.member_rooms()).chain(self.index.marked_rooms());
        BTreeSet::from_iter(all).into_iter().collect()
    }

    /// Says that a room may have changed, or may be gone.
    pub fn notice(&self, room_id: &RoomId) {
        self.progress_of(room_id).send_modify(|_| ());
    }

    /// Waits until a room's mark has all that the room has committed by now, or says why it has not.
    pub async fn settle(&self, room_id: &RoomId) -> Result<(), JobError> {
        self.settle_for(room_id, None).await
    }

    /// The same, and the index then has a user's entry if the room's state has one.
    pub async fn settle_for(&self, room_id: &RoomId, user: Option<&str>) -> Result<(), JobError> {
        let version = self.version_of(room_id);
        let is_unknown = version == Some(Version::Absent { is_suspended: false });
        if is_unknown && self.index.latest_mark(room_id).is_none() {
            return Ok(());
        }
        let (progress, user) =
            (self.progress_of(room_id), user.filter(|it| self.may_lack(room_id, it)));
        let has_all = |it: &Progress| {
            it.failure.is_none()
                && (it.marked == version || it.marked == self.version_of(room_id))
                && user.is_none_or(|user| it.proven.contains(user))
        };
        // A look that is under way may have begun before that commit.
        for _ in 0..2 {
            let (mut looks, mut changes) = (0, progress.subscribe());
            let is_behind = progress.send_if_modified(|it| {
                let is_behind = !has_all(it);
                it.sought.extend(user.filter(|_| is_behind).map(Into::into));
                (looks, it.is_wanted) = (it.looks, it.is_wanted || is_behind);
                is_behind
            });
            if !is_behind {
                break;
            }
            let looked = changes.wait_for(|it| it.looks > looks).await;
            // Only a look at the room as it was asked for can fail a request.
            let is_members = self.member(room_id).is_some();
            let looked =
                looked.ok().filter(|it| !it.is_wanted || is_members && it.marked == version);
            looked.and_then(|it| it.failure.clone()).map_or(Ok(()), Err)?;
        }
        progress.borrow().failure.clone().map_or(Ok(()), Err)
    }

    /// Some rooms, without those that would only hold a request up: a member's next look waits for
    /// the residents that have failed its last.
    pub fn worth_settling(&self, mut rooms: Vec<RoomId>) -> Vec<RoomId> {
        let has_failed = |room_id: &RoomId| {
            self.progress.lock().get(room_id).is_some_and(|it| it.borrow().failure.is_some())
                || self.index.latest_mark(room_id).is_some_and(|it| it.is_skipped)
        };
        rooms.retain(|it| !has_failed(it) || self.member(it).is_none());
        rooms
    }

    /// The rooms that have a [failure](Self::failure_of).
    pub fn unread_rooms(&self) -> Vec<RoomId> {
        self.rooms_where(|it| it.failure.is_some() || it.marked.is_none())
    }

    /// The held rooms in which events waited when they were last looked at.
    pub fn rooms_with_waiting(&self) -> Vec<RoomId> {
        self.rooms_where(|it| matches!(it.marked, Some(Version::Held { waiting: 1.., .. })))
    }

    fn rooms_where(&self, is_wanted: impl Fn(&Progress) -> bool) -> Vec<RoomId> {
        let progress = self.progress.lock();
        progress.iter().filter(|it| is_wanted(&it.1.borrow())).map(|it| it.0.clone()).collect()
    }

    /// Why a room could not be marked when it was last looked at, or that it has yet to be.
    pub fn failure_of(&self, room_id: &RoomId) -> Option<JobError> {
        let progress = self.progress.lock().get(room_id)?.clone();
        let Progress { marked, failure, .. } = &*progress.borrow();
        let unread = || JobError::unavailable("this server is still reading its rooms");
        failure.clone().or_else(|| marked.is_none().then(unread))
    }

    /// Whether this server is a member of a room whose state may have an entry of a user that the index lacks.
    pub fn may_lack(&self, room_id: &RoomId, user: &str) -> bool {
        if self.index.room_of(user, room_id).is_some_and(|it| it.entry.held.is_some()) {
            return false;
        }
        let Some(member) = self.member(room_id) else { return self.host.is_suspended(room_id) };
        let mark = self.index.latest_mark(room_id);
        let fed =
            mark.as_ref().filter(|it| is_of(&member, it)).and_then(|it| it.extent.fed.as_ref());
        let is_proven = || self.progress_of(room_id).borrow().proven.contains(user);
        member.ending().is_none() && fed.is_none_or(|it| !it.has_all_users && !is_proven())
    }

    /// Has a room marked anew in a moment.
    pub fn note_outdated(&self, room_id: &RoomId) {
        self.progress_of(room_id).send_modify(|progress| progress.is_outdated = true);
    }

    fn version_of(&self, room_id: &RoomId) -> Option<Version> {
        Some(match (self.member(room_id), self.rooms.get(room_id)) {
            (Some(it), _) => Version::Fed {
                is_restored: it.is_restored(),
                snapshot: it.snapshot(),
                is_caught_up: is_caught_up(&it),
            },
            (None, Some(room)) => Version::of(room),
            (None, None) => Version::Absent { is_suspended: self.host.is_suspended(room_id) },
        })
    }

    /// As far as that can be told without a look.
    fn is_caught_up(&self, room_id: &RoomId) -> bool {
        match (self.member(room_id), self.rooms.get(room_id)) {
            (Some(member), _) => is_caught_up(&member),
            (None, Some(room)) => {
                Claim::still_holds(self.rooms.context(), room_id, &room.summary())
            }
            (None, None) => false,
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
            if is_due || progress.borrow().is_wanted || progress.borrow().marked != version {
                Box::pin(self.look(&room_id, &progress, version)).await;
            }
            let is_unavailable =
                self.index.latest_mark(&room_id).is_some_and(|it| it.status.unavailable.is_some());
            // Nothing here changes when a queue has emptied, or a member's residents are back.
            let has_failed = progress.borrow().failure.is_some();
            let is_in_doubt = has_failed || is_unavailable && self.index.has_joined_user(&room_id);
            let needs_look = |it: &Progress| it.is_wanted || it.marked != self.version_of(&room_id);
            let changed = async { drop(notices.wait_for(needs_look).await) };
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

    async fn look(
        &self,
        room_id: &RoomId,
        progress: &watch::Sender<Progress>,
        version: Option<Version>,
    ) {
        let mut sought = BTreeSet::new();
        let mark = self.member(room_id).zip(self.index.latest_mark(room_id));
        let goes_on = mark.is_some_and(|(member, mark)| is_of(&member, &mark));
        progress.send_modify(|it| {
            (it.is_outdated, it.is_wanted, sought) = (false, false, std::mem::take(&mut it.sought));
            if !goes_on {
                it.proven.clear();
            }
        });
        let failure = self.mark(room_id, sought.clone()).await.err();
        progress.send_modify(|it| {
            match failure {
                Some(_) => it.sought.extend(sought),
                None => it.proven.extend(sought),
            }
            (it.failure, it.marked, it.looks) = (failure, version, it.looks + 1);
        });
    }

    async fn mark(&self, room_id: &RoomId, sought: BTreeSet<String>) -> Result<(), JobError> {
        let is_loaded = self.rooms.get(room_id).is_none_or(|it| it.summary().loaded);
        let turn = if is_loaded { None } else { Some(self.loading.acquire().await) };
        let (room_id, measured) = (room_id.clone(), self.measure(room_id, sought).await);
        drop(turn);
        let (change, outcome) = match measured {
            Ok(change) => (change, Ok(())),
            Err(_) if self.is_gone(&room_id) => (Change::Gone(room_id), Ok(())),
            Err(error) => {
                let reason = reason_of(error.clone());
                let is_final = error.retry_after().is_none();
                let failure = if is_final { JobError::unavailable(&reason) } else { error };
                (Change::Unavailable { room_id, reason, is_skipped: false }, Err(failure))
            }
        };
        let has_own = matches!(&change, Change::Measured { own, .. } if !own.is_empty());
        // Only the disk can fail here, and that stops the server.
        let _ = self.index.save(change).await;
        if has_own {
            self.invites_may_have_ended.notify_one();
        }
        outcome
    }

    /// A room that cannot be read is not held either, but that is a known loss.
    fn is_gone(&self, room_id: &RoomId) -> bool {
        if let Some(member) = self.member(room_id) {
            return member.snapshot().is_none() && member.is_in_charge();
        }
        self.rooms.get(room_id).is_none()
            && !self.host.is_suspended(room_id)
            && self.rooms.context().losses.unreadable(room_id).is_none()
    }

    async fn measure(
        &self,
        room_id: &RoomId,
        sought: BTreeSet<String>,
    ) -> Result<Change, JobError> {
        let (source, heads, status) = match self.sources.of(room_id)? {
            ref source @ Source::Member(ref member, _) => {
                // A mark needs no resident, but whoever reads the room anew would wait for them again.
                if self.index.latest_mark(room_id).is_some_and(|it| it.is_skipped) {
                    source.require_in_reach().await?;
                }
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
            source.run(move |view| measure(view, heads, earlier, [known, sought]).boxed()).await?;
        Ok(Change::Measured { room_id: room_id.clone(), extent, status: status.into(), own })
    }

    async fn follow_hearings(self) {
        let is_outdated = |room_id: &RoomId| {
            let mark = self.rooms.get(room_id).and(self.index.latest_mark(room_id))?;
            let has_changed = self.is_caught_up(room_id) != mark.status.caught_up;
            Some(has_changed && self.index.has_joined_user(room_id))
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

/// Whether a mark was made of this membership's timeline.
fn is_of(member: &Member, Mark { extent, .. }: &Mark) -> bool {
    extent.fed.is_some() && member.has_had(extent.print, extent.end as u64)
}

fn is_caught_up(member: &Member) -> bool {
    let status = member.status();
    !(status.stale
        || status.removed
        || member.is_restored()
        || member.snapshot().is_none_or(|it| it.has_gap))
}
