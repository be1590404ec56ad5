//! A room's notaries as the witnesses of a newcomer that has none. `roomstate-lab simulate --notaries` has
//! those that die or lie.

use std::fs;

use roomstate_event::SigningKey;
use serde_json::{Value, json};

use super::cast::*;
use super::nodes;
use crate::harness::{Node, eventually, room_path};
use crate::replicating::{has, restart, say};

/// A server for which every room is large.
fn newcomer() -> Node {
    Node::new().with("--set", "witnesses.notaries_from_entries=1")
}

fn join(node: &Node, room_id: &str, via: &Node) -> Value {
    let request = json!({"user": node.user("ada"), "via": [via.name], "until": "verified"});
    node.in_room(room_id, "join?stream=false", request).json
}

/// Three residents, of which the first two are the notaries, and a member that has joined through the third.
fn room_with_a_member() -> (Vec<Node>, String, Node) {
    let nodes = nodes(3);
    let room_id = room_of(&nodes, Some(&[&nodes[0].name, &nodes[1].name]));
    let member = newcomer().started();
    let status = join(&member, &room_id, &nodes[2]);
    assert_eq!([&status["basis"], &status["chosen_by"]], ["witnesses", "room"], "{status}");
    (nodes, room_id, member)
}

fn assert_talks(node: &Node, room_id: &str, listener: &Node) {
    let mut sent = None;
    eventually(|| sent.insert(say(node, room_id)).status == 200);
    eventually(|| has(listener, room_id, sent.as_ref().unwrap()));
}

fn stage(node: &Node, room_id: &str) -> Value {
    node.get(&room_path(room_id, "join")).json["stage"].take()
}

#[test]
fn a_member_keeps_its_notaries_across_a_crash_and_their_new_keys_until_they_are_turned_off() {
    let (mut nodes, room_id, mut member) = room_with_a_member();
    member.kill();
    for (notary, seed) in nodes.iter_mut().zip([1, 2]) {
        let next = SigningKey::from_seed(&notary.name, "next", [seed; 32]);
        fs::write(notary.path("next.key"), next.to_file_text()).unwrap();
        let setting = format!("signing_key={}", notary.path("next.key").display());
        restart_with(notary, &setting);
    }
    assert_agree(&nodes, &room_id, &[]);
    member.start();
    let state = |node: &Node| node.get(&room_path(&room_id, "state?inline=false")).json;
    eventually(|| state(&member)["heads"] == state(&nodes[2])["heads"]);
    assert_eq!(state(&member)["chosen_by"], "room");
    assert_talks(&member, &room_id, &nodes[2]);

    restart_with(&mut member, "witnesses.use_room_notaries=false");
    assert_ne!(state(&member)["chosen_by"], "room");
    eventually(|| stage(&member, &room_id) == "resident");
    restart(&mut member);
    assert_talks(&member, &room_id, &nodes[2]);
}

#[test]
fn a_notary_that_is_not_in_the_room_is_sent_none_of_a_member_s_events() {
    let (mut nodes, outsider, member) = (nodes(3), Scripted::honest(), newcomer().started());
    let room_id = room_of(&nodes, Some(&[&nodes[0].name, &nodes[1].name, &outsider.name]));
    assert_eq!(join(&member, &room_id, &nodes[2])["chosen_by"], "room");
    assert_talks(&member, &room_id, &nodes[2]);
    nodes[..2].iter_mut().for_each(Node::kill);
    say(&member, &room_id);
    let asked = outsider.script.lock().unwrap().unrecognized.clone();
    let was_asked = |endpoint| asked.iter().any(|path| path.ends_with(endpoint));
    assert_eq!(["/statement", "/join", "/deliver"].map(was_asked), [true, false, false]);
}

#[test]
fn notaries_count_only_where_the_operator_has_no_witness_and_the_room_id_binds_them() {
    let (nodes, outsider) = (nodes(3), Node::new().started());
    let room_id = room_of(&nodes, None);
    let old_room =
        nodes[0].create_room(json!({"creator": nodes[0].user("ada"), "room_version": "11"}));
    crate::replicating::join(&nodes[1], &old_room, &nodes[0]);
    let mut running = Vec::new();
    for (node, room_id, expected) in [
        (newcomer().with("--witness", &nodes[2].name), &room_id, json!(["witnesses", "operator"])),
        (newcomer().with("--witness", &outsider.name), &room_id, json!(["witnesses", "room"])),
        (
            newcomer().with("--set", "federation.believe_room_notaries=false"),
            &room_id,
            json!(["history", null]),
        ),
        (Node::new(), &room_id, json!(["history", null])),
        (newcomer(), &old_room, json!(["history", null])),
    ] {
        let node = node.started();
        let status = join(&node, room_id, &nodes[1]);
        assert_eq!(json!([status["basis"], status["chosen_by"]]), expected, "{status}");
        running.push(node);
    }
}
