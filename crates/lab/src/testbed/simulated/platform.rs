//! The clock, the entropy and the disk of a simulated run. `platform.c` is the other end.
//!
//! They are replaced below Rust's library, so they also hold for code that is not ours: the order
//! of a `HashMap`, the branch that `select!` tries first, Tokio's timers and SQLite's writes.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};

use crate::testbed::Defects;
use crate::testbed::processes::hardware::compile_library;

const SWITCHES: u64 = i64::MAX as u64;

/// The handle on the library, within the process that has preloaded it.
pub struct Platform {
    switches: File,
    now: Duration,
}

/// Compiles the library.
pub fn compile(folder: &Path) -> Result<PathBuf> {
    compile_library(folder, "platform", include_str!("platform.c"))
}

/// Makes a command run on the platform of this seed.
pub fn install(command: &mut Command, library: &Path, seed: u64) {
    command.env("LD_PRELOAD", library).env("SIMULATION_SEED", seed.to_string());
    // Only pure work goes to those threads, and one is enough for it.
    command.env("RAYON_NUM_THREADS", "1");
}

impl Platform {
    /// Fails unless the library is there, and is what Rust's library asks.
    pub fn connect() -> Result<Self> {
        let switches = File::options().write(true).open("/dev/null")?;
        let (platform, before) = (Self { switches, now: Duration::ZERO }, Instant::now());
        platform.enter(Defects::default()).context("the simulated platform is not loaded")?;
        ensure!(before.elapsed().is_zero(), "the clock is not the simulated one");
        Ok(platform)
    }

    /// Moves the clock, as of the next [`enter`](Self::enter).
    pub fn advance(&mut self, by: Duration) {
        self.now += by;
    }

    /// All that runs from now on has this hardware.
    pub fn enter(&self, defects: Defects) -> Result<()> {
        let Defects { skew_seconds, writes_fail, fsyncs_fail, .. } = defects;
        let switches = [self.now.as_nanos() as i64, skew_seconds, writes_fail, fsyncs_fail];
        Ok(self.switches.write_all_at(switches.map(i64::to_ne_bytes).as_flattened(), SWITCHES)?)
    }
}
