//! What keeps a room loaded: its users, and each of its tasks that does not say that it is idle.

use std::cell::Cell;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::task::{Context, Wake, Waker};

use parking_lot::Mutex;

thread_local! {
    /// Whether the task that is being polled has stopped inside [`idle`].
    static IS_IDLE: Cell<bool> = const { Cell::new(false) };
}

/// Counts one room's holds.
#[derive(Default)]
pub(super) struct Holds {
    present: AtomicUsize,
    ever: AtomicU64,
}

/// Keeps a room from being unloaded.
pub(super) struct Hold(Arc<Holds>);

/// Holds the room from the moment that its task is woken, so that no news is left unread.
struct Task {
    holds: Arc<Holds>,
    state: Mutex<TaskState>,
}

struct TaskState {
    hold: Option<Hold>,
    /// Whether it has been woken since its last poll began.
    is_woken: bool,
    /// `None` once it has ended.
    waker: Option<Waker>,
}

/// Lets a task's room be unloaded while the task waits for `future`, which ends the task. So the future
/// must be all that the task waits for, and no work may be left that the next load would not find.
pub async fn idle<T>(future: impl Future<Output = T>) -> T {
    idle_if(true, future).await
}

/// Like [`idle`], if the task `is_idle`.
pub async fn idle_if<T>(is_idle: bool, future: impl Future<Output = T>) -> T {
    let mut future = pin!(future);
    poll_fn(|context| {
        let outcome = future.as_mut().poll(context);
        IS_IDLE.set(IS_IDLE.get() || is_idle && outcome.is_pending());
        outcome
    })
    .await
}

impl Holds {
    pub fn take(self: &Arc<Self>) -> Hold {
        self.present.fetch_add(1, SeqCst);
        self.ever.fetch_add(1, SeqCst);
        Hold(self.clone())
    }

    /// If there is no hold, a number that changes whenever one is taken.
    pub fn calm(&self) -> Option<u64> {
        let ever = self.ever.load(SeqCst);
        (self.present.load(SeqCst) == 0 && self.ever.load(SeqCst) == ever).then_some(ever)
    }

    /// Has a future hold the room from now on, except while it is [`idle`]. Each poll begins with
    /// `before`, which runs under a hold.
    pub fn track<F: Future, B: Fn()>(
        self: &Arc<Self>,
        before: B,
        future: F,
    ) -> impl Future<Output = F::Output> + use<F, B> {
        let state = TaskState { hold: Some(self.take()), is_woken: true, waker: None };
        let task = Running(Arc::new(Task { holds: self.clone(), state: Mutex::new(state) }));
        let (waker, mut future) = (Waker::from(task.0.clone()), Box::pin(future));
        poll_fn(move |context| {
            task.begin_poll(context.waker());
            before();
            let outer = IS_IDLE.replace(false);
            let outcome = future.as_mut().poll(&mut Context::from_waker(&waker));
            task.end_poll(IS_IDLE.replace(outer));
            outcome
        })
    }
}

impl Drop for Hold {
    fn drop(&mut self) {
        self.0.present.fetch_sub(1, SeqCst);
    }
}

impl Wake for Task {
    fn wake(self: Arc<Self>) {
        let mut state = self.state.lock();
        let Some(waker) = state.waker.clone() else { return };
        state.hold.get_or_insert_with(|| self.holds.take());
        state.is_woken = true;
        drop(state);
        waker.wake();
    }
}

/// A task that has not ended. Its wakers may outlast it.
struct Running(Arc<Task>);

impl Running {
    fn begin_poll(&self, waker: &Waker) {
        let mut state = self.0.state.lock();
        state.hold.get_or_insert_with(|| self.0.holds.take());
        (state.is_woken, state.waker) = (false, Some(waker.clone()));
    }

    fn end_poll(&self, is_idle: bool) {
        let mut state = self.0.state.lock();
        if is_idle && !state.is_woken {
            state.hold = None;
        }
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        let mut state = self.0.state.lock();
        (state.hold, state.waker) = (None, None);
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tokio::sync::Notify;

    use super::*;

    #[test]
    fn a_task_holds_its_room_from_its_waking_until_it_is_idle_again() {
        let (holds, news, answer) = (Arc::<Holds>::default(), Notify::new(), Notify::new());
        let work = async {
            idle(news.notified()).await;
            answer.notified().await;
            idle(news.notified()).await;
        };
        let mut task = Box::pin(holds.track(|| (), work));
        assert_eq!(holds.calm(), None, "it has yet to begin");
        assert_eq!((&mut task).now_or_never(), None);
        let before = holds.calm().unwrap();
        news.notify_one();
        assert_eq!(holds.calm(), None, "it has yet to read its news");
        assert_eq!((&mut task).now_or_never(), None);
        assert_eq!(holds.calm(), None, "it waits, but is not idle");
        answer.notify_one();
        assert_eq!((&mut task).now_or_never(), None);
        assert_ne!(holds.calm().unwrap(), before);
        news.notify_one();
        drop(task);
        assert!(holds.calm().is_some());
    }
}
