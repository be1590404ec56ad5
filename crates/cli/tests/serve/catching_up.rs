//! A server says what it lacks, and catches up before it answers.

use std::fs;
use std::time::{Duration, Instant};

use axum::Router;
use roomstate_event::{Keys, RoomVersion};
use roomstate_lab::loopback::{Network, copy_folder};
use roomstate_protocol::Timers;
use roomstate_testkit::hostile;
use serde_json::{Value, json};

use crate::federating::{assert_converge, federation, resolved, start, through};
use crate::harness::{Node, Reply, eventually, room_path};
use crate::replicating::{create, has, join, restart, say};
use crate::rogue::{Cast, room_of};
use crate::settling::not_now;
use crate::strangers::Stranger;

pub fn network() -> Network {
    Network::new(|_, _| Duration::ZERO).unwrap()
}

/// A server whose signing key outlasts its data folder.
pub fn with_key_outside(node: Node) -> Node {
    let key = node.path("signing.key");
    node.with("--signing-key", key.to_str().unwrap())
}

pub fn wipe(node: &mut Node) {
    node.kill();
    fs::remove_dir_all(node.path("data")).unwrap();
}

/// Copies a server's data folder, and starts the server again.
pub fn take_snapshot(node: &mut Node) {
    node.kill();
    copy_folder(&node.path("data"), &node.path("snapshot")).unwrap();
    node.start();
    node.wait_until_ready();
}

pub fn put_back(node: &mut Node) {
    wipe(node);
    copy_folder(&node.path("snapshot"), &node.path("data")).unwrap();
}

pub fn lose_the_room_s_file(node: &mut Node) {
    node.kill();
    let file = node.room_file();
    let _ = fs::remove_file(format!("{}-wal", file.display()));
    fs::remove_file(file).unwrap();
}

pub fn accept_loss(node: &Node) -> Value {
    node.post("/_roomstate/v1/losses/accept", "").json
}

pub fn losses(node: &Node) -> Value {
    node.get("/_roomstate/v1/status").json["losses"].take()
}

pub fn present(node: &Node, room_id: &str) -> Reply {
    node.get(&room_path(room_id, "state?inline=false"))
}

/// Repeats a check for longer than any timer that might end a wait.
pub fn throughout_the_wait(mut check: impl FnMut()) {
    let began = Instant::now();
    eventually(|| {
        check();
        began.elapsed() > Timers::DEFAULT.replicas.consult_residents + Duration::from_secs(2)
    });
}

#[test]
fn no_endpoint_denies_a_parked_event() {
    let room = hostile::room(7, RoomVersion::V12);
    let (create, join) = (&room.pdus[0], &room.pdus[1]);
    for (keys, parked) in [(&room.keys, &room.pdus[1..2]), (&Keys::default(), &room.pdus[..2])] {
        let node = Node::new().with_keys(keys).started();
        node.save(parked);
        for path in [
            "state?at=",
            "state?heads=",
            "entry?type=m.room.create&state_key=&at=",
            "entries?at=",
            "history?at=",
            "state_ids?at=",
            "events/",
            "search?at=",
            "explain?at=",
            "graph?at=",
            "gaps/",
            "assumed?at=",
        ] {
            let reply = node.get(&room_path(create.room_id(), &format!("{path}{}", join.id())));
            reply.assert_error(409, "M_NOT_YET_RESOLVABLE");
            assert_eq!(reply.json, node.state_at(join).json, "{path}");
        }
    }
}

#[test]
fn half_a_room_is_never_the_present_however_many_replicas_agree_on_it() {
    let mut cast = Cast::new(room_of(20), 2, &[None]);
    let (room_id, keys) = (cast.room.manifest.room_id.clone(), cast.room.servers.keys());
    cast.rogues[0].on("packed", async |_| not_now());
    cast.honest.iter_mut().for_each(wipe);
    let mut nodes = Vec::from_iter(cast.honest.drain(..).map(|it| it.with_keys(&keys).started()));
    for _ in 0..2 {
        for node in &nodes {
            eventually(|| resolved(node) == 1);
        }
        for node in &nodes {
            eventually(|| accept_loss(node).is_object() && node.get("/ready").status == 200);
            present(node, &room_id).assert_error(503, "M_UNKNOWN");
        }
        nodes.iter_mut().for_each(restart);
    }
    cast.rogues[0].script.start_over();
    assert_converge(&nodes, &cast.room.events);
}

#[test]
fn half_a_room_stays_half_when_the_server_s_own_file_is_lost() {
    let mut cast = Cast::new(room_of(20), 1, &[None]);
    let (room_id, keys) = (cast.room.manifest.room_id.clone(), cast.room.servers.keys());
    cast.rogues[0].on("packed", async |_| not_now());
    wipe(&mut cast.honest[0]);
    let mut node = with_key_outside(cast.honest.remove(0)).with_keys(&keys).started();
    eventually(|| resolved(&node) == 1);
    node.kill();
    for file in ["data/server.db", "data/server.db-wal"] {
        let _ = fs::remove_file(node.path(file));
    }
    node.start();
    eventually(|| accept_loss(&node).is_object() && node.get("/ready").status == 200);
    present(&node, &room_id).assert_error(503, "M_UNKNOWN");
    cast.rogues[0].script.start_over();
    assert_converge(std::slice::from_ref(&node), &cast.room.events);
}

#[test]
fn replicas_that_have_both_lost_a_room_s_file_do_not_call_the_rest_its_present() {
    let mut nodes = Node::replicas();
    let room_id = create(&nodes[0], "public");
    nodes.iter_mut().for_each(lose_the_room_s_file);
    nodes.iter_mut().for_each(Node::start);
    for node in &nodes {
        eventually(|| losses(node)[0]["recovered"] == true);
        present(node, &room_id).assert_error(503, "M_UNKNOWN");
    }
    nodes[0].post("/_roomstate/v1/losses/accept", &json!({"room_id": room_id}).to_string());
    eventually(|| nodes.iter().all(|node| present(node, &room_id).status == 200));
    nodes[1].kill();
    restart(&mut nodes[0]);
    eventually(|| accept_loss(&nodes[0]).is_object() && present(&nodes[0], &room_id).status == 200);
}

#[test]
fn replicas_that_have_both_lost_a_room_s_file_get_it_back_from_a_resident_that_returns_later() {
    let (mut nodes, mut other) = (Node::replicas(), Node::new().started());
    let room_id = create(&nodes[0], "public");
    join(&other, &room_id, &nodes[0]);
    let sent = say(&nodes[0], &room_id);
    eventually(|| has(&other, &room_id, &sent));
    throughout_the_wait(|| assert_eq!(present(&nodes[0], &room_id).status, 200));
    other.kill();
    nodes.iter_mut().for_each(lose_the_room_s_file);
    nodes.iter_mut().for_each(Node::start);
    eventually(|| nodes.iter().all(|node| losses(node)[0]["recovered"] == true));
    other.start();
    eventually(|| nodes.iter().all(|node| present(node, &room_id).status == 200));
    assert!(nodes.iter().all(|node| has(node, &room_id, &sent)));
}

#[test]
fn forgetting_a_join_keeps_what_is_left_of_a_room_that_all_replicas_found_damaged() {
    let mut nodes = Node::replicas();
    let room_id = create(&nodes[0], "public");
    let kept = say(&nodes[0], &room_id);
    nodes.iter_mut().for_each(Node::kill);
    for node in &nodes {
        fs::remove_file(node.room_file().with_extension("count")).unwrap();
    }
    nodes.iter_mut().for_each(Node::start);
    eventually(|| losses(&nodes[0])[0]["recovered"] == true);
    present(&nodes[0], &room_id).assert_error(503, "M_UNKNOWN");
    nodes[1].kill();
    let forgotten = nodes[0].try_request("DELETE", &room_path(&room_id, "join"), &[], "");
    assert_eq!(forgotten.unwrap().status, 404);
    assert!(has(&nodes[0], &room_id, &kept));
}

#[test]
fn a_copy_counts_only_once_the_room_is_whole_at_its_holder() {
    let mut cast = Cast::new(room_of(20), 1, &[None]);
    let (source, keys) = (&cast.rogues[0], cast.room.servers.keys());
    source.on("packed", async |_| not_now());
    wipe(&mut cast.honest[0]);
    let holder = cast.honest.remove(0).with_keys(&keys).started();
    eventually(|| resolved(&holder) == 1);
    let (runtime, copy) = (
        tokio::runtime::Runtime::new().unwrap(),
        cast.room.events.last().unwrap().to_json().into(),
    );
    let save =
        || runtime.block_on(source.server().replicas().save_copies(std::slice::from_ref(&copy)));
    assert!(save().is_err());
    source.script.start_over();
    eventually(|| save().is_ok());
}

#[test]
fn a_copy_from_before_its_sender_s_last_start_is_refused() {
    let (room, sender) = (hostile::room(3, RoomVersion::V12), Stranger::serving(Router::new()));
    let mut node = Node::new().with_keys(&room.keys).with("--replica", &sender.name).started();
    let start = |node: &Node, term| {
        let page = sender.get(node, &format!("/_roomstate/v1/rooms?after=&seen=0&term={term}"));
        page.unwrap()["ticket"].take()
    };
    let copy = |node: &Node, ticket: &Value| {
        let path = format!("/_roomstate/v1/copies?ticket={ticket}");
        sender.is_answered(sender.client.post(&node.name, path).bytes(room.pdus[0].to_json()))
    };
    // The last request is as late as the copy.
    let [old, ..] = [7, 3, 7].map(|term| start(&node, term));
    assert!(!copy(&node, &old));
    // The receiver has forgotten all terms now.
    restart(&mut node);
    assert!(!copy(&node, &old));
    let new = start(&node, 3);
    assert!(!copy(&node, &old));
    assert_ne!(node.state_at(&room.pdus[0]).status, 200);
    assert!(copy(&node, &new));
}

#[test]
fn a_server_whose_ticket_a_late_request_has_ended_gets_another() {
    let cast = Cast::new(room_of(20), 1, &[None]);
    let (server, runtime) = (cast.rogues[0].server(), tokio::runtime::Runtime::new().unwrap());
    let path = "/_roomstate/v1/rooms?after=&seen=0&term=7";
    runtime
        .block_on(async { server.client().get(&cast.honest[0].name, path).send().await })
        .unwrap();
    let copy = [cast.room.events.last().unwrap().to_json().into()];
    eventually(|| runtime.block_on(server.replicas().save_copies(&copy)).is_ok());
}

#[test]
fn a_copy_is_placed_although_its_ticket_changes_twice_meanwhile() {
    let cast = Cast::new(room_of(20), 1, &[None]);
    let (node, replica) = (&cast.honest[0], &cast.rogues[0]);
    let key = fs::read_to_string(node.path("data/signing.key")).unwrap();
    let key = roomstate_event::SigningKey::from_file_text(&node.name, &key).unwrap();
    let stranger = Stranger::serving(Router::new());
    let (client, name, script) =
        (stranger.as_another(key), replica.name.clone(), replica.script.clone());
    script.start_over();
    replica.on("copies", move |exchange| {
        let term = script.asked("copies").len();
        let other_run =
            client.get(&name, format!("/_roomstate/v1/rooms?after=&seen=0&term={term}"));
        async move {
            if term <= 2 {
                other_run.send().await.unwrap();
            }
            exchange.answer().await
        }
    });
    // The server's own requests would change the ticket a third time.
    replica.on("rooms", async |exchange| match exchange.asked.query.contains("view=") {
        true => not_now(),
        false => exchange.answer().await,
    });
    node.save(&cast.room.events[1..2]);
    assert_eq!(replica.script.asked("copies").len(), 3);
}

#[test]
fn two_empty_disks_do_not_vouch_for_each_other() {
    let (network, nodes) = (network(), federation(3, &Keys::default(), |_, _| true));
    let mut nodes =
        start(nodes.into_iter().map(|it| through(&network, it).with("--set", "copies=2")));
    let room_id = create(&nodes[0], "public");
    let sent = say(&nodes[0], &room_id);
    network.split([nodes[2].name.as_str()]);
    nodes[..2].iter_mut().for_each(wipe);
    nodes[..2].iter_mut().for_each(Node::start);
    throughout_the_wait(|| {
        nodes[0].get("/ready").assert_error(503, "M_UNKNOWN");
        present(&nodes[0], &room_id).assert_error(503, "M_UNKNOWN");
    });
    network.split([]);
    nodes[0].wait_until_ready();
    assert!(has(&nodes[0], &room_id, &sent));
}

#[test]
fn only_the_operator_gives_up_a_silent_replica_and_only_for_one_run() {
    let mut nodes = start(federation(3, &Keys::default(), |_, _| true));
    let room_id = create(&nodes[0], "public");
    nodes[2].kill();
    for is_first in [true, false] {
        restart(&mut nodes[0]);
        let refuses = || present(&nodes[0], &room_id).assert_error(503, "M_UNKNOWN");
        if is_first {
            throughout_the_wait(refuses);
        }
        eventually(|| nodes[0].get("/ready").json["awaited_peers"] == json!([nodes[2].name]));
        assert!(nodes[0].get("/ready").json["error"].as_str().unwrap().contains("accept-loss"));
        refuses();
        let elsewhere = json!({"via": [nodes[1].name]});
        nodes[0].in_room("!other:example.org", "join", elsewhere).assert_error(503, "M_UNKNOWN");
        assert!(
            accept_loss(&nodes[0])["given_up"].as_array().unwrap().contains(&json!(nodes[2].name))
        );
        nodes[0].wait_until_ready();
        eventually(|| say(&nodes[0], &room_id).json["copies"] == 1);
    }
}

/// The count of the room's commits is a pipe, so that its loading never ends.
#[test]
fn a_room_that_is_still_loading_names_every_replica_as_awaited() {
    let [mut node, replica] = Node::replicas();
    create(&node, "public");
    node.kill();
    let count = node.room_file().with_extension("count");
    fs::remove_file(&count).unwrap();
    assert!(std::process::Command::new("mkfifo").arg(count).status().unwrap().success());
    node.launch();
    // Only a server that has its replica's list of rooms denies one.
    eventually(|| present(&node, "!other:example.org").status == 404);
    assert_eq!(node.get("/ready").json["awaited_peers"], json!([replica.name]));
}

#[test]
fn replicas_with_unequal_lists_neither_serve_nor_acknowledge() {
    let room = hostile::room(3, RoomVersion::V12);
    let nodes = federation(3, &room.keys, |own, other| own.abs_diff(other) == 1);
    let nodes = Vec::from_iter(nodes.into_iter().map(Node::started));
    let reason = || nodes[0].get("/ready").json["error"].to_string();
    eventually(|| reason().contains(&format!("same list of `replicas`, and {}", nodes[1].name)));
    nodes[0].try_save(&room.pdus).unwrap().assert_error(429, "M_LIMIT_EXCEEDED");
}

#[test]
fn no_limit_on_rooms_keeps_a_refilled_server_from_what_it_acknowledged() {
    let [mut node, _replica] = Node::replicas();
    let rooms = [(); 3].map(|()| create(&node, "public"));
    let sent = rooms.each_ref().map(|room_id| say(&node, room_id));
    wipe(&mut node);
    let node = node.with("--set", "limits.rooms=2").started();
    node.wait_until_ready();
    assert!(rooms.iter().zip(&sent).all(|(room_id, sent)| has(&node, room_id, sent)));
}

/// The resident that answers is as old as the folder, like a server that hides its own ban.
#[test]
fn without_replicas_the_first_answer_does_not_end_a_start() {
    for is_known_loss in [false, true] {
        let network = network();
        let [mut node, stale, mut informed] =
            [(); 3].map(|()| through(&network, Node::new()).started());
        let room_id = create(&node, "public");
        [&stale, &informed].into_iter().for_each(|it| join(it, &room_id, &node));
        take_snapshot(&mut node);
        network.split([stale.name.as_str()]);
        let sent = say(&node, &room_id);
        eventually(|| has(&informed, &room_id, &sent));
        informed.kill();
        put_back(&mut node);
        if is_known_loss {
            fs::write(node.path("data/rebuilding"), "").unwrap();
        }
        network.split([]);

        let began = Instant::now();
        node.launch();
        let serves =
            || present(&node, &room_id).status == 200 || say(&node, &room_id).status == 200;
        if is_known_loss {
            throughout_the_wait(|| assert!(!serves()));
        } else {
            eventually(serves);
            assert!(began.elapsed() >= Timers::DEFAULT.replicas.consult_residents);
        }
        informed.start();
        eventually(|| has(&node, &room_id, &sent));
    }
}

/// A server, another resident, and a third that it has banned since its snapshot. The third does not
/// know that, like one that hides it. Only the third is running.
fn after_a_ban(does_the_ban_leave: bool) -> ([Node; 3], String, Reply) {
    let [mut node, mut other, mut banned] =
        [(); 3].map(|()| with_key_outside(Node::new()).started());
    let room_id = create(&node, "public");
    join(&banned, &room_id, &node);
    take_snapshot(&mut node);
    join(&other, &room_id, &node);
    banned.kill();
    if !does_the_ban_leave {
        other.kill();
    }
    let ban =
        json!({"sender": node.user("ada"), "user_id": banned.user("ada"), "membership": "ban"});
    let ban = node.in_room(&room_id, "membership", ban);
    eventually(|| !does_the_ban_leave || has(&other, &room_id, &ban));
    other.kill();
    put_back(&mut node);
    banned.start();
    ([node, other, banned], room_id, ban)
}

#[test]
fn a_banned_server_cannot_end_the_wait_for_its_own_ban() {
    let ([mut node, mut other, _banned], room_id, ban) = after_a_ban(true);
    for _ in 0..2 {
        restart(&mut node);
        throughout_the_wait(|| assert_eq!(say(&node, &room_id).status, 503));
    }
    other.start();
    node.wait_until_ready();
    assert!(has(&node, &room_id, &ban));
}

#[test]
fn a_ban_that_no_remaining_server_has_is_given_up_without_the_operator() {
    let ([mut node, mut other, _banned], room_id, ban) = after_a_ban(false);
    other.start();
    node.start();
    node.wait_until_ready();
    assert!(!has(&node, &room_id, &ban));
}

fn send_state(node: &Node, room_id: &str, sender: &str, key: [&str; 2], content: Value) -> Reply {
    let event = json!({"sender": sender, "type": key[0], "state_key": key[1], "content": content});
    let reply = node.in_room(room_id, "send", event);
    assert_eq!(reply.status, 200, "{}", reply.json);
    reply
}

fn set_membership(node: &Node, room_id: &str, user: &str, membership: &str) -> Reply {
    let content = json!({"membership": membership});
    send_state(node, room_id, &node.user("ada"), ["m.room.member", user], content)
}

#[test]
fn a_restored_server_that_holds_a_ban_pulls_no_backdated_join_into_a_closed_room() {
    let network = network();
    let [mut node, mut banned] =
        [(); 2].map(|()| through(&network, with_key_outside(Node::new())).started());
    let (room_id, second) = (create(&node, "public"), banned.user("second"));
    join(&banned, &room_id, &node);
    network.split([banned.name.as_str()]);
    let joins = ["", "Second"].map(|name| {
        let content = json!({"membership": "join", "displayname": name});
        send_state(&banned, &room_id, &second, ["m.room.member", &second], content)
    });
    set_membership(&node, &room_id, &banned.user("ada"), "ban");
    let closed = json!({"join_rule": "invite"});
    send_state(&node, &room_id, &node.user("ada"), ["m.room.join_rules", ""], closed);
    take_snapshot(&mut node);
    say(&node, &room_id);
    put_back(&mut node);
    node.launch();
    network.split([]);
    restart(&mut banned);
    throughout_the_wait(|| assert!(!has(&node, &room_id, &joins[0])));
}

#[test]
fn a_closed_room_gets_its_loss_back_from_a_server_that_may_read_some_or_all_of_the_snapshot() {
    for is_world_readable in [false, true] {
        let [mut node, other] = [(); 2].map(|()| with_key_outside(Node::new()).started());
        let (room_id, user) = (create(&node, "invite"), other.user("ada"));
        if is_world_readable {
            let key = ["m.room.history_visibility", ""];
            let content = json!({"history_visibility": "world_readable"});
            send_state(&node, &room_id, &node.user("ada"), key, content);
        } else {
            set_membership(&node, &room_id, &user, "invite");
            join(&other, &room_id, &node);
            let kick = set_membership(&node, &room_id, &user, "leave");
            eventually(|| has(&other, &room_id, &kick));
        }
        take_snapshot(&mut node);
        set_membership(&node, &room_id, &user, "invite");
        join(&other, &room_id, &node);
        let sent = say(&other, &room_id);
        eventually(|| has(&node, &room_id, &sent));
        put_back(&mut node);
        node.start();
        node.wait_until_ready();
        assert!(has(&node, &room_id, &sent));
    }
}

#[test]
fn a_closed_room_gets_its_loss_back_from_a_server_that_was_let_in_since_the_snapshot() {
    for was_banned in [false, true] {
        let [mut node, other] = [(); 2].map(|()| with_key_outside(Node::new()).started());
        let (room_id, user) = (create(&node, "invite"), other.user("ada"));
        was_banned.then(|| set_membership(&node, &room_id, &user, "ban"));
        take_snapshot(&mut node);
        was_banned.then(|| set_membership(&node, &room_id, &user, "leave"));
        set_membership(&node, &room_id, &user, "invite");
        join(&other, &room_id, &node);
        let sent = say(&other, &room_id);
        eventually(|| has(&node, &room_id, &sent));
        put_back(&mut node);
        node.start();
        node.wait_until_ready();
        assert!(has(&node, &room_id, &sent));
    }
}

#[test]
fn an_own_event_that_comes_back_by_a_pull_names_a_loss_once() {
    let (mut node, other) = (Node::new().started(), Node::new().started());
    let room_id = create(&other, "public");
    join(&node, &room_id, &other);
    take_snapshot(&mut node);
    let sent = say(&node, &room_id);
    eventually(|| has(&other, &room_id, &sent));
    assert_eq!(losses(&node), json!([]));
    put_back(&mut node);
    node.start();
    eventually(|| has(&node, &room_id, &sent));
    assert_eq!(losses(&node)[0]["cause"], "old_disk");
    node.wait_until_ready();
    accept_loss(&node);
    restart(&mut node);
    assert_eq!((say(&node, &room_id).status, losses(&node)), (200, json!([])));
}

#[test]
fn a_folder_that_was_put_back_or_emptied_is_a_known_loss() {
    let mut node = with_key_outside(Node::new()).started();
    let room_id = create(&node, "public");
    take_snapshot(&mut node);
    assert_eq!((say(&node, &room_id).status, losses(&node)), (200, json!([])));
    put_back(&mut node);
    node.start();
    eventually(|| losses(&node)[0]["cause"] == "old_disk");
    present(&node, &room_id).assert_error(503, "M_UNKNOWN");
    accept_loss(&node);
    node.wait_until_ready();
    restart(&mut node);
    node.wait_until_ready();
    assert_eq!(losses(&node), json!([]));

    wipe(&mut node);
    node.start();
    node.wait_until_ready();
    assert_eq!(losses(&node)[0]["cause"], "old_disk");
}

/// The source has no user in the room, so no part of the history names it.
#[test]
fn a_resident_finds_its_contact_again_after_losing_the_room_s_file() {
    let cast = Cast::new(room_of(20), 0, &[]);
    let source = cast.hermit(cast.room.events.len(), None);
    let mut node = cast.newcomer(&[], 0);
    cast.join(&node, &[&source.name], "resident");
    let before = resolved(&node);
    lose_the_room_s_file(&mut node);
    // The source must not be the one that calls.
    node.listen = "127.0.0.1:0".into();
    source.on("packed", async |_| not_now());
    node.start();
    eventually(|| losses(&node)[0]["recovered"] == false);
    cast.ask_to_join(&node, &[&node.name], "resident").assert_error(503, "M_UNKNOWN");
    restart(&mut node);
    source.script.start_over();
    node.wait_until_ready();
    assert_eq!(resolved(&node), before);
}

/// A closed room's creator with a snapshot, and a server that has since come and gone by `leave`.
fn came_and_went(is_world_readable: bool) -> ([Node; 2], String, Reply) {
    let [mut node, other] = [(); 2].map(|()| with_key_outside(Node::new()).started());
    let (room_id, user) = (create(&node, "invite"), other.user("ada"));
    if is_world_readable {
        let content = json!({"history_visibility": "world_readable"});
        send_state(&node, &room_id, &node.user("ada"), ["m.room.history_visibility", ""], content);
    }
    take_snapshot(&mut node);
    set_membership(&node, &room_id, &user, "invite");
    join(&other, &room_id, &node);
    let leave = set_membership(&other, &room_id, &user, "leave");
    eventually(|| has(&node, &room_id, &leave));
    ([node, other], room_id, leave)
}

#[test]
fn a_closed_room_gets_its_loss_back_from_a_server_that_came_and_went() {
    for is_world_readable in [false, true] {
        let ([mut node, other], room_id, mut last) = came_and_went(is_world_readable);
        if is_world_readable {
            last = set_membership(&node, &room_id, &node.user("guest"), "invite");
            eventually(|| has(&other, &room_id, &last));
        }
        put_back(&mut node);
        node.start();
        eventually(|| has(&node, &room_id, &last));
        restart(&mut node);
        // No resident is left who could say that this is all.
        accept_loss(&node);
        node.wait_until_ready();
        assert!(has(&node, &room_id, &last));
    }
}

#[test]
fn a_server_that_has_left_ends_no_wait_for_what_came_after_it() {
    let ([mut node, _other], room_id, leave) = came_and_went(false);
    set_membership(&node, &room_id, "@spammer:example.org", "ban");
    put_back(&mut node);
    node.start();
    eventually(|| has(&node, &room_id, &leave));
    throughout_the_wait(|| assert_eq!(present(&node, &room_id).status, 503));
}

#[test]
fn the_leave_of_the_last_other_server_ends_no_wait_once_a_third_has_joined() {
    let ([mut node, other], room_id, _) = came_and_went(false);
    let mut third = Node::new().started();
    set_membership(&node, &room_id, &third.user("ada"), "invite");
    join(&third, &room_id, &node);
    let sent = say(&third, &room_id);
    eventually(|| has(&node, &room_id, &sent));
    third.kill();
    put_back(&mut node);
    node.start();
    throughout_the_wait(|| assert_eq!(present(&node, &room_id).status, 503));
    drop(other);
    third.start();
    node.wait_until_ready();
    assert!(has(&node, &room_id, &sent));
}

#[test]
fn an_old_folder_denies_no_room_that_came_later_until_its_loss_is_accepted() {
    let mut node = with_key_outside(Node::new()).started();
    take_snapshot(&mut node);
    let room_id = create(&node, "public");
    put_back(&mut node);
    let statuses = |node: &Node| {
        let [join, state] = ["join", "join/state"].map(|it| node.get(&room_path(&room_id, it)));
        [present(node, &room_id), join, state].map(|it| it.status)
    };
    let list = |node: &Node| node.get("/_roomstate/v1/rooms").json;
    for _ in 0..2 {
        node.start();
        node.wait_until_ready();
        assert_eq!(statuses(&node), [503; 3]);
        assert_eq!(list(&node), json!({"rooms": [], "may_lack_rooms": true}));
        node.kill();
    }
    node.start();
    accept_loss(&node);
    assert_eq!(statuses(&node), [404; 3]);
    assert_eq!(list(&node), json!({"rooms": []}));
}

#[test]
fn a_lone_server_that_waits_after_a_loss_lists_the_rooms_that_it_has() {
    let mut node = with_key_outside(Node::new()).started();
    let kept = create(&node, "public");
    take_snapshot(&mut node);
    create(&node, "invite");
    put_back(&mut node);
    node.start();
    let list = node.get("/_roomstate/v1/rooms").json;
    assert_eq!(node.get("/ready").status, 503);
    assert_eq!(
        [&list["rooms"][0]["room_id"], &list["may_lack_rooms"]],
        [&json!(kept), &json!(true)]
    );
}

#[test]
fn a_new_replica_does_not_make_a_server_deny_a_room_that_it_lost_alone() {
    let mut node = with_key_outside(Node::new()).started();
    take_snapshot(&mut node);
    let room_id = create(&node, "public");
    put_back(&mut node);
    node.start();
    node.wait_until_ready();
    node.kill();
    let mut replica = Node::new().with("--replica", &node.name);
    let mut node = node.with("--replica", &replica.name);
    replica.start();
    node.start();
    node.wait_until_ready();
    assert_eq!(present(&node, &room_id).status, 503);
    accept_loss(&node);
    assert_eq!(present(&node, &room_id).status, 404);
}

/// Two servers that list each other as replicas.
pub fn paired(node: Node, replica: Node) -> [Node; 2] {
    let replica = replica.with("--replica", &node.name);
    [node.with("--replica", &replica.name), replica]
}

pub fn assert_denies_nothing_until_accepted(node: &mut Node, room_id: &str) {
    for _ in 0..2 {
        node.kill();
        node.start();
        node.wait_until_ready();
        assert_eq!(present(node, room_id).status, 503);
        assert_eq!(node.get("/_roomstate/v1/rooms").json["may_lack_rooms"], true);
        assert_eq!(node.get("/_roomstate/v1/backup").status, 503);
    }
    accept_loss(node);
    assert_eq!(present(node, room_id).status, 404);
}

#[test]
fn a_replica_that_comes_with_a_loss_does_not_make_a_server_deny_a_room() {
    for (lose, has_note) in [(put_back as fn(&mut Node), true), (wipe, true), (put_back, false)] {
        let node = with_key_outside(Node::new());
        let notes = node.path("notes");
        let mut node = node.with("--set", &format!("age_notes={}", notes.display())).started();
        take_snapshot(&mut node);
        let room_id = create(&node, "public");
        lose(&mut node);
        if !has_note {
            // As after a restore on a new machine, only the replica can tell that it is new.
            let mut folders = fs::read_dir(&notes).unwrap();
            fs::remove_file(folders.next().unwrap().unwrap().path().join("replicas")).unwrap();
        }
        let [mut node, mut replica] = paired(node, Node::new());
        replica.start();
        assert_denies_nothing_until_accepted(&mut node, &room_id);
    }
}

#[test]
fn a_replica_that_comes_back_with_a_loss_does_not_make_a_server_deny_a_room() {
    let [mut node, mut replica] = paired(with_key_outside(Node::new()), Node::new());
    replica.start();
    node.start();
    take_snapshot(&mut node);
    node.kill();
    replica.kill();
    let mut node = node.without("--replica").started();
    let room_id = create(&node, "public");
    put_back(&mut node);
    replica.start();
    assert_denies_nothing_until_accepted(&mut node.with("--replica", &replica.name), &room_id);
}

#[test]
fn a_replica_that_came_before_a_loss_lets_a_server_deny_unknown_rooms() {
    let mut node = with_key_outside(Node::new()).started();
    take_snapshot(&mut node);
    node.kill();
    let [mut node, mut replica] = paired(node, Node::new());
    replica.start();
    node.start();
    node.wait_until_ready();
    let room_id = create(&node, "public");
    put_back(&mut node);
    node.start();
    node.wait_until_ready();
    assert_eq!([&room_id, "!other:x.invalid"].map(|it| present(&node, it).status), [200, 404]);
}

/// A public room's creator with a snapshot, another resident, and a third that is about to leave.
fn before_a_leave(visibility: &str) -> ([Node; 3], String) {
    let [mut node, other, leaver] = [(); 3].map(|()| with_key_outside(Node::new()).started());
    let (room_id, content) = (create(&node, "public"), json!({"history_visibility": visibility}));
    send_state(&node, &room_id, &node.user("ada"), ["m.room.history_visibility", ""], content);
    join(&other, &room_id, &node);
    join(&leaver, &room_id, &node);
    take_snapshot(&mut node);
    ([node, other, leaver], room_id)
}

/// Puts a server back while the `other` resident is down. Only that one may end its wait.
fn assert_waits_for(other: &mut Node, [node, leaver]: [&mut Node; 2], room_id: &str, last: &Reply) {
    eventually(|| has(other, room_id, last));
    other.kill();
    put_back(node);
    leaver.start();
    leaver.wait_until_ready();
    node.start();
    throughout_the_wait(|| assert_eq!(present(node, room_id).status, 503));
    other.start();
    node.wait_until_ready();
    assert!(has(node, room_id, last));
}

#[test]
fn a_server_that_hides_its_leave_ends_no_wait() {
    let ([mut node, mut other, mut leaver], room_id) = before_a_leave("shared");
    leaver.kill();
    copy_folder(&leaver.path("data"), &leaver.path("snapshot")).unwrap();
    leaver.start();
    leaver.wait_until_ready();
    let leave = set_membership(&leaver, &room_id, &leaver.user("ada"), "leave");
    eventually(|| has(&node, &room_id, &leave) && has(&other, &room_id, &leave));
    forget_in_secret(&mut leaver);
    assert_waits_for(&mut other, [&mut node, &mut leaver], &room_id, &leave);
}

/// Puts a server back together with the notes beside its key, so that it knows of no loss.
fn forget_in_secret(node: &mut Node) {
    put_back(node);
    let is_notes =
        |it: &fs::DirEntry| it.file_name().to_string_lossy().starts_with("roomstate-age-");
    for notes in fs::read_dir(node.path("")).unwrap().flatten().filter(is_notes) {
        fs::remove_dir_all(notes.path()).unwrap();
    }
}

#[test]
fn a_ban_is_waited_for_although_its_user_had_left() {
    let ([mut node, mut other, mut leaver], room_id) = before_a_leave("shared");
    let user = leaver.user("ada");
    let leave = set_membership(&leaver, &room_id, &user, "leave");
    eventually(|| has(&node, &room_id, &leave) && has(&other, &room_id, &leave));
    leaver.kill();
    let ban = set_membership(&node, &room_id, &user, "ban");
    eventually(|| has(&other, &room_id, &ban));
    node.kill();
    other.kill();
    // It joins again on top of its leave, as one would that hides the ban.
    leaver.start();
    leaver.wait_until_ready();
    let on_its_copy = json!({"user_id": user, "membership": "join", "via": [leaver.name]});
    assert_eq!(leaver.in_room(&room_id, "membership", on_its_copy).status, 200);
    leaver.kill();
    other.start();
    assert_waits_for(&mut other, [&mut node, &mut leaver], &room_id, &ban);
}

#[test]
fn a_server_that_has_left_a_world_readable_room_ends_no_wait() {
    let ([mut node, mut other, mut leaver], room_id) = before_a_leave("world_readable");
    let leave = set_membership(&leaver, &room_id, &leaver.user("ada"), "leave");
    eventually(|| has(&node, &room_id, &leave));
    leaver.kill();
    let last = say(&node, &room_id);
    assert_waits_for(&mut other, [&mut node, &mut leaver], &room_id, &last);
}
