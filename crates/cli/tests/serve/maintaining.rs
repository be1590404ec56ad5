//! The procedures of `docs/operators`: a new key, a backup, an upgrade.

use std::fs;
use std::io::Read;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use roomstate_event::RoomVersion;
use roomstate_store::Table;
use roomstate_store::tables;
use roomstate_store::{Database, Store};
use roomstate_testkit::hostile;
use serde_json::json;

use crate::harness::{BINARY, Node, eventually, room_path};
use crate::replicating::{create, join, restart};

const FILLER: Table = Table::undeclared("filler");

pub fn set_topic(node: &Node, room_id: &str, topic: impl ToString) -> String {
    let content = json!({"topic": topic.to_string()});
    let sender = node.user("alice");
    let event =
        json!({"sender": sender, "type": "m.room.topic", "state_key": "", "content": content});
    let reply = node.in_room(room_id, "send", event);
    reply.json["event_id"].as_str().unwrap_or_else(|| panic!("{}", reply.json)).into()
}

#[test]
fn after_a_new_key_a_stranger_can_still_check_the_whole_history() {
    let mut node = Node::new().with("--set", "copies=0").started();
    let room_id = node.create_room(json!({"creator": node.user("alice")}));
    for topic in ["second key", "third key"] {
        node.kill();
        fs::remove_file(node.path("data/signing.key")).unwrap();
        node.start();
        node.wait_until_ready();
        set_topic(&node, &room_id, topic);
    }
    let stranger = Node::new().started();
    let joined = stranger.in_room(&room_id, "join", json!({"via": [node.name]}));
    let statuses = String::from_utf8_lossy(&joined.bytes);
    assert!(statuses.contains(r#""stage":"resident""#), "{statuses}");
    let known = stranger.get("/_roomstate/v1/keys").json;
    assert_eq!(known[&node.name].as_object().unwrap().len(), 3);
}

#[test]
fn a_backup_under_load_has_all_that_was_acknowledged_before_it() {
    let hostile::HostileRoom { pdus, keys, .. } = hostile::room(1, RoomVersion::V12);
    let mut node = Node::new().with_keys(&keys).started();
    // Without their create event these are parked, which is in another file than the rooms.
    node.save(&pdus[1..]);
    let room_id = node.create_room(json!({"creator": node.user("alice")}));
    let (sent, is_done) = (Mutex::new(Vec::new()), AtomicBool::new(false));
    let (before, archive) = std::thread::scope(|scope| {
        scope.spawn(|| {
            for count in (0..).take_while(|_| !is_done.load(Ordering::Relaxed)) {
                let id = set_topic(&node, &room_id, format!("{count:030000}"));
                sent.lock().push(id);
            }
        });
        eventually(|| sent.lock().len() >= 100);
        // Twice, so that the second shows the file to have thawed.
        let backups = [(); 2].map(|()| (sent.lock().clone(), node.get("/_roomstate/v1/backup")));
        is_done.store(true, Ordering::Relaxed);
        backups.into_iter().next_back().unwrap()
    });
    let intruder = Node::new();
    std::os::unix::fs::symlink(node.path("data"), intruder.path("data")).unwrap();
    let output = intruder.command().output().unwrap();
    assert!(
        String::from_utf8_lossy(&output.stderr).contains("another process"),
        "the lock is lost"
    );

    node.kill();
    fs::rename(node.path("data"), node.path("lost")).unwrap();
    tar::Archive::new(&archive.bytes[..]).unpack(node.path("data")).unwrap();
    assert!(!node.path("data/signing.key").exists());
    assert!(node.path("data/rebuilding").exists(), "it would not know that it is old");
    fs::copy(node.path("lost/signing.key"), node.path("data/signing.key")).unwrap();
    node.start();
    node.get("/ready").assert_error(503, "M_UNKNOWN");
    assert_eq!(
        node.post("/_roomstate/v1/losses/accept", "").json["accepted"][0]["cause"],
        "restored"
    );
    node.wait_until_ready();
    for id in before {
        assert_eq!(node.get(&room_path(&room_id, &format!("state/{id}"))).status, 200);
    }
    node.save(&pdus[..1]);
    eventually(|| pdus.iter().all(|event| node.state_at(event).status == 200));
    node.assert_resolves(&pdus);
    assert!(!node.path("data/damaged").exists());
}

#[test]
fn a_folder_of_another_version_is_left_alone_and_its_exports_move_over() {
    let mut node = Node::new().started();
    let room_id = node.create_room(json!({"creator": node.user("alice")}));
    let at = room_path(&room_id, &format!("state/{}", set_topic(&node, &room_id, "old")));
    let before = node.get(&at).json["state_hash"].clone();
    fs::write(node.path("room"), node.get(&room_path(&room_id, "export")).bytes).unwrap();
    fs::write(node.path("keys"), node.get("/_roomstate/v1/keys").bytes).unwrap();
    node.kill();
    let mut records = Database::open(&node.path("data/server.db")).unwrap();
    records.put(tables::FOLDER_FORMAT, b"", b"store format 9 and rule set 9").unwrap();
    records.close().unwrap();

    let stored = fs::read(node.room_file()).unwrap();
    let import = |node: &Node| {
        let mut command = Command::new(BINARY);
        command.args(["import", "room", "--keys", "keys", "--data", "data"]);
        command.current_dir(node.folder.path()).output().unwrap()
    };
    for output in [node.command().output().unwrap(), import(&node)] {
        assert_eq!(output.status.code(), Some(2));
        assert!(String::from_utf8_lossy(&output.stderr).contains("it has store format 9"));
    }
    assert_eq!(fs::read(node.room_file()).unwrap(), stored);

    fs::rename(node.path("data"), node.path("old")).unwrap();
    assert!(import(&node).status.success());
    // The key is the room's only notary key.
    fs::copy(node.path("old/signing.key"), node.path("data/signing.key")).unwrap();
    node.start();
    assert_eq!(node.get(&at).json["state_hash"], before);
    set_topic(&node, &room_id, "new");
}

const BACKUP: &str = "/_roomstate/v1/backup";

/// The last event of a new room, which is long enough to have pages of its own.
fn long_event(node: &Node) -> (String, String) {
    let room_id = node.create_room(json!({"creator": node.user("alice")}));
    set_topic(node, &room_id, "x".repeat(30_000));
    let export = String::from_utf8(node.get(&room_path(&room_id, "export")).bytes).unwrap();
    (room_id, export.lines().last().unwrap().into())
}

fn files_in(archive: &[u8]) -> Vec<(PathBuf, Vec<u8>)> {
    let mut archive = tar::Archive::new(archive);
    let files = archive.entries().unwrap().map(Result::unwrap).map(|mut entry| {
        let mut bytes = Vec::new();
        entry.read_to_end(&mut bytes).unwrap();
        (entry.path().unwrap().into(), bytes)
    });
    files.collect()
}

#[test]
fn a_backup_of_a_file_that_was_damaged_under_a_running_server_fails() {
    for is_in_room in [true, false] {
        let mut node = Node::new().started();
        long_event(&node);
        node.post("/_roomstate/v1/events", &long_event(&Node::new().started()).1);
        // This also moves everything from the write-ahead logs to the files.
        assert_eq!(node.get(BACKUP).status, 200);
        let file = if is_in_room { node.room_file() } else { node.path("data/server.db") };
        let bytes = fs::read(&file).unwrap();
        let page = bytes.chunks(8192).position(|it| it[4..] == [b'x'; 8188]).unwrap() as u64;
        let file = fs::File::options().write(true).open(file).unwrap();
        file.write_all_at(b"y", page * 8192 + 100).unwrap();

        assert_eq!(node.get(&format!("{BACKUP}?partial=true")).status, 200);
        assert!(node.try_request("GET", BACKUP, &[], "").is_none(), "it was not cut off");
        if !is_in_room {
            node.kill();
            node.start();
        }
        eventually(|| node.get("/_roomstate/v1/status").json["losses"][0]["cause"] == "damaged");
        assert_eq!(node.get(BACKUP).status, 503);
    }
}

#[test]
fn a_backup_has_the_file_of_an_unreadable_room_as_it_is() {
    let mut node = Node::new().started();
    let rooms = [(); 3].map(|()| long_event(&node).0);
    node.kill();
    let store = Store::open(&node.path("data"), None, |_| ()).unwrap();
    let files = rooms.each_ref().map(|it| store.folder.room_file(&it.as_str().into()));
    store.records.transact(|it| it.put(tables::CREATE_EVENTS, rooms[2].as_bytes(), b"{}")).unwrap();
    drop(store);
    for extension in ["db", "db-wal", "count"] {
        fs::copy(files[0].with_extension(extension), files[1].with_extension(extension)).unwrap();
    }
    node.start();
    node.wait_until_ready();
    let archived = files_in(&node.get(BACKUP).bytes);
    for file in [&files[1], &files[2], &files[2].with_extension("db-wal")] {
        let found = archived.iter().find(|(name, _)| file.ends_with(name));
        assert!(found.is_some_and(|(_, bytes)| *bytes == fs::read(file).unwrap()), "{file:?}");
    }
}

/// A server with one room, a backup of which has begun and cannot have got beyond `server.db`.
fn amid_a_backup() -> (Node, String, Vec<u8>, impl Read) {
    let mut node = Node::new().started();
    node.kill();
    // This is more than the buffers between the server and its client hold.
    let mut records = Database::open(&node.path("data/server.db")).unwrap();
    (0..64).for_each(|key| records.put(FILLER, &[key], &vec![7; 1 << 20]).unwrap());
    records.close().unwrap();
    node.start();
    node.wait_until_ready();
    let room_id = long_event(&node).0;
    let agent = ureq::Agent::config_builder().proxy(None).build().new_agent();
    let response = agent.get(format!("http://{}{BACKUP}", node.api)).call().unwrap();
    let (mut body, mut archive) = (response.into_body().into_reader(), vec![0; 512]);
    body.read_exact(&mut archive).unwrap();
    (node, room_id, archive, body)
}

#[test]
fn a_backup_is_cut_off_if_a_room_that_it_lists_is_deleted() {
    let (node, room_id, mut archive, mut body) = amid_a_backup();
    let path = format!("/_roomstate/v1/rooms/{room_id}");
    assert_eq!(node.try_request("DELETE", &path, &[], "").unwrap().status, 200);
    assert!(body.read_to_end(&mut archive).is_err(), "it was not cut off");
}

#[test]
fn what_is_deleted_during_a_backup_leaves_the_disk_after_it() {
    let (node, _, mut archive, mut body) = amid_a_backup();
    let parked = &hostile::room(1, RoomVersion::V12).pdus[1];
    node.save(std::slice::from_ref(parked));
    let json: serde_json::Value = serde_json::from_str(&parked.to_json()).unwrap();
    let is_on_disk = || {
        let files = ["data/server.db", "data/server.db-wal"].map(|it| fs::read(node.path(it)));
        let hash = json["hashes"]["sha256"].as_str().unwrap();
        files.iter().flatten().any(|it| String::from_utf8_lossy(it).contains(hash))
    };
    assert!(is_on_disk());
    let path = format!("/_roomstate/v1/rooms/{}", parked.room_id());
    assert_eq!(node.try_request("DELETE", &path, &[], "").unwrap().status, 200);
    body.read_to_end(&mut archive).unwrap();
    eventually(|| !is_on_disk());
}

#[test]
fn a_witness_s_retired_key_vouches_for_no_join() {
    let (host, mut witness) = (Node::new().started(), Node::new().started());
    let rooms = [(); 2].map(|()| create(&host, "public"));
    rooms.iter().for_each(|room_id| join(&witness, room_id, &host));
    let node = Node::new().with("--witness", &witness.name).with("--threshold", "1").started();
    let (file, name) = (witness.path("data/signing.key"), witness.name.clone());
    let stolen = fs::read(&file).unwrap();
    let mut vouching = |room_id: &str| {
        restart(&mut witness);
        witness.wait_until_ready();
        node.in_room(room_id, "join", json!({"via": [host.name], "until": "verified"}));
        node.get(&room_path(room_id, "join")).json["witnesses"].to_string()
    };
    fs::remove_file(&file).unwrap();
    assert!(vouching(&rooms[0]).contains(&name));
    fs::write(&file, stolen).unwrap();
    assert!(!vouching(&rooms[1]).contains(&name));
}

#[test]
fn a_backup_has_no_room_that_its_records_do_not_list() {
    let (node, _, mut archive, mut body) = amid_a_backup();
    long_event(&node);
    body.read_to_end(&mut archive).unwrap();
    assert_eq!(files_in(&archive).iter().filter(|(name, _)| name.starts_with("rooms")).count(), 1);
}

#[test]
fn a_server_that_may_lack_rooms_gives_no_backup_until_its_loss_is_accepted() {
    let [mut node, other] = [(); 2].map(|()| Node::new().started());
    let room_id = long_event(&node).0;
    // Another resident ends the wait after the loss.
    other.in_room(&room_id, "join", json!({"via": [node.name]}));
    node.kill();
    for name in ["data/server.db", "data/server.db-wal"] {
        fs::remove_file(node.path(name)).unwrap();
    }
    node.start();
    node.wait_until_ready();
    assert_eq!(node.get("/_roomstate/v1/rooms").json["may_lack_rooms"], true);
    assert_eq!(node.get(BACKUP).status, 503);
    node.post("/_roomstate/v1/losses/accept", "");
    assert_eq!(node.get(BACKUP).status, 200);
}

#[test]
fn the_guide_s_export_fails_while_an_event_waits_for_its_create_event() {
    if ["curl", "jq"].iter().any(|it| Command::new(it).arg("--version").output().is_err()) {
        return eprintln!("this test needs curl and jq");
    }
    let guide = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/operators/maintenance.md");
    let guide = fs::read_to_string(guide).unwrap();
    let script = guide.split("\n\n").find(|it| it.contains("> rooms.json")).unwrap();
    let node = Node::new().started();
    long_event(&node);
    let passes = || {
        let mut shell = Command::new("sh");
        shell.args(["-c", script]).env("API", format!("http://{}/_roomstate/v1", node.api));
        shell
            .env("no_proxy", "*")
            .current_dir(node.folder.path())
            .output()
            .unwrap()
            .status
            .success()
    };
    assert!(passes());
    node.post("/_roomstate/v1/events", &long_event(&Node::new().started()).1);
    assert!(!passes());
}
