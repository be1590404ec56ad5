//! What SQLite drops of a damaged write-ahead log, which is all that follows the damage.
//!
//! ```text
//! log    = header[16] salt[8] checksum[8] frame*
//! frame  = page_number[4] commit[4] salt[8] checksum[8] page[8192]      big-endian
//! ```
//!
//! A log is written over from its start, each time with a new salt.

use std::fs::{self, File};
use std::io::{self, Seek, SeekFrom, Write};
use std::path::Path;

use roomstate_event::Pdu;
use roomstate_room::Room;

use crate::files::{journal_of, remove_database};
use crate::repair::{rescue_from, survey};
use crate::{Database, Folder};

const HEADER_BYTES: usize = 32;
const FRAME_HEADER_BYTES: usize = 24;
const PAGE_BYTES: usize = 8192;

/// A database's write-ahead log as it was before the database was opened.
pub(crate) struct Journal<'a> {
    folder: &'a Folder,
    database: &'a Path,
    bytes: Vec<u8>,
}

impl<'a> Journal<'a> {
    pub fn read(folder: &'a Folder, database: &'a Path) -> Self {
        Self { folder, database, bytes: fs::read(journal_of(database)).unwrap_or_default() }
    }

    /// Keeps it for the operator, because commits are missing.
    pub fn keep(&self) {
        if !self.bytes.is_empty() {
            self.folder.keep_damaged_bytes(&journal_of(self.database), &self.bytes);
        }
    }

    /// Adds the intact events and rows of the missing commits to the room. They are read from a
    /// copy of its file, since a damaged page must not replace a sound one.
    pub fn rescue_into(&self, create: &Pdu, room: &mut Room<Database>) -> io::Result<()> {
        if self.pages().next().is_none() {
            return Ok(());
        }
        let copy = self.database.with_extension("rescued");
        remove_database(&copy)?;
        match self.apply_to_copy(&copy).and_then(|()| Database::open_damaged(&copy)) {
            Ok(mut later) => {
                let (first, salvage) = (room.log().next_place(), survey(create, &mut later));
                rescue_from(first, &mut later, &salvage, room)?;
                later.salvage_rows(room.log_mut())?;
            }
            Err(error) => tracing::warn!(%error, "cannot read the rest of a write-ahead log"),
        }
        remove_database(&copy)
    }

    fn apply_to_copy(&self, copy: &Path) -> io::Result<()> {
        // The file cannot have grown by more than the log holds.
        let most_bytes = fs::copy(self.database, copy)? + self.bytes.len() as u64;
        let mut file = File::options().write(true).open(copy)?;
        for (offset, page) in self.pages().filter(|(offset, _)| *offset < most_bytes) {
            file.seek(SeekFrom::Start(offset))?;
            file.write_all(page)?;
        }
        Ok(())
    }

    /// The pages since the log last started over, each with its offset in the database.
    fn pages(&self) -> impl Iterator<Item = (u64, &[u8])> {
        let (header, frames) = self.bytes.split_at_checked(HEADER_BYTES).unwrap_or_default();
        let frames = frames.chunks_exact(FRAME_HEADER_BYTES + PAGE_BYTES);
        // Either of these may be what is damaged.
        let salts = [header.get(16..24), frames.clone().next().map(|frame| &frame[8..16])];
        frames.filter(move |frame| salts.contains(&Some(&frame[8..16]))).filter_map(|frame| {
            let number = u32::from_be_bytes(*frame.first_chunk()?).checked_sub(1)?;
            Some((u64::from(number) * PAGE_BYTES as u64, &frame[FRAME_HEADER_BYTES..]))
        })
    }
}
