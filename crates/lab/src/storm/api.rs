//! A server's local API, as far as a storm needs it.

use std::time::Duration;

use anyhow::{Context, Result, bail};
use roomstate_event::Pdu;
use serde::de::DeserializeOwned;
use serde_json::Value;
use tokio::time::{Instant, timeout, timeout_at};

use crate::api::{self, Reply, room_path};

/// The timeout of every request but a join, whose answer lasts as long as its stages do.
const TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Clone)]
pub struct Api {
    api: api::Api,
    room_id: String,
}

/// A response, line by line as it comes.
pub struct Lines {
    reply: Reply,
    deadline: Option<Instant>,
}

impl Api {
    pub fn new(address: &str, room_id: &str) -> Result<Self> {
        Self::with_token(address, room_id, None)
    }

    /// With a user's access token, for the client API.
    pub fn with_token(address: &str, room_id: &str, token: Option<String>) -> Result<Self> {
        // Idle connections would count among the server's.
        let api = api::Api::over_http(address, &format!("http://{address}"), token, 1)?;
        Ok(Self { api, room_id: room_id.into() })
    }

    pub async fn is_ready(&self) -> bool {
        matches!(timeout(TIMEOUT, self.open("/ready", None)).await, Ok(Ok(_)))
    }

    /// How many events of its one room the server has resolved. Asking costs the room nothing.
    pub async fn resolved(&self) -> Option<usize> {
        let list: Value = self.json("/_roomstate/v1/rooms?partial=true", None).await.ok()?;
        list["rooms"][0]["resolved"].as_u64().map(|count| count as usize)
    }

    pub async fn metrics(&self) -> Result<String> {
        Ok(String::from_utf8(self.bytes("/metrics", None).await?)?)
    }

    pub async fn import(&self, lines: String) -> Result<()> {
        self.post_events("/_roomstate/v1/import", lines).await
    }

    /// Gives it events as another homeserver would.
    pub async fn save(&self, events: &[&Pdu]) -> Result<()> {
        let lines = events.iter().map(|event| event.to_json() + "\n").collect();
        self.post_events("/_roomstate/v1/events", lines).await
    }

    async fn post_events(&self, path: &str, lines: String) -> Result<()> {
        let reply = self.open(path, Some(lines)).await?;
        let outcome: Value = serde_json::from_slice(&reply.bytes().await?)?;
        match outcome["refused"].get(0) {
            Some(refusal) => bail!("an event was refused: {refusal}"),
            None => Ok(()),
        }
    }

    pub async fn add_key_documents(&self, lines: String) -> Result<()> {
        self.open(&room_path(&self.room_id, "keys"), Some(lines)).await.map(drop)
    }

    /// `path` is below the room's.
    pub async fn get<T: DeserializeOwned>(&self, path: &str) -> Result<T> {
        self.json(&room_path(&self.room_id, path), None).await
    }

    pub async fn get_bytes(&self, path: &str) -> Result<Vec<u8>> {
        self.bytes(&room_path(&self.room_id, path), None).await
    }

    pub async fn post<T: DeserializeOwned>(&self, path: &str, body: &Value) -> Result<T> {
        self.json(&room_path(&self.room_id, path), Some(body.to_string())).await
    }

    pub async fn join(&self, body: &Value) -> Result<Lines> {
        let reply = self.open(&room_path(&self.room_id, "join"), Some(body.to_string())).await?;
        Ok(Lines { reply, deadline: None })
    }

    pub async fn export(&self, from: usize) -> Result<Lines> {
        let (path, deadline) = (
            room_path(&self.room_id, &format!("export?partial=true&from={from}")),
            Instant::now() + TIMEOUT,
        );
        let reply = timeout_at(deadline, self.open(&path, None)).await.context("no answer")??;
        Ok(Lines { reply, deadline: Some(deadline) })
    }

    /// A `GET` of a whole path, or with a body a `POST`.
    pub async fn json<T: DeserializeOwned>(&self, path: &str, body: Option<String>) -> Result<T> {
        Ok(serde_json::from_slice(&self.bytes(path, body).await?)?)
    }

    async fn bytes(&self, path: &str, body: Option<String>) -> Result<Vec<u8>> {
        let reading = async { anyhow::Ok(self.open(path, body).await?.bytes().await?) };
        timeout(TIMEOUT, reading).await.context("no answer")?
    }

    async fn open(&self, path: &str, body: Option<String>) -> Result<Reply> {
        let reply = self.api.open(path, body).await?;
        let status = reply.status;
        if (200..300).contains(&status) {
            return Ok(reply);
        }
        let body = reply.bytes().await.unwrap_or_default();
        let body: Value = serde_json::from_slice(&body).unwrap_or_default();
        bail!("{status}: {}", body["error"].as_str().unwrap_or_default())
    }
}

impl Lines {
    pub async fn next(&mut self) -> Result<Option<Vec<u8>>> {
        Ok(match self.deadline {
            Some(deadline) => timeout_at(deadline, self.reply.line()).await??,
            None => self.reply.line().await?,
        })
    }
}
