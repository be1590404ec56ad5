//! Ends the run when a test hangs, and names that test.

use std::io::Write;
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::time::Duration;
use std::{fs, io, process, thread};

/// Several times as long as the longest test takes on a slow machine.
const LIMIT: Duration = Duration::from_secs(20 * 60);

/// From now on, the thread of the calling test must end within the limit.
pub fn watch_this_test() {
    thread_local!(static ALIVE: Sender<()> = start());
    ALIVE.with(|_| ());
}

fn start() -> Sender<()> {
    let ((alive, ended), test) = (mpsc::channel(), thread::current());
    thread::spawn(move || {
        if ended.recv_timeout(LIMIT) == Err(RecvTimeoutError::Timeout) {
            // The output of `eprintln` would be held back until the test ends.
            let name = test.name().unwrap_or("a test");
            let _ = writeln!(io::stderr(), "FAILED: {name} has not ended after {LIMIT:?}");
            kill_children();
            process::exit(101);
        }
    });
    alive
}

/// Only Linux lists them.
fn kill_children() {
    let threads = fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
    let ids = threads.flat_map(|thread| fs::read_to_string(thread.path().join("children")));
    let kill = format!("kill -KILL {}", String::from_iter(ids));
    let _ = process::Command::new("sh").args(["-c", &kill]).output();
}
