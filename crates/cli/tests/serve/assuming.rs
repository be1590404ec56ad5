//! The operator's assumptions give labelled answers, and change no resolved one.

use std::collections::BTreeSet;
use std::fs;
use std::process::Command;

use axum::routing::get;
use axum::{Json, Router};
use roomstate_event::{Keys, Pdu, RoomVersion, SigningKey, Template};
use roomstate_store::Database;
use roomstate_store::tables::{self, ASSUMPTIONS};
use serde_json::{Value, json};

use crate::abusing::{export, send};
use crate::admitting::holds;
use crate::attacker::Attacker;
use crate::harness::{BINARY, Node, Reply, eventually, lines, resolve, room_path};
use crate::strangers::Stranger;
use crate::support::{ALICE, SERVERS, Story, key};

#[test]
fn an_assumed_state_survives_a_crash_stays_here_and_gives_way_when_withdrawn() {
    let story = Story::new(RoomVersion::V12, "", 0);
    let Story { topic, ban, merge, rejoin, .. } = &story;
    let (events, room) = (story.events().map(Pdu::clone), merge.room_id());
    let mut whole = resolve(&events);
    let real = whole.state_ids(whole.state_before(&merge.id()).unwrap());
    // The operator is mistaken: Bob was banned by then.
    let mistaken = real.iter().map(|&id| if id == ban.id() { story.bob.id() } else { id });

    let (node, peer) = (node(), node());
    let (names, at) = ([node.name.clone(), peer.name.clone()], merge.id().to_string());
    let mut node = node.with("--replica", &names[1]).started();
    let peer = peer.with("--replica", &names[0]).started();
    [&node, &peer].into_iter().for_each(Node::wait_until_ready);
    node.save(&Vec::from_iter(events.iter().filter(|&it| it != topic).cloned()));
    let public = |node: &Node| {
        [&story.create, &story.alice, &story.power, &story.rules, &story.bob, ban].map(|event| {
            let answer = node.get(&room_path(room, &format!("state/{}?inline=false", event.id())));
            assert_eq!(answer.status, 200, "{}", answer.json);
            answer.json
        })
    };
    eventually(|| node.get(&room_path(room, "state")).status == 200);
    let before = public(&node);

    fs::write(node.path("state"), json!(Vec::from_iter(mistaken)).to_string()).unwrap();
    let (code, made) = assume(&node, &["state", room, &at, "--file", "state"]);
    assert_eq!((code, &made[0]["standing"]), (0, &json!("in_force")));
    let answer = node.state_at(rejoin);
    assert_assumed(&answer, "state", merge);
    assert_eq!(
        json!([answer.json["verdict"], answer.json["sources"]]),
        json!(["rejected", [null]])
    );
    let current = node.get(&room_path(room, "assumed?with_state=true"));
    assert_assumed(&current, "state", merge);
    assert!(
        current.json["state"].as_array().unwrap().iter().any(|it| it[2] == json!(story.bob.id()))
    );

    node.kill();
    node.start();
    node.wait_until_ready();
    assert_eq!(node.state_at(rejoin).json, answer.json);
    assert_eq!(public(&node), before);
    let ids = |events: &[Pdu]| BTreeSet::from_iter(events.iter().map(Pdu::id));
    assert_eq!(&ids(&events) ^ &ids(&export(&node, room)), BTreeSet::from([topic.id()]));
    let exported = node.get(&room_path(room, "export"));
    assert_eq!(exported.waiting.unwrap(), "2");
    for endpoint in ["history", "entries"] {
        let refusal = node.get(&room_path(room, &format!("{endpoint}?at={at}")));
        assert_eq!((refusal.status, &refusal.json["status"]), (409, &json!("assumed")));
    }
    eventually(|| peer.state_at(rejoin).json["status"] == "not_yet_resolvable");
    // A copy counts only once it has a state at the replica too.
    fs::copy(node.path("state"), peer.path("state")).unwrap();
    assert_eq!(assume(&peer, &["state", room, &at, "--file", "state"]).0, 0);
    let join = json!({"user_id": node.user("new"), "membership": "join"});
    let join = node.in_room(room, "membership", join).json;
    assert_eq!(join["event"]["prev_events"], json!([merge.id()]));

    peer.save(std::slice::from_ref(topic));
    eventually(|| holds(&node, topic));
    assert_eq!(node.state_at(rejoin).json, answer.json);
    assert_eq!(assume(&node, &["withdraw", room, "state", &at]).0, 0);
    eventually(|| node.state_at(rejoin).status == 200);
    node.assert_resolves(&events);
    node.get(&room_path(room, "assumed")).assert_error(404, "M_NOT_FOUND");
    assert_eq!(assume(&node, &["state", room, &at, "--file", "state"]).0, 2, "there is no need");
}

#[test]
fn a_redacted_copy_is_named_checked_assumed_and_withdrawn() {
    let story = Story::new(RoomVersion::V10, "!room:a.example", 0);
    let Story { power, merge, .. } = &story;
    let (events, room) = (story.events().map(Pdu::clone), merge.room_id());
    let mut node = node().started();
    let copies = events.clone().map(|event| if event == *power { event.redacted() } else { event });
    node.post("/_roomstate/v1/events", &lines(&copies));
    let waiting = node.state_at(merge).json;
    assert_eq!(
        (&waiting["missing"], &waiting["only_redacted"]),
        (&json!([power.id()]), &json!([power.id()]))
    );

    let id = power.id().to_string();
    let put = |node: &Node, event: &Pdu| {
        let (path, body) =
            (format!("assumptions/copy/{id}"), format!(r#"{{"event":{}}}"#, event.to_json()));
        node.try_request("PUT", &room_path(room, &path), &[], &body).unwrap()
    };
    let forged = power.redacted().sign(&SigningKey::from_seed(power.origin(), "1", [0; 32]));
    put(&node, &forged).assert_error(403, "M_FORBIDDEN");
    put(&node, &story.ban.redacted()).assert_error(400, "M_INVALID_PARAM");
    assert_eq!(assume(&node, &["list", room]), (0, Vec::new()));

    // A state that needs the copy has to wait for it.
    let state = [&story.create, &story.alice, power].map(Pdu::id);
    fs::write(node.path("state"), json!(state).to_string()).unwrap();
    let at = story.rules.id().to_string();
    let (code, made) = assume(&node, &["state", room, &at, "--file", "state"]);
    assert_eq!(
        (code, &made[0]["standing"], &made[0]["missing"]),
        (3, &json!("incomplete"), &json!([id]))
    );
    assert_eq!(put(&node, &power.redacted()).json["standing"], "in_force");
    assert_assumed(&node.state_at(merge), "state", &story.rules);
    assert_eq!(assume(&node, &["withdraw", room, "state", &at]).0, 0);

    node.kill();
    node.start();
    let mut whole = resolve(&events);
    for event in &events[2..] {
        let (answer, real) = (node.state_at(event), whole.state_before(&event.id()).unwrap());
        assert_assumed(&answer, "copy", power);
        assert_eq!(answer.json["state_hash"], whole.state_hash(real).to_string());
    }
    assert_eq!(assume(&node, &["withdraw", room, "copy", &id]).0, 0);
    assert_eq!(assume(&node, &["withdraw", room, "copy", &id]).0, 2);
    assert_eq!(node.state_at(merge).json["status"], "not_yet_resolvable");

    assert_eq!(put(&node, &power.redacted()).status, 200);
    node.save(std::slice::from_ref(power));
    assert_eq!(assume(&node, &["withdraw", room, "copy", &id]).0, 0);
    eventually(|| holds(&node, &story.rejoin));
    node.assert_resolves(&events);
}

#[test]
fn a_state_comes_from_a_server_with_the_events_that_it_needs() {
    let story = Story::new(RoomVersion::V11, "!room:a.example", 0);
    let Story { create, alice, power, rules, bob, ban, rejoin, .. } = &story;
    let other_room = Story::new(RoomVersion::V11, "!other:a.example", 0).create;
    let pdus = |events: &[&Pdu]| Vec::from_iter(events.iter().map(|&event| as_value(event)));
    let state = [create, alice, power, rules, bob];
    let answers = [
        ("state_ids/{room}", json!({"pdu_ids": state.map(Pdu::id), "auth_chain_ids": []})),
        ("state/{room}", json!({"pdus": pdus(&state), "auth_chain": pdus(&[&other_room])})),
        ("event/{event}", json!({"pdus": pdus(&[rejoin])})),
        ("event_auth/{room}/{event}", json!({"auth_chain": pdus(&[ban])})),
    ];
    let routes = answers.into_iter().fold(Router::new(), |routes, (path, answer)| {
        routes.route(&format!("/_matrix/federation/v1/{path}"), get(async move || Json(answer)))
    });
    let (holder, node) = (Stranger::serving(routes), node().started());
    node.save(std::slice::from_ref(create));

    let (room, at) = (create.room_id(), rejoin.id().to_string());
    assert_eq!(assume(&node, &["state", room, &at, "--from", "127.0.0.1:1"]).0, 2);
    let (code, made) = assume(&node, &["state", room, &at, "--from", &holder.name]);
    assert_eq!((code, &made[0]["from"]), (0, &json!(holder.name)));
    assert_assumed(&node.state_at(rejoin), "state", rejoin);
    assert_eq!(node.state_at(rejoin).json["entries"], state.len());
    assert_eq!(node.get("/_roomstate/v1/rooms").json["rooms"].as_array().unwrap().len(), 1);
}

#[test]
fn events_with_an_assumed_answer_take_up_no_allowance() {
    let story = Story::new(RoomVersion::V12, "", 0);
    let Story { alice, power, topic, merge, .. } = &story;
    let node = node().with("--set", "limits.stranger_waiting_mib=1").started();
    let events = story.events().map(Pdu::clone);
    node.save(&Vec::from_iter(events.iter().filter(|&event| event != topic).cloned()));
    let after = |parent: &Pdu| {
        let message = Template {
            room_id: merge.room_id().into(),
            sender: ALICE.into(),
            event_type: "m.room.message".into(),
            content: json!({"body": "x".repeat(60_000)}).to_string(),
            prev_events: vec![parent.id()],
            auth_events: vec![power.id(), alice.id()],
            ..Template::default()
        };
        Some(message.build(RoomVersion::V12).unwrap().sign(&key(merge.origin())))
    };
    let messages = Vec::from_iter(std::iter::successors(after(merge), after).take(60));
    let sender = Attacker::new(merge.room_id());
    let is_taken = |event: &&Pdu| {
        let request = sender.server.client.put(&node.name, "/_matrix/federation/v1/send/1");
        sender.server.ask(request.json(&json!({"pdus": [as_value(event)]}))).is_ok()
    };
    let mut whole = resolve(&events);
    let state = whole.state_ids(whole.state_before(&merge.id()).unwrap());
    let assume_at = |event: &Pdu| {
        let path = room_path(merge.room_id(), &format!("assumptions/state/{}", event.id()));
        let reply = node.try_request("PUT", &path, &[], &json!({"state": state}).to_string());
        assert_eq!(reply.unwrap().status, 200);
    };
    // The sender is in the room only under an assumption.
    let elsewhere = after(topic).unwrap();
    node.save(std::slice::from_ref(&elsewhere));
    assume_at(&elsewhere);
    let join = sender.join_on(&node, elsewhere.id());
    node.save(std::slice::from_ref(&join));
    eventually(|| node.state_at(&join).json["status"] == "assumed");
    let taken = messages.iter().take_while(is_taken).count();
    assert!((1..20).contains(&taken), "{taken} were taken");

    assume_at(merge);
    assert!(messages[taken..].iter().all(|event| is_taken(&event)));
    assert_assumed(&node.state_at(&messages[59]), "state", merge);
}

#[test]
fn an_assumption_lets_neither_a_stranger_nor_a_banned_server_store_anything() {
    let node = Node::new().started();
    let room_id = node.create_room(json!({"creator": node.user("ada"), "notaries": []}));
    let [member, banned, stranger] = [(); 3].map(|()| Attacker::new(&room_id));
    let (join, old_join) = (member.join(&node), banned.join(&node));
    let ban = json!({"sender": node.user("ada"), "user_id": banned.user(), "membership": "ban"});
    assert_eq!(node.in_room(&room_id, "membership", ban).status, 200);
    let mut whole = resolve(&export(&node, &room_id));
    let gap = member.message(&whole.heads(), &join, 0);
    let beyond_gap = member.message(&[gap.id()], &join, 0);
    node.save(std::slice::from_ref(&beyond_gap));
    let state = whole.state_after(&whole.heads()).unwrap();
    let state = json!({"state": whole.state_ids(state)}).to_string();
    let path = room_path(&room_id, &format!("assumptions/state/{}", beyond_gap.id()));
    assert_eq!(node.try_request("PUT", &path, &[], &state).unwrap().status, 200);

    let mut junk = Vec::new();
    for (outsider, cited) in [(&stranger, &gap), (&banned, &old_join)] {
        let next = |parent: &Pdu| Some(outsider.message(&[parent.id()], cited, 0));
        let mut chains = Vec::from_iter(std::iter::successors(next(&gap), next).take(6));
        // The second half comes with each child before its parent.
        chains[3..].reverse();
        chains.chunks(1).for_each(|event| drop(send(&outsider.server, &node, event)));
        junk.extend(chains);
    }
    node.save(&[gap]);
    assert_eq!(node.try_request("DELETE", &path, &[], "").unwrap().status, 200);
    eventually(|| holds(&node, &beyond_gap));
    let stored = export(&node, &room_id);
    assert_eq!(junk.iter().filter(|it| stored.contains(it)).count(), 0);
}

/// An earlier version kept assumptions in the room's file alone.
#[test]
fn an_assumption_that_only_the_room_s_file_has_is_copied_although_nobody_asks() {
    let (story, mut node) = (Story::new(RoomVersion::V12, "", 0), node().started());
    let events = story.events().map(Pdu::clone);
    node.save(&Vec::from_iter(events.iter().filter(|&event| *event != story.topic).cloned()));
    let mut whole = resolve(&events);
    let state = whole.state_ids(whole.state_before(&story.ban.id()).unwrap());
    fs::write(node.path("state"), json!(state).to_string()).unwrap();
    let (room, at) = (story.merge.room_id(), story.merge.id().to_string());
    assert_eq!(assume(&node, &["state", room, &at, "--file", "state"]).0, 0);
    node.kill();
    let (file, key) = (node.path("data/server.db"), format!("{room}\0state {at}"));
    let mut records = Database::open(&file).unwrap();
    assert!(records.get(ASSUMPTIONS, key.as_bytes()).unwrap().is_some());
    records.delete(ASSUMPTIONS, key.as_bytes()).and_then(|()| records.close()).unwrap();

    eventually(|| {
        node.launch();
        node.wait_until_ready();
        node.signal("TERM");
        node.exit_status();
        Database::open(&file).unwrap().get(ASSUMPTIONS, key.as_bytes()).unwrap().is_some()
    });
}

/// Store format 4 kept an assumption as such a row, and nothing of it in the log.
#[test]
fn an_assumption_of_an_earlier_version_is_in_force_and_stays_the_operator_s() {
    let (story, mut node) = (Story::new(RoomVersion::V12, "", 0), node().started());
    let (events, at) = (story.events().map(Pdu::clone), story.merge.id());
    node.save(&Vec::from_iter(events.iter().filter(|&event| *event != story.topic).cloned()));
    node.kill();
    let mut whole = resolve(&events);
    let state = whole.state_ids(whole.state_before(&at).unwrap());
    let row = json!({"origin": {"from": "b.example", "made_at_ms": 5}, "event_id": at, "state": state, "copy": null});
    let mut file = Database::open(&node.room_file()).unwrap();
    file.put(tables::ASSUMPTIONS, format!("state {at}").as_bytes(), row.to_string().as_bytes())
        .unwrap();
    file.close().unwrap();
    node.start();
    eventually(|| node.state_at(&story.rejoin).json["status"] == "assumed");
    assert_assumed(&node.state_at(&story.rejoin), "state", &story.merge);
    let listed = &assume(&node, &["list", story.merge.room_id()]).1[0];
    assert_eq!(json!([listed["from"], listed["automatic"]]), json!(["b.example", false]));
}

fn as_value(event: &Pdu) -> Value {
    serde_json::from_str(&event.to_json()).unwrap()
}

fn node() -> Node {
    let mut keys = Keys::default();
    for key in SERVERS.map(key) {
        keys.insert(key.server(), key.key_id(), key.verifying_key());
    }
    Node::new().with_keys(&keys)
}

/// The exit code and the output of `roomstate assume`, run in the node's folder.
fn assume(node: &Node, arguments: &[&str]) -> (i32, Vec<Value>) {
    let mut command = Command::new(BINARY);
    command.arg("assume").args(arguments).args(["--json", "--api", &node.api]);
    let output = command.current_dir(&node.folder).output().unwrap();
    let lines = serde_json::Deserializer::from_slice(&output.stdout).into_iter();
    (output.status.code().unwrap(), lines.map(Result::unwrap).collect())
}

#[track_caller]
fn assert_assumed(answer: &Reply, kind: &str, event: &Pdu) {
    let json = &answer.json;
    assert_eq!((answer.status, &json["status"]), (409, &json!("assumed")), "{json}");
    assert_eq!(json["assumptions"], json!([{"kind": kind, "event_id": event.id()}]));
    for field in ["seal", "certificate", "history"] {
        assert_eq!(json.get(field), None);
    }
}
