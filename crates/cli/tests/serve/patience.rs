//! How long a test may wait. These limits only make a broken server fail its test, and not hang it.

use std::io::Write;
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::time::{Duration, Instant};
use std::{fs, io, process, thread};

/// For one condition or answer. The time in which the machine had no core for a server is added.
const PATIENCE: Duration = Duration::from_secs(90);
/// However busy the machine is.
pub const LONGEST_WAIT: Duration = Duration::from_secs(8 * 60);
const LONGEST_TEST: Duration = Duration::from_secs(20 * 60);

/// Whether a wait that the calling test began then may go on.
pub fn lasts(start: Instant) -> bool {
    let waited = start.elapsed();
    waited < PATIENCE || waited < LONGEST_WAIT.min(PATIENCE + longest_wait_for_a_core())
}

/// From now on, the run ends with the calling test's name if that test hangs.
pub fn watch_this_test() {
    thread_local!(static ALIVE: Sender<()> = start_watchdog());
    ALIVE.with(|_| ());
}

/// Among the threads of the servers that this thread has started.
fn longest_wait_for_a_core() -> Duration {
    let of_server = |id| {
        let wait_ns = |times: String| times.split(' ').nth(1)?.parse::<u64>().ok();
        read_for_each_thread(id, "schedstat").filter_map(wait_ns).max().unwrap_or(0)
    };
    let servers = fs::read_to_string("/proc/thread-self/children").unwrap_or_default();
    Duration::from_nanos(servers.split_whitespace().map(of_server).max().unwrap_or(0))
}

fn start_watchdog() -> Sender<()> {
    let ((alive, ended), test) = (mpsc::channel(), thread::current());
    thread::spawn(move || {
        if ended.recv_timeout(LONGEST_TEST) == Err(RecvTimeoutError::Timeout) {
            // The output of `eprintln` would be held back until the test ends.
            let name = test.name().unwrap_or("a test");
            let _ = writeln!(io::stderr(), "FAILED: {name} has not ended after {LONGEST_TEST:?}");
            let servers = String::from_iter(read_for_each_thread("self", "children"));
            let _ =
                process::Command::new("sh").args(["-c", &format!("kill -9 {servers}")]).output();
            process::exit(101);
        }
    });
    alive
}

/// Only Linux has these files.
fn read_for_each_thread(process: &str, file: &'static str) -> impl Iterator<Item = String> {
    let threads = fs::read_dir(format!("/proc/{process}/task")).into_iter().flatten();
    threads.flat_map(move |thread| fs::read_to_string(thread?.path().join(file)))
}
