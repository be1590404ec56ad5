//! How much of its time a witness gives to costly questions that no join waits for.
//!
//! After a heal, every feeder may ask the same popular witness about a merge of its own, once a
//! second. That is more than a core can resolve, and every newcomer's question would queue behind
//! it. A feeder that is refused asks its members' other witnesses, which have less to do.
//! Questions about old states, which anybody may ask, have a share of their own.

use std::time::Duration;

use crate::{Time, Timers};

/// A feed's heads are costly if merging them compares more entries than this. It then takes about a
/// millisecond, and as much again to hash the result.
pub const COSTLY_FEED_MERGE: usize = 512;
/// Each kind of costly question gets one part in so many of a room's time.
const SHARE: u32 = 4;

/// The account of one kind of question, in one room.
#[derive(Debug, Default)]
pub struct TimeShare {
    paid_off_at: Time,
}

impl TimeShare {
    /// How long the next merge must wait, if it may not be worked out now.
    pub fn wait(&self, now: Time, timers: &Timers) -> Option<Duration> {
        Some(self.paid_off_at.since(now + timers.feed.feed_round)).filter(|wait| !wait.is_zero())
    }

    /// Whether it is as good as a new one.
    pub fn is_paid_off(&self, now: Time) -> bool {
        self.paid_off_at <= now
    }

    /// Records a merge that began at `began` and took this long.
    pub fn charge(&mut self, began: Time, took: Duration) {
        self.paid_off_at = self.paid_off_at.max(began) + took * SHARE;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The time spent on merges in a minute, in which a question comes at every `interval`.
    fn time_spent(cost: Duration, interval: Duration) -> Duration {
        let (mut account, mut now, mut spent) = (TimeShare::default(), Time::ZERO, Duration::ZERO);
        while now.since(Time::ZERO) < Duration::from_secs(60) {
            if account.wait(now, &Timers::DEFAULT).is_none() {
                account.charge(now, cost);
                (now, spent) = (now + cost, spent + cost);
            }
            now = now + interval;
        }
        spent
    }

    #[test]
    fn a_hundred_feeders_get_a_quarter_of_the_time_and_a_single_one_is_never_refused() {
        let cost = Duration::from_millis(200);
        assert_eq!(time_spent(cost, Duration::from_millis(10)).as_secs(), 15);
        assert_eq!(time_spent(cost, Duration::from_millis(800)), cost * 60);
    }
}
