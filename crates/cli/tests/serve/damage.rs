//! Damage to the data folder is never silent. `store/tests/damage.rs` tries many more offsets.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use roomstate_event::{Pdu, RoomVersion};
use roomstate_lab::loopback::copy_folder;
use roomstate_room::{Log, RULE_SET, is_derived};
use roomstate_store::Database;
use roomstate_store::tables;
use roomstate_testkit::hostile;
use serde_json::{Value, json};

use crate::catching_up::{wipe, with_key_outside};
use crate::harness::{BINARY, Node, eventually, lines, room_path};

fn losses(node: &Node) -> Vec<Value> {
    serde_json::from_value(node.get("/_roomstate/v1/status").json["losses"].take()).unwrap()
}

fn command(node: &Node, name: &str) -> String {
    let output = Command::new(BINARY).args([name, "--api", &node.api]).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

/// Every file and folder below `folder`.
pub fn paths_in(folder: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(folder).into_iter().flatten().map(|entry| entry.unwrap().path());
    entries.flat_map(|path| [paths_in(&path), vec![path]].concat()).collect()
}

fn flip_a_bit(file: &Path, at: usize) {
    let mut bytes = fs::read(file).unwrap();
    bytes[at] ^= 1 << (at % 7);
    fs::write(file, bytes).unwrap();
}

fn flip_a_bit_in_the_room_s_log(node: &Node) {
    let log = node.room_file().with_extension("db-wal");
    flip_a_bit(&log, fs::metadata(&log).unwrap().len() as usize / 2);
}

/// Saves events so that the write-ahead log has just the last few. A slow server makes more commits,
/// and a log that has grown large is moved into the file and begins again.
fn save_into_the_log(node: &mut Node, events: &[Pdu], meanwhile: impl FnOnce()) {
    let save =
        |node: &Node, part: &[Pdu]| eventually(|| node.try_save(part).unwrap().status == 200);
    let (first, last) = events.split_at(events.len() - 4);
    save(node, first);
    crate::salvaging::stop(node);
    node.start();
    node.wait_until_ready();
    meanwhile();
    last.chunks(1).for_each(|event| save(node, event));
}

#[test]
fn a_write_ahead_log_that_is_cut_short_is_a_known_loss_until_it_is_accepted() {
    let room = hostile::room(6, RoomVersion::V12);
    let (room_id, last) = (room.pdus[0].room_id(), room.pdus.last().unwrap());
    let mut node = Node::new().with_keys(&room.keys).started();
    save_into_the_log(&mut node, &room.pdus, || ());
    node.kill();
    let log = node.room_file().with_extension("db-wal");
    let bytes = fs::read(&log).unwrap();
    fs::write(&log, &bytes[..bytes.len() / 2]).unwrap();

    for _restart in 0..2 {
        node.kill();
        node.start();
        assert_ne!(node.state_at(last).status, 200);
        let ready = node.get("/ready");
        ready.assert_error(503, "M_UNKNOWN");
        assert_eq!(ready.json["losses"][0]["room_id"], room_id);
        assert_eq!(ready.json["losses"][0]["cause"], "commits_missing");
    }
    assert!(fs::read_to_string(node.path("log")).unwrap().contains("known loss: rooms/"));
    assert!(command(&node, "status").contains("Known losses"));
    assert!(String::from_utf8(node.get("/metrics").bytes).unwrap().contains("known_losses 1"));

    let elsewhere = node.post("/_roomstate/v1/losses/accept", r#"{"room_id": "!other"}"#);
    assert_eq!(elsewhere.json, json!({"accepted": []}));
    assert!(command(&node, "accept-loss").contains(room_id));
    node.wait_until_ready();
    node.state_at(last).assert_error(404, "M_NOT_FOUND");
    node.kill();
    node.start();
    node.wait_until_ready();
    assert_eq!((node.get("/ready").bytes, losses(&node)), (b"OK".into(), vec![]));
}

/// The checksums are good, so it shows only when a saved state is read.
#[test]
fn forged_saved_states_are_a_known_loss_and_are_gone_after_the_repair() {
    const SAVED_STATE: u8 = 6;
    let room = crate::rogue::room_of(6000);
    let mut node = Node::new().with_keys(&room.servers.keys()).started();
    room.events.chunks(1000).for_each(|events| node.save(events));
    let ask = |node: &Node, event: &Pdu| {
        let query =
            format!("entry?type=m.room.member&state_key={}&at={}", event.sender(), event.id());
        node.get(&room_path(event.room_id(), &query))
    };
    node.kill();

    // Each saved state gets the contents of the one before it.
    let (mut database, mut states) = (Database::open(&node.room_file()).unwrap(), Vec::new());
    let mut collect = |at, record: &[u8]| {
        states.extend((record[0] == SAVED_STATE).then(|| (at, record.to_vec())));
        Ok(())
    };
    database.scan(&mut collect).unwrap();
    let state_begins = |record: &[u8]| 2 + record[1..].iter().position(|it| *it < 128).unwrap();
    for [(_, older), (at, newer)] in states.array_windows() {
        let forged = [&newer[..state_begins(newer)], &older[state_begins(older)..]].concat();
        database.replace(*at, &forged).unwrap();
    }
    database.close().unwrap();

    node.start();
    let mut asked = room.events.iter().step_by(199).cycle();
    eventually(|| {
        ask(&node, asked.next().unwrap());
        losses(&node).iter().any(|loss| loss["cause"] == "damaged")
    });
    command(&node, "accept-loss");
    node.wait_until_ready();
    room.events.iter().step_by(200).for_each(|event| assert_eq!(ask(&node, event).status, 200));
    node.assert_resolves(&room.events);
    assert!(!fs::read_to_string(node.path("log")).unwrap().contains("panicked"));
}

/// A file of more than 64 MiB is checked while the server runs, and its restart reads few events.
#[test]
fn damage_to_an_old_event_of_a_large_file_is_found_although_nobody_asks_for_it() {
    let mut node = Node::new().started();
    let (sender, padding) = (node.user("alice"), "x".repeat(60_000));
    let room_id = node.create_room(json!({"creator": sender}));
    for number in 0..1200 {
        let content = json!({"body": format!("number {number}."), "padding": padding});
        let message = json!({"sender": sender, "type": "m.room.message", "content": content});
        assert_eq!(node.in_room(&room_id, "send", message).status, 200);
    }
    node.signal("TERM");
    assert!(node.exit_status().success());
    let bytes = fs::read(node.room_file()).unwrap();
    assert!(bytes.len() > 64 << 20);
    let at = bytes.windows(10).position(|it| it == b"number 50.").unwrap();
    flip_a_bit(&node.room_file(), at);

    node.start();
    eventually(|| losses(&node).iter().any(|loss| loss["cause"] == "damaged"));
    node.get("/ready").assert_error(503, "M_UNKNOWN");
    command(&node, "accept-loss");
    node.wait_until_ready();
    let export = String::from_utf8(node.get(&room_path(&room_id, "export")).bytes).unwrap();
    assert_eq!(export.matches("padding").count(), 50);
}

/// Store format 2 is format 3 without the records that only save time.
#[test]
fn a_folder_of_store_format_2_is_upgraded_in_place_without_a_loss() {
    let room = crate::rogue::room_of(3000);
    let (old, new) = room.events.split_at(2500);
    let mut node = Node::new().with_keys(&room.servers.keys()).started();
    old.chunks(1000).for_each(|events| node.save(events));
    node.kill();
    let stamp = |format| format!("store format {format} and rule set {RULE_SET}").into_bytes();
    let mut records = Database::open(&node.path("data/server.db")).unwrap();
    records.put(tables::FOLDER_FORMAT, b"", &stamp(2)).and_then(|()| records.close()).unwrap();
    let (mut database, mut derived) = (Database::open(&node.room_file()).unwrap(), Vec::new());
    let mut collect = |at, record: &[u8]| {
        derived.extend(is_derived(record).then_some(at));
        Ok(())
    };
    database.scan(&mut collect).unwrap();
    assert!(!derived.is_empty());
    derived.into_iter().try_for_each(|at| database.remove(at)).unwrap();
    database.close().unwrap();

    for (added, held) in [(&[][..], old), (new, &room.events), (&[], &room.events)] {
        node.start();
        node.wait_until_ready();
        added.chunks(1000).for_each(|events| node.save(events));
        node.assert_resolves(held);
        assert_eq!(losses(&node), [Value::Null; 0]);
        node.kill();
    }
    let mut records = Database::open(&node.path("data/server.db")).unwrap();
    assert_eq!(records.get(tables::FOLDER_FORMAT, b"").unwrap(), Some(stamp(8)));
}

/// Starts on a folder with an earlier stamp, which `is_restored` from a backup or else was left by a crash.
fn assert_is_kept_and_stamped_anew(store_format: u8, is_restored: bool) {
    let room = hostile::room(6, RoomVersion::V12);
    let node = if is_restored { with_key_outside(Node::new()) } else { Node::new() };
    let mut node = node.with_keys(&room.keys).started();
    node.save(&room.pdus);
    let backup = node.get("/_roomstate/v1/backup").bytes;
    node.kill();
    if is_restored {
        wipe(&mut node);
        tar::Archive::new(&backup[..]).unpack(node.path("data")).unwrap();
    }
    let old = format!("store format {store_format} and rule set {RULE_SET}").into_bytes();
    let mut records = Database::open(&node.path("data/server.db")).unwrap();
    records.put(tables::FOLDER_FORMAT, b"", &old).and_then(|()| records.close()).unwrap();
    node.start();
    let causes = Vec::from_iter(losses(&node).iter().map(|it| it["cause"].clone()));
    assert_eq!(causes, Vec::from_iter(is_restored.then_some("restored")));
    if is_restored {
        command(&node, "accept-loss");
    }
    node.wait_until_ready();
    node.assert_resolves(&room.pdus);
    node.kill();
    let mut records = Database::open(&node.path("data/server.db")).unwrap();
    assert_ne!(records.get(tables::FOLDER_FORMAT, b"").unwrap(), Some(old));
}

#[test]
fn a_folder_of_store_format_3_is_kept_and_then_closed_to_the_program_that_wrote_it() {
    assert_is_kept_and_stamped_anew(3, false);
}

#[test]
fn so_are_a_folder_and_a_backup_of_store_format_5() {
    assert_is_kept_and_stamped_anew(5, false);
    assert_is_kept_and_stamped_anew(5, true);
}

#[test]
fn after_such_a_loss_a_server_waits_for_the_replica_that_has_the_copies() {
    let room = hostile::room(6, RoomVersion::V12);
    let mut nodes = [(); 3].map(|()| Node::new().with_keys(&room.keys));
    let names = nodes.each_ref().map(|node| node.name.clone());
    for node in &mut nodes {
        names.iter().for_each(|it| node.arguments.extend(["--replica".into(), it.clone()]));
        node.start();
    }
    nodes.iter().for_each(Node::wait_until_ready);
    let [damaged, holder, other] = &mut nodes;
    // The third server hears of nothing that is lost, since it does not run while that is saved.
    save_into_the_log(damaged, &room.pdus, || other.kill());
    damaged.kill();
    holder.kill();
    flip_a_bit_in_the_room_s_log(damaged);

    other.start();
    damaged.start();
    eventually(|| damaged.get("/ready").json["awaited_peers"] == json!([holder.name]));
    holder.start();
    damaged.wait_until_ready();
    damaged.assert_resolves(&room.pdus);
    assert!(String::from_utf8(damaged.get("/ready").bytes).unwrap().contains("known loss: rooms/"));
    assert_eq!(losses(damaged)[0]["recovered"], true);
}

/// Restarts the server on each of several damaged versions of each of its files.
fn damage_every_file(stop: impl Fn(&mut Node)) {
    let [room, parked] = [6, 7].map(|seed| hostile::room(seed, RoomVersion::V12));
    let mut node = Node::new().with_keys(&room.keys).started();
    room.pdus.chunks(20).for_each(|events| node.save(events));
    // Without their create event, these wait in `server.db`.
    parked.pdus[1..9].chunks(2).for_each(|events| node.save(events));
    let export = room_path(room.pdus[0].room_id(), "export");
    let holdings = |node: &Node| {
        let mut status = node.get("/_roomstate/v1/status").json;
        let keys = node.get("/_roomstate/v1/keys").json;
        (node.get(&export).bytes, status["parked"].take(), status["key_id"].take(), keys)
    };
    let before = holdings(&node);
    assert_eq!(before.0.len(), lines(&room.pdus).len());
    stop(&mut node);
    let (data, intact) = (node.path("data"), node.path("intact"));
    fs::rename(&data, &intact).unwrap();

    for file in paths_in(&intact).iter().filter(|path| path.is_file()) {
        let length = fs::metadata(file).unwrap().len() as usize;
        let file = data.join(file.strip_prefix(&intact).unwrap());
        let cut = |length| fs::write(&file, &fs::read(&file).unwrap()[..length]).unwrap();
        for damage in 0..11 {
            copy_folder(&intact, &data).unwrap();
            match damage {
                0 => fs::remove_file(&file).unwrap(),
                1 => cut(0),
                2 => cut(length / 2),
                3 => cut(length - 2),
                _ => flip_a_bit(&file, (length - 1) * (damage - 4) / 6),
            }
            node.start();
            eventually(|| node.get("/ready").status == 200 || !losses(&node).is_empty());
            let is_harmless = holdings(&node) == before;
            assert!(is_harmless || !losses(&node).is_empty(), "damage {damage} to {file:?}");
            assert_eq!(node.post("/_roomstate/v1/losses/accept", "").status, 200);
            node.wait_until_ready();
            node.kill();
            fs::remove_dir_all(&data).unwrap();
        }
    }
}

#[test]
fn after_a_kill_damage_to_any_file_is_harmless_or_known() {
    damage_every_file(Node::kill);
}

#[test]
fn after_a_clean_stop_damage_to_any_file_is_harmless_or_known() {
    damage_every_file(|node| {
        node.signal("TERM");
        assert!(node.exit_status().success());
    });
}

#[test]
fn a_damaged_key_outside_the_folder_stops_the_start() {
    let node = Node::new();
    let key_file = node.path("signing.key");
    let mut node = node.with("--signing-key", key_file.to_str().unwrap()).started();
    node.kill();
    let mut text = fs::read(&key_file).unwrap();
    text[30] = if text[30] == b'B' { b'C' } else { b'B' };
    fs::write(&key_file, &text).unwrap();
    let output = node.command().output().unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("is damaged"));
    assert_eq!((output.status.code(), fs::read(&key_file).unwrap()), (Some(2), text));
}

#[test]
fn a_key_on_a_volume_that_is_not_mounted_stops_the_start() {
    let node = Node::new();
    let (volume, key_file) = (node.path("volume"), node.path("volume/signing.key"));
    fs::create_dir(&volume).unwrap();
    let mut node = node.with("--signing-key", key_file.to_str().unwrap()).started();
    node.kill();
    fs::rename(&volume, node.path("unmounted")).unwrap();
    fs::create_dir(&volume).unwrap();
    let mut server = node.command().spawn().unwrap();
    eventually(|| key_file.exists() || server.try_wait().unwrap().is_some());
    let _ = server.kill();
    assert_eq!((server.wait().unwrap().code(), key_file.exists()), (Some(2), false));
}

#[test]
fn no_other_user_can_read_the_folder() {
    let room = hostile::room(6, RoomVersion::V12);
    let mut node = Node::new().with_keys(&room.keys);
    node.prelude = "umask 0";
    fs::create_dir(node.path("data")).unwrap();
    node.start();
    node.save(&room.pdus);
    for path in [paths_in(&node.path("data")), vec![node.path("data")]].concat() {
        assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o007, 0, "{path:?}");
    }
}

#[test]
fn a_folder_refuses_another_server_name() {
    let events: &[Pdu] = &hostile::room(6, RoomVersion::V12).pdus;
    let mut node = Node::new().started();
    node.save(events);
    node.kill();
    let other = Node::new();
    copy_folder(&node.path("data"), &other.path("data")).unwrap();
    let output = other.command().output().unwrap();
    assert_eq!(output.status.code(), Some(2));
    let expected = format!("it belongs to the server {}", node.name);
    assert!(String::from_utf8_lossy(&output.stderr).contains(&expected));
}

#[test]
fn a_refilled_server_exports_no_blank_in_place_of_an_acknowledged_message() {
    let [mut node, replica] = Node::replicas();
    let room_id = node.create_room(json!({"creator": node.user("alice")}));
    for number in 0..150 {
        let (sender, content) = (node.user("alice"), json!({"body": number}));
        let message = json!({"sender": sender, "type": "m.room.message", "content": content});
        assert_eq!(node.in_room(&room_id, "send", message).status, 200);
    }
    let export =
        |node: &Node| String::from_utf8(node.get(&room_path(&room_id, "export")).bytes).unwrap();
    let before = export(&node);
    node.kill();
    for path in paths_in(&node.path("data/rooms")) {
        fs::remove_file(path).unwrap();
    }

    // Redacted copies get here first, as from a server that hides the room's history.
    replica.signal("STOP");
    node.arguments.extend(["--set".into(), "limits.copy_timeout_ms=100".into()]);
    node.start();
    let parse = |line: &str| Pdu::parse(line.as_bytes(), RoomVersion::V12).unwrap();
    let blank = |it: Pdu| if it.state_key().is_none() { it.redacted() } else { it };
    node.try_save(&Vec::from_iter(before.lines().map(parse).map(blank)));
    let partial = node.get(&room_path(&room_id, "export?partial=true")).bytes;
    assert_eq!(String::from_utf8(partial).unwrap().matches(r#""content":{}"#).count(), 150);
    replica.signal("CONT");
    node.wait_until_ready();
    assert_eq!(export(&node), before);
}

#[test]
fn damage_to_an_unpacked_backup_is_a_known_loss_and_pins_no_wrong_key() {
    let room = hostile::room(6, RoomVersion::V12);
    let mut node = Node::new().with_keys(&room.keys).started();
    node.save(&room.pdus);
    let (keys, archive) = (node.get("/_roomstate/v1/keys").json, node.get("/_roomstate/v1/backup"));
    node.kill();
    let (data, unpacked) = (node.path("data"), node.path("unpacked"));
    tar::Archive::new(&archive.bytes[..]).unpack(&unpacked).unwrap();
    fs::rename(data.join("signing.key"), node.path("signing.key")).unwrap();
    node.arguments = vec!["--trial".into(), "--signing-key".into()];
    node.arguments.push(node.path("signing.key").to_str().unwrap().into());
    for file in paths_in(&unpacked).iter().filter(|path| path.is_file()) {
        let length = fs::metadata(file).unwrap().len() as usize;
        let file = data.join(file.strip_prefix(&unpacked).unwrap());
        for offset in [None, Some(0), Some(length / 3), Some(length / 2)] {
            fs::remove_dir_all(&data).unwrap();
            copy_folder(&unpacked, &data).unwrap();
            match offset.filter(|_| length > 0) {
                Some(offset) => flip_a_bit(&file, offset),
                None => fs::remove_file(&file).unwrap(),
            }
            node.start();
            assert!(!losses(&node).is_empty(), "{file:?} at {offset:?}");
            assert_eq!(node.get("/_roomstate/v1/keys").json, keys, "{file:?} at {offset:?}");
            node.kill();
        }
    }
}

#[test]
fn a_timeline_says_so_if_its_log_was_refilled_in_another_order() {
    let room = hostile::room_of(0);
    let mut node = Node::new().with_keys(&room.keys).started();
    let timeline = room_path(room.pdus[0].room_id(), "timeline?limit=500&all=true");
    let is_limited = |node: &Node, token: &str| {
        node.get(&format!("{timeline}&from={token}")).json["limited"].as_bool().unwrap()
    };
    // The last event that the client sees is not the descendant of all that come before it.
    let is_a_fork = |pair: &[Pdu]| !pair[1].prev_events().contains(&pair[0].id());
    let skipped = 10 + room.pdus[10..].windows(2).position(is_a_fork).unwrap();
    node.save(&room.pdus[..skipped]);
    node.save(&room.pdus[skipped + 1..][..1]);
    let token = node.get(&timeline).json["next"].as_str().unwrap().to_owned();
    node.kill();
    node.start();
    node.wait_until_ready();
    assert!(!is_limited(&node, &token));

    node.kill();
    fs::remove_dir_all(node.path("data")).unwrap();
    node.start();
    room.pdus[..skipped + 2].chunks(1).for_each(|event| node.save(event));
    assert!(is_limited(&node, &token));
}

#[test]
fn a_resident_s_damaged_records_go_once_their_loss_is_accepted_and_a_redaction_is_obeyed() {
    use crate::redacting::{SECRET, disk_has_secret};

    for accepts_first in [true, false] {
        let [mut node, _replica] = Node::replicas();
        let alice = node.user("alice");
        let room_id = node.create_room(json!({"creator": alice}));
        let send = |node: &Node, kind: &str, content| {
            let event = json!({"sender": alice, "type": kind, "content": content, "txn_id": "t"});
            let send = || node.in_room(&room_id, "send", event.clone());
            crate::members::event_id(&crate::sending::patiently(send))
        };
        // Its plan passes through the server's records.
        let target = send(&node, "m.room.message", json!({"body": SECRET}));
        node.kill();
        let mut log = fs::read(node.path("data/server.db-wal")).unwrap();
        let place = log.windows(SECRET.len()).position(|it| it == SECRET.as_bytes()).unwrap();
        log[place - 1] ^= 1;
        fs::write(node.path("data/server.db-wal"), log).unwrap();
        node.start();
        node.wait_until_ready();
        let accept = || node.post("/_roomstate/v1/losses/accept", "");
        accepts_first.then(accept);
        assert!(!paths_in(&node.path("data/damaged")).is_empty());

        send(&node, "m.room.redaction", json!({"redacts": target}));
        (!accepts_first).then(accept);
        eventually(|| !disk_has_secret(&node));
    }
}
