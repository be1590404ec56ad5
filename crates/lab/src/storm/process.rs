//! One server process, and what it uses.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use rustix::process::{Pid, Signal, kill_process};

use super::api::Api;
use super::records::Usage;

const MIB: f64 = (1 << 20) as f64;

/// A server that can be started again and again. Dropping it kills it.
pub struct Process {
    pub api: Api,
    data: PathBuf,
    log: PathBuf,
    life: Mutex<Life>,
}

struct Life {
    command: Command,
    child: Option<Child>,
    usage: Usage,
    /// The running process's processor time at the last look.
    cpu_seconds: f64,
}

impl Process {
    pub fn new(command: Command, api: Api, data: PathBuf, log: PathBuf) -> Self {
        let life = Life { command, child: None, usage: Usage::default(), cpu_seconds: 0.0 };
        Self { api, data, log, life: Mutex::new(life) }
    }

    pub fn start(&self) -> Result<()> {
        let log = File::options().create(true).append(true).open(&self.log)?;
        let Life { command, child, cpu_seconds, .. } = &mut *self.life.lock();
        let spawned = command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(log).spawn();
        *child = Some(spawned.with_context(|| format!("cannot run {:?}", command.get_program()))?);
        *cpu_seconds = 0.0;
        Ok(())
    }

    pub fn kill(&self) {
        if let Some(mut child) = self.life.lock().child.take() {
            // Both fail only if it is gone already.
            let _ = child.kill();
            let _ = child.wait();
        }
    }

    pub fn signal(&self, signal: Signal) {
        if self.crash().is_none()
            && let Some(child) = &self.life.lock().child
        {
            let _ = kill_process(Pid::from_child(child), signal);
        }
    }

    /// How it ended and its last words, if it has ended without being killed.
    pub fn crash(&self) -> Option<String> {
        let status = self.life.lock().child.as_mut()?.try_wait().ok()??;
        let log = fs::read_to_string(&self.log).unwrap_or_default();
        let lines: Vec<_> = log.lines().collect();
        Some(format!("{status}: {}", lines[lines.len().saturating_sub(3)..].join(" / ")))
    }

    /// Takes a look, and returns the usage so far. It needs Linux's `/proc`, and is 0 elsewhere.
    pub fn measure(&self) -> Usage {
        let pid = self.life.lock().child.as_ref().map(Child::id);
        let look = pid.and_then(|pid| look_at(&Path::new("/proc").join(pid.to_string())));
        let disk_mib = bytes_in(&self.data) as f64 / MIB;
        let Life { usage, cpu_seconds, .. } = &mut *self.life.lock();
        if let Some(look) = look {
            usage.memory_mib = usage.memory_mib.max(look.memory_mib);
            usage.disk_mib = usage.disk_mib.max(disk_mib + look.disk_mib);
            usage.connections = usage.connections.max(look.connections);
            usage.cpu_seconds += (look.cpu_seconds - *cpu_seconds).max(0.0);
            *cpu_seconds = look.cpu_seconds;
        }
        usage.clone()
    }

    /// Loading the room is not part of the storm, though the memory that it took is.
    pub fn forget_cpu_time(&self) {
        self.measure();
        self.life.lock().usage.cpu_seconds = 0.0;
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.kill();
    }
}

/// The disk in it is that of the deleted files that the process still has open.
fn look_at(process: &Path) -> Option<Usage> {
    let (status, stat) = (read(&process.join("status"))?, read(&process.join("stat"))?);
    let peak_kib: f64 = status.split_once("VmHWM:")?.1.split_whitespace().next()?.parse().ok()?;
    let times = stat.rsplit_once(')')?.1.split_whitespace().skip(11).take(2);
    let ticks: f64 = times.filter_map(|ticks| ticks.parse::<f64>().ok()).sum();
    let cpu_seconds = ticks / rustix::param::clock_ticks_per_second() as f64;
    let mut usage = Usage { memory_mib: peak_kib / 1024.0, cpu_seconds, ..Usage::default() };
    for descriptor in fs::read_dir(process.join("fd")).ok()?.flatten() {
        let target = fs::read_link(descriptor.path()).unwrap_or_default();
        let target = target.to_string_lossy();
        usage.connections += usize::from(target.starts_with("socket:"));
        if target.ends_with("(deleted)") {
            usage.disk_mib += fs::metadata(descriptor.path()).map_or(0, |it| it.len()) as f64 / MIB;
        }
    }
    Some(usage)
}

/// What the busiest network interface of this machine has sent, loopback aside.
pub fn sent_by_machine_mib() -> Option<f64> {
    let table = read(Path::new("/proc/net/dev"))?;
    let interfaces = table.lines().filter_map(|line| line.split_once(':'));
    let sent = interfaces
        .filter(|(name, _)| name.trim() != "lo")
        .filter_map(|(_, counters)| counters.split_whitespace().nth(8)?.parse::<u64>().ok());
    sent.max().map(|bytes| bytes as f64 / MIB)
}

fn read(path: &Path) -> Option<String> {
    fs::read_to_string(path).ok()
}

fn bytes_in(folder: &Path) -> u64 {
    let size = |entry: fs::DirEntry| match entry.metadata() {
        Ok(metadata) if metadata.is_dir() => bytes_in(&entry.path()),
        metadata => metadata.map_or(0, |it| it.len()),
    };
    fs::read_dir(folder).into_iter().flatten().flatten().map(size).sum()
}
