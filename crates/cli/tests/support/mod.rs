//! A small signed room, and a way to run the real binary on it.

use std::fs;
use std::io::Write;
use std::process::{Command, Stdio};

use roomstate_event::{EventId, Keys, Pdu, RoomVersion, SigningKey, Template};
use serde_json::{Value, json};

pub const ALICE: &str = "@alice:a.example";
pub const BOB: &str = "@bob:b.example";
pub const SERVERS: [&str; 2] = ["a.example", "b.example"];

pub fn key(server: &str) -> SigningKey {
    SigningKey::from_seed(server, "1", [server.as_bytes()[0]; 32])
}

/// Alice makes a public room and Bob joins. He sets the topic while she bans him. She merges the
/// two, and he tries to join again.
pub struct Story {
    pub create: Pdu,
    pub alice: Pdu,
    pub power: Pdu,
    pub rules: Pdu,
    pub bob: Pdu,
    pub topic: Pdu,
    pub ban: Pdu,
    pub merge: Pdu,
    pub rejoin: Pdu,
}

impl Story {
    /// Different `variant`s have different create events, which before version 12 share a room ID.
    pub fn new(version: RoomVersion, room_id: &str, variant: u8) -> Self {
        let content = json!({"room_version": version, "creator": ALICE, "variant": variant});
        let create =
            Template { room_id: room_id.into(), ..template(ALICE, "m.room.create", "", content) };
        let create = signed(&create, version);
        let event = |template: Template, prev: &[&Pdu], auth: &[&Pdu]| {
            let ids = |events: &[&Pdu]| events.iter().map(|event| event.id()).collect::<Vec<_>>();
            let mut auth_events = ids(auth);
            auth_events.extend((!version.room_id_is_create_id()).then_some(create.id()));
            let room_id = create.room_id().into();
            signed(&Template { room_id, prev_events: ids(prev), auth_events, ..template }, version)
        };
        let member = |sender, user, membership: &str| {
            template(
                sender,
                "m.room.member",
                user,
                json!({"membership": membership, "displayname": "x"}),
            )
        };
        let by_alice = |event_type, content| template(ALICE, event_type, "", content);
        let users = if version.privileged_creators() {
            json!({BOB: 50})
        } else {
            json!({ALICE: 100, BOB: 50})
        };

        let alice = event(member(ALICE, ALICE, "join"), &[&create], &[]);
        let levels = json!({"users": users, "invite": 0, "notifications": {}});
        let power = event(by_alice("m.room.power_levels", levels), &[&alice], &[&alice]);
        let public = by_alice("m.room.join_rules", json!({"join_rule": "public"}));
        let rules = event(public, &[&power], &[&alice, &power]);
        let bob = event(member(BOB, BOB, "join"), &[&rules], &[&power, &rules]);
        let topic = event(template(BOB, "m.room.topic", "", json!({})), &[&bob], &[&power, &bob]);
        let ban = event(member(ALICE, BOB, "ban"), &[&bob], &[&power, &alice, &bob]);
        let message = Template { state_key: None, ..by_alice("m.room.message", json!({})) };
        let merge = event(message, &[&topic, &ban], &[&power, &alice]);
        let rejoin = event(member(BOB, BOB, "join"), &[&merge], &[&power, &rules, &ban]);
        Self { create, alice, power, rules, bob, topic, ban, merge, rejoin }
    }

    pub fn events(&self) -> [&Pdu; 9] {
        let Self { create, alice, power, rules, bob, topic, ban, merge, rejoin } = self;
        [create, alice, power, rules, bob, topic, ban, merge, rejoin]
    }

    pub fn lines(&self) -> Vec<String> {
        self.events().map(Pdu::to_json).into()
    }

    pub fn lines_without(&self, left_out: &Pdu) -> Vec<String> {
        self.events().into_iter().filter(|&event| event != left_out).map(Pdu::to_json).collect()
    }
}

fn template(sender: &str, event_type: &str, state_key: &str, content: Value) -> Template {
    Template {
        sender: sender.into(),
        event_type: event_type.into(),
        state_key: Some(state_key.into()),
        content: content.to_string(),
        ..Template::default()
    }
}

fn signed(template: &Template, version: RoomVersion) -> Pdu {
    let event = template.build(version).unwrap();
    event.sign(&key(event.origin()))
}

/// What a run of the binary left.
#[derive(Debug)]
pub struct Run {
    pub code: i32,
    pub stdout: String,
    pub stderr: String,
}

impl Run {
    pub fn answers(&self) -> Vec<Value> {
        self.stdout.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
    }

    pub fn answer(&self, id: EventId) -> Value {
        let answer = self.answers().into_iter().find(|answer| answer["event_id"] == json!(id));
        answer.unwrap_or_else(|| panic!("no answer for {id}: {self:?}"))
    }
}

/// Runs `roomstate` in a folder with the lines in `events`, and the servers' keys in `keys`.
/// An argument `-` gets the lines on standard input too.
pub fn roomstate(args: &[&str], lines: &[String], servers: &[&str]) -> Run {
    let folder = tempfile::tempdir().unwrap();
    let mut keys = Keys::default();
    for key in servers.iter().map(|server| key(server)) {
        keys.insert(key.server(), key.key_id(), key.verifying_key());
    }
    fs::write(folder.path().join("keys"), keys.to_json()).unwrap();
    fs::write(folder.path().join("events"), lines.join("\n")).unwrap();

    let mut command = Command::new(env!("CARGO_BIN_EXE_roomstate"));
    command.args(args).current_dir(folder.path());
    let mut child = command
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn()
        .unwrap();
    if args.contains(&"-") {
        child.stdin.take().unwrap().write_all(lines.join("\n").as_bytes()).unwrap();
    }
    let output = child.wait_with_output().unwrap();
    let text = |bytes| String::from_utf8(bytes).unwrap();
    Run {
        code: output.status.code().unwrap(),
        stdout: text(output.stdout),
        stderr: text(output.stderr),
    }
}
