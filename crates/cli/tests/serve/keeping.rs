//! What is acknowledged is never lost, and neither is anything that it needs.

use std::fs;
use std::time::Duration;

use roomstate_event::{EventId, Keys, Pdu, RoomVersion, SigningKey, Template};
use roomstate_lab::loopback::Network;
use serde_json::{Value, json};

use crate::abusing::{export, send};
use crate::admitting::holds;
use crate::attacker::Attacker;
use crate::federating::{federation, start, through};
use crate::harness::{Node, eventually, room_path};
use crate::replicating::{create, join, say};

pub const API: &str = "/_roomstate/v1";

/// Two replicas on a network that can be split.
pub fn pair() -> (Network, Node, Node) {
    let network = Network::new(|_, _| Duration::ZERO).unwrap();
    let nodes = federation(2, &Keys::default(), |_, _| true);
    let mut nodes = start(nodes.into_iter().map(|node| through(&network, node)));
    let second = nodes.pop().unwrap();
    (network, nodes.pop().unwrap(), second)
}

/// Empties a server's folder but for its key, and leaves it stopped.
pub fn wipe(node: &mut Node) {
    node.kill();
    let key = fs::read(node.path("data/signing.key")).unwrap();
    fs::remove_dir_all(node.path("data")).unwrap();
    fs::create_dir(node.path("data")).unwrap();
    fs::write(node.path("data/signing.key"), key).unwrap();
}

pub fn replace_disk(node: &mut Node) {
    wipe(node);
    node.start();
    node.wait_until_ready();
}

pub fn without_notaries(node: &Node) -> String {
    node.create_room(json!({"creator": node.user("ada"), "notaries": []}))
}

fn lose_room_file(node: &mut Node) {
    node.kill();
    let file = node.room_file();
    let _ = fs::remove_file(format!("{}-wal", file.display()));
    fs::remove_file(file).unwrap();
}

#[track_caller]
fn push(from: &Attacker, node: &Node, event: &Pdu) {
    let answer = send(&from.server, node, std::slice::from_ref(event)).unwrap();
    assert_eq!(answer["pdus"], json!({event.id().to_string(): {}}));
}

fn event(node: &Node, room_id: &str, id: impl std::fmt::Display) -> Value {
    node.get(&room_path(room_id, &format!("events/{id}"))).json
}

fn set_membership(node: &Node, room_id: &str, user: &str, membership: &str) {
    let change = json!({"sender": node.user("ada"), "user_id": user, "membership": membership});
    assert_eq!(node.in_room(room_id, "membership", change).status, 200);
}

/// A key that the attacker has not published.
fn secret_key(of: &Attacker, key_id: &str) -> SigningKey {
    SigningKey::from_seed(&of.server.name, key_id, rand::random())
}

pub fn approve(node: &Node, key: &SigningKey) {
    let public = key.verifying_key().to_string();
    let choice = json!({"server": key.server(), "key_id": key.key_id(), "key": public});
    assert_eq!(node.post(&format!("{API}/keys/approve"), &choice.to_string()).status, 200);
}

fn signed_with(key: &SigningKey, template: Template) -> Pdu {
    template.build(RoomVersion::V12).unwrap().sign(key)
}

#[test]
fn only_our_own_signature_shows_that_a_transaction_id_was_used() {
    use base64::Engine;
    use sha2::Digest;

    let node = Node::new().started();
    let (room_id, ada) = (create(&node, "public"), node.user("ada"));
    let eve = Attacker::new(&room_id);
    let join = eve.join(&node);
    let scope = json!([[room_id, ada, "m.room.member"], "t1"]).to_string();
    let hash = base64::prelude::BASE64_URL_SAFE_NO_PAD.encode(&sha2::Sha256::digest(scope)[..16]);
    let forged = json!({
        "room_id": room_id, "sender": ada, "type": "m.room.member", "state_key": "@x:x",
        "content": {"membership": "invite", "third_party_invite": {"signed": {}}},
        "prev_events": [join.id()], "auth_events": [], "depth": 9,
        "origin_server_ts": roomstate_federation::now_ms(), "roomstate_txn": hash,
    });
    let forged = Pdu::from_unhashed_json(forged.to_string().as_bytes(), RoomVersion::V12).unwrap();
    let child = eve.message(&[forged.id()], &join, 0);
    send(&eve.server, &node, &[forged.clone(), child]).unwrap();
    assert!(holds(&node, &forged));

    let ban = json!({"txn_id": "t1", "sender": ada, "user_id": eve.user(), "membership": "ban"});
    let [first, retry] = [(); 2].map(|()| node.in_room(&room_id, "membership", ban.clone()).json);
    assert_eq!(first["event"]["content"]["membership"], "ban");
    assert_eq!(first["event_id"], retry["event_id"]);
}

#[test]
fn a_rejected_event_is_kept_while_a_waiting_one_cites_it() {
    let mut node = Node::new().started();
    let room_id = create(&node, "public");
    let eve = Attacker::new(&room_id);
    let join = eve.join(&node);
    let [first, second] = [(); 2].map(|()| eve.message(&[join.id()], &join, 0));
    let rejected = eve.sign(eve.draft(&[first.id()], &[first.id()], 0));
    let child = eve.message(&[second.id(), rejected.id()], &join, 0);
    [&rejected, &child].into_iter().for_each(|event| push(&eve, &node, event));
    node.kill();
    node.start();
    node.wait_until_ready();
    [&first, &second].into_iter().for_each(|event| push(&eve, &node, event));
    eventually(|| holds(&node, &child));
}

#[test]
fn a_join_that_has_waited_for_a_key_or_a_parent_is_taken_only_if_its_inviter_is_not_banned_by_then()
{
    for (lacks_key, is_banned) in [(true, true), (false, true), (true, false), (false, false)] {
        let mut node = Node::new().started();
        let room_id = without_notaries(&node);
        let [eve, other] = [(); 2].map(|()| Attacker::new(&room_id));
        let (join, _) = (eve.join(&node).id(), other.join(&node));
        let rules = json!({
            "sender": node.user("ada"), "type": "m.room.join_rules", "state_key": "",
            "content": {"join_rule": "invite"},
        });
        let rules = node.in_room(&room_id, "send", rules).json["event_id"].take();
        let rules: EventId = serde_json::from_value(rules).unwrap();
        let (secret, second) = (secret_key(&eve, "b"), format!("@second:{}", eve.server.name));
        let key = if lacks_key { &secret } else { eve.server.client.signing_key() };
        let membership = |sender: &str, membership: &str, parent: &Pdu, auth: EventId| {
            let template = Template {
                sender: sender.into(),
                event_type: "m.room.member".into(),
                state_key: Some(second.clone()),
                content: json!({"membership": membership}).to_string(),
                ..eve.draft(&[parent.id()], &[auth, rules], 0)
            };
            signed_with(key, template)
        };
        let parent = eve.sign(eve.draft(&[rules], &[join], 0));
        let invite = membership(&eve.user(), "invite", &parent, join);
        let hidden = membership(&second, "join", &invite, invite.id());
        let child = eve.sign(eve.draft(&[hidden.id()], &[join], 0));
        lacks_key.then(|| push(&eve, &node, &parent));
        [&invite, &child].into_iter().for_each(|event| push(&eve, &node, event));
        let answer = send(&eve.server, &node, std::slice::from_ref(&hidden));
        let is_acknowledged =
            answer.is_ok_and(|it| it["pdus"][hidden.id().to_string()] == json!({}));
        let packed = other.server.client.post(&node.name, other.path("packed"));
        let packed = other.server.fetch(packed.bytes(hidden.id().as_bytes().to_vec())).unwrap();
        let is_handed_on = packed.windows(second.len()).any(|it| it == second.as_bytes());

        is_banned.then(|| set_membership(&node, &room_id, &eve.user(), "ban"));
        node.kill();
        node.start();
        node.wait_until_ready();
        approve(&node, &secret);
        node.save(&[parent]);
        eventually(|| holds(&node, &invite) && node.state_at(&hidden).status != 409);
        assert_eq!(holds(&node, &hidden), !is_banned, "lacks_key: {lacks_key}");
        assert!(!is_acknowledged && !is_handed_on);
    }
}

fn set_join_rule(node: &Node, room_id: &str, rule: &str) -> EventId {
    let rules = json!({
        "sender": node.user("ada"), "type": "m.room.join_rules", "state_key": "",
        "content": {"join_rule": rule},
    });
    serde_json::from_value(node.in_room(room_id, "send", rules).json["event_id"].take()).unwrap()
}

/// Makes a gap below a message of this member, and bridges it. Returns that message.
fn assume_beyond_gap(node: &Node, room_id: &str, member: &Attacker, join: &Pdu) -> Pdu {
    let mut whole = crate::harness::resolve(&export(node, room_id));
    let state = whole.state_after(&whole.heads()).unwrap();
    let state = json!({"state": whole.state_ids(state)}).to_string();
    let beyond_gap = member.message(&[EventId::from_bytes([1; 32])], join, 0);
    node.save(std::slice::from_ref(&beyond_gap));
    let path = room_path(room_id, &format!("assumptions/state/{}", beyond_gap.id()));
    assert_eq!(node.try_request("PUT", &path, &[], &state).unwrap().status, 200);
    beyond_gap
}

#[test]
fn a_join_that_waits_as_a_stranger_s_or_beside_an_assumption_is_judged_again_too() {
    for (is_stranger, is_closed) in [(true, true), (false, true), (true, false), (false, false)] {
        let node = Node::new().started();
        let room_id = without_notaries(&node);
        let [eve, other] = [(); 2].map(|()| Attacker::new(&room_id));
        let join = other.join(&node);
        let parent = other.message(&[join.id()], &join, 0);
        let hidden = eve.join_on(&node, parent.id());
        if !is_stranger {
            assume_beyond_gap(&node, &room_id, &other, &join);
        }
        let deliverer = if is_stranger { &eve } else { &other };
        // The deliverer of another server's join may have to wait for that server's key too.
        eventually(|| {
            assert!(send(&deliverer.server, &node, std::slice::from_ref(&hidden)).is_err());
            node.state_at(&hidden).json["missing"] == json!([parent.id()])
        });
        is_closed.then(|| set_join_rule(&node, &room_id, "invite"));
        node.save(&[parent]);
        eventually(|| node.state_at(&hidden).status != 409);
        assert_eq!(holds(&node, &hidden), !is_closed, "is_stranger: {is_stranger}");
    }
}

#[test]
fn a_join_beyond_a_gap_is_acknowledged_if_it_has_an_assumed_answer() {
    let node = Node::new().started();
    let room_id = without_notaries(&node);
    let eve = Attacker::new(&room_id);
    let join = eve.join(&node);
    let beyond_gap = assume_beyond_gap(&node, &room_id, &eve, &join);
    let again = eve.join_on(&node, beyond_gap.id());
    push(&eve, &node, &again);
    assert_eq!(node.state_at(&again).json["status"], "assumed");
}

#[test]
fn a_parked_event_outlasts_the_kick_of_its_sender() {
    let mut node = Node::new().started();
    let room_id = without_notaries(&node);
    let eve = Attacker::new(&room_id);
    let (join, key) = (eve.join(&node).id(), secret_key(&eve, "b"));
    let message = signed_with(&key, eve.draft(&[join], &[join], 0));
    push(&eve, &node, &message);
    set_membership(&node, &room_id, &eve.user(), "leave");
    // The room remembers for a moment who was in it, but not across a restart.
    node.kill();
    node.start();
    node.wait_until_ready();
    approve(&node, &key);
    eventually(|| holds(&node, &message));
}

#[test]
fn a_rejected_event_stays_parked_while_a_parked_one_cites_it() {
    let node = Node::new().started();
    let room_id = without_notaries(&node);
    let eve = Attacker::new(&room_id);
    let (join, keys) = (eve.join(&node), ["b", "c"].map(|id| secret_key(&eve, id)));
    // Its auth events are not at hand when it comes, so that it is acknowledged.
    let [late, marker] = [(); 2].map(|()| eve.draft(&[join.id()], &[join.id()], 0));
    let (late, marker) = (eve.sign(late), signed_with(&keys[0], marker));
    let rejected = signed_with(&keys[0], eve.draft(&[join.id()], &[late.id()], 0));
    let child = signed_with(&keys[1], eve.draft(&[rejected.id()], &[join.id()], 0));
    [&rejected, &marker, &child, &late].into_iter().for_each(|event| push(&eve, &node, event));
    approve(&node, &keys[0]);
    eventually(|| holds(&node, &marker));
    approve(&node, &keys[1]);
    eventually(|| holds(&node, &child));
}

#[test]
fn a_rejected_event_is_kept_while_a_parked_one_cites_it() {
    let mut node = Node::new().started();
    let room_id = without_notaries(&node);
    let eve = Attacker::new(&room_id);
    let (join, key) = (eve.join(&node), secret_key(&eve, "b"));
    let first = eve.message(&[join.id()], &join, 0);
    let rejected = eve.sign(eve.draft(&[first.id()], &[first.id()], 0));
    let child = signed_with(&key, eve.draft(&[rejected.id()], &[join.id()], 0));
    [&rejected, &child].into_iter().for_each(|event| push(&eve, &node, event));
    node.kill();
    node.start();
    node.wait_until_ready();
    push(&eve, &node, &first);
    eventually(|| node.state_at(&rejected).status != 409);
    approve(&node, &key);
    eventually(|| holds(&node, &child));
}

#[test]
fn the_key_of_an_acknowledged_join_outlasts_a_kill() {
    for _ in 0..8 {
        let mut node = Node::new().started();
        let room_id = without_notaries(&node);
        let [first, gone] = [(); 2].map(|()| Attacker::new(&room_id));
        let crowd = [(); 8].map(|()| Attacker::new(&room_id));
        let template = first.make_join(&node);
        let join = gone.sign(Template {
            event_type: "m.room.member".into(),
            state_key: Some(gone.user()),
            content: json!({"membership": "join"}).to_string(),
            ..gone.draft(template.prev_events(), template.auth_events(), 0)
        });
        let name = node.name.clone();
        std::thread::scope(|scope| {
            // Keys that come in quick succession are saved together, a little later.
            scope.spawn(|| {
                for it in &crowd {
                    it.server.is_answered(it.server.client.get(&name, it.path("heads")));
                }
            });
            gone.server.send_join(&node, &join, true).unwrap();
            node.kill();
        });
        let name = gone.server.name.clone();
        drop(gone);
        node.launch();
        assert!(node.get(&format!("{API}/keys")).json.get(&name).is_some());
    }
}

#[test]
fn waiting_and_parked_events_outlast_one_disk_after_another() {
    let [node, mut replica] = Node::replicas();
    let room_id = without_notaries(&node);
    let eve = Attacker::new(&room_id);
    let join = eve.join(&node);
    let waiting = eve.message(&[EventId::from_bytes([1; 32])], &join, 0);
    let parked = signed_with(&secret_key(&eve, "b"), eve.draft(&[join.id()], &[join.id()], 0));
    [&waiting, &parked].into_iter().for_each(|event| push(&eve, &node, event));
    replace_disk(&mut replica);
    // What was acknowledged comes back whatever the limit.
    let mut node = node.with("--set", "limits.parked_mib=0");
    replace_disk(&mut node);
    assert_eq!([&waiting, &parked].map(|event| node.state_at(event).status), [409; 2]);
}

#[test]
fn a_repeated_join_of_a_further_user_claims_only_the_copies_that_it_has() {
    let (network, node, replica) = pair();
    let host = through(&network, Node::new()).started();
    let room_id = create(&host, "public");
    join(&node, &room_id, &host);
    network.split([replica.name.as_str()]);
    let request = json!({"user": node.user("bo"), "via": [host.name]});
    let ask = || node.in_room(&room_id, "join?stream=false", request.clone());
    (0..2).for_each(|_| ask().assert_error(429, "M_LIMIT_EXCEEDED"));
    network.split([]);
    eventually(|| ask().json["copies"] == 1);
}

#[test]
fn an_export_a_backup_and_the_list_of_rooms_are_whole_or_refused() {
    let (network, mut node, replica) = pair();
    let room_id = create(&node, "public");
    let (paths, all) =
        ([room_path(&room_id, "export"), format!("{API}/backup")], export(&node, &room_id));
    lose_room_file(&mut node);
    network.split([replica.name.as_str()]);
    node.start();
    for path in &paths {
        node.get(path).assert_error(503, "M_UNKNOWN");
        assert_eq!(node.get(&format!("{path}?partial=true")).status, 200);
    }
    wipe(&mut node);
    node.start();
    node.get(&format!("{API}/rooms")).assert_error(503, "M_UNKNOWN");
    for path in ["invites", "fraud", "fraud/liar", &format!("rooms/{room_id}/join")] {
        node.get(&format!("{API}/{path}")).assert_error(503, "M_UNKNOWN");
    }
    assert_eq!(node.get(&format!("{API}/rooms?partial=true")).json["rooms"], json!([]));

    network.split([]);
    node.wait_until_ready();
    assert_eq!((export(&node, &room_id), node.get(&paths[1]).status), (all, 200));
}

#[test]
fn an_emptied_folder_without_replicas_gives_no_backup_until_its_loss_is_accepted() {
    let node = Node::new();
    let key = node.path("own.key");
    let mut node = node.with("--signing-key", key.to_str().unwrap()).started();
    create(&node, "public");
    node.kill();
    fs::remove_dir_all(node.path("data")).unwrap();
    node.start();
    node.wait_until_ready();
    node.get(&format!("{API}/backup")).assert_error(503, "M_UNKNOWN");
    node.post(&format!("{API}/losses/accept"), "{}");
    assert_eq!(node.get(&format!("{API}/backup")).status, 200);
}

#[test]
fn a_server_that_catches_up_obeys_only_the_redactions_that_came_before_a_ban() {
    let (network, mut node, mut replica) = pair();
    let room_id = create(&node, "public");
    let moderator = Attacker::new(&room_id);
    let join = moderator.join(&node).id();
    let levels = json!({
        "sender": node.user("ada"), "type": "m.room.power_levels", "state_key": "",
        "content": {"users": {moderator.user(): 50}},
    });
    let id_of = |sent: Value| serde_json::from_value::<EventId>(sent["event_id"].clone()).unwrap();
    let levels = id_of(node.in_room(&room_id, "send", levels).json);
    let message =
        json!({"sender": node.user("ada"), "type": "m.room.message", "content": {"a": 1}});
    let [spam, precious] =
        [(); 2].map(|()| id_of(node.in_room(&room_id, "send", message.clone()).json));
    let redaction = |target: EventId| {
        moderator.sign(Template {
            event_type: "m.room.redaction".into(),
            content: json!({"redacts": target}).to_string(),
            ..moderator.draft(&[precious], &[join, levels], 0)
        })
    };
    let backup = node.get(&format!("{API}/backup")).bytes;
    push(&moderator, &node, &redaction(spam));
    set_membership(&node, &room_id, &moderator.user(), "ban");

    wipe(&mut node);
    tar::Archive::new(&backup[..]).unpack(node.path("data")).unwrap();
    network.split([replica.name.as_str()]);
    node.start();
    // It is refused for want of a copy, and stored all the same.
    let backdated = redaction(precious);
    eventually(|| {
        let _ = send(&moderator.server, &node, std::slice::from_ref(&backdated));
        holds(&node, &backdated)
    });
    network.split([]);
    node.wait_until_ready();
    assert_eq!(say(&node, &room_id).status, 200);
    replace_disk(&mut replica);
    for node in [&node, &replica] {
        let contents = [spam, precious].map(|id| event(node, &room_id, id)["content"].take());
        assert_eq!(contents, [json!({}), json!({"a": 1})]);
    }
}

#[test]
fn what_an_outsider_was_told_is_saved_is_not_judged_by_its_deliverer_again() {
    let mut node = Node::new().started();
    let room_id = without_notaries(&node);
    let [eve, stranger] = [(); 2].map(|()| Attacker::new(&room_id));
    let join = eve.join(&node);
    set_membership(&node, &room_id, &eve.user(), "leave");
    // Both servers are in the room only under an assumption.
    let beyond_gap = eve.message(&[EventId::from_bytes([1; 32])], &join, 0);
    node.save(std::slice::from_ref(&beyond_gap));
    let events = export(&node, &room_id);
    let mut whole = crate::harness::resolve(&events);
    let state = whole.state_after(&whole.heads()).unwrap();
    let state = whole.state_ids(state);
    let path = room_path(&room_id, &format!("assumptions/state/{}", beyond_gap.id()));
    let assumed = node.try_request("PUT", &path, &[], &json!({"state": state}).to_string());
    assert_eq!(assumed.unwrap().status, 200);
    let joins = [&eve, &stranger].map(|it| it.join_on(&node, beyond_gap.id()));
    node.save(&joins);
    eventually(|| joins.iter().all(|it| node.state_at(it).json["status"] == "assumed"));
    node.kill();
    node.start();
    node.wait_until_ready();

    let parent = eve.message(&[join.id()], &join, 0);
    let relayed = eve.message(&[parent.id()], &join, 0);
    let rejected = eve.sign(eve.draft(&[parent.id()], &[parent.id()], 0));
    let child = eve.message(&[rejected.id()], &join, 0);
    push(&stranger, &node, &relayed);
    [&rejected, &child].into_iter().for_each(|event| push(&eve, &node, event));
    let relayed_rejected = eve.sign(eve.draft(&[parent.id()], &[parent.id()], 1));
    let other_child = eve.message(&[relayed_rejected.id()], &join, 0);
    push(&stranger, &node, &relayed_rejected);
    push(&eve, &node, &other_child);
    node.save(&[parent]);
    let saved = [&relayed, &rejected, &relayed_rejected];
    eventually(|| saved.iter().all(|it| node.state_at(it).status != 409));
    assert_eq!(saved.map(|it| node.state_at(it).status), [200; 3]);
    eventually(|| holds(&node, &child) && holds(&node, &other_child));
}
