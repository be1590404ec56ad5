//! The real server that a suite measures.

use std::net::TcpListener;
use std::process::Command;
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Context, Result, ensure};
use roomstate_api::Api;
use roomstate_event::Keys;
use tempfile::TempDir;

use crate::loopback::Process;

/// The last processors are for two servers. Neighbours are often two threads of one core.
const RESERVED: usize = 4;

/// A `roomstate serve` process on one core. It is killed when this is dropped.
pub struct Server {
    process: Process,
    /// Of its local API.
    pub url: String,
    /// When its process was started.
    pub started: Instant,
    folder: TempDir,
}

/// Where a server runs.
#[derive(Clone, Copy)]
pub enum Cores {
    /// On the one core that [`pinned`] gives this number.
    Pinned(usize),
    /// Anywhere, with `threads` set to this number.
    Any(usize),
}

impl Server {
    /// An empty one that nobody can reach.
    pub fn start(keys: &Keys) -> Result<Self> {
        let arguments = ["--listen", "127.0.0.1:0"];
        Self::launch("bench.invalid", tempfile::tempdir()?, keys, 0, &arguments)?.ready()
    }

    /// Starts one in a folder, on the core that [`pinned`] gives that number.
    pub fn launch(
        name: &str,
        folder: TempDir,
        keys: &Keys,
        core: usize,
        arguments: &[&str],
    ) -> Result<Self> {
        Self::launch_on(name, folder, keys, Cores::Pinned(core), arguments)
    }

    /// The same on any cores.
    pub fn launch_on(
        name: &str,
        folder: TempDir,
        keys: &Keys,
        cores: Cores,
        arguments: &[&str],
    ) -> Result<Self> {
        let api = TcpListener::bind("127.0.0.1:0")?.local_addr()?;
        fs::write(folder.path().join("keys.json"), keys.to_json())?;
        let mut command = match cores {
            Cores::Pinned(core) => pinned(core)?,
            Cores::Any(_) => Command::new(program()?),
        };
        command.args(["serve", "--name", name]).args(arguments);
        if let Cores::Any(count) = cores {
            command.args(["--set", &format!("threads={count}")]);
        }
        command.args(["--api-listen", &api.to_string(), "--keys", "keys.json"]);
        command.args(["--set", "log.level=warn"]).current_dir(&folder);
        let started = Instant::now();
        let process = Process::start(command, &folder.path().join("log"))?;
        Ok(Self { process, url: format!("http://{api}"), started, folder })
    }

    /// Waits until it is ready.
    pub fn ready(mut self) -> Result<Self> {
        while self.get("/ready").is_err() {
            let has_ended = self.process.has_ended();
            ensure!(
                !has_ended,
                "the server has exited: {}",
                fs::read_to_string(self.process.log())?
            );
            thread::sleep(Duration::from_millis(1));
        }
        Ok(self)
    }

    /// Gives it so many of the last processors, which the calling thread leaves.
    pub fn spread_over(self, cores: usize) -> Result<Self> {
        let last = Vec::from_iter(allowed_cores().iter().rev().take(cores).map(usize::to_string));
        let id = self.process.id().context("the server has exited")?.to_string();
        let moved = Command::new("taskset").args(["-apc", &last.join(","), &id]).output()?;
        ensure!(moved.status.success(), "taskset cannot move the server");
        step_aside(cores);
        Ok(self)
    }

    /// Kills it, and gives back its folder for another [`launch`](Self::launch).
    pub fn kill(self) -> TempDir {
        self.folder
    }

    /// How many file descriptors it has open, where the system tells.
    pub fn descriptors(&self) -> Option<usize> {
        Some(fs::read_dir(format!("/proc/{}/fd", self.process.id()?)).ok()?.count())
    }

    /// The processor time that it has used, where the system tells.
    pub fn busy(&self) -> Option<Duration> {
        let stat = fs::read_to_string(format!("/proc/{}/stat", self.process.id()?)).ok()?;
        let user_and_system = stat.rsplit_once(") ")?.1.split(' ').skip(11).take(2);
        let ticks: u32 = user_and_system.filter_map(|ticks| ticks.parse::<u32>().ok()).sum();
        Some(Duration::from_secs(ticks.into()) / rustix::param::clock_ticks_per_second() as u32)
    }

    /// The most memory that it has had, in bytes, where the system tells. That leaves out the
    /// pages of the program itself, which all servers on a machine share.
    pub fn peak_memory(&self) -> Option<u64> {
        self.peak_memory_less(&["RssFile:", "RssShmem:"])
    }

    /// The same with the pages of the program.
    pub fn peak_memory_with_program(&self) -> Option<u64> {
        self.peak_memory_less(&[])
    }

    fn peak_memory_less(&self, fields: &[&str]) -> Option<u64> {
        let status = fs::read_to_string(format!("/proc/{}/status", self.process.id()?)).ok()?;
        let kibibytes = |name: &str| {
            let rest = status.lines().find_map(|line| line.strip_prefix(name))?;
            rest.split_whitespace().next()?.parse::<u64>().ok()
        };
        let less: Option<u64> = fields.iter().map(|name| kibibytes(name)).sum();
        Some((kibibytes("VmHWM:")? - less?) << 10)
    }

    /// The bytes of the files at the top of its data folder, which leaves out residents' rooms.
    pub fn disk(&self) -> Result<u64> {
        let files = fs::read_dir(self.folder.path().join("data"))?;
        files.map(|file| Ok(file?.metadata()?.len())).sum()
    }

    /// The answer of its local API.
    pub fn get(&self, path: &str) -> Result<String> {
        get(&format!("{}{path}", self.url))
    }

    /// Posts to its local API, which must answer with 200.
    pub fn post(&self, path: &str, body: &str) -> Result<()> {
        Api::new(&self.url, None).expect(200, "POST", path, body).map(drop)
    }

    /// One figure of `/metrics`.
    pub fn metric(&self, name: &str) -> Result<f64> {
        let (text, prefix) = (self.get("/metrics")?, format!("roomstate_{name} "));
        Ok(text
            .lines()
            .find_map(|line| line.strip_prefix(&prefix))
            .context("no such metric")?
            .parse()?)
    }
}

/// `roomstate` on the core with that number, counted from the last, where `taskset` can arrange that.
/// The calling thread leaves those cores, and so does whatever it starts from then on.
pub fn pinned(core: usize) -> Result<Command> {
    let program = program()?;
    let core = allowed_cores().into_iter().nth_back(2 * core).unwrap_or(0).to_string();
    let can_pin = Command::new("taskset").args(["-c", &core, "true"]).status();
    if !can_pin.is_ok_and(|status| status.success()) {
        return Ok(Command::new(program));
    }
    step_aside(RESERVED);
    let mut command = Command::new("taskset");
    command.args(["-c", &core]).arg(program);
    Ok(command)
}

fn program() -> Result<std::path::PathBuf> {
    let program = std::env::current_exe()?.with_file_name("roomstate");
    ensure!(program.exists(), "build {} first", program.display());
    Ok(program)
}

#[cfg_attr(not(target_os = "linux"), expect(unused_variables))]
fn step_aside(reserved: usize) {
    #[cfg(target_os = "linux")]
    if let cores = allowed_cores()
        && cores.len() >= 2 * reserved
    {
        let mut others = rustix::thread::CpuSet::new();
        cores[..cores.len() - reserved].iter().for_each(|core| others.set(*core));
        let _ = rustix::thread::sched_setaffinity(None, &others);
    }
}

/// The cores that this process was started with.
#[cfg(target_os = "linux")]
fn allowed_cores() -> Vec<usize> {
    static ALLOWED: std::sync::LazyLock<rustix::thread::CpuSet> =
        std::sync::LazyLock::new(|| rustix::thread::sched_getaffinity(None).unwrap_or_default());
    (0..rustix::thread::CpuSet::MAX_CPU).filter(|core| ALLOWED.is_set(*core)).collect()
}

#[cfg(not(target_os = "linux"))]
fn allowed_cores() -> Vec<usize> {
    Vec::new()
}

/// The answer at an address of a local API.
pub fn get(url: &str) -> Result<String> {
    Api::new(url, None).expect(200, "GET", "", "")
}
