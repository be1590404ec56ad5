//! What one reader takes, every reader takes: no event or key stops a server or splits a room.

use std::collections::BTreeMap;
use std::process::Command;
use std::sync::{Arc, Mutex};

use axum::extract::Path;
use axum::routing::{get, post, put};
use axum::{Json, Router};
use roomstate_event::json::{self, Raw};
use roomstate_event::{Keys, MAX_EVENT_BYTES, Pdu, RoomVersion, SigningKey, Template, base64};
use roomstate_federation::{KeyDocument, Signed, escape, now_ms};
use roomstate_protocol::join::Welcome;
use roomstate_store::Store;
use roomstate_store::tables;
use serde_json::{Value, json};

use crate::abusing::export;
use crate::harness::{BINARY, Node, eventually, lines, room_path};
use crate::joining::last_status;
use crate::rogue::{Cast, room_of};
use crate::scene::Scene;
use crate::strangers::Stranger;
use crate::support::{self, SERVERS, Story};

/// `serde_json` refuses or unwraps an object that begins with this key.
const RESERVED: &str = r#"{"$serde_json::private::RawValue":"1"}"#;

fn nested(levels: usize) -> String {
    "[".repeat(levels) + &"]".repeat(levels)
}

fn raw(json: &str) -> Raw {
    json.parse().unwrap()
}

fn text(bytes: Vec<u8>) -> String {
    String::from_utf8(bytes).unwrap()
}

fn restart(node: &mut Node) {
    node.kill();
    node.start();
    node.wait_until_ready();
}

#[track_caller]
fn say(node: &Node, room_id: &str) {
    let message = json!({"sender": node.user("ada"), "type": "m.room.message", "content": {}});
    assert_eq!(node.in_room(room_id, "send", message).status, 200);
}

/// Runs `roomstate`, which must succeed, and returns its output.
#[track_caller]
fn run(args: &[&str]) -> String {
    let output = Command::new(BINARY).args(args).output().unwrap();
    assert!(output.status.success(), "{args:?}: {}", text(output.stderr));
    text(output.stdout)
}

fn template_of(event: &Pdu) -> Template {
    Template {
        room_id: event.room_id().into(),
        sender: event.sender().into(),
        event_type: event.event_type().into(),
        state_key: event.state_key().map(Into::into),
        content: event.content().into(),
        prev_events: event.prev_events().into(),
        auth_events: event.auth_events().into(),
        depth: event.depth(),
        origin_server_ts: event.origin_server_ts(),
    }
}

/// A message by the user of `join`, after `parent`.
fn message(join: &Pdu, parent: &Pdu) -> Template {
    Template {
        event_type: "m.room.message".into(),
        state_key: None,
        content: "{}".into(),
        prev_events: vec![parent.id()],
        auth_events: vec![join.id()],
        ..template_of(join)
    }
}

/// Has a stranger join, with a copy that `change` makes of the usual one.
fn join_as(stranger: &Stranger, node: &Node, room_id: &str, change: impl Fn(Pdu) -> Pdu) -> Pdu {
    let join = stranger.make_join(node, room_id, &format!("@eve:{}", stranger.name)).unwrap();
    let join = change(join);
    let path = format!("/_matrix/federation/v2/send_join/{}/{}", escape(room_id), join.id());
    stranger.fetch(stranger.client.put(&node.name, path).json(&Raw::from(&join))).unwrap();
    join
}

fn with_junk_signatures(event: Pdu) -> Pdu {
    let name = "x".repeat(1000);
    (0..550)
        .fold(event, |it, number| it.with_signature(&name, &format!("ed25519:{number}"), [0; 64]))
}

#[test]
fn junk_signatures_under_a_long_name_are_not_stored() {
    let ([mut node, mut replica], stranger) = (Node::replicas(), Stranger::serving(Router::new()));
    let room_id = node.create_room(json!({"creator": node.user("ada")}));
    let join = join_as(&stranger, &node, &room_id, with_junk_signatures);
    say(&node, &room_id);
    restart(&mut node);
    restart(&mut replica);
    for node in [&node, &replica] {
        let copy = export(node, &room_id).into_iter().find(|it| it.id() == join.id()).unwrap();
        assert!(
            copy.signatures().len() < 10 && copy.signatures().any(|it| it.server == stranger.name)
        );
    }
}

#[test]
fn no_content_stops_a_timeline_or_a_command() {
    let ([node, _replica], stranger) = (Node::replicas(), Stranger::serving(Router::new()));
    let room_id = node.create_room(json!({"creator": node.user("ada")}));
    let api = format!("http://{}", node.api);
    for value in [RESERVED.to_owned(), nested(json::MAX_NESTING - 2)] {
        let content = format!(r#"{{"membership":"join","x":{value}}}"#);
        let join = join_as(&stranger, &node, &room_id, |join| {
            let template = Template { content: content.clone(), ..template_of(&join) };
            template.build(join.version()).unwrap().sign(stranger.client.signing_key())
        });
        let entry = format!("entry?type=m.room.member&state_key={}", escape(join.sender()));
        for rest in ["timeline", "messages", &entry] {
            assert!(text(node.get(&room_path(&room_id, rest)).bytes).contains(&content), "{rest}");
        }
        let path =
            format!("/_matrix/federation/v1/backfill/{}?v={}&limit=1", escape(&room_id), join.id());
        assert_eq!(node.get(&room_path(&room_id, "entries?events=true")).status, 200);
        let page = stranger.bytes(stranger.client.get(&node.name, path)).unwrap();
        assert!(text(page).contains(&content));
        let transaction = raw(&format!(r#"{{"pdus":[{}]}}"#, join.to_json()));
        let request = stranger.client.put(&node.name, "/_matrix/federation/v1/send/1");
        assert_eq!(
            stranger.ask(request.json(&transaction)).unwrap()["pdus"][join.id().to_string()],
            json!({})
        );
        assert!(run(&["follow", &room_id, "--api", &api, "--once", "--json"]).contains(&content));

        let answer = node.get(&room_path(&room_id, &entry)).bytes;
        let fields: BTreeMap<String, Raw> = json::from_slice(&answer).unwrap();
        let [keys, saved, seals] =
            ["keys", "answer", "seals"].map(|it| node.path(it).display().to_string());
        std::fs::write(&keys, node.get("/_roomstate/v1/keys").bytes).unwrap();
        std::fs::write(&saved, answer).unwrap();
        std::fs::write(&seals, fields["checkpoint"].get()).unwrap();
        let id = join.id().to_string();
        let verified = run(&[
            "verify",
            &saved,
            "--keys",
            &keys,
            "--checkpoint",
            &seals,
            "--after",
            &id,
            "--json",
        ]);
        assert!(verified.contains(&content));
    }
}

#[test]
fn a_room_with_any_create_event_comes_back_from_a_replica() {
    let [mut node, _replica] = Node::replicas();
    let request =
        format!(r#"{{"creator":"{}","creation_content":{{"x":{RESERVED}}}}}"#, node.user("ada"));
    let created = node.post("/_roomstate/v1/rooms", &request).json;
    let room_id = created["room_id"].as_str().unwrap();
    let before = export(&node, room_id);
    assert!(before[0].content().contains(RESERVED));
    node.kill();
    std::fs::remove_dir_all(node.path("data")).unwrap();
    node.start();
    node.wait_until_ready();
    assert_eq!(export(&node, room_id), before);
}

#[test]
fn a_create_event_that_its_signature_makes_too_large_is_refused() {
    let mut node = Node::new().started();
    let create = |bytes: usize| {
        let request =
            json!({"creator": node.user("ada"), "creation_content": {"x": "x".repeat(bytes)}});
        node.post("/_roomstate/v1/rooms", &request.to_string())
    };
    let small = export(&node, create(0).json["room_id"].as_str().unwrap())[0].to_json().len();
    // Our own events leave a kibibyte for what Synapse adds.
    assert_eq!(create(MAX_EVENT_BYTES - 1024 - small).status, 200);
    assert!(matches!(create(MAX_EVENT_BYTES - small + 1).status, 400 | 413));
    restart(&mut node);
}

/// A server that speaks only Matrix. It offers `template` under any version, and keeps what it gets.
fn contact(
    version: &'static str,
    offered: Arc<Mutex<(Value, Vec<Pdu>)>>,
) -> (Stranger, Arc<Mutex<Vec<String>>>) {
    let received = Arc::<Mutex<Vec<String>>>::default();
    let (for_template, for_send) = (offered.clone(), received.clone());
    let make = async move |Path((_, _, user)): Path<(String, String, String)>| {
        let mut event = for_template.lock().unwrap().0.clone();
        (event["sender"], event["state_key"]) = (json!(user), json!(user));
        Json(json!({"room_version": version, "event": event}))
    };
    let send = async move |request: Signed| {
        for_send.lock().unwrap().push(text(request.body.into()));
        let state = Vec::from_iter(offered.lock().unwrap().1.iter().map(Raw::from));
        Json(json!({"state": state, "auth_chain": []}))
    };
    let routes = Router::new()
        .route("/_matrix/federation/v1/{make}/{room}/{user}", get(make).put(send.clone()))
        .route("/_matrix/federation/v2/{send}/{room}/{event}", put(send));
    (Stranger::serving(routes), received)
}

fn create_event(key: &SigningKey, declared: &str, version: RoomVersion, padding: usize) -> Pdu {
    let creator = format!("@ada:{}", key.server());
    let template = Template {
        room_id: format!("!{declared}-{padding}:{}", key.server()),
        event_type: "m.room.create".into(),
        state_key: Some(String::new()),
        content: json!({"creator": creator, "room_version": declared, "x": "x".repeat(padding)})
            .to_string(),
        sender: creator,
        ..Template::default()
    };
    template.build(version).unwrap().sign(key)
}

fn membership_template(create: &Pdu, content: Value) -> Value {
    json!({
        "room_id": create.room_id(), "type": "m.room.member", "content": content,
        "prev_events": [create.id()], "auth_events": [create.id()], "depth": 2,
    })
}

#[test]
fn a_contact_cannot_choose_another_version_than_the_create_event_declares() {
    let (mut node, offered) = (Node::new().started(), Arc::<Mutex<_>>::default());
    let (contact, _) = contact("6", offered.clone());
    for (declared, is_taken) in [("6", true), ("10", false), ("5", false)] {
        let create = create_event(contact.client.signing_key(), declared, RoomVersion::V6, 0);
        let template = membership_template(&create, json!({"membership": "join"}));
        *offered.lock().unwrap() = (template, vec![create.clone()]);
        let request = json!({"user": node.user("bo"), "via": [contact.name]});
        let reply = node.in_room(create.room_id(), "join", request);
        assert_eq!(text(reply.bytes).contains("no create event"), !is_taken, "{declared}");
    }
    restart(&mut node);
}

#[test]
fn a_template_cannot_pad_the_event_that_is_signed() {
    let node = Node::new().started();
    for (version, membership, padding) in
        [("12", "leave", 10), ("7", "knock", 10), ("10", "join", 60_000)]
    {
        let offered = Arc::<Mutex<_>>::default();
        let (contact, received) = contact(version, offered.clone());
        let create = create_event(contact.client.signing_key(), version, RoomVersion::V10, 0);
        let authoriser = format!("@{}:{}", "x".repeat(padding), contact.name);
        let content =
            json!({"membership": membership, "join_authorised_via_users_server": authoriser});
        *offered.lock().unwrap() = (membership_template(&create, content), Vec::new());
        let (user, via) = (node.user("bo"), [&contact.name]);
        match membership {
            "join" => node.in_room(create.room_id(), "join", json!({"user": user, "via": via})),
            _ => node.in_room(
                create.room_id(),
                "membership",
                json!({"user_id": user, "membership": membership, "via": via}),
            ),
        };
        let signed = received.lock().unwrap().pop().unwrap();
        assert!(!signed.contains("join_authorised"), "{membership}");
    }
}

#[test]
fn a_leave_on_a_template_of_another_version_is_not_acknowledged() {
    let (node, offered) = (Node::new().started(), Arc::<Mutex<_>>::default());
    let (contact, _) = contact("10", offered.clone());
    let room_id = node.create_room(json!({"creator": node.user("ada")}));
    let template = membership_template(&export(&node, &room_id)[0], json!({"membership": "leave"}));
    *offered.lock().unwrap() = (template, Vec::new());
    let leave = json!({"user_id": node.user("ada"), "membership": "leave", "via": [contact.name]});
    assert_eq!(node.in_room(&room_id, "membership", leave).status, 502);
}

/// Whoever learnt that key later, as a replica may, would refuse the room.
#[test]
fn a_contact_cannot_leave_a_bad_signature_on_the_create_event() {
    let cast = Cast::new(room_of(5), 1, &[None]);
    cast.rogues[0].on("join", |exchange| {
        exchange.changed(async |bytes| {
            let mut welcome = Welcome::from_bytes(bytes).unwrap();
            let create = Pdu::parse(welcome.create.as_bytes(), RoomVersion::V12).unwrap();
            let origin = create.origin().to_owned();
            welcome.create = create.with_signature(&origin, "ed25519:later", [0; 64]).to_json();
            *bytes = welcome.to_bytes();
        })
    });
    let newcomer = cast.newcomer(&[&cast.honest[0].name], 1);
    let status = cast.join(&newcomer, &[&cast.rogues[0].name], "resident");
    let create = export(&newcomer, status["room_id"].as_str().unwrap()).remove(0);
    assert_eq!(create.signatures().len(), 1);
}

/// Writes a room into a data folder without any of the door's checks, as earlier releases could.
fn plant(node: &Node, events: &[Pdu]) {
    let store = Store::open(&node.path("data"), Some(&node.name), |it| panic!("{it}")).unwrap();
    store.room_files.add(&events[0]).unwrap();
    let mut room = store.room_files.load(&events[0]).unwrap();
    events.iter().for_each(|event| _ = room.insert(event).unwrap());
    room.log_mut().commit().unwrap();
}

#[test]
fn a_folder_with_copies_that_are_no_longer_taken_opens_with_all_its_events() {
    let (mut node, key) = (Node::new(), SigningKey::from_seed("a.example", "long_name", [1; 32]));
    let small = create_event(&key, "10", RoomVersion::V10, 10_000).to_json().len();
    let too_large = create_event(&key, "10", RoomVersion::V10, MAX_EVENT_BYTES + 10_001 - small);
    assert_eq!(too_large.to_json().len(), MAX_EVENT_BYTES + 1);
    plant(&node, std::slice::from_ref(&too_large));

    let story = Story::new(RoomVersion::V12, "", 0);
    let padded = |bytes: usize| {
        let content = json!({"body": "x".repeat(bytes)}).to_string();
        let template = Template { content, ..message(&story.alice, &story.bob) };
        template.build(RoomVersion::V12).unwrap().sign(&key)
    };
    let padded = padded(MAX_EVENT_BYTES + 1 - padded(0).to_json().len());
    let mut events = story.events().map(Pdu::clone).to_vec();
    events[4] = with_junk_signatures(story.bob.clone());
    events.push(padded);
    plant(&node, &events);

    node.start();
    node.wait_until_ready();
    assert_eq!(node.state_at(&too_large).status, 200);
    node.assert_resolves(&events);
    assert_eq!(export(&node, story.create.room_id()).len(), events.len());
}

#[test]
fn a_room_that_cannot_be_read_is_a_known_loss_of_that_room_alone() {
    let (mut node, key) = (Node::new(), support::key(SERVERS[0]));
    let [good, unsupported, mislabelled] =
        ["6", "5", "10"].map(|declared| create_event(&key, declared, RoomVersion::V6, 0));
    for create in [&good, &unsupported, &mislabelled] {
        plant(&node, std::slice::from_ref(create));
    }
    node.start();
    node.wait_until_ready();
    assert_eq!(node.state_at(&good).status, 200);
    for create in [unsupported, mislabelled] {
        let names_loss = || {
            node.get("/_roomstate/v1/status").json["losses"].to_string().contains(create.room_id())
        };
        assert!(names_loss());
        assert_eq!(node.state_at(&create).status, 503);
        let path = format!("/_roomstate/v1/rooms/{}", create.room_id());
        assert_eq!(node.try_request("DELETE", &path, &[], "").unwrap().status, 200);
        assert!(!names_loss());
    }
}

#[test]
fn a_room_that_cannot_be_read_fails_no_transaction() {
    let (mut node, key) = (Node::new(), support::key(SERVERS[0]));
    let create = create_event(&key, "5", RoomVersion::V6, 0);
    plant(&node, std::slice::from_ref(&create));
    node.start();
    assert_eq!(node.state_at(&create).status, 503);
    let sender = crate::strangers::Stranger::serving(axum::Router::new());
    let request = sender.client.put(&node.name, "/_matrix/federation/v1/send/1");
    let transaction = json!({"pdus": [{"room_id": create.room_id()}]});
    assert_eq!(sender.ask(request.json(&transaction)).unwrap()["pdus"], json!({}));
}

#[test]
fn a_room_that_cannot_be_read_keeps_no_replica_from_being_ready() {
    let ([mut node, mut replica], key) = (Node::replicas(), support::key(SERVERS[0]));
    let room_id = node.create_room(json!({"creator": node.user("ada")}));
    node.kill();
    replica.kill();
    for declared in ["5", "10"] {
        plant(&node, &[create_event(&key, declared, RoomVersion::V6, 0)]);
    }
    // A replica has read that room's create event under the version that it declares.
    plant(&replica, &[create_event(&key, "10", RoomVersion::V10, 0)]);
    node.launch();
    replica.launch();
    node.wait_until_ready();
    replica.wait_until_ready();
    say(&node, &room_id);
}

#[test]
fn a_row_that_cannot_be_read_is_a_known_loss() {
    let mut node = Node::new();
    let store = Store::open(&node.path("data"), Some(&node.name), |it| panic!("{it}")).unwrap();
    store.records.transact(|it| it.put(tables::INVITES, b"!room", b"{}")).unwrap();
    drop(store);
    node.start();
    node.wait_until_ready();
    assert!(node.get("/_roomstate/v1/status").json["losses"].to_string().contains("!room"));
}

#[test]
fn a_key_that_is_approved_for_any_name_outlasts_a_restart() {
    let (mut node, key) = (Node::new().started(), support::key(SERVERS[0]).verifying_key());
    let request = json!({"server": "server_keys", "key_id": "ed25519:a", "key": key});
    assert_eq!(node.post("/_roomstate/v1/keys/approve", &request.to_string()).status, 200);
    restart(&mut node);
    assert_eq!(node.get("/_roomstate/v1/keys").json["server_keys"], json!({"ed25519:a": key}));
}

#[test]
fn an_invite_with_any_preview_outlasts_a_restart() {
    let (inviter, mut invited) = (Node::new().started(), Node::new().started());
    let room_id = inviter.create_room(json!({"creator": inviter.user("ada")}));
    let content = format!(r#"{{"x":{}}}"#, nested(124));
    let name = format!(
        r#"{{"sender":"{}","type":"m.room.name","state_key":"","content":{content}}}"#,
        inviter.user("ada")
    );
    assert_eq!(inviter.post(&room_path(&room_id, "send"), &name).status, 200);
    let invite = json!({"sender": inviter.user("ada"), "user_id": invited.user("bo"), "membership": "invite"});
    assert_eq!(inviter.in_room(&room_id, "membership", invite).status, 200);
    restart(&mut invited);
    assert!(text(invited.get("/_roomstate/v1/invites").bytes).contains(&content));
}

#[test]
fn an_event_that_counts_only_whole_is_not_hidden_from_a_newcomer() {
    let mut scene = Scene::new(1);
    scene.send(0, "m.room.history_visibility", Some(""), json!({"history_visibility": "joined"}));
    scene.send(0, "m.room.third_party_invite", None, json!({"x": 1}));
    scene.add_resident(0);
    scene.converge();
}

#[test]
fn a_pull_gets_past_rejected_ancestors_of_any_size() {
    let scene = Scene::new(2);
    let player = scene.add_player();
    scene.converge();
    let join = export(&scene.residents[0], &scene.room_id).pop().unwrap();
    let sign =
        |it: Template| it.build(RoomVersion::V12).unwrap().sign(player.server.client.signing_key());
    let content = json!({"body": "x".repeat(64_000)}).to_string();
    let mut chain = vec![join.clone()];
    for _ in 0..380 {
        let next = message(&join, &chain[chain.len() - 1]);
        chain.push(sign(Template { auth_events: Vec::new(), content: content.clone(), ..next }));
    }
    chain.push(sign(message(&join, &chain[chain.len() - 1])));
    chain.chunks(20).for_each(|part| scene.residents[0].save(part));
    scene.say(0);
    scene.converge();
}

/// A room whose notaries are its first resident, and one whose key the test has.
struct Notarised {
    node: Node,
    room_id: String,
    notary: SigningKey,
}

impl Notarised {
    fn new() -> Self {
        let (node, notary) =
            (Node::new().started(), SigningKey::from_seed("127.0.0.1:1", "n", [9; 32]));
        let mut notaries = node.get("/_roomstate/v1/keys").json;
        notaries[notary.server()] = json!({notary.key_id(): notary.verifying_key()});
        let content = json!({"org.roomstate.notaries": notaries});
        let room_id =
            node.create_room(json!({"creator": node.user("ada"), "creation_content": content}));
        Self { node, room_id, notary }
    }

    /// Gives the resident a document, and then an event that needs it.
    fn post(&self, document: &str, event: &Pdu) {
        assert_eq!(self.node.post(&room_path(&self.room_id, "keys"), document).json["new"], 1);
        self.node.save(std::slice::from_ref(event));
        assert_eq!(self.node.state_at(event).json["status"], "accepted");
    }

    fn join_of(&self, key: &SigningKey) -> Pdu {
        let (events, user) = (export(&self.node, &self.room_id), format!("@eve:{}", key.server()));
        let template = Template {
            sender: user.clone(),
            state_key: Some(user),
            prev_events: vec![events[events.len() - 1].id()],
            auth_events: vec![events[2].id(), events[3].id()],
            ..template_of(&events[1])
        };
        template.build(RoomVersion::V12).unwrap().sign(key)
    }

    fn assert_newcomer_gets_all(&self) {
        // A join may otherwise begin below the newest events, and fetch them a few at a time.
        let (asker, head) =
            (Stranger::serving(Router::new()), export(&self.node, &self.room_id).pop().unwrap());
        let template =
            || asker.make_join(&self.node, &self.room_id, &format!("@cy:{}", asker.name));
        eventually(|| template().is_ok_and(|join| join.prev_events() == [head.id()]));
        let newcomer = Node::new().started();
        let join =
            json!({"user": newcomer.user("bo"), "via": [self.node.name], "until": "resident"});
        assert_eq!(
            last_status(&newcomer.in_room(&self.room_id, "join", join))["stage"],
            "resident"
        );
        eventually(|| newcomer.state_at(&head).status == 200);
        // Pulls that are repeated can get through by luck.
        let log = std::fs::read_to_string(newcomer.path("log")).unwrap();
        assert!(!log.contains("usable copy"));
    }
}

/// A notary's document that lists `key` under its own ID and under so many more.
fn document(notary: &SigningKey, key: &SigningKey, aliases: usize, more: &str) -> String {
    let ids =
        (0..aliases).map(|number| format!("{}{number}", key.key_id())).chain([key.key_id().into()]);
    let keys: Value = ids.map(|id| (id, json!({"key": key.verifying_key()}))).collect();
    let fields = format!(
        r#""server_name":"{}","valid_until_ts":0,"verify_keys":{keys}{more}"#,
        key.server()
    );
    let message = roomstate_event::signable_json(format!("{{{fields}}}").as_bytes()).unwrap();
    let signature = base64::encode(notary.sign(message.as_bytes()));
    format!(
        r#"{{{fields},"signatures":{}}}"#,
        json!({notary.server(): {notary.key_id(): signature}})
    )
}

#[test]
fn a_key_document_that_one_resident_takes_is_taken_by_the_next() {
    let (room, key) = (Notarised::new(), SigningKey::from_seed("127.0.0.1:2", "a", [2; 32]));
    let unsigned = format!(r#","unsigned":{{"a":1,{}"#, &RESERVED[1..]);
    room.post(&document(&room.notary, &key, 0, &unsigned), &room.join_of(&key));
    room.assert_newcomer_gets_all();
}

#[test]
fn a_newcomer_gets_past_events_that_need_more_documents_than_a_room_holds_spare() {
    let room = Notarised::new();
    for server in (2..12).map(|port| format!("127.0.0.1:{port}")) {
        let key = |number: usize| SigningKey::from_seed(&server, &format!("{number:02}"), [2; 32]);
        let join = room.join_of(&key(0));
        let mut last = join.clone();
        for number in 0..31 {
            room.post(&document(&room.notary, &key(number), 220, ""), &last);
            last = message(&join, &last).build(RoomVersion::V12).unwrap().sign(&key(number + 1));
        }
    }
    room.assert_newcomer_gets_all();
}

#[test]
fn documents_that_events_need_do_not_push_a_server_s_next_one_out() {
    let room = Notarised::new();
    let key =
        |number: usize| SigningKey::from_seed("127.0.0.1:2", &format!("{number:03}"), [2; 32]);
    let join = room.join_of(&key(0));
    let mut last = join.clone();
    for number in 0..160 {
        room.post(&document(&room.notary, &key(number), 220, ""), &last);
        last = message(&join, &last).build(RoomVersion::V12).unwrap().sign(&key(number + 1));
    }
}

#[test]
fn a_deep_key_document_costs_nobody_else_their_keys() {
    let answer = Arc::<Mutex<String>>::default();
    let (own, given) = (Arc::<Mutex<String>>::default(), answer.clone());
    let published = own.clone();
    let notary = Stranger::listening(|_| {
        Router::new()
            .route("/_matrix/key/v2/server", get(async move || published.lock().unwrap().clone()))
            .route("/_matrix/key/v2/query", post(async move || given.lock().unwrap().clone()))
    });
    let key = notary.client.signing_key();
    *own.lock().unwrap() = KeyDocument::publishing(key, &[], now_ms()).unwrap().json().into();
    let deep = format!(r#","x":{}"#, nested(json::MAX_NESTING - 1));
    let [first, second] = SERVERS.map(support::key);
    let documents = [document(key, &first, 0, &deep), document(key, &second, 0, "")];
    *answer.lock().unwrap() = format!(r#"{{"server_keys":[{}]}}"#, documents.join(","));

    let folder = tempfile::tempdir().unwrap();
    let [events, keys] = ["events", "keys"].map(|it| folder.path().join(it).display().to_string());
    std::fs::write(&events, lines(Story::new(RoomVersion::V12, "", 0).events())).unwrap();
    run(&["keys", "fetch", &events, "--notary", &notary.name, "--trial", "--out", &keys]);
    let fetched = Keys::from_json(&std::fs::read(&keys).unwrap()).unwrap();
    assert_eq!(Vec::from_iter(fetched.servers()), SERVERS);
    std::fs::write(&keys, &*answer.lock().unwrap()).unwrap();
    run(&["resolve", &events, "--keys", &keys]);
}

#[test]
fn an_event_whose_hash_leaves_out_its_origin_is_read_as_it_was_signed() {
    let (story, key) =
        (Story::new(RoomVersion::V10, "!room:a.example", 0), support::key(SERVERS[1]));
    let with_origin = json::with_member(&story.topic.to_json(), "origin", r#""b.example""#);
    let odd = Pdu::parse(with_origin.as_bytes(), RoomVersion::V10).unwrap().sign(&key);
    // The second line is the event without an `origin`, to which an exporter has added one.
    for (line, id) in [(odd.to_json(), odd.id()), (with_origin, story.topic.id())] {
        let lines = [&story.lines()[..5], &[line]].concat();
        let run = support::roomstate(
            &["resolve", "events", "--keys", "keys", "--all", "--json"],
            &lines,
            &SERVERS,
        );
        assert_eq!((run.code, &run.answer(id)["status"]), (0, &json!("accepted")));
    }
}

#[test]
fn a_key_that_cannot_be_printed_is_an_error() {
    let (node, mut command) = (Node::new(), std::process::Command::new(BINARY));
    command.arg("key").arg(node.path("new.key")).args(["--name", "a.example"]);
    let full = std::fs::File::create("/dev/full").unwrap();
    assert_eq!(command.stdout(full).output().unwrap().status.code(), Some(2));
}

/// A known issue, which no fix can close: see `journal/bugs/an-oversized-event-stays-unreadable.md`.
#[test]
#[should_panic(expected = "another server refuses what an earlier version has signed")]
fn an_event_that_an_earlier_version_signed_too_large_reaches_other_servers() {
    let key = SigningKey::from_seed("a.example", "long_name", [1; 32]);
    let small = create_event(&key, "11", RoomVersion::V11, 10_000).to_json().len();
    // From version 11 on, redaction leaves all of a create event.
    let too_large = create_event(&key, "11", RoomVersion::V11, MAX_EVENT_BYTES + 10_001 - small);
    let mut keys = roomstate_event::Keys::default();
    keys.insert(key.server(), key.key_id(), key.verifying_key());
    let [old, other] = [(); 2].map(|()| Node::new().with_keys(&keys));
    plant(&old, std::slice::from_ref(&too_large));
    let [old, other] = [old, other].map(Node::started);
    let exported = old.get(&room_path(too_large.room_id(), "export"));
    assert_eq!((old.state_at(&too_large).status, exported.status), (200, 200));
    other.post("/_roomstate/v1/events", str::from_utf8(&exported.bytes).unwrap());
    let status = other.state_at(&too_large).status;
    assert_eq!(status, 200, "another server refuses what an earlier version has signed");
}
