//! No timeline shows a message that evades a ban, a kick or a mute, and replicas obey the same
//! redactions.

use roomstate_event::EventId;
use serde_json::{Value, json};

use crate::abusing::export;
use crate::harness::{Node, eventually};
use crate::members::Reader;
use crate::scene::{MEMBER, POWER_LEVELS, Player, Scene, Sketch};
use crate::unmerged::join_as_member;

/// More messages than a resident judges as new, or than make a branch far.
const MANY: usize = 1100;

fn newest_token(scene: &Scene, node: &Node) -> String {
    node.get(&scene.path("timeline")).json["next"].as_str().unwrap().into()
}

/// How many of a player's messages are shown, from the first page of an endpoint to its last.
fn shown(scene: &Scene, node: &Node, player: &Player, (endpoint, from): (&str, &str)) -> usize {
    let (mut from, mut count) = (from.to_owned(), 0);
    loop {
        let query = if from.is_empty() { String::new() } else { format!("&from={from}") };
        let page = node.get(&scene.path(&format!("{endpoint}?limit=100{query}"))).json;
        let is_theirs = |it: &&Value| {
            it["event"]["sender"] == player.user && it["event"]["type"] == "m.room.message"
        };
        count += page["events"].as_array().unwrap().iter().filter(is_theirs).count();
        match page["next"].as_str() {
            Some(next) if next != from => from = next.into(),
            _ => return count,
        }
    }
}

fn await_whole_history(scene: &Scene, member: &Node, last: EventId) {
    eventually(|| {
        let state = member.get(&scene.path("state?inline=false")).json;
        state["heads"] == json!([last]) && state["member"]["has_gap"] == false
    });
}

/// Takes a player's right to talk away in one of two ways.
fn silence(scene: &Scene, player: &Player, kicks: bool) -> EventId {
    match kicks {
        true => scene.set_membership(0, &player.user, "leave"),
        false => scene.set_power(0, json!({&player.user: -1})),
    }
}

#[test]
fn a_resident_hides_a_burst_of_backdated_messages_and_shows_what_was_said_before() {
    for kicks in [true, false] {
        let scene = Scene::new(1);
        let (node, player) = (&scene.residents[0], scene.add_player());
        let (token, mut sketch) = (newest_token(&scene, node), scene.sketch(0));
        let said = sketch.messages(&player, sketch.head(), 150);
        scene.deliver(0, &mut sketch);
        silence(&scene, &player, kicks);
        sketch.messages(&player, said, 700);
        scene.deliver(0, &mut sketch);
        // These descend from the burst, and forbid it too.
        scene.send(0, MEMBER, Some(&player.user), json!({"membership": "leave", "reason": "spam"}));
        scene.send(0, POWER_LEVELS, Some(""), json!({"users": {&player.user: -2}}));
        for pages in [("timeline", token.as_str()), ("messages", "")] {
            assert_eq!(shown(&scene, node, &player, pages), 150, "{pages:?} {kicks}");
        }
    }
}

#[test]
fn a_ban_on_a_far_branch_hides_the_messages_that_it_does_not_descend_from() {
    let scene = Scene::new(1);
    let (node, [moderator, troll]) = (&scene.residents[0], [(); 2].map(|()| scene.add_player()));
    let fork = scene.set_power(0, json!({&moderator.user: 50}));
    let (token, mut sketch) = (newest_token(&scene, node), scene.sketch(0));
    sketch.messages(&troll, fork, MANY);
    scene.deliver(0, &mut sketch);
    let ban = sketch.set_membership(&moderator, fork, &troll.user, "ban");
    scene.deliver(0, &mut sketch);
    assert_eq!(scene.detail(0)["restrictions"], json!([ban]));
    for pages in [("timeline", token.as_str()), ("messages", "")] {
        assert_eq!(shown(&scene, node, &troll, pages), 0, "{pages:?}");
    }
}

#[test]
fn far_power_levels_decide_a_redaction_unless_a_kicked_admin_has_backdated_them() {
    let is_obeyed = |(before, after, is_kicked)| {
        let scene = Scene::new(1);
        let [admin, other, player] = [(); 3].map(|()| scene.add_player());
        let users = |level: u8| json!({&admin.user: 100, &other.user: 100, &player.user: level});
        let (said, fork) = (scene.say(0), scene.set_power(0, users(before)));
        let last = if is_kicked { silence(&scene, &admin, true) } else { fork };
        let mut sketch = scene.sketch(0);
        let head = sketch.messages(&player, last, MANY);
        scene.deliver(0, &mut sketch);
        // The first of these win, so the current state does not overrule the replay of the second.
        let far =
            [(&other, before), (&admin, after)].iter().fold(fork, |last, &(sender, level)| {
                sketch.write(
                    sender,
                    &[last],
                    (POWER_LEVELS, Some("")),
                    json!({"users": users(level)}),
                )
            });
        let parent = if before < after { far } else { head };
        sketch.write(&player, &[parent], ("m.room.redaction", None), json!({"redacts": said}));
        scene.deliver(0, &mut sketch);
        scene.residents[0].get(&scene.path(&format!("events/{said}"))).json["content"] == json!({})
    };
    let cases = [(0, 50, true), (50, 0, true), (0, 50, false), (50, 0, false)];
    assert_eq!(cases.map(is_obeyed), [false, true, true, false]);
}

#[test]
fn a_replica_that_had_the_kick_first_obeys_a_redaction_that_the_other_has_obeyed() {
    let network = roomstate_lab::loopback::Network::new(|_, _| std::time::Duration::ZERO).unwrap();
    let [first, second] = [(); 2].map(|()| crate::federating::through(&network, Node::new()));
    let first = first.with("--replica", &second.name).with("--set", "copies=0").started();
    let second = second.with("--replica", &first.name).with("--set", "copies=0").started();
    [&first, &second].into_iter().for_each(Node::wait_until_ready);
    let room_id = first.create_room(json!({"creator": first.user("admin")}));
    let mut scene = Scene::around(first, &room_id);
    scene.residents.push(second);
    let player = scene.add_player();
    let mut sketch = scene.sketch(0);
    let said =
        sketch.write(&player, &[sketch.head()], ("m.room.message", None), json!({"body": "a"}));
    scene.deliver(0, &mut sketch);
    scene.converge();

    network.split([scene.residents[1].name.as_str()]);
    scene.set_membership(0, &player.user, "leave");
    sketch.write(&player, &[said], ("m.room.redaction", None), json!({"redacts": said}));
    scene.deliver(1, &mut sketch);
    network.split([]);
    scene.converge();
    let is_erased =
        |node| export(node, &room_id).iter().any(|it| it.id() == said && !it.is_whole());
    eventually(|| scene.residents.iter().all(is_erased));
}

#[test]
fn a_member_hides_backdated_messages_in_a_gap_and_shows_what_was_said_before() {
    for kicks in [true, false] {
        let scene = Scene::new(3);
        let (mut member, player) = (join_as_member(&scene), scene.add_player());
        scene.converge();
        let token = newest_token(&scene, &member);
        member.kill();
        let mut sketch = scene.sketch(0);
        let say_much = |sketch: &mut Sketch, parent| {
            let content = json!({"body": "x".repeat(50_000)});
            (0..12).fold(parent, |last, _| {
                sketch.write(&player, &[last], ("m.room.message", None), content.clone())
            })
        };
        let head = sketch.head();
        let said = say_much(&mut sketch, head);
        scene.deliver(0, &mut sketch);
        silence(&scene, &player, kicks);
        say_much(&mut sketch, said);
        scene.deliver(0, &mut sketch);
        let last = scene.say(0);
        scene.converge();
        member.start();
        await_whole_history(&scene, &member, last);
        for pages in [("timeline", token.as_str()), ("messages", "")] {
            assert_eq!(shown(&scene, &member, &player, pages), 12, "{pages:?} {kicks}");
        }
    }
}

#[test]
fn a_later_ban_or_later_power_levels_do_not_make_a_member_obey_a_backdated_redaction() {
    for kicks in [true, false] {
        let scene = Scene::new(3);
        let (mut member, player) = (join_as_member(&scene), scene.add_player());
        scene.converge();
        scene.set_power(0, json!({&player.user: 50}));
        let said = scene.say(0);
        Reader::new(&scene.room_id).until(&member, &said.to_string());
        let token = newest_token(&scene, &member);
        member.kill();
        silence(&scene, &player, kicks);
        let mut sketch = scene.sketch(0);
        let redaction = ("m.room.redaction", None);
        let redaction = sketch.write(&player, &[said], redaction, json!({"redacts": said}));
        sketch.messages(&player, redaction, 1);
        scene.deliver(0, &mut sketch);
        let last = match kicks {
            true => scene.set_membership(0, &player.user, "ban"),
            false => scene.set_power(0, json!({&player.user: -2})),
        };
        scene.converge();
        member.start();
        await_whole_history(&scene, &member, last);
        assert_eq!(
            member.get(&scene.path(&format!("events/{said}"))).json["content"]["body"],
            "secret"
        );
        assert_eq!(shown(&scene, &member, &player, ("timeline", &token)), 0);
    }
}

#[test]
fn many_later_memberships_do_not_make_a_member_obey_a_backdated_redaction() {
    let scene = Scene::new(3);
    let (mut member, player) = (join_as_member(&scene), scene.add_player());
    scene.converge();
    scene.set_power(0, json!({&player.user: 50}));
    scene.set_join_rule("knock");
    let said = scene.say(0);
    Reader::new(&scene.room_id).until(&member, &said.to_string());
    member.kill();
    let kick = silence(&scene, &player, true);
    let mut sketch = scene.sketch(0);
    let redaction =
        sketch.write(&player, &[said], ("m.room.redaction", None), json!({"redacts": said}));
    let own = (MEMBER, Some(player.user.as_str()));
    let mut last = sketch.write(&player, &[kick, redaction], own, json!({"membership": "knock"}));
    for membership in ["leave", "knock"].repeat(20) {
        last = sketch.set_membership(&player, last, &player.user, membership);
    }
    scene.deliver(0, &mut sketch);
    scene.converge();
    member.start();
    Reader::new(&scene.room_id).until(&member, &last.to_string());
    eventually(|| member.get(&scene.path("state")).json["member"]["has_gap"] == false);
    assert_eq!(
        member.get(&scene.path(&format!("events/{said}"))).json["content"]["body"],
        "secret"
    );
}

#[test]
fn a_knock_on_a_fork_gets_nothing_backdated_past_a_kick() {
    // In the second case a leave that replaces the join itself wins, after the knock of a third branch.
    for ends_with_leave in [false, true] {
        let scene = Scene::new(3);
        let (mut member, player) = (join_as_member(&scene), scene.add_player());
        scene.converge();
        scene.set_power(0, json!({&player.user: 50}));
        scene.set_join_rule("knock");
        let said = scene.say(0);
        scene.converge();
        Reader::new(&scene.room_id).until(&member, &said.to_string());
        let tokens = [&scene.residents[0], &member].map(|it| newest_token(&scene, it));
        member.kill();
        let mut sketch = scene.sketch(0);
        let honest = sketch.messages(&player, said, 1);
        scene.deliver(0, &mut sketch);
        silence(&scene, &player, true);
        scene.converge();

        let (backdated, kind) = (sketch.messages(&player, honest, 2), ("m.room.redaction", None));
        let redaction = sketch.write(&player, &[backdated], kind, json!({"redacts": said}));
        let mut set = |parent, to| {
            // The resolution orders them by their times.
            let earlier_ms = roomstate_federation::now_ms();
            eventually(|| roomstate_federation::now_ms() > earlier_ms);
            sketch.set_membership(&player, parent, &player.user, to)
        };
        let leave = set(if ends_with_leave { honest } else { redaction }, "leave");
        let mut entry = set(leave, "knock");
        if ends_with_leave {
            entry = set(redaction, "leave");
        }
        scene.deliver(0, &mut sketch);
        let last = scene.say(0);
        scene.converge();
        assert_eq!(scene.membership(0, &player.user), json!(entry));
        member.start();
        await_whole_history(&scene, &member, last);
        let outcome = |node: &Node, token: &str| {
            let mut event = node.get(&scene.path(&format!("events/{said}"))).json;
            let pages = [("timeline", token), ("messages", "")];
            (event["content"]["body"].take(), pages.map(|it| shown(&scene, node, &player, it)))
        };
        let outcomes = [outcome(&scene.residents[0], &tokens[0]), outcome(&member, &tokens[1])];
        assert_eq!(outcomes, [(); 2].map(|()| (json!("secret"), [1, 1])), "{ends_with_leave}");
    }
}

#[test]
fn a_kick_behind_a_knock_still_counts_once_its_sender_has_lost_the_right() {
    for kicks in [true, false] {
        let scene = Scene::new(1);
        let [moderator, player] = [(); 2].map(|()| scene.add_player());
        scene.set_power(0, json!({&moderator.user: 100, &player.user: 50}));
        scene.set_join_rule("knock");
        let (said, mut sketch) = (scene.say(0), scene.sketch(0));
        sketch.set_membership(&moderator, said, &player.user, "leave");
        scene.deliver(0, &mut sketch);
        match kicks {
            true => silence(&scene, &moderator, true),
            false => scene.set_power(0, json!({&player.user: 50})),
        };
        let kind = ("m.room.redaction", None);
        let redaction = sketch.write(&player, &[said], kind, json!({"redacts": said}));
        let leave = sketch.set_membership(&player, redaction, &player.user, "leave");
        sketch.set_membership(&player, leave, &player.user, "knock");
        scene.deliver(0, &mut sketch);
        let event = scene.residents[0].get(&scene.path(&format!("events/{said}"))).json;
        assert_eq!(event["content"]["body"], "secret", "{kicks}");
    }
}

#[test]
fn nobody_obeys_a_redaction_whose_own_merge_resets_its_sender_s_kick() {
    let scene = Scene::new(3);
    let (member, mut reader) = (join_as_member(&scene), Reader::new(&scene.room_id));
    let [moderator, player] = [(); 2].map(|()| scene.add_player());
    scene.set_power(0, json!({&moderator.user: 100, &player.user: 50}));
    let ([erased, kept], mut sketch) = ([(); 2].map(|()| scene.say(0)), scene.sketch(0));
    let mut spread = |sketch: &mut Sketch| {
        scene.deliver(0, sketch);
        scene.converge();
        reader.until(&member, &scene.say(0).to_string());
        eventually(|| member.get(&scene.path("state")).json["member"]["has_gap"] == false);
    };
    let kind = ("m.room.redaction", None);
    let honest = sketch.write(&player, &[kept], kind, json!({"redacts": erased}));
    spread(&mut sketch);
    let kick = sketch.set_membership(&moderator, honest, &player.user, "leave");
    spread(&mut sketch);
    scene.set_power(0, json!({&player.user: 50}));
    sketch.write(&player, &[honest], kind, json!({"redacts": kept}));
    spread(&mut sketch);
    assert_ne!(scene.membership(0, &player.user), json!(kick));
    for node in scene.residents.iter().chain([&member]) {
        let body = |id| node.get(&scene.path(&format!("events/{id}"))).json["content"].take();
        eventually(|| body(erased) == json!({}));
        assert_eq!(body(kept), json!({"body": "secret"}), "{}", node.name);
    }
}

#[test]
fn no_page_shows_a_message_whose_sender_s_join_has_lost_to_a_closed_room() {
    let scene = Scene::new(3);
    let (mut member, mut player) = (join_as_member(&scene), scene.add_player());
    scene.converge();
    let (fork, mut sketch) = (scene.say(0), scene.sketch(0));
    Reader::new(&scene.room_id).until(&member, &fork.to_string());
    let tokens = [&scene.residents[0], &member].map(|it| newest_token(&scene, it));
    member.kill();
    scene.set_join_rule("invite");
    player.user = format!("@late:{}", player.server.name);
    let join = sketch.set_membership(&player, fork, &player.user, "join");
    // No frame holds all these, so the first come in a gap.
    (0..12).fold(join, |last, _| {
        sketch.write(
            &player,
            &[last],
            ("m.room.message", None),
            json!({"body": "x".repeat(50_000)}),
        )
    });
    scene.deliver(0, &mut sketch);
    let last = scene.say(0);
    scene.converge();
    member.start();
    await_whole_history(&scene, &member, last);
    for (node, token) in [(&member, &tokens[1]), (&scene.residents[0], &tokens[0])] {
        for pages in [("timeline", token.as_str()), ("messages", "")] {
            assert_eq!(shown(&scene, node, &player, pages), 0, "{pages:?}");
        }
    }
}

#[test]
fn the_kick_of_an_earlier_join_on_a_fork_hides_nothing_of_a_later_one() {
    let scene = Scene::new(1);
    let (node, [moderator, player]) = (&scene.residents[0], [(); 2].map(|()| scene.add_player()));
    let fork = scene.set_power(0, json!({&moderator.user: 50}));
    let kick = scene.set_membership(0, &player.user, "leave");
    let mut sketch = scene.sketch(0);
    let join = sketch.set_membership(&player, kick, &player.user, "join");
    let said = sketch.messages(&player, join, 3);
    let joined_ms = roomstate_federation::now_ms();
    eventually(|| roomstate_federation::now_ms() > joined_ms);
    sketch.set_membership(&player, said, &player.user, "leave");
    sketch.set_membership(&moderator, fork, &player.user, "leave");
    scene.deliver(0, &mut sketch);
    scene.say(0);
    assert_eq!(shown(&scene, node, &player, ("messages", "")), 3);
}

#[test]
fn a_kicked_user_gets_nothing_past_its_kick_by_repeating_its_join_on_a_fork() {
    let scene = Scene::new(1);
    let mut player = scene.add_player();
    player.user = format!("@guest:{}", player.server.name);
    scene.set_power(0, json!({&player.user: 50, format!("@player:{}", player.server.name): 50}));
    let (fork, mut sketch) = (scene.set_join_rule("knock"), scene.sketch(0));
    let guest = std::mem::replace(&mut player.user, format!("@player:{}", player.server.name));
    let invite = sketch.set_membership(&player, fork, &guest, "invite");
    player.user = guest.clone();
    sketch.set_membership(&player, invite, &guest, "join");
    scene.deliver(0, &mut sketch);
    let (said, mut sketch) = (scene.say(0), scene.sketch(0));
    scene.set_membership(0, &guest, "leave");

    let set = |sketch: &mut crate::scene::Sketch, parent, to| {
        let earlier_ms = roomstate_federation::now_ms();
        eventually(|| roomstate_federation::now_ms() > earlier_ms);
        sketch.set_membership(&player, parent, &guest, to)
    };
    let (again, kind) = (set(&mut sketch, invite, "join"), ("m.room.redaction", None));
    let redaction = sketch.write(&player, &[again, said], kind, json!({"redacts": said}));
    let leave = set(&mut sketch, redaction, "leave");
    set(&mut sketch, leave, "knock");
    scene.deliver(0, &mut sketch);
    let event = scene.residents[0].get(&scene.path(&format!("events/{said}"))).json;
    assert_eq!(event["content"]["body"], "secret");
}

#[test]
fn a_former_moderator_s_backdated_kick_hides_nothing_of_a_user_who_has_left() {
    for kicks in [true, false] {
        let scene = Scene::new(1);
        let (node, [former, player]) = (&scene.residents[0], [(); 2].map(|()| scene.add_player()));
        let fork = scene.set_power(0, json!({&former.user: 50}));
        silence(&scene, &former, kicks);
        let mut sketch = scene.sketch(0);
        let said = sketch.messages(&player, sketch.head(), 3);
        sketch.set_membership(&player, said, &player.user, "leave");
        sketch.set_membership(&former, fork, &player.user, "leave");
        scene.deliver(0, &mut sketch);
        scene.say(0);
        assert_eq!(shown(&scene, node, &player, ("messages", "")), 3, "{kicks}");
    }
}

#[test]
fn a_resident_shows_what_a_user_has_said_long_before_its_ban() {
    let scene = Scene::new(1);
    let (node, player) = (&scene.residents[0], scene.add_player());
    let (token, mut sketch) = (newest_token(&scene, node), scene.sketch(0));
    let said = sketch.messages(&player, sketch.head(), 700);
    scene.deliver(0, &mut sketch);
    scene.set_membership(0, &player.user, "ban");
    sketch.messages(&player, said, 150);
    scene.deliver(0, &mut sketch);
    for pages in [("timeline", token.as_str()), ("messages", "")] {
        assert_eq!(shown(&scene, node, &player, pages), 700, "{pages:?}");
    }
}

#[test]
fn a_kick_on_a_far_branch_hides_none_of_the_messages_that_it_descends_from() {
    let scene = Scene::new(1);
    let (node, [moderator, player]) = (&scene.residents[0], [(); 2].map(|()| scene.add_player()));
    let fork = scene.set_power(0, json!({&moderator.user: 50}));
    let mut sketch = scene.sketch(0);
    sketch.messages(&moderator, fork, MANY);
    scene.deliver(0, &mut sketch);
    let token = newest_token(&scene, node);
    let said = sketch.messages(&player, fork, 5);
    sketch.set_membership(&moderator, said, &player.user, "leave");
    sketch.messages(&player, said, 3);
    scene.deliver(0, &mut sketch);
    assert_eq!(shown(&scene, node, &player, ("timeline", &token)), 5);
}

#[test]
fn a_member_shows_and_obeys_what_a_user_has_sent_in_a_gap_before_its_ban() {
    let scene = Scene::new(3);
    let (mut member, player) = (join_as_member(&scene), scene.add_player());
    scene.converge();
    scene.set_power(0, json!({&player.user: 50}));
    let [erased, kept] = [(); 2].map(|()| scene.say(0));
    Reader::new(&scene.room_id).until(&member, &kept.to_string());
    let token = newest_token(&scene, &member);
    member.kill();
    let mut sketch = scene.sketch(0);
    let redact_and_say_much = |sketch: &mut Sketch, parent, target: EventId| {
        let redaction = ("m.room.redaction", None);
        let redaction = sketch.write(&player, &[parent], redaction, json!({"redacts": target}));
        let content = json!({"body": "x".repeat(50_000)});
        (0..12).fold(redaction, |last, _| {
            sketch.write(&player, &[last], ("m.room.message", None), content.clone())
        })
    };
    let said = redact_and_say_much(&mut sketch, kept, erased);
    scene.deliver(0, &mut sketch);
    scene.set_membership(0, &player.user, "ban");
    redact_and_say_much(&mut sketch, said, kept);
    scene.deliver(0, &mut sketch);
    let last = scene.say(0);
    scene.converge();
    member.start();
    await_whole_history(&scene, &member, last);
    for pages in [("timeline", token.as_str()), ("messages", "")] {
        assert_eq!(shown(&scene, &member, &player, pages), 12, "{pages:?}");
    }
    let body =
        |id| member.get(&scene.path(&format!("events/{id}"))).json["content"]["body"].clone();
    assert_eq!([body(erased), body(kept)], [Value::Null, json!("secret")]);
}

#[test]
fn no_number_of_later_memberships_shows_a_backdated_message() {
    check_long_line(true);
}

#[test]
fn no_number_of_later_power_levels_shows_a_backdated_message() {
    check_long_line(false);
}

/// A player says three things before it is silenced and two beside that. 79 more such entries follow.
fn check_long_line(kicks: bool) {
    let scene = Scene::new(3);
    let mut member = join_as_member(&scene);
    let [moderator, player] = [(); 2].map(|()| scene.add_player());
    scene.set_power(0, json!({&moderator.user: 100}));
    scene.set_join_rule("knock");
    scene.converge();
    let tokens = [&scene.residents[0], &member].map(|it| newest_token(&scene, it));
    member.kill();
    let mut sketch = scene.sketch(0);
    let said = sketch.messages(&player, sketch.head(), 3);
    // The backdated messages come first, so that their arrival does not give them away.
    let backdated = sketch.messages(&player, said, 2);
    let mut take_right = |parents: &[EventId], count: usize| {
        let (sender, key, content) = if kicks {
            let membership = ["leave", "knock"][count % 2];
            let sender = if count == 0 { &moderator } else { &player };
            (sender, (MEMBER, Some(player.user.as_str())), json!({"membership": membership}))
        } else {
            let users = json!({&moderator.user: 100, &player.user: -1 - count as i64});
            (&moderator, (POWER_LEVELS, Some("")), json!({"users": users}))
        };
        sketch.write(sender, parents, key, content)
    };
    let loss = take_right(&[said], 0);
    let merge = take_right(&[loss, backdated], 1);
    let last = (2..80).fold(merge, |last, count| take_right(&[last], count));
    // These make a gap of what came before.
    (0..24).fold(last, |last, _| {
        let content = json!({"body": "x".repeat(50_000)});
        sketch.write(&moderator, &[last], ("m.room.message", None), content)
    });
    scene.deliver(0, &mut sketch);
    let last = scene.say(0);
    scene.converge();
    member.start();
    await_whole_history(&scene, &member, last);
    let count = |node, token: &str| {
        [("timeline", token), ("messages", "")].map(|it| shown(&scene, node, &player, it))
    };
    let counts = [count(&scene.residents[0], &tokens[0]), count(&member, &tokens[1])];
    assert_eq!(counts, [[3; 2]; 2]);
}
