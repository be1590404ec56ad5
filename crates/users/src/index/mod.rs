//! The stream's index: each room's marks, and each user's rooms.

mod entry;
mod step;
mod tables;

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};
use std::sync::Arc;

use parking_lot::{Mutex, RwLock};
use roomstate_event::{EventId, RoomId};
use roomstate_node::invite::Invite;
use roomstate_node::{JobError, Records};
use tokio::sync::watch;

use self::entry::Entry;
pub use self::entry::Membership;
use self::step::Step;
use self::tables::Clock;
use crate::extent::Extent;
use crate::host::{Status, reason_of};
use crate::mark::{Mark, OwnEntries};
use crate::token::{StreamToken, SyncToken};

/// How many of a room's marks are in memory. That serves whoever is in a long poll.
const RECENT_MARKS: usize = 16;
/// How many rooms a [`SyncToken`] names at most.
const NAMED_IN_TOKENS: usize = 8;

/// What has happened to a room or a user.
pub(crate) enum Change {
    Measured {
        room_id: RoomId,
        extent: Extent,
        status: Box<Status>,
        own: OwnEntries,
    },
    Unavailable {
        room_id: RoomId,
        reason: String,
        is_skipped: bool,
    },
    Unheard(Vec<RoomId>),
    Gone(RoomId),
    Invites {
        open: Vec<Invite>,
        joining: BTreeSet<RoomId>,
    },
    Declined {
        user: String,
        invite: roomstate_event::EventId,
        room_id: RoomId,
    },
    /// Another server says that a user is out, although our copy of the room has its join. Or that is over.
    UnseenRemoval {
        user: String,
        room_id: RoomId,
        stands: bool,
    },
}

/// One of a user's rooms.
#[derive(Clone)]
pub struct UserRoom {
    /// The room.
    pub room_id: RoomId,
    pub(crate) entry: Entry,
    /// The latest mark, if the room is held.
    pub(crate) mark: Option<Arc<Mark>>,
}

impl UserRoom {
    /// A room that the user has joined, and of which the index does not know that yet.
    pub(crate) fn unavailable(room_id: RoomId, failure: JobError) -> Self {
        let status = Status { unavailable: Some(reason_of(failure)), ..Status::default() };
        let mark =
            Mark { serial: 0, number: 0, extent: Extent::default(), status, is_skipped: true };
        let held = Some((Membership::Join, EventId::from_bytes([0; 32])));
        Self { room_id, entry: Entry { held, ..Entry::default() }, mark: Some(mark.into()) }
    }

    /// A room of which nothing is left here but a user's token.
    pub(crate) fn forgotten(room_id: RoomId) -> Self {
        Self { room_id, entry: Entry::default(), mark: None }
    }

    pub(crate) fn is_joined(&self) -> bool {
        self.membership() == Membership::Join
    }

    /// The user's membership.
    pub fn membership(&self) -> Membership {
        self.entry.membership()
    }

    /// The invite, if the user is invited.
    pub fn invite(&self) -> Option<roomstate_event::EventId> {
        self.entry.shown().1.filter(|_| self.membership() == Membership::Invite)
    }

    /// How far the room can be relied on. Only a joined user is told.
    pub fn status(&self) -> Option<&Status> {
        self.mark.as_ref().filter(|_| self.membership() == Membership::Join).map(|it| &it.status)
    }
}

/// Readers see only what is durable. Cheap to clone.
#[derive(Clone)]
pub(crate) struct Index(Arc<Shared>);

struct Shared {
    records: Records,
    memory: RwLock<Memory>,
    /// The changes that the next step takes. So many rooms share one fsync.
    pending: Mutex<Vec<Change>>,
    stepping: tokio::sync::Mutex<()>,
    waiters: Mutex<HashMap<String, watch::Sender<()>>>,
}

#[derive(Default)]
struct Memory {
    clock: Clock,
    earlier_runs: Vec<Clock>,
    /// The newest last.
    marks: HashMap<RoomId, VecDeque<Arc<Mark>>>,
    rooms_by_user: HashMap<String, BTreeMap<RoomId, Entry>>,
    /// The users with an entry in each room's state.
    users_by_room: HashMap<RoomId, BTreeSet<String>>,
}

impl Index {
    /// Empties the stored index, so that every room is read again. It blocks.
    pub fn clear(records: &Records) -> Result<(), JobError> {
        records.transact(tables::clear)
    }

    /// Reads the stored index.
    pub async fn open(records: Records) -> Result<Self, JobError> {
        let tables::Stored { clock, runs, marks, entries } = records.run(tables::open).await?;
        let mut memory = Memory { earlier_runs: runs, ..Memory::default() };
        memory.apply(Step {
            serial: clock.serial,
            marks: marks.into_iter().map(|(key, it)| (key, Some(it))).collect(),
            entries: entries.into_iter().map(|(key, it)| (key, Some(it))).collect(),
        });
        memory.clock = clock;
        let (pending, stepping, waiters) = Default::default();
        Ok(Self(Arc::new(Shared { records, memory: memory.into(), pending, stepping, waiters })))
    }

    /// Returns once a change is durable, and those whom it concerns are woken.
    pub async fn save(&self, change: Change) -> Result<(), JobError> {
        self.0.pending.lock().push(change);
        // A step that is stored must enter the memory too, even if this caller hangs up.
        tokio::spawn(self.0.clone().step()).await.map_err(JobError::unavailable)?
    }

    /// Changes whenever there may be news for a user.
    pub fn watch(&self, user: &str) -> watch::Receiver<()> {
        let mut waiters = self.0.waiters.lock();
        if waiters.len() == waiters.capacity() {
            waiters.retain(|_, sender| !sender.is_closed());
        }
        waiters.entry(user.into()).or_default().subscribe()
    }

    /// The serial of a token, unless the stream that gave it has been lost since.
    pub fn serial_of(&self, token: StreamToken) -> Option<u64> {
        let memory = self.0.memory.read();
        let mut runs = memory.earlier_runs.iter().chain([&memory.clock]).rev();
        runs.any(|it| it.run == token.run && token.serial <= it.serial).then_some(token.serial)
    }

    /// The present point of the stream, and those of a user's rooms that may have news after a serial.
    pub fn changed_since(&self, user: &str, serial: Option<u64>) -> (SyncToken, Vec<UserRoom>) {
        let memory = self.0.memory.read();
        let has_news = |(room_id, entry): &(&RoomId, &Entry)| {
            let is_joined = entry.membership() == Membership::Join;
            let marked = memory.latest_mark(room_id).filter(|_| is_joined).map(|it| it.serial);
            Some(entry.changed).max(marked) > serial
        };
        let rooms = memory.rooms_by_user.get(user).into_iter().flatten();
        let is_in = |it: &Entry| matches!(it.membership(), Membership::Join | Membership::Invite);
        let mut present = Vec::from_iter(rooms.clone().filter(|it| is_in(it.1)));
        present.sort_by_key(|it| std::cmp::Reverse(it.1.changed));
        present.truncate(NAMED_IN_TOKENS);
        let Clock { run, serial } = memory.clock;
        let token = SyncToken {
            point: StreamToken { run, serial, follows_loss: false },
            rooms: present
                .into_iter()
                .map(|it| (it.0.clone(), it.1.membership() == Membership::Invite))
                .collect(),
        };
        (token, rooms.filter(has_news).map(|(id, it)| memory.user_room(id, it)).collect())
    }

    pub fn rooms_of(&self, user: &str) -> Vec<UserRoom> {
        self.changed_since(user, None).1
    }

    pub fn room_ids_of(&self, user: &str) -> Vec<RoomId> {
        let memory = self.0.memory.read();
        memory.rooms_by_user.get(user).into_iter().flat_map(BTreeMap::keys).cloned().collect()
    }

    pub fn room_of(&self, user: &str, room_id: &RoomId) -> Option<UserRoom> {
        let memory = self.0.memory.read();
        memory.entry(user, room_id).map(|entry| memory.user_room(room_id, entry))
    }

    /// The rooms that have a mark.
    /// The invites that only a room's state has, where this server may have fallen behind that room.
    pub fn unheard_invites(&self) -> Vec<(String, RoomId, roomstate_event::EventId)> {
        let memory = self.0.memory.read();
        let unheard = |((user, room_id), entry): ((&str, &RoomId), &Entry)| {
            let (Membership::Invite, Some(id)) = entry.shown() else { return None };
            let is_unheard =
                entry.invite.is_none() && !memory.latest_mark(room_id)?.status.caught_up;
            is_unheard.then(|| (user.into(), room_id.clone(), id))
        };
        memory.entries().filter_map(unheard).collect()
    }

    pub fn marked_rooms(&self) -> Vec<RoomId> {
        self.0.memory.read().marks.keys().cloned().collect()
    }

    /// The rooms to which a user has an open invite from another server.
    pub fn inviting_rooms(&self) -> BTreeSet<RoomId> {
        let memory = self.0.memory.read();
        memory.entries().filter(|it| it.1.invite.is_some()).map(|it| it.0.1.clone()).collect()
    }

    /// Our users who have an entry in a room's state.
    pub fn users_in(&self, room_id: &RoomId) -> BTreeSet<String> {
        self.0.memory.read().users_by_room.get(room_id).cloned().unwrap_or_default()
    }

    pub fn has_joined_user(&self, room_id: &RoomId) -> bool {
        let memory = self.0.memory.read();
        let users = memory.users_by_room.get(room_id).into_iter().flatten();
        users
            .filter_map(|it| memory.entry(it, room_id))
            .any(|it| it.membership() == Membership::Join)
    }

    pub fn latest_mark(&self, room_id: &RoomId) -> Option<Arc<Mark>> {
        self.0.memory.read().latest_mark(room_id).cloned()
    }

    /// The last of a room's kept marks at or before a serial, and whether it surely was the latest then.
    pub async fn mark_at(
        &self,
        room_id: &RoomId,
        serial: u64,
    ) -> Result<Option<(Arc<Mark>, bool)>, JobError> {
        let recent = self
            .0
            .memory
            .read()
            .marks
            .get(room_id)
            .and_then(|marks| marks.iter().rfind(|it| it.serial <= serial).cloned());
        if let Some(recent) = recent {
            return Ok(Some((recent, true)));
        }
        let key = room_id.clone();
        let stored = self.0.records.run(move |records| tables::mark_at(records, &key, serial));
        let (stored, latest) = (stored.await?, self.latest_mark(room_id).map_or(0, |it| it.number));
        Ok(stored
            .map(|it| (it.number + tables::ALL_KEPT > latest, it))
            .map(|(is_exact, it)| (it.into(), is_exact)))
    }
}

impl Shared {
    async fn step(self: Arc<Self>) -> Result<(), JobError> {
        let _alone = self.stepping.lock().await;
        let changes = std::mem::take(&mut *self.pending.lock());
        let (step, run) = {
            let memory = self.memory.read();
            (Step::of(&memory, changes), memory.clock.run)
        };
        if step.is_empty() {
            return Ok(());
        }
        let store = move |records: &mut _| {
            tables::put_clock(records, &Clock { serial: step.serial, run })?;
            for (room_id, mark) in &step.marks {
                tables::put_mark(records, room_id, mark.as_ref())?;
            }
            for (key, entry) in &step.entries {
                tables::put_entry(records, key, entry.as_ref())?;
            }
            Ok(step)
        };
        let step = self.records.run(store).await?;
        let rooms = Vec::from_iter(step.marks.keys().cloned());
        let users = Vec::from_iter(step.entries.keys().map(|key| key.0.clone()));
        self.memory.write().apply(step);
        let (memory, waiters) = (self.memory.read(), self.waiters.lock());
        let members = rooms.iter().filter_map(|it| memory.users_by_room.get(it)).flatten();
        members.chain(&users).filter_map(|it| waiters.get(it)).for_each(|it| it.send_replace(()));
        Ok(())
    }
}

impl Memory {
    fn apply(&mut self, Step { serial, marks, entries }: Step) {
        self.clock.serial = serial;
        for (room_id, mark) in marks {
            let Some(mark) = mark else {
                self.marks.remove(&room_id);
                continue;
            };
            let recent = self.marks.entry(room_id).or_default();
            recent.drain(..recent.len().saturating_sub(RECENT_MARKS - 1));
            recent.push_back(Arc::new(mark));
        }
        for ((user, room_id), entry) in entries {
            let users = self.users_by_room.entry(room_id.clone()).or_default();
            match entry.as_ref().and_then(|it| it.held) {
                Some(_) => users.insert(user.clone()),
                None => users.remove(&user),
            };
            if users.is_empty() {
                self.users_by_room.remove(&room_id);
            }
            let rooms = self.rooms_by_user.entry(user.clone()).or_default();
            match entry {
                Some(entry) => rooms.insert(room_id, entry),
                None => rooms.remove(&room_id),
            };
            if rooms.is_empty() {
                self.rooms_by_user.remove(&user);
            }
        }
    }

    fn latest_mark(&self, room_id: &RoomId) -> Option<&Arc<Mark>> {
        self.marks.get(room_id)?.back()
    }

    fn entry(&self, user: &str, room_id: &RoomId) -> Option<&Entry> {
        self.rooms_by_user.get(user)?.get(room_id)
    }

    fn entries(&self) -> impl Iterator<Item = ((&str, &RoomId), &Entry)> {
        let by_user = self.rooms_by_user.iter();
        by_user.flat_map(|(user, rooms)| rooms.iter().map(move |(id, it)| ((&**user, id), it)))
    }

    fn user_room(&self, room_id: &RoomId, entry: &Entry) -> UserRoom {
        let mark = self.latest_mark(room_id).cloned();
        UserRoom { room_id: room_id.clone(), entry: entry.clone(), mark }
    }
}
