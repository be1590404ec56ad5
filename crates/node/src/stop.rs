//! Stopping the server: on request, or because the disk can no longer be trusted.

use std::sync::{Arc, OnceLock};

use futures::future::BoxFuture;
use tokio_util::sync::CancellationToken;

/// Asks the server to stop, and lets tasks wait for that.
#[derive(Clone, Debug, Default)]
pub struct Stop {
    token: CancellationToken,
    failure: Arc<OnceLock<DiskFailure>>,
}

/// The error with which a server ends when it can no longer write or sync.
#[derive(Clone, Debug, thiserror::Error)]
#[error("stopped after a storage failure: {0}")]
pub struct DiskFailure(String);

impl Stop {
    /// Begins a clean shutdown.
    pub fn request(&self) {
        self.token.cancel();
    }

    /// Resolves once the server is stopping.
    pub fn requested(&self) -> impl Future<Output = ()> + Send + use<> {
        self.token.clone().cancelled_owned()
    }

    /// Runs a task until it ends or the server stops.
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.spawn_boxed(Box::pin(task));
    }

    fn spawn_boxed(&self, task: BoxFuture<'static, ()>) {
        tokio::spawn(self.token.clone().run_until_cancelled_owned(task));
    }

    /// A token that is cancelled when the server stops, and can be cancelled earlier by itself.
    pub(crate) fn child_token(&self) -> CancellationToken {
        self.token.child_token()
    }

    /// Whether the server is stopping.
    pub fn is_requested(&self) -> bool {
        self.token.is_cancelled()
    }

    /// Stops the server with an error. After a failed write or fsync, the kernel may have dropped
    /// the pages and would call a second fsync a success. Only a restart finds out what is on disk.
    pub fn fail(&self, reason: String) {
        tracing::error!(%reason, "stopping");
        self.failure.get_or_init(|| DiskFailure(reason));
        self.request();
    }

    /// An error of a start, or else the disk failure behind it.
    pub fn explain(&self, error: anyhow::Error) -> anyhow::Error {
        self.failure().map_or(error, |failure| failure.clone().into())
    }

    /// The disk failure that has stopped the server, if that was the reason.
    pub fn failure(&self) -> Option<&DiskFailure> {
        self.failure.get()
    }
}
