//! What a database should hold. Checksums cannot notice a record or row that is gone, but sums can.

use std::io;

use crate::checksum::damage;

/// The keys of the record counts' two rows, each with two of its numbers. Store format 1 has only the
/// first row, which must keep its length: to version 0.1.0, any other is damage, and it would set
/// `server.db` aside before it had read the folder's format.
pub(crate) const ROWS: [&[u8]; 2] = [b"", b"commits"];
pub(crate) const ROW_BYTES: usize = 16;

/// Stored with every commit, as little-endian numbers of 8 bytes in the order of the fields.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct RecordCounts {
    /// The records that were ever appended to the log.
    pub appended: u64,
    /// The records that are in the log.
    pub remaining: u64,
    /// The commits that changed something.
    pub commits: u64,
    /// The sum of the checksums of all rows but the record counts' own.
    pub row_sum: u64,
}

impl RecordCounts {
    pub fn to_bytes(self) -> Vec<u8> {
        [self.appended, self.remaining, self.commits, self.row_sum].map(u64::to_le_bytes).concat()
    }

    pub fn from_bytes(bytes: &[u8]) -> io::Result<Self> {
        let (fields @ ([_, _] | [_, _, _, _]), []) = bytes.as_chunks() else {
            return Err(damage("the record counts have the wrong length"));
        };
        let [appended, remaining, commits, row_sum] =
            std::array::from_fn(|index| fields.get(index).map_or(0, |it| u64::from_le_bytes(*it)));
        Ok(Self { appended, remaining, commits, row_sum })
    }

    /// Notes that a row's stored bytes have changed. They are empty where there is no row.
    pub fn replace_row(&mut self, old: &[u8], new: &[u8]) {
        self.row_sum = self.row_sum.wrapping_sub(checksum_of(old)).wrapping_add(checksum_of(new));
    }
}

fn checksum_of(stored: &[u8]) -> u64 {
    stored.last_chunk().map_or(0, |checksum| u32::from_le_bytes(*checksum).into())
}
