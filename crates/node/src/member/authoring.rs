//! The turn at making an event, which outlasts a caller that hangs up.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::OwnedMutexGuard;

/// A lock whose turn ends only once the writes have ended that began in it. Those go on if their caller
/// is dropped, and the next author must find their event.
#[derive(Default)]
pub(super) struct Authoring {
    lock: Arc<tokio::sync::Mutex<()>>,
    current: Mutex<Option<Arc<OwnedMutexGuard<()>>>>,
}

pub(super) struct Turn<'a>(&'a Authoring);

impl Authoring {
    pub async fn lock(&self) -> Turn<'_> {
        let guard = self.lock.clone().lock_owned().await;
        *self.current.lock() = Some(Arc::new(guard));
        Turn(self)
    }

    /// The next turn waits for this, if one is under way.
    pub fn prolong(&self) -> impl Send + use<> {
        self.current.lock().clone()
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        self.0.current.lock().take();
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn only_a_write_that_began_in_a_turn_holds_up_the_next() {
        let authoring = Authoring::default();
        let turn = authoring.lock().now_or_never().unwrap();
        let write = authoring.prolong();
        drop(turn);
        let _later = authoring.prolong();
        assert!(authoring.lock().now_or_never().is_none());
        drop(write);
        assert!(authoring.lock().now_or_never().is_some());
    }
}
