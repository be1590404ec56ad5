//! A `roomstate serve` process, driven through its local API.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use roomstate_api::Api;
use roomstate_event::{Pdu, RoomVersion, SigningKey};
use roomstate_room::{MemoryLog, Room};
use serde_json::Value;

use super::process::{PATIENCE, Process, eventually, free_port};

/// The `roomstate` program: the one chosen, or else the one beside this program.
pub fn roomstate_binary(chosen: &Option<PathBuf>) -> Result<PathBuf> {
    let binary = chosen.clone().unwrap_or(std::env::current_exe()?.with_file_name("roomstate"));
    ensure!(binary.exists(), "{} is missing: cargo build --workspace", binary.display());
    Ok(binary)
}

/// A running roomstate server. It ends when it is dropped.
pub struct Resident {
    /// Its signing key.
    pub key: SigningKey,
    api: String,
    folder: PathBuf,
    process: Option<Process>,
}

impl Resident {
    /// Starts a server under the key's name, which is its address, with `key=value` settings.
    pub fn start(
        binary: &Path,
        parent: &Path,
        key: SigningKey,
        settings: &[String],
    ) -> Result<Self> {
        let (name, api) = (key.server(), format!("127.0.0.1:{}", free_port()?));
        let folder = Self::folder_of(parent, name);
        let key_file = folder.with_added_extension("key");
        fs::write(&key_file, key.to_file_text())?;
        let mut command = Command::new(binary);
        command.args(["serve", "--trial", "--name", name, "--listen", name, "--api-listen", &api]);
        command.arg("--data").arg(&folder).arg("--signing-key").arg(key_file);
        command.args(settings.iter().flat_map(|setting| ["--set", setting]));
        let process = Some(Process::new(command, &folder.with_added_extension("log")));
        let mut resident = Self { key, api: format!("http://{api}"), folder, process };
        resident.launch()?;
        Ok(resident)
    }

    /// The data folder that a server will have.
    pub fn folder_of(parent: &Path, name: &str) -> PathBuf {
        parent.join(name.replace(':', "-"))
    }

    /// Kills the server, and starts it again.
    pub fn restart(&mut self) -> Result<()> {
        self.process.iter_mut().for_each(Process::kill);
        self.launch()
    }

    /// Kills the server, and starts it again with nothing but its signing key.
    pub fn restart_empty(&mut self) -> Result<()> {
        self.process.iter_mut().for_each(Process::kill);
        fs::remove_dir_all(&self.folder)?;
        self.launch()
    }

    fn launch(&mut self) -> Result<()> {
        let mut process = self.process.take().context("the process was handed over")?;
        process.restart()?;
        let is_up = eventually("roomstate starts", || match process.has_ended() {
            true => Ok(false),
            false => self.text("GET", "/health", "").map(|_| true),
        })?;
        ensure!(
            is_up,
            "the server has ended at once: {}",
            fs::read_to_string(process.log())?.trim()
        );
        self.process = Some(process);
        Ok(())
    }

    /// Hands over the process. The server then ends when that is dropped.
    pub fn detach(&mut self) -> Option<Process> {
        self.process.take()
    }

    /// The ID of its process, unless that was handed over.
    pub fn process_id(&self) -> Option<u32> {
        self.process.as_ref()?.id()
    }

    /// The URL of its local API.
    pub fn api(&self) -> &str {
        &self.api
    }

    /// Its server name.
    pub fn name(&self) -> &str {
        self.key.server()
    }

    /// The ID of one of its users.
    pub fn user(&self, localpart: &str) -> String {
        format!("@{localpart}:{}", self.key.server())
    }

    /// A request to the local API, which must succeed.
    pub fn text(&self, method: &str, path: &str, body: &str) -> Result<String> {
        self.text_within(PATIENCE, method, path, body)
    }

    /// Like [`text`](Self::text), for a request that may take very long.
    pub fn text_within(
        &self,
        patience: Duration,
        method: &str,
        path: &str,
        body: &str,
    ) -> Result<String> {
        Api::new(&self.api, None).with_timeout(patience).expect(200, method, path, body)
    }

    /// The answer to a `GET` below `/_roomstate/v1`, which must come with status 409.
    pub fn conflict(&self, path: &str) -> Result<Value> {
        let api = Api::new(&self.api, None).with_timeout(PATIENCE);
        Ok(serde_json::from_str(&api.expect(409, "GET", &format!("/_roomstate/v1{path}"), "")?)?)
    }

    /// Posts to `/_roomstate/v1/rooms` and below, for as long as the server asks us to retry.
    pub fn post(&self, path: &str, body: Value) -> Result<Value> {
        let (path, body) = (format!("/_roomstate/v1/rooms{path}"), body.to_string());
        let answer = eventually("a request is taken", || self.text("POST", &path, &body))?;
        Ok(serde_json::from_str(&answer)?)
    }

    /// The room's events, one a line, ancestors first.
    pub fn export(&self, room_id: &str) -> Result<String> {
        self.text("GET", &format!("/_roomstate/v1/rooms/{room_id}/export"), "")
    }

    /// The heads and the hash of the current state.
    pub fn current(&self, room_id: &str) -> Result<Value> {
        let path = format!("/_roomstate/v1/rooms/{room_id}/state?inline=false");
        Ok(serde_json::from_str(&self.text("GET", &path, "")?)?)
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
        let reported = self.current(room_id)?;
        ensure!(reported["state_hash"] == room.state_hash(state).to_string(), "another hash");
        Ok(room.state_ids(state).iter().map(ToString::to_string).collect())
    }
}
