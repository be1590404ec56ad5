//! One server process, and what it uses.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::Result;
use parking_lot::Mutex;

use super::api::Api;
use super::meter::Meter;
use super::records::Usage;
use crate::loopback::{self, Signal};

const MIB: f64 = (1 << 20) as f64;

/// A server that can be started again and again. Dropping it kills it.
pub struct Process {
    pub api: Api,
    pub data: PathBuf,
    pub meter: Mutex<Meter>,
    life: Mutex<Life>,
}

struct Life {
    process: loopback::Process,
    usage: Usage,
    /// The running process's processor time at the last look.
    cpu_seconds: f64,
}

impl Process {
    pub fn new(command: Command, api: Api, data: PathBuf, log: PathBuf) -> Self {
        let process = loopback::Process::new(command, &log);
        Self {
            api,
            data,
            meter: Mutex::default(),
            life: Mutex::new(Life { process, usage: Usage::default(), cpu_seconds: 0.0 }),
        }
    }

    pub fn start(&self) -> Result<()> {
        let mut life = self.life.lock();
        life.cpu_seconds = 0.0;
        life.process.restart()
    }

    pub fn kill(&self) {
        self.life.lock().process.kill();
    }

    /// A server that has crashed is reported by [`crash`](Self::crash).
    pub fn signal(&self, signal: Signal) {
        let _ = self.life.lock().process.signal(signal);
    }

    /// How it ended and its last words, if it has ended without being killed.
    pub fn crash(&self) -> Option<String> {
        let process = &mut self.life.lock().process;
        let status = process.exit_status()?;
        let log = fs::read_to_string(process.log()).unwrap_or_default();
        let lines: Vec<_> = log.lines().collect();
        Some(format!("{status}: {}", lines[lines.len().saturating_sub(3)..].join(" / ")))
    }

    /// There is none while the server is killed.
    pub fn folder_in_proc(&self) -> Option<PathBuf> {
        Some(Path::new("/proc").join(self.life.lock().process.id()?.to_string()))
    }

    /// The processor time of the running process.
    pub fn cpu_seconds(&self) -> Option<f64> {
        cpu_seconds_of(&self.folder_in_proc()?)
    }

    /// Takes a look, and returns the usage so far. It needs Linux's `/proc`, and is 0 elsewhere.
    pub fn measure(&self) -> Usage {
        let look = self.folder_in_proc().and_then(|folder| look_at(&folder));
        let disk_mib = bytes_in(&self.data) as f64 / MIB;
        let Life { usage, cpu_seconds, .. } = &mut *self.life.lock();
        if let Some(look) = look {
            usage.memory_mib = usage.memory_mib.max(look.memory_mib);
            usage.own_memory_mib = usage.own_memory_mib.max(look.own_memory_mib);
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

/// The disk in it is that of the deleted files that the process still has open.
fn look_at(process: &Path) -> Option<Usage> {
    let (status, cpu_seconds) = (read(&process.join("status"))?, cpu_seconds_of(process)?);
    let mib = |name| {
        let kib: f64 = status.split_once(name)?.1.split_whitespace().next()?.parse().ok()?;
        Some(kib / 1024.0)
    };
    let memory_mib = mib("VmHWM:")?;
    let own_memory_mib = memory_mib - mib("RssFile:")? - mib("RssShmem:")?;
    let mut usage = Usage { memory_mib, own_memory_mib, cpu_seconds, ..Usage::default() };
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

fn cpu_seconds_of(process: &Path) -> Option<f64> {
    let stat = read(&process.join("stat"))?;
    let times = stat.rsplit_once(')')?.1.split_whitespace().skip(11).take(2);
    let ticks: f64 = times.filter_map(|ticks| ticks.parse::<f64>().ok()).sum();
    Some(ticks / rustix::param::clock_ticks_per_second() as f64)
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

/// The type of the file system that has this folder, such as `ext4` or `tmpfs`.
pub fn file_system_of(folder: &Path) -> String {
    let mounts = read(Path::new("/proc/self/mounts")).unwrap_or_default();
    let folder = folder.canonicalize().unwrap_or_default();
    mounted_at(&mounts, &folder).unwrap_or("unknown").into()
}

/// A later mount hides an earlier one at the same place.
fn mounted_at<'a>(mounts: &'a str, folder: &Path) -> Option<&'a str> {
    let mounts = mounts.lines().filter_map(|line| {
        let mut fields = line.split(' ').skip(1);
        Some((fields.next()?.replace("\\040", " "), fields.next()?))
    });
    let above = mounts.filter(|(place, _)| folder.starts_with(place));
    above.max_by_key(|(place, _)| place.len()).map(|(_, file_system)| file_system)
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_folder_is_on_the_nearest_and_latest_mount() {
        let mounts =
            "a / ext4 rw 0 0\nb /tmp xfs rw 0 0\nc /tmp tmpfs rw 0 0\nd /a\\040b zfs rw 0 0";
        let found = ["/tmp/x", "/tmp2", "/a b/c"].map(|it| mounted_at(mounts, Path::new(it)));
        assert_eq!(found, ["tmpfs", "ext4", "zfs"].map(Some));
    }
}
