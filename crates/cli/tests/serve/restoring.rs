//! What an operator does after a loss ends no wait that it was not meant to end.

use std::fs;
use std::process::Command;

use roomstate_store::{Cause, Store};
use serde_json::json;

use crate::catching_up::{
    accept_loss, assert_denies_nothing_until_accepted, losses, paired, present,
    throughout_the_wait, wipe, with_key_outside,
};
use crate::harness::{BINARY, Node, Reply, eventually, room_path};
use crate::replicating::{create, has, join, say};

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

/// Restores each server from its backup, and starts them.
fn restore(nodes: &mut [Node; 2], backups: &[Vec<u8>; 2]) {
    nodes.iter_mut().for_each(Node::kill);
    for (node, backup) in nodes.iter_mut().zip(backups) {
        let key = fs::read(node.path("data/signing.key")).unwrap();
        fs::remove_dir_all(node.path("data")).unwrap();
        tar::Archive::new(&backup[..]).unpack(node.path("data")).unwrap();
        fs::write(node.path("data/signing.key"), key).unwrap();
        node.start();
    }
}

#[test]
fn replicas_that_are_all_restored_wait_for_another_resident_or_the_operator() {
    let (mut pair, mut other) = (Node::replicas(), Node::new().started());
    let [shared, private] = ["public", "invite"].map(|rule| create(&pair[0], rule));
    join(&other, &shared, &pair[0]);
    eventually(|| [&shared, &private].iter().all(|it| present(&pair[1], it).status == 200));
    let backups = pair.each_ref().map(|node| node.get("/_roomstate/v1/backup?partial=true").bytes);
    let (sent, later) = (say(&pair[0], &shared), create(&pair[0], "public"));
    eventually(|| has(&other, &shared, &sent));
    other.kill();
    restore(&mut pair, &backups);
    let statuses = |node: &Node| [&shared, &private, &later].map(|it| present(node, it).status);
    throughout_the_wait(|| assert_eq!(pair.each_ref().map(statuses), [[503; 3]; 2]));

    other.start();
    for node in &pair {
        eventually(|| statuses(node) == [200, 503, 503]);
        assert!(has(node, &shared, &sent));
    }
    accept_loss(&pair[0]);
    pair.iter().for_each(Node::wait_until_ready);
    assert_eq!(pair.each_ref().map(statuses), [[200, 200, 404], [200, 200, 503]]);
}

#[test]
fn an_export_that_is_posted_after_a_loss_waits_for_another_resident_or_the_operator() {
    let [mut node, mut other] = [(); 2].map(|()| with_key_outside(Node::new()).started());
    let rooms = ["public", "invite"].map(|rule| create(&node, rule));
    join(&other, &rooms[0], &node);
    let exports = rooms.each_ref().map(|it| node.get(&room_path(it, "export")).bytes).concat();
    let sent = say(&node, &rooms[0]);
    eventually(|| has(&other, &rooms[0], &sent));
    other.kill();
    wipe(&mut node);
    node.start();
    node.wait_until_ready();
    assert_eq!(node.post("/_roomstate/v1/import", str::from_utf8(&exports).unwrap()).status, 200);
    let statuses = |node: &Node| rooms.each_ref().map(|it| present(node, it).status);
    assert_eq!(statuses(&node), [503; 2]);
    node.kill();
    node.start();
    throughout_the_wait(|| assert_eq!(statuses(&node), [503; 2]));

    other.start();
    eventually(|| statuses(&node) == [200, 503]);
    assert!(has(&node, &rooms[0], &sent));
    accept_loss(&node);
    eventually(|| statuses(&node) == [200; 2]);
}

/// A room, its export, and a later event. `other` has that event, and is stopped.
pub fn outdated_export(node: &Node, other: &mut Node) -> (String, String, Reply) {
    let room_id = create(node, "public");
    join(other, &room_id, node);
    let export = String::from_utf8(node.get(&room_path(&room_id, "export")).bytes).unwrap();
    let sent = say(node, &room_id);
    eventually(|| has(other, &room_id, &sent));
    other.kill();
    (room_id, export, sent)
}

/// Imports a room into a stopped server's folder, with the keys in its file `keys`.
fn import(node: &Node, export: &[u8]) {
    fs::write(node.path("events"), export).unwrap();
    let mut import = Command::new(BINARY);
    import.args(["import", "events", "--keys", "keys", "--data", "data"]);
    let output = import.current_dir(node.path("")).output().unwrap();
    assert!(output.status.success(), "{output:?}");
}

pub fn has_recovered(node: &Node) -> bool {
    losses(node)[0]["recovered"] == true
}

#[test]
fn an_export_that_is_imported_after_a_loss_waits_for_another_resident() {
    let [mut node, mut other] = [(); 2].map(|()| with_key_outside(Node::new()).started());
    let (room_id, export, sent) = outdated_export(&node, &mut other);
    fs::write(node.path("keys"), node.get("/_roomstate/v1/keys").bytes).unwrap();
    wipe(&mut node);
    node.start();
    eventually(|| has_recovered(&node));
    node.kill();
    import(&node, export.as_bytes());
    node.start();
    throughout_the_wait(|| assert_eq!(present(&node, &room_id).status, 503));

    other.start();
    eventually(|| present(&node, &room_id).status == 200);
    assert!(has(&node, &room_id, &sent));
}

#[test]
fn an_export_that_is_posted_to_two_emptied_replicas_waits_for_another_resident() {
    let [node, replica, other] = [(); 3].map(|()| with_key_outside(Node::new()));
    let (mut pair, mut other) = (start_until_ready(paired(node, replica)), other.started());
    let (room_id, export, sent) = outdated_export(&pair[0], &mut other);
    pair.iter_mut().for_each(wipe);
    let pair = start_until_ready(pair);
    eventually(|| pair.iter().all(has_recovered));
    let create = export.lines().next().unwrap();
    pair[0].post("/_roomstate/v1/import", create);
    eventually(|| pair[1].get(&room_path(&room_id, "export?partial=true")).status == 200);
    pair.iter().for_each(|node| drop(node.post("/_roomstate/v1/import", &export)));
    let statuses = || pair.each_ref().map(|node| present(node, &room_id).status);
    throughout_the_wait(|| assert_eq!(statuses(), [503; 2]));

    other.start();
    eventually(|| statuses() == [200; 2]);
    assert!(pair.iter().all(|node| has(node, &room_id, &sent)));
}

#[test]
fn the_loss_of_a_room_does_not_end_before_the_room_is_added() {
    let [mut node, _replica] = Node::replicas();
    node.kill();
    let store = Store::open(&node.path("data"), None, |_| ()).unwrap();
    store.losses.record(Some(&"!posted:x.invalid".into()), Cause::OldDisk, "old".into()).unwrap();
    drop(store);
    node.start();
    throughout_the_wait(|| assert_eq!(losses(&node)[0]["recovered"], false));
    accept_loss(&node);
    node.wait_until_ready();
}

pub fn start_until_ready(mut nodes: [Node; 2]) -> [Node; 2] {
    nodes.iter_mut().for_each(Node::start);
    nodes.iter().for_each(Node::wait_until_ready);
    nodes
}

#[test]
fn replicas_whose_disks_are_replaced_in_turn_need_no_operator() {
    let [node, replica] = [(); 2].map(|()| with_key_outside(Node::new()));
    let [mut node, mut replica] = start_until_ready(paired(node, replica));
    let room_id = create(&node, "public");
    // An idle server asks its replica only now and then.
    throughout_the_wait(|| ());
    for it in [&mut replica, &mut node] {
        wipe(it);
        it.start();
        it.wait_until_ready();
    }
    assert_eq!([&room_id, "!other:x.invalid"].map(|it| present(&node, it).status), [200, 404]);
}

#[test]
fn a_former_replica_does_not_make_a_server_deny_a_room() {
    let [mut node, mut former] =
        start_until_ready(paired(with_key_outside(Node::new()), Node::new()));
    create(&node, "public");
    node.kill();
    former.kill();
    let [mut node, _later] = start_until_ready(paired(node.without("--replica"), Node::new()));
    let room_id = create(&node, "public");
    wipe(&mut node);
    former.start();
    let mut node = node.without("--replica").with("--replica", &former.name);
    assert_denies_nothing_until_accepted(&mut node, &room_id);
}

#[test]
fn a_second_loss_does_not_accept_the_first() {
    let mut node = with_key_outside(Node::new()).started();
    let room_id = create(&node, "public");
    wipe(&mut node);
    let [mut node, _replica] = start_until_ready(paired(node, Node::new()));
    create(&node, "public");
    wipe(&mut node);
    assert_denies_nothing_until_accepted(&mut node, &room_id);
}

#[test]
fn a_banned_server_does_not_end_the_wait_of_replicas_that_have_all_lost_its_ban() {
    let mut pair = paired(with_key_outside(Node::new()), with_key_outside(Node::new()));
    pair.iter_mut().for_each(Node::start);
    pair.iter().for_each(Node::wait_until_ready);
    let (mut banned, room_id) = (Node::new().started(), create(&pair[0], "public"));
    join(&banned, &room_id, &pair[0]);
    let sent = say(&banned, &room_id);
    eventually(|| pair.iter().all(|it| has(it, &room_id, &sent)));
    let backups = pair.each_ref().map(|node| node.get("/_roomstate/v1/backup?partial=true").bytes);
    banned.kill();
    let (sender, user) = (pair[0].user("ada"), banned.user("ada"));
    let ban = json!({"sender": sender, "user_id": user, "membership": "ban"});
    let ban = pair[0].in_room(&room_id, "membership", ban);
    eventually(|| has(&pair[1], &room_id, &ban));
    pair.iter_mut().for_each(wipe);
    banned.start();
    banned.wait_until_ready();
    for (node, backup) in pair.iter_mut().zip(backups) {
        tar::Archive::new(&backup[..]).unpack(node.path("data")).unwrap();
        node.start();
    }
    let statuses = || pair.each_ref().map(|it| present(it, &room_id).status);
    throughout_the_wait(|| assert_eq!(statuses(), [503; 2]));
    accept_loss(&pair[0]);
    eventually(|| statuses() == [200; 2]);
}

#[test]
fn a_restored_server_gives_no_content_before_it_has_its_redactions_back() {
    let [node, replica] = [(); 2].map(|()| with_key_outside(Node::new()));
    let [mut node, mut replica] = start_until_ready(paired(node, replica));
    let room_id = create(&node, "public");
    let send = |node: &Node, mut event: serde_json::Value| {
        event["sender"] = json!(node.user("ada"));
        node.in_room(&room_id, "send", event).json["event_id"].as_str().unwrap().to_owned()
    };
    let topic = json!({"type": "m.room.topic", "state_key": "", "content": {"topic": "secret"}});
    let topic = send(&node, topic);
    let later = send(&node, json!({"type": "m.room.message", "content": {}}));
    crate::catching_up::take_snapshot(&mut node);
    send(&node, json!({"type": "m.room.redaction", "content": {"redacts": topic}}));
    replica.kill();
    crate::catching_up::put_back(&mut node);
    node.start();

    let get = |path: &String| node.get(&room_path(&room_id, path));
    let with_content = [
        format!("events/{topic}"),
        format!("entry?type=m.room.topic&at={later}"),
        format!("entries?events=true&at={later}"),
        format!("explain?type=m.room.topic&state_key=&at={later}"),
        format!("search?at={later}"),
        "graph".into(),
    ];
    assert_eq!(with_content.each_ref().map(|it| get(it).status), [503; 6]);
    assert_eq!(get(&format!("entries?at={later}")).status, 200);
    replica.start();
    node.wait_until_ready();
    for reply in with_content.iter().map(get) {
        assert!(
            reply.status == 200 && !reply.json.to_string().contains("secret"),
            "{}",
            reply.json
        );
    }
}

#[test]
fn an_export_that_is_imported_after_a_loss_gives_content_only_if_nobody_could_have_redacted_it() {
    let [mut node, mut other] = [(); 2].map(|()| with_key_outside(Node::new()).started());
    let rooms = ["public", "invite"].map(|rule| create(&node, rule));
    join(&other, &rooms[0], &node);
    let sent = rooms.each_ref().map(|it| (it, say(&node, it).json["event_id"].take()));
    let exports = rooms.each_ref().map(|it| node.get(&room_path(it, "export")).bytes);
    fs::write(node.path("keys"), node.get("/_roomstate/v1/keys").bytes).unwrap();
    other.kill();
    wipe(&mut node);
    node.start();
    eventually(|| has_recovered(&node));
    node.kill();
    exports.iter().for_each(|export| import(&node, export));
    node.start();
    let paths = sent.map(|(room, id)| room_path(room, &format!("events/{}", id.as_str().unwrap())));
    assert_eq!(paths.map(|it| node.get(&it).status), [503, 200]);
}
