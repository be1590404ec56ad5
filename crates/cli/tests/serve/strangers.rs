//! Servers that the operator never heard of, played by the test: Matrix servers and liars.

use std::sync::{Arc, Mutex};
use std::time::Instant;

use axum::extract::Path;
use axum::routing::get;
use axum::{Json, Router};
use roomstate_event::{EventId, Keys, Pdu, RoomId, RoomVersion, SigningKey, Template};
use roomstate_federation::{
    Client, ClientError, ClientSettings, Identity, Keyring, Limits, Listener, Request, escape,
};
use roomstate_node::sync::chunk::{Packer, unpack};
use roomstate_protocol::Timers;
use roomstate_testkit::generate::{Recipe, Shape, generate};
use serde_json::{Value, json};
use tokio::runtime::Runtime;

use crate::federating::assert_converge;
use crate::harness::{Node, eventually, free_address, room_path};
use crate::rogue::Cast;

const V1: &str = "/_matrix/federation/v1";

pub struct Stranger {
    pub name: String,
    pub client: Client,
    pub runtime: Runtime,
}

impl Stranger {
    pub fn serving(routes: Router<Keyring>) -> Self {
        Self::listening(|keyring| routes.merge(keyring.routes()).with_state(keyring))
    }

    /// A server with only the routes that `routes` makes, so without honest key endpoints.
    pub fn listening(routes: impl FnOnce(Keyring) -> Router) -> Self {
        let runtime = Runtime::new().unwrap();
        let _inside = runtime.enter();
        let tls = Some(Identity::self_signed("127.0.0.1").unwrap());
        let listener =
            Listener::bind(free_address().parse().unwrap(), tls, Limits::default()).unwrap();
        let name = listener.local_addr().unwrap().to_string();
        let client = trial_client(SigningKey::from_seed(&name, "a", rand::random()));
        let keyring = Keyring::new(client.clone(), Keys::default(), vec![], Box::new(|_, _| ()));
        runtime.spawn(listener.serve(routes(keyring), std::future::pending()));
        Self { name, client, runtime }
    }

    /// A client that signs with another key.
    pub fn as_another(&self, key: SigningKey) -> Client {
        let _inside = self.runtime.enter();
        trial_client(key)
    }

    /// The answer, or the status and `errcode` of a refusal.
    pub fn ask(&self, request: Request) -> Result<Value, String> {
        self.runtime.block_on(async { request.send().await?.json().await }).map_err(|error| {
            match error {
                ClientError::Refused(error) => {
                    format!("{} {}", error.status.as_u16(), error.errcode)
                }
                other => panic!("{other}"),
            }
        })
    }

    /// The whole error of a request that is refused.
    pub fn refusal(&self, request: Request) -> Option<String> {
        self.runtime.block_on(request.send()).err().map(|error| error.to_string())
    }

    /// An answer that is not JSON.
    pub fn fetch(&self, request: Request) -> Result<axum::body::Bytes, ClientError> {
        self.runtime.block_on(async { request.send().await?.bytes().await })
    }

    /// Whether it gets an answer, which need not be JSON.
    pub fn is_answered(&self, request: Request) -> bool {
        self.runtime.block_on(request.send()).is_ok()
    }

    /// The body of the answer, unless it is a refusal.
    pub fn bytes(&self, request: Request) -> Option<Vec<u8>> {
        self.runtime.block_on(async { Some(request.send().await.ok()?.bytes().await.ok()?.into()) })
    }

    pub fn get(&self, node: &Node, path: &str) -> Result<Value, String> {
        self.ask(self.client.get(&node.name, path))
    }

    pub fn make_join(&self, node: &Node, room_id: &str, user: &str) -> Result<Pdu, String> {
        let path = format!("{V1}/make_join/{}/{}?ver=11&ver=12", escape(room_id), escape(user));
        let answer = self.get(node, &path)?;
        let version = serde_json::from_value(answer["room_version"].clone()).unwrap();
        let join = Pdu::from_unhashed_json(answer["event"].to_string().as_bytes(), version);
        Ok(join.unwrap().sign(self.client.signing_key()))
    }

    pub fn send_join(&self, node: &Node, join: &Pdu, omit_members: bool) -> Result<Value, String> {
        let (room_id, id) = (escape(join.room_id()), join.id());
        let path =
            format!("/_matrix/federation/v2/send_join/{room_id}/{id}?omit_members={omit_members}");
        let event: Value = serde_json::from_str(&join.to_json()).unwrap();
        self.ask(self.client.put(&node.name, path).json(&event))
    }

    /// Whether the first stage of a verified join gets its welcome.
    pub fn put_join(&self, node: &Node, join: &Pdu) -> bool {
        let path = format!("/_roomstate/v1/rooms/{}/join", escape(join.room_id()));
        let request = self.client.put(&node.name, path).bytes(join.to_json());
        self.runtime.block_on(request.send()).is_ok()
    }
}

fn trial_client(key: SigningKey) -> Client {
    let (accept_self_signed, allow_private_addresses) = (true, true);
    let trial =
        ClientSettings { accept_self_signed, allow_private_addresses, ..Default::default() };
    Client::new(key, &trial).unwrap()
}

fn forbidden<T>() -> Result<T, String> {
    Err("403 M_FORBIDDEN".into())
}

fn parse_all(events: &Value) -> Vec<Pdu> {
    let parse = |it: &Value| Pdu::parse(it.to_string().as_bytes(), RoomVersion::V12).unwrap();
    events.as_array().unwrap().iter().map(parse).collect()
}

#[test]
fn messages_from_while_history_was_hidden_reach_a_later_server_redacted() {
    let node = Node::new().started();
    let admin = node.user("ada");
    let room_id = node.create_room(json!({"creator": admin}));
    let say_under = |visibility: &str| {
        let content = json!({"history_visibility": visibility});
        let setting = json!({"sender": admin, "type": "m.room.history_visibility", "state_key": "", "content": content});
        let message = json!({"sender": admin, "type": "m.room.message", "content": {"body": "hi"}});
        for event in [setting, message] {
            assert_eq!(node.in_room(&room_id, "send", event).status, 200);
        }
        node.get(&room_path(&room_id, "state")).ids("heads")[0]
    };
    let are_whole_for_a_newcomer = |messages: &[EventId]| -> Vec<bool> {
        let stranger = Stranger::serving(Router::new());
        let join = stranger.make_join(&node, &room_id, &format!("@bo:{}", stranger.name)).unwrap();
        stranger.send_join(&node, &join, true).unwrap();
        let read = |id| stranger.get(&node, &format!("{V1}/event/{id}")).unwrap();
        messages.iter().map(|id| parse_all(&read(id)["pdus"])[0].is_whole()).collect()
    };
    let before = say_under("shared");
    assert_eq!(are_whole_for_a_newcomer(&[before]), [true]);
    let messages = [before, say_under("joined"), say_under("shared")];
    assert_eq!(are_whole_for_a_newcomer(&messages), [true, false, true]);
}

/// Whoever learnt that key later, as every newcomer does, would refuse the event for good.
#[test]
fn a_bad_signature_under_a_key_that_is_yet_to_be_published_is_not_passed_on() {
    let (node, stranger) = (Node::new().started(), Stranger::serving(Router::new()));
    let room_id = node.create_room(json!({"creator": node.user("ada")}));
    let poisoned_join = |user: &str| {
        let join = stranger.make_join(&node, &room_id, &format!("@{user}:{}", stranger.name));
        join.unwrap().sign(&SigningKey::from_seed(&stranger.name, "later", [0; 32]))
    };
    let handed_over = poisoned_join("bo");
    stranger.send_join(&node, &handed_over, true).unwrap();
    let pushed = poisoned_join("cy");
    let pdus = json!({"pdus": [serde_json::from_str::<Value>(&pushed.to_json()).unwrap()]});
    stranger.ask(stranger.client.put(&node.name, format!("{V1}/send/1")).json(&pdus)).unwrap();
    for event in [handed_over, pushed] {
        let copies = stranger.get(&node, &format!("{V1}/event/{}", event.id())).unwrap();
        let copy = parse_all(&copies["pdus"]).remove(0);
        assert_eq!(Vec::from_iter(copy.signatures().map(|it| it.key_id)), ["ed25519:a"]);
    }
}

#[test]
fn only_servers_in_the_room_may_read_it() {
    // An ACL knows no ports, and may not deny its own server.
    let mut node = Node::new();
    node.name = node.name.replace("127.0.0.1", "localhost");
    let (node, stranger) = (node.started(), Stranger::serving(Router::new()));
    let (admin, user) = (node.user("ada"), format!("@bo:{}", stranger.name));
    let room_id = node.create_room(json!({"creator": admin}));
    let head = node.get(&room_path(&room_id, "state")).ids("heads")[0];
    let room = escape(&room_id);
    let reads = |head: EventId| {
        [
            format!("{V1}/event/{head}"),
            format!("{V1}/state/{room}?event_id={head}"),
            format!("{V1}/state_ids/{room}?event_id={head}"),
            format!("{V1}/event_auth/{room}/{head}"),
            format!("{V1}/backfill/{room}?v={head}&limit=5"),
            format!("/_roomstate/v1/rooms/{room}/heads"),
        ]
    };
    let try_at = |head| reads(head).map(|path| stranger.get(&node, &path).map(drop)).to_vec();
    let try_all = || try_at(head);
    let refused = [vec![Err("404 M_NOT_FOUND".into())], vec![forbidden(); 5]].concat();
    assert_eq!(try_all(), refused);
    for path in ["gossip", "log?from=0&to=9&step=1"] {
        assert_eq!(
            stranger.get(&node, &format!("/_roomstate/v1/rooms/{room}/{path}")),
            forbidden()
        );
    }
    let listing = stranger.get(&node, "/_roomstate/v1/rooms?after=&seen=0").unwrap();
    assert_eq!(listing["creates"], json!([]));

    let join = stranger.make_join(&node, &room_id, &user).unwrap();
    stranger.send_join(&node, &join, true).unwrap();
    assert_eq!(try_all(), vec![Ok(()); 6]);

    let acl = json!({"allow": ["*"], "deny": ["127.0.0.?"]});
    let acl =
        json!({"sender": admin, "type": "m.room.server_acl", "state_key": "", "content": acl});
    assert_eq!(node.in_room(&room_id, "send", acl).status, 200);
    let later = json!({"sender": admin, "type": "m.room.message", "content": {}});
    assert_eq!(node.in_room(&room_id, "send", later).status, 200);
    assert_eq!(try_at(node.get(&room_path(&room_id, "state")).ids("heads")[0]), refused);
    // It may still read the ACL's ancestors, to learn that it is out.
    assert_eq!(try_all(), [vec![Ok(()); 5], vec![forbidden()]].concat());
    assert_eq!(stranger.make_join(&node, &room_id, &user).map(drop), forbidden());
}

#[test]
fn messages_come_redacted_if_history_is_hidden_or_somebody_with_the_right_has_redacted_them() {
    let (node, stranger) = (Node::new().started(), Stranger::serving(Router::new()));
    let (admin, user) = (node.user("ada"), format!("@bo:{}", stranger.name));
    let room_id = node.create_room(json!({"creator": admin}));
    let send = |event_type: &str, state_key: Option<&str>, content: Value| {
        let event = json!({"sender": admin, "type": event_type, "state_key": state_key, "content": content});
        node.in_room(&room_id, "send", event).json["event_id"].as_str().unwrap().to_owned()
    };
    let say = || send("m.room.message", None, json!({"body": "Hello"}));
    let show =
        |it: &str| send("m.room.history_visibility", Some(""), json!({"history_visibility": it}));
    let mut expected = vec![(say(), true)];
    for (visibility, is_visible) in
        [("invited", false), ("world_readable", true), ("joined", false)]
    {
        show(visibility);
        expected.push((say(), is_visible));
    }
    expected.push((send("m.room.topic", Some(""), json!({"topic": "State is needed"})), true));
    let join = stranger.make_join(&node, &room_id, &user).unwrap();
    stranger.send_join(&node, &join, true).unwrap();

    let (kept, taken_back) = (say(), say());
    let head = send("m.room.redaction", None, json!({"redacts": taken_back}));
    let presumptuous = Template {
        room_id: room_id.clone(),
        sender: user,
        event_type: "m.room.redaction".into(),
        content: json!({"redacts": kept}).to_string(),
        prev_events: vec![head.parse().unwrap()],
        auth_events: vec![join.id()],
        ..Template::default()
    };
    let presumptuous =
        presumptuous.build(RoomVersion::V12).unwrap().sign(stranger.client.signing_key());
    node.save(std::slice::from_ref(&presumptuous));
    assert_eq!(node.state_at(&presumptuous).json["status"], "accepted");
    expected.extend([(kept, true), (taken_back, false)]);

    let room = escape(&room_id);
    let history = stranger.get(&node, &format!("{V1}/backfill/{room}?v={head}&limit=99")).unwrap();
    let gap = json!({"earliest_events": [], "latest_events": [head], "limit": 99});
    let missing = stranger.client.post(&node.name, format!("{V1}/get_missing_events/{room}"));
    let missing = stranger.ask(missing.json(&gap)).unwrap();
    for (id, is_whole) in expected {
        let single = stranger.get(&node, &format!("{V1}/event/{id}")).unwrap();
        for events in [&single["pdus"], &history["pdus"], &missing["events"]] {
            let copy = parse_all(events).into_iter().find(|it| it.id().to_string() == id);
            assert_eq!(copy.unwrap().is_whole(), is_whole, "{id}");
        }
    }
}

#[test]
fn a_rejected_event_s_auth_chain_shows_no_hidden_message() {
    let node = Node::new().started();
    let room_id = node.create_room(json!({"creator": node.user("ada")}));
    let send = |event_type: &str, state_key: Option<&str>, content: Value| {
        let event = json!({"sender": node.user("ada"), "type": event_type, "state_key": state_key, "content": content});
        node.in_room(&room_id, "send", event).json["event_id"].as_str().unwrap().parse().unwrap()
    };
    send("m.room.history_visibility", Some(""), json!({"history_visibility": "joined"}));
    let hidden = send("m.room.message", None, json!({"body": "secret"}));
    let member = crate::attacker::Attacker::new(&room_id);
    let join = member.join(&node);
    let citing = member.sign(member.draft(&[join.id()], &[join.id(), hidden], 0));
    member.send_all(&node, &[citing.clone(), member.message(&[citing.id()], &join, 0)]);
    let path = format!("{V1}/event_auth/{}/{}", escape(&room_id), citing.id());
    let chain = member.server.get(&node, &path).unwrap().to_string();
    assert!(chain.contains(&member.user()) && !chain.contains("secret"), "{chain}");
}

#[test]
fn a_join_gets_a_closed_auth_chain_or_matrix_s_error() {
    let (node, stranger) = (Node::new().started(), Stranger::serving(Router::new()));
    let (admin, user) = (node.user("ada"), format!("@bo:{}", stranger.name));
    let make_join = |room_id: &str, user: &str| stranger.make_join(&node, room_id, user);
    let closed = node.create_room(json!({"creator": admin, "join_rule": "invite"}));
    assert_eq!(make_join(&closed, &user).map(drop), forbidden());
    let old = node.create_room(json!({"creator": admin, "room_version": "10"}));
    assert_eq!(make_join(&old, &user).map(drop), Err("400 M_INCOMPATIBLE_ROOM_VERSION".into()));

    // Without a name its two members would be sent as its heroes.
    let room_id = node.create_room(json!({"creator": admin, "name": "Named"}));
    assert_eq!(make_join(&room_id, &node.user("eve")).map(drop), forbidden());
    node.in_room(&room_id, "membership", json!({"user_id": node.user("cy"), "membership": "join"}));
    for omit_members in [true, false, true, false] {
        let join = make_join(&room_id, &user).unwrap();
        assert_eq!(stranger.send_join(&node, &join.unsigned_copy(), true), forbidden());
        let answer = stranger.send_join(&node, &join, omit_members).unwrap();
        let (state, chain) = (parse_all(&answer["state"]), parse_all(&answer["auth_chain"]));
        let complete = node.state_at(&join).json["entries"] == state.len();
        assert_eq!((complete, &answer["members_omitted"]), (!omit_members, &json!(omit_members)));
        for cited in state.iter().chain(&chain).chain([&join]).flat_map(Pdu::auth_events) {
            assert!(chain.iter().chain(&state).any(|event| event.id() == *cited));
        }
    }

    // The template is from before the ban, so the join itself would be accepted.
    let backdated = make_join(&room_id, &user).unwrap();
    let ban = json!({"sender": admin, "user_id": user, "membership": "ban"});
    assert_eq!(node.in_room(&room_id, "membership", ban).status, 200);
    assert_eq!(stranger.send_join(&node, &backdated, true), forbidden());
    assert_eq!(make_join(&room_id, &user).map(drop), forbidden());
}

#[test]
fn replicas_that_stall_or_forge_cost_only_time() {
    let room = generate(&Recipe::new(Shape::Harbor, RoomVersion::V12, 0.003, 7)).unwrap();
    let mut cast = Cast::new(room, 2, &[None, None]);
    let (room_id, keys) = (RoomId::from(&*cast.room.manifest.room_id), cast.room.servers.keys());
    let [staller, forger] = &cast.rogues[..] else { panic!() };
    cast.honest.iter_mut().for_each(Node::kill);
    cast.rogues.iter().for_each(|rogue| rogue.script.start_over());
    staller.on("packed", |_| std::future::pending());
    forger.on("packed", move |exchange| {
        let room_id = room_id.clone();
        exchange.changed(async move |bytes| {
            let (events, mut packer) =
                (unpack(bytes, RoomVersion::V12, &room_id), Packer::default());
            events.unwrap().iter().for_each(|event| packer.push(&event.unsigned_copy()));
            *bytes = packer.finish();
        })
    });
    let (mut honest, node) = (cast.honest.remove(1), cast.honest.remove(0));
    std::fs::remove_dir_all(node.path("data")).unwrap();
    let node = node.with_keys(&keys).started();
    eventually(|| cast.rogues.iter().all(|rogue| !rogue.script.asked("packed").is_empty()));
    assert_eq!(crate::federating::resolved(&node), 1);
    assert_eq!(node.get("/ready").status, 503);

    honest.start();
    assert_converge(&[node], &cast.room.events);
}

#[test]
fn a_welcome_needs_the_join_to_be_signed_by_its_origin() {
    let node = Node::new().started();
    let [stranger, other] = [(); 2].map(|()| Stranger::serving(Router::new()));
    let room_id = node.create_room(json!({"creator": node.user("ada")}));
    let join = stranger.make_join(&node, &room_id, &format!("@bo:{}", stranger.name)).unwrap();
    let forger = SigningKey::from_seed(&stranger.name, "a", rand::random());
    assert!(!stranger.put_join(&node, &join.unsigned_copy()));
    assert!(!stranger.put_join(&node, &join.unsigned_copy().sign(&forger)));
    assert!(!other.put_join(&node, &join.sign(other.client.signing_key())));
    assert!(stranger.put_join(&node, &join));
}

#[test]
fn joins_that_are_under_way_together_merge_all_the_heads_that_they_find() {
    // On one choice of twenty parents, they would leave 192.
    let heads = heads_after_joins(1);
    assert!(heads < 150, "{heads} heads");
    // So many handshakes may take long enough for the chosen heads to settle.
    let (began, heads) = (Instant::now(), heads_after_joins(200));
    assert!(heads < 150 || began.elapsed() >= Timers::DEFAULT.parents.settling, "{heads} heads");
}

/// 200 users join side by side, and then 12 more. Of the 200, the operator posts all but the first `handshakes`.
fn heads_after_joins(handshakes: usize) -> usize {
    let (node, stranger) = (Node::new().started(), Stranger::serving(Router::new()));
    let room_id = node.create_room(json!({"creator": node.user("ada")}));
    let join = |number: usize| {
        stranger.make_join(&node, &room_id, &format!("@u{number}:{}", stranger.name)).unwrap()
    };
    let heads = || node.get(&room_path(&room_id, "state")).ids("heads").len();
    let joins = Vec::from_iter((0..200).map(join));
    assert!(joins[..handshakes].iter().all(|join| stranger.put_join(&node, join)));
    if handshakes < joins.len() {
        node.save(&joins[handshakes..]);
    }
    assert_eq!(heads(), 200);
    // They ask at once, since a head is left to one template for only half a second.
    let together: Vec<_> = std::thread::scope(|scope| {
        let asking = Vec::from_iter((200..212).map(|number| scope.spawn(move || join(number))));
        asking.into_iter().map(|it| it.join().unwrap()).collect()
    });
    assert!(together.iter().all(|join| stranger.put_join(&node, join)));
    heads()
}

#[test]
fn a_server_outside_the_room_is_not_offered_its_gossip() {
    let node = Node::new().started();
    let admin = node.user("ada");
    let room_id = node.create_room(json!({"creator": admin}));
    let (head, room) = (node.get(&room_path(&room_id, "state")).ids("heads")[0], escape(&room_id));
    let asked = Arc::new(Mutex::new(Vec::new()));
    let count = |endpoint: &str| asked.lock().unwrap().iter().filter(|it| *it == endpoint).count();
    let log = asked.clone();
    let answer = async move |Path((_, endpoint)): Path<(String, String)>| {
        log.lock().unwrap().push(endpoint);
        let (heads, contacts) = ([head], [""; 0]);
        Json(
            json!({"heads": heads, "caught_up": true, "contacts": contacts, "epoch": 0, "length": 1, "digest": 0}),
        )
    };
    let stranger =
        Stranger::serving(Router::new().route("/_roomstate/v1/rooms/{room}/{what}", get(answer)));
    let user = format!("@bo:{}", stranger.name);

    // A copy whose parents are lacking is no way to become a contact.
    let orphan = Template {
        room_id: room_id.clone(),
        sender: user.clone(),
        event_type: "m.room.message".into(),
        content: "{}".into(),
        prev_events: vec![EventId::from_bytes([7; 32])],
        ..Template::default()
    };
    let orphan = orphan.build(RoomVersion::V12).unwrap().sign(stranger.client.signing_key());
    let copy = stranger.client.post(&node.name, "/_roomstate/v1/copies?with_past=true");
    assert_eq!(stranger.ask(copy.bytes(orphan.to_json())), forbidden());
    assert_eq!((count("heads"), count("gossip")), (0, 0));

    stranger.send_join(&node, &stranger.make_join(&node, &room_id, &user).unwrap(), true).unwrap();
    let compare =
        || stranger.get(&node, &format!("/_roomstate/v1/rooms/{room}/heads?newest={head}"));
    compare().unwrap();
    eventually(|| count("gossip") > 0);

    let ban = json!({"sender": admin, "type": "m.room.member", "state_key": user, "content": {"membership": "ban"}});
    assert_eq!(node.in_room(&room_id, "send", ban).status, 200);
    eventually(|| compare() == forbidden());
    // The node's visits to a server that is still in the room show that rounds go by.
    let visits = Arc::new(Mutex::new(0));
    let (counter, banned) = (visits.clone(), stranger.name.clone());
    let visit = async move || {
        *counter.lock().unwrap() += 1;
        Json(
            json!({"heads": [head], "caught_up": true, "contacts": [banned], "epoch": 0, "length": 1, "digest": 0}),
        )
    };
    let member =
        Stranger::serving(Router::new().route("/_roomstate/v1/rooms/{room}/heads", get(visit)));
    let join = member.make_join(&node, &room_id, &format!("@cy:{}", member.name)).unwrap();
    member.send_join(&node, &join, true).unwrap();
    member.get(&node, &format!("/_roomstate/v1/rooms/{room}/heads?newest={head}")).unwrap();
    let requests_after = |more_visits| {
        let wanted = *visits.lock().unwrap() + more_visits;
        eventually(|| *visits.lock().unwrap() >= wanted);
        (count("heads"), count("gossip"))
    };
    assert_eq!(requests_after(2), requests_after(4));
}
