//! Certificates of steps, on the `checkpoint` and `witnesses` bases, and fraud proofs.
//!
//! All three run the step function on a partial world. It starts from *anchors*, and opens events,
//! records and trie nodes only by hashes that it already has. The prover is that same verifier,
//! with a [`Source`] that has everything and a recorder in between.

mod certificate;
mod citers;
mod contents;
mod fraud;
mod partial;
mod plan;
mod transcript;
mod wrong_room;

pub use self::certificate::{Conditional, prove};
pub use self::contents::{Case, Draft};
pub use self::fraud::{Accusation, check_fraud, check_fraud_within, prove_fraud, room_of_fraud};
pub use self::plan::{Anchor, Plan};
pub use self::transcript::{Cited, Source, Transcript, TrieLeaf, TrieNode};
pub use self::wrong_room::prove_wrong_room;

/// The size of the largest certificate of steps. A merge of 50,000 conflicts takes half of it.
pub const MAX_BYTES: usize = 256 << 20;

// Bytes alone bound neither memory nor time: a node can take three of them, and a step of a few
// hundred can be a merge of all that was opened. The prover meets these limits where the verifier
// would, and then makes no certificate.

/// How many events, records, lists of citers, steps or entries of the ancestor path there may be,
/// each.
pub const MAX_EVENTS: usize = 1 << 19;
/// How many events may be named, by anchors, records or leaves.
pub const MAX_NAMED: usize = 1 << 20;
/// How many trie nodes may be opened or made.
pub const MAX_NODES: usize = 3_500_000;
/// How often nodes and records may be read, in all.
pub const MAX_READS: usize = 1 << 25;
/// Against how many keys the signatures of third-party invites may be checked, in all. Each reading
/// of an `m.room.third_party_invite` event counts all its keys. That is about a second's work.
pub const MAX_INVITE_KEYS: usize = 1 << 14;
/// About as many trie nodes as one step reads in a large room.
const USUAL_NODES: usize = 200;
