//! Plain HTTP to one server's local API.

use std::io::Read;
use std::time::Duration;

use serde_json::Value;

use super::record::Got;

/// Where a server is reached.
pub struct Api {
    /// The Matrix server name.
    pub name: String,
    pub url: String,
    pub token: Option<String>,
    agent: ureq::Agent,
}

/// A response whose body is still to be read.
pub struct Reply {
    pub status: u16,
    pub retry_hint: bool,
    pub body: Box<dyn Read>,
}

impl Api {
    pub fn new(name: &str, url: &str, token: Option<String>) -> Self {
        let config = ureq::Agent::config_builder().http_status_as_error(false).proxy(None);
        let agent = config.build().new_agent();
        Self { name: name.into(), url: url.trim_end_matches('/').into(), token, agent }
    }

    /// A GET, or with a body a POST, which may take `patience` in all.
    pub fn open(&self, path: &str, body: Option<&str>, patience: Duration) -> Result<Reply, Got> {
        let method = if body.is_some() { "POST" } else { "GET" };
        let mut request =
            ureq::http::Request::builder().method(method).uri(self.url.clone() + path);
        if let Some(token) = &self.token {
            request = request.header("Authorization", format!("Bearer {token}"));
        }
        let request = request.body(body.unwrap_or_default()).map_err(nonsense)?;
        let request = self.agent.configure_request(request).timeout_global(Some(patience)).build();
        let response = self.agent.run(request).map_err(|_| Got::Silence)?;
        Ok(Reply {
            status: response.status().as_u16(),
            retry_hint: response.headers().contains_key("retry-after"),
            body: Box::new(response.into_body().into_reader()),
        })
    }

    /// The JSON of a 200, or else what came in its place.
    pub fn json(&self, path: &str, body: Option<&str>, patience: Duration) -> Result<Value, Got> {
        self.open(path, body, patience)?.ok()?.json()
    }

    /// Whether a path, such as `/ready`, gives 200 just now.
    pub fn says_yes(&self, path: &str) -> bool {
        self.open(path, None, Duration::from_secs(2)).is_ok_and(|reply| reply.status == 200)
    }
}

impl Reply {
    /// Passes a 200, and tells what any other status means.
    pub fn ok(self) -> Result<Self, Got> {
        let (status, retry_hint) = (self.status, self.retry_hint);
        if status == 200 {
            return Ok(self);
        }
        let json = self.json()?;
        Err(match status {
            409 if json["status"] == "not_yet_resolvable" => Got::NotYetResolvable {
                missing: serde_json::from_value(json["missing"].clone()).map_err(nonsense)?,
                lacks_keys: json["missing_keys"].get(0).is_some(),
            },
            _ if !json["errcode"].is_string() => nonsense(format!("{status} {json}")),
            403 => Got::Forbidden,
            404 => Got::Unknown,
            429 | 503 => Got::Busy { retry_hint },
            502 => Got::NoContact(json["error"].to_string()),
            _ => nonsense(format!("{status} {json}")),
        })
    }

    pub fn bytes(mut self) -> Result<Vec<u8>, Got> {
        let mut bytes = Vec::new();
        self.body.read_to_end(&mut bytes).map_err(|_| Got::Silence)?;
        Ok(bytes)
    }

    pub fn json(self) -> Result<Value, Got> {
        let status = self.status;
        let bytes = self.bytes()?;
        serde_json::from_slice(&bytes)
            .map_err(|_| nonsense(format!("{status} {}", String::from_utf8_lossy(&bytes))))
    }
}

pub fn room_path(room_id: &str, rest: &str) -> String {
    format!("/_roomstate/v1/rooms/{room_id}/{rest}")
}

pub fn nonsense(what: impl ToString) -> Got {
    Got::Nonsense(what.to_string())
}
