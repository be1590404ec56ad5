//! Attacks on a newcomer's way into a room.

use std::time::{Duration, Instant};

use roomstate_event::EventId;
use roomstate_lab::loopback::Fate;
use roomstate_protocol::Timers;
use serde_json::json;

use crate::harness::eventually;
use crate::members::event_id;
use crate::scene::Scene;
use crate::sending::patiently;
use crate::strangers::Stranger;
use crate::syncing::boaster;
use crate::unmerged::join_as_member;

/// Events and templates descend from a ban within this time.
const PROMISE: Duration = Duration::from_secs(30);

#[test]
fn a_contact_s_template_from_before_a_ban_in_a_quiet_room_gives_way_to_a_fresh_one() {
    let mut scene = Scene::new(4);
    let banned = scene.add_player();
    scene.converge();
    // This contact never hears of the ban, and goes on offering the room as it was.
    let (residents, old) = (Vec::from_iter(scene.residents.iter().map(|it| it.name.clone())), 3);
    let contact = residents[old].clone();
    let is_hidden = move |from: &str, to: &str| {
        let are_residents = [from, to].iter().all(|name| residents.iter().any(|it| it == name));
        are_residents && [from, to].contains(&&*residents[old])
    };
    scene
        .network
        .impair(move |hop| if is_hidden(hop.from, hop.to) { Fate::Reset } else { Fate::Pass });
    let ban = scene.set_membership(0, &banned.user, "ban");
    scene.converge_among(&[0, 1, 2]);
    std::thread::sleep(PROMISE);

    for restarts in [false, true] {
        if restarts {
            scene.restart_all();
        }
        assert!(scene.offers_join(old, &banned));
        let newcomer = scene.newcomer();
        let status = scene.join_through(&newcomer, &[&contact], "verified");
        let join: EventId = serde_json::from_value(status["event_id"].clone()).unwrap();
        let holds_it =
            || scene.residents[0].get(&scene.path(&format!("state/{join}"))).status == 200;
        if status["stale"] != true {
            eventually(holds_it);
            assert!(scene.sketch(0).descends(&[join], ban), "{status}");
        }

        let newcomer = scene.newcomer();
        let status =
            scene.join_through(&newcomer, &[&contact, &scene.residents[0].name], "verified");
        let join: EventId = serde_json::from_value(status["event_id"].clone()).unwrap();
        eventually(|| scene.residents[0].get(&scene.path(&format!("state/{join}"))).status == 200);
        assert!(status["stale"] != true && scene.sketch(0).descends(&[join], ban), "{status}");
    }
}

/// Lets in three servers that claim to be far ahead.
fn add_boasters(scene: &Scene) -> [Stranger; 3] {
    [(); 3].map(|()| {
        let (boaster, contact) = (boaster(), &scene.residents[0]);
        let join = boaster.make_join(contact, &scene.room_id, &format!("@bo:{}", boaster.name));
        assert!(boaster.put_join(contact, &join.unwrap()));
        boaster
    })
}

/// Has each of them tell each resident that it has news.
fn boast(scene: &Scene, boasters: &[Stranger]) {
    let path = scene.remote_path(&format!("heads?newest={}", EventId::from_bytes([7; 32])));
    for boaster in boasters {
        scene.residents.iter().for_each(|node| drop(boaster.get(node, &path)));
    }
}

#[test]
fn members_that_claim_for_ever_to_be_ahead_stop_nothing() {
    let mut scene = Scene::new(3);
    let boasters = add_boasters(&scene);
    scene.assert_survives(|scene| boast(scene, &boasters));
}

/// To a large room this looks like a heal whose backlog is slow.
#[test]
fn a_moderator_s_endless_backlog_of_bans_stops_no_event_and_no_template() {
    let mut scene = Scene::new(1);
    scene.residents[0].arguments.extend(["--set".into(), "limits.ancient_entries=1000".into()]);
    let [moderator, target] = [(); 2].map(|()| scene.add_player());
    scene.set_power(0, json!({&moderator.user: 50}));
    let boasters = add_boasters(&scene);
    let fork = scene.say(0);
    let mut sketch = scene.sketch(0);
    sketch.messages(&target, fork, 2000);
    scene.deliver(0, &mut sketch);
    scene.restart_all();

    let mut tip = sketch.messages(&moderator, fork, 1500);
    tip = sketch.set_membership(&moderator, tip, &target.user, "ban");
    boast(&scene, &boasters);
    let began = Instant::now();
    while began.elapsed() < PROMISE + Duration::from_secs(3) {
        for _ in 0..21 {
            let user = format!("@spam{}:far.invalid", sketch.room.len());
            tip = sketch.set_membership(&moderator, tip, &user, "ban");
        }
        boast(&scene, &boasters);
        std::thread::sleep(Duration::from_secs(1));
        scene.deliver(0, &mut sketch);
        let secret = scene.say(0);
        scene.template_parents(0);
        assert!(!scene.shows(0, &target, secret) && !scene.offers_join(0, &target));
    }
    eventually(|| {
        boast(&scene, &boasters);
        let parents = scene.template_parents(0);
        scene.sketch(0).descends(&parents, tip)
    });
}

#[test]
fn a_member_says_that_it_is_stale_for_as_long_as_a_claimed_backlog_keeps_a_ban_from_it() {
    let mut scene = Scene::new(3);
    for resident in &mut scene.residents {
        resident.arguments.extend(["--set".into(), "limits.ancient_entries=1000".into()]);
    }
    let [moderator, target] = [(); 2].map(|()| scene.add_player());
    scene.set_power(0, json!({&moderator.user: 50}));
    let (boasters, member) = (add_boasters(&scene), join_as_member(&scene));
    scene.converge();
    // Joins that share a template are siblings.
    let fork = scene.say(0);
    let mut sketch = scene.sketch(0);
    sketch.messages(&target, fork, 2000);
    scene.deliver(0, &mut sketch);
    scene.converge();
    scene.restart_all();
    let entry = || {
        let path = format!("entry?type=m.room.member&state_key={}", target.user);
        patiently(|| member.get(&scene.path(&path))).json
    };
    eventually(|| entry()["member"]["stale"] == false);

    let ban = json!(sketch.set_membership(&moderator, fork, &target.user, "ban"));
    boast(&scene, &boasters);
    scene.deliver(0, &mut sketch);
    eventually(|| {
        boast(&scene, &boasters);
        (1..3).all(|witness| scene.membership(witness, &target.user) == ban)
    });
    let held_since = Instant::now();
    let message = json!({"sender": member.user("new"), "type": "m.room.message", "content": {}});
    event_id(&patiently(|| member.in_room(&scene.room_id, "send", message.clone())));
    eventually(|| {
        boast(&scene, &boasters);
        let is_due = held_since.elapsed() >= Timers::DEFAULT.feed.member_stale;
        let answer = entry();
        let is_fresh = answer["member"]["stale"] == false;
        assert!(!(is_due && is_fresh) || answer["entry"] == ban, "{answer}");
        is_fresh && answer["entry"] == ban
    });
}

/// A flood takes every parent slot, or the invite is on a branch that waits for its merge.
#[test]
fn an_invite_or_a_join_that_a_flood_keeps_unmerged_still_counts() {
    for is_far in [false, true] {
        let mut scene = Scene::new(3);
        let (flooder, inviter) = (scene.add_player(), scene.add_player());
        let fork = scene.set_join_rule("invite");
        let (mut sketch, newcomer) = (scene.sketch(0), scene.newcomer());
        let tip = if is_far { sketch.messages(&flooder, fork, 1500) } else { fork };
        sketch.siblings(&flooder, tip, 200);
        sketch.siblings(&inviter, tip, 200);
        scene.deliver(0, &mut sketch);
        scene.converge();
        sketch.set_membership(&inviter, fork, &newcomer.user("admin"), "invite");
        sketch.siblings(&inviter, tip, 200);
        scene.deliver(0, &mut sketch);
        scene.converge();
        scene.restart_all();

        scene.join_through(&newcomer, &[&scene.residents[0].name], "resident");
        scene.residents.push(newcomer);
        for _ in 0..2 {
            scene.say(3);
            scene.converge();
            scene.restart_all();
        }
    }
}

#[test]
fn members_with_many_long_key_ids_do_not_stop_a_join_on_history() {
    let mut scene = Scene::new(3);
    for _ in 0..5 {
        let member = crate::notaries::with_a_document_of(16_000);
        member.join(&scene.residents[0], &scene.room_id, "bo", [0, 0]);
    }
    scene.assert_survives(|scene| {
        let status =
            scene.join_through(&scene.new_server(), &[&scene.residents[0].name], "verified");
        assert_eq!(status["basis"], "history", "{status}");
    });
}
