//! With `assume.from`, a resident follows a named server across gaps by itself, and says so.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::{Arc, Mutex, MutexGuard};

use axum::extract::{Path, Query};
use axum::http::StatusCode;
use axum::routing::any;
use axum::{Json, Router};
use roomstate_event::{EventId, Pdu, RoomVersion, SigningKey, Template};
use roomstate_federation::escape;
use serde_json::{Value, json};

use crate::abusing::{export, leave_waiting, send};
use crate::attacker::Attacker;
use crate::harness::{BINARY, Node, eventually, room_path};
use crate::strangers::Stranger;

/// How many events a source gives at once.
const PAGE: usize = 3;
const MEMBER: &str = "m.room.member";
const POWER_LEVELS: &str = "m.room.power_levels";

/// A Matrix server in one room of a node. Its history is a single line.
struct Source {
    server: Stranger,
    room_id: String,
    line: Arc<Mutex<Line>>,
}

#[derive(Default)]
struct Line {
    events: Vec<Pdu>,
    /// What it gives in place of an event, if anything.
    flawed: HashMap<EventId, Option<Value>>,
    is_silent: bool,
    pages_asked: usize,
    states_asked: usize,
    templates_asked: usize,
}

#[derive(Clone, Copy, Debug)]
enum Flaw {
    Purged,
    RedactedInvite,
    RedactedPowerLevels,
    LostKey,
    BadSignature,
    ForeignParent,
    Unparsable,
}

#[test]
fn timeline_sends_and_templates_go_on_across_every_flaw_and_a_crash() {
    use Flaw::*;
    let flaws = [
        Purged,
        RedactedInvite,
        RedactedPowerLevels,
        LostKey,
        BadSignature,
        ForeignParent,
        Unparsable,
    ];
    std::thread::scope(|scope| flaws.map(|flaw| drop(scope.spawn(move || follow_across(flaw)))));
}

fn follow_across(flaw: Flaw) {
    let (mut node, source) = node_and_source(true);
    let (room_id, before) = (&source.room_id, source.line().events.last().cloned().unwrap());
    let (resolved, token) =
        (node.state_at(&before).json, timeline(&node, room_id, "")["next"].take());
    source.make(flaw);
    source.add(source.key(), "m.room.topic", Some(""), json!({"topic": "after"}));
    let last = source.say_to(&node);
    for _ in 0..2 {
        eventually(|| node.state_at(&last).json["status"] == "assumed");
        source.assert_followed_by(&node, &format!("{flaw:?}"));
        assert_eq!(node.state_at(&before).json["seal"], resolved["seal"]);
        node.kill();
        node.start();
        node.wait_until_ready();
    }
    let batch = timeline(&node, room_id, &format!("?from={}", token.as_str().unwrap()));
    let shown = batch["events"].as_array().unwrap().last().unwrap();
    let label = json!([shown["event_id"], shown["assumed"], shown["sources"], batch["limited"]]);
    assert_eq!(label, json!([last.id(), true, [source.server.name], true]), "{flaw:?}");

    let template = source.server.make_join(&node, room_id, &format!("@new:{}", source.server.name));
    assert_eq!(template.unwrap().prev_events(), [last.id()], "{flaw:?}");
    let sent = say(&node, room_id);
    assert_eq!(json!([sent["event"]["prev_events"], sent["assumed"]]), json!([[last.id()], true]));

    let history = node.get(&room_path(room_id, &format!("history?at={}", last.id())));
    assert_eq!((history.status, &history.json["status"]), (409, &json!("assumed")));
    let statement = |event: &Pdu| {
        let question = roomstate_protocol::witness::Question::Event(event.id());
        source.server.client.post(&node.name, room_path(room_id, "statement")).json(&question)
    };
    eventually(|| source.server.is_answered(statement(&before)));
    assert!(!source.server.is_answered(statement(&last)));
}

#[test]
fn a_flawed_event_that_nothing_follows_is_taken_on_the_source_s_word() {
    let (node, source) = node_and_source(true);
    source.make(Flaw::LostKey);
    let last = source.line().events.last().cloned().unwrap();
    drop(send(&source.server, &node, std::slice::from_ref(&last)));
    eventually(|| node.state_at(&last).json["status"] == "assumed");
    source.assert_followed_by(&node, "a lost key");
}

#[test]
fn a_gap_that_the_source_can_fill_is_filled() {
    let mut source = Source::new();
    let node = naming(Node::new(), &source.server.name);
    let node = node.with("--set", "assume.patience_s=10").started();
    source.join(&node, &create(&node, &source));
    (0..10 * PAGE).for_each(|_| drop(source.say()));
    let last = source.say_to(&node);
    eventually(|| node.state_at(&last).json["state_hash"].is_string());
    assert_eq!((node.state_at(&last).status, source.line().states_asked), (200, 0));
}

#[test]
fn without_a_source_nothing_is_assumed_and_the_status_names_the_setting() {
    let (node, source) = node_and_source(false);
    source.make(Flaw::Purged);
    let last = source.say_to(&node);
    eventually(|| source.line().pages_asked > 3);
    assert_eq!(node.state_at(&last).json["status"], "not_yet_resolvable");
    assert_eq!(source.line().states_asked, 0);
    let mut status = std::process::Command::new(BINARY);
    let status = status.args(["status", "--api", &node.api]).output().unwrap().stdout;
    let status = String::from_utf8(status).unwrap();
    assert!(status.contains("assume.from"), "{status}");
}

#[test]
fn a_member_s_gap_that_the_source_lacks_has_nobody_asked_for_a_state() {
    let (node, source) = node_and_source(true);
    let mut member = Source::new();
    member.join(&node, &source.room_id);
    member.make(Flaw::ForeignParent);
    let (last, asked) = (member.say_to(&node), source.line().templates_asked);
    eventually(|| source.line().templates_asked > asked + 2);
    assert_eq!(node.state_at(&last).json["status"], "not_yet_resolvable");
    assert_eq!([source.line().states_asked, member.line().states_asked], [0, 0]);
}

#[test]
fn a_hundred_gaps_take_one_state_and_a_withdrawal_gives_the_resolved_room() {
    let (mut node, source) = node_and_source(true);
    node.kill();
    for _ in 0..100 {
        source.make(Flaw::Purged);
        source.say();
    }
    node.start();
    let last = source.say_to(&node);
    eventually(|| node.state_at(&last).json["status"] == "assumed");
    assert_eq!(source.line().states_asked, 1);

    node.kill();
    let node = node.with("--set", "assume.from=").started();
    node.wait_until_ready();
    let listed = node.get(&room_path(&source.room_id, "assumptions")).json["assumptions"][0].take();
    assert_eq!(json!([listed["from"], listed["automatic"]]), json!([source.server.name, true]));
    let events = source.line().events.clone();
    node.save(&events);
    let path = format!("assumptions/state/{}", listed["event_id"].as_str().unwrap());
    let withdrawn = node.try_request("DELETE", &room_path(&source.room_id, &path), &[], "");
    assert_eq!(withdrawn.unwrap().status, 200);
    eventually(|| node.state_at(&last).status == 200);
    node.assert_resolves(&events);
}

#[test]
fn nothing_gets_a_state_from_an_outlier() {
    let (node, source) = node_and_source(true);
    source.make(Flaw::RedactedInvite);
    let invite = source.line().events.last().cloned().unwrap();
    let last = source.say_to(&node);
    eventually(|| node.state_at(&last).json["status"] == "assumed");
    let [member, stranger] = [(); 2].map(|()| Attacker::new(&source.room_id));
    let (join, on_outlier) = (member.join(&node), stranger.join_on(&node, invite.id()));
    assert!(stranger.server.send_join(&node, &on_outlier, true).is_err());
    let message = member.message(&[invite.id(), join.id()], &join, 0);
    leave_waiting(&member.server, &node, std::slice::from_ref(&message));
    for event in [&invite, &message] {
        let answer = node.state_at(event).json;
        assert_eq!(
            json!([answer["status"], answer["missing"]]),
            json!(["not_yet_resolvable", [invite.id()]])
        );
    }
    let path = format!("/_matrix/federation/v1/state_ids/{}?event_id=", escape(&source.room_id));
    let state_ids = |event: &Pdu| member.server.get(&node, &format!("{path}{}", event.id()));
    assert_eq!(state_ids(&invite), Err("404 M_NOT_FOUND".into()));
    assert!(state_ids(&last).is_ok());
}

#[test]
fn replicas_that_name_each_other_cross_a_gap_and_refill_a_lost_disk() {
    let mut source = Source::new();
    let nodes = [Node::new(), Node::new()];
    let names = nodes.each_ref().map(|it| it.name.clone());
    let [mut node, replica] = nodes.map(|node| {
        let other = names.iter().find(|it| **it != node.name).unwrap();
        naming(node, &format!("{},{other}", source.server.name)).with("--replica", other).started()
    });
    [&node, &replica].into_iter().for_each(Node::wait_until_ready);
    source.join(&node, &create(&node, &source));
    source.make(Flaw::RedactedInvite);
    source.make(Flaw::Purged);
    let last = source.say_to(&node);
    eventually(|| replica.state_at(&last).json["sources"] == json!([node.name]));
    let sent = say(&node, &source.room_id)["event_id"].take();

    crate::keeping::replace_disk(&mut node);
    let current = |node: &Node| node.get(&room_path(&source.room_id, "state?assumed=true")).json;
    eventually(|| [&node, &replica].iter().all(|it| current(it)["heads"] == json!([sent])));
    assert_eq!(current(&node)["state_hash"], current(&replica)["state_hash"]);
    assert_eq!(say(&node, &source.room_id)["event"]["prev_events"], json!([sent]));
}

fn naming(node: Node, sources: &str) -> Node {
    node.with("--set", &format!("assume.from={sources}")).with("--set", "assume.patience_s=1")
}

fn node_and_source(is_named: bool) -> (Node, Source) {
    let mut source = Source::new();
    let node = naming(Node::new(), if is_named { &source.server.name } else { "" }).started();
    source.join(&node, &create(&node, &source));
    (node, source)
}

/// A room in which the source's user has power.
fn create(node: &Node, source: &Source) -> String {
    let room_id = node.create_room(json!({"creator": node.user("ada"), "notaries": []}));
    let content = json!({"users": {user_of(source.key()): 100}});
    let levels = json!({"sender": node.user("ada"), "type": POWER_LEVELS, "state_key": "", "content": content});
    assert_eq!(node.in_room(&room_id, "send", levels).status, 200);
    room_id
}

fn say(node: &Node, room_id: &str) -> Value {
    let message = json!({"sender": node.user("ada"), "type": "m.room.message", "content": {}, "txn_id": rand::random::<u64>().to_string()});
    eventually(|| node.in_room(room_id, "send", message.clone()).status == 200);
    node.in_room(room_id, "send", message).json
}

fn timeline(node: &Node, room_id: &str, query: &str) -> Value {
    node.get(&room_path(room_id, &format!("timeline{query}"))).json
}

fn user_of(key: &SigningKey) -> String {
    format!("@sam:{}", key.server())
}

fn as_value(event: &Pdu) -> Value {
    serde_json::from_str(&event.to_json()).unwrap()
}

impl Source {
    fn new() -> Self {
        let line = Arc::new(Mutex::new(Line::default()));
        let shared = line.clone();
        let answer = async move |Path(path): Path<String>,
                                 Query(query): Query<Vec<(String, String)>>| {
            shared.lock().unwrap().answer(&path, &query).map(Json).ok_or((
                StatusCode::NOT_FOUND,
                Json(json!({"errcode": "M_NOT_FOUND", "error": ""})),
            ))
        };
        let routes = Router::new().route("/_matrix/federation/v1/{*path}", any(answer));
        Self { server: Stranger::serving(routes), room_id: String::new(), line }
    }

    fn line(&self) -> MutexGuard<'_, Line> {
        self.line.lock().unwrap()
    }

    fn key(&self) -> &SigningKey {
        self.server.client.signing_key()
    }

    fn join(&mut self, node: &Node, room_id: &str) {
        let join = self.server.make_join(node, room_id, &user_of(self.key())).unwrap();
        self.room_id = room_id.into();
        self.line().events = [export(node, room_id), vec![join.clone()]].concat();
        self.server.send_join(node, &join, true).unwrap();
    }

    /// Adds an event of the user of a key's server.
    fn add(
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

    fn add_template(&self, key: &SigningKey, mut template: Template) -> Pdu {
        let (mut line, sender) = (self.line(), user_of(key));
        let (state, last) = (line.state_before(None), line.events.last().unwrap());
        let mut keys = vec![(POWER_LEVELS, ""), (MEMBER, &sender)];
        keys.extend((template.event_type == MEMBER).then_some(("m.room.join_rules", "")));
        template.auth_events = keys.iter().filter_map(|key| state.get(key).copied()).collect();
        template.prev_events.push(last.id());
        let (depth, origin_server_ts) = (last.depth() + 1, last.origin_server_ts() + 1);
        let template =
            Template { room_id: self.room_id.clone(), sender, depth, origin_server_ts, ..template };
        let event = template.build(RoomVersion::V12).unwrap().sign(key);
        line.events.push(event.clone());
        event
    }

    fn say(&self) -> Pdu {
        self.add(self.key(), "m.room.message", None, json!({"body": "hi"}))
    }

    fn say_to(&self, node: &Node) -> Pdu {
        let message = self.say();
        leave_waiting(&self.server, node, std::slice::from_ref(&message));
        message
    }

    fn make(&self, flaw: Flaw) {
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
    fn assert_followed_by(&self, node: &Node, context: &str) {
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

    fn answer(&mut self, path: &str, query: &[(String, String)]) -> Option<Value> {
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
            "state_ids" => json!({"pdu_ids": state, "auth_chain_ids": chain}),
            "state" => json!({"pdus": copies(&state), "auth_chain": copies(&chain)}),
            "send" => json!({"pdus": {}}),
            _ => return None,
        })
    }
}
