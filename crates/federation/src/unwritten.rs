//! An answer that counts against its address for as long as any of it is in memory.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use axum::body::Body;
use bytes::Bytes;
use hyper::body::{Frame, SizeHint};

use crate::addresses::Share;

/// HTTP/1.1 may copy what it is given and then let go of it, so it is given little at a time.
const PIECE_BYTES: usize = 64 << 10;

/// A body of a known size. HTTP/2 takes it long before the client reads, so each piece holds the share too.
pub(crate) struct Unwritten {
    body: Body,
    /// What has been taken from `body`, and not handed on.
    rest: Bytes,
    share: Arc<Share>,
}

struct Piece {
    bytes: Bytes,
    _share: Arc<Share>,
}

impl Unwritten {
    pub fn new(body: Body, share: Share) -> Self {
        Self { body, rest: Bytes::new(), share: Arc::new(share) }
    }
}

impl hyper::body::Body for Unwritten {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Self::Error>>> {
        if self.rest.is_empty() {
            match ready!(Pin::new(&mut self.body).poll_frame(context)?).map(Frame::into_data) {
                None => return Poll::Ready(None),
                Some(Err(trailers)) => return Poll::Ready(Some(Ok(trailers))),
                Some(Ok(data)) => self.rest = data,
            }
        }
        let length = self.rest.len().min(PIECE_BYTES);
        let piece = Piece { bytes: self.rest.split_to(length), _share: self.share.clone() };
        Poll::Ready(Some(Ok(Frame::data(Bytes::from_owner(piece)))))
    }

    fn is_end_stream(&self) -> bool {
        self.rest.is_empty() && self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        SizeHint::with_exact(self.body.size_hint().lower() + self.rest.len() as u64)
    }
}

impl AsRef<[u8]> for Piece {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}
