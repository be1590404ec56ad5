//! The one place where a check leaves its caller's thread. That changes no answer, though of
//! several faults another may be the one that is reported.

use rayon::prelude::*;

/// The threads that a check may use.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Threads {
    /// Those of the current rayon pool, which by default has one for each core.
    #[default]
    Pool,
    /// The caller's alone. No thread is started.
    Caller,
}

impl Threads {
    pub(super) fn count(self) -> usize {
        if self == Self::Pool { rayon::current_num_threads() } else { 1 }
    }

    pub(super) fn join<A: Send, B: Send>(
        self,
        a: impl FnOnce() -> A + Send,
        b: impl FnOnce() -> B + Send,
    ) -> (A, B) {
        if self.count() > 1 { rayon::join(a, b) } else { (a(), b()) }
    }

    pub(super) fn map<T: Send, U: Send>(
        self,
        items: Vec<T>,
        work: impl Fn(T) -> U + Send + Sync,
    ) -> Vec<U> {
        match self.count().min(items.len()) {
            0 | 1 => items.into_iter().map(work).collect(),
            _ => items.into_par_iter().with_max_len(1).map(work).collect(),
        }
    }
}
