//! Servers unload their idle rooms, and lose nothing by it.

use std::fs;

use axum::Router;
use roomstate_protocol::Timers;
use roomstate_protocol::sync::idle_rooms::Tag;
use serde_json::{Value, json};

use crate::catching_up::{accept_loss, losses, paired, present, wipe, with_key_outside};
use crate::harness::{Node, Reply, eventually, room_path};
use crate::replicating::{has, join, restart};
use crate::restoring::start_until_ready;
use crate::scene::Scene;
use crate::strangers::Stranger;

/// A server that unloads every room as soon as it can.
pub fn unloading(node: Node) -> Node {
    node.with("--set", "limits.rooms_kept_loaded=0").with("--set", "limits.idle_room_ms=40")
}

fn metric(node: &Node, name: &str) -> usize {
    let text = String::from_utf8(node.get("/metrics").bytes).unwrap();
    let values = text.lines().filter(|it| it.starts_with(&format!("roomstate_{name}")));
    values.map(|line| line.rsplit(' ').next().unwrap().parse::<usize>().unwrap()).sum()
}

/// A room stops counting as loaded before its file is closed, and closing writes to that file.
pub fn until_unloaded<'a>(nodes: impl IntoIterator<Item = &'a Node> + Copy) {
    let is_done = |node| metric(node, "loaded_rooms") == 0 && !node.has_open_files_in("data/rooms");
    eventually(|| nodes.into_iter().all(is_done));
}

/// Stops a server cleanly, so that it has stored the notes of its idle rooms.
pub fn stop(node: &mut Node) {
    until_unloaded([&*node]);
    node.signal("TERM");
    assert!(node.exit_status().success());
    node.kill();
}

/// How many jobs its rooms have run. Every load has one.
fn jobs(node: &Node) -> usize {
    metric(node, "job_seconds_count")
}

fn create(node: &Node) -> String {
    node.create_room(json!({"creator": node.user("ada")}))
}

fn say(node: &Node, room_id: &str) -> Reply {
    let event = json!({"sender": node.user("ada"), "type": "m.room.message", "content": {}});
    node.in_room(room_id, "send", event)
}

/// The number of a room's events, which is told without loading it.
fn events(node: &Node, room_id: &str) -> u64 {
    let rooms = node.get("/_roomstate/v1/rooms?partial=true").json["rooms"].take();
    let room = rooms.as_array().unwrap().iter().find(|it| it["room_id"] == room_id).unwrap();
    room["resolved"].as_u64().unwrap()
}

/// Two residents that unload their room, behind a network that can be cut.
fn two_residents() -> Scene {
    let mut scene = Scene::new(2);
    scene.residents.iter_mut().for_each(Node::kill);
    scene.residents = scene.residents.drain(..).map(|it| unloading(it).started()).collect();
    until_unloaded(&scene.residents);
    scene
}

#[test]
fn no_event_is_lost_or_refused_while_rooms_come_and_go() {
    let mut node = unloading(Node::new()).started();
    let rooms = Vec::from_iter((0..12).map(|_| create(&node)));
    let write = |room_id: &String| {
        let sent = [(); 3].map(|()| {
            // Some of these meet the room while it is being closed.
            eventually(|| metric(&node, "loaded_rooms") < rooms.len());
            say(&node, room_id)
        });
        assert!(sent.iter().all(|it| has(&node, room_id, it)));
    };
    let before = events(&node, &rooms[0]);
    for _ in 0..2 {
        std::thread::scope(|scope| rooms.iter().for_each(|it| _ = scope.spawn(|| write(it))));
        until_unloaded([&node]);
    }
    restart(&mut node);
    assert!(rooms.iter().all(|it| events(&node, it) == before + 6));
    assert_eq!(losses(&node), json!([]));
}

#[test]
fn a_start_loads_no_idle_room_and_each_has_its_keys_and_tokens() {
    let (mut notary, node) = (Node::new().started(), unloading(Node::new()));
    let mut node = node.started();
    let room_id = create(&notary);
    join(&node, &room_id, &notary);
    let token = node.get(&room_path(&room_id, "timeline")).json["next"].take();
    stop(&mut node);
    node.start();
    node.wait_until_ready();
    assert_eq!((jobs(&node), events(&node, &room_id)), (0, events(&notary, &room_id)));

    assert_eq!(node.get("/_roomstate/v1/rooms").json["rooms"][0]["caught_up"], true);

    // Its own key is certified by a document in the room's file.
    notary.kill();
    let sent = say(&node, &room_id);
    assert_eq!(sent.status, 200, "{}", sent.json);
    until_unloaded([&node]);
    let page =
        node.get(&room_path(&room_id, &format!("timeline?from={}", token.as_str().unwrap())));
    assert_eq!(
        (page.json["events"].as_array().unwrap().len(), &page.json["limited"]),
        (1, &json!(false))
    );
}

#[test]
fn a_file_that_changes_while_its_room_is_unloaded_is_a_known_loss() {
    for is_running in [true, false] {
        let mut node = unloading(Node::new()).started();
        let room_id = create(&node);
        until_unloaded([&node]);
        let old = fs::read(node.room_file()).unwrap();
        say(&node, &room_id);
        if is_running {
            until_unloaded([&node])
        } else {
            stop(&mut node)
        }
        fs::write(node.room_file(), old).unwrap();
        if is_running {
            assert_eq!(present(&node, &room_id).status, 503)
        } else {
            node.start()
        }
        eventually(|| losses(&node)[0]["room_id"] == *room_id);
        assert_eq!(say(&node, &room_id).status, 503);
        accept_loss(&node);
        eventually(|| say(&node, &room_id).status == 200);
    }
}

#[test]
fn a_room_with_a_waiting_event_stays_loaded() {
    let (source, node) = (Node::new().started(), unloading(Node::new()).started());
    let (room_id, _other) = (create(&source), create(&node));
    say(&source, &room_id);
    say(&source, &room_id);
    let export = String::from_utf8(source.get(&room_path(&room_id, "export")).bytes).unwrap();
    let mut lines = Vec::from_iter(export.lines());
    let withheld = lines.remove(lines.len() - 2);
    assert_eq!(node.post("/_roomstate/v1/events", &lines.join("\n")).status, 200);
    for _ in 0..2 {
        create(&node);
        eventually(|| metric(&node, "loaded_rooms") <= 1);
        assert_eq!((metric(&node, "loaded_rooms"), metric(&node, "waiting_events")), (1, 1));
    }
    assert_eq!(node.post("/_roomstate/v1/events", withheld).status, 200);
    assert_eq!(events(&node, &room_id), events(&source, &room_id));
}

#[test]
fn an_idle_room_gets_what_was_sent_while_it_was_cut_off() {
    let scene = two_residents();
    let before = events(&scene.residents[1], &scene.room_id);
    scene.split(&[0]);
    scene.say(0);
    until_unloaded(&scene.residents);
    scene.split(&[]);
    eventually(|| events(&scene.residents[1], &scene.room_id) == before + 1);
    until_unloaded(&scene.residents);
}

#[test]
fn an_idle_room_serves_after_a_start_only_with_the_ban_that_it_has_missed() {
    let mut scene = two_residents();
    stop(&mut scene.residents[1]);
    scene.set_membership(0, &scene.admin(1), "ban");
    stop(&mut scene.residents[0]);
    scene.residents[0].launch();
    scene.residents[1].start();
    scene.residents[1].wait_until_ready();
    let event = json!({"sender": scene.admin(1), "type": "m.room.message", "content": {}});
    assert_eq!(scene.residents[1].in_room(&scene.room_id, "send", event).status, 403);
}

#[test]
fn an_idle_room_is_caught_up_by_the_exchange_alone_and_not_without_it() {
    let mut scene = two_residents();
    let heard = |scene: &Scene| {
        let answer = present(&scene.residents[1], &scene.room_id).json;
        (answer["caught_up"].clone(), answer["heard"][0]["server"].clone())
    };
    stop(&mut scene.residents[1]);
    scene.residents[1].start();
    assert_eq!(jobs(&scene.residents[1]), 0);
    scene.residents[0].kill();
    assert_eq!(heard(&scene), (json!(true), json!(scene.residents[0].name)));

    stop(&mut scene.residents[1]);
    scene.residents[1].start();
    assert_eq!(heard(&scene), (json!(false), Value::Null));
}

#[test]
fn a_stranger_is_told_nothing_of_an_idle_room_even_if_it_knows_its_heads() {
    let scene = two_residents();
    let (node, player) = (&scene.residents[0], scene.add_player());
    let stranger = Stranger::serving(Router::new());
    let heads =
        |asker: &Stranger| asker.ask(asker.client.get(&node.name, scene.remote_path("heads")));
    let known = serde_json::from_value(heads(&player.server).unwrap()).unwrap();
    let tag = Tag::of(&known);
    let question = json!({"list": "A".repeat(22), "add": [[scene.room_id, tag]]});
    let ask = |asker: &Stranger| {
        asker
            .ask(asker.client.post(&node.name, "/_roomstate/v1/idle_rooms").json(&question))
            .unwrap()
    };
    for _ in ["loaded", "unloaded"] {
        assert_eq!(ask(&player.server), json!({}));
        assert_eq!(ask(&stranger), json!({"rooms": {&scene.room_id: "changed"}}));
        assert!(heads(&stranger).is_err());
        until_unloaded([node]);
    }
}

#[test]
fn a_replica_is_refilled_with_all_rooms_although_they_are_idle() {
    let [mut node, replica] =
        paired(Node::new(), Node::new()).map(|it| unloading(with_key_outside(it)).started());
    node.wait_until_ready();
    let rooms = Vec::from_iter((0..5).map(|_| create(&node)));
    assert!(rooms.iter().all(|it| say(&node, it).status == 200));
    until_unloaded([&node, &replica]);
    wipe(&mut node);
    node.start();
    node.wait_until_ready();
    assert!(rooms.iter().all(|it| events(&node, it) == events(&replica, it)));
    until_unloaded([&node, &replica]);
}

#[test]
fn a_server_that_is_short_of_descriptors_refuses_rooms_and_starts_again() {
    let mut node = Node::new().with("--set", "limits.idle_room_ms=100000000");
    node.prelude = "ulimit -n 128";
    let mut node = node.started();
    let request = json!({"creator": node.user("ada")}).to_string();
    let replies = Vec::from_iter((0..40).map(|_| node.post("/_roomstate/v1/rooms", &request)));
    let refusal = replies.last().unwrap();
    refusal.assert_error(429, "M_LIMIT_EXCEEDED");
    assert!(refusal.json["error"].as_str().unwrap().contains("file descriptors"));
    let rooms = Vec::from_iter(replies.iter().filter_map(|it| it.json["room_id"].as_str()));
    assert!(!rooms.is_empty() && rooms.iter().all(|it| say(&node, it).status == 200));

    // Now they cannot all be open at once.
    node.kill();
    node.prelude = "ulimit -n 96";
    let node = node.without("--set").with("--set", "limits.idle_room_ms=40").started();
    node.wait_until_ready();
    rooms.iter().for_each(|it| eventually(|| say(&node, it).status == 200));
    assert_eq!(losses(&node), json!([]));
}

#[test]
fn a_replica_without_a_user_is_told_who_was_heard_while_its_room_is_unloaded() {
    let other = unloading(Node::new()).started();
    let [node, replica] = start_until_ready(paired(Node::new(), Node::new()).map(unloading));
    let room_id = create(&node);
    let content = json!({"history_visibility": "joined"});
    let event = json!({"sender": node.user("ada"), "type": "m.room.history_visibility", "state_key": "", "content": content});
    assert_eq!(node.in_room(&room_id, "send", event).status, 200);
    join(&other, &room_id, &node);
    let listed = || replica.get("/_roomstate/v1/rooms").json["rooms"][0].take();
    eventually(|| events(&replica, &room_id) == events(&other, &room_id));
    eventually(|| present(&replica, &room_id).json["caught_up"] == true);
    until_unloaded([&replica]);
    std::thread::sleep(Timers::DEFAULT.sync.hearing);
    eventually(|| {
        let room = listed();
        room["caught_up"] == true && room["loaded"] == false
    });
}

#[test]
fn a_request_for_an_event_of_a_loaded_room_loads_no_other() {
    let mut scene = two_residents();
    let player = scene.add_player();
    (0..20).for_each(|_| drop(create(&scene.residents[0])));
    let mut node = scene.residents.remove(0);
    stop(&mut node);
    let node = node.with("--set", "limits.idle_room_ms=100000000").started();
    node.wait_until_ready();
    let event = json!({"sender": node.user("admin"), "type": "m.room.message", "content": {}});
    let sent = node.in_room(&scene.room_id, "send", event);
    let path = format!("/_matrix/federation/v1/event/{}", sent.json["event_id"].as_str().unwrap());
    player.server.ask(player.server.client.get(&node.name, path)).unwrap();
    assert_eq!(metric(&node, "loaded_rooms"), 1);
}
