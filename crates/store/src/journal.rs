//! A write-ahead log, read without SQLite, which drops all that follows any damage.
//!
//! ```text
//! log    = header[16] salt[8] checksum[8] frame*
//! frame  = page_number[4] commit[4] salt[8] checksum[8] page[8192]      big-endian
//! ```
//!
//! A log is written over from its start, each time with a new salt. Each checksum goes on from the
//! one before it, so a frame can be checked although an earlier one is damaged.

use std::collections::{BTreeSet, HashMap};
use std::io::{Read, Seek, SeekFrom};
use std::path::Path;
use std::{fs, io};

use crate::checksum::place_of_row;
use crate::files::{is_bad_sector, journal_of};
use crate::pages::{self, PAGE_BYTES, number_at};
use crate::tables::TALLY;
use crate::{Folder, record_counts};

const SECTOR_BYTES: usize = 4096;
const HEADER_BYTES: usize = 32;
const FRAME_HEADER_BYTES: usize = 24;

/// A database's write-ahead log, which SQLite has not touched yet.
pub(crate) struct Journal {
    bytes: Vec<u8>,
    /// Whether a read has failed. What could not be read counts as zeros.
    pub has_bad_sector: bool,
    /// Those since the log last started over.
    frames: Vec<Frame>,
    /// The newest frame of each page.
    newest: HashMap<u32, usize>,
}

/// One version of a page.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Version {
    /// The page of this number in the database's file.
    File(u32),
    /// The page in this frame of the log.
    Frame(usize),
}

struct Frame {
    offset: usize,
    page: u32,
    ends_commit: bool,
    is_sound: bool,
}

impl Journal {
    pub fn read(database: &Path) -> io::Result<Self> {
        let mut has_bad_sector = false;
        let bytes = match fs::read(journal_of(database)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
            Err(error) if is_bad_sector(&error) => {
                has_bad_sector = true;
                read_sound_sectors(&journal_of(database))?
            }
            read => read?,
        };
        let frames = frames_in(&bytes);
        let newest = frames.iter().enumerate().map(|(index, it)| (it.page, index)).collect();
        Ok(Self { bytes, has_bad_sector, frames, newest })
    }

    /// Keeps a copy for the operator.
    pub fn keep(&self, folder: &Folder, database: &Path) {
        if !self.bytes.is_empty() {
            folder.keep_damaged_bytes(&journal_of(database), &self.bytes);
        }
    }

    /// The page that a frame holds.
    pub fn page(&self, frame: usize) -> &[u8] {
        &self.bytes[self.frames[frame].offset + FRAME_HEADER_BYTES..][..PAGE_BYTES]
    }

    /// The highest number of a commit that can be read in any frame, whatever lies before that.
    pub fn last_commit(&self) -> Option<u64> {
        let cells = (0..self.frames.len()).flat_map(|it| pages::cells(self.page(it), |_| None));
        let commits = cells.filter_map(|cell| {
            let [table, key, stored] = cell.columns()?;
            (table == TALLY.name().as_bytes() && key == record_counts::ROWS[1]).then_some(())?;
            let value = crate::checksum::unwrap(place_of_row(TALLY.name(), key), stored).ok()?;
            Some(u64::from_le_bytes(*value.first_chunk()?))
        });
        commits.max()
    }

    /// The newest version of a page.
    pub fn newest(&self, page: u32) -> Version {
        self.newest.get(&page).map_or(Version::File(page), |frame| Version::Frame(*frame))
    }

    /// The versions of pages that are worth reading, the oldest first. Those are the newest, and also
    /// what a damaged or unfinished commit has replaced, since that may have moved rows to a lost page.
    pub fn versions(&self, file_pages: u32) -> BTreeSet<Version> {
        let pages = (1..=file_pages).chain(self.newest.keys().copied());
        let mut versions = BTreeSet::from_iter(pages.map(|page| self.newest(page)));
        let sound = self.frames.iter().enumerate().filter(|(_, it)| it.is_sound);
        let newest_sound: HashMap<_, _> = sound.map(|(index, it)| (it.page, index)).collect();
        let (mut replaced, mut index) = (HashMap::new(), 0);
        for commit in self.frames.split_inclusive(|it| it.ends_commit && it.is_sound) {
            let end = index + commit.len();
            let is_lost = |it: &Frame| !it.is_sound && newest_sound.get(&it.page) < Some(&end);
            let is_whole = commit[commit.len() - 1].ends_commit && !commit.iter().any(is_lost);
            for frame in commit {
                let before = replaced.insert(frame.page, Version::Frame(index));
                versions.extend((!is_whole).then(|| before.unwrap_or(Version::File(frame.page))));
                versions.extend(is_lost(frame).then_some(Version::Frame(index)));
                index += 1;
            }
        }
        versions
    }
}

fn read_sound_sectors(path: &Path) -> io::Result<Vec<u8>> {
    let mut file = fs::File::open(path)?;
    let mut bytes = vec![0; file.metadata()?.len() as usize];
    for (number, sector) in bytes.chunks_mut(SECTOR_BYTES).enumerate() {
        file.seek(SeekFrom::Start((number * SECTOR_BYTES) as u64))?;
        match file.read_exact(sector) {
            Err(error) if is_bad_sector(&error) => sector.fill(0),
            read => read?,
        }
    }
    Ok(bytes)
}

fn frames_in(log: &[u8]) -> Vec<Frame> {
    let Some((header, rest)) = log.split_at_checked(HEADER_BYTES) else { return Vec::new() };
    let mut before = &header[24..];
    let frames = rest.chunks_exact(FRAME_HEADER_BYTES + PAGE_BYTES).map(|frame| {
        let covered = [&frame[..8], &frame[FRAME_HEADER_BYTES..]];
        let sum = checksum(std::mem::replace(&mut before, &frame[16..24]), &covered);
        (frame, sum == before && frame[..4] != [0; 4])
    });
    let frames = Vec::from_iter(frames);
    let has_header = header[0] != 0 && checksum(&[0; 8], &[&header[..24]]) == header[24..];
    let salt = match frames.iter().find(|(_, is_sound)| *is_sound) {
        Some((frame, _)) if !has_header => &frame[8..16],
        _ => &header[16..24],
    };
    // No checksum covers a salt, but a sound frame was written together with the one before it.
    let (mut ours, mut follows_ours) = (Vec::new(), true);
    for (index, &(frame, is_sound)) in frames.iter().enumerate() {
        follows_ours = frame[8..16] == *salt || is_sound && follows_ours;
        let offset = HEADER_BYTES + index * frame.len();
        let (page, ends_commit) = (number_at(frame, 0).unwrap_or(0), frame[4..8] != [0; 4]);
        let is_sound = is_sound && follows_ours;
        ours.push((follows_ours, Frame { offset, page, ends_commit, is_sound }));
    }
    ours.truncate(ours.iter().rposition(|(is_ours, _)| *is_ours).map_or(0, |last| last + 1));
    // Where a frame's header is lost, so is the number of its page.
    let unnumbered = |frame| Frame { page: 0, ends_commit: false, ..frame };
    ours.into_iter().map(|(is_ours, it)| if is_ours { it } else { unnumbered(it) }).collect()
}

/// SQLite's checksum of some bytes, going on from an earlier one.
fn checksum(before: &[u8], parts: &[&[u8]]) -> Vec<u8> {
    let [mut first, mut second] = [0, 4].map(|at| number_at(before, at).unwrap_or(0));
    for [one, other] in parts.iter().flat_map(|part| part.as_chunks().0.as_chunks().0) {
        first = first.wrapping_add(u32::from_ne_bytes(*one)).wrapping_add(second);
        second = second.wrapping_add(u32::from_ne_bytes(*other)).wrapping_add(first);
    }
    [first, second].map(u32::to_be_bytes).concat()
}
