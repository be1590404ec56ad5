//! What a server that speaks only Matrix sends us, and what it must get from us.

use std::collections::HashSet;
use std::process::Command;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::extract::{Path, Query, State};
use axum::http::StatusCode;
use axum::routing::{get, put};
use axum::{Json, Router};
use roomstate_event::{EventId, Keys, Pdu, RoomVersion};
use roomstate_federation::escape;
use roomstate_store::Database;
use roomstate_store::tables;
use serde_json::{Value, json};

use crate::catching_up::{accept_loss, wipe};
use crate::federating::through;
use crate::harness::{Node, eventually, room_path};
use crate::joining::last_status;
use crate::lost_joins::is_refused_by;
use crate::scene::{Player, Scene, Sketch};
use crate::sending::patiently;
use crate::strangers::Stranger;

const BINARY: &str = env!("CARGO_BIN_EXE_roomstate");

/// Plays a Synapse with one user.
struct Homeserver {
    player: Player,
    shared: Shared,
}

type Shared = Arc<Mutex<Store>>;

#[derive(Default)]
struct Store {
    /// The events that it hands out, ancestors first.
    events: Vec<Pdu>,
    received: HashSet<EventId>,
    /// Meanwhile it ignores transactions, and it remembers its answers.
    is_joining: bool,
    ignored: HashSet<String>,
    passed_over: HashSet<EventId>,
    /// How many empty transactions it has had.
    greetings: usize,
    /// The code with which it refuses history, and how often it has.
    refusal: Option<(&'static str, usize)>,
    /// The parents of its templates, if it gives any.
    extremities: Option<Vec<EventId>>,
}

fn transaction<'a>(events: impl IntoIterator<Item = &'a Pdu>) -> Value {
    let value = |event: &Pdu| serde_json::from_str::<Value>(&event.to_json()).unwrap();
    json!({"pdus": Vec::from_iter(events.into_iter().map(value))})
}

async fn event(State(store): State<Shared>, Path(id): Path<EventId>) -> Json<Value> {
    Json(transaction(store.lock().unwrap().events.iter().filter(|it| it.id() == id)))
}

async fn make_leave(State(store): State<Shared>) -> (StatusCode, Json<Value>) {
    let store = store.lock().unwrap();
    match (store.refusal, &store.extremities) {
        (Some((errcode, _)), _) => (StatusCode::FORBIDDEN, Json(json!({"errcode": errcode}))),
        (None, Some(ids)) => {
            (StatusCode::OK, Json(json!({"room_version": "12", "event": {"prev_events": ids}})))
        }
        (None, None) => (StatusCode::SERVICE_UNAVAILABLE, Json(json!({}))),
    }
}

async fn backfill(
    State(store): State<Shared>,
    Query(query): Query<Vec<(String, String)>>,
) -> Result<Json<Value>, (StatusCode, Json<Value>)> {
    let mut store = store.lock().unwrap();
    if let Some((errcode, count)) = &mut store.refusal {
        *count += 1;
        return Err((StatusCode::FORBIDDEN, Json(json!({"errcode": errcode, "error": "no"}))));
    }
    let mut wanted = HashSet::<EventId>::from_iter(query.iter().filter_map(|it| it.1.parse().ok()));
    let page = store.events.iter().rev().filter(|event| {
        wanted.contains(&event.id()) && {
            wanted.extend(event.prev_events());
            true
        }
    });
    Ok(Json(transaction(page.take(100))))
}

async fn receive(
    State(store): State<Shared>,
    Path(transaction): Path<String>,
    body: Json<Value>,
) -> Json<Value> {
    let id = |it: &Value| Pdu::parse(it.to_string().as_bytes(), RoomVersion::V12).unwrap().id();
    let ids = Vec::from_iter(body["pdus"].as_array().into_iter().flatten().map(id));
    let store = &mut *store.lock().unwrap();
    store.greetings += usize::from(body["pdus"] == json!([]));
    if store.is_joining || store.ignored.contains(&transaction) {
        store.ignored.insert(transaction);
        store.passed_over.extend(ids);
        return Json(json!({"pdus": {}}));
    }
    store.received.extend(&ids);
    Json(json!({"pdus": Value::from_iter(ids.iter().map(|it| (it.to_string(), json!({}))))}))
}

impl Homeserver {
    fn new() -> Self {
        let shared = Shared::default();
        let routes = Router::new()
            .route("/_matrix/federation/v1/event/{id}", get(event))
            .route("/_matrix/federation/v1/backfill/{room}", get(backfill))
            .route("/_matrix/federation/v1/make_leave/{room}/{user}", get(make_leave))
            .route("/_matrix/federation/v1/send/{id}", put(receive))
            .with_state(shared.clone());
        let server = Stranger::serving(routes);
        Self { player: Player { user: format!("@sam:{}", server.name), server }, shared }
    }

    /// Writes its user's join onto a new room of the node, which is not told of it.
    fn join_new_room(&self, node: &Node) -> Sketch {
        let room_id = node.create_room(json!({"creator": node.user("admin")}));
        let mut sketch = Sketch::of(node, &room_id);
        sketch.set_membership(&self.player, sketch.head(), &self.player.user, "join");
        sketch
    }

    fn write_messages(&self, sketch: &mut Sketch, count: usize, bytes: usize) -> Vec<Pdu> {
        for _ in 0..count {
            let content = json!({"body": "x".repeat(bytes)});
            sketch.write(&self.player, &[sketch.head()], ("m.room.message", None), content);
        }
        sketch.take_unsent()
    }

    fn hold(&self, events: &[Pdu]) {
        self.shared.lock().unwrap().events.extend_from_slice(events);
    }

    fn has(&self, event: EventId) -> bool {
        self.shared.lock().unwrap().received.contains(&event)
    }

    fn send(&self, node: &Node, body: &Value) -> Result<Value, String> {
        let server = &self.player.server;
        let request = server.client.put(&node.name, "/_matrix/federation/v1/send/1");
        server.ask(request.user_agent("Synapse/1").json(body))
    }

    /// As Synapse does, it repeats a transaction until it is answered, and never after that.
    fn push(&self, node: &Node, events: &[Pdu]) {
        eventually(|| self.send(node, &transaction(events)).is_ok());
    }
}

fn say(node: &Node, room_id: &str) -> EventId {
    let message = json!({"sender": node.user("admin"), "type": "m.room.message", "content": {}});
    let mut reply = Value::Null;
    eventually(|| {
        reply = node.in_room(room_id, "send", message.clone()).json;
        reply["event_id"].is_string()
    });
    serde_json::from_value(reply["event_id"].take()).unwrap()
}

fn wait_for(node: &Node, event: &Pdu) {
    eventually(|| node.state_at(event).status == 200);
}

#[test]
fn a_gap_in_one_room_holds_up_no_other_and_loses_nothing() {
    let (home, mut node) = (Homeserver::new(), Node::new());
    node = node.with("--set", "limits.stranger_waiting_mib=1").started();
    let [mut gapped, mut healthy] = [0, 1].map(|_| home.join_new_room(&node));
    for sketch in [&mut gapped, &mut healthy] {
        let join = sketch.take_unsent();
        home.push(&node, &join);
        wait_for(&node, &join[0]);
    }
    let purged = home.write_messages(&mut gapped, 1, 0);
    let behind_the_gap = home.write_messages(&mut gapped, 40, 60_000);
    home.hold(&behind_the_gap);
    behind_the_gap.chunks(10).for_each(|events| home.push(&node, events));

    // The other room has a gap that is longer than a page, and no space is left for waiting.
    let missed = home.write_messages(&mut healthy, 150, 2000);
    let newest = home.write_messages(&mut healthy, 1, 60_000);
    home.hold(&[missed, newest.clone()].concat());
    home.push(&node, &newest);
    wait_for(&node, &newest[0]);

    node.kill();
    home.shared.lock().unwrap().events.splice(..0, purged);
    node.start();
    wait_for(&node, &behind_the_gap[39]);
}

#[test]
fn a_join_that_was_left_waiting_while_the_room_caught_up_is_judged_again() {
    for is_banned in [true, false] {
        let (home, mut node) = (Homeserver::new(), Node::new().started());
        let (mut sketch, user) = (home.join_new_room(&node), &home.player.user);
        let join = sketch.take_unsent();
        home.push(&node, &join);
        wait_for(&node, &join[0]);
        let parent = home.write_messages(&mut sketch, 1, 0);
        sketch.set_membership(&home.player, sketch.head(), user, "join");
        let hidden = sketch.take_unsent().remove(0);
        home.push(&node, &home.write_messages(&mut sketch, 1, 0));
        node.kill();
        std::fs::write(node.path("data/rebuilding"), "").unwrap();
        home.hold(std::slice::from_ref(&hidden));
        node.start();
        let lacks_parent = || node.state_at(&hidden).json["missing"] == json!([parent[0].id()]);
        eventually(lacks_parent);
        home.shared.lock().unwrap().events.clear();
        assert_ne!(accept_loss(&node)["accepted"], json!([]));
        node.wait_until_ready();

        let ban = json!({"sender": node.user("admin"), "user_id": user, "membership": "ban"});
        assert!(!is_banned || node.in_room(hidden.room_id(), "membership", ban).status == 200);
        node.save(&parent);
        eventually(|| !lacks_parent() && (node.state_at(&hidden).status == 200) != is_banned);
    }
}

#[test]
fn a_message_that_comes_before_its_server_s_join_has_resolved_is_fetched_afterwards() {
    for knows_the_join in [true, false] {
        let (home, mut node) = (Homeserver::new(), Node::new().started());
        let mut sketch = home.join_new_room(&node);
        sketch.set_membership(&home.player, sketch.head(), &home.player.user, "leave");
        let withheld = sketch.take_unsent();
        sketch.set_membership(&home.player, sketch.head(), &home.player.user, "join");
        let events = home.write_messages(&mut sketch, 1, 0);
        if knows_the_join {
            home.hold(&events);
        }
        home.push(&node, &events[1..]);
        assert_ne!(node.state_at(&events[1]).status, 200);

        node.kill();
        home.shared.lock().unwrap().events = [withheld, events.clone()].concat();
        node.start();
        wait_for(&node, &events[1]);
    }
}

#[test]
fn what_is_pushed_while_a_room_cannot_be_read_is_fetched_once_it_can() {
    let (home, mut node) = (Homeserver::new(), Node::new().started());
    let [mut unreadable, mut healthy] = [0, 1].map(|_| home.join_new_room(&node));
    let mut newest = Vec::new();
    for sketch in [&mut unreadable, &mut healthy] {
        let join = sketch.take_unsent();
        home.push(&node, &join);
        wait_for(&node, &join[0]);
        // Two branches, so that no one event brings all the others.
        let other = sketch.write(&home.player, &[join[0].id()], ("m", None), json!({}));
        let mut events = sketch.take_unsent();
        sketch.write(&home.player, &[join[0].id()], ("n", None), json!({}));
        events.extend(sketch.take_unsent());
        assert_eq!(events[0].id(), other);
        newest.extend(events);
    }
    node.kill();
    let room_id = unreadable.room.room_id().as_bytes();
    let create = replace_row(&node, tables::CREATE_EVENTS, room_id, Some(b"of a later release"));
    node.start();
    home.hold(&newest);
    newest.iter().for_each(|event| home.push(&node, std::slice::from_ref(event)));
    wait_for(&node, &newest[3]);
    assert_eq!(node.state_at(&newest[0]).status, 503);

    node.kill();
    replace_row(&node, tables::CREATE_EVENTS, room_id, create.as_deref());
    node.start();
    newest.iter().for_each(|event| wait_for(&node, event));
}

#[test]
fn strangers_that_push_for_an_unreadable_room_hold_up_no_other() {
    let (home, mut node) = (Homeserver::new(), Node::new().started());
    let [mut unreadable, mut healthy] = [0, 1].map(|_| home.join_new_room(&node));
    for sketch in [&mut unreadable, &mut healthy] {
        let join = sketch.take_unsent();
        home.push(&node, &join);
        wait_for(&node, &join[0]);
    }
    let [put_off, message] =
        [&mut unreadable, &mut healthy].map(|it| home.write_messages(it, 1, 0));
    home.hold(&put_off);
    // This makes it a follower, if its join has not.
    home.push(&node, &message);
    node.kill();
    let room_id = unreadable.room.room_id().as_bytes();
    let create = replace_row(&node, tables::CREATE_EVENTS, room_id, Some(b"of a later release"));
    let fill = |records: &mut Database| {
        (0..4096).try_for_each(|number| {
            let key = [room_id, &[u8::MAX], format!("{number}.test").as_bytes()].concat();
            records.put(tables::UNREADABLE_ROOM_EVENTS, &key, format!("{:512}", "[]").as_bytes())
        })
    };
    open_folder(&node).records.transact(fill).unwrap();
    node.start();
    home.push(&node, &put_off);
    let stranger = Homeserver::new();
    eventually(|| {
        stranger.send(&node, &transaction(&put_off)).is_err_and(|it| it.starts_with("429"))
    });

    node.kill();
    replace_row(&node, tables::CREATE_EVENTS, room_id, create.as_deref());
    node.start();
    wait_for(&node, &put_off[0]);
}

fn open_folder(node: &Node) -> roomstate_store::Store {
    roomstate_store::Store::open(&node.path("data"), Some(&node.name), |it| panic!("{it}")).unwrap()
}

/// Replaces or deletes a row of a stopped node's `server.db`, and returns the old value.
fn replace_row(
    node: &Node,
    table: tables::Table,
    key: &[u8],
    value: Option<&[u8]>,
) -> Option<Vec<u8>> {
    let store = open_folder(node);
    let replace = |records: &mut Database| {
        let old = records.get(table, key)?;
        match value {
            Some(value) => records.put(table, key, value).map(|()| old),
            None => records.delete(table, key).map(|()| old),
        }
    };
    store.records.transact(replace).unwrap()
}

#[test]
fn a_room_that_an_earlier_version_has_imported_finds_its_matrix_servers() {
    upgrade_with_an_imported_room(false);
}

#[test]
fn an_older_room_finds_its_matrix_servers_although_it_was_unreadable_at_the_upgrade() {
    upgrade_with_an_imported_room(true);
}

fn upgrade_with_an_imported_room(is_unreadable_at_first: bool) {
    let (home, mut keys) = (Homeserver::new(), Keys::default());
    let key = home.player.server.client.signing_key();
    keys.insert(key.server(), key.key_id(), key.verifying_key());
    let mut node = Node::new().with_keys(&keys).started();
    let mut sketch = home.join_new_room(&node);
    let room_id = sketch.room.room_id().to_owned();
    node.kill();

    // The join gets into the file, and nothing notes how.
    let store = open_folder(&node);
    let mut room = store.room_files.load(&store.room_files.find().unwrap()[0]).unwrap();
    room.insert(&sketch.take_unsent()[0]).unwrap();
    room.log_mut().commit().unwrap();
    drop((room, store));
    replace_row(&node, tables::OLDER_ROOMS_NOTED, b"", None);
    if is_unreadable_at_first {
        let create =
            replace_row(&node, tables::CREATE_EVENTS, room_id.as_bytes(), Some(b"unreadable"));
        node.start();
        say(&node, &node.create_room(json!({"creator": node.user("admin")})));
        node.kill();
        replace_row(&node, tables::CREATE_EVENTS, room_id.as_bytes(), create.as_deref());
    }
    node.start();
    let message = say(&node, &room_id);
    eventually(|| home.has(message));
}

#[test]
fn no_edu_that_synapse_passes_on_voids_a_transaction() {
    let (home, node) = (Homeserver::new(), Node::new().started());
    let mut sketch = home.join_new_room(&node);
    home.push(&node, &sketch.take_unsent());
    let deep = (0..300).fold(json!({}), |inner, _| json!({"\n": inner, "a": 1.5}));
    for edus in [vec![deep], vec![json!({"a": "x".repeat(65_000)}); 100]] {
        let events = home.write_messages(&mut sketch, 1, 0);
        let mut body = transaction(&events);
        body["edus"] = edus.into();
        home.send(&node, &body).unwrap();
        wait_for(&node, events.last().unwrap());
    }
}

#[test]
fn a_server_whose_join_the_operator_has_brought_gets_our_events() {
    let (home, mut keys) = (Homeserver::new(), Keys::default());
    let key = home.player.server.client.signing_key();
    keys.insert(key.server(), key.key_id(), key.verifying_key());
    let mut node = Node::new().with_keys(&keys).started();
    let mut sketch = home.join_new_room(&node);
    let room_id = sketch.room.room_id().to_owned();
    let join = sketch.take_unsent();
    node.save(&join);
    wait_for(&node, &join[0]);
    let message = say(&node, &room_id);
    eventually(|| home.has(message));

    // The room moves to a new folder, as for an upgrade.
    std::fs::write(node.path("events"), node.get(&room_path(&room_id, "export")).bytes).unwrap();
    std::fs::write(node.path("keys"), node.get("/_roomstate/v1/keys").bytes).unwrap();
    node.kill();
    std::fs::rename(node.path("data"), node.path("old")).unwrap();
    let import = ["import", "events", "--keys", "keys", "--data", "data"];
    assert!(
        Command::new(BINARY).current_dir(node.path("")).args(import).status().unwrap().success()
    );
    std::fs::copy(node.path("old/signing.key"), node.path("data/signing.key")).unwrap();
    node.start();
    let message = say(&node, &room_id);
    eventually(|| home.has(message));
}

#[test]
fn a_matrix_server_gets_the_events_that_have_crossed_its_join() {
    let (scene, home) = (Scene::new(2), Homeserver::new());
    let (Player { server, user }, contact) = (&home.player, &scene.residents[0]);
    scene.converge();
    let join = server.make_join(contact, &scene.room_id, user).unwrap();
    let crossing = [0, 1].map(|resident| scene.say(resident));
    scene.converge();
    home.shared.lock().unwrap().is_joining = true;
    let path = format!("/_matrix/federation/v2/send_join/{}/{}", escape(&scene.room_id), join.id());
    let request = server.client.put(&contact.name, path).user_agent("Synapse/1");
    server.ask(request.json(&transaction([&join])["pdus"][0])).unwrap();
    // More than a transaction holds, since what is ignored must not hold up the rest.
    let crossing = Vec::from_iter(crossing.into_iter().chain((0..60).map(|_| scene.say(0))));
    eventually(|| crossing.iter().all(|it| home.shared.lock().unwrap().passed_over.contains(it)));
    home.shared.lock().unwrap().is_joining = false;
    eventually(|| crossing.iter().all(|it| home.has(*it)));
}

#[test]
fn a_matrix_server_that_is_banned_while_it_is_joining_is_told_afterwards() {
    [false, true].into_iter().for_each(ban_while_joining);
}

fn ban_while_joining(restarts: bool) {
    let (mut scene, home) = (Scene::new(1), Homeserver::new());
    let (Player { server, user }, contact) = (&home.player, &scene.residents[0]);
    let join = server.make_join(contact, &scene.room_id, user).unwrap();
    home.shared.lock().unwrap().is_joining = true;
    let path = format!("/_matrix/federation/v2/send_join/{}/{}", escape(&scene.room_id), join.id());
    let request = server.client.put(&contact.name, path).user_agent("Synapse/1");
    server.ask(request.json(&transaction([&join])["pdus"][0])).unwrap();
    let ban = scene.set_membership(0, user, "ban");
    eventually(|| home.shared.lock().unwrap().passed_over.contains(&ban));
    if restarts {
        // A repeat shows that the first answer has been dealt with.
        let before = home.shared.lock().unwrap().ignored.len();
        eventually(|| home.shared.lock().unwrap().ignored.len() > before);
        scene.say(0);
        scene.restart_all();
    }
    home.shared.lock().unwrap().is_joining = false;
    eventually(|| home.has(ban));
}

#[test]
fn a_deletion_counts_an_event_that_was_given_up() {
    let (home, mut node) = (Homeserver::new(), Node::new().started());
    let mut sketch = home.join_new_room(&node);
    let join = sketch.take_unsent();
    let room_id = join[0].room_id();
    home.push(&node, &join);
    wait_for(&node, &join[0]);
    home.push(&node, &home.write_messages(&mut sketch, 1, 1));
    let said = say(&node, room_id);
    eventually(|| home.has(said));
    // Giving up takes two hours.
    node.kill();
    let key = [home.player.server.name.as_bytes(), said.as_bytes()].concat();
    let mut file = Database::open(&node.room_file()).unwrap();
    file.put(tables::OWED_EVENTS, &key, br#"{"number":1,"is_given_up":true}"#).unwrap();
    file.commit().unwrap();
    drop(file);
    node.start();

    let path = format!("/_roomstate/v1/rooms/{room_id}");
    let refused = patiently(|| node.try_request("DELETE", &path, &[], "").unwrap());
    assert_eq!((refused.status, &refused.json["undelivered"]), (409, &json!(1)));
}

#[test]
fn an_event_that_synapse_could_not_store_is_not_made() {
    let scene = Scene::new(2);
    let member = Node::new().with("--witness", &scene.residents[1].name).with("--threshold", "1");
    let member = through(&scene.network, member).started();
    let via = [&scene.residents[0].name];
    let join = json!({"user": member.user("admin"), "via": via, "until": "verified"});
    assert_eq!(member.in_room(&scene.room_id, "join", join).status, 200);
    for node in [&scene.residents[0], &member] {
        let send = |event_type: &str, content: Value| {
            let event =
                json!({"sender": node.user("admin"), "type": event_type, "content": content});
            node.in_room(&scene.room_id, "send", event)
        };
        say(node, &scene.room_id);
        let spare = 65_536 - send("m", json!({"body": ""})).json["event"].to_string().len();
        for (event_type, content, status) in [
            ("m", json!({"body": "x".repeat(spare - 60)}), 400),
            ("m", json!({"body": "x".repeat(spare - 1024)}), 200),
            ("m.room.redaction", json!({"redacts": ["$a"]}), 400),
            ("m", json!({"redacts": ["$a"]}), 400),
            ("m", json!({"redacts": null}), 200),
            ("m\0", json!({}), 400),
            ("m", json!({"org.matrix.labels": ["a", "b"]}), 200),
            ("m", json!({"org.matrix.labels": ["a", "a"]}), 400),
            ("m", json!({"org.matrix.labels": 5}), 400),
            ("m", json!({"m.relates_to": {"rel_type": "m.thread", "event_id": "$a"}}), 200),
            ("m", json!({"m.relates_to": {"rel_type": "m.thread", "event_id": "\0"}}), 400),
        ] {
            assert_eq!(send(event_type, content).status, status, "{event_type}");
        }
    }
}

/// Our own server stands in for Synapse, and is asked in the name of the room's second resident.
#[test]
fn diff_learns_the_heads_of_a_private_room_or_says_that_it_has_not() {
    let scene = Scene::new(2);
    let (theirs, ours) = (&scene.residents[0], &scene.residents[1]);
    let diff = || {
        let mut command = Command::new(BINARY);
        command.current_dir(ours.path("")).args(["diff", "events", "--unverified", "--json"]);
        command.arg(format!("matrix://{}", theirs.name)).args(["--trial", "--name", &ours.name]);
        let output = command.args(["--signing-key", "data/signing.key"]).output().unwrap();
        let report: Value = serde_json::from_slice(&output.stdout).unwrap_or_default();
        json!([output.status.code(), report["status"]])
    };
    let export = || std::fs::write(ours.path("events"), theirs.get(&scene.path("export")).bytes);
    scene.set_join_rule("invite");
    export().unwrap();
    assert_eq!(diff(), json!([0, "same"]));
    scene.set_membership(0, "@troll:far.test", "ban");
    assert_eq!(diff(), json!([3, "lacks_events"]));

    scene.set_membership(0, &scene.admin(1), "leave");
    export().unwrap();
    scene.say(0);
    assert_eq!(diff(), json!([3, "incomplete"]));
}

/// Plays a resident that brings the join of another server, and says nothing of what that runs.
fn bring_join(scene: &Scene, resident: &Player, home: &Homeserver) -> Pdu {
    let mut sketch = scene.sketch(0);
    sketch.set_membership(&home.player, sketch.head(), &home.player.user, "join");
    let (join, server) = (sketch.take_unsent().remove(0), &resident.server);
    let request = || server.client.put(&scene.residents[0].name, "/_matrix/federation/v1/send/1");
    let push = || server.ask(request().user_agent("roomstate/0").json(&transaction([&join])));
    // A join gets a retry hint until its key has come.
    eventually(|| push().is_ok());
    wait_for(&scene.residents[0], &join);
    join
}

#[test]
fn a_follower_is_found_although_the_resident_that_took_its_join_is_gone() {
    for restarts in [false, true] {
        let (mut scene, home) = (Scene::new(2), Homeserver::new());
        let join = bring_join(&scene, &scene.add_player(), &home);
        wait_for(&scene.residents[1], &join);
        match restarts {
            true => scene.restart_all(),
            false => scene.residents[0].kill(),
        }
        let sent = say(&scene.residents[1], &scene.room_id);
        eventually(|| home.has(sent));
    }
}

#[test]
fn a_newcomer_is_not_greeted_if_the_resident_that_brought_its_join_knows_what_it_runs() {
    let (scene, home) = (Scene::new(2), Homeserver::new());
    let knows = axum::routing::post(async || Json(json!({"followers": [], "unsure": []})));
    let server =
        Stranger::serving(Router::new().route("/_roomstate/v1/rooms/{id}/newcomers", knows));
    let resident = Player { user: format!("@player:{}", server.name), server };
    let join = resident.server.make_join(&scene.residents[0], &scene.room_id, &resident.user);
    assert!(resident.server.put_join(&scene.residents[0], &join.unwrap()));
    bring_join(&scene, &resident, &home);
    let path = scene.remote_path("newcomers");
    for node in &scene.residents {
        let ask =
            || resident.server.client.post(&node.name, &path).json(&[&home.player.server.name]);
        eventually(|| resident.server.ask(ask()) == Ok(json!({"followers": [], "unsure": []})));
    }
}

#[test]
fn a_restarted_server_greets_a_follower_that_is_not_its_gateway() {
    let (home, mut node) = (Homeserver::new(), Node::new().started());
    let mut sketch = home.join_new_room(&node);
    let join = sketch.take_unsent();
    home.push(&node, &join);
    wait_for(&node, &join[0]);
    home.push(&node, &home.write_messages(&mut sketch, 1, 0));
    let message = say(&node, join[0].room_id());
    eventually(|| home.has(message));
    node.kill();
    home.shared.lock().unwrap().greetings = 0;
    node.start();
    eventually(|| home.shared.lock().unwrap().greetings > 0);
}

/// The second resident, which is left alone, is sent its user's kick without that event's parent.
/// The kick's sender has the power for it at the parent, and has been `demoted` since or not.
fn kick_behind_a_gap(is_demoted: bool) -> Scene {
    let (mut scene, home) = (Scene::new(2), Homeserver::new());
    let join = bring_join(&scene, &scene.add_player(), &home);
    scene.set_power(0, json!({&home.player.user: 50}));
    let mut sketch = scene.sketch(0);
    let parent = sketch.messages(&home.player, sketch.head(), 1);
    sketch.set_membership(&home.player, parent, &scene.admin(1), "leave");
    if is_demoted {
        scene.set_power(0, json!({}));
    }
    wait_for(&scene.residents[1], &join);
    scene.converge();
    scene.residents[0].kill();
    let kick = sketch.take_unsent().split_off(1);
    home.push(&scene.residents[1], &kick);
    assert_eq!(scene.residents[1].state_at(&kick[0]).json["missing"], json!([parent]));
    scene
}

fn try_to_say(scene: &Scene) -> u16 {
    let message = json!({"sender": scene.admin(1), "type": "m.room.message", "content": {}});
    scene.residents[1].in_room(&scene.room_id, "send", message).status
}

fn is_caught_up(scene: &Scene) -> bool {
    scene.residents[1].get(&scene.path("state")).json["caught_up"] == true
}

#[test]
fn a_kick_behind_a_gap_counts_until_a_new_join() {
    let mut scene = kick_behind_a_gap(false);
    for _ in 0..2 {
        assert_eq!((try_to_say(&scene), is_caught_up(&scene)), (503, false));
        eventually(|| scene.residents[1].get(&scene.path("join")).json["withdrawn"] == "removed");
        scene.residents[1].kill();
        scene.residents[1].start();
    }
    scene.residents[0].start();
    let join =
        json!({"user": scene.admin(1), "via": [scene.residents[0].name], "until": "resident"});
    let old = scene.residents[1].get(&scene.path("join")).json["event_id"].take();
    let join = patiently(|| scene.residents[1].in_room(&scene.room_id, "join", join.clone()));
    assert_ne!(last_status(&join)["event_id"], old);
    eventually(|| try_to_say(&scene) == 200);
}

#[test]
fn a_kick_behind_a_gap_can_be_dismissed() {
    let scene = kick_behind_a_gap(false);
    assert_eq!(try_to_say(&scene), 503);
    accept_loss(&scene.residents[1]);
    assert_eq!((try_to_say(&scene), is_caught_up(&scene)), (200, false));
}

#[test]
fn a_kick_behind_a_gap_stops_nothing_if_its_sender_has_no_power_now() {
    let scene = kick_behind_a_gap(true);
    assert_eq!((try_to_say(&scene), is_caught_up(&scene)), (200, false));
}

#[test]
fn a_kick_behind_a_gap_stops_no_server_that_has_another_user() {
    let (home, node) = (Homeserver::new(), Node::new().started());
    let join = home.join_new_room(&node).take_unsent();
    home.push(&node, &join);
    wait_for(&node, &join[0]);
    let guest = node.user("guest");
    let scene = Scene::around(node, join[0].room_id());
    let content = json!({"user_id": guest, "membership": "join"});
    assert_eq!(scene.residents[0].in_room(&scene.room_id, "membership", content).status, 200);
    scene.set_power(0, json!({&home.player.user: 50}));
    let mut sketch = scene.sketch(0);
    let parent = sketch.messages(&home.player, sketch.head(), 1);
    sketch.set_membership(&home.player, parent, &guest, "ban");
    home.push(&scene.residents[0], &sketch.take_unsent()[1..]);
    scene.say(0);
    assert!(!crate::converging::is_stuck(&scene.residents[0]));
}

#[test]
fn a_kick_behind_a_gap_comes_back_from_a_replica() {
    let (home, mut pair) = (Homeserver::new(), Node::replicas());
    let (node, guest) = (&pair[0], pair[0].user("guest"));
    let join = home.join_new_room(node).take_unsent();
    let room_id = join[0].room_id();
    home.push(node, &join);
    wait_for(node, &join[0]);
    let users = json!({"users": {&home.player.user: 50}});
    let levels = json!({"sender": node.user("admin"), "type": "m.room.power_levels", "state_key": "", "content": users});
    assert_eq!(patiently(|| node.in_room(room_id, "send", levels.clone())).status, 200);
    for (user, membership) in [(guest.clone(), "join"), (node.user("admin"), "leave")] {
        let content = json!({"user_id": user, "membership": membership});
        assert_eq!(patiently(|| node.in_room(room_id, "membership", content.clone())).status, 200);
    }
    let mut sketch = Sketch::of(node, room_id);
    let parent = sketch.messages(&home.player, sketch.head(), 1);
    sketch.set_membership(&home.player, parent, &guest, "leave");
    let kick = sketch.take_unsent().split_off(1);
    home.push(node, &kick);
    eventually(|| pair[1].state_at(&kick[0]).json["missing"] == json!([parent]));
    wipe(&mut pair[0]);
    pair[0].start();
    let message = json!({"sender": guest, "type": "m.room.message", "content": {}});
    eventually(|| {
        let reply = pair[0].in_room(room_id, "send", message.clone());
        reply.json["error"].as_str().is_some_and(|it| it.contains("waits for its ancestors"))
    });
}

/// The second resident, which is left alone, is sent a message or a leave of a user at `level`, and is
/// refused that event's parent twice.
fn refusal_behind_a_gap(level: u8, errcode: &'static str, leaves: bool) -> (Scene, Homeserver) {
    let (mut scene, home) = (Scene::new(2), Homeserver::new());
    let join = bring_join(&scene, &scene.add_player(), &home);
    scene.set_power(0, json!({&home.player.user: level}));
    wait_for(&scene.residents[1], &join);
    scene.converge();
    let mut sketch = scene.sketch(0);
    let last = sketch.messages(&home.player, sketch.head(), 2);
    if leaves {
        sketch.set_membership(&home.player, last, &home.player.user, "leave");
    }
    scene.residents[0].kill();
    home.shared.lock().unwrap().refusal = Some((errcode, 0));
    home.push(&scene.residents[1], &sketch.take_unsent()[1..]);
    wait_for_two_refusals(&home);
    (scene, home)
}

/// The first has been dealt with by then.
fn wait_for_two_refusals(home: &Homeserver) {
    let count = || home.shared.lock().unwrap().refusal.unwrap().1;
    let before = count();
    eventually(|| count() >= before + 2);
}

#[test]
fn a_refusal_of_a_gap_is_shown_until_the_server_answers() {
    let (scene, home) = refusal_behind_a_gap(50, "M_FORBIDDEN", false);
    let (node, name) = (&scene.residents[1], &home.player.server.name);
    eventually(|| is_refused_by(node, &scene.room_id, name));
    assert!(!is_caught_up(&scene));
    let mut store = home.shared.lock().unwrap();
    (store.refusal, store.extremities) = (None, Some(scene.sketch(1).room.heads()));
    drop(store);
    eventually(|| !is_refused_by(node, &scene.room_id, name));
}

/// The same with a moderator's refusal, once the other resident's last word has grown old.
fn silenced_by_a_refusal() -> (Scene, Homeserver) {
    let (scene, home) = refusal_behind_a_gap(50, "M_FORBIDDEN", false);
    eventually(|| {
        std::thread::sleep(Duration::from_millis(500));
        try_to_say(&scene) == 503
    });
    assert!(!is_caught_up(&scene));
    (scene, home)
}

#[test]
fn a_moderator_s_refusal_of_a_gap_counts_until_it_answers() {
    let (mut scene, home) = silenced_by_a_refusal();
    scene.residents[1].kill();
    home.shared.lock().unwrap().refusal = Some(("M_UNKNOWN", 0));
    scene.residents[1].start();
    assert_eq!((try_to_say(&scene), is_caught_up(&scene)), (503, false));
    let heads = scene.sketch(1).room.heads();
    let mut store = home.shared.lock().unwrap();
    (store.refusal, store.extremities) = (None, Some(heads));
    drop(store);
    eventually(|| try_to_say(&scene) == 200);
}

#[test]
fn a_moderator_s_refusal_of_a_gap_ends_when_its_own_leave_comes() {
    let (scene, home) = silenced_by_a_refusal();
    let (mut sketch, Player { user, .. }) = (scene.sketch(1), &home.player);
    let parent = sketch.messages(&home.player, sketch.head(), 1);
    sketch.set_membership(&home.player, parent, user, "leave");
    home.push(&scene.residents[1], &sketch.take_unsent()[1..]);
    eventually(|| try_to_say(&scene) == 200);
}

#[test]
fn a_moderator_s_refusal_of_a_gap_can_be_dismissed() {
    let (scene, home) = silenced_by_a_refusal();
    accept_loss(&scene.residents[1]);
    wait_for_two_refusals(&home);
    assert_eq!(try_to_say(&scene), 200);
}

#[test]
fn a_kick_behind_a_gap_outlasts_the_refusal_that_came_before_it() {
    let (scene, home) = refusal_behind_a_gap(50, "M_FORBIDDEN", false);
    eventually(|| !is_caught_up(&scene));
    let (mut sketch, guest) = (scene.sketch(1), format!("@guest:{}", home.player.server.name));
    let parent = sketch.messages(&home.player, sketch.head(), 1);
    let leave = sketch.set_membership(&home.player, parent, &guest, "leave");
    sketch.set_membership(&home.player, leave, &scene.admin(1), "leave");
    home.push(&scene.residents[1], &sketch.take_unsent()[1..]);
    wait_for_two_refusals(&home);
    assert_eq!((try_to_say(&scene), is_caught_up(&scene)), (503, false));
}

#[test]
fn a_refusal_of_a_gap_stops_nothing_whether_its_server_has_power_or_is_joining_or_gone() {
    let joining = "ORG.MATRIX.MSC3895_UNABLE_DUE_TO_PARTIAL_STATE";
    for (level, errcode, leaves) in
        [(0, "M_FORBIDDEN", false), (50, joining, false), (50, "M_FORBIDDEN", true)]
    {
        let (scene, _home) = refusal_behind_a_gap(level, errcode, leaves);
        assert_eq!((try_to_say(&scene), is_caught_up(&scene)), (200, false), "{level} {errcode}");
        assert!(!crate::converging::is_stuck(&scene.residents[1]));
    }
}

#[test]
fn a_room_beside_a_matrix_server_is_caught_up_only_with_all_that_this_builds_on() {
    let (home, node) = (Homeserver::new(), Node::new().started());
    let mut sketch = home.join_new_room(&node);
    let join = sketch.take_unsent();
    home.push(&node, &join);
    wait_for(&node, &join[0]);
    home.push(&node, &home.write_messages(&mut sketch, 1, 0));
    let unsent = home.write_messages(&mut sketch, 3, 0);
    let present = || node.get(&room_path(join[0].room_id(), "state")).json;
    assert_eq!(present()["caught_up"], false);

    home.hold(&unsent);
    home.shared.lock().unwrap().extremities = Some(vec![unsent[2].id()]);
    eventually(|| present()["caught_up"] == true);
    assert_eq!(present()["heads"], json!([unsent[2].id()]));
    assert_eq!(present()["heard"][0]["server"], json!(home.player.server.name));
}

#[test]
fn power_levels_on_which_synapse_fails_are_not_made() {
    let node = Node::new().started();
    let admin = node.user("admin");
    let room_id = node.create_room(json!({"creator": admin, "room_version": "9"}));
    for (field, levels, status) in [
        ("notifications", json!([]), 400),
        ("events", json!([]), 400),
        ("notifications", json!({"room": "-99999999999999999999"}), 400),
        ("notifications", json!({"room": "50"}), 200),
    ] {
        let content = json!({"users": {&admin: 100}, field: levels});
        let event = json!({"sender": admin, "type": "m.room.power_levels", "state_key": "", "content": content});
        assert_eq!(node.in_room(&room_id, "send", event).status, status, "{levels}");
    }
}
