//! A server that has left a room decides nothing by the copy that it keeps.

use axum::Router;
use roomstate_federation::now_ms;
use roomstate_protocol::parents::NEAR;
use serde_json::{Value, json};

use crate::harness::{Node, Reply, eventually, room_path};
use crate::members::Harbor;
use crate::replicating::{create, has, join};
use crate::scene::Scene;
use crate::strangers::Stranger;

/// Has the user `sender` of a server change a membership.
fn change(node: &Node, room_id: &str, sender: &str, user: &str, membership: &str) -> Reply {
    let change = json!({"sender": node.user(sender), "user_id": user, "membership": membership});
    node.in_room(room_id, "membership", change)
}

fn membership(node: &Node, room_id: &str, user: &str) -> Value {
    let query = format!("entry?type=m.room.member&state_key={user}");
    node.get(&room_path(room_id, &query)).json["event"]["content"]["membership"].take()
}

fn withdrawn(node: &Node, room_id: &str) -> Value {
    node.get(&room_path(room_id, "join")).json["withdrawn"].take()
}

/// The maker of a public room, and another resident.
fn two_residents() -> (Node, Node, String) {
    let (home, node) = (Node::new().started(), Node::new().started());
    let room_id = create(&home, "public");
    join(&node, &room_id, &home);
    (home, node, room_id)
}

fn leave(node: &Node, room_id: &str, user: &str, other: &Node) {
    let left = change(node, room_id, user, &node.user(user), "leave");
    eventually(|| has(other, room_id, &left));
}

#[test]
fn a_server_that_has_left_takes_no_join_until_it_is_back() {
    let ((home, node, room_id), stranger) = (two_residents(), Stranger::serving(Router::new()));
    let user = format!("@cy:{}", stranger.name);
    let signed = stranger.make_join(&node, &room_id, &user).unwrap();
    leave(&node, &room_id, "ada", &home);
    assert_eq!(stranger.make_join(&node, &room_id, &user).unwrap_err(), "404 M_NOT_FOUND");
    assert_eq!(stranger.send_join(&node, &signed, true).unwrap_err(), "404 M_NOT_FOUND");
    assert!(!stranger.put_join(&node, &signed));
    let make_leave = format!("/_matrix/federation/v1/make_leave/{room_id}/{user}");
    assert_eq!(stranger.get(&node, &make_leave).unwrap_err(), "404 M_NOT_FOUND");

    join(&node, &room_id, &home);
    stranger.send_join(&node, &signed, true).unwrap();
    eventually(|| membership(&home, &room_id, &user) == "join");
}

#[test]
fn a_contact_that_has_left_has_no_say_about_a_banned_user() {
    let ((home, node, room_id), newcomer) = (two_residents(), Node::new().started());
    leave(&node, &room_id, "ada", &home);
    assert_eq!(change(&home, &room_id, "ada", &newcomer.user("banned"), "ban").status, 200);
    let request = |user| json!({"user": newcomer.user(user), "via": [node.name, home.name]});
    newcomer.in_room(&room_id, "join", request("banned")).assert_error(403, "M_FORBIDDEN");
    assert_eq!(newcomer.in_room(&room_id, "join?stream=false", request("new")).status, 200);
    assert_eq!(membership(&home, &room_id, &newcomer.user("new")), "join");

    let via = [&node.name, &home.name];
    let request = json!({"user_id": newcomer.user("banned"), "membership": "join", "via": via});
    newcomer.in_room(&room_id, "membership", request).assert_error(403, "M_FORBIDDEN");
}

#[test]
fn the_last_server_to_leave_a_room_still_lets_users_in() {
    let (home, node, room_id) = two_residents();
    leave(&node, &room_id, "ada", &home);
    leave(&home, &room_id, "ada", &home);
    assert_eq!(change(&home, &room_id, "bo", &home.user("bo"), "join").status, 200);
    leave(&home, &room_id, "bo", &home);
    let stranger = Stranger::serving(Router::new());
    let signed = stranger.make_join(&home, &room_id, &format!("@cy:{}", stranger.name)).unwrap();
    assert!(stranger.put_join(&home, &signed) && stranger.put_join(&home, &signed));
}

#[test]
fn the_last_resident_can_return_to_its_members() {
    let harbor = Harbor::new(3, "12");
    let (member, home, room_id) = (harbor.member(), &harbor.residents[0], &harbor.room);
    harbor.until_all_agree(&[&member]);
    harbor.residents[1..].iter().for_each(|node| leave(node, room_id, "bot", home));
    leave(home, room_id, "alice", home);
    let request = json!({"user_id": home.user("alice"), "membership": "join", "via": [home.name]});
    assert_eq!(home.in_room(room_id, "membership", request).status, 200);
    join(&harbor.residents[1], room_id, home);
}

#[test]
fn a_server_that_has_left_declines_through_another_and_makes_no_join_by_itself() {
    let (home, node, room_id) = two_residents();
    let guest = node.user("guest");
    assert_eq!(change(&node, &room_id, "ada", &guest, "invite").status, 200);
    let last = json!({"user_id": node.user("ada"), "membership": "leave", "txn_id": "1"});
    let left = node.in_room(&room_id, "membership", last.clone());
    eventually(|| has(&home, &room_id, &left));
    assert_eq!(node.in_room(&room_id, "membership", last).json["event_id"], left.json["event_id"]);

    assert_eq!(change(&node, &room_id, "guest", &guest, "leave").status, 200);
    assert_eq!(membership(&home, &room_id, &guest), "leave");
    change(&node, &room_id, "guest", &guest, "join").assert_error(403, "M_FORBIDDEN");
}

#[test]
fn a_further_user_of_a_server_that_has_left_again_is_judged_by_the_room() {
    let harbor = Harbor::new(3, "12");
    let (node, home, room_id) = (harbor.newcomer().started(), &harbor.residents[0], &harbor.room);
    for until in ["resident", "verified"] {
        harbor.join(&node, until);
        // Only a room that has taken over from the member gives its own state.
        harbor.until_all_agree(&[&node]);
        eventually(|| harbor.standing(&node).is_null());
        leave(&node, room_id, "new", home);
    }
    harbor.change(home, "alice", &node.user("banned"), "ban");
    let request = |user| json!({"user": node.user(user), "via": [home.name], "until": "verified"});
    node.in_room(room_id, "join", request("banned")).assert_error(403, "M_FORBIDDEN");
    eventually(|| withdrawn(&node, room_id) == "left");
    assert_eq!(node.in_room(room_id, "join", request("further")).status, 200);
    assert_eq!(membership(home, room_id, &node.user("further")), "join");
}

#[test]
fn a_banned_member_of_a_world_readable_room_knows_that_it_is_out() {
    let harbor = Harbor::new(3, "12");
    let (member, home) = (harbor.member(), &harbor.residents[0]);
    let readable = json!({
        "sender": home.user("alice"), "type": "m.room.history_visibility", "state_key": "",
        "content": {"history_visibility": "world_readable"},
    });
    assert_eq!(home.in_room(&harbor.room, "send", readable).status, 200);
    harbor.until_all_agree(&[&member]);
    harbor.change(home, "alice", &member.user("new"), "ban");
    eventually(|| withdrawn(&member, &harbor.room) == "removed");
}

#[test]
fn an_invite_after_a_leave_does_not_make_the_join_a_lost_one() {
    let (home, mut node, room_id) = two_residents();
    assert_eq!(change(&node, &room_id, "bo", &node.user("bo"), "join").status, 200);
    leave(&node, &room_id, "ada", &home);
    let invite = change(&home, &room_id, "ada", &node.user("ada"), "invite");
    eventually(|| has(&node, &room_id, &invite));
    leave(&node, &room_id, "bo", &home);
    crate::replicating::restart(&mut node);
    node.wait_until_ready();
    eventually(|| withdrawn(&node, &room_id) == "left");
    crate::catching_up::throughout_the_wait(|| assert_eq!(withdrawn(&node, &room_id), "left"));
    assert_eq!(node.get(&room_path(&room_id, "state")).status, 200);
}

#[test]
fn a_retried_leave_declines_no_later_invite_once_the_server_has_left() {
    let (home, node, room_id) = two_residents();
    let user = node.user("bo");
    assert_eq!(change(&node, &room_id, "bo", &user, "join").status, 200);
    let request = json!({"user_id": user, "membership": "leave", "txn_id": "1"});
    let first = node.in_room(&room_id, "membership", request.clone()).json["event_id"].take();
    assert_eq!(change(&node, &room_id, "ada", &user, "invite").status, 200);
    leave(&node, &room_id, "ada", &home);
    assert_eq!(node.in_room(&room_id, "membership", request).json["event_id"], first);
    assert_eq!(membership(&home, &room_id, &user), "invite");
}

#[test]
fn a_knock_that_was_taken_back_is_not_acknowledged_again_by_a_server_that_has_left() {
    let (home, node, room_id) = two_residents();
    let rule = json!({
        "sender": home.user("ada"), "type": "m.room.join_rules", "state_key": "",
        "content": {"join_rule": "knock"},
    });
    let rule = home.in_room(&room_id, "send", rule);
    eventually(|| has(&node, &room_id, &rule));
    let set = |membership| change(&node, &room_id, "bo", &node.user("bo"), membership);
    assert_eq!(set("knock").status, 200);
    leave(&node, &room_id, "ada", &home);
    assert_eq!(set("leave").status, 200);
    set("knock").assert_error(403, "M_FORBIDDEN");
}

#[test]
fn an_earlier_leave_on_a_far_branch_does_not_end_a_join_that_has_come_first() {
    let scene = Scene::new(1);
    let (player, mut sketch) = (scene.add_player(), scene.sketch(0));
    let fork = sketch.head();
    sketch.set_membership(&player, fork, &player.user, "leave");
    let leave = sketch.take_unsent();
    let head = sketch.messages(&player, fork, 2 * NEAR);
    eventually(|| now_ms() > leave[0].origin_server_ts());
    sketch.set_membership(&player, head, &player.user, "join");
    scene.deliver(0, &mut sketch);
    let message = scene.say(0);
    scene.residents[0].save(&leave);
    let heads = player.server.get(&scene.residents[0], &scene.remote_path("heads"));
    assert!(heads.is_ok() && scene.shows(0, &player, message), "{heads:?}");
}
