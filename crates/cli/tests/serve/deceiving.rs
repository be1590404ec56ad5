//! Stage 1 of the join, against contacts and witnesses that mean harm.

use std::fs;
use std::future::pending;
use std::process::Command;
use std::time::Duration;

use roomstate_certificate::steps::{self, Anchor, Plan};
use roomstate_certificate::{At, Kind};
use roomstate_event::{Pdu, RoomVersion};
use roomstate_lab::misbehave::Conduct::{Lie, Refuse, Stall};
use roomstate_node::{LiveRoom, Priority};
use roomstate_protocol::join::Welcome;
use roomstate_testkit::liar::Liar;
use roomstate_testkit::tamper::Forgery;
use serde_json::{Value, json};
use tokio::sync::watch;
use tokio::time::sleep;

use crate::harness::{BINARY, Node, eventually};
use crate::rogue::{Asked, Cast, Exchange, Rogue, room_of};

fn honest_names(cast: &Cast) -> Vec<&String> {
    cast.honest.iter().map(|node| &node.name).collect()
}

fn has_convicted(node: &Node, liar: &Rogue) -> bool {
    let convicted = node.get("/_roomstate/v1/fraud").json;
    convicted.as_array().unwrap().iter().any(|it| it["server"] == liar.name)
}

fn assert_keeps_a_proof_against(node: &Node, liar: &Rogue) {
    let path = format!("/_roomstate/v1/fraud/{}", liar.name);
    eventually(|| node.get(&path).status == 200);
    fs::write(node.path("proof"), node.get(&path).bytes).unwrap();
    fs::write(node.path("known"), node.get("/_roomstate/v1/keys").bytes).unwrap();
    let mut verify = Command::new(BINARY);
    verify.args(["verify", "--json"]).arg(node.path("proof"));
    let output = verify.arg("--keys").arg(node.path("known")).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    assert_eq!(serde_json::from_slice::<Value>(&output.stdout).unwrap()["server"], liar.name);
}

/// Has a liar send a certificate that holds in every step, from what its fellows say as witnesses.
fn conspire(cast: &Cast, liar: &Rogue) {
    let (server, lie_at) = (liar.server().clone(), cast.lie_at());
    liar.on("join", move |exchange| {
        let (server, join) = (server.clone(), exchange.asked.body.clone());
        exchange.changed(async move |bytes| {
            let join = Pdu::parse(&join, RoomVersion::V12).unwrap();
            let (room, keys) =
                (server.room(&join.room_id().into()).unwrap(), server.keys().snapshot());
            let mut welcome = Welcome::from_bytes(bytes).unwrap();
            let forge = move |room: &mut LiveRoom| {
                let parents = At::heads(join.prev_events().iter().copied());
                let lie = Liar::new(room, &lie_at).unwrap().statement(room, &parents).unwrap();
                let anchors = vec![Anchor { claim: lie.claim.clone(), signatures: Vec::new() }];
                let (at, key) = (At::Event(join.id()), server.signing_key());
                let plan = Plan { anchors, steps: vec![join], ..Plan::default() };
                let source = &mut Forgery::of(room).unwrap().store;
                welcome.certificate =
                    steps::prove(Kind::Witnesses, &room.room_ref(), &at, plan, source, &keys, key)
                        .unwrap();
                welcome.statement = lie.sign(key);
                Ok(welcome.to_bytes())
            };
            *bytes = room.run(Priority::Join, forge).await.unwrap();
        })
    });
}

#[test]
fn a_contact_that_lies_stalls_or_refuses_costs_a_hedge() {
    // Each join has a federation of its own. A slow contact is helped by other residents, so an
    // earlier newcomer would race the good contact. Here only liars are left to help.
    for case in 0..4 {
        let cast = Cast::new(room_of(20), 2, &[None, Some(Lie), Some(Lie)]);
        let ([good, liar, conspirator], all) = (&cast.rogues[..], cast.room.events.len()) else {
            panic!()
        };
        conspire(&cast, conspirator);
        let (staller, refuser) = (cast.hermit(all, Some(Stall)), cast.hermit(all, Some(Refuse)));
        let (bad, goes_as_far_as) =
            [(liar, "join"), (conspirator, "join"), (&staller, "join"), (&refuser, "make_join")]
                [case];
        good.yield_to(bad, goes_as_far_as);
        // Both get the same join. A false answer must have had the time to be believed.
        let bad_one = bad.script.clone();
        good.on("join", move |exchange| {
            let bad_one = bad_one.clone();
            async move {
                bad_one.until_asked(goes_as_far_as).await;
                sleep(Duration::from_millis(500)).await;
                exchange.answer().await
            }
        });
        let node = cast.newcomer(&honest_names(&cast), 2);
        let status = cast.join(&node, &[&bad.name, &good.name], "resident");
        assert_eq!((&status["sender"], &status["basis"]), (&json!(good.name), &json!("witnesses")));
        cast.assert_right(&status, "resident");
    }
}

#[test]
fn a_stale_contact_gives_way_to_a_fresher_one_and_is_labelled_if_there_is_none() {
    let cast = Cast::new(room_of(800), 2, &[None, None]);
    let [fresh, witness] = &cast.rogues[..] else { panic!() };
    let stale = cast.hermit(cast.room.events.len() - 600, None);
    // The stale one's template is the first. It is done first, and the fresh one soon after.
    witness.on("make_join", |_| pending());
    fresh.yield_to(&stale, "join");
    let (fresh_has_saved, stale_one) = (watch::Sender::new(false), stale.script.clone());
    let has_saved = fresh_has_saved.subscribe();
    stale.on("join", move |exchange| {
        let mut has_saved = has_saved.clone();
        exchange.changed(async move |_| drop(has_saved.wait_for(|it| *it).await))
    });
    fresh.on("join", move |exchange| {
        let (has_saved, stale_one) = (fresh_has_saved.clone(), stale_one.clone());
        async move {
            stale_one.until_asked("join").await;
            if exchange.asked.body == stale_one.asked("join")[0].body {
                return pending().await;
            }
            let answer = exchange.answer().await;
            has_saved.send_replace(true);
            sleep(Duration::from_millis(100)).await;
            answer
        }
    });
    let node = cast.newcomer(&[&witness.name], 1);
    let status = cast.join(&node, &[&stale.name, &fresh.name], "verified");
    // The sender tells nothing: any resident can send a stale join, and a referral a fresh one.
    let first = Pdu::parse(&stale.script.asked("join")[0].body, RoomVersion::V12).unwrap();
    assert_ne!(status["event_id"], json!(first.id()));
    assert!(status["behind"].as_u64().unwrap() < 512);
    cast.assert_right(&status, "verified");

    // The witnesses would refer it to these.
    cast.rogues.iter().for_each(|rogue| rogue.on("join", |_| pending()));
    let stale = cast.hermit(cast.room.events.len() - 600, None);
    let node = cast.newcomer(&honest_names(&cast), 2);
    assert!(cast.join(&node, &[&stale.name], "verified")["behind"].as_u64().unwrap() >= 600);
}

#[test]
fn a_witness_cannot_keep_a_newcomer_in_the_past_by_boasting_of_its_events() {
    let cast = Cast::new(room_of(1200), 1, &[None, None]);
    let [contact, honest] = &cast.rogues[..] else { panic!() };
    let boaster = cast.hermit(cast.room.events.len() - 1100, None);
    boaster.on("make_join", |exchange| {
        exchange.changed(async |bytes| {
            let mut offer: Value = serde_json::from_slice(bytes).unwrap();
            offer["events"] = u32::MAX.into();
            *bytes = offer.to_string().into();
        })
    });
    boaster.on("statement", |_| pending());
    contact.on("make_join", |_| pending());
    honest.yield_to(contact, "join");
    let node = cast.newcomer(&[&boaster.name, &honest.name], 1);
    cast.assert_right(&cast.join(&node, &[&contact.name], "verified"), "verified");
    let depth = |asked: &Asked| Pdu::parse(&asked.body, RoomVersion::V12).unwrap().depth();
    let joins = contact.script.asked("join");
    assert!(joins.iter().any(|later| depth(later) > depth(&joins[0])));
}

#[test]
fn a_majority_of_refusals_does_not_cut_off_a_slow_honest_contact() {
    let cast = Cast::new(room_of(20), 1, &[None]);
    let refusers = [(); 2].map(|()| cast.hermit(cast.room.events.len(), Some(Refuse)));
    let slow = &cast.rogues[0];
    let after = |ms| {
        move |exchange: Exchange| async move {
            sleep(Duration::from_millis(ms)).await;
            exchange.answer().await
        }
    };
    slow.on("make_join", after(300));
    slow.on("join", after(3000));
    let node = cast.newcomer(&honest_names(&cast), 1);
    let status = cast.join(&node, &[&refusers[0].name, &refusers[1].name, &slow.name], "verified");
    cast.assert_right(&status, "verified");
}

#[test]
fn with_only_liars_nothing_is_accepted_and_they_are_convicted_and_dropped_for_good() {
    let cast = Cast::new(room_of(20), 2, &[Some(Lie), Some(Lie)]);
    conspire(&cast, &cast.rogues[1]);
    let liars: Vec<_> = cast.rogues.iter().map(|liar| &liar.name).collect();
    let mut node = cast.newcomer(&honest_names(&cast), 2);
    let reply = cast.ask_to_join(&node, &liars, "resident");
    reply.assert_error(502, "M_UNABLE_TO_AUTHORISE_JOIN");
    assert!(liars.iter().all(|liar| reply.json["error"].as_str().unwrap().contains(*liar)));
    assert_eq!(node.get(&cast.path("join")).status, 404);
    assert_eq!(node.get(&cast.path("state")).status, 404);
    cast.rogues.iter().for_each(|liar| assert_keeps_a_proof_against(&node, liar));

    node.kill();
    node.start();
    cast.rogues.iter().for_each(|liar| liar.script.start_over());
    let honest = &cast.honest[0].name;
    let again = cast.ask_to_join(&node, &liars, "verified");
    assert!(again.json["error"].as_str().unwrap().contains("convicted of fraud"));
    assert!(cast.rogues.iter().all(|liar| liar.script.asked("make_join").is_empty()));
    assert_eq!(node.get(&format!("/_roomstate/v1/fraud/{honest}")).status, 404);
}

#[test]
fn a_bad_template_is_not_signed_and_extras_in_a_good_one_are_left_out() {
    let cast = Cast::new(room_of(20), 1, &[None, None]);
    let (contact, node) = (&cast.rogues[0], cast.newcomer(&[&cast.rogues[1].name], 1));
    let offer_with = |field: &'static str, value: Value| {
        cast.rogues.iter().for_each(|rogue| rogue.offer_with(field, value.clone()));
    };
    for (field, value) in [
        ("type", json!("m.room.power_levels")),
        ("sender", json!(node.user("admin"))),
        ("state_key", json!(node.user("admin"))),
        ("room_id", json!(format!("!{}", "A".repeat(43)))),
        ("content", json!({"membership": "leave"})),
        ("prev_events", json!([])),
        ("depth", json!(u64::MAX)),
    ] {
        offer_with(field, value);
        let reply = cast.ask_to_join(&node, &[&contact.name], "verified");
        reply.assert_error(502, "M_UNABLE_TO_AUTHORISE_JOIN");
        assert!(contact.script.asked("join").is_empty(), "it has signed another {field}");
    }
    offer_with("content", json!({"membership": "join", "displayname": "I owe you a million"}));
    cast.assert_right(&cast.join(&node, &[&contact.name], "verified"), "verified");
    let signed: Value = serde_json::from_slice(&contact.script.asked("join")[0].body).unwrap();
    assert_eq!(signed["content"], json!({"membership": "join"}));
}

#[test]
fn a_witness_s_useless_template_does_not_get_an_honest_contact_dropped() {
    let cast = Cast::new(room_of(20), 1, &[None, None]);
    let [contact, witness] = &cast.rogues[..] else { panic!() };
    let unknown = json!([format!("${}", "A".repeat(43))]);
    let useless = [("auth_events", json!([])), ("prev_events", unknown)];
    let _newcomers = useless.map(|(field, value)| {
        contact.script.start_over();
        // Its own template comes only after it has been sent the witness's.
        contact.yield_to(contact, "join");
        witness.offer_with(field, value);
        let node = cast.newcomer(&[&witness.name], 1);
        cast.assert_right(&cast.join(&node, &[&contact.name], "verified"), "verified");
        assert!(contact.script.asked("join").len() > 1);
        node
    });
}

#[test]
fn a_contact_that_stalls_gets_the_same_join_as_the_others() {
    let cast = Cast::new(room_of(20), 2, &[None]);
    let (good, staller) = (&cast.rogues[0], cast.hermit(cast.room.events.len(), Some(Stall)));
    good.yield_to(&staller, "join");
    let node = cast.newcomer(&honest_names(&cast), 2);
    cast.assert_right(&cast.join(&node, &[&staller.name, &good.name], "verified"), "verified");
    let stalled = staller.script.asked("join").remove(0).body;
    assert!(good.script.asked("join").iter().any(|it| it.body == stalled));
}

#[test]
fn a_fraud_proof_outlasts_a_disk() {
    let cast = Cast::new(room_of(20), 3, &[Some(Lie)]);
    let (liar, honest) = (&cast.rogues[0], honest_names(&cast));
    let mut node = cast.newcomer(&[&liar.name, honest[1], honest[2]], 2);
    cast.join(&node, &[honest[0]], "verified");
    assert_keeps_a_proof_against(&node, liar);
    node.kill();
    let replica = Node::new().with("--replica", &node.name).started();
    let mut node = node.with("--replica", &replica.name).started();
    [&node, &replica].into_iter().for_each(Node::wait_until_ready);
    crate::keeping::replace_disk(&mut node);
    assert!(has_convicted(&node, liar));
    assert_keeps_a_proof_against(&node, liar);
}

#[test]
fn a_lying_witness_is_outvoted_and_convicted() {
    let cast = Cast::new(room_of(20), 3, &[Some(Lie)]);
    let (liar, honest) = (&cast.rogues[0], honest_names(&cast));
    let node = cast.newcomer(&[&liar.name, honest[1], honest[2]], 2);
    let status = cast.join(&node, &[honest[0]], "verified");
    cast.assert_right(&status, "verified");
    assert_keeps_a_proof_against(&node, liar);
    assert_eq!(node.get("/_roomstate/v1/fraud").json.as_array().unwrap().len(), 1);
    cast.assert_right(&cast.join(&node, &[honest[0]], "resident"), "resident");
}

/// Joins through a conspiracy as large as the threshold, and returns what then shows it up.
fn exposure(honest_witnesses: usize, until: &str) -> String {
    let cast = Cast::new(room_of(20), 1, &[Some(Lie); 3]);
    let [sender, first, second] = &cast.rogues[..] else { panic!() };
    conspire(&cast, sender);
    // A slow sender is helped by the residents that a template names, and an honest one's welcome
    // would lead to fraud proofs. So the conspirators name nobody.
    for liar in &cast.rogues {
        liar.on("make_join", |exchange| {
            exchange.changed(async |bytes| {
                let mut template: serde_json::Value = serde_json::from_slice(bytes).unwrap();
                template["residents"] = json!([]);
                *bytes = template.to_string().into();
            })
        });
    }
    let witnesses = [&first.name, &second.name, &cast.honest[0].name];
    let mut node = cast.newcomer(&witnesses[..2 + honest_witnesses], 2);
    let fooled = cast.join(&node, &[&sender.name], "verified");
    assert_ne!(fooled["state_hash"], cast.truth(&fooled)["state_hash"]);
    cast.join(&node, &[&sender.name], until);
    eventually(|| fs::read_to_string(node.path("log")).unwrap().contains("JOIN WAS WRONG"));
    eventually(|| node.get(&cast.path("join")).json["error"].is_string());
    if honest_witnesses > 0 {
        eventually(|| cast.rogues.iter().all(|liar| has_convicted(&node, liar)));
    }

    node.signal("TERM");
    node.exit_status();
    node.start();
    let status = node.get(&cast.path("join")).json;
    assert_eq!(
        (&status["stage"], &status["certificate"]),
        (&json!("verified"), &fooled["certificate"])
    );
    assert_eq!(status["withdrawn"], "refuted");
    if until == "verified" {
        node.get(&cast.path("state")).assert_error(403, "M_FORBIDDEN");
        cast.assert_right(&cast.join(&node, &[&cast.honest[0].name], "resident"), "resident");
    }
    // By now the server has computed the room itself.
    let at_join = cast.path(&format!("state/{}", fooled["event_id"].as_str().unwrap()));
    eventually(|| node.get(&at_join).json["state_hash"] == cast.truth(&fooled)["state_hash"]);
    status["error"].as_str().unwrap().into()
}

#[test]
fn colluding_witnesses_are_exposed_by_a_fraud_proof_if_one_witness_is_honest() {
    assert!(exposure(1, "verified").contains("fraud proof"));
}

#[test]
fn colluding_witnesses_are_exposed_by_stage_3_even_if_they_withhold_stage_2() {
    assert!(exposure(0, "resident").contains("recomputed"));
}

#[test]
fn without_reachable_witnesses_the_history_is_checked_and_a_false_one_is_refused() {
    let cast = Cast::new(room_of(20), 1, &[None]);
    let (dead, liar) = (Node::new(), &cast.rogues[0]);
    let node = cast.newcomer(&[&dead.name], 1);
    let status = cast.join(&node, &[&cast.honest[0].name], "verified");
    assert_eq!(status["basis"], "history");
    cast.assert_right(&status, "verified");

    liar.on("history", |it| it.changed(async |bytes| bytes[3000] ^= 1));
    let (loner, via) = (cast.newcomer(&[], 0), [&liar.name]);
    cast.ask_to_join(&loner, &via, "verified").assert_error(502, "M_UNABLE_TO_AUTHORISE_JOIN");
}
