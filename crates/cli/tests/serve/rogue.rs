//! A federation with rogues in it: real servers whose answers a test can watch, hold up and change.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use axum::body::{Body, Bytes, to_bytes};
use axum::extract::{Request, State};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, TryStreamExt};
use parking_lot::Mutex;
use roomstate_event::{EventId, Pdu, RoomVersion, Template};
use roomstate_lab::loopback::{Embedded, copy_folder};
use roomstate_lab::misbehave::{self, Conduct};
use roomstate_protocol::feed::updates::{Message, Messages};
use roomstate_room::Room;
use roomstate_server::Server;
use roomstate_testkit::generate::{GeneratedRoom, Recipe, Shape, generate};
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::harness::{Node, Reply, eventually, resolve, room_path};

/// Servers that mirror one generated room.
pub struct Cast {
    pub room: GeneratedRoom,
    pub honest: Vec<Node>,
    pub rogues: Vec<Rogue>,
    stock: TempDir,
}

pub struct Rogue {
    pub name: String,
    pub script: Arc<Script>,
    /// The listing of its routes.
    routes: String,
    server: Embedded,
    _home: Node,
}

/// What a rogue has been asked, and what it does about it.
#[derive(Default)]
pub struct Script {
    asked: Mutex<Vec<Asked>>,
    tricks: Mutex<Vec<(&'static str, Trick)>>,
    feed_trick: Mutex<Option<FeedTrick>>,
}

type FeedTrick = Arc<dyn Fn(Message) -> Message + Send + Sync>;
type Trick = Arc<dyn Fn(Exchange) -> BoxFuture<'static, Response> + Send + Sync>;

#[derive(Clone)]
pub struct Asked {
    endpoint: String,
    pub query: String,
    pub body: Bytes,
}

/// A request, and the server that would answer it.
pub struct Exchange {
    pub asked: Asked,
    request: Request,
    next: Next,
}

/// A room of `members` users, few of whom have done more than join.
pub fn room_of(members: usize) -> GeneratedRoom {
    let recipe = Recipe::new(Shape::Ordinary, RoomVersion::V12, 0.0001, 1);
    generate(&Recipe { members, state_events: 80 + members * 5 / 4, ..recipe }).unwrap()
}

impl Cast {
    /// A rogue without a conduct is honest until it is given a trick.
    pub fn new(room: GeneratedRoom, honest: usize, rogues: &[Option<Conduct>]) -> Self {
        let stock = stock(&room, room.events.len());
        let mut cast = Self { room, honest: Vec::new(), rogues: Vec::new(), stock };
        let nodes: Vec<_> = (0..honest + rogues.len()).map(|_| Node::new()).collect();
        let names: Vec<_> = nodes.iter().map(|node| node.name.clone()).collect();
        for (number, node) in nodes.into_iter().enumerate() {
            let peers: Vec<_> = names.iter().filter(|it| **it != node.name).cloned().collect();
            let peers = format!("replicas={}", peers.join(","));
            copy_folder(cast.stock.path(), &node.path("data")).unwrap();
            match number.checked_sub(honest) {
                None => cast.honest.push(node.with("--set", &peers).started()),
                Some(rogue) => cast.rogues.push(cast.start_rogue(node, rogues[rogue], &[peers])),
            }
        }
        cast.honest.iter().for_each(Node::wait_until_ready);
        eventually(|| cast.rogues.iter().all(|rogue| rogue.server().is_ready()));
        cast
    }

    /// A server that has only the first events, and hears from nobody.
    pub fn hermit(&self, events: usize, conduct: Option<Conduct>) -> Rogue {
        let node = Node::new();
        copy_folder(stock(&self.room, events).path(), &node.path("data")).unwrap();
        let rogue = self.start_rogue(node, conduct, &[]);
        eventually(|| rogue.server().is_ready());
        rogue
    }

    fn start_rogue(&self, home: Node, conduct: Option<Conduct>, settings: &[String]) -> Rogue {
        let (script, mut listing) = (Arc::<Script>::default(), String::new());
        let server = Embedded::start(&home.name, &home.path("data"), settings, |server, routes| {
            listing = format!("{routes:?}");
            let conduct = conduct.map(|conduct| misbehave::Args::new(conduct, self.lie_at()));
            let routes = conduct.into_iter().fold(routes, |routes, it| it.wrap(server, routes));
            routes.route_layer(from_fn_with_state(script.clone(), intercept))
        });
        Rogue {
            name: home.name.clone(),
            script,
            routes: listing,
            server: server.unwrap(),
            _home: home,
        }
    }

    /// The membership that all liars leave out.
    pub fn lie_at(&self) -> EventId {
        self.room.events.iter().rfind(|event| event.event_type() == "m.room.member").unwrap().id()
    }

    pub fn newcomer(&self, witnesses: &[&String], threshold: usize) -> Node {
        let node = witnesses.iter().fold(Node::new(), |node, name| node.with("--witness", name));
        let node = node.with("--threshold", &threshold.to_string());
        node.with_keys(&self.room.servers.keys()).started()
    }

    pub fn path(&self, rest: &str) -> String {
        room_path(&self.room.manifest.room_id, rest)
    }

    /// Has the room's creator set some state at an honest resident.
    pub fn set_state(&self, event_type: &str, content: Value) -> EventId {
        self.set_entry(event_type, "", content)
    }

    pub fn set_entry(&self, event_type: &str, state_key: &str, content: Value) -> EventId {
        let export = String::from_utf8(self.honest[0].get(&self.path("export")).bytes).unwrap();
        let create = &self.room.events[0];
        let parse = |line: &str| Pdu::parse(line.as_bytes(), create.version()).unwrap();
        let mut room = resolve(&Vec::from_iter(export.lines().map(parse)));
        let mut template = Template {
            room_id: create.room_id().into(),
            sender: create.sender().into(),
            event_type: event_type.into(),
            state_key: Some(state_key.into()),
            content: content.to_string(),
            prev_events: room.heads(),
            ..Template::default()
        };
        let state = room.state_after(&template.prev_events).unwrap();
        template.auth_events =
            room.auth_events_for(state, &template.build(create.version()).unwrap());
        let keys = self.room.servers.signing_keys();
        let key = keys.iter().find(|key| *key.server() == *create.origin()).unwrap();
        let event = template.build(create.version()).unwrap().sign(key);
        self.honest[0].save(std::slice::from_ref(&event));
        event.id()
    }

    pub fn ask_to_join(&self, node: &Node, via: &[&String], until: &str) -> Reply {
        let request = json!({"user": node.user("new"), "via": via, "until": until});
        node.post(&self.path("join"), &request.to_string())
    }

    /// The last status of a join that passes stage 1.
    #[track_caller]
    pub fn join(&self, node: &Node, via: &[&String], until: &str) -> Value {
        let reply = self.ask_to_join(node, via, until);
        assert_eq!(reply.status, 200, "{}", reply.json);
        let text = String::from_utf8(reply.bytes).unwrap();
        serde_json::from_str(text.lines().last().unwrap()).unwrap()
    }

    /// The first status of a join that passes stage 1. It hangs up then, since the
    /// answer to a join that only one resident holds does not end before its history has come.
    #[track_caller]
    pub fn begin_join(&self, node: &Node, via: &[&String]) -> Value {
        let request = json!({"user": node.user("new"), "via": via, "until": "verified"});
        let (code, status) = node.post_and_hang_up(&self.path("join"), &request.to_string());
        assert!(code == 200 && status["error"].is_null(), "{status}");
        status
    }

    /// What an honest resident says of the join in a status.
    pub fn truth(&self, status: &Value) -> Value {
        let path = self.path(&format!("state/{}", status["event_id"].as_str().unwrap()));
        eventually(|| self.honest[0].get(&path).status == 200);
        self.honest[0].get(&path).json
    }

    #[track_caller]
    pub fn assert_right(&self, status: &Value, stage: &str) {
        assert_eq!((&status["stage"], &status["error"]), (&json!(stage), &Value::Null));
        let truth = self.truth(status);
        for field in ["status", "state_hash", "entries"] {
            assert_eq!(status[field], truth[field]);
        }
    }
}

fn stock(generated: &GeneratedRoom, events: usize) -> TempDir {
    let folder = tempfile::tempdir().unwrap();
    let build = |log| {
        let mut room = Room::create(generated.events[0].clone(), log)?;
        generated.events[..events].iter().try_for_each(|event| room.insert(event).map(drop))?;
        Ok(room)
    };
    roomstate_node::preload(folder.path(), generated.servers.keys(), build).unwrap();
    folder
}

impl Rogue {
    pub fn server(&self) -> &Arc<Server> {
        self.server.server()
    }

    /// From now on, `trick` answers the requests for an endpoint.
    pub fn on<Answer: Future<Output = Response> + Send + 'static>(
        &self,
        endpoint: &'static str,
        trick: impl Fn(Exchange) -> Answer + Send + Sync + 'static,
    ) {
        let is_routed =
            ["\"", "/"].iter().any(|it| self.routes.contains(&format!("/{endpoint}{it}")));
        assert!(is_routed, "no request would meet a trick at {endpoint}");
        self.script.tricks.lock().push((endpoint, Arc::new(move |it| trick(it).boxed())));
    }

    /// From now on, `trick` changes each message of its feeds, also of those that are open.
    pub fn on_feeds(&self, trick: impl Fn(Message) -> Message + Send + Sync + 'static) {
        *self.script.feed_trick.lock() = Some(Arc::new(trick));
    }

    /// From now on, its templates have this in one field.
    pub fn offer_with(&self, field: &'static str, value: Value) {
        self.on("make_join", move |exchange| {
            let value = value.clone();
            exchange.changed(async move |bytes| {
                let mut offer: Value = serde_json::from_slice(bytes).unwrap();
                offer["event"][field] = value;
                *bytes = offer.to_string().into();
            })
        });
    }

    /// Gives no template and takes no join before `other` has been asked for `endpoint`.
    pub fn yield_to(&self, other: &Rogue, endpoint: &'static str) {
        for own in ["make_join", "join"] {
            let other = other.script.clone();
            self.on(own, move |exchange| {
                let other = other.clone();
                async move {
                    other.until_asked(endpoint).await;
                    exchange.answer().await
                }
            });
        }
    }
}

impl Script {
    pub fn asked(&self, endpoint: &str) -> Vec<Asked> {
        self.asked.lock().iter().filter(|asked| asked.endpoint == endpoint).cloned().collect()
    }

    pub async fn until_asked(&self, endpoint: &str) {
        while self.asked(endpoint).is_empty() {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    }

    /// Drops all tricks, and all that was asked.
    pub fn start_over(&self) {
        self.tricks.lock().clear();
        self.feed_trick.lock().take();
        self.asked.lock().clear();
    }
}

impl Exchange {
    pub async fn answer(self) -> Response {
        self.next.run(self.request).await
    }

    /// The answer after a change, unless it is an error.
    pub async fn changed(self, change: impl AsyncFnOnce(&mut Vec<u8>)) -> Response {
        let answer = self.answer().await;
        if !answer.status().is_success() {
            return answer;
        }
        let mut bytes = to_bytes(answer.into_body(), usize::MAX).await.unwrap().to_vec();
        change(&mut bytes).await;
        bytes.into_response()
    }

    /// The true feed, which ends once the flag is set.
    pub async fn feed_until(self, has_ended: Arc<AtomicBool>) -> Response {
        let goes_on = move |_: &_| std::future::ready(!has_ended.load(Ordering::Relaxed));
        self.answer()
            .await
            .map(|body| Body::from_stream(body.into_data_stream().take_while(goes_on)))
    }

    /// A feed with each message changed, unless the answer is an error.
    pub async fn feed(
        self,
        mut change: impl FnMut(Message) -> Message + Send + 'static,
    ) -> Response {
        let answer = self.answer().await;
        if !answer.status().is_success() {
            return answer;
        }
        let mut messages = Messages::default();
        let changed = answer.into_body().into_data_stream().map_ok(move |bytes| {
            messages.push(&bytes);
            let whole = std::iter::from_fn(|| messages.pop().unwrap());
            whole.flat_map(|message| change(message).to_bytes()).collect::<Vec<u8>>()
        });
        Body::from_stream(changed).into_response()
    }
}

async fn intercept(State(script): State<Arc<Script>>, request: Request, next: Next) -> Response {
    let (head, body) = request.into_parts();
    let (path, body) = (head.uri.path(), to_bytes(body, usize::MAX).await.unwrap_or_default());
    let last = path.rsplit('/').next().unwrap();
    let endpoint = if path.contains("/make_join/") { "make_join" } else { last };
    let trick = script.tricks.lock().iter().rfind(|(name, _)| *name == endpoint).cloned();
    let query = head.uri.query().unwrap_or_default().into();
    let asked = Asked { endpoint: endpoint.into(), query, body: body.clone() };
    script.asked.lock().push(asked.clone());
    let exchange = Exchange { asked, request: Request::from_parts(head, Body::from(body)), next };
    match trick {
        Some((_, trick)) => trick(exchange).await,
        None if exchange.asked.endpoint == "updates" => {
            let change = move |message| {
                let trick = script.feed_trick.lock().clone();
                trick.into_iter().fold(message, |message, trick| trick(message))
            };
            exchange.feed(change).await
        }
        None => exchange.answer().await,
    }
}
