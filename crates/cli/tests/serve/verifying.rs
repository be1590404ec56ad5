//! `roomstate verify` believes no field of a saved answer that it has not checked, and takes the
//! fraud proofs that servers make.

use std::process::Command;

use axum::Router;
use roomstate_certificate::{Claim, Hash, Link, Statement};
use roomstate_event::{EventId, Pdu, RoomVersion};
use serde_json::{Value, json};

use crate::harness::{BINARY, Node, resolve, room_path};
use crate::strangers::Stranger;
use crate::support::{BOB, SERVERS, Story, key};

/// A server that holds the story of Bob's ban, and the files of a client that trusts its seals.
struct Client {
    node: Node,
    story: Story,
    /// The event before which all questions are about the state.
    at: String,
}

impl Client {
    fn new(version: RoomVersion) -> Self {
        let mut keys = roomstate_event::Keys::default();
        for key in SERVERS.map(key) {
            keys.insert(key.server(), key.key_id(), key.verifying_key());
        }
        let story = Story::new(version, "!room:a.example", 0);
        let node = Node::new().with_keys(&keys).started();
        node.save(&story.events().map(Pdu::clone));
        let client = Self { at: story.rejoin.id().to_string(), node, story };
        let answer = client.node.state_at(&client.story.rejoin).json;
        client.write("keys", client.node.get("/_roomstate/v1/keys").bytes);
        client.write("checkpoint", answer["checkpoint"].to_string());
        client.write("history", client.node.get(answer["history"].as_str().unwrap()).bytes);
        client
    }

    fn write(&self, name: &str, contents: impl AsRef<[u8]>) {
        std::fs::write(self.node.path(name), contents).unwrap();
    }

    fn ask(&self, question: &str) -> Value {
        let path = room_path(self.story.create.room_id(), &format!("{question}&at={}", self.at));
        self.node.get(&path).json
    }

    /// What `verify` prints, or `None` if it refuses.
    fn verify(&self, answer: impl ToString, files: &str) -> Option<Value> {
        self.write("answer", answer.to_string());
        let mut command = Command::new(BINARY);
        command.args(["verify", "--json", "--keys", "keys", "--at", &self.at]);
        let run = command.args(files.split(' ')).current_dir(self.node.path("")).output().unwrap();
        assert!(matches!(run.status.code(), Some(0 | 1)), "{run:?}");
        run.status.success().then(|| serde_json::from_slice(&run.stdout).unwrap())
    }

    /// Replaces each field in turn, and expects a refusal.
    #[track_caller]
    fn assert_refused(&self, answer: &Value, files: &str, changes: &[(&str, Value)]) {
        for (pointer, value) in changes {
            let mut changed = answer.clone();
            match changed.pointer_mut(pointer) {
                Some(field) => *field = value.clone(),
                None => changed[&pointer[1..]] = value.clone(),
            }
            assert_eq!(self.verify(changed, files), None, "{pointer} = {value}");
        }
    }
}

const INLINE: &str = "answer --checkpoint checkpoint";
const BESIDE: &str = "history --answer answer";

#[test]
fn every_field_of_an_entry_is_checked_or_named() {
    let client = Client::new(RoomVersion::V11);
    let Story { ban, bob, .. } = &client.story;
    let banned = client.ask(&format!("entry?type=m.room.member&state_key={BOB}"));
    let absent = client.ask("entry?type=m.room.name");
    let join: Value = serde_json::from_str(&bob.to_json()).unwrap();
    let verified = client.verify(&banned, INLINE).unwrap();
    assert_eq!(verified["proven"][0]["event_id"], json!(ban.id()));
    assert_eq!(
        verified["unchecked"],
        json!(["checkpoint", "event.signatures", "history", "reason"])
    );

    for files in [INLINE, BESIDE] {
        assert!(client.verify(&banned, files).is_some() && client.verify(&absent, files).is_some());
        let changes = [
            ("/event", join.clone()),
            ("/event", Value::Null),
            ("/event/content/membership", json!("join")),
            ("/event/content/displayname", json!("y")),
            ("/entry", json!(bob.id())),
            ("/entry", Value::Null),
            ("/proof", json!("AAAA")),
            ("/proof", absent["proof"].clone()),
            ("/proof", Value::Null),
            ("/state_key", json!("@carol:b.example")),
            ("/state_hash", Value::Null),
            ("/status", Value::Null),
            ("/room_id", json!("!other:a.example")),
            ("/heads", json!([bob.id()])),
            ("/state", json!([["m.room.member", BOB, bob.id()]])),
        ];
        client.assert_refused(&banned, files, &changes);
        let changes = [("/event", join.clone()), ("/entry", json!(bob.id()))];
        client.assert_refused(&absent, files, &changes);
        let repeated = banned.to_string().replacen('{', r#"{"entry":null,"#, 1);
        assert_eq!(client.verify(repeated, files), None);
    }
    let mut embellished = banned;
    embellished["membership"] = json!("join");
    let unchecked = client.verify(embellished, INLINE).unwrap()["unchecked"].take();
    assert!(unchecked.as_array().unwrap().contains(&json!("membership")));
}

#[test]
fn a_page_is_checked_by_its_proof_and_a_whole_state_by_its_hash() {
    let client = Client::new(RoomVersion::V12);
    let bob = client.story.bob.id();
    let page = client.ask("entries?from=1&events=true&proof=true");
    assert!(client.verify(&page, BESIDE).is_some());
    let changes = [
        ("/state/0/2", json!(bob)),
        ("/state", json!([])),
        ("/events", json!([])),
        ("/events/0/content/displayname", json!("y")),
        ("/range", json!("0")),
    ];
    client.assert_refused(&page, BESIDE, &changes);
    let unproven = client.verify(client.ask("entries?from=1"), BESIDE).unwrap();
    assert!(unproven["unchecked"].as_array().unwrap().contains(&json!("state")));

    let mut room = resolve(&client.story.events().map(Pdu::clone));
    let mut answer = client.node.state_at(&client.story.rejoin).json;
    answer["state"] = json!(room.state(room.state_before(&client.story.rejoin.id()).unwrap()));
    assert!(client.verify(&answer, INLINE).is_some());
    client.assert_refused(&answer, INLINE, &[("/state/0/2", json!(bob))]);
}

#[test]
fn a_statement_under_an_invented_create_event_is_disputed_and_the_proof_holds_offline() {
    let (mut node, liar) = (Node::new().started(), Stranger::serving(Router::new()));
    let room_id = node.create_room(json!({"creator": node.user("alice")}));
    let join = liar.make_join(&node, &room_id, &format!("@liar:{}", liar.name)).unwrap();
    liar.send_join(&node, &join, true).unwrap();

    let claim = Claim::Seal(Link { id: join.id(), seal: Hash::EMPTY });
    let lie = Statement { create: EventId::from_bytes([7; 32]), claim };
    let request = liar.client.post(&node.name, room_path(&room_id, "dispute"));
    assert!(liar.is_answered(request.bytes(lie.sign(liar.client.signing_key()).to_bytes())));
    node.kill();
    node.start();
    let proof = node.get(&format!("/_roomstate/v1/fraud/{}", liar.name));
    std::fs::write(node.path("proof"), proof.bytes).unwrap();
    std::fs::write(node.path("keys"), node.get("/_roomstate/v1/keys").bytes).unwrap();
    let mut verify = Command::new(BINARY);
    verify.args(["verify", "proof", "--keys", "keys", "--json"]).current_dir(node.path(""));
    let verdict: Value = serde_json::from_slice(&verify.output().unwrap().stdout).unwrap();
    assert_eq!(verdict, json!({"status": "fraud", "server": liar.name, "event_id": join.id()}));
}
