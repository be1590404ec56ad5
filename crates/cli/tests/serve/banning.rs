//! No fork and no flood undoes a ban, unless Matrix's own resolution does.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use axum::routing::put;
use axum::{Json, Router};
use roomstate_certificate::chunk::Range;
use roomstate_event::EventId;
use roomstate_federation::{Signed, escape};
use serde_json::json;

use crate::federating::metric;
use crate::harness::{eventually, room_path};
use crate::scene::{Player, Scene};

/// Events and templates descend from a ban within this time.
const PROMISE: Duration = Duration::from_secs(30);

/// Checks that no resident lets a banned player read on or join, and that all build on the ban.
#[track_caller]
pub fn assert_holds(scene: &Scene, banned: &Player, ban: EventId) {
    scene.converge();
    let residents = 0..scene.residents.len();
    for resident in residents.clone() {
        assert!(!scene.offers_join(resident, banned));
        assert_eq!(scene.membership(resident, &banned.user), json!(ban));
        let template = scene.template_parents(resident);
        assert!(scene.sketch(resident).descends(&template, ban), "the template of {resident}");
    }
    for resident in residents {
        let secret = scene.say(resident);
        assert!(scene.sketch(resident).descends(&[secret], ban), "the event of {resident}");
        assert!(!scene.shows(resident, banned, secret));
    }
}

fn backdated_messages_do_not_undo_a_ban(messages: usize) {
    let mut scene = Scene::new(3);
    let (hostile, honest) = (scene.add_player(), scene.add_player());
    let mut fork = scene.sketch(0);
    let ban = scene.set_membership(0, &hostile.user, "ban");
    let secret = scene.say(0);
    scene.converge();

    fork.messages(&hostile, fork.head(), messages);
    scene.deliver(1, &mut fork);
    scene.converge();
    for restarts in [false, true] {
        if restarts {
            scene.restart_all();
        }
        for resident in 0..3 {
            assert!(
                !scene.shows(resident, &hostile, secret) && !scene.offers_join(resident, &hostile)
            );
            assert!(scene.shows(resident, &honest, secret));
        }
    }
    assert_holds(&scene, &hostile, ban);
    scene.add_resident(2);
    assert_holds(&scene, &hostile, ban);
}

#[test]
fn a_fork_of_1100_backdated_messages_does_not_undo_a_ban() {
    backdated_messages_do_not_undo_a_ban(1100);
}

#[test]
fn a_fork_of_33000_backdated_messages_does_not_undo_a_ban() {
    backdated_messages_do_not_undo_a_ban(33_000);
}

#[test]
fn a_ban_holds_at_once_although_a_heavier_fork_came_first() {
    let mut scene = Scene::new(1);
    let (hostile, moderator) = (scene.add_player(), scene.add_player());
    scene.set_power(0, json!({&moderator.user: 50}));
    let mut sketch = scene.sketch(0);
    let fork = sketch.head();
    sketch.messages(&hostile, fork, 3000);
    scene.deliver(0, &mut sketch);
    let ban = sketch.set_membership(&moderator, fork, &hostile.user, "ban");
    let secret = sketch.messages(&moderator, ban, 1);
    scene.deliver(0, &mut sketch);
    for restarts in [false, true] {
        if restarts {
            scene.restart_all();
        }
        assert_eq!(scene.detail(0)["restrictions"], json!([ban]));
        assert!(!scene.shows(0, &hostile, secret) && !scene.offers_join(0, &hostile));
    }
    let since = Instant::now();
    eventually(|| sketch.descends(&scene.template_parents(0), ban));
    assert!(since.elapsed() < PROMISE);
}

#[test]
fn siblings_before_and_after_a_ban_and_then_silence_do_not_crowd_it_out() {
    let mut scene = Scene::new(3);
    let [hostile, flooder, moderator] = [(); 3].map(|()| scene.add_player());
    scene.set_power(0, json!({&moderator.user: 50}));
    let mut sketch = scene.sketch(0);
    let fork = sketch.head();
    sketch.siblings(&flooder, fork, 100);
    scene.deliver(0, &mut sketch);
    scene.converge();
    let ban = sketch.set_membership(&moderator, fork, &hostile.user, "ban");
    let secret = sketch.messages(&moderator, ban, 1);
    sketch.siblings(&flooder, fork, 100);
    scene.deliver(0, &mut sketch);

    for restarts in [false, true] {
        if restarts {
            scene.restart_all();
        }
        scene.converge();
        for resident in (0..3).cycle().take(30) {
            assert!(
                !scene.shows(resident, &hostile, secret) && !scene.offers_join(resident, &hostile)
            );
            assert!(sketch.descends(&scene.template_parents(resident), ban));
        }
    }
    assert_holds(&scene, &hostile, ban);
}

#[test]
fn a_ban_holds_when_its_moderator_has_left_and_siblings_fill_every_slot() {
    let mut scene = Scene::new(2);
    let [hostile, flooder, moderator] = [(); 3].map(|()| scene.add_player());
    scene.set_power(0, json!({&moderator.user: 50}));
    let mut sketch = scene.sketch(0);
    let fork = sketch.head();
    // The leave is merged before the ban arrives, so the ban's sender is not in the parents' state.
    let ban = sketch.set_membership(&moderator, fork, &hostile.user, "ban");
    let mut late = std::mem::replace(&mut sketch, scene.sketch(0));
    let left = sketch.set_membership(&moderator, fork, &moderator.user, "leave");
    sketch.siblings(&flooder, left, 100);
    scene.deliver(0, &mut sketch);
    scene.converge();
    scene.restart_all();
    let secret = late.messages(&moderator, ban, 1);
    scene.deliver(0, &mut late);
    scene.converge();
    assert_eq!(scene.detail(0)["restrictions"], json!([ban]));

    for step in 0..3 {
        match step {
            1 => scene.restart_all(),
            2 => scene.add_resident(1),
            _ => {}
        }
        scene.converge();
        for resident in 0..scene.residents.len() {
            assert!(
                !scene.shows(resident, &hostile, secret) && !scene.offers_join(resident, &hostile)
            );
        }
    }
    assert_holds(&scene, &hostile, ban);
}

#[test]
fn two_admins_who_each_promote_a_user_across_a_partition_end_in_one_state() {
    let mut scene = Scene::new(3);
    let players = [(); 2].map(|()| scene.add_player());
    let admins = [scene.admin(1), scene.admin(2)];
    scene.set_power(0, json!({&admins[0]: 100, &admins[1]: 100}));
    scene.converge();
    scene.split(&[2]);
    let promote = |side: usize| {
        scene.set_power(
            side + 1,
            json!({&admins[0]: 100, &admins[1]: 100, &players[side].user: 100}),
        )
    };
    let promotions = [0, 1].map(promote);
    scene.split(&[]);
    for restarts in [false, true] {
        scene.converge();
        if restarts {
            scene.restart_all();
        }
        for resident in 0..3 {
            let event = scene.say(resident);
            let sketch = scene.sketch(resident);
            assert!(promotions.iter().all(|&promotion| sketch.descends(&[event], promotion)));
            scene.converge();
        }
        assert_eq!(scene.detail(0)["head_count"], 1);
    }
}

#[test]
fn an_honest_backlog_with_bans_is_merged_and_no_ban_of_either_side_lapses() {
    let mut scene = Scene::new(2);
    let [banned_here, banned_there, moderator, talker] = [(); 4].map(|()| scene.add_player());
    scene.set_power(0, json!({&moderator.user: 50}));
    scene.converge();
    let (mut ours, mut theirs) = (scene.sketch(0), scene.sketch(0));
    let fork = ours.head();
    let their_ban = theirs.set_membership(&moderator, fork, &banned_there.user, "ban");
    let (mut tip, mut last_ban) = (their_ban, their_ban);
    for number in 0..2400 {
        let spammer = format!("@spam{number}:far.invalid");
        last_ban = theirs.set_membership(&moderator, tip, &spammer, "ban");
        tip = theirs.messages(&talker, last_ban, 9);
    }
    let tip = theirs.messages(&banned_here, tip, 1000);
    scene.split(&[1]);
    ours.messages(&talker, fork, 2000);
    scene.deliver(0, &mut ours);
    let our_ban = scene.set_membership(0, &banned_here.user, "ban");
    let our_secret = scene.say(0);
    scene.deliver(1, &mut theirs);

    scene.split(&[]);
    let holds = |resident: usize, event: EventId| {
        scene.residents[resident].get(&scene.path(&format!("state/{event}"))).status == 200
    };
    // The backlog may take any time. Each resident's templates count from when it has the other's ban.
    let (mut held_since, mut overdue) = ([None; 3], Vec::new());
    let mut note_overdue_templates = || {
        let bans = [(0, their_ban), (0, last_ban), (1, our_ban)];
        for (number, (resident, ban)) in bans.into_iter().enumerate() {
            if holds(resident, ban)
                && held_since[number].get_or_insert_with(Instant::now).elapsed() >= PROMISE
            {
                overdue.push((scene.template_parents(resident), ban));
            }
        }
    };
    eventually(|| {
        note_overdue_templates();
        assert!(!scene.shows(0, &banned_here, our_secret) && !scene.offers_join(0, &banned_here));
        assert!(!scene.shows(1, &banned_there, tip) && !scene.offers_join(1, &banned_there));
        assert!(!holds(1, our_ban) || !scene.offers_join(1, &banned_here));
        if holds(0, their_ban) {
            assert!(
                !scene.shows(0, &banned_there, our_secret) && !scene.offers_join(0, &banned_there)
            );
        }
        holds(0, tip) && scene.template_parents(0).contains(&tip)
    });
    eventually(|| {
        note_overdue_templates();
        scene.agree(&[0, 1])
    });
    let whole = scene.sketch(0);
    eventually(|| {
        note_overdue_templates();
        whole.descends(&scene.template_parents(1), our_ban)
    });
    assert!([0, 1].iter().all(|it| whole.descends(&scene.template_parents(*it), last_ban)));
    let overdue = BTreeSet::from_iter(overdue);
    assert!(overdue.iter().all(|(parents, ban)| whole.descends(parents, *ban)));
    for restarts in [false, true] {
        if restarts {
            scene.restart_all();
        }
        assert_holds(&scene, &banned_here, our_ban);
        assert_holds(&scene, &banned_there, their_ban);
    }
}

#[test]
fn a_server_that_was_invited_and_joined_on_the_far_side_gets_back_in_alone() {
    for restarts in [false, true] {
        let mut scene = Scene::new(2);
        let talker = scene.add_player();
        scene.set_join_rule("invite");
        scene.converge();
        let mut ours = scene.sketch(1);
        ours.messages(&talker, ours.head(), 2000);

        let newcomer = scene.new_server();
        // The far side has the room's notary, without which no new server gets in.
        scene.network.split([scene.residents[0].name.as_str(), &newcomer.name]);
        scene.deliver(1, &mut ours);
        scene.set_membership(0, &newcomer.user("admin"), "invite");
        scene.join_as_resident(newcomer, 0);
        let far_message = scene.say(2);
        drop(scene.residents.remove(0));
        if restarts {
            scene.residents.iter_mut().for_each(|node| node.kill());
            scene.residents.iter_mut().for_each(|node| node.start());
        }

        scene.split(&[]);
        scene.converge();
        eventually(|| {
            let event = scene.say(0);
            scene.sketch(0).descends(&[event], far_message)
        });
        scene.say(1);
        scene.converge();
    }
}

#[test]
fn a_banned_resident_learns_of_its_ban_and_hears_nothing_later() {
    let mut scene = Scene::new(3);
    for resident in [0, 1, 2, 0, 1, 2] {
        scene.say(resident);
        scene.converge();
    }
    let (before, removal) = (scene.say(0), scene.set_membership(0, &scene.admin(2), "ban"));
    let mut secrets = Vec::from_iter((0..20).map(|_| scene.say(0)));
    for restarts in [false, true] {
        scene.converge_among(&[0, 1]);
        if restarts {
            scene.restart_all();
        }
        secrets.extend([scene.say(0), scene.say(1)]);
        eventually(|| scene.detail(2)["removed_by"] == json!([removal]));
        scene.converge_among(&[0, 1]);
        let status = |id| scene.residents[2].get(&scene.path(&format!("events/{id}"))).status;
        assert_eq!(status(before), 200);
        assert!(secrets.iter().all(|&secret| status(secret) == 404));
    }
}

#[test]
fn a_banned_server_reads_its_ban_and_that_ban_s_ancestors_on_no_path_more() {
    let received = Arc::new(Mutex::new(String::new()));
    let inbox = received.clone();
    let receive = put(async move |request: Signed| {
        inbox.lock().unwrap().push_str(&String::from_utf8_lossy(&request.body));
        Json(json!({"pdus": {}}))
    });
    let mut scene = Scene::new(1);
    let banned =
        scene.add_synapse(Router::new().route("/_matrix/federation/v1/send/{id}", receive));
    let member = scene.add_player();
    let before = scene.send(0, "m.room.topic", Some(""), json!({"topic": "open to all"}));
    eventually(|| received.lock().unwrap().contains("open to all"));
    let ban = scene.set_membership(0, &banned.user, "ban");
    let secret = scene.send(0, "m.room.topic", Some(""), json!({"topic": "secret"}));
    // A second ban does not move the end of what it may read.
    scene.send(
        0,
        "m.room.member",
        Some(&banned.user),
        json!({"membership": "ban", "reason": "secret"}),
    );
    let last = scene.say(0);

    for restarts in [false, true] {
        if restarts {
            scene.restart_all();
        }
        // A server that has just restarted gives no testimony until it has consulted the others.
        eventually(|| paths_that_answer(&scene, &member, secret, last).len() == 11);
        assert_eq!(listings_with(&scene, &member, last), [true; 4]);
        for hidden in [secret, last] {
            assert_eq!(listings_with(&scene, &banned, hidden), [false; 4]);
        }
        assert_eq!(listings_with(&scene, &banned, ban), [true; 4]);
        assert_eq!(paths_that_answer(&scene, &banned, secret, last), [""; 0]);
        for readable in [before, ban] {
            let paths = paths_that_answer(&scene, &banned, readable, secret);
            assert_eq!(paths, ["event", "backfill", "state", "state_ids", "event_auth", "missing"]);
        }
    }
    assert!(!received.lock().unwrap().contains("secret"));
}

/// The ways of reading `event`, or the room as a whole, that are open to a player.
fn paths_that_answer(
    scene: &Scene,
    player: &Player,
    event: EventId,
    later: EventId,
) -> Vec<&'static str> {
    let (client, to, room) =
        (&player.server.client, &scene.residents[0].name, escape(&scene.room_id));
    let (matrix, ours) = ("/_matrix/federation/v1", format!("/_roomstate/v1/rooms/{room}"));
    let gap = json!({"earliest_events": [], "latest_events": [later]});
    let requests = [
        ("event", client.get(to, format!("{matrix}/event/{event}"))),
        ("backfill", client.get(to, format!("{matrix}/backfill/{room}?v={event}&limit=5"))),
        ("state", client.get(to, format!("{matrix}/state/{room}?event_id={event}"))),
        ("state_ids", client.get(to, format!("{matrix}/state_ids/{room}?event_id={event}"))),
        ("event_auth", client.get(to, format!("{matrix}/event_auth/{room}/{event}"))),
        ("missing", client.post(to, format!("{matrix}/get_missing_events/{room}")).json(&gap)),
        ("heads", client.get(to, format!("{ours}/heads"))),
        ("history", client.get(to, format!("{ours}/state/{event}/history"))),
        (
            "chunk",
            client.get(to, format!("{ours}/state/{event}/chunk?range={}", Range::cover(1)[0])),
        ),
        ("testimony", client.post(to, format!("{ours}/testimony")).json(&[event])),
        ("followers", client.post(to, format!("{ours}/followers")).json(&json!({"followers": []}))),
    ];
    let answered =
        requests.into_iter().map(|(name, request)| (name, player.server.is_answered(request)));
    answered.filter_map(|(name, is_answered)| is_answered.then_some(name)).collect()
}

/// For each of the endpoints of a pull, whether it tells a player of an event.
fn listings_with(scene: &Scene, player: &Player, event: EventId) -> [bool; 4] {
    let (client, to) = (&player.server.client, &scene.residents[0].name);
    let path = |rest| room_path(&escape(&scene.room_id).to_string(), rest);
    let body = |request| player.server.bytes(request).unwrap();
    let lists = |rest| body(client.get(to, path(rest))).chunks(32).any(|it| it == event.as_bytes());
    let packed = |id: &[u8]| body(client.post(to, path("packed")).bytes(id.to_vec()));
    let heads = body(client.get(to, path("heads?as_removed=true")));
    [
        String::from_utf8_lossy(&heads).contains(&event.to_string()),
        lists("extremities"),
        lists("log?from=0&to=99&step=1"),
        packed(event.as_bytes()) != packed(&[0; 32]),
    ]
}

#[test]
fn an_acl_that_is_not_merged_refuses_and_later_acls_show_nothing_more() {
    let mut scene = Scene::new(1);
    let [denied, admin] = [(); 2].map(|()| scene.add_player());
    scene.set_power(0, json!({&admin.user: 100}));
    let mut sketch = scene.sketch(0);
    let fork = sketch.head();
    sketch.messages(&denied, fork, 3000);
    scene.deliver(0, &mut sketch);
    let mut deny = |parent| {
        sketch.write(
            &admin,
            &[parent],
            ("m.room.server_acl", Some("")),
            json!({"allow": ["elsewhere"]}),
        )
    };
    let acl = deny(fork);
    let second_acl = deny(acl);
    scene.deliver(0, &mut sketch);
    for step in 0..3 {
        match step {
            1 => scene.restart_all(),
            2 => eventually(|| {
                scene.say(0);
                scene.detail(0)["restrictions"] == json!([])
            }),
            _ => {}
        }
        assert!(scene.shows(0, &denied, acl) && !scene.shows(0, &denied, second_acl));
        assert!(!scene.offers_join(0, &denied));
    }
}

#[test]
fn a_state_reset_is_reported_and_the_server_that_it_removes_may_read_up_to_it() {
    let mut scene = Scene::new(1);
    let veteran = scene.add_player();
    let mut sketch = scene.sketch(0);
    let removed = scene.add_player();
    let join = scene.membership(0, &removed.user);
    scene.set_join_rule("invite");
    assert_eq!(metric(&scene.residents[0], "state_resets_total"), 0);

    // Against this old parent the join is in conflict, and it fails under the new join rule.
    let old = sketch.messages(&veteran, sketch.head(), 1);
    scene.deliver(0, &mut sketch);
    assert_eq!(metric(&scene.residents[0], "state_resets_total"), 1);
    assert!(
        std::fs::read_to_string(scene.residents[0].path("log")).unwrap().contains("state reset")
    );
    let secret = scene.say(0);
    for restarts in [false, true] {
        if restarts {
            scene.restart_all();
        }
        let resets = scene.detail(0)["state_resets"].take();
        let undone =
            json!([{"type": "m.room.member", "state_key": removed.user, "event_id": join}]);
        assert_eq!((resets.as_array().unwrap().len(), &resets[0]["undone"]), (1, &undone));
        assert!(scene.shows(0, &removed, old) && !scene.shows(0, &removed, secret));
    }
}

#[test]
fn a_reset_from_a_far_branch_is_reported_once_as_soon_as_the_current_state_shows_it() {
    let scene = Scene::new(1);
    let [target, moderator] = [(); 2].map(|()| scene.add_player());
    scene.set_power(0, json!({&moderator.user: 50}));
    let mut sketch = scene.sketch(0);
    let fork = sketch.head();
    let ban = sketch.set_membership(&moderator, fork, &target.user, "ban");
    sketch.messages(&moderator, ban, 2000);
    scene.deliver(0, &mut sketch);
    crate::renewing::demote_all_without_renewal(&scene);
    let old = sketch.messages(&target, fork, 1);
    scene.deliver(0, &mut sketch);

    assert_ne!(scene.membership(0, &target.user), json!(ban));
    assert_eq!(scene.detail(0)["state_resets"][0]["undone"][0]["event_id"], json!(ban));
    eventually(|| {
        let event = scene.say(0);
        scene.sketch(0).descends(&[event], old)
    });
    assert_eq!(metric(&scene.residents[0], "state_resets_total"), 1);
}

#[test]
fn a_ban_that_a_concurrent_demotion_overrules_is_no_state_reset() {
    let scene = Scene::new(1);
    let [target, moderator, admin] = [(); 3].map(|()| scene.add_player());
    scene.set_power(0, json!({&moderator.user: 50, &admin.user: 100}));
    let mut sketch = scene.sketch(0);
    let (fork, join) = (sketch.head(), scene.membership(0, &target.user));
    let ban = sketch.set_membership(&moderator, fork, &target.user, "ban");
    scene.deliver(0, &mut sketch);
    assert_eq!(scene.membership(0, &target.user), json!(ban));
    let demotion = json!({"users": {&admin.user: 100}});
    let demotion = sketch.write(&admin, &[fork], (crate::scene::POWER_LEVELS, Some("")), demotion);
    scene.deliver(0, &mut sketch);
    assert_eq!(scene.membership(0, &target.user), join);
    assert!(scene.shows(0, &target, demotion));
    assert_eq!(scene.detail(0)["state_resets"], json!([]));
}
