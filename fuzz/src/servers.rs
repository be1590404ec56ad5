//! Whole servers in this process, on one thread. They let the fuzzer reach
//! the parsers that are private to a handler.

use std::collections::HashMap;
use std::fs;
use std::path::PathBuf;
use std::sync::{Arc, LazyLock, Mutex};
use std::time::Duration;

use axum::body::{Body, Bytes, to_bytes};
use axum::http::{Request, Response};
use futures::{FutureExt, TryStreamExt};
use futures::future::BoxFuture;
use roomstate_event::{Pdu, RoomVersion};
use roomstate_federation::{RequestTransport, ClientError};
use roomstate_node::{Standing};
use roomstate_server::{Routers, Server, Settings};
use tempfile::TempDir;
use tokio::runtime::Runtime;
use tokio::time::{sleep, timeout};
use tower_service::Service;
use roomstate_testkit::generate::{GeneratedRoom, Recipe, Shape, generate};
use roomstate_testkit::hostile;

/// Two residents that mirror each other, a newcomer with a witness, and one without.
pub const NAMES: [&str; 4] = ["a.test", "b.test", "c.test", "d.test"];
/// Many inputs rightly make a server wait for seconds, and the fuzzer goes on without the answer.
pub const PATIENCE: Duration = Duration::from_millis(20);
const PATIENCE_WITH_A_STEP: Duration = Duration::from_millis(700);
/// Long enough for a round of the feed.
const PATIENCE_WITH_A_ROUND: Duration = Duration::from_millis(1500);
const HEARTBEAT_BYTES: usize = 4;

/// A small room that anybody may join.
pub static ROOM: LazyLock<GeneratedRoom> = LazyLock::new(|| {
    let recipe = Recipe::new(Shape::Ordinary, RoomVersion::V12, 0.0001, 1);
    generate(&Recipe { members: 5, state_events: 40, ..recipe }).expect("this recipe is valid")
});

/// Changes the body of a response, given the path of its request.
pub type Tamper = Box<dyn FnMut(&str, &mut Vec<u8>) + Send>;

/// What runs, and what has been said.
#[derive(Default)]
pub struct Wires {
    routers: Mutex<HashMap<String, Routers>>,
    /// Each request between servers: its method and path, a line break, and its body.
    pub heard: Mutex<Vec<Vec<u8>>>,
    pub tamper: Mutex<Option<Tamper>>,
}

pub struct Federation {
    pub wires: Arc<Wires>,
    folder: TempDir,
}

struct Line(Arc<Wires>);

/// Dropping it stops every server that was started on it.
pub fn runtime() -> Runtime {
    roomstate_node::simulate_threads(|| None);
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap()
}

pub fn room_path(rest: &str) -> String {
    format!("/_roomstate/v1/rooms/{}/{rest}", ROOM.manifest.room_id)
}

/// The paths and bodies of requests that assume what the waiting event lacks.
pub fn assumptions() -> [(String, String); 2] {
    let [.., withheld, last] = &ROOM.events[..] else { panic!("the room is not so short") };
    let state =
        serde_json::json!({"state": ROOM.events[..4].iter().map(Pdu::id).collect::<Vec<_>>()});
    let copy = format!(r#"{{"event":{}}}"#, withheld.redacted().to_json());
    [
        (room_path(&format!("assumptions/state/{}", last.id())), state.to_string()),
        (room_path(&format!("assumptions/copy/{}", withheld.id())), copy),
    ]
}

impl Federation {
    pub fn new() -> Self {
        let (folder, mut keys) = (tempfile::tempdir().unwrap(), ROOM.servers.keys());
        let known = hostile::signing_key(NAMES[1]);
        keys.insert(known.server(), known.key_id(), known.verifying_key());
        fs::write(folder.path().join("keys.json"), keys.to_json()).unwrap();
        Self { wires: Arc::default(), folder }
    }

    pub fn data(&self, number: usize) -> PathBuf {
        self.folder.path().join(NAMES[number])
    }

    /// Starts a server. `None` if it refuses its folder.
    pub fn start(&self, number: usize) -> Option<Arc<Server>> {
        let (name, key) = (NAMES[number], self.data(number).with_extension("key"));
        fs::write(&key, hostile::signing_key(name).to_file_text()).unwrap();
        let mut settings = Settings { name: name.into(), threads: 1, ..Settings::default() };
        (settings.data, settings.signing_key) = (self.data(number), Some(key));
        settings.keys = Some(self.folder.path().join("keys.json"));
        settings.limits.gossip_rooms = 0;
        match number {
            0 | 1 => settings.replicas = vec![NAMES[1 - number].into()],
            2 => settings.witnesses.servers = vec![NAMES[1].into()],
            _ => settings.federation.notaries = vec![NAMES[1].into()],
        }
        let server = Server::open_on(settings, Some(Arc::new(Line(self.wires.clone())))).ok()?;
        let routers = roomstate_server::start(&server, roomstate_server::federation_routes(&server)).ok()?;
        self.wires.routers.lock().unwrap().insert(name.into(), routers);
        Some(server)
    }

    /// Fills the room, with an event that waits and one that is parked, and has the newcomers join.
    pub async fn play(&self) -> Vec<Arc<Server>> {
        let servers: Vec<_> = (0..NAMES.len()).map(|number| self.start(number).unwrap()).collect();
        let (last, events) = ROOM.events.split_last().unwrap();
        let posted = events[..events.len() - 1].iter().chain([last, &crate::ROOMS[2][9]]);
        let lines: Vec<_> = posted.map(Pdu::to_json).collect();
        until(|| servers[..2].iter().all(|server| server.is_ready())).await;
        let (events, lines) = ("/_roomstate/v1/events", lines.join("\n"));
        self.ask_within(PATIENCE_WITH_A_STEP, 0, "POST", events, lines.into()).await;
        for server in &servers {
            server.rooms().iter().for_each(|room| drop(server.sync().room(room)));
        }
        until(|| {
            servers[1].rooms().iter().all(|room| room.summary().standing == Standing::Current)
        })
        .await;
        for (newcomer, until) in [(2, "whole_state"), (3, "resident")] {
            let request = format!(r#"{{"via":["a.test"],"until":"{until}"}}"#);
            self.ask_within(
                PATIENCE_WITH_A_STEP,
                newcomer,
                "POST",
                &room_path("join"),
                request.into(),
            )
            .await;
        }
        self.take_part_as_member().await;
        self.look_around().await;
        servers
    }

    /// The first newcomer is a member. It sends a message, waits for its feed, and scrolls back.
    async fn take_part_as_member(&self) {
        let user = format!("@new:{}", NAMES[2]);
        let join = format!(r#"{{"user_id":"{user}","membership":"join"}}"#);
        let message = format!(r#"{{"sender":"{user}","type":"m.room.message","content":{{}}}}"#);
        for (method, rest, body) in [
            ("POST", "membership", join),
            ("POST", "send", message),
            ("GET", "messages", String::new()),
            ("GET", "timeline", String::new()),
        ] {
            self.ask_within(PATIENCE_WITH_A_ROUND, 2, method, &room_path(rest), body.into()).await;
        }
    }

    /// Has each running server say what it holds.
    pub async fn look_around(&self) {
        for number in 0..NAMES.len() {
            let [waiting, parked] = [&ROOM.events[ROOM.events.len() - 1], &crate::ROOMS[2][9]]
                .map(|event| format!("state/{}", event.id()));
            for rest in ["state", "history", "join", &waiting, &parked] {
                self.ask(number, "GET", &room_path(rest), Bytes::new()).await;
            }
        }
    }

    /// The status of a request to a local API, if it is one and gets an answer in time.
    pub async fn ask(&self, number: usize, method: &str, path: &str, body: Bytes) -> Option<u16> {
        self.ask_within(PATIENCE, number, method, path, body).await
    }

    async fn ask_within(
        &self,
        patience: Duration,
        number: usize,
        method: &str,
        path: &str,
        body: Bytes,
    ) -> Option<u16> {
        let request = Request::builder().method(method).uri(path).header("host", "localhost");
        let request = request.body(Body::from(body)).ok()?;
        let mut router = self.wires.routers.lock().unwrap().get(NAMES[number])?.local.clone();
        let Ok(response) = timeout(patience, router.call(request)).await.ok()?;
        let status = response.status().as_u16();
        let _ = timeout(patience, to_bytes(response.into_body(), usize::MAX)).await;
        Some(status)
    }

    /// Lets go of the servers, which the routers hold and which hold the routers.
    pub fn unplug(&self) {
        self.wires.routers.lock().unwrap().clear();
    }
}

async fn until(condition: impl Fn() -> bool) {
    let waiting = async {
        while !condition() {
            sleep(Duration::from_millis(1)).await;
        }
    };
    let _ = timeout(PATIENCE_WITH_A_STEP, waiting).await;
}

impl Drop for Federation {
    fn drop(&mut self) {
        self.unplug();
    }
}

impl RequestTransport for Line {
    fn carry(
        &self,
        server: &str,
        request: Request<Body>,
    ) -> BoxFuture<'static, Result<Response<Body>, ClientError>> {
        let router = self.0.routers.lock().unwrap().get(server).map(|it| it.federation.clone());
        let wires = self.0.clone();
        async move {
            let (mut router, (head, body)) =
                (router.ok_or(ClientError::TimedOut)?, request.into_parts());
            let (path, body) = (head.uri.to_string(), to_bytes(body, usize::MAX).await.unwrap());
            let line = format!("{} {path}\n", head.method);
            wires.heard.lock().unwrap().push([line.as_bytes(), &body].concat());
            let Ok(response) = router.call(Request::from_parts(head, Body::from(body))).await;
            let (mut head, body) = response.into_parts();
            head.headers.remove("content-length");
            let is_endless = path.ends_with("/updates");
            let change = move |bytes: Bytes| {
                let mut bytes = bytes.to_vec();
                // Heartbeats are left alone, so that the changes reach an update.
                if !is_endless || bytes.len() > HEARTBEAT_BYTES {
                    wires.tamper.lock().unwrap().iter_mut().for_each(|it| it(&path, &mut bytes));
                }
                bytes
            };
            let body = match is_endless {
                true => Body::from_stream(body.into_data_stream().map_ok(change)),
                false => change(to_bytes(body, usize::MAX).await.unwrap_or_default()).into(),
            };
            Ok(Response::from_parts(head, body))
        }
        .boxed()
    }
}

impl std::fmt::Debug for Line {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Line")
    }
}
