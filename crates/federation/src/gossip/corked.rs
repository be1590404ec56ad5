//! A link that sends few packets when it has many messages.
//!
//! In a burst of joins each resident relays over a hundred small messages a second to each
//! neighbour. Their packets, and the wake-ups that those cause, cost as much as the events.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite, BufWriter, ReadBuf};
use tokio::time::{Instant, Sleep, sleep};

use super::permits::Permit;

/// The least time between two flushes. On a quiet link nothing waits.
const SPACING: Duration = Duration::from_millis(40);
/// What is written meanwhile leaves at once past this size.
const BUFFER_BYTES: usize = 16 << 10;

pub(super) struct Corked<S> {
    stream: BufWriter<S>,
    permit: Permit,
    /// Whether something was written that is not yet on its way.
    has_held_back: bool,
    rest: Pin<Box<Sleep>>,
}

impl<S: AsyncWrite> Corked<S> {
    pub fn new(stream: S, permit: Permit) -> Self {
        let stream = BufWriter::with_capacity(BUFFER_BYTES, stream);
        Self { stream, permit, has_held_back: false, rest: Box::pin(sleep(Duration::ZERO)) }
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> AsyncRead for Corked<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_read(context, buffer)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Corked<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        if self.permit.is_revoked() {
            return Poll::Ready(Err(io::ErrorKind::PermissionDenied.into()));
        }
        self.has_held_back = true;
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        if self.has_held_back {
            ready!(self.rest.as_mut().poll(context));
            ready!(Pin::new(&mut self.stream).poll_flush(context))?;
            self.has_held_back = false;
            self.rest.as_mut().reset(Instant::now() + SPACING);
        }
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;
    use crate::gossip::permits::Permits;

    #[tokio::test]
    async fn nothing_is_written_once_the_permit_is_revoked_whatever_is_issued_later() {
        let ((near, _far), permits) = (tokio::io::duplex(64), Permits::default());
        let mut link = Corked::new(near, permits.issue("far"));
        link.write_all(b"a").await.unwrap();
        assert_eq!(permits.holders(), ["far"]);
        permits.revoke("far");
        let _later = permits.issue("far");
        assert!(link.write_all(b"b").await.is_err());
    }

    #[tokio::test(start_paused = true)]
    async fn what_follows_closely_leaves_together() {
        let (near, mut far) = tokio::io::duplex(64);
        let (mut link, mut received) = (Corked::new(near, Permits::default().issue("far")), [0; 8]);
        link.write_all(b"a").await.unwrap();
        link.flush().await.unwrap();
        for message in [b"b", b"c"] {
            link.write_all(message).await.unwrap();
            assert!(link.flush().now_or_never().is_none());
        }
        assert_eq!(far.read(&mut received).await.unwrap(), 1);
        link.flush().await.unwrap();
        assert_eq!(far.read(&mut received).await.unwrap(), 2);
    }
}
