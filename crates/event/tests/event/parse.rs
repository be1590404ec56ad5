//! Which events are valid, and their IDs, hashes and redaction.

use roomstate_event::RoomVersion::{self, V10, V11, V12};
use roomstate_event::json::JsonError;
use roomstate_event::{EventError, MAX_EVENT_BYTES, Pdu, Template};
use serde_json::{Value, json};
use sha2::{Digest, Sha256};

use crate::{event, id, key, parse, sorted};

fn error(event: &Value, version: RoomVersion) -> Option<EventError> {
    Pdu::parse(event.to_string().as_bytes(), version).err()
}

/// The field that an event is refused for.
fn fault(event: &Value, version: RoomVersion) -> Option<&'static str> {
    error(event, version).map(|error| match error {
        EventError::Missing(field) | EventError::Malformed { field, .. } => field,
        other => panic!("{other}"),
    })
}

#[test]
fn required_fields() {
    let fields =
        "type sender room_id content prev_events auth_events depth origin_server_ts hashes";
    for field in fields.split(' ') {
        let mut event = event(json!({}));
        event[field] = Value::Null;
        assert_eq!(fault(&event, V11), Some(field));
        event.as_object_mut().unwrap().remove(field);
        assert_eq!(error(&event, V11), Some(EventError::Missing(field)));
    }
}

#[test]
fn malformed_fields() {
    for (field, value) in [
        ("state_key", json!(null)),
        ("sender", json!("@alice")),
        ("content", json!([])),
        ("depth", json!(-1)),
        ("depth", json!("1")),
        ("prev_events", json!(["$short"])),
        ("prev_events", json!([id(1), id(2), id(1)])),
        ("hashes", json!({})),
        ("hashes", json!({"sha256": "x"})),
        ("hashes", json!({"sha256": "AAAA", "md5": 1})),
        ("signatures", json!({"a": 1})),
        ("signatures", json!({"a": {"ed25519:1": 1}})),
    ] {
        let mut event = event(json!({}));
        event[field] = value;
        assert_eq!(fault(&event, V11), Some(field), "{event}");
    }
    for user in [json!(1), json!("nobody")] {
        let content = json!({"membership": "join", "join_authorised_via_users_server": user});
        let fault = fault(&event(json!({"content": content})), V11);
        assert_eq!(fault, Some("join_authorised_via_users_server"));
    }
}

#[test]
fn limits_on_edges() {
    for (field, version, limit) in
        [("prev_events", V11, 20), ("auth_events", V11, 10), ("auth_events", V12, 9)]
    {
        let citing = |count| event(json!({field: (1..=count).map(id).collect::<Vec<_>>()}));
        assert_eq!(fault(&citing(limit), version), None);
        assert_eq!(fault(&citing(limit + 1), version), Some(field));
    }
}

#[test]
fn limits_on_identifiers() {
    let with_key = |text: &str, count| event(json!({"state_key": text.repeat(count)}));
    assert!(!parse(&with_key("x", 255), V11).has_overlong_identifier());
    assert!(parse(&with_key("é", 255), V10).has_overlong_identifier());
    assert_eq!(fault(&with_key("é", 128), V11), Some("state_key"));
    assert_eq!(fault(&with_key("x", 256), V10), Some("state_key"));
}

#[test]
fn limit_on_size() {
    let signed = |padding| {
        let mut event = event(json!({"content": {"membership": "join", "x": "x".repeat(padding)}}));
        event["signatures"] = json!({"a": {"ed25519:1": "A".repeat(86)}});
        event
    };
    let room = MAX_EVENT_BYTES - signed(0).to_string().len();
    assert_eq!(parse(&signed(room), V11).to_json().len(), MAX_EVENT_BYTES);
    assert_eq!(error(&signed(room + 1), V11), Some(EventError::TooLarge(MAX_EVENT_BYTES + 1)));

    let mut unsigned = signed(room + 2);
    unsigned["signatures"] = json!({});
    assert!(matches!(error(&unsigned, V11), Some(EventError::TooLarge(_))), "it cannot be signed");
}

#[test]
fn limit_on_nesting() {
    let nested = |arrays| (0..arrays).fold(json!(0), |inner, _| json!([inner]));
    assert_eq!(error(&event(json!({"content": {"x": nested(125)}})), V11), None);
    let too_deep = error(&event(json!({"content": {"x": nested(126)}})), V11);
    assert_eq!(too_deep, Some(JsonError::TooDeep.into()));
}

#[test]
fn what_relays_add_is_dropped() {
    let original = event(json!({}));
    let mut relayed = original.clone();
    for field in ["unsigned", "event_id", "age_ts", "outlier", "destinations"] {
        relayed[field] = json!({"float": 0.5});
    }
    relayed["signatures"] = json!({"b": {"ed25519:1": "AAAA", "rsa:1": "A".repeat(86)}, "c": {}});
    assert_eq!(parse(&relayed, V11).to_json(), parse(&original, V11).to_json());

    relayed["other"] = json!(0.5);
    assert_eq!(error(&relayed, V11), Some(JsonError::Number.into()));
}

#[test]
fn a_long_name_is_not_kept_for_each_of_many_signatures() {
    let by_key: Value = (0..500).map(|n| (format!("ed25519:{n}"), "A".repeat(86))).collect();
    let mut relayed = event(json!({}));
    relayed["signatures"] = json!({"x".repeat(5000): by_key});
    assert_eq!(parse(&relayed, V11).signatures().len(), 0);
}

#[test]
fn a_tampered_copy_is_redacted() {
    let whole = parse(&event(json!({})), V11);
    let mut tampered = event(json!({}));
    tampered["content"]["displayname"] = json!("Mallory");
    let copy = parse(&tampered, V11);
    assert!(whole.is_whole() && !copy.is_whole());
    assert_eq!((copy.id(), copy.content()), (whole.id(), r#"{"membership":"join"}"#));
    assert_eq!(copy.to_json(), whole.redacted().to_json());

    let mut padded = event(json!({"content": {"membership": "join"}}));
    padded["content"]["displayname"] = json!("Mallory");
    assert!(
        parse(&padded, V11).is_whole(),
        "redaction restores an event that had nothing to strip"
    );
}

#[test]
fn the_spelling_of_hashes_is_part_of_the_id() {
    let usual = event(json!({}));
    let hash = usual["hashes"]["sha256"].as_str().unwrap();
    for hashes in [json!({"sha256": format!("{hash}=")}), json!({"md5": "", "sha256": hash})] {
        let mut odd = usual.clone();
        odd["hashes"] = hashes;
        assert!(parse(&odd, V11).is_whole());
        assert_ne!(parse(&odd, V11).id(), parse(&usual, V11).id());
    }
}

#[test]
fn redaction_keeps_what_the_spec_lists() {
    let power = "ban events events_default kick redact state_default users users_default";
    let member = "membership join_authorised_via_users_server";
    let all = format!(
        "{power} {member} creator join_rule allow history_visibility invite redacts aliases notifications"
    );
    let content_with = |keys: &str| keys.split_whitespace().map(|key| (key, 1)).collect::<Value>();
    for (event_type, in_v10, in_v11) in [
        ("m.room.member", member, member),
        ("m.room.create", "creator", &all),
        ("m.room.join_rules", "join_rule allow", "join_rule allow"),
        ("m.room.power_levels", power, &format!("{power} invite")),
        ("m.room.history_visibility", "history_visibility", "history_visibility"),
        ("m.room.redaction", "", "redacts"),
        ("m.room.aliases", "", ""),
    ] {
        let whole = event(json!({
            "type": event_type, "content": content_with(&all),
            "a": 1, "membership": 1, "origin": 1, "prev_state": 1, "redacts": 1, "z": 1,
        }));
        for (version, kept, dropped) in [
            (V10, in_v10, "a redacts z"),
            (V11, in_v11, "a membership origin prev_state redacts z"),
        ] {
            let mut expected = whole.clone();
            expected["content"] = content_with(kept);
            dropped
                .split(' ')
                .for_each(|field| drop(expected.as_object_mut().unwrap().remove(field)));
            let event = parse(&whole, version);
            assert!(event.is_whole());
            assert_eq!(String::from_utf8(event.signed_bytes()).unwrap(), sorted(&expected));
            assert_eq!(event.id().as_bytes()[..], Sha256::digest(sorted(&expected))[..]);
        }
    }
}

#[test]
fn a_profile_neither_hides_nor_feigns_a_membership() {
    let names = ["Ada", "", "é", "\\", r#"","membership":"ban"}"#];
    for (version, name) in RoomVersion::ALL.into_iter().flat_map(|it| names.map(|name| (it, name)))
    {
        for content in [
            json!({"displayname": name, "membership": "invite"}),
            json!({"avatar_url": name, "displayname": name, "membership": "invite"}),
            json!({"avatar_url": name, "membership": "invite", "reason": name}),
        ] {
            let changes = json!({"type": "m.room.member", "state_key": "@b:a", "content": content});
            let whole = parse(&event(changes), version);
            assert!(whole.needs_whole());
            assert_eq!(whole.redacted().content(), r#"{"membership":"invite"}"#);
            let reread = Pdu::parse(whole.redacted().to_json().as_bytes(), version).unwrap();
            assert_eq!(reread.id(), whole.id());
        }
    }
}

#[test]
fn redaction_of_third_party_invites() {
    for (invite, version, kept) in [
        (json!({"signed": 1, "other": 2}), V11, r#","third_party_invite":{"signed":1}"#),
        (json!({"other": 2}), V11, r#","third_party_invite":{}"#),
        (json!(null), V11, ""),
        (json!({"signed": 1}), V10, ""),
    ] {
        let event =
            event(json!({"content": {"membership": "invite", "third_party_invite": invite}}));
        let expected = format!(r#"{{"membership":"invite"{kept}}}"#);
        assert_eq!(parse(&event, version).redacted().content(), expected);
    }
}

#[test]
fn some_events_are_needed_whole() {
    for (event_type, membership, version, needed) in [
        ("m.room.power_levels", "join", V11, true),
        ("m.room.third_party_invite", "join", V11, true),
        ("m.room.member", "invite", V11, true),
        ("m.room.create", "join", V10, true),
        ("m.room.create", "join", V11, false),
        ("m.room.member", "join", V10, false),
        ("m.room.message", "invite", V10, false),
    ] {
        let content = json!({"membership": membership, "x": 1});
        let event = parse(&event(json!({"type": event_type, "content": content})), version);
        assert_eq!((event.needs_whole(), event.redacted().needs_whole()), (needed, needed));
    }
}

#[test]
fn version_12_derives_the_room_id() {
    let template = Template {
        sender: "@alice:a".into(),
        event_type: "m.room.create".into(),
        state_key: Some(String::new()),
        content: r#"{"room_version":"12"}"#.into(),
        ..Template::default()
    };
    let create = template.build(V12).unwrap().sign(&key("a"));
    assert_eq!(create.room_id(), create.id().to_string().replace('$', "!"));
    assert_eq!(RoomVersion::of_create_event(create.to_json().as_bytes()), Ok(V12));

    let mut json: Value = serde_json::from_str(&create.to_json()).unwrap();
    assert_eq!(parse(&json, V12), create);
    json["state_key"] = json!("x");
    assert_eq!(fault(&json, V12), Some("state_key"));
    json["room_id"] = json!(create.room_id());
    assert_eq!(fault(&json, V12), Some("room_id"));
    assert_eq!(fault(&event(json!({"auth_events": [id(0)]})), V12), Some("auth_events"));
}
