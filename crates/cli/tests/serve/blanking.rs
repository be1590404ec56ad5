//! A copy without content is marked, and is fetched whole from somebody else.

use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use axum::response::IntoResponse;
use axum::routing::{get, post};
use axum::{Json, Router};
use parking_lot::Mutex;
use roomstate_certificate::chunk::{self, Range};
use roomstate_certificate::{At, RoomRef};
use roomstate_event::codec::Write;
use roomstate_event::{EventId, Pdu};
use roomstate_federation::Signed;
use roomstate_node::sync::chunk::Packer;
use roomstate_node::sync::{Heads, LogSummary};
use roomstate_node::{LiveRoom, Priority};
use roomstate_protocol::feed::wire::ChunksRequest;
use serde_json::{Value, json};

use crate::abusing::export;
use crate::federating::import;
use crate::harness::{BINARY, Node, eventually};
use crate::joining::last_status;
use crate::members::Reader;
use crate::rogue::{Cast, Rogue, room_of};
use crate::scene::{MEMBER, Player, Scene, Sketch};
use crate::unmerged::join_as_member;

const ENCRYPTION: &str = "m.room.encryption";

/// From now on, the rogue's proofs of entries have redacted copies.
fn blank_all_entries(rogue: &Rogue) {
    let room = rogue.server().rooms().remove(0);
    rogue.on("chunks", move |exchange| {
        let ChunksRequest { at, ranges } = serde_json::from_slice(&exchange.asked.body).unwrap();
        let (room, subject) = (room.clone(), RoomRef::of(room.create()));
        let pack = move |room: &mut LiveRoom| {
            let (state, mut out) = (room.state_at(&At::from(at))?, Vec::new());
            for range in ranges.iter().map(|bits| bits.parse::<Range>().unwrap()) {
                let honest = room.chunk(state, range)?.unwrap();
                let events =
                    chunk::check(&honest, &subject, room.state_hash(state), range).unwrap();
                let blanks = events.iter().map(Pdu::redacted).collect();
                out.put_bytes(&chunk::repack(&honest, blanks).unwrap());
            }
            Ok(out)
        };
        async move { room.run(Priority::Live, pack).await.unwrap_or_default().into_response() }
    });
}

#[test]
fn a_member_takes_the_content_of_an_entry_from_a_witness_when_its_feeder_blanks_it() {
    let cast = Cast::new(room_of(20), 2, &[None]);
    let (rogue, content) = (&cast.rogues[0], json!({"algorithm": "m.megolm.v1.aes-sha2"}));
    let id = cast.set_state(ENCRYPTION, content.clone());
    blank_all_entries(rogue);
    let member = cast.newcomer(&[&rogue.name, &cast.honest[0].name, &cast.honest[1].name], 2);
    cast.join(&member, &[&rogue.name], "verified");
    let entry = || member.get(&cast.path(&format!("entry?type={ENCRYPTION}"))).json;
    eventually(|| entry()["entry"] == json!(id));
    assert!(!rogue.script.asked("chunks").is_empty());
    let entry = entry();
    assert_eq!((&entry["event"]["content"], &entry["redacted"]), (&content, &Value::Null));
    crate::members::assert_verifies(
        &member,
        &[&rogue.name, &cast.honest[0].name, &cast.honest[1].name],
        &entry,
    );
}

/// What `verify` prints about an answer on the `history` basis.
fn verify(node: &Node, answer: &Value) -> Value {
    let history = node.get(answer["history"].as_str().unwrap()).bytes;
    let keys = node.get("/_roomstate/v1/keys").bytes;
    for (name, bytes) in
        [("history", history), ("keys", keys), ("answer", answer.to_string().into())]
    {
        std::fs::write(node.path(name), bytes).unwrap();
    }
    let mut command = Command::new(BINARY);
    command
        .args(["verify", "history", "--answer", "answer", "--keys", "keys", "--json", "--after"]);
    let output =
        command.arg(answer["heads"][0].as_str().unwrap()).current_dir(node.path("")).output();
    serde_json::from_slice(&output.unwrap().stdout).unwrap_or_default()
}

#[test]
fn an_entry_without_content_is_marked_by_the_server_and_by_verify() {
    let scene = Scene::new(1);
    let (node, admin) = (&scene.residents[0], scene.add_player());
    scene.set_power(0, json!({&admin.user: 100}));
    let mut sketch = scene.sketch(0);
    let id =
        sketch.write(&admin, &[sketch.head()], (ENCRYPTION, Some("")), json!({"algorithm": "a"}));
    import(node, &[sketch.take_unsent()[0].redacted()]);

    let entry = node.get(&scene.path(&format!("entry?type={ENCRYPTION}"))).json;
    assert_eq!(entry["redacted"], true);
    let mut page = node.get(&scene.path("entries?events=true&proof=true")).json;
    assert_eq!(page.as_object_mut().unwrap().remove("redacted_events"), Some(json!([id])));
    assert_eq!(verify(node, &page)["redacted_events"], json!([id]));
    page["redacted_events"] = json!([]);
    assert_eq!(verify(node, &page), Value::Null);
}

fn is_whole(node: &Node, scene: &Scene, id: EventId) -> bool {
    export(node, &scene.room_id).iter().any(|it| it.id() == id && it.is_whole())
}

#[test]
fn hidden_history_does_not_keep_a_blank_message_from_being_fetched() {
    let mut scene = Scene::new(1);
    let player = scene.add_player();
    scene.send(0, "m.room.history_visibility", Some(""), json!({"history_visibility": "joined"}));
    let mut sketch = scene.sketch(0);
    let say = |sketch: &mut Sketch, parent| {
        sketch.write(&player, &[parent], ("m.room.message", None), json!({"body": "Hi"}))
    };
    (0..8000).fold(sketch.head(), |last, _| say(&mut sketch, last));
    scene.deliver(0, &mut sketch);
    scene.add_resident(0);
    scene.converge();

    let mut sketch = scene.sketch(0);
    let ids = [(); 2].map(|()| {
        let head = sketch.head();
        say(&mut sketch, head)
    });
    let events = sketch.take_unsent();
    import(&scene.residents[1], &Vec::from_iter(events.iter().map(Pdu::redacted)));
    scene.converge();
    scene.residents[0].save(&events);
    eventually(|| ids.iter().all(|id| is_whole(&scene.residents[1], &scene, *id)));
}

/// Gives the first resident a new state entry without its content, and returns the whole one.
fn add_blank_entry(scene: &Scene, player: &Player) -> Pdu {
    let mut sketch = scene.sketch(0);
    let content = json!({"membership": "join", "displayname": "Eve"});
    sketch.write(player, &[sketch.head()], (MEMBER, Some(&player.user)), content);
    let whole = sketch.take_unsent().remove(0);
    import(&scene.residents[0], &[whole.redacted()]);
    whole
}

#[test]
fn a_server_that_never_gives_its_state_keeps_no_resident_from_being_asked_for_content() {
    let (scene, askers) = (Scene::new(2), Arc::new(Mutex::new(Vec::new())));
    let noted = askers.clone();
    let hang = async move |request: Signed| {
        noted.lock().push(request.origin.to_string());
        std::future::pending::<()>().await
    };
    let silent =
        scene.add_synapse(Router::new().route("/_matrix/federation/v1/state/{room}", get(hang)));
    let whole = add_blank_entry(&scene, &silent);
    eventually(|| askers.lock().contains(&scene.residents[1].name));
    scene.residents[0].save(std::slice::from_ref(&whole));
    eventually(|| is_whole(&scene.residents[1], &scene, whole.id()));
}

#[test]
fn a_resident_that_has_restarted_is_asked_for_content_between_the_rounds() {
    let scene = Scene::new(1);
    let epochs: [fn() -> u32; 2] = [|| 1, rand::random];
    let [(player, steady), (_player, restarting)] = epochs.map(|epoch| {
        let heads = async move || {
            let log = LogSummary { epoch: epoch(), ..LogSummary::default() };
            Json(Heads { caught_up: true, log, ..Heads::default() })
        };
        let requests = Arc::new(AtomicUsize::new(0));
        let counted = requests.clone();
        let packed = async move || {
            counted.fetch_add(1, Ordering::Relaxed);
            Packer::default().finish()
        };
        let routes = Router::new()
            .route("/_roomstate/v1/rooms/{room}/heads", get(heads))
            .route("/_roomstate/v1/rooms/{room}/packed", post(packed));
        (scene.add_synapse(routes), requests)
    });
    add_blank_entry(&scene, &player);
    eventually(|| restarting.load(Ordering::Relaxed) > steady.load(Ordering::Relaxed) + 3);
}

#[test]
fn a_resident_s_timeline_marks_a_message_without_content_and_gives_it_again() {
    let mut scene = Scene::new(1);
    let player = scene.add_player();
    let mut sketch = scene.sketch(0);
    let mut from = scene.residents[0].get(&scene.path("timeline")).json["next"].take();
    let mut next_events = |scene: &Scene| {
        let path = scene.path(&format!("timeline?from={}", from.as_str().unwrap()));
        let mut page = scene.residents[0].get(&path).json;
        assert_eq!(page["limited"], false);
        from = page["next"].take();
        let brief = |it: &Value| json!([it["event"]["content"], it["lacks_content"]]);
        Vec::from_iter(page["events"].as_array().unwrap().iter().map(brief))
    };
    sketch.write(&player, &[sketch.head()], ("m.room.message", None), json!({"body": "Hi"}));
    let whole = sketch.take_unsent();
    import(&scene.residents[0], &[whole[0].redacted()]);
    let blank = next_events(&scene);
    import(&scene.residents[0], &whole);
    scene.restart_all();
    assert_eq!(next_events(&scene), [json!([{"body": "Hi"}, false])]);
    assert_eq!(blank, [json!([{}, true])]);
    scene.restart_all();
    assert!(next_events(&scene).is_empty());
}

#[test]
fn a_member_gives_a_message_again_whose_content_the_residents_have_got_only_later() {
    let scene = Scene::new(3);
    let (member, player) = (join_as_member(&scene), scene.add_player());
    scene.converge();
    let (mut sketch, mut reader) = (scene.sketch(0), Reader::new(&scene.room_id));
    let id =
        sketch.write(&player, &[sketch.head()], ("m.room.message", None), json!({"body": "Hi"}));
    let whole = sketch.take_unsent();
    import(&scene.residents[0], &[whole[0].redacted()]);
    reader.until(&member, &id.to_string());
    eventually(|| member.get(&scene.path("state")).json["member"]["has_gap"] == false);
    scene.residents.iter().for_each(|resident| import(resident, &whole));
    reader.events.clear();
    reader.until(&member, &id.to_string());
    assert_eq!(reader.bodies(), ["Hi"]);
}

#[test]
fn a_former_member_does_not_give_a_blank_message_again_once_it_is_redacted() {
    let scene = Scene::new(3);
    let (member, player) = (join_as_member(&scene), scene.add_player());
    scene.converge();
    let (mut sketch, mut reader) = (scene.sketch(0), Reader::new(&scene.room_id));
    let id =
        sketch.write(&player, &[sketch.head()], ("m.room.message", None), json!({"body": "Hi"}));
    let whole = sketch.take_unsent();
    import(&scene.residents[0], &[whole[0].redacted()]);
    reader.until(&member, &id.to_string());
    scene.residents.iter().for_each(|resident| import(resident, &whole));
    let via = [&scene.residents[0].name];
    let join = json!({"user": member.user("new"), "via": via, "until": "resident"});
    last_status(&member.in_room(&scene.room_id, "join", join));
    eventually(|| {
        let state = member.get(&scene.path("state"));
        state.status == 200 && state.json["member"].is_null()
    });

    let redaction = scene.send(0, "m.room.redaction", None, json!({"redacts": id}));
    eventually(|| member.get(&scene.path(&format!("state/{redaction}"))).status == 200);
    reader.until(&member, &redaction.to_string());
    assert_eq!(reader.events.iter().filter(|it| it["event_id"] == json!(id)).count(), 1);
}

#[test]
fn a_server_gets_the_messages_since_its_invite_only_under_invited_visibility() {
    let mut scene = Scene::new(1);
    let show = |it: &str| {
        scene.send(0, "m.room.history_visibility", Some(""), json!({"history_visibility": it}))
    };
    let node = scene.new_server();
    show("invited");
    let mut expected = vec![(scene.say(0), false)];
    scene.set_membership(0, &node.user("admin"), "invite");
    expected.push((scene.say(0), true));
    show("joined");
    expected.push((scene.say(0), false));
    show("invited");
    scene.set_membership(0, &node.user("admin"), "leave");
    expected.push((scene.say(0), false));
    scene.join_as_resident(node, 0);
    scene.converge();
    for (id, is_visible) in expected {
        assert_eq!(is_whole(&scene.residents[1], &scene, id), is_visible);
    }
}

/// Two residents of a room of version 10, and a message that both have.
fn with_hidden_history() -> (Scene, EventId) {
    let host = Node::new().started();
    let room_id = host.create_room(json!({"creator": host.user("admin"), "room_version": "10"}));
    let mut scene = Scene::around(host, &room_id);
    scene.send(0, "m.room.history_visibility", Some(""), json!({"history_visibility": "joined"}));
    scene.join_as_resident(Node::new().started(), 0);
    let seen = scene.say(0);
    scene.converge();
    (scene, seen)
}

#[test]
fn a_returning_resident_learns_a_hidden_redaction_s_target_from_its_sender_and_not_the_reason() {
    let (mut scene, seen) = with_hidden_history();
    let path = scene.path("export");
    let export = |node: &Node| String::from_utf8(node.get(&path).bytes).unwrap();
    scene.set_membership(1, &scene.admin(1), "leave");
    eventually(|| export(&scene.residents[0]).contains("\"leave\""));
    scene.send(0, "m.room.redaction", None, json!({"redacts": seen, "reason": "unseen"}));
    let node = scene.residents.remove(1);
    assert!(export(&node).contains("secret"));
    scene.join_as_resident(node, 0);
    scene.converge();
    eventually(|| !export(&scene.residents[1]).contains("secret"));
    assert!(!export(&scene.residents[1]).contains("unseen"));
}

#[test]
fn a_returning_resident_obeys_a_redaction_that_the_history_visibility_would_hide() {
    let (mut scene, seen) = with_hidden_history();
    let user = scene.admin(1);
    scene.set_membership(1, &user, "leave");
    eventually(|| {
        scene.residents[0].get(&scene.path("export")).bytes.windows(7).any(|it| it == b"\"leave\"")
    });
    let unseen = scene.send(0, "m.room.message", None, json!({"body": "unseen"}));
    scene.send(0, "m.room.redaction", None, json!({"redacts": seen}));
    scene.send(0, "m.room.redaction", None, json!({"redacts": unseen, "reason": "unseen"}));
    let node = scene.residents.remove(1);
    scene.join_as_resident(node, 0);
    scene.converge();
    let export = || String::from_utf8(scene.residents[1].get(&scene.path("export")).bytes).unwrap();
    eventually(|| !export().contains("secret"));
    assert!(!export().contains("unseen"));
}
