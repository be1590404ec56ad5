//! What one user, or a few, cannot take from the others.

use roomstate_federation::escape;
use serde_json::json;

use super::site::Site;
use super::{Person, bodies, in_room, ok, server, text, with_clients};
use crate::harness::{Node, eventually};
use crate::rogue::{Cast, room_of};

#[test]
fn a_few_users_leave_rooms_for_the_others() {
    let node = with_clients(Node::new()).with("--set", "limits.rooms=20").started();
    let other = server();
    let elsewhere = Person::register(&other, "zoe").create(json!({"preset": "public_chat"}));
    let join = format!("/join/{}?via={}", escape(&elsewhere), other.name);
    let mut counts = Vec::new();
    for number in 0..10 {
        let user = Person::register(&node, &format!("user{number}"));
        let is_made = |_: &u8| user.post("/createRoom", json!({})).status == 200;
        counts.push((0..20).take_while(is_made).count());
        assert_eq!(user.post(&join, json!({})).status, 403);
    }
    assert!(counts[5] > 0 && counts.iter().sum::<usize>() == 18, "{counts:?}");
}

#[test]
fn large_events_come_in_several_answers_and_none_is_lost() {
    let node = server();
    let mut ada = Person::register(&node, "ada");
    let room_id = ada.create(json!({}));
    ada.sync(0);
    let sent = Vec::from_iter((0..50).map(|it| it.to_string()));
    for body in &sent {
        let path = in_room(&room_id, &format!("send/m.room.message/{body}"));
        ok(ada.put(&path, json!({"body": body, "filler": "x".repeat(60_000)})));
    }
    let timeline = &ada.sync(0)["rooms"]["join"][&room_id]["timeline"];
    assert_eq!(timeline["limited"], true);
    let mut seen = bodies(&ada.page_through(&room_id, "b", &text(&timeline["prev_batch"])));
    seen.reverse();
    seen.extend(bodies(&ada.rooms[&room_id].timeline));
    assert_eq!(seen, sent);

    let page = ok(ada.get(&in_room(&room_id, "messages?dir=f&limit=1000")));
    let mut seen = bodies(page["chunk"].as_array().unwrap());
    assert!(seen.len() < sent.len());
    seen.extend(bodies(&ada.page_through(&room_id, "f", &text(&page["end"]))));
    assert_eq!(seen, sent);
}

#[test]
fn a_state_that_is_too_large_for_a_sync_comes_in_part_and_says_so() {
    let node = with_clients(Node::new()).with("--set", "client.sync_mib=1").started();
    let mut ada = Person::register(&node, "ada");
    let room_id = ada.create(json!({"name": "Large"}));
    for key in 0..40 {
        ada.set(&room_id, &format!("filler/{key}"), json!({"text": "x".repeat(60_000)}));
    }
    let answer = ada.sync(0);
    assert_eq!(answer["rooms"]["join"][&room_id]["org.roomstate.partial_state"], true);
    assert!(!answer["rooms"]["join"][&room_id]["state"].to_string().contains("filler"));
    assert_eq!(ada.rooms[&room_id].content("m.room.name", "")["name"], "Large");
    let state = ok(ada.get(&in_room(&room_id, "state")));
    assert_eq!(state.as_array().unwrap().iter().filter(|it| it["type"] == "filler").count(), 40);
}

#[test]
fn a_user_who_reads_too_fast_is_refused_and_others_are_not() {
    let node = with_clients(Node::new()).with("--set", "client.sends_per_second=1").started();
    let [ada, bob] = ["ada", "bob"].map(|name| Person::register(&node, name));
    let state = in_room(&ada.create(json!({})), "state");
    assert!((0..10_000).any(|_| bob.get(&state).status == 429));
    ok(ada.get(&state));
}

#[test]
fn a_filter_in_the_url_is_no_larger_than_a_stored_one() {
    let node = server();
    let ada = Person::register(&node, "ada");
    let room_id = ada.create(json!({}));
    for filter in [json!({"types": ["*".repeat(5000)]}), json!({"senders": vec![&ada.user; 500]})] {
        let query = format!("messages?dir=b&filter={}", escape(&filter.to_string()));
        assert_eq!(ada.get(&in_room(&room_id, &query)).status, 400);
    }
}

#[test]
fn one_user_cannot_use_up_what_a_member_may_ask_of_its_residents() {
    let mut site = Site::with_member();
    site.guests_mut().kill();
    site.guests_mut().arguments.extend(["--set", "client.fetched_per_second=1"].map(String::from));
    site.guests_mut().start();
    let ada = Person::register(&site.home, "ada");
    let room_id = ada.create(json!({"preset": "public_chat"}));
    (0..50).for_each(|key| drop(ada.set(&room_id, &format!("filler/{key}"), json!({}))));
    site.bring_into(&room_id, &ada);
    let [greedy, modest] = ["greedy", "modest"].map(|it| Person::register(site.guests(), it));
    [&greedy, &modest].into_iter().for_each(|it| drop(it.join(&room_id)));
    for path in [in_room(&room_id, "state"), in_room(&room_id, "messages?dir=b"), "/sync".into()] {
        ok(greedy.get(&path));
        assert!((0..100).any(|_| greedy.get(&path).status == 429), "{path}");
        ok(modest.get(&path));
    }
    greedy.say(&room_id, "still here");
}

#[test]
fn a_users_join_of_too_large_a_room_is_given_up_and_the_operators_is_not() {
    let cast = Cast::new(room_of(60), 0, &[None]);
    let (contact, room_id) = (&cast.rogues[0], &cast.room.manifest.room_id);
    for endpoint in ["heads", "log", "packed", "chunk"] {
        contact.on(endpoint, |_| std::future::pending());
    }
    let node = with_clients(Node::new()).with("--set", "client.fetched_events=50");
    let node = node.with_keys(&cast.room.servers.keys()).started();
    let ada = Person::register(&node, "ada");
    let join = || ada.post(&format!("/join/{}?via={}", escape(room_id), contact.name), json!({}));
    assert!(text(&join().json["error"]).contains("client.fetched_events"));
    eventually(|| node.get(&cast.path("join")).status == 404);
    eventually(|| {
        let (room, user) = (contact.server().rooms().remove(0), ada.user.clone());
        let look = move |room: &mut roomstate_node::LiveRoom| room.present().is_joined(&user);
        crate::harness::block_on(room.run(roomstate_node::Priority::Live, look)).is_ok_and(|it| !it)
    });

    contact.script.start_over();
    join().assert_error(403, "M_FORBIDDEN");
    assert!(contact.script.asked("make_join").is_empty());
    cast.join(&node, &[&contact.name], "resident");
    ok(join());
}
