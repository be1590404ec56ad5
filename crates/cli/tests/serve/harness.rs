//! Real `roomstate serve` processes, and rooms to feed them.

use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::path::PathBuf;
use std::process::{Child, Command, ExitStatus};
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use roomstate_event::{EventId, Keys, Pdu};
use roomstate_room::{Answer, MemoryLog, Room};
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::runtime::Runtime;
use tokio::time::timeout;

use crate::patience::{self, LONGEST_WAIT};

pub const BINARY: &str = env!("CARGO_BIN_EXE_roomstate");

pub struct Node {
    pub name: String,
    /// The address for federation, which is the name unless a test changes it.
    pub listen: String,
    pub api: String,
    pub folder: TempDir,
    pub arguments: Vec<String>,
    /// Shell commands that run before the server, in its process.
    pub prelude: &'static str,
    child: Option<Child>,
}

pub struct Reply {
    pub status: u16,
    pub retry_after: bool,
    /// The header `Roomstate-Waiting`.
    pub waiting: Option<ureq::http::HeaderValue>,
    pub bytes: Vec<u8>,
    pub json: Value,
}

/// Waits for a future on a runtime that never ends, since a server's tasks may outlast that future.
#[track_caller]
pub fn block_on<T>(future: impl Future<Output = T>) -> T {
    static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| Runtime::new().unwrap());
    let (start, mut future) = (Instant::now(), std::pin::pin!(future));
    loop {
        match RUNTIME.block_on(async { timeout(Duration::from_secs(1), &mut future).await }) {
            Ok(outcome) => return outcome,
            Err(_) => assert!(patience::lasts(start), "it never ended"),
        }
    }
}

/// No other test ever gets it, so none is sent what was meant for a server that has gone.
pub fn free_address() -> String {
    patience::watch_this_test();
    format!("127.0.0.1:{}", roomstate_sandbox::loopback::free_port().unwrap())
}

impl Node {
    pub fn new() -> Self {
        let (name, api, folder) = (free_address(), free_address(), tempfile::tempdir().unwrap());
        let listen = name.clone();
        Self {
            name,
            listen,
            api,
            folder,
            arguments: vec!["--trial".into()],
            prelude: "",
            child: None,
        }
    }

    pub fn with(mut self, flag: &str, value: &str) -> Self {
        self.arguments.extend([flag.into(), value.into()]);
        self
    }

    /// Drops a flag and its value.
    pub fn without(mut self, flag: &str) -> Self {
        let at = self.arguments.iter().position(|it| it == flag).unwrap();
        self.arguments.drain(at..at + 2);
        self
    }

    /// Two running servers, each the other's replica.
    pub fn replicas() -> [Self; 2] {
        let (first, second) = (Self::new(), Self::new());
        let first = first.with("--replica", &second.name).started();
        let second = second.with("--replica", &first.name).started();
        [first, second].map(|node| {
            node.wait_until_ready();
            node
        })
    }

    pub fn with_keys(self, keys: &Keys) -> Self {
        let file = self.path("keys.json");
        fs::write(&file, keys.to_json()).unwrap();
        self.with("--keys", file.to_str().unwrap())
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    pub fn room_file(&self) -> PathBuf {
        let mut files = fs::read_dir(self.path("data/rooms")).unwrap().map(|it| it.unwrap().path());
        files.find(|file| file.extension().unwrap() == "db").unwrap()
    }

    pub fn user(&self, localpart: &str) -> String {
        format!("@{localpart}:{}", self.name)
    }

    pub fn command(&self) -> Command {
        let mut command = Command::new("sh");
        command.args(["-c", &format!("{}\nexec \"$@\"", self.prelude), "sh", BINARY, "serve"]);
        command.args(["--name", &self.name, "--listen", &self.listen, "--api-listen", &self.api]);
        command.arg("--data").arg(self.path("data")).args(&self.arguments);
        command
    }

    /// Starts the server, and waits while it consults its rooms' other servers, which is bounded.
    pub fn start(&mut self) {
        self.launch();
        eventually(|| {
            let reply = self.try_request("GET", "/_roomstate/v1/rooms?partial=true", &[], "");
            let rooms = reply.and_then(|it| it.json["rooms"].as_array().cloned());
            rooms.into_iter().flatten().all(|room| room["standing"] != "consulting")
        });
    }

    /// Starts the server, and waits only until it listens.
    pub fn launch(&mut self) {
        let log = File::options().create(true).append(true).open(self.path("log")).unwrap();
        self.child = Some(self.command().stderr(log).spawn().unwrap());
        eventually(|| {
            assert_eq!(self.child.as_mut().unwrap().try_wait().unwrap(), None, "it has exited");
            self.try_request("GET", "/health", &[], "").is_some()
        });
    }

    pub fn started(mut self) -> Self {
        self.start();
        self
    }

    pub fn wait_until_ready(&self) {
        eventually(|| self.get("/ready").status == 200);
    }

    pub fn kill(&mut self) {
        if let Some(mut child) = self.child.take() {
            let _ = child.kill();
            child.wait().unwrap();
        }
    }

    pub fn signal(&self, signal: &str) {
        let id = self.child.as_ref().unwrap().id();
        assert!(
            Command::new("sh")
                .args(["-c", &format!("kill -{signal} {id}")])
                .status()
                .unwrap()
                .success()
        );
    }

    /// The processor time that the server has used, in the kernel's ticks.
    pub fn processor_time(&self) -> u64 {
        let stat = fs::read_to_string(format!("/proc/{}/stat", self.child.as_ref().unwrap().id()));
        stat.unwrap().split(' ').skip(13).take(2).map(|ticks| ticks.parse::<u64>().unwrap()).sum()
    }

    pub fn has_open_files_in(&self, folder: &str) -> bool {
        let folder = self.path(folder).canonicalize().unwrap();
        let open = fs::read_dir(format!("/proc/{}/fd", self.child.as_ref().unwrap().id()));
        let mut files = open.into_iter().flatten().flat_map(|it| fs::read_link(it?.path()));
        files.any(|file| file.starts_with(&folder))
    }

    pub fn exit_status(&mut self) -> ExitStatus {
        eventually(|| self.child.as_mut().unwrap().try_wait().unwrap().is_some());
        self.child.take().unwrap().wait().unwrap()
    }

    pub fn try_request(
        &self,
        method: &str,
        path: &str,
        headers: &[(&str, &str)],
        body: &str,
    ) -> Option<Reply> {
        try_request(&self.api, method, path, headers, body)
    }

    pub fn get(&self, path: &str) -> Reply {
        self.try_request("GET", path, &[], "").unwrap()
    }

    pub fn post(&self, path: &str, body: &str) -> Reply {
        self.try_request("POST", path, &[], body).unwrap()
    }

    /// The status code and the first line of an answer.
    pub fn post_and_hang_up(&self, path: &str, body: &str) -> (u16, Value) {
        let mut response = agent().post(format!("http://{}{path}", self.api)).send(body).unwrap();
        let line = BufReader::new(response.body_mut().as_reader()).lines().next().unwrap().unwrap();
        (response.status().as_u16(), serde_json::from_str(&line).unwrap())
    }

    pub fn try_save<'a>(&self, events: impl IntoIterator<Item = &'a Pdu>) -> Option<Reply> {
        self.try_request("POST", "/_roomstate/v1/events", &[], &lines(events))
    }

    /// Posts events, and checks that each is acknowledged under its own ID.
    pub fn save(&self, events: &[Pdu]) {
        let ids: Vec<_> = events.iter().map(Pdu::id).collect();
        let reply = self.try_save(events).unwrap().json;
        assert_eq!(reply, json!({"saved": ids, "refused": [], "copies": reply["copies"].as_u64()}));
    }

    pub fn state_at(&self, event: &Pdu) -> Reply {
        self.get(&room_path(event.room_id(), &format!("state/{}", event.id())))
    }

    pub fn create_room(&self, request: Value) -> String {
        let reply = self.post("/_roomstate/v1/rooms", &request.to_string());
        reply.json["room_id"].as_str().unwrap_or_else(|| panic!("{}", reply.json)).into()
    }

    pub fn in_room(&self, room_id: &str, action: &str, request: Value) -> Reply {
        self.post(&room_path(room_id, action), &request.to_string())
    }

    /// Checks the answer at every one of the events against an offline resolution of them.
    pub fn assert_resolves(&self, events: &[Pdu]) {
        let mut room = resolve(events);
        for event in events {
            let Answer::Resolved(expected) = room.answer(&event.id()).unwrap() else { panic!() };
            let status = if expected.verdict.is_ok() { "accepted" } else { "rejected" };
            let found = self.state_at(event).json;
            assert_eq!(
                json!([found["event_id"], found["status"], found["state_hash"], found["entries"]]),
                json!([event.id(), status, expected.state_hash.to_string(), expected.entries]),
                "{found}"
            );
        }
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        self.kill();
        if std::thread::panicking() {
            eprintln!(
                "{}:\n{}",
                self.name,
                fs::read_to_string(self.path("log")).unwrap_or_default()
            );
        }
    }
}

impl Reply {
    #[track_caller]
    pub fn assert_error(&self, status: u16, errcode: &str) {
        assert_eq!(
            (self.status, self.json["errcode"].as_str()),
            (status, Some(errcode)),
            "{}",
            self.json
        );
        assert!(self.json["error"].is_string());
        assert_eq!(self.retry_after, matches!(status, 429 | 503));
    }

    pub fn ids(&self, field: &str) -> Vec<EventId> {
        serde_json::from_value(self.json[field].clone()).unwrap_or_else(|_| panic!("{}", self.json))
    }
}

fn agent() -> ureq::Agent {
    let config = ureq::Agent::config_builder().http_status_as_error(false).proxy(None);
    config.timeout_global(Some(LONGEST_WAIT)).build().new_agent()
}

pub fn try_request(
    address: &str,
    method: &str,
    path: &str,
    headers: &[(&str, &str)],
    body: &str,
) -> Option<Reply> {
    let mut request =
        ureq::http::Request::builder().method(method).uri(format!("http://{address}{path}"));
    for (name, value) in headers {
        request = request.header(*name, *value);
    }
    let start = Instant::now();
    let mut response = agent().run(request.body(body).unwrap()).ok()?;
    let bytes = response.body_mut().with_config().read_to_vec().ok()?;
    assert!(patience::lasts(start), "{method} {path} was not answered in time");
    let json = serde_json::from_slice(&bytes).unwrap_or_default();
    let retry_after = response.headers().contains_key("retry-after");
    let waiting = response.headers().get("roomstate-waiting").cloned();
    Some(Reply { status: response.status().as_u16(), retry_after, waiting, bytes, json })
}

pub fn room_path(room_id: &str, rest: &str) -> String {
    format!("/_roomstate/v1/rooms/{room_id}/{rest}")
}

pub fn lines<'a>(events: impl IntoIterator<Item = &'a Pdu>) -> String {
    events.into_iter().map(|event| event.to_json() + "\n").collect()
}

pub fn resolve(events: &[Pdu]) -> Room<MemoryLog> {
    let mut room = Room::create(events[0].clone(), MemoryLog::default()).unwrap();
    for event in events {
        room.insert(event).unwrap();
    }
    room
}

#[track_caller]
pub fn eventually(mut condition: impl FnMut() -> bool) {
    let start = Instant::now();
    while !condition() {
        assert!(patience::lasts(start), "it never happened");
        std::thread::sleep(Duration::from_millis(10));
    }
}
