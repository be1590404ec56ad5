//! What is acknowledged is kept, and gives the one right answer.

use std::fs;
use std::process::Command;

use rand::SeedableRng;
use rand::seq::SliceRandom;
use roomstate_event::{Keys, Pdu, RoomVersion};
use roomstate_testkit::hostile;
use serde_json::json;

use crate::harness::{BINARY, Node, eventually, lines, room_path};

#[test]
fn rooms_in_any_order_and_across_kills_give_the_offline_answers() {
    let rooms: Vec<_> = (0..3).map(hostile::room_of).collect();
    let mut node = Node::new().with_keys(&rooms[0].keys).started();
    let mut events: Vec<Pdu> = rooms.iter().flat_map(|room| room.pdus[1..].to_vec()).collect();
    events.shuffle(&mut rand_chacha::ChaCha8Rng::seed_from_u64(1));
    // Half of the events come before anything says which version their room has.
    let middle = events.len() / 2;
    events.splice(middle..middle, rooms.iter().map(|room| room.pdus[0].clone()));
    for (index, batch) in events.chunks(7).enumerate() {
        node.save(batch);
        if index % 5 == 0 {
            node.kill();
            node.start();
        }
    }
    rooms.iter().for_each(|room| node.assert_resolves(&room.pdus));
}

#[test]
fn before_its_create_event_an_event_is_saved_under_its_right_id_or_not_at_all() {
    let node = Node::new().with_keys(&hostile::room_of(0).keys).started();
    let (mut told_by_signature, mut refused) = (0, 0);
    let old = [RoomVersion::V6, RoomVersion::V7, RoomVersion::V8, RoomVersion::V9].repeat(3);
    let versions = [RoomVersion::V10, RoomVersion::V11].repeat(20).into_iter().chain(old);
    for (seed, version) in (0..).zip(versions) {
        let ambiguous = |event: &&Pdu| {
            let readings = [RoomVersion::V6, RoomVersion::V11]
                .map(|it| Pdu::parse(event.to_json().as_bytes(), it));
            matches!(readings, [Ok(older), Ok(newer)] if older.id() != newer.id())
        };
        for event in hostile::room(seed, version).pdus[1..].iter().filter(ambiguous) {
            match node.try_save([event]).unwrap().ids("saved")[..] {
                [] => refused += 1,
                [id] if id == event.id() => told_by_signature += 1,
                _ => panic!("{} was saved under another ID", event.to_json()),
            }
        }
    }
    assert!(told_by_signature > 100 && refused * 10 < told_by_signature, "{refused} refused");
}

/// The key is due by our own sources. Then the room begins, and only its notaries' word counts.
#[test]
fn an_event_stays_parked_if_its_key_comes_together_with_a_room_that_does_not_believe_it() {
    let [founder, other] = ["a.test", "b.test"].map(hostile::signing_key);
    let notaries = json!({"a.test": {founder.key_id(): founder.verifying_key().to_string()}});
    let content =
        json!({"creator": "@a:a.test", "room_version": "10", "org.roomstate.notaries": notaries});
    let create = roomstate_event::Template {
        room_id: "!room:a.test".into(),
        sender: "@a:a.test".into(),
        event_type: "m.room.create".into(),
        state_key: Some(String::new()),
        content: content.to_string(),
        ..Default::default()
    };
    let first = create.build(RoomVersion::V10).unwrap().sign(&founder);
    let message = roomstate_event::Template {
        sender: "@b:b.test".into(),
        event_type: "m.room.message".into(),
        prev_events: vec![first.id()],
        ..create
    };
    let events = [first, message.build(RoomVersion::V10).unwrap().sign(&other)];
    let mut node = Node::new().with_keys(&Keys::default()).started();
    node.save(&events);

    node.kill();
    fs::write(node.path("keys.json"), hostile::room_of(0).keys.to_json()).unwrap();
    node.start();
    crate::harness::eventually(|| node.state_at(&events[0]).status == 200);
    // This release waits for the one that has started the room.
    node.save(&hostile::room(1, RoomVersion::V12).pdus[..1]);
    let reply = node.state_at(&events[1]);
    assert_eq!((reply.status, &reply.json["missing_keys"][0][0]), (409, &json!("b.test")));
}

#[test]
fn a_gap_is_named_and_never_guessed() {
    let room = hostile::room(7, RoomVersion::V12);
    let node = Node::new().with_keys(&room.keys).started();
    let (create, join, later) = (&room.pdus[0], &room.pdus[1], &room.pdus[2]);
    node.state_at(later).assert_error(404, "M_NOT_FOUND");
    node.save(&room.pdus[2..]);
    let reply = node.state_at(later);
    assert_eq!((reply.status, &reply.json["status"]), (409, &json!("not_yet_resolvable")));
    assert!(reply.ids("missing").contains(&create.id()));

    node.save(&room.pdus[..1]);
    let reply = node.state_at(later);
    assert_eq!((reply.status, reply.ids("missing")), (409, vec![join.id()]));
    node.state_at(join).assert_error(404, "M_NOT_FOUND");
    node.save(&room.pdus[1..2]);
    node.assert_resolves(&room.pdus);
}

#[test]
fn an_unknown_key_makes_an_event_wait_and_a_forged_copy_does_not_displace_it() {
    let room = hostile::room(4, RoomVersion::V12);
    let mut node = Node::new().with_keys(&Keys::default()).started();
    let server = room.pdus[0].origin();
    let key_id = hostile::signing_key(server).key_id().to_owned();
    let forger = roomstate_event::SigningKey::from_seed(server, &key_id, [9; 32]);
    let forged = [room.pdus[1].unsigned_copy().sign(&forger)];
    node.save(&forged);
    node.save(&room.pdus);
    node.save(&forged);
    let reply = node.state_at(&room.pdus[1]);
    assert_eq!((reply.status, &reply.json["missing_keys"]), (409, &json!([[server, key_id]])));

    node.kill();
    fs::write(node.path("keys.json"), room.keys.to_json()).unwrap();
    node.start();
    node.assert_resolves(&room.pdus);
    assert_eq!(node.try_save(&forged).unwrap().json["refused"][0]["line"], 1);
}

#[test]
fn bad_lines_are_refused_by_number_and_the_rest_is_saved() {
    let room = hostile::room(2, RoomVersion::V11);
    let node = Node::new().with_keys(&room.keys).started();
    let [create, join] = [0, 1].map(|index| room.pdus[index].to_json());
    let (unsigned, huge) = (room.pdus[2].unsigned_copy().to_json(), "x".repeat(3 << 20));
    let body = format!("{{\n{join}\r\n\n{huge}\n{unsigned}\n[]\n{create}");
    let reply = node.post("/_roomstate/v1/events", &body);
    assert_eq!(reply.ids("saved"), [room.pdus[1].id(), room.pdus[0].id()]);
    let refused = reply.json["refused"].as_array().unwrap();
    assert_eq!(Vec::from_iter(refused.iter().map(|it| &it["line"])), [1, 4, 5, 6]);
    node.assert_resolves(&room.pdus[..2]);
    node.state_at(&room.pdus[2]).assert_error(404, "M_NOT_FOUND");
}

#[test]
fn a_write_that_fails_is_not_acknowledged_and_stops_the_server() {
    let room = hostile::room(5, RoomVersion::V10);
    let mut node = Node::new().with_keys(&room.keys);
    node.prelude = "trap '' XFSZ; ulimit -f 600";
    node.start();
    let acknowledged = |event: &&Pdu| node.try_save([*event]).is_some_and(|it| it.status == 200);
    let count = room.pdus.iter().take_while(acknowledged).count();
    assert!((2..room.pdus.len()).contains(&count), "{count} were saved before the disk was full");
    assert_eq!(node.exit_status().code(), Some(1));

    node.prelude = "";
    node.start();
    node.assert_resolves(&room.pdus[..count]);
}

/// The service manager starts no server again that has exited with 2.
#[test]
fn a_start_on_a_full_disk_exits_with_1_and_harms_nothing() {
    let room = hostile::room(5, RoomVersion::V10);
    let mut node = Node::new().with_keys(&room.keys).started();
    node.save(&room.pdus);
    node.kill();
    for prelude in ["trap '' XFSZ; ulimit -f 0", "trap '' XFSZ; ulimit -f 8"] {
        node.prelude = prelude;
        let output = node.command().output().unwrap();
        assert_eq!(output.status.code(), Some(1), "{output:?}");
    }
    node.prelude = "";
    node.start();
    node.assert_resolves(&room.pdus);
    assert_eq!(crate::catching_up::losses(&node), json!([]));
}

#[test]
fn damage_is_set_aside_and_never_served() {
    let room = hostile::room(6, RoomVersion::V12);
    let mut node = Node::new().with_keys(&room.keys).started();
    node.save(&room.pdus);
    node.signal("TERM");
    assert!(node.exit_status().success());
    let mut bytes = fs::read(node.room_file()).unwrap();
    let id = room.pdus[30].id();
    let places =
        Vec::from_iter((0..bytes.len()).filter(|&at| bytes[at..].starts_with(id.as_bytes())));
    assert!(!places.is_empty());
    places.into_iter().for_each(|at| bytes[at] ^= 1);
    fs::write(node.room_file(), bytes).unwrap();

    node.start();
    node.assert_resolves(&room.pdus[..30]);
    node.state_at(&room.pdus[30]).assert_error(503, "M_UNKNOWN");
    node.post("/_roomstate/v1/losses/accept", "{}");
    node.wait_until_ready();
    node.state_at(&room.pdus[30]).assert_error(404, "M_NOT_FOUND");
    assert_eq!(fs::read_dir(node.path("data/damaged")).unwrap().count(), 1);
    node.save(&room.pdus);
    node.assert_resolves(&room.pdus);
}

#[test]
fn an_export_can_be_imported_offline_or_online() {
    let room = hostile::room(8, RoomVersion::V11);
    let first = Node::new().with_keys(&room.keys).started();
    let reply = first.post("/_roomstate/v1/import", &lines(room.pdus.iter().rev()));
    assert_eq!(reply.json, json!({"saved": room.pdus.len(), "refused": [], "copies": 0}));

    let mut second = Node::new();
    let export = first.get(&room_path(room.pdus[0].room_id(), "export"));
    fs::write(second.path("events"), export.bytes).unwrap();
    let mut import = Command::new(BINARY);
    import.arg("import").arg(second.path("events")).arg("--data").arg(second.path("data"));
    import.arg("--keys").arg(first.path("keys.json"));
    assert!(import.output().unwrap().status.success());
    assert_eq!(import.output().unwrap().status.code(), Some(2), "the room is there already");
    // It has no keys: what is on its own disk is not checked again.
    second.start();
    second.assert_resolves(&room.pdus);
}

#[test]
fn with_a_peer_an_acknowledgement_needs_its_copy() {
    let room = hostile::room(9, RoomVersion::V12);
    let (first, second) = (Node::new().with_keys(&room.keys), Node::new().with_keys(&room.keys));
    let mut first = first.with("--replica", &second.name).started();
    let mut second = second.with("--replica", &first.name);
    first.try_save(&room.pdus).unwrap().assert_error(429, "M_LIMIT_EXCEEDED");

    second.start();
    eventually(|| first.try_save(&room.pdus).unwrap().status == 200);
    first.kill();
    second.kill();
    second.start();
    second.assert_resolves(&room.pdus);
    // Its disk could be an old one, and nobody is there to tell it otherwise.
    second.get("/ready").assert_error(503, "M_UNKNOWN");
    second.get(&room_path(room.pdus[0].room_id(), "state")).assert_error(503, "M_UNKNOWN");
}

#[test]
fn a_stranger_can_leave_no_copies_and_cannot_start_a_room() {
    let keys = hostile::room_of(0).keys;
    let host = Node::new().with_keys(&keys).started();
    let stranger = Node::new().with_keys(&keys).with("--replica", &host.name).started();
    let status =
        |seed| stranger.try_save(&hostile::room(seed, RoomVersion::V12).pdus).unwrap().status;
    assert!((0..60).all(|seed| status(seed) == 429));
    assert_eq!(crate::federating::metric(&host, "parked_events"), 0);
    assert_eq!(host.get("/_roomstate/v1/rooms").json, json!({"rooms": []}));
    host.save(&hostile::room(100, RoomVersion::V12).pdus[1..]);
}

#[test]
fn a_destroyed_room_is_refused_until_it_is_back_from_a_peer() {
    let room = hostile::room(10, RoomVersion::V11);
    let (first, second) = (Node::new().with_keys(&room.keys), Node::new().with_keys(&room.keys));
    let mut first = first.with("--replica", &second.name).started();
    let second = second.with("--replica", &first.name).started();
    eventually(|| first.try_save(&room.pdus).unwrap().status == 200);
    first.signal("TERM");
    first.exit_status();
    fs::write(first.room_file(), "not a database at all, nor the start of one".repeat(500))
        .unwrap();

    second.signal("STOP");
    first.start();
    first.state_at(&room.pdus[5]).assert_error(503, "M_UNKNOWN");
    second.signal("CONT");
    eventually(|| first.get("/ready").status == 200);
    first.assert_resolves(&room.pdus);
}
