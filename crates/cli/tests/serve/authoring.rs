//! Rooms and events that the server makes for its own users.

use roomstate_event::{EventId, Keys, Pdu, RoomVersion, SigningKey, Template};
use serde_json::{Value, json};

use crate::harness::{Node, Reply, room_path};

fn topic(sender: &str, text: &str) -> Value {
    json!({"sender": sender, "type": "m.room.topic", "state_key": "", "content": {"topic": text}})
}

fn event_of(reply: Reply, version: RoomVersion) -> Pdu {
    assert_eq!(reply.status, 200, "{}", reply.json);
    Pdu::parse(reply.json["event"].to_string().as_bytes(), version).unwrap()
}

#[test]
fn users_act_within_the_rules_in_every_room_version() {
    let node = Node::new().started();
    let (alice, bob) = (node.user("alice"), node.user("bob"));
    for version in RoomVersion::ALL {
        let room = node.create_room(json!({"creator": alice, "room_version": version}));
        let join = json!({"user_id": bob, "membership": "join"});
        let joined = event_of(node.in_room(&room, "membership", join.clone()), version);
        let retried = event_of(node.in_room(&room, "membership", join.clone()), version);
        assert_eq!(joined.id(), retried.id());
        node.in_room(&room, "send", topic(&bob, "mine")).assert_error(403, "M_FORBIDDEN");
        node.in_room(&room, "send", topic("@eve:elsewhere", "x")).assert_error(403, "M_FORBIDDEN");

        let ban = json!({"sender": alice, "user_id": bob, "membership": "ban"});
        let ban = event_of(node.in_room(&room, "membership", ban), version);
        node.in_room(&room, "membership", join).assert_error(403, "M_FORBIDDEN");
        assert_eq!(node.get(&room_path(&room, "state")).ids("heads"), [ban.id()]);

        let export = String::from_utf8(node.get(&room_path(&room, "export")).bytes).unwrap();
        let events = export.lines().map(|line| Pdu::parse(line.as_bytes(), version).unwrap());
        node.assert_resolves(&Vec::from_iter(events));
    }
}

#[test]
fn a_new_event_merges_all_forks_and_a_banned_user_s_does_not_undo_the_ban() {
    let version = RoomVersion::V12;
    let key = SigningKey::from_seed("far.invalid", "ed25519:1", [1; 32]);
    let mut keys = Keys::default();
    keys.insert(key.server(), key.key_id(), key.verifying_key());
    let node = Node::new().with_keys(&keys).started();
    let alice = node.user("alice");
    let created = node.post("/_roomstate/v1/rooms", &json!({"creator": alice}).to_string());
    let (room, first) = (created.json["room_id"].as_str().unwrap(), created.ids("events"));
    let remote_join = |user: &str, name: &str, parent: EventId, own: Option<EventId>| {
        let template = Template {
            room_id: room.into(),
            sender: user.into(),
            event_type: "m.room.member".into(),
            state_key: Some(user.into()),
            content: json!({"membership": "join", "displayname": name}).to_string(),
            prev_events: vec![parent],
            auth_events: first[2..4].iter().copied().chain(own).collect(),
            depth: 9,
            origin_server_ts: 1,
        };
        let event = template.build(version).unwrap().sign(&key);
        node.save(std::slice::from_ref(&event));
        event.id()
    };
    let mallory = remote_join("@mallory:far.invalid", "M", first[4], None);
    let ban = json!({"sender": alice, "user_id": "@mallory:far.invalid", "membership": "ban"});
    let ban = event_of(node.in_room(room, "membership", ban), version).id();

    // Two forks from before the ban. One is honest, and one ends in the banned user's event.
    let honest = remote_join("@carol:far.invalid", "C", mallory, None);
    let beneath = remote_join("@dave:far.invalid", "D", mallory, None);
    let backdated = remote_join("@mallory:far.invalid", "still here", beneath, Some(mallory));
    let merge = event_of(node.in_room(room, "send", topic(&alice, "one")), version);
    assert_eq!(sorted(merge.prev_events()), sorted(&[ban, honest, backdated]));

    let next = event_of(node.in_room(room, "send", topic(&alice, "two")), version);
    assert_eq!(next.prev_events(), [merge.id()]);
    assert_eq!(node.get(&room_path(room, "state")).ids("heads"), [next.id()]);
    let entry = room_path(room, "entry?type=m.room.member&state_key=@mallory:far.invalid");
    assert_eq!(node.get(&entry).json["entry"], json!(ban));
}

fn sorted(ids: &[EventId]) -> Vec<EventId> {
    let mut ids = ids.to_vec();
    ids.sort();
    ids
}
