//! The figures of many seeds together, for people or as JSON.

use std::collections::BTreeMap;
use std::fmt::{self, Display};

use serde::Serialize;

use super::trial::Outcome;
use crate::testbed::simulated::trace::digest;

/// The figures of a seed's report that add up.
const COUNTS: [&str; 12] = [
    "calls",
    "refused",
    "unanswered",
    "owed",
    "owed_but_refused",
    "acknowledged",
    "lost",
    "answers_checked",
    "wrong",
    "certificates_verified",
    "not_yet_resolvable",
    "joins",
];

/// One seed in this many may need more than one act, and a `FEW` by chance. About one in 80 does.
/// Without this limit, the later acts would hide a server that is slow to come back.
const MOST_PROLONGED: usize = 30;
const FEW: usize = 3;
/// Of the calls that no fault excuses, one in this many may go unanswered, and a `FEW_REFUSED`. About
/// one in 14,000 does. A single seed has too few to tell a server that refuses one in 50.
const MOST_REFUSED: u64 = 500;
const FEW_REFUSED: u64 = 10;

#[derive(Default, Serialize)]
pub struct Summary {
    first_seed: u64,
    seeds: usize,
    /// Of all the seeds' traces, in their order.
    digest: String,
    failed: Vec<u64>,
    prolonged: usize,
    /// How many seeds broke each promise. For `too-many-refused`, how many calls.
    broken: BTreeMap<String, u64>,
    /// How many faults or hostile moves there were of each kind.
    faults: BTreeMap<String, u64>,
    #[serde(flatten)]
    counts: BTreeMap<&'static str, u64>,
    /// The mean over the seeds of the share of time in which each kind of call was answered.
    available: BTreeMap<String, f64>,
    median_converged_seconds: f64,
    worst_converged_seconds: f64,
}

impl Summary {
    pub fn of(outcomes: &[(u64, Outcome)]) -> Self {
        let digests: String = outcomes.iter().map(|(_, outcome)| &*outcome.digest).collect();
        let first_seed = outcomes.first().map_or(0, |(seed, _)| *seed);
        let mut summary =
            Self { first_seed, seeds: outcomes.len(), digest: digest(digests), ..Self::default() };
        let mut times = Vec::new();
        for (seed, Outcome { passed, prolonged, figures, .. }) in outcomes {
            summary.prolonged += usize::from(*prolonged);
            summary.failed.extend((!passed).then_some(seed));
            for name in COUNTS {
                *summary.counts.entry(name).or_default() += figures[name].as_u64().unwrap_or(0);
            }
            for (kind, count) in
                ["faults", "moves"].iter().filter_map(|it| figures[it].as_object()).flatten()
            {
                *summary.faults.entry(kind.clone()).or_default() += count.as_u64().unwrap_or(0);
            }
            for (promise, _) in figures["broken"].as_object().into_iter().flatten() {
                *summary.broken.entry(promise.clone()).or_default() += 1;
            }
            for (kind, share) in figures["available"].as_object().into_iter().flatten() {
                let part = share.as_f64().unwrap_or(0.0) / outcomes.len() as f64;
                *summary.available.entry(kind.clone()).or_default() += part;
            }
            times.extend(figures["converged_seconds"].as_f64());
        }
        if summary.prolonged > FEW + summary.seeds / MOST_PROLONGED {
            summary.broken.insert("too-many-prolonged".into(), summary.prolonged as u64);
        }
        let count = |name| summary.counts.get(name).copied().unwrap_or(0);
        let (owed, refused) = (count("owed"), count("owed_but_refused"));
        if refused > FEW_REFUSED + owed / MOST_REFUSED {
            summary.broken.insert("too-many-refused".into(), refused);
        }
        times.sort_by(f64::total_cmp);
        summary.median_converged_seconds = times.get(times.len() / 2).copied().unwrap_or(0.0);
        summary.worst_converged_seconds = times.last().copied().unwrap_or(0.0);
        summary
    }

    /// Whether every seed kept every promise.
    pub fn passed(&self) -> bool {
        self.failed.is_empty() && self.broken.is_empty()
    }
}

impl Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { first_seed, seeds, digest, failed, .. } = self;
        let list = |counts: &mut dyn Iterator<Item = (&str, u64)>| {
            Vec::from_iter(
                counts.map(|(name, count)| format!("{count} {}", name.replace('_', " "))),
            )
            .join(", ")
        };
        let named = |map: &BTreeMap<String, u64>| {
            list(&mut map.iter().map(|(name, count)| (&**name, *count)))
        };
        writeln!(
            f,
            "{seeds} seeds from {first_seed}: {} faults",
            self.faults.values().sum::<u64>()
        )?;
        writeln!(f, "  {}", named(&self.faults))?;
        writeln!(f, "  {}", list(&mut COUNTS.into_iter().map(|name| (name, self.counts[name]))))?;
        let (median, worst) = (self.median_converged_seconds, self.worst_converged_seconds);
        writeln!(
            f,
            "  the servers agreed after {median:.1} s in the median, and {worst:.1} s at worst"
        )?;
        writeln!(f, "  {} seeds went on with more faults, to show enough", self.prolonged)?;
        writeln!(f, "  the digest of all traces is {digest}")?;
        match self.passed() {
            true => write!(f, "every seed kept every promise"),
            false => write!(f, "FAILED ({}): seeds {failed:?}", named(&self.broken)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn seeds_that_each_pass_can_fail_together() {
        let broken = |prolonged: u64, refusing: u64| {
            let outcome = |seed| Outcome {
                passed: true,
                prolonged: seed < prolonged,
                figures: serde_json::json!({"owed": 80, "owed_but_refused": u64::from(seed < refusing)}),
                ..Outcome::default()
            };
            let summary = Summary::of(&Vec::from_iter((0..100).map(|seed| (seed, outcome(seed)))));
            assert_eq!(summary.passed(), summary.broken.is_empty());
            Vec::from_iter(summary.broken.into_keys())
        };
        assert!(broken(6, 26).is_empty());
        assert_eq!(broken(7, 0), ["too-many-prolonged"]);
        assert_eq!(broken(0, 27), ["too-many-refused"]);
    }
}
