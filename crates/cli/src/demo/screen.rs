//! How the demo looks: 80 columns, with colour and a spinner only on a terminal.

use std::fmt::Display;
use std::io::{self, Write};
use std::time::Duration;

use console::{Color, style};
use indicatif::{ProgressBar, ProgressStyle};
use parking_lot::Mutex;

use super::Current;

const HASH_DIGITS: usize = 16;
const COLOURS: [Color; 5] = [Color::Cyan, Color::Yellow, Color::Magenta, Color::Green, Color::Red];

/// The hashes that have been shown. Equal ones get the same colour.
static SHOWN: Mutex<Vec<String>> = Mutex::new(Vec::new());

/// A heading and the lines below it.
pub struct Scene(ProgressBar);

impl Scene {
    pub fn open(title: &str) -> Self {
        print(format_args!("\n{}", style(title).bold()));
        let look = ProgressStyle::with_template("  {spinner:.dim}").expect("the template is valid");
        let spinner = ProgressBar::new_spinner().with_style(look);
        spinner.enable_steady_tick(Duration::from_millis(80));
        Self(spinner)
    }

    pub fn say(&self, remark: impl Display) {
        self.line(style(remark).dim());
    }

    pub fn state(&self, label: &str, current: &Current) {
        self.hash(label, &current.state_hash, format!("{} state entries", count(current.entries)));
    }

    pub fn hash(&self, label: &str, hash: &str, remark: impl Display) {
        let mut shown = SHOWN.lock();
        let number = shown.iter().position(|earlier| earlier == hash).unwrap_or_else(|| {
            shown.push(hash.into());
            shown.len() - 1
        });
        let hash = style(format!("{hash:.HASH_DIGITS$}")).fg(COLOURS[number % COLOURS.len()]);
        self.line(format_args!("{label:<12} {hash}  {remark}"));
    }

    pub fn message(&self, speaker: &str, body: &str, time: Duration, fate: &str) {
        let body = style(format!("{:<HASH_DIGITS$}", format!("{body:?}"))).italic();
        self.line(format_args!("{speaker:<12} {body}  {:>7}  {fate}", span(time)));
    }

    pub fn refusal(&self, reason: &str) {
        self.line(format_args!("{:<12} {reason}", style("refused").bold()));
    }

    fn line(&self, text: impl Display) {
        self.0.suspend(|| print(format_args!("  {text}")));
    }
}

impl Drop for Scene {
    fn drop(&mut self) {
        self.0.finish_and_clear();
    }
}

pub fn conclude(elapsed: Duration) {
    let verdict = style("✓ Every hash that should match does.").green().bold();
    print(format_args!("\n{verdict} It all took {}.", span(elapsed)));
}

pub fn suggest(purpose: &str, command: String) {
    print(format_args!("\n{}\n{command}", style(format!("# {purpose}")).dim()));
}

pub fn hint(text: &str) {
    print(format_args!("\n{}", style(text).dim()));
}

/// A number with commas between the thousands.
pub fn count(number: impl ToString) -> String {
    let mut digits = number.to_string();
    for place in (1..digits.len()).rev().skip(2).step_by(3) {
        digits.insert(place, ',');
    }
    digits
}

/// No more precise than a join's status, unless it is under a millisecond.
pub fn span(time: Duration) -> String {
    match time.as_secs_f64() * 1000.0 {
        ms @ ..1.0 => format!("{ms:.2} ms"),
        ms @ ..1000.0 => format!("{ms:.0} ms"),
        ms => format!("{:.1} s", ms / 1000.0),
    }
}

/// If nobody is reading, the demo still runs to its end and clears up.
fn print(line: impl Display) {
    let _ = writeln!(io::stdout(), "{line}");
}
