//! Child processes on loopback, and plain HTTP to them.

use std::fs::{self, File};
use std::net::TcpListener;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::{Mutex, PoisonError};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use roomstate_api::Api;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tokio::net::TcpSocket;

/// How long a step may take before it fails instead of hanging.
pub(super) const PATIENCE: Duration = Duration::from_secs(120);

/// A program that can be started again and again. It is killed when this is dropped.
pub struct Process {
    command: Command,
    log: PathBuf,
    child: Option<Child>,
}

impl Process {
    /// A command that is not running yet. All of its output is appended to `log`.
    pub fn new(command: Command, log: &Path) -> Self {
        Self { command, log: log.into(), child: None }
    }

    /// Runs a command with its output in a file.
    pub fn start(command: Command, log: &Path) -> Result<Self> {
        let mut process = Self::new(command, log);
        process.restart().map(|()| process)
    }

    /// Starts the program, after killing it if it runs.
    pub fn restart(&mut self) -> Result<()> {
        self.kill();
        let log = File::options().create(true).append(true).open(&self.log)?;
        self.command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        let program = self.command.get_program().display().to_string();
        self.child = Some(self.command.spawn().with_context(|| format!("cannot run {program}"))?);
        Ok(())
    }

    /// Kills the program, and waits until it is gone.
    pub fn kill(&mut self) {
        if let Some(mut child) = self.child.take() {
            // Both fail only if it is gone already.
            let _ = child.kill();
            let _ = child.wait();
        }
    }

    /// Sends a signal, unless the program has ended.
    pub fn signal(&mut self, signal: Signal) -> Result<()> {
        match (self.exit_status(), &self.child) {
            (None, Some(child)) => Ok(kill_process(Pid::from_child(child), signal)?),
            _ => Ok(()),
        }
    }

    /// Its ID, from its start until it is killed.
    pub fn id(&self) -> Option<u32> {
        self.child.as_ref().map(Child::id)
    }

    /// How it has ended, if it has done so by itself.
    pub fn exit_status(&mut self) -> Option<ExitStatus> {
        self.child.as_mut()?.try_wait().ok()?
    }

    /// Whether it has ended by itself.
    pub fn has_ended(&mut self) -> bool {
        self.exit_status().is_some()
    }

    /// The file with its output.
    pub fn log(&self) -> &Path {
        &self.log
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.kill();
    }
}

/// A port below the range that the system hands out, so that no connection takes it meanwhile.
/// Until this process ends, no other that asks here gets it either.
pub fn free_port() -> Result<u16> {
    static PORTS: Mutex<Ports> = Mutex::new(Ports::NONE);
    PORTS.lock().unwrap_or_else(PoisonError::into_inner).take()
}

/// That a port is free says little: another run's server may be down for a moment. So ports come
/// in blocks, and whoever listens on a block's first port owns the rest.
struct Ports {
    claims: Vec<TcpListener>,
    unused: Range<u16>,
}

impl Ports {
    const NONE: Self = Self { claims: Vec::new(), unused: 0..0 };
    /// Where each range of blocks begins. Other tools count upwards from 10,000.
    const RANGES: [u16; 2] = [2_000, 24_000];
    const BLOCKS: u16 = 250;
    const PER_BLOCK: u16 = 32;

    fn take(&mut self) -> Result<u16> {
        let bind = |port: u16| TcpListener::bind(("127.0.0.1", port)).ok();
        loop {
            if let Some(port) = self.unused.find(|port| is_free(*port)) {
                return Ok(port);
            }
            let start = rand::random_range(0..Self::BLOCKS);
            let blocks_of = |range: u16| {
                let blocks = start..start + Self::BLOCKS;
                blocks.map(move |block| range + block % Self::BLOCKS * Self::PER_BLOCK)
            };
            let (first, claim) = (Self::RANGES.into_iter().flat_map(blocks_of))
                .find_map(|first| Some((first, bind(first)?)))
                .context("no free port")?;
            self.claims.push(claim);
            self.unused = first + 1..first + Self::PER_BLOCK;
        }
    }
}

/// It does not listen. A child that another thread is starting shares the socket for a moment, and a
/// listening one would keep the port from its next user.
fn is_free(port: u16) -> bool {
    let bind = |socket: TcpSocket| {
        socket.set_reuseaddr(true)?;
        socket.bind(([127, 0, 0, 1], port).into())
    };
    TcpSocket::new_v4().and_then(bind).is_ok()
}

/// A request with a JSON answer. Any status but 200 is an error.
pub fn call(method: &str, url: &str, token: Option<&str>, body: Option<&Value>) -> Result<Value> {
    let body = body.map(Value::to_string).unwrap_or_default();
    let text = Api::new(url, token).with_timeout(PATIENCE).expect(200, method, "", &body)?;
    Ok(serde_json::from_str(&text)?)
}

/// Tries until it works, and otherwise gives the last error.
pub fn eventually<T>(what: &str, mut attempt: impl FnMut() -> Result<T>) -> Result<T> {
    let start = Instant::now();
    loop {
        match attempt() {
            Err(_) if start.elapsed() < PATIENCE => std::thread::sleep(Duration::from_millis(50)),
            last => return last.with_context(|| format!("waiting until {what}")),
        }
    }
}

/// Copies a data folder, for another server to start from.
pub fn copy_folder(from: &Path, to: &Path) -> Result<()> {
    fs::create_dir_all(to)?;
    for entry in fs::read_dir(from).with_context(|| format!("cannot read {}", from.display()))? {
        let entry = entry?;
        let target = to.join(entry.file_name());
        if entry.path().is_dir() {
            copy_folder(&entry.path(), &target)?;
        } else {
            fs::copy(entry.path(), &target)
                .with_context(|| format!("cannot write {}", target.display()))?;
            // Or the server's first fsync would pay for it, in the middle of a measurement.
            File::open(&target)?.sync_all()?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::Ports;

    #[test]
    fn runs_side_by_side_share_no_port_even_while_nothing_listens_on_it() {
        let mut runs = [Ports::NONE; 40];
        let ports = runs.iter_mut().flat_map(|run| [(); 40].map(|()| run.take().unwrap()));
        assert_eq!(HashSet::<u16>::from_iter(ports).len(), 40 * 40);
    }
}
