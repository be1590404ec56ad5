//! A server that writes a room by hand, and tells a Synapse only as much of it as the test wants.
//!
//! It sends nothing by itself, so what Synapse stores does not depend on timing.

use std::collections::HashMap;
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use axum::Router;
use axum::body::Bytes;
use axum::extract::Query;
use axum::http::{StatusCode, Uri, header};
use parking_lot::Mutex;
use roomstate_event::{EventId, Pdu, RoomVersion, SigningKey, Template};
use roomstate_federation::{
    Client, ClientSettings, Identity, KeyDocument, Limits, Listener, now_ms, unescape,
};
use roomstate_room::{MemoryLog, Room};
use serde_json::{Value, json};
use tokio::runtime::Runtime;

const WEEK_MS: i64 = 7 * 86_400_000;

/// The server, with its one room.
pub struct Remote {
    story: Arc<Mutex<Story>>,
    client: Client,
    runtime: Runtime,
}

/// The whole room, and what the server lets out of it.
pub struct Story {
    pub room: Room<MemoryLog>,
    /// The parent of the next event.
    pub head: EventId,
    key: SigningKey,
    /// The answer to `get_missing_events`.
    offered: Vec<EventId>,
    /// The answer to `backfill`.
    pub scrollback: Vec<EventId>,
}

impl Remote {
    /// Starts the server, on which `creator` makes a room and joins it.
    pub fn start(version: RoomVersion, creator: &str) -> Result<Self> {
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
        let inside = runtime.enter();
        let tls = Some(Identity::self_signed("127.0.0.1")?);
        let listener = Listener::bind(([127, 0, 0, 1], 0).into(), tls, Limits::default())?;
        let key = SigningKey::from_seed(&listener.local_addr()?.to_string(), "ed25519:a", [1; 32]);
        let trial = ClientSettings {
            accept_self_signed: true,
            allow_private_addresses: true,
            ..ClientSettings::default()
        };
        let client = Client::new(key.clone(), &trial)?;
        let story = Arc::new(Mutex::new(Story::new(key, version, creator)?));
        let shared = story.clone();
        let routes = Router::new().fallback(async move |uri: Uri, body: Bytes| {
            let (status, body) = match shared.lock().answer(&uri, &body) {
                Ok(answer) => (StatusCode::OK, answer),
                Err(error) => (
                    StatusCode::NOT_FOUND,
                    json!({"errcode": "M_NOT_FOUND", "error": error.to_string()}),
                ),
            };
            (status, [(header::CONTENT_TYPE, "application/json")], body.to_string())
        });
        runtime.spawn(listener.serve(routes, std::future::pending()));
        drop(inside);
        Ok(Self { story, client, runtime })
    }

    /// The room, for as long as the guard is held. Requests wait meanwhile.
    pub fn story(&self) -> parking_lot::MutexGuard<'_, Story> {
        self.story.lock()
    }

    /// Sends an event in a transaction. Of its missing ancestors, only `offered` can be had.
    pub fn push(&self, to: &str, id: EventId, offered: &[EventId]) -> Result<()> {
        let mut story = self.story();
        story.offered = offered.into();
        let body = json!({"origin": story.name(), "origin_server_ts": now_ms(), "pdus": story.json(&[id])?});
        let path =
            format!("/_matrix/federation/v1/send/{}-{}", story.room.len(), &id.to_string()[1..]);
        drop(story);
        let request =
            self.client.put(to, path).json(&body).timeout(std::time::Duration::from_secs(300));
        let reply: Value = self.runtime.block_on(async { request.send().await?.json().await })?;
        anyhow::ensure!(reply["pdus"][id.to_string()]["error"].is_null(), "{reply}");
        Ok(())
    }
}

impl Story {
    fn new(key: SigningKey, version: RoomVersion, creator: &str) -> Result<Self> {
        let sender = format!("@{creator}:{}", key.server());
        let create = Template {
            room_id: format!("!lounge:{}", key.server()),
            event_type: "m.room.create".into(),
            state_key: Some(String::new()),
            content: json!({"creator": sender, "room_version": version}).to_string(),
            sender,
            depth: 1,
            origin_server_ts: now_ms(),
            ..Template::default()
        };
        let create = create.build(version)?.sign(&key);
        let (head, room) = (create.id(), Room::create(create, MemoryLog::default())?);
        let mut story = Self { room, head, key, offered: Vec::new(), scrollback: Vec::new() };
        story.set_membership(creator, creator, "join")?;
        Ok(story)
    }

    /// The server's name.
    pub fn name(&self) -> &str {
        self.key.server()
    }

    /// The ID of one of the server's users.
    pub fn user(&self, localpart: &str) -> String {
        format!("@{localpart}:{}", self.name())
    }

    /// Adds a state event after the head.
    pub fn set(
        &mut self,
        sender: &str,
        (kind, key): (&str, &str),
        content: Value,
    ) -> Result<EventId> {
        let event = self.draft(self.user(sender), (kind, Some(key)), content, &[self.head])?;
        self.add(event.sign(&self.key))
    }

    pub fn set_membership(&mut self, sender: &str, target: &str, new: &str) -> Result<EventId> {
        self.set(sender, ("m.room.member", &self.user(target)), json!({"membership": new}))
    }

    /// Adds a message after the head.
    pub fn say(&mut self, sender: &str) -> Result<EventId> {
        self.say_after(sender, &[self.head])
    }

    pub fn say_after(&mut self, sender: &str, parents: &[EventId]) -> Result<EventId> {
        let content = json!({"msgtype": "m.text", "body": "Hello"});
        let event = self.draft(self.user(sender), ("m.room.message", None), content, parents)?;
        self.add(event.sign(&self.key))
    }

    fn add(&mut self, event: Pdu) -> Result<EventId> {
        self.room.insert(&event)?;
        self.head = event.id();
        Ok(self.head)
    }

    /// An unsigned event that is later than all others, by the clock too.
    fn draft(
        &mut self,
        sender: String,
        (event_type, state_key): (&str, Option<&str>),
        content: Value,
        parents: &[EventId],
    ) -> Result<Pdu> {
        let head = self.room.event(&self.head)?.context("the head is not in the room")?;
        let mut template = Template {
            room_id: self.room.room_id().to_string(),
            sender,
            event_type: event_type.into(),
            state_key: state_key.map(Into::into),
            content: content.to_string(),
            prev_events: parents.into(),
            auth_events: Vec::new(),
            depth: self.room.len() as u64 + 1,
            origin_server_ts: now_ms().max(head.origin_server_ts() + 1),
        };
        let (version, state) = (self.room.version(), self.room.state_after(parents)?);
        template.auth_events = self.room.auth_events_for(state, &template.build(version)?);
        Ok(template.build(version)?)
    }

    fn answer(&mut self, uri: &Uri, body: &[u8]) -> Result<Value> {
        let Query(query) = Query::<HashMap<String, String>>::try_from_uri(uri)?;
        let path = Vec::from_iter(uri.path().split('/').skip(2).map(unescape));
        let at = || anyhow::Ok(query.get("event_id").context("no event_id")?.parse()?);
        Ok(match Vec::from_iter(path.iter().map(|it| &**it))[..] {
            ["key", "v2", "server"] => {
                let document = KeyDocument::publishing(&self.key, &[], now_ms() + WEEK_MS);
                serde_json::from_str(document.context("no key document")?.json())?
            }
            ["federation", _, "send", _] => json!({"pdus": {}}),
            ["federation", _, "make_join", _, user] => {
                let (key, content) = (("m.room.member", Some(user)), json!({"membership": "join"}));
                let join = self.draft(user.into(), key, content, &[self.head])?;
                let join: Value = serde_json::from_str(&join.to_json())?;
                json!({"room_version": self.room.version(), "event": join})
            }
            ["federation", "v2", "send_join", ..] => self.take_join(body)?,
            ["federation", _, "backfill", _] => {
                let pdus = self.json(&self.scrollback.clone())?;
                json!({"origin": self.name(), "origin_server_ts": now_ms(), "pdus": pdus})
            }
            ["federation", _, "get_missing_events", _] => {
                json!({"events": self.json(&self.offered.clone())?})
            }
            ["federation", _, "state_ids", _] => {
                let [state, auth_chain] = self.state_and_chain(at()?)?;
                json!({"pdu_ids": state, "auth_chain_ids": auth_chain})
            }
            ["federation", _, "state", _] => {
                let [state, auth_chain] = self.state_and_chain(at()?)?;
                json!({"pdus": self.json(&state)?, "auth_chain": self.json(&auth_chain)?})
            }
            ["federation", _, "event", id] => {
                json!({"origin": self.name(), "origin_server_ts": now_ms(), "pdus": self.json(&[id.parse()?])?})
            }
            _ => bail!("this server does not answer {uri}"),
        })
    }

    /// In room version 12 it leaves the other members out, so that Synapse makes a faster join.
    fn take_join(&mut self, join: &[u8]) -> Result<Value> {
        let join = self.add(Pdu::parse(join, self.room.version())?)?;
        let [state, auth_chain] = self.state_and_chain(join)?;
        let (mut state, is_faster) = (self.json(&state)?, self.room.version() == RoomVersion::V12);
        state.retain(|event| !is_faster || event["type"] != "m.room.member");
        Ok(json!({
            "origin": self.name(), "state": state, "auth_chain": self.json(&auth_chain)?,
            "members_omitted": is_faster, "servers_in_room": [self.name()],
        }))
    }

    fn state_and_chain(&mut self, before: EventId) -> Result<[Vec<EventId>; 2]> {
        let state = self.room.state_before(&before)?;
        let state = self.room.state_ids(state);
        let auth_chain = self.room.auth_chain_of(&state, |_| false);
        Ok([state, auth_chain])
    }

    fn json(&mut self, ids: &[EventId]) -> Result<Vec<Value>> {
        let json = |id| {
            Ok(serde_json::from_str(&self.room.event(id)?.context("no such event")?.to_json())?)
        };
        ids.iter().map(json).collect()
    }
}
