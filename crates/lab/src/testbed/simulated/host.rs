//! A Tokio runtime that runs only when it is told to, and only for as long as it has work.

use std::io;
use std::sync::Arc;

use tokio::runtime::{Builder, Handle, Runtime};
use tokio::sync::Notify;
use tokio::task::yield_now;

/// All the tasks of one process. Not to run it is a pause, and to drop it is a kill.
pub struct Host {
    runtime: Option<Runtime>,
    pub handle: Handle,
    idle: Arc<Notify>,
}

impl Host {
    pub fn new() -> io::Result<Self> {
        let idle = Arc::new(Notify::new());
        let told = idle.clone();
        let runtime = Builder::new_current_thread()
            .enable_time()
            .on_thread_park(move || told.notify_waiters())
            .build()?;
        Ok(Self { handle: runtime.handle().clone(), runtime: Some(runtime), idle })
    }

    /// Runs the tasks and `main` until all of them wait, or `main` ends. No time passes.
    pub fn settle<T>(&self, main: impl Future<Output = T>) -> Option<T> {
        let idle = async {
            // Timers that are due fire while a task yields.
            yield_now().await;
            self.idle.notified().await;
        };
        self.runtime.as_ref()?.block_on(async {
            tokio::select! {
                biased;
                output = main => Some(output),
                () = idle => None,
            }
        })
    }
}

impl Drop for Host {
    /// The kill comes from a task of another host, where the usual way to end would panic.
    fn drop(&mut self) {
        self.runtime.take().into_iter().for_each(Runtime::shutdown_background);
    }
}
