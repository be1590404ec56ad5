//! Work that should give way to whatever else the machine has to do.
//!
//! Becoming a resident keeps a core busy for minutes. It must not slow down the joins of other
//! rooms, or of other servers on the same machine.

/// Runs `work` to its end, at a low priority if `unhurried`. It blocks.
pub(crate) fn run_if<T: Send>(unhurried: bool, work: impl FnOnce() -> T + Send) -> T {
    if !unhurried || crate::blocking::threads_are_simulated() {
        return work();
    }
    // A thread cannot get its priority back, so this one is not borrowed from a pool.
    std::thread::scope(|scope| {
        let thread = scope.spawn(|| {
            #[cfg(target_os = "linux")]
            let _ = rustix::process::setpriority_process(Some(rustix::thread::gettid()), 10);
            work()
        });
        thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    })
}
