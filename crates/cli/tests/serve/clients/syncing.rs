//! `/sync` gives each event once and in order, or says `limited`, and leaves a client with the room's state.

use std::thread;

use roomstate_event::EventId;
use serde_json::{Value, json};

use super::{Person, bodies, in_room, ok, server, text, with_clients};
use crate::harness::{Node, eventually};
use crate::scene::{MEMBER, POWER_LEVELS, Player, Scene};

const TOPIC: &str = "m.room.topic";

fn numbers(range: std::ops::Range<usize>) -> Vec<String> {
    range.map(|it| it.to_string()).collect()
}

#[test]
fn each_message_comes_once_and_in_order_across_rooms_and_crashes() {
    let mut node = server();
    let [ada, mut bob] = ["ada", "bob"].map(|name| Person::register(&node, name));
    let rooms = [(); 3].map(|()| ada.create(json!({"preset": "public_chat"})));
    rooms.iter().for_each(|it| drop(bob.join(it)));
    bob.sync(0);
    for round in 0..3 {
        let (first, last) = (20 * round, 20 * round + 19);
        let sent = thread::scope(|scope| {
            let talk = |room_id| {
                Vec::from_iter(numbers(first..last + 1).iter().map(|it| ada.say(room_id, it)))
            };
            let talkers = rooms.each_ref().map(|room_id| scope.spawn(move || talk(room_id)));
            bob.hear(&rooms[0], &(first + 9).to_string());
            talkers.map(|it| it.join().unwrap())
        });
        node.kill();
        node.start();
        assert_eq!(ada.say(&rooms[1], &last.to_string()), sent[1][19]);
    }
    for room_id in &rooms {
        let room = bob.hear(room_id, "59");
        assert_eq!((bodies(&room.timeline), room.was_limited), (numbers(0..60), false));
    }
}

#[test]
fn a_transaction_belongs_to_one_device() {
    let node = server();
    let [mut phone, mut laptop] = [Person::register, Person::log_in].map(|it| it(&node, "ada"));
    let room_id = phone.create(json!({}));
    let sent = [&phone, &laptop].map(|it| it.say(&room_id, "1"));
    assert_ne!(sent[0], sent[1]);
    for (device, own) in [&mut phone, &mut laptop].into_iter().zip(sent) {
        device.sync(0);
        let echoes = device.rooms[&room_id]
            .timeline
            .iter()
            .filter(|it| it["unsigned"]["transaction_id"] == "1");
        assert_eq!(Vec::from_iter(echoes.map(|it| text(&it["event_id"]))), [own]);
    }
}

#[test]
fn a_gap_says_limited_brings_the_state_and_can_be_paged_through() {
    let node = server();
    let [ada, mut bob, carol] = ["ada", "bob", "carol"].map(|name| Person::register(&node, name));
    let room_id = ada.create(json!({"preset": "public_chat", "name": "Home"}));
    [&carol, &bob].iter().for_each(|it| drop(it.join(&room_id)));
    ada.say(&room_id, "first");
    bob.filter =
        Some(json!({"room": {"timeline": {"limit": 1}, "state": {"lazy_load_members": true}}}));
    let summary = bob.sync(0)["rooms"]["join"][&room_id]["summary"].clone();
    let is_known =
        [&ada, &bob, &carol].map(|it| !bob.rooms[&room_id].content(MEMBER, &it.user).is_null());
    assert_eq!((is_known, &summary["m.joined_member_count"]), ([true, true, false], &json!(3)));

    let before = bob.since.clone().unwrap();
    ada.set(&room_id, TOPIC, json!({"topic": "in the gap"}));
    numbers(0..8).iter().for_each(|it| drop(carol.say(&room_id, it)));
    ok(ada.get(&in_room(&room_id, "state")));
    let timeline = bob.sync(0)["rooms"]["join"][&room_id]["timeline"].clone();
    let room = &bob.rooms[&room_id];
    assert_eq!(
        (&timeline["limited"], bodies(&room.timeline)),
        (&json!(true), vec!["first".into(), "7".into()])
    );
    assert_eq!(
        [&room.content(TOPIC, "")["topic"], &room.content(MEMBER, &carol.user)["membership"]],
        ["in the gap", "join"]
    );
    let mut earlier = bob.page_through(&room_id, "b", &text(&timeline["prev_batch"]));
    earlier.reverse();
    assert_eq!(
        (bodies(&earlier[..]), &earlier[0]["type"]),
        ([vec!["first".into()], numbers(0..7)].concat(), &json!("m.room.create"))
    );
    assert_eq!(bodies(&bob.page_through(&room_id, "f", &before)), numbers(0..8));
}

/// A room of Ada's with a moderator, whose events the test writes.
fn moderated_room() -> (Scene, Person, Player) {
    let node = with_clients(Node::new()).started();
    let ada = Person::register(&node, "admin");
    let room_id = ada.create(json!({"preset": "public_chat"}));
    let scene = Scene::around(node, &room_id);
    let moderator = scene.add_player();
    scene.set_power(0, json!({&moderator.user: 50}));
    (scene, ada, moderator)
}

#[test]
fn a_client_ends_with_the_state_that_a_merge_has_left() {
    let (scene, mut ada, moderator) = moderated_room();
    let (room_id, mut sketch) = (&scene.room_id, scene.sketch(0));
    let fork = sketch.head();
    let mut write = |parent: EventId, event_type, content: Value| {
        let id = sketch.write(&moderator, &[parent], (event_type, Some("")), content);
        (id, sketch.take_unsent())
    };
    let (_, loser) = write(fork, TOPIC, json!({"topic": "earlier"}));
    thread::sleep(std::time::Duration::from_millis(2));
    let (_, winner) = write(fork, TOPIC, json!({"topic": "later"}));
    let (_, demotion) = write(fork, POWER_LEVELS, json!({"users": {}}));
    for (events, topic) in [
        (winner, json!({"topic": "later"})),
        (loser, json!({"topic": "later"})),
        (demotion, json!({"topic": ""})),
    ] {
        scene.residents[0].save(&events);
        ok(ada.get(&in_room(room_id, "state")));
        ada.sync(0);
        assert_eq!(ada.rooms[room_id].content(TOPIC, ""), topic);
    }
    assert_eq!(ada.get(&in_room(room_id, "state/m.room.topic")).status, 404);
}

#[test]
fn a_client_is_not_given_a_redaction_that_the_server_ignores() {
    let (scene, mut ada, _moderator) = moderated_room();
    let (stranger, target) = (scene.add_player(), ada.say(&scene.room_id, "stays"));
    let mut sketch = scene.sketch(0);
    sketch.write(
        &stranger,
        &[sketch.head()],
        ("m.room.redaction", None),
        json!({"redacts": target}),
    );
    scene.deliver(0, &mut sketch);
    ada.say(&scene.room_id, "last");
    let timeline = &ada.hear(&scene.room_id, "last").timeline;
    assert_eq!(bodies(timeline), ["stays", "last"]);
    assert!(timeline.iter().all(|it| it["type"] != "m.room.redaction"));
}

#[test]
fn a_user_is_told_while_events_wait_and_gets_them_afterwards() {
    let (scene, mut ada, moderator) = moderated_room();
    let mut sketch = scene.sketch(0);
    ["missing", "waiting"].iter().fold(sketch.head(), |parent, body| {
        sketch.write(&moderator, &[parent], ("m.room.message", None), json!({"body": body}))
    });
    let events = sketch.take_unsent();
    ada.sync(0);
    scene.residents[0].save(&events[1..]);
    ada.sync_until(&scene.room_id, |room| room.status["waiting"] == 1);
    scene.residents[0].save(&events[..1]);
    let room = ada.sync_until(&scene.room_id, |room| room.status["waiting"] == 0);
    assert_eq!(bodies(&room.timeline), ["missing", "waiting"]);
}

#[test]
fn a_deleted_room_is_left() {
    let node = server();
    let mut ada = Person::register(&node, "ada");
    let room_id = ada.create(json!({}));
    ada.sync(0);
    ok(node.try_request("DELETE", &format!("/_roomstate/v1/rooms/{room_id}"), &[], "").unwrap());
    assert!(ada.sync_until(&room_id, |room| room.section == "leave").was_limited);
    eventually(|| ada.get(&in_room(&room_id, "state")).status == 403);
}

#[test]
fn the_end_of_a_stay_is_not_lost_behind_an_invite_that_is_declined() {
    let node = server();
    let [ada, mut bob] = ["ada", "bob"].map(|name| Person::register(&node, name));
    let room_id = ada.create(json!({"preset": "public_chat"}));
    bob.join(&room_id);
    bob.sync(0);
    ada.say(&room_id, "last");
    ada.act(&room_id, "kick", &bob);
    ada.act(&room_id, "invite", &bob);
    bob.sync(0);
    bob.act(&room_id, "leave", &bob);
    let timeline = &bob.sync(0)["rooms"]["leave"][&room_id]["timeline"];
    assert_eq!(timeline["limited"], true);
    let from = timeline["prev_batch"].as_str().unwrap();
    assert_eq!(bodies(&bob.page_through(&room_id, "b", from)), ["last"]);
}
