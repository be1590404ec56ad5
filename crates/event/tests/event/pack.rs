//! The packed form: it loses nothing, has one encoding, and admits no more than parsing does.

use proptest::prelude::*;
use proptest::sample::{Index, select};
use roomstate_event::codec::{DecodeError, Reader};
use roomstate_event::{Pdu, RoomVersion, Template};
use serde_json::{Value, json};

use crate::json::{TEXT, any_value};
use crate::{event, id, key, parse};

fn packed(event: &Pdu) -> Vec<u8> {
    let mut bytes = Vec::new();
    event.pack(&mut bytes);
    bytes
}

fn unpack(bytes: &[u8], version: RoomVersion) -> Result<Pdu, DecodeError> {
    let mut reader = Reader::new(bytes);
    let event = Pdu::unpack(&mut reader, version, &id(0).to_room_id())?;
    reader.finish().map(|()| event)
}

/// If these bytes unpack, they are the one packing of a copy that parsing gives too.
fn check_hostile(bytes: &[u8], version: RoomVersion) {
    if let Ok(event) = unpack(bytes, version) {
        let parsed = Pdu::parse(event.to_json().as_bytes(), version).unwrap();
        assert_eq!(parsed, event);
        assert_eq!(packed(&parsed), bytes);
    }
}

fn any_event() -> impl Strategy<Value = Pdu> {
    let members = |keys: &[&'static str]| {
        prop::collection::vec((select(keys.to_vec()), any_value()), 0..3).prop_map(Value::from_iter)
    };
    let fields = (
        select(vec!["m.room.member", "m.room.member", "m.room.power_levels", "", "x\"y"]),
        prop_oneof![Just(None), Just(Some("@alice:a".to_owned())), TEXT.prop_map(Some)],
        members(&["displayname", "body", "users", "third_party_invite", "\n"]),
        select(vec![None, Some("join"), Some("leave"), Some("invite")]),
        prop_oneof![Just(json!({})), members(&["a", "hashez", "origin", "sh", "z"])],
        -5..1_i64 << 45,
    );
    let copy = (
        select(RoomVersion::ALL.to_vec()),
        any::<[bool; 2]>(),
        prop::collection::vec("[ab\"]", 0..3),
    );
    (fields, copy).prop_map(|(fields, (version, [odd_hashes, redact], signers))| {
        let (event_type, state_key, mut content, membership, mut json, ts) = fields;
        if let Some(membership) = membership {
            content["membership"] = membership.into();
        }
        json["type"] = event_type.into();
        json["content"] = content;
        json["origin_server_ts"] = ts.into();
        json["state_key"] = state_key.clone().unwrap_or_default().into();
        let mut json = event(json);
        if state_key.is_none() {
            json.as_object_mut().unwrap().remove("state_key");
            let hashed = Pdu::from_unhashed_json(json.to_string().as_bytes(), version).unwrap();
            json = serde_json::from_str(&hashed.to_json()).unwrap();
        }
        if odd_hashes {
            json["hashes"]["md5"] = json!("?");
        }
        let event =
            signers.iter().fold(parse(&json, version), |event, server| event.sign(&key(server)));
        assert!(event.is_whole());
        if redact { event.redacted() } else { event }
    })
}

/// One byte flipped, replaced, added or removed.
fn damaged(bytes: &[u8], at: Index, how: u8, byte: u8) -> Vec<u8> {
    let (mut bytes, at) = (bytes.to_vec(), at.index(bytes.len()));
    match how % 4 {
        0 => bytes[at] ^= 1 << (byte % 8),
        1 => bytes[at] = byte,
        2 => bytes.insert(at, byte),
        _ => drop(bytes.remove(at)),
    }
    bytes
}

proptest! {
    #[test]
    fn nothing_is_lost(event in any_event()) {
        let (version, json) = (event.version(), event.to_json());
        let mut body = Vec::new();
        event.pack_body(&mut body);
        let (prev, auth) = (event.prev_events(), event.auth_events());
        let stored = Pdu::unpack_stored(&mut Reader::new(&body), version, event.room_id(), prev, auth, event.id());
        let parsed = Pdu::parse(json.as_bytes(), version).unwrap();
        for copy in [unpack(&packed(&event), version).unwrap(), stored.unwrap(), parsed] {
            prop_assert_eq!(&copy, &event);
            prop_assert_eq!(&copy.to_json(), &json);
            prop_assert_eq!(packed(&copy.redacted()), packed(&event.redacted()));
        }
    }

    #[test]
    fn every_flipped_bit_is_refused_or_gives_another_proper_event(event in any_event()) {
        let mut bytes = packed(&event);
        for bit in 0..bytes.len() * 8 {
            bytes[bit / 8] ^= 1 << (bit % 8);
            check_hostile(&bytes, event.version());
            bytes[bit / 8] ^= 1 << (bit % 8);
        }
    }

    #[test]
    fn damage_causes_no_panic(event in any_event(), damages: Vec<(Index, u8, u8)>) {
        let (version, bytes, json) = (event.version(), packed(&event), event.to_json());
        for (at, how, byte) in damages {
            check_hostile(&damaged(&bytes, at, how, byte), version);
            prop_assert!(unpack(&bytes[..at.index(bytes.len())], version).is_err());
            if let Ok(parsed) = Pdu::parse(&damaged(json.as_bytes(), at, how, byte), version) {
                let bytes = packed(&parsed);
                let unpacked = Pdu::unpack(&mut Reader::new(&bytes), version, parsed.room_id());
                prop_assert_eq!(unpacked, Ok(parsed));
            }
        }
    }

    #[test]
    fn garbage_causes_no_panic(bytes: Vec<u8>) {
        check_hostile(&[&[0, 0], &bytes[..]].concat(), RoomVersion::V11);
        prop_assert!(Pdu::parse(&bytes, RoomVersion::V11).is_err());
    }
}

/// The packed form of an unsigned message from `@a:a`, written by hand.
fn message(form: u8, inside_content: &str, after_depth: &[u8]) -> Vec<u8> {
    use roomstate_event::codec::Write;
    let mut bytes = vec![0, 0, form, 0x85];
    bytes.put_str("@a:a");
    bytes.put_str(inside_content);
    [&bytes[..], &[0, 0], after_depth, &[0]].concat()
}

#[test]
fn what_parsing_would_change_or_refuse_is_refused() {
    let accepts = |bytes: Vec<u8>| unpack(&bytes, RoomVersion::V11).is_ok();
    assert!(accepts(message(0x01, r#""a":1,"b":2"#, &[])));
    let too_deep = format!(r#""a":{}{}"#, "[".repeat(126), "]".repeat(126));
    let too_large_once_signed = format!(r#""a":"{}""#, "x".repeat(65_250));
    for inside in [
        r#""b":1,"a":2"#,
        r#""a":1.5"#,
        r#""a":-0"#,
        r#"},"x":{"#,
        r#""body":"""#,
        &too_deep,
        &too_large_once_signed,
    ] {
        assert!(!accepts(message(0x01, inside, &[])), "{inside:.20}");
    }

    assert!(accepts(message(0x81, "", b"\x07{\"a\":1}\0")));
    for odd in [&b"\0\0"[..], b"\x02{}\0", b"\x0a{\"type\":1}\0", b"\x0e{\"unsigned\":1}\0"] {
        assert!(!accepts(message(0x81, "", odd)));
    }

    assert!(accepts(message(0x41, "", &[7; 32])));
    assert!(!accepts(message(0x41, r#""a":1"#, &[7; 32])), "a redacted copy with forged content");
}

#[test]
fn a_join_is_small() {
    let template = Template {
        room_id: id(0).to_room_id(),
        sender: "@user123456:server1234.example".into(),
        event_type: "m.room.member".into(),
        state_key: Some("@user123456:server1234.example".into()),
        content: r#"{"membership": "join", "displayname": "User 123456"}"#.into(),
        depth: 2_000_000,
        origin_server_ts: 1_700_000_000_000,
        ..Template::default()
    };
    let mut body = Vec::new();
    template.build(RoomVersion::V12).unwrap().sign(&key("server1234.example")).pack_body(&mut body);
    assert_eq!(body.len(), 57 + 64);
}
