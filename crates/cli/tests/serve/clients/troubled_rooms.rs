//! A read gives the truth or a retry hint, whatever troubles its room.

use roomstate_federation::escape;
use serde_json::json;

use super::site::Site;
use super::{Person, in_room, ok, server, with_clients};
use crate::harness::{Node, eventually, room_path};
use crate::rogue::{Cast, room_of};
use crate::settling::not_now;

/// The paths of all routes that read one room.
fn reads(room_id: &str) -> Vec<String> {
    let routes = roomstate_client::endpoints().into_iter().filter(|it| it.0 == "GET");
    let rests = routes
        .filter_map(|it| Some(it.1.split_once("/v3/rooms/")?.1.split_once('/')?.1.to_owned()));
    let fill = |rest: String| {
        let parts = rest.split('/').map(|it| if it.starts_with('{') { "$x" } else { it });
        in_room(room_id, &(Vec::from_iter(parts).join("/") + "?dir=b"))
    };
    let paths = Vec::from_iter(rests.map(fill));
    assert!(paths.len() >= 6, "{paths:?}");
    paths
}

/// A joined user is asked to try again, keeps the room and can use another. A stranger learns nothing.
#[track_caller]
fn assert_cannot_tell(room_id: &str, joined: &Person, stranger: &Person) {
    for (path, unknown) in reads(room_id).iter().zip(reads("!unknown:example.org")) {
        let reply = joined.get(path);
        assert!(reply.status == 503 && reply.retry_after, "{path}: {}", reply.json);
        assert_eq!(stranger.get(path).json, stranger.get(&unknown).json, "{path}");
    }
    assert_eq!(joined.try_say(room_id, "hello").status, 503);
    assert_eq!(joined.post(&in_room(room_id, "leave"), json!({})).status, 503);
    assert_eq!(ok(joined.get("/joined_rooms"))["joined_rooms"], json!([room_id]));
    assert_eq!(ok(stranger.get("/joined_rooms"))["joined_rooms"], json!([]));
    let other = joined.create(json!({}));
    joined.say(&other, "elsewhere");
    joined.clone().hear(&other, "elsewhere");
}

#[test]
fn a_room_whose_history_is_on_its_way_denies_nothing() {
    let cast = Cast::new(room_of(20), 0, &[None]);
    for endpoint in ["log", "packed"] {
        cast.rogues[0].on(endpoint, async |_| not_now());
    }
    let node = with_clients(Node::new()).with_keys(&cast.room.servers.keys()).started();
    let [bob, eve] = ["bob", "eve"].map(|it| Person::register(&node, it));
    let room_id = &*cast.room.manifest.room_id;
    let join = format!("/join/{}?via={}", escape(room_id), escape(&cast.rogues[0].name));
    // It is not acknowledged while only the contact has the room.
    assert_eq!(bob.post(&join, json!({})).status, 503);
    assert_cannot_tell(room_id, &bob, &eve);
}

#[test]
fn a_suspended_membership_denies_nothing() {
    let mut site = Site::with_member();
    let ada = Person::register(&site.home, "ada");
    let [mut bob, eve] = ["bob", "eve"].map(|it| Person::register(site.guests(), it));
    let room_id = ada.create(json!({"preset": "public_chat"}));
    site.bring_into(&room_id, &ada);
    bob.join(&room_id);
    bob.sync_until(&room_id, |room| room.section == "join");

    let member = site.guests_mut();
    member.kill();
    let flag = member.arguments.iter().position(|it| it == "--witness").unwrap();
    member.arguments.drain(flag..flag + 2);
    member.start();
    assert_cannot_tell(&room_id, &bob, &eve);
    assert_eq!(
        bob.sync_until(&room_id, |room| room.status["unavailable"].is_string()).section,
        "join"
    );
}

#[test]
fn a_member_of_a_large_room_finds_a_user_who_joined_before_its_timeline() {
    let cast = Cast::new(room_of(3000), 0, &[None, None]);
    let member = Node::new().with("--witness", &cast.rogues[1].name);
    let member = member.with_keys(&cast.room.servers.keys()).started();
    let (room_id, bob) = (&*cast.room.manifest.room_id, member.user("bob"));
    let join = |user: &str| {
        let join = json!({"user": user, "via": [cast.rogues[0].name], "until": "verified"});
        ok(member.in_room(room_id, "join?stream=false", join))
    };
    join(&bob);
    let entry = room_path(room_id, &format!("entry?type=m.room.member&state_key={}", escape(&bob)));
    let has_bob = || member.get(&entry).json["event"]["content"]["membership"] == "join";
    eventually(has_bob);
    ok(member.try_request("DELETE", &room_path(room_id, "join"), &[], "").unwrap());
    assert!(join(&member.user("cy"))["entries"].as_u64() > Some(1024));
    eventually(has_bob);

    let list = ok(member.get(&format!("/_roomstate/v1/users/{}/rooms", escape(&bob))));
    assert_eq!(json!([list["rooms"][0]["membership"], list["not_covered"]]), json!(["join", []]));
}

#[test]
fn a_room_that_comes_late_to_the_holder_of_a_lost_stream_says_limited() {
    let node = server();
    let mut lost = Person { since: Some("s7_0".into()), ..Person::register(&node, "ada") };
    let mut new = Person { since: None, ..lost.clone() };
    for device in [&mut lost, &mut new] {
        device.sync(0);
        device.sync(0);
    }
    let room_id = new.create(json!({}));
    assert!(lost.sync_until(&room_id, |room| !room.timeline.is_empty()).was_limited);
    assert!(!new.sync_until(&room_id, |room| !room.timeline.is_empty()).was_limited);
}
