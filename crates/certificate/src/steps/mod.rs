//! Certificates of steps, on the `checkpoint` and `witnesses` bases, and fraud proofs.
//!
//! All three run the step function on a partial world. It starts from *anchors*, and opens events,
//! records and trie nodes only by hashes that it already has. The prover is that same verifier,
//! with a [`Source`] that has everything and a recorder in between.

mod certificate;
mod fraud;
mod partial;
mod reading;
mod transcript;

pub use certificate::{Anchor, Conditional, Plan, prove};
pub use fraud::{Accusation, Conviction, check_fraud, prove_fraud};
pub use transcript::{Source, TrieLeaf, TrieNode};

/// The size of the largest certificate of steps. A merge of 50,000 conflicts takes a tenth of it.
pub const MAX_BYTES: usize = 256 << 20;
