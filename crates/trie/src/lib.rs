//! A persistent binary Merkle trie over 256-bit paths.
//!
//! A subtree without leaves is [`Hash::EMPTY`], a subtree with one leaf is that leaf, and any
//! other is a branch on the next bit of the path. The root therefore depends on the contents
//! alone, and never on the order in which they arrived.
//!
//! The algorithms ([`get`], [`diff`], [`update`], [`Proof`]) are generic over where [`Nodes`]
//! live: a server keeps them in a [`Forest`], and a verifier reads them from a certificate.
//! They recurse on the bits of a path, so at most 256 deep.

mod forest;
mod hash;
mod nodes;
mod proof;

pub use forest::{
    Change, FalseTop, Forest, Leaves, Prefix, Root, ThreadPool, TopEntry, Update, View,
};
pub use hash::{Hash, Path};
pub use nodes::{Node, Nodes, descend, diff, get, leaves, update};
pub use proof::{Proof, ProofError, subtree, subtree_hash};

#[cfg(doctest)]
#[doc = include_str!("../README.md")]
struct Readme;
