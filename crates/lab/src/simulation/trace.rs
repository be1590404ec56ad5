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

use crate::faults::record::Micros;

static BEGAN: LazyLock<Instant> = LazyLock::new(Instant::now);
static TRACE: Mutex<Trace> =
    Mutex::new(Trace { text: String::new(), running: None, panics: Vec::new() });

pub struct Trace {
    pub text: String,
    pub panics: Vec<String>,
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

/// The simulated time.
pub fn now() -> Micros {
    BEGAN.elapsed().as_micros() as Micros
}

/// Adds a line.
pub fn note(what: impl Display) {
    let (now, mut trace) = (now(), TRACE.lock());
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

/// Takes all that there is.
pub fn take() -> Trace {
    let Trace { text, panics, .. } = &mut *TRACE.lock();
    Trace { text: std::mem::take(text), panics: std::mem::take(panics), running: None }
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
