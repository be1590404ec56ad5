//! The `EVENTS` and `KEYS` files that several commands read.

use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use roomstate_event::{EventId, Keys};
use roomstate_room::Log;
use roomstate_store::FileLog;
use roomstate_store::import::{EventsFile, Import, Imported};

use crate::progress::Reporter;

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
        self.import_keeping(&[])
    }

    /// The same, and keeps the redacted copies of these events that the room refuses.
    pub fn import_keeping(&self, redacted: &[EventId]) -> Result<Imported<FileLog>> {
        self.read(FileLog::scratch().context("cannot make a scratch file in TMPDIR")?, redacted)
    }

    /// Like [`import`](Self::import), with the room kept in this empty log.
    pub fn import_into<L: Log>(&self, log: L) -> Result<Imported<L>> {
        self.read(log, &[])
    }

    fn read<L: Log>(&self, log: L, keep_redacted: &[EventId]) -> Result<Imported<L>> {
        let keys = read_keys(&self.keys)?;
        let failure = || format!("cannot use {}", self.events.display());
        let mut file = EventsFile::open(&self.events).with_context(failure)?;

        let defaults = Import::new(&keys);
        let threads = self.threads.map_or(defaults.threads, |asked| asked.min(MAX_THREADS));
        let import = Import { create: self.create, threads, keep_redacted, ..defaults };
        let mut reporter = Reporter::new(file.bytes());
        let imported = import.run(&mut file, log, &mut reporter);
        reporter.finish();
        imported.with_context(failure)
    }
}

/// Far more than the one resolving thread can keep up with.
pub const MAX_THREADS: NonZeroUsize = NonZeroUsize::new(256).unwrap();

/// Reads a `KEYS` file.
pub fn read_keys(path: &Path) -> Result<Keys> {
    let failure = || format!("cannot use the keys in {}", path.display());
    let json = std::fs::read(path).with_context(failure)?;
    let (keys, problems) = Keys::read_file(&json).with_context(failure)?;
    for problem in problems.iter().take(10) {
        eprintln!("warning: passing over an entry of {}: {problem}", path.display());
    }
    Ok(keys)
}
