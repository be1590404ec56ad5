//! Certificates: check a room's state without trusting the sender or redoing the work.
//!
//! A certificate binds a [`Finding`], and rests on one [`Basis`]. [`verify`] checks one that is in
//! memory, and a [`Verifier`] one that streams. Under a verified state hash, a [`chunk`] proves
//! one entry or many. A [fraud proof](check_fraud) convicts a server that signed a wrong
//! [`Statement`]. This crate is all that a verifier needs. `docs/protocol/certificates.md` has the format.

mod attestation;
mod authorship;
pub mod chunk;
mod conviction;
mod finding;
pub mod history;
mod index;
mod invalid;
mod join_proof;
mod judged;
pub mod marks;
mod note;
mod statement;
pub mod steps;
mod trust;
mod verify;
mod way;
mod wire;

pub use attestation::{Attestation, SignedAttestation};
pub use conviction::Conviction;
pub use finding::{At, Basis, Finding, MAX_HEADS, Verified};
pub use index::StateIndex;
pub use invalid::Invalid;
pub use join_proof::{JoinProof, is_state};
pub use judged::{JudgedEvent, UncheckedSignatures, is_message};
pub use note::OriginNote;
pub use roomstate_resolve::{Link, Record, Roots};
pub use roomstate_trie::{Hash, Path};
pub use statement::{
    Claim, Freshness, Signature, Signed, Statement, StatementSignature, Testimony,
};
pub use steps::{Conditional, check_fraud};
pub use trust::{Checkpoint, Policy, Trust};
pub use verify::{Verifier, verify};
pub use way::{MAX_WAY, check_way, pack_way};
pub use wire::{Kind, RoomRef};

#[cfg(doctest)]
#[doc = include_str!("../README.md")]
struct Readme;
