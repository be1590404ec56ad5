//! A server whose join has lost out of its sight shows who refuses it, and no liar has a join withdrawn.

use std::fs;
use std::future::pending;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use axum::Router;
use axum::response::IntoResponse;
use axum::routing::{get, post};
use roomstate_federation::MatrixError;
use serde_json::{Value, json};

use crate::catching_up::{network, present, throughout_the_wait};
use crate::federating::{federation, start, through};
use crate::harness::{Node, eventually, room_path};
use crate::replicating::{create, has, join, restart, say};
use crate::rogue::{Cast, Rogue, room_of};
use crate::scene::Scene;
use crate::settling::not_now;
use crate::strangers::Stranger;

fn withdrawn(node: &Node, room_id: &str) -> Value {
    node.get(&room_path(room_id, "join")).json["withdrawn"].take()
}

/// Whether the join names a server as refusing it. That withdraws nothing.
pub fn is_refused_by(node: &Node, room_id: &str, server: &str) -> bool {
    shows_refusal(node, room_id, &format!("{server}: "))
}

/// Whether the room has heard that itself. A late offer of the join can be refused before it asks.
fn is_denied_by(node: &Node, room_id: &str, server: &str) -> bool {
    shows_refusal(node, room_id, &format!("{server}: says that this server is not in the room"))
}

fn shows_refusal(node: &Node, room_id: &str, refusal: &str) -> bool {
    let status = node.get(&room_path(room_id, "join")).json;
    assert!(status["withdrawn"].is_null(), "{}", status["error"]);
    status["refused_by"].to_string().contains(refusal)
}

fn is_caught_up(node: &Node, room_id: &str) -> bool {
    present(node, room_id).json["caught_up"] == true
}

fn set_join_rule(node: &Node, room_id: &str, rule: &str) {
    let (sender, content) = (node.user("ada"), json!({"join_rule": rule}));
    let event =
        json!({"sender": sender, "type": "m.room.join_rules", "state_key": "", "content": content});
    assert_eq!(node.in_room(room_id, "send", event).status, 200);
}

fn set_membership(node: &Node, room_id: &str, user: &str, membership: &str) {
    let change = json!({"sender": node.user("ada"), "user_id": user, "membership": membership});
    assert_eq!(node.in_room(room_id, "membership", change).status, 200);
}

/// The first server bans the second and closes the room. Meanwhile two more join through the second.
fn joins_through_a_banned_contact(meanwhile: impl FnOnce(&mut Node, &str), then: fn(&mut Node)) {
    let network = network();
    let [home, mut contact, mut first, second] =
        [(); 4].map(|()| through(&network, Node::new()).started());
    let notaries = [&home.name, &contact.name];
    let room_id = home.create_room(
        json!({"creator": home.user("ada"), "join_rule": "public", "notaries": notaries}),
    );
    join(&contact, &room_id, &home);
    // They can check the history, because they have met the room's creator.
    [&first, &second].into_iter().for_each(|it| join(it, &create(&home, "public"), &home));
    network.split([home.name.as_str()]);
    set_membership(&home, &room_id, &contact.user("ada"), "ban");
    set_join_rule(&home, &room_id, "invite");
    meanwhile(&mut contact, &room_id);
    [&first, &second].into_iter().for_each(|it| join(it, &room_id, &contact));
    then(&mut contact);
    network.split([]);

    for node in [&first, &second] {
        eventually(|| is_denied_by(node, &room_id, &home.name));
        assert!(!is_caught_up(node, &room_id));
    }
    restart(&mut first);
    first.wait_until_ready();
    throughout_the_wait(|| {
        assert!(is_refused_by(&first, &room_id, &home.name));
        assert!(!is_caught_up(&first, &room_id));
    });
    let request = json!({"user": first.user("ada"), "via": [home.name]});
    first.in_room(&room_id, "join", request).assert_error(403, "M_FORBIDDEN");
}

#[test]
fn a_join_that_only_a_banned_contact_took_is_shown_as_refused() {
    joins_through_a_banned_contact(|_, _| (), |_| ());
}

#[test]
fn a_join_that_only_a_vanished_contact_took_is_shown_as_refused() {
    joins_through_a_banned_contact(|_, _| (), Node::kill);
}

#[test]
fn a_join_whose_parents_only_a_vanished_contact_had_is_shown_as_refused() {
    joins_through_a_banned_contact(|contact, room_id| _ = say(contact, room_id), Node::kill);
}

/// Two servers join through a third while the room is closed behind it, and name each other too.
fn two_lose_together(nodes: Vec<Node>) {
    let network = network();
    let [home, mut contact] = [(); 2].map(|()| through(&network, Node::new()).started());
    let nodes = start(nodes.into_iter().map(|node| through(&network, node)));
    let notaries = [&home.name, &contact.name];
    let room_id = home.create_room(json!({"creator": home.user("ada"), "notaries": notaries}));
    join(&contact, &room_id, &home);
    network.split([home.name.as_str()]);
    set_join_rule(&home, &room_id, "invite");
    let first = json!({"user": nodes[0].user("ada"), "via": [contact.name, nodes[1].name]});
    crate::joining::last_status(&nodes[0].in_room(&room_id, "join", first));
    // A replica has the room already, and its user needs no contact.
    let second = json!({"user": nodes[1].user("ada"), "via": [contact.name, nodes[0].name]});
    nodes[1].in_room(&room_id, "join", second);
    let sent = say(&nodes[0], &room_id);
    eventually(|| has(&nodes[1], &room_id, &sent));
    contact.kill();
    network.split([]);
    eventually(|| is_refused_by(&nodes[0], &room_id, &home.name));
    eventually(|| nodes.iter().all(|node| !is_caught_up(node, &room_id)));
}

#[test]
fn contacts_that_have_lost_together_do_not_vouch_for_each_other() {
    two_lose_together(vec![Node::new(), Node::new()]);
}

#[test]
fn replicas_that_have_lost_together_do_not_vouch_for_each_other() {
    two_lose_together(federation(2, &Default::default(), |_, _| true));
}

/// The last of three residents is out, and joins again through the second while the first shuts it out.
fn second_join_loses(before: fn(&Scene), meanwhile: fn(&Scene), then: fn(&mut Node)) {
    let mut scene = Scene::new(3);
    let (talker, late) = (scene.add_player(), &scene.residents[2]);
    scene.converge();
    let leave = scene.set_membership(2, &scene.admin(2), "leave");
    eventually(|| (0..2).all(|it| scene.membership(it, &scene.admin(2)) == json!(leave)));
    before(&scene);
    scene.converge_among(&[0, 1]);
    scene.split(&[0]);
    meanwhile(&scene);
    let mut sketch = scene.sketch(0);
    sketch.messages(&talker, sketch.head(), 1100);
    scene.deliver(0, &mut sketch);
    let request = json!({"user": scene.admin(2), "via": [scene.residents[1].name]});
    let status = crate::joining::last_status(&late.in_room(&scene.room_id, "join", request));
    assert_eq!((&status["stage"], &status["withdrawn"]), (&json!("resident"), &Value::Null));
    then(&mut scene.residents[1]);
    scene.split(&[]);
    let (late, room_id) = (&scene.residents[2], &scene.room_id);
    eventually(|| {
        let status = late.get(&room_path(room_id, "join")).json;
        (status["withdrawn"].is_string() || status["refused_by"].is_array())
            && !is_caught_up(late, room_id)
    });
}

#[test]
fn a_second_join_that_has_lost_to_a_far_closing_does_not_pass_for_sound() {
    second_join_loses(|_| (), |scene| _ = scene.set_join_rule("invite"), |_| ());
}

#[test]
fn an_invited_join_that_has_lost_to_a_far_ban_does_not_pass_for_sound() {
    let ban_and_invite = |scene: &Scene| {
        scene.set_membership(0, &scene.admin(2), "ban");
        scene.set_membership(1, &scene.admin(2), "invite");
    };
    second_join_loses(|scene| _ = scene.set_join_rule("invite"), ban_and_invite, Node::kill);
}

fn deny(rogue: &Rogue) {
    rogue.on("heads", async |_| MatrixError::forbidden("not in this room").into_response());
    rogue.on("joined", async |_| "false".into_response());
}

#[test]
fn a_contact_s_denial_withdraws_no_join_whether_or_not_another_vouches_for_it() {
    let cast = Cast::new(room_of(20), 0, &[None, None]);
    let ([liar, honest], room_id) =
        ([0, 1].map(|it| &cast.rogues[it]), &cast.room.manifest.room_id);
    let node = cast.newcomer(&[], 0);
    cast.join(&node, &[&liar.name, &honest.name], "resident");
    // Only then is it a contact of the room.
    eventually(|| [liar, honest].iter().all(|it| !it.script.asked("heads").is_empty()));
    deny(liar);
    eventually(|| is_refused_by(&node, room_id, &liar.name));
    throughout_the_wait(|| assert!(withdrawn(&node, room_id).is_null()));

    ["joined", "heads"].into_iter().for_each(|it| honest.on(it, async |_| not_now()));
    throughout_the_wait(|| assert!(is_refused_by(&node, room_id, &liar.name)));
    [liar, honest].iter().for_each(|it| it.script.start_over());
    eventually(|| !is_refused_by(&node, room_id, &liar.name));
}

#[test]
fn a_server_that_has_come_later_cannot_deny_a_join() {
    let (mut home, node) = (Node::new().started(), Node::new().started());
    let room_id = create(&home, "public");
    join(&node, &room_id, &home);
    let asked = Arc::new(AtomicUsize::new(0));
    let count = asked.clone();
    let refuse = async move || {
        count.fetch_add(1, Ordering::Relaxed);
        MatrixError::forbidden("no")
    };
    let routes = Router::new()
        .route("/_roomstate/v1/rooms/{room}/heads", get(refuse))
        .route("/_roomstate/v1/rooms/{room}/joined", post(async || "false"));
    let liar = Stranger::serving(routes);
    let its_join = liar.make_join(&home, &room_id, &format!("@cy:{}", liar.name)).unwrap();
    liar.send_join(&home, &its_join, true).unwrap();
    let sent = say(&home, &room_id);
    eventually(|| has(&node, &room_id, &sent));
    home.kill();
    liar.get(&node, &room_path(&room_id, &format!("heads?newest={}", its_join.id()))).unwrap();
    eventually(|| asked.load(Ordering::Relaxed) > 0);
    for _ in 0..2 {
        throughout_the_wait(|| assert!(withdrawn(&node, &room_id).is_null()));
    }
}

/// A server that denies every join has been in the room before two residents. The room's maker has
/// given its user `level` and the second resident's user 100, and is gone.
fn two_come_after_a_liar(level: u32) -> (Stranger, [Node; 2], String) {
    let [mut home, first, second] = [(); 3].map(|()| Node::new().started());
    let room_id = create(&home, "public");
    let refuse = async || MatrixError::forbidden("no");
    let routes = Router::new()
        .route("/_roomstate/v1/rooms/{room}/heads", get(refuse))
        .route("/_roomstate/v1/rooms/{room}/joined", post(async || "false"));
    let liar = Stranger::serving(routes);
    let user = format!("@cy:{}", liar.name);
    let its_join = liar.make_join(&home, &room_id, &user).unwrap();
    liar.send_join(&home, &its_join, true).unwrap();
    let content = json!({"users": {user: level, second.user("ada"): 100}});
    let (sender, kind) = (home.user("ada"), "m.room.power_levels");
    let levels = json!({"sender": sender, "type": kind, "state_key": "", "content": content});
    assert_eq!(home.in_room(&room_id, "send", levels).status, 200);
    [&first, &second].into_iter().for_each(|it| join(it, &room_id, &home));
    home.kill();
    let sent = say(&second, &room_id);
    eventually(|| has(&first, &room_id, &sent));
    for node in [&first, &second] {
        liar.get(node, &room_path(&room_id, &format!("heads?newest={}", its_join.id()))).unwrap();
    }
    (liar, [first, second], room_id)
}

#[test]
fn an_older_server_s_denial_without_power_changes_nothing_while_another_is_heard() {
    let (liar, [first, mut second], room_id) = two_come_after_a_liar(0);
    let stands = |node| withdrawn(node, &room_id).is_null() && is_caught_up(node, &room_id);
    eventually(|| stands(&first));
    for _ in 0..2 {
        throughout_the_wait(|| assert!(stands(&first)));
    }
    second.kill();
    eventually(|| is_refused_by(&first, &room_id, &liar.name) && !is_caught_up(&first, &room_id));
    second.launch();
    second.wait_until_ready();
    eventually(|| stands(&first) && stands(&second));
}

#[test]
fn a_moderator_s_denial_ends_with_its_ban() {
    let (liar, [first, second], room_id) = two_come_after_a_liar(50);
    eventually(|| is_refused_by(&first, &room_id, &liar.name));
    assert!(!is_caught_up(&first, &room_id));
    set_membership(&second, &room_id, &format!("@cy:{}", liar.name), "ban");
    eventually(|| withdrawn(&first, &room_id).is_null() && is_caught_up(&first, &room_id));
}

/// The first of two replicas is denied by its contact, until after `meanwhile`.
fn one_replica_is_denied(meanwhile: fn(&mut [Node], &str)) {
    let cast = Cast::new(room_of(20), 0, &[None]);
    let (contact, room_id) = (&cast.rogues[0], &cast.room.manifest.room_id);
    let nodes = federation(2, &cast.room.servers.keys(), |_, _| true).into_iter();
    let mut nodes =
        start(nodes.map(|it| it.with("--witness", &contact.name).with("--threshold", "1")));
    cast.join(&nodes[0], &[&contact.name], "resident");
    eventually(|| is_caught_up(&nodes[1], room_id));
    deny(contact);
    eventually(|| is_refused_by(&nodes[0], room_id, &contact.name));
    meanwhile(&mut nodes, room_id);
    contact.script.start_over();
    eventually(|| !is_refused_by(&nodes[0], room_id, &contact.name));
    eventually(|| nodes.iter().all(|it| is_caught_up(it, room_id)));
}

#[test]
fn the_replica_of_a_server_whose_join_is_denied_is_in_doubt_for_as_long() {
    one_replica_is_denied(|nodes, room_id| eventually(|| !is_caught_up(&nodes[1], room_id)));
}

#[test]
fn a_denied_join_that_a_replica_hands_back_is_still_looked_after() {
    one_replica_is_denied(|nodes, _| {
        let node = &mut nodes[0];
        // The replica's copy of the join follows a moment later.
        throughout_the_wait(|| ());
        node.kill();
        fs::remove_dir_all(node.path("data")).unwrap();
        node.launch();
        node.wait_until_ready();
    });
}

#[test]
fn a_member_s_join_that_the_witnesses_refuse_is_withdrawn_although_two_others_hold_it() {
    let cast = Cast::new(room_of(20), 0, &[None]);
    let keepers = [(); 2].map(|()| cast.hermit(cast.room.events.len(), None));
    let witness = &cast.rogues[0];
    witness.on("join", async |_| not_now());
    witness.on("deliver", async |_| MatrixError::forbidden("banned").into_response());
    let node = cast.newcomer(&[&witness.name], 1);
    cast.join(&node, &[&keepers[0].name, &keepers[1].name], "verified");
    eventually(|| node.get(&cast.path("join")).json["held_by"].get(1).is_some());
    witness.on("join", async |_| MatrixError::forbidden("banned").into_response());
    eventually(|| withdrawn(&node, &cast.room.manifest.room_id) == "resolved_away");
}

#[test]
fn a_join_whose_holder_is_silent_and_that_the_others_refuse_says_so_during_the_fetch() {
    let cast = Cast::new(room_of(20), 0, &[]);
    let [holder, other] = [(); 2].map(|()| cast.hermit(cast.room.events.len(), None));
    for endpoint in ["log", "packed", "joined"] {
        holder.on(endpoint, async |_| not_now());
    }
    other.on("make_join", |_| pending());
    other.on("join", async |_| MatrixError::forbidden("closed").into_response());
    let node = cast.newcomer(&[], 0);
    cast.begin_join(&node, &[&holder.name, &other.name]);
    eventually(|| is_refused_by(&node, &cast.room.manifest.room_id, &other.name));
}
