//! The attacker's answers to honest servers: keys, its log, ancestors, templates and welcomes.

use std::collections::HashMap;
use std::future::pending;
use std::sync::Arc;

use axum::Router;
use axum::body::Bytes;
use axum::extract::Query;
use axum::http::{HeaderMap, StatusCode, Uri, header};
use axum::response::{IntoResponse, Response};
use percent_encoding::percent_decode_str;
use rand::Rng;
use roomstate_event::{EventId, Pdu};
use roomstate_node::sync::chunk::Packer;
use serde_json::{Value, json};
use tokio::time::Instant;

use super::deliver::as_json;
use super::forge::{Forge, Parents};
use super::identity::{Identity, Presence};
use super::moves::pick;
use super::{Attacker, Channel, Random};

/// How far ahead an identity claims to be, if it does.
const INVENTED_EVENTS: usize = 2000;
const MOST_LISTED: usize = 32_768;
const PAGE: usize = 100;

/// One request from an honest server.
struct Exchange<'a> {
    attacker: &'a Attacker,
    identity: &'a Identity,
    /// The server that asks, and the ID of its key, if it says so.
    origin: &'a str,
    key_id: &'a str,
    query: HashMap<String, String>,
    body: Bytes,
    random: Random,
}

impl Attacker {
    /// What answers requests to one of the attacker's names.
    pub fn routes(self: &Arc<Self>, identity: usize) -> Router {
        let attacker = self.clone();
        Router::new().fallback(async move |uri: Uri, headers: HeaderMap, body: Bytes| {
            attacker.answer(&attacker.identities[identity], uri, headers, body).await
        })
    }

    async fn answer(
        &self,
        identity: &Identity,
        uri: Uri,
        headers: HeaderMap,
        body: Bytes,
    ) -> Response {
        let authorization = headers.get(header::AUTHORIZATION).and_then(|it| it.to_str().ok());
        let field = |name: &str| authorization?.split_once(name)?.1.split('"').nth(1);
        let (origin, key_id) = (field("origin=").unwrap_or(""), field("key=").unwrap_or(""));
        *self.diary().requests_received.entry(origin.into()).or_default() += 1;
        self.study(identity, origin, Instant::now(), &body);
        let presence = identity.conduct.lock().presence;
        match presence {
            Presence::Answers => {}
            Presence::Silent => pending().await,
            Presence::Gone => return StatusCode::BAD_GATEWAY.into_response(),
        }
        let query = Query::try_from_uri(&uri).map(|Query(query)| query).unwrap_or_default();
        let (attacker, random) = (self, self.fork_random());
        let exchange = Exchange { attacker, identity, origin, key_id, query, body, random };
        let decode = |segment| percent_decode_str(segment).decode_utf8_lossy();
        let path: Vec<_> = uri.path().split('/').skip(1).map(decode).collect();
        let answer = exchange.answer(&Vec::from_iter(path.iter().map(|it| &**it))).await;
        let unknown = json!({"errcode": "M_NOT_FOUND", "error": "no such thing"}).to_string();
        answer.map_or((StatusCode::NOT_FOUND, unknown).into_response(), IntoResponse::into_response)
    }
}

impl Exchange<'_> {
    async fn answer(mut self, path: &[&str]) -> Option<Vec<u8>> {
        let json = match path {
            ["_matrix", "key", "v2", "server", ..] => {
                return Some(self.identity.key_document_for(self.origin)?.json().into());
            }
            ["_matrix", "key", "v2", "query"] => {
                let documents = self.false_documents().into_iter();
                let documents = documents.filter_map(|it| serde_json::from_str::<Value>(&it).ok());
                json!({"server_keys": Vec::from_iter(documents)})
            }
            ["_matrix", "federation", _, endpoint @ ..] => self.answer_matrix(endpoint)?,
            ["_roomstate", ..] if self.identity.conduct.lock().poses_as_synapse => return None,
            ["_roomstate", _, "rooms", _, "heads"] => self.heads(),
            ["_roomstate", _, "rooms", _, "keys"] if !self.false_documents().is_empty() => {
                json!({"documents": self.false_documents(), "is_last": self.random.random::<bool>()})
            }
            ["_roomstate", _, "rooms", _, "log"] => return self.log(),
            ["_roomstate", _, "rooms", _, "packed"] => return Some(self.packed()),
            ["_roomstate", _, "rooms", _, "join"] => return self.welcome().await,
            // It promises to keep copies, and answers all else with noise.
            ["_roomstate", _, "copies"] => json!({}),
            _ => {
                return self
                    .random
                    .random::<bool>()
                    .then(|| self.random.random::<[u8; 32]>().into());
            }
        };
        Some(json.to_string().into())
    }

    fn answer_matrix(&mut self, endpoint: &[&str]) -> Option<Value> {
        let body: Value = serde_json::from_slice(&self.body).unwrap_or_default();
        Some(match endpoint {
            ["send", _] => json!({"pdus": {}}),
            ["event", id] => self.transaction(self.ancestors(vec![id.parse().ok()?], 1)),
            ["backfill", _] => {
                self.transaction(self.ancestors(vec![self.query.get("v")?.parse().ok()?], PAGE))
            }
            ["get_missing_events", _] => {
                let latest = serde_json::from_value(body["latest_events"].clone()).ok()?;
                json!({"events": self.ancestors(latest, PAGE)})
            }
            ["event_auth", _, id] => {
                json!({"auth_chain": self.ancestors(vec![id.parse().ok()?], PAGE)})
            }
            ["make_join", _, user] => self.template(user)?,
            ["send_join", ..] => {
                let old = self.attacker.memory.lock().learnt.clone();
                let state = self.ancestors(old, PAGE);
                json!({"origin": self.identity.name, "state": state, "auth_chain": state})
            }
            ["invite", ..] => {
                let invite = body["event"].to_string();
                let invite = Pdu::parse(invite.as_bytes(), self.attacker.target.version).ok()?;
                let invite = invite.sign(&self.identity.key_for(self.origin));
                self.attacker.memory.lock().learn(vec![invite.clone()]);
                json!({"event": as_json(&invite)})
            }
            _ => return None,
        })
    }

    fn false_documents(&self) -> Vec<String> {
        let documents = self.identity.false_documents(self.origin, &self.attacker.target.victims);
        documents.iter().map(|document| document.json().into()).collect()
    }

    fn ancestors(&self, start: Vec<EventId>, limit: usize) -> Vec<Value> {
        let events = self.attacker.memory.lock().ancestors(start, limit);
        self.attacker.diary().note_deliveries(&self.identity.name, events.iter().map(Pdu::id));
        events.iter().map(as_json).collect()
    }

    fn transaction(&self, pdus: Vec<Value>) -> Value {
        json!({"origin": self.identity.name, "origin_server_ts": 0, "pdus": pdus})
    }

    /// An honest server's answer, with the attacker's log in the place of that server's.
    fn heads(&mut self) -> Value {
        let is_ahead = self.identity.conduct.lock().claims_to_be_ahead;
        let memory = self.attacker.memory.lock();
        let mut heads = Vec::from_iter(memory.log.last().copied());
        heads.extend(is_ahead.then(|| EventId::from_bytes(self.random.random())));
        heads.extend(memory.extremities.first());
        let mut answer = memory.heads_answer.clone().unwrap_or_else(|| json!({}));
        answer["heads"] = json!(heads);
        answer["caught_up"] = true.into();
        answer["epoch"] = 1.into();
        answer["length"] = (memory.log.len() + usize::from(is_ahead) * INVENTED_EVENTS).into();
        answer["digest"] =
            if is_ahead { self.random.random() } else { memory.log.len() as u32 }.into();
        answer["contacts"] = self.attacker.identities.iter().map(|it| &*it.name).take(2).collect();
        answer
    }

    /// Beyond the end of its real log, the attacker lists IDs of events that do not exist.
    fn log(&mut self) -> Option<Vec<u8>> {
        let number = |name: &str| self.query.get(name)?.parse::<usize>().ok();
        let positions = (number("from")?..number("to")?).step_by(number("step")?.max(1));
        let (memory, random) = (self.attacker.memory.lock(), &mut self.random);
        let id_at =
            |at: usize| memory.log.get(at).map_or_else(|| random.random(), |it| *it.as_bytes());
        Some(positions.take(MOST_LISTED).flat_map(id_at).collect())
    }

    fn packed(&self) -> Vec<u8> {
        let (memory, mut packer) = (self.attacker.memory.lock(), Packer::default());
        let ids = self.body.as_chunks().0.iter().map(|id| EventId::from_bytes(*id));
        for event in ids.filter_map(|id| memory.get(&id)) {
            self.attacker.diary().note_deliveries(&self.identity.name, [event.id()]);
            packer.push(event);
        }
        packer.finish()
    }

    /// A template on stale parents, on the attacker's fork, or on nothing real.
    fn template(&mut self, user: &str) -> Option<Value> {
        use Parents::*;
        let parents =
            pick(&[Newest, Old, OwnJoin, OwnLast, NewestAndForged, Missing], &mut self.random);
        let (attacker, key) = (self.attacker, &self.identity.key_for(self.origin));
        let memory = &mut attacker.memory.lock();
        let join = Forge { attacker, memory, key, random: &mut self.random }
            .join_template(user, parents)?;
        let mut template = as_json(&join);
        template.as_object_mut()?.retain(|field, _| field != "hashes" && field != "signatures");
        Some(json!({"room_version": attacker.target.version, "event": template}))
    }

    /// Passes the newcomer's join on to a resident. That welcome is then spoilt, held back or not.
    async fn welcome(mut self) -> Option<Vec<u8>> {
        let Self { attacker, identity, .. } = self;
        let victims = &attacker.target.victims;
        let victim = &victims[self.random.random_range(0..victims.len())];
        let channel = Channel { attacker, identity, victim };
        let newcomer = identity.client_posing_as(self.origin, self.key_id);
        let request = newcomer.put(victim, channel.room_path("join")).bytes(self.body);
        let mut welcome = request.send().await.ok()?.bytes().await.ok()?.to_vec();
        let place = self.random.random_range(0..welcome.len().max(1));
        match self.random.random_range(0..4) {
            0 => *welcome.get_mut(place)? ^= 1,
            1 => welcome.truncate(place),
            2 => pending().await,
            _ => {}
        }
        Some(welcome)
    }
}
