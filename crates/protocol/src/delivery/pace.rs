//! How often a step may be taken, such as asking a follower about the events that it was sent.

use std::time::Duration;

use crate::{Time, Timers};

/// Lets a burst of steps go at once, and further ones at an interval.
#[derive(Clone, Debug)]
pub struct Pace {
    interval: Duration,
    burst: u32,
    /// When the next step may go.
    next: Time,
    /// When a whole burst is free again.
    rested: Time,
}

impl Pace {
    /// For inquiries. A single event is confirmed at once, and steady talk in batches.
    pub fn of_inquiries() -> Self {
        Self::new(Timers::DEFAULT.matrix.outbox_inquiries, 8)
    }

    /// For questions about single events that we only relay. Any member can make such events.
    pub fn of_relayed_questions() -> Self {
        Self::new(Timers::DEFAULT.matrix.outbox_relayed_questions, 64)
    }

    /// For a room's withdrawals of assumptions whose gaps have been filled.
    pub fn of_withdrawals() -> Self {
        Self::new(Timers::DEFAULT.matrix.own_withdrawals, 3)
    }

    fn new(interval: Duration, burst: u32) -> Self {
        Self { interval, burst, next: Time::ZERO, rested: Time::ZERO }
    }

    /// The earliest time for the next step.
    pub fn next(&self) -> Time {
        self.next
    }

    /// Counts a step, and says when it may go.
    pub fn take(&mut self, now: Time) -> Time {
        let at = self.next.max(now);
        self.rested = self.rested.max(at) + self.interval;
        self.next = at + self.rested.since(at).saturating_sub(self.interval * (self.burst - 1));
        at
    }

    /// Counts a step that goes now. One that goes out of turn holds up no later one.
    pub fn count(&mut self, now: Time) {
        if self.next <= now {
            self.take(now);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_burst_goes_at_once_and_is_free_again_after_a_rest() {
        let at = |seconds| Time::ZERO + Duration::from_secs(seconds);
        let mut pace = Pace::new(Duration::from_secs(1), 3);
        for start in [0, 100] {
            let times = [0; 5].map(|_| pace.take(at(start)));
            assert_eq!(times, [0, 0, 0, 1, 2].map(|it| at(start + it)));
        }
    }
}
