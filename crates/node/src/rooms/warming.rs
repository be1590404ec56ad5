//! The work that a large room leaves until after its restart, so that it can serve at once.

use std::sync::OnceLock;

use rayon::{ThreadPool, ThreadPoolBuilder};

use super::{LiveRoom, Priority, RoomHandle, Summary, idle};
use crate::blocking::threads_are_simulated;

/// Budgets count how long a sender holds a room. More threads would give it more cores for that price.
const MOST_HASHING_THREADS: usize = 4;

/// After each load, unfolds the tries of the present state, reads the whole log, and gets ready for
/// large merges, in short jobs that give way to all others. Damage in the log is a known loss, as if
/// any other job had met it.
pub async fn keep_warming_up(room: RoomHandle, cores: usize) {
    let (mut summary, mut has_threads) = (room.watch(), false);
    loop {
        let is_due = |it: &Summary| it.is_warming_up || it.loaded && it.is_large() && !has_threads;
        let Ok(is_large) = idle(summary.wait_for(is_due)).await.map(|it| it.is_large()) else {
            return;
        };
        has_threads = is_large;
        // Started in the job, they would inherit the low priority of a room in the background.
        let threads = is_large.then(|| hashing_threads(cores)).flatten();
        let job = move |room: &mut LiveRoom| {
            threads.inspect(|threads| room.hash_on(threads));
            room.prepare_for_merges();
            room.unfold_some();
            Ok(room.log_mut().check_some_records()?)
        };
        let _ = room.run_admitted(Priority::Bulk, job).await;
    }
}

/// The threads on which all large rooms hash far states. A server with one core has none.
pub fn hashing_threads(cores: usize) -> Option<&'static ThreadPool> {
    static THREADS: OnceLock<Option<ThreadPool>> = OnceLock::new();
    if cores < 2 || threads_are_simulated() {
        return None;
    }
    let builder = ThreadPoolBuilder::new().num_threads(cores.min(MOST_HASHING_THREADS));
    THREADS.get_or_init(|| builder.thread_name(|_| "hashing".into()).build().ok()).as_ref()
}
