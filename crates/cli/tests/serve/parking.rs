//! The order in which a room's create event, keys and events arrive changes no answer.

use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use roomstate_event::{Pdu, RoomVersion, SigningKey};
use roomstate_testkit::line::{Line, user_of};
use serde_json::json;

use crate::harness::{Node, eventually};
use crate::keeping::{approve, replace_disk};
use crate::replicating::restart;

enum Step<'a> {
    Post(&'a Pdu),
    Approve(&'a SigningKey),
    Restart,
    Refill(usize),
}

fn key(server: &str, key_id: &str, seed: u8) -> SigningKey {
    SigningKey::from_seed(&format!("{server}.invalid"), key_id, [seed; 32])
}

fn join(line: &mut Line, key: &SigningKey) -> Pdu {
    let content = json!({"membership": "join", "displayname": "Bo"});
    line.add(key, "m.room.member", Some(&user_of(key)), content)
}

fn has_nothing_parked(node: &Node) -> bool {
    node.get("/_roomstate/v1/status").json["parked"] == json!([])
}

fn arrive_in_some_order(version: RoomVersion, seed: u64) {
    // The third has the second's ID, and has signed nothing.
    let keys = [key("a", "k", 1), key("b", "k", 2), key("b", "k", 3)];
    let [founder, guest, namesake] = &keys;
    let mut line = Line::found(version, founder, 1_700_000_000_000);
    join(&mut line, guest);
    let users =
        if version.room_id_is_create_id() { json!({}) } else { json!({user_of(founder): 100}) };
    // Its ID depends on the version.
    line.add(founder, "m.room.power_levels", Some(""), json!({"users": users, "invite": 50}));
    line.say(guest);
    line.say(founder);
    line.events[4] = line.events[4].clone().sign(&key("b", "a_lost_one", 4));

    let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(seed);
    let mut steps = vec![Step::Restart, Step::Refill(0), Step::Refill(1)];
    steps.extend(line.events.iter().map(Step::Post).chain(keys.iter().map(Step::Approve)));
    steps.shuffle(&mut random);
    let (mut nodes, mut saved, mut refused) = (Node::replicas(), Vec::new(), Vec::new());
    let mut approved = Vec::new();
    for step in steps {
        let node = &mut nodes[random.random_range(0..2)];
        match step {
            Step::Post(event) => {
                let mut answer = json!(null);
                eventually(|| {
                    answer = node.try_save([event]).unwrap().json;
                    answer["saved"].is_array()
                });
                if answer["saved"] == json!([event.id()])
                    || answer["saved_without_id"] == json!([1])
                {
                    saved.push(event);
                } else {
                    let is_known = |key: &SigningKey| approved.contains(&key.verifying_key());
                    assert!(
                        event.origin() == guest.server() && is_known(namesake) && !is_known(guest),
                        "{answer}"
                    );
                    refused.push(event);
                }
            }
            Step::Approve(key) => {
                nodes.iter().for_each(|node| approve(node, key));
                approved.push(key.verifying_key());
            }
            Step::Restart => restart(node),
            Step::Refill(number) => replace_disk(&mut nodes[number]),
        }
        for node in &nodes {
            node.wait_until_ready();
            for event in &saved {
                assert_ne!(node.state_at(event).status, 404, "version {version:?}, seed {seed}");
            }
        }
    }
    for event in refused {
        eventually(|| nodes[0].try_save([event]).unwrap().json["saved"] == json!([event.id()]));
    }
    for node in &nodes {
        eventually(|| line.events.iter().all(|it| node.state_at(it).status == 200));
        node.assert_resolves(&line.events);
        let present = crate::harness::room_path(line.events[0].room_id(), "state");
        eventually(|| has_nothing_parked(node) && node.get(&present).status == 200);
    }
}

#[test]
fn every_order_gives_the_same_answers_in_each_version_and_across_refills() {
    for (seed, version) in (0..).zip(RoomVersion::ALL.repeat(2)) {
        eprintln!("version {version:?}, seed {seed}");
        arrive_in_some_order(version, seed);
    }
}

#[test]
fn a_copy_that_its_room_refuses_keeps_its_verdict_until_a_good_one_comes() {
    let (founder, guest) = (key("a", "k", 1), key("b", "k", 2));
    let mut line = Line::found(RoomVersion::V8, &founder, 1_700_000_000_000);
    let (join, mut nodes) = (join(&mut line, &guest), Node::replicas());
    for node in &nodes {
        [&founder, &guest].into_iter().for_each(|key| approve(node, key));
    }
    nodes[0].save(&[join.redacted()]);
    eventually(|| nodes[0].try_save(&line.events[..4]).unwrap().status == 200);
    for fault in [|_: &mut Node| {}, restart, replace_disk] {
        for node in &mut nodes {
            fault(node);
            node.wait_until_ready();
            let reply = node.state_at(&join);
            assert_eq!((reply.status, reply.ids("missing")), (409, vec![join.id()]));
            assert!(reply.json["refused"][join.id().to_string()].is_string());
            assert!(has_nothing_parked(node));
        }
    }
    eventually(|| nodes[0].try_save([&join]).unwrap().status == 200);
    nodes[0].assert_resolves(&line.events);
}

#[test]
fn a_parked_copy_goes_once_its_room_has_another() {
    let (founder, node) = (key("a", "k", 1), Node::new().started());
    let mut line = Line::found(RoomVersion::V12, &founder, 1_700_000_000_000);
    let copies = [(); 2].map(|()| line.say(&founder).unsigned_copy().sign(&key("a", "lost", 2)));
    approve(&node, &founder);
    [&copies[..1], &line.events, &copies[1..]].into_iter().for_each(|events| node.save(events));
    eventually(|| has_nothing_parked(&node));
}

#[test]
fn nothing_waits_for_a_bad_signature_and_a_further_key_still_mends_it() {
    let [founder, guest, namesake] = [key("a", "k", 1), key("b", "k", 2), key("b", "k", 3)];
    let mut line = Line::found(RoomVersion::V12, &founder, 1_700_000_000_000);
    let (join, mut nodes) = (join(&mut line, &guest), Node::replicas());
    nodes.iter().for_each(|node| approve(node, &founder));
    eventually(|| nodes[0].try_save(&line.events).unwrap().status == 200);
    assert!(!has_nothing_parked(&nodes[0]));
    nodes.iter().for_each(|node| approve(node, &namesake));
    let present = crate::harness::room_path(join.room_id(), "state");
    for fault in [|_: &mut Node| {}, restart, replace_disk] {
        for node in &mut nodes {
            fault(node);
            node.wait_until_ready();
            eventually(|| has_nothing_parked(node) && node.get(&present).json["waiting"] == 0);
            let reply = node.state_at(&join);
            assert!(reply.json["refused"][join.id().to_string()].is_string(), "{}", reply.json);
        }
    }
    nodes.iter().for_each(|node| approve(node, &guest));
    eventually(|| nodes.iter().all(|node| node.state_at(&join).status == 200));
}
