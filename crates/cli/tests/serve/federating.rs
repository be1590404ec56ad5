//! Several servers end up with the same events, whatever happens between them.

use std::fs;
use std::time::Duration;

use roomstate_event::{Keys, Pdu, RoomVersion, SigningKey, Template};
use roomstate_lab::loopback::{Fate, Network};
use roomstate_testkit::generate::{Recipe, Shape, generate};
use roomstate_testkit::hostile;
use serde_json::{Value, json};

use crate::harness::{Node, eventually, lines, resolve, room_path};

/// Servers that are not started yet. Each lists those as its peers for which `lists` says so.
pub fn federation(size: usize, keys: &Keys, lists: impl Fn(usize, usize) -> bool) -> Vec<Node> {
    let nodes: Vec<_> = (0..size).map(|_| Node::new().with_keys(keys)).collect();
    let names: Vec<_> = nodes.iter().map(|node| node.name.clone()).collect();
    let introduce = |(own, node): (usize, Node)| {
        let peers = (0..size).filter(|&other| other != own && lists(own, other));
        peers.fold(node, |node, other| node.with("--replica", &names[other]))
    };
    nodes.into_iter().enumerate().map(introduce).collect()
}

pub fn through(network: &Network, node: Node) -> Node {
    let proxy = network.connect(&node.name).unwrap();
    node.with("--set", &proxy)
}

pub fn start(nodes: impl IntoIterator<Item = Node>) -> Vec<Node> {
    let nodes: Vec<_> = nodes.into_iter().map(Node::started).collect();
    nodes.iter().for_each(Node::wait_until_ready);
    nodes
}

pub fn import(node: &Node, events: &[Pdu]) {
    eventually(|| node.post("/_roomstate/v1/import", &lines(events)).json["saved"] == events.len());
}

pub fn resolved(node: &Node) -> Value {
    node.get("/_roomstate/v1/rooms?partial=true").json["rooms"][0]["resolved"].clone()
}

/// Waits until the nodes hold exactly these events, and checks their current state offline.
pub fn assert_converge(nodes: &[Node], events: &[Pdu]) {
    let mut room = resolve(events);
    let heads = room.heads();
    let state = room.state_after(&heads).unwrap();
    let expected = json!([heads, room.state_hash(state).to_string()]);
    for node in nodes {
        let current = || node.get(&room_path(room.room_id(), "state"));
        eventually(|| resolved(node) == room.len() && current().status == 200);
        let found = current().json;
        assert_eq!(json!([found["heads"], found["state_hash"]]), expected);
    }
}

pub fn metric(node: &Node, name: &str) -> u64 {
    let text = String::from_utf8(node.get("/metrics").bytes).unwrap();
    let line = text.lines().find(|line| line.starts_with("roomstate_") && line.contains(name));
    line.map_or(0, |line| line.rsplit(' ').next().unwrap().parse().unwrap())
}

#[test]
fn gossip_crosses_a_chain_of_servers_and_rejected_events_get_there_too() {
    let room = hostile::room(11, RoomVersion::V12);
    let network = Network::new(|_, _| Duration::ZERO).unwrap();
    let nodes = federation(4, &room.keys, |_, _| true);
    let nodes = start(nodes.into_iter().map(|node| through(&network, node)));
    let names = Vec::from_iter(nodes.iter().map(|node| node.name.clone()));
    network.impair(move |hop| {
        let place = |name: &str| names.iter().position(|it| it == name).unwrap_or_default();
        if place(hop.from).abs_diff(place(hop.to)) == 1 { Fate::Pass } else { Fate::Drop }
    });
    nodes[0].save(&room.pdus);
    assert_converge(&nodes, &room.pdus);
    nodes[3].assert_resolves(&room.pdus);

    // Pulls are counted apart, and copies go one hop only. What else arrives came by gossip.
    let room_id = nodes[0].create_room(json!({"creator": nodes[0].user("ada")}));
    let message = json!({"sender": nodes[0].user("ada"), "type": "m.room.message", "content": {}});
    let before = metric(&nodes[3], r#"outcome="resolved""#);
    eventually(|| {
        assert_eq!(nodes[0].in_room(&room_id, "send", message.clone()).status, 200);
        metric(&nodes[3], r#"outcome="resolved""#) > before + 10
    });
}

#[test]
fn both_sides_of_a_partition_go_on_and_then_agree() {
    let room = generate(&Recipe::new(Shape::Harbor, RoomVersion::V12, 0.03, 5)).unwrap();
    let partition = room.manifest.partition.unwrap();
    let network = Network::new(|_, _| Duration::ZERO).unwrap();
    let nodes = federation(4, &room.servers.keys(), |_, _| true);
    let nodes = start(nodes.into_iter().map(|node| through(&network, node)));
    let common = &room.events[partition.common];
    import(&nodes[0], common);
    assert_converge(&nodes, common);

    network.split(nodes[2..].iter().map(|node| node.name.as_str()));
    let sides = partition.sides.map(|side| &room.events[side.lines]);
    for (nodes, side) in nodes.chunks(2).zip(sides) {
        import(&nodes[0], side);
    }
    for (nodes, side) in nodes.chunks(2).zip(sides) {
        assert_converge(nodes, &[common, side].concat());
    }

    network.split([]);
    assert_converge(&nodes, &room.events[..partition.heal.start]);
    import(&nodes[3], &room.events[partition.heal.start..]);
    assert_converge(&nodes, &room.events);
}

#[test]
fn a_wiped_server_is_not_ready_until_it_has_everything_back() {
    let room = generate(&Recipe::new(Shape::Harbor, RoomVersion::V11, 0.005, 6)).unwrap();
    let network = Network::new(|_, _| Duration::ZERO).unwrap();
    let nodes = federation(3, &room.servers.keys(), |_, _| true);
    let mut nodes = start(nodes.into_iter().map(|node| through(&network, node)));
    import(&nodes[0], &room.events);
    assert_converge(&nodes, &room.events);

    nodes[0].kill();
    fs::remove_dir_all(nodes[0].path("data")).unwrap();
    network.split([nodes[0].name.as_str()]);
    nodes[0].start();
    let current = room_path(&room.manifest.room_id, "state");
    nodes[0].get(&current).assert_error(503, "M_UNKNOWN");
    assert_eq!(nodes[0].get("/ready").status, 503);

    network.split([]);
    nodes[0].wait_until_ready();
    assert_eq!(resolved(&nodes[0]), room.events.len());
    assert_converge(&nodes, &room.events);
}

#[test]
fn ancestors_that_wait_on_another_server_are_fetched() {
    let room = hostile::room(12, RoomVersion::V10);
    let nodes = federation(2, &room.keys, |_, _| true);
    let nodes = start(nodes.into_iter().map(|node| node.with("--set", "copies=0")));
    // Neither can resolve much alone, so no log has these events.
    let (first, rest) = room.pdus.split_at(1);
    nodes.iter().for_each(|node| node.save(first));
    for (index, event) in rest.iter().enumerate().rev() {
        nodes[index % 2].save(std::slice::from_ref(event));
    }
    assert_converge(&nodes, &room.pdus);
}

#[test]
fn a_wiped_server_gets_back_acknowledged_events_that_still_wait() {
    let room = hostile::room(13, RoomVersion::V12);
    let mut nodes = start(federation(2, &room.keys, |_, _| true));
    nodes[0].save(&[&room.pdus[..1], &room.pdus[2..]].concat());
    nodes[0].kill();
    fs::remove_dir_all(nodes[0].path("data")).unwrap();
    nodes[0].start();
    nodes[0].wait_until_ready();
    nodes[1].kill();
    assert_eq!(nodes[0].state_at(&room.pdus[2]).ids("missing"), [room.pdus[1].id()]);
}

#[test]
fn a_whole_copy_replaces_a_redacted_one() {
    let nodes = start(
        federation(2, &Keys::default(), |_, _| true)
            .into_iter()
            .map(|node| node.with("--set", "copies=0")),
    );
    let room_id = nodes[0].create_room(json!({"creator": nodes[0].user("ada")}));
    let parent = nodes[0].get(&room_path(&room_id, "state")).ids("heads");
    let key = fs::read_to_string(nodes[0].path("data/signing.key")).unwrap();
    let message = Template {
        room_id: room_id.clone(),
        sender: nodes[0].user("ada"),
        event_type: "m.room.message".into(),
        content: r#"{"body":"in full"}"#.into(),
        prev_events: parent,
        ..Template::default()
    };
    let key = SigningKey::from_file_text(&nodes[0].name, &key).unwrap();
    let message = message.build(RoomVersion::V12).unwrap().sign(&key);
    let copy_on =
        |node: &Node| node.get(&room_path(&room_id, &format!("events/{}", message.id()))).bytes;
    let is_whole = |copy: Vec<u8>| String::from_utf8_lossy(&copy).contains("in full");
    nodes[0].save(&[message.redacted()]);
    eventually(|| nodes[1].state_at(&message).status == 200);
    assert!(!is_whole(copy_on(&nodes[1])));
    nodes[0].save(std::slice::from_ref(&message));
    eventually(|| is_whole(copy_on(&nodes[1])));
}

/// Whether a server has an event, resolved or not.
fn knows(node: &Node, event: &Pdu) -> bool {
    [200, 409].contains(&node.state_at(event).status)
}

#[test]
fn a_lost_copy_of_a_waiting_event_is_made_again_when_its_holder_comes_back_in_reach() {
    let room = hostile::room(13, RoomVersion::V12);
    let network = Network::new(|_, _| Duration::ZERO).unwrap();
    let nodes = federation(3, &room.keys, |_, _| true);
    let mut nodes = start(nodes.into_iter().map(|node| through(&network, node)));
    nodes[0].save(&room.pdus[..1]);
    assert_converge(&nodes, &room.pdus[..1]);
    let (waiting, parked) = (&room.pdus[9], &hostile::room(14, RoomVersion::V12).pdus[9]);
    network.split([nodes[2].name.as_str()]);
    eventually(|| nodes[0].try_save([waiting, parked]).unwrap().status == 200);

    // The copies go, and their server catches up with the one that never had them.
    nodes[1].kill();
    fs::remove_dir_all(nodes[1].path("data")).unwrap();
    network.split([nodes[0].name.as_str()]);
    nodes[1].start();
    // Its operator does not wait for the silent replica.
    eventually(|| {
        nodes[1].post("/_roomstate/v1/losses/accept", "{}");
        nodes[1].get("/ready").status == 200
    });
    network.split([]);
    eventually(|| knows(&nodes[1], waiting) && knows(&nodes[1], parked));
}

/// Of three servers, the one that made a room is down, and the next has just started without its data.
fn wiped_while_the_creator_is_down(borrow_keys: bool, notaries: Value) -> (Vec<Node>, String) {
    let nodes = federation(3, &Keys::default(), |_, _| true).into_iter();
    let setting = format!("federation.borrow_keys={borrow_keys}");
    let mut nodes = start(nodes.map(|node| node.with("--set", &setting)));
    let room_id =
        nodes[0].create_room(json!({"creator": nodes[0].user("ada"), "notaries": notaries}));
    let current = room_path(&room_id, "state");
    eventually(|| nodes.iter().all(|node| node.get(&current).status == 200));
    nodes[0].kill();
    nodes[1].kill();
    fs::remove_dir_all(nodes[1].path("data/rooms")).unwrap();
    fs::remove_file(nodes[1].path("data/server.db")).unwrap();
    let _ = fs::remove_file(nodes[1].path("data/server.db-wal"));
    nodes[1].start();
    (nodes, current)
}

#[test]
fn a_wiped_server_does_not_deny_a_room_whose_creator_is_out_of_reach() {
    let (mut nodes, current) = wiped_while_the_creator_is_down(false, json!([]));
    eventually(|| {
        assert_eq!(nodes[1].get(&current).status, 503);
        fs::read_to_string(nodes[1].path("log")).unwrap().contains("a key that we cannot get")
    });
    nodes[0].start();
    nodes[1].wait_until_ready();
    eventually(|| nodes[1].get(&current).status == 200);
}

#[test]
fn a_wiped_server_does_not_deny_a_room_while_it_borrows_the_creator_s_key() {
    never_denies_the_room(wiped_while_the_creator_is_down(true, json!([])));
}

#[test]
fn a_wiped_server_gets_a_room_with_the_default_notaries_back_without_its_creator() {
    for borrow_keys in [true, false] {
        never_denies_the_room(wiped_while_the_creator_is_down(borrow_keys, Value::Null));
    }
}

fn never_denies_the_room((mut nodes, current): (Vec<Node>, String)) {
    let is_given = |node: &Node, path: &str| {
        let status = node.get(path).status;
        assert!([200, 503].contains(&status), "{status}");
        status == 200
    };
    let truth = nodes[2].get(&current).json;
    let at_head = format!("{current}/{}", truth["heads"][0].as_str().unwrap());
    eventually(|| is_given(&nodes[1], &current) | is_given(&nodes[1], &at_head));
    nodes[0].start();
    eventually(|| is_given(&nodes[1], &current));
    assert_eq!(nodes[1].get(&current).json["state_hash"], truth["state_hash"]);
}
