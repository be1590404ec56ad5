//! `roomstate explain`, `diff` and `status`, as an operator runs them.

use std::fs;
use std::process::Command;

use axum::http::StatusCode;
use axum::response::IntoResponse;
use roomstate_event::{EventId, Keys, Pdu, RoomVersion};
use roomstate_lab::misbehave::Conduct;
use roomstate_lab::tamper;
use roomstate_testkit::generate::{GeneratedRoom, Recipe, Shape, generate};
use roomstate_testkit::hostile;
use roomstate_testkit::reference::{Reference, Variant};
use serde_json::{Value, json};

use crate::harness::{BINARY, Node, eventually, lines, resolve};
use crate::rogue::{Cast, room_of};

/// The exit code, and what was printed.
fn run(args: &[&str]) -> (i32, String) {
    let output = Command::new(BINARY).args(args).env("CLICOLOR_FORCE", "0").output().unwrap();
    let [out, errors] = [output.stdout, output.stderr].map(|it| String::from_utf8(it).unwrap());
    let code = output.status.code().unwrap();
    (code, if code == 2 { errors } else { out })
}

/// The same with `--json`: the first line.
#[track_caller]
fn ask(args: &[&str]) -> (i32, Value) {
    let (code, out) = run(&[args, &["--json"]].concat());
    (code, serde_json::from_str(out.lines().next().unwrap_or("")).expect(&out))
}

fn url(node: &Node) -> String {
    format!("http://{}", node.api)
}

fn holding(events: &[Pdu], keys: &Keys) -> Node {
    let node = Node::new().with_keys(keys).started();
    for part in events.chunks(4096) {
        assert_eq!(node.post("/_roomstate/v1/import", &lines(part)).status, 200);
    }
    node
}

fn miscomputing(events: &[Pdu], keys: &Keys, wrong: EventId) -> Node {
    let node = Node::new().with_keys(keys);
    tamper::miscompute(&node.path("data"), keys.clone(), events.iter().cloned(), wrong).unwrap();
    node
}

/// The paths of an export of these events, and of the node's keys.
fn export(node: &Node, name: &str, events: &[Pdu]) -> [String; 2] {
    fs::write(node.path(name), lines(events)).unwrap();
    [name, "keys.json"].map(|name| node.path(name).to_str().unwrap().into())
}

/// More than two pages of seals.
fn large_room() -> GeneratedRoom {
    let recipe = Recipe::new(Shape::Ordinary, RoomVersion::V11, 0.0001, 1);
    generate(&Recipe { members: 10_000, state_events: 33_000, ..recipe }).unwrap()
}

#[test]
fn a_server_and_an_export_give_the_same_explanations() {
    let hostile::HostileRoom { pdus, keys } = hostile::room_of(4);
    let (node, reference) = (holding(&pdus, &keys), Reference::of(&pdus, Variant::Right));
    let ([file, keys], url) = (export(&node, "events", &pdus), url(&node));
    let ids = Vec::from_iter(pdus.iter().map(|event| event.id().to_string()));
    let at_events = ids.iter().rev().step_by(3).map(|id| vec!["--at", id]);
    let others = [vec![], vec!["--type", "m.room.power_levels"], vec!["--type", "none"]];
    for question in at_events.chain(others) {
        let (code, text) = run(&[&["explain", &url], &question[..]].concat());
        assert_eq!(code, 0, "{text}");
        assert_eq!(run(&[&["explain", &file, "--keys", &keys], &question[..]].concat()), (0, text));
    }

    let rejected = pdus.iter().find_map(|it| Some((it.id(), reference.verdict(&it.id()).err()?)));
    let (id, rule) = rejected.unwrap();
    let (_, text) = run(&["explain", &url, "--at", &id.to_string()]);
    assert!(text.contains(&format!("breaks {rule}")), "{text}");
}

#[test]
fn what_events_wait_for_is_named() {
    let hostile::HostileRoom { pdus, keys } = hostile::room_of(1);
    let stripped = pdus.iter().find(|it| it.needs_whole() && !it.redacted().is_whole()).unwrap();
    let last = pdus.last().unwrap().id().to_string();
    let mut few_keys = Keys::default();
    for (server, key_id, key) in keys.iter().filter(|key| key.0 != "b.test") {
        few_keys.insert(server, key_id, *key);
    }
    let node = Node::new().with_keys(&few_keys).started();
    let copies = pdus.iter().map(|it| if it == stripped { it.redacted() } else { it.clone() });
    node.try_save(&Vec::from_iter(copies)).unwrap();

    let (code, text) = run(&["explain", &url(&node), "--at", &last]);
    assert_eq!(code, 3, "{text}");
    assert!(text.contains(&format!("missing {}: only a redacted copy has come", stripped.id())));
    assert!(text.contains("missing the key ed25519:1 of b.test"), "{text}");

    let (code, status) = ask(&["status", "--api", &url(&node)]);
    assert_eq!(
        (code, &status["rooms"][0]["detail"]["missing_whole"]),
        (3, &json!([stripped.id()]))
    );
    assert_eq!(status["parked"][0]["missing_keys"], json!([["b.test", "ed25519:1"]]));
    let (_, text) = run(&["status", "--api", &url(&node)]);
    assert!(text.contains(&format!("lacks a whole copy of {}", stripped.id())), "{text}");
    assert!(text.contains("lacks the key ed25519:1 of b.test"), "{text}");
}

#[test]
fn status_shows_a_room_of_auto_join_until_it_is_joined() {
    let mut home = Node::new().started();
    let room_id = home.create_room(json!({"creator": home.user("alice"), "join_rule": "public"}));
    home.kill();
    let entries = [format!("{room_id}?via={}", home.name), format!("#nowhere:{}", home.name)];
    let node = Node::new().with("--set", &format!("auto_join={}", entries.join(","))).started();
    let is_shown = |entry: &str| {
        run(&["status", "--api", &url(&node)]).1.contains(&format!("{entry}  not joined yet: "))
    };
    eventually(|| entries.iter().all(|entry| is_shown(entry)));
    home.start();
    eventually(|| !is_shown(&entries[0]));
    assert!(is_shown(&entries[1]));
}

#[test]
fn content_cannot_steer_the_terminal_and_a_token_is_needed() {
    let node = Node::new().with("--set", "api_token=secret").started();
    let post = |path: &str, body: Value| {
        let token = [("Authorization", "Bearer secret")];
        node.try_request("POST", &format!("/_roomstate/v1/rooms{path}"), &token, &body.to_string())
    };
    let (sender, evil) = (node.user("alice"), "\u{1b}[2J\u{9b}\r\nFAKE\u{202e}");
    let room = post("", json!({"creator": sender})).unwrap().json["room_id"].clone();
    let send = format!("/{}/send", room.as_str().unwrap());
    for (event_type, state_key) in [(evil, evil), ("m.room.topic", "")] {
        let event = json!({"sender": sender, "type": event_type, "state_key": state_key, "content": {"topic": evil}});
        let id = post(&send, event).unwrap().json["event_id"].clone();
        let question = ["explain", &url(&node), "--at", id.as_str().unwrap()];
        assert!(run(&question).1.contains("--token"));
        let (code, text) = run(&[&question[..], &["--token", "secret"]].concat());
        assert!(code == 0 && text.contains("FAKE") && !text.contains("\nFAKE"), "{text}");
        assert!(
            text.chars().all(|it| it == '\n' || it == ' ' || it.is_ascii_graphic()),
            "{text:?}"
        );
    }
}

#[test]
fn diff_tells_lacking_events_from_a_wrong_computation() {
    let GeneratedRoom { events, servers, .. } = large_room();
    let keys = servers.keys();
    let (all, mut room) = (events.len(), resolve(&events));
    let is_accepted = |event: &&Pdu| room.verdict_at(room.position(&event.id()).unwrap()).is_ok();
    let wrong =
        events[20_000..].iter().filter(is_accepted).find(|it| it.state_key().is_some()).unwrap();
    let honest = holding(&events, &keys);
    let ([file, key_file], a) = (export(&honest, "all", &events), url(&honest));

    // In another order, so that the two have other positions.
    let backwards = Vec::from_iter(events.iter().rev().cloned());
    let [backwards, _] = export(&honest, "backwards", &backwards);
    let (code, same) = ask(&["diff", &a, &backwards, "--keys", &key_file]);
    assert_eq!((code, &same["status"], &same["sides"][0]["name"]), (0, &json!("same"), &json!(a)));

    let [early, _] = export(&honest, "early", &events[..100]);
    let (code, found) = ask(&["diff", &early, &file, "--keys", &key_file]);
    let lacks =
        json!({"events": all - 100, "first": events[100].id(), "missing": [events[100].id()]});
    assert_eq!(
        (code, &found["sides"][0]["lacks"], &found["sides"][1]["lacks"]),
        (3, &lacks, &json!(null))
    );
    let [then, now] = [&mut resolve(&events[..100]), &mut room].map(|room| {
        let state = room.state_after(&room.heads()).unwrap();
        room.state(state)
    });
    let changed = now.iter().filter(|entry| !then.contains(entry)).count();
    assert_eq!(found["differing_entries"], changed);

    let buggy = miscomputing(&events[..all - 5], &keys, wrong.id()).started();
    let b = url(&buggy);
    for (sides, faulty) in [([&a, &b], 1), ([&b, &a], 0), ([&b, &file], 0)] {
        let (code, found) = ask(&["diff", sides[0], sides[1], "--keys", &key_file]);
        assert_eq!((code, &found["split"]["event_id"]), (1, &json!(wrong.id())), "{found}");
        assert_eq!(found["split"]["wrong"], json!([faulty == 0, faulty == 1]));
        assert_eq!(found["sides"][faulty]["lacks"]["events"], 5);
        assert_eq!(found["differing_entries"], 1);
        assert_eq!(found["entries"][0]["event_ids"][1 - faulty], json!(wrong.id()));
    }
    assert!(run(&["diff", &a, &b]).1.contains("B has computed wrongly"));
    let (code, explanation) = ask(&["explain", &b, "--at", &wrong.id().to_string()]);
    assert_eq!((code, &explanation["contradicts_store"]), (1, &json!(true)));
}

/// Our own `/state_ids` stands in for Synapse's here. `roomstate-lab interop` has the real one.
#[test]
fn diff_finds_the_same_through_state_ids_alone() {
    let GeneratedRoom { events, servers, .. } = room_of(150);
    let mut keys = servers.keys();
    // Only a server that is in the room is answered.
    let ours = holding(&events, &keys);
    let (room_id, user) = (events[0].room_id(), ours.user("reader"));
    let join = ours.in_room(room_id, "membership", json!({"user_id": user, "membership": "join"}));
    let join = Pdu::parse(join.json["event"].to_string().as_bytes(), RoomVersion::V12).unwrap();
    let known = Keys::from_json(&ours.get("/_roomstate/v1/keys").bytes).unwrap();
    for (server, key_id, key) in known.iter() {
        keys.insert(server, key_id, *key);
    }
    let events = [&events[..], &[join]].concat();
    let mut room = resolve(&events);
    let state = room.state_after(&room.heads()).unwrap();
    let lasting = room.state_ids(state);
    let wrong = events[150..].iter().find(|it| lasting.contains(&it.id())).unwrap().id();

    let ([file, key_file], key) = (export(&ours, "events", &events), ours.path("data/signing.key"));
    fs::write(&key_file, keys.to_json()).unwrap();
    let signing = ["--trial", "--name", &ours.name, "--signing-key", key.to_str().unwrap()];
    let diff = |theirs: &Node| {
        theirs.wait_until_ready();
        let theirs = format!("matrix://{}", theirs.name);
        ask(&[&["diff", &theirs, &file, "--keys", &key_file], &signing[..]].concat())
    };
    let (code, found) = diff(&holding(&events, &keys));
    assert_eq!((code, &found["status"]), (0, &json!("same")), "{found}");

    let (code, found) = diff(&miscomputing(&events, &keys, wrong).started());
    let split = serde_json::from_value(found["split"]["event_id"].clone()).expect("a split");
    assert!(room.event(&split).unwrap().unwrap().prev_events().contains(&wrong), "{found}");
    assert_eq!((code, &found["entries"][0]["event_ids"][1]), (1, &json!(wrong)));
    assert!(found["states_compared"].as_u64() < Some(60), "{found}");
}

#[test]
fn status_says_which_peers_agree_and_how_far_a_join_is() {
    let cast = Cast::new(room_of(20), 3, &[Some(Conduct::Lie)]);
    let (honest, liar) = (&cast.honest, &cast.rogues[0]);
    let said = |status: &Value, name: &str| {
        let peers = status["agreement"][cast.room.events[0].room_id()].as_array().unwrap();
        peers.iter().find(|it| it["name"] == name).unwrap()["agreement"].clone()
    };
    honest[2].signal("STOP");
    let (code, status) = ask(&["status", "--api", &url(&honest[0])]);
    honest[2].signal("CONT");
    let found = [&honest[1].name, &honest[2].name, &liar.name].map(|name| said(&status, name));
    assert_eq!((code, json!(found)), (1, json!(["agrees", "unknown", "disagrees"])), "{status}");
    assert_eq!(status["rooms"][0]["detail"]["heads"], json!(resolve(&cast.room.events).heads()));

    let newcomer = cast.newcomer(&[&honest[0].name, &honest[1].name, &liar.name], 2);
    cast.join(&newcomer, &[&honest[2].name], "whole_state");
    let (_, text) = run(&["status", "--api", &url(&newcomer), "--local"]);
    assert!(text.contains("2. whole state"), "{text}");
    eventually(|| {
        honest
            .iter()
            .any(|node| run(&["status", "--api", &url(node), "--local"]).1.contains("lied about"))
    });
}

#[test]
fn status_tells_a_peer_that_is_behind_from_one_that_is_ahead_or_on_a_fork() {
    let cast = Cast::new(room_of(40), 0, &[]);
    let (events, unheard_of) = (&cast.room.events, EventId::from_bytes([7; 32]));
    // Each tells its heads and signs seals, and exchanges no events.
    let peers = [(60, None), (120, None), (60, Some(unheard_of))].map(|(length, own)| {
        let heads = Vec::from_iter(resolve(&events[..length]).heads().into_iter().chain(own));
        let heads = json!({
            "heads": heads, "caught_up": true, "epoch": 0, "length": length, "digest": 0, "contacts": [],
        });
        let peer = cast.hermit(length, None);
        peer.on("heads", move |_| std::future::ready(heads.to_string().into_response()));
        for endpoint in ["log", "packed", "waiting", "gossip"] {
            peer.on(endpoint, async |_| StatusCode::SERVICE_UNAVAILABLE.into_response());
        }
        peer
    });
    let names = peers.each_ref().map(|peer| peer.name.as_str());
    let mut node = holding(&events[..100], &cast.room.servers.keys());
    node.kill();
    let node = node.with("--set", &format!("replicas={}", names.join(","))).started();

    let (code, text) = run(&["status", "--api", &node.api]);
    let findings = ["is 40 events behind", "is 20 events ahead", "has events that we lack"];
    for (name, finding) in names.into_iter().zip(findings) {
        assert!(code == 0 && text.contains(&format!("{name} {finding}")), "{text}");
    }
}
