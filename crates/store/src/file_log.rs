//! A log in a scratch file, for work on more events than fit into memory.

use std::fs::File;
use std::io::{self, BufReader, Read, Seek, SeekFrom, Write};
use std::path::Path;

use roomstate_room::{Log, Visit};

const FLUSH_BYTES: usize = 1 << 20;
/// Enough to get nearly every record and its length with one system call.
const READ_AHEAD_BYTES: usize = 512;

/// Records, each after its length as four little-endian bytes. A record's place is its offset.
///
/// The file has no name and disappears with the process. Nothing is synced or checksummed.
#[derive(Debug)]
pub struct FileLog {
    file: File,
    flushed_bytes: u64,
    /// Whole records that follow those in the file.
    tail: Vec<u8>,
    removed: OffsetSet,
}

impl FileLog {
    /// An empty log in the system's folder for temporary files (`TMPDIR`).
    pub fn scratch() -> io::Result<Self> {
        Self::scratch_in(&std::env::temp_dir())
    }

    /// An empty log on the disk that has this folder.
    pub fn scratch_in(folder: &Path) -> io::Result<Self> {
        let file = tempfile::tempfile_in(folder)?;
        Ok(Self { file, flushed_bytes: 0, tail: Vec::new(), removed: OffsetSet::default() })
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.seek(SeekFrom::Start(self.flushed_bytes))?;
        self.file.write_all(&self.tail)?;
        self.flushed_bytes += self.tail.len() as u64;
        self.tail.clear();
        Ok(())
    }
}

impl Log for FileLog {
    const IS_SCRATCH: bool = true;

    fn append(&mut self, record: &[u8]) -> io::Result<u64> {
        let length = u32::try_from(record.len()).map_err(io::Error::other)?;
        if self.tail.len() >= FLUSH_BYTES {
            self.flush()?;
        }
        let at = self.flushed_bytes + self.tail.len() as u64;
        self.tail.extend_from_slice(&length.to_le_bytes());
        self.tail.extend_from_slice(record);
        Ok(at)
    }

    fn read(&mut self, at: u64, record: &mut Vec<u8>) -> io::Result<()> {
        if self.removed.contains(at) {
            return Err(io::ErrorKind::NotFound.into());
        }
        if let Some(offset) = at.checked_sub(self.flushed_bytes) {
            let mut rest = self.tail.get(offset as usize..).ok_or(io::ErrorKind::NotFound)?;
            return read_record(&mut rest, record);
        }
        self.file.seek(SeekFrom::Start(at))?;
        read_record(&mut BufReader::with_capacity(READ_AHEAD_BYTES, &self.file), record)
    }

    /// Only redactions overwrite records, and the command line does not judge any.
    fn replace(&mut self, _: u64, _: &[u8]) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn remove(&mut self, at: u64) -> io::Result<()> {
        self.removed.insert(at);
        Ok(())
    }

    fn scan(&mut self, visit: &mut Visit) -> io::Result<()> {
        self.flush()?;
        self.file.rewind()?;
        let mut input = BufReader::with_capacity(FLUSH_BYTES, &self.file);
        let (mut at, mut record) = (0, Vec::new());
        while at < self.flushed_bytes {
            read_record(&mut input, &mut record)?;
            if !self.removed.contains(at) {
                visit(at, &record)?;
            }
            at += (size_of::<u32>() + record.len()) as u64;
        }
        Ok(())
    }
}

/// A set of places, as one bit for every four bytes of the file: no record is shorter. A room that
/// arrives backwards removes a record for each event, and a hash set of those is three times
/// larger.
#[derive(Debug, Default)]
struct OffsetSet(Vec<u64>);

impl OffsetSet {
    fn insert(&mut self, at: u64) {
        let (word, bit) = Self::locate(at);
        self.0.resize(self.0.len().max(word + 1), 0);
        self.0[word] |= bit;
    }

    fn contains(&self, at: u64) -> bool {
        let (word, bit) = Self::locate(at);
        self.0.get(word).is_some_and(|word| word & bit != 0)
    }

    fn locate(at: u64) -> (usize, u64) {
        ((at / 4 / 64) as usize, 1 << (at / 4 % 64))
    }
}

fn read_record(input: &mut impl Read, record: &mut Vec<u8>) -> io::Result<()> {
    let mut length = [0; size_of::<u32>()];
    input.read_exact(&mut length)?;
    record.resize(u32::from_le_bytes(length) as usize, 0);
    input.read_exact(record)
}
