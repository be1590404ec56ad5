//! The pages of a SQLite file, read without SQLite, which gives up at the first that is damaged.
//!
//! ```text
//! leaf page     = kind[1] _[2] cells[2] _[3]               offset[2]*  …cells    big-endian
//! inner page    = kind[1] _[2] cells[2] _[3] last_child[4] offset[2]*  …cells
//! cell          = child[4]? length? place? payload overflow_page[4]?
//! overflow page = next[4] payload
//! payload       = header_length column_type* column*
//! ```
//!
//! Only the log's leaves have a place, and its inner pages have no payload. Any byte may be wrong.

use std::collections::HashSet;

pub(crate) const PAGE_BYTES: usize = 8192;

const INNER_ROWS: u8 = 2;
const LEAF_ROWS: u8 = 10;
const LEAF_RECORDS: u8 = 13;
/// SQLite's bounds on how much of a long payload stays in its cell.
const LEAST_LOCAL_BYTES: usize = (PAGE_BYTES - 12) * 32 / 255 - 23;
const MOST_LOCAL_ROW_BYTES: usize = (PAGE_BYTES - 12) * 64 / 255 - 23;
const MOST_LOCAL_RECORD_BYTES: usize = PAGE_BYTES - 35;

/// A record or a row, unchecked.
pub(crate) struct Cell {
    /// Where in the log a record is. A row has none.
    pub place: Option<u64>,
    payload: Vec<u8>,
}

/// The records or rows of a page, in order. `read` gives any page by its number.
pub(crate) fn cells(page: &[u8], read: impl Fn(u32) -> Option<Vec<u8>>) -> Vec<Cell> {
    let kind = page.first().filter(|kind| [INNER_ROWS, LEAF_ROWS, LEAF_RECORDS].contains(kind));
    let Some(&kind) = kind else { return Vec::new() };
    let offsets = cell_offsets(page, if kind == INNER_ROWS { 12 } else { 8 });
    offsets.filter_map(|offset| Cell::read(page.get(offset..)?, kind, &read)).collect()
}

/// The big-endian number of four bytes at an offset.
pub(crate) fn number_at(bytes: &[u8], offset: usize) -> Option<u32> {
    Some(u32::from_be_bytes(*bytes.get(offset..)?.first_chunk()?))
}

impl Cell {
    /// Its last columns: the record, or a row's table, key and value.
    pub fn columns<const N: usize>(&self) -> Option<[&[u8]; N]> {
        let mut input = &self.payload[..];
        let (header, mut body) = self.payload.split_at_checked(varint(&mut input)? as usize)?;
        let (mut types, mut columns) = (header.get(self.payload.len() - input.len()..)?, vec![]);
        while !types.is_empty() {
            let length = varint(&mut types)?.saturating_sub(12) / 2;
            columns.push(body.split_off(..length as usize)?);
        }
        columns.last_chunk().copied()
    }

    fn read(mut bytes: &[u8], kind: u8, read: impl Fn(u32) -> Option<Vec<u8>>) -> Option<Self> {
        bytes.split_off(..if kind == INNER_ROWS { 4 } else { 0 })?;
        let length = varint(&mut bytes)? as usize;
        let (place, most_local) = match kind {
            LEAF_RECORDS => (Some(varint(&mut bytes)?), MOST_LOCAL_RECORD_BYTES),
            _ => (None, MOST_LOCAL_ROW_BYTES),
        };
        let rest = LEAST_LOCAL_BYTES + length.saturating_sub(LEAST_LOCAL_BYTES) % (PAGE_BYTES - 4);
        let local = [length, rest].into_iter().find(|it| *it <= most_local);
        let mut payload = bytes.split_off(..local.unwrap_or(LEAST_LOCAL_BYTES))?.to_vec();
        let (mut next, mut seen) = (number_at(bytes, 0), HashSet::new());
        while payload.len() < length {
            let page = read(next.filter(|number| seen.insert(*number))?)?;
            payload.extend(page.get(4..)?);
            next = number_at(&page, 0);
        }
        payload.truncate(length);
        Some(Self { place, payload })
    }
}

fn cell_offsets(page: &[u8], header_bytes: usize) -> impl Iterator<Item = usize> {
    let count = number_at(page, 1).map_or(0, |it| it as u16);
    let offsets = page.get(header_bytes..).unwrap_or_default().as_chunks().0;
    offsets.iter().take(count.into()).map(|it| u16::from_be_bytes(*it).into())
}

/// None of ours has more than eight bytes.
fn varint(bytes: &mut &[u8]) -> Option<u64> {
    let length = bytes.iter().take(8).position(|byte| *byte < 128)? + 1;
    Some(bytes.split_off(..length)?.iter().fold(0, |sum, byte| sum << 7 | u64::from(byte & 127)))
}
