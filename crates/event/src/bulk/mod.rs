//! Checking the signatures of a long history, each by itself and as strictly as ever.
//!
//! A signature (R, s) by the key A holds if `s·B − k·A` is encoded as R. Most of that is doubling,
//! which a table for A makes needless, and a history has hundreds of events for each key. The rest
//! is the division in the encoding, which many points can share.

mod multiples;

use std::collections::HashMap;
use std::sync::{Arc, Mutex, OnceLock, PoisonError};

use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::{EdwardsPoint, Scalar};

use self::multiples::{Dense, Sparse};
use crate::{Keys, Pdu, VerifyingKey};

/// 2 MB.
const BASE_WIDTH: usize = 10;
/// 650 KB for each key.
const DENSE_WIDTH: usize = 8;
const MAX_DENSE: usize = 8;
/// A key gets a dense table once it has been used so often, and for one signature in so many.
const DENSE_USES: u64 = 256;
const DENSE_SHARE: u64 = 100;
/// A sparse table costs about one signature. The busy keys come first, so they get the places.
const SPARSE_USES: u64 = 3;
const MAX_SPARSE: usize = 2048;

/// Gives the verdicts of [`Pdu::verify`], and gets faster as it sees the same keys again. It grows
/// to 25 MB and 60 bytes for each key, so drop it afterwards. Threads can share it.
#[derive(Default)]
pub struct BulkVerifier {
    base: OnceLock<Dense>,
    signers: Mutex<Signers>,
}

#[derive(Default)]
struct Signers {
    by_key: HashMap<[u8; 32], Signer>,
    uses: u64,
    sparse: usize,
    dense: usize,
}

#[derive(Default)]
struct Signer {
    uses: u64,
    table: Table,
}

#[derive(Clone, Default)]
enum Table {
    #[default]
    None,
    Sparse(Arc<Sparse>),
    Dense(Arc<Dense>),
}

/// Points that must turn out to have certain encodings, and the verdict that each belongs to.
#[derive(Default)]
struct Pending {
    points: Vec<EdwardsPoint>,
    expected: Vec<(usize, [u8; 32])>,
}

impl BulkVerifier {
    /// For each event, whether every required signer has signed.
    pub fn verify(&self, events: &[Pdu], keys: &Keys) -> Vec<bool> {
        let mut pending = Pending::default();
        let begin = |(at, event): (usize, &Pdu)| {
            let check = |key: &_, message: &_, signature: &_| {
                self.begin(key, message, signature, at, &mut pending).is_some()
            };
            event.check_signatures(keys, check).is_ok()
        };
        let verdicts = events.iter().enumerate().map(begin).collect();
        pending.settle(verdicts)
    }

    /// The verdict of [`VerifyingKey::verify`] on any one message.
    #[must_use]
    pub fn verify_signature(
        &self,
        key: &VerifyingKey,
        message: &[u8],
        signature: &[u8; 64],
    ) -> bool {
        let mut pending = Pending::default();
        let verdict = self.begin(key, message, signature, 0, &mut pending).is_some();
        pending.settle(vec![verdict])[0]
    }

    /// `None` if the signature fails already.
    fn begin(
        &self,
        key: &VerifyingKey,
        message: &[u8],
        signature: &[u8; 64],
        verdict: usize,
        pending: &mut Pending,
    ) -> Option<()> {
        let (r, s) = (signature.first_chunk::<32>()?, signature.last_chunk::<32>()?);
        let s = Scalar::from_canonical_bytes(*s).into_option();
        let s = s.filter(|_| !key.involves_small_order(signature))?;
        let k = key.challenge(r, message);
        let s_b =
            || self.base.get_or_init(|| Dense::new(ED25519_BASEPOINT_POINT, BASE_WIDTH)).times(&s);
        let table = self.signers.lock().unwrap_or_else(PoisonError::into_inner).table_for(key);
        pending.points.push(match table {
            Table::Dense(table) => s_b() - table.times(&k),
            Table::Sparse(table) => s_b() - table.times(&k),
            Table::None => {
                EdwardsPoint::vartime_double_scalar_mul_basepoint(&k, &-key.point.to_edwards(), &s)
            }
        });
        pending.expected.push((verdict, *r));
        Some(())
    }
}

impl Signers {
    fn table_for(&mut self, key: &VerifyingKey) -> Table {
        let signer = self.by_key.entry(*key.as_bytes()).or_default();
        signer.uses += 1;
        self.uses += 1;
        let is_busy = signer.uses >= DENSE_USES.max(self.uses / DENSE_SHARE);
        match signer.table {
            Table::None | Table::Sparse(_) if is_busy && self.dense < MAX_DENSE => {
                signer.table = Table::Dense(Dense::new(key.point.to_edwards(), DENSE_WIDTH).into());
                self.dense += 1;
            }
            Table::None if signer.uses >= SPARSE_USES && self.sparse < MAX_SPARSE => {
                signer.table = Table::Sparse(Sparse::new(key.point.to_edwards()).into());
                self.sparse += 1;
            }
            _ => {}
        }
        signer.table.clone()
    }
}

impl Pending {
    fn settle(self, mut verdicts: Vec<bool>) -> Vec<bool> {
        let encodings = EdwardsPoint::compress_batch_alloc(&self.points);
        for (encoding, (verdict, expected)) in encodings.into_iter().zip(self.expected) {
            verdicts[verdict] &= encoding.0 == expected;
        }
        verdicts
    }
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::constants::EIGHT_TORSION;

    use super::*;

    /// Keys and commitments with every part of small order, and with nothing else. Each key is used
    /// often enough to go through all kinds of table.
    #[test]
    fn crafted_signatures_get_the_verdicts_of_verify_strict() {
        let mut passed = 0;
        for (secret, torsion) in [0_u8, 9].into_iter().flat_map(|it| EIGHT_TORSION.map(|t| (it, t)))
        {
            let (secret, verifier) = (Scalar::from(secret), BulkVerifier::default());
            let key = (EdwardsPoint::mul_base(&secret) + torsion).compress();
            let key = VerifyingKey::from_bytes(&key.0).unwrap();
            for round in 0..DENSE_USES + 128 {
                let (nonce, message) = (Scalar::from(round % 9), round.to_le_bytes());
                let r = EdwardsPoint::mul_base(&nonce) + EIGHT_TORSION[round as usize % 8];
                let r = r.compress().0;
                let s = nonce + key.challenge(&r, &message) * secret;
                let signature: [u8; 64] = [r, s.to_bytes()].concat().try_into().unwrap();
                let expected = key.point.verify_strict(&message, &(&signature).into()).is_ok();
                assert_eq!(verifier.verify_signature(&key, &message, &signature), expected);
                passed += usize::from(expected);
            }
        }
        assert!((200..600).contains(&passed), "{passed}");
    }
}
