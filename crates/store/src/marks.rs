//! Whether a room is deleted: a deletion ends only what it has seen.
//!
//! A room gets a random *mark* whenever it comes to be wanted, and again after each loss of the disk.
//! A deletion *ends* all marks so far, and the room is deleted while it has no other. Each mark and
//! each ending is a [copied](crate::copied) row of its own, which is never replaced or forgotten. So
//! neither a clock nor the order in which the replicas hand them back can cost a room.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use roomstate_event::RoomId;

use crate::Database;
use crate::copied::{self, Row};
use crate::losses::has_lost_everywhere;
use crate::tables::{
    ASSUMPTIONS, DELETED_ROOMS, ENDED_MARKS, JOINS, LAST_MARKING, OWN_EVENTS_SINCE, ROOM_MARKS,
    STANDING_DELETIONS, Table,
};

pub(crate) type Mark = [u8; 16];

/// The mark of the rooms that were wanted before there were marks. It is the same in every copy of a
/// folder, and every deletion ends it.
pub(crate) const FIRST: Mark = [0; 16];

/// What a disk knows of one room.
#[derive(Default)]
pub(crate) struct Marks {
    given: BTreeSet<Mark>,
    pub ended: BTreeSet<Mark>,
    /// Whether an earlier version has deleted it, which counts only while it has no live mark.
    has_old_deletion: bool,
}

impl Marks {
    pub fn of(records: &mut Database, room_id: &RoomId) -> io::Result<Self> {
        Ok(Self {
            given: listed_in(records, ROOM_MARKS, room_id)?,
            ended: listed_in(records, ENDED_MARKS, room_id)?,
            has_old_deletion: records.get(DELETED_ROOMS, room_id.as_bytes())?.is_some(),
        })
    }

    pub fn live(&self) -> impl Iterator<Item = &Mark> {
        self.given.difference(&self.ended)
    }

    pub fn is_wanted(&self) -> bool {
        self.live().next().is_some()
    }

    pub fn is_deleted(&self) -> bool {
        !self.is_wanted() && (self.has_old_deletion || !self.ended.is_empty())
    }
}

/// Every room that is deleted by the rows that are here.
pub(crate) fn deleted_rooms(records: &mut Database) -> io::Result<BTreeSet<RoomId>> {
    let mut candidates = BTreeSet::new();
    records.each(DELETED_ROOMS, |key, _| _ = candidates.insert(room_id_in(key)))?;
    records.each(ENDED_MARKS, |key, _| candidates.extend(parse(key).map(|it| it.0)))?;
    let mut deleted = BTreeSet::new();
    for room_id in candidates {
        deleted.extend(Marks::of(records, &room_id)?.is_deleted().then_some(room_id));
    }
    Ok(deleted)
}

/// Gives a room a mark that no deletion has seen.
pub(crate) fn give_new(records: &mut Database, room_id: &RoomId) -> io::Result<()> {
    records.delete(STANDING_DELETIONS, room_id.as_bytes())?;
    give(records, room_id, &rand::random())
}

pub(crate) fn give(records: &mut Database, room_id: &RoomId, mark: &Mark) -> io::Result<()> {
    copied::put(records, ROOM_MARKS, &key_of(room_id, mark), b"")
}

/// Records the operator's deletion of a room.
pub(crate) fn end_all(records: &mut Database, room_id: &RoomId) -> io::Result<()> {
    for mark in Marks::of(records, room_id)?.live() {
        copied::put(records, ENDED_MARKS, &key_of(room_id, mark), b"")?;
    }
    // A deletion that is repeated gets a new version too, which no earlier join has seen.
    copied::renew(records, ENDED_MARKS, &key_of(room_id, &FIRST), Vec::new())?;
    let version = copied::next_version(records)?;
    records.put(STANDING_DELETIONS, room_id.as_bytes(), &version.to_be_bytes())
}

/// Ends a mark that a replica hands back only after the operator has deleted its room here. A mark that
/// was given in the knowledge of that deletion has a higher version, whatever the clock said.
fn end_if_overtaken(records: &mut Database, row: &Row) -> io::Result<()> {
    let Some((room_id, _)) = parse(&row.key).filter(|_| row.is_in(ROOM_MARKS)) else {
        return Ok(());
    };
    match records.get(STANDING_DELETIONS, room_id.as_bytes())? {
        Some(deletion) if *deletion > row.version.to_be_bytes()[..] => {
            copied::put(records, ENDED_MARKS, &row.key, b"")
        }
        _ => Ok(()),
    }
}

/// A disk that has gone back may have deletions that were undone since, so they end nothing more.
pub(crate) fn doubt_deletions(records: &mut Database) -> io::Result<()> {
    let mut rooms = Vec::new();
    records.each(STANDING_DELETIONS, |key, _| rooms.push(key.to_vec()))?;
    rooms.iter().try_for_each(|key| records.delete(STANDING_DELETIONS, key))
}

/// Marks what an intact folder of an earlier version wants: the `held` rooms, and the joined and the
/// undeleted ones.
pub(crate) fn give_first(records: &mut Database, held: Vec<RoomId>) -> io::Result<()> {
    let mut wanted = BTreeSet::from_iter(held);
    records.each(JOINS, |key, _| _ = wanted.insert(room_id_in(key)))?;
    wanted.extend(copied::deleted_keys(records, DELETED_ROOMS)?.iter().map(|it| room_id_in(it)));
    let version = copied::last_version(records)?;
    for room_id in wanted {
        let marks = Marks::of(records, &room_id)?;
        if !marks.is_deleted() && !marks.is_wanted() {
            let wanted_ms = records.get(OWN_EVENTS_SINCE, room_id.as_bytes())?;
            let wanted_ms =
                wanted_ms.and_then(|it| it.try_into().ok()).map_or(0, u64::from_be_bytes);
            copied::merge(records, &first_row(&room_id, version.max(wanted_ms)))?;
        }
    }
    Ok(())
}

/// The first mark rests only on what its folder knew, and has that folder's last version, or the time of
/// its restore. A higher one in an earlier version's deletion shows that the folder is a copy from before it.
fn end_first_if_older(records: &mut Database, deletion: &Row) -> io::Result<()> {
    let first = first_row(&room_id_in(&deletion.key), 0);
    match copied::held_version(records, &first)? {
        Some(version) if version < deletion.version => {
            copied::put(records, ENDED_MARKS, &first.key, b"")
        }
        _ => Ok(()),
    }
}

/// The room of a handed-back mark or ending, and what an intact folder of an earlier version says of it.
///
/// Such a folder cannot have made that row, and the replica knows of no later one. So it is a backup to which
/// the operator has gone back after an upgrade, and has run since. Its word is the later, whatever the clock said.
fn word_after_rollback(records: &mut Database, row: &Row) -> io::Result<Option<(RoomId, Marks)>> {
    let is_mark = row.is_in(ROOM_MARKS) || row.is_in(ENDED_MARKS);
    let Some((room_id, _)) = parse(&row.key).filter(|_| is_mark) else { return Ok(None) };
    let is_just_converted = records.get(LAST_MARKING, b"")?.is_some_and(|it| it.is_empty());
    if !is_just_converted || has_lost_everywhere(records)? {
        return Ok(None);
    }
    Marks::of(records, &room_id).map(|marks| Some((room_id, marks)))
}

/// Makes a room wanted or deleted again, if it was so `before`.
fn uphold(records: &mut Database, room_id: &RoomId, before: &Marks) -> io::Result<()> {
    match Marks::of(records, room_id)?.is_wanted() {
        false if before.is_wanted() => give_new(records, room_id),
        true if before.is_deleted() => end_all(records, room_id),
        _ => Ok(()),
    }
}

fn first_row(room_id: &RoomId, version: u64) -> Row {
    Row { version, ..Row::own(ROOM_MARKS, &key_of(room_id, &FIRST)) }
}

/// Our own rows, as one replica hands them back.
///
/// A deletion also forgets the room's join and its assumptions. Where it spares the room it must spare
/// those too, and where it stands it ends those that this disk had lost. Which it does is known only once all
/// the replica's marks have come.
#[derive(Default)]
pub struct HandBack {
    theirs: BTreeMap<RoomId, Marks>,
    put_off: Vec<(RoomId, Row)>,
}

impl HandBack {
    /// Takes one row, and says whether that has changed it here.
    pub fn take(&mut self, records: &mut Database, row: &Row) -> io::Result<bool> {
        match (row.table(), parse(&row.key)) {
            (Some(ROOM_MARKS), Some((room_id, mark))) => {
                self.theirs.entry(room_id).or_default().given.insert(mark);
            }
            (Some(ENDED_MARKS), Some((room_id, mark))) => {
                self.theirs.entry(room_id).or_default().ended.insert(mark);
            }
            (Some(DELETED_ROOMS), _) if !row.is_deleted => {
                self.theirs.entry(room_id_in(&row.key)).or_default().has_old_deletion = true;
                end_first_if_older(records, row)?;
            }
            (Some(JOINS | ASSUMPTIONS), _) if row.is_deleted => {
                self.put_off.push((room_of(row), row.clone()));
                return Ok(false);
            }
            // A disk that has lost nothing lacks such a row only because it has deleted it.
            _ if copied::may_be_forgotten(records, row)? && !has_lost_everywhere(records)? => {
                if !row.is_deleted {
                    copied::delete_own(records, row)?;
                }
                return Ok(false);
            }
            (Some(JOINS | ASSUMPTIONS), _) if has_standing_deletion(records, &room_of(row))? => {
                self.put_off.push((room_of(row), row.clone()));
                return Ok(false);
            }
            _ => {}
        }
        let later_word = word_after_rollback(records, row)?;
        let is_news = copied::merge(records, row)?;
        if is_news {
            end_if_overtaken(records, row)?;
            later_word.iter().try_for_each(|(room_id, marks)| uphold(records, room_id, marks))?;
        }
        Ok(is_news)
    }

    /// Takes the rows that had to wait for the last, and returns those that it has changed here.
    pub fn finish(self, records: &mut Database) -> io::Result<Vec<Row>> {
        let mut changed = Vec::new();
        for (room_id, row) in self.put_off {
            if !row.is_deleted {
                let is_ended = Marks::of(records, &room_id)?.is_deleted();
                match copied::merge(records, &row)? {
                    true if is_ended => copied::delete_own(records, &row)?,
                    is_news => changed.extend(is_news.then_some(row)),
                }
                continue;
            }
            let theirs = self.theirs.get(&room_id);
            let is_spared = match theirs.filter(|it| it.has_old_deletion || !it.ended.is_empty()) {
                Some(Marks { given, .. }) => {
                    Marks::of(records, &room_id)?.live().any(|it| !given.contains(it))
                }
                None => false,
            };
            if !(is_spared && copied::outrank(records, &row)?) && copied::merge(records, &row)? {
                changed.push(row);
            }
        }
        Ok(changed)
    }
}

fn has_standing_deletion(records: &mut Database, room_id: &RoomId) -> io::Result<bool> {
    Ok(records.get(STANDING_DELETIONS, room_id.as_bytes())?.is_some())
}

/// Of a join or an assumption.
fn room_of(row: &Row) -> RoomId {
    room_id_in(row.key.split(|byte| *byte == 0).next().unwrap_or_default())
}

pub(crate) fn key_of(room_id: &RoomId, mark: &Mark) -> Vec<u8> {
    [room_id.as_bytes(), mark].join(&0)
}

pub(crate) fn parse(key: &[u8]) -> Option<(RoomId, Mark)> {
    let (room_id, mark) = key.split_last_chunk()?;
    Some((room_id_in(room_id.strip_suffix(&[0])?), *mark))
}

pub(crate) fn room_id_in(key: &[u8]) -> RoomId {
    RoomId::from(&*String::from_utf8_lossy(key))
}

fn listed_in(records: &mut Database, table: Table, room_id: &RoomId) -> io::Result<BTreeSet<Mark>> {
    let [first, end] = [0, 1].map(|byte| [room_id.as_bytes(), &[byte]].concat());
    let mut marks = BTreeSet::new();
    records.each_in(table, &first..&end, |key, _| {
        marks.extend(parse(key).filter(|it| it.0 == *room_id).map(|it| it.1))
    })?;
    Ok(marks)
}
