//! What is hashed, and how.

use std::fmt;

use sha2::block_api::compress256;
use sha2::{Digest, Sha256};

/// FIPS 180-4, section 5.3.3.
const SHA256_INITIAL_STATE: [u32; 8] = [
    0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19,
];

/// A SHA-256 hash.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Hash(pub [u8; 32]);

impl Hash {
    /// The hash of a subtree without leaves.
    pub const EMPTY: Self = Self([0; 32]);

    /// The hash of `parts`, one after the other.
    pub fn of(parts: &[&[u8]]) -> Self {
        let mut hasher = Sha256::new();
        parts.iter().for_each(|part| hasher.update(part));
        Self(hasher.finalize().into())
    }

    /// The hash of a leaf: `0x00 ‖ path ‖ value`.
    #[inline]
    pub fn leaf(path: &Path, value: &[u8]) -> Self {
        match value.len() {
            32..=86 => Self::of_two_blocks(0, &path.0, value),
            _ => Self::of(&[&[0], &path.0, value]),
        }
    }

    /// The hash of a branch: `0x01 ‖ left ‖ right`.
    #[inline]
    pub fn branch([left, right]: &[Self; 2]) -> Self {
        Self::of_pair(1, &left.0, &right.0)
    }

    /// The hash of `kind ‖ first ‖ second`.
    #[inline]
    pub fn of_pair(kind: u8, first: &[u8; 32], second: &[u8; 32]) -> Self {
        Self::of_two_blocks(kind, first, second)
    }

    /// The same as [`Self::of`], for 56 to 119 bytes. Nearly all that is hashed has such a
    /// length, and padding it here spares the general hasher's buffering.
    #[inline]
    fn of_two_blocks(kind: u8, first: &[u8; 32], rest: &[u8]) -> Self {
        let mut blocks = [[0; 64]; 2];
        let (bytes, length) = (blocks.as_flattened_mut(), 33 + rest.len());
        bytes[0] = kind;
        bytes[1..33].copy_from_slice(first);
        bytes[33..length].copy_from_slice(rest);
        bytes[length] = 0x80;
        bytes[120..].copy_from_slice(&(8 * length as u64).to_be_bytes());
        let mut state = SHA256_INITIAL_STATE;
        compress256(&mut state, &blocks);
        let mut hash = Self::EMPTY;
        for (bytes, word) in hash.0.chunks_exact_mut(4).zip(state) {
            bytes.copy_from_slice(&word.to_be_bytes());
        }
        hash
    }
}

/// Lower-case hexadecimal.
impl fmt::Display for Hash {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|byte| write!(f, "{byte:02x}"))
    }
}

impl fmt::Debug for Hash {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

impl std::str::FromStr for Hash {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        const EXPECTED: &str = "a hash is 64 hexadecimal digits";
        if text.len() != 64 {
            return Err(EXPECTED);
        }
        let mut hash = Self::EMPTY;
        for (at, digit) in text.chars().enumerate() {
            hash.0[at / 2] = hash.0[at / 2] << 4 | digit.to_digit(16).ok_or(EXPECTED)? as u8;
        }
        Ok(hash)
    }
}

/// Where a leaf is: the most significant bit first, and 0 for left.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Path(pub [u8; 32]);

impl Path {
    /// How many bits a path has.
    pub const BITS: usize = 256;

    /// Which child the path takes at `depth`. Past its end, a path keeps left.
    pub fn side(&self, depth: usize) -> usize {
        self.0.get(depth / 8).map_or(0, |byte| usize::from(byte >> (7 - depth % 8) & 1))
    }

    /// This path, but turning right at `depth`, which is below [`Self::BITS`].
    #[must_use]
    pub fn turned_right(mut self, depth: usize) -> Self {
        self.0[depth / 8] |= 0x80 >> (depth % 8);
        self
    }

    /// Whether both paths take the same first `depth` turns.
    pub fn agrees_with(&self, other: &Self, depth: usize) -> bool {
        (0..depth).all(|at| self.side(at) == other.side(at))
    }
}

#[cfg(test)]
mod tests {
    use super::{Hash, Path};

    #[test]
    fn padding_by_hand_gives_plain_sha256() {
        let (first, rest) = ([7; 32], Vec::from_iter(0..100));
        for length in 0..rest.len() {
            let value = &rest[..length];
            assert_eq!(Hash::leaf(&Path(first), value), Hash::of(&[&[0], &first, value]));
        }
        let branch = Hash::branch(&[Hash(first), Hash([9; 32])]);
        assert_eq!(branch, Hash::of(&[&[1], &first, &[9; 32]]));
    }
}
