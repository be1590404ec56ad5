//! Rooms that are not open to all: invites, knocks and restricted joins between servers.

use axum::Router;
use roomstate_event::{Pdu, RoomVersion, SigningKey};
use roomstate_protocol::feed::wire::MAX_CHUNKS;
use serde_json::{Value, json};

use crate::harness::{Node, Reply, eventually, room_path};
use crate::joining::last_status;
use crate::members::event_id;
use crate::scene::Scene;
use crate::sending::patiently;
use crate::strangers::Stranger;
use crate::unmerged::join_as_member;

const AUTHORISER: &str = "join_authorised_via_users_server";

fn membership(node: &Node, room: &str, user: &str) -> Value {
    let query = format!("entry?type=m.room.member&state_key={user}");
    node.get(&room_path(room, &query)).json["event"]["content"].take()
}

fn change(node: &Node, room: &str, sender: &str, user: &str, membership: &str) -> Reply {
    let change = json!({"sender": sender, "user_id": user, "membership": membership});
    node.in_room(room, "membership", change)
}

/// A public room, and one that only its members may join.
fn restricted_room(host: &Node) -> (String, String) {
    let admin = host.user("ada");
    let [lobby, room] = [(); 2].map(|()| host.create_room(json!({"creator": admin})));
    restrict(host, &room, &lobby);
    (lobby, room)
}

fn restrict(host: &Node, room: &str, lobby: &str) {
    let allow = json!([{"type": "m.room_membership", "room_id": lobby}]);
    let rules = json!({
        "sender": host.user("ada"), "type": "m.room.join_rules", "state_key": "",
        "content": {"join_rule": "restricted", "allow": allow},
    });
    assert_eq!(host.in_room(room, "send", rules).status, 200);
}

#[test]
fn an_invite_is_kept_across_a_restart_until_it_is_declined_withdrawn_or_accepted() {
    let (host, mut node) = (Node::new().started(), Node::new().started());
    let (admin, user) = (host.user("ada"), node.user("bo"));
    let room = &host.create_room(json!({"creator": admin, "join_rule": "knock", "name": "Den"}));
    let invites = |node: &Node| node.get("/_roomstate/v1/invites").json["invites"].take();
    let invite = || assert_eq!(change(&host, room, &admin, &user, "invite").status, 200);

    let knock = json!({"user_id": user, "membership": "knock", "via": [host.name], "reason": "Hi"});
    assert!(node.in_room(room, "membership", knock).json["room_state"].to_string().contains("Den"));
    assert_eq!(membership(&host, room, &user), json!({"membership": "knock", "reason": "Hi"}));

    node.kill();
    change(&host, room, &admin, &user, "invite").assert_error(502, "M_UNKNOWN");
    node.start();
    invite();
    node.kill();
    node.start();
    assert_eq!(invites(&node)[0]["sender"], admin);
    assert_eq!(change(&node, room, &user, &user, "leave").status, 200);
    assert_eq!(membership(&host, room, &user)["membership"], "leave");
    assert_eq!(invites(&node), json!([]));

    invite();
    assert_eq!(invites(&node)[0]["room_id"], *room);
    change(&host, room, &admin, &user, "leave");
    eventually(|| invites(&node) == json!([]));

    invite();
    last_status(&node.in_room(room, "join", json!({"user": user, "via": [host.name]})));
    assert_eq!(invites(&node), json!([]));
}

#[test]
fn a_restricted_join_is_verified_on_witnesses_and_only_for_members_of_the_named_room() {
    let (host, witness) = (Node::new(), Node::new());
    let host = host.with("--replica", &witness.name).started();
    let witness = witness.with("--replica", &host.name).started();
    [&host, &witness].into_iter().for_each(Node::wait_until_ready);
    let (lobby, room) = &restricted_room(&host);
    let node = Node::new().with("--witness", &witness.name).started();
    let (user, local) = (node.user("bo"), host.user("cy"));
    let join = |room: &str| node.in_room(room, "join", json!({"user": user, "via": [host.name]}));

    join(room).assert_error(403, "M_FORBIDDEN");
    change(&host, room, &local, &local, "join").assert_error(403, "M_FORBIDDEN");
    last_status(&join(lobby));
    let status = last_status(&join(room));
    assert_eq!(json!([status["stage"], status["basis"]]), json!(["resident", "witnesses"]));
    for room in [lobby, room] {
        assert_eq!(change(&host, room, &local, &local, "join").status, 200);
    }
    for user in [&user, &local] {
        eventually(|| membership(&witness, room, user)[AUTHORISER] == host.user("ada"));
    }
}

#[test]
fn a_join_is_countersigned_only_if_the_condition_holds_then_and_never_for_our_own_user() {
    let (host, stranger) = (Node::new().started(), Stranger::serving(Router::new()));
    let (admin, user) = (host.user("ada"), format!("@bo:{}", stranger.name));
    let (lobby, room) = &restricted_room(&host);
    stranger.send_join(&host, &stranger.make_join(&host, lobby, &user).unwrap(), true).unwrap();
    let join = stranger.make_join(&host, room, &user).unwrap();
    assert!(join.content().contains(AUTHORISER));
    change(&host, lobby, &admin, &user, "ban");
    assert_eq!(stranger.send_join(&host, &join, true), Err("403 M_FORBIDDEN".into()));

    // The request for a verified join is believed on the strength of the join's signature alone.
    let own =
        host.get(&room_path(room, &format!("entry?type=m.room.member&state_key={admin}"))).json;
    let mut forged: Value = serde_json::from_str(&join.to_json()).unwrap();
    (forged["sender"], forged["state_key"]) = (json!(admin), json!(admin));
    forged["content"] = json!({"membership": "join", "displayname": "Forged"});
    forged["auth_events"] = json!([own["entry"]]);
    let key_file = std::fs::read_to_string(host.path("data/signing.key")).unwrap();
    let false_key = SigningKey::from_seed(&host.name, key_file.split(' ').nth(1).unwrap(), [7; 32]);
    let forged = Pdu::from_unhashed_json(forged.to_string().as_bytes(), RoomVersion::V12).unwrap();
    let impostor = stranger.as_another(false_key.clone());
    let request =
        impostor.put(&host.name, room_path(room, "join")).bytes(forged.sign(&false_key).to_json());
    assert_eq!(stranger.ask(request), Err("403 M_FORBIDDEN".into()));

    restrict(&host, room, "!elsewhere");
    let unable = Err("400 M_UNABLE_TO_AUTHORISE_JOIN".into());
    assert_eq!(stranger.make_join(&host, room, &user).map(drop), unable);
}

fn invited_users(node: &Node) -> Vec<Value> {
    let invites = node.get("/_roomstate/v1/invites").json["invites"].take();
    invites.as_array().unwrap().iter().map(|it| it["user_id"].clone()).collect()
}

#[test]
fn a_retried_decline_leaves_a_later_invite_open() {
    let scene = Scene::new(2);
    let member = join_as_member(&scene);
    let (host, room) = (&scene.residents[0], &scene.room_id);
    for node in [&scene.residents[1], &member] {
        let user = node.user("guest");
        let invite = || {
            scene.set_membership(0, &user, "invite");
            eventually(|| membership(node, room, &user)["membership"] == "invite");
        };
        let decline = json!({"user_id": user, "membership": "leave", "txn_id": "1"});
        invite();
        let first = node.in_room(room, "membership", decline.clone()).json["event_id"].take();
        assert!(first.is_string() && invited_users(node).is_empty());
        eventually(|| membership(host, room, &user)["membership"] == "leave");
        invite();
        assert_eq!(node.in_room(room, "membership", decline).json["event_id"], first);
        assert_eq!(invited_users(node), [json!(user)]);
    }
}

#[test]
fn a_ban_from_another_server_than_the_inviter_s_ends_an_invite() {
    let scene = Scene::new(3);
    let (member, room) = (join_as_member(&scene), &scene.room_id);
    scene.converge();
    for node in [&scene.residents[2], &member] {
        let [banned, kept] = ["banned", "kept"].map(|name| node.user(name));
        for user in [&banned, &kept] {
            scene.set_membership(1, user, "invite");
        }
        eventually(|| membership(&scene.residents[0], room, &banned)["membership"] == "invite");
        assert_eq!(invited_users(node).len(), 2);
        scene.set_membership(0, &banned, "ban");
        eventually(|| invited_users(node) == [json!(kept)]);
    }
}

#[test]
fn an_invite_is_listed_again_once_its_kick_is_undone() {
    let scene = Scene::new(3);
    let node = &scene.residents[1];
    let user = node.user("guest");
    scene.set_power(0, json!({scene.admin(2): 50}));
    scene.set_membership(0, &user, "invite");
    scene.converge();
    scene.split(&[0]);
    scene.set_power(0, json!({}));
    scene.set_membership(2, &user, "leave");
    eventually(|| invited_users(node).is_empty());
    scene.split(&[]);
    eventually(|| membership(node, &scene.room_id, &user)["membership"] == "invite");
    assert_eq!(invited_users(node), [json!(user)]);
}

#[test]
fn a_ban_ends_the_invites_of_two_servers_on_a_member() {
    let scene = Scene::new(3);
    let member = join_as_member(&scene);
    let user = member.user("guest");
    for inviter in [1, 2] {
        scene.converge();
        scene.set_membership(inviter, &user, "invite");
    }
    scene.converge();
    assert_eq!(invited_users(&member).len(), 2);
    scene.set_membership(0, &user, "ban");
    eventually(|| invited_users(&member).is_empty());
}

#[test]
fn a_new_invite_does_not_bring_back_one_that_a_kick_has_ended() {
    let scene = Scene::new(3);
    let member = join_as_member(&scene);
    for node in [&scene.residents[2], &member] {
        for (sender, membership) in [(1, "invite"), (0, "leave"), (0, "invite")] {
            scene.converge();
            scene.set_membership(sender, &node.user("guest"), membership);
        }
        scene.converge();
        let entry = room_path(
            &scene.room_id,
            &format!("entry?type=m.room.member&state_key={}", node.user("guest")),
        );
        eventually(|| node.get(&entry).json["event"]["sender"] == scene.admin(0));
        eventually(|| {
            membership(node, &scene.room_id, &node.user("guest"))["membership"] == "invite"
        });
        eventually(|| invited_users(node).len() == 1);
        assert_eq!(node.get("/_roomstate/v1/invites").json["invites"][0]["sender"], scene.admin(0));
    }
}

#[test]
fn a_third_server_s_ban_ends_an_invite_of_a_server_that_is_not_in_the_room() {
    let (scene, outsider) = (Scene::new(2), Node::new().started());
    let (member, room) = (join_as_member(&scene), &scene.room_id);
    let mut kept = Vec::new();
    for (node, sender) in [(&scene.residents[1], scene.admin(1)), (&member, member.user("new"))] {
        let [banned, other] =
            ["banned", "kept"].map(|it| outsider.user(&format!("{it}{}", kept.len())));
        for user in [&banned, &other] {
            assert_eq!(patiently(|| change(node, room, &sender, user, "invite")).status, 200);
            assert!(invited_users(&outsider).contains(&json!(user)));
        }
        kept.push(json!(other));
        eventually(|| membership(&scene.residents[0], room, &banned)["membership"] == "invite");
        scene.set_membership(0, &banned, "ban");
        eventually(|| invited_users(&outsider) == kept);
    }
}

#[test]
fn a_member_tells_of_the_end_of_one_of_more_invites_than_it_can_fetch_at_once() {
    let (scene, outsider) = (Scene::new(2), Node::new().started());
    let (member, room) = (join_as_member(&scene), &scene.room_id);
    let guests = Vec::from_iter((0..=MAX_CHUNKS).map(|it| outsider.user(&format!("guest{it}"))));
    for guest in &guests {
        event_id(&patiently(|| change(&member, room, &member.user("new"), guest, "invite")));
    }
    let host = &scene.residents[0];
    eventually(|| membership(host, room, &guests[MAX_CHUNKS])["membership"] == "invite");
    scene.set_membership(0, &guests[0], "ban");
    eventually(|| membership(&member, room, &guests[0])["membership"] == "ban");
    eventually(|| {
        let listed = invited_users(&outsider);
        listed.len() == MAX_CHUNKS && !listed.contains(&json!(guests[0]))
    });
}

#[test]
fn a_member_that_has_left_lists_no_ended_invite_and_its_retried_leave_declines_no_later_one() {
    let scene = Scene::new(2);
    let (member, room, host) = (join_as_member(&scene), &scene.room_id, &scene.residents[0]);
    let (user, guest) = (member.user("new"), member.user("guest"));
    scene.converge();
    scene.set_membership(1, &guest, "invite");
    scene.converge();
    scene.set_membership(0, &guest, "ban");
    eventually(|| membership(&member, room, &guest)["membership"] == "ban");
    let leave = json!({"user_id": user, "membership": "leave", "txn_id": "1"});
    let leave = || event_id(&patiently(|| member.in_room(room, "membership", leave.clone())));
    let first = leave();
    eventually(|| member.get(&room_path(room, "join")).json["withdrawn"] == "left");
    eventually(|| membership(host, room, &user)["membership"] == "leave");
    scene.set_membership(0, &user, "invite");
    assert_eq!(leave(), first);
    eventually(|| invited_users(&member) == [json!(user)]);
}

#[test]
fn invites_that_have_ended_give_way_when_their_server_has_had_its_share() {
    let scene = Scene::new(3);
    let (inviter, node) = (scene.admin(1), &scene.residents[2]);
    let invite = |number: usize| {
        let user = node.user(&format!("guest{number}"));
        change(&scene.residents[1], &scene.room_id, &inviter, &user, "invite").status
    };
    (0..256).for_each(|number| assert_eq!(invite(number), 200));
    assert_ne!(invite(256), 200);
    scene.converge();
    scene.set_membership(0, &node.user("guest0"), "ban");
    scene.converge();
    eventually(|| invite(256) == 200);
}

#[test]
fn a_join_via_this_server_alone_gets_an_authoriser() {
    let host = Node::new().started();
    let ((lobby, room), user) = (restricted_room(&host), host.user("bo"));
    let join = json!({"user_id": user, "membership": "join", "via": [host.name]});
    host.in_room(&room, "membership", join.clone()).assert_error(403, "M_FORBIDDEN");
    assert_eq!(change(&host, &lobby, &user, &user, "join").status, 200);
    assert_eq!(host.in_room(&room, "membership", join).status, 200);
    assert_eq!(membership(&host, &room, &user)[AUTHORISER], host.user("ada"));
}
