//! Creating, joining and moderating rooms, on one server and across two.

use roomstate_federation::escape;
use serde_json::{Value, json};

use super::{Person, V3, bodies, in_room, ok, server, text};
use crate::harness::{eventually, room_path};
use crate::scene::MEMBER;

#[test]
fn people_on_two_servers_meet_by_alias_and_talk() {
    let [first, second] = [(); 2].map(|()| server());
    let (mut ada, mut bob) = (Person::register(&first, "ada"), Person::register(&second, "bob"));
    let profile = format!("/profile/{}/displayname", escape(&bob.user));
    ok(bob.put(&profile, json!({"displayname": "Bob <b>"})));
    assert_eq!(ok(ada.get(&profile)), json!({"displayname": "Bob <b>"}));
    let request = json!({"name": "Home", "room_alias_name": "home", "preset": "public_chat"});
    let room_id = ada.create(request.clone());
    ada.post("/createRoom", request).assert_error(400, "M_ROOM_IN_USE");
    ada.say(&room_id, "anybody?");

    bob.try_join(&format!("#away:{}", first.name)).assert_error(404, "M_NOT_FOUND");
    let joined = bob.join(&format!("#home:{}", first.name));
    assert_eq!(
        [&joined["room_id"], &joined["org.roomstate.join"]["basis"]],
        [&json!(room_id), &json!("history")]
    );
    bob.say(&room_id, "here");
    let room = bob.hear(&room_id, "here");
    assert_eq!(bodies(&room.timeline), ["anybody?", "here"]);
    assert_eq!(
        [&room.content("m.room.name", "")["name"], &room.status["join"]["basis"]],
        ["Home", "history"]
    );
    assert_eq!(ada.hear(&room_id, "here").content(MEMBER, &bob.user)["displayname"], "Bob <b>");

    let carol = Person::register(&second, "carol");
    carol.join(&room_id);
    ok(bob.put(&profile, json!({"displayname": "Robert"})));
    let members = || ok(ada.get(&in_room(&room_id, "joined_members")))["joined"].clone();
    eventually(|| {
        members()[&bob.user]["display_name"] == "Robert"
            && members().as_object().unwrap().len() == 3
    });

    [&bob, &carol].iter().for_each(|it| it.act(&room_id, "leave", it));
    bob.sync_until(&room_id, |room| room.section == "leave");
    eventually(|| members().as_object().unwrap().len() == 1);
    ada.say(&room_id, "alone");
    bob.join(&room_id);
    assert_eq!(bob.hear(&room_id, "alone").section, "join");
}

#[test]
fn a_client_s_join_is_one_event_with_its_name_and_reason() {
    let [first, second] = [(); 2].map(|()| server());
    let (mut ada, bob) = (Person::register(&first, "ada"), Person::register(&second, "bob"));
    let room_id = ada.create(json!({"preset": "public_chat"}));
    let path = format!("/join/{}?via={}", escape(&room_id), first.name);
    bob.post(&path, json!({"reason": "x".repeat(65_000)})).assert_error(413, "M_TOO_LARGE");
    ok(bob.post(&path, json!({"reason": "Tea"})));
    bob.say(&room_id, "here");
    ada.hear(&room_id, "here");
    let events = ok(ada.get(&in_room(&room_id, "messages?dir=b&limit=50")))["chunk"].take();
    let joins = events.as_array().unwrap().iter().filter(|it| it["state_key"] == bob.user);
    assert_eq!(
        Vec::from_iter(joins.map(|it| &it["content"])),
        [&json!({"membership": "join", "displayname": "bob", "reason": "Tea"})]
    );
}

#[test]
fn an_invite_is_shown_and_then_accepted_declined_or_withdrawn() {
    let [first, second] = [(); 2].map(|()| server());
    let ada = Person::register(&first, "ada");
    for mut bob in [Person::register(&first, "bob"), Person::register(&second, "bob")] {
        bob.sync(0);
        let rooms = [(); 3].map(|()| ada.create(json!({"name": "Secret", "invite": [bob.user]})));
        for room_id in &rooms {
            let room = bob.sync_until(room_id, |room| room.section == "invite").clone();
            assert_eq!(room.content("m.room.name", "")["name"], "Secret");
            assert_eq!(room.content(MEMBER, &bob.user)["membership"], "invite");
        }
        ok(bob.post(&in_room(&rooms[0], "join"), json!({})));
        bob.act(&rooms[1], "leave", &bob);
        ada.act(&rooms[2], "kick", &bob);
        for (room_id, section) in rooms.iter().zip(["join", "leave", "leave"]) {
            bob.sync_until(room_id, |room| room.section == section);
        }
        assert_eq!(ok(bob.get("/joined_rooms"))["joined_rooms"], json!([rooms[0]]));
        let entry = ada.get(&in_room(&rooms[1], &format!("state/{MEMBER}/{}", escape(&bob.user))));
        assert_eq!(ok(entry)["membership"], "leave");
    }
}

#[test]
fn a_kick_is_no_unban_and_an_unban_is_no_kick() {
    let node = server();
    let [ada, bob] = ["ada", "bob"].map(|name| Person::register(&node, name));
    let room_id = ada.create(json!({"preset": "public_chat"}));
    let status = |who: &Person, action, whom: &Person| {
        who.post(&in_room(&room_id, action), json!({"user_id": whom.user})).status
    };
    bob.join(&room_id);
    assert_eq!(
        [status(&ada, "unban", &bob), status(&bob, "ban", &ada), status(&ada, "ban", &bob)],
        [403, 403, 200]
    );
    assert_eq!([status(&ada, "kick", &bob), bob.try_join(&room_id).status], [403, 403]);
    assert_eq!([status(&ada, "unban", &bob), bob.try_join(&room_id).status], [200, 200]);
}

#[test]
fn only_its_sender_or_a_moderator_redacts_an_event() {
    let node = server();
    let [mut ada, bob] = ["ada", "bob"].map(|name| Person::register(&node, name));
    for version in ["10", "12"] {
        let room_id = ada.create(json!({"preset": "public_chat", "room_version": version}));
        bob.join(&room_id);
        let [hers, his, other] =
            [(&ada, "hers"), (&bob, "his"), (&bob, "other")].map(|(who, it)| who.say(&room_id, it));
        let redact = |who: &Person, id: &str| {
            who.put(
                &in_room(&room_id, &format!("redact/{}/1", escape(id))),
                json!({"reason": "why"}),
            )
        };
        redact(&bob, &hers).assert_error(403, "M_FORBIDDEN");
        bob.put(&in_room(&room_id, "send/m.room.redaction/1"), json!({"redacts": hers}))
            .assert_error(403, "M_FORBIDDEN");
        let redactions =
            [(&bob, &his), (&ada, &other)].map(|(who, id)| ok(redact(who, id))["event_id"].clone());
        ada.sync(0);
        let timeline = &ada.rooms[&room_id].timeline;
        let find = |id: &Value| timeline.iter().find(|it| it["event_id"] == *id).unwrap();
        assert_eq!(bodies(timeline), ["hers"]);
        assert_eq!(find(&json!(his))["unsigned"]["redacted_because"]["event_id"], redactions[0]);
        assert_eq!(find(&redactions[1])["redacts"], other);
    }
}

#[test]
fn a_room_is_made_as_asked_or_not_at_all() {
    let node = server();
    let [ada, bob] = ["ada", "bob"].map(|name| Person::register(&node, name));
    let state = |event_type: &str, content| json!({"initial_state": [{"type": event_type, "content": content}]});
    ada.post(
        "/createRoom",
        state("m.room.encryption", json!({"algorithm": "m.megolm.v1.aes-sha2"})),
    )
    .assert_error(403, "M_FORBIDDEN");
    ada.post("/createRoom", json!({"room_version": "5"}))
        .assert_error(400, "M_UNSUPPORTED_ROOM_VERSION");
    ada.request("POST", &format!("{V3}/createRoom"), "{").unwrap().assert_error(400, "M_NOT_JSON");
    assert_eq!(node.get("/_roomstate/v1/rooms").json["rooms"], json!([]));

    let room_id = ada.create(json!({"topic": "T", "power_level_content_override": {"events_default": 10}, "invite": [bob.user]}));
    assert_eq!(ok(ada.get(&in_room(&room_id, "state/m.room.topic/"))), json!({"topic": "T"}));
    bob.join(&room_id);
    bob.try_say(&room_id, "muted").assert_error(403, "M_FORBIDDEN");
    ada.put(&in_room(&room_id, "state/m.room.encryption"), json!({}))
        .assert_error(403, "M_FORBIDDEN");
    ada.put(&in_room(&room_id, "send/m.room.message/1"), json!({"body": "a".repeat(70_000)}))
        .assert_error(413, "M_TOO_LARGE");
    ada.put(&in_room(&room_id, "typing/x"), json!({})).assert_error(404, "M_UNRECOGNIZED");
}

#[test]
fn nobody_vouches_for_an_own_join_of_a_restricted_room() {
    let node = server();
    let [ada, bob] = ["ada", "bob"].map(|name| Person::register(&node, name));
    let space = ada.create(json!({"preset": "public_chat"}));
    let rule = json!({"join_rule": "restricted", "allow": [{"type": "m.room_membership", "room_id": space}]});
    let room_id =
        ada.create(json!({"initial_state": [{"type": "m.room.join_rules", "content": rule}]}));
    let own = json!({"membership": "join", "join_authorised_via_users_server": ada.user});
    bob.put(&in_room(&room_id, &format!("state/{MEMBER}/{}", escape(&bob.user))), own)
        .assert_error(403, "M_FORBIDDEN");
    assert_eq!(bob.try_join(&room_id).status, 403);
    bob.join(&space);
    bob.join(&room_id);
}

#[test]
fn the_local_api_has_the_same_room_list_and_stream_and_lists_entries_by_type() {
    let node = server();
    let [ada, bob] = ["ada", "bob"].map(|name| Person::register(&node, name));
    let room_id = ada.create(json!({"invite": [bob.user]}));
    let of_bob =
        |rest: &str| ok(node.get(&format!("/_roomstate/v1/users/{}/{rest}", escape(&bob.user))));
    assert_eq!(of_bob("rooms")["rooms"], json!([{"room_id": room_id, "membership": "invite"}]));
    bob.join(&room_id);
    let first = of_bob("stream");
    assert_eq!(first["rooms"][0]["whole_state"], true);
    let sent = ada.say(&room_id, "hello");
    let second = of_bob(&format!("stream?timeout=50000&from={}", text(&first["next"])));
    let events = second["rooms"][0]["events"].as_array().unwrap();
    assert_eq!(Vec::from_iter(events.iter().map(|it| &it["event_id"])), [&json!(sent)]);

    let page = ok(node.get(&room_path(&room_id, "entries?type=m.room.member")));
    let mut users = Vec::from_iter(page["state"].as_array().unwrap().iter().map(|it| text(&it[1])));
    users.sort();
    assert_eq!((users, &page["next"]), (vec![ada.user, bob.user], &Value::Null));
}
