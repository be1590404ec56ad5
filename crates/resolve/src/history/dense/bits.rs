//! Sets of numbers, at one bit each.

use std::ops::{BitAnd, BitOr, BitXor, Sub};

/// A set of numbers below a bound. An operator's result has the bound of its left side.
#[derive(Clone, Debug, Default)]
pub struct Bits(Vec<u64>);

impl Bits {
    /// The empty set, with room for the numbers below `bound`.
    pub fn new(bound: usize) -> Self {
        Self(vec![0; bound.div_ceil(64)])
    }

    /// Changes the bound. Members beyond it may go.
    pub fn resize(&mut self, bound: usize) {
        self.0.resize(bound.div_ceil(64), 0);
    }

    /// A copy in as little memory as its members need.
    pub fn trimmed(&self) -> Self {
        Self(self.words().to_vec())
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&self.0[..])
    }

    #[inline(always)]
    pub fn has(&self, number: u32) -> bool {
        self.0[number as usize / 64] >> (number % 64) & 1 != 0
    }

    #[inline(always)]
    pub fn insert(&mut self, number: u32) {
        self.insert_if(number, true);
    }

    /// Like [`Self::has`], for a number that may be beyond the bound.
    #[inline(always)]
    pub fn has_if_within(&self, number: u32) -> bool {
        (number as usize / 64) < self.0.len() && self.has(number)
    }

    /// Like [`Self::insert`], and raises the bound if it must.
    pub fn insert_growing(&mut self, number: u32) {
        self.0.resize(self.0.len().max(number as usize / 64 + 1), 0);
        self.insert(number);
    }

    /// It does not branch on the condition.
    #[inline(always)]
    pub fn insert_if(&mut self, number: u32, condition: bool) {
        self.0[number as usize / 64] |= u64::from(condition) << (number % 64);
    }

    #[inline(always)]
    pub fn flip(&mut self, number: u32) {
        self.0[number as usize / 64] ^= 1 << (number % 64);
    }

    pub fn count(&self) -> usize {
        self.0.iter().map(|word| word.count_ones() as usize).sum()
    }

    /// Visits the members in ascending order.
    #[inline(always)]
    pub fn for_each(&self, mut visit: impl FnMut(u32)) {
        for (place, &word) in self.0.iter().enumerate() {
            let mut word = word;
            while word != 0 {
                visit(place as u32 * 64 + word.trailing_zeros());
                word &= word - 1;
            }
        }
    }

    pub fn to_vec(&self) -> Vec<u32> {
        let mut members = Vec::with_capacity(self.count());
        self.for_each(|member| members.push(member));
        members
    }

    /// The members by 64s, up to the last one.
    pub fn words(&self) -> &[u64] {
        &self.0[..self.0.iter().rposition(|&word| word != 0).map_or(0, |last| last + 1)]
    }

    pub fn words_mut(&mut self) -> &mut [u64] {
        &mut self.0
    }

    /// A function that says how many members are below a number.
    pub fn ranks(&self) -> impl Fn(u32) -> usize {
        let sums = self
            .0
            .iter()
            .scan(0, |sum, word| Some(std::mem::replace(sum, *sum + word.count_ones())));
        let sums = Vec::from_iter(sums);
        move |number| {
            let (place, lower) = (number as usize / 64, (1 << (number % 64)) - 1);
            (sums[place] + (self.0[place] & lower).count_ones()) as usize
        }
    }

    #[inline(always)]
    fn combine(mut self, other: &Self, operator: impl Fn(u64, u64) -> u64) -> Self {
        let common = self.0.len().min(other.0.len());
        let (shared, rest) = self.0.split_at_mut(common);
        shared.iter_mut().zip(&other.0).for_each(|(a, &b)| *a = operator(*a, b));
        rest.iter_mut().for_each(|a| *a = operator(*a, 0));
        self
    }
}

impl BitAnd<&Bits> for Bits {
    type Output = Bits;

    fn bitand(self, other: &Bits) -> Bits {
        self.combine(other, |a, b| a & b)
    }
}

impl BitOr<&Bits> for Bits {
    type Output = Bits;

    fn bitor(self, other: &Bits) -> Bits {
        self.combine(other, |a, b| a | b)
    }
}

impl BitXor<&Bits> for Bits {
    type Output = Bits;

    fn bitxor(self, other: &Bits) -> Bits {
        self.combine(other, |a, b| a ^ b)
    }
}

impl Sub<&Bits> for Bits {
    type Output = Bits;

    fn sub(self, other: &Bits) -> Bits {
        self.combine(other, |a, b| a & !b)
    }
}
