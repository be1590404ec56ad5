//! The storm's clock, which all hosts share.

use std::time::Duration;

use tokio::time::Instant;

/// The storm's time.
#[derive(Clone, Copy)]
pub struct Clock {
    pub start: Instant,
}

impl Clock {
    pub fn at(self, ms: u64) -> Instant {
        self.start + Duration::from_millis(ms)
    }

    /// To a tenth of a millisecond.
    pub fn now_ms(self) -> f64 {
        (self.start.elapsed().as_micros() / 100) as f64 / 10.0
    }
}
