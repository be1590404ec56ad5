//! All that is intact in a damaged database and its write-ahead log.
//!
//! Each record and each row has a checksum that covers its place. So they are gathered from every
//! page, and nothing depends on the B-trees that lead there. A freed page is zeroed, and has none.

use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom};
use std::path::Path;

use crate::checksum::{self, place_of_record, place_of_row};
use crate::journal::{Journal, Version};
use crate::pages::{self, Cell, PAGE_BYTES};

/// A database that is read only to salvage it. It must not be open.
pub struct Remains {
    file: Option<File>,
    pub(crate) journal: Journal,
    /// The versions of pages that have rows, the oldest first.
    row_pages: Vec<Version>,
    /// One for each place, in order.
    records: Vec<Found>,
}

/// Of those for one place, the greatest is the best.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Found {
    place: u64,
    is_intact: bool,
    page: Version,
    cell: usize,
}

impl Remains {
    /// Reads the whole file once. It may have been cut short, or be gone.
    pub fn read(path: &Path) -> io::Result<Self> {
        let file = path.exists().then(|| File::open(path)).transpose()?;
        let bytes = file.as_ref().map_or(Ok(0), |file| file.metadata().map(|it| it.len()))?;
        let (journal, mut records) = (Journal::read(path)?, Vec::new());
        let mut remains = Self { file, journal, row_pages: Vec::new(), records: Vec::new() };
        for page in remains.journal.versions(bytes.div_ceil(PAGE_BYTES as u64) as u32) {
            // A sector that cannot be read costs only itself.
            let cells = remains.cells(page).unwrap_or_default();
            match cells.first().map(|cell| cell.place) {
                Some(Some(_)) => records.extend(found_in(page, &cells)),
                Some(None) => remains.row_pages.push(page),
                None => {}
            }
        }
        records.sort_unstable_by(|one, other| other.cmp(one));
        records.dedup_by_key(|it| it.place);
        records.reverse();
        Ok(Self { records, ..remains })
    }

    /// Visits the table, key and value of every intact row. A later visit to a key has a newer value.
    pub fn each_row(
        &self,
        mut visit: impl FnMut(&str, &[u8], &[u8]) -> io::Result<()>,
    ) -> io::Result<()> {
        for page in &self.row_pages {
            for [table, key, stored] in self.cells(*page)?.iter().filter_map(Cell::columns) {
                if let Ok(table) = str::from_utf8(table)
                    && let Ok(value) = checksum::unwrap(place_of_row(table, key), stored)
                {
                    visit(table, key, value)?;
                }
            }
        }
        Ok(())
    }

    /// Visits the log's records in order. One that is damaged has no place.
    pub fn each_record(&self, mut visit: impl FnMut(Option<u64>, &[u8])) -> io::Result<()> {
        for on_page in self.records.chunk_by(|one, next| one.page == next.page) {
            let cells = self.cells(on_page[0].page)?;
            for found in on_page {
                let cell = cells.get(found.cell);
                match cell.and_then(intact) {
                    Some((place, record)) if place == found.place => visit(Some(place), record),
                    _ if found.is_intact => return Err(io::Error::other("the disk is failing")),
                    _ => {
                        let [stored] = cell.and_then(Cell::columns).unwrap_or_default();
                        visit(None, &stored[..stored.len().saturating_sub(4)]);
                    }
                }
            }
        }
        Ok(())
    }

    fn cells(&self, page: Version) -> io::Result<Vec<Cell>> {
        let overflow = |number| self.page(self.journal.newest(number)).ok();
        Ok(pages::cells(&self.page(page)?, overflow))
    }

    /// It is short or empty where the file ends.
    fn page(&self, version: Version) -> io::Result<Vec<u8>> {
        match (version, self.file.as_ref()) {
            (Version::Frame(frame), _) => Ok(self.journal.page(frame).into()),
            (Version::File(number @ 1..), Some(file)) => read_page(file, number),
            (Version::File(_), _) => Ok(Vec::new()),
        }
    }
}

/// What cannot be read is left out of the repair, so one failure is not the end.
fn read_page(mut file: impl Read + Seek, number: u32) -> io::Result<Vec<u8>> {
    let mut read = || {
        let mut page = Vec::with_capacity(PAGE_BYTES);
        file.seek(SeekFrom::Start(u64::from(number - 1) * PAGE_BYTES as u64))?;
        file.by_ref().take(PAGE_BYTES as u64).read_to_end(&mut page).map(|_| page)
    };
    read().or_else(|_| read())
}

/// A damaged record's place may be what is damaged, so it is put beside its intact neighbours.
fn found_in(page: Version, cells: &[Cell]) -> impl Iterator<Item = Found> {
    let places = Vec::from_iter(cells.iter().map(|cell| intact(cell).map(|(place, _)| place)));
    let first = (0..).zip(&places).find_map(|(index, it)| Some((*it)?.saturating_sub(index)));
    let mut next = first.or(cells[0].place).unwrap_or_default();
    places.into_iter().enumerate().map(move |(cell, intact)| {
        let place = intact.unwrap_or(next);
        next = place + 1;
        Found { place, is_intact: intact.is_some(), page, cell }
    })
}

fn intact(cell: &Cell) -> Option<(u64, &[u8])> {
    let (place, [stored]) = (cell.place?, cell.columns()?);
    // Zeros pass for an empty record at the first place.
    let record = checksum::unwrap(place_of_record(place), stored).ok()?;
    Some((place, record)).filter(|_| place > 0 || !record.is_empty())
}

#[cfg(test)]
mod tests {
    use super::*;

    struct FailsOnce(bool);

    impl Read for FailsOnce {
        fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
            match std::mem::take(&mut self.0) {
                true => Err(io::Error::other("input/output error")),
                false => io::repeat(7).read(buffer),
            }
        }
    }

    impl Seek for FailsOnce {
        fn seek(&mut self, _: SeekFrom) -> io::Result<u64> {
            Ok(0)
        }
    }

    #[test]
    fn one_failed_read_costs_no_page() {
        assert!(read_page(FailsOnce(true), 1).unwrap() == [7; PAGE_BYTES]);
    }
}
