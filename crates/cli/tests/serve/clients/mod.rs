//! Matrix's client API, as people use it.

mod accounts;
pub mod erased_words;
mod limits;
mod members;
mod own_events;
mod policy_servers;
mod privacy;
mod reading;
mod rooms;
mod site;
mod syncing;
mod troubled_rooms;
mod writing;

use std::collections::BTreeMap;

use roomstate_federation::escape;
use serde_json::{Value, json};

use crate::harness::{Node, Reply, eventually, free_address, try_request};

const V3: &str = "/_matrix/client/v3";
const TOKEN: &str = "the operator's token";
const PASSWORD: &str = "correct horse";
const LISTEN: &str = "client.listen=";

/// One device of a user. It keeps what a client would know from its syncs.
#[derive(Clone, Default)]
struct Person {
    address: String,
    user: String,
    token: String,
    since: Option<String>,
    filter: Option<Value>,
    rooms: BTreeMap<String, KnownRoom>,
}

#[derive(Clone, Default)]
struct KnownRoom {
    section: String,
    timeline: Vec<Value>,
    state: BTreeMap<[String; 2], Value>,
    was_limited: bool,
    status: Value,
}

pub fn with_clients(node: Node) -> Node {
    node.with("--set", &format!("{LISTEN}{}", free_address()))
        .with("--set", &format!("client.registration_token={TOKEN}"))
}

fn server() -> Node {
    with_clients(Node::new()).started()
}

fn text(value: &Value) -> String {
    value.as_str().unwrap_or_else(|| panic!("{value} is no text")).into()
}

fn in_room(room_id: &str, rest: &str) -> String {
    format!("/rooms/{}/{rest}", escape(room_id))
}

/// A route's path. A parameter takes the value whose name begins its own, or else that name.
fn fill(route: &str, values: &[(&str, &String)]) -> String {
    let fill = |part: &str| {
        let value = values
            .iter()
            .find(|it| part.strip_prefix('{').is_some_and(|name| name.starts_with(it.0)));
        escape(value.map_or(part.trim_matches(['{', '}']), |it| it.1)).to_string()
    };
    Vec::from_iter(route.split('/').map(fill)).join("/")
}

/// The first answer without a retry hint.
#[track_caller]
fn definite(mut ask: impl FnMut() -> Reply) -> Reply {
    let mut reply = None;
    eventually(|| !reply.insert(ask()).retry_after);
    reply.unwrap()
}

fn bodies(events: &[Value]) -> Vec<String> {
    events.iter().filter_map(|it| it["content"]["body"].as_str()).map(Into::into).collect()
}

#[track_caller]
fn ok(reply: Reply) -> Value {
    assert_eq!(reply.status, 200, "{}", reply.json);
    reply.json
}

impl Person {
    /// Somebody who is not logged in.
    fn at(node: &Node) -> Self {
        let address = node.arguments.iter().find_map(|it| it.strip_prefix(LISTEN)).unwrap();
        Self { address: address.into(), ..Self::default() }
    }

    #[track_caller]
    fn register(node: &Node, name: &str) -> Self {
        Self::at(node).logged_in(Self::at(node).try_register(name, TOKEN))
    }

    fn try_register(&self, name: &str, token: &str) -> Reply {
        let stage = |auth| {
            self.post("/register", json!({"username": name, "password": PASSWORD, "auth": auth}))
        };
        let first = stage(json!({}));
        if first.status != 401 {
            return first;
        }
        let session = &first.json["session"];
        let second = stage(
            json!({"type": "m.login.registration_token", "token": token, "session": session}),
        );
        if second.status != 401 {
            return second;
        }
        stage(json!({"type": "m.login.dummy", "session": session}))
    }

    fn try_log_in(&self, name: &str, password: &str) -> Reply {
        let identifier = json!({"type": "m.id.user", "user": name});
        self.post(
            "/login",
            json!({"type": "m.login.password", "identifier": identifier, "password": password}),
        )
    }

    #[track_caller]
    fn log_in(node: &Node, name: &str) -> Self {
        Self::at(node).logged_in(Self::at(node).try_log_in(name, PASSWORD))
    }

    #[track_caller]
    fn logged_in(self, reply: Reply) -> Self {
        let reply = ok(reply);
        Self { user: text(&reply["user_id"]), token: text(&reply["access_token"]), ..self }
    }

    fn request(&self, method: &str, whole_path: &str, body: &str) -> Option<Reply> {
        let bearer = format!("Bearer {}", self.token);
        let headers =
            Vec::from_iter((!self.token.is_empty()).then_some(("authorization", &*bearer)));
        try_request(&self.address, method, whole_path, &headers, body)
    }

    fn get(&self, path: &str) -> Reply {
        self.request("GET", &format!("{V3}{path}"), "").unwrap()
    }

    fn post(&self, path: &str, body: Value) -> Reply {
        self.request("POST", &format!("{V3}{path}"), &body.to_string()).unwrap()
    }

    fn put(&self, path: &str, body: Value) -> Reply {
        self.request("PUT", &format!("{V3}{path}"), &body.to_string()).unwrap()
    }

    #[track_caller]
    fn create(&self, request: Value) -> String {
        text(&ok(self.post("/createRoom", request))["room_id"])
    }

    fn try_join(&self, room: &str) -> Reply {
        self.post(&format!("/join/{}", escape(room)), json!({}))
    }

    #[track_caller]
    fn join(&self, room: &str) -> Value {
        ok(self.try_join(room))
    }

    /// Invites, kicks, bans or unbans another user, or leaves.
    #[track_caller]
    fn act(&self, room_id: &str, action: &str, other: &Self) {
        ok(self.post(&in_room(room_id, action), json!({"user_id": other.user})));
    }

    /// The text is the transaction ID too.
    fn try_say(&self, room_id: &str, body: &str) -> Reply {
        let path = in_room(room_id, &format!("send/m.room.message/{}", escape(body)));
        self.put(&path, json!({"msgtype": "m.text", "body": body}))
    }

    #[track_caller]
    fn say(&self, room_id: &str, body: &str) -> String {
        text(&ok(self.try_say(room_id, body))["event_id"])
    }

    #[track_caller]
    fn set(&self, room_id: &str, event_type: &str, content: Value) -> String {
        text(&ok(self.put(&in_room(room_id, &format!("state/{event_type}")), content))["event_id"])
    }

    /// All events that paging gives, in the direction `b` or `f`.
    #[track_caller]
    fn page_through(&self, room_id: &str, direction: &str, from: &str) -> Vec<Value> {
        let (mut events, mut from) = (Vec::new(), Some(from.to_owned()));
        while let Some(token) = from {
            let page = ok(self
                .get(&in_room(room_id, &format!("messages?dir={direction}&limit=3&from={token}"))));
            events.extend(page["chunk"].as_array().unwrap().clone());
            from = page["end"].as_str().map(Into::into);
        }
        events
    }

    /// Syncs once, and takes the answer in as the spec tells a client to.
    #[track_caller]
    fn sync(&mut self, timeout_ms: u32) -> Value {
        let filter = self.filter.clone().unwrap_or(json!({"room": {"timeline": {"limit": 1000}}}));
        let since = self.since.as_ref().map(|it| format!("&since={it}")).unwrap_or_default();
        let query = format!("timeout={timeout_ms}&filter={}{since}", escape(&filter.to_string()));
        let answer = ok(self.get(&format!("/sync?{query}")));
        self.since = Some(text(&answer["next_batch"]));
        for (section, rooms) in answer["rooms"].as_object().unwrap() {
            for (room_id, news) in rooms.as_object().unwrap() {
                let events =
                    |name: &str| news[name]["events"].as_array().cloned().unwrap_or_default();
                let room = self.rooms.entry(room_id.clone()).or_default();
                room.section = section.clone();
                room.was_limited |= news["timeline"]["limited"] == true;
                room.timeline.extend(events("timeline"));
                for event in ["invite_state", "state", "timeline"].into_iter().flat_map(events) {
                    if let Some(key) = event["state_key"].as_str() {
                        room.state.insert([text(&event["type"]), key.into()], event);
                    }
                }
                events("account_data")
                    .into_iter()
                    .for_each(|it| room.status = it["content"].clone());
            }
        }
        answer
    }

    #[track_caller]
    fn sync_until(&mut self, room_id: &str, condition: impl Fn(&KnownRoom) -> bool) -> &KnownRoom {
        eventually(|| {
            self.rooms.get(room_id).is_some_and(&condition) || {
                self.sync(200);
                false
            }
        });
        &self.rooms[room_id]
    }

    #[track_caller]
    fn hear(&mut self, room_id: &str, body: &str) -> &KnownRoom {
        self.sync_until(room_id, |room| bodies(&room.timeline).iter().any(|it| it == body))
    }
}

impl KnownRoom {
    fn content(&self, event_type: &str, state_key: &str) -> Value {
        self.state
            .get(&[event_type.into(), state_key.into()])
            .map_or(Value::Null, |it| it["content"].clone())
    }
}
