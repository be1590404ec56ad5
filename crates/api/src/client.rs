//! A client for a running server's local API.

use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use roomstate_event::RoomId;
use roomstate_federation::escape;
use serde::de::DeserializeOwned;
use serde_json::Value;

use crate::overview::Overview;

/// A server may have to read a large room from disk first.
const TIMEOUT: Duration = Duration::from_secs(300);
const MAX_REPLY_BYTES: u64 = 256 << 20;
/// How often a request is made while the server says that it is overloaded.
const TRIES: usize = 10;

/// One server's local API. Clones share their connections.
#[derive(Clone)]
pub struct Api {
    url: String,
    token: Option<String>,
    agent: ureq::Agent,
    /// How long a request may take, if the caller has chosen that.
    timeout: Option<Duration>,
}

/// A response with any status.
pub struct Response {
    /// The HTTP status.
    pub status: u16,
    /// Whether it has a `Retry-After` header.
    pub has_retry_hint: bool,
    /// The whole body.
    pub body: String,
}

/// Any status but 200, with its body.
#[derive(Debug)]
pub struct Refusal {
    /// The HTTP status.
    pub status: u16,
    /// The Matrix error, or null if the body is no JSON.
    pub body: Value,
}

impl Api {
    /// Whether an argument names a server, and not a file.
    pub fn is_url(argument: &str) -> bool {
        argument.starts_with("http://") || argument.starts_with("https://")
    }

    /// The API at a URL or at `HOST:PORT`, with its token if it has one.
    pub fn new(url: &str, token: Option<&str>) -> Self {
        let scheme = if Self::is_url(url) { "" } else { "http://" };
        // The provider that ureq would bring needs more than a C compiler to build everywhere.
        #[allow(deprecated)]
        let _ = rustls::crypto::ring::default_provider().install_default();
        let config = ureq::Agent::config_builder().http_status_as_error(false).proxy(None);
        let agent = config.max_redirects(0).build().new_agent();
        let url = format!("{scheme}{}", url.trim_end_matches('/'));
        Self { url, token: token.map(Into::into), agent, timeout: None }
    }

    /// The same API, at which every request fails after this long.
    pub fn with_timeout(self, timeout: Duration) -> Self {
        Self { timeout: Some(timeout), ..self }
    }

    /// The URL, without a final slash.
    pub fn url(&self) -> &str {
        &self.url
    }

    /// `GET`s a path. A status other than 200 is an error that holds a [`Refusal`].
    pub fn get<T: DeserializeOwned>(&self, path: &str) -> Result<T> {
        self.call("GET", path, "")
    }

    /// The server's status, in all its rooms or in one.
    pub fn overview(&self, room_id: Option<&RoomId>) -> Result<Overview> {
        let query = room_id.map(|id| format!("?room_id={}", escape(id))).unwrap_or_default();
        self.get(&format!("/_roomstate/v1/status{query}"))
    }

    /// The room to take when none was named.
    pub fn only_room(&self) -> Result<RoomId> {
        match &self.overview(None)?.rooms[..] {
            [] => bail!("{} holds no room", self.url),
            [only] => Ok(only.room_id.clone()),
            _ => bail!(
                "{0} holds several rooms: choose a --room from `roomstate status --api {0}`",
                self.url
            ),
        }
    }

    /// Any request. It is repeated while the server is overloaded.
    pub fn call<T: DeserializeOwned>(&self, method: &str, path: &str, body: &str) -> Result<T> {
        let mut reply = self.exchange(method, path, body);
        for _ in 1..TRIES {
            if reply.as_ref().is_ok_and(|it| it.status == 429) {
                std::thread::sleep(Duration::from_secs(1));
                reply = self.exchange(method, path, body);
            }
        }
        let Response { status, body, .. } =
            reply.with_context(|| format!("cannot reach {}", self.url))?;
        if status != 200 {
            let body = serde_json::from_str(&body).unwrap_or_default();
            return Err(anyhow!(Refusal { status, body }).context(self.url.clone()));
        }
        roomstate_event::json::from_str(&body)
            .with_context(|| format!("{} does not answer as roomstate's local API does", self.url))
    }

    /// Makes a request once, and returns the body. Any other status than `status` is an error.
    pub fn expect(&self, status: u16, method: &str, path: &str, body: &str) -> Result<String> {
        let Response { status: got, body, .. } = self.exchange(method, path, body)?;
        ensure!(got == status, "{method} {}{path}: {got} {body}", self.url);
        Ok(body)
    }

    /// Makes a request once, and returns the response whatever its status.
    pub fn exchange(&self, method: &str, path: &str, body: &str) -> Result<Response> {
        let mut request = ureq::http::Request::builder().method(method);
        if let Some(token) = &self.token {
            request = request.header("Authorization", format!("Bearer {token}"));
        }
        let request = request.uri(format!("{}{path}", self.url)).body(body)?;
        // What changes something is waited for, however long it takes.
        let timeout = self.timeout.or(matches!(method, "GET" | "POST").then_some(TIMEOUT));
        let request = self.agent.configure_request(request).timeout_global(timeout).build();
        let mut reply = self.agent.run(request)?;
        let body = reply
            .body_mut()
            .with_config()
            .limit(MAX_REPLY_BYTES)
            .lossy_utf8(true)
            .read_to_string()?;
        let has_retry_hint = reply.headers().contains_key("retry-after");
        Ok(Response { status: reply.status().as_u16(), has_retry_hint, body })
    }
}

impl Refusal {
    /// The refusal behind an error, if that is what it is.
    pub fn behind(error: &anyhow::Error) -> Option<&Self> {
        error.downcast_ref()
    }
}

impl std::fmt::Display for Refusal {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self.body["error"].as_str() {
            _ if self.status == 401 => write!(f, "it wants its api_token: give --token"),
            Some(message) => write!(f, "{message} (HTTP {})", self.status),
            None => write!(f, "HTTP {}", self.status),
        }
    }
}

impl std::error::Error for Refusal {}
