//! Simulated time, and the tasks that run in it. Everything happens on one thread, in a fixed order.

use std::cell::{Cell, RefCell};
use std::cmp::{Ordering, Reverse};
use std::collections::BinaryHeap;
use std::future::poll_fn;
use std::pin::pin;
use std::task::Poll;
use std::time::Duration;

use futures::StreamExt;
use futures::channel::mpsc::UnboundedReceiver;
use futures::executor::{LocalPool, LocalSpawner};
use futures::future::{Either, select};
use futures::task::LocalSpawnExt;
use roomstate_protocol::{Now, Time};

/// What every wall clock shows when a run begins.
pub const FIRST_UNIX_MS: i64 = 1_800_000_000_000;

/// The one clock of all servers.
pub struct Clock {
    time: Cell<Time>,
    calls: RefCell<BinaryHeap<Reverse<Call>>>,
    calls_made: Cell<u64>,
    spawner: LocalSpawner,
}

struct Call {
    /// Its time, and a serial number that breaks ties.
    order: (Time, u64),
    function: Box<dyn FnOnce()>,
}

impl Clock {
    pub fn new(tasks: &LocalPool) -> Self {
        let (time, calls, calls_made) = Default::default();
        Self { time, calls, calls_made, spawner: tasks.spawner() }
    }

    pub fn time(&self) -> Time {
        self.time.get()
    }

    pub fn now(&self) -> Now {
        Now { time: Time::ZERO, unix_ms: FIRST_UNIX_MS } + self.time().since(Time::ZERO)
    }

    /// Runs the tasks and the calls until `end`, and drops what is left of them.
    pub fn run_until(&self, mut tasks: LocalPool, end: Time) {
        tasks.run_until_stalled();
        while let Some(call) = self.next_call().filter(|call| call.order.0 <= end) {
            self.time.set(call.order.0);
            (call.function)();
            tasks.run_until_stalled();
        }
        self.time.set(end);
        drop((tasks, self.calls.take()));
    }

    pub fn spawn(&self, task: impl Future<Output = ()> + 'static) {
        self.spawner.spawn_local(task).expect("tasks are spawned only during a run");
    }

    pub fn call_at(&self, time: Time, function: impl FnOnce() + 'static) {
        let order = (time.max(self.time()), self.calls_made.replace(self.calls_made.get() + 1));
        self.calls.borrow_mut().push(Reverse(Call { order, function: Box::new(function) }));
    }

    pub async fn sleep_until(&self, time: Time) {
        let mut is_set = false;
        let sleeping = poll_fn(|context| {
            if self.time() >= time {
                return Poll::Ready(());
            }
            if !std::mem::replace(&mut is_set, true) {
                let waker = context.waker().clone();
                self.call_at(time, move || waker.wake());
            }
            Poll::Pending
        });
        sleeping.await
    }

    pub async fn sleep(&self, span: Duration) {
        self.sleep_until(self.time() + span).await
    }

    /// The future's output, unless `deadline` comes first.
    pub async fn before<T>(&self, deadline: Time, future: impl Future<Output = T>) -> Option<T> {
        match select(pin!(future), pin!(self.sleep_until(deadline))).await {
            Either::Left((output, _)) => Some(output),
            Either::Right(_) => None,
        }
    }

    /// A state machine's next input, or `None` if its timeout comes first.
    pub async fn next<T>(
        &self,
        inbox: &mut UnboundedReceiver<T>,
        timeout: Option<Time>,
    ) -> Option<T> {
        match timeout {
            Some(timeout) => self.before(timeout, inbox.next()).await.flatten(),
            None => inbox.next().await,
        }
    }

    fn next_call(&self) -> Option<Call> {
        self.calls.borrow_mut().pop().map(|Reverse(call)| call)
    }
}

impl Ord for Call {
    fn cmp(&self, other: &Self) -> Ordering {
        self.order.cmp(&other.order)
    }
}

impl PartialOrd for Call {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Call {
    fn eq(&self, other: &Self) -> bool {
        self.order == other.order
    }
}

impl Eq for Call {}
