//! One line of a report: the percentiles of some values, and their target.

use serde::Serialize;

/// A line of the report. In JSON, an infinite figure is `null`.
#[derive(Debug, Serialize)]
pub struct Figure {
    figure: String,
    unit: &'static str,
    pub count: usize,
    p50: f64,
    p99: f64,
    worst: f64,
    #[serde(skip_serializing_if = "Option::is_none")]
    target: Option<Target>,
    #[serde(skip_serializing_if = "Option::is_none")]
    met: Option<bool>,
}

#[derive(Clone, Copy, Debug, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Target {
    P99(f64),
    Worst(f64),
}

impl Figure {
    pub fn new(
        (figure, unit): (&str, &'static str),
        target: Option<Target>,
        values: impl IntoIterator<Item = Option<f64>>,
    ) -> Self {
        let values = sorted(values);
        let [p50, p99, worst] = [50, 99, 100].map(|percent| percentile(&values, percent));
        let met = target.map(|target| match target {
            Target::P99(limit) => p99 <= limit,
            Target::Worst(limit) => worst <= limit,
        });
        Self { figure: figure.into(), unit, count: values.len(), p50, p99, worst, target, met }
    }

    pub fn print(&self) {
        let Self { figure, unit, count, p50, p99, worst, .. } = self;
        let verdict = if self.met == Some(true) { "met" } else { "MISSED" };
        let target = match self.target {
            Some(Target::P99(limit)) => format!("p99 <= {limit}: {verdict}"),
            Some(Target::Worst(limit)) => format!("worst <= {limit}: {verdict}"),
            None => String::new(),
        };
        println!("{figure:<58}{count:>6}{p50:>10.1}{p99:>10.1}{worst:>10.1} {unit:<4} {target}");
    }
}

pub fn sorted(values: impl IntoIterator<Item = Option<f64>>) -> Vec<f64> {
    let mut values: Vec<_> = values.into_iter().map(|it| it.unwrap_or(f64::INFINITY)).collect();
    values.sort_by(f64::total_cmp);
    values
}

/// By nearest rank, so it is a value that was measured. Not a number if there are none.
pub fn percentile(sorted: &[f64], percent: usize) -> f64 {
    let rank = (sorted.len() * percent).div_ceil(100);
    rank.checked_sub(1).map_or(f64::NAN, |index| sorted[index])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_never_finishes_counts_as_infinite() {
        let figure = |unfinished| {
            let values = (1..=200).map(|ms| (ms > unfinished).then_some(f64::from(ms)));
            Figure::new(("", ""), Some(Target::P99(500.0)), values)
        };
        assert_eq!((figure(0).p50, figure(0).p99, figure(0).worst), (100.0, 198.0, 200.0));
        assert_eq!((figure(2).met, figure(2).worst), (Some(true), f64::INFINITY));
        assert_eq!((figure(3).met, figure(3).p99), (Some(false), f64::INFINITY));
    }
}
