//! Telling whether two rooms have the same events, whatever their order.

/// A set of events.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct EventSum {
    pub count: u64,
    /// Of the first half of each ID.
    pub sum: u128,
}

impl EventSum {
    pub fn with(self, id: &[u8; 32]) -> Self {
        let half = u128::from_le_bytes(std::array::from_fn(|at| id[at]));
        Self { count: self.count + 1, sum: self.sum.wrapping_add(half) }
    }
}
