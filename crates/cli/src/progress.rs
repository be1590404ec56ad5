//! What standard error shows while events are read.

use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use indicatif::{ProgressBar, ProgressStyle};
use roomstate_store::import::Stage;

use crate::output::tell;

const LINE_INTERVAL: Duration = Duration::from_secs(5);
/// The display moves in steps of this share of the whole.
const STEPS: u64 = 1000;

/// Shows progress: a bar on a terminal, and elsewhere a line every few seconds.
pub struct Reporter {
    bar: ProgressBar,
    step: u64,
    shown: u64,
    /// Dropping it ends the thread that keeps the display alive.
    _running: mpsc::Sender<()>,
}

impl Reporter {
    /// A progress bar for `total` units of work.
    pub fn new(total: u64) -> Self {
        let style = ProgressStyle::with_template("{msg:20} {wide_bar} {percent:>3}% {elapsed}");
        let bar = ProgressBar::new(total).with_style(style.expect("the template is valid"));
        bar.set_message("reading");
        // One line can take long: in a file that runs backwards, the last one frees all the others.
        let (running, stopped) = mpsc::channel();
        let shown = bar.clone();
        std::thread::spawn(move || {
            while stopped.recv_timeout(LINE_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                shown.tick();
                if shown.is_hidden() {
                    let percent = 100 * shown.position() / total.max(1);
                    let (doing, seconds) = (shown.message(), shown.elapsed().as_secs());
                    tell(format_args!("{doing}: {percent}% read after {seconds} s"));
                }
            }
        });
        Self { bar, step: total / STEPS, shown: 0, _running: running }
    }

    /// An import has come so far in its file.
    pub fn import(&mut self, stage: Stage, bytes_read: u64) {
        if self.advance(bytes_read) || stage == Stage::CrossingGaps {
            self.bar.set_message(match stage {
                Stage::FindingRoom => "finding the room",
                Stage::Resolving => "resolving",
                Stage::CrossingGaps => "crossing gaps",
            });
        }
    }

    /// So much of the work is done. Returns whether the display has moved.
    pub fn advance(&mut self, done: u64) -> bool {
        let has_moved = done.abs_diff(self.shown) > self.step;
        if has_moved {
            self.shown = done;
            self.bar.set_position(done);
        }
        has_moved
    }

    /// Says what is being done.
    pub fn doing(&self, what: String) {
        self.bar.set_message(what);
    }

    /// Hides the bar while something is printed.
    pub fn suspend<T>(&self, print: impl FnOnce() -> T) -> T {
        self.bar.suspend(print)
    }

    /// Clears the bar.
    pub fn finish(self) {
        self.bar.finish_and_clear();
    }
}
