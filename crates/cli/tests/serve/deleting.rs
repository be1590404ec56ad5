//! An operator deletes a room.

use std::fs;
use std::process::Command;

use roomstate_event::{EventId, RoomVersion};
use roomstate_store::Database;
use roomstate_store::tables::{self, Holds, Scope, Table};
use roomstate_testkit::hostile;
use serde_json::{Value, json};

use crate::catching_up::{
    accept_loss, assert_denies_nothing_until_accepted, present, put_back, take_snapshot,
    with_key_outside,
};
use crate::damage::paths_in;
use crate::harness::{BINARY, Node, Reply, eventually, room_path};
use crate::members::Harbor;
use crate::replicating::{create, join, restart};

const WORDS: &str = "words that were said in the deleted room";

pub fn delete_room(node: &Node, arguments: &[&str]) -> Option<i32> {
    let mut command = Command::new(BINARY);
    command
        .args(["delete-room", "--api", &node.api])
        .args(arguments)
        .output()
        .unwrap()
        .status
        .code()
}

fn say(node: &Node, room_id: &str) -> Reply {
    let content = json!({"body": WORDS});
    let event = json!({"sender": node.user("alice"), "type": "m.room.message", "content": content});
    node.in_room(room_id, "send", event)
}

fn held_rooms(node: &Node) -> Vec<Value> {
    let rooms = node.get("/_roomstate/v1/rooms").json["rooms"].take();
    rooms.as_array().unwrap().iter().map(|room| room["room_id"].clone()).collect()
}

/// Checks that the server is ready, has lost nothing, and has nothing of any room but `others`.
fn assert_gone(node: &Node, room_id: &str, others: &[&str]) {
    node.wait_until_ready();
    node.get(&room_path(room_id, "state")).assert_error(404, "M_NOT_FOUND");
    assert_eq!(held_rooms(node), others);
    let status = node.get("/_roomstate/v1/status").json;
    assert_eq!([&status["losses"], &status["parked"], &status["joins"]], [&json!([]); 3]);
    let files = paths_in(&node.path("data/rooms"));
    assert_eq!(files.iter().filter(|it| it.extension().unwrap() == "db").count(), others.len());
    for bytes in paths_in(&node.path("data")).iter().flat_map(fs::read) {
        assert!(!bytes.windows(WORDS.len()).any(|it| it == WORDS.as_bytes()));
    }
}

#[test]
fn a_deleted_room_is_not_brought_back_by_a_replica_until_it_is_undeleted() {
    let [mut node, replica] = Node::replicas();
    let room_id = replica.create_room(json!({"creator": replica.user("alice")}));
    assert_eq!(say(&replica, &room_id).status, 200);
    assert_eq!(delete_room(&node, &["!unknown"]), Some(2));
    for _again in 0..2 {
        assert_eq!(delete_room(&node, &[&room_id]), Some(0));
        assert_gone(&node, &room_id, &[]);
    }
    let refused = say(&replica, &room_id);
    refused.assert_error(429, "M_LIMIT_EXCEEDED");

    // To become ready after a restart, it reads the replica's list of rooms.
    let other = replica.create_room(json!({"creator": replica.user("alice")}));
    node.kill();
    node.start();
    assert_gone(&node, &room_id, &[&other]);

    assert_eq!(delete_room(&node, &[&room_id, "--undo"]), Some(0));
    eventually(|| say(&replica, &room_id).status == 200);
    assert_eq!(held_rooms(&node).len(), 2);
}

#[test]
fn deleting_a_joined_room_forgets_the_join_and_only_a_new_join_brings_it_back() {
    let (host, mut node) = (Node::new().started(), Node::new().started());
    let room_id = host.create_room(json!({"creator": host.user("alice")}));
    let join = |node: &Node| {
        let joined = node.in_room(&room_id, "join", json!({"via": [host.name]}));
        let statuses = String::from_utf8_lossy(&joined.bytes);
        assert!(statuses.contains(r#""stage":"resident""#), "{statuses}");
    };
    say(&host, &room_id);
    join(&node);
    assert_eq!(delete_room(&node, &[&room_id]), Some(0));
    assert_eq!(say(&host, &room_id).status, 200);
    assert_gone(&node, &room_id, &[]);
    node.kill();
    node.start();
    assert_gone(&node, &room_id, &[]);

    join(&node);
    let last = say(&host, &room_id).json["event_id"].take();
    let path = room_path(&room_id, &format!("state/{}", last.as_str().unwrap()));
    eventually(|| node.get(&path).status == 200);
}

/// The tables of a stopped server that have one of these byte strings in a key or a value.
fn tables_with(node: &Node, traces: &[&[u8]]) -> Vec<Table> {
    let mut records = Database::open(&node.path("data/server.db")).unwrap();
    let has_one =
        |bytes: &[u8]| traces.iter().any(|trace| bytes.windows(trace.len()).any(|it| it == *trace));
    Vec::from_iter(tables::all().filter(|table| {
        let mut is_found = false;
        records.each(*table, |key, value| is_found |= has_one(key) || has_one(value)).unwrap();
        is_found
    }))
}

#[test]
fn every_table_keeps_of_a_room_only_what_it_declares() {
    let harbor = Harbor::new(3, "12");
    let resident = harbor.newcomer().started();
    harbor.join(&resident, "resident");
    let create: EventId = harbor.room.replace('!', "$").parse().unwrap();
    let tag = tables::room_tag(&harbor.room);
    let traces = [harbor.room.as_bytes(), &tag, &create.as_bytes()[..tables::TAG_BYTES]];
    for mut node in [harbor.member(), resident] {
        let (_, redacted) = (harbor.say(&node, "new", WORDS), harbor.say(&node, "new", "oops"));
        let content = json!({"redacts": redacted});
        let redaction =
            json!({"sender": node.user("new"), "type": "m.room.redaction", "content": content});
        assert_eq!(node.in_room(&harbor.room, "send", redaction).status, 200);
        harbor.until_all_agree(&[&node]);
        node.kill();
        let with_words = tables_with(&node, &[WORDS.as_bytes()]);
        assert!(with_words.iter().all(|it| it.holds() == Holds::Content), "{with_words:?}");
        let has_passing_rows =
            |it: &Table| matches!(it.scope(), Scope::Holding(_) | Scope::Room(_));
        assert!(tables_with(&node, &traces).iter().any(has_passing_rows));

        node.start();
        node.wait_until_ready();
        assert_eq!(delete_room(&node, &[&harbor.room, "--force"]), Some(0));
        node.kill();
        let mut left = tables_with(&node, &traces);
        left.retain(|it| it.scope() != Scope::Lasting);
        assert_eq!(left, []);
    }
}

#[test]
fn a_deleted_room_s_events_are_refused_and_its_parked_events_and_losses_go_with_it() {
    let [room, parked] = [6, 7].map(|seed| hostile::room(seed, RoomVersion::V12));
    let mut node = Node::new().with_keys(&room.keys).started();
    node.save(&room.pdus);
    node.save(&parked.pdus[1..]);
    node.kill();
    fs::write(node.room_file(), [7; 8192]).unwrap();
    fs::remove_file(node.room_file().with_extension("db-wal")).unwrap();
    node.start();
    eventually(|| node.get("/ready").json["losses"][0]["cause"] == "damaged");

    for events in [&room.pdus, &parked.pdus] {
        assert_eq!(delete_room(&node, &[events[0].room_id()]), Some(0));
        let reply = node.try_save(events).unwrap().json;
        assert_eq!(reply["saved"], json!([]));
        assert!(reply["refused"][0]["error"].as_str().unwrap().contains("deleted"));
    }
    assert_gone(&node, room.pdus[0].room_id(), &[]);
    assert_eq!(paths_in(&node.path("data/damaged")).len(), 0);
}

/// Makes a data folder look like one from before rows had versions.
fn strip_versions(data: &std::path::Path) {
    let mut records = Database::open(&data.join("server.db")).unwrap();
    for table in [tables::ROW_VERSIONS, tables::ROW_COUNTERS, tables::ROWS_OF_REPLICAS] {
        let mut keys = Vec::new();
        records.each(table, |key, _| keys.push(key.to_vec())).unwrap();
        keys.iter().for_each(|key| records.delete(table, key).unwrap());
    }
    records.close().unwrap();
}

/// Restores an earlier version's backup on the first of two replicas. Returns the one room of three
/// whose deletion was undone after that backup.
fn restore_old_backup(is_upgraded_first: bool) -> ([Node; 2], String) {
    let mut nodes = Node::replicas();
    let [undone, gone, gone_later] = [(); 3].map(|()| create(&nodes[1], "public"));
    for room_id in [&undone, &gone] {
        eventually(|| delete_room(&nodes[0], &[room_id]) == Some(0));
    }
    let backup = nodes[0].get("/_roomstate/v1/backup").bytes;
    assert_eq!(delete_room(&nodes[0], &[&gone_later]), Some(0));
    assert_eq!(delete_room(&nodes[0], &[&undone, "--undo"]), Some(0));
    eventually(|| crate::replicating::say(&nodes[1], &undone).status == 200);
    nodes.iter_mut().for_each(Node::kill);
    nodes.iter().for_each(|node| strip_versions(&node.path("data")));
    nodes[1].start();
    if is_upgraded_first {
        nodes[0].start();
        nodes.iter().for_each(Node::wait_until_ready);
    }

    let node = &mut nodes[0];
    let key = fs::read(node.path("data/signing.key")).unwrap();
    crate::catching_up::wipe(node);
    tar::Archive::new(&backup[..]).unpack(node.path("data")).unwrap();
    fs::write(node.path("data/signing.key"), key).unwrap();
    strip_versions(&node.path("data"));
    node.start();
    node.wait_until_ready();
    (nodes, undone)
}

#[test]
fn an_earlier_version_s_backup_keeps_only_the_deletions_that_stood_at_the_upgrade() {
    let (nodes, undone) = restore_old_backup(true);
    eventually(|| held_rooms(&nodes[0]) == [json!(undone)]);
}

/// A known issue, which no fix can close: see `journal/bugs/an-old-backup-brought-back-an-undone-deletion.md`.
#[test]
#[should_panic = "the room is denied"]
fn a_backup_that_is_restored_at_the_upgrade_denies_no_room() {
    let (nodes, undone) = restore_old_backup(false);
    assert_ne!(nodes[0].get(&room_path(&undone, "state")).status, 404, "the room is denied");
}

#[test]
fn a_deletion_that_comes_back_late_spares_the_rooms_that_were_wanted_since() {
    let (host, [mut node, mut replica]) = (Node::new().started(), Node::replicas());
    let restored = create(&node, "public");
    take_snapshot(&mut node);
    let [posted, undone, gone] = [(); 3].map(|()| create(&node, "public"));
    let (export, joined) = (node.get(&room_path(&posted, "export")).bytes, create(&host, "public"));
    join(&node, &joined, &host);
    for room_id in [&restored, &posted, &undone, &gone, &joined] {
        eventually(|| delete_room(&node, &[room_id]) == Some(0));
    }
    replica.kill();
    put_back(&mut node);
    node.start();
    accept_loss(&node);
    node.wait_until_ready();
    join(&node, &joined, &host);
    // Neither gets its copy.
    node.post("/_roomstate/v1/import", str::from_utf8(&export).unwrap());
    node.post(&room_path(&undone, "undelete"), "");

    replica.start();
    restart(&mut node);
    node.wait_until_ready();
    let held = held_rooms(&node);
    let rooms = [restored, posted, undone, joined, gone];
    assert_eq!(rooms.map(|it| held.contains(&json!(it))), [true, true, true, true, false]);
}

#[test]
fn the_deletion_in_an_old_folder_denies_no_room_until_the_loss_is_accepted() {
    let (host, mut node) = (Node::new().started(), with_key_outside(Node::new()).started());
    let room_id = create(&host, "public");
    join(&node, &room_id, &host);
    assert_eq!(delete_room(&node, &[&room_id]), Some(0));
    take_snapshot(&mut node);
    join(&node, &room_id, &host);
    put_back(&mut node);
    assert_denies_nothing_until_accepted(&mut node, &room_id);
}

#[test]
fn a_deleted_room_is_not_denied_before_the_replicas_are_heard() {
    let [mut node, mut replica] = Node::replicas();
    let room_id = create(&node, "public");
    assert_eq!(delete_room(&node, &[&room_id]), Some(0));
    replica.kill();
    restart(&mut node);
    assert_eq!(present(&node, &room_id).status, 503);
    replica.start();
    assert_gone(&node, &room_id, &[]);
}

#[test]
fn a_deletion_counts_the_events_that_it_would_destroy_and_can_be_forced() {
    let (mut host, node) = (Node::new().started(), Node::new().started());
    let room_id = create(&host, "public");
    join(&node, &room_id, &host);
    let last = crate::replicating::say(&host, &room_id).json["event_id"].take();
    let path = room_path(&room_id, &format!("state/{}", last.as_str().unwrap()));
    eventually(|| node.get(&path).status == 200);
    host.kill();
    for _ in 0..2 {
        eventually(|| crate::replicating::say(&node, &room_id).status == 200);
    }

    let refused =
        node.try_request("DELETE", &format!("/_roomstate/v1/rooms/{room_id}"), &[], "").unwrap();
    assert_eq!((refused.status, &refused.json["undelivered"]), (409, &json!(2)));
    assert_eq!(held_rooms(&node), [json!(room_id)]);
    assert_eq!(delete_room(&node, &[&room_id, "--force"]), Some(0));
    assert_gone(&node, &room_id, &[]);
}
