//! Timelines show new events also while the room has more forward extremities than it can merge.

use roomstate_event::EventId;
use roomstate_protocol::parents::NEAR;
use serde_json::json;

use crate::federating::through;
use crate::harness::{Node, eventually};
use crate::joining::last_status;
use crate::members::Reader;
use crate::scene::{Player, Scene, Sketch};

/// Three times as many branches as one event can cite.
const BRANCHES: usize = 60;

/// Has new users join on `parent` side by side and greet the room, as the newcomers of a burst do.
fn greetings(sketch: &mut Sketch, player: &mut Player, parent: EventId) -> Vec<EventId> {
    let greet = |number| {
        player.user = format!("@user{number}:{}", player.server.name);
        let join = sketch.set_membership(player, parent, &player.user, "join");
        sketch.write(player, &[join], ("m.room.message", None), json!({"body": "hello"}))
    };
    (0..BRANCHES).map(greet).collect()
}

#[test]
fn a_resident_shows_the_messages_of_users_whose_joins_it_has_not_merged() {
    let scene = Scene::new(1);
    let (mut player, mut reader) = (scene.add_player(), Reader::new(&scene.room_id));
    let mut sketch = scene.sketch(0);
    let fork = sketch.head();
    reader.until(&scene.residents[0], &fork.to_string());
    let messages = greetings(&mut sketch, &mut player, fork);
    scene.deliver(0, &mut sketch);

    messages.iter().for_each(|id| reader.until(&scene.residents[0], &id.to_string()));
    assert_eq!(reader.bodies().len(), BRANCHES);
}

/// A member whose witnesses are all residents but the first.
pub fn join_as_member(scene: &Scene) -> Node {
    let witnesses = scene.residents[1..].iter();
    let member = witnesses.fold(Node::new(), |node, it| node.with("--witness", &it.name));
    let member = through(&scene.network, member).started();
    let via = [&scene.residents[0].name];
    let join = json!({"user": member.user("new"), "via": via, "until": "verified"});
    last_status(&member.in_room(&scene.room_id, "join", join));
    member
}

#[test]
fn a_member_shows_messages_before_they_are_merged_and_not_again_afterwards() {
    let scene = Scene::new(3);
    let member = join_as_member(&scene);
    let (mut player, mut reader) = (scene.add_player(), Reader::new(&scene.room_id));
    scene.converge();
    let mut sketch = scene.sketch(0);
    let fork = sketch.head();
    reader.until(&member, &fork.to_string());
    let messages = greetings(&mut sketch, &mut player, fork);
    scene.deliver(0, &mut sketch);

    for id in &messages {
        reader.until(&member, &id.to_string());
        let hash = |node: &Node| node.get(&scene.path(&format!("state/{id}"))).json["seal"].take();
        assert!(hash(&member).is_string() && hash(&member) == hash(&scene.residents[0]));
    }
    eventually(|| {
        reader.until(&member, &scene.say(0).to_string());
        let heads = |node: &Node| node.get(&scene.path("state?inline=false")).json["heads"].take();
        heads(&member) == heads(&scene.residents[0])
    });
    assert_eq!(reader.bodies().iter().filter(|body| **body == "hello").count(), BRANCHES);
}

#[test]
fn a_lagging_message_is_merged_in_a_quiet_room_so_that_no_feeder_can_leave_it_out() {
    let scene = Scene::new(3);
    let (_member, player) = (join_as_member(&scene), scene.add_player());
    scene.converge();
    let mut sketch = scene.sketch(0);
    let fork = sketch.head();
    let last = sketch.messages(&player, fork, 2 * NEAR);
    scene.deliver(0, &mut sketch);
    scene.converge();
    let late = sketch.write(&player, &[fork], ("m.room.message", None), json!({"body": "late"}));
    scene.deliver(0, &mut sketch);

    // A witness calls a feed's heads complete if those lead to its own.
    let heads = || scene.residents[1].get(&scene.path("state?inline=false")).json["heads"].take();
    eventually(|| heads().as_array().is_some_and(|it| !it.contains(&json!(last.to_string()))));
    let merge = heads()[0].as_str().unwrap().parse().unwrap();
    assert!(scene.sketch(1).descends(&[merge], late));
}

#[test]
fn a_resident_shows_a_message_after_an_unban_on_a_far_branch_unless_that_has_missed_a_ban() {
    let scene = Scene::new(1);
    let [moderator, guest, troll] = [(); 3].map(|()| scene.add_player());
    scene.set_power(0, json!({&moderator.user: 50}));
    scene.set_membership(0, &guest.user, "ban");
    let fork = scene.set_membership(0, &troll.user, "ban");
    let second_ban = json!({"membership": "ban", "reason": "for good"});
    let head = scene.send(0, "m.room.member", Some(&troll.user), second_ban);
    let (mut sketch, mut reader) = (scene.sketch(0), Reader::new(&scene.room_id));
    let head = sketch.messages(&moderator, head, 2 * NEAR).to_string();
    scene.deliver(0, &mut sketch);
    reader.until(&scene.residents[0], &head);

    let last = [(&guest, "guest"), (&troll, "troll")].into_iter().fold(fork, |last, (it, body)| {
        let unban = sketch.set_membership(&moderator, last, &it.user, "leave");
        let join = sketch.set_membership(it, unban, &it.user, "join");
        sketch.write(it, &[join], ("m.room.message", None), json!({"body": body}))
    });
    let last = sketch.messages(&moderator, last, 1).to_string();
    scene.deliver(0, &mut sketch);
    reader.until(&scene.residents[0], &last);
    assert!(reader.bodies().contains(&"guest"));
    let is_merged = scene.membership(0, &troll.user) == "join";
    assert!(is_merged || !reader.bodies().contains(&"troll"));
}

#[test]
fn a_kicked_moderator_s_unban_on_a_far_branch_shows_no_message() {
    let scene = Scene::new(1);
    let [moderator, guest, talker] = [(); 3].map(|()| scene.add_player());
    scene.set_power(0, json!({&moderator.user: 50}));
    let fork = scene.set_membership(0, &guest.user, "ban");
    let kick = scene.set_membership(0, &moderator.user, "leave");
    let (mut sketch, mut reader) = (scene.sketch(0), Reader::new(&scene.room_id));
    let head = sketch.messages(&talker, kick, 2 * NEAR).to_string();
    scene.deliver(0, &mut sketch);
    reader.until(&scene.residents[0], &head);

    let unban = sketch.set_membership(&moderator, fork, &guest.user, "leave");
    let join = sketch.set_membership(&guest, unban, &guest.user, "join");
    let message = sketch.write(&guest, &[join], ("m.room.message", None), json!({"body": "guest"}));
    let last = sketch.messages(&talker, message, 1).to_string();
    scene.deliver(0, &mut sketch);
    reader.until(&scene.residents[0], &last);
    assert!(!reader.bodies().contains(&"guest"));
}

#[test]
fn nobody_shows_an_unmerged_message_that_evades_a_ban_or_a_closed_door() {
    let scene = Scene::new(3);
    let member = join_as_member(&scene);
    let (mut player, mut reader) = (scene.add_player(), Reader::new(&scene.room_id));
    let (troll, mut at_resident) = (scene.add_player(), Reader::new(&scene.room_id));
    scene.converge();
    let mut sketch = scene.sketch(0);
    let fork = sketch.head();
    scene.set_membership(0, &troll.user, "ban");
    let closed = scene.set_join_rule("invite").to_string();
    reader.until(&member, &closed);
    at_resident.until(&scene.residents[0], &closed);

    let say = |sketch: &mut Sketch, player: &Player, body: &str| {
        sketch.write(player, &[fork], ("m.room.message", None), json!({"body": body})).to_string()
    };
    let fair = Vec::from_iter((0..BRANCHES).map(|it| say(&mut sketch, &player, &it.to_string())));
    say(&mut sketch, &troll, "hello");
    let user = player.user.clone();
    greetings(&mut sketch, &mut player, fork);
    player.user = user;
    let last = say(&mut sketch, &player, "last");
    scene.deliver(0, &mut sketch);
    for (reader, node) in [(&mut reader, &member), (&mut at_resident, &scene.residents[0])] {
        fair.iter().chain([&last]).for_each(|id| reader.until(node, id));
        let evasion = reader.events.iter().find(|it| it["event"]["content"]["body"] == "hello");
        assert_eq!(evasion, None, "{} shows it", node.name);
    }
}

#[test]
fn a_member_that_is_removed_on_a_branch_without_a_ban_shows_no_message_that_evades_it() {
    let scene = Scene::new(3);
    let (mut member, mut reader) = (join_as_member(&scene), Reader::new(&scene.room_id));
    let (moderator, troll) = (scene.add_player(), scene.add_player());
    scene.converge();
    scene.set_power(0, json!({&moderator.user: 50}));
    let mut sketch = scene.sketch(0);
    let fork = sketch.head();
    reader.until(&member, &scene.set_membership(0, &troll.user, "ban").to_string());
    member.kill();

    let mut say = |player, parent, body: &str| {
        sketch.write(player, &[parent], ("m.room.message", None), json!({"body": body}))
    };
    let evading = say(&troll, fork, "evading");
    let fair = say(&moderator, evading, "fair");
    let removal = sketch.set_membership(&moderator, fair, &member.user("new"), "ban").to_string();
    scene.deliver(0, &mut sketch);
    scene.converge();
    member.start();
    reader.until(&member, &removal);
    assert_eq!(reader.bodies(), ["fair"]);
}

#[test]
fn a_member_goes_on_talking_when_the_room_moves_to_a_branch_that_lacks_its_join() {
    let scene = Scene::new(3);
    let player = scene.add_player();
    scene.converge();
    let mut sketch = scene.sketch(0);
    let far = sketch.messages(&player, sketch.head(), 2 * NEAR).to_string();
    let (member, mut reader) = (join_as_member(&scene), Reader::new(&scene.room_id));
    reader.until(&member, &scene.say(0).to_string());
    scene.deliver(0, &mut sketch);
    reader.until(&member, &far);

    let message = json!({"sender": member.user("new"), "type": "m.room.message", "content": {}});
    let sent = member.in_room(&scene.room_id, "send", message);
    assert_eq!(sent.status, 200, "{}", sent.json);
}

#[test]
fn a_member_gives_no_certificate_that_rests_on_two_witnesses_with_one_key() {
    let mut scene = Scene::new(3);
    let twin = through(&scene.network, Node::new());
    std::fs::copy(scene.residents[2].path("data/signing.key"), twin.path("twin.key")).unwrap();
    let key = twin.path("twin.key").display().to_string();
    scene.join_as_resident(twin.with("--signing-key", &key).started(), 0);
    let old = scene.say(0);
    (0..NEAR / 8).for_each(|_| _ = scene.say(0));
    scene.converge();
    let member = join_as_member(&scene);
    let (new, mut reader) = (scene.say(0), Reader::new(&scene.room_id));
    reader.until(&member, &new.to_string());
    scene.converge();
    scene.residents[1].kill();
    let answer = member.get(&scene.path(&format!("state/{old}")));
    if answer.status != 503 {
        let witnesses = Vec::from_iter(scene.residents[1..].iter().map(|it| &it.name));
        crate::members::assert_verifies(&member, &witnesses, &answer.json);
    }
}

#[test]
fn a_kick_on_a_far_branch_that_the_resolution_undoes_shuts_nobody_out() {
    let scene = Scene::new(1);
    let [moderator, guest] = [(); 2].map(|()| scene.add_player());
    scene.set_power(0, json!({&moderator.user: 50}));
    let mut sketch = scene.sketch(0);
    let fork = sketch.head();
    let last = sketch.messages(&guest, fork, 2 * NEAR);
    let join = sketch.set_membership(&guest, last, &guest.user, "join");
    scene.deliver(0, &mut sketch);
    sketch.set_membership(&moderator, fork, &guest.user, "leave");
    scene.deliver(0, &mut sketch);

    eventually(|| scene.shows(0, &guest, join));
    assert_eq!(scene.detail(0)["restrictions"], json!([]));
    assert_eq!(scene.membership(0, &guest.user), json!(join));
}
