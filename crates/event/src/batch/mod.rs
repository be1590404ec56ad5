//! Checking many signatures at once.
//!
//! A signature (R, s) by the key A holds if `s·B = R + k·A`, where k hashes R, A and the message.
//! A batch checks one random combination of these equations, times the cofactor:
//!
//! ```text
//! 8 · (Σ zᵢ·Rᵢ  +  Σ over keys (Σ zᵢ·kᵢ)·A  −  (Σ zᵢ·sᵢ)·B)  =  0
//! ```
//!
//! The zᵢ have 128 bits and each key appears once, so a signature costs one decompression and half
//! a term of a multiscalar multiplication.

mod strict;

use std::collections::HashMap;

use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::traits::VartimeMultiscalarMul;
use curve25519_dalek::{EdwardsPoint, Scalar};
use sha2::{Digest, Sha512};

pub use self::strict::verify_all;
use crate::{Keys, Pdu, SignatureError, VerifyingKey};

/// Signatures that pass or fail together, in bounded memory however many there are.
///
/// A batch proves authorship, and passes all that single checks pass. It also passes some
/// signatures that only the key's owner can craft and that single checks refuse, so it must not
/// decide which events a resident admits: [`verify_all`] is for that.
#[derive(Default)]
pub struct SignatureBatch {
    pending: Vec<Pending>,
    keys: Vec<EdwardsPoint>,
    key_indices: HashMap<[u8; 32], usize>,
    failed: bool,
}

struct Pending {
    r: EdwardsPoint,
    s: Scalar,
    k: Scalar,
    key_index: usize,
}

/// Pending signatures are settled when there are this many.
const MAX_PENDING: usize = 16_384;

impl SignatureBatch {
    /// An empty batch.
    pub fn new() -> Self {
        Self::default()
    }

    /// Adds the signatures that [`Pdu::verify`] would check. `Ok` says only that they are there,
    /// well-formed and under known keys: [`verify`](Self::verify) has the last word. An error
    /// fails the batch too.
    pub fn add(&mut self, event: &Pdu, keys: &Keys) -> Result<(), SignatureError> {
        let added = event.check_signatures(keys, |key, message, signature| {
            self.add_signature(key, message, signature)
        });
        self.failed |= added.is_err();
        added
    }

    /// Adds a signature on any message. A malformed one, or one under a key of small order, gives
    /// false at once and fails the batch.
    pub fn add_signature(
        &mut self,
        key: &VerifyingKey,
        message: &[u8],
        signature: &[u8; 64],
    ) -> bool {
        if self.pending.len() == MAX_PENDING {
            self.settle();
        }
        let well_formed = self.push(key, message, signature).is_some();
        self.failed |= !well_formed;
        well_formed
    }

    /// Whether every signature that was added holds.
    #[must_use]
    pub fn verify(mut self) -> bool {
        self.settle();
        !self.failed
    }

    fn push(&mut self, key: &VerifyingKey, message: &[u8], signature: &[u8; 64]) -> Option<()> {
        let (r, s) = (signature.first_chunk::<32>()?, signature.last_chunk::<32>()?);
        let pending = Pending {
            r: CompressedEdwardsY(*r).decompress()?,
            s: Scalar::from_canonical_bytes(*s).into_option()?,
            k: key.challenge(r, message),
            key_index: self.index_of(key)?,
        };
        self.pending.push(pending);
        Some(())
    }

    fn index_of(&mut self, key: &VerifyingKey) -> Option<usize> {
        if let Some(&index) = self.key_indices.get(key.as_bytes()) {
            return Some(index);
        }
        // The cofactor would wipe such a key out of the equation, and anyone could sign for it.
        if key.has_small_order {
            return None;
        }
        self.key_indices.insert(*key.as_bytes(), self.keys.len());
        self.keys.push(key.point.to_edwards());
        Some(self.keys.len() - 1)
    }

    fn settle(&mut self) {
        let weights = self.weights();
        let mut base_weight = Scalar::ZERO;
        let mut key_weights = vec![Scalar::ZERO; self.keys.len()];
        for (signature, weight) in self.pending.iter().zip(&weights) {
            base_weight -= weight * signature.s;
            key_weights[signature.key_index] += weight * signature.k;
        }
        let commitments = self.pending.iter().map(|signature| &signature.r);
        let sum = EdwardsPoint::vartime_multiscalar_mul(
            weights.iter().chain(&key_weights).chain([&base_weight]),
            commitments.chain(&self.keys).chain([&ED25519_BASEPOINT_POINT]),
        );
        self.failed |= !sum.is_small_order();
        self.pending.clear();
        self.keys.clear();
        self.key_indices.clear();
    }

    /// The zᵢ. They come from a hash of the whole batch (k covers R, the key and the message), so
    /// nobody can choose signatures whose errors cancel.
    fn weights(&self) -> Vec<Scalar> {
        let mut transcript = Sha512::new_with_prefix(b"roomstate signature batch");
        for signature in &self.pending {
            transcript.update(signature.k.as_bytes());
            transcript.update(signature.s.as_bytes());
        }
        let seed = Sha512::new_with_prefix(transcript.finalize());
        let four_weights = |counter: u64| {
            let block = seed.clone().chain_update(counter.to_le_bytes()).finalize();
            let (quarters, _) = block.as_slice().as_chunks::<16>();
            [0, 1, 2, 3].map(|quarter| Scalar::from(u128::from_le_bytes(quarters[quarter])))
        };
        (0..).flat_map(four_weights).take(self.pending.len()).collect()
    }
}
