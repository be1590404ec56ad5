//! Where a subtree lies in its trie.

use crate::Path;

/// The paths that begin with the same few bits. As a number, it is those bits after a leading 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Prefix(pub(super) u32);

impl Prefix {
    /// No top lies deeper.
    pub const MAX_DEPTH: u32 = 16;

    pub(super) const ALL: Self = Self(1);

    /// The first `depth` bits of a path.
    pub fn of(Path([a, b, ..]): &Path, depth: u32) -> Self {
        Self(u32::from_be_bytes([0, 1, *a, *b]) >> (Self::MAX_DEPTH - depth))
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
