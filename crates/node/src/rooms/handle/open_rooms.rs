//! The rooms that are open, and those that wait for a place among them.

use std::collections::{BTreeMap, VecDeque};
use std::fs::File;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use roomstate_event::RoomId;
use roomstate_federation::descriptors::{self, Reach};
use roomstate_store::{is_damage, is_unreadable};
use tokio::sync::{Notify, mpsc};
use tokio_util::sync::CancellationToken;

use super::{RoomHandle, Shared};
use crate::JobError;
use crate::rooms::Context;

/// A room's file, its write-ahead log, its count of commits, and the note of that count.
const DESCRIPTORS_PER_ROOM: usize = 4;
/// Opening a room takes some more for a moment, and a repair does too.
const DESCRIPTORS_TO_OPEN: usize = 3 * DESCRIPTORS_PER_ROOM;

/// Is sent each room that opens, with the token that ends its tasks.
type Listener = mpsc::UnboundedSender<(RoomHandle, CancellationToken)>;

/// A room is open from its first job or task until it is unloaded.
pub(in crate::rooms) struct OpenRooms {
    /// How many may be open, so that a quarter of the descriptors is left to connections.
    most: usize,
    state: Mutex<State>,
    /// Notified when a room becomes due.
    pub has_due: Notify,
}

#[derive(Default)]
struct State {
    open: BTreeMap<RoomId, (Weak<Shared>, CancellationToken)>,
    due: VecDeque<Weak<Shared>>,
    listeners: Vec<Listener>,
    idle_listeners: Vec<mpsc::UnboundedSender<RoomHandle>>,
}

/// Who wants a room to open.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(in crate::rooms) enum Urgency {
    /// Nobody waits for it, so it leaves a quarter of the places to requests.
    Background,
    Request,
}

impl OpenRooms {
    pub fn new() -> Self {
        let most = descriptors::limit() / 4 * 3 / DESCRIPTORS_PER_ROOM;
        Self { most, state: Mutex::default(), has_due: Notify::new() }
    }

    pub fn count(&self) -> usize {
        self.state.lock().open.len()
    }

    /// The open rooms. These handles keep none of them loaded.
    pub fn all(&self) -> Vec<RoomHandle> {
        self.state.lock().open.values().filter_map(|it| unheld(&it.0)).collect()
    }

    /// So many open rooms, or fewer if that would not leave half the places free.
    pub fn affordable(&self, rooms: usize) -> usize {
        rooms.min(self.most / 2)
    }

    /// Refuses unless another room can open now.
    pub fn require_place(&self, context: &Context, urgency: Urgency) -> Result<(), JobError> {
        let most = if urgency == Urgency::Request { self.most } else { self.most / 4 * 3 };
        if self.count() < most {
            self.require_descriptors(context)
        } else {
            Err(too_few_descriptors())
        }
    }

    /// Refuses unless a room's files can be made now.
    pub fn require_descriptors(&self, context: &Context) -> Result<(), JobError> {
        has_spare_descriptors(context).then_some(()).ok_or_else(too_few_descriptors)
    }

    /// The room that has been due for longest.
    pub fn take_due(&self) -> Option<RoomHandle> {
        let mut state = self.state.lock();
        std::iter::from_fn(|| state.due.pop_front()).find_map(|it| unheld(&it))
    }

    /// Every room that is open now, and then each that opens. It stays open while its handle is held.
    pub fn openings(&self) -> mpsc::UnboundedReceiver<(RoomHandle, CancellationToken)> {
        let (listener, rooms) = mpsc::unbounded_channel();
        let mut state = self.state.lock();
        for (room, tasks) in state.open.values() {
            unheld(room).iter().for_each(|room| drop(listener.send((room.held(), tasks.clone()))));
        }
        state.listeners.push(listener);
        rooms
    }

    /// Each room that is unloaded from now on, after those `so_far`.
    pub fn unloadings(&self, so_far: Vec<RoomHandle>) -> mpsc::UnboundedReceiver<RoomHandle> {
        let (listener, rooms) = mpsc::unbounded_channel();
        so_far.into_iter().for_each(|room| drop(listener.send(room.unheld())));
        self.state.lock().idle_listeners.push(listener);
        rooms
    }

    pub(super) fn add(&self, room: &RoomHandle, tasks: &CancellationToken) {
        let mut state = self.state.lock();
        state.open.insert(room.room_id().clone(), (Arc::downgrade(&room.0), tasks.clone()));
        state.listeners.retain(|it| it.send((room.held(), tasks.clone())).is_ok());
    }

    pub(super) fn remove(&self, room_id: &RoomId) {
        self.state.lock().open.remove(room_id);
    }

    pub(super) fn add_due(&self, room: &RoomHandle) {
        self.state.lock().due.push_back(Arc::downgrade(&room.0));
        self.has_due.notify_one();
    }

    pub(super) fn tell_of_unloading(&self, room: &RoomHandle) {
        self.state.lock().idle_listeners.retain(|it| it.send(room.unheld()).is_ok());
    }
}

pub(in crate::rooms) fn too_few_descriptors() -> JobError {
    JobError::overloaded(
        "this server has too few file descriptors to open another room: raise its limit on open files",
    )
}

fn unheld(room: &Weak<Shared>) -> Option<RoomHandle> {
    Some(RoomHandle(room.upgrade()?, None))
}

/// Connections may have taken what the rooms have left.
fn has_spare_descriptors(context: &Context) -> bool {
    let Ok(folder) = File::open(&context.settings.data) else { return !cfg!(unix) };
    let spare = |_| folder.try_clone().ok().filter(|it| Reach::Own.covers(it));
    (0..DESCRIPTORS_TO_OPEN).map(spare).collect::<Option<Vec<_>>>().is_some()
}

/// Whether a file has failed for want of a descriptor, which says nothing about the disk. SQLite does not say why
/// it cannot open one.
pub(in crate::rooms) fn lacks_descriptors(context: &Context, error: &std::io::Error) -> bool {
    descriptors::are_lacking(error)
        || error.raw_os_error().is_none()
            && !is_damage(error)
            && !is_unreadable(error)
            && !has_spare_descriptors(context)
}
