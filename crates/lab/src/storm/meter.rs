//! What a server's threads spend their time on, read from `/proc` while the storm runs.

use std::collections::HashMap;
use std::ffi::OsString;
use std::fs;
use std::ops::Range;
use std::path::Path;

use serde::{Deserialize, Serialize};

/// The time that all threads of a server have spent, in milliseconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Spent {
    /// On the clock.
    pub wall_ms: f64,
    pub computing_ms: f64,
    /// Ready to run, and waiting for a core.
    pub queued_ms: f64,
    /// In uninterruptible sleep, as in an fsync. This one is sampled, and the others are counted.
    pub disk_ms: f64,
}

/// A stretch of a server's life for which its time is reported.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Stretch {
    /// A newcomer's, from its arrival until its first message is acknowledged.
    Joining,
    /// A resident's, from the heal until it has merged both sides.
    Merging,
    /// A resident's, while newcomers arrive.
    Serving,
}

/// The readings of one server.
#[derive(Default)]
pub struct Meter {
    /// Sums since the first, whose `wall_ms` is the storm's time.
    readings: Vec<Spent>,
    threads: HashMap<OsString, Thread>,
    /// No reading is taken before the start of this, and only one after its end.
    pub wanted_ms: Range<f64>,
}

#[derive(Clone, Copy, Default)]
struct Thread {
    computing_ms: f64,
    queued_ms: f64,
    is_on_disk: bool,
}

impl Meter {
    /// What was spent in this span of the storm, as far as the readings cover it. The time between
    /// two readings counts as evenly spent.
    pub fn spent(&self, span_ms: Range<f64>) -> Option<Spent> {
        let mut sum = Spent::default();
        for pair in self.readings.windows(2) {
            let (before, after) = (pair[0], pair[1]);
            let wall_ms = after.wall_ms.min(span_ms.end) - before.wall_ms.max(span_ms.start);
            if wall_ms > 0.0 {
                let share = wall_ms / (after.wall_ms - before.wall_ms);
                sum.wall_ms += wall_ms;
                sum.computing_ms += share * (after.computing_ms - before.computing_ms);
                sum.queued_ms += share * (after.queued_ms - before.queued_ms);
                sum.disk_ms += share * (after.disk_ms - before.disk_ms);
            }
        }
        (sum.wall_ms > 0.0).then_some(sum)
    }

    /// Takes a reading of the process with this folder in `/proc`, which a killed server lacks.
    pub fn read(&mut self, now_ms: f64, process: Option<&Path>) {
        self.add(now_ms, process.map(threads_of).unwrap_or_default());
    }

    pub fn is_due(&self, now_ms: f64) -> bool {
        let last_ms = self.readings.last().map_or(0.0, |it| it.wall_ms);
        self.wanted_ms.start <= now_ms && last_ms < self.wanted_ms.end
    }

    /// A thread that has ended takes with it only what it has spent since the last reading.
    fn add(&mut self, now_ms: f64, threads: HashMap<OsString, Thread>) {
        let last = self.readings.last().copied().unwrap_or_default();
        let mut next = Spent { wall_ms: now_ms, ..last };
        for (id, thread) in &threads {
            let before = self.threads.get(id).copied().unwrap_or_default();
            next.computing_ms += (thread.computing_ms - before.computing_ms).max(0.0);
            next.queued_ms += (thread.queued_ms - before.queued_ms).max(0.0);
            next.disk_ms += f64::from(u8::from(thread.is_on_disk)) * (now_ms - last.wall_ms);
        }
        self.readings.push(next);
        self.threads = threads;
    }
}

fn threads_of(process: &Path) -> HashMap<OsString, Thread> {
    let read = |task: fs::DirEntry| {
        let text = |name| fs::read_to_string(task.path().join(name)).ok();
        Some((task.file_name(), Thread::parse(&text("schedstat")?, &text("stat")?)?))
    };
    fs::read_dir(process.join("task")).into_iter().flatten().flatten().filter_map(read).collect()
}

impl Thread {
    fn parse(schedstat: &str, stat: &str) -> Option<Self> {
        let mut times_ms = schedstat.split(' ').map(|ns| Some(ns.parse::<f64>().ok()? / 1e6));
        Some(Self {
            computing_ms: times_ms.next()??,
            queued_ms: times_ms.next()??,
            is_on_disk: stat.rsplit_once(") ")?.1.starts_with('D'),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn threads(all: &[(&str, &str, char)]) -> HashMap<OsString, Thread> {
        let thread = |&(id, schedstat, state): &(&str, &str, char)| {
            (id.into(), Thread::parse(schedstat, &format!("{id} (a) D (b) {state} 1")).unwrap())
        };
        all.iter().map(thread).collect()
    }

    #[test]
    fn time_is_summed_over_threads_that_come_and_go_and_cut_to_the_span() {
        let mut meter = Meter::default();
        meter.add(100.0, threads(&[("1", "900000000 70000000 5", 'D')]));
        meter
            .add(200.0, threads(&[("1", "940000000 90000000 6", 'S'), ("2", "10000000 0 1", 'D')]));
        meter.add(400.0, threads(&[("3", "100000000 40000000 1", 'R')]));
        let spent = |wall_ms, computing_ms, queued_ms, disk_ms| {
            Some(Spent { wall_ms, computing_ms, queued_ms, disk_ms })
        };
        assert_eq!(meter.spent(0.0..1000.0), spent(300.0, 150.0, 60.0, 100.0));
        assert_eq!(meter.spent(150.0..250.0), spent(100.0, 50.0, 20.0, 50.0));
        assert_eq!(meter.spent(400.0..500.0), None);
    }
}
