//! The event crate, through its public interface.

mod json;
mod pack;
mod parse;
mod readers;
mod signatures;

use std::borrow::Cow;

use roomstate_event::{EventId, Keys, Pdu, RoomVersion, SigningKey};
use serde_json::{Value, json};
use sha2::{Digest, Sha256};

fn id(n: u8) -> EventId {
    EventId::from_bytes([n; 32])
}

fn key(server: &str) -> SigningKey {
    SigningKey::from_seed(server, "1", Sha256::digest(server).into())
}

fn keys(servers: &[&str]) -> Keys {
    let mut keys = Keys::default();
    for server in servers {
        keys.insert(server, "ed25519:1", key(server).verifying_key());
    }
    keys
}

/// A join by `@alice:a` with some fields replaced, and its content hash computed independently.
fn event(changes: Value) -> Value {
    let mut event = json!({
        "type": "m.room.member", "state_key": "@alice:a", "sender": "@alice:a",
        "content": {"displayname": "Alice", "membership": "join"},
        "room_id": id(0).to_room_id(), "prev_events": [id(1)], "auth_events": [id(2), id(3)],
        "depth": 5, "origin_server_ts": 1_700_000_000_000_i64,
    });
    for (field, value) in changes.as_object().unwrap() {
        event[field] = value.clone();
    }
    event["hashes"] =
        json!({"sha256": roomstate_event::base64::encode(Sha256::digest(sorted(&event)))});
    event
}

/// Canonical JSON, by another route than the crate's.
fn sorted(value: &Value) -> String {
    let mut value = value.clone();
    value.sort_all_objects();
    value.to_string()
}

fn parse(event: &Value, version: RoomVersion) -> Pdu {
    Pdu::parse(event.to_string().as_bytes(), version).unwrap()
}

fn signers(event: &Pdu) -> Vec<Cow<'_, str>> {
    event.required_signers().collect()
}
