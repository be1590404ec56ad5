//! Work that should give way to whatever else the machine has to do.
//!
//! Becoming a resident of a large room keeps a core busy for minutes. It must not slow down the
//! joins of other rooms, or of other servers on the same machine.

use std::sync::mpsc;

use tokio::sync::oneshot;

use crate::JobError;
use crate::errors;

/// How work competes for a core. Only Linux tells these apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pace {
    /// On equal terms.
    Full,
    /// With a quarter of a busy core.
    Polite,
    /// With what nobody else wants. Any other thread that wakes has the core at once.
    Idle,
}

/// One thread that does pieces of work in turn. A thread for each would have many times the share.
pub(crate) struct PacedThread(Option<mpsc::Sender<Box<dyn FnOnce() + Send>>>);

impl PacedThread {
    /// The thread ends when this is dropped.
    pub fn start(pace: Pace) -> std::io::Result<Self> {
        if crate::blocking::threads_are_simulated() {
            return Ok(Self(None));
        }
        let (sender, pieces) = mpsc::channel::<Box<dyn FnOnce() + Send>>();
        std::thread::Builder::new().spawn(move || {
            pace.lower_this_thread();
            pieces.into_iter().for_each(|work| work());
        })?;
        Ok(Self(Some(sender)))
    }

    /// Runs `work` after what came before it, unless nobody waits for it by then.
    pub async fn run<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> Result<T, JobError> + Send + 'static,
    ) -> Result<T, JobError> {
        let Some(pieces) = &self.0 else { return errors::blocking_job(work).await };
        let (answer, answered) = oneshot::channel();
        let _ = pieces.send(Box::new(move || {
            if !answer.is_closed() {
                let _ = answer.send(work());
            }
        }));
        answered.await.map_err(JobError::internal)?
    }
}

impl Pace {
    /// Runs `work` to its end. It blocks.
    pub fn run<T: Send>(self, work: impl FnOnce() -> T + Send) -> T {
        if self == Self::Full || crate::blocking::threads_are_simulated() {
            return work();
        }
        // A thread cannot get its priority back, so this one is not borrowed from a pool.
        std::thread::scope(|scope| {
            let thread = scope.spawn(|| {
                self.lower_this_thread();
                work()
            });
            thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
        })
    }

    #[cfg(not(target_os = "linux"))]
    fn lower_this_thread(self) {}

    /// Lowers the thread's priority. If the system refuses that, the work runs at its normal one.
    #[cfg(target_os = "linux")]
    fn lower_this_thread(self) {
        use thread_priority::{NormalThreadSchedulePolicy, ThreadPriority, ThreadSchedulePolicy};
        let nice = if self == Self::Idle { 10 } else { 5 };
        let _ = rustix::process::setpriority_process(Some(rustix::thread::gettid()), nice);
        if self == Self::Idle {
            let _ = thread_priority::set_thread_priority_and_policy(
                thread_priority::thread_native_id(),
                ThreadPriority::Min,
                ThreadSchedulePolicy::Normal(NormalThreadSchedulePolicy::Idle),
            );
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    /// A download that has failed must not write on into the file that the next has opened.
    #[tokio::test]
    async fn work_that_was_given_up_before_its_turn_is_not_done() {
        let thread = PacedThread::start(Pace::Polite).unwrap();
        let ((open, gate), (done, deeds)) = (mpsc::channel(), mpsc::channel());
        let mut first = Box::pin(thread.run(move || Ok(gate.recv())));
        assert!((&mut first).now_or_never().is_none());
        assert!(thread.run(move || Ok(done.send(()))).now_or_never().is_none());
        open.send(()).unwrap();
        assert!(deeds.recv().is_err());
    }
}
