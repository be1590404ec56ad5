//! All that happened in a run, a line each: faults, requests, responses and the servers' logs.
//!
//! A process makes one run, so there is one trace. Lines name the hashes of whole bodies, and so
//! two runs with the same digest have sent the same bytes at the same times.

use std::fmt::{Display, Write as _};
use std::io;
use std::sync::LazyLock;
use std::time::Instant;

use parking_lot::Mutex;
use sha2::{Digest, Sha256};
use tracing_subscriber::filter::{LevelFilter, Targets};
use tracing_subscriber::prelude::*;

static BEGAN: LazyLock<Instant> = LazyLock::new(Instant::now);
static TRACE: Mutex<Trace> =
    Mutex::new(Trace { text: String::new(), running: None, panics: Vec::new() });

struct Trace {
    text: String,
    panics: Vec<String>,
    /// The server whose tasks are running.
    running: Option<usize>,
}

/// Sends logs and panics here. The logs are always on, so that looking changes nothing.
pub fn begin() {
    LazyLock::force(&BEGAN);
    let levels = Targets::new()
        .with_target("roomstate", LevelFilter::DEBUG)
        .with_target("roomstate_server::http", LevelFilter::INFO);
    let lines = tracing_subscriber::fmt::layer().without_time().with_target(false).with_ansi(false);
    tracing_subscriber::registry().with(lines.with_writer(|| Log).with_filter(levels)).init();
    std::panic::set_hook(Box::new(|panic| {
        eprintln!("{panic}");
        note(panic);
        TRACE.lock().panics.push(panic.to_string());
    }));
}

/// Adds a line.
pub fn note(what: impl Display) {
    let (now, mut trace) = (BEGAN.elapsed().as_micros(), TRACE.lock());
    let Trace { text, running, .. } = &mut *trace;
    let _ = write!(text, "{:3}.{:06} ", now / 1_000_000, now % 1_000_000);
    let _ = match running {
        Some(server) => writeln!(text, "[s{server}] {what}"),
        None => writeln!(text, "{what}"),
    };
}

/// Says whose lines follow.
pub fn set_running(server: Option<usize>) {
    TRACE.lock().running = server;
}

/// Takes the lines so far.
pub fn take_text() -> String {
    std::mem::take(&mut TRACE.lock().text)
}

/// Takes the panics so far.
pub fn take_panics() -> Vec<String> {
    std::mem::take(&mut TRACE.lock().panics)
}

/// Sixteen hexadecimal digits that stand for the bytes.
pub fn digest(bytes: impl AsRef<[u8]>) -> String {
    Sha256::digest(bytes)[..8].iter().map(|byte| format!("{byte:02x}")).collect()
}

struct Log;

impl io::Write for Log {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        note(String::from_utf8_lossy(line).trim());
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
