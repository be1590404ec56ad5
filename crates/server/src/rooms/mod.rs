//! The rooms that a server holds.
//!
//! A [`Room`] is single-threaded and may be busy for seconds. So each one
//! sits behind a [`RoomHandle`], which queues jobs for it and borrows a thread only while there
//! are some. An idle room costs no thread, and a busy one holds up nobody else.

mod crowd;
mod draft;
mod handle;
mod live;
mod parents;
mod preload;
mod queue;
mod ration;
mod ripe;
mod strands;
mod worker;

use std::collections::{BTreeMap, HashSet};
use std::path::Path;
use std::sync::Arc;

use anyhow::Context as _;
use parking_lot::{Mutex, RwLock};
use roomstate_event::{Pdu, RoomVersion};
use roomstate_federation::MatrixError;
use roomstate_room::{Answer, MemoryLog, Room};
use roomstate_store::Database;

pub use self::draft::Draft;
pub use self::handle::{RoomHandle, Standing, Summary};
pub use self::live::LiveRoom;
pub use self::preload::preload;
pub use self::queue::Priority;
use crate::folder::Folder;
use crate::intake::Allowance;
use crate::metrics::Metrics;
use crate::{Peers, Records, Settings, Stop, errors, join};

/// Create events, by room ID. They are kept both in the server's records and in each room's file:
/// a room whose file is lost is then still known and fetched again, and a room's file that was
/// copied into the folder is picked up.
const CREATE_SHELF: &str = "create";

/// What every room needs from the server.
pub(crate) struct Context {
    pub settings: Settings,
    pub folder: Folder,
    pub records: Records,
    pub peers: Peers,
    pub allowance: Allowance,
    pub metrics: Metrics,
    pub stop: Stop,
}

pub(crate) struct Rooms {
    context: Arc<Context>,
    handles: RwLock<BTreeMap<String, RoomHandle>>,
    /// Held while a room is added, so that the slow part does not hold up look-ups.
    adding: Mutex<()>,
}

impl Rooms {
    /// Finds the rooms in the data folder. Each is read from disk by its first job.
    pub fn find(context: Arc<Context>) -> anyhow::Result<Self> {
        let standing = Standing::after_restart(&context.peers);
        let rooms = Self { context, handles: RwLock::default(), adding: Mutex::new(()) };
        let Context { folder, records, .. } = &*rooms.context;
        let mut listed = HashSet::new();
        let unfinished = join::unfinished_rooms(records)?;
        for create in records.transact(stored_creates)? {
            let is_joining = unfinished.contains(create.room_id());
            let standing = if is_joining { Standing::Joining } else { standing };
            listed.insert(folder.room_file(create.room_id()));
            rooms.insert(create, standing);
        }
        for file in folder.room_files()?.iter().filter(|file| !listed.contains(*file)) {
            let create =
                create_in(file).with_context(|| format!("cannot use {}", file.display()))?;
            if let Some(create) = create {
                rooms.add(create, standing)?;
            }
        }
        Ok(rooms)
    }

    pub fn get(&self, room_id: &str) -> Option<RoomHandle> {
        self.handles.read().get(room_id).cloned()
    }

    pub fn len(&self) -> usize {
        self.handles.read().len()
    }

    pub fn all(&self) -> Vec<RoomHandle> {
        self.handles.read().values().cloned().collect()
    }

    /// The room with this create event's room ID, added durably if it is new. It blocks.
    pub fn add(&self, create: Pdu, standing: Standing) -> Result<RoomHandle, MatrixError> {
        let _adding = self.adding.lock();
        if let Some(handle) = self.get(create.room_id()) {
            return Ok(handle);
        }
        if !can_start_room(&create) {
            return Err(MatrixError::invalid_param("that is not a valid create event"));
        }
        if self.handles.read().len() >= self.context.settings.limits.rooms {
            return Err(errors::overloaded("this server holds as many rooms as it is allowed to"));
        }
        self.context.records.transact(|records| store_create(records, &create))?;
        tracing::info!(room = create.room_id(), "holding a new room");
        Ok(self.insert(create, standing))
    }

    fn insert(&self, create: Pdu, standing: Standing) -> RoomHandle {
        let handle = RoomHandle::new(self.context.clone(), create, standing);
        self.handles.write().insert(handle.room_id().into(), handle.clone());
        handle
    }
}

/// Whether the event is a create event that the rules accept.
pub(crate) fn can_start_room(event: &Pdu) -> bool {
    let answer =
        Room::create(event.clone(), MemoryLog::default()).and_then(|mut it| it.answer(&event.id()));
    matches!(answer, Ok(Answer::Resolved(resolved)) if resolved.verdict.is_ok())
}

fn store_create(database: &mut Database, create: &Pdu) -> std::io::Result<()> {
    database.put(CREATE_SHELF, create.room_id().as_bytes(), create.to_json().as_bytes())
}

fn stored_creates(database: &mut Database) -> std::io::Result<Vec<Pdu>> {
    let mut creates = Vec::new();
    database.each(CREATE_SHELF, |_, json| {
        creates.push(RoomVersion::of_create_event(json).and_then(|it| Pdu::parse(json, it)));
    })?;
    creates.into_iter().collect::<Result<_, _>>().map_err(std::io::Error::other)
}

fn create_in(file: &Path) -> std::io::Result<Option<Pdu>> {
    match Database::open(file).and_then(|mut database| stored_creates(&mut database)) {
        Err(error) if roomstate_store::is_damage(&error) => {
            tracing::error!(file = %file.display(), %error, "passing over an unlisted, damaged file");
            Ok(None)
        }
        other => Ok(other?.pop()),
    }
}
