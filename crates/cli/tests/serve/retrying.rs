//! Sending an event and creating a room are safe to retry.

use std::fs;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use axum::Router;
use axum::extract::Request;
use axum::middleware::{Next, from_fn};
use roomstate_event::EventId;
use roomstate_lab::loopback::{Embedded, Network, copy_folder};
use roomstate_store::Database;
use serde_json::{Value, json};

use crate::harness::{Node, Reply, eventually, room_path};
use crate::members::event_id;
use crate::redacting::{SECRET, disk_has_secret, has_secret};
use crate::scene::Scene;
use crate::sending::patiently;
use crate::settling::not_now;

const ROOMS: &str = "/_roomstate/v1/rooms";

fn say(node: &Node, room_id: &str, body: &str, txn_id: Option<&str>) -> Reply {
    let (sender, content) = (node.user("alice"), json!({"body": body}));
    let event =
        json!({"sender": sender, "type": "m.room.message", "content": content, "txn_id": txn_id});
    node.in_room(room_id, "send", event)
}

fn copies_of(node: &Node, room_id: &str, body: &str) -> usize {
    let export = String::from_utf8(node.get(&room_path(room_id, "export")).bytes).unwrap();
    export.matches(&format!(r#""body":"{body}""#)).count()
}

fn room_count(node: &Node) -> usize {
    node.get(ROOMS).json["rooms"].as_array().unwrap().len()
}

fn id_in(reply: &Reply, field: &str) -> String {
    reply.json[field].as_str().unwrap_or_else(|| panic!("{}", reply.json)).into()
}

#[test]
fn a_refusal_names_what_it_left_behind_and_a_retry_goes_on_with_that() {
    for txn_id in [Some("first"), None] {
        let [node, mut replica] = Node::replicas();
        let room_id = node.create_room(json!({"creator": node.user("alice")}));
        let new_room = json!({"creator": node.user("alice"), "name": "new", "txn_id": txn_id});
        let create = || node.post(ROOMS, &new_room.to_string());
        replica.kill();
        let refusals = [(); 3].map(|()| (say(&node, &room_id, "once", txn_id), create()));
        // Under a transaction ID no event is made before a replica has its plan.
        let event_id = txn_id.is_none().then(|| id_in(&refusals[0].0, "event_id"));
        assert_eq!(copies_of(&node, &room_id, "once"), event_id.iter().count());
        let new_id = id_in(&refusals[0].1, "room_id");
        for (sent, created) in &refusals {
            sent.assert_error(429, "M_LIMIT_EXCEEDED");
            created.assert_error(429, "M_LIMIT_EXCEEDED");
            assert_eq!(sent.json["event_id"], json!(event_id));
            assert!(event_id.iter().all(|id| id_in(sent, "error").contains(id)));
            assert!(id_in(created, "error").contains(&new_id));
        }

        replica.start();
        eventually(|| {
            let sent = say(&node, &room_id, "once", txn_id);
            assert!(event_id.iter().all(|id| *id == id_in(&sent, "event_id")));
            sent.status == 200
        });
        eventually(|| create().status == 200);
        assert_eq!((copies_of(&node, &room_id, "once"), room_count(&node)), (1, 2));

        // Once it is acknowledged, only a transaction ID makes the same request a retry.
        assert_eq!(say(&node, &room_id, "once", txn_id).status, 200);
        assert_eq!(copies_of(&node, &room_id, "once"), if txn_id.is_some() { 1 } else { 2 });
    }
}

#[test]
fn a_transaction_id_holds_across_a_crash_and_a_lost_disk() {
    for version in ["10", "12"] {
        let [mut node, _replica] = Node::replicas();
        let new_room =
            json!({"creator": node.user("alice"), "room_version": version, "txn_id": "a"});
        let requests = |node: &Node| -> [Value; 3] {
            let mut created = node.post(ROOMS, &new_room.to_string());
            let room_id = id_in(&created, "room_id");
            let mut sent = say(node, &room_id, "once", Some("a"));
            assert_eq!((created.status, sent.status), (200, 200), "{} {}", created.json, sent.json);
            assert_eq!((copies_of(node, &room_id, "once"), room_count(node)), (1, 1));
            [room_id.into(), created.json["events"].take(), sent.json["event_id"].take()]
        };
        let first = requests(&node);
        node.kill();
        node.start();
        node.wait_until_ready();
        assert_eq!(requests(&node), first);

        wipe(&mut node);
        assert_eq!(requests(&node), first);
    }
}

#[test]
fn requests_at_once_make_one_event_and_a_late_retry_undoes_nothing() {
    let mut node = Node::new().started();
    let (alice, new_room) =
        (node.user("alice"), json!({"creator": node.user("alice"), "txn_id": "a"}));
    let ids = std::thread::scope(|scope| {
        let request = || {
            let room_id = node.create_room(new_room.clone());
            (id_in(&say(&node, &room_id, "once", Some("a")), "event_id"), room_id)
        };
        [(); 8].map(|()| scope.spawn(request)).map(|thread| thread.join().unwrap())
    });
    assert!(ids.iter().all(|it| *it == ids[0]) && room_count(&node) == 1);
    let (message, room_id) = &ids[0];
    assert_ne!(&id_in(&say(&node, room_id, "once", Some("b")), "event_id"), message);
    say(&node, room_id, "once", Some("")).assert_error(400, "M_INVALID_PARAM");

    let set_bob = |node: &Node, membership: &str, txn_id: &str| {
        let change = json!({"sender": alice, "user_id": node.user("bob"), "membership": membership, "txn_id": txn_id});
        id_in(&node.in_room(room_id, "membership", change), "event_id")
    };
    let (invite, ban) = (set_bob(&node, "invite", "c"), set_bob(&node, "ban", "d"));
    let redaction =
        json!({"sender": alice, "type": "m.room.redaction", "content": {"redacts": message}});
    assert_eq!(node.in_room(room_id, "send", redaction).status, 200);
    node.kill();
    node.start();
    node.wait_until_ready();
    let length = node.get(&room_path(room_id, "export")).bytes.len();
    assert_eq!([set_bob(&node, "invite", "c"), set_bob(&node, "ban", "d")], [invite, ban]);
    assert_eq!(&id_in(&say(&node, room_id, "once", Some("a")), "event_id"), message);
    assert_eq!(&node.create_room(new_room), room_id);
    assert_eq!(node.get(&room_path(room_id, "export")).bytes.len(), length);
}

/// A replica that can be made to take nothing but rows, so that an event stays without a copy.
struct DeafReplica {
    network: Network,
    is_deaf: Arc<AtomicBool>,
    _server: Embedded,
    home: Node,
}

impl DeafReplica {
    fn with_node() -> (Self, Node) {
        let (home, network) = (Node::new(), Network::new(|_, _| Duration::ZERO).unwrap());
        let node = Node::new().with("--replica", &home.name).with("--set", "limits.gossip_rooms=0");
        let is_deaf = Arc::<AtomicBool>::default();
        let flag = is_deaf.clone();
        let filter = move |request: Request, next: Next| {
            let is_refused =
                flag.load(Ordering::Relaxed) && !request.uri().path().ends_with("/changed");
            async move { if is_refused { not_now() } else { next.run(request).await } }
        };
        let settings = [format!("replicas={}", node.name), network.connect(&home.name).unwrap()];
        let wrap = |_: &_, routes: Router<_>| routes.route_layer(from_fn(filter));
        let _server = Embedded::start(&home.name, &home.path("data"), &settings, wrap).unwrap();
        let node = node.started();
        node.wait_until_ready();
        (Self { network, is_deaf, _server, home }, node)
    }

    fn set_deaf(&self, is_deaf: bool) {
        self.is_deaf.store(is_deaf, Ordering::Relaxed);
        self.network.split(is_deaf.then_some(self.home.name.as_str()));
    }
}

#[test]
fn a_retry_after_a_lost_disk_makes_the_very_event_that_no_replica_had() {
    let (replica, mut node) = DeafReplica::with_node();
    let room_id = node.create_room(json!({"creator": node.user("alice")}));
    replica.set_deaf(true);
    let mut left = Value::Null;
    eventually(|| {
        left = say(&node, &room_id, "once", Some("a")).json["event_id"].take();
        left.is_string()
    });
    node.kill();
    replica.set_deaf(false);
    wipe(&mut node);
    assert_eq!(copies_of(&node, &room_id, "once"), 0);

    event_id(&patiently(|| say(&node, &room_id, "meanwhile", Some("b"))));
    assert_eq!(event_id(&patiently(|| say(&node, &room_id, "other words", Some("a")))), left);
    assert_eq!(copies_of(&node, &room_id, "once"), 1);
}

#[test]
fn a_redaction_erases_the_plan_of_an_event_that_was_never_acknowledged() {
    let (replica, node) = DeafReplica::with_node();
    let room_id = node.create_room(json!({"creator": node.user("alice")}));
    replica.set_deaf(true);
    let mut left = Value::Null;
    eventually(|| {
        left = say(&node, &room_id, SECRET, Some("a")).json["event_id"].take();
        left.is_string()
    });
    assert!(disk_has_secret(&replica.home));
    replica.set_deaf(false);
    let redaction = json!({"sender": node.user("alice"), "type": "m.room.redaction", "content": {"redacts": left}});
    event_id(&patiently(|| node.in_room(&room_id, "send", redaction.clone())));
    eventually(|| !disk_has_secret(&node) && !disk_has_secret(&replica.home));
}

#[test]
fn refusals_under_a_transaction_id_name_one_event_and_a_retry_acknowledges_that() {
    let (replica, node) = DeafReplica::with_node();
    let room_id = node.create_room(json!({"creator": node.user("alice")}));
    replica.set_deaf(true);
    let mut left = Vec::new();
    eventually(|| {
        let refusal = say(&node, &room_id, "once", Some("a"));
        refusal.assert_error(429, "M_LIMIT_EXCEEDED");
        left.extend(refusal.json["event_id"].as_str().map(String::from));
        assert!(left.iter().all(|id| id_in(&refusal, "error").contains(id)));
        left.len() == 3
    });
    replica.set_deaf(false);
    assert_eq!(event_id(&patiently(|| say(&node, &room_id, "once", Some("a")))), left[0]);
    assert_eq!(copies_of(&node, &room_id, "once"), 1);
}

#[test]
fn the_plan_of_a_refused_event_goes_once_that_has_its_copies_although_nobody_retries() {
    let (replica, node) = DeafReplica::with_node();
    let room_id = node.create_room(json!({"creator": node.user("alice")}));
    replica.set_deaf(true);
    eventually(|| say(&node, &room_id, SECRET, Some("a")).json["event_id"].is_string());
    let has_plan = || {
        let files = ["data/server.db", "data/server.db-wal"].map(|it| fs::read(node.path(it)));
        files.iter().flatten().any(|bytes| has_secret(bytes))
    };
    assert!(has_plan());
    replica.set_deaf(false);
    eventually(|| !has_plan());
    assert_eq!(copies_of(&node, &room_id, SECRET), 1);
}

pub fn wipe(node: &mut Node) {
    node.kill();
    let key = fs::read(node.path("data/signing.key")).unwrap();
    fs::remove_dir_all(node.path("data")).and_then(|()| fs::create_dir(node.path("data"))).unwrap();
    fs::write(node.path("data/signing.key"), key).unwrap();
    node.start();
    node.wait_until_ready();
}

#[test]
fn the_transaction_ids_of_a_redacted_message_and_of_a_remote_invite_hold_across_a_lost_disk() {
    let ([mut node, _replica], other) = (Node::replicas(), Node::new().started());
    let (alice, bob) = (node.user("alice"), other.user("bob"));
    let room_id = node.create_room(json!({"creator": alice}));
    let set_bob = |node: &Node, membership: &str| {
        let change = json!({"sender": alice, "user_id": bob, "membership": membership, "txn_id": membership});
        id_in(&node.in_room(&room_id, "membership", change), "event_id")
    };
    let message = id_in(&say(&node, &room_id, "secret", Some("a")), "event_id");
    let invite = set_bob(&node, "invite");
    set_bob(&node, "leave");
    let redaction =
        json!({"sender": alice, "type": "m.room.redaction", "content": {"redacts": message}});
    assert_eq!(node.in_room(&room_id, "send", redaction).status, 200);

    wipe(&mut node);
    assert_eq!(id_in(&say(&node, &room_id, "secret", Some("a")), "event_id"), message);
    assert_eq!(set_bob(&node, "invite"), invite);
    assert_eq!(copies_of(&node, &room_id, "secret"), 0);
}

#[test]
fn requests_at_once_make_one_invite_of_a_remote_user() {
    let (node, other) = (Node::new().started(), Node::new().started());
    let room_id = node.create_room(json!({"creator": node.user("alice")}));
    let invite = json!({"sender": node.user("alice"), "user_id": other.user("bob"), "membership": "invite", "txn_id": "a"});
    other.signal("STOP");
    let ids = std::thread::scope(|scope| {
        let request = || id_in(&node.in_room(&room_id, "membership", invite.clone()), "event_id");
        // Events of one millisecond would be the same.
        let requests = [(); 4].map(|()| {
            std::thread::sleep(std::time::Duration::from_millis(50));
            scope.spawn(request)
        });
        other.signal("CONT");
        requests.map(|thread| thread.join().unwrap())
    });
    assert!(ids.iter().all(|it| *it == ids[0]), "{ids:?}");
}

#[test]
fn a_transaction_id_holds_although_a_repair_has_lost_its_row() {
    let [mut node, _replica] = Node::replicas();
    let room_id = node.create_room(json!({"creator": node.user("alice")}));
    let send = |node: &Node, txn_id| id_in(&say(node, &room_id, txn_id, Some(txn_id)), "event_id");
    let first = ["a", "b", "c"].map(|txn_id| send(&node, txn_id));
    node.kill();
    Database::open(&node.room_file()).unwrap().close().unwrap();
    let row = first[0].parse::<EventId>().unwrap();
    let mut bytes = fs::read(node.room_file()).unwrap();
    // This damages the event's ID wherever it stands, and so in the row of its transaction too.
    while let Some(at) = bytes.windows(32).position(|it| it == row.as_bytes()) {
        bytes[at] ^= 1;
    }
    fs::write(node.room_file(), bytes).unwrap();
    node.start();
    node.wait_until_ready();
    assert_eq!(["a", "b", "c"].map(|txn_id| send(&node, txn_id)), first);
}

fn send_once(scene: &Scene, txn_id: &str) -> String {
    id_in(&try_to_send(scene, txn_id), "event_id")
}

fn try_to_send(scene: &Scene, txn_id: &str) -> crate::harness::Reply {
    let node = &scene.residents[1];
    let event = json!({"sender": scene.admin(1), "type": "m.room.message", "content": {}, "txn_id": txn_id});
    patiently(|| node.in_room(&scene.room_id, "send", event.clone()))
}

/// Has the second resident lose its folder with its key, and join again.
fn lose_the_key(scene: &mut Scene) {
    scene.converge();
    let mut node = scene.residents.pop().unwrap();
    node.kill();
    fs::remove_dir_all(node.path("data")).unwrap();
    node.start();
    scene.join_as_resident(node, 0);
}

#[test]
fn a_transaction_id_holds_although_the_signing_key_has_gone_with_the_disk() {
    let mut scene = Scene::new(2);
    let first = send_once(&scene, "a");
    lose_the_key(&mut scene);
    assert_eq!(send_once(&scene, "a"), first);
}

#[test]
fn a_retry_under_a_key_that_is_newer_than_the_folder_names_its_event_and_makes_no_other() {
    let mut scene = Scene::new(2);
    let [data, old] = ["data", "old"].map(|name| scene.residents[1].path(name));
    scene.residents[1].kill();
    copy_folder(&data, &old).unwrap();
    scene.residents[1].start();
    lose_the_key(&mut scene);
    let first = send_once(&scene, "a");
    scene.converge();
    scene.residents[1].kill();
    fs::remove_dir_all(&data).and_then(|()| fs::rename(&old, &data)).unwrap();
    scene.residents[1].start();
    scene.converge();
    let before = scene.sketch(1).room.len();
    let retry = try_to_send(&scene, "a");
    assert_eq!((retry.status, &retry.json["event_id"]), (409, &json!(first)));
    assert_eq!(scene.sketch(1).room.len(), before, "the retry has made a second event");
    assert_ne!(send_once(&scene, "b"), first);
}

#[test]
fn a_change_back_is_no_retry_although_a_heal_has_left_the_change_unmerged() {
    let scene = Scene::new(1);
    let player = scene.add_player();
    let set_topic = |text| scene.send(0, "m.room.topic", Some(""), json!({"topic": text}));
    let first = set_topic("x");
    let mut sketch = scene.sketch(0);
    sketch.messages(&player, first, 1100);
    let change = set_topic("y");
    scene.deliver(0, &mut sketch);
    assert_eq!(set_topic("y"), change);
    assert_ne!(set_topic("x"), first);
}

#[test]
fn the_retry_of_a_room_adds_no_name_and_makes_no_second_room_after_a_loss() {
    let mut node = crate::catching_up::with_key_outside(Node::new()).started();
    let mut request = json!({"creator": node.user("alice"), "txn_id": "room"});
    let room_id = node.create_room(request.clone());
    let export = node.get(&room_path(&room_id, "export")).bytes;
    request["name"] = json!("another room");
    assert_eq!(node.create_room(request.clone()), room_id);
    assert!(
        node.get(&room_path(&room_id, "export")).bytes == export,
        "the retry has made an event"
    );

    crate::catching_up::wipe(&mut node);
    node.start();
    node.wait_until_ready();
    assert_eq!(node.post(ROOMS, &request.to_string()).status, 503);
    crate::catching_up::accept_loss(&node);
    node.create_room(request);
}
