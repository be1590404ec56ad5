//! What standard error shows while a file of events is read.

use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use indicatif::{ProgressBar, ProgressStyle};
use roomstate_store::import::{LineError, Observer, Stage};

use crate::output::tell;

const STEP_BYTES: u64 = 1 << 20;
const LINE_INTERVAL: Duration = Duration::from_secs(5);
/// A wrong file or a missing key can spoil every line. A log gets them all, and a terminal these.
const BAD_LINES_SHOWN: u64 = 20;

/// Shows bad lines, and progress: a bar on a terminal, and elsewhere a line every few seconds.
pub struct Reporter {
    bar: ProgressBar,
    shown_bytes: u64,
    bad_lines: u64,
    /// Dropping it ends the thread that keeps the display alive.
    _running: mpsc::Sender<()>,
}

impl Reporter {
    /// For a file of this size.
    pub fn new(total_bytes: u64) -> Self {
        let style = ProgressStyle::with_template("{msg:16} {wide_bar} {percent:>3}% {elapsed}");
        let bar = ProgressBar::new(total_bytes).with_style(style.expect("the template is valid"));
        bar.set_message("reading");
        // One line can take long: in a file that runs backwards, the last one frees all the others.
        let (running, stopped) = mpsc::channel();
        let shown = bar.clone();
        std::thread::spawn(move || {
            while stopped.recv_timeout(LINE_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                shown.tick();
                if shown.is_hidden() {
                    let percent = 100 * shown.position() / total_bytes.max(1);
                    let (doing, seconds) = (shown.message(), shown.elapsed().as_secs());
                    tell(format_args!("{doing}: {percent}% read after {seconds} s"));
                }
            }
        });
        Self { bar, shown_bytes: 0, bad_lines: 0, _running: running }
    }

    /// Clears the bar and sums up.
    pub fn finish(self) {
        self.bar.finish_and_clear();
        if self.bad_lines > 0 {
            tell(format_args!("lines that did not count: {}", self.bad_lines));
        }
    }
}

impl Observer for Reporter {
    fn bad_line(&mut self, line: u64, error: LineError) {
        self.bad_lines += 1;
        if self.bar.is_hidden() || self.bad_lines <= BAD_LINES_SHOWN {
            self.bar.suspend(|| tell(format_args!("line {line}: {error}")));
        } else if self.bad_lines == BAD_LINES_SHOWN + 1 {
            self.bar.suspend(|| tell(format_args!("… and more: `2> FILE` lists them all")));
        }
    }

    fn progress(&mut self, stage: Stage, bytes_read: u64) {
        if bytes_read.abs_diff(self.shown_bytes) >= STEP_BYTES {
            self.shown_bytes = bytes_read;
            self.bar.set_position(bytes_read);
            self.bar.set_message(match stage {
                Stage::FindingRoom => "finding the room",
                Stage::Resolving => "resolving",
            });
        }
    }
}
