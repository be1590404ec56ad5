//! Where a subtree lies in its trie.

use std::ops::RangeInclusive;

use super::TWIG_LEAVES;
use crate::Path;

/// A subtree with more leaves stays unfolded, so that nobody can make each change to it costly by
/// choosing paths that start alike.
pub(super) const FOLDED_LEAVES: RangeInclusive<usize> = TWIG_LEAVES as usize + 1..=64;

/// The paths that begin with the same few bits. As a number, it is those bits after a leading 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Prefix(pub(super) u32);

impl Prefix {
    pub(super) const ALL: Self = Self(1);

    /// The first `depth` bits of a path, which are at most 30.
    pub fn of(&Path([a, b, c, d, ..]): &Path, depth: u32) -> Self {
        Self::of_bits(u32::from_be_bytes([a, b, c, d]), depth)
    }

    pub(super) fn of_bits(first_bits: u32, depth: u32) -> Self {
        Self(((1 << 32 | u64::from(first_bits)) >> (u32::BITS - depth)) as u32)
    }

    /// How many bits it has.
    pub fn depth(self) -> u32 {
        self.0.ilog2()
    }

    /// Its bits, as a number.
    pub fn bits(self) -> u32 {
        self.0 ^ 1 << self.depth()
    }

    pub(super) fn halves(self) -> [Self; 2] {
        [Self(2 * self.0), Self(2 * self.0 + 1)]
    }
}
