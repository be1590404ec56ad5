//! A batch that gives the verdicts of single checks.
//!
//! The two differ only if some R is not encoded canonically, or if some R or key has a part of small
//! order, which the cofactor wipes out. The first shows in the bytes. The second takes a whole
//! multiplication to see, but it also shows in half of all the sums of subsets of the points.

use curve25519_dalek::traits::Identity;
use curve25519_dalek::{EdwardsPoint, Scalar};
use sha2::{Digest, Sha512};

use super::SignatureBatch;
use crate::{Keys, Pdu, VerifyingKey};

/// Trying the subsets costs as much as about 60 single checks.
const SMALLEST_BATCH: usize = 128;
/// Each pass tries eight subsets.
const PASSES: usize = 8;

/// For each event, whether [`Pdu::verify`] passes it. A thousand honest events take under half the time.
///
/// `secret` must be random and new. A signature that its key's owner has crafted to pass only with
/// the cofactor then slips through with a chance of 2⁻⁶⁴. Forgeries are no easier than they were.
pub fn verify_all(events: &[Pdu], keys: &Keys, secret: [u8; 32]) -> Vec<bool> {
    if events.len() >= SMALLEST_BATCH {
        let mut batch = SignatureBatch::new();
        let add = |event: &Pdu| {
            let push =
                |key: &_, message: &_, signature: &_| batch.push_strictly(key, message, signature);
            event.check_signatures(keys, push).is_ok()
        };
        let well_formed = events.iter().map(add).collect();
        if batch.verify_strictly(secret) {
            return well_formed;
        }
    }
    events.iter().map(|event| event.verify(keys).is_ok()).collect()
}

impl SignatureBatch {
    /// Adds a signature for [`Self::verify_strictly`]. False, and the batch is as it was, if a
    /// single check would refuse its very form.
    pub fn push_strictly(
        &mut self,
        key: &VerifyingKey,
        message: &[u8],
        signature: &[u8; 64],
    ) -> bool {
        let y_is_reduced =
            signature[0] < 0xed || signature[1..31] != [0xff; 30] || signature[31] & 0x7f != 0x7f;
        y_is_reduced
            && !key.involves_small_order(signature)
            && self.push(key, message, signature).is_some()
    }

    /// If true, every signature would pass by itself. [`verify_all`] tells about the `secret`.
    #[must_use]
    pub fn verify_strictly(self, secret: [u8; 32]) -> bool {
        let points = self.pending.iter().map(|signature| &signature.r).chain(&self.keys);
        are_torsion_free(points, secret) && self.verify()
    }
}

/// Whether 64 random subsets all have sums in the group of prime order.
fn are_torsion_free<'a>(
    points: impl Iterator<Item = &'a EdwardsPoint> + Clone,
    secret: [u8; 32],
) -> bool {
    let block = |n: u64| Sha512::new_with_prefix(secret).chain_update(n.to_le_bytes()).finalize();
    let mut random_bytes = (0..).flat_map(block);
    (0..PASSES).all(|_| {
        // Each bit of a point's bucket number says whether it is in one of the subsets.
        let mut buckets = vec![EdwardsPoint::identity(); 256];
        for (point, bucket) in points.clone().zip(&mut random_bytes) {
            buckets[usize::from(bucket)] += point;
        }
        (0..8).rev().all(|bit| {
            let (without, with) = buckets[..2 << bit].split_at_mut(1 << bit);
            without.iter_mut().zip(&*with).for_each(|(bucket, other)| *bucket += other);
            let sum: EdwardsPoint = with.iter().sum();
            // The scalar -1 is one less than the group's order.
            EdwardsPoint::vartime_double_scalar_mul_basepoint(&-Scalar::ONE, &sum, &Scalar::ZERO)
                == -sum
        })
    })
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::constants::EIGHT_TORSION;

    use super::*;

    /// Whether the signature passes in a batch, and under dalek's `verify_strict`.
    fn verdicts(key: EdwardsPoint, secret: Scalar, r: [u8; 32], nonce: Scalar) -> [bool; 2] {
        let key = VerifyingKey::from_bytes(&key.compress().0).unwrap();
        let s = nonce + key.challenge(&r, b"text") * secret;
        let signature: [u8; 64] = [r, s.to_bytes()].concat().try_into().unwrap();
        let mut batch = SignatureBatch::new();
        [
            batch.push_strictly(&key, b"text", &signature) && batch.verify_strictly(r),
            key.point.verify_strict(b"text", &(&signature).into()).is_ok(),
        ]
    }

    #[test]
    fn of_keys_and_commitments_with_every_part_of_small_order_only_the_plain_pair_passes() {
        let with_torsion = |scalar: u8| {
            let scalar = Scalar::from(scalar);
            EIGHT_TORSION.map(|torsion| (scalar, EdwardsPoint::mul_base(&scalar) + torsion))
        };
        let mut passed = 0;
        for (secret, key) in [0, 9].into_iter().flat_map(with_torsion) {
            for (nonce, r) in [0, 5].into_iter().flat_map(with_torsion) {
                let [in_batch, singly] = verdicts(key, secret, r.compress().0, nonce);
                assert!(singly || !in_batch);
                passed += usize::from(in_batch);
            }
        }
        assert_eq!(passed, 1);
    }

    #[test]
    fn the_identity_does_not_pass_in_its_other_encodings() {
        let (mut one, mut p_plus_one) = ([0; 32], [0xff; 32]);
        (one[0], p_plus_one[0], p_plus_one[31]) = (1, 0xee, 0x7f);
        let secret = Scalar::from(9_u8);
        for (mut r, sign) in [(one, 0x80), (p_plus_one, 0), (p_plus_one, 0x80)] {
            r[31] |= sign;
            assert_eq!(
                verdicts(EdwardsPoint::mul_base(&secret), secret, r, Scalar::ZERO),
                [false; 2]
            );
        }
    }

    #[test]
    fn parts_of_small_order_do_not_hide_one_another() {
        let plain = Vec::from_iter((1..40_u8).map(|it| EdwardsPoint::mul_base(&it.into())));
        assert!(are_torsion_free(plain.iter(), [0; 32]));
        for secret in 0..=255 {
            let (mut points, part) = (plain.clone(), 1 + usize::from(secret) % 7);
            points[usize::from(secret) % 38] += EIGHT_TORSION[part];
            points[38] -= EIGHT_TORSION[part];
            assert!(!are_torsion_free(points.iter(), [secret; 32]));
        }
    }
}
