//! A room's only notary changes its signing key, and then gets another data folder.

use std::fs;
use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};

use serde_json::json;

use crate::harness::{BINARY, Node, room_path};
use crate::joining::last_status;
use crate::maintaining::set_topic;

fn run(node: &Node, arguments: &[&str]) {
    let output = Command::new(BINARY).args(arguments).current_dir(node.folder.path()).output();
    assert!(output.as_ref().unwrap().status.success(), "{output:?}");
}

/// A server whose key is in a folder where it can make no file, even as root.
fn with_a_read_only_key_folder() -> Node {
    let node = Node::new();
    fs::create_dir_all(node.path("etc/signing.key.unfinished")).unwrap();
    run(&node, &["key", "etc/signing.key", "--name", &node.name]);
    let key = node.path("etc/signing.key");
    node.with("--signing-key", key.to_str().unwrap()).started()
}

/// Makes a room, has `change_key` replace the key twice, and then puts the room into an empty data
/// folder, once from a backup and once from an export. Both are older than either key.
fn outlives_its_data_folder(mut node: Node, change_key: impl Fn(&Node)) {
    let room_id = node.create_room(json!({"creator": node.user("alice")}));
    let backup = node.get("/_roomstate/v1/backup").bytes;
    fs::write(node.path("room"), node.get(&room_path(&room_id, "export")).bytes).unwrap();
    fs::write(node.path("keys"), node.get("/_roomstate/v1/keys").bytes).unwrap();
    for topic in ["second key", "third key"] {
        node.kill();
        change_key(&node);
        node.start();
        set_topic(&node, &room_id, topic);
    }
    let restore: &dyn Fn(&Node) =
        &|node| tar::Archive::new(&backup[..]).unpack(node.path("data")).unwrap();
    let import = &|node: &Node| run(node, &["import", "room", "--keys", "keys", "--data", "data"]);
    for fill in [restore, import] {
        node.kill();
        let key = fs::read(node.path("data/signing.key"));
        fs::remove_dir_all(node.path("data")).unwrap();
        fill(&node);
        key.into_iter().for_each(|key| fs::write(node.path("data/signing.key"), key).unwrap());
        node.start();
        node.post("/_roomstate/v1/losses/accept", "");
        node.wait_until_ready();
        set_topic(&node, &room_id, "restored");
        assert_a_stranger_gets_in(&node, &room_id);
    }
}

fn assert_a_stranger_gets_in(node: &Node, room_id: &str) {
    let joined = Node::new().started().in_room(room_id, "join", json!({"via": [node.name]}));
    assert_eq!(last_status(&joined)["stage"], "resident");
}

#[test]
fn the_data_folder_s_own_key_takes_its_appointment_along() {
    outlives_its_data_folder(Node::new().started(), |node| {
        run(node, &["key", "next.key", "--name", &node.name]);
        fs::rename(node.path("next.key"), node.path("data/signing.key")).unwrap();
    });
}

#[test]
fn a_key_in_a_folder_of_its_own_has_its_appointment_beside_it() {
    let node = Node::new();
    let key = node.path("own.key");
    let node = node.with("--signing-key", key.to_str().unwrap()).started();
    outlives_its_data_folder(node, |_| fs::remove_file(&key).unwrap());
}

#[test]
fn a_key_that_was_made_to_replace_another_needs_no_file_beside_it() {
    outlives_its_data_folder(with_a_read_only_key_folder(), |node| {
        run(node, &["key", "next.key", "--name", &node.name, "--replacing", "etc/signing.key"]);
        fs::rename(node.path("next.key"), node.path("etc/signing.key")).unwrap();
    });
}

#[test]
fn a_new_key_in_a_read_only_folder_is_refused_until_it_carries_its_appointment() {
    outlives_its_data_folder(with_a_read_only_key_folder(), |node| {
        run(node, &["key", "next.key", "--name", &node.name]);
        fs::rename(node.path("next.key"), node.path("etc/signing.key")).unwrap();
        let mut refused = node.command().stderr(Stdio::piped()).spawn().unwrap();
        let lines = BufReader::new(refused.stderr.take().unwrap()).lines().map_while(Result::ok);
        let mut lines = lines.filter(|it| it.contains("listening") || it.contains("--replacing"));
        let advice = lines.next().unwrap();
        let _ = refused.kill();
        refused.wait().unwrap();
        let (_, arguments) = advice.rsplit_once("roomstate ").expect("it has started");
        run(node, &Vec::from_iter(arguments.split(' ')));
        fs::rename(node.path("next.key"), node.path("etc/signing.key")).unwrap();
        assert!(!node.path("etc/signing.key.succession").exists());
    });
}

#[test]
fn a_restart_before_the_new_key_is_in_place_does_not_retire_it() {
    let mut node = Node::new().with_keys(&Default::default()).started();
    let command = format!("key next.key --name {} --replacing data/signing.key", node.name);
    run(&node, &Vec::from_iter(command.split(' ').chain(["--add-to", "keys.json"])));
    node.kill();
    node.start();
    let next = fs::read_to_string(node.path("next.key")).unwrap();
    let key_id = format!("ed25519:{}", next.split(' ').nth(1).unwrap());
    let known = String::from_utf8(node.get("/_roomstate/v1/keys").bytes).unwrap();
    assert!(known.contains("ed25519:") && !known.contains(&key_id), "{known}");
}
