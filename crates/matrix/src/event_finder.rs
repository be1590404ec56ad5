//! Finding the room of an event that a server asks for by its ID alone.
//!
//! Only the rooms that the asker has a chance of reading are searched. To know which those are, a
//! room is asked about its new events once, and not once for every request.

use std::collections::{HashMap, HashSet};

use parking_lot::Mutex;
use roomstate_event::{EventId, RoomId, ServerName, server_of};
use roomstate_node::rooms::Rooms;
use roomstate_node::{JobError, LiveRoom, Priority, RoomHandle};
use roomstate_protocol::admission::Sender;
use roomstate_room::Position;

/// How many events are looked at before other jobs get a turn.
const EVENTS_PER_JOB: usize = 16_384;

#[derive(Default)]
pub(super) struct EventFinder {
    readers: Mutex<HashMap<RoomId, PossibleReaders>>,
    /// Where the last event was found. A server that catches up asks about one room many times.
    last_room: Mutex<Option<RoomId>>,
}

/// Who may ever have been allowed to read a room, going by its first `events` events.
#[derive(Default)]
struct PossibleReaders {
    incarnation: u64,
    end: Position,
    servers: HashSet<ServerName>,
    everybody: bool,
}

impl EventFinder {
    /// The room that has the event, if the asker may read it there.
    pub async fn find(
        &self,
        rooms: &Rooms,
        asker: &Sender,
        id: EventId,
    ) -> Result<Option<RoomHandle>, JobError> {
        let is_replica = rooms.context().is_replica(&asker.name);
        let is_reader = |room: &RoomHandle| is_replica || self.is_reader(room, &asker.name);
        let (mut all, last) = (rooms.all(), self.last_room.lock().clone());
        // A room with a server that speaks only Matrix is never idle, so the usual question loads none.
        let is_last = |room: &RoomHandle| Some(room.room_id()) == last.as_ref();
        all.sort_by_cached_key(|room| (room.is_idle(), !is_reader(room), !is_last(room)));
        let mut has_searched_all = true;
        for room in all {
            // No retry helps with a room that cannot be read at all.
            if !is_reader(&room) && !self.update_readers(&room).await {
                has_searched_all &= rooms.context().losses.unreadable(room.room_id()).is_some();
            }
            let name = asker.name.clone();
            let look = move |room: &mut LiveRoom| {
                Ok(room.position(&id).is_some()
                    && room.present().may_read(&name, &id).unwrap_or(false))
            };
            if is_reader(&room) && room.run_as(asker.clone(), Priority::Bulk, look).await? {
                *self.last_room.lock() = Some(room.room_id().into());
                return Ok(Some(room));
            }
        }
        match has_searched_all {
            true => Ok(None),
            false => Err(JobError::overloaded("that event could not be searched for")),
        }
    }

    fn is_reader(&self, room: &RoomHandle, server: &ServerName) -> bool {
        let readers = self.readers.lock();
        readers.get(room.room_id()).is_some_and(|it| it.everybody || it.servers.contains(server))
    }

    /// Reads the room's new events, and says whether it could. The error might tell the asker of a
    /// room that is not its own.
    async fn update_readers(&self, room: &RoomHandle) -> bool {
        loop {
            let known = self.readers.lock().get(room.room_id()).map(|it| (it.incarnation, it.end));
            let (incarnation, events) = known.unwrap_or_default();
            if events.index() == room.summary().resolved {
                return true;
            }
            let read = move |room: &mut LiveRoom| {
                let start =
                    if incarnation == room.incarnation() { events } else { Position::FIRST };
                Ok((readers_since(room, start)?, room.end()))
            };
            let Ok((new, end)) = room.run(Priority::Bulk, read).await else { return false };
            let mut readers = self.readers.lock();
            let readers = readers.entry(room.room_id().into()).or_default();
            (readers.incarnation, readers.end) = (new.incarnation, new.end);
            readers.servers.extend(new.servers);
            readers.everybody |= new.everybody;
            if new.end == end {
                return true;
            }
        }
    }
}

fn readers_since(room: &mut LiveRoom, start: Position) -> Result<PossibleReaders, JobError> {
    let (mut everybody, end) = (false, room.end().min(start + EVENTS_PER_JOB));
    for position in room.positions_of("m.room.history_visibility", "", start..end) {
        everybody |= room.event_at(position)?.content().contains("world_readable");
    }
    let origins = start.until(end).filter_map(|position| server_of(room.sender_at(position)));
    let servers = HashSet::<_>::from_iter(origins).into_iter().map(ServerName::from).collect();
    Ok(PossibleReaders { incarnation: room.incarnation(), end, servers, everybody })
}
