//! The processor time that other processes use, from Linux's `/proc`. It comes in steps of 10 ms.

use std::fs;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};

use super::results::Mark;

const IDLE_PATIENCE: Duration = Duration::from_secs(3600);
const IDLE_FOR: Duration = Duration::from_secs(3);
/// The share of one core below which servers count as idle.
const IDLE: f64 = 0.05;

/// A stopwatch for a heat.
pub struct Meter {
    processes: [Vec<u32>; 2],
    before: [f64; 2],
    start: Instant,
}

impl Meter {
    /// Starts once all these processes are idle.
    pub fn start_at_rest(residents: &[u32], newcomer: &[u32]) -> Result<Self> {
        wait_until_idle(&[residents, newcomer].concat())?;
        let before = [residents, newcomer].map(seconds_used);
        Ok(Self { processes: [residents.into(), newcomer.into()], before, start: Instant::now() })
    }

    pub fn read(&self) -> Mark {
        let seconds = self.start.elapsed().as_secs_f64();
        let [resident_cpu_s, newcomer_cpu_s] = [0, 1]
            .map(|side| seconds_used(&self.processes[side]) - self.before[side])
            .map(to_the_millisecond);
        Mark { seconds, resident_cpu_s, newcomer_cpu_s }
    }
}

/// Synapse goes on working after it has a room's whole state. That must not count against the
/// next join.
fn wait_until_idle(processes: &[u32]) -> Result<()> {
    let start = Instant::now();
    loop {
        let before = seconds_used(processes);
        sleep(IDLE_FOR);
        if seconds_used(processes) - before < IDLE * IDLE_FOR.as_secs_f64() {
            return Ok(());
        }
        ensure!(start.elapsed() < IDLE_PATIENCE, "the servers never come to rest");
    }
}

/// The machine's load average over the last minute.
pub fn load() -> Option<f64> {
    fs::read_to_string("/proc/loadavg").ok()?.split(' ').next()?.parse().ok()
}

/// By these processes and their children, running or ended: PostgreSQL has one for each client.
fn seconds_used(processes: &[u32]) -> f64 {
    let entries = fs::read_dir("/proc").into_iter().flatten().flatten();
    let ids = entries.filter_map(|entry| entry.file_name().to_str()?.parse::<u32>().ok());
    let ticks = ids.filter_map(|id| {
        let stat = fs::read_to_string(format!("/proc/{id}/stat")).ok()?;
        let fields: Vec<_> = stat.rsplit_once(") ")?.1.split(' ').collect();
        let parent = fields.get(1)?.parse().ok()?;
        let times = fields.get(11..15)?.iter().filter_map(|ticks| ticks.parse::<u64>().ok());
        (processes.contains(&id) || processes.contains(&parent)).then(|| times.sum::<u64>())
    });
    ticks.sum::<u64>() as f64 / rustix::param::clock_ticks_per_second() as f64
}

fn to_the_millisecond(seconds: f64) -> f64 {
    (seconds * 1e3).round() / 1e3
}
