//! Only replicas hold required copies or delay readiness, whatever other servers do.

use std::fs;
use std::time::{Duration, Instant};

use roomstate_event::Keys;
use roomstate_lab::loopback::Network;
use roomstate_protocol::Timers;
use serde_json::{Value, json};

use crate::federating::{federation, start, through};
use crate::harness::{Node, Reply, eventually, room_path};

pub fn create(node: &Node, join_rule: &str) -> String {
    node.create_room(json!({"creator": node.user("ada"), "join_rule": join_rule}))
}

/// Has the user `ada` of a server say something.
pub fn say(node: &Node, room_id: &str) -> Reply {
    let message = json!({"sender": node.user("ada"), "type": "m.room.message", "content": {}});
    node.in_room(room_id, "send", message)
}

/// Has the user `ada` of a server join, and waits until that server is a resident.
pub fn join(node: &Node, room_id: &str, via: &Node) {
    let request = json!({"user": node.user("ada"), "via": [via.name], "until": "resident"});
    let text = String::from_utf8(node.in_room(room_id, "join", request).bytes).unwrap();
    let status: Value = serde_json::from_str(text.lines().last().unwrap()).unwrap();
    assert_eq!(status["stage"], "resident", "{status}");
}

/// Whether a server has resolved the event of an acknowledgement.
pub fn has(node: &Node, room_id: &str, sent: &Reply) -> bool {
    let id = sent.json["event_id"].as_str().unwrap_or_else(|| panic!("{}", sent.json));
    node.get(&room_path(room_id, &format!("state/{id}"))).status == 200
}

pub fn restart(node: &mut Node) {
    node.kill();
    node.start();
}

fn is_caught_up(node: &Node, room_id: &str) -> bool {
    let rooms = node.get("/_roomstate/v1/rooms?partial=true").json["rooms"].take();
    let room = rooms.as_array().unwrap().iter().find(|room| room["room_id"] == room_id);
    room.unwrap()["caught_up"].as_bool().unwrap()
}

/// Overwrites the file of a server's only room.
fn damage_the_room(node: &mut Node) {
    node.kill();
    let file = node.room_file();
    let _ = fs::remove_file(format!("{}-wal", file.display()));
    fs::write(file, [7; 8192]).unwrap();
    node.start();
}

#[test]
fn a_copy_on_a_server_that_is_only_in_the_room_does_not_count() {
    let network = Network::new(|_, _| Duration::ZERO).unwrap();
    let nodes = federation(2, &Keys::default(), |_, _| true);
    let nodes = start(nodes.into_iter().map(|node| through(&network, node)));
    let (room_id, member) = (create(&nodes[0], "public"), through(&network, Node::new()).started());
    join(&member, &room_id, &nodes[0]);
    let sent = say(&nodes[0], &room_id);
    assert_eq!(sent.json["copies"], 1);
    assert!(has(&nodes[1], &room_id, &sent));
    eventually(|| has(&member, &room_id, &sent));

    network.split([nodes[1].name.as_str()]);
    say(&nodes[0], &room_id).assert_error(429, "M_LIMIT_EXCEEDED");
    network.split([]);
    eventually(|| say(&nodes[0], &room_id).json["copies"] == 1);
}

#[test]
fn the_404_for_a_room_names_a_loss_that_the_replicas_have_made_good() {
    let [mut node, _replica] = Node::replicas();
    create(&node, "public");
    let ask = |node: &Node| node.get(&room_path("!other:a.example", "state"));
    let names_loss = |node: &Node| ask(node).json["error"].to_string().contains("known loss");
    assert!(!names_loss(&node));
    node.kill();
    fs::write(node.path("data/server.db"), [7; 8192]).unwrap();
    let _ = fs::remove_file(node.path("data/server.db-wal"));
    node.start();
    node.wait_until_ready();
    eventually(|| ask(&node).status == 404);
    assert!(names_loss(&node));
}

#[test]
fn a_lone_server_keeps_working_whoever_joins_leaves_or_vanishes() {
    let (mut node, visitor, mut vanishing) =
        (Node::new().started(), Node::new().started(), Node::new().started());
    let rooms = ["public", "invite"].map(|join_rule| create(&node, join_rule));
    let assert_works = |node: &Node| {
        node.wait_until_ready();
        rooms.iter().for_each(|room_id| assert_eq!(say(node, room_id).json["copies"], 0));
        let created =
            node.post("/_roomstate/v1/rooms", &json!({"creator": node.user("ada")}).to_string());
        assert_eq!(created.json["copies"], 0);
    };
    join(&visitor, &rooms[0], &node);
    let sent = say(&visitor, &rooms[0]);
    eventually(|| has(&node, &rooms[0], &sent));
    assert_works(&node);

    let leave = json!({"user_id": visitor.user("ada"), "membership": "leave"});
    let left = visitor.in_room(&rooms[0], "membership", leave);
    eventually(|| has(&node, &rooms[0], &left));
    assert_works(&node);
    restart(&mut node);
    assert_works(&node);
    eventually(|| is_caught_up(&node, &rooms[0]));

    join(&vanishing, &rooms[0], &node);
    vanishing.kill();
    assert_works(&node);
    restart(&mut node);
    assert_works(&node);
}

#[test]
fn a_restarted_room_gives_no_present_until_its_other_servers_have_answered_or_had_their_time() {
    let (mut node, mut other) = (Node::new().started(), Node::new().started());
    let [shared, private] = ["public", "invite"].map(|join_rule| create(&node, join_rule));
    join(&other, &shared, &node);
    node.kill();
    let missed = say(&other, &shared);
    node.start();
    eventually(|| has(&node, &shared, &missed));

    other.kill();
    node.kill();
    let began = Instant::now();
    node.launch();
    eventually(|| is_caught_up(&node, &private));
    eventually(|| node.get("/ready").status == 200 || say(&node, &shared).status == 200);
    assert!(began.elapsed() >= Timers::DEFAULT.replicas.consult_residents);
    let sent = say(&node, &shared);
    assert!(!is_caught_up(&node, &shared));
    assert_eq!(node.get(&room_path(&shared, "state")).json["caught_up"], false);
    other.start();
    eventually(|| is_caught_up(&node, &shared));
    eventually(|| has(&other, &shared, &sent));
}

#[test]
fn after_a_loss_a_server_without_replicas_waits_for_a_resident() {
    let (mut node, mut other) = (Node::new().started(), Node::new().started());
    let room_id = create(&node, "public");
    join(&other, &room_id, &node);
    let sent = say(&node, &room_id);
    eventually(|| has(&other, &room_id, &sent));
    other.kill();

    damage_the_room(&mut node);
    eventually(|| node.get("/ready").json["losses"][0]["room_id"] == room_id);
    say(&node, &room_id).assert_error(503, "M_UNKNOWN");
    other.start();
    node.wait_until_ready();
    assert!(has(&node, &room_id, &sent));
    // A resident may have lied, so the loss is still named.
    assert_eq!(node.get("/_roomstate/v1/status").json["losses"][0]["recovered"], true);
}

#[test]
fn a_replica_that_does_not_list_us_is_named_in_the_refusal() {
    let other = Node::new().started();
    let node = Node::new().with("--replica", &other.name).started();
    let refusal = format!("same list of `replicas`, and {} does not", other.name);
    eventually(|| node.get("/ready").json["error"].to_string().contains(&refusal));
    let reply =
        node.post("/_roomstate/v1/rooms", &json!({"creator": node.user("ada")}).to_string());
    reply.assert_error(503, "M_UNKNOWN");
    let room = roomstate_testkit::hostile::room_of(0);
    let reply = node.try_save(&room.pdus[..1]).unwrap();
    reply.assert_error(429, "M_LIMIT_EXCEEDED");
    assert!(reply.json["error"].as_str().unwrap().contains("does not list"), "{}", reply.json);
}

#[test]
fn a_request_for_the_present_waits_for_a_room_that_catches_up_before_it_is_refused() {
    let mut nodes = start(federation(2, &Keys::default(), |_, _| true));
    let room_id = create(&nodes[0], "public");
    nodes.iter_mut().for_each(Node::kill);
    nodes[0].launch();
    let (node, state) = (&nodes[0], room_path(&room_id, "state"));
    eventually(|| node.get("/ready").json["awaited_peers"] == json!([nodes[1].name]));

    let requests: [&dyn Fn() -> Reply; 2] = [&|| node.get(&state), &|| say(node, &room_id)];
    for request in requests.repeat(5) {
        let began = Instant::now();
        request().assert_error(503, "M_UNKNOWN");
        assert!(began.elapsed() >= Timers::DEFAULT.replicas.catching_up_patience);
    }
}

#[test]
fn accepting_a_loss_ends_the_wait_even_for_the_only_replica() {
    let mut nodes = start(federation(2, &Keys::default(), |_, _| true));
    let room_id = create(&nodes[0], "public");
    nodes[1].kill();
    damage_the_room(&mut nodes[0]);
    eventually(|| nodes[0].get("/ready").json["awaited_peers"] == json!([nodes[1].name]));
    assert_eq!(nodes[0].post("/_roomstate/v1/losses/accept", "{}").status, 200);
    nodes[0].wait_until_ready();
    assert!(is_caught_up(&nodes[0], &room_id));
}
