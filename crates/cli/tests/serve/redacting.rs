//! A redaction erases: its target's content is served to nobody, and leaves the disk.

mod moves;

use std::fs;

use roomstate_event::{EventId, Keys, Pdu, RoomVersion, SigningKey, Template, base64};
use roomstate_room::{MemoryLog, Position, Room};
use serde_json::{Value, json};

use crate::damage::paths_in;
use crate::harness::{Node, eventually, lines, room_path};
use crate::members::{Harbor, event_id};
use crate::support::{ALICE, BOB, SERVERS, key};

pub const SECRET: &str = "my password is hunter2";
const CAROL: &str = "@carol:a.example";

/// A public room of Alice, Bob and Carol, in which Bob is a moderator. Events go where they are put.
struct Scene {
    room: Room<MemoryLog>,
    events: Vec<Pdu>,
}

impl Scene {
    fn new(version: RoomVersion) -> Self {
        let content = json!({"room_version": version, "creator": ALICE}).to_string();
        let create = Template {
            room_id: "!room:a.example".into(),
            sender: ALICE.into(),
            event_type: "m.room.create".into(),
            state_key: Some(String::new()),
            content,
            ..Template::default()
        };
        let create = create.build(version).unwrap().sign(&key("a.example"));
        let room = Room::create(create.clone(), MemoryLog::default()).unwrap();
        let mut scene = Self { room, events: vec![create] };
        scene.set_membership(ALICE, ALICE, "join");
        scene.set_bob_s_level(50);
        scene.add(ALICE, "m.room.join_rules", Some(""), json!({"join_rule": "public"}));
        scene.set_membership(BOB, BOB, "join");
        scene.set_membership(CAROL, CAROL, "join");
        scene
    }

    fn add(&mut self, sender: &str, kind: &str, state_key: Option<&str>, content: Value) -> Pdu {
        self.add_after(self.events[self.events.len() - 1].id(), sender, kind, state_key, content)
    }

    fn add_after(
        &mut self,
        parent: EventId,
        sender: &str,
        kind: &str,
        state_key: Option<&str>,
        content: Value,
    ) -> Pdu {
        let (version, state) = (self.room.version(), self.room.state_after(&[parent]).unwrap());
        let mut template = Template {
            room_id: self.room.room_id().into(),
            sender: sender.into(),
            event_type: kind.into(),
            state_key: state_key.map(Into::into),
            content: content.to_string(),
            prev_events: vec![parent],
            depth: self.events.len() as u64,
            origin_server_ts: self.events.len() as i64,
            ..Template::default()
        };
        template.auth_events = self.room.auth_events_for(state, &template.build(version).unwrap());
        let event = template.build(version).unwrap();
        let event = event.clone().sign(&key(event.origin()));
        self.room.insert(&event).unwrap();
        assert_eq!(self.room.verdict_at(Position::new(self.room.len() - 1)), Ok(()));
        self.events.push(event.clone());
        event
    }

    fn say(&mut self, sender: &str, body: &str) -> Pdu {
        self.add(sender, "m.room.message", None, json!({"body": body}))
    }

    fn redact_after(&mut self, parent: &Pdu, sender: &str, target: &Pdu) -> Pdu {
        self.add_after(
            parent.id(),
            sender,
            "m.room.redaction",
            None,
            json!({"redacts": target.id()}),
        )
    }

    fn set_membership(&mut self, sender: &str, user: &str, membership: &str) -> Pdu {
        self.add(sender, "m.room.member", Some(user), json!({"membership": membership}))
    }

    fn set_bob_s_level(&mut self, level: i64) -> Pdu {
        let mut users = json!({BOB: level});
        if !self.room.version().privileged_creators() {
            users[ALICE] = 100.into();
        }
        self.add(ALICE, "m.room.power_levels", Some(""), json!({"users": users, "note": "kept"}))
    }
}

fn node() -> Node {
    stopped_node().started()
}

fn stopped_node() -> Node {
    let mut keys = Keys::default();
    for key in SERVERS.map(key) {
        keys.insert(key.server(), key.key_id(), key.verifying_key());
    }
    crate::clients::with_clients(Node::new()).with_keys(&keys)
}

fn stopped_after_importing(events: &[u8]) -> Node {
    let mut node = node();
    node.kill();
    fs::write(node.path("events"), events).unwrap();
    let mut import = std::process::Command::new(crate::harness::BINARY);
    import.args(["import", "events", "--keys", "keys.json", "--data", "data"]);
    assert!(import.current_dir(node.folder.path()).output().unwrap().status.success());
    node
}

pub fn has_secret(bytes: &[u8]) -> bool {
    bytes.windows(SECRET.len()).any(|it| it == SECRET.as_bytes())
}

pub fn disk_has_secret(node: &Node) -> bool {
    paths_in(&node.path("data")).iter().any(|path| has_secret(&fs::read(path).unwrap_or_default()))
}

fn serves_whole(node: &Node, event: &Pdu) -> bool {
    let reply = node.get(&room_path(event.room_id(), &format!("events/{}", event.id())));
    Pdu::parse(&reply.bytes, event.version()).unwrap().is_whole()
}

/// Checks every way of reading the event through the local API, and then the disk.
fn assert_erased(node: &Node, room_id: &str, id: EventId) {
    let paths = [
        format!("events/{id}"),
        format!("state/{id}"),
        format!("explain?at={id}"),
        format!("graph?at={id}"),
        "export".into(),
        "state".into(),
        "entries".into(),
    ];
    let paths = paths.iter().map(|path| room_path(room_id, path));
    for path in paths.chain(["/_roomstate/v1/backup".into()]) {
        let reply = node.get(&path);
        assert!(matches!(reply.status, 200 | 409), "{path}: {}", reply.json);
        assert!(!has_secret(&reply.bytes), "{path} serves it");
    }
    eventually(|| !disk_has_secret(node));
}

#[test]
fn redacted_content_leaves_every_server_and_reaches_no_newcomer() {
    for version in ["10", "12"] {
        let [host, replica] = Node::replicas();
        let alice = host.user("alice");
        let room_id = host.create_room(json!({"creator": alice, "room_version": version}));
        let send = |kind: &str, state_key: Option<&str>, content: Value| -> EventId {
            let event =
                json!({"sender": alice, "type": kind, "state_key": state_key, "content": content});
            let reply = host.in_room(&room_id, "send", event);
            reply.json["event_id"]
                .as_str()
                .unwrap_or_else(|| panic!("{}", reply.json))
                .parse()
                .unwrap()
        };
        let join = |node: Node| {
            let joined = node.in_room(&room_id, "join", json!({"via": [host.name]}));
            assert!(String::from_utf8_lossy(&joined.bytes).contains(r#""stage":"resident""#));
            node
        };
        let targets = [
            send("m.room.message", None, json!({"body": SECRET})),
            send("m.room.message", None, json!({"body": SECRET.repeat(2000)})),
            send("m.room.topic", Some(""), json!({"topic": SECRET})),
        ];
        let early = join(Node::new().started());
        assert!([&host, &replica, &early].into_iter().all(disk_has_secret));

        let last = targets.map(|id| send("m.room.redaction", None, json!({"redacts": id})))[2];
        let late = join(Node::new().started());
        for node in [&host, &replica, &early, &late] {
            eventually(|| node.get(&room_path(&room_id, &format!("state/{last}"))).status == 200);
            targets.iter().for_each(|&id| assert_erased(node, &room_id, id));
            assert_eq!(node.get("/_roomstate/v1/status").json["rooms"][0]["detail"]["redacted"], 0);
        }
    }
}

#[test]
fn the_order_of_arrival_does_not_matter_and_no_later_copy_brings_the_content_back() {
    let mut scene = Scene::new(RoomVersion::V12);
    let base = scene.events.clone();
    let (gap, target) = (scene.say(CAROL, "hello"), scene.say(CAROL, SECRET));
    let redaction = scene.redact_after(&base[base.len() - 1], BOB, &target);
    let (blank, room_id) = (target.redacted(), target.room_id());
    for order in [
        vec![&gap, &target, &redaction],
        vec![&redaction, &gap, &target],
        vec![&target, &redaction, &gap],
        vec![&redaction, &target, &gap],
        vec![&gap, &blank, &redaction, &target],
        vec![&gap, &blank, &target, &redaction],
        vec![&blank, &redaction, &target, &gap],
    ] {
        let mut node = node();
        node.save(&base);
        let (mut has_target, mut has_redaction) = (false, false);
        for event in order {
            node.save(std::slice::from_ref(event));
            has_target |= event.id() == target.id();
            has_redaction |= event.id() == redaction.id();
            assert!(!(has_target && has_redaction && serves_whole(&node, &target)));
            node.kill();
            node.start();
        }
        node.save(std::slice::from_ref(&target));
        assert_erased(&node, room_id, target.id());
        node.assert_resolves(&scene.events);
    }
}

#[test]
fn a_redaction_counts_only_if_its_sender_had_the_right_when_it_arrived() {
    type Removal = fn(&mut Scene) -> Pdu;
    let removals: [Removal; 3] = [
        |scene| scene.set_membership(ALICE, BOB, "ban"),
        |scene| scene.set_membership(BOB, BOB, "leave"),
        |scene| scene.set_bob_s_level(0),
    ];
    for (remove, version) in
        removals.into_iter().zip([RoomVersion::V12, RoomVersion::V11].repeat(2))
    {
        let mut scene = Scene::new(version);
        let (spam, evidence) = (scene.say(CAROL, SECRET), scene.say(ALICE, "evidence"));
        let bob_s = scene.say(BOB, "Carol may not redact this");
        let powerless = scene.redact_after(&bob_s, CAROL, &bob_s);
        let in_office = scene.redact_after(&powerless, BOB, &spam);
        remove(&mut scene);
        scene.say(ALICE, "so much for Bob");
        scene.redact_after(&in_office, BOB, &evidence);

        // One server hears of each event as it happens, and one catches up with all at once.
        for batch in [1, scene.events.len()] {
            let mut node = node();
            scene.events.chunks(batch).for_each(|events| node.save(events));
            for _restart in 0..2 {
                let served = [&spam, &evidence, &bob_s].map(|event| serves_whole(&node, event));
                assert_eq!(served, [false, true, true]);
                node.kill();
                node.start();
            }
        }
    }
}

#[test]
fn in_old_rooms_a_level_may_be_a_string_and_only_version_8_keeps_joins_whole() {
    for version in [RoomVersion::V7, RoomVersion::V8, RoomVersion::V9] {
        let mut scene = Scene::new(version);
        let levels = json!({"redact": "60", "users": {ALICE: "100", BOB: " 0_60", CAROL: "59"}});
        scene.add(ALICE, "m.room.power_levels", Some(""), levels);
        let profile = json!({"membership": "join", "displayname": "spam"});
        let join = scene.add(CAROL, "m.room.member", Some(CAROL), profile);
        let (carol_s, bob_s) = (scene.say(CAROL, "spam"), scene.say(BOB, "no spam"));
        let mut last = bob_s.clone();
        for (sender, target) in [(BOB, &join), (BOB, &carol_s), (CAROL, &bob_s)] {
            last = scene.redact_after(&last, sender, target);
        }

        let node = node();
        node.save(&scene.events);
        let served = [&join, &carol_s, &bob_s].map(|event| serves_whole(&node, event));
        assert_eq!(served, [version == RoomVersion::V8, false, true], "version {version}");
    }
}

#[test]
fn events_that_must_stay_whole_do_and_an_imported_room_is_erased_when_it_loads() {
    let mut scene = Scene::new(RoomVersion::V11);
    let target = scene.say(CAROL, SECRET);
    let kept = [
        scene.set_bob_s_level(60),
        scene.add(ALICE, "m.room.server_acl", Some(""), json!({"allow": ["*"]})),
        scene.add(
            ALICE,
            "m.room.member",
            Some("@d:b.example"),
            json!({"membership": "invite", "reason": "x"}),
        ),
    ];
    for event in kept.iter().chain([&target]) {
        scene.redact_after(&scene.events[scene.events.len() - 1].clone(), ALICE, event);
    }
    let mut node = stopped_after_importing(lines(&scene.events).as_bytes());
    assert!(disk_has_secret(&node));

    node.start();
    assert_erased(&node, target.room_id(), target.id());
    assert!(kept.iter().all(|event| serves_whole(&node, event)));
    node.assert_resolves(&scene.events);
}

#[test]
fn an_export_and_an_import_keep_what_was_erased_and_what_was_not() {
    let mut scene = Scene::new(RoomVersion::V12);
    let [spam, evidence, stripped] = [SECRET, "evidence", "lost"].map(|it| scene.say(CAROL, it));
    scene.redact_after(&stripped, BOB, &spam);
    scene.add_after(stripped.id(), ALICE, "m.room.member", Some(BOB), json!({"membership": "ban"}));
    scene.redact_after(&stripped, BOB, &evidence);
    // A relay has stripped this one, and its redaction comes from a user who never had the right.
    let join = json!({"membership": "join"});
    let join =
        scene.add_after(stripped.id(), "@d:b.example", "m.room.member", Some("@d:b.example"), join);
    scene.redact_after(&join, "@d:b.example", &stripped);
    *scene.events.iter_mut().find(|it| it.id() == stripped.id()).unwrap() = stripped.redacted();
    let old = node();
    scene.events.chunks(1).for_each(|events| old.save(events));

    let new = stopped_after_importing(&old.get(&room_path(spam.room_id(), "export")).bytes);
    let targets = [spam, evidence, stripped];
    for node in [old, new.started()] {
        node.save(&targets);
        assert_eq!(targets.each_ref().map(|it| serves_whole(&node, it)), [false, true, true]);
    }
}

#[test]
fn an_import_obeys_no_redaction_that_was_ignored_while_its_target_lacked_its_content() {
    let mut scene = Scene::new(RoomVersion::V12);
    let evidence = scene.say(CAROL, "evidence");
    *scene.events.last_mut().unwrap() = evidence.redacted();
    scene.set_membership(ALICE, BOB, "ban");
    scene.redact_after(&evidence, BOB, &evidence);
    let old = node();
    scene.events.chunks(1).for_each(|events| old.save(events));

    let export = |node: &Node| node.get(&room_path(evidence.room_id(), "export")).bytes;
    let second = stopped_after_importing(&export(&old)).started();
    let third = stopped_after_importing(&export(&second)).started();
    for node in [old, second, third] {
        node.save(std::slice::from_ref(&evidence));
        assert!(serves_whole(&node, &evidence));
    }
}

#[test]
fn an_older_file_under_a_newer_write_ahead_log_brings_no_content_back() {
    let (mut scene, mut node) = (Scene::new(RoomVersion::V12), node());
    let target = scene.say(CAROL, SECRET);
    let last = (0..100).map(|_| scene.say(CAROL, "more")).last().unwrap();
    node.save(&scene.events);
    node.signal("TERM");
    node.exit_status();
    let older = fs::read(node.room_file()).unwrap();
    node.start();
    node.wait_until_ready();
    node.save(&[scene.redact_after(&last, CAROL, &target)]);
    eventually(|| !disk_has_secret(&node));
    node.save(&[scene.say(CAROL, "later")]);
    node.kill();
    fs::write(node.room_file(), older).unwrap();
    node.start();
    let path = room_path(target.room_id(), &format!("events/{}", target.id()));
    let has_lost = || node.get("/_roomstate/v1/status").json["losses"] != json!([]);
    eventually(|| node.get(&path).status == 200 || has_lost());
    assert!(has_lost() || !has_secret(&node.get(&path).bytes));
}

#[test]
fn a_damaged_file_goes_once_its_loss_is_accepted_and_a_redaction_is_obeyed() {
    let (mut scene, mut node) = (Scene::new(RoomVersion::V12), node());
    let target = scene.say(CAROL, SECRET);
    scene.say(CAROL, "a bit flips here");
    node.save(&scene.events);
    node.signal("TERM");
    node.exit_status();
    let mut bytes = fs::read(node.room_file()).unwrap();
    let place = bytes.windows(9).position(|it| it == b"bit flips").unwrap();
    bytes[place] ^= 1;
    fs::write(node.room_file(), bytes).unwrap();
    node.start();
    eventually(|| node.get("/ready").json["losses"][0]["cause"] == "damaged");
    node.post("/_roomstate/v1/losses/accept", "");
    node.wait_until_ready();
    assert!(!paths_in(&node.path("data/damaged")).is_empty());
    node.save(&[scene.redact_after(&target, CAROL, &target)]);
    eventually(|| !disk_has_secret(&node));
}

#[test]
fn a_redaction_that_is_itself_redacted_still_holds_after_one_disk_and_another() {
    let [mut node, mut replica] = Node::replicas();
    let alice = node.user("alice");
    let room_id = node.create_room(json!({"creator": alice, "room_version": "10"}));
    let send = |kind: &str, content: Value| {
        let event = json!({"sender": alice, "type": kind, "content": content});
        node.in_room(&room_id, "send", event).json["event_id"].as_str().unwrap().to_owned()
    };
    let target = send("m.room.message", json!({"body": SECRET}));
    let path = room_path(&room_id, &format!("events/{target}"));
    let whole = Pdu::parse(&node.get(&path).bytes, RoomVersion::V10).unwrap();
    let redaction = send("m.room.redaction", json!({"redacts": target, "reason": "spam"}));
    send("m.room.redaction", json!({"redacts": redaction}));
    for node in [&mut node, &mut replica] {
        crate::keeping::replace_disk(node);
        node.save(std::slice::from_ref(&whole));
        eventually(|| !has_secret(&node.get(&path).bytes));
    }
}

#[test]
fn a_parked_event_is_erased_before_or_after_its_redaction_and_still_enters_its_room() {
    let mut scene = Scene::new(RoomVersion::V12);
    let (start, base) = (scene.events.len(), scene.events[scene.events.len() - 1].clone());
    let mut message =
        |body: &str| scene.add_after(base.id(), BOB, "m.room.message", None, json!({"body": body}));
    let targets = [message(SECRET), message(&SECRET.repeat(2000)), message("kept")];
    // Carol is of another server, and no moderator.
    let redactions = [(ALICE, 0), (ALICE, 1), (CAROL, 2)]
        .map(|(sender, target)| scene.redact_after(&base, sender, &targets[target]));
    let late_key = SigningKey::from_seed(targets[0].origin(), "ed25519:late", [9; 32]);
    let parked = targets.map(|event| {
        let mut json: Value = serde_json::from_str(&event.to_json()).unwrap();
        json["signatures"] = json!({});
        Pdu::parse(json.to_string().as_bytes(), event.version()).unwrap().sign(&late_key)
    });

    let mut node = node();
    node.save(&scene.events[..start]);
    node.save(&[parked[0].clone(), parked[2].clone()]);
    assert!(disk_has_secret(&node));
    node.kill();
    node.start();
    node.save(&redactions);
    eventually(|| !disk_has_secret(&node));
    node.save(&parked);
    eventually(|| !disk_has_secret(&node));

    node.kill();
    let mut keys = Keys::default();
    for key in SERVERS.map(key).into_iter().chain([late_key]) {
        keys.insert(key.server(), key.key_id(), key.verifying_key());
    }
    fs::write(node.path("keys.json"), keys.to_json()).unwrap();
    node.start();
    eventually(|| parked.iter().all(|event| node.state_at(event).status == 200));
    assert_eq!(parked.map(|event| serves_whole(&node, &event)), [false, false, true]);
}

#[test]
fn the_events_that_a_join_quotes_are_erased_at_members_residents_and_their_replicas() {
    let harbor = Harbor::new(3, "12");
    let host = &harbor.residents[0];
    let send = |kind: &str, state_key: Option<&str>, content: Value| {
        let event = json!({"sender": host.user("alice"), "type": kind, "state_key": state_key, "content": content});
        event_id(&host.in_room(&harbor.room, "send", event))
    };
    let rules = send("m.room.join_rules", Some(""), json!({"join_rule": "public", "x": SECRET}));
    harbor.until_all_agree(&[]);
    let (member, replica) = (harbor.newcomer(), Node::new());
    let mut member = member.with("--replica", &replica.name).started();
    let replica = replica.with("--replica", &member.name).started();
    member.wait_until_ready();
    let resident = harbor.newcomer().started();
    for (node, until) in [(&member, "verified"), (&resident, "resident")] {
        harbor.join(node, until);
        assert!(harbor.get(node, "join").to_string().contains(SECRET));
    }
    eventually(|| disk_has_secret(&replica));

    send("m.room.redaction", None, json!({"redacts": rules}));
    for node in [&member, &resident] {
        eventually(|| !harbor.get(node, "join").to_string().contains(SECRET));
        let certificate = harbor.get(node, "join")["certificate"].as_str().and_then(base64::decode);
        assert!(!has_secret(&certificate.unwrap_or_default()));
    }
    eventually(|| ![&member, &resident, &replica].into_iter().any(disk_has_secret));
    member.kill();
    member.start();
    member.wait_until_ready();
    assert_eq!(harbor.join(&member, "resident")["stage"], "resident");
}
