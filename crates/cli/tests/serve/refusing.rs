//! A member whose events do not simply go through.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;

use axum::Json;
use axum::response::IntoResponse;
use roomstate_federation::MatrixError;
use serde_json::json;

use crate::harness::{eventually, room_path};
use crate::members::Harbor;
use crate::rogue::{Cast, room_of};
use crate::settling::not_now;

#[test]
fn a_refused_event_costs_the_members_other_users_a_retry_at_most() {
    let harbor = Harbor::new(4, "12");
    let (member, host) = (harbor.member(), &harbor.residents[0]);
    let is_over = AtomicBool::new(false);
    let talk = || {
        let mut acknowledged = Vec::new();
        while !is_over.load(Relaxed) {
            let reply = harbor.try_say(&member, "new", &rand::random::<u64>().to_string());
            assert!([200, 429, 503].contains(&reply.status), "{}", reply.json);
            let id = reply.json["event_id"].as_str().filter(|_| reply.status == 200);
            acknowledged.extend(id.map(String::from));
        }
        acknowledged
    };
    // The feed takes a moment to bring a ban, so the member still signs the guest's next message.
    let evade_bans = || {
        for guest in (0..8).map(|number| format!("guest{number}")) {
            let join = json!({"user_id": member.user(&guest), "membership": "join"});
            eventually(|| member.in_room(&harbor.room, "membership", join.clone()).status == 200);
            harbor.change(host, "alice", &member.user(&guest), "ban");
            eventually(|| harbor.try_say(&member, &guest, "still here").status == 403);
        }
    };
    let acknowledged = thread::scope(|scope| {
        let talkers = Vec::from_iter((0..4).map(|_| scope.spawn(talk)));
        let outcome = scope.spawn(evade_bans).join();
        is_over.store(true, Relaxed);
        outcome.unwrap();
        Vec::from_iter(talkers.into_iter().flat_map(|talker| talker.join().unwrap()))
    });

    eventually(|| harbor.try_say(&member, "new", "afterwards").status == 200);
    for id in acknowledged {
        eventually(|| host.get(&room_path(&harbor.room, &format!("events/{id}"))).status == 200);
    }
}

#[test]
fn a_member_does_not_deny_its_own_event_while_its_witnesses_lack_it() {
    let cast = Cast::new(room_of(20), 0, &[None, None]);
    let [contact, witness] = &cast.rogues[..] else { panic!() };
    let member = cast.newcomer(&[&witness.name], 1);
    let user = cast.join(&member, &[&contact.name], "verified")["user"].clone();
    for endpoint in ["statement", "marks"] {
        witness.on(endpoint, async |_| MatrixError::not_found("no such event").into_response());
    }
    witness.on("updates", async |_| not_now());
    witness.on("deliver", async |_| Json(json!({"saved": 64, "refusal": null})).into_response());

    let message = json!({"sender": user, "type": "m.room.message", "content": {}});
    let sent = member.post(&cast.path("send"), &message.to_string());
    assert_eq!(sent.status, 200, "{}", sent.json);
    let id = sent.json["event_id"].as_str().unwrap();
    member.get(&cast.path(&format!("state/{id}"))).assert_error(503, "M_UNKNOWN");
}

#[test]
fn a_member_talks_again_after_losing_its_feeder_and_what_only_that_had() {
    let mut harbor = Harbor::new(4, "12");
    let member = harbor.member();
    harbor.until_all_agree(&[&member]);
    harbor.network.split([member.name.as_str(), harbor.residents[0].name.as_str()]);
    harbor.alice_says("only here");
    harbor.residents[0].kill();
    assert_eq!(harbor.try_say(&member, "new", "stranded").status, 503);

    harbor.network.split([]);
    eventually(|| harbor.try_say(&member, "new", "afterwards").status == 200);
}
