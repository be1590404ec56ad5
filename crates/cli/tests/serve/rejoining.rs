//! How many events a join leaves, what a failed one says, and what becomes of one that no longer
//! holds.

use std::collections::HashSet;
use std::future::pending;
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use parking_lot::Mutex;
use roomstate_certificate::steps::{Accusation, prove_fraud};
use roomstate_certificate::{At, Claim, Freshness, Hash, Link, Statement};
use roomstate_event::{EventId, Pdu, RoomVersion, SigningKey, Template};
use roomstate_federation::{MatrixError, escape};
use roomstate_lab::misbehave::Conduct;
use roomstate_protocol::Timers;
use roomstate_protocol::join::Referral;
use roomstate_protocol::witness::WitnessReply;
use roomstate_testkit::generate::{Recipe, Shape, generate};
use roomstate_testkit::tamper::Forgery;
use serde_json::{Value, json};

use crate::harness::{BINARY, Node, eventually, resolve, room_path};
use crate::joining::last_status;
use crate::rogue::{Cast, Exchange, Rogue, room_of};
use crate::strangers::Stranger;

/// The different join events that these servers were sent.
fn joins_sent_to<'a>(rogues: impl IntoIterator<Item = &'a Rogue>) -> HashSet<EventId> {
    let asked = rogues.into_iter().flat_map(|rogue| rogue.script.asked("join"));
    asked.map(|it| Pdu::parse(&it.body, RoomVersion::V12).unwrap().id()).collect()
}

fn unknown_event(letter: &str) -> Value {
    json!([format!("${}A", letter.repeat(42))])
}

/// Has a user of the first honest server join, so that the room has a new forward extremity.
fn add_member(cast: &Cast, localpart: &str) {
    let join = json!({"user_id": cast.honest[0].user(localpart), "membership": "join"});
    assert_eq!(cast.honest[0].post(&cast.path("membership"), &join.to_string()).status, 200);
}

#[test]
fn witnesses_that_are_not_in_the_room_cost_no_second_event() {
    let cast = Cast::new(room_of(20), 1, &[None]);
    let outsiders = [(); 2].map(|()| Node::new().started());
    let node = cast.newcomer(&[&outsiders[0].name, &outsiders[1].name], 2);
    let status = cast.join(&node, &[&cast.rogues[0].name], "verified");
    assert_eq!((&status["basis"], joins_sent_to(&cast.rogues).len()), (&json!("history"), 1));
    cast.assert_right(&status, "verified");
}

#[test]
fn a_failed_join_says_that_it_may_be_saved_and_is_carried_on_after_a_restart() {
    let cast = Cast::new(room_of(20), 1, &[None]);
    let (contact, mut node) = (&cast.rogues[0], cast.newcomer(&[&cast.honest[0].name], 1));
    contact.on("join", |exchange| exchange.changed(async |bytes| bytes.truncate(9)));
    let failed = cast.ask_to_join(&node, &[&contact.name], "verified");
    failed.assert_error(502, "M_UNABLE_TO_AUTHORISE_JOIN");
    assert!(failed.json["error"].as_str().unwrap().contains("may be in the room"));
    // A slow join makes a second event.
    let maybe_saved = HashSet::from_iter(failed.ids("maybe_saved"));
    assert!(maybe_saved.len() <= 2 && maybe_saved == joins_sent_to([contact]), "{}", failed.json);

    node.kill();
    node.start();
    contact.script.start_over();
    let status = cast.join(&node, &[&contact.name], "verified");
    assert!(maybe_saved.iter().any(|id| status["event_id"] == json!(id)));
    let sent = joins_sent_to([contact]);
    assert!(!sent.is_empty() && sent.is_subset(&maybe_saved));
    cast.assert_right(&status, "verified");
}

#[test]
fn a_join_that_a_contact_says_it_has_turned_down_is_used_again_too() {
    let cast = Cast::new(room_of(20), 1, &[None]);
    let (contact, node) = (&cast.rogues[0], cast.newcomer(&[], 0));
    contact.on("join", async |exchange| {
        exchange.answer().await;
        MatrixError::forbidden("it is saved all the same").into_response()
    });
    cast.ask_to_join(&node, &[&contact.name], "verified").assert_error(403, "M_FORBIDDEN");
    let sent = joins_sent_to([contact]);
    contact.script.start_over();
    cast.assert_right(&cast.join(&node, &[&contact.name], "verified"), "verified");
    assert_eq!(joins_sent_to([contact]), sent);
}

#[test]
fn hostile_templates_in_a_row_do_not_use_up_the_two_events() {
    let cast = Cast::new(room_of(20), 0, &[None; 5]);
    let [secret, wrong, honest, witnesses @ ..] = &cast.rogues[..] else { panic!() };
    secret.offer_with("prev_events", unknown_event("B"));
    wrong.offer_with("auth_events", json!([]));
    [secret, wrong].iter().for_each(|rogue| rogue.on("join", |_| pending()));
    [honest, &witnesses[0], &witnesses[1]].iter().for_each(|it| it.yield_to(secret, "join"));
    let node = cast.newcomer(&[&witnesses[0].name, &witnesses[1].name], 2);
    let status = cast.join(&node, &[&secret.name, &wrong.name, &honest.name], "verified");
    assert_eq!((&status["basis"], joins_sent_to(&cast.rogues).len()), (&json!("witnesses"), 2));
}

#[test]
fn liars_that_spin_their_histories_out_do_not_keep_an_honest_one_from_being_checked() {
    let cast = Cast::new(room_of(20), 1, &[None; 4]);
    let (honest, liars) = cast.rogues.split_last().unwrap();
    liars.iter().for_each(|liar| liar.on("history", |_| pending()));
    honest.yield_to(&liars[1], "history");
    let via = Vec::from_iter(cast.rogues.iter().map(|rogue| &rogue.name));
    let status = cast.join(&cast.newcomer(&[], 0), &via, "verified");
    assert_eq!((&status["sender"], joins_sent_to(&cast.rogues).len()), (&json!(honest.name), 1));
    assert!(liars.iter().all(|liar| liar.script.asked("history").len() <= 1));
    cast.assert_right(&status, "verified");
}

#[test]
fn a_proxy_s_bare_503_is_tried_again_and_its_retry_after_is_obeyed() {
    let cast = Cast::new(room_of(20), 1, &[None]);
    let (contact, tries) = (&cast.rogues[0], Arc::new(Mutex::new(Vec::new())));
    let (times, unavailable) = (tries.clone(), StatusCode::SERVICE_UNAVAILABLE);
    contact.on("join", move |exchange| {
        times.lock().push(Instant::now());
        let count = times.lock().len();
        async move {
            match count {
                1 => (unavailable, "<html>").into_response(),
                2 => (unavailable, [(header::RETRY_AFTER, "4")], "<html>").into_response(),
                _ => exchange.answer().await,
            }
        }
    });
    let status = cast.join(&cast.newcomer(&[], 0), &[&contact.name], "verified");
    cast.assert_right(&status, "verified");
    let tries = tries.lock();
    assert!(tries[2] - tries[1] >= Duration::from_secs(4));
    assert_eq!(joins_sent_to([contact]).len(), 1);
}

#[test]
fn a_member_s_referral_is_followed_to_a_resident() {
    let cast = Cast::new(room_of(20), 2, &[None]);
    let (member, resident) = (&cast.rogues[0], &cast.honest[0].name);
    for endpoint in ["make_join", "join"] {
        let referral = Referral { residents: vec![resident.as_str().into()] };
        member.on(endpoint, move |_| {
            std::future::ready(MatrixError::from(referral.clone()).into_response())
        });
    }
    for node in &[cast.newcomer(&[&cast.honest[1].name], 1), cast.newcomer(&[], 0)] {
        assert_eq!(cast.join(node, &[&member.name], "verified")["sender"], *resident);
    }
}

#[test]
fn a_join_that_its_sender_keeps_to_itself_is_offered_to_others_and_their_refusals_are_shown() {
    let cast = Cast::new(room_of(20), 0, &[None]);
    let (keeper, other) = (cast.hermit(cast.room.events.len(), None), &cast.rogues[0]);
    other.on("join", async |_| MatrixError::forbidden("go away").into_response());
    let node = cast.newcomer(&[&other.name], 1);
    let status = cast.join(&node, &[&keeper.name], "verified");
    assert_eq!(status["held_by"], json!([keeper.name]));
    let status = || node.get(&cast.path("join")).json;
    eventually(|| status()["refused_by"][0].as_str().is_some_and(|it| it.contains("go away")));
    other.script.start_over();
    eventually(|| status()["held_by"].as_array().unwrap().len() == 2);
    assert_eq!(status()["refused_by"], Value::Null);
}

#[test]
fn a_join_whose_witnesses_sign_old_times_is_labelled_stale() {
    let cast = Cast::new(room_of(20), 1, &[None]);
    let fresh = cast.newcomer(&[&cast.rogues[0].name], 1);
    assert_eq!(cast.join(&fresh, &[&cast.honest[0].name], "verified")["stale"], false);

    // That contact has kept a fresh signature, which counts if the witness is slow.
    let cast = Cast::new(room_of(20), 1, &[None]);
    let (witness, via) = (&cast.rogues[0], [&cast.honest[0].name]);
    let key = witness.server().signing_key().clone();
    witness.on("statement", move |exchange: Exchange| {
        let key = key.clone();
        exchange.changed(async move |bytes| {
            let mut reply = WitnessReply::from_bytes(bytes).unwrap();
            let restrictions_until_ms = reply.unix_ms - 31_000;
            let times = Freshness { restrictions_until_ms, ..reply.signed.signature.freshness };
            reply.signed = reply.signed.statement.sign_with(times, &key);
            *bytes = reply.to_bytes();
        })
    });
    let status = cast.join(&cast.newcomer(&[&witness.name], 1), &via, "verified");
    assert_eq!(status["stale"], true);
    cast.assert_right(&status, "verified");
}

#[test]
fn a_witness_signs_when_it_got_what_the_heads_lack_and_refuses_very_many_heads() {
    let (node, asker) = (Node::new().started(), Stranger::serving(axum::Router::new()));
    let alice = node.user("alice");
    let room = node.create_room(json!({"creator": alice}));
    let send = |event_type: &str, content| {
        let event =
            json!({"sender": alice, "type": event_type, "state_key": "", "content": content});
        std::thread::sleep(3 * Timers::DEFAULT.witness.freshness_step);
        let id = node.in_room(&room, "send", event).json["event_id"].take();
        std::thread::sleep(3 * Timers::DEFAULT.witness.freshness_step);
        id
    };
    let topic = |text| send("m.room.topic", json!({"topic": text}));
    let (first, second) = (topic("a"), topic("b"));
    let (closed, last) = (send("m.room.join_rules", json!({"join_rule": "invite"})), topic("c"));
    let ask = |heads: Value| {
        let path = format!("/_roomstate/v1/rooms/{}/statement", escape(&room));
        asker.fetch(asker.client.post(&node.name, path).json(&json!({"heads": heads})))
    };
    let times = |head: &Value| {
        let reply = WitnessReply::from_bytes(&ask(json!([head])).unwrap()).unwrap();
        let Freshness { complete_until_ms, restrictions_until_ms } =
            reply.signed.signature.freshness;
        (complete_until_ms, restrictions_until_ms)
    };
    let [first, second, closed, last] = [&first, &second, &closed, &last].map(times);
    let complete = [0, first.0, second.0, closed.0, last.0];
    assert!(complete.is_sorted_by(|a, b| a < b), "{complete:?}");
    assert_eq!((first.1, second.1, last.1), (second.0, second.0, last.0));
    assert!(closed.1 > closed.0);

    let many = At::heads((0..65).map(|byte| EventId::from_bytes([byte; 32])));
    assert!(ask(json!(many.events())).unwrap_err().to_string().contains("64 heads"));
}

#[test]
fn a_template_brings_the_statement_of_a_witness_that_has_just_gone_down() {
    let cast = Cast::new(room_of(20), 1, &[None, None]);
    let ([steady, failing], via) = (&cast.rogues[..], [&cast.honest[0].name]) else { panic!() };
    let newcomer = || cast.newcomer(&[&steady.name, &failing.name], 2);
    let (first, second, answered) = (newcomer(), newcomer(), Arc::new(AtomicUsize::new(0)));
    let (count, asker) = (answered.clone(), escape(via[0]).to_string());
    failing.on("statement", move |exchange| {
        let (count, is_contact_s) = (count.clone(), exchange.asked.query.contains(&asker));
        exchange.changed(async move |_| {
            count.fetch_add(is_contact_s.into(), Ordering::SeqCst);
        })
    });
    cast.join(&first, &via, "verified");
    // One of these questions may be the first newcomer's own.
    eventually(|| answered.load(Ordering::SeqCst) >= 3);
    ["statement", "make_join"].into_iter().for_each(|it| failing.on(it, |_| pending()));
    add_member(&cast, "meanwhile");
    let status = cast.join(&second, &via, "verified");
    assert_eq!((&status["basis"], &status["stale"]), (&json!("witnesses"), &json!(false)));
    cast.assert_right(&status, "verified");
}

#[test]
fn a_join_that_is_resolved_away_is_withdrawn_and_can_be_made_again() {
    let (host, node) = (Node::new().started(), Node::new().started());
    let alice = host.user("alice");
    let room = host.create_room(json!({"creator": alice}));
    let join =
        || node.in_room(&room, "join", json!({"user": node.user("new"), "via": [host.name]}));
    let first = last_status(&join());

    // Alice closes the room on a branch that lacks the join, and resolution lets her win.
    let export = String::from_utf8(host.get(&room_path(&room, "export")).bytes).unwrap();
    let events = Vec::from_iter(
        export.lines().map(|it| Pdu::parse(it.as_bytes(), RoomVersion::V12).unwrap()),
    );
    let authorises =
        |it: &&Pdu| it.event_type() == "m.room.power_levels" || it.state_key() == Some(&alice);
    let close = Template {
        room_id: room.clone(),
        sender: alice.clone(),
        event_type: "m.room.join_rules".into(),
        state_key: Some(String::new()),
        content: json!({"join_rule": "invite"}).to_string(),
        prev_events: serde_json::from_value(first["prev_events"].clone()).unwrap(),
        auth_events: events.iter().filter(authorises).map(Pdu::id).collect(),
        depth: events.len() as u64,
        origin_server_ts: roomstate_federation::now_ms(),
    };
    let key = std::fs::read_to_string(host.path("data/signing.key")).unwrap();
    let key = SigningKey::from_file_text(&host.name, &key).unwrap();
    host.save(&[close.build(RoomVersion::V12).unwrap().sign(&key)]);
    eventually(|| node.get(&room_path(&room, "join")).json["withdrawn"] == "resolved_away");
    for question in ["state", "entries", "entry?type=m.room.create", "history"] {
        node.get(&room_path(&room, question)).assert_error(503, "M_UNKNOWN");
    }
    join().assert_error(403, "M_FORBIDDEN");

    let open = json!({"sender": alice, "type": "m.room.join_rules", "state_key": "", "content": {"join_rule": "public"}});
    assert_eq!(host.in_room(&room, "send", open).status, 200);
    let again = last_status(&join());
    assert_ne!(again["event_id"], first["event_id"]);
    assert_eq!((&again["stage"], &again["withdrawn"]), (&json!("resident"), &Value::Null));
    let hash = |node: &Node| node.get(&room_path(&room, "state")).json["state_hash"].take();
    eventually(|| hash(&node) == hash(&host));
}

#[test]
fn a_forgotten_join_is_gone_for_good_and_the_next_one_starts_afresh() {
    let cast = Cast::new(room_of(20), 2, &[]);
    let (mut node, via) = (cast.newcomer(&[&cast.honest[1].name], 1), [&cast.honest[0].name]);
    let first = cast.join(&node, &via, "whole_state");
    let forget = |node: &Node| {
        let mut command = Command::new(BINARY);
        command.args([
            "forget-join",
            &cast.room.manifest.room_id,
            "--api",
            &format!("http://{}", node.api),
        ]);
        command.output().unwrap().status.success()
    };
    assert!(forget(&node));
    node.kill();
    node.start();
    assert_eq!(node.get(&cast.path("join")).status, 404);
    assert!(!forget(&node) && node.path("data/joins").read_dir().unwrap().next().is_none());
    assert_ne!(cast.join(&node, &via, "resident")["event_id"], first["event_id"]);
}

#[test]
fn very_many_long_key_ids_do_not_stop_a_join_on_history() {
    let mut cast = Cast::new(room_of(20), 1, &[]);
    let mut keys = cast.room.servers.keys();
    let (server, _, key) = keys.iter().next().map(|it| (it.0.to_owned(), (), *it.2)).unwrap();
    (0..12_000).for_each(|number| {
        keys.insert(&server, &format!("ed25519:{number:0200}"), key);
    });
    let mut resident = cast.honest.remove(0).with_keys(&keys);
    resident.kill();
    cast.honest.push(resident.started());
    let node = Node::new().with_keys(&keys).started();
    cast.assert_right(&cast.join(&node, &[&cast.honest[0].name], "verified"), "verified");
}

#[test]
fn a_fraud_proof_about_an_invented_room_is_not_kept() {
    let cast = Cast::new(room_of(20), 0, &[Some(Conduct::Lie), None, None]);
    let [liar, witnesses @ ..] = &cast.rogues[..] else { panic!() };
    let invented = generate(&Recipe::new(Shape::Ordinary, RoomVersion::V12, 0.0001, 2)).unwrap();
    let mut invented = resolve(&invented.events);
    let (create, key) = (invented.create_id(), liar.server().signing_key());
    let seal = |byte| Claim::Seal(Link { id: create, seal: Hash([byte; 32]) });
    let statements = [1, 2].map(|byte| Statement { create, claim: seal(byte) }.sign(key)).into();
    let (room, accusation) =
        (invented.room_ref(), Accusation { statements, ancestor_path: Vec::new(), step: None });
    let proof =
        prove_fraud(&room, accusation, &mut Forgery::of(&mut invented).unwrap().store).unwrap();
    let unused = Arc::new(Mutex::new(Some(proof.clone())));
    for witness in witnesses {
        let unused = unused.clone();
        witness.on("dispute", move |exchange| {
            let proof = unused.lock().take();
            async move {
                match proof {
                    Some(proof) => proof.into_response(),
                    None => exchange.answer().await,
                }
            }
        });
    }
    let mut node = cast.newcomer(&[&witnesses[0].name, &witnesses[1].name], 2);
    cast.ask_to_join(&node, &[&liar.name], "verified");
    for _ in 0..2 {
        let kept = || node.get(&format!("/_roomstate/v1/fraud/{}", liar.name));
        eventually(|| kept().status == 200);
        assert!(unused.lock().is_none() && kept().bytes != proof);
        node.kill();
        node.start();
    }
}

#[test]
fn forgetting_a_join_keeps_the_events_that_were_posted_meanwhile() {
    let mut cast = Cast::new(room_of(20), 2, &[]);
    let (node, via) = (cast.newcomer(&[&cast.honest[1].name], 1), cast.honest[0].name.clone());
    cast.join(&node, &[&via], "whole_state");
    cast.honest.iter_mut().for_each(Node::kill);
    let request = json!({"user": node.user("new"), "via": [via], "until": "resident"}).to_string();
    std::thread::scope(|scope| {
        scope.spawn(|| node.try_request("POST", &cast.path("join"), &[], &request).is_some());
        eventually(|| node.get(&cast.path("export?partial=true")).status == 200);
        node.save(&cast.room.events[1..3]);
        assert_eq!(node.try_request("DELETE", &cast.path("join"), &[], "").unwrap().status, 200);
    });
    assert_eq!(node.state_at(&cast.room.events[2]).status, 200);
    assert_eq!(node.get(&cast.path("state")).status, 503);
}

#[test]
fn a_join_that_a_stop_cuts_short_is_not_answered_with_an_earlier_stage() {
    let cast = Cast::new(room_of(20), 0, &[None]);
    let contact = &cast.rogues[0];
    ["heads", "log", "packed"].into_iter().for_each(|it| contact.on(it, |_| pending()));
    let node = cast.newcomer(&[&contact.name], 1);
    let request = json!({"via": [contact.name], "until": "resident"}).to_string();
    let answer = std::thread::scope(|scope| {
        let asking = scope
            .spawn(|| node.try_request("POST", &cast.path("join?stream=false"), &[], &request));
        eventually(|| node.get(&cast.path("join")).status == 200);
        node.signal("TERM");
        asking.join().unwrap()
    });
    // The server may also be gone before it has answered, or have got the history elsewhere.
    assert!(answer.is_none_or(|it| it.status == 503 || it.json["stage"] == "resident"));
}

#[test]
fn a_copy_of_the_state_that_a_promotion_has_left_goes_at_the_next_start() {
    let cast = Cast::new(room_of(20), 2, &[]);
    let mut node = cast.newcomer(&[&cast.honest[1].name], 1);
    cast.join(&node, &[&cast.honest[0].name], "resident");
    node.kill();
    let left = node.path("data/states").join(node.room_file().file_name().unwrap());
    std::fs::write(&left, "").unwrap();
    node.start();
    eventually(|| !left.exists());
}
