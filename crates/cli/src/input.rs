//! The `EVENTS` and `KEYS` files that several commands read.

use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use indicatif::{ProgressBar, ProgressStyle};
use roomstate_event::{EventId, Keys};
use roomstate_room::Log;
use roomstate_store::FileLog;
use roomstate_store::import::{EventsFile, Import, Imported, LineError, Observer, Stage};

use crate::output::tell;

/// The arguments that name a room on disk.
#[derive(clap::Args)]
pub struct RoomFiles {
    /// A room's events: one federation-format PDU a line, in any order. `-` is standard input.
    pub events: PathBuf,
    /// The servers' keys, as {"server": {"ed25519:id": "unpadded base64"}}.
    #[arg(long)]
    pub keys: PathBuf,
    /// The room's create event [default: that of the room to which most events belong].
    #[arg(long, value_name = "EVENT_ID")]
    pub create: Option<EventId>,
    /// How many threads check signatures [default: one for each core].
    #[arg(long, value_name = "N")]
    pub threads: Option<NonZeroUsize>,
}

impl RoomFiles {
    /// Reads and resolves the room. Bad lines and progress go to standard error.
    pub fn import(&self) -> Result<Imported<FileLog>> {
        self.import_into(FileLog::scratch().context("cannot make a scratch file in TMPDIR")?)
    }

    /// Like [`import`](Self::import), with the room kept in this empty log.
    pub fn import_into<L: Log>(&self, log: L) -> Result<Imported<L>> {
        let keys = read_keys(&self.keys)?;
        let failure = || format!("cannot use {}", self.events.display());
        let mut file = EventsFile::open(&self.events).with_context(failure)?;

        let defaults = Import::new(&keys);
        let threads = self.threads.map_or(defaults.threads, |asked| asked.min(MAX_THREADS));
        let import = Import { create: self.create, threads, ..defaults };
        let mut reporter = Reporter::new(file.bytes());
        let imported = import.run(&mut file, log, &mut reporter);
        reporter.finish();
        imported.with_context(failure)
    }
}

/// Far more than the one resolving thread can keep up with.
const MAX_THREADS: NonZeroUsize = NonZeroUsize::new(256).unwrap();

/// Reads a `KEYS` file.
pub fn read_keys(path: &Path) -> Result<Keys> {
    let failure = || format!("cannot use the keys in {}", path.display());
    Keys::from_json(&std::fs::read(path).with_context(failure)?).with_context(failure)
}

/// Shows a bar on a terminal, and elsewhere a line every few seconds.
struct Reporter {
    bar: ProgressBar,
    total_bytes: u64,
    shown_bytes: u64,
    last_told: Instant,
    bad_lines: u64,
}

impl Reporter {
    const STEP_BYTES: u64 = 1 << 20;
    const LINE_INTERVAL: Duration = Duration::from_secs(5);

    fn new(total_bytes: u64) -> Self {
        let style = ProgressStyle::with_template("{msg:16} {wide_bar} {percent:>3}%");
        let bar = ProgressBar::new(total_bytes).with_style(style.expect("the template is valid"));
        Self { bar, total_bytes, shown_bytes: 0, last_told: Instant::now(), bad_lines: 0 }
    }

    fn finish(self) {
        self.bar.finish_and_clear();
        if self.bad_lines > 0 {
            tell(format_args!("lines that did not count: {}", self.bad_lines));
        }
    }
}

impl Observer for Reporter {
    fn bad_line(&mut self, line: u64, error: LineError) {
        self.bad_lines += 1;
        self.bar.suspend(|| tell(format_args!("line {line}: {error}")));
    }

    fn progress(&mut self, stage: Stage, bytes_read: u64) {
        if bytes_read.abs_diff(self.shown_bytes) < Self::STEP_BYTES {
            return;
        }
        self.shown_bytes = bytes_read;
        let doing = match stage {
            Stage::FindingRoom => "finding the room",
            Stage::Resolving => "resolving",
        };
        self.bar.set_message(doing);
        self.bar.set_position(bytes_read);
        if self.bar.is_hidden() && self.last_told.elapsed() >= Self::LINE_INTERVAL {
            self.last_told = Instant::now();
            tell(format_args!("{doing}: {}%", 100 * bytes_read / self.total_bytes.max(1)));
        }
    }
}
