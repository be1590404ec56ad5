//! A hostile server that a test plays: it writes any event, and delivers it by any path.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use axum::extract::{Path, Query};
use axum::routing::{get, post};
use axum::{Json, Router};
use futures::FutureExt;
use parking_lot::Mutex;
use roomstate_event::{EventId, Pdu, RoomVersion, SigningKey, Template};
use roomstate_federation::{Gossip, Keyring, Signed, Validation, escape};
use roomstate_node::sync::chunk::Packer;
use serde_json::{Value, json};

use crate::abusing::{export, send};
use crate::admitting::holds;
use crate::harness::{Node, eventually, lines, room_path};
use crate::strangers::Stranger;

type Stock = Arc<Mutex<Vec<Pdu>>>;

/// What an attacker's answers to `heads` name, and how many of them it has given.
#[derive(Default)]
pub struct Hearsay {
    pub contacts: Vec<String>,
    pub answers: usize,
    /// Whether it leaves every request for the events behind those answers hanging.
    pub stalls: bool,
    /// An event that it never gets as far as sending, like a link that is too slow.
    pub stalls_at: Option<EventId>,
}

/// A server that hands out whatever the test has put into its stock.
pub struct Attacker {
    pub server: Stranger,
    room_id: String,
    pub stock: Stock,
    pub hearsay: Arc<Mutex<Hearsay>>,
}

/// Every endpoint from which a server takes events, answered from the stock.
fn serve_stock(stock: &Stock, hearsay: Arc<Mutex<Hearsay>>) -> Router<Keyring> {
    let [for_heads, for_log, for_packed, for_backfill, for_event] = [(); 5].map(|()| stock.clone());
    let conduct = hearsay.clone();
    let heads = async move || {
        let stock = for_heads.lock();
        let (heads, length) = (Vec::from_iter(stock.last().map(Pdu::id)), stock.len());
        let (epoch, mut hearsay) = (rand::random::<u32>(), hearsay.lock());
        hearsay.answers += 1;
        Json(json!({
            "heads": heads, "caught_up": true, "contacts": hearsay.contacts,
            "epoch": epoch, "length": length, "digest": 0,
        }))
    };
    let log = async move |Query(query): Query<HashMap<String, usize>>| {
        let stock = for_log.lock();
        let part = stock.iter().take(query["to"]).skip(query["from"]).step_by(query["step"]);
        Vec::from_iter(part.flat_map(|event| *event.id().as_bytes()))
    };
    let packed = async move |request: Signed| {
        if conduct.lock().stalls {
            std::future::pending::<()>().await;
        }
        let asked = HashSet::<&[u8; 32]>::from_iter(request.body.as_chunks().0);
        let is_asked = |event: &&Pdu| asked.contains(event.id().as_bytes());
        // A real server ends a chunk early too, once it is large.
        let mut bytes = 0;
        let fits = |event: &&Pdu| {
            bytes += event.content().len();
            bytes < 2 << 20
        };
        let events =
            Vec::from_iter(for_packed.lock().iter().filter(is_asked).take_while(fits).cloned());
        if events.iter().any(|event| conduct.lock().stalls_at == Some(event.id())) {
            std::future::pending::<()>().await;
        }
        pack(events.iter())
    };
    let backfill = async move |Query(query): Query<Vec<(String, String)>>| {
        let stock = for_backfill.lock();
        let is_asked = |event: &Pdu| query.contains(&("v".into(), event.id().to_string()));
        let end = stock.iter().rposition(is_asked).map_or(stock.len(), |last| last + 1);
        as_transaction(stock[end.saturating_sub(100)..end].iter())
    };
    let event = async move |Path(id): Path<EventId>| {
        as_transaction(for_event.lock().iter().filter(|event| event.id() == id))
    };
    Router::new()
        .route("/_roomstate/v1/rooms/{room}/heads", get(heads))
        .route("/_roomstate/v1/rooms/{room}/log", get(log))
        .route("/_roomstate/v1/rooms/{room}/packed", post(packed))
        .route("/_matrix/federation/v1/backfill/{room}", get(backfill))
        .route("/_matrix/federation/v1/event/{id}", get(event))
}

/// Tells siblings apart. Among thousands, random numbers would now and then make one event twice.
fn unique_number() -> u32 {
    static NEXT: AtomicU32 = AtomicU32::new(1_000_000_000);
    NEXT.fetch_add(1, Ordering::Relaxed)
}

fn pack<'a>(events: impl Iterator<Item = &'a Pdu>) -> Vec<u8> {
    let mut packer = Packer::default();
    events.for_each(|event| packer.push(event));
    packer.finish()
}

fn as_transaction<'a>(events: impl Iterator<Item = &'a Pdu>) -> Json<Value> {
    let pdus = events.map(|event| serde_json::from_str::<Value>(&event.to_json()).unwrap());
    Json(json!({"pdus": Vec::from_iter(pdus)}))
}

impl Attacker {
    pub fn new(room_id: &str) -> Self {
        Self::serving(room_id, Router::new())
    }

    /// One with further routes.
    pub fn serving(room_id: &str, routes: Router<Keyring>) -> Self {
        let (stock, hearsay) = (Stock::default(), Arc::<Mutex<Hearsay>>::default());
        let server = Stranger::serving(serve_stock(&stock, hearsay.clone()).merge(routes));
        Self { server, room_id: room_id.into(), stock, hearsay }
    }

    /// Has the node compare forward extremities with it until that has happened several times.
    pub fn be_compared_with(&self, node: &Node) {
        let wanted = self.hearsay.lock().answers + 8;
        eventually(|| {
            let path = self.path(&format!("heads?newest={}", EventId::from_bytes([7; 32])));
            self.server.is_answered(self.server.client.get(&node.name, path));
            self.hearsay.lock().answers >= wanted
        });
    }

    pub fn user(&self) -> String {
        format!("@eve:{}", self.server.name)
    }

    /// A join that the room has yet to get.
    pub fn make_join(&self, node: &Node) -> Pdu {
        self.server.make_join(node, &self.room_id, &self.user()).unwrap()
    }

    pub fn join(&self, node: &Node) -> Pdu {
        let join = self.make_join(node);
        self.server.send_join(node, &join, true).unwrap();
        join
    }

    /// A join with the `auth_events` that the node would give it, on another parent.
    pub fn join_on(&self, node: &Node, parent: EventId) -> Pdu {
        let join = self.make_join(node);
        self.sign(Template {
            event_type: "m.room.member".into(),
            state_key: Some(self.user()),
            content: join.content().into(),
            ..self.draft(&[parent], join.auth_events(), 0)
        })
    }

    pub fn draft(
        &self,
        prev_events: &[EventId],
        auth_events: &[EventId],
        bytes: usize,
    ) -> Template {
        Template {
            room_id: self.room_id.clone(),
            sender: self.user(),
            event_type: "m.room.message".into(),
            content: json!({"n": unique_number(), "body": "x".repeat(bytes)}).to_string(),
            prev_events: prev_events.into(),
            auth_events: auth_events.into(),
            ..Template::default()
        }
    }

    pub fn sign(&self, template: Template) -> Pdu {
        template.build(RoomVersion::V12).unwrap().sign(self.server.client.signing_key())
    }

    pub fn message(&self, prev_events: &[EventId], join: &Pdu, bytes: usize) -> Pdu {
        self.sign(self.draft(prev_events, &[join.id()], bytes))
    }

    /// Rejected events: large power levels, a merge of old events, and one under a secret key.
    pub fn junk(&self, node: &Node) -> Vec<Pdu> {
        let all = Vec::from_iter(export(node, &self.room_id).iter().map(Pdu::id));
        let head = &all[all.len() - 1..];
        let power_levels = Template {
            event_type: "m.room.power_levels".into(),
            state_key: Some(String::new()),
            ..self.draft(head, &[], 50_000)
        };
        let secret = SigningKey::from_seed(&self.server.name, "secret", rand::random());
        vec![
            self.draft(head, &[], 0).build(RoomVersion::V12).unwrap().sign(&secret),
            self.sign(self.draft(&all[..all.len().min(20)], &[], 0)),
            self.sign(power_levels),
        ]
    }

    pub fn path(&self, endpoint: &str) -> String {
        room_path(&escape(&self.room_id).to_string(), endpoint)
    }

    pub fn push(&self, node: &Node, events: &[Pdu]) {
        let _ = send(&self.server, node, events);
        self.copy(node, events);
        events.iter().for_each(|event| drop(self.server.send_join(node, event, true)));
    }

    /// Sends transactions, each until it is taken.
    pub fn send_all(&self, node: &Node, events: &[Pdu]) {
        events.chunks(50).for_each(|part| eventually(|| send(&self.server, node, part).is_ok()));
    }

    pub fn offer(&self, node: &Node, events: &[Pdu]) {
        let request = self.server.client.post(&node.name, self.path("offer"));
        self.server.is_answered(request.bytes(pack(events.iter())));
    }

    pub fn copy(&self, node: &Node, events: &[Pdu]) {
        let copies = self.server.client.post(&node.name, "/_roomstate/v1/copies");
        self.server.is_answered(copies.bytes(lines(events).trim_end().to_owned()));
    }

    /// From now on, whoever asks gets these events.
    pub fn offer_ancestors(&self, events: &[Pdu]) {
        *self.stock.lock() = events.into();
    }

    /// A mesh without links, which ignores what it hears.
    pub fn start_gossip(&self) -> Gossip {
        let _inside = self.server.runtime.enter();
        let ignore = |_| async { Validation::Ignore }.boxed();
        Gossip::start(self.server.client.clone(), self.path("gossip"), ignore)
    }

    /// Publishes the events until the node holds the last one.
    pub fn gossip(&self, node: &Node, events: &[Pdu]) {
        let gossip = self.start_gossip();
        let mut last = events[events.len() - 1].clone();
        eventually(|| {
            gossip.dial(gossip.permit(&node.name));
            // A mesh takes each message only once, so every try has another second signature.
            last = last.sign(&SigningKey::from_seed("other.example", "a", rand::random()));
            let events = events[..events.len() - 1].iter().chain([&last]);
            gossip.publish([vec![0], pack(events)].concat());
            holds(node, &last)
        });
    }

    /// Claims to have more than the node, until the node holds the last of the events.
    pub fn be_pulled_from(&self, node: &Node, events: &[Pdu]) {
        *self.stock.lock() = events.into();
        let last = &events[events.len() - 1];
        eventually(|| {
            let path = self.path(&format!("heads?newest={}", last.id()));
            self.server.is_answered(self.server.client.get(&node.name, path));
            holds(node, last)
        });
        self.stock.lock().clear();
    }

    /// Sends the bait, which cites the last of the events, and gives them all to whoever asks.
    pub fn answer_backfill(&self, node: &Node, bait: &Pdu, events: &[Pdu]) {
        *self.stock.lock() = events.into();
        let _ = send(&self.server, node, std::slice::from_ref(bait));
        eventually(|| holds(node, bait));
        self.stock.lock().clear();
    }
}
