//! Every resolved answer comes with certificates that hold.

use roomstate_certificate::chunk::{self, Range};
use roomstate_certificate::{At, Basis, Checkpoint, Finding, Hash, RoomRef, Trust, verify};
use roomstate_event::{EventId, Keys, RoomVersion, base64};
use roomstate_testkit::generate::{Recipe, Shape, generate};
use roomstate_testkit::hostile;
use serde_json::{Value, json};

use crate::harness::{Node, eventually, lines, resolve, room_path};

fn bytes(text: &Value) -> Vec<u8> {
    base64::decode(text.as_str().unwrap()).unwrap()
}

pub fn keys_of(node: &Node) -> Keys {
    Keys::from_json(&node.get("/_roomstate/v1/keys").bytes).unwrap()
}

fn check_inline(answer: &Value, at: &At, keys: &Keys, checkpoint: &Checkpoint) -> Finding {
    let trust = Trust { checkpoint: Some(checkpoint), ..Trust::new(at, keys) };
    let verified = verify(&bytes(&answer["certificate"]), trust).unwrap();
    assert_eq!((verified.basis, &answer["basis"]), (Basis::Checkpoint, &json!("checkpoint")));
    assert_eq!(answer["state_hash"], verified.finding.state_hash.to_string());
    verified.finding
}

fn history(node: &Node, answer: &Value) -> Vec<u8> {
    node.get(answer["history"].as_str().unwrap()).bytes
}

#[test]
fn both_certificates_hold_at_every_event_and_now_even_without_the_keys_file() {
    for room in (0..3).map(hostile::room_of) {
        let mut node = Node::new().with_keys(&room.keys).started();
        node.save(&room.pdus);
        node.kill();
        node.arguments.clear();
        node.start();
        let (mut offline, keys) = (resolve(&room.pdus), keys_of(&node));
        let current = node.get(&room_path(offline.room_id(), "state")).json;
        let answers = room.pdus.iter().map(|it| (At::Event(it.id()), node.state_at(it).json));
        for (at, answer) in answers.chain([(At::heads(offline.heads()), current)]) {
            let expected = offline.finding(&at).unwrap();
            let checkpoint = serde_json::from_value(answer["checkpoint"].clone()).unwrap();
            assert_eq!(check_inline(&answer, &at, &keys, &checkpoint), expected);
            let verified = verify(&history(&node, &answer), Trust::new(&at, &room.keys)).unwrap();
            assert_eq!((verified.finding, verified.basis), (expected, Basis::History));
        }
    }
}

#[test]
fn a_client_can_name_its_own_checkpoint() {
    let room = hostile::room(3, RoomVersion::V12);
    let node = Node::new().with_keys(&room.keys).started();
    node.save(&room.pdus);
    let (mut offline, held) = (resolve(&room.pdus), room.pdus[10].id());
    let seals = vec![offline.record(&held).unwrap().link()];
    let checkpoint = Checkpoint { create: offline.create_id(), seals };
    let answer = node.get(&room_path(offline.room_id(), &format!("state?since={held}"))).json;
    let at = At::heads(offline.heads());
    assert_eq!(
        check_inline(&answer, &at, &keys_of(&node), &checkpoint),
        offline.finding(&at).unwrap()
    );
}

#[test]
fn pages_and_entries_are_proven_and_add_up_to_the_state() {
    let room = generate(&Recipe::new(Shape::Harbor, RoomVersion::V12, 0.015, 1)).unwrap();
    let node = Node::new().with_keys(&room.servers.keys()).started();
    for part in room.events.chunks(4096) {
        assert_eq!(node.post("/_roomstate/v1/import", &lines(part)).json["refused"], json!([]));
    }
    let mut offline = resolve(&room.events);
    let state = offline.state_after(&offline.heads()).unwrap();
    let (room_ref, hash): (RoomRef, Hash) = (offline.room_ref(), offline.state_hash(state));

    let (mut found, mut pages) = (Vec::<(String, String, EventId)>::new(), 0);
    let mut next = json!(room_path(&room_ref.room_id, "entries?proof=true"));
    while let Some(path) = next.as_str() {
        let page = node.get(path).json;
        let range: Range = page["range"].as_str().unwrap().parse().unwrap();
        let proven = chunk::check(&bytes(&page["proof"]), &room_ref, hash, range).unwrap();
        assert_eq!(proven.len(), page["state"].as_array().unwrap().len());
        found.extend(serde_json::from_value::<Vec<_>>(page["state"].clone()).unwrap());
        (next, pages) = (page["next"].clone(), pages + 1);
    }
    found.sort();
    assert!(found == offline.state(state) && pages > 3, "{} in {pages} pages", found.len());

    for kind in ["m.room.power_levels", "no.such.type"] {
        let answer = node.get(&room_path(&room_ref.room_id, &format!("entry?type={kind}"))).json;
        let proven =
            chunk::check_entry(&bytes(&answer["proof"]), &room_ref, hash, kind, "").unwrap();
        assert_eq!(proven.map(|event| event.id()), offline.get(state, kind, ""));
        assert_eq!(answer["entry"], json!(offline.get(state, kind, "")));
    }
}

#[test]
fn notes_replace_signatures_and_come_back_with_a_wiped_servers_events() {
    let (origin, mirror) = (Node::new(), Node::new());
    let key_file = origin.path("signing.key");
    let origin = origin.with("--signing-key", key_file.to_str().unwrap());
    let mut origin = origin.with("--replica", &mirror.name).started();
    let mirror = mirror.with("--replica", &origin.name).started();
    eventually(|| origin.get("/ready").status == 200);
    let room = origin.create_room(json!({"creator": origin.user("alice")}));
    for user in 0..100 {
        let join = json!({"user_id": origin.user(&user.to_string()), "membership": "join"});
        assert_eq!(origin.in_room(&room, "membership", join).status, 200);
    }
    let current = origin.get(&room_path(&room, "state"));
    let (at, keys) = (At::heads(current.ids("heads")), keys_of(&origin));
    let with_own_note = history(&origin, &current.json);
    verify(&with_own_note, Trust::new(&at, &keys)).unwrap();

    // The first history that the mirror sends makes it fetch the note for the next.
    eventually(|| mirror.get(&room_path(&room, "state")).status == 200);
    assert!(history(&mirror, &current.json).len() > with_own_note.len() + 100 * 50);
    eventually(|| history(&mirror, &current.json) == with_own_note);

    origin.kill();
    std::fs::remove_dir_all(origin.path("data")).unwrap();
    origin.start();
    eventually(|| origin.get("/ready").status == 200);
    assert!(history(&origin, &current.json) == with_own_note);
}

#[test]
fn the_verify_command_takes_answers_as_they_are_served() {
    let room = hostile::room(5, RoomVersion::V12);
    let node = Node::new().with_keys(&room.keys).started();
    node.save(&room.pdus);
    let event = &room.pdus[40];
    let answer = node.state_at(event);
    for (name, contents) in [
        ("served-keys", node.get("/_roomstate/v1/keys").bytes),
        ("checkpoint", answer.json["checkpoint"].to_string().into()),
        ("history", history(&node, &answer.json)),
        ("answer", answer.bytes),
    ] {
        std::fs::write(node.path(name), contents).unwrap();
    }
    let verify = |arguments: &[&str]| {
        let mut command = std::process::Command::new(env!("CARGO_BIN_EXE_roomstate"));
        command.args(["verify", "--keys", "served-keys", "--at", &event.id().to_string()]);
        command.args(arguments).current_dir(node.path("")).output().unwrap().status.code()
    };
    assert_eq!(verify(&["history"]), Some(0));
    assert_eq!(verify(&["answer", "--checkpoint", "checkpoint"]), Some(0));
    assert_eq!(verify(&["answer"]), Some(1), "the server's own checkpoint must not count");
}
