//! Servers that lose their disks or their keys, and servers that vanish.

use std::fs;
use std::process::Command;
use std::time::{Duration, Instant};

use roomstate_event::{Keys, RoomVersion};
use roomstate_lab::loopback::{Network, copy_folder};
use roomstate_testkit::hostile;
use serde_json::{Value, json};

use crate::federating::{assert_converge, federation, metric, start, through};
use crate::harness::{BINARY, Node, eventually, room_path};

/// Mirrors on a network that can be split, which all have the beginning of a room.
pub fn mirrors_with_nine_events(size: usize) -> (hostile::HostileRoom, Network, Vec<Node>) {
    let room = hostile::room(13, RoomVersion::V12);
    let network = Network::new(|_, _| Duration::ZERO).unwrap();
    let nodes = federation(size, &room.keys, |_, _| true);
    let nodes = start(nodes.into_iter().map(|node| through(&network, node)));
    nodes[0].save(&room.pdus[..9]);
    assert_converge(&nodes, &room.pdus[..9]);
    (room, network, nodes)
}

/// Node 0 acknowledges events whose only copy is on node 1, and then loses them by `lose`, which
/// is given a backup of its disk. Meanwhile node 1 is cut off.
fn lose_a_disk_while_its_copies_are_out_of_reach(lose: impl FnOnce(&Node, &Node)) {
    let (room, network, mut nodes) = mirrors_with_nine_events(3);

    let backup = Node::new();
    nodes[0].kill();
    copy_folder(&nodes[0].path("data"), &backup.path("data")).unwrap();
    let marked = marks_given_to(&nodes[2]);
    nodes[0].start();
    nodes[0].wait_until_ready();
    eventually(|| marks_given_to(&nodes[2]) >= marked + 3);

    network.split([nodes[2].name.as_str()]);
    eventually(|| nodes[0].try_save(&room.pdus[9..]).unwrap().status == 200);
    nodes[0].kill();
    lose(&nodes[0], &backup);
    network.split([nodes[1].name.as_str()]);
    // What it has found out must outlast a restart.
    for _ in 0..2 {
        nodes[0].kill();
        nodes[0].start();
        eventually(|| {
            let ready = nodes[0].get("/ready");
            ready.assert_error(503, "M_UNKNOWN");
            ready.json["awaited_peers"] == json!([nodes[1].name])
        });
    }
    assert_eq!(metric(&nodes[0], "awaited_peers"), 1);
    nodes[0].state_at(room.pdus.last().unwrap()).assert_error(503, "M_UNKNOWN");

    // As soon as it is ready, the other disk may go.
    network.split([]);
    nodes[0].wait_until_ready();
    nodes[1].kill();
    nodes[0].assert_resolves(&room.pdus);
}

/// How many lists of rooms a server has handed out. Marks travel with the requests for those.
fn marks_given_to(node: &Node) -> u64 {
    metric(node, r#"requests_total{route="/_roomstate/v1/rooms",status="200"}"#)
}

#[test]
fn an_empty_disk_waits_for_the_peer_that_has_the_only_copy() {
    lose_a_disk_while_its_copies_are_out_of_reach(|node, _| {
        fs::remove_dir_all(node.path("data")).unwrap()
    });
}

#[test]
fn an_old_disk_waits_for_the_peer_that_has_the_only_copy() {
    lose_a_disk_while_its_copies_are_out_of_reach(|node, backup| {
        fs::remove_dir_all(node.path("data")).unwrap();
        copy_folder(&backup.path("data"), &node.path("data")).unwrap();
    });
}

#[test]
fn after_a_loss_a_silent_replica_is_never_given_up() {
    let mut nodes = start(federation(3, &Keys::default(), |_, _| true));
    nodes[0].kill();
    nodes[1].kill();
    fs::write(nodes[0].path("data/server.db"), [7; 8192]).unwrap();
    let _ = fs::remove_file(nodes[0].path("data/server.db-wal"));
    nodes[0].start();
    let began = Instant::now();
    eventually(|| {
        nodes[0].get("/ready").assert_error(503, "M_UNKNOWN");
        began.elapsed() > Duration::from_secs(3) && metric(&nodes[0], "awaited_peers") == 1
    });
    nodes[1].start();
    nodes[0].wait_until_ready();
    let losses = || nodes[0].get("/_roomstate/v1/status").json["losses"].clone();
    eventually(|| losses().as_array().unwrap().iter().all(|loss| loss["recovered"] == true));
    assert_ne!(losses(), json!([]));
    assert_eq!(metric(&nodes[0], "awaited_peers"), 0);
}

fn join(node: &Node, room_id: &str, via: &Node, until: &str) -> Value {
    let reply = node.in_room(room_id, "join", json!({"via": [via.name], "until": until}));
    let text = String::from_utf8(reply.bytes).unwrap();
    serde_json::from_str(text.lines().last().unwrap()).unwrap()
}

#[test]
fn a_server_that_lost_its_key_with_its_disk_gets_its_rooms_back() {
    lose_the_key_with_the_disk("federation.borrow_keys=true");
}

#[test]
fn it_need_not_borrow_its_old_key_if_the_room_has_the_default_notaries() {
    lose_the_key_with_the_disk("federation.borrow_keys=false");
}

fn lose_the_key_with_the_disk(setting: &str) {
    let nodes = federation(2, &Keys::default(), |_, _| true).into_iter();
    let mut nodes = start(nodes.map(|node| node.with("--set", setting)));
    let room_id = nodes[0].create_room(json!({"creator": nodes[0].user("ada")}));
    let current = |node: &Node| node.get(&room_path(&room_id, "state")).json["state_hash"].clone();
    let before = current(&nodes[0]);
    nodes[0].kill();
    fs::remove_dir_all(nodes[0].path("data")).unwrap();
    nodes[0].start();
    nodes[0].wait_until_ready();
    eventually(|| current(&nodes[0]) == before);
    let message = json!({"sender": nodes[0].user("ada"), "type": "m.room.message", "content": {}});
    assert_eq!(nodes[0].in_room(&room_id, "send", message).status, 200);

    // It publishes the old key too, so one that trusts nobody can still check the old events.
    assert_eq!(join(&Node::new().started(), &room_id, &nodes[0], "resident")["stage"], "resident");
}

/// Three residents, and their room after a newcomer has joined it and gone for good.
fn room_with_a_vanished_member(notaries: Value) -> (Vec<Node>, String, String) {
    let nodes = start(federation(3, &Keys::default(), |_, _| true));
    let room_id =
        nodes[0].create_room(json!({"creator": nodes[0].user("ada"), "notaries": notaries}));
    let gone = Node::new();
    let mut command = Command::new(BINARY);
    command.args(["join", &room_id, "--trial", "--until", "verified", "--via", &nodes[0].name]);
    command.args(["--name", &gone.name, "--listen", &gone.name, "--data"]).arg(gone.path("data"));
    let output = command.output().unwrap();
    assert!(output.status.success(), "{output:?}");
    (nodes, room_id, gone.name.clone())
}

#[test]
fn a_vanished_server_s_key_is_borrowed_from_peers_or_from_enough_witnesses() {
    get_the_room_without_its_vanished_member(json!([]));
}

#[test]
fn a_vanished_server_s_key_stays_with_a_room_that_has_the_default_notaries() {
    get_the_room_without_its_vanished_member(Value::Null);
}

fn get_the_room_without_its_vanished_member(notaries: Value) {
    let (mut nodes, room_id, _) = room_with_a_vanished_member(notaries);
    let current = |node: &Node| node.get(&room_path(&room_id, "state")).json["heads"].clone();
    nodes[2].kill();
    fs::remove_dir_all(nodes[2].path("data")).unwrap();
    nodes[2].start();
    nodes[2].wait_until_ready();
    eventually(|| current(&nodes[2]) == current(&nodes[0]));

    let witnesses = nodes[1..].iter().map(|node| &node.name);
    let newcomer = witnesses.fold(Node::new(), |node, name| node.with("--witness", name)).started();
    assert_eq!(join(&newcomer, &room_id, &nodes[0], "resident")["stage"], "resident");
}

#[test]
fn a_join_that_cannot_get_a_key_names_it_and_takes_no_sender_s_word() {
    let (nodes, room_id, gone) = room_with_a_vanished_member(json!([]));
    let witnesses = nodes[1..].iter().map(|node| &node.name);
    let newcomer = witnesses.fold(Node::new(), |node, name| node.with("--witness", name));
    let newcomer = newcomer.with("--set", "federation.borrow_keys=false").started();
    std::thread::scope(|scope| {
        let request = json!({"via": [nodes[0].name]}).to_string();
        let path = room_path(&room_id, "join");
        let status = || newcomer.get(&room_path(&room_id, "join")).json;
        let newcomer = &newcomer;
        scope.spawn(move || newcomer.try_request("POST", &path, &[], &request));
        eventually(|| status()["missing_keys"][0][0] == gone);
        assert_ne!(status()["stage"], "resident");
        assert_eq!(metric(newcomer, "missing_keys"), 1);
        newcomer.signal("KILL");
    });
}

#[test]
fn with_two_copies_one_peer_is_not_enough_and_any_one_disk_has_what_was_acknowledged() {
    let room = hostile::room(13, RoomVersion::V12);
    let nodes = federation(3, &room.keys, |_, _| true).into_iter();
    let mut nodes = start(nodes.map(|node| node.with("--set", "copies=2")));
    nodes[2].kill();
    nodes[0].try_save(&room.pdus[..9]).unwrap().assert_error(429, "M_LIMIT_EXCEEDED");
    nodes[2].start();
    eventually(|| nodes[0].try_save(&room.pdus).unwrap().status == 200);
    nodes.iter_mut().for_each(Node::kill);
    for node in &mut nodes {
        node.start();
        eventually(|| room.pdus.iter().all(|event| node.state_at(event).status == 200));
        node.kill();
    }
}
