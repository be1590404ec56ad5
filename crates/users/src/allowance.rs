//! How many bytes of events one answer may still take.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

/// An essential entry up to this size is given however much has been spent.
const SMALL_ENTRY_BYTES: usize = 4096;

/// All rooms of one answer share it.
pub(crate) struct Allowance {
    most: usize,
    spent: AtomicUsize,
}

impl Allowance {
    pub fn new(most: Option<usize>) -> Self {
        Self { most: most.unwrap_or(usize::MAX), spent: AtomicUsize::new(0) }
    }

    pub fn is_spent(&self) -> bool {
        self.spent.load(Relaxed) > self.most
    }

    pub fn spend(&self, bytes: usize) {
        self.spent.fetch_add(bytes, Relaxed);
    }

    pub fn refund(&self, bytes: usize) {
        self.spent.fetch_sub(bytes, Relaxed);
    }

    /// Returns whether the entry is to be given.
    pub fn spend_on_essential(&self, bytes: usize) -> bool {
        (bytes <= SMALL_ENTRY_BYTES || !self.is_spent()).then(|| self.spend(bytes)).is_some()
    }
}
