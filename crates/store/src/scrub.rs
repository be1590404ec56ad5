//! Overwriting what SQLite leaves behind of erased content.
//!
//! With `secure_delete`, SQLite zeroes the space that it frees. But when it rebuilds a page, it
//! leaves the page's old cells in the unused middle, and those may be copies of records that are
//! erased only later. See "B-tree Pages" in <https://www.sqlite.org/fileformat.html>.

use std::ops::Range;

pub(crate) const PAGE_BYTES: usize = 8192;

/// How far a pass over a database's file has come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Scrub {
    pub(crate) offset: u64,
    /// How many erasures the pass covers.
    pub(crate) erasures: u64,
}

/// What one step of a pass has led to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scrubbed {
    /// The pass goes on from here.
    Partly(Scrub),
    /// Nothing that was erased before the pass began is left in the file, which has so many bytes.
    Wholly(u64),
    /// The file is frozen for a backup, and cannot be written to yet.
    Frozen,
}

/// Zeroes the unused middle of each whole page in `bytes`, which lie at `offset` in their file.
/// Returns the ranges of `bytes` that have changed.
pub(crate) fn clear_unused(offset: u64, bytes: &mut [u8]) -> Vec<Range<usize>> {
    // The first page holds only the schema, and begins with the file's header.
    let first = (offset.max(1).next_multiple_of(PAGE_BYTES as u64) - offset) as usize;
    let pages = bytes.get_mut(first..).unwrap_or_default().chunks_exact_mut(PAGE_BYTES);
    let clear = |(page, start): (&mut [u8], usize)| {
        let range = unused_part(page)?;
        let unused = page.get_mut(range.clone()).filter(|it| it.iter().any(|&byte| byte != 0))?;
        unused.fill(0);
        Some(start + range.start..start + range.end)
    };
    pages.zip((first..).step_by(PAGE_BYTES)).filter_map(clear).collect()
}

/// What lies between a B-tree page's cell pointers and its cells. Any other page begins with the
/// number of a page, whose first byte is below 2 in a file of less than 256 GiB.
fn unused_part(page: &[u8]) -> Option<Range<usize>> {
    let header_bytes = match page[0] {
        0x02 | 0x05 => 12,
        0x0a | 0x0d => 8,
        _ => return None,
    };
    let number = |at: usize| usize::from(u16::from_be_bytes([page[at], page[at + 1]]));
    Some(header_bytes + 2 * number(3)..number(5))
}
