//! No timer ends a known loss, and until it ends no route gives a present or content, or denies anything.

use std::fs;
use std::process::Command;

use roomstate_event::base64;
use roomstate_federation::{Identity, Limits, Listener};
use roomstate_lab::loopback::copy_folder;
use serde_json::{Value, json};

use crate::catching_up::{
    accept_loss, losses, paired, present, put_back, take_snapshot, throughout_the_wait, wipe,
    with_key_outside,
};
use crate::harness::{BINARY, Node, Reply, eventually, room_path};
use crate::replicating::{create, has, join, restart, say};
use crate::restoring::start_until_ready;

const UNKNOWN_ROOM: &str = "!unknown:x.invalid";

fn send(node: &Node, room_id: &str, mut event: Value) -> String {
    event["sender"] = json!(node.user("ada"));
    node.in_room(room_id, "send", event).json["event_id"].as_str().unwrap().to_owned()
}

fn remove_notes(node: &Node) {
    let is_notes =
        |it: &fs::DirEntry| it.file_name().to_string_lossy().starts_with("roomstate-age-");
    for notes in fs::read_dir(node.path("")).unwrap().flatten().filter(is_notes) {
        fs::remove_dir_all(notes.path()).unwrap();
    }
}

fn awaited_residents(node: &Node, room_id: &str) -> Value {
    node.get("/_roomstate/v1/status").json["awaited_residents"][room_id].take()
}

/// Every `GET` that the server describes and that names a room, with and without a place in it.
fn questions(node: &Node, room_id: &str, event: &str) -> Vec<(String, bool)> {
    let description = node.get("/openapi.json").json;
    let routes = description["paths"].as_object().unwrap().iter();
    let routes = routes.filter(|(path, it)| path.contains("{room_id}") && it["get"].is_object());
    let mut questions = Vec::new();
    for (route, _) in routes {
        let path = route.replace("{room_id}", room_id).replace("{event_id}", event);
        for query in ["", "type=m.room.topic&state_key=", "events=true"] {
            questions.push((format!("{path}?{query}"), route.contains("{event_id}")));
            questions.push((format!("{path}?{query}&at={event}"), true));
        }
    }
    questions
}

fn shows_secret(reply: &Reply) -> bool {
    let certificate = reply.json["certificate"].as_str().and_then(base64::decode);
    let has_it = |bytes: &[u8]| bytes.windows(6).any(|it| it == b"secret");
    has_it(&reply.bytes) || certificate.is_some_and(|it| has_it(&it))
}

/// A topic, and then a message, that are in a snapshot. The redaction of the topic is not.
fn redact_after_a_snapshot(node: &mut Node, room_id: &str) -> [String; 3] {
    let topic = json!({"type": "m.room.topic", "state_key": "", "content": {"topic": "secret"}});
    let topic = send(node, room_id, topic);
    let message = send(node, room_id, json!({"type": "m.room.message", "content": {}}));
    take_snapshot(node);
    let asked = questions(node, room_id, &message);
    assert!(asked.iter().filter(|it| shows_secret(&node.get(&it.0))).count() > 5);
    let redaction = json!({"type": "m.room.redaction", "content": {"redacts": topic}});
    [topic, message, send(node, room_id, redaction)]
}

fn assert_gate_is_closed(node: &Node, room_id: &str, events: &[String; 3]) {
    let rooms = [room_id, UNKNOWN_ROOM].into_iter();
    let asked = rooms.flat_map(|room| events.iter().flat_map(|id| questions(node, room, id)));
    let asked = Vec::from_iter(asked);
    // These describe the server's own copy, and say so.
    let is_about_the_copy =
        |path: &str| ["/keys?", "/peers?", "/seals?"].iter().any(|it| path.contains(it));
    std::thread::scope(|threads| {
        for share in asked.chunks(16) {
            threads.spawn(move || {
                for (path, names_an_event) in share {
                    let reply = node.get(path);
                    assert!(reply.status != 404 && !shows_secret(&reply), "{path}: {}", reply.json);
                    let may_answer = *names_an_event || is_about_the_copy(path);
                    assert!(reply.status != 200 || may_answer, "{path}: {}", reply.json);
                }
            });
        }
    });
    assert_eq!(node.get(&room_path(room_id, &format!("state/{}", events[1]))).status, 200);
}

#[test]
fn no_route_of_the_local_api_passes_the_gate_after_a_known_loss() {
    let mut node = with_key_outside(Node::new()).started();
    let room_id = create(&node, "public");
    let events = redact_after_a_snapshot(&mut node, &room_id);
    create(&node, "public");
    put_back(&mut node);
    node.start();
    assert_gate_is_closed(&node, &room_id, &events);
    assert_eq!(awaited_residents(&node, &room_id), json!([]));
    accept_loss(&node);
    node.wait_until_ready();
    assert_eq!([&room_id, UNKNOWN_ROOM].map(|it| present(&node, it).status), [200, 404]);
}

#[test]
fn a_room_whose_files_are_all_put_back_is_a_known_loss_without_any_notes_outside() {
    let mut node = Node::new().started();
    let room_id = create(&node, "public");
    redact_after_a_snapshot(&mut node, &room_id);
    node.kill();
    fs::remove_dir_all(node.path("data/rooms")).unwrap();
    copy_folder(&node.path("snapshot/rooms"), &node.path("data/rooms")).unwrap();
    node.start();
    eventually(|| losses(&node)[0]["room_id"] == room_id);
    assert_eq!(present(&node, &room_id).status, 503);
    accept_loss(&node);
    restart(&mut node);
    node.wait_until_ready();
    assert_eq!((losses(&node), present(&node, &room_id).status), (json!([]), 200));
}

#[test]
fn nor_while_a_replica_that_could_tell_of_a_loss_is_unheard() {
    let [mut node, mut replica] = start_until_ready(paired(Node::new(), Node::new()));
    let room_id = create(&node, "public");
    let events = redact_after_a_snapshot(&mut node, &room_id);
    replica.kill();
    put_back(&mut node);
    node.start();
    assert_eq!(losses(&node), json!([]));
    assert_gate_is_closed(&node, &room_id, &events);
}

/// A server whose snapshot lacks an event. Of its two other residents only the stale one is running.
fn beside_a_stale_resident() -> ([Node; 3], String, Reply) {
    let [mut node, mut stale, mut informed] =
        [(); 3].map(|()| with_key_outside(Node::new()).started());
    let room_id = create(&node, "public");
    [&stale, &informed].into_iter().for_each(|it| join(it, &room_id, &node));
    take_snapshot(&mut node);
    stale.kill();
    let sent = say(&node, &room_id);
    eventually(|| has(&informed, &room_id, &sent));
    informed.kill();
    node.kill();
    stale.launch();
    ([node, stale, informed], room_id, sent)
}

fn assert_waits_for(informed: &mut Node, node: &Node, room_id: &str, sent: &Reply) {
    eventually(|| awaited_residents(node, room_id) == json!([informed.name]));
    throughout_the_wait(|| assert_eq!(present(node, room_id).status, 503));
    informed.launch();
    eventually(|| present(node, room_id).status == 200);
    assert!(has(node, room_id, sent));
}

#[test]
fn a_backup_on_a_new_machine_waits_for_every_resident_that_it_knows() {
    let ([mut node, _stale, mut informed], room_id, sent) = beside_a_stale_resident();
    put_back(&mut node);
    remove_notes(&node);
    fs::write(node.path("data/rebuilding"), "").unwrap();
    node.start();
    assert_waits_for(&mut informed, &node, &room_id, &sent);
}

#[test]
fn a_proxy_s_refusal_in_place_of_a_resident_ends_no_wait() {
    let ([mut node, _stale, informed], room_id, _) = beside_a_stale_resident();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _inside = runtime.enter();
    let tls = Some(Identity::self_signed("127.0.0.1").unwrap());
    let proxy = Listener::bind(informed.listen.parse().unwrap(), tls, Limits::default()).unwrap();
    let refusal = async || (axum::http::StatusCode::NOT_FOUND, "404 page not found");
    let routes = axum::Router::new().route("/{*path}", axum::routing::any(refusal));
    runtime.spawn(proxy.serve(routes, std::future::pending()));
    put_back(&mut node);
    node.start();
    eventually(|| awaited_residents(&node, &room_id) == json!([informed.name]));
    throughout_the_wait(|| assert_eq!(present(&node, &room_id).status, 503));
}

#[test]
fn no_list_of_a_user_s_rooms_is_given_from_an_old_folder() {
    let ([mut node, _stale, mut informed], room_id, _) = beside_a_stale_resident();
    put_back(&mut node);
    node.start();
    let ask = |list| node.get(&format!("/_roomstate/v1/users/{}/{list}", node.user("late"))).status;
    assert_eq!(ask("rooms"), 503);
    informed.launch();
    eventually(|| present(&node, &room_id).status == 200);
    eventually(|| ask("rooms") == 200);
}

#[test]
fn a_resident_is_not_caught_up_by_the_word_of_an_emptied_server() {
    let [mut node, mut other] = [(); 2].map(|()| with_key_outside(Node::new()).started());
    let room_id = create(&node, "public");
    join(&other, &room_id, &node);
    other.kill();
    say(&node, &room_id);
    wipe(&mut node);
    node.start();
    other.start();
    other.wait_until_ready();
    throughout_the_wait(|| assert_eq!(present(&other, &room_id).json["caught_up"], false));
}

#[test]
fn a_folder_that_has_caught_up_after_a_loss_knows_the_residents_of_its_notes_from_then_on() {
    let [mut node, stale, mut later] = [(); 3].map(|()| with_key_outside(Node::new()).started());
    let room_id = create(&node, "public");
    join(&stale, &room_id, &node);
    take_snapshot(&mut node);
    join(&later, &room_id, &node);
    put_back(&mut node);
    node.start();
    node.wait_until_ready();
    assert_eq!(node.get(&room_path(&room_id, "join")).status, 503, "it may have lost a join");
    later.kill();
    node.kill();
    remove_notes(&node);
    fs::write(node.path("data/rebuilding"), "").unwrap();
    node.start();
    eventually(|| awaited_residents(&node, &room_id) == json!([later.name]));
}

#[test]
fn a_member_gives_no_content_after_a_loss_until_it_has_heard_its_witnesses() {
    let [contact, mut witness] = [(); 2].map(|()| Node::new().started());
    let room_id = create(&contact, "public");
    join(&witness, &room_id, &contact);
    let mut member = Node::new().with("--witness", &witness.name).started();
    let request = json!({"user": member.user("ada"), "via": [contact.name], "until": "verified"});
    assert_eq!(member.in_room(&room_id, "join", request).status, 200);
    send(&contact, &room_id, json!({"type": "m.room.message", "content": {"body": "secret"}}));
    let timeline = |member: &Node| member.get(&room_path(&room_id, "timeline"));
    eventually(|| shows_secret(&timeline(&member)));
    member.kill();
    witness.kill();
    fs::write(member.path("data/rebuilding"), "").unwrap();
    member.start();
    assert_eq!([timeline(&member).status, present(&member, &room_id).status], [503; 2]);
    witness.start();
    eventually(|| shows_secret(&timeline(&member)));
}

#[test]
fn replicas_do_not_open_the_gate_for_a_member_or_for_the_status_of_its_join() {
    let [contact, mut witness] = [(); 2].map(|()| Node::new().started());
    let room_id = create(&contact, "public");
    let content = json!({"join_rule": "public", "note": "secret"});
    send(
        &contact,
        &room_id,
        json!({"type": "m.room.join_rules", "state_key": "", "content": content}),
    );
    join(&witness, &room_id, &contact);
    let member = Node::new().with("--witness", &witness.name);
    let [mut member, _replica] = start_until_ready(paired(member, Node::new()));
    let request = json!({"user": member.user("ada"), "via": [contact.name], "until": "verified"});
    assert_eq!(member.in_room(&room_id, "join", request).status, 200);
    send(&contact, &room_id, json!({"type": "m.room.message", "content": {"body": "secret"}}));
    let shown = |member: &Node| {
        ["timeline", "join"].map(|it| shows_secret(&member.get(&room_path(&room_id, it))))
    };
    eventually(|| shown(&member) == [true; 2]);
    member.kill();
    witness.kill();
    fs::write(member.path("data/rebuilding"), "").unwrap();
    member.start();
    member.wait_until_ready();
    assert_eq!(shown(&member), [false; 2]);
    witness.start();
    eventually(|| shown(&member) == [true; 2]);
}

#[test]
fn an_emptied_server_that_joins_again_waits_for_the_residents_in_its_notes() {
    let ([mut node, stale, mut informed], room_id, sent) = beside_a_stale_resident();
    wipe(&mut node);
    node.start();
    stale.wait_until_ready();
    let request = json!({"user": node.user("ada"), "via": [stale.name], "until": "resident"});
    std::thread::scope(|threads| {
        threads.spawn(|| node.in_room(&room_id, "join", request));
        assert_waits_for(&mut informed, &node, &room_id, &sent);
    });
}

#[test]
fn a_resident_that_becomes_a_replica_after_a_loss_stands_in_for_no_other() {
    let ([mut node, mut stale, mut informed], room_id, sent) = beside_a_stale_resident();
    wipe(&mut node);
    stale.kill();
    let [node, _replica] = paired(node, stale).map(Node::started);
    assert_waits_for(&mut informed, &node, &room_id, &sent);
}

#[test]
fn an_emptied_contact_does_not_tell_a_newcomer_that_there_is_no_such_room() {
    let mut contact = with_key_outside(Node::new()).started();
    let room_id = create(&contact, "public");
    wipe(&mut contact);
    contact.start();
    contact.wait_until_ready();
    let asker = crate::strangers::Stranger::serving(axum::Router::new());
    let path = format!("/_matrix/federation/v1/make_join/{room_id}/@a:{}?ver=12", asker.name);
    let status = || match asker.fetch(asker.client.get(&contact.name, path.clone())) {
        Err(roomstate_federation::ClientError::Refused(error)) => error.status.as_u16(),
        other => panic!("{other:?}"),
    };
    assert_eq!(status(), 503);
    accept_loss(&contact);
    assert_eq!(status(), 404);
}

/// A server that has yet to start, with a key that `roomstate key` has made for it.
fn with_key_made_beforehand() -> Node {
    let node = with_key_outside(Node::new());
    let mut key = Command::new(BINARY);
    key.arg("key").arg(node.path("signing.key")).args(["--name", &node.name]);
    assert!(key.output().unwrap().status.success());
    node
}

fn with_key_made_elsewhere() -> Node {
    let node = with_key_outside(Node::new());
    fs::write(node.path("signing.key"), format!("ed25519 a_bcde {}\n", "A".repeat(43))).unwrap();
    node
}

#[test]
fn a_used_key_without_a_folder_or_notes_is_a_known_loss_and_a_first_start_is_none() {
    let nodes =
        [with_key_outside(Node::new()), with_key_made_beforehand(), with_key_made_elsewhere()];
    for (mut node, keeps_succession) in nodes.into_iter().zip([false, false, true]) {
        node.start();
        assert_eq!((losses(&node), present(&node, UNKNOWN_ROOM).status), (json!([]), 404));
        let room_id = create(&node, "public");
        wipe(&mut node);
        remove_notes(&node);
        if !keeps_succession {
            fs::remove_file(node.path("signing.key.succession")).unwrap();
        }
        node.start();
        assert_eq!(losses(&node)[0]["cause"], "old_disk");
        assert_eq!(present(&node, &room_id).status, 503);
    }
}

#[test]
fn a_service_manager_may_move_the_mark_of_an_unused_key_into_the_folder() {
    let mut node = with_key_made_beforehand();
    let mark = node.path("data/signing.key.unused");
    fs::create_dir(node.path("data")).unwrap();
    fs::rename(node.path("signing.key.unused"), &mark).unwrap();
    node.start();
    assert_eq!((losses(&node), mark.exists()), (json!([]), false));
}

#[test]
fn a_second_server_under_one_name_has_lost_nothing_unless_the_first_one_s_folder_is_gone() {
    let mut first = with_key_made_beforehand().started();
    let (name, key) = (first.name.clone(), first.path("signing.key"));
    let another = || {
        let mut node = Node::new().with("--signing-key", key.to_str().unwrap());
        node.name.clone_from(&name);
        losses(&node.started())
    };
    assert_eq!(another(), json!([]));
    wipe(&mut first);
    assert_eq!(another()[0]["cause"], "old_disk");
}
