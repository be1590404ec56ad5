//! The figures that leave nobody out: the share of newcomers that meet the limit, and the times of
//! those with and without a quorum of witnesses in reach.

use serde::Serialize;

use super::figure::{Figure, Target, percentile, sorted};
use super::outcome::JoinRow;

/// What has waited for a quorum should finish this soon after its return.
pub const AFTER_QUORUM_TARGET_MS: f64 = 3_000.0;

/// How many honest newcomers had a right, verified join within the limit.
#[derive(Debug, PartialEq, Serialize)]
pub struct Headline {
    limit_ms: u32,
    /// Those with a living contact, whatever their settings, witnesses and notaries.
    newcomers: usize,
    met: usize,
    /// Those among them whose join was wrong, or never verified.
    failed: usize,
    share: f64,
    /// Of all honest newcomers, also those without a living contact.
    share_of_all: f64,
}

impl Headline {
    pub fn of(joins: &[JoinRow], limit_ms: u32) -> Self {
        let meets = |join: &&JoinRow| join.right_ms().is_some_and(|ms| ms <= limit_ms.into());
        let counted = || joins.iter().filter(|join| join.living_contact);
        let (newcomers, met) = (counted().count(), counted().filter(meets).count());
        Self {
            limit_ms,
            newcomers,
            met,
            failed: counted().filter(|join| join.right_ms().is_none()).count(),
            share: met as f64 / newcomers as f64,
            share_of_all: joins.iter().filter(meets).count() as f64 / joins.len() as f64,
        }
    }

    pub fn print(&self) {
        let Self { limit_ms, newcomers, met, failed, .. } = self;
        println!(
            "{:.1}% of the honest newcomers with a living contact were verified within {limit_ms} ms \
             ({met} of {newcomers}, and {failed} failed). That holds for {:.1}% of all honest newcomers.",
            100.0 * self.share,
            100.0 * self.share_of_all
        );
    }
}

/// The times of one step, divided by whether a quorum was in reach when it began.
#[derive(Default)]
pub struct ByQuorum {
    pub with: Vec<Option<f64>>,
    /// These run from the quorum's return.
    pub after_return: Vec<Option<f64>>,
    /// The share that had no quorum.
    pub share_without: f64,
}

/// What the last line says of a [`ByQuorum`].
#[derive(Debug, Serialize)]
pub struct QuorumSummary {
    p50_ms: f64,
    p99_ms: f64,
    share_without: f64,
    after_return_p50_ms: f64,
    after_return_worst_ms: f64,
    /// How many took longer than the target, or never finished.
    after_return_late: usize,
}

impl ByQuorum {
    pub fn of_joins(joins: &[JoinRow]) -> Self {
        Self::of(joins, |join| (join.quorum_ms, join.right_ms()))
    }

    /// A message that waited for its join is timed from the later of the two returns.
    pub fn of_first_messages(joins: &[JoinRow]) -> Self {
        Self::of(joins, |it| (it.message_quorum_ms.or(it.quorum_ms), it.first_message_ms))
    }

    /// `times` gives the quorum's return, if it was missing, and the end of the step.
    fn of(joins: &[JoinRow], times: fn(&JoinRow) -> (Option<f64>, Option<f64>)) -> Self {
        let mut all = Self::default();
        for (return_ms, end_ms) in joins.iter().filter(|join| join.living_contact).map(times) {
            match return_ms {
                None => all.with.push(end_ms),
                Some(return_ms) => all.after_return.push(wait(return_ms, end_ms)),
            }
        }
        let without = all.after_return.len();
        Self { share_without: without as f64 / (all.with.len() + without) as f64, ..all }
    }

    pub fn figures(&self, name: &str, target_ms: f64) -> [Figure; 2] {
        let others =
            format!("  the other {:.1}%, from the quorum's return", 100.0 * self.share_without);
        [
            Figure::new((name, "ms"), Some(Target::P99(target_ms)), self.with.clone()),
            Figure::new(
                (&others, "ms"),
                Some(Target::Worst(AFTER_QUORUM_TARGET_MS)),
                self.after_return.clone(),
            ),
        ]
    }

    pub fn summary(&self) -> QuorumSummary {
        let (with, after) = (sorted(self.with.clone()), sorted(self.after_return.clone()));
        QuorumSummary {
            p50_ms: percentile(&with, 50),
            p99_ms: percentile(&with, 99),
            share_without: self.share_without,
            after_return_p50_ms: percentile(&after, 50),
            after_return_worst_ms: percentile(&after, 100),
            after_return_late: after.iter().filter(|&&ms| ms > AFTER_QUORUM_TARGET_MS).count(),
        }
    }
}

/// What ended before `from_ms` has not waited.
pub fn wait(from_ms: f64, until_ms: Option<f64>) -> Option<f64> {
    until_ms.map(|until_ms| (until_ms - from_ms).max(0.0))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn joins() -> Vec<JoinRow> {
        let after = |verified_ms| JoinRow::verified_after(verified_ms);
        vec![
            after(Some(1000.0)),
            after(Some(1000.1)),
            JoinRow { default_settings: true, ..after(Some(10.0)) },
            // It has a contact, and no notary.
            JoinRow { in_reach: false, ..after(None) },
            JoinRow { wrong: Some("its state hash is wrong"), ..after(Some(10.0)) },
            JoinRow { quorum_ms: Some(8000.0), ..after(Some(8500.0)) },
            JoinRow { quorum_ms: Some(8000.0), ..after(Some(11_500.0)) },
            JoinRow { quorum_ms: Some(8000.0), ..after(None) },
            JoinRow { living_contact: false, in_reach: false, ..after(None) },
            JoinRow { living_contact: false, in_reach: false, ..after(Some(900.0)) },
        ]
    }

    #[test]
    fn failed_wrong_and_waiting_joins_all_count_against_the_headline() {
        assert_eq!(
            Headline::of(&joins(), 1000),
            Headline {
                limit_ms: 1000,
                newcomers: 8,
                met: 2,
                failed: 3,
                share: 0.25,
                share_of_all: 0.3
            }
        );
        assert_eq!(Headline::of(&joins(), u32::MAX).met, 5);
    }

    #[test]
    fn a_join_without_a_quorum_is_timed_from_its_return() {
        let times = ByQuorum::of_joins(&joins());
        assert_eq!(times.with, [Some(1000.0), Some(1000.1), Some(10.0), None, None]);
        assert_eq!(times.after_return, [Some(500.0), Some(3500.0), None]);
        assert_eq!((times.share_without, times.summary().after_return_late), (0.375, 2));
    }
}
