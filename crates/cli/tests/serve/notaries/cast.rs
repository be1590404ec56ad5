//! A server that says about keys whatever the test wants, and helpers for rooms of residents.

use std::collections::HashMap;
use std::process::Command;
use std::sync::{Arc, Mutex};

use axum::extract::State;
use axum::http::HeaderMap;
use axum::routing::{get, post};
use axum::{Json, Router};
use roomstate_event::{Pdu, RoomVersion, SigningKey, Template};
use roomstate_federation::{Client, KeyDocument, MatrixError, Request, escape, now_ms};
use serde_json::{Value, json};

use crate::harness::{BINARY, Node, eventually, room_path};
use crate::replicating::{join, restart, say};
use crate::strangers::Stranger;

pub const KEY_ID: &str = "ed25519:a";
/// In place of an asker's name: all those for whom there is no other entry.
pub const EVERYBODY: &str = "";

#[derive(Default)]
pub struct Script {
    /// Its own key document, by the server that asks.
    pub shown: HashMap<String, KeyDocument>,
    /// What it answers as a notary.
    pub vouched: Vec<KeyDocument>,
    /// What it answers to `backfill`.
    pub ancestors: Vec<Pdu>,
    /// The paths of the requests that it has not understood.
    pub unrecognized: Vec<String>,
}

/// A server that speaks only Matrix. All its keys have the same ID, and are known by a number.
pub struct Scripted {
    pub stranger: Stranger,
    pub name: String,
    pub script: Arc<Mutex<Script>>,
}

pub fn value(json: &str) -> Value {
    serde_json::from_str(json).unwrap()
}

pub fn document(key: &SigningKey) -> KeyDocument {
    KeyDocument::publishing(key, &[], now_ms() + 7 * 86_400_000).unwrap()
}

impl Scripted {
    pub fn new() -> Self {
        type Shared = State<Arc<Mutex<Script>>>;
        let own_keys = async |State(script): Shared, headers: HeaderMap| {
            let asker = headers["authorization"].to_str().unwrap().split('"').nth(1).unwrap();
            let shown = &script.lock().unwrap().shown;
            let document = shown.get(asker).or(shown.get(EVERYBODY));
            document.map(|it| Json(value(it.json()))).ok_or_else(MatrixError::unrecognized)
        };
        let vouch = async |State(script): Shared| {
            let vouched = &script.lock().unwrap().vouched;
            Json(json!({"server_keys": Vec::from_iter(vouched.iter().map(|it| value(it.json())))}))
        };
        let ancestors = async |State(script): Shared| {
            let ancestors = &script.lock().unwrap().ancestors;
            Json(json!({"pdus": Vec::from_iter(ancestors.iter().map(|it| value(&it.to_json())))}))
        };
        let unrecognized = async |State(script): Shared, uri: axum::http::Uri| {
            script.lock().unwrap().unrecognized.push(uri.path().into());
            MatrixError::unrecognized()
        };
        let script = Arc::<Mutex<Script>>::default();
        let routes = Router::new()
            .route("/_matrix/key/v2/server", get(own_keys))
            .route("/_matrix/key/v2/query", post(vouch))
            .route("/_matrix/federation/v1/backfill/{room}", get(ancestors))
            .route("/_matrix/federation/v1/event/{id}", get(ancestors))
            .fallback(unrecognized)
            .with_state(script.clone());
        let stranger = Stranger::listening(|_| routes);
        Self { name: stranger.name.clone(), stranger, script }
    }

    /// One that shows everybody its key 0.
    pub fn honest() -> Self {
        let server = Self::new();
        server.show(EVERYBODY, 0);
        server
    }

    pub fn key(&self, number: u8) -> SigningKey {
        SigningKey::from_seed(&self.name, KEY_ID, [number; 32])
    }

    pub fn client(&self, key: u8) -> Client {
        self.stranger.as_another(self.key(key))
    }

    pub fn show(&self, asker: &str, key: u8) {
        self.script.lock().unwrap().shown.insert(asker.into(), document(&self.key(key)));
    }

    /// The unsigned join of one of its users, asked for under `key`.
    pub fn template(&self, node: &Node, room_id: &str, user: &str, key: u8) -> Pdu {
        let (room_id, user) = (escape(room_id), format!("@{user}:{}", self.name));
        let path = format!("/_matrix/federation/v1/make_join/{room_id}/{}?ver=12", escape(&user));
        let mut answer = Err(String::new());
        eventually(|| {
            answer = self.stranger.ask(self.client(key).get(&node.name, path.clone()));
            answer.is_ok()
        });
        let json = answer.unwrap()["event"].to_string();
        Pdu::from_unhashed_json(json.as_bytes(), RoomVersion::V12).unwrap()
    }

    /// Offers a join whose request and event may be under different keys, and returns the refusal.
    pub fn try_join(
        &self,
        node: &Node,
        room_id: &str,
        user: &str,
        [request, event]: [u8; 2],
    ) -> Result<Pdu, String> {
        let join = self.template(node, room_id, user, request).sign(&self.key(event));
        let path = format!("/_matrix/federation/v2/send_join/{}/{}", escape(room_id), join.id());
        let request = self.client(request).put(&node.name, path).json(&value(&join.to_json()));
        self.stranger.refusal(request).map_or(Ok(join), Err)
    }

    pub fn join(&self, node: &Node, room_id: &str, user: &str, keys: [u8; 2]) -> Pdu {
        let mut outcome = Err(String::new());
        eventually(|| {
            outcome = self.try_join(node, room_id, user, keys);
            outcome.is_ok()
        });
        outcome.unwrap()
    }

    /// A transaction under its key 0.
    pub fn push(&self, node: &Node, events: &[&Pdu]) -> Request {
        let pdus = Vec::from_iter(events.iter().map(|it| value(&it.to_json())));
        let path = format!("/_matrix/federation/v1/send/{}", rand::random::<u64>());
        self.client(0).put(&node.name, path).json(&json!({"pdus": pdus}))
    }
}

/// An unsigned message of the user whose join this is.
pub fn message_after(join: &Pdu, parent: &Pdu, body: &str) -> Pdu {
    let template = Template {
        room_id: join.room_id().into(),
        sender: join.sender().into(),
        event_type: "m.room.message".into(),
        content: json!({"body": body}).to_string(),
        prev_events: vec![parent.id()],
        auth_events: vec![join.id()],
        depth: parent.depth() + 1,
        origin_server_ts: now_ms(),
        ..Template::default()
    };
    template.build(join.version()).unwrap()
}

/// A room that the first node creates and the others join. `None` means the default notaries.
pub fn room_of(nodes: &[Node], notaries: Option<&[&String]>) -> String {
    let room_id =
        nodes[0].create_room(json!({"creator": nodes[0].user("ada"), "notaries": notaries}));
    nodes[1..].iter().for_each(|node| join(node, &room_id, &nodes[0]));
    assert_agree(nodes, &room_id, &[]);
    room_id
}

/// Each node's user can talk, and then all report one state, in which these events are accepted.
pub fn assert_agree(nodes: &[Node], room_id: &str, events: &[Pdu]) {
    for node in nodes {
        eventually(|| say(node, room_id).status == 200);
    }
    let current = |node: &Node| {
        let answer = node.get(&room_path(room_id, "state?inline=false")).json;
        answer["state_hash"].is_string().then(|| json!([answer["heads"], answer["state_hash"]]))
    };
    eventually(|| {
        current(&nodes[0])
            .is_some_and(|first| nodes.iter().all(|it| current(it).as_ref() == Some(&first)))
    });
    for (node, event) in nodes.iter().flat_map(|node| events.iter().map(move |it| (node, it))) {
        eventually(|| node.state_at(event).json["status"] == "accepted");
    }
}

/// The same after a restart of all, and with one more server, which has only its contact to go by.
pub fn assert_lasts(nodes: &mut Vec<Node>, room_id: &str, events: &[Pdu]) {
    assert_agree(nodes, room_id, events);
    nodes.iter_mut().for_each(Node::kill);
    nodes.iter_mut().for_each(Node::start);
    nodes.iter().for_each(Node::wait_until_ready);
    let newcomer = Node::new().started();
    join(&newcomer, room_id, nodes.last().unwrap());
    nodes.push(newcomer);
    assert_agree(nodes, room_id, events);
}

pub fn restart_with(node: &mut Node, setting: &str) {
    node.arguments.extend(["--set".into(), setting.into()]);
    restart(node);
}

pub fn key_status(node: &Node, room_id: &str) -> Value {
    let path = format!("/_roomstate/v1/status?room_id={}", escape(room_id));
    node.get(&path).json["rooms"][0]["detail"]["keys"].take()
}

/// Runs a command against a node's local API, and returns what it prints.
pub fn run(node: &Node, arguments: &[&str]) -> String {
    let output = Command::new(BINARY).args(arguments).args(["--api", &node.api]).output().unwrap();
    assert!(matches!(output.status.code(), Some(0 | 3)), "{output:?}");
    String::from_utf8(output.stdout).unwrap()
}
