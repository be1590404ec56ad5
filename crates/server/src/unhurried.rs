//! Work that should give way to whatever else the machine has to do.
//!
//! Becoming a resident of a large room keeps a core busy for minutes. It must not slow down the
//! joins of other rooms, or of other servers on the same machine.

/// How work competes for a core. Only Linux tells these apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Pace {
    /// On equal terms.
    Full,
    /// With a tenth of a busy core.
    Polite,
    /// With what nobody else wants. Any other thread that wakes has the core at once.
    Idle,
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
                #[cfg(target_os = "linux")]
                self.lower_this_thread();
                work()
            });
            thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
        })
    }

    /// Where that is not allowed, the work is only less considerate.
    #[cfg(target_os = "linux")]
    fn lower_this_thread(self) {
        use thread_priority::{NormalThreadSchedulePolicy, ThreadPriority, ThreadSchedulePolicy};
        let _ = rustix::process::setpriority_process(Some(rustix::thread::gettid()), 10);
        if self == Self::Idle {
            let _ = thread_priority::set_thread_priority_and_policy(
                thread_priority::thread_native_id(),
                ThreadPriority::Min,
                ThreadSchedulePolicy::Normal(NormalThreadSchedulePolicy::Idle),
            );
        }
    }
}
