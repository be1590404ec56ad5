//! A member's quiet rooms have no feed, and stay as fresh as its witnesses find them.

use std::fs;

use roomstate_event::SigningKey;
use roomstate_federation::Client;
use serde_json::{Value, json};

use crate::harness::{Node, eventually};
use crate::idle_rooms::{stop, unloading, until_unloaded};
use crate::members::Harbor;
use crate::sending::{message, say_once};
use crate::strangers::Stranger;

/// A feeder and two witnesses that have unloaded their room, and a member whose feed is closed.
fn resting(member: impl Fn(Node) -> Node) -> (Harbor, Node) {
    let harbor = Harbor::of(3, "12", unloading);
    let member = member(harbor.newcomer()).started();
    harbor.join(&member, "verified");
    until_resting(&harbor, &member);
    (harbor, member)
}

fn until_resting(harbor: &Harbor, member: &Node) {
    harbor.until_all_agree(&[member]);
    until_unloaded(&harbor.residents);
    eventually(|| {
        let standing = harbor.standing(member);
        standing["feeder"].is_null() && standing["stale"] == false
    });
}

/// The first request must make the event. Only its acknowledgement may need a retry.
fn say_at_once(harbor: &Harbor, member: &Node, body: &str) -> String {
    let first = member.in_room(&harbor.room, "send", message(&member.user("new"), body)).json;
    let id = say_once(harbor, member, body);
    assert_eq!(first["event_id"], id, "{first}");
    id
}

#[test]
fn a_room_with_a_member_is_unloaded_and_messages_still_go_both_ways() {
    let (harbor, member) = resting(|it| it.with("--set", "limits.idle_room_ms=40"));
    harbor.reader().until(&member, &harbor.alice_says("wake up"));
    until_resting(&harbor, &member);
    harbor.reader().until(&member, &say_at_once(&harbor, &member, "I am awake"));
}

#[test]
fn a_quiet_room_is_fresh_after_restarts_and_a_ban_in_the_meantime_is_noticed() {
    let (mut harbor, mut member) = resting(unloading);
    member.kill();
    stop(&mut harbor.residents[1]);
    harbor.residents[1].start();
    harbor.residents[1].wait_until_ready();
    member.start();
    eventually(|| {
        let standing = harbor.standing(&member);
        assert!(standing["stale"] != false || standing["read_only"] == false, "{standing}");
        standing["stale"] == false
    });

    member.kill();
    harbor.change(&harbor.residents[0], "alice", &member.user("new"), "ban");
    harbor.until_all_agree(&[]);
    member.start();
    eventually(|| {
        let standing = harbor.standing(&member);
        assert_ne!(standing["stale"], false);
        standing["removed"] == true
    });
}

#[test]
fn a_quiet_room_is_stale_while_a_needed_witness_hangs() {
    let (harbor, member) = resting(unloading);
    harbor.residents[2].signal("STOP");
    eventually(|| harbor.standing(&member)["stale"] == true);
    let missed = harbor.alice_says("meanwhile");
    harbor.residents[2].signal("CONT");
    harbor.reader().until(&member, &missed);
    until_resting(&harbor, &member);
}

#[test]
fn a_member_has_more_rooms_than_a_resident_takes_requests() {
    let limited = |node| unloading(node).with("--set", "limits.requests_per_address=16");
    let mut harbor = Harbor::of(3, "12", limited);
    let (member, mut rooms) = (unloading(harbor.newcomer()).started(), Vec::new());
    for _ in 0..20 {
        let host = &harbor.residents[0];
        harbor.room = host.create_room(json!({"creator": host.user("alice")}));
        harbor.residents[1..].iter().for_each(|it| drop(harbor.join(it, "resident")));
        rooms.push(harbor.room.clone());
    }
    let is_resting = |standing: Value| {
        standing["feeder"].is_null() && standing["stale"] == false && standing["unconfirmed"] == 0
    };
    for some in rooms.chunks(7) {
        for room in some {
            harbor.room.clone_from(room);
            harbor.join(&member, "verified");
        }
        for room in some {
            harbor.room.clone_from(room);
            eventually(|| is_resting(harbor.standing(&member)));
        }
    }
    eventually(|| {
        rooms.iter().all(|room| {
            harbor.room.clone_from(room);
            is_resting(harbor.standing(&member))
        })
    });
    harbor.reader().until(&member, &say_at_once(&harbor, &member, "the last room"));
}

#[test]
fn a_witness_confirms_only_its_own_heads_and_only_to_servers_in_the_room() {
    for is_unloaded in [false, true] {
        let harbor = Harbor::of(3, "12", |it| if is_unloaded { unloading(it) } else { it });
        let [member, banned] = [(); 2].map(|()| unloading(harbor.newcomer()).started());
        [&member, &banned].into_iter().for_each(|it| drop(harbor.join(it, "verified")));
        harbor.until_all_agree(&[&member, &banned]);
        let old = harbor.change(&harbor.residents[0], "alice", &banned.user("new"), "ban");
        let (head, witness) = (harbor.alice_says("newer"), &harbor.residents[1]);
        harbor.until_all_agree(&[]);
        let stranger = Stranger::serving(axum::Router::new());
        let [member, banned] = [&member, &banned].map(|node| {
            let key = fs::read_to_string(node.path("data/signing.key")).unwrap();
            stranger.as_another(SigningKey::from_file_text(&node.name, &key).unwrap())
        });
        let ask = |asker: &Client, room_id: &str, head: &str| {
            let (question, mut said) =
                (json!({"id": "a", "add": [[room_id, [head]]]}), Value::Null);
            eventually(|| {
                let request =
                    asker.post(&witness.name, "/_roomstate/v1/quiet_rooms").json(&question);
                let line = stranger.runtime.block_on(async { request.send().await?.chunk().await });
                let signed: Value = serde_json::from_slice(&line.unwrap().unwrap()).unwrap();
                said = json!([signed["answer"]["rooms"][room_id], signed["answer"]["listed"]]);
                said[0] != "busy"
            });
            said
        };
        if is_unloaded {
            until_unloaded(&harbor.residents);
        }
        assert_eq!(ask(&member, &harbor.room, &head), json!(["current", 1]));
        assert_eq!(ask(&member, &harbor.room, &old), json!(["changed", 0]));
        for (room_id, head) in [(&*harbor.room, &head), (&harbor.room, &old), ("!absent", &head)] {
            assert_eq!(ask(&banned, room_id, head), json!([null, 0]));
        }
    }
}
