//! Telling a connection that is in use from one that is idle.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use axum::body::Body;
use bytes::Bytes;
use hyper::body::{Frame, SizeHint};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::Instant;

/// An answer is handed over in pieces of this size, so that its progress shows. HTTP/1.1 may also copy what it is given.
const PIECE_BYTES: usize = 64 << 10;

/// When a connection last did something useful.
pub(crate) struct Activity(Mutex<LastUse>);

#[derive(Clone, Copy)]
pub(crate) struct LastUse {
    pub handlers: usize,
    /// How many answers have yet to be handed over whole.
    pub answers: usize,
    /// Whether some of what was handed over waits for room in the socket.
    pub is_stalled: bool,
    pub requests: u64,
    pub at: Instant,
}

impl Activity {
    pub fn new() -> Self {
        let at = Instant::now();
        Self(Mutex::new(LastUse { handlers: 0, answers: 0, is_stalled: false, requests: 0, at }))
    }

    pub fn last_use(&self) -> LastUse {
        *self.0.lock()
    }
}

/// Marks a connection as busy while a handler runs.
pub(crate) struct Handling(Arc<Activity>);

impl Handling {
    pub fn begin(activity: Arc<Activity>) -> Self {
        let mut progress = activity.0.lock();
        progress.handlers += 1;
        progress.requests += 1;
        drop(progress);
        Self(activity)
    }

    pub fn answer_with(self, body: Body) -> WatchedBody {
        self.0.0.lock().answers += 1;
        WatchedBody { body, rest: Bytes::new(), activity: self.0.clone() }
    }
}

impl Drop for Handling {
    fn drop(&mut self) {
        let mut progress = self.0.0.lock();
        progress.handlers -= 1;
        progress.at = Instant::now();
    }
}

/// A response body that counts as activity for as long as the client keeps reading it.
pub(crate) struct WatchedBody {
    body: Body,
    /// What is left of its last frame.
    rest: Bytes,
    activity: Arc<Activity>,
}

impl hyper::body::Body for WatchedBody {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Self::Error>>> {
        let frame = match self.rest.is_empty() {
            true => ready!(Pin::new(&mut self.body).poll_frame(context)),
            false => Some(Ok(Frame::data(std::mem::take(&mut self.rest)))),
        };
        self.activity.0.lock().at = Instant::now();
        let first_piece = |mut data: Bytes| {
            self.rest = data.split_off(data.len().min(PIECE_BYTES));
            data
        };
        Poll::Ready(frame.map(|frame| Ok(frame?.map_data(first_piece))))
    }

    fn is_end_stream(&self) -> bool {
        self.rest.is_empty() && self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        let (unread, rest, mut hint) =
            (self.body.size_hint(), self.rest.len() as u64, SizeHint::new());
        hint.set_lower(unread.lower() + rest);
        unread.upper().into_iter().for_each(|it| hint.set_upper(it + rest));
        hint
    }
}

impl Drop for WatchedBody {
    fn drop(&mut self) {
        self.activity.0.lock().answers -= 1;
    }
}

/// A connection that notes whether its writes are waiting.
pub(crate) struct WatchedStream<S> {
    stream: S,
    activity: Arc<Activity>,
}

impl<S> WatchedStream<S> {
    pub fn new(stream: S, activity: Arc<Activity>) -> Self {
        Self { stream, activity }
    }

    fn note<T>(&self, written: Poll<T>) -> Poll<T> {
        self.activity.0.lock().is_stalled = written.is_pending();
        written
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for WatchedStream<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_read(context, buffer)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for WatchedStream<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let written = Pin::new(&mut self.stream).poll_write(context, bytes);
        self.note(written)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let written = Pin::new(&mut self.stream).poll_write_vectored(context, slices);
        self.note(written)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let flushed = Pin::new(&mut self.stream).poll_flush(context);
        self.note(flushed)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
