//! The one place where work leaves the network's threads.
//!
//! Which thread runs first is the system's choice, so a simulation cannot replay it. There, the
//! work stays on the runtime's one thread, and only begins a little later.

use std::sync::OnceLock;
use std::time::Duration;

use roomstate_certificate::history::Threads;
use tokio::sync::mpsc;
use tokio::task::JoinHandle;

static SIMULATED_DELAY: OnceLock<fn() -> Option<Duration>> = OnceLock::new();

/// For simulations: from now on no server in this process starts a thread. Each piece of blocking
/// work runs on its caller's runtime, after a `delay` if there is one.
pub fn simulate_threads(delay: fn() -> Option<Duration>) {
    SIMULATED_DELAY.get_or_init(|| delay);
}

pub(crate) fn threads_are_simulated() -> bool {
    SIMULATED_DELAY.get().is_some()
}

/// The threads on which blocking work may check a history.
pub(crate) fn verifier_threads() -> Threads {
    if threads_are_simulated() { Threads::Caller } else { Threads::Pool }
}

/// For blocking work that a stranger can make long, and that spreads over the current rayon pool.
/// It gets a pool of its own, or a liar's certificate would hold up the check of an honest one.
pub(crate) fn in_own_pool<T: Send>(work: impl FnOnce() -> T + Send) -> T {
    match (!threads_are_simulated()).then(|| rayon::ThreadPoolBuilder::new().build()) {
        Some(Ok(pool)) => pool.install(work),
        _ => work(),
    }
}

/// Starts work that takes long. It must not wait for any task: see `consume`.
#[expect(clippy::disallowed_methods, reason = "this is what to use in its place")]
pub fn spawn<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> JoinHandle<T> {
    match SIMULATED_DELAY.get() {
        None => tokio::task::spawn_blocking(work),
        Some(delay) => tokio::spawn(async move {
            if let Some(delay) = delay() {
                tokio::time::sleep(delay).await;
            }
            work()
        }),
    }
}

/// Starts work on items that a task is still sending.
#[expect(clippy::disallowed_methods, reason = "this is what to use in its place")]
pub(crate) fn consume<I: Send + 'static, T: Send + 'static>(
    mut items: mpsc::Receiver<I>,
    work: impl FnOnce(&mut (dyn Iterator<Item = I> + Send)) -> T + Send + 'static,
) -> JoinHandle<T> {
    if !threads_are_simulated() {
        return spawn(move || work(&mut std::iter::from_fn(|| items.blocking_recv())));
    }
    tokio::spawn(async move {
        let mut all = Vec::new();
        while items.recv_many(&mut all, usize::MAX).await > 0 {}
        work(&mut all.into_iter())
    })
}
