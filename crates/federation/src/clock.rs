//! The real clock, in the form that the protocol's state machines take.

use std::sync::LazyLock;

use roomstate_protocol::{Now, Time};
use tokio::time::Instant;

static START: LazyLock<Instant> = LazyLock::new(Instant::now);

/// The present.
pub fn now() -> Now {
    Now { time: Time::ZERO + START.elapsed(), unix_ms: now_ms() }
}

/// Milliseconds since the Unix epoch, which is how Matrix tells the time.
pub fn now_ms() -> i64 {
    let elapsed = std::time::UNIX_EPOCH.elapsed().unwrap_or_default();
    i64::try_from(elapsed.as_millis()).unwrap_or(i64::MAX)
}

/// Waits for what a state machine's `poll_timeout` has returned. Without a time it waits for ever.
pub async fn sleep_until(time: Option<Time>) {
    match time.and_then(|time| START.checked_add(time.since(Time::ZERO))) {
        Some(deadline) => tokio::time::sleep_until(deadline).await,
        None => std::future::pending().await,
    }
}
