//! The checked chunks of one state, in a file of their own.
//!
//! ```text
//! file   = record*
//! record = length[4] range  length[4] chunk        the range as text, lengths little-endian
//! ```
//!
//! A chunk is checked against the state's hash whenever it is read, so the file needs no checksums
//! and no journal. It ends before the first record that fails, and the rest is fetched again.
//! A chunk that held redacted content is all zeros, and its range comes again later in the file.

use std::collections::{BTreeMap, BTreeSet, HashSet, VecDeque};
use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::path::Path;

use parking_lot::Mutex;
use roomstate_certificate::Finding;
use roomstate_certificate::chunk::{self, Range};
use roomstate_event::{EventId, Pdu};
use roomstate_store::sync_folder_of;

/// The state at a join, or as much of it as has come.
pub struct StateFile {
    finding: Finding,
    file: Mutex<File>,
    records: Mutex<BTreeMap<Range, Record>>,
}

/// What is kept in memory of one record.
struct Record {
    /// Where it begins in the file.
    place: u64,
    /// The first bytes of its events' IDs. A redaction names no state key, and anybody can send one,
    /// so it must not cost a reading of the whole file.
    tags: Box<[Tag]>,
}

type Tag = [u8; 3];

impl StateFile {
    /// The chunk that holds `range`, or else the first one after it, with its own range.
    pub fn chunk_from(&self, range: Range) -> io::Result<Option<(Range, Vec<Pdu>)>> {
        let mut file = self.file.lock();
        let found = {
            let records = self.records.lock();
            let holding = records.range(..=range).next_back();
            let holding = holding.filter(|(held, _)| held.contains(range.path()));
            holding.or_else(|| records.range(range..).next()).map(|(held, it)| (*held, it.place))
        };
        let Some((found, place)) = found else { return Ok(None) };
        let bytes = read_chunk_at(&mut file, place)?;
        drop(file);
        Ok(Some((found, self.events_in(&bytes, found)?)))
    }

    /// Replaces those of the `targets` with their redacted copies for which `is_redacted` holds.
    pub(super) fn erase(
        &self,
        targets: &HashSet<EventId>,
        mut is_redacted: impl FnMut(&Pdu) -> io::Result<bool>,
    ) -> io::Result<()> {
        for (range, place) in self.places_that_may_hold(targets) {
            let old = read_chunk_at(&mut self.file.lock(), place)?;
            let (mut events, mut has_changed) = (self.events_in(&old, range)?, false);
            for event in events.iter_mut().filter(|event| event.is_whole()) {
                if targets.contains(&event.id()) && is_redacted(event)? {
                    (*event, has_changed) = (event.redacted(), true);
                }
            }
            if has_changed {
                let ids = Vec::from_iter(events.iter().map(Pdu::id));
                let new = chunk::repack(&old, events).map_err(io::Error::other)?;
                // The old one goes first. After a crash in between, the range is fetched again.
                let mut file = self.file.lock();
                file.seek(SeekFrom::Start(place))?;
                write_record(&mut file, range, &vec![0; old.len()])?;
                self.append(&mut file, range, &new, &ids)?;
                file.sync_data()?;
            }
        }
        Ok(())
    }

    fn places_that_may_hold(&self, ids: &HashSet<EventId>) -> Vec<(Range, u64)> {
        let (tags, records) = (BTreeSet::from_iter(ids.iter().map(tag_of)), self.records.lock());
        let holding = records.iter().filter(|(_, it)| it.tags.iter().any(|tag| tags.contains(tag)));
        holding.map(|(range, record)| (*range, record.place)).collect()
    }

    /// Gives the events of each chunk to `take`.
    pub fn each(&self, take: &mut dyn FnMut(Vec<Pdu>) -> io::Result<()>) -> io::Result<()> {
        let ranges = Vec::from_iter(self.records.lock().keys().copied());
        ranges.into_iter().try_for_each(|range| {
            self.chunk_from(range)?.into_iter().try_for_each(|(_, events)| take(events))
        })
    }

    /// The range of the chunk that follows the one of `range`.
    pub fn range_after(&self, range: Range) -> Option<Range> {
        self.records.lock().range(range..).map(|(held, _)| *held).find(|held| *held != range)
    }

    /// The file, and how many entries it has.
    pub(super) fn open(path: &Path, finding: Finding) -> io::Result<(Self, u64)> {
        std::fs::create_dir_all(path.parent().unwrap_or(path))?;
        let mut file =
            File::options().read(true).write(true).create(true).truncate(false).open(path)?;
        sync_folder_of(path)?;
        let (mut records, mut end, mut entries) = (BTreeMap::new(), 0, 0);
        while let Some((range, bytes)) = read_record(&mut file)? {
            match chunk::ids(&bytes, &finding.room, finding.state_hash, range) {
                Ok(ids) if records.insert(range, Record::new(end, &ids)).is_none() => {
                    entries += ids.len() as u64
                }
                Err(_) if bytes.is_empty() || bytes.iter().any(|byte| *byte != 0) => break,
                _ => {}
            }
            end = file.stream_position()?;
        }
        file.set_len(end)?;
        Ok((Self { finding, file: Mutex::new(file), records: Mutex::new(records) }, entries))
    }

    /// The ranges that are still to come.
    pub(super) fn lacking(&self) -> VecDeque<Range> {
        let (records, mut lacking) = (self.records.lock(), VecDeque::new());
        let mut pending = Range::cover(self.finding.entries);
        while let Some(range) = pending.pop() {
            match records.range(range..).next().filter(|(held, _)| range.contains(held.path())) {
                None => lacking.push_front(range),
                Some((held, _)) if *held == range => {}
                Some(_) => pending.extend(range.halves().into_iter().flatten()),
            }
        }
        lacking
    }

    /// Checks a chunk and keeps it. Returns how many entries it has, or `None` if it is bad.
    pub(super) fn add(&self, range: Range, bytes: &[u8]) -> io::Result<Option<u64>> {
        let checked = chunk::ids(bytes, &self.finding.room, self.finding.state_hash, range);
        let Ok(ids) = checked else { return Ok(None) };
        self.append(&mut self.file.lock(), range, bytes, &ids).map(|()| Some(ids.len() as u64))
    }

    /// Makes what has been added durable. More can be added meanwhile.
    pub(super) fn sync(&self) -> io::Result<()> {
        let file = self.file.lock().try_clone()?;
        file.sync_data()
    }

    fn append(
        &self,
        file: &mut File,
        range: Range,
        chunk: &[u8],
        ids: &[EventId],
    ) -> io::Result<()> {
        let place = file.seek(SeekFrom::End(0))?;
        write_record(file, range, chunk)?;
        self.records.lock().insert(range, Record::new(place, ids));
        Ok(())
    }

    fn events_in(&self, chunk: &[u8], range: Range) -> io::Result<Vec<Pdu>> {
        let Finding { room, state_hash, .. } = &self.finding;
        chunk::check(chunk, room, *state_hash, range).map_err(io::Error::other)
    }
}

impl Record {
    fn new(place: u64, ids: &[EventId]) -> Self {
        Self { place, tags: ids.iter().map(tag_of).collect() }
    }
}

fn tag_of(id: &EventId) -> Tag {
    std::array::from_fn(|index| id.as_bytes()[index])
}

fn write_record(file: &mut File, range: Range, chunk: &[u8]) -> io::Result<()> {
    let (name, length) = (range.to_string(), |part: &[u8]| (part.len() as u32).to_le_bytes());
    file.write_all(&[&length(name.as_bytes()), name.as_bytes(), &length(chunk)].concat())?;
    file.write_all(chunk)
}

fn read_chunk_at(file: &mut File, place: u64) -> io::Result<Vec<u8>> {
    file.seek(SeekFrom::Start(place))?;
    Ok(read_record(file)?.map(|(_, chunk)| chunk).unwrap_or_default())
}

/// `None` at the end of the file, or at what is no record.
fn read_record(file: &mut File) -> io::Result<Option<(Range, Vec<u8>)>> {
    let range = read_part(file)?.and_then(|name| String::from_utf8(name).ok()?.parse().ok());
    Ok(range.zip(read_part(file)?))
}

fn read_part(file: &mut File) -> io::Result<Option<Vec<u8>>> {
    let mut length = [0; 4];
    let part = file.read_exact(&mut length).and_then(|()| {
        let mut part = vec![0; chunk::MAX_BYTES.min(u32::from_le_bytes(length) as usize)];
        file.read_exact(&mut part).map(|()| part)
    });
    match part {
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Ok(None),
        other => other.map(Some),
    }
}
