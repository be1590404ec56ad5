//! What a person can do on a server that is only a member of the room.

use roomstate_federation::escape;
use serde_json::{Value, json};

use super::site::Site;
use super::{Person, bodies, in_room, ok, server, text, with_clients};
use crate::federating::through;
use crate::harness::{Node, eventually, room_path};
use crate::members::Reader;
use crate::scene::{MEMBER, Scene};

/// Ada's public room, which Bob has joined on the member.
fn room_with_bob(site: &Site) -> (String, Person, Person) {
    let (ada, bob) = (Person::register(&site.home, "ada"), Person::register(site.guests(), "bob"));
    let levels = json!({"users": {&bob.user: 50}});
    let room_id = ada.create(
        json!({"preset": "public_chat", "name": "Home", "power_level_content_override": levels}),
    );
    ada.say(&room_id, "old");
    site.bring_into(&room_id, &ada);
    assert_eq!(bob.join(&room_id)["org.roomstate.join"]["basis"], "witnesses");
    (room_id, ada, bob)
}

#[test]
fn a_user_joins_on_the_only_notary_s_word_and_talks_on_after_a_crash_and_without_that_notary() {
    let (mut home, contact) = (server(), server());
    let (ada, mut cy) = (Person::register(&home, "ada"), Person::register(&contact, "cy"));
    let room_id = ada.create(json!({"preset": "public_chat"}));
    let join = |person: &Person, via: &Node| {
        let path = format!("/join/{}?via={}", escape(&room_id), escape(&via.name));
        ok(person.post(&path, json!({})))["org.roomstate.join"].take()
    };
    let is_resident =
        |node: &Node| node.get(&room_path(&room_id, "join")).json["stage"] == "resident";
    join(&cy, &home);
    eventually(|| is_resident(&contact));

    let node = with_clients(Node::new()).with("--set", "witnesses.notaries_from_entries=1");
    let mut node = node.started();
    let mut bob = Person::register(&node, "bob");
    let basis = join(&bob, &contact);
    assert_eq!(json!([basis["witnesses"], basis["chosen_by"]]), json!([[home.name], "room"]));
    bob.say(&room_id, "at once");
    node.kill();
    node.start();
    eventually(|| is_resident(&node));
    home.kill();
    eventually(|| bob.try_say(&room_id, "later").status == 200);
    for person in [&mut cy, &mut bob] {
        assert_eq!(bodies(&person.hear(&room_id, "later").timeline), ["at once", "later"]);
    }
}

#[test]
fn a_members_user_reads_and_moderates_and_the_server_stays_a_member() {
    let site = Site::with_member();
    let (room_id, ada, mut bob) = room_with_bob(&site);
    let mut carol = Person::register(site.guests(), "carol");
    bob.say(&room_id, "here");
    assert_eq!(bob.hear(&room_id, "here").content("m.room.name", "")["name"], "Home");
    let history = bob.page_through(&room_id, "b", "");
    assert_eq!(bodies(&history), ["here", "old"]);
    assert_eq!(history.last().unwrap()["type"], "m.room.create");

    bob.act(&room_id, "invite", &carol);
    let invite = carol.sync_until(&room_id, |room| room.section == "invite");
    assert_eq!(invite.content("m.room.name", "")["name"], "Home");
    carol.join(&room_id);
    let old = history.iter().find(|it| it["content"]["body"] == "old").unwrap();
    let [old, spam] = [text(&old["event_id"]), carol.say(&room_id, "spam")];
    let redact = |who: &Person, id| {
        who.put(&in_room(&room_id, &format!("redact/{}/1", escape(id))), json!({}))
    };
    redact(&carol, &old).assert_error(403, "M_FORBIDDEN");
    [&old, &spam].into_iter().for_each(|id| drop(ok(redact(&bob, id))));
    bob.sync_until(&room_id, |room| room.timeline.iter().any(|it| it["redacts"] == old));
    assert_eq!(bodies(&bob.page_through(&room_id, "b", "")), ["here"]);

    ok(bob
        .put(&format!("/profile/{}/displayname", escape(&bob.user)), json!({"displayname": "B"})));
    bob.set(&room_id, "m.room.topic", json!({"topic": "Tea"}));
    assert_eq!(ok(bob.get(&in_room(&room_id, "state/m.room.topic")))["topic"], "Tea");
    bob.act(&room_id, "kick", &carol);
    carol.sync_until(&room_id, |room| room.section == "leave");
    site.settle(&room_id);
    let [ours, theirs] = [&bob, &ada].map(|it| ok(it.get(&in_room(&room_id, "joined_members"))));
    assert_eq!((&ours, &ours["joined"][&bob.user]["display_name"]), (&theirs, &json!("B")));
    assert_eq!(site.guests().get(&room_path(&room_id, "export")).status, 404);
}

#[test]
fn a_members_user_bans_unbans_and_leaves_across_crashes() {
    let mut site = Site::with_member();
    let (room_id, ada, mut bob) = room_with_bob(&site);
    let troll = Person::register(&site.home, "troll");
    troll.join(&room_id);
    let steps = [("ban", &troll, "ban"), ("unban", &troll, "leave"), ("leave", &bob, "leave")];
    for (action, target, membership) in steps {
        site.settle(&room_id);
        let request = json!({"user_id": target.user});
        eventually(|| bob.post(&in_room(&room_id, action), request.clone()).status != 503);
        site.guests_mut().kill();
        site.guests_mut().start();
        let path = in_room(&room_id, &format!("state/{MEMBER}/{}", escape(&target.user)));
        eventually(|| [&ada, &bob].iter().all(|it| it.get(&path).json["membership"] == membership));
    }
    bob.filter = Some(json!({"room": {"include_leave": true}}));
    bob.sync_until(&room_id, |room| room.section == "leave");
    eventually(|| bob.try_say(&room_id, "gone").status == 403);
}

#[test]
fn each_message_comes_once_across_a_crash_and_the_step_to_resident() {
    let mut site = Site::with_member();
    let (room_id, ada, mut bob) = room_with_bob(&site);
    bob.sync(0);
    bob.rooms.clear();
    let sent = bob.say(&room_id, "0");
    site.guests_mut().kill();
    site.settle_residents(&room_id);
    ada.say(&room_id, "1");
    site.guests_mut().start();
    bob.hear(&room_id, "1");
    assert_eq!(bob.say(&room_id, "0"), sent);

    let (token, member) = (bob.since.clone().unwrap(), site.guests());
    ada.say(&room_id, "2");
    ada.set(&room_id, "m.room.topic", json!({"topic": "Tea"}));
    site.settle(&room_id);
    ada.say(&room_id, "3");
    site.join(member, &room_id, "resident");
    ada.say(&room_id, "4");
    let room = bob.hear(&room_id, "4");
    assert_eq!(bodies(&room.timeline), ["0", "1", "2", "3", "4"]);
    assert_eq!(
        (room.was_limited, &room.content("m.room.topic", "")["topic"]),
        (false, &json!("Tea"))
    );
    assert_eq!(bodies(&bob.page_through(&room_id, "b", &token)), ["1", "0", "old"]);
    assert_eq!(bob.say(&room_id, "0"), sent);
}

#[test]
fn a_gap_in_the_feed_says_limited_and_is_paged_through_in_order() {
    let mut site = Site::with_member();
    let (room_id, ada, mut bob) = room_with_bob(&site);
    bob.sync(0);
    bob.rooms.clear();
    site.guests_mut().kill();
    let sent = Vec::from_iter((0..12).map(|it| it.to_string()));
    for body in &sent {
        let path = in_room(&room_id, &format!("send/m.room.message/{body}"));
        ok(ada.put(&path, json!({"body": body, "filler": "x".repeat(60_000)})));
    }
    site.guests_mut().start();
    eventually(|| {
        let timeline = site.guests().get(&room_path(&room_id, "timeline")).json;
        timeline.to_string().matches("filler").count() == sent.len()
    });
    ok(bob.get(&in_room(&room_id, "state")));
    let timeline = bob.sync(0)["rooms"]["join"][&room_id]["timeline"].clone();
    assert_eq!(timeline["limited"], true);
    let mut seen = bodies(&bob.page_through(&room_id, "b", &text(&timeline["prev_batch"])));
    assert_eq!(seen.pop().unwrap(), "old");
    seen.reverse();
    seen.extend(bodies(&bob.rooms[&room_id].timeline));
    assert_eq!(seen, sent);
}

#[test]
fn the_last_user_of_a_member_is_told_of_a_kick_and_can_join_again() {
    let site = Site::with_member();
    let (room_id, ada, mut bob) = room_with_bob(&site);
    bob.sync(0);
    ok(ada.post(&in_room(&room_id, "kick"), json!({"user_id": site.guests().user("bot")})));
    ada.say(&room_id, "last");
    ada.act(&room_id, "kick", &bob);
    ada.say(&room_id, "after");
    let room = bob.sync_until(&room_id, |room| room.section == "leave").clone();
    assert_eq!(bodies(&room.timeline), ["last"]);
    assert_eq!(room.content(MEMBER, &bob.user)["membership"], "leave");
    assert_eq!(bodies(&bob.page_through(&room_id, "b", "")), ["last", "old"]);
    bob.join(&room_id);
    bob.say(&room_id, "back");
    assert_eq!(bob.hear(&room_id, "back").section, "join");
}

#[test]
fn a_member_hides_a_stored_message_once_it_turns_out_to_evade_a_ban_a_kick_or_a_mute() {
    for restriction in ["ban", "leave", "mute", "a ban that loses"] {
        let mut scene = Scene::new(2);
        let member = with_clients(Node::new()).with("--witness", &scene.residents[1].name);
        let member = through(&scene.network, member).started();
        let bob = Person::register(&member, "bob");
        let join = json!({"user": bob.user, "via": [scene.residents[0].name], "until": "verified"});
        ok(member.in_room(&scene.room_id, "join?stream=false", join));
        let (troll, moderator) = (scene.add_player(), scene.add_player());
        scene.converge();
        scene.set_power(0, json!({&moderator.user: 100}));
        let (mut sketch, mut reader) = (scene.sketch(0), Reader::new(&scene.room_id));
        let mut say = |parent, body| {
            sketch.write(&troll, &[parent], ("m.room.message", None), json!({"body": body}))
        };
        let goodbye = say(scene.sketch(0).head(), "goodbye");
        let evasion = say(goodbye, "evasion");
        scene.deliver(0, &mut sketch);
        reader.until(&member, &evasion.to_string());

        let mut expected = vec!["goodbye"];
        let restricted = match restriction {
            "mute" => {
                let levels = scene.residents[0].get(&scene.path("export")).bytes;
                let mut events = levels.split(|it| *it == b'\n').flat_map(serde_json::from_slice);
                let is_levels = |it: &Value| it["type"] == "m.room.power_levels";
                let mut content = events.rfind(is_levels).unwrap()["content"].take();
                content["users"][&troll.user] = json!(-1);
                sketch.write(&moderator, &[goodbye], ("m.room.power_levels", Some("")), content)
            }
            "ban" | "leave" => sketch.set_membership(&moderator, goodbye, &troll.user, restriction),
            _ => {
                scene.set_power(0, json!({}));
                expected.push("evasion");
                sketch.set_membership(&moderator, goodbye, &troll.user, "ban")
            }
        };
        scene.deliver(0, &mut sketch);
        let merge = scene.send(0, "m.room.topic", Some(""), json!({"topic": "Merged"}));
        [restricted, merge].iter().for_each(|id| reader.until(&member, &id.to_string()));
        eventually(|| {
            member.get(&scene.path("state?inline=false")).json["heads"] == json!([merge])
        });

        for node in [&scene.residents[0], &member] {
            eventually(|| {
                let mut late = Reader::new(&scene.room_id);
                late.until(node, &merge.to_string());
                assert_eq!(late.bodies()[..expected.len()], expected, "{restriction}");
                late.bodies() == expected
            });
        }
        ok(bob.get(&in_room(&scene.room_id, "state/m.room.topic")));
        let room = &ok(bob.get("/sync?use_state_after=true"))["rooms"]["join"][&scene.room_id];
        assert_eq!(
            bodies(room["timeline"]["events"].as_array().unwrap()),
            expected,
            "{restriction}"
        );
        let alone = bob.get(&in_room(&scene.room_id, &format!("event/{evasion}")));
        assert_eq!(alone.status, if expected.contains(&"evasion") { 200 } else { 404 });
        assert_eq!(member.get(&scene.path("export")).status, 404);

        scene.residents.iter_mut().for_each(Node::kill);
        let mut cut_off = Reader::new(&scene.room_id);
        cut_off.until(&member, &merge.to_string());
        assert!(cut_off.bodies().starts_with(&expected), "{restriction}");
    }
}
