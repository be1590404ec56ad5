//! What is hashed, and how.

use std::fmt;

use sha2::{Digest, Sha256};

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
    pub fn leaf(path: &Path, value: &[u8]) -> Self {
        Self::of(&[&[0], &path.0, value])
    }

    /// The hash of a branch: `0x01 ‖ left ‖ right`.
    pub fn branch([left, right]: &[Self; 2]) -> Self {
        let mut bytes = [1; 65];
        bytes[1..33].copy_from_slice(&left.0);
        bytes[33..].copy_from_slice(&right.0);
        Self(Sha256::digest(bytes).into())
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
