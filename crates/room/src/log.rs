//! Where a room keeps what does not have to be in memory.

use std::io;

/// A room's cold data, and its durable form.
///
/// [`Room::restore`](crate::Room::restore) gives the same room back from whatever the log held
/// between two calls to the room.
pub trait Log {
    /// Adds a record, and says where it can be read.
    fn append(&mut self, record: &[u8]) -> io::Result<u64>;

    /// Replaces the contents of `record` with the record that was appended `at`.
    fn read(&mut self, at: u64, record: &mut Vec<u8>) -> io::Result<()>;

    /// Overwrites a record, which keeps its place.
    fn replace(&mut self, at: u64, record: &[u8]) -> io::Result<()>;

    /// Drops a record that will not be read again.
    fn remove(&mut self, at: u64) -> io::Result<()>;

    /// Visits the records that remain, in the order in which they were appended.
    fn scan(&mut self, visit: &mut dyn FnMut(u64, &[u8]) -> io::Result<()>) -> io::Result<()>;
}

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

    fn scan(&mut self, visit: &mut dyn FnMut(u64, &[u8]) -> io::Result<()>) -> io::Result<()> {
        (0..).zip(&self.records).try_for_each(|(at, record)| match record {
            Some(record) => visit(at, record),
            None => Ok(()),
        })
    }
}
