//! Multiplying one point by many public scalars, without doubling anything.
//!
//! Both tables give exactly the multiple by the scalar as an integer below the group's order, so
//! they are right for points with a part of small order too.

use curve25519_dalek::traits::Identity;
use curve25519_dalek::{EdwardsPoint, Scalar};
use smallvec::SmallVec;

/// A scalar has 253 bits, and signed digits can carry into one more.
const BITS: usize = 254;
const SPARSE_WIDTH: usize = 5;

/// Every digit's multiple at every place. A product is one addition for each place.
pub struct Dense {
    width: usize,
    /// For each place, the multiples by 1 to `2^(width - 1)`.
    multiples: Vec<EdwardsPoint>,
}

/// Only the point at each place, in 8 KB. A product takes about 65 additions, by the method of
/// Brickell, Gordon, McCurley and Wilson.
pub struct Sparse(Vec<EdwardsPoint>);

impl Dense {
    /// With digits of `width` bits, from 8 to 16.
    pub fn new(mut point: EdwardsPoint, width: usize) -> Self {
        let mut multiples = Vec::with_capacity(BITS.div_ceil(width) << (width - 1));
        for _ in 0..BITS.div_ceil(width) {
            let mut multiple = EdwardsPoint::identity();
            for _ in 0..1 << (width - 1) {
                multiple += point;
                multiples.push(multiple);
            }
            point = multiple + multiple;
        }
        Self { width, multiples }
    }

    pub fn times(&self, scalar: &Scalar) -> EdwardsPoint {
        let places = digits(scalar, self.width).zip(self.multiples.chunks(1 << (self.width - 1)));
        // Copied before any is added, the reads overlap.
        let terms: SmallVec<[_; 32]> = places
            .filter(|&(digit, _)| digit != 0)
            .map(|(digit, row)| (digit, row[digit.unsigned_abs() as usize - 1]))
            .collect();
        terms.iter().fold(EdwardsPoint::identity(), |sum, (digit, term)| add(&sum, *digit, term))
    }
}

impl Sparse {
    pub fn new(point: EdwardsPoint) -> Self {
        let times_32 = |point: &EdwardsPoint| {
            let twice = point + point;
            Some((twice + twice).mul_by_cofactor())
        };
        let mut places = Vec::with_capacity(BITS.div_ceil(SPARSE_WIDTH));
        places
            .extend(std::iter::successors(Some(point), times_32).take(BITS.div_ceil(SPARSE_WIDTH)));
        Self(places)
    }

    pub fn times(&self, scalar: &Scalar) -> EdwardsPoint {
        let mut terms: SmallVec<[_; 64]> = digits(scalar, SPARSE_WIDTH).zip(&self.0).collect();
        terms.sort_unstable_by_key(|(digit, _)| digit.abs());
        // A term that joins `running` at the size of its digit is then added to `sum` that often.
        let [mut running, mut sum] = [EdwardsPoint::identity(); 2];
        for size in (1..=1 << (SPARSE_WIDTH - 1)).rev() {
            while let Some(&(digit, term)) = terms.last().filter(|(digit, _)| digit.abs() == size) {
                running = add(&running, digit, term);
                terms.pop();
            }
            sum += running;
        }
        sum
    }
}

fn add(sum: &EdwardsPoint, sign: i32, term: &EdwardsPoint) -> EdwardsPoint {
    if sign < 0 { sum - term } else { sum + term }
}

/// The digits in base `2^width`, least first. None is further from 0 than half the base.
fn digits(scalar: &Scalar, width: usize) -> impl Iterator<Item = i32> {
    let (mut bytes, mut carry) = ([0; 34], 0);
    bytes[..32].copy_from_slice(scalar.as_bytes());
    (0..BITS).step_by(width).map(move |bit| {
        let word = i32::from_le_bytes([bytes[bit / 8], bytes[bit / 8 + 1], bytes[bit / 8 + 2], 0]);
        let digit = (word >> (bit % 8) & ((1 << width) - 1)) + carry;
        carry = i32::from(digit > 1 << (width - 1));
        digit - (carry << width)
    })
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::constants::{ED25519_BASEPOINT_POINT, EIGHT_TORSION};

    use super::*;

    #[test]
    fn tables_multiply_as_the_library_does() {
        let point = ED25519_BASEPOINT_POINT * Scalar::from(77_u8) + EIGHT_TORSION[1];
        let (sparse, dense) = (Sparse::new(point), [8, 10, 11].map(|it| Dense::new(point, it)));
        let powers = std::iter::successors(Some(Scalar::ONE), |power| Some(power + power));
        let edges = powers.take(256).flat_map(|it| [it, -it, it - Scalar::ONE, it + Scalar::ONE]);
        let patterns = (0..=255).map(|byte| Scalar::from_bytes_mod_order([byte; 32]));
        for scalar in edges.chain(patterns) {
            let expected = point * scalar;
            assert_eq!(sparse.times(&scalar), expected);
            assert!(dense.iter().all(|table| table.times(&scalar) == expected));
        }
    }
}
