//! The memory of all the checks of histories that are under way.
//!
//! A contact can invent a history without end, and nothing shows that before its last event.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

/// A limit for each check, and twice that for all together. Clones share it.
#[derive(Clone)]
pub struct HistoryMemory {
    limit_bytes: usize,
    checks: Arc<Mutex<Vec<(CancellationToken, usize)>>>,
}

impl HistoryMemory {
    /// Memory of which one check may take `limit_bytes`.
    pub fn new(limit_bytes: usize) -> Self {
        Self { limit_bytes, checks: Arc::default() }
    }

    /// Says what a check takes now, which counts until the check is cancelled. Past the limits the
    /// largest are, so that liars cannot keep out the history of a small room.
    pub(super) fn note(&self, check: &CancellationToken, bytes: usize) {
        let mut checks = self.checks.lock();
        checks.retain(|(other, _)| other != check && !other.is_cancelled());
        checks.push((check.clone(), bytes));
        checks.sort_by_key(|(_, bytes)| *bytes);
        let mut together = 0;
        for (check, bytes) in checks.iter() {
            together += bytes;
            if *bytes > self.limit_bytes || together > self.limit_bytes.saturating_mul(2) {
                check.cancel();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_largest_check_gives_way_although_it_has_stalled() {
        let (memory, checks) =
            (HistoryMemory::new(100), [(); 4].map(|()| CancellationToken::new()));
        for (check, bytes) in checks.iter().zip([101, 100, 90, 20]) {
            memory.note(check, bytes);
        }
        assert_eq!(checks.map(|it| it.is_cancelled()), [true, true, false, false]);
    }
}
