//! A Matrix server whose history has gaps, for a node to name in `assume.from`.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::{Arc, Mutex, MutexGuard};

use axum::extract::{Path, Query};
use axum::http::StatusCode;
use axum::routing::any;
use axum::{Json, Router};
use roomstate_event::{EventId, Pdu, RoomVersion, SigningKey, Template};
use serde_json::{Value, json};

use crate::abusing::{export, leave_waiting};
use crate::attacker::Attacker;
use crate::harness::{Node, eventually, room_path};
use crate::strangers::Stranger;

/// How many events a source gives at once.
pub const PAGE: usize = 3;
pub const MEMBER: &str = "m.room.member";
pub const POWER_LEVELS: &str = "m.room.power_levels";

/// A Matrix server in one room of a node. Its history is a single line.
pub struct Source {
    pub server: Stranger,
    pub room_id: String,
    line: Arc<Mutex<Line>>,
}

#[derive(Default)]
pub struct Line {
    pub events: Vec<Pdu>,
    /// What it gives in place of an event, if anything.
    pub flawed: HashMap<EventId, Option<Value>>,
    /// What it adds to each event's timestamp.
    pub skew_ms: i64,
    pub is_silent: bool,
    /// Whether it refuses transactions, and the text of those that it has taken.
    pub is_deaf: bool,
    pub received: String,
    pub pages_asked: usize,
    pub states_asked: usize,
    pub templates_asked: usize,
}

#[derive(Clone, Copy, Debug)]
pub enum Flaw {
    Purged,
    RedactedInvite,
    RedactedPowerLevels,
    LostKey,
    BadSignature,
    ForeignParent,
    Unparsable,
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
    let levels = json!({"sender": node.user("ada"), "type": POWER_LEVELS, "state_key": "", "content": content});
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

pub fn user_of(key: &SigningKey) -> String {
    format!("@ada:{}", key.server())
}

pub fn as_value(event: &Pdu) -> Value {
    serde_json::from_str(&event.to_json()).unwrap()
}

impl Source {
    pub fn new() -> Self {
        let line = Arc::new(Mutex::new(Line::default()));
        let shared = line.clone();
        let answer = async move |Path(path): Path<String>,
                                 Query(query): Query<Vec<(String, String)>>, body: String| {
            shared.lock().unwrap().answer(&path, &query, &body).map(Json).ok_or((
                StatusCode::NOT_FOUND,
                Json(json!({"errcode": "M_NOT_FOUND", "error": ""})),
            ))
        };
        let routes = Router::new().route("/_matrix/federation/v1/{*path}", any(answer));
        Self { server: Stranger::serving(routes), room_id: String::new(), line }
    }

    pub fn line(&self) -> MutexGuard<'_, Line> {
        self.line.lock().unwrap()
    }

    pub fn key(&self) -> &SigningKey {
        self.server.client.signing_key()
    }

    pub fn join(&mut self, node: &Node, room_id: &str) {
        let join = self.server.make_join(node, room_id, &user_of(self.key())).unwrap();
        self.room_id = room_id.into();
        self.line().events = [export(node, room_id), vec![join.clone()]].concat();
        self.server.send_join(node, &join, true).unwrap();
    }

    /// Adds an event of the user of a key's server.
    pub fn add(
        &self,
        key: &SigningKey,
        event_type: &str,
        state_key: Option<&str>,
        content: Value,
    ) -> Pdu {
        let (event_type, state_key) = (event_type.into(), state_key.map(Into::into));
        self.add_template(
            key,
            Template { event_type, state_key, content: content.to_string(), ..Template::default() },
        )
    }

    pub fn add_template(&self, key: &SigningKey, mut template: Template) -> Pdu {
        let (mut line, sender) = (self.line(), user_of(key));
        let (state, last) = (line.state_before(None), line.events.last().unwrap());
        let mut keys = vec![(POWER_LEVELS, ""), (MEMBER, &sender)];
        keys.extend((template.event_type == MEMBER).then_some(("m.room.join_rules", "")));
        template.auth_events = keys.iter().filter_map(|key| state.get(key).copied()).collect();
        template.prev_events.push(last.id());
        let (depth, origin_server_ts) = (last.depth() + 1, last.origin_server_ts() + 1 + line.skew_ms);
        let template =
            Template { room_id: self.room_id.clone(), sender, depth, origin_server_ts, ..template };
        let event = template.build(RoomVersion::V12).unwrap().sign(key);
        line.events.push(event.clone());
        event
    }

    pub fn say(&self) -> Pdu {
        self.add(self.key(), "m.room.message", None, json!({"body": "hi"}))
    }

    pub fn say_to(&self, node: &Node) -> Pdu {
        let message = self.say();
        leave_waiting(&self.server, node, std::slice::from_ref(&message));
        message
    }

    pub fn make(&self, flaw: Flaw) {
        let join = |key: SigningKey| {
            self.add(&key, MEMBER, Some(&user_of(&key)), json!({"membership": "join"}))
        };
        // Nobody must get an event before it has its flaw.
        self.line().is_silent = true;
        let event = match flaw {
            Flaw::Purged => self.say(),
            Flaw::RedactedInvite | Flaw::Unparsable => self.add(
                self.key(),
                MEMBER,
                Some(&format!("@spam:{}", self.server.name)),
                json!({"membership": "invite", "reason": "coins"}),
            ),
            Flaw::RedactedPowerLevels => {
                let content =
                    json!({"users": {user_of(self.key()): 100}, "notifications": {"room": 5}});
                self.add(self.key(), POWER_LEVELS, Some(""), content)
            }
            Flaw::LostKey => {
                join(SigningKey::from_seed(&crate::harness::free_address(), "1", [1; 32]))
            }
            Flaw::BadSignature => join(SigningKey::from_seed(&self.server.name, "a", [2; 32])),
            Flaw::ForeignParent => {
                let (event_type, prev_events) =
                    ("m.room.message".into(), vec![EventId::from_bytes([1; 32])]);
                self.add_template(
                    self.key(),
                    Template {
                        event_type,
                        prev_events,
                        content: "{}".into(),
                        ..Template::default()
                    },
                )
            }
        };
        let mut copy = as_value(&event);
        match flaw {
            Flaw::RedactedInvite | Flaw::RedactedPowerLevels => copy = as_value(&event.redacted()),
            Flaw::Unparsable => copy["content"]["weight"] = json!(0.5),
            _ => {}
        }
        let mut line = self.line();
        line.flawed.insert(event.id(), Some(copy).filter(|_| !matches!(flaw, Flaw::Purged)));
        line.is_silent = false;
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
        let line = self.line();
        let is_readable = |id: &EventId| {
            Pdu::parse(line.copy(*id).unwrap().to_string().as_bytes(), RoomVersion::V12).is_ok()
        };
        let theirs = BTreeSet::from_iter(line.state_before(None).into_values().filter(is_readable));
        assert_eq!(ours, theirs, "{context}");
    }
}

impl Line {
    fn state_before(&self, at: Option<EventId>) -> BTreeMap<(&str, &str), EventId> {
        let earlier = self.events.iter().take_while(|it| Some(it.id()) != at);
        earlier.filter_map(|it| Some(((it.event_type(), it.state_key()?), it.id()))).collect()
    }

    fn copy(&self, id: EventId) -> Option<Value> {
        let whole = || self.events.iter().find(|it| it.id() == id).map(as_value);
        self.flawed.get(&id).cloned().unwrap_or_else(whole)
    }

    fn answer(&mut self, path: &str, query: &[(String, String)], body: &str) -> Option<Value> {
        let (endpoint, rest) = path.split_once('/').filter(|_| !self.is_silent)?;
        let named = Vec::from_iter(query.iter().filter_map(|it| it.1.parse::<EventId>().ok()));
        let state = Vec::from_iter(self.state_before(named.first().copied()).into_values());
        let earlier = self.events.iter().take_while(|it| !named.contains(&it.id()));
        let chain = Vec::from_iter(earlier.flat_map(|it| it.auth_events()).copied());
        self.pages_asked += usize::from(endpoint == "backfill");
        self.states_asked += usize::from(endpoint == "state_ids");
        self.templates_asked += usize::from(endpoint == "make_leave");
        let copies = |ids: &[EventId]| Vec::from_iter(ids.iter().filter_map(|id| self.copy(*id)));
        Some(match endpoint {
            "make_leave" => {
                json!({"room_version": "12", "event": {"prev_events": [self.events.last()?.id()]}})
            }
            "event" => json!({"pdus": [self.copy(rest.parse().ok()?)?]}),
            "backfill" => {
                let older =
                    self.events.iter().rev().map(Pdu::id).skip_while(|id| !named.contains(id));
                json!({"pdus": Vec::from_iter(older.map_while(|id| self.copy(id)).take(PAGE))})
            }
            "state_ids" | "state" if self.events.iter().all(|it| !named.contains(&it.id())) => {
                return None;
            }
            "state_ids" => json!({"pdu_ids": state, "auth_chain_ids": chain}),
            "state" => json!({"pdus": copies(&state), "auth_chain": copies(&chain)}),
            "send" if !self.is_deaf => {
                self.received += body;
                json!({"pdus": {}})
            }
            _ => return None,
        })
    }
}
