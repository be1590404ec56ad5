//! Building a request and reading its response.

use std::time::Duration;

use axum::body::Body;
use bytes::Bytes;
use futures::StreamExt;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use http_body_util::{BodyExt, Full};
use hyper::upgrade::Upgraded;
use hyper::{Method, StatusCode, header};
use roomstate_event::ServerName;
use roomstate_protocol::Timers;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::time::{Instant, timeout, timeout_at};

use super::{Client, ClientError, Lane};
use crate::MatrixError;
use crate::signing::{self, BINARY, Covered, STAPLED_KEY};

const USER_AGENT: &str = concat!("roomstate/", env!("CARGO_PKG_VERSION"));
const DEFAULT_TIMEOUT: Duration = Duration::from_secs(10);
const DEFAULT_MAX_RESPONSE_BYTES: usize = 4 << 20;
const MAX_ERROR_BYTES: usize = 16 << 10;

/// How often a request is sent that is insisted on.
const MAX_ATTEMPTS: usize = 6;

/// A request being put together. It may reach the remote server twice, so it must be safe to
/// repeat.
#[must_use]
pub struct Request {
    client: Client,
    method: Method,
    server: ServerName,
    path: String,
    /// The content type and the body.
    body: Result<Option<(&'static str, Bytes)>, ClientError>,
    user_agent: &'static str,
    lane: Lane,
    timeout: Duration,
    max_response_bytes: usize,
    stapled: Option<header::HeaderValue>,
    relayed: Vec<(&'static str, header::HeaderValue)>,
}

impl Request {
    pub(super) fn new(client: Client, method: Method, server: &str, path: String) -> Self {
        Self {
            client,
            method,
            server: server.into(),
            path,
            body: Ok(None),
            user_agent: USER_AGENT,
            lane: Lane::Interactive,
            timeout: DEFAULT_TIMEOUT,
            max_response_bytes: DEFAULT_MAX_RESPONSE_BYTES,
            stapled: None,
            relayed: Vec::new(),
        }
    }

    /// Sets a JSON body. An event goes in as a [`Raw`](roomstate_event::json::Raw).
    pub fn json(mut self, body: &impl Serialize) -> Self {
        let body = serde_json::to_vec(body).map_err(|e| ClientError::BadRequest(e.to_string()));
        self.body = body.map(|body| Some(("application/json", body.into())));
        self
    }

    /// Sets a binary body, which only roomstate's own endpoints take.
    pub fn bytes(mut self, body: impl Into<Bytes>) -> Self {
        self.body = Ok(Some((BINARY, body.into())));
        self
    }

    /// Names other software as the sender, so that the request is treated as a Synapse's is.
    pub fn user_agent(mut self, user_agent: &'static str) -> Self {
        self.user_agent = user_agent;
        self
    }

    /// Chooses the connection. The default is [`Lane::Interactive`].
    pub fn lane(mut self, lane: Lane) -> Self {
        self.lane = lane;
        self
    }

    /// Limits the whole exchange, connecting included; for a response read with
    /// [`Response::chunk`], each wait instead. The default is 10 s.
    pub fn timeout(mut self, timeout: Duration) -> Self {
        self.timeout = timeout;
        self
    }

    /// Limits the response's body. The default is 4 MiB.
    pub fn max_response_bytes(mut self, bytes: usize) -> Self {
        self.max_response_bytes = bytes;
        self
    }

    /// Sends this key document along, in place of the one that [`Client::staple`] has set.
    pub fn staple(mut self, document: &crate::KeyDocument) -> Self {
        self.stapled = header::HeaderValue::from_str(document.json()).ok();
        self
    }

    /// Sends along the headers that show that another server has asked us the same.
    pub(crate) fn relaying(
        mut self,
        headers: impl Iterator<Item = (&'static str, header::HeaderValue)>,
    ) -> Self {
        self.relayed.extend(headers);
        self
    }

    /// Signs and sends the request. Any status but success is [`ClientError::Refused`].
    pub fn send(self) -> BoxFuture<'static, Result<Response, ClientError>> {
        // An `async fn` is compiled into each crate that awaits it, here with all of hyper and DNS.
        Box::pin(self.send_unboxed())
    }

    /// Like [`send`](Self::send), for an answer that the whole server waits for. While none comes, the
    /// request is sent again a few times, so that a lost one does not cost its whole timeout.
    pub fn send_insisting(self) -> BoxFuture<'static, Result<Response, ClientError>> {
        Box::pin(async move {
            let (mut attempts, mut sent) = (FuturesUnordered::new(), 0);
            loop {
                if sent < MAX_ATTEMPTS {
                    attempts.push(self.twin()?.send());
                    sent += 1;
                }
                match tokio::time::timeout(Timers::DEFAULT.replicas.insisting, attempts.next())
                    .await
                {
                    Ok(Some(Err(ClientError::Unreachable(_)))) if sent < MAX_ATTEMPTS => {}
                    Ok(outcome) => return outcome.unwrap_or(Err(ClientError::TimedOut)),
                    Err(_) => {}
                }
            }
        })
    }

    /// Like [`send`](Self::send), for a server that may be slow. Once the timeout has passed, the request
    /// is sent again in case it was lost, and both are waited for until `longest` has.
    pub fn send_patiently(
        self,
        longest: Duration,
    ) -> BoxFuture<'static, Result<Response, ClientError>> {
        Box::pin(async move {
            let (usual, twin) = (self.timeout, self.twin()?);
            let again = async {
                tokio::time::sleep(usual).await;
                twin.client.0.pool.forget(&twin.server, twin.lane);
                twin.timeout(longest.saturating_sub(usual)).send().await
            };
            tokio::select! {
                biased;
                outcome = self.timeout(longest).send() => outcome,
                outcome = again => outcome,
            }
        })
    }

    fn twin(&self) -> Result<Self, ClientError> {
        let body = self.body.as_ref().map_err(|it| ClientError::BadRequest(it.to_string()))?;
        Ok(Self {
            client: self.client.clone(),
            method: self.method.clone(),
            server: self.server.clone(),
            path: self.path.clone(),
            body: Ok(body.clone()),
            stapled: self.stapled.clone(),
            relayed: self.relayed.clone(),
            ..*self
        })
    }

    async fn send_unboxed(self) -> Result<Response, ClientError> {
        let deadline = Instant::now() + self.timeout;
        let sent = timeout_at(deadline, self.exchange(self.build()?)).await;
        if sent.is_err() {
            // The path may be dead, and a new connection finds that out sooner than TCP does.
            self.client.0.pool.forget(&self.server, self.lane);
        }
        let mut response = Response::new(sent??, self.max_response_bytes, self.timeout);
        response.deadline = deadline;
        if response.status.is_success() { Ok(response) } else { Err(response.refusal().await) }
    }

    /// Sends the request on a connection of its own, and switches that to another protocol.
    pub(crate) async fn upgrade(self, protocol: &'static str) -> Result<Upgraded, ClientError> {
        let mut request = self.build()?;
        let headers = request.headers_mut();
        headers.insert(header::CONNECTION, header::HeaderValue::from_static("upgrade"));
        headers.insert(header::UPGRADE, header::HeaderValue::from_static(protocol));
        let upgrading = async {
            let mut connection = self.client.0.pool.open(&self.server, None).await?;
            let response = connection.send(request).await?;
            if response.status() != StatusCode::SWITCHING_PROTOCOLS {
                return Err(Response::new(response.map(Body::new), 0, self.timeout)
                    .refusal()
                    .await);
            }
            Ok(hyper::upgrade::on(response).await?)
        };
        timeout(self.timeout, upgrading).await?
    }

    async fn exchange(
        &self,
        request: hyper::Request<Full<Bytes>>,
    ) -> Result<hyper::Response<Body>, ClientError> {
        if let Some(carrier) = &self.client.0.carrier {
            return carrier.carry(&self.server, request.map(Body::new)).await;
        }
        let pool = &self.client.0.pool;
        let mut may_retry = true;
        loop {
            let (mut connection, reused) = pool.take(&self.server, self.lane).await?;
            match connection.send(request.clone()).await {
                Ok(response) => {
                    pool.give_back(&self.server, self.lane, connection);
                    return Ok(response.map(Body::new));
                }
                // The remote server may have closed an idle connection just as we used it.
                Err(_) if reused && may_retry => pool.forget(&self.server, self.lane),
                Err(error) => return Err(error),
            }
            may_retry = false;
        }
    }

    fn build(&self) -> Result<hyper::Request<Full<Bytes>>, ClientError> {
        crate::HostPort::parse(&self.server).ok_or(ClientError::BadName)?;
        let key = &self.client.0.key;
        let (content_type, body) = self.body.clone()?.unzip();
        let body = body.unwrap_or_default();
        let covered = Covered {
            method: self.method.as_str(),
            uri: &self.path,
            origin: key.server(),
            destination: &self.server,
            body: &body,
            binary: content_type == Some(BINARY),
        };
        let authorization = signing::authorization(&covered, key)
            .map_err(|error| ClientError::BadRequest(error.message))?;
        let mut request = hyper::Request::builder()
            .method(self.method.clone())
            .uri(&self.path)
            .header(header::USER_AGENT, self.user_agent)
            .header(header::AUTHORIZATION, authorization);
        if let Some(content_type) = content_type {
            request = request.header(header::CONTENT_TYPE, content_type);
        }
        if let Some(document) =
            self.stapled.clone().or_else(|| self.client.0.stapled.read().clone())
        {
            request = request.header(STAPLED_KEY, document);
        }
        for (name, value) in &self.relayed {
            request = request.header(*name, value);
        }
        request.body(Full::new(body)).map_err(|error| ClientError::BadRequest(error.to_string()))
    }
}

/// A successful response whose body is still to be read.
pub struct Response {
    status: StatusCode,
    retry_after: Option<header::HeaderValue>,
    date: Option<header::HeaderValue>,
    body: Body,
    bytes_left: usize,
    patience: Duration,
    deadline: Instant,
}

impl Response {
    pub(super) fn new(
        response: hyper::Response<Body>,
        max_bytes: usize,
        patience: Duration,
    ) -> Self {
        let retry_after = response.headers().get(header::RETRY_AFTER).cloned();
        let date = response.headers().get(header::DATE).cloned();
        let (status, body) = (response.status(), response.into_body());
        Self {
            status,
            retry_after,
            date,
            body,
            bytes_left: max_bytes,
            patience,
            deadline: Instant::now() + patience,
        }
    }

    /// When the answer was made by its server's own clock, in milliseconds since the Unix epoch.
    pub(crate) fn date_ms(&self) -> Option<i64> {
        let date = httpdate::parse_http_date(self.date.as_ref()?.to_str().ok()?).ok()?;
        date.duration_since(std::time::UNIX_EPOCH).ok()?.as_millis().try_into().ok()
    }

    /// The whole body as JSON.
    pub async fn json<T: DeserializeOwned>(self) -> Result<T, ClientError> {
        let bytes = self.bytes().await?;
        roomstate_event::json::from_slice(&bytes)
            .map_err(|error| ClientError::BadResponse(error.to_string()))
    }

    /// The whole body.
    pub async fn bytes(mut self) -> Result<Bytes, ClientError> {
        let mut bytes = Vec::new();
        while let Some(chunk) = timeout_at(self.deadline, self.chunk()).await?? {
            bytes.extend_from_slice(&chunk);
        }
        Ok(bytes.into())
    }

    /// The next piece of the body, or `None` at its end.
    pub async fn chunk(&mut self) -> Result<Option<Bytes>, ClientError> {
        let Some(frame) = timeout(self.patience, self.body.frame()).await? else { return Ok(None) };
        let frame = frame.map_err(|error| ClientError::Unreachable(error.to_string()))?;
        let data = frame.into_data().unwrap_or_default();
        let too_large = || ClientError::BadResponse("the body is too large".into());
        self.bytes_left = self.bytes_left.checked_sub(data.len()).ok_or_else(too_large)?;
        Ok(Some(data))
    }

    async fn refusal(mut self) -> ClientError {
        let (status, retry_after) = (self.status, self.retry_after.take());
        self.bytes_left = MAX_ERROR_BYTES;
        let body = self.bytes().await.unwrap_or_default();
        ClientError::Refused(MatrixError::received(status, retry_after.as_ref(), &body))
    }
}
