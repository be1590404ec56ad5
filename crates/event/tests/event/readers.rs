//! Whatever is taken as an event or a key, every reader reads back as the same.

use std::collections::BTreeMap;

use proptest::prelude::*;
use roomstate_event::codec::Reader;
use roomstate_event::json::{self, Raw};
use roomstate_event::{Keys, MAX_EVENT_BYTES, Pdu, RoomVersion, Template};
use serde_json::{Value, json};

use crate::{id, key, keys};

/// Values that some JSON reader treats in a way of its own.
fn odd_value() -> impl Strategy<Value = String> {
    let fixed = [
        r#"{"$serde_json::private::RawValue":"1"}"#,
        r#"{"$serde_json::private::Number":"1"}"#,
        r#""\u0000\"}""#,
    ];
    prop_oneof![
        prop::sample::select(fixed.map(String::from).to_vec()),
        (120..json::MAX_NESTING).prop_map(|levels| "[".repeat(levels) + &"]".repeat(levels)),
        (64_900..MAX_EVENT_BYTES).prop_map(|bytes| json::quoted(&"x".repeat(bytes))),
        any::<String>().prop_map(|text| json::quoted(&text)),
    ]
}

fn any_json() -> impl Strategy<Value = Value> {
    let scalar = prop_oneof![
        Just(Value::Null),
        any::<bool>().prop_map(Value::from),
        any::<i64>().prop_map(Value::from),
        any::<f32>().prop_map(Value::from),
        any::<String>().prop_map(Value::from),
    ];
    scalar.prop_recursive(4, 24, 4, |inner| {
        let object = prop::collection::vec((".{0,3}", inner.clone()), 0..4);
        prop_oneof![
            prop::collection::vec(inner, 0..4).prop_map(Value::from),
            object.prop_map(Value::from_iter)
        ]
    })
}

proptest! {
    #[test]
    fn an_event_that_is_signed_and_parsed_is_read_back_in_every_form(
        value in odd_value(),
        version in prop::sample::select(RoomVersion::ALL.to_vec()),
        (name_bytes, signatures) in prop_oneof![Just((1, 0)), (1..=1020_usize, 0..700)],
    ) {
        let template = Template {
            room_id: id(0).to_room_id(),
            sender: "@alice:a".into(),
            event_type: "m.room.message".into(),
            content: format!(r#"{{"x":{value}}}"#),
            ..Template::default()
        };
        let Ok(signed) = template.build(version).and_then(|it| it.try_sign(&key("a"))) else { return Ok(()) };
        prop_assert_eq!(Pdu::parse(signed.to_json().as_bytes(), version), Ok(signed.clone()));
        let add = |it: Pdu, number| it.with_signature(&"x".repeat(name_bytes), &format!("ed25519:{number}"), [0; 64]);
        let Ok(event) = Pdu::parse((0..signatures).fold(signed, add).to_json().as_bytes(), version) else { return Ok(()) };

        let mut packed = Vec::new();
        event.pack(&mut packed);
        prop_assert_eq!(Pdu::unpack(&mut Reader::new(&packed), version, event.room_id()), Ok(event.clone()));
        let carried = serde_json::to_vec(&BTreeMap::from([("pdus", [Raw::from(&event)])])).unwrap();
        let carried: BTreeMap<String, [Raw; 1]> = json::from_slice(&carried).unwrap();
        prop_assert_eq!(carried["pdus"][0].get(), event.to_json());
        let kept = event.verified_copy(&keys(&["a"]));
        prop_assert!(kept.verify(&keys(&["a"])).is_ok() && kept.signatures().len() <= 5);
    }

    #[test]
    fn the_typed_reader_agrees_with_serde_json_on_all_else(
        value in any_json(),
        at in any::<prop::sample::Index>(),
        byte in prop::sample::select(b" ,:[]{}\"0n".to_vec()),
    ) {
        let whole = serde_json::to_vec_pretty(&value).unwrap();
        let (before, after) = whole.split_at(at.index(whole.len()));
        for text in [&whole, before, &[before, &after[1..]].concat(), &[before, &[byte], after].concat()] {
            prop_assert_eq!(json::from_slice::<Value>(text).ok(), serde_json::from_slice(text).ok());
        }
    }
}

#[test]
fn the_typed_reader_descends_only_so_far() {
    let deep = "[".repeat(100_000) + &"]".repeat(100_000);
    assert!(json::from_str::<Value>(&deep).is_err());
    assert_eq!(json::from_str::<Vec<Raw>>(&deep).unwrap()[0].get(), &deep[1..deep.len() - 1]);
}

#[test]
fn a_key_document_gives_the_keys_of_its_own_server_alone() {
    let [own, planted] =
        ["a", "b"].map(|it| json!({"ed25519:1": {"key": key(it).verifying_key()}}));
    for field in [json!({"b": planted}), json!([{"server_name": "b", "verify_keys": planted}])] {
        let document = json!({"server_name": "a", "verify_keys": own, "server_keys": field});
        assert_eq!(Keys::from_json(document.to_string().as_bytes()), Ok(keys(&["a"])));
    }
}

#[test]
fn keys_are_read_back_whatever_their_servers_are_called() {
    let known = keys(&["$serde_json::private::RawValue", "a", "key", "server_keys", "server_name"]);
    assert_eq!(Keys::from_json(known.to_json().as_bytes()), Ok(known));
}
