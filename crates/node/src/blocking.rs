//! The one place where work leaves the network's threads.
//!
//! Which thread runs first is the system's choice, so a simulation cannot replay it. There, the
//! work stays on the runtime's one thread, and only begins a little later.

use std::any::Any;
use std::marker::PhantomData;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::pin::Pin;
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use parking_lot::Mutex;
use rayon::{ThreadPool, ThreadPoolBuilder};
use roomstate_certificate::history::Threads;
use tokio::sync::{Notify, Semaphore, oneshot};
use tokio::task::{JoinError, JoinHandle};

/// How many steps of [`compute`] run at once. Each has a thread for every core.
const STEPS_AT_ONCE: usize = 32;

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

/// The result of work that has started. The work goes on if this is dropped.
pub struct Work<T>(JoinHandle<Erased>, PhantomData<fn() -> T>);

impl<T: 'static> Future for Work<T> {
    type Output = Result<T, JoinError>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        Pin::new(&mut self.0).poll(context).map_ok(Erased::restore)
    }
}

/// A result on its way between threads, so that the way is compiled once and not for every type.
pub(crate) struct Erased(Box<dyn Any + Send>);

impl Erased {
    pub fn new(value: impl Any + Send) -> Self {
        Self(Box::new(value))
    }

    pub fn restore<T: 'static>(self) -> T {
        *self.0.downcast().expect("a result has the type that its work returns")
    }
}

/// Starts work that takes long. It must not wait for any task: see `compute`.
pub fn spawn<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> Work<T> {
    Work(spawn_erased(Box::new(move || Erased::new(work()))), PhantomData)
}

#[expect(clippy::disallowed_methods, reason = "this is what to use in its place")]
fn spawn_erased(work: Box<dyn FnOnce() -> Erased + Send>) -> JoinHandle<Erased> {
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

/// Runs work that a stranger can make long, and that waits for the network between its steps. It gives nothing if that panics.
///
/// While it waits it has no thread, and it never has one that rooms need. Each step gets a rayon pool to itself, or a
/// liar's certificate would hold up the check of an honest one.
pub(crate) async fn compute<T: Send + 'static>(
    work: impl Future<Output = T> + Send + 'static,
) -> Option<T> {
    static STEPS: Semaphore = Semaphore::const_new(STEPS_AT_ONCE);
    static SPARE_POOL: Mutex<Option<Arc<ThreadPool>>> = Mutex::new(None);

    /// An idle server keeps no pool.
    struct Cleanup;
    impl Drop for Cleanup {
        fn drop(&mut self) {
            SPARE_POOL.lock().take();
        }
    }

    if threads_are_simulated() {
        return Some(work.await);
    }
    let (mut work, bell, _cleanup) = (Box::pin(work), Arc::new(Bell::default()), Cleanup);
    loop {
        let turn = STEPS.acquire().await.ok()?;
        let spare = SPARE_POOL.lock().take();
        let pool = match spare {
            Some(pool) => pool,
            None => spawn(|| ThreadPoolBuilder::new().build()).await.ok()?.ok()?.into(),
        };
        let ((sender, stepped), waker) = (oneshot::channel(), Waker::from(bell.clone()));
        pool.spawn(move || {
            let step = || work.as_mut().poll(&mut Context::from_waker(&waker));
            let polled = catch_unwind(AssertUnwindSafe(step));
            drop((turn, sender.send((work, polled.ok()))));
        });
        let polled;
        (work, polled) = stepped.await.ok()?;
        *SPARE_POOL.lock() = Some(pool);
        match polled? {
            Poll::Ready(outcome) => return Some(outcome),
            Poll::Pending => bell.0.notified().await,
        }
    }
}

#[derive(Default)]
struct Bell(Notify);

impl Wake for Bell {
    fn wake(self: Arc<Self>) {
        self.0.notify_one();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn work_that_waits_holds_no_thread_and_no_turn() {
        let runtime = tokio::runtime::Builder::new_current_thread().max_blocking_threads(1).build();
        runtime.unwrap().block_on(async {
            let all_have_begun = Arc::new(tokio::sync::Barrier::new(STEPS_AT_ONCE + 1));
            let works = (0..=STEPS_AT_ONCE).map(|_| {
                let barrier = all_have_begun.clone();
                compute(async move { barrier.wait().await })
            });
            assert!(futures::future::join_all(works).await.iter().all(Option::is_some));
        });
    }
}
