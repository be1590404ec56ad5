//! One request and its response, on a stream of their own.
//!
//! Each is the length of its head in four bytes, the head, and a body that ends with the stream.
//! So the end travels with the last bytes. HTTP/1.1 on the stream would end it in packets of its own.

use std::io;
use std::time::Duration;

use axum::body::Body;
use axum::http::{HeaderMap, HeaderName, HeaderValue, Request, Response, StatusCode};
use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use quinn::{Connection, RecvStream, SendStream};
use roomstate_event::codec::{Reader, Write};
use tokio::time::timeout;

use crate::listener::MAX_HEADER_BYTES;

const MAX_HEADERS: usize = 100;
/// For a peer that has stopped reading.
const WRITE_TIMEOUT: Duration = Duration::from_secs(15);

type Malformed = Box<dyn std::error::Error + Send + Sync>;

/// Sends a request whose URI is only a path and a query, and waits for the response to begin.
pub(crate) async fn ask(
    connection: &Connection,
    request: Request<Full<Bytes>>,
) -> io::Result<Response<Body>> {
    let (output, mut input) = connection.open_bi().await?;
    let (parts, body) = request.into_parts();
    let mut line = Vec::new();
    line.put_str(parts.method.as_str());
    line.put_str(parts.uri.path_and_query().map_or("/", |path| path.as_str()));
    // A refusal may come before the whole body has gone. Any other failure shows in reading too.
    let _ = Outgoing::new(output).send(line, &parts.headers, Body::new(body)).await;
    let head = read_head(&mut input).await?;
    parse_response(&head, rest(input)).map_err(io::Error::other)
}

/// Waits for a request's head. Its body is still to be read.
pub(crate) async fn read_request(mut input: RecvStream) -> io::Result<Request<Body>> {
    let head = read_head(&mut input).await?;
    parse_request(&head, rest(input)).map_err(io::Error::other)
}

/// Our half of a stream. Unless all was sent, dropping it tells the peer that something is missing.
pub(crate) struct Outgoing {
    stream: SendStream,
    is_whole: bool,
}

impl Outgoing {
    pub fn new(stream: SendStream) -> Self {
        Self { stream, is_whole: false }
    }

    /// Completes when the peer no longer wants the response.
    pub async fn abandoned(&self) {
        let _ = self.stream.stopped().await;
    }

    pub async fn respond(self, response: Response<Body>) -> io::Result<()> {
        let ((parts, body), mut line) = (response.into_parts(), Vec::new());
        line.put_varint(parts.status.as_u16().into());
        self.send(line, &parts.headers, body).await
    }

    async fn send(
        mut self,
        mut head: Vec<u8>,
        headers: &HeaderMap,
        mut body: Body,
    ) -> io::Result<()> {
        head.put_varint(headers.len() as u64);
        for (name, value) in headers {
            head.put_str(name.as_str());
            head.put_bytes(value.as_bytes());
        }
        self.write([&(head.len() as u32).to_be_bytes()[..], &head].concat().into()).await?;
        while let Some(frame) = body.frame().await {
            self.write(frame.map_err(io::Error::other)?.into_data().unwrap_or_default()).await?;
        }
        self.is_whole = true;
        Ok(self.stream.finish()?)
    }

    async fn write(&mut self, bytes: Bytes) -> io::Result<()> {
        Ok(timeout(WRITE_TIMEOUT, self.stream.write_chunk(bytes)).await??)
    }
}

impl Drop for Outgoing {
    fn drop(&mut self) {
        if !self.is_whole {
            let _ = self.stream.reset(0u32.into());
        }
    }
}

async fn read_head(input: &mut RecvStream) -> io::Result<Vec<u8>> {
    let mut length = [0; 4];
    input.read_exact(&mut length).await.map_err(io::Error::other)?;
    let length = u32::from_be_bytes(length) as usize;
    if length > MAX_HEADER_BYTES {
        return Err(io::Error::other("the headers are too large"));
    }
    let mut head = vec![0; length];
    input.read_exact(&mut head).await.map_err(io::Error::other)?;
    Ok(head)
}

fn rest(input: RecvStream) -> Body {
    Body::from_stream(futures::stream::try_unfold(input, |mut input| async {
        let chunk = input.read_chunk(usize::MAX, true).await?;
        io::Result::Ok(chunk.map(|chunk| (chunk.bytes, input)))
    }))
}

fn parse_request(head: &[u8], body: Body) -> Result<Request<Body>, Malformed> {
    let (mut head, mut request) = (Reader::new(head), Request::new(body));
    *request.method_mut() = head.str()?.parse()?;
    *request.uri_mut() = head.str()?.parse()?;
    *request.headers_mut() = parse_headers(head)?;
    Ok(request)
}

fn parse_response(head: &[u8], body: Body) -> Result<Response<Body>, Malformed> {
    let (mut head, mut response) = (Reader::new(head), Response::new(body));
    *response.status_mut() = StatusCode::from_u16(head.varint()?.try_into()?)?;
    *response.headers_mut() = parse_headers(head)?;
    Ok(response)
}

fn parse_headers(mut head: Reader) -> Result<HeaderMap, Malformed> {
    let mut headers = HeaderMap::new();
    for _ in 0..head.count(MAX_HEADERS)? {
        let name = HeaderName::from_bytes(head.bytes()?)?;
        headers.append(name, HeaderValue::from_bytes(head.bytes()?)?);
    }
    head.finish()?;
    Ok(headers)
}
