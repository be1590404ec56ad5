//! Neither the file system nor the database notices a flipped bit, so every value carries a CRC.
//!
//! The CRC also covers the value's place, which catches an intact value under the wrong name.

use std::io;

/// Whether an error means that stored bytes are not the ones that were written.
pub fn is_damage(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::InvalidData
}

pub(crate) fn damage(what: impl std::fmt::Display) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, format!("stored data is damaged: {what}"))
}

/// `value`, then its checksum.
pub(crate) fn wrap(place: u32, value: &[u8]) -> Vec<u8> {
    [value, &checksum(place, value)].concat()
}

/// The value that [`wrap`] was given.
pub(crate) fn unwrap(place: u32, stored: &[u8]) -> io::Result<&[u8]> {
    match stored.split_last_chunk() {
        Some((value, found)) if *found == checksum(place, value) => Ok(value),
        _ => Err(damage("a checksum does not match")),
    }
}

pub(crate) fn place_of_record(at: u64) -> u32 {
    (at ^ (at >> 32)) as u32
}

pub(crate) fn place_of_row(table: &str, key: &[u8]) -> u32 {
    crc32fast::hash(&[table.as_bytes(), b"\0", key].concat())
}

fn checksum(place: u32, value: &[u8]) -> [u8; 4] {
    let mut hasher = crc32fast::Hasher::new_with_initial(place);
    hasher.update(value);
    hasher.finalize().to_le_bytes()
}
