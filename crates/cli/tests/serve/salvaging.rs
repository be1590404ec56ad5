//! Damage costs only what was damaged, and a move to another folder costs nothing.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use roomstate_event::Pdu;
use roomstate_lab::loopback::copy_folder;
use roomstate_store::Database;
use serde_json::{Value, json};

use crate::abusing::export;
use crate::admitting::holds;
use crate::attacker::Attacker;
use crate::harness::{BINARY, Node, eventually, room_path};
use crate::keeping::{API, wipe};
use crate::replicating::{create, join, say};

/// A stopped server whose room has messages with the bodies `<0>` to `<199>`, and that room's events.
fn stopped_with_messages() -> (Node, Vec<Pdu>) {
    let mut node = Node::new().started();
    let room_id = create(&node, "public");
    (0..200).for_each(|number| write(&node, &room_id, &format!("<{number}>")));
    let events = export(&node, &room_id);
    stop(&mut node);
    (node, events)
}

fn write(node: &Node, room_id: &str, body: &str) {
    let message =
        json!({"sender": node.user("ada"), "type": "m.room.message", "content": {"body": body}});
    assert_eq!(node.in_room(room_id, "send", message).status, 200);
}

/// Stops a server, and moves all that its room's write-ahead log has into the room's file.
pub fn stop(node: &mut Node) {
    node.kill();
    Database::open(&node.room_file()).unwrap().close().unwrap();
}

fn journal_of(node: &Node) -> PathBuf {
    node.room_file().with_extension("db-wal")
}

fn places_of(bytes: &[u8], text: &[u8]) -> Vec<usize> {
    Vec::from_iter((0..bytes.len()).filter(|&at| bytes[at..].starts_with(text)))
}

fn flip_bits_in(file: &Path, text: &[u8]) {
    let mut bytes = fs::read(file).unwrap();
    places_of(&bytes, text).into_iter().for_each(|at| bytes[at + 1] ^= 1);
    fs::write(file, bytes).unwrap();
}

fn start_and_accept_the_loss(node: &mut Node) {
    node.start();
    eventually(|| node.get("/ready").json["losses"][0].is_object());
    eventually(|| {
        node.post(&format!("{API}/losses/accept"), "{}");
        node.get("/ready").status == 200
    });
}

/// The events that the server has neither resolved nor kept waiting.
fn lost(node: &Node, events: &[Pdu]) -> Vec<Pdu> {
    let is_lost = |it: &&Pdu| {
        node.get(&room_path(it.room_id(), &format!("events/{}", it.id()))).status != 200
    };
    events.iter().filter(is_lost).cloned().collect()
}

fn import(node: &Node, more: &[&str]) {
    let mut command = Command::new(BINARY);
    command.args(["import", "room", "--keys", "keys", "--data", "data"]).args(more);
    let output = command.current_dir(node.folder.path()).output().unwrap();
    assert!(output.status.success(), "{output:?}");
}

fn save_for_import(node: &Node, room_id: &str) {
    fs::write(node.path("room"), node.get(&room_path(room_id, "export")).bytes).unwrap();
    fs::write(node.path("keys"), node.get(&format!("{API}/keys")).bytes).unwrap();
    fs::write(node.path("documents"), node.get(&room_path(room_id, "keys")).bytes).unwrap();
}

#[test]
fn a_flipped_bit_costs_one_event_and_a_second_one_does_not_replace_the_first_file() {
    let (mut node, events) = stopped_with_messages();
    let find = |body: &str| events.iter().find(|it| it.content().contains(body)).unwrap().clone();
    let (first, second) = (find("<10>"), find("<5>"));
    for (event, text) in
        [(first, b"<10>".to_vec()), (second.clone(), second.id().as_bytes().into())]
    {
        flip_bits_in(&node.room_file(), &text);
        start_and_accept_the_loss(&mut node);
        assert_eq!(lost(&node, &events), std::slice::from_ref(&event));
        node.save(&[event]);
        eventually(|| holds(&node, events.last().unwrap()));
        node.assert_resolves(&events);
        stop(&mut node);
    }
    assert_eq!(fs::read_dir(node.path("data/damaged")).unwrap().count(), 2);
}

#[test]
fn a_token_is_limited_once_its_events_have_been_lost_although_they_are_back_in_the_same_order() {
    for is_damaged in [false, true] {
        let (mut node, events) = stopped_with_messages();
        let room_id = events[0].room_id();
        let timeline =
            |node: &Node, query: &str| node.get(&room_path(room_id, &format!("timeline?{query}")));
        let after = |page: &Value| format!("from={}", page["next"].as_str().unwrap());
        node.start();
        node.wait_until_ready();
        let early = after(&timeline(&node, "").json);
        stop(&mut node);
        copy_folder(&node.path("data"), &node.path("copy")).unwrap();
        node.start();
        node.wait_until_ready();
        write(&node, room_id, "<last>");
        let (last, token) = (export(&node, room_id).pop().unwrap(), timeline(&node, "").json);
        stop(&mut node);
        if is_damaged {
            flip_bits_in(&node.room_file(), b"<last>");
            start_and_accept_the_loss(&mut node);
        } else {
            fs::remove_dir_all(node.path("data")).unwrap();
            fs::rename(node.path("copy"), node.path("data")).unwrap();
            node.start();
            eventually(|| {
                node.post(&format!("{API}/losses/accept"), "{}");
                node.get("/ready").status == 200
            });
            assert_eq!(timeline(&node, &early).json["limited"], false);
        }
        node.save(&[last.redacted()]);
        node.save(&[last]);
        node.kill();
        node.start();
        node.wait_until_ready();

        let page = timeline(&node, &after(&token)).json;
        assert_eq!([&page["limited"], &page["events"]], [&json!(true), &json!([])]);
        assert_eq!(timeline(&node, &after(&page)).json["limited"], false);
    }
}

#[test]
fn a_lost_page_costs_only_its_own_events() {
    let (mut node, events) = stopped_with_messages();
    let mut bytes = fs::read(node.room_file()).unwrap();
    let page = places_of(&bytes, b"<100>")[0] / 8192 * 8192;
    let is_on_page = |number: &usize| {
        !places_of(&bytes[page..page + 8192], format!("<{number}>").as_bytes()).is_empty()
    };
    let on_page = (0..200).filter(is_on_page).count();
    bytes[page..page + 8192].fill(0);
    fs::write(node.room_file(), bytes).unwrap();
    start_and_accept_the_loss(&mut node);
    let lost = lost(&node, &events);
    assert_eq!(lost.len(), on_page);
    node.save(&lost);
    eventually(|| holds(&node, events.last().unwrap()));
    node.assert_resolves(&events);
}

#[test]
fn a_damaged_write_ahead_log_is_kept_and_costs_no_later_event() {
    let mut node = Node::new().started();
    let room_id = create(&node, "public");
    stop(&mut node);
    node.start();
    node.wait_until_ready();
    ["<damaged>", "<intact>"].into_iter().for_each(|body| write(&node, &room_id, body));
    let events = export(&node, &room_id);
    node.kill();
    flip_bits_in(&journal_of(&node), b"<damaged>");
    node.start();
    eventually(|| node.get("/ready").json["losses"][0]["cause"] == "commits_missing");
    node.kill();
    start_and_accept_the_loss(&mut node);
    let damaged = &events[events.len() - 2..][..1];
    assert_eq!(lost(&node, &events), damaged);
    node.save(damaged);
    node.assert_resolves(&events);
    let kept = node.path("data/damaged").join(journal_of(&node).file_name().unwrap());
    assert!(!places_of(&fs::read(kept).unwrap(), b"<intact>").is_empty());
}

#[test]
fn an_import_is_not_undone_by_a_write_ahead_log_that_was_left_behind() {
    let mut node = Node::new().started();
    let room_id = create(&node, "public");
    let journal = fs::read(journal_of(&node)).unwrap();
    (0..30).for_each(|_| write(&node, &room_id, "later"));
    let events = export(&node, &room_id);
    save_for_import(&node, &room_id);
    node.kill();
    fs::write(journal_of(&node), journal).unwrap();
    fs::remove_file(node.room_file()).unwrap();
    import(&node, &[]);
    node.start();
    node.assert_resolves(&events);
}

#[test]
fn an_import_with_the_room_s_documents_keeps_the_events_of_a_server_that_has_gone() {
    let (notary, mut node) = (Node::new().started(), Node::new().started());
    let room_id = create(&notary, "public");
    let gone = Attacker::new(&room_id);
    gone.join(&notary);
    let name = gone.server.name.clone();
    drop(gone);
    join(&node, &room_id, &notary);
    assert_eq!(say(&node, &room_id).status, 200);
    drop(notary);
    let events = export(&node, &room_id);
    save_for_import(&node, &room_id);
    wipe(&mut node);
    import(&node, &["--documents", "documents"]);
    node.start();
    node.assert_resolves(&events);
    let documents = node.get(&room_path(&room_id, "keys")).bytes;
    assert_eq!(documents, fs::read(node.path("documents")).unwrap());
    assert!(node.get(&format!("{API}/keys")).json.get(&name).is_none());
}

#[test]
fn an_export_is_continued_only_while_it_still_begins_the_room() {
    let story = crate::support::Story::new(roomstate_event::RoomVersion::V12, "", 0);
    let mut keys = roomstate_event::Keys::default();
    for key in crate::support::SERVERS.map(crate::support::key) {
        keys.insert(key.server(), key.key_id(), key.verifying_key());
    }
    let [node, refilled] = [(); 2].map(|()| Node::new().with_keys(&keys).started());
    let mut events = story.events().map(Pdu::clone);
    let path = room_path(story.create.room_id(), "export");
    node.save(&events[..6]);
    let config = ureq::Agent::config_builder().proxy(None).build();
    let first = config.new_agent().get(format!("http://{}{path}", node.api)).call().unwrap();
    let rest = format!("{path}?after={}", first.headers()["roomstate-next"].to_str().unwrap());
    node.save(&events[6..]);
    assert_eq!(node.get(&rest).bytes.iter().filter(|byte| **byte == b'\n').count(), 3);

    events.swap(5, 6);
    events.iter().for_each(|event| refilled.save(std::slice::from_ref(event)));
    refilled.get(&rest).assert_error(400, "M_INVALID_PARAM");
    refilled.get(&format!("{path}?from=6")).assert_error(400, "M_INVALID_PARAM");
}
