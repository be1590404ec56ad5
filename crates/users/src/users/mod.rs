//! The questions that can be asked about a user's rooms.

mod stream;

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use roomstate_event::RoomId;
use roomstate_matrix::MEMBER;
use roomstate_node::member::{Member, MemberError};
use roomstate_node::rooms::Rooms;
use roomstate_node::{JobError, LiveRoom, Priority};
use tokio::sync::{OnceCell, OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

pub use self::stream::{News, RoomNews};
use crate::following::Following;
use crate::host::Host;
use crate::index::{Change, Membership, UserRoom};
use crate::reader::{Reader, not_in_room};
use crate::span;
use crate::view::Sources;

/// How long a question about all rooms waits for those that have changed since their last mark.
const PATIENCE_FOR_ALL_ROOMS: Duration = Duration::from_secs(10);

/// How many large answers one user may have in the making.
const ANSWERS_AT_ONCE: usize = 4;

/// The rooms of a server, as its users see them. Cheap to clone.
#[derive(Clone)]
pub struct Users {
    rooms: Rooms,
    host: Arc<dyn Host>,
    sources: Sources,
    turns: Arc<Mutex<HashMap<String, Weak<Semaphore>>>>,
    following: Arc<OnceCell<Following>>,
    spans: Arc<span::Cache>,
}

impl Users {
    /// It reads nothing yet.
    pub fn new(rooms: Rooms, host: Arc<dyn Host>) -> Self {
        Self {
            sources: Sources::new(host.clone()),
            turns: Arc::default(),
            rooms,
            host,
            following: Arc::default(),
            spans: Arc::default(),
        }
    }

    /// Every room in which a user has or has had a membership, in the order of their IDs.
    pub async fn rooms_of(&self, user: &str) -> Result<Vec<UserRoom>, JobError> {
        self.host.require_room_list()?;
        let following = self.following().await?;
        self.settle_all(following).await?;
        for (room_id, _) in self.unread_rooms_naming(following, user).await? {
            if following.index.room_of(user, &room_id).is_none() && !self.host.is_joining(&room_id)
            {
                return Err(JobError::unavailable(
                    "this server is catching up with one of those rooms",
                ));
            }
        }
        // What a room has lost may be this user's join.
        let mut lossy =
            self.rooms.context().losses.outstanding().into_iter().flat_map(|it| it.room_id);
        if lossy.any(|room_id| following.index.room_of(user, &room_id).is_none()) {
            return Err(JobError::unavailable("a room has a known loss: see `roomstate status`"));
        }
        Ok(following.index.rooms_of(user))
    }

    /// A user's place in one room, with all that the room has committed so far. It is a 503 if that lacks a
    /// join which this server has made as a member.
    pub async fn room_of(
        &self,
        user: &str,
        room_id: &RoomId,
    ) -> Result<Option<UserRoom>, JobError> {
        let following = self.following().await?;
        let look = async || {
            following.settle(room_id).await;
            let room = following.index.room_of(user, room_id);
            (room.as_ref().is_some_and(|it| it.membership() == Membership::Join), room)
        };
        match (look().await, self.host.member(room_id)) {
            ((false, _), Some(member)) if member.has_join_of(user).await? => {
                member.until_events_are_fed(user).await;
                let (is_joined, room) = look().await;
                is_joined.then_some(room).ok_or_else(|| MemberError::LacksOwnEvent.into())
            }
            ((_, room), _) => Ok(room),
        }
    }

    /// Waits until every user can see all that a room has committed so far.
    pub async fn settle(&self, room_id: &RoomId) -> Result<(), JobError> {
        self.following().await?.settle(room_id).await;
        Ok(())
    }

    /// A user's way into a room, or 403 if that user has never been in it, whether or not there is such a room.
    pub async fn reader(&self, user: &str, room_id: &RoomId) -> Result<Reader, JobError> {
        self.require_has_been_joined(user, room_id).await?;
        let member = self.host.member(room_id).filter(|it| it.is_in_charge());
        if let Some(member) = &member {
            member.until_events_are_fed(user).await;
        }
        let open = || async {
            let taking_part = member.iter().filter(|it| it.ending().is_none());
            let mut unfed = Vec::from_iter(taking_part.flat_map(Member::unconfirmed_events));
            let room = self.room_of(user, room_id).await?.ok_or_else(not_in_room)?;
            unfed.retain(|_| room.membership() == Membership::Join);
            let (mark, index) =
                (room.mark.ok_or_else(not_in_room)?, self.following().await?.index.clone());
            Reader::open(self.sources.of(room_id)?, index, (mark, unfed), user).await
        };
        match open().await {
            Err(_) if member.as_ref().is_some_and(|it| !it.is_in_charge()) => open().await,
            outcome => outcome,
        }
    }

    /// Waits until a user may have one more large answer made.
    pub async fn turn_of(&self, user: &str) -> Result<OwnedSemaphorePermit, JobError> {
        let turns = {
            let mut all = self.turns.lock();
            if all.len() == all.capacity() {
                all.retain(|_, it| it.strong_count() > 0);
            }
            let turns = all.get(user).and_then(Weak::upgrade);
            let turns = turns.unwrap_or_else(|| Semaphore::new(ANSWERS_AT_ONCE).into());
            all.insert(user.into(), Arc::downgrade(&turns));
            turns
        };
        turns.acquire_owned().await.map_err(JobError::unavailable)
    }

    /// Whether a user has or has had a membership in a room, as of its last mark.
    pub async fn is_known_in(&self, user: &str, room_id: &RoomId) -> bool {
        self.following().await.is_ok_and(|it| it.index.room_of(user, room_id).is_some())
    }

    /// The rooms of which this server is a member, and in which it may have missed a membership of a user.
    pub async fn not_covered(&self, user: &str) -> Result<Vec<RoomId>, JobError> {
        let (index, mut rooms) = (&self.following().await?.index, self.host.member_rooms());
        rooms.retain(|room_id| {
            let mark = index.latest_mark(room_id);
            let may_lack =
                mark.is_none_or(|it| it.extent.fed.as_ref().is_none_or(|it| it.may_lack_users));
            let takes_part = self.host.member(room_id).is_some_and(|it| it.ending().is_none());
            may_lack && takes_part && index.room_of(user, room_id).is_none()
        });
        Ok(rooms)
    }

    /// Refuses a user who has never been in a room.
    pub async fn require_has_been_joined(
        &self,
        user: &str,
        room_id: &RoomId,
    ) -> Result<(), JobError> {
        let has_been = |room: Option<UserRoom>| room.is_some_and(|it| it.entry.has_been_joined());
        // Once true it stays true, so a busy room's next mark need not be waited for.
        let mut is_known = has_been(self.following().await?.index.room_of(user, room_id));
        if let Some(member) = self.host.member(room_id).filter(|_| !is_known) {
            is_known = member.has_join_of(user).await?;
        }
        (is_known || has_been(self.room_of(user, room_id).await?))
            .then_some(())
            .ok_or_else(not_in_room)
    }

    /// In how many of the rooms that are held a user has been joined.
    pub async fn count_rooms_of(&self, user: &str) -> Result<usize, JobError> {
        let rooms = self.following().await?.index.rooms_of(user);
        Ok(rooms.iter().filter(|it| it.entry.has_been_joined() && it.mark.is_some()).count())
    }

    /// How many rooms this server holds, or is a member of.
    pub fn count_held(&self) -> usize {
        self.rooms.count() + self.host.member_rooms().len()
    }

    /// Whether this server holds a room, or is a member of it.
    pub fn holds(&self, room_id: &RoomId) -> bool {
        self.rooms.get(room_id).is_some()
            || self.host.member(room_id).is_some_and(|it| it.ending().is_none())
    }

    /// Whether the rooms that have been looked at so far show that a user [has acted](Self::has_acted).
    pub fn is_listed(&self, user: &str) -> bool {
        let rooms = self.following.get().map(|it| it.index.rooms_of(user));
        rooms.iter().flatten().any(|it| it.entry.has_acted)
    }

    /// Whether a user has ever joined, knocked on or left a room that this server has held.
    pub async fn has_acted(&self, user: &str) -> Result<bool, JobError> {
        let following = self.following().await?;
        self.settle_all(following).await?;
        let in_logs = self.unread_rooms_naming(following, user).await?;
        Ok(in_logs.iter().any(|it| it.1)
            || following.index.rooms_of(user).iter().any(|it| it.entry.has_acted))
    }

    /// The rooms that have no present state just now, and whose logs have a membership of a user. Each comes with
    /// whether that user has sent one.
    async fn unread_rooms_naming(
        &self,
        following: &Following,
        user: &str,
    ) -> Result<Vec<(RoomId, bool)>, JobError> {
        let mut found = Vec::new();
        for room in following.unread_rooms().iter().filter_map(|it| self.rooms.get(it)) {
            let user = user.to_owned();
            let search = move |room: &mut LiveRoom| {
                let events = room.positions_of(MEMBER, &user, room.all_positions()).into_iter();
                Ok(events
                    .filter(|&it| room.verdict_at(it).is_ok())
                    .map(|it| room.sender_at(it) == user)
                    .max())
            };
            let has_acted = room.run(Priority::Live, search).await?;
            found.extend(has_acted.map(|it| (room.room_id().clone(), it)));
        }
        Ok(found)
    }

    /// Notes that a user has declined an invite through another server. Our copy of a room that
    /// this server has left would show the invite for ever.
    pub async fn note_declined(&self, user: &str, room_id: &RoomId) -> Result<(), JobError> {
        let change = Change::Declined { user: user.into(), room_id: room_id.clone() };
        self.following().await?.index.save(change).await
    }

    /// Notes that the operator has deleted a room.
    pub fn note_deleted(&self, room_id: &RoomId) {
        self.following.get().iter().for_each(|it| it.notice(room_id));
    }

    async fn following(&self) -> Result<&Following, JobError> {
        let start =
            || Following::start(self.rooms.clone(), self.host.clone(), self.sources.clone());
        self.following.get_or_try_init(start).await
    }

    async fn settle_all(&self, following: &Following) -> Result<(), JobError> {
        self.host.require_room_list()?;
        let rooms = following.room_ids();
        let settling = join_all(rooms.iter().map(|room_id| following.settle(room_id)));
        let refusal = |_| JobError::unavailable("this server is still reading its rooms");
        timeout(PATIENCE_FOR_ALL_ROOMS, settling).await.map(drop).map_err(refusal)
    }
}
