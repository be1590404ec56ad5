//! Errors in Matrix's shape, as sent and as received.

use std::borrow::Cow;
use std::fmt::Display;
use std::time::{Duration, SystemTime};

use axum::Json;
use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use roomstate_protocol::Timers;
use roomstate_protocol::join::Referral;
use serde::de::DeserializeOwned;
use serde_json::{Map, Value};

/// An HTTP error with the body `{"errcode", "error"}`.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{} {errcode}: {message}", status.as_u16())]
pub struct MatrixError {
    /// The HTTP status.
    pub status: StatusCode,
    /// What went wrong, for programs, such as `M_FORBIDDEN`.
    pub errcode: Cow<'static, str>,
    /// What went wrong, for people.
    pub message: String,
    /// Further fields of the body.
    fields: Map<String, Value>,
}

impl MatrixError {
    /// Any error that has no constructor of its own below.
    pub fn new(status: StatusCode, errcode: &'static str, message: impl Display) -> Self {
        Self { status, errcode: errcode.into(), message: message.to_string(), fields: Map::new() }
    }

    /// 400: the body is not what the endpoint takes.
    pub fn bad_json(message: impl Display) -> Self {
        Self::new(StatusCode::BAD_REQUEST, "M_BAD_JSON", message)
    }

    /// 400: a parameter is missing or unusable.
    pub fn invalid_param(message: impl Display) -> Self {
        Self::new(StatusCode::BAD_REQUEST, "M_INVALID_PARAM", message)
    }

    /// 401: we cannot tell who is asking.
    pub fn unauthorized(message: impl Display) -> Self {
        Self::new(StatusCode::UNAUTHORIZED, "M_UNAUTHORIZED", message)
    }

    /// 403: we can tell, and the answer is no.
    pub fn forbidden(message: impl Display) -> Self {
        Self::new(StatusCode::FORBIDDEN, "M_FORBIDDEN", message)
    }

    /// 404: no such room or event.
    pub fn not_found(message: impl Display) -> Self {
        Self::new(StatusCode::NOT_FOUND, "M_NOT_FOUND", message)
    }

    /// 404: no such endpoint.
    pub fn unrecognized() -> Self {
        Self::new(StatusCode::NOT_FOUND, "M_UNRECOGNIZED", "no such endpoint")
    }

    /// 429: a queue is full.
    pub fn overloaded(message: impl Display, retry_after: Duration) -> Self {
        Self::new(StatusCode::TOO_MANY_REQUESTS, "M_LIMIT_EXCEEDED", message)
            .with("retry_after_ms", retry_after.as_millis() as u64)
    }

    /// 503: we are not ready yet, or no longer.
    pub fn unavailable(message: impl Display, retry_after: Duration) -> Self {
        Self::new(StatusCode::SERVICE_UNAVAILABLE, "M_UNKNOWN", message)
            .with("retry_after_ms", retry_after.as_millis() as u64)
    }

    /// 500: our own fault.
    pub fn internal(message: impl Display) -> Self {
        Self::new(StatusCode::INTERNAL_SERVER_ERROR, "M_UNKNOWN", message)
    }

    /// Adds a field to the body.
    pub fn with(mut self, name: &str, value: impl Into<Value>) -> Self {
        self.fields.insert(name.to_owned(), value.into());
        self
    }

    /// Passes on the soonest of other servers' retry hints, if there is one. None can ask for more than a minute.
    pub fn with_soonest_retry(self, hints: impl IntoIterator<Item = Duration>) -> Self {
        match hints.into_iter().min() {
            Some(hint) => self.with("retry_after_ms", hint.as_millis().min(60_000) as u64),
            None => self,
        }
    }

    /// Whether the body has a field of this name.
    pub fn has(&self, name: &str) -> bool {
        self.fields.contains_key(name)
    }

    /// A further field of the body.
    pub fn field(&self, name: &str) -> Option<&Value> {
        self.fields.get(name)
    }

    /// The further fields of the body, if they have this form.
    pub fn fields<T: DeserializeOwned>(&self) -> Option<T> {
        T::deserialize(&self.fields).ok()
    }

    /// How long the sender asks us to wait before we try again.
    pub fn retry_after(&self) -> Option<Duration> {
        self.fields.get("retry_after_ms")?.as_u64().map(Duration::from_millis)
    }

    /// Reads another server's error, which need not be well formed. It may come from a proxy, which
    /// gives its hint in the `Retry-After` header or not at all.
    pub(crate) fn received(status: StatusCode, header: Option<&HeaderValue>, body: &[u8]) -> Self {
        let mut fields: Map<String, Value> = serde_json::from_slice(body).unwrap_or_default();
        let mut take = |name: &str, default: &str| match fields.remove(name) {
            Some(Value::String(text)) => text,
            _ => default.to_owned(),
        };
        let errcode = take("errcode", "M_UNKNOWN").into();
        let message = take("error", status.canonical_reason().unwrap_or_default());
        let error = Self { status, errcode, message, fields };
        let is_passing = matches!(status.as_u16(), 429 | 502..=504);
        let hint = header.and_then(read_retry_after);
        // The body is the more exact, since the header has whole seconds.
        match error.retry_after().or(hint).or(is_passing.then_some(Timers::DEFAULT.retry_hint)) {
            Some(hint) => error.with("retry_after_ms", hint.as_millis() as u64),
            None => error,
        }
    }
}

/// `Retry-After` has a number of seconds, or a date.
fn read_retry_after(header: &HeaderValue) -> Option<Duration> {
    let text = header.to_str().ok()?.trim();
    let until = |date: SystemTime| date.duration_since(SystemTime::now()).unwrap_or_default();
    let seconds = text.parse().ok().map(|seconds: u32| Duration::from_secs(seconds.into()));
    seconds.or_else(|| httpdate::parse_http_date(text).ok().map(until))
}

impl From<Referral> for MatrixError {
    fn from(Referral { residents }: Referral) -> Self {
        let residents = Vec::from_iter(residents.iter().map(ToString::to_string));
        Self::not_found("this server is only a member of that room").with("residents", residents)
    }
}

impl From<std::io::Error> for MatrixError {
    fn from(error: std::io::Error) -> Self {
        Self::internal(error)
    }
}

impl IntoResponse for MatrixError {
    fn into_response(self) -> Response {
        let retry_after = self.retry_after();
        let mut body = self.fields;
        body.insert("errcode".into(), self.errcode.into());
        body.insert("error".into(), self.message.into());
        let mut response = (self.status, Json(body)).into_response();
        if let Some(wait) = retry_after {
            let seconds = (wait.as_millis() as u64).div_ceil(1000);
            response.headers_mut().insert(header::RETRY_AFTER, seconds.into());
        }
        response
    }
}
