//! The one place where work leaves the network's threads.
//!
//! Which thread runs first is the system's choice, so a simulation cannot replay it. There, the
//! work stays on the runtime's one thread, and only begins a little later.

use std::any::Any;
use std::marker::PhantomData;
use std::pin::Pin;
use std::sync::OnceLock;
use std::task::{Context, Poll};
use std::time::Duration;

use roomstate_certificate::history::Threads;
use tokio::sync::mpsc;
use tokio::task::{JoinError, JoinHandle};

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

/// Starts work that takes long. It must not wait for any task: see `consume`.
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

/// Starts work on items that a task is still sending.
#[expect(clippy::disallowed_methods, reason = "this is what to use in its place")]
pub(crate) fn consume<I: Send + 'static, T: Send + 'static>(
    mut items: mpsc::Receiver<I>,
    work: impl FnOnce(&mut (dyn Iterator<Item = I> + Send)) -> T + Send + 'static,
) -> Work<T> {
    if !threads_are_simulated() {
        return spawn(move || work(&mut std::iter::from_fn(|| items.blocking_recv())));
    }
    let task = tokio::spawn(async move {
        let mut all = Vec::new();
        while items.recv_many(&mut all, usize::MAX).await > 0 {}
        Erased::new(work(&mut all.into_iter()))
    });
    Work(task, PhantomData)
}
