//! Asking a host's web server to which server it delegates.

use std::time::{Duration, SystemTime};

use axum::body::Body;
use hyper::{HeaderMap, StatusCode, header};
use serde::Deserialize;
use url::{Position, Url};

use super::connection::{Connector, Endpoint};
use super::{Lane, Response};
use crate::HostPort;

const HTTPS_PORT: u16 = 443;
const MAX_REDIRECTS: usize = 10;
const MAX_BYTES: usize = 16 << 10;
/// For the whole exchange, with its redirects.
const TIMEOUT: Duration = Duration::from_secs(20);
/// How long an answer is kept: at least, where it does not say, and at most. The last two are the
/// spec's advice.
const SHORTEST_LIFETIME: Duration = Duration::from_secs(5 * 60);
const DEFAULT_LIFETIME: Duration = Duration::from_secs(24 * 3600);
pub(super) const LONGEST_LIFETIME: Duration = Duration::from_secs(48 * 3600);

/// What `/.well-known/matrix/server` says.
#[derive(Debug, PartialEq)]
pub(super) enum WellKnown {
    /// The name to resolve instead, and for how long.
    Delegates(String, Duration),
    /// The web server has answered, and not with a delegation.
    Nothing,
    /// It has not answered, or has asked us to come back.
    Unavailable,
}

impl WellKnown {
    /// A delegation, if `name` is a server name.
    pub fn delegating(name: String, lifetime: Duration) -> Self {
        if HostPort::parse(&name).is_some() {
            Self::Delegates(name, lifetime)
        } else {
            Self::Nothing
        }
    }
}

pub(super) async fn ask(connector: &Connector, host: &str) -> WellKnown {
    let answer = tokio::time::timeout(TIMEOUT, follow_redirects(connector, host)).await;
    answer.ok().flatten().unwrap_or(WellKnown::Unavailable)
}

async fn follow_redirects(connector: &Connector, host: &str) -> Option<WellKnown> {
    #[derive(Deserialize)]
    struct Content {
        #[serde(rename = "m.server")]
        server: String,
    }

    let mut url = Url::parse(&format!("https://{host}/.well-known/matrix/server")).ok()?;
    for _ in 0..=MAX_REDIRECTS {
        let endpoint = Endpoint::at(&url[Position::BeforeHost..Position::AfterPort], HTTPS_PORT)?;
        let mut connection = connector.connect(&endpoint, Some(Lane::Interactive)).await.ok()?;
        let request = hyper::Request::get(&url[Position::BeforePath..Position::AfterQuery]);
        let response = connection.send(request.body(Default::default()).ok()?).await.ok()?;
        let (status, headers) = (response.status(), response.headers());
        if status.is_server_error() || status == StatusCode::TOO_MANY_REQUESTS {
            return None;
        }
        if status.is_success() {
            let lifetime = lifetime(headers);
            let body = Response::new(response.map(Body::new), MAX_BYTES, TIMEOUT);
            let content = match body.json::<Content>().await {
                Err(super::ClientError::BadResponse(_)) => break,
                other => other.ok()?,
            };
            return Some(WellKnown::delegating(content.server, lifetime));
        }
        let location = headers.get(header::LOCATION).filter(|_| status.is_redirection());
        match location.and_then(|it| url.join(it.to_str().ok()?).ok()) {
            Some(next) => url = next,
            None => break,
        }
    }
    Some(WellKnown::Nothing)
}

fn lifetime(headers: &HeaderMap) -> Duration {
    let values = |name| headers.get_all(name).iter().filter_map(|it| it.to_str().ok());
    let directives = values(header::CACHE_CONTROL).flat_map(|it| it.split(','));
    let by_directive = directives.filter_map(|it| match it.trim().to_ascii_lowercase().as_str() {
        "no-store" | "no-cache" => Some(Duration::ZERO),
        other => other.strip_prefix("max-age=")?.parse().ok().map(Duration::from_secs),
    });
    let by_date = values(header::EXPIRES).next().map(|date| {
        let expiry = httpdate::parse_http_date(date).ok();
        expiry.and_then(|it| it.duration_since(SystemTime::now()).ok()).unwrap_or_default()
    });
    let asked = by_directive.min().or(by_date).unwrap_or(DEFAULT_LIFETIME);
    asked.clamp(SHORTEST_LIFETIME, LONGEST_LIFETIME)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_answer_lives_as_long_as_it_says_within_limits() {
        let far = "Fri, 01 Jan 2100 00:00:00 GMT";
        for (headers, expected) in [
            (&[][..], DEFAULT_LIFETIME),
            (&[("cache-control", "public, Max-Age=600")], Duration::from_secs(600)),
            (&[("cache-control", "max-age=600"), ("expires", far)], Duration::from_secs(600)),
            (&[("cache-control", "max-age=600, no-store")], SHORTEST_LIFETIME),
            (&[("expires", far)], LONGEST_LIFETIME),
            (&[("expires", "0")], SHORTEST_LIFETIME),
        ] {
            let parsed = headers.iter().map(|it| (it.0.parse().unwrap(), it.1.parse().unwrap()));
            assert_eq!(lifetime(&parsed.collect()), expected, "{headers:?}");
        }
    }
}
