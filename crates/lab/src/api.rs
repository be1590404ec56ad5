//! The lab's one client of a server's local API, over HTTP or over a simulated network.

use std::sync::Arc;

use anyhow::Result;
use axum::body::{Body, BodyDataStream};
use axum::http::{Request, Response, header, request};
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, stream};

/// Carries a request, whose URI is only a path, and brings back the response if one begins.
pub type Transport =
    Arc<dyn Fn(Request<String>) -> BoxFuture<'static, Option<Response<Body>>> + Send + Sync>;

/// One server's local API.
#[derive(Clone)]
pub struct Api {
    /// The Matrix server name.
    pub name: String,
    /// `HOST:PORT` of the API, unless the server is simulated.
    pub address: Option<String>,
    transport: Transport,
}

/// A response whose body is still to be read.
pub struct Reply {
    /// The HTTP status.
    pub status: u16,
    /// Whether it says when to try again.
    pub retry_hint: bool,
    body: BodyDataStream,
    unread: Vec<u8>,
}

/// There was no connection, or it broke before the answer was whole.
#[derive(Debug, thiserror::Error)]
#[error("no answer")]
pub struct NoAnswer;

impl Api {
    /// The API of a server that `transport` reaches.
    pub fn new(name: &str, transport: Transport) -> Self {
        Self { name: name.into(), address: None, transport }
    }

    /// The API at a URL. Of its idle connections, it keeps at most `idle`.
    pub fn over_http(name: &str, url: &str, token: Option<String>, idle: usize) -> Result<Self> {
        let client = reqwest::Client::builder().no_proxy().pool_max_idle_per_host(idle).build()?;
        let url = url.trim_end_matches('/').to_owned();
        let address = Some(url.trim_start_matches("http://").into());
        let transport = move |request: Request<String>| {
            let (head, body) = request.into_parts();
            let mut request = client.request(head.method, format!("{url}{}", head.uri)).body(body);
            if let Some(token) = &token {
                request = request.bearer_auth(token);
            }
            async { request.send().await.ok().map(streamed) }.boxed()
        };
        Ok(Self { address, ..Self::new(name, Arc::new(transport)) })
    }

    /// A `GET`, or with a body a `POST`. The caller keeps the time.
    pub async fn open(&self, path: &str, body: Option<String>) -> Result<Reply, NoAnswer> {
        let request = if body.is_some() { Request::post(path) } else { Request::get(path) };
        self.send(request, body.unwrap_or_default()).await
    }

    /// A `DELETE`.
    pub async fn delete(&self, path: &str) -> Result<Reply, NoAnswer> {
        self.send(Request::delete(path), String::new()).await
    }

    async fn send(&self, request: request::Builder, body: String) -> Result<Reply, NoAnswer> {
        let request = request.header(header::HOST, "localhost").body(body);
        let response = (self.transport)(request.map_err(|_| NoAnswer)?).await.ok_or(NoAnswer)?;
        let retry_hint = response.headers().contains_key(header::RETRY_AFTER);
        Ok(Reply::new(response.status().as_u16(), retry_hint, response.into_body()))
    }
}

impl Reply {
    /// A response that came in some other way.
    pub fn new(status: u16, retry_hint: bool, body: Body) -> Self {
        Self { status, retry_hint, body: body.into_data_stream(), unread: Vec::new() }
    }

    /// The next line as soon as it has come, with its line break.
    pub async fn line(&mut self) -> Result<Option<Vec<u8>>, NoAnswer> {
        loop {
            if let Some(end) = self.unread.iter().position(|&byte| byte == b'\n') {
                return Ok(Some(self.unread.drain(..=end).collect()));
            }
            if !self.read_more().await? {
                return Ok(None);
            }
        }
    }

    /// All of the body that has not been read.
    pub async fn bytes(mut self) -> Result<Vec<u8>, NoAnswer> {
        while self.read_more().await? {}
        Ok(self.unread)
    }

    async fn read_more(&mut self) -> Result<bool, NoAnswer> {
        let Some(data) = self.body.next().await else { return Ok(false) };
        self.unread.extend(data.map_err(|_| NoAnswer)?);
        Ok(true)
    }
}

/// The path of something below a room.
pub fn room_path(room_id: &str, rest: &str) -> String {
    format!("/_roomstate/v1/rooms/{room_id}/{rest}")
}

fn streamed(from: reqwest::Response) -> Response<Body> {
    let mut response = Response::default();
    (*response.status_mut(), *response.headers_mut()) = (from.status(), from.headers().clone());
    *response.body_mut() = Body::from_stream(stream::try_unfold(from, async |mut from| {
        from.chunk().await.map(|chunk| chunk.map(|chunk| (chunk, from)))
    }));
    response
}
