//! A member comes to the residents' state, and its timeline has what theirs have, or says that it has not.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use roomstate_certificate::marks::{Question, Span};
use roomstate_event::{EventId, Pdu, Template};
use roomstate_lab::loopback::{Network, copy_folder};
use roomstate_protocol::Timers;
use roomstate_protocol::feed::updates::Update;
use roomstate_room::Position;
use serde_json::{Value, json};

use crate::federating::{import, metric, through};
use crate::forging::{Forger, Lies, Way};
use crate::harness::{Node, eventually, resolve};
use crate::joining::last_status;
use crate::members::{Harbor, Reader, event_id};
use crate::redacting::{SECRET, disk_has_secret, has_secret};
use crate::rogue::{Cast, Rogue, room_of};
use crate::scene::{Player, Scene, Sketch};
use crate::sending::patiently;
use crate::settling::not_now;
use crate::unmerged::join_as_member;

fn state(scene: &Scene, node: &Node) -> Value {
    node.get(&scene.path("state?inline=false")).json
}

/// Waits until the member has the first resident's state, and knows of no gap.
fn until_in_step(scene: &Scene, member: &Node) {
    eventually(|| {
        let (ours, theirs) = (state(scene, member), state(scene, &scene.residents[0]));
        ours["heads"].is_array()
            && ours["heads"] == theirs["heads"]
            && ours["member"]["has_gap"] == false
    });
}

/// Has a player say more than one update holds, so that all before it comes in a gap.
fn fill_a_frame(sketch: &mut Sketch, player: &Player, parent: EventId) -> EventId {
    let content = json!({"body": "x".repeat(50_000)});
    (0..7).fold(parent, |last, _| {
        sketch.write(player, &[last], ("m.room.message", None), content.clone())
    })
}

#[test]
fn redactions_that_cite_no_power_levels_do_not_cost_a_member_a_request_each() {
    const REDACTIONS: usize = 150;
    let scene = Scene::new(3);
    let player = scene.add_player();
    scene.converge();
    let (member, mut reader) = (join_as_member(&scene), Reader::new(&scene.room_id));
    let said = scene.say(0);
    reader.until(&member, &said.to_string());
    let membership = scene.membership(0, &player.user);
    let mut template = Template {
        room_id: scene.room_id.clone(),
        sender: player.user.clone(),
        event_type: "m.room.redaction".into(),
        content: json!({"redacts": said}).to_string(),
        prev_events: vec![said],
        auth_events: vec![serde_json::from_value(membership).unwrap()],
        origin_server_ts: roomstate_federation::now_ms(),
        ..Template::default()
    };
    let (version, key) = (roomstate_event::RoomVersion::V12, player.server.client.signing_key());
    let redactions = Vec::from_iter((0..REDACTIONS).map(|_| {
        let redaction = template.build(version).unwrap().sign(key);
        template.prev_events = vec![redaction.id()];
        redaction
    }));
    import(&scene.residents[0], &redactions);
    scene.converge();
    until_in_step(&scene, &member);
    let answered = |endpoint: &str| {
        let name = format!(r#"/{endpoint}",status="200""#);
        scene.residents.iter().map(|it| metric(it, &name)).sum::<u64>()
    };
    let pages = answered("marked") + answered("events");
    assert!(answered("updates") > 0 && pages < REDACTIONS as u64 / 2, "{pages} pages");
}

#[test]
fn a_member_gets_the_state_of_a_quiet_room_with_more_forward_extremities_than_a_feed_has_heads() {
    let scene = Scene::new(3);
    let (member, mut player) = (join_as_member(&scene), scene.add_player());
    scene.converge();
    let mut sketch = scene.sketch(0);
    let fork = sketch.head();
    for number in 0..70 {
        player.user = format!("@user{number}:{}", player.server.name);
        sketch.set_membership(&player, fork, &player.user, "join");
    }
    scene.deliver(0, &mut sketch);
    until_in_step(&scene, &member);
    assert_eq!(state(&scene, &member)["unmerged"], 0);
}

#[test]
fn dummy_events_end_when_the_last_member_has_gone() {
    let scene = Scene::new(3);
    let (mut member, player) = (join_as_member(&scene), scene.add_player());
    scene.converge();
    let mut sketch = scene.sketch(0);
    sketch.siblings(&player, sketch.head(), 12_000);
    scene.deliver(0, &mut sketch);
    let heads = || state(&scene, &scene.residents[0])["heads"].as_array().map(Vec::len);
    eventually(|| heads().is_some_and(|it| it < 12_000));
    member.kill();
    eventually(|| {
        let before = heads();
        std::thread::sleep(Duration::from_secs(5));
        before.is_some() && heads() == before
    });
    eventually(|| heads() > Some(19));
}

#[test]
fn a_resident_that_may_not_send_messages_leaves_a_crowd_unmerged_and_undoes_no_kick() {
    let scene = Scene::new(1);
    let (moderator, user) = (scene.add_player(), format!("@plain:{}", scene.residents[0].name));
    let join = json!({"user_id": user, "sender": user, "membership": "join"});
    assert_eq!(scene.residents[0].in_room(&scene.room_id, "membership", join).status, 200);
    let levels = json!({"users": {&moderator.user: 50}, "events_default": 50});
    scene.send(0, "m.room.power_levels", Some(""), levels);
    let fork = scene.set_membership(0, &scene.admin(0), "leave");
    let mut sketch = scene.sketch(0);
    sketch.siblings(&moderator, fork, 30);
    scene.deliver(0, &mut sketch);
    let kick = sketch.set_membership(&moderator, fork, &user, "leave");

    let began = Instant::now();
    while began.elapsed() < 3 * *Timers::DEFAULT.parents.merge_quiet_period.end() {
        ask_as_feeder(&scene, &moderator, fork);
        std::thread::sleep(Duration::from_secs(1));
    }
    scene.deliver(0, &mut sketch);
    eventually(|| scene.membership(0, &user) == json!(kick));
}

/// Asks the first resident to witness a feed, so that it takes a member to depend on it.
fn ask_as_feeder(scene: &Scene, player: &Player, head: EventId) {
    let (create, heads) = (scene.room_id.replace('!', "$").parse().unwrap(), vec![head]);
    let question = Question { create, heads, bases: vec![], span: Span::ALL, events: vec![] };
    let request = player.server.client.post(&scene.residents[0].name, scene.remote_path("marks"));
    let _ = player.server.fetch(request.bytes(question.to_bytes()));
}

#[test]
fn the_creator_sends_dummy_events_although_another_server_has_sent_its_join() {
    let scene = Scene::new(1);
    let (player, mut sketch) = (scene.add_player(), scene.sketch(0));
    let (head, create) = (sketch.head(), sketch.room.id_at(Position::FIRST));
    let forged = sketch.set_membership(&player, create, &scene.admin(0), "join");
    let fork = sketch.write(&player, &[head, forged], ("m.room.message", None), json!({}));
    sketch.siblings(&player, fork, 30);
    scene.deliver(0, &mut sketch);
    assert_eq!(scene.membership(0, &scene.admin(0)), json!(forged));

    eventually(|| {
        ask_as_feeder(&scene, &player, fork);
        state(&scene, &scene.residents[0])["heads"].as_array().is_some_and(|it| it.len() < 30)
    });
    assert_eq!(scene.membership(0, &scene.admin(0)), json!(forged));
}

#[test]
fn a_member_says_how_many_forward_extremities_its_heads_leave_out() {
    let scene = Scene::new(4);
    let (member, player) = (join_as_member(&scene), scene.add_player());
    scene.converge();
    // Only the player may speak, so no resident can merge.
    let levels = json!({"users": {&player.user: 50}, "events_default": 50});
    scene.send(0, "m.room.power_levels", Some(""), levels);
    scene.set_membership(0, &scene.admin(0), "leave");
    let mut sketch = scene.sketch(0);
    sketch.siblings(&player, sketch.head(), 30);
    scene.deliver(1, &mut sketch);
    eventually(|| state(&scene, &member)["unmerged"] == 11);
    let answer = state(&scene, &member);
    assert!(answer["member"]["stale"] == true && answer["caught_up"] == false, "{answer}");
}

/// A member that has a message of the admin's, and a player who may try to redact it.
struct Redacting {
    scene: Scene,
    member: Node,
    player: Player,
    message: EventId,
}

impl Redacting {
    fn by_player_with(level: u32) -> Self {
        let scene = Scene::new(3);
        let (member, player) = (join_as_member(&scene), scene.add_player());
        scene.converge();
        scene.set_power(0, json!({&player.user: level}));
        let body = json!({"body": SECRET});
        let message = scene.send(0, "m.room.message", None, body);
        Reader::new(&scene.room_id).until(&member, &message.to_string());
        Self { scene, member, player, message }
    }

    /// Delivers a redaction that builds on the message alone.
    fn redact(&self, state_key: Option<&str>, is_in_gap: bool) {
        let (mut sketch, content) = (self.scene.sketch(0), json!({"redacts": self.message}));
        let kind = ("m.room.redaction", state_key);
        let redaction = sketch.write(&self.player, &[self.message], kind, content);
        if is_in_gap {
            fill_a_frame(&mut sketch, &self.player, redaction);
        }
        self.scene.deliver(0, &mut sketch);
    }

    #[track_caller]
    fn assert_both_keep_it(&self, is_kept: bool) {
        self.scene.say(0);
        until_in_step(&self.scene, &self.member);
        let path = self.scene.path(&format!("events/{}", self.message));
        let keeps = |node: &Node| has_secret(&node.get(&path).bytes);
        assert_eq!([&self.scene.residents[0], &self.member].map(keeps), [is_kept; 2]);
    }
}

#[test]
fn a_member_obeys_a_moderator_who_has_lost_that_rank_since() {
    for is_in_gap in [false, true] {
        let mut it = Redacting::by_player_with(50);
        it.member.kill();
        it.redact(None, is_in_gap);
        match is_in_gap {
            false => it.scene.set_power(0, json!({})),
            true => it.scene.set_membership(0, &it.player.user, "leave"),
        };
        it.scene.converge();
        it.member.start();
        it.assert_both_keep_it(false);
    }
}

#[test]
fn a_member_that_becomes_a_resident_still_obeys_a_redaction_that_crossed_its_sender_s_leave() {
    let Redacting { scene, member, player, message } = &Redacting::by_player_with(50);
    let (mut sketch, content) = (scene.sketch(0), json!({"redacts": message}));
    let whole = sketch.room.event(message).unwrap().unwrap();
    let redaction = sketch.write(player, &[*message], ("m.room.redaction", None), content);
    scene.deliver(0, &mut sketch);
    Reader::new(&scene.room_id).until(member, &redaction.to_string());
    sketch.set_membership(player, *message, &player.user, "leave");
    scene.deliver(0, &mut sketch);
    scene.converge();

    let via = [&scene.residents[0].name];
    let join = json!({"user": member.user("new"), "via": via, "until": "resident"});
    assert_eq!(last_status(&member.in_room(&scene.room_id, "join", join))["stage"], "resident");
    member.save(&[whole]);
    let reply = member.get(&scene.path(&format!("events/{message}")));
    assert!(reply.status == 200 && !has_secret(&reply.bytes), "{}", reply.json);
    eventually(|| !disk_has_secret(member));
}

#[test]
fn an_erasure_outlasts_a_member_s_timeline() {
    check_lasting_erasure(|scene, mut member| {
        member.kill();
        let member = member.with("--set", "limits.timeline_events=8").started();
        (0..10).for_each(|_| drop(until_entry(scene, &member, scene.say(0))));
        member
    });
}

#[test]
fn an_erasure_outlasts_a_membership() {
    check_lasting_erasure(|scene, member| {
        scene.set_membership(0, &member.user("new"), "leave");
        scene.converge();
        eventually(|| member.get(&scene.path("timeline")).json["member"]["removed"] == true);
        member
    });
}

#[test]
fn an_erasure_reaches_a_room_that_no_member_hands_over_to() {
    check_lasting_erasure(|scene, member| {
        let join = scene.path("join");
        assert_eq!(member.try_request("DELETE", &join, &[], "").unwrap().status, 200);
        member
    });
}

/// A member obeys a redaction that crosses its sender's leave. After `go_on` it becomes a resident.
fn check_lasting_erasure(go_on: impl Fn(&Scene, Node) -> Node) {
    let Redacting { scene, member, player, message } = Redacting::by_player_with(50);
    let (mut sketch, content) = (scene.sketch(0), json!({"redacts": message}));
    let whole = sketch.room.event(&message).unwrap().unwrap();
    let redaction = sketch.write(&player, &[message], ("m.room.redaction", None), content);
    scene.deliver(0, &mut sketch);
    Reader::new(&scene.room_id).until(&member, &redaction.to_string());
    sketch.set_membership(&player, message, &player.user, "leave");
    scene.deliver(0, &mut sketch);
    scene.converge();

    let (member, via) = (go_on(&scene, member), [&scene.residents[0].name]);
    let join = json!({"user": member.user("new"), "via": via, "until": "resident"});
    assert_eq!(last_status(&member.in_room(&scene.room_id, "join", join))["stage"], "resident");
    member.save(&[whole]);
    let reply = member.get(&scene.path(&format!("events/{message}")));
    assert!(reply.status == 200 && !has_secret(&reply.bytes), "{}", reply.json);
}

#[test]
fn a_member_ignores_the_redaction_of_a_user_who_has_been_promoted_since() {
    let mut it = Redacting::by_player_with(0);
    it.member.kill();
    it.redact(None, false);
    it.scene.set_power(0, json!({&it.player.user: 50}));
    it.scene.converge();
    it.member.start();
    it.assert_both_keep_it(true);
}

#[test]
fn a_member_ignores_a_former_moderator_s_backdated_redaction() {
    for (is_kicked, state_key, is_in_gap) in
        [(true, Some(""), false), (false, None, false), (false, None, true)]
    {
        let it = Redacting::by_player_with(50);
        match is_kicked {
            true => it.scene.set_membership(0, &it.player.user, "leave"),
            false => it.scene.set_power(0, json!({})),
        };
        until_in_step(&it.scene, &it.member);
        it.redact(state_key, is_in_gap);
        it.assert_both_keep_it(true);
    }
}

#[test]
fn a_removed_member_s_timeline_is_whole_up_to_the_removal() {
    let mut it = Redacting::by_player_with(50);
    let mut reader = Reader::new(&it.scene.room_id);
    reader.until(&it.member, &it.message.to_string());
    it.member.kill();
    it.redact(None, true);
    let kick = it.scene.set_membership(0, &it.member.user("new"), "leave");
    it.scene.converge();
    it.member.start();

    reader.until(&it.member, &kick.to_string());
    let timeline = || it.member.get(&it.scene.path("timeline?limit=500"));
    eventually(|| timeline().json["member"]["has_gap"] == false);
    let timeline = timeline();
    assert_eq!(timeline.json["member"]["removed"], true);
    assert_eq!(timeline.json["events"].to_string().matches(&"x".repeat(50_000)).count(), 7);
    assert!(!has_secret(&timeline.bytes));
}

#[test]
fn a_removal_that_passes_over_a_ban_a_kick_or_a_mute_brings_no_message_that_evades_it() {
    for (restriction, is_in_gap) in
        [("ban", false), ("ban", true), ("leave", false), ("mute", false)]
    {
        let scene = Scene::new(3);
        let mut member = join_as_member(&scene);
        let (troll, moderator) = (scene.add_player(), scene.add_player());
        scene.converge();
        scene.set_power(0, json!({&moderator.user: 50}));
        let mut sketch = scene.sketch(0);
        let restricted = match restriction {
            "mute" => scene.set_power(0, json!({&moderator.user: 50, &troll.user: -1})),
            membership => scene.set_membership(0, &troll.user, membership),
        };
        Reader::new(&scene.room_id).until(&member, &restricted.to_string());
        member.kill();
        let evading = sketch.messages(&troll, sketch.head(), 1);
        let allowed = sketch.messages(&moderator, evading, 1);
        let last = if is_in_gap { fill_a_frame(&mut sketch, &moderator, allowed) } else { allowed };
        sketch.set_membership(&moderator, last, &member.user("new"), "ban");
        scene.deliver(0, &mut sketch);
        scene.converge();
        member.start();

        let is_hidden = |id: EventId| {
            let page = member.get(&scene.path("timeline?limit=500&all=true")).json;
            page["events"].as_array()?.iter().find(|it| it["event_id"] == json!(id))?["hidden"]
                .as_bool()
        };
        eventually(|| is_hidden(evading).is_some() && is_hidden(allowed).is_some());
        assert_eq!([evading, allowed].map(is_hidden), [Some(true), Some(false)], "{restriction}");
    }
}

/// An entry of a member's timeline, once it has come.
fn until_entry(scene: &Scene, member: &Node, id: EventId) -> Value {
    let entry = || {
        let page = member.get(&scene.path("timeline?limit=500&all=true")).json;
        page["events"].as_array()?.iter().find(|it| it["event_id"] == json!(id)).cloned()
    };
    eventually(|| entry().is_some());
    entry().unwrap()
}

#[test]
fn a_removed_member_judges_by_the_resolution_of_its_own_state_with_that_of_its_removal() {
    for is_in_gap in [false, true] {
        let scene = Scene::new(3);
        let mut member = join_as_member(&scene);
        let [knocker, demoted, freed, deputy, moderator] = [(); 5].map(|()| scene.add_player());
        scene.converge();
        let levels = |demoted_to: u32, deputy_to: u32| json!({&moderator.user: 100, &demoted.user: demoted_to, &deputy.user: deputy_to});
        scene.set_power(0, levels(50, 50));
        let victims = [(); 2].map(|()| scene.say(0));
        let fork = scene.set_join_rule("knock");
        let mut branch = scene.sketch(0);

        let kick = scene.set_membership(0, &knocker.user, "leave");
        let mut sketch = scene.sketch(0);
        let knock = sketch.set_membership(&knocker, kick, &knocker.user, "knock");
        let ban = sketch.set_membership(&deputy, knock, &freed.user, "ban");
        let set_levels = |sketch: &mut Sketch, parent, users: Value| {
            let key = ("m.room.power_levels", Some(""));
            sketch.write(&moderator, &[parent], key, json!({"users": users}))
        };
        // The deputy is demoted on the other branch, which undoes that ban.
        let mut last = set_levels(&mut branch, fork, levels(50, 0));
        scene.deliver(0, &mut sketch);
        until_entry(&scene, &member, ban);
        let demotion = set_levels(&mut sketch, ban, levels(0, 0));
        scene.deliver(0, &mut sketch);
        until_entry(&scene, &member, demotion);
        until_in_step(&scene, &member);
        member.kill();

        for (player, victim) in [&demoted, &moderator].into_iter().zip(victims) {
            let redacts = json!({"redacts": victim});
            last = branch.write(player, &[last], ("m.room.redaction", None), redacts);
        }
        let evading = branch.messages(&knocker, last, 1);
        let allowed = branch.messages(&freed, evading, 1);
        last = if is_in_gap { fill_a_frame(&mut branch, &moderator, allowed) } else { allowed };
        branch.set_membership(&moderator, last, &member.user("new"), "ban");
        scene.deliver(0, &mut branch);
        scene.converge();
        member.start();

        let field = |id, name: &str| until_entry(&scene, &member, id)[name].take();
        assert_eq!([evading, allowed].map(|id| field(id, "hidden")), [true, false]);
        eventually(|| field(victims[1], "redacted") == true);
        assert_eq!(field(victims[0], "redacted"), false);
    }
}

#[test]
fn a_ban_that_has_left_the_timeline_still_hides_messages_in_the_last_page() {
    let scene = Scene::new(3);
    let (troll, moderator) = (scene.add_player(), scene.add_player());
    scene.converge();
    scene.set_power(0, json!({&moderator.user: 50}));
    let mut member = join_as_member(&scene);
    until_in_step(&scene, &member);
    member.kill();
    let mut member = member.with("--set", "limits.timeline_events=8").started();
    let mut sketch = scene.sketch(0);
    until_entry(&scene, &member, scene.set_membership(0, &troll.user, "ban"));
    (0..10).for_each(|_| drop(until_entry(&scene, &member, scene.say(0))));
    member.kill();
    let evading = sketch.messages(&troll, sketch.head(), 1);
    sketch.set_membership(&moderator, evading, &member.user("new"), "ban");
    scene.deliver(0, &mut sketch);
    scene.converge();
    member.start();
    assert_eq!(until_entry(&scene, &member, evading)["hidden"], true);
}

#[test]
fn after_a_new_join_an_old_token_is_limited_and_state_that_was_redacted_meanwhile_is_gone() {
    let scene = Scene::new(3);
    let topic = scene.send(0, "m.room.topic", Some(""), json!({"topic": SECRET}));
    let member = join_as_member(&scene);
    let via = [&scene.residents[0].name];
    let join = json!({"user": member.user("new"), "via": via, "until": "whole_state"});
    let join = || last_status(&member.in_room(&scene.room_id, "join", join.clone()));
    until_in_step(&scene, &member);
    join();
    eventually(|| member.path("data/states").read_dir().is_ok_and(|mut it| it.next().is_some()));
    scene.set_membership(0, &member.user("new"), "leave");
    eventually(|| member.get(&scene.path("join")).json["withdrawn"] == "removed");
    let token = member.get(&scene.path("timeline")).json["next"].take();
    scene.send(0, "m.room.redaction", None, json!({"redacts": topic}));
    scene.converge();

    join();
    until_in_step(&scene, &member);
    let from = scene.path(&format!("timeline?from={}", token.as_str().unwrap()));
    assert_eq!(member.get(&from).json["limited"], true);
    assert!(!has_secret(&member.get(&scene.path("entry?type=m.room.topic")).bytes));
}

#[test]
fn state_that_was_redacted_in_a_gap_too_large_to_fill_is_fetched_anew() {
    let scene = Scene::new(3);
    let topic = scene.send(0, "m.room.topic", Some(""), json!({"topic": SECRET}));
    let (mut member, player) = (join_as_member(&scene), scene.add_player());
    let via = [&scene.residents[0].name];
    let join = json!({"user": member.user("new"), "via": via, "until": "whole_state"});
    last_status(&member.in_room(&scene.room_id, "join", join));
    until_in_step(&scene, &member);
    member.kill();
    let redaction = scene.send(0, "m.room.redaction", None, json!({"redacts": topic}));
    let mut sketch = scene.sketch(0);
    sketch.messages(&player, redaction, 45_000);
    let events = sketch.take_unsent();
    scene.residents.iter().for_each(|resident| import(resident, &events));
    member.start();
    until_in_step(&scene, &member);
    for endpoint in ["entry", "join/state"] {
        eventually(|| {
            let answer = member.get(&scene.path(&format!("{endpoint}?type=m.room.topic")));
            answer.status == 200 && !has_secret(&answer.bytes)
        });
    }
    eventually(|| !disk_has_secret(&member));
}

#[test]
fn a_token_outlasts_restarts_and_is_limited_once_its_events_are_lost_with_a_disk() {
    let harbor = Harbor::new(4, "12");
    let (mut member, mut reader) = (harbor.member(), harbor.reader());
    reader.until(&member, &harbor.alice_says("first"));
    member.kill();
    copy_folder(&member.path("data"), &member.path("copy")).unwrap();
    member.start();
    reader.until(&member, &harbor.alice_says("second"));
    let token = harbor.get(&member, "timeline")["next"].take();

    member.kill();
    std::fs::remove_dir_all(member.path("data")).unwrap();
    std::fs::rename(member.path("copy"), member.path("data")).unwrap();
    member.start();
    harbor.reader().until(&member, &harbor.alice_says("third"));
    let from = format!("timeline?from={}", token.as_str().unwrap());
    assert_eq!(harbor.get(&member, &from)["limited"], true);
}

#[test]
fn scrolling_back_through_a_wide_fork_loses_nothing() {
    let scene = Scene::new(3);
    let player = scene.add_player();
    scene.converge();
    let mut sketch = scene.sketch(0);
    let fork = sketch.head();
    let all = Vec::from_iter((0..500).map(|number| {
        sketch.write(&player, &[fork], ("m.room.message", None), json!({"number": number}))
    }));
    let mut tips = all.clone();
    while tips.len() > 1 {
        let merge = |it: &[EventId]| sketch.write(&player, it, ("m.room.message", None), json!({}));
        tips = tips.chunks(20).map(merge).collect();
    }
    scene.deliver(0, &mut sketch);
    scene.converge();
    let mut member = join_as_member(&scene);
    until_in_step(&scene, &member);

    let page_after = |node: &Node, page: &Value| {
        let from = page["next"].as_str().map_or(String::new(), |next| format!("&from={next}"));
        node.get(&scene.path(&format!("messages?limit=30{from}"))).json
    };
    let mut pages = vec![Value::Null];
    (0..8).for_each(|number| pages.push(page_after(&member, &pages[number])));
    member.kill();
    member.start();
    until_in_step(&scene, &member);
    // Last first, since each page gives the next token anew. Another resident may answer, in another order.
    while pages.len() > 1 {
        let mut read = pages[1..].to_vec();
        while read[read.len() - 1]["next"].is_string() {
            read.push(page_after(&member, &read[read.len() - 1]));
        }
        let seen = read.iter().flat_map(|it| it["events"].as_array().unwrap());
        let seen = Vec::from_iter(seen.map(|it| it["event_id"].as_str().unwrap()));
        let is_there_once = |id: String| seen.iter().filter(|it| **it == id).count() == 1;
        assert!(all.iter().map(ToString::to_string).all(is_there_once));
        pages.pop();
    }

    for node in [&scene.residents[0], &member] {
        let (mut query, mut seen) = (Some("limit=30".to_owned()), Vec::new());
        while let Some(page) = query.map(|it| node.get(&scene.path(&format!("messages?{it}"))).json)
        {
            seen.extend(page["events"].as_array().unwrap().iter().map(|it| it["event_id"].clone()));
            query = page["next"].as_str().map(|next| format!("limit=30&from={next}"));
        }
        assert!(all.iter().all(|id| seen.iter().filter(|it| **it == json!(id)).count() == 1));
    }
}

#[test]
fn a_witness_that_joins_the_room_after_a_feed_has_begun_stands_in_for_another() {
    let mut scene = Scene::new(4);
    scene.set_membership(3, &scene.admin(3), "leave");
    scene.converge_among(&[0, 1, 2]);
    let member = join_as_member(&scene);
    until_in_step(&scene, &member);
    let late = scene.residents.remove(3);
    eventually(|| late.get(&scene.path("join")).json["withdrawn"] == "left");
    scene.join_as_resident(late, 0);
    scene.converge();
    scene.residents[2].kill();
    Reader::new(&scene.room_id).until(&member, &scene.say(0).to_string());
}

/// A member that has been down while a user has said more than an update holds.
pub struct Gapped {
    pub cast: Cast,
    pub member: Node,
    _network: Network,
    pub reader: Reader,
    said: Vec<String>,
}

impl Gapped {
    /// `prepare` is given each resident that the member can reach, before the member starts again.
    fn new(prepare: impl Fn(&Rogue)) -> Self {
        Self::after(|_| Vec::new(), |rogue, _| prepare(rogue)).0
    }

    /// The same, with the events of `write` at the bottom of the gap.
    pub fn after(
        write: impl FnOnce(&Cast) -> Vec<EventId>,
        prepare: impl Fn(&Rogue, &[EventId]),
    ) -> (Self, Vec<EventId>) {
        let cast = Cast::new(room_of(20), 1, &[None, None, None]);
        let host = &cast.honest[0];
        let join = json!({"user_id": host.user("ada"), "membership": "join"}).to_string();
        assert_eq!(host.post(&cast.path("membership"), &join).status, 200);
        let network = Network::new(|_, _| Duration::ZERO).unwrap();
        let witnesses = cast.rogues[1..].iter();
        let member = witnesses.fold(Node::new(), |node, it| node.with("--witness", &it.name));
        let mut member = through(&network, member.with_keys(&cast.room.servers.keys())).started();
        network.split([host.name.as_str()]);
        let join = cast.join(&member, &[&cast.rogues[0].name], "verified")["event_id"].take();
        let mut reader = Reader::new(&cast.room.manifest.room_id);
        reader.until(&member, join.as_str().unwrap());
        member.kill();
        let written = write(&cast);
        let content = json!({"body": "x".repeat(50_000)});
        let message =
            json!({"sender": host.user("ada"), "type": "m.room.message", "content": content});
        let say = |_| event_id(&host.post(&cast.path("send"), &message.to_string()));
        let said = Vec::from_iter((0..10).map(say));
        let all = cast.room.events.len() + 12 + written.len();
        eventually(|| {
            cast.rogues.iter().all(|it| it.server().rooms()[0].summary().resolved >= all)
        });
        cast.rogues.iter().for_each(|rogue| rogue.script.start_over());
        cast.rogues.iter().for_each(|rogue| prepare(rogue, &written));
        let mut it = Self { cast, member, _network: network, reader, said };
        it.member.start();
        eventually(|| it.pages_asked() > 0);
        (it, written)
    }

    /// Has the room's creator ban a user without building on anything that was said.
    fn ban_on_a_branch_of_its_own(&self, user: &str) -> EventId {
        let (create, mut room) = (&self.cast.room.events[0], resolve(&self.cast.room.events));
        let mut ban = Template {
            room_id: create.room_id().into(),
            sender: create.sender().into(),
            event_type: "m.room.member".into(),
            state_key: Some(user.into()),
            content: json!({"membership": "ban"}).to_string(),
            prev_events: room.heads(),
            origin_server_ts: roomstate_federation::now_ms(),
            ..Template::default()
        };
        let state = room.state_after(&ban.prev_events).unwrap();
        ban.auth_events = room.auth_events_for(state, &ban.build(create.version()).unwrap());
        let keys = self.cast.room.servers.signing_keys();
        let key = keys.iter().find(|key| *key.server() == *create.origin()).unwrap();
        let ban = ban.build(create.version()).unwrap().sign(key);
        self.cast.honest[0].save(std::slice::from_ref(&ban));
        ban.id()
    }

    fn pages_asked(&self) -> usize {
        let asked = self.cast.rogues.iter().flat_map(|rogue| rogue.script.asked("marked"));
        asked.filter(|it| Way::of(it) == Some(Way::Page)).count()
    }

    pub fn has_gap(&self) -> bool {
        self.member.get(&self.cast.path("timeline?limit=1")).json["member"]["has_gap"] == true
    }
}

/// What a page lists, and all that its base leads to.
fn history(forger: &Forger, page: &Update) -> Vec<EventId> {
    let (question, mut old) = (&page.shared.question, page.clone());
    (old.shared.question.heads, old.shared.question.bases) =
        (question.bases[0].clone(), vec![vec![]]);
    forger
        .added(&old)
        .iter()
        .map(|it| it.id)
        .chain(question.events.iter().map(|it| it.id))
        .collect()
}

#[test]
fn no_resident_can_end_a_gap_early_or_fill_it_with_history() {
    let forgeries: [fn(&Forger, &mut Update); 3] = [
        |forger, page| {
            page.shared.question.span.from = None;
            forger.relist(page, []);
        },
        |forger, page| {
            let history = history(forger, page);
            forger.relist(page, history);
        },
        |forger, page| {
            let (history, question) = (history(forger, page), &mut page.shared.question);
            question.bases = vec![vec![question.create]];
            forger.relist(page, history);
        },
    ];
    for forge in forgeries {
        let lies = Lies::default();
        let mut it = Gapped::new(|rogue| lies.in_updates(rogue, &[Way::Page], forge));
        eventually(|| lies.count() >= 8 || !it.has_gap());
        assert_ne!(lies.count(), 0);
        it.cast.rogues.iter().for_each(|rogue| rogue.script.start_over());
        eventually(|| !it.has_gap());
        it.said.iter().for_each(|id| it.reader.until(&it.member, id));
        let timeline =
            it.member.get(&it.cast.path("timeline?limit=500")).json["events"].to_string();
        assert!(!timeline.contains("m.room.create"));
    }
}

#[test]
fn a_page_that_a_ban_overtakes_shows_none_of_the_banned_user_s_messages() {
    let is_held_up = Arc::new(AtomicBool::new(true));
    let mut it = Gapped::new(|rogue| {
        let is_held_up = is_held_up.clone();
        rogue.on("marked", move |exchange| {
            let is_held_up = is_held_up.clone();
            exchange.changed(async move |_| {
                while is_held_up.load(Ordering::Relaxed) {
                    tokio::time::sleep(Duration::from_millis(10)).await;
                }
            })
        });
    });
    let ada = it.cast.honest[0].user("ada");
    let ban = it.ban_on_a_branch_of_its_own(&ada);
    it.reader.until(&it.member, &ban.to_string());
    is_held_up.store(false, Ordering::Relaxed);
    eventually(|| !it.has_gap());
    let timeline = it.member.get(&it.cast.path("timeline?limit=500")).json["events"].to_string();
    assert!(!timeline.contains(&format!(r#""event_id":"{}""#, it.said[0])));
}

/// Has the room's creator send so many messages side by side.
fn side_by_side(cast: &Cast, count: usize) -> Vec<EventId> {
    let export = String::from_utf8(cast.honest[0].get(&cast.path("export")).bytes).unwrap();
    let create = &cast.room.events[0];
    let parse = |line: &str| Pdu::parse(line.as_bytes(), create.version()).unwrap();
    let mut room = resolve(&Vec::from_iter(export.lines().map(parse)));
    let mut template = Template {
        room_id: create.room_id().into(),
        sender: create.sender().into(),
        event_type: "m.room.message".into(),
        content: "{}".into(),
        prev_events: room.heads(),
        origin_server_ts: roomstate_federation::now_ms(),
        ..Template::default()
    };
    let state = room.state_after(&template.prev_events).unwrap();
    template.auth_events = room.auth_events_for(state, &template.build(create.version()).unwrap());
    let keys = cast.room.servers.signing_keys();
    let key = keys.iter().find(|key| *key.server() == *create.origin()).unwrap();
    let events = (0..count).map(|number| {
        template.content = json!({"body": "side by side", "number": number}).to_string();
        template.build(create.version()).unwrap().sign(key)
    });
    let events = Vec::from_iter(events);
    cast.honest[0].save(&events);
    events.iter().map(Pdu::id).collect()
}

#[test]
fn a_feeder_cannot_show_events_again_that_have_left_the_timeline() {
    let cast = Cast::new(room_of(20), 1, &[None]);
    let (feeder, room_id) = (&cast.rogues[0], &cast.room.manifest.room_id);
    let (recorded, replays) =
        (Arc::new(Mutex::new(Vec::<Update>::new())), Arc::new(AtomicBool::new(false)));
    let (lies, shared) = (Lies::default(), (recorded.clone(), replays.clone()));
    lies.in_updates(feeder, &[Way::Feed], move |forger, update| {
        let ((recorded, replays), marks) = (&shared, &update.shared.own.answer.marks);
        if !replays.load(Ordering::Relaxed) {
            let has_loose = marks.iter().flatten().any(|it| !it.is_in);
            return recorded.lock().extend(has_loose.then(|| update.clone()));
        }
        // First it lists all their events in a new question, and then it repeats the first of those updates.
        let mut recorded = recorded.lock();
        match recorded.len() {
            0 => {}
            1 => *update = recorded.remove(0),
            _ => {
                let listed =
                    recorded.iter().chain([&*update]).flat_map(|it| &it.shared.question.events);
                let list = Vec::from_iter(listed.map(|it| it.id));
                recorded.truncate(1);
                forger.relist(update, list);
            }
        }
    });
    let member = Node::new().with("--witness", &cast.honest[0].name);
    let member = member.with("--set", "limits.timeline_events=220");
    let member = member.with_keys(&cast.room.servers.keys()).started();
    cast.join(&member, &[&feeder.name], "verified");
    let message = json!({"sender": member.user("new"), "type": "m.room.message", "content": {}});
    let say = || event_id(&patiently(|| member.post(&cast.path("send"), &message.to_string())));
    let heads = |node: &Node| node.get(&cast.path("state?inline=false")).json["heads"].take();
    let mut reader = Reader::new(room_id);
    reader.until(&member, &say());
    side_by_side(&cast, 200).iter().for_each(|id| reader.until(&member, &id.to_string()));
    // Most of them leave the timeline before they are merged.
    for _ in 0..5 {
        reader.until(&member, &Vec::from_iter((0..50).map(|_| say()))[49]);
    }
    eventually(|| {
        reader.until(&member, &say());
        heads(&cast.honest[0]).as_array().is_some_and(|heads| heads.len() == 1)
    });
    eventually(|| member.get(&cast.path("state")).json["member"]["has_gap"] == false);
    reader.until(&member, &say());
    assert_eq!(reader.bodies().len(), 200);

    let first = recorded.lock()[0].clone();
    recorded.lock().push(first);
    replays.store(true, Ordering::Relaxed);
    eventually(|| lies.count() == 2);
    reader.until(&member, &say());
    assert_eq!(reader.bodies().len(), 200);
}

#[test]
fn a_member_whose_witness_falls_silent_right_after_telling_of_a_kick_still_shows_that_kick() {
    let cast = Cast::new(room_of(20), 1, &[None]);
    let witness = &cast.rogues[0];
    let member = cast.newcomer(&[&witness.name], 1);
    cast.join(&member, &[&cast.honest[0].name], "verified");
    eventually(|| member.get(&cast.path("state")).json["member"]["unconfirmed"] == 0);
    let (has_told, refused) = (Arc::new(AtomicBool::new(false)), Arc::new(AtomicBool::new(false)));
    for endpoint in ["place", "statement", "marks"] {
        let shared = (has_told.clone(), refused.clone());
        witness.on(endpoint, move |exchange| {
            let (has_told, refused) = shared.clone();
            async move {
                if has_told.load(Ordering::Relaxed) {
                    refused.fetch_or(endpoint == "place", Ordering::Relaxed);
                    return not_now();
                }
                let note = async |bytes: &mut Vec<u8>| {
                    has_told.fetch_or(bytes.starts_with(br#"{"removed""#), Ordering::Relaxed);
                };
                exchange.changed(note).await
            }
        });
    }
    let kick = cast.set_entry("m.room.member", &member.user("new"), json!({"membership": "leave"}));
    eventually(|| refused.load(Ordering::Relaxed));

    witness.script.start_over();
    eventually(|| !member.get(&cast.path("join")).json["withdrawn"].is_null());
    assert_eq!(member.get(&cast.path("join")).json["withdrawn"], "removed");
    Reader::new(&cast.room.manifest.room_id).until(&member, &kick.to_string());
}
