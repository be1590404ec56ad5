//! A server's local API, as far as a storm needs it.

use std::time::Duration;

use anyhow::{Context, Result, bail};
use reqwest::{Client, RequestBuilder, Response};
use serde::de::DeserializeOwned;
use serde_json::Value;

/// For everything but a join, whose answer lasts as long as its stages do.
const TIMEOUT: Duration = Duration::from_secs(60);

pub struct Api {
    client: Client,
    root: String,
    room: String,
}

/// A response, line by line as it comes.
pub struct Lines {
    response: Response,
    buffer: Vec<u8>,
}

impl Api {
    pub fn new(address: &str, room_id: &str) -> Result<Self> {
        let root = format!("http://{address}");
        let room = format!("{root}/_roomstate/v1/rooms/{room_id}");
        // Idle connections would count among the server's.
        let client = Client::builder().no_proxy().pool_max_idle_per_host(1).build()?;
        Ok(Self { client, root, room })
    }

    pub async fn is_ready(&self) -> bool {
        send(self.client.get(format!("{}/ready", self.root)).timeout(TIMEOUT)).await.is_ok()
    }

    /// How many events of its one room the server has resolved. Asking costs the room nothing.
    pub async fn resolved(&self) -> Option<usize> {
        let request = self.client.get(format!("{}/_roomstate/v1/rooms", self.root));
        let list: Value = json(request).await.ok()?;
        list["rooms"][0]["resolved"].as_u64().map(|count| count as usize)
    }

    pub async fn import(&self, lines: String) -> Result<()> {
        let request = self.client.post(format!("{}/_roomstate/v1/import", self.root)).body(lines);
        let outcome: Value = send(request).await?.json().await?;
        match outcome["refused"].get(0) {
            Some(refusal) => bail!("an event was refused: {refusal}"),
            None => Ok(()),
        }
    }

    pub async fn add_key_documents(&self, lines: String) -> Result<()> {
        send(self.client.post(format!("{}/keys", self.room)).body(lines)).await.map(drop)
    }

    /// `path` is below the room's.
    pub async fn get<T: DeserializeOwned>(&self, path: &str) -> Result<T> {
        json(self.client.get(format!("{}/{path}", self.room))).await
    }

    pub async fn post<T: DeserializeOwned>(&self, path: &str, body: &Value) -> Result<T> {
        json(self.client.post(format!("{}/{path}", self.room)).json(body)).await
    }

    pub async fn join(&self, body: &Value) -> Result<Lines> {
        Lines::of(self.client.post(format!("{}/join", self.room)).json(body)).await
    }

    pub async fn export(&self, from: usize) -> Result<Lines> {
        Lines::of(self.client.get(format!("{}/export?from={from}", self.room)).timeout(TIMEOUT))
            .await
    }
}

impl Lines {
    async fn of(request: RequestBuilder) -> Result<Self> {
        Ok(Self { response: send(request).await?, buffer: Vec::new() })
    }

    pub async fn next(&mut self) -> Result<Option<Vec<u8>>> {
        loop {
            if let Some(end) = self.buffer.iter().position(|&byte| byte == b'\n') {
                return Ok(Some(self.buffer.drain(..=end).collect()));
            }
            match self.response.chunk().await? {
                Some(chunk) => self.buffer.extend(chunk),
                None => return Ok(None),
            }
        }
    }
}

async fn json<T: DeserializeOwned>(request: RequestBuilder) -> Result<T> {
    Ok(send(request.timeout(TIMEOUT)).await?.json().await?)
}

async fn send(request: RequestBuilder) -> Result<Response> {
    let response = request.send().await.context("no answer")?;
    let status = response.status();
    if status.is_success() {
        return Ok(response);
    }
    let body: Value = response.json().await.unwrap_or_default();
    bail!("{}: {}", status.as_u16(), body["error"].as_str().unwrap_or_default())
}
