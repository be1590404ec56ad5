//! Answers about the present admit what they leave out, and have a certificate however many
//! forward extremities there are.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::process::Command;

use roomstate_certificate::{At, Trust, verify};
use roomstate_event::{EventId, Keys, Pdu, RoomVersion, Template};
use serde_json::{Value, json};

use crate::harness::{BINARY, Node, eventually, lines, resolve, room_path};
use crate::support::{ALICE, BOB, SERVERS, Story, key};

const VERSION: RoomVersion = RoomVersion::V11;
const ROOM_ID: &str = "!room:a.example";

fn keys_of(servers: &[&str]) -> Keys {
    let mut keys = Keys::default();
    for key in servers.iter().map(|server| key(server)) {
        keys.insert(key.server(), key.key_id(), key.verifying_key());
    }
    keys
}

/// A message of Alice's, or a state event under this key.
fn by_alice(story: &Story, parent: EventId, number: usize, state_key: Option<String>) -> Pdu {
    let template = Template {
        room_id: ROOM_ID.into(),
        sender: ALICE.into(),
        event_type: "test".into(),
        state_key,
        content: "{}".into(),
        prev_events: vec![parent],
        auth_events: [&story.create, &story.power, &story.alice].map(Pdu::id).into(),
        origin_server_ts: number as i64,
        ..Template::default()
    };
    template.build(VERSION).unwrap().sign(&key("a.example"))
}

fn holding(events: &[Pdu]) -> Node {
    let node = Node::new().with_keys(&keys_of(&SERVERS)).started();
    assert_eq!(node.post("/_roomstate/v1/import", &lines(events)).json["refused"], json!([]));
    node
}

fn follow(node: &Node, link: &Value) -> crate::harness::Reply {
    let reply = node.get(link.as_str().unwrap());
    assert_eq!(reply.status, 200, "{link}: {}", reply.json);
    reply
}

#[track_caller]
fn assert_proves(certificate: &[u8], answer: &Value) {
    let at = At::Heads(serde_json::from_value(answer["heads"].clone()).unwrap());
    let verified = verify(certificate, Trust::new(&at, &keys_of(&SERVERS))).unwrap();
    assert_eq!(answer["state_hash"], verified.finding.state_hash.to_string());
}

#[test]
fn explain_exits_with_3_if_it_leaves_forward_extremities_out() {
    for (siblings, code) in [(2, 0), (300, 3)] {
        let story = Story::new(VERSION, ROOM_ID, 0);
        let mut events = Vec::from(story.events().map(Pdu::clone));
        let sibling = |it: usize| by_alice(&story, story.merge.id(), it, Some(it.to_string()));
        events.extend((0..siblings).map(sibling));
        let node = holding(&events);
        let url = format!("http://{}", node.api);
        let run = Command::new(BINARY).args(["explain", &url, "--json"]).output().unwrap();
        let answer: Value = serde_json::from_slice(&run.stdout).unwrap();
        assert!(answer["waiting"].as_u64() <= Some(0));
        let found = (run.status.code(), answer["unmerged"].as_u64() > Some(0));
        assert_eq!(found, (Some(code), code == 3));
    }
}

#[test]
fn the_current_state_has_a_certificate_with_any_number_of_siblings() {
    // The last has more heads than fit in one frame of the usual size.
    for (siblings, every_nth_is_state) in [(2000, 1), (16_500, 1), (33_000, 1000)] {
        let story = Story::new(VERSION, ROOM_ID, 0);
        let mut events = Vec::from(story.events().map(Pdu::clone));
        events.extend((0..siblings).map(|number| {
            let state_key = (number % every_nth_is_state == 0).then(|| (number / 2).to_string());
            by_alice(&story, story.merge.id(), number, state_key)
        }));
        let (mut node, mut offline) = (holding(&events), resolve(&events));
        let expected = offline.finding(&At::heads(offline.heads())).unwrap();

        let mut answer = follow(&node, &json!(room_path(ROOM_ID, "state"))).json;
        if answer["unmerged"] != 0 {
            assert_proves(&follow(&node, &answer["history"]).bytes, &answer);
            answer = follow(&node, &answer["whole"]).json;
        }
        assert_eq!(answer["heads"], json!(expected.at.events()));
        assert_eq!(answer["state_hash"], expected.state_hash.to_string());
        let next = follow(&node, &json!(room_path(ROOM_ID, "entries"))).json["next"].take();
        assert_eq!(follow(&node, &next).json["state_hash"], answer["state_hash"]);
        let explained = follow(&node, &json!(room_path(ROOM_ID, "explain"))).json;
        assert!(explained["unmerged"].as_u64().unwrap() as usize >= siblings - 20);

        // The link outlasts both a change of the forward extremities and a restart.
        node.save(&[by_alice(&story, events.last().unwrap().id(), 0, Some("later".into()))]);
        node.kill();
        node.start();
        assert_proves(&follow(&node, &answer["history"]).bytes, &answer);
        let posted = node.post(&room_path(ROOM_ID, "history"), &answer["heads"].to_string());
        for (name, contents) in [
            ("history", posted.bytes),
            ("answer", answer.to_string().into()),
            ("heads", answer["heads"].to_string().into()),
        ] {
            std::fs::write(node.path(name), contents).unwrap();
        }
        let arguments = "verify history --keys keys.json --after-file heads --answer answer";
        let run =
            Command::new(BINARY).args(arguments.split(' ')).current_dir(node.path("")).output();
        assert_eq!(run.map(|run| (run.status.code(), run.stderr)).unwrap(), (Some(0), Vec::new()));
        let foreign = format!("history?extremities={}.{}", events.len(), "0".repeat(64));
        node.get(&room_path(ROOM_ID, &foreign)).assert_error(404, "M_NOT_FOUND");
    }
}

#[test]
fn a_checkpoint_too_far_back_is_refused_with_the_history_link() {
    let story = Story::new(VERSION, ROOM_ID, 0);
    let mut events = Vec::from(story.events().map(Pdu::clone));
    for number in 0..10_000 {
        events.push(by_alice(&story, events.last().unwrap().id(), number, None));
    }
    let node = holding(&events);
    let since = |back: usize| {
        node.get(&room_path(ROOM_ID, &format!("state?since={}", events[events.len() - back].id())))
    };
    assert!(since(100).json["certificate"].is_string());
    let refusal = since(10_000);
    refusal.assert_error(422, "M_TOO_LARGE");
    let answer = node.get(&room_path(ROOM_ID, "state")).json;
    assert_proves(&follow(&node, &refusal.json["history"]).bytes, &answer);
}

#[test]
fn readers_that_read_nothing_do_not_take_all_history_streams() {
    let story = Story::new(VERSION, ROOM_ID, 0);
    let mut events = Vec::from(story.events().map(Pdu::clone));
    // Power levels travel whole, so these are more than the sockets' buffers hold.
    for number in 0..300 {
        let template = Template {
            event_type: "m.room.power_levels".into(),
            state_key: Some(number.to_string()),
            content: json!({"padding": "x".repeat(60_000)}).to_string(),
            room_id: ROOM_ID.into(),
            sender: ALICE.into(),
            prev_events: vec![events.last().unwrap().id()],
            auth_events: [&story.create, &story.power, &story.alice].map(Pdu::id).into(),
            ..Template::default()
        };
        events.push(template.build(VERSION).unwrap().sign(&key("a.example")));
    }
    let node = holding(&events);
    let answer = node.get(&room_path(ROOM_ID, "state")).json;
    let stall = |_| {
        let (mut socket, mut status) = (TcpStream::connect(&node.api).unwrap(), [0; 12]);
        let path = answer["history"].as_str().unwrap();
        write!(socket, "GET {path} HTTP/1.1\r\nHost: {}\r\n\r\n", node.api).unwrap();
        socket.read_exact(&mut status).unwrap();
        assert_eq!(&status, b"HTTP/1.1 200");
        socket
    };
    let _stalled = Vec::from_iter((0..8).map(stall));
    assert_proves(&follow(&node, &answer["history"]).bytes, &answer);
}

#[test]
fn every_answer_about_the_present_counts_waiting_and_parked_events() {
    let story = Story::new(VERSION, ROOM_ID, 0);
    let node = Node::new().with_keys(&keys_of(&["a.example"])).started();
    node.save(std::slice::from_ref(&story.alice));
    assert_eq!(node.get(&room_path(ROOM_ID, "state")).json["waiting"], 1, "without a create event");
    // Bob's three events are parked for want of his key, and the ban and the merge wait for them.
    node.save(&story.events().map(Pdu::clone));
    eventually(|| node.state_at(&story.rules).status == 200);
    let listed = node.get("/_roomstate/v1/rooms").json["rooms"][0].take();
    assert_eq!((&listed["waiting"], &listed["parked"]), (&json!(2), &json!(3)));
    let bob = format!("type=m.room.member&state_key={BOB}");
    for question in ["state?", "entries?", "search?", &format!("entry?{bob}"), "explain?"] {
        let ask =
            |place: &str| follow(&node, &json!(room_path(ROOM_ID, &[question, place].concat())));
        assert_eq!(ask("").json["waiting"], 5, "{question}");
        assert_eq!(ask(&format!("&at={}", story.rules.id())).json.get("waiting"), None);
    }
    for question in ["timeline", "messages"] {
        assert_eq!(node.get(&room_path(ROOM_ID, question)).json["waiting"], 5, "{question}");
    }
    for question in ["export", "history"] {
        assert_eq!(node.get(&room_path(ROOM_ID, question)).waiting.unwrap(), "5", "{question}");
    }
}
