//! Notaries go down, change their keys, hand over to others, and lose their names.

use std::fs;
use std::time::Duration;

use roomstate_event::SigningKey;
use roomstate_federation::{KeyDocument, RetiredKey, escape, now_ms};
use roomstate_lab::loopback::{Fate, Network};
use serde_json::json;

use super::cast::*;
use super::nodes;
use crate::federating::{metric, start, through};
use crate::harness::{Node, eventually, room_path};
use crate::replicating::{has, join, restart, say};

#[test]
fn without_a_notary_known_servers_carry_on_and_a_new_one_is_told_why_it_cannot_join() {
    let mut nodes = nodes(3);
    let (room_id, newcomer) = (room_of(&nodes, None), Scripted::honest());
    drop(nodes.remove(0));
    for _ in 0..2 {
        assert_agree(&nodes, &room_id, &[]);
        // A silent notary is given up later than the first request is answered.
        eventually(|| {
            let refusal = newcomer.try_join(&nodes[0], &room_id, "bo", [0, 0]).unwrap_err();
            assert!(refusal.contains("503") && refusal.contains("room's notaries"), "{refusal}");
            refusal.contains("notaries is in reach")
        });
        assert_eq!(key_status(&nodes[0], &room_id)["no_notary_in_reach"], true);
        assert_eq!(metric(&nodes[0], "rooms_without_notary_in_reach"), 1);
        assert!(run(&nodes[0], &["status"]).contains("no notary is in reach"));
        nodes.iter_mut().for_each(restart);
    }

    // The way out: everybody ignores the room's notaries, and pins what they had signed.
    let keys = nodes[0].get(&format!("/_roomstate/v1/keys?room_id={room_id}")).bytes;
    nodes.push(Node::new().started());
    for node in &mut nodes {
        fs::write(node.path("keys.json"), &keys).unwrap();
        node.arguments.extend(["--keys".into(), node.path("keys.json").display().to_string()]);
        restart_with(node, &format!("federation.ignore_notaries_in={room_id}"));
    }
    let joined = newcomer.join(&nodes[0], &room_id, "bo", [0, 0]);
    join(&nodes[2], &room_id, &nodes[1]);
    assert_agree(&nodes, &room_id, &[joined]);
    let status = key_status(&nodes[2], &room_id);
    assert_eq!(json!([status["can_split"], status["notaries_ignored"]]), json!([true, true]));
}

#[test]
fn a_notary_changes_its_key_and_hands_over_and_its_name_s_next_owner_gains_nothing() {
    let mut nodes = nodes(3);
    let (room_id, mut joins) = (room_of(&nodes, None), Vec::new());
    let next = SigningKey::from_seed(&nodes[0].name, "next", [7; 32]);
    let key = next.verifying_key().to_string();
    run(&nodes[0], &["keys", "appoint", next.server(), next.key_id(), "--key", &key]);
    fs::write(nodes[0].path("next.key"), next.to_file_text()).unwrap();
    let setting = format!("signing_key={}", nodes[0].path("next.key").display());
    restart_with(&mut nodes[0], &setting);
    joins.push(Scripted::honest().join(&nodes[1], &room_id, "bo", [0, 0]));
    assert_agree(&nodes, &room_id, &joins);

    run(&nodes[0], &["keys", "appoint", &nodes[2].name]);
    let knows_both = |node: &Node| key_status(node, &room_id)["notaries"][1].is_string();
    eventually(|| nodes.iter().all(knows_both));
    let mut new_owner = nodes.remove(0);
    new_owner.kill();
    fs::remove_dir_all(new_owner.path("data")).unwrap();
    for secret in ["next.key", "next.key.succession"] {
        fs::remove_file(new_owner.path(secret)).unwrap();
    }
    new_owner.start();
    // It signs every key that it is asked for, and even appoints itself.
    fs::write(new_owner.path("lines"), run(&new_owner, &["keys", "appoint", &new_owner.name]))
        .unwrap();
    let added =
        run(&nodes[0], &["keys", "add", &room_id, new_owner.path("lines").to_str().unwrap()]);
    assert_eq!(value(&added), json!({"new": 0}));
    nodes[1].kill();
    restart(&mut nodes[0]);
    let late = Scripted::honest();
    assert!(late.try_join(&nodes[0], &room_id, "cy", [0, 0]).unwrap_err().contains("503"));
    nodes[1].start();
    joins.push(late.join(&nodes[0], &room_id, "cy", [0, 0]));
    drop(late);
    assert_lasts(&mut nodes, &room_id, &joins);
}

#[test]
fn a_wiped_server_comes_back_with_a_new_key_and_admits_its_own_old_events() {
    let mut nodes = nodes(2);
    let room_id = room_of(&nodes, None);
    let old = say(&nodes[1], &room_id);
    eventually(|| has(&nodes[0], &room_id, &old));
    nodes[1].kill();
    fs::remove_dir_all(nodes[1].path("data")).unwrap();
    nodes[1].start();
    join(&nodes[1], &room_id, &nodes[0]);
    assert_lasts(&mut nodes, &room_id, &[]);
    assert!(nodes.iter().all(|node| has(node, &room_id, &old)));
    let documents = String::from_utf8(nodes[1].get(&room_path(&room_id, "keys")).bytes).unwrap();
    let own = documents.lines().filter(|line| value(line)["server_name"] == nodes[1].name.as_str());
    assert_eq!(own.count(), 2);
}

#[test]
fn a_newcomer_gets_its_own_key_signed_if_its_contact_is_cut_off_from_the_notary() {
    let network = Network::new(|_, _| Duration::ZERO).unwrap();
    let nodes = start((0..3).map(|_| through(&network, Node::new())));
    let room_id = room_of(&nodes[..2], None);
    let apart = [nodes[0].name.clone(), nodes[1].name.clone()];
    let is_apart = move |name: &str| apart.iter().any(|it| it == name);
    network.impair(
        move |hop| if is_apart(hop.from) && is_apart(hop.to) { Fate::Reset } else { Fate::Pass },
    );
    let request = json!({"via": [nodes[1].name], "until": "verified"});
    let status = crate::joining::last_status(&nodes[2].in_room(&room_id, "join", request));
    assert_eq!(status["sender"], nodes[1].name, "{status}");
}

#[test]
fn an_event_under_a_retired_key_is_dropped_until_another_builds_on_it() {
    let (nodes, server) = (nodes(2), Scripted::new());
    let (room_id, old) =
        (room_of(&nodes, None), SigningKey::from_seed(&server.name, "old", [7; 32]));
    let expired_ms = now_ms() - 30 * 86_400_000;
    let retired = [RetiredKey { id: old.key_id().into(), key: old.verifying_key(), expired_ms }];
    let document = KeyDocument::publishing(&server.key(0), &retired, now_ms() + 86_400_000);
    server.script.lock().unwrap().shown.insert(EVERYBODY.into(), document.unwrap());
    let joined = server.join(&nodes[0], &room_id, "bo", [0, 0]);
    let late = message_after(&joined, &joined, "late").sign(&old);
    let with_both = message_after(&joined, &joined, "both").sign(&old).sign(&server.key(0));
    eventually(|| server.stranger.ask(server.push(&nodes[0], &[&late, &with_both])).is_ok());
    assert_agree(&nodes, &room_id, &[with_both]);
    assert!(nodes.iter().all(|node| node.state_at(&late).status == 404));

    let child = message_after(&joined, &late, "child").sign(&server.key(0));
    server.script.lock().unwrap().ancestors = vec![late.clone()];
    eventually(|| server.stranger.ask(server.push(&nodes[0], &[&child])).is_ok());
    assert_agree(&nodes, &room_id, &[late, child]);
}

#[test]
fn a_join_is_taken_although_its_server_has_changed_its_key_since() {
    let (nodes, server) = (nodes(1), Scripted::honest());
    let room_id = room_of(&nodes, None);
    let join = server.template(&nodes[0], &room_id, "bo", 0).sign(&server.key(0));
    let new = SigningKey::from_seed(&server.name, "new", [7; 32]);
    let retired = [RetiredKey {
        id: KEY_ID.into(),
        key: server.key(0).verifying_key(),
        expired_ms: now_ms(),
    }];
    let document = KeyDocument::publishing(&new, &retired, now_ms() + 86_400_000);
    server.script.lock().unwrap().shown.insert(EVERYBODY.into(), document.unwrap());
    let path = format!("/_roomstate/v1/rooms/{}/join", escape(&room_id));
    let offer = |key| {
        let client = server.stranger.as_another(key);
        server.stranger.refusal(client.put(&nodes[0].name, path.clone()).bytes(join.to_json()))
    };
    let forged = SigningKey::from_seed(&server.name, "new", [8; 32]);
    eventually(|| offer(forged.clone()).is_some_and(|it| it.contains("403")));
    assert_eq!(nodes[0].state_at(&join).status, 404);
    eventually(|| offer(new.clone()).is_none());
    assert_agree(&nodes, &room_id, std::slice::from_ref(&join));
}
