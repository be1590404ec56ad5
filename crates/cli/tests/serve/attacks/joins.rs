//! Attacks on a newcomer's way into a room.

use std::time::Duration;

use roomstate_event::EventId;
use roomstate_lab::loopback::Fate;

use crate::harness::eventually;
use crate::scene::Scene;
use crate::syncing::boaster;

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

#[test]
fn members_that_claim_for_ever_to_be_ahead_stop_nothing() {
    let mut scene = Scene::new(3);
    let boasters = [(); 3].map(|()| boaster());
    for boaster in &boasters {
        let join = boaster.make_join(
            &scene.residents[0],
            &scene.room_id,
            &format!("@bo:{}", boaster.name),
        );
        assert!(boaster.put_join(&scene.residents[0], &join.unwrap()));
    }
    scene.assert_survives(|scene| {
        let path = scene.remote_path(&format!("heads?newest={}", EventId::from_bytes([7; 32])));
        for (boaster, node) in
            boasters.iter().flat_map(|it| scene.residents.iter().map(move |node| (it, node)))
        {
            let _ = boaster.get(node, &path);
        }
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
