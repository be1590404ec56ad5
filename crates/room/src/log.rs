//! Where a room keeps what does not have to be in memory.

use std::io;
use std::ops::Range;

/// A room's cold data, and its durable form.
///
/// [`Room::restore`](crate::Room::restore) gives the same room back from whatever the log held
/// between two calls to the room.
pub trait Log {
    /// Whether the log is thrown away with its room. It is then spared the records that speed up
    /// a restart and questions about old states. In any other log, places count up from 0.
    const IS_SCRATCH: bool = false;

    /// Adds a record, and says where it can be read.
    fn append(&mut self, record: &[u8]) -> io::Result<u64>;

    /// Replaces the contents of `record` with the record that was appended `at`.
    fn read(&mut self, at: u64, record: &mut Vec<u8>) -> io::Result<()>;

    /// Overwrites a record, which keeps its place.
    fn replace(&mut self, at: u64, record: &[u8]) -> io::Result<()>;

    /// Drops a record that will not be read again.
    fn remove(&mut self, at: u64) -> io::Result<()>;

    /// Visits the records that remain, in the order in which they were appended.
    fn scan(&mut self, visit: &mut Visit) -> io::Result<()>;

    /// Like [`scan`](Self::scan), for a range of places.
    fn scan_range(&mut self, places: Range<u64>, visit: &mut Visit) -> io::Result<()> {
        self.scan(&mut |at, record| if places.contains(&at) { visit(at, record) } else { Ok(()) })
    }

    /// The place of the last record that starts with this byte.
    fn find_last(&mut self, kind: u8) -> io::Result<Option<u64>> {
        let mut found = None;
        self.scan(&mut |at, record| {
            found = (record.first() == Some(&kind)).then_some(at).or(found);
            Ok(())
        })?;
        Ok(found)
    }
}

/// What is called with each record of a scan, and its place.
pub type Visit<'a> = dyn FnMut(u64, &[u8]) -> io::Result<()> + 'a;

/// A log for rooms that fit in memory.
#[derive(Clone, Debug, Default)]
pub struct MemoryLog {
    records: Vec<Option<Box<[u8]>>>,
}

impl Log for MemoryLog {
    fn append(&mut self, record: &[u8]) -> io::Result<u64> {
        self.records.push(Some(record.into()));
        Ok(self.records.len() as u64 - 1)
    }

    fn read(&mut self, at: u64, record: &mut Vec<u8>) -> io::Result<()> {
        let found = self.records.get(at as usize).and_then(Option::as_deref);
        record.clear();
        record.extend_from_slice(found.ok_or(io::ErrorKind::NotFound)?);
        Ok(())
    }

    fn replace(&mut self, at: u64, record: &[u8]) -> io::Result<()> {
        *self.records.get_mut(at as usize).ok_or(io::ErrorKind::NotFound)? = Some(record.into());
        Ok(())
    }

    fn remove(&mut self, at: u64) -> io::Result<()> {
        *self.records.get_mut(at as usize).ok_or(io::ErrorKind::NotFound)? = None;
        Ok(())
    }

    fn scan(&mut self, visit: &mut Visit) -> io::Result<()> {
        self.scan_range(0..u64::MAX, visit)
    }

    fn scan_range(&mut self, places: Range<u64>, visit: &mut Visit) -> io::Result<()> {
        let records = self.records.get(places.start as usize..).unwrap_or_default();
        places.zip(records).try_for_each(|(at, record)| match record {
            Some(record) => visit(at, record),
            None => Ok(()),
        })
    }
}
