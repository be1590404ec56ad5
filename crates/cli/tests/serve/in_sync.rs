//! A restart does not wait for a replica that the others have taken out, and loses nothing by that.

use roomstate_event::Keys;
use serde_json::{Value, json};

use crate::catching_up::{accept_loss, losses, present, put_back, take_snapshot};
use crate::federating::{federation, start};
use crate::harness::{Node, Reply, eventually};
use crate::replicating::{create, has, restart, say};

fn status(node: &Node, field: &str) -> Value {
    node.get("/_roomstate/v1/status").json[field].take()
}

fn acknowledged(node: &Node, room_id: &str) -> Reply {
    let mut sent = None;
    eventually(|| sent.insert(say(node, room_id)).json["copies"] == 1);
    sent.unwrap()
}

fn until_the_last_is_out(nodes: &[Node]) {
    eventually(|| nodes[..2].iter().all(|it| status(it, "out_of_sync") == json!(nodes[2].name)));
}

/// Three replicas with a room, of which the last is dead and out.
fn with_one_out() -> (Vec<Node>, String) {
    let nodes = federation(3, &Keys::default(), |_, _| true).into_iter();
    let mut nodes = start(nodes.map(|it| it.with("--set", "limits.replica_silence_ms=8000")));
    let room_id = create(&nodes[0], "public");
    nodes[2].kill();
    until_the_last_is_out(&nodes);
    (nodes, room_id)
}

fn assert_waits_for_the_last(nodes: &mut [Node], room_id: &str, sent: &Reply) {
    eventually(|| status(&nodes[0], "awaited_peers") == json!([nodes[2].name]));
    eventually(|| status(&nodes[1], "out_of_sync").is_null());
    assert_eq!([nodes[0].get("/ready").status, present(&nodes[0], room_id).status], [503; 2]);
    nodes[2].start();
    nodes[0].wait_until_ready();
    assert!(has(&nodes[0], room_id, sent));
}

#[test]
fn the_other_two_restart_in_turn_and_together_without_an_operator() {
    let (mut nodes, room_id) = with_one_out();
    for restarting in [0..1, 1..2, 0..2] {
        let sent = acknowledged(&nodes[0], &room_id);
        nodes[restarting.clone()].iter_mut().for_each(Node::kill);
        nodes[restarting].iter_mut().for_each(Node::start);
        nodes[..2].iter().for_each(Node::wait_until_ready);
        assert!(nodes[..2].iter().all(|it| has(it, &room_id, &sent) && losses(it) == json!([])));
    }
}

#[test]
fn a_replica_that_returns_catches_up_and_takes_copies_again() {
    let (mut nodes, room_id) = with_one_out();
    let sent = acknowledged(&nodes[0], &room_id);
    nodes[2].start();
    nodes[2].wait_until_ready();
    assert!(has(&nodes[2], &room_id, &sent));
    eventually(|| status(&nodes[0], "awaited_peers").as_array().is_none_or(Vec::is_empty));
    nodes.swap(1, 2);
    nodes[2].kill();
    let sent = acknowledged(&nodes[0], &room_id);
    until_the_last_is_out(&nodes);
    restart(&mut nodes[1]);
    nodes[1].wait_until_ready();
    assert!(has(&nodes[1], &room_id, &sent));
}

#[test]
fn a_known_loss_still_waits_for_the_replica_that_is_out() {
    let (mut nodes, room_id) = with_one_out();
    take_snapshot(&mut nodes[0]);
    let sent = acknowledged(&nodes[0], &room_id);
    put_back(&mut nodes[0]);
    std::fs::write(nodes[0].path("data/rebuilding"), "").unwrap();
    nodes[0].start();
    assert_waits_for_the_last(&mut nodes, &room_id, &sent);
}

#[test]
fn an_old_disk_is_not_believed_that_a_replica_is_out() {
    let (mut nodes, room_id) = with_one_out();
    take_snapshot(&mut nodes[0]);
    nodes[2].start();
    nodes[2].wait_until_ready();
    let sent = acknowledged(&nodes[0], &room_id);
    // Two that run during a slow copy would take the first out.
    nodes[0].kill();
    nodes[2].kill();
    put_back(&mut nodes[0]);
    nodes[0].start();
    assert_waits_for_the_last(&mut nodes, &room_id, &sent);
}

#[test]
fn no_copy_counts_on_a_replica_that_a_silent_one_still_takes_for_out() {
    let (mut nodes, room_id) = with_one_out();
    nodes[1].kill();
    nodes[2].start();
    eventually(|| status(&nodes[0], "awaited_peers") == json!([nodes[1].name]));
    say(&nodes[0], &room_id).assert_error(429, "M_LIMIT_EXCEEDED");
    for node in [&nodes[0], &nodes[2]] {
        assert!(accept_loss(node)["given_up"].as_array().unwrap().contains(&json!(nodes[1].name)));
    }
    acknowledged(&nodes[0], &room_id);
}

#[test]
fn a_replica_that_may_be_out_waits_for_either_of_the_others_or_the_operator() {
    let nodes = federation(3, &Keys::default(), |_, _| true).into_iter();
    let nodes = start(nodes.map(|it| it.with("--set", "limits.replica_silence_ms=8000")));
    let room_id = create(&nodes[0], "public");
    for is_given_up in [false, true] {
        eventually(|| status(&nodes[0], "out_of_sync").is_null());
        nodes[1..].iter().for_each(|it| it.signal("STOP"));
        eventually(|| {
            [nodes[0].get("/ready").status, present(&nodes[0], &room_id).status] == [503; 2]
        });
        say(&nodes[0], &room_id).assert_error(429, "M_LIMIT_EXCEEDED");
        match is_given_up {
            true => assert_eq!(accept_loss(&nodes[0])["given_up"].as_array().unwrap().len(), 2),
            false => nodes[1].signal("CONT"),
        }
        eventually(|| present(&nodes[0], &room_id).status == 200);
        nodes[1..].iter().for_each(|it| it.signal("CONT"));
        nodes.iter().for_each(Node::wait_until_ready);
    }
}
