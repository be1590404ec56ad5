//! What Matrix's servers ask about our rooms and users, and what they expect of us in return.

use std::sync::{Arc, Mutex};

use axum::routing::post;
use axum::{Json, Router};
use roomstate_event::{EventId, Pdu, RoomVersion, Template};
use roomstate_federation::{escape, now_ms};
use serde_json::{Value, json};

use crate::harness::{Node, eventually, room_path};
use crate::scene::{MEMBER, Player, Scene};
use crate::strangers::Stranger;

const V1: &str = "/_matrix/federation/v1";

fn value(event: &Pdu) -> Value {
    serde_json::from_str(&event.to_json()).unwrap()
}

fn set(node: &Node, room_id: &str, (event_type, key): (&str, &str), content: Value) {
    let event = json!({"sender": node.user("admin"), "type": event_type, "state_key": key, "content": content});
    assert_eq!(node.in_room(room_id, "send", event).status, 200);
}

fn push(player: &Player, node: &Node, event: &Pdu) {
    let request = player
        .server
        .client
        .put(&node.name, format!("{V1}/send/{}", escape(&event.id().to_string())));
    player
        .server
        .ask(request.user_agent("Synapse/1").json(&json!({"pdus": [value(event)]})))
        .unwrap();
    eventually(|| node.state_at(event).status == 200);
}

#[test]
fn our_users_have_no_devices_and_no_room_is_published() {
    let (node, asker) = (Node::new().started(), Stranger::serving(Router::new()));
    let user = node.user("anybody");
    let devices = |user| asker.get(&node, &format!("{V1}/user/devices/{}", escape(user)));
    assert_eq!(devices(&user), Ok(json!({"user_id": user, "stream_id": 0, "devices": []})));
    assert_eq!(devices("@a:elsewhere.test").unwrap_err(), "400 M_INVALID_PARAM");
    let query = asker.client.post(&node.name, format!("{V1}/user/keys/query"));
    let keys = asker.ask(query.json(&json!({"device_keys": {&user: [], "@a:elsewhere.test": []}})));
    assert_eq!(keys, Ok(json!({"device_keys": {&user: {}}})));
    assert_eq!(asker.get(&node, &format!("{V1}/publicRooms")).unwrap()["chunk"], json!([]));
}

#[test]
fn a_hierarchy_shows_only_the_rooms_that_the_asker_could_enter() {
    let scene = Scene::new(1);
    let (node, insider, outsider) =
        (&scene.residents[0], scene.add_player(), Stranger::serving(Router::new()));
    let room = |more: Value, rules: Value| {
        let room_id = node.create_room(
            json!({"creator": node.user("admin"), "name": "Cellar", "creation_content": more}),
        );
        set(node, &room_id, ("m.room.join_rules", ""), rules);
        room_id
    };
    let allow = json!([{"type": "m.room_membership", "room_id": scene.room_id}]);
    let space = room(json!({"type": "m.space"}), json!({"join_rule": "public"}));
    let secret = room(json!({}), json!({"join_rule": "invite"}));
    let restricted = room(json!({}), json!({"join_rule": "restricted", "allow": allow}));
    for (child, suggested) in [(&secret, false), (&restricted, true)] {
        set(
            node,
            &space,
            ("m.space.child", child),
            json!({"via": [node.name], "suggested": suggested}),
        );
    }
    set(node, &space, ("m.space.child", &scene.room_id), json!({}));
    let ask = |asker: &Stranger, room_id: &str, query| {
        asker.get(node, &format!("{V1}/hierarchy/{}{query}", escape(room_id)))
    };

    let seen = ask(&insider.server, &space, "").unwrap();
    let summary =
        ["name", "room_type", "join_rule", "num_joined_members"].map(|it| &seen["room"][it]);
    assert_eq!(json!(summary), json!(["Cellar", "m.space", "public", 1]));
    assert_eq!(seen["room"]["children_state"].as_array().unwrap().len(), 2);
    assert_eq!(seen["inaccessible_children"], json!([secret]));
    assert_eq!(seen["children"][0]["allowed_room_ids"], json!([scene.room_id]));
    let seen = ask(&outsider, &space, "?suggested_only=true").unwrap();
    assert_eq!(
        (&seen["children"], &seen["inaccessible_children"]),
        (&json!([]), &json!([restricted]))
    );
    for hidden in [&secret, &restricted, &format!("!{}", "A".repeat(43))] {
        assert_eq!(ask(&outsider, hidden, "").unwrap_err(), "404 M_NOT_FOUND");
    }
}

#[test]
fn a_removed_server_gets_no_summary_of_a_public_room() {
    for membership in ["ban", "leave"] {
        let scene = Scene::new(1);
        let (player, path) =
            (scene.add_player(), format!("{V1}/hierarchy/{}", escape(&scene.room_id)));
        assert!(player.server.get(&scene.residents[0], &path).is_ok());
        scene.set_membership(0, &player.user, membership);
        assert_eq!(player.server.get(&scene.residents[0], &path).unwrap_err(), "404 M_NOT_FOUND");
    }
}

#[test]
fn a_date_leads_to_the_nearest_event_and_a_malformed_id_spoils_no_backfill() {
    let scene = Scene::new(1);
    let (node, player, room) = (&scene.residents[0], scene.add_player(), escape(&scene.room_id));
    let last = scene.say(0);
    let date = |ts: i64, dir| format!("{V1}/timestamp_to_event/{room}?ts={ts}&dir={dir}");
    let later = now_ms() + 60_000;
    assert_eq!(player.server.get(node, &date(later, "b")).unwrap()["event_id"], json!(last));
    assert_eq!(player.server.get(node, &date(later, "f")).unwrap_err(), "404 M_NOT_FOUND");
    assert!(Stranger::serving(Router::new()).get(node, &date(0, "f")).is_err());
    let path = format!("{V1}/backfill/{room}?limit=2&v=nonsense&v={}", escape(&last.to_string()));
    assert_eq!(player.server.get(node, &path).unwrap()["pdus"].as_array().unwrap().len(), 2);
}

#[test]
fn a_faster_join_gets_the_heroes_of_a_room_without_a_name() {
    let scene = Scene::new(1);
    let node = &scene.residents[0];
    let members = || {
        let server = Stranger::serving(Router::new());
        let join = server.make_join(node, &scene.room_id, &format!("@a:{}", server.name)).unwrap();
        let state = server.send_join(node, &join, true).unwrap()["state"].take();
        state.as_array().unwrap().iter().filter(|it| it["type"] == MEMBER).count()
    };
    assert_eq!([(); 8].map(|()| members()), [1, 2, 3, 4, 5, 6, 6, 6]);
    scene.send(0, "m.room.name", Some(""), json!({"name": "Named"}));
    assert_eq!(members(), 0);
}

#[test]
fn a_room_that_everybody_has_left_gives_no_template() {
    let (scene, asker) = (Scene::new(1), Stranger::serving(Router::new()));
    let user = format!("@a:{}", asker.name);
    let path = format!("{V1}/make_join/{}/{}?ver=12", escape(&scene.room_id), escape(&user));
    let ask =
        || asker.ask(asker.client.get(&scene.residents[0].name, &path).user_agent("Synapse/1"));
    assert!(ask().is_ok());
    scene.set_membership(0, &scene.admin(0), "leave");
    assert_eq!(ask().unwrap_err(), "404 M_NOT_FOUND");
}

#[test]
fn an_invite_needs_the_create_event_from_version_12_on() {
    let (node, inviter) = (Node::new().started(), Stranger::serving(Router::new()));
    let create =
        json!([{"type": "m.room.create", "state_key": "", "sender": "@a:a.test", "content": {}}]);
    let (old, new) = ("!old:a.test".to_owned(), format!("!{}", "A".repeat(43)));
    for (version, room_id, state, is_taken) in [
        (RoomVersion::V11, &old, Value::Null, true),
        (RoomVersion::V12, &new, json!([]), false),
        (RoomVersion::V12, &new, create, true),
    ] {
        let template = Template {
            room_id: room_id.as_str().into(),
            sender: format!("@a:{}", inviter.name),
            event_type: MEMBER.into(),
            state_key: Some(node.user("guest")),
            content: json!({"membership": "invite"}).to_string(),
            prev_events: vec![EventId::from_bytes([1; 32])],
            origin_server_ts: now_ms(),
            ..Template::default()
        };
        let event = template.build(version).unwrap().sign(inviter.client.signing_key());
        let path = format!("/_matrix/federation/v2/invite/{}/{}", escape(room_id), event.id());
        let body =
            json!({"room_version": version, "event": value(&event), "invite_room_state": state});
        assert_eq!(inviter.is_answered(inviter.client.put(&node.name, path).json(&body)), is_taken);
    }
}

#[test]
fn a_gap_is_filled_from_a_server_that_has_no_backfill() {
    let (scene, missed) = (Scene::new(1), Arc::new(Mutex::new(Vec::new())));
    let given = missed.clone();
    let give = async move || Json(json!({"events": *given.lock().unwrap()}));
    let player = scene
        .add_synapse(Router::new().route(&format!("{V1}/get_missing_events/{{room}}"), post(give)));
    let mut sketch = scene.sketch(0);
    sketch.messages(&player, sketch.head(), 8);
    let events = sketch.take_unsent();
    missed.lock().unwrap().extend(events[..7].iter().map(value));
    push(&player, &scene.residents[0], &events[7]);
}

#[test]
fn a_later_joiner_gets_a_hidden_message_only_while_it_is_sticky() {
    let scene = Scene::new(1);
    scene.send(0, "m.room.history_visibility", Some(""), json!({"history_visibility": "joined"}));
    let (node, sender) = (&scene.residents[0], scene.add_synapse(Router::new()));
    let mut sketch = scene.sketch(0);
    sketch.write(&sender, &[sketch.head()], ("m.room.message", None), json!({"body": "here"}));
    let plain = value(&sketch.take_unsent()[0]);
    let hour = 3_600_000;
    let cases = [(0, hour, true), (hour, 9 * hour, false), (-hour, hour, false), (0, 0, false)];
    let sent = cases.map(|(age, duration, is_shown)| {
        let mut event = plain.clone();
        event.as_object_mut().unwrap().retain(|name, _| name != "hashes" && name != "signatures");
        event["sticky"] = json!({"duration_ms": duration});
        event["origin_server_ts"] = json!(now_ms() - age);
        let event = Pdu::from_unhashed_json(event.to_string().as_bytes(), RoomVersion::V12);
        let event = event.unwrap().sign(sender.server.client.signing_key());
        push(&sender, node, &event);
        (event.id(), is_shown)
    });
    let later = scene.add_player();
    for (id, is_shown) in sent {
        let copy =
            later.server.get(node, &format!("{V1}/event/{}", escape(&id.to_string()))).unwrap();
        assert_eq!(copy["pdus"][0]["content"]["body"] == "here", is_shown);
    }
}

#[test]
fn a_room_of_auto_join_is_followed_through_its_upgrade() {
    let scene = Scene::new(1);
    let node = &scene.residents[0];
    let entry = format!("auto_join=[\"{}?via={}\"]", scene.room_id, node.name);
    let witness = Node::new().with("--set", &entry).started();
    let holds =
        |room_id: &str| witness.get(&room_path(room_id, "join")).json["stage"] == "resident";
    eventually(|| holds(&scene.room_id));
    let next = node.create_room(json!({"creator": node.user("admin")}));
    scene.send(0, "m.room.tombstone", Some(""), json!({"replacement_room": next, "body": ""}));
    eventually(|| holds(&next));
}

#[test]
fn a_knock_is_taken_back_without_via_also_after_a_restart() {
    let (scene, mut outsider) = (Scene::new(1), Node::new().started());
    scene.set_join_rule("knock");
    let user = outsider.user("guest");
    let knock = json!({"user_id": user, "membership": "knock", "via": [scene.residents[0].name]});
    assert_eq!(outsider.in_room(&scene.room_id, "membership", knock).status, 200);
    outsider.kill();
    outsider.start();
    let leave = json!({"user_id": user, "membership": "leave"});
    let left = outsider.in_room(&scene.room_id, "membership", leave);
    assert_eq!((left.status, &left.json["event_id"]), (200, &scene.membership(0, &user)));
}

#[test]
fn a_user_of_the_local_api_has_an_empty_profile() {
    let (scene, asker) = (Scene::new(1), Stranger::serving(Router::new()));
    let profile = |user: &str| {
        asker.get(&scene.residents[0], &format!("{V1}/query/profile?user_id={}", escape(user)))
    };
    assert_eq!(profile(&scene.admin(0)), Ok(json!({})));
    assert_eq!(profile("@a:elsewhere.test").unwrap_err(), "404 M_NOT_FOUND");
}
