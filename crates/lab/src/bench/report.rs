//! Figures, their targets, and how they are printed.

use std::fmt;
use std::time::{Duration, Instant};

use serde::Serialize;

/// What a figure is meant to reach.
#[derive(Clone, Copy, Debug, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Target {
    /// This or more.
    AtLeast(f64),
    /// This or less.
    AtMost(f64),
}

/// Prints figures as they are measured, and counts what went wrong.
#[derive(Debug, Default, Serialize)]
pub struct Report {
    #[serde(skip)]
    json: bool,
    #[serde(skip)]
    suite: String,
    targets_met: usize,
    targets_missed: usize,
    wrong: usize,
    /// Each missed target and wrong answer again, so that nobody has to look for them.
    failures: Vec<String>,
}

impl Report {
    /// A report for people, or with one JSON object a line.
    pub fn new(json: bool) -> Self {
        Self { json, ..Self::default() }
    }

    /// Starts the figures of another suite.
    pub fn begin(&mut self, suite: &str) {
        self.suite = suite.to_owned();
        if !self.json {
            println!("\n{suite}");
        }
    }

    /// A figure without a target.
    pub fn figure(&mut self, name: &str, value: f64, unit: &str) {
        self.print(name, value, unit, None);
    }

    /// A time without a target. JSON has it in seconds.
    pub fn time(&mut self, name: &str, time: Duration) {
        match time.as_secs_f64() {
            seconds if self.json || seconds >= 1.0 => self.figure(name, seconds, "s"),
            seconds if seconds >= 1e-3 => self.figure(name, seconds * 1e3, "ms"),
            seconds => self.figure(name, seconds * 1e6, "µs"),
        }
    }

    /// A figure with a target, which is set for the full size.
    pub fn aim(&mut self, name: &str, value: f64, unit: &str, target: Target) {
        if target.is_met_by(value) {
            self.targets_met += 1;
        } else {
            self.targets_missed += 1;
            let (suite, Target::AtLeast(bound) | Target::AtMost(bound)) = (&self.suite, target);
            let by = (value / bound).max(bound / value);
            self.failures.push(format!(
                "MISSED in {suite}, by a factor of {by:.2}: {name} is {value:.2} {unit}, and should be {target}"
            ));
        }
        self.print(name, value, unit, Some(target));
    }

    /// How many times as long one thing took as another, with a target.
    pub fn ratio(&mut self, name: &str, [above, below]: [Duration; 2], target: Target) {
        self.aim(name, above.div_duration_f64(below), "times", target);
    }

    /// Whether an answer was right.
    pub fn check(&mut self, name: &str, right: bool) {
        self.wrong += usize::from(!right);
        self.failures.extend((!right).then(|| format!("WRONG in {}: {name}", self.suite)));
        if self.json {
            println!(
                "{}",
                serde_json::json!({ "suite": self.suite, "check": name, "right": right })
            );
        } else {
            println!("  {name:<62} {:>10}", if right { "yes" } else { "WRONG" });
        }
    }

    /// Whether any target was missed.
    pub fn has_missed(&self) -> bool {
        self.targets_missed > 0
    }

    /// Prints the sum, and all that failed. Returns whether every answer was right.
    pub fn finish(self) -> bool {
        let Self { targets_met, targets_missed, wrong, .. } = self;
        if self.json {
            println!("{}", serde_json::json!(self));
        } else {
            println!("\n{targets_met} targets met, {targets_missed} missed, {wrong} wrong answers");
            self.failures.iter().for_each(|failure| println!("  {failure}"));
        }
        wrong == 0
    }

    fn print(&self, name: &str, value: f64, unit: &str, target: Option<Target>) {
        let met = target.map(|target| target.is_met_by(value));
        if self.json {
            let figure = serde_json::json!({
                "suite": self.suite, "figure": name, "value": value, "unit": unit,
                "target": target, "met": met,
            });
            return println!("{figure}");
        }
        let decimals = if value.fract() == 0.0 || value >= 100.0 { 0 } else { 2 };
        let verdict = if met == Some(true) { "met" } else { "MISSED" };
        let target = target.map(|target| format!("{target}: {verdict}")).unwrap_or_default();
        println!("{}", format!("  {name:<62} {value:>10.decimals$} {unit:<6} {target}").trim_end());
    }
}

impl Target {
    fn is_met_by(self, value: f64) -> bool {
        match self {
            Self::AtLeast(least) => value >= least,
            Self::AtMost(most) => value <= most,
        }
    }
}

impl fmt::Display for Target {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::AtLeast(least) => write!(f, "at least {least}"),
            Self::AtMost(most) => write!(f, "at most {most}"),
        }
    }
}

/// Does `work`, and adds the time that it took to `total`.
pub fn timed<T>(total: &mut Duration, work: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let outcome = work();
    *total += start.elapsed();
    outcome
}

/// The value that this `share` of `values` do not exceed.
pub fn quantile<T: Copy + Default + Ord>(values: &[T], share: f64) -> T {
    let mut values = values.to_vec();
    values.sort_unstable();
    let rank = (values.len() as f64 * share).ceil() as usize;
    values.get(rank.saturating_sub(1)).copied().unwrap_or_default()
}
