//! The storm's clock, which all hosts share.

use std::time::{Duration, SystemTime};

use tokio::time::Instant;

/// The storm's time.
#[derive(Clone, Copy)]
pub struct Clock {
    pub start: Instant,
}

impl Clock {
    pub fn starting_at(start: SystemTime) -> Self {
        let now = Instant::now();
        let start = match start.elapsed() {
            Ok(ago) => now.checked_sub(ago).unwrap_or(now),
            Err(ahead) => now + ahead.duration(),
        };
        Self { start }
    }

    /// The start, for another process.
    pub fn system_start(self) -> SystemTime {
        let now = Instant::now();
        // One of the two differences is zero.
        SystemTime::now() + (self.start - now) - (now - self.start)
    }

    pub fn at(self, ms: u64) -> Instant {
        self.start + Duration::from_millis(ms)
    }

    /// To a tenth of a millisecond.
    pub fn now_ms(self) -> f64 {
        (self.start.elapsed().as_micros() / 100) as f64 / 10.0
    }
}
