//! The rooms that have never been whole in this data folder.
//!
//! It is these that are listed, so that an imported room is whole, and so is one of an older folder.
//! Each is also marked in its own file, or losing the list would make it whole. Either one counts.

use std::collections::HashMap;
use std::io;
use std::sync::{Arc, Weak};

use parking_lot::RwLock;
use roomstate_event::RoomId;

use crate::tables::PARTIAL_ROOMS;
use crate::{Database, Records};

/// What is listed of a room.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Entry {
    Partial,
    /// It is partial, and the operator has posted its create event.
    Posted,
    /// That was posted while the room counted as whole, and catching up could yet show that it is not.
    PostedInDoubt,
}

impl Entry {
    fn read(value: &[u8]) -> Self {
        let posted = [Self::Posted, Self::PostedInDoubt];
        posted.into_iter().find(|it| it.value() == value).unwrap_or(Self::Partial)
    }

    fn value(self) -> &'static [u8] {
        match self {
            Self::Partial => b"",
            Self::Posted => b"posted",
            Self::PostedInDoubt => b"posted in doubt",
        }
    }

    fn is_partial(&self) -> bool {
        *self != Self::PostedInDoubt
    }
}

/// The rooms whose history has yet to come. Cheap to clone. The methods that change them block.
#[derive(Clone)]
pub struct PartialRooms {
    records: Records,
    rooms: Arc<RwLock<HashMap<RoomId, Entry>>>,
    limits: Arc<RwLock<HashMap<RoomId, Weak<u64>>>>,
}

impl PartialRooms {
    /// Reads the list.
    pub fn load(records: Records) -> io::Result<Self> {
        let mut rooms = HashMap::new();
        records.transact(|records| {
            records.each(PARTIAL_ROOMS, |room_id, value| {
                rooms.insert(RoomId::from(&*String::from_utf8_lossy(room_id)), Entry::read(value));
            })
        })?;
        Ok(Self { records, rooms: Arc::new(RwLock::new(rooms)), limits: Arc::default() })
    }

    /// Limits the history that is fetched of a room, for as long as somebody holds the result.
    pub fn limit(&self, room_id: &RoomId, events: u64) -> Arc<u64> {
        let mut limits = self.limits.write();
        limits.retain(|_, it| it.strong_count() > 0);
        let limit = limits.get(room_id).and_then(Weak::upgrade).unwrap_or_else(|| events.into());
        limits.insert(room_id.clone(), Arc::downgrade(&limit));
        limit
    }

    /// Whether a listed room with so many events has passed its [limit](Self::limit).
    pub fn is_over_limit(&self, room_id: &RoomId, events: usize) -> bool {
        let limit = self.limits.read().get(room_id).and_then(Weak::upgrade);
        limit.is_some_and(|it| events as u64 > *it) && self.contains(room_id)
    }

    /// Whether a room has never been whole here.
    pub fn contains(&self, room_id: &RoomId) -> bool {
        self.rooms.read().get(room_id).is_some_and(Entry::is_partial)
    }

    /// Whether every room has been whole here.
    pub fn is_empty(&self) -> bool {
        !self.rooms.read().values().any(Entry::is_partial)
    }

    /// Whether a room is listed, and the operator has posted its create event.
    pub fn is_posted(&self, room_id: &RoomId) -> bool {
        self.rooms.read().get(room_id) == Some(&Entry::Posted)
    }

    /// Lists a room.
    pub fn add(&self, room_id: &RoomId) -> io::Result<()> {
        self.change(room_id, |entry| match entry {
            None | Some(Entry::Partial) => Some(Entry::Partial),
            Some(Entry::Posted | Entry::PostedInDoubt) => Some(Entry::Posted),
        })
    }

    /// Notes that the operator has posted a room's create event, if that room is listed, or `is_catching_up`
    /// and so may yet be. The note lasts until [`remove`](Self::remove).
    pub fn note_posted(&self, room_id: &RoomId, is_catching_up: bool) -> io::Result<()> {
        self.change(room_id, |entry| match entry {
            Some(Entry::Partial | Entry::Posted) => Some(Entry::Posted),
            None | Some(Entry::PostedInDoubt) => is_catching_up.then_some(Entry::PostedInDoubt),
        })
    }

    /// Takes a room off the list.
    pub fn remove(&self, room_id: &RoomId) -> io::Result<()> {
        self.change(room_id, |_| None)
    }

    /// Has the list and a room's own file agree, if either says that the room is not whole. The
    /// caller commits the file.
    pub fn reconcile(&self, room_id: &RoomId, file: &mut Database) -> io::Result<()> {
        match file.get(PARTIAL_ROOMS, room_id.as_bytes())? {
            Some(_) => self.add(room_id),
            None if self.contains(room_id) => file.put(PARTIAL_ROOMS, room_id.as_bytes(), b""),
            None => Ok(()),
        }
    }

    /// Takes the mark out of a room's own file. That is to be committed before [`remove`](Self::remove).
    pub fn unmark(room_id: &RoomId, file: &mut Database) -> io::Result<()> {
        file.delete(PARTIAL_ROOMS, room_id.as_bytes())
    }

    fn change(
        &self,
        room_id: &RoomId,
        change: impl Fn(Option<Entry>) -> Option<Entry>,
    ) -> io::Result<()> {
        let entry = || self.rooms.read().get(room_id).copied();
        if change(entry()) == entry() {
            return Ok(());
        }
        // Changes take turns in the transaction, and each shows only once it is durable.
        self.records.transact(|records| match change(entry()) {
            Some(entry) => {
                records.put(PARTIAL_ROOMS, room_id.as_bytes(), entry.value())?;
                records.commit().map(|()| _ = self.rooms.write().insert(room_id.clone(), entry))
            }
            None => {
                records.delete(PARTIAL_ROOMS, room_id.as_bytes())?;
                records.commit().map(|()| _ = self.rooms.write().remove(room_id))
            }
        })
    }
}
