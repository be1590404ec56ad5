//! The disk.

use std::time::Duration;

use super::secs;

timers! {
    DiskTimers

    /// Redacted content is overwritten on the disk after this long, so that a burst of redactions
    /// shares the cost.
    scrub_delay: Duration = secs(1),
}
