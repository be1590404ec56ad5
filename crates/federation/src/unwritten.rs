//! An answer that counts against its address for as long as any of it is in memory.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use axum::body::Body;
use bytes::Bytes;
use hyper::body::{Frame, SizeHint};

use crate::addresses::Share;

/// A body of a known size. HTTP/2 takes it long before the client reads, so each piece holds the share too.
pub(crate) struct Unwritten {
    body: Body,
    share: Arc<Share>,
}

struct Piece {
    bytes: Bytes,
    _share: Arc<Share>,
}

impl Unwritten {
    pub fn new(body: Body, share: Share) -> Self {
        Self { body, share: Arc::new(share) }
    }
}

impl hyper::body::Body for Unwritten {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Self::Error>>> {
        let frame = ready!(Pin::new(&mut self.body).poll_frame(context)?);
        let counted = |bytes| Bytes::from_owner(Piece { bytes, _share: self.share.clone() });
        Poll::Ready(frame.map(|frame| Ok(frame.map_data(counted))))
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

impl AsRef<[u8]> for Piece {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}
