//! The one rule for how long to wait before trying again.

use std::ops::RangeInclusive;
use std::time::Duration;

use rand::Rng;

/// Pauses that double with each failure in a row, up to a limit.
#[derive(Clone, Debug)]
pub struct Backoff {
    pauses: RangeInclusive<Duration>,
    growth: f64,
    failures: u32,
}

impl Backoff {
    /// A back-off whose first pause is the start of `pauses`, and whose longest is the end.
    pub fn new(pauses: &RangeInclusive<Duration>) -> Self {
        Self { pauses: pauses.clone(), growth: 2.0, failures: 0 }
    }

    /// Like [`new`](Self::new), but each pause is only a quarter longer than the last, and so about
    /// a quarter of the time for which the failures have lasted.
    pub fn gentle(pauses: &RangeInclusive<Duration>) -> Self {
        Self { growth: 1.25, ..Self::new(pauses) }
    }

    /// Counts a failure, and returns the pause before the next try. The pause is shortened by up
    /// to a quarter at random, so that servers which failed together do not all return together.
    pub fn fail(&mut self, random: &mut impl Rng) -> Duration {
        let longest = self.longest_pause_after(self.failures);
        self.failures = self.failures.saturating_add(1);
        longest.mul_f64(random.random_range(0.75..=1.0))
    }

    /// The unshortened pause after a failure that follows so many others.
    pub fn longest_pause_after(&self, failures: u32) -> Duration {
        let grown = self.pauses.start().mul_f64(self.growth.powf(failures.into()).min(1e6));
        grown.min(*self.pauses.end())
    }

    /// Counts a success, after which the next pause is the shortest again.
    pub fn reset(&mut self) {
        self.failures = 0;
    }

    /// The number of failures since the last success.
    pub fn failures(&self) -> u32 {
        self.failures
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;
    use crate::Random;

    #[test]
    fn pauses_double_up_to_the_limit_and_start_again_after_a_success() {
        let mut random = Random::seed_from_u64(1);
        let mut backoff = Backoff::new(&(Duration::from_secs(4)..=Duration::from_secs(20)));
        let mut expect = |backoff: &mut Backoff, longest: f64| {
            let pause = backoff.fail(&mut random).as_secs_f64();
            assert!((0.75 * longest..=longest).contains(&pause), "{pause} against {longest}");
        };
        [4.0, 8.0, 16.0].into_iter().for_each(|longest| expect(&mut backoff, longest));
        (0..100).for_each(|_| expect(&mut backoff, 20.0));
        backoff.reset();
        expect(&mut backoff, 4.0);
    }

    #[test]
    fn gentle_pauses_stay_far_shorter_than_the_failures_have_lasted() {
        let mut backoff = Backoff::gentle(&(Duration::from_secs(1)..=Duration::from_secs(3600)));
        let mut random = Random::seed_from_u64(1);
        let lasted: Duration = (0..20).map(|_| backoff.fail(&mut random)).sum();
        assert!((lasted / 8..lasted / 2).contains(&backoff.fail(&mut random)));
    }
}
