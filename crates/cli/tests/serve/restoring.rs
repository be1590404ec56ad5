//! What an operator does after a loss ends no wait that it was not meant to end.

use std::fs;

use serde_json::json;

use crate::catching_up::{accept_loss, losses, present, throughout_the_wait};
use crate::harness::{Node, eventually};
use crate::replicating::create;

#[test]
fn accepting_the_loss_of_one_room_gives_up_no_replica() {
    let [mut node, mut replica] = Node::replicas();
    let (lost, file) = (create(&node, "public"), node.room_file());
    let other = create(&node, "public");
    node.kill();
    replica.kill();
    let _ = fs::remove_file(file.with_extension("db-wal"));
    fs::remove_file(file).unwrap();
    node.start();
    eventually(|| losses(&node)[0]["room_id"] == lost);
    let reply = node.post("/_roomstate/v1/losses/accept", &json!({"room_id": lost}).to_string());
    assert_eq!([&reply.json["given_up"], &losses(&node)], [&json!(null), &json!([])]);
    throughout_the_wait(|| assert_eq!(present(&node, &other).status, 503));
    assert_eq!(accept_loss(&node)["given_up"], json!([replica.name]));
    node.wait_until_ready();
}
