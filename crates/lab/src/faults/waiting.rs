//! Ways to let time pass, on a real clock or a simulated one.

use std::ops::Range;
use std::time::Duration;

use rand::Rng;
use tokio::time::{Instant, Sleep, sleep};

const BETWEEN_LOOKS: Duration = Duration::from_millis(20);

/// Waits for a time within this range.
pub fn rest(milliseconds: Range<u64>, random: &mut impl Rng) -> Sleep {
    sleep(Duration::from_millis(random.random_range(milliseconds)))
}

/// Waits for a time that is mostly short, and now and then long.
pub fn think(mean_ms: f64, random: &mut impl Rng) -> Sleep {
    let factor = -(1.0 - random.random::<f64>()).ln();
    sleep(Duration::from_secs_f64(mean_ms * factor / 1000.0))
}

/// Whether a condition comes true in time.
pub async fn within<F: Future<Output = bool>>(
    patience: Duration,
    condition: impl Fn() -> F,
) -> bool {
    let began = Instant::now();
    while !condition().await {
        if began.elapsed() > patience {
            return false;
        }
        sleep(BETWEEN_LOOKS.max(began.elapsed() / 50)).await;
    }
    true
}
