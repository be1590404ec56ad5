//! A `roomstate serve` process, driven through its local API.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use roomstate_event::{Pdu, RoomVersion, SigningKey};
use roomstate_room::{MemoryLog, Room};
use serde_json::{Value, json};

use super::process::{Process, call, call_with_text, eventually, free_port};

/// A running roomstate server. It ends when it is dropped.
pub struct Resident {
    pub key: SigningKey,
    api: String,
    _process: Process,
}

impl Resident {
    /// Starts a server under the key's name, which is its address, with further `key=value` settings.
    pub fn start(
        binary: &Path,
        folder: &Path,
        key: SigningKey,
        settings: &[String],
    ) -> Result<Self> {
        let (name, api) = (key.server(), format!("127.0.0.1:{}", free_port()?));
        let folder = folder.join(name.replace(':', "-"));
        fs::create_dir_all(&folder)?;
        fs::write(folder.join("signing.key"), key.to_file_text())?;
        let mut command = Command::new(binary);
        command.args(["serve", "--trial", "--name", name, "--listen", name, "--api-listen", &api]);
        command.arg("--data").arg(&folder);
        command.args(settings.iter().flat_map(|setting| ["--set", setting]));
        let process = Process::start(command, &folder.join("log"))?;
        let resident = Self { key, api: format!("http://{api}"), _process: process };
        eventually("roomstate starts", || resident.text("GET", "/health", ""))?;
        Ok(resident)
    }

    pub fn user(&self, localpart: &str) -> String {
        format!("@{localpart}:{}", self.key.server())
    }

    pub fn text(&self, method: &str, path: &str, body: &str) -> Result<String> {
        call_with_text(method, &format!("{}{path}", self.api), None, body)
    }

    /// Posts to `/_roomstate/v1/rooms` and below, for as long as the server asks us to retry.
    pub fn post(&self, path: &str, body: Value) -> Result<Value> {
        let url = format!("{}/_roomstate/v1/rooms{path}", self.api);
        eventually("a request is taken", || call("POST", &url, None, Some(&body)))
    }

    pub fn set_state(
        &self,
        room_id: &str,
        sender: &str,
        event_type: &str,
        content: Value,
    ) -> Result<()> {
        let event =
            json!({"sender": sender, "type": event_type, "state_key": "", "content": content});
        self.post(&format!("/{room_id}/send"), event).map(drop)
    }

    /// The room's events, one a line, ancestors first.
    pub fn export(&self, room_id: &str) -> Result<String> {
        self.text("GET", &format!("/_roomstate/v1/rooms/{room_id}/export"), "")
    }

    /// The events of the current state. They are worked out from an export, and must have the
    /// hash that the server reports.
    pub fn state(&self, room_id: &str) -> Result<BTreeSet<String>> {
        let export = self.export(room_id)?;
        let create = export.lines().next().context("an empty export")?.as_bytes();
        let version = RoomVersion::of_create_event(create)?;
        let mut room = Room::create(Pdu::parse(create, version)?, MemoryLog::default())?;
        for line in export.lines() {
            room.insert(&Pdu::parse(line.as_bytes(), version)?)?;
        }
        let state = room.state_after(&room.heads())?;
        let url = format!("{}/_roomstate/v1/rooms/{room_id}/state", self.api);
        let reported = call("GET", &url, None, None)?;
        ensure!(reported["state_hash"] == room.state_hash(state).to_string(), "another hash");
        Ok(room.state_ids(state).iter().map(ToString::to_string).collect())
    }
}
