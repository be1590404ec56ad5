//! What a member's acknowledgement is worth, and what its retries do.

use std::fs;

use axum::Json;
use axum::response::IntoResponse;
use roomstate_event::{Pdu, SigningKey, Template};
use roomstate_lab::loopback::copy_folder;
use roomstate_protocol::feed::wire::MAX_SENT;
use serde_json::{Value, json};

use crate::federating::through;
use crate::harness::{Node, Reply, eventually, room_path};
use crate::members::{Harbor, event_id};
use crate::prying::request;
use crate::rogue::{Cast, room_of};
use crate::scene::Scene;
use crate::settling::not_now;

pub fn message(sender: &str, body: &str) -> Value {
    json!({"sender": sender, "type": "m.room.message", "content": {"body": body}, "txn_id": body})
}

/// Repeats a request for as long as it is told to.
pub fn patiently(mut request: impl FnMut() -> Reply) -> Reply {
    let mut reply = None;
    eventually(|| !reply.insert(request()).retry_after);
    reply.unwrap()
}

pub fn say_once(harbor: &Harbor, member: &Node, body: &str) -> String {
    let message = message(&member.user("new"), body);
    event_id(&patiently(|| member.in_room(&harbor.room, "send", message.clone())))
}

fn holds(node: &Node, room_id: &str, id: &str) -> bool {
    node.get(&room_path(room_id, &format!("state/{id}"))).json["status"] == "accepted"
}

/// A member with the users `new` and `ann`. Its feeder and two witnesses say that they save events
/// and drop them, and the third witness is busy.
fn among_careless_witnesses() -> (Cast, Node) {
    let cast = Cast::new(room_of(20), 1, &[None; 4]);
    let member = cast.newcomer(&Vec::from_iter(cast.rogues[1..].iter().map(|it| &it.name)), 2);
    cast.join(&member, &[&cast.rogues[0].name], "verified");
    let join = json!({"user_id": member.user("ann"), "membership": "join"}).to_string();
    event_id(&patiently(|| member.post(&cast.path("membership"), &join)));
    eventually(|| member.get(&cast.path("state")).json["member"]["unconfirmed"] == 0);
    for rogue in &cast.rogues[..3] {
        rogue.on("deliver", async |_| Json(json!({"saved": 64})).into_response());
    }
    cast.rogues[3].on("deliver", async |_| not_now());
    (cast, member)
}

fn send(cast: &Cast, member: &Node, user: &str, body: &str) -> Reply {
    member.post(&cast.path("send"), &message(&member.user(user), body).to_string())
}

/// Kicks a user, and waits until every witness has that.
fn kick(cast: &Cast, user: &str) {
    cast.set_entry("m.room.member", user, json!({"membership": "leave"}));
    until_witnesses_have_all(cast);
}

fn until_witnesses_have_all(cast: &Cast) {
    let export = cast.honest[0].get(&cast.path("export")).bytes;
    let events = export.iter().filter(|byte| **byte == b'\n').count();
    eventually(|| cast.rogues.iter().all(|it| it.server().rooms()[0].summary().resolved >= events));
}

#[test]
fn a_member_with_a_replica_makes_the_very_event_again_that_no_witness_lists() {
    let cast = Cast::new(room_of(20), 1, &[None]);
    let (witness, keys) = (&cast.rogues[0], cast.room.servers.keys());
    let (member, replica) = (Node::new().with("--witness", &witness.name), Node::new());
    let mut member = member.with("--replica", &replica.name).with_keys(&keys).started();
    let _replica = replica.with("--replica", &member.name).started();
    member.wait_until_ready();
    cast.join(&member, &[&cast.honest[0].name], "verified");
    event_id(&patiently(|| send(&cast, &member, "new", "first")));
    witness.on("deliver", async |_| not_now());
    let mut left = Value::Null;
    eventually(|| {
        left = send(&cast, &member, "new", "once").json["event_id"].take();
        left.is_string()
    });

    crate::retrying::wipe(&mut member);
    witness.script.start_over();
    cast.join(&member, &[&cast.honest[0].name], "verified");
    assert_eq!(event_id(&patiently(|| send(&cast, &member, "new", "once"))), left);
    event_id(&patiently(|| send(&cast, &member, "new", "later")));
}

#[test]
fn the_witnesses_are_asked_for_used_transaction_ids_before_the_join_is_answered() {
    let cast = Cast::new(room_of(20), 1, &[None; 2]);
    let [contact, witness] = &cast.rogues[..] else { panic!() };
    let script = witness.script.clone();
    contact.on("join", move |exchange| {
        let script = script.clone();
        exchange.changed(async move |_| script.until_asked("sent").await)
    });
    let member = cast.newcomer(&[&witness.name], 1);
    cast.assert_right(&cast.join(&member, &[&contact.name], "verified"), "verified");
    event_id(&patiently(|| send(&cast, &member, "new", "first")));
}

#[test]
fn a_feeder_s_word_acknowledges_nothing() {
    let cast = Cast::new(room_of(20), 0, &[None; 2]);
    let [feeder, witness] = &cast.rogues[..] else { panic!() };
    let member = cast.newcomer(&[&witness.name], 1);
    feeder.on("deliver", async |_| Json(json!({"saved": 64})).into_response());
    witness.on("deliver", async |_| not_now());
    cast.join(&member, &[&feeder.name], "verified");
    let refused = send(&cast, &member, "new", "precious");
    refused.assert_error(503, "M_UNKNOWN");

    witness.script.start_over();
    let sent = patiently(|| send(&cast, &member, "new", "precious"));
    assert_eq!(refused.json["event_id"], event_id(&sent));
}

#[test]
fn fewer_witnesses_than_the_threshold_acknowledge_nothing() {
    let (cast, mut member) = among_careless_witnesses();
    cast.rogues[2].script.start_over();
    cast.rogues[2].on("deliver", async |_| not_now());
    send(&cast, &member, "new", "precious").assert_error(503, "M_UNKNOWN");

    // The first witness goes on lying, and the member is gone right after its answer.
    cast.rogues[3].script.start_over();
    let sent = event_id(&patiently(|| send(&cast, &member, "new", "precious")));
    member.kill();
    eventually(|| holds(&cast.honest[0], &cast.room.manifest.room_id, &sent));
}

#[test]
fn a_server_that_was_meant_to_be_a_member_acknowledges_nothing_on_its_own_disk_alone() {
    let harbor = Harbor::new(1, "12");
    let (host, witness_without_the_room) = (&harbor.residents[0], Node::new().started());
    let node = Node::new().with("--witness", &witness_without_the_room.name);
    let node = through(&harbor.network, node).started();
    assert_eq!(harbor.join(&node, "verified")["basis"], "history");
    eventually(|| harbor.get(&node, "join")["stage"] == "resident");
    let saved = say_once(&harbor, &node, "saved");
    assert!(holds(host, &harbor.room, &saved));

    harbor.network.split([node.name.as_str()]);
    let alone = harbor.try_say(&node, "new", "alone");
    assert!(alone.retry_after, "{}", alone.json);
    harbor.join(&node, "resident");
    assert_eq!(alone.json["event_id"], harbor.say(&node, "new", "alone"));
}

#[test]
fn a_server_that_was_meant_to_be_a_member_goes_on_sending_when_its_contact_is_gone() {
    let mut harbor = Harbor::new(1, "12");
    let witness_without_the_room = Node::new().started();
    let node = Node::new().with("--witness", &witness_without_the_room.name);
    let node = through(&harbor.network, node).started();
    harbor.join(&node, "verified");
    eventually(|| harbor.get(&node, "join")["stage"] == "resident");
    let later = through(&harbor.network, Node::new()).started();
    harbor.join(&later, "resident");
    harbor.reader().until(&node, &harbor.say(&later, "new", "hello"));
    harbor.reader().until(&later, &say_once(&harbor, &node, "before"));

    harbor.residents[0].kill();
    assert!(holds(&later, &harbor.room, &say_once(&harbor, &node, "after")));
}

#[test]
fn a_server_that_was_meant_to_be_a_member_gives_no_event_to_a_contact_that_has_left() {
    let harbor = Harbor::new(1, "12");
    let (host, witness_without_the_room) = (&harbor.residents[0], Node::new().started());
    let node = Node::new().with("--witness", &witness_without_the_room.name);
    let node = through(&harbor.network, node).started();
    harbor.join(&node, "verified");
    eventually(|| harbor.get(&node, "join")["stage"] == "resident");
    say_once(&harbor, &node, "before");
    let leave = harbor.change(host, "alice", &host.user("alice"), "leave");
    eventually(|| holds(&node, &harbor.room, &leave));

    let secret = harbor.try_say(&node, "new", "secret");
    assert_eq!(secret.status, 200, "{}", secret.json);
    assert!(!holds(host, &harbor.room, secret.json["event_id"].as_str().unwrap()));
}

#[test]
fn acknowledged_events_outlast_a_lost_copy_and_the_kick_of_one_sender() {
    for restarts in [false, true] {
        let (cast, mut member) = among_careless_witnesses();
        let sent = ["ann", "new", "ann"].into_iter().zip(["first", "second", "third"]);
        let sent = Vec::from_iter(sent.map(|(user, body)| send(&cast, &member, user, body)));
        kick(&cast, &member.user("ann"));
        if restarts {
            member.kill();
            member.start();
        }
        cast.rogues.iter().for_each(|witness| witness.script.start_over());
        for id in sent.iter().map(event_id) {
            eventually(|| holds(&cast.honest[0], &cast.room.manifest.room_id, &id));
        }
    }
}

#[test]
fn an_acknowledged_event_outlasts_a_lost_copy_and_a_new_join() {
    let (cast, member) = among_careless_witnesses();
    let id = event_id(&send(&cast, &member, "new", "before the kick"));
    ["ann", "new"].into_iter().for_each(|user| kick(&cast, &member.user(user)));
    eventually(|| !member.get(&cast.path("join")).json["withdrawn"].is_null());
    cast.rogues.iter().for_each(|witness| witness.script.start_over());
    cast.join(&member, &[&cast.honest[0].name], "verified");
    eventually(|| holds(&cast.honest[0], &cast.room.manifest.room_id, &id));
}

#[test]
fn a_retry_behind_another_user_s_refused_event_makes_no_second_event() {
    let (cast, member) = among_careless_witnesses();
    cast.rogues.iter().for_each(|rogue| rogue.on("deliver", async |_| not_now()));
    assert_eq!(send(&cast, &member, "ann", "first").status, 503);
    let unanswered = send(&cast, &member, "new", "second");
    kick(&cast, &member.user("ann"));
    cast.rogues.iter().for_each(|witness| witness.script.start_over());
    let retried = patiently(|| send(&cast, &member, "new", "second"));
    assert_eq!(unanswered.json["event_id"], event_id(&retried));
}

#[test]
fn a_transaction_id_outlasts_a_new_join() {
    let harbor = Harbor::new(4, "12");
    let member = harbor.member();
    let first = say_once(&harbor, &member, "once");
    harbor.reader().until(&member, &first);
    harbor.change(&harbor.residents[0], "alice", &member.user("new"), "leave");
    eventually(|| harbor.standing(&member)["removed"] == true);
    harbor.until_all_agree(&[]);
    harbor.join(&member, "verified");
    assert_eq!(say_once(&harbor, &member, "once"), first);
}

#[test]
fn a_resident_answers_a_retry_from_its_time_as_a_member_without_its_witnesses() {
    let mut harbor = Harbor::new(4, "12");
    let member = harbor.member();
    let first = say_once(&harbor, &member, "once");
    harbor.reader().until(&member, &first);
    harbor.join(&member, "resident");
    say_once(&harbor, &member, "later");
    harbor.residents.iter_mut().for_each(Node::kill);
    assert_eq!(say_once(&harbor, &member, "once"), first);
}

#[test]
fn a_transaction_id_outlasts_an_old_disk() {
    let harbor = Harbor::new(4, "12");
    let mut member = harbor.member();
    harbor.until_all_agree(&[&member]);
    member.kill();
    copy_folder(&member.path("data"), &member.path("old")).unwrap();
    member.start();
    let first = say_once(&harbor, &member, "once");
    harbor.reader().until(&harbor.residents[0], &first);
    member.kill();
    // More than a frame holds, so the event comes back in a gap.
    (0..10).for_each(|_| drop(harbor.alice_says(&"x".repeat(50_000))));
    fs::remove_dir_all(member.path("data")).unwrap();
    fs::rename(member.path("old"), member.path("data")).unwrap();
    member.start();
    assert_eq!(say_once(&harbor, &member, "once"), first);
}

#[test]
fn transaction_ids_outlast_a_lost_disk_and_a_new_join() {
    let harbor = Harbor::new(4, "12");
    let mut member = harbor.member();
    let first = say_once(&harbor, &member, "first");
    // More than a witness lists at once.
    std::thread::scope(|scope| {
        for _ in 0..8 {
            let say = || patiently(|| harbor.try_say(&member, "new", "between"));
            scope.spawn(move || (0..MAX_SENT / 8).for_each(|_| drop(event_id(&say()))));
        }
    });
    let last = say_once(&harbor, &member, "last");
    member.kill();
    harbor.reader().until(&harbor.residents[0], &last);
    fs::remove_dir_all(member.path("data")).unwrap();
    member.start();
    harbor.join(&member, "verified");
    assert_eq!(say_once(&harbor, &member, "last"), last);
    assert_eq!(say_once(&harbor, &member, "first"), first);
}

#[test]
fn one_witness_cannot_give_a_transaction_id_another_event() {
    let cast = Cast::new(room_of(20), 1, &[None; 3]);
    let mut member = cast.newcomer(&Vec::from_iter(cast.rogues.iter().map(|it| &it.name)), 2);
    cast.join(&member, &[&cast.honest[0].name], "verified");
    let first = event_id(&patiently(|| send(&cast, &member, "new", "once")));
    eventually(|| member.get(&cast.path("state")).json["member"]["unconfirmed"] == 0);
    let lie = (first.clone(), cast.lie_at().to_string());
    cast.rogues[0].on("sent", move |exchange| {
        let (first, other) = lie.clone();
        exchange.changed(async move |bytes| {
            *bytes = String::from_utf8_lossy(bytes).replace(&first, &other).into();
        })
    });
    member.kill();
    fs::remove_dir_all(member.path("data")).unwrap();
    member.start();
    cast.join(&member, &[&cast.honest[0].name], "verified");
    assert_eq!(event_id(&patiently(|| send(&cast, &member, "new", "once"))), first);
}

#[test]
fn transaction_ids_of_an_earlier_version_outlast_a_lost_disk_as_far_as_enough_witnesses_list_them()
{
    assert_old_transaction_id_outlasts_a_lost_disk(false);
}

#[test]
fn a_transaction_id_of_an_earlier_version_outlasts_a_redaction_and_a_lost_disk() {
    assert_old_transaction_id_outlasts_a_lost_disk(true);
}

fn assert_old_transaction_id_outlasts_a_lost_disk(is_redacted: bool) {
    use base64::Engine;
    use sha2::Digest;

    let cast = Cast::new(room_of(20), 1, &[None; 2]);
    let mut member = cast.newcomer(&Vec::from_iter(cast.rogues.iter().map(|it| &it.name)), 2);
    cast.join(&member, &[&cast.honest[0].name], "verified");
    let mut old = patiently(|| send(&cast, &member, "new", "pattern")).json["event"].take();
    let hash = |txn_id: &str| {
        let scope = json!([[old["room_id"], old["sender"], old["type"]], txn_id]).to_string();
        base64::prelude::BASE64_URL_SAFE_NO_PAD.encode(&sha2::Sha256::digest(scope)[..16])
    };
    let (used, unused) = (hash("used"), hash("unused"));
    old.as_object_mut().unwrap().retain(|key, _| !["hashes", "signatures"].contains(&&**key));
    old["roomstate_txn"] = used.into();
    let key = fs::read_to_string(member.path("data/signing.key")).unwrap();
    let key = SigningKey::from_file_text(&member.name, &key).unwrap();
    let version = cast.room.events[0].version();
    let old = Pdu::from_unhashed_json(old.to_string().as_bytes(), version).unwrap().sign(&key);
    member.kill();
    cast.honest[0].save(std::slice::from_ref(&old));
    until_witnesses_have_all(&cast);
    if is_redacted {
        member.start();
        let redaction = json!({"sender": member.user("new"), "type": "m.room.redaction", "content": {"redacts": old.id()}});
        event_id(&patiently(|| member.in_room(old.room_id(), "send", redaction.clone())));
        member.kill();
    }
    let id = old.id().to_string();
    let lie = json!([unused, id]);
    cast.rogues[0].on("sent", move |exchange| {
        let lie = lie.clone();
        exchange.changed(async move |bytes| {
            let mut sent: Value = serde_json::from_slice(bytes).unwrap();
            if let Some(listed) = sent["old_transactions"].as_array_mut() {
                listed.push(lie.clone());
            }
            *bytes = sent.to_string().into();
        })
    });

    fs::remove_dir_all(member.path("data")).unwrap();
    member.start();
    cast.join(&member, &[&cast.honest[0].name], "verified");
    assert_eq!(event_id(&patiently(|| send(&cast, &member, "new", "used"))), id);
    assert_ne!(event_id(&patiently(|| send(&cast, &member, "new", "unused"))), id);
}

#[test]
fn a_late_retry_of_a_change_that_was_in_force_already_undoes_nothing_after_a_lost_disk() {
    let harbor = Harbor::new(4, "12");
    let (mut member, host) = (harbor.member(), &harbor.residents[0]);
    let levels = json!({"users": {member.user("new"): 50}});
    let levels = json!({"sender": host.user("alice"), "type": "m.room.power_levels", "state_key": "", "content": levels});
    harbor.reader().until(&member, &event_id(&host.in_room(&harbor.room, "send", levels)));
    let set = |node: &Node, user: &str, topic: &str, txn_id: &str| {
        let topic = json!({"sender": node.user(user), "type": "m.room.topic", "state_key": "", "content": {"topic": topic}, "txn_id": txn_id});
        event_id(&patiently(|| node.in_room(&harbor.room, "send", topic.clone())))
    };
    set(&member, "new", "old", "1");
    let repeated = set(&member, "new", "old", "2");
    set(&member, "new", "new", "3");
    harbor.until_all_agree(&[&member]);
    member.kill();
    fs::remove_dir_all(member.path("data")).unwrap();
    member.start();
    harbor.join(&member, "verified");
    assert_eq!(set(&member, "new", "old", "2"), repeated);

    // A resident's transactions come back only in its events, too.
    assert_ne!(set(host, "alice", "old", "1"), set(host, "alice", "old", "2"));
}

fn change_own(harbor: &Harbor, node: &Node, membership: &str, txn_id: Option<&str>) -> String {
    let change = json!({"user_id": node.user("ann"), "membership": membership, "txn_id": txn_id});
    event_id(&patiently(|| node.in_room(&harbor.room, "membership", change.clone())))
}

#[test]
fn a_late_retry_of_a_repeated_join_undoes_no_leave_after_a_lost_disk() {
    let harbor = Harbor::new(4, "12");
    let mut member = harbor.member();
    change_own(&harbor, &member, "join", None);
    let repeated = change_own(&harbor, &member, "join", Some("1"));
    change_own(&harbor, &member, "leave", None);
    harbor.until_all_agree(&[&member]);
    member.kill();
    fs::remove_dir_all(member.path("data")).unwrap();
    member.start();
    harbor.join(&member, "verified");
    assert_eq!(change_own(&harbor, &member, "join", Some("1")), repeated);
}

/// A member of a restricted room, which its user `ann` may join.
fn member_of_restricted_room() -> (Harbor, Node) {
    let harbor = Harbor::new(4, "12");
    let (member, host) = (harbor.member(), &harbor.residents[0]);
    let lobby = host.create_room(json!({"creator": host.user("alice"), "room_version": "12"}));
    let enter = json!({"user": member.user("ann"), "via": [host.name], "until": "resident"});
    crate::joining::last_status(&member.in_room(&lobby, "join", enter));
    let allow = json!([{"type": "m.room_membership", "room_id": lobby}]);
    let content = json!({"join_rule": "restricted", "allow": allow});
    let rules = json!({"sender": host.user("alice"), "type": "m.room.join_rules", "state_key": "", "content": content});
    event_id(&host.in_room(&harbor.room, "send", rules));
    harbor.until_all_agree(&[&member]);
    (harbor, member)
}

#[test]
fn overlapping_retries_of_a_join_that_a_resident_vouches_for_make_one_event() {
    let (harbor, member) = member_of_restricted_room();
    harbor.residents[0].signal("STOP");
    let ids = std::thread::scope(|scope| {
        // Events of one millisecond would be the same.
        let requests = [(); 4].map(|()| {
            std::thread::sleep(std::time::Duration::from_millis(50));
            scope.spawn(|| change_own(&harbor, &member, "join", Some("1")))
        });
        harbor.residents[0].signal("CONT");
        requests.map(|thread| thread.join().unwrap())
    });
    assert!(ids.iter().all(|it| *it == ids[0]), "{ids:?}");
    let export = harbor.residents[0].get(&room_path(&harbor.room, "export")).bytes;
    let state_key = format!(r#""state_key":"{}""#, member.user("ann"));
    assert_eq!(String::from_utf8(export).unwrap().matches(&state_key).count(), 1);
}

#[test]
fn a_retry_of_a_join_that_a_resident_has_vouched_for_makes_no_second_event() {
    let (harbor, member) = member_of_restricted_room();
    let join = change_own(&harbor, &member, "join", Some("1"));
    assert_eq!(change_own(&harbor, &member, "join", Some("1")), join);
    change_own(&harbor, &member, "leave", None);
    assert_eq!(change_own(&harbor, &member, "join", Some("1")), join);
}

#[test]
fn an_event_that_needs_another_server_s_signature_blocks_no_later_one() {
    let harbor = Harbor::new(4, "12");
    let (member, alice) = (harbor.member(), harbor.residents[0].user("alice"));
    harbor.until_all_agree(&[&member]);
    let (user, content) = (
        member.user("new"),
        json!({"membership": "join", "join_authorised_via_users_server": alice}),
    );
    let rename =
        json!({"sender": user, "type": "m.room.member", "state_key": user, "content": content});
    patiently(|| member.in_room(&harbor.room, "send", rename.clone()));
    harbor.reader().until(&harbor.residents[0], &say_once(&harbor, &member, "later"));
}

#[test]
fn a_receipt_names_the_event_that_no_server_can_take() {
    let scene = Scene::new(1);
    let (player, last) = (scene.add_player(), scene.say(0));
    let mut sketch = scene.sketch(0);
    sketch.messages(&player, last, 1);
    let good = sketch.room.event_at(sketch.room.end().back(1)).unwrap();
    let template = Template {
        room_id: good.room_id().into(),
        sender: player.user.clone(),
        event_type: "m.room.message".into(),
        content: "{}".into(),
        prev_events: vec![good.id()],
        ..Template::default()
    };
    let unsigned = template.build(good.version()).unwrap();
    let as_value = |event: &Pdu| serde_json::from_str::<Value>(&event.to_json()).unwrap();
    for bad in [as_value(&unsigned), json!({})] {
        let body = json!({"events": [as_value(&good), bad]});
        let receipt = player.server.ask(request(&scene, &player.server, "deliver", &body)).unwrap();
        assert_eq!((&receipt["saved"], &receipt["is_invalid"]), (&json!(1), &json!(true)));
    }
}

#[test]
fn a_ban_that_others_have_lifted_unseen_waits_for_the_feed_and_then_takes_effect() {
    let mut harbor = Harbor::new(4, "12");
    let (member, host) = (harbor.member(), &harbor.residents[0]);
    let (spammer, levels) = (host.user("spammer"), json!({"users": {member.user("new"): 50}}));
    let levels = json!({"sender": host.user("alice"), "type": "m.room.power_levels", "state_key": "", "content": levels});
    harbor.reader().until(&member, &event_id(&host.in_room(&harbor.room, "send", levels)));
    let first = harbor.change(&member, "new", &spammer, "ban");
    harbor.reader().until(&member, &first);
    harbor.until_all_agree(&[&member]);

    harbor.residents[2].kill();
    let host = &harbor.residents[0];
    harbor.change(host, "alice", &spammer, "leave");
    harbor.change(host, "spammer", &spammer, "join");
    let ban = json!({"sender": member.user("new"), "user_id": spammer, "membership": "ban"});
    member.in_room(&harbor.room, "membership", ban.clone()).assert_error(503, "M_UNKNOWN");

    harbor.residents[2].start();
    let again = event_id(&patiently(|| member.in_room(&harbor.room, "membership", ban.clone())));
    assert_ne!(again, first);
    let entry = format!("entry?type=m.room.member&state_key={spammer}");
    eventually(|| harbor.get(&harbor.residents[0], &entry)["entry"] == again);
}

#[test]
fn a_further_user_who_was_kicked_unseen_is_not_told_that_it_has_joined() {
    let mut harbor = Harbor::new(4, "12");
    let member = harbor.member();
    let join = json!({"user": member.user("ann"), "via": [harbor.residents[0].name]});
    assert_eq!(patiently(|| member.in_room(&harbor.room, "join", join.clone())).status, 200);
    harbor.until_all_agree(&[&member]);
    harbor.residents[2].kill();
    harbor.change(&harbor.residents[0], "alice", &member.user("ann"), "leave");
    member.in_room(&harbor.room, "join", join).assert_error(503, "M_UNKNOWN");
}
