//! One hostile server cannot split a room with keys, and a room's notaries have no say outside it.

mod cast;
mod lifetimes;
mod witnessing;

use std::fs;
use std::process::Command;

use roomstate_event::{Keys, Pdu, RoomVersion, SigningKey, Template};
use roomstate_federation::{KeyDocument, RetiredKey, escape, now_ms};
use roomstate_store::Store;
use serde_json::json;

use self::cast::*;
use crate::federating::start;
use crate::harness::{BINARY, Node, eventually, lines, room_path};
use crate::replicating::restart;

fn nodes(count: usize) -> Vec<Node> {
    start((0..count).map(|_| Node::new()))
}

/// A server whose key document has so many long key IDs that it has this size.
pub fn with_a_document_of(bytes: usize) -> Scripted {
    let server = Scripted::new();
    let with_ids = |last_id_bytes: usize| {
        let lengths = std::iter::repeat_n(200, bytes / 300 - 2).chain([last_id_bytes]);
        let retire = |(number, length)| RetiredKey {
            id: format!("ed25519:{number:0length$}"),
            key: server.key(1).verifying_key(),
            expired_ms: 1,
        };
        let retired = Vec::from_iter(lengths.enumerate().map(retire));
        KeyDocument::publishing(&server.key(0), &retired, now_ms() + 86_400_000).unwrap()
    };
    let document = with_ids(100 + bytes - with_ids(100).json().len());
    server.script.lock().unwrap().shown.insert(EVERYBODY.into(), document);
    server
}

#[test]
fn a_new_room_names_its_creator_and_its_replicas_and_notaries_and_warns_of_one() {
    let mut others = nodes(2);
    let created = |node: &Node| {
        node.post("/_roomstate/v1/rooms", &json!({"creator": node.user("ada")}).to_string()).json
    };
    let alone = created(&others[0]);
    assert_eq!(alone["notaries"], json!([others[0].name]));
    assert!(alone["warnings"][0].as_str().unwrap().contains("only one notary"));

    let node = Node::new().with("--replica", &others[0].name).with("--notary", &others[1].name);
    let node = node.with("--set", "copies=0").started();
    others[0].kill();
    others[0].arguments.extend(["--replica".into(), node.name.clone()]);
    others[0].start();
    node.wait_until_ready();
    let mut names = [&node.name, &others[0].name, &others[1].name];
    names.sort();
    let answer = created(&node);
    assert_eq!(json!([answer["notaries"], answer["warnings"]]), json!([names, null]));
}

#[test]
fn a_server_that_shows_each_resident_another_key_and_vanishes_splits_nothing() {
    let mut nodes = nodes(3);
    let (room_id, attacker) = (room_of(&nodes, None), Scripted::new());
    (0..3).for_each(|key| attacker.show(&nodes[usize::from(key)].name, key));
    let mut joins = vec![attacker.join(&nodes[0], &room_id, "first", [0, 0])];
    // Whatever a resident has seen for itself, it takes only what the notary has seen.
    assert!(attacker.try_join(&nodes[1], &room_id, "refused", [1, 1]).is_err());
    attacker.show(&nodes[0].name, 2);
    joins.push(attacker.join(&nodes[2], &room_id, "second", [2, 2]));
    drop(attacker);
    assert_lasts(&mut nodes, &room_id, &joins);
}

#[test]
fn joins_under_different_keys_on_both_sides_of_a_partition_reach_everybody() {
    joins_on_both_sides_of_a_partition(nodes(2));
}

#[test]
fn joins_on_both_sides_reach_everybody_with_no_notary_in_anybody_s_settings() {
    joins_on_both_sides_of_a_partition(Vec::new());
}

fn joins_on_both_sides_of_a_partition(own_notaries: Vec<Node>) {
    let name = |node: Node, notary: &Node| node.with("--notary", &notary.name);
    let sides = [0, 0, 1, 1].map(|side| own_notaries.get(side).into_iter().fold(Node::new(), name));
    let mut nodes = start(sides);
    let room_id = room_of(&nodes, Some(&[&nodes[0].name, &nodes[2].name]));
    let (attacker, mut joins) = (Scripted::new(), Vec::new());
    for (key, near, far) in [(0, 0, 2), (1, 2, 0)] {
        nodes[far..far + 2].iter_mut().for_each(Node::kill);
        nodes[near..near + 2].iter_mut().for_each(|node| {
            node.kill();
            node.start();
        });
        attacker.show(EVERYBODY, key);
        joins.push(attacker.join(&nodes[near + 1], &room_id, &format!("side{key}"), [key, key]));
        assert_agree(&nodes[near..near + 2], &room_id, &joins[usize::from(key)..]);
    }
    drop((attacker, own_notaries));
    nodes[..2].iter_mut().for_each(Node::start);
    assert_lasts(&mut nodes, &room_id, &joins);
}

#[test]
fn a_hundred_keys_under_one_id_all_count_everywhere() {
    let mut nodes = nodes(3);
    let (room_id, attacker) = (room_of(&nodes, None), Scripted::honest());
    // By itself a notary would fetch them only slowly, and only 32 of them.
    for key in 1..100 {
        let key = attacker.key(key).verifying_key();
        let choice = json!({"server": attacker.name, "key_id": KEY_ID, "key": key});
        assert_eq!(nodes[0].post("/_roomstate/v1/keys/approve", &choice.to_string()).status, 200);
    }
    let key = attacker.key(0).verifying_key().to_string();
    run(&nodes[0], &["keys", "approve", &attacker.name, KEY_ID, "--key", &key]);
    let join = |key: u8| {
        attacker.join(&nodes[1 + usize::from(key % 2)], &room_id, &format!("u{key}"), [0, key])
    };
    let joins = Vec::from_iter((0..100).map(join));
    drop(attacker);
    assert_lasts(&mut nodes, &room_id, &joins);
}

/// A public room whose only notary is `notary`, in which each of `forged` joins.
fn room_of_forgeries(notary: &SigningKey, version: RoomVersion, forged: &[SigningKey]) -> Vec<Pdu> {
    let notaries = json!({notary.server(): {KEY_ID: notary.verifying_key()}});
    let create = json!({"room_version": version, "org.roomstate.notaries": notaries});
    let (creator, joined) = (format!("@ada:{}", notary.server()), json!({"membership": "join"}));
    let mut drafts = vec![
        (notary, "m.room.create", String::new(), create),
        (notary, "m.room.member", creator, joined.clone()),
        (notary, "m.room.join_rules", String::new(), json!({"join_rule": "public"})),
    ];
    drafts.extend(
        forged
            .iter()
            .map(|key| (key, "m.room.member", format!("@ada:{}", key.server()), joined.clone())),
    );
    let mut events: Vec<Pdu> = Vec::new();
    for (key, event_type, state_key, content) in drafts {
        let create = events.first().filter(|_| !version.room_id_is_create_id());
        let template = Template {
            room_id: events
                .first()
                .map_or(format!("!a:{}", notary.server()), |it| it.room_id().into()),
            sender: format!("@ada:{}", key.server()),
            event_type: event_type.into(),
            state_key: Some(state_key),
            content: content.to_string(),
            prev_events: Vec::from_iter(events.last().map(Pdu::id)),
            auth_events: create
                .into_iter()
                .chain(events.iter().take(3).skip(1).next_back())
                .map(Pdu::id)
                .collect(),
            depth: events.len() as u64 + 1,
            origin_server_ts: 1,
        };
        events.push(template.build(version).unwrap().sign(key));
    }
    events
}

#[test]
fn a_notary_that_signs_false_keys_for_us_and_our_witness_has_no_say_outside_its_room() {
    let witness = Node::new().started();
    let mut nodes = vec![Node::new().with("--witness", &witness.name).started()];
    let (honest_room, notary) = (room_of(&nodes, None), Scripted::honest());
    let forged = [&nodes[0], &witness].map(|it| SigningKey::from_seed(&it.name, KEY_ID, [9; 32]));
    let vouch = |key| document(key).countersigned(&notary.key(0)).unwrap();
    notary.script.lock().unwrap().vouched = forged.iter().map(vouch).collect();
    let events = room_of_forgeries(&notary.key(0), RoomVersion::V12, &forged);
    nodes[0].save(&events);

    let (node, false_key) = (&mut nodes[0], forged[0].verifying_key().to_string());
    for _ in 0..2 {
        for event in &events[3..] {
            eventually(|| node.state_at(event).json["key_contradicted"] == true);
            let shown = node.get(&room_path(event.room_id(), &format!("events/{}", event.id())));
            assert_eq!(shown.json["unsigned"]["org.roomstate.key_contradicted"], true);
        }
        assert!(node.state_at(&events[2]).json["key_contradicted"].is_null());
        let (mut next, mut marked) = (Some(room_path(events[0].room_id(), "entries")), 0);
        while let Some(path) = next {
            eventually(|| node.get(&path).status == 200);
            let page = node.get(&path).json;
            marked += page["contradicted_events"].as_array().map_or(0, Vec::len);
            next = page["next"].as_str().map(String::from);
        }
        assert_eq!(marked, 2);
        assert_eq!(
            key_status(node, events[0].room_id())["contradicted"].as_array().unwrap().len(),
            2
        );

        // Witnesses' statements and requests are checked under these keys.
        assert!(!node.get("/_roomstate/v1/keys").json.to_string().contains(&false_key));
        let impostor = notary.stranger.as_another(forged[1].clone());
        impostor.staple(&vouch(&forged[1]));
        let path = format!(
            "/_matrix/federation/v1/make_join/{}/@x:{}?ver=12",
            escape(events[0].room_id()),
            witness.name
        );
        assert_eq!(
            notary.stranger.ask(impostor.get(&node.name, path)),
            Err("401 M_UNAUTHORIZED".into())
        );
        let query = json!({"server_keys": {&node.name: {}, &witness.name: {}}, "org.roomstate.with_pinned": true});
        let request = notary.client(0).post(&node.name, "/_matrix/key/v2/query").json(&query);
        assert!(!notary.stranger.ask(request).unwrap().to_string().contains(&false_key));

        let own_join = node.get(&room_path(
            &honest_room,
            &format!("entry?type=m.room.member&state_key={}", node.user("ada")),
        ));
        let own_join =
            Pdu::parse(own_join.json["event"].to_string().as_bytes(), RoomVersion::V12).unwrap();
        let elsewhere = message_after(&own_join, &own_join, "forged").sign(&forged[0]);
        node.try_save([&elsewhere]);
        assert_eq!(node.state_at(&elsewhere).json["status"], "not_yet_resolvable");
        restart(node);
    }
}

#[test]
fn only_a_version_12_create_event_can_rest_on_the_notaries_that_it_names() {
    let (node, nowhere) =
        (Node::new().started(), SigningKey::from_seed("127.0.0.1:1", KEY_ID, [1; 32]));
    for (version, status) in
        [(RoomVersion::V11, "not_yet_resolvable"), (RoomVersion::V12, "accepted")]
    {
        let events = room_of_forgeries(&nowhere, version, &[]);
        node.save(&events[..1]);
        assert_eq!(node.state_at(&events[0]).json["status"], status);
    }
}

/// A Matrix server builds on the join of a third server, under a key that only it has seen.
fn a_matrix_server_builds_on_a_key_that_only_it_saw(has_notaries: bool, is_disputed: bool) {
    let mut nodes = nodes(2);
    let room_id = room_of(&nodes, (!has_notaries).then_some(&[]));
    assert_eq!(key_status(&nodes[1], &room_id)["can_split"], !has_notaries);
    let (synapse, attacker) = (Scripted::honest(), Scripted::new());
    let joined = synapse.join(&nodes[1], &room_id, "bo", [0, 0]);
    if is_disputed {
        attacker.show(EVERYBODY, 1);
        attacker.join(&nodes[1], &room_id, "decoy", [1, 1]);
    }
    let template = synapse.template(&nodes[1], &room_id, "eve", 0).to_json();
    let mut template = value(
        &template.replace(&format!("@eve:{}", synapse.name), &format!("@eve:{}", attacker.name)),
    );
    template.as_object_mut().unwrap().retain(|field, _| field != "hashes" && field != "signatures");
    let unseen = Pdu::from_unhashed_json(template.to_string().as_bytes(), RoomVersion::V12);
    let unseen = unseen.unwrap().sign(&attacker.key(2));
    let built = message_after(&joined, &unseen, "hi").sign(&synapse.key(0));
    synapse.script.lock().unwrap().ancestors = vec![unseen.clone()];
    synapse.script.lock().unwrap().vouched = vec![document(&attacker.key(2))];
    synapse.stranger.ask(synapse.push(&nodes[1], &[&built])).unwrap();

    let wanted = json!([{"server": attacker.name, "key_id": KEY_ID, "disputed": is_disputed, "built_on_by": synapse.name}]);
    eventually(|| key_status(&nodes[1], &room_id)["wanted"] == wanted);
    let status = run(&nodes[1], &["status"]);
    let command =
        status.lines().find_map(|line| line.trim().strip_prefix("roomstate keys")).unwrap();
    for node in &nodes[..if has_notaries { 1 } else { 2 }] {
        run(node, &Vec::from_iter(["keys"].into_iter().chain(command.split_whitespace())));
    }
    let events = [unseen, built];
    assert_agree(&nodes, &room_id, &events);
    assert_eq!(key_status(&nodes[1], &room_id)["wanted"], json!([]));
    if has_notaries {
        assert_lasts(&mut nodes, &room_id, &events);
    } else {
        nodes.iter_mut().for_each(restart);
        assert_agree(&nodes, &room_id, &events);
    }
}

#[test]
fn one_command_at_a_notary_cures_a_missing_key() {
    a_matrix_server_builds_on_a_key_that_only_it_saw(true, false);
}

#[test]
fn one_command_at_a_notary_cures_a_disputed_key() {
    a_matrix_server_builds_on_a_key_that_only_it_saw(true, true);
}

#[test]
fn one_command_on_each_server_cures_a_disputed_key_in_a_room_without_notaries() {
    a_matrix_server_builds_on_a_key_that_only_it_saw(false, true);
}

#[test]
fn a_room_s_documents_go_with_its_export_and_its_certificate_when_all_others_are_gone() {
    let mut nodes = nodes(2);
    let (room_id, gone) = (room_of(&nodes, None), Scripted::honest());
    let joined = gone.join(&nodes[0], &room_id, "bo", [0, 0]);
    assert_agree(&nodes, &room_id, std::slice::from_ref(&joined));
    drop((gone, nodes.remove(0)));
    restart(&mut nodes[0]);
    let fetch = |rest: &str| nodes[0].get(&room_path(&room_id, rest)).bytes;

    let fresh = Node::new().started();
    fresh.post("/_roomstate/v1/import", &String::from_utf8(fetch("export")).unwrap());
    assert_eq!(fresh.state_at(&joined).status, 409);
    fs::write(fresh.path("documents"), fetch("keys")).unwrap();
    run(&fresh, &["keys", "add", &room_id, fresh.path("documents").to_str().unwrap()]);
    eventually(|| fresh.state_at(&joined).json["status"] == "accepted");

    let sender = json!({&nodes[0].name: nodes[0].get("/_roomstate/v1/keys").json[&nodes[0].name]});
    fs::write(fresh.path("keys.json"), sender.to_string()).unwrap();
    fs::write(fresh.path("certificate"), fetch(&format!("history?at={}", joined.id()))).unwrap();
    let verify = |more: &[&str]| {
        let mut command = Command::new(BINARY);
        command.args([
            "verify",
            "certificate",
            "--keys",
            "keys.json",
            "--at",
            &joined.id().to_string(),
        ]);
        command.args(more).current_dir(fresh.path("")).status().unwrap().code()
    };
    assert_eq!([verify(&[]), verify(&["--believe-notaries", "documents"])], [Some(1), Some(0)]);
}

#[test]
fn an_imported_room_gets_its_documents_from_a_notary_that_has_pinned_the_keys() {
    let (notary, gone) = (Node::new(), SigningKey::from_seed("127.0.0.1:1", KEY_ID, [2; 32]));
    let (notary_key, mut keys) =
        (SigningKey::from_seed(&notary.name, KEY_ID, [1; 32]), Keys::default());
    [&notary_key, &gone]
        .iter()
        .for_each(|it| _ = keys.insert(it.server(), KEY_ID, it.verifying_key()));
    fs::write(notary.path("key"), notary_key.to_file_text()).unwrap();
    let setting = format!("signing_key={}", notary.path("key").display());
    let _notary = notary.with_keys(&keys).with("--set", &setting).started();

    let (events, mut importer) =
        (room_of_forgeries(&notary_key, RoomVersion::V12, &[gone]), Node::new());
    fs::write(importer.path("events"), lines(&events)).unwrap();
    fs::write(importer.path("keys"), keys.to_json()).unwrap();
    let mut import = Command::new(BINARY);
    import
        .args(["import", "events", "--keys", "keys", "--data", "data"])
        .current_dir(importer.path(""));
    assert!(import.output().unwrap().status.success());
    importer.start();
    let newcomer = Node::new().started();
    crate::replicating::join(&newcomer, events[0].room_id(), &importer);
    newcomer.assert_resolves(&events);
}

#[test]
fn junk_that_awaits_thousands_of_keys_does_not_keep_another_key_from_being_fetched() {
    let nodes = nodes(1);
    let (room_id, member, other) =
        (room_of(&nodes, Some(&[])), Scripted::honest(), Scripted::honest());
    let joined = member.join(&nodes[0], &room_id, "bo", [0, 0]);
    let of = |server: &str| {
        let mut join = value(&joined.to_json().replace(&member.name, server));
        join.as_object_mut().unwrap().retain(|field, _| field != "hashes" && field != "signatures");
        Pdu::from_unhashed_json(join.to_string().as_bytes(), RoomVersion::V12).unwrap()
    };
    // Its name sorts before the other server's.
    let junk = (0..5000).map(|id| SigningKey::from_seed("127.0.0.1:1", &id.to_string(), [1; 32]));
    let junk = Vec::from_iter(junk.map(|key| of(key.server()).sign(&key)));
    junk.chunks(1000).for_each(|events| nodes[0].save(events));
    let honest = of(&other.name).sign(&other.key(0));
    // It is parked, but a join that has to wait is not acknowledged.
    assert!(member.stranger.ask(member.push(&nodes[0], &[&honest])).is_err());
    eventually(|| nodes[0].state_at(&honest).json["status"] == "accepted");
}

#[test]
fn an_expired_key_authenticates_no_request_until_its_server_renews_it() {
    let (mut nodes, server) = (nodes(1), Scripted::new());
    let expired = KeyDocument::publishing(&server.key(0), &[], 1).unwrap();
    server.script.lock().unwrap().shown.insert(EVERYBODY.into(), expired);
    for _ in 0..2 {
        restart(&mut nodes[0]);
        assert_eq!(
            server.stranger.ask(server.push(&nodes[0], &[])),
            Err("401 M_UNAUTHORIZED".into())
        );
    }
    server.show(EVERYBODY, 0);
    eventually(|| server.stranger.ask(server.push(&nodes[0], &[])).is_ok());
}

#[test]
fn our_note_covers_no_event_that_a_notary_has_forged_in_our_name() {
    let (node, notary) = (Node::new().started(), Scripted::honest());
    let forged = [SigningKey::from_seed(&node.name, KEY_ID, [9; 32])];
    let vouched = document(&forged[0]).countersigned(&notary.key(0)).unwrap();
    notary.script.lock().unwrap().vouched = vec![vouched];
    let events = room_of_forgeries(&notary.key(0), RoomVersion::V12, &forged);
    node.save(&events);
    eventually(|| node.state_at(&events[3]).json["status"] == "accepted");
    let path = format!("/_roomstate/v1/note/{}", escape(events[0].room_id()));
    let mut note = Err(String::new());
    eventually(|| {
        note = notary.stranger.ask(notary.client(0).get(&node.name, path.clone()));
        note.is_ok()
    });
    assert_eq!(note.unwrap()["events"], json!([]));
}

#[test]
fn a_notary_s_forgery_is_not_acknowledged_under_a_transaction_id_of_ours() {
    let (node, notary) = (Node::new().started(), Scripted::honest());
    let forged = [SigningKey::from_seed(&node.name, KEY_ID, [9; 32])];
    let own = std::fs::read_to_string(node.path("data/signing.key")).unwrap();
    let own = SigningKey::from_file_text(&node.name, &own).unwrap();
    let vouched = [&forged[0], &own].map(|it| document(it).countersigned(&notary.key(0)).unwrap());
    notary.script.lock().unwrap().vouched = vouched.into();
    let events = room_of_forgeries(&notary.key(0), RoomVersion::V12, &forged);
    node.save(&events);
    eventually(|| node.state_at(&events[3]).json["status"] == "accepted");
    let (room_id, ada) = (events[3].room_id(), events[3].sender());
    let send = |txn_id: Option<&str>| {
        let event =
            json!({"sender": ada, "type": "m.room.message", "content": {}, "txn_id": txn_id});
        crate::sending::patiently(|| node.in_room(room_id, "send", event.clone()))
    };
    let mut planted = send(None).json["event"].take();
    let scope = json!([[room_id, ada, "m.room.message"], "t1"]).to_string();
    let hash = base64::Engine::encode(
        &base64::prelude::BASE64_URL_SAFE_NO_PAD,
        &<sha2::Sha256 as sha2::Digest>::digest(scope)[..16],
    );
    planted.as_object_mut().unwrap().retain(|key, _| key != "signatures" && key != "hashes");
    let planted =
        Pdu::from_unhashed_json(planted.to_string().as_bytes(), RoomVersion::V12).unwrap();
    let planted = planted.with_extra_hash("roomstate_txn", &hash).unwrap().sign(&forged[0]);
    node.save(std::slice::from_ref(&planted));
    eventually(|| node.state_at(&planted).json["status"] == "accepted");
    let refused = send(Some("t1"));
    assert_eq!((refused.status, &refused.json["event_id"]), (409, &json!(planted.id())));
    let sent = send(Some("t2"));
    assert!(sent.status == 200 && sent.json["event_id"] != json!(planted.id()));
}

#[test]
fn a_key_from_a_backup_counts_for_events_and_signs_no_request_once_it_has_expired() {
    let (mut nodes, server) = (nodes(1), Scripted::new());
    let (key, mut keys) = (server.key(0), Keys::default());
    let expired = KeyDocument::publishing(&key, &[], 1).unwrap();
    server.script.lock().unwrap().shown.insert(EVERYBODY.into(), expired);
    keys.insert(&server.name, KEY_ID, key.verifying_key());
    nodes[0].kill();
    let store = Store::open(&nodes[0].path("data"), None, |_| ()).unwrap();
    let (folder, json) = (&store.folder, keys.to_json().into_bytes());
    for (file, bytes) in [folder.restored_keys_checksum(&json), (folder.restored_keys(), json)] {
        fs::write(file, bytes).unwrap();
    }
    drop(store);
    for _ in 0..2 {
        restart(&mut nodes[0]);
        assert!(nodes[0].get("/_roomstate/v1/keys").json[&server.name].is_object());
        let answer = server.stranger.ask(server.push(&nodes[0], &[]));
        assert_eq!(answer, Err("401 M_UNAUTHORIZED".into()));
    }
    server.show(EVERYBODY, 0);
    eventually(|| server.stranger.ask(server.push(&nodes[0], &[])).is_ok());
}
