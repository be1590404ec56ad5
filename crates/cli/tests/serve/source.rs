//! A Matrix server whose history has gaps, for a node to name in `assume.from`.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use axum::extract::{Path, Query};
use axum::routing::any;
use axum::{Json, Router};
use roomstate_event::{EventId, Pdu, RoomVersion, SigningKey};
use roomstate_federation::MatrixError;
use roomstate_testkit::line::{Flaw, Line, user_of};
use serde_json::{Value, json};

use crate::abusing::{export, leave_waiting};
use crate::harness::{Node, eventually, free_address, room_path};
use crate::strangers::Stranger;

/// A Matrix server in one room of a node.
pub struct Source {
    pub server: Stranger,
    pub room_id: String,
    holder: Arc<Mutex<Holder>>,
}

#[derive(Default)]
pub struct Holder {
    pub line: Line,
    /// The endpoint that it refuses, if any.
    pub refused: &'static str,
    /// How long it takes over each page of history.
    pub page_time: Duration,
    /// The endpoint and the body of each request that it has not refused.
    requests: Vec<(String, String)>,
}

pub fn naming(node: Node, sources: &str) -> Node {
    node.with("--set", &format!("assume.from={sources}")).with("--set", "assume.patience_s=1")
}

pub fn node_and_source(is_named: bool) -> (Node, Source) {
    let mut source = Source::new();
    let node = naming(Node::new(), if is_named { &source.server.name } else { "" }).started();
    source.join(&node, &create(&node, &source));
    (node, source)
}

/// A room in which the source's user has power.
pub fn create(node: &Node, source: &Source) -> String {
    let room_id = node.create_room(json!({"creator": node.user("ada"), "notaries": []}));
    let content = json!({"users": {user_of(source.key()): 100}});
    let levels = json!({"sender": node.user("ada"), "type": "m.room.power_levels", "state_key": "", "content": content});
    assert_eq!(node.in_room(&room_id, "send", levels).status, 200);
    room_id
}

pub fn say(node: &Node, room_id: &str) -> Value {
    let message = json!({"sender": node.user("ada"), "type": "m.room.message", "content": {}, "txn_id": rand::random::<u64>().to_string()});
    eventually(|| node.in_room(room_id, "send", message.clone()).status == 200);
    node.in_room(room_id, "send", message).json
}

pub fn timeline(node: &Node, room_id: &str, query: &str) -> Value {
    node.get(&room_path(room_id, &format!("timeline{query}"))).json
}

impl Source {
    pub fn new() -> Self {
        let holder = Arc::new(Mutex::new(Holder::default()));
        let shared = holder.clone();
        let answer = async move |Path((_, path)): Path<(String, String)>,
                                 Query(query): Query<Vec<(String, String)>>,
                                 body: String| {
            if path.starts_with("backfill") {
                let page_time = shared.lock().unwrap().page_time;
                tokio::time::sleep(page_time).await;
            }
            let answer = shared.lock().unwrap().answer(&path, &query, body);
            answer.map(Json).ok_or_else(|| MatrixError::not_found("not here"))
        };
        let routes = Router::new().route("/_matrix/federation/{version}/{*path}", any(answer));
        Self { server: Stranger::serving(routes), room_id: String::new(), holder }
    }

    pub fn holder(&self) -> MutexGuard<'_, Holder> {
        self.holder.lock().unwrap()
    }

    pub fn key(&self) -> &SigningKey {
        self.server.client.signing_key()
    }

    pub fn times_asked(&self, endpoint: &str) -> usize {
        self.holder().requests.iter().filter(|it| it.0 == endpoint).count()
    }

    /// Has the node send it transactions. Its client passes for a roomstate server, which gets none.
    pub fn follow(&self, node: &Node) {
        let (path, names) = (room_path(&self.room_id, "followers"), json!([self.server.name]));
        let swap =
            || self.server.client.post(&node.name, path.clone()).json(&json!({"followers": names}));
        eventually(|| self.server.ask(swap()).is_ok_and(|known| known == names));
    }

    /// Whether it has been sent the event of an answer to `send`.
    pub fn has_got(&self, sent: &Value) -> bool {
        let hash = sent["event"]["hashes"]["sha256"].as_str().unwrap();
        self.holder().requests.iter().any(|(_, body)| body.contains(hash))
    }

    pub fn join(&mut self, node: &Node, room_id: &str) {
        let join = self.server.make_join(node, room_id, &user_of(self.key())).unwrap();
        self.room_id = room_id.into();
        self.holder().line.events = [export(node, room_id), vec![join.clone()]].concat();
        self.server.send_join(node, &join, true).unwrap();
    }

    pub fn last(&self) -> Pdu {
        self.holder().line.events.last().cloned().unwrap()
    }

    pub fn say(&self) -> Pdu {
        self.holder().line.say(self.key())
    }

    pub fn say_to(&self, node: &Node) -> Pdu {
        let message = self.say();
        leave_waiting(&self.server, node, std::slice::from_ref(&message));
        message
    }

    pub fn make(&self, flaw: Flaw) {
        let vacant = if flaw == Flaw::LostKey { free_address() } else { String::new() };
        self.holder().line.spoil(flaw, self.key(), &vacant);
    }

    /// The node has caught up, and has this server's state under this server's name.
    pub fn assert_followed_by(&self, node: &Node, context: &str) {
        eventually(|| {
            node.get(&room_path(&self.room_id, "state?assumed=true")).json["caught_up"] == true
        });
        let labelled = node.get(&room_path(&self.room_id, "state"));
        let label = json!([labelled.status, labelled.json["status"], labelled.json["sources"]]);
        assert_eq!(label, json!([409, "assumed", [self.server.name]]), "{context}");
        let (mut ours, mut next) =
            (BTreeSet::new(), Some(room_path(&self.room_id, "entries?assumed=true")));
        while let Some(path) = next {
            let mut page = node.get(&path).json;
            assert_eq!(
                json!([page["status"], page["certificate"], page["history"]]),
                json!(["assumed", null, null])
            );
            let state: Vec<(String, String, EventId)> =
                serde_json::from_value(page["state"].take()).unwrap();
            ours.extend(state.into_iter().map(|it| it.2));
            next = page["next"].as_str().map(Into::into);
        }
        let line = &self.holder().line;
        let is_readable = |id: &EventId| {
            Pdu::parse(line.copy(*id).unwrap().to_string().as_bytes(), RoomVersion::V12).is_ok()
        };
        let theirs = BTreeSet::from_iter(line.state_before(None).into_values().filter(is_readable));
        assert_eq!(ours, theirs, "{context}");
    }
}

impl Holder {
    fn answer(&mut self, path: &str, query: &[(String, String)], body: String) -> Option<Value> {
        let endpoint = path.split('/').next().filter(|it| *it != self.refused)?;
        let answer = self.line.answer(path, query, &body);
        self.requests.push((endpoint.into(), body));
        answer
    }
}
