//! Synapse's database: a room's events, keys, rejections and stored states.

mod connection;
mod extremities;
mod missing_rows;
mod state_groups;

use std::collections::HashMap;
use std::fs::File;
use std::io::Read;
use std::sync::Arc;

use roomstate_event::{EventId, Keys, RoomId, RoomVersion, VerifyingKey, base64, json};
use roomstate_room::reconstruction::{Group, Stored, StoredState};
use roomstate_store::import::ImportError;
use serde::Deserialize;

use self::connection::{Connection, Row};
use self::extremities::Arrival;
use crate::data::{Locations, Spool};
use crate::{InputError, RoomData, RoomListing};

const ROOMS: &str = "\
    SELECT r.room_id, r.room_version, s.name, s.canonical_alias
    FROM rooms r LEFT JOIN room_stats_state s ON s.room_id = r.room_id";
/// The query for a room's events. In the order of depth, nearly every event comes after its
/// ancestors.
const EVENTS: &str = "\
    SELECT e.event_id, j.json, g.state_group, r.event_id, CASE WHEN e.outlier THEN 'yes' END,
        CAST(e.stream_ordering AS BIGINT), e.topological_ordering, j.internal_metadata
    FROM events e
    LEFT JOIN event_json j ON j.event_id = e.event_id AND j.room_id = e.room_id
    LEFT JOIN event_to_state_groups g ON g.event_id = e.event_id
    LEFT JOIN rejections r ON r.event_id = e.event_id
    WHERE e.room_id = $1
    ORDER BY e.topological_ordering, e.stream_ordering";

/// An open database.
pub struct Synapse {
    connection: Connection,
    keys: Arc<Keys>,
    rooms: Vec<Known>,
}

/// A row of `rooms`.
struct Known {
    listing: RoomListing,
    alias: String,
}

/// Whether a name is the URL of a PostgreSQL database.
pub fn is_url(name: &str) -> bool {
    name.starts_with("postgres://") || name.starts_with("postgresql://")
}

/// Whether it is that, or an SQLite file.
pub fn is_database(name: &str) -> bool {
    let mut start = [0; 16];
    // A pipe can be read only once.
    let is_file = std::fs::metadata(name).is_ok_and(|it| it.is_file());
    let is_read = is_file && File::open(name).and_then(|mut it| it.read_exact(&mut start)).is_ok();
    is_url(name) || (is_read && &start == b"SQLite format 3\0")
}

impl Synapse {
    pub fn open(name: &str) -> Result<Self, InputError> {
        let open = if is_url(name) { Connection::postgres } else { Connection::sqlite };
        let mut connection = open(name)?;
        let (rooms, keys) = connection.in_snapshot(|it| Ok((read_rooms(it)?, read_keys(it)?)))?;
        Ok(Self { connection, keys: keys.into(), rooms })
    }

    /// The rooms with their sizes, the largest first. A row of `rooms` alone is what a failed join
    /// leaves, and a room without one cannot be read.
    pub fn rooms(&mut self) -> Result<Vec<RoomListing>, InputError> {
        let query = "SELECT room_id, 0 FROM event_forward_extremities \
                     UNION SELECT room_id, 0 FROM current_state_events \
                     UNION SELECT room_id, COUNT(*) FROM events GROUP BY room_id ORDER BY 2";
        let sizes = self.connection.in_snapshot(|connection| {
            connection.rows(query, &[], |row| (RoomId::from(row.text(0)), row.integer(1) as u64))
        })?;
        let mut sizes: HashMap<_, _> = sizes.into_iter().collect();
        let sized = self.rooms.iter().filter_map(|Known { listing, .. }| {
            Some(RoomListing { events: sizes.remove(&listing.room_id)?, ..listing.clone() })
        });
        let mut rooms = Vec::from_iter(sized);
        rooms.extend(sizes.into_iter().map(|(room_id, events)| RoomListing {
            room_id,
            room_version: String::new(),
            name: None,
            events,
        }));
        rooms.sort_by(|a, b| b.events.cmp(&a.events).then_with(|| a.room_id.cmp(&b.room_id)));
        Ok(rooms)
    }

    pub fn read(&mut self, room: Option<&str>) -> Result<RoomData, InputError> {
        let RoomListing { room_id, room_version, .. } = self.find(room)?.clone();
        // Synapse has not always recorded the version. Then the create event will tell.
        if let (Err(error), false) = (room_version.parse::<RoomVersion>(), room_version.is_empty())
        {
            return Err(ImportError::Version(error).into());
        }
        let data = self.connection.in_snapshot(|connection| read_room(connection, &room_id))?;
        let (own_keys, listed_version) = (Some(self.keys.clone()), room_version.parse().ok());
        Ok(RoomData { room_id: Some(room_id.into()), own_keys, listed_version, ..data })
    }

    /// A room's ID comes before any name, since strangers choose those.
    fn find(&self, wanted: Option<&str>) -> Result<&RoomListing, InputError> {
        if let Some(known) = self.rooms.iter().find(|it| Some(&*it.listing.room_id) == wanted) {
            return Ok(&known.listing);
        }
        let is_called = |it: &&Known| {
            wanted.is_none_or(|name| it.alias == name || it.listing.name.as_deref() == Some(name))
        };
        match (&Vec::from_iter(self.rooms.iter().filter(is_called))[..], wanted) {
            ([only], _) => Ok(&only.listing),
            ([], Some(id)) if id.starts_with('!') => Err(InputError::UnlistedRoom(id.into())),
            (all, None) => Err(InputError::WhichRoom(all.len())),
            (_, Some(name)) => Err(InputError::UnknownRoom(name.into())),
        }
    }
}

fn read_rooms(connection: &mut Connection) -> Result<Vec<Known>, InputError> {
    connection.rows(ROOMS, &[], |row| {
        let name = [row.text(2), row.text(3)].into_iter().find(|it| !it.is_empty()).map(Into::into);
        let (room_id, room_version) = (row.text(0).into(), row.text(1).into());
        let listing = RoomListing { room_id, room_version, name, events: 0 };
        Known { listing, alias: row.text(3).into() }
    })
}

/// The keys that Synapse has fetched. A row that cannot be read spoils only itself.
fn read_keys(connection: &mut Connection) -> Result<Keys, InputError> {
    let mut keys = Keys::default();
    connection.rows("SELECT server_name, key_json FROM server_keys_json", &[], |row| {
        let (listed, _) = Keys::read_file(row.bytes(1)).unwrap_or_default();
        keys.extend(&listed.only_of([row.text(0)]));
    })?;
    connection.rows(
        "SELECT server_name, key_id, verify_key FROM server_signature_keys",
        &[],
        |row| {
            let key = VerifyingKey::from_base64(&base64::encode(row.bytes(2)));
            key.map(|key| keys.insert(row.text(0), row.text(1), key))
        },
    )?;
    Ok(keys)
}

fn read_room(connection: &mut Connection, room_id: &str) -> Result<RoomData, InputError> {
    let query = "SELECT room_id FROM partial_state_rooms WHERE room_id = $1";
    if !connection.rows(query, &[room_id], |_| ())?.is_empty() {
        return Err(InputError::PartialState);
    }
    let mut stored = Stored::default();
    let groups = state_groups::read(connection, room_id, &mut stored.groups)?;
    stored.group_numbers = groups.iter().map(|(number, group)| (*group, *number)).collect();
    let (mut spool, mut ids, mut arrivals) = (Spool::new()?, Vec::new(), Vec::new());
    let rejected = stored.rejected.insert(Default::default());
    connection.for_each_row(EVENTS, &[room_id], |row| {
        let (id, event) = (event_id(row.text(0)), row.text(1));
        ids.push(id);
        arrivals.push(arrival(row));
        // Groups are numbered from 1. One that does not exist reads as empty, to Synapse too.
        if let number @ 1.. = row.integer(2) {
            let group = groups.get(&number).copied().unwrap_or(Group::EMPTY);
            stored.states.insert(id, StoredState::After(group));
            stored.replaced.extend(replaced_by(event).map(|replaced| (id, replaced)));
        }
        rejected.extend((!row.text(3).is_empty()).then_some(id));
        Ok(spool.push(event.as_bytes())?)
    })?;
    let query = "SELECT event_id FROM event_forward_extremities WHERE room_id = $1";
    stored.extremities = connection.rows(query, &[room_id], |row| event_id(row.text(0)))?;
    let query = "SELECT event_id, type, state_key FROM current_state_events WHERE room_id = $1";
    let current = connection.rows(query, &[room_id], |row| {
        stored.groups.number(event_id(row.text(0)), Some((row.text(1), row.text(2))))
    })?;
    let lost = missing_rows::lost_events(connection, room_id)?;
    let out_of_band = arrivals.iter().filter(|it| it.is_outlier && it.is_out_of_band);
    stored.out_of_band = out_of_band.map(|it| it.id).collect();
    let timeline = arrivals.iter().filter(|it| !it.is_outlier).map(|it| it.id).collect();
    let (mut missing, claims) =
        missing_rows::in_room(connection, room_id, &stored, arrivals, &current)?;
    missing.add("events", lost.len());
    // To every command, these are events that cannot be read.
    ids.extend(lost);
    // Synapse empties it when its last user leaves.
    let is_known = !current.is_empty() && !stored.extremities.is_empty();
    stored.current = is_known.then(|| stored.groups.add_list(current));
    let data = RoomData::new(spool.finish()?, Locations::Database(ids));
    Ok(RoomData { stored, timeline: Some(timeline), missing_rows: missing, claims, ..data })
}

/// Reads a row of [`EVENTS`].
fn arrival(row: &dyn Row) -> Arrival {
    #[derive(Default, Deserialize)]
    struct Event {
        prev_events: Box<[EventId]>,
    }
    #[derive(Default, Deserialize)]
    struct Metadata {
        soft_failed: Option<bool>,
        out_of_band_membership: Option<bool>,
    }
    let Event { prev_events } = json::from_str(row.text(1)).unwrap_or_default();
    let Metadata { soft_failed, out_of_band_membership } =
        json::from_str(row.text(7)).unwrap_or_default();
    Arrival {
        id: event_id(row.text(0)),
        order: row.integer(5),
        depth: row.integer(6),
        prev: prev_events,
        is_outlier: !row.text(4).is_empty(),
        is_out_of_band: out_of_band_membership == Some(true),
        is_rejected: !row.text(3).is_empty(),
        is_soft_failed: soft_failed == Some(true),
        // Synapse writes that only when it takes a soft failure back.
        is_revised: soft_failed == Some(false),
    }
}

/// A damaged ID becomes one that no event has.
fn event_id(text: &str) -> EventId {
    text.parse().unwrap_or(EventId::from_bytes([0; 32]))
}

/// The entry that Synapse has noted a state event as replacing.
fn replaced_by(event: &str) -> Option<EventId> {
    #[derive(Deserialize)]
    struct Event {
        unsigned: Unsigned,
    }
    #[derive(Deserialize)]
    struct Unsigned {
        replaces_state: EventId,
    }
    let event = event.contains("\"replaces_state\"").then(|| serde_json::from_str::<Event>(event));
    Some(event?.ok()?.unsigned.replaces_state)
}
