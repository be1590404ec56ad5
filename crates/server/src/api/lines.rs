//! A request's body as batches of lines, so that a body of any size takes little memory.

use axum::body::{Body, BodyDataStream};
use axum::http::StatusCode;
use bytes::{Buf, Bytes, BytesMut};
use futures::StreamExt;
use roomstate_federation::MatrixError;
use roomstate_node::replicas::copies::MAX_EVENTS;

const BATCH_BYTES: usize = 1 << 20;
/// An event is at most 64 KiB, but its line can have spaces, escapes and `unsigned` too.
const MAX_LINE_BYTES: usize = 512 << 10;

pub(super) struct Lines {
    body: Option<BodyDataStream>,
    buffer: BytesMut,
    /// How much of the buffer is known to hold no line break.
    searched: usize,
    /// Whether the start of the buffered line was thrown away.
    overlong: bool,
    number: u64,
}

/// Lines that are not blank, with their numbers, which count from 1.
#[derive(Default)]
pub(super) struct Batch {
    pub numbers: Vec<u64>,
    pub lines: Vec<Bytes>,
    pub overlong: Vec<u64>,
    bytes: usize,
}

impl Lines {
    pub fn new(body: Body) -> Self {
        let body = Some(body.into_data_stream());
        Self { body, buffer: BytesMut::new(), searched: 0, overlong: false, number: 0 }
    }

    pub async fn next_batch(&mut self) -> Result<Option<Batch>, MatrixError> {
        let mut batch = Batch::default();
        while batch.bytes < BATCH_BYTES && batch.len() < MAX_EVENTS {
            let Some(line) = self.next_line().await? else { break };
            self.number += 1;
            if std::mem::take(&mut self.overlong) || line.len() > MAX_LINE_BYTES {
                batch.overlong.push(self.number);
            } else if !line.trim_ascii().is_empty() {
                batch.bytes += line.len();
                batch.numbers.push(self.number);
                batch.lines.push(line);
            }
        }
        Ok((batch.len() > 0).then_some(batch))
    }

    async fn next_line(&mut self) -> Result<Option<Bytes>, MatrixError> {
        loop {
            if let Some(offset) =
                self.buffer[self.searched..].iter().position(|byte| *byte == b'\n')
            {
                let line = self.buffer.split_to(std::mem::take(&mut self.searched) + offset);
                self.buffer.advance(1);
                return Ok(Some(line.freeze()));
            }
            if self.buffer.len() > MAX_LINE_BYTES {
                self.buffer.clear();
                self.overlong = true;
            }
            self.searched = self.buffer.len();
            let Some(body) = &mut self.body else { return Ok(None) };
            match body.next().await {
                Some(Ok(data)) => self.buffer.extend_from_slice(&data),
                Some(Err(error)) => {
                    let message = format!("the body did not arrive: {error}");
                    return Err(MatrixError::new(
                        StatusCode::REQUEST_TIMEOUT,
                        "M_UNKNOWN",
                        message,
                    ));
                }
                None => {
                    self.buffer.extend_from_slice(b"\n");
                    self.body = None;
                }
            }
        }
    }
}

impl Batch {
    fn len(&self) -> usize {
        self.lines.len() + self.overlong.len()
    }
}
