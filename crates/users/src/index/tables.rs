//! The stream's tables in `server.db`. They can be made again from the rooms, so no replica has them.
//! Losing them costs each user one `limited` answer.

use std::io;
use std::ops::Range;

use roomstate_event::{RoomId, json};
use roomstate_node::tables::{STREAM_CLOCK, STREAM_MARKS, STREAM_ROOMS, STREAM_USERS, Table};
use roomstate_store::Database;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::entry::Entry;
use crate::mark::Mark;

/// Each ring's slots, and every how manieth of a room's marks it takes. So older marks are kept ever more thinly.
const RINGS: [(Range<u64>, u64); 4] =
    [(0..ALL_KEPT, 1), (ALL_KEPT..1280, 1 << 5), (1280..1536, 1 << 10), (1536..SLOTS, 1 << 15)];
const SLOTS: u64 = 1792;
/// Of so many of a room's newest marks, none is missing.
pub(super) const ALL_KEPT: u64 = 1024;
/// A user whose token is older than this many restarts gets all rooms anew.
const MAX_RUNS: usize = 1024;

/// The stream's serials, and the runs of the server that have used them.
#[derive(Clone, Default, serde::Serialize, serde::Deserialize)]
pub(super) struct Clock {
    pub serial: u64,
    pub run: u32,
}

/// All that is kept in memory.
pub(super) struct Stored {
    pub clock: Clock,
    /// The earlier runs, each with its last serial.
    pub runs: Vec<Clock>,
    pub marks: Vec<(RoomId, Mark)>,
    pub entries: Vec<((String, RoomId), Entry)>,
}

/// Reads the tables, and begins a run.
pub(super) fn open(records: &mut Database) -> io::Result<Stored> {
    let last: Option<Clock> = records.get(STREAM_CLOCK, b"now")?.and_then(|it| read(&it));
    let mut runs: Vec<Clock> =
        records.get(STREAM_CLOCK, b"runs")?.and_then(|it| read(&it)).unwrap_or_default();
    let (mut marks, mut entries) = (Vec::new(), Vec::<(_, Entry)>::new());
    records.each(STREAM_ROOMS, |room_id, mark| {
        marks.extend(
            read(mark).map(|mark: Mark| (RoomId::from(&*String::from_utf8_lossy(room_id)), mark)),
        );
    })?;
    records.each(STREAM_USERS, |key, entry| entries.extend(read(key).zip(read(entry))))?;
    let clock = Clock { serial: last.as_ref().map_or(0, |it| it.serial), run: rand::random() };
    runs.extend(last);
    runs.drain(..runs.len().saturating_sub(MAX_RUNS));
    put(records, STREAM_CLOCK, b"runs", &runs)?;
    put_clock(records, &clock)?;
    Ok(Stored { clock, runs, marks, entries })
}

/// Empties the tables. After damage they may have rows of different ages.
pub(super) fn clear(records: &mut Database) -> io::Result<()> {
    let mut keys = Vec::new();
    for table in [STREAM_CLOCK, STREAM_ROOMS, STREAM_MARKS] {
        records.each(table, |key, _| keys.push((table, key.to_vec())))?;
    }
    keys.iter().try_for_each(|(table, key)| records.delete(*table, key))?;
    let mut entries = Vec::<(_, Entry)>::new();
    records.each(STREAM_USERS, |key, entry| {
        entries.extend(read(entry).map(|it| (key.to_vec(), it)))
    })?;
    for (key, Entry { has_acted, .. }) in entries {
        put(records, STREAM_USERS, &key, &Entry { has_acted, ..Entry::default() })?;
    }
    Ok(())
}

pub(super) fn put_clock(records: &mut Database, clock: &Clock) -> io::Result<()> {
    put(records, STREAM_CLOCK, b"now", clock)
}

/// Stores a room's latest mark, or deletes all of its marks.
pub(super) fn put_mark(
    records: &mut Database,
    room_id: &RoomId,
    mark: Option<&Mark>,
) -> io::Result<()> {
    let Some(mark) = mark else {
        (0..SLOTS).try_for_each(|it| records.delete(STREAM_MARKS, &slot(room_id, it)))?;
        return records.delete(STREAM_ROOMS, room_id.as_bytes());
    };
    let json = serde_json::to_vec(mark)?;
    let row = [&mark.serial.to_be_bytes()[..], &json].concat();
    for (slots, stride) in RINGS.into_iter().filter(|it| mark.number.is_multiple_of(it.1)) {
        let index = slots.start + mark.number / stride % (slots.end - slots.start);
        records.put(STREAM_MARKS, &slot(room_id, index), &row)?;
    }
    records.put(STREAM_ROOMS, room_id.as_bytes(), &json)
}

/// A room's last mark at or before a serial, if that is still kept.
pub(super) fn mark_at(
    records: &mut Database,
    room_id: &RoomId,
    serial: u64,
) -> io::Result<Option<Mark>> {
    let (first, end, mut best) = (slot(room_id, 0), slot(room_id, SLOTS), Vec::new());
    records.each_in(STREAM_MARKS, &first[..]..&end[..], |key, row| {
        let is_early = row.first_chunk().is_some_and(|it| u64::from_be_bytes(*it) <= serial);
        if key.len() == first.len() && is_early && *row > *best {
            best = row.into();
        }
    })?;
    Ok(best.get(size_of::<u64>()..).and_then(read))
}

pub(super) fn put_entry(
    records: &mut Database,
    key: &(String, RoomId),
    entry: Option<&Entry>,
) -> io::Result<()> {
    let key = serde_json::to_vec(key)?;
    match entry {
        Some(entry) => put(records, STREAM_USERS, &key, entry),
        None => records.delete(STREAM_USERS, &key),
    }
}

fn slot(room_id: &RoomId, slot: u64) -> Vec<u8> {
    [room_id.as_bytes(), &slot.to_be_bytes()].concat()
}

fn put(records: &mut Database, table: Table, key: &[u8], value: &impl Serialize) -> io::Result<()> {
    records.put(table, key, &serde_json::to_vec(value)?)
}

fn read<T: DeserializeOwned>(row: &[u8]) -> Option<T> {
    json::from_slice(row).ok()
}
