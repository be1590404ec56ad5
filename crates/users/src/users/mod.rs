//! The questions that can be asked about a user's rooms.

mod place;
mod stream;

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use roomstate_event::{EventId, RoomId};
use roomstate_node::JobError;
use roomstate_node::rooms::Rooms;
use tokio::sync::{OnceCell, OwnedSemaphorePermit, Semaphore};

pub use self::stream::{News, RoomNews};
use crate::following::Following;
use crate::host::Host;
use crate::index::Change;
use crate::reader::{Reader, not_in_room};
use crate::span;
use crate::unfed::Unfed;
use crate::view::Sources;

/// How many large answers one user may have in the making.
const ANSWERS_AT_ONCE: usize = 4;

/// The rooms of a server, as its users see them. Cheap to clone.
#[derive(Clone)]
pub struct Users {
    rooms: Rooms,
    host: Arc<dyn Host>,
    sources: Sources,
    turns: Arc<Mutex<HashMap<Queue, Weak<Semaphore>>>>,
    following: Arc<OnceCell<Following>>,
    spans: Arc<span::Cache>,
}

/// Requests that take turns: a user's pages of one room, or its other large answers.
type Queue = (String, Option<RoomId>);

impl Users {
    /// It reads nothing yet.
    pub fn new(rooms: Rooms, host: Arc<dyn Host>) -> Self {
        let context = rooms.context();
        // The loss may be accepted before the index is first opened. A failure stops the server.
        if context.losses.all().iter().any(|it| it.has_salvaged_records()) {
            let _ = crate::index::Index::clear(&context.records);
        }
        Self {
            sources: Sources::new(host.clone()),
            turns: Arc::default(),
            rooms,
            host,
            following: Arc::default(),
            spans: Arc::default(),
        }
    }

    /// Follows the rooms from now on. The index then knows a user's rooms even if their own files lose the joins.
    pub async fn follow(&self) -> Result<(), JobError> {
        self.following().await.map(drop)
    }

    /// Waits until every user sees all that a room has committed so far, or else gets a retry hint.
    pub async fn settle(&self, room_id: &RoomId) -> Result<(), JobError> {
        let _ = self.following().await?.settle(room_id).await;
        Ok(())
    }

    /// A user's way into a room, or 403 if that user has never been in it, whether or not there is such a room.
    pub async fn reader(&self, user: &str, room_id: &RoomId) -> Result<Reader, JobError> {
        self.require_has_been_joined(user, room_id).await?;
        let member = self.host.member(room_id).filter(|it| it.is_in_charge());
        let unfed = match &member {
            Some(member) => Unfed::after_waiting(member, user).await?,
            None => Unfed::default(),
        };
        let open = || async {
            let room = self.room_of(user, room_id).await?.ok_or_else(not_in_room)?;
            let unfed = if room.is_joined() { unfed.clone() } else { Unfed::default() };
            let (mark, index) =
                (room.mark.ok_or_else(not_in_room)?, self.following().await?.index.clone());
            Reader::open(self.sources.of(room_id)?, index, (mark, unfed), user).await
        };
        match open().await {
            Err(_) if member.as_ref().is_some_and(|it| !it.is_in_charge()) => open().await,
            outcome => outcome,
        }
    }

    /// Asks for the content that a joined user's room lacks, since a page would leave those messages out.
    pub async fn fetch_lacking_content(&self, user: &str, room_id: &RoomId) {
        let known = self.following().await.ok().and_then(|it| it.index.room_of(user, room_id));
        let is_residents = self.host.member(room_id).is_none_or(|it| !it.is_in_charge());
        if let Some(room) = self
            .rooms
            .get(room_id)
            .filter(|_| is_residents && known.is_some_and(|it| it.is_joined()))
        {
            self.host.fetch_lacking_content(room).await;
        }
    }

    /// Waits until a user may have one more large answer made.
    pub async fn turn_of(&self, user: &str) -> Result<OwnedSemaphorePermit, JobError> {
        self.turn_in((user.into(), None)).await
    }

    /// Waits until a user may have one more page of a room read. A page can wait for other servers,
    /// so it shares its turns with nothing outside its room.
    pub async fn page_turn_of(
        &self,
        user: &str,
        room_id: RoomId,
    ) -> Result<OwnedSemaphorePermit, JobError> {
        self.turn_in((user.into(), Some(room_id))).await
    }

    async fn turn_in(&self, queue: Queue) -> Result<OwnedSemaphorePermit, JobError> {
        let turns = {
            let mut all = self.turns.lock();
            if all.len() == all.capacity() {
                all.retain(|_, it| it.strong_count() > 0);
            }
            let turns = all.get(&queue).and_then(Weak::upgrade);
            let turns = turns.unwrap_or_else(|| Semaphore::new(ANSWERS_AT_ONCE).into());
            all.insert(queue, Arc::downgrade(&turns));
            turns
        };
        turns.acquire_owned().await.map_err(JobError::unavailable)
    }

    /// Whether a user has or has had a membership in a room, as of its last mark.
    pub async fn is_known_in(&self, user: &str, room_id: &RoomId) -> bool {
        self.following().await.is_ok_and(|it| it.index.room_of(user, room_id).is_some())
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

    /// The invites whose end this server may not hear of, each with its user and its room.
    pub fn unheard_invites(&self) -> Vec<(String, RoomId, EventId)> {
        self.following.get().map(|it| it.index.unheard_invites()).unwrap_or_default()
    }

    /// Those of the rooms that have been looked at so far of which a user may read something.
    pub fn readable_rooms(&self, user: &str) -> Vec<RoomId> {
        let rooms = self.following.get().into_iter().flat_map(|it| it.index.rooms_of(user));
        rooms
            .filter(|it| it.entry.has_been_joined() && it.mark.is_some())
            .map(|it| it.room_id)
            .collect()
    }

    /// Notes that an invite has been declined, or has ended, without our copy of its room showing that.
    pub async fn note_declined(
        &self,
        user: &str,
        room_id: &RoomId,
        invite: EventId,
    ) -> Result<(), JobError> {
        let change = Change::Declined { user: user.into(), room_id: room_id.clone(), invite };
        self.following().await?.index.save(change).await
    }

    /// Whether [such a note](Self::note_unseen_removal) stands.
    pub async fn has_unseen_removal(&self, user: &str, room_id: &RoomId) -> Result<bool, JobError> {
        let room = self.following().await?.index.room_of(user, room_id);
        Ok(room.is_some_and(|it| it.entry.has_unseen_removal()))
    }

    /// Notes whether a user is out of a room whose copy here has its join. No event can say so there, since
    /// that copy is old. Any other membership in the copy ends the note.
    pub async fn note_unseen_removal(
        &self,
        user: &str,
        room_id: &RoomId,
        stands: bool,
    ) -> Result<(), JobError> {
        let index = &self.following().await?.index;
        if index.room_of(user, room_id).is_none_or(|it| it.entry.has_unseen_removal() == stands) {
            return Ok(());
        }
        index
            .save(Change::UnseenRemoval { user: user.into(), room_id: room_id.clone(), stands })
            .await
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
}
