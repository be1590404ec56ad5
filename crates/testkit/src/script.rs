//! Rooms written by hand, for attacks that need a certain shape.

use crate::hostile::signing_key;
use roomstate_event::{EventId, Keys, Pdu, RoomVersion, Template, server_of};
use serde_json::{Value, json};

use crate::fixture::Fixture;

/// The room's creator.
pub const ALICE: &str = "@alice:a.test";
/// A user of another server.
pub const BOB: &str = "@bob:b.test";
/// The type of memberships.
pub const MEMBER: &str = "m.room.member";
/// The type of power levels.
pub const POWER_LEVELS: &str = "m.room.power_levels";

/// A room that Alice has made, and what its last event is.
pub struct Script {
    /// The room so far.
    pub fixture: Fixture,
    /// The parent of the next event.
    pub head: EventId,
}

impl Script {
    /// A public room, in which it takes power to invite.
    pub fn new(version: RoomVersion) -> Self {
        let mut keys = Keys::default();
        for key in ["a.test", "b.test"].map(signing_key) {
            keys.insert(key.server(), key.key_id(), key.verifying_key());
        }
        let create = signed(&create(version, 0), version);
        let mut script = Self { head: create.id(), fixture: Fixture::of(vec![create], keys) };
        script.join(ALICE);
        let users = if version.room_id_is_create_id() { json!({}) } else { json!({ALICE: 100}) };
        script.add(script.state(ALICE, POWER_LEVELS, "", json!({"invite": 50, "users": users})));
        script.add(script.state(ALICE, "m.room.join_rules", "", json!({"join_rule": "public"})));
        script
    }

    /// A state event after the head.
    pub fn state(&self, sender: &str, event_type: &str, key: &str, content: Value) -> Template {
        Template {
            room_id: self.fixture.room.room_id().into(),
            sender: sender.into(),
            event_type: event_type.into(),
            state_key: Some(key.into()),
            content: content.to_string(),
            prev_events: vec![self.head],
            origin_server_ts: self.fixture.pdus.len() as i64,
            ..Template::default()
        }
    }

    /// A message of Alice's.
    pub fn message(&self, after: &[EventId]) -> Template {
        let message = self.state(ALICE, "m.room.message", "", json!({"body": "hello"}));
        Template { state_key: None, prev_events: after.to_vec(), ..message }
    }

    /// Adds a join.
    pub fn join(&mut self, user: &str) -> EventId {
        self.add(self.state(user, MEMBER, user, json!({"membership": "join"})))
    }

    /// The event with the usual `auth_events`, signed by its origin.
    pub fn finish(&mut self, mut template: Template) -> Pdu {
        let (version, room) = (self.fixture.room.version(), &mut self.fixture.room);
        let state = room.state_after(&template.prev_events).unwrap();
        template.auth_events = room.auth_events_for(state, &template.build(version).unwrap());
        signed(&template, version)
    }

    /// Finishes an event, and inserts it.
    pub fn add(&mut self, template: Template) -> EventId {
        let pdu = self.finish(template);
        self.insert(pdu)
    }

    /// Inserts an event, which becomes the head.
    pub fn insert(&mut self, pdu: Pdu) -> EventId {
        self.head = pdu.id();
        self.fixture.room.insert(&pdu).unwrap();
        self.fixture.pdus.push(pdu);
        self.head
    }
}

/// A create event of Alice's, which before version 12 always has the same room ID.
pub fn create(version: RoomVersion, origin_server_ts: i64) -> Template {
    Template {
        room_id: "!room:a.test".into(),
        sender: ALICE.into(),
        event_type: "m.room.create".into(),
        state_key: Some(String::new()),
        content: json!({"creator": ALICE, "room_version": version.as_str()}).to_string(),
        origin_server_ts,
        ..Template::default()
    }
}

/// The event, signed by its origin.
pub fn signed(template: &Template, version: RoomVersion) -> Pdu {
    template.build(version).unwrap().sign(&signing_key(server_of(&template.sender).unwrap()))
}
