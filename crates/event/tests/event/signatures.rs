//! Keys, signatures and batches.

use std::path::Path;

use roomstate_event::RoomVersion::{V10, V11};
use roomstate_event::{
    Keys, POLICY_KEY_ID, Pdu, SignatureBatch, SignatureError, SigningKey, VerifyingKey, sign_json,
    verify_all, verify_json,
};
use serde_json::{Value, json};

use crate::{event, key, keys, parse, signers};

/// The key in the appendix of the spec.
fn spec_key() -> SigningKey {
    SigningKey::from_file_text("domain", "ed25519 1 YJDBA9Xnr2sVqXD9Vj7XVUnmFZcZrlw8Md7kMW+3XA1\n")
        .unwrap()
}

#[test]
fn the_specs_signed_objects() {
    let keys = br#"{"domain": {"ed25519:1": "XGX0JRS2Af3be3knz2fBiRbApjm2Dh61gXDJA8kcJNI"}}"#;
    let keys = Keys::from_json(keys).unwrap();
    for (mut object, expected) in [
        (
            json!({}),
            "K8280/U9SSy9IVtjBuVeLr+HpOB4BQFWbg+UZaADMtTdGYI7Geitb76LTrr5QV/7Xg4ahLwYGYZzuHGZKM5ZAQ",
        ),
        (
            json!({"one": 1, "two": "Two"}),
            "KqmLSbO39/Bzb0QIYE82zqLwsA+PDzYIpIRA2sRQ4sL53+sN6/fpNSoqE7BP7vBZhG6kYdD13EIMJpvhJI+6Bw",
        ),
    ] {
        sign_json(&mut object, &spec_key()).unwrap();
        assert_eq!(object["signatures"]["domain"]["ed25519:1"], expected);
        object["unsigned"] = json!({"age": 1});
        assert_eq!(verify_json(&object, "domain", &keys), Ok(()));
        object["one"] = json!(2);
        assert!(matches!(verify_json(&object, "domain", &keys), Err(SignatureError::Bad { .. })));
    }
}

#[test]
fn the_specs_signed_event() {
    let unhashed = br#"{
        "room_id": "!x:domain", "sender": "@a:domain", "origin": "domain",
        "origin_server_ts": 1000000, "signatures": {}, "hashes": {}, "type": "X", "content": {},
        "prev_events": [], "auth_events": [], "depth": 3, "unsigned": {"age_ts": 1000000}
    }"#;
    let signed = Pdu::from_unhashed_json(unhashed, V10).unwrap().sign(&spec_key());
    let json: Value = serde_json::from_str(&signed.to_json()).unwrap();
    assert_eq!(json["hashes"]["sha256"], "5jM4wQpv6lnBo7CLIghJuHdW+s2CMBJPUOGOC89ncos");
    assert_eq!(
        json["signatures"]["domain"]["ed25519:1"],
        "KxwGjPSDEtvnFgU00fwFz+l6d2pJM6XBIaMEn81SXPTRl16AqLAYqfIReFGZlHi5KLjAWbOoMszkwsQma+lYAg"
    );
}

#[test]
fn key_files_round_trip_and_keys_only_accumulate() {
    let read = SigningKey::from_file_text("a", &key("a").to_file_text()).unwrap();
    assert_eq!((read.key_id(), read.verifying_key()), ("ed25519:1", key("a").verifying_key()));
    assert!(SigningKey::from_file_text("a", "ed25519 1 AAAA").is_err());

    let mut known = keys(&["a", "b"]);
    assert!(!known.insert("a", "ed25519:1", key("a").verifying_key()));
    assert_eq!(Keys::from_json(known.to_json().as_bytes()), Ok(keys(&["a", "b"])));
    assert!(known.insert("a", "ed25519:1", key("b").verifying_key()));
    assert_eq!(known.with_id("a", "ed25519:1").len(), 2);
    assert_eq!(Keys::from_json(known.to_json().as_bytes()), Ok(known));
    assert!(Keys::from_json(br#"{"a": {"ed25519:1": "AAAA"}}"#).is_err());
}

#[test]
fn who_must_sign() {
    let via = "join_authorised_via_users_server";
    for (content, expected) in [
        (json!({"membership": "join"}), &["a"][..]),
        (json!({"membership": "join", via: "@bob:b"}), &["a", "b"]),
        (json!({"membership": "join", via: "@bob:a"}), &["a"]),
        (json!({"membership": "leave", via: "@bob:b"}), &["a"]),
        (json!({"membership": "invite", "third_party_invite": {"signed": {}}}), &[]),
        (json!({"membership": "invite", "third_party_invite": {"signed": 1}}), &["a"]),
        (json!({"membership": "join", "third_party_invite": {"signed": {}}}), &["a"]),
    ] {
        assert_eq!(
            signers(&parse(&event(json!({"content": content})), V10)),
            expected,
            "{content}"
        );
        let not_a_member_event = event(json!({"type": "x", "content": content}));
        assert_eq!(signers(&parse(&not_a_member_event, V10)), ["a"]);
    }
}

#[test]
fn what_counts_as_signed() {
    let content =
        json!({"membership": "join", "join_authorised_via_users_server": "@bob:b", "x": 1});
    let half = parse(&event(json!({"content": content})), V11).sign(&key("a"));
    let signed = half.sign(&key("b"));
    let both = keys(&["a", "b"]);
    assert_eq!(signed.verify(&both), Ok(()));
    assert_eq!(signed.redacted().verify(&both), Ok(()));
    assert_eq!(half.verify(&both), Err(SignatureError::Missing { server: "b".into() }));
    assert_eq!(half.verify(&keys(&[])), Err(SignatureError::Missing { server: "b".into() }));
    let unknown = SignatureError::UnknownKey { server: "a".into(), key_id: "ed25519:1".into() };
    assert_eq!(signed.verify(&keys(&["b"])), Err(unknown));

    // A wrong signature beside a right one matters only once its key ID is known.
    let twice = signed.sign(&SigningKey::from_seed("a", "2", [0; 32]));
    assert_eq!(twice.verify(&both), Ok(()));
    let mut more = both.clone();
    more.insert("a", "ed25519:2", key("c").verifying_key());
    let bad = SignatureError::Bad { server: "a".into(), key_id: "ed25519:2".into() };
    assert_eq!(twice.verify(&more), Err(bad));
}

#[test]
fn among_many_each_event_gets_its_own_verdict() {
    let content = json!({"membership": "join", "join_authorised_via_users_server": "@bob:b"});
    let signed = |depth: usize| {
        let event = parse(&event(json!({"depth": depth, "content": content})), V11);
        let sign = |event: Pdu, server, way| match way {
            0 => event,
            1 => event.sign(&SigningKey::from_seed(server, "1", [0; 32])),
            _ => event.sign(&key(server)),
        };
        sign(sign(event, "a", depth % 5), "b", depth % 7)
    };
    let (events, keys) = (Vec::from_iter((0..700).map(signed)), keys(&["a", "b"]));
    let expected: Vec<_> = events.iter().map(|event| event.verify(&keys).is_ok()).collect();
    assert_eq!(expected.iter().filter(|passes| **passes).count(), 300);
    assert_eq!(verify_all(&events, &keys, [0; 32]), expected);
    // Without forgeries the batch holds, and the lacking signatures must still count.
    let unforged = (0..700).filter(|depth| depth % 5 != 1 && depth % 7 != 1);
    let (events, expected): (Vec<_>, Vec<_>) =
        unforged.map(|at| (signed(at), expected[at])).unzip();
    assert_eq!(verify_all(&events, &keys, [0; 32]), expected);
}

#[test]
fn in_a_strict_batch_no_flipped_bit_passes_and_no_second_form_of_s() {
    let key = key("a");
    let passes = |signature: &_| passes_strictly(&key.verifying_key(), b"text", signature);
    let good = key.sign(b"text");
    assert!(passes(&good));
    for bit in 0..512 {
        let mut bad = good;
        bad[bit / 8] ^= 1 << (bit % 8);
        assert!(!passes(&bad));
    }
    let half = |at| u128::from_le_bytes(good[at..at + 16].try_into().unwrap());
    let (low, carry) = half(32).overflowing_add(0x14de_f9de_a2f7_9cd6_5812_631a_5cf5_d3ed);
    let high = half(48) + (1 << 124) + u128::from(carry);
    let s_plus_order = [&good[..32], &low.to_le_bytes(), &high.to_le_bytes()].concat();
    assert!(!passes(&s_plus_order.try_into().unwrap()));
}

fn passes_strictly(key: &VerifyingKey, message: &[u8], signature: &[u8; 64]) -> bool {
    let mut batch = SignatureBatch::new();
    batch.push_strictly(key, message, signature) && batch.verify_strictly([0; 32])
}

fn batch_passes<'a>(events: impl IntoIterator<Item = &'a Pdu>, keys: &Keys) -> bool {
    let mut batch = SignatureBatch::new();
    events.into_iter().for_each(|event| batch.add(event, keys).unwrap());
    batch.verify()
}

#[test]
fn one_forgery_fails_a_batch() {
    let servers = ["a", "b", "c"];
    let signed = |depth: usize, key: SigningKey| {
        let sender = format!("@user:{}", key.server());
        parse(&event(json!({"depth": depth, "sender": sender})), V11).sign(&key)
    };
    let events: Vec<_> = (0..20).map(|n| signed(n, key(servers[n % 3]))).collect();
    let forged = signed(0, SigningKey::from_seed("a", "1", [0; 32]));
    let keys = keys(&servers);
    assert!(batch_passes(&events, &keys) && batch_passes([], &keys));
    for at in 0..=events.len() {
        assert!(!batch_passes(events[..at].iter().chain([&forged]).chain(&events[at..]), &keys));
    }
    // Enough for the batch to settle early, which it must not forget.
    let many = || events.iter().cycle().take(17_000);
    assert!(batch_passes(many(), &keys));
    assert!(!batch_passes([&forged].into_iter().chain(many()), &keys));
}

#[test]
fn errors_in_a_batch_do_not_cancel() {
    let key = key("a");
    let mut batch = SignatureBatch::new();
    for (message, change) in [(b"one", 1), (b"two", -1)] {
        let mut signature = key.sign(message);
        signature[32] = signature[32].checked_add_signed(change).unwrap();
        assert!(batch.add_signature(&key.verifying_key(), message, &signature));
    }
    assert!(!batch.verify());
}

#[test]
fn an_event_that_could_not_be_added_fails_the_batch() {
    let mut batch = SignatureBatch::new();
    assert!(batch.add(&parse(&event(json!({})), V11), &keys(&["a"])).is_err());
    assert!(!batch.verify());
}

/// The twelve edge cases in the `cases.json` of novifinancial/ed25519-speccheck.
#[test]
#[ignore = "needs $ROOMSTATE_VECTORS/ed25519-speccheck/cases.json"]
fn edge_cases_of_ed25519() {
    let vectors = std::env::var_os("ROOMSTATE_VECTORS").expect("ROOMSTATE_VECTORS names a folder");
    let cases = std::fs::read(Path::new(&vectors).join("ed25519-speccheck/cases.json")).unwrap();
    let (mut pass_singly, mut pass_in_a_batch) = (Vec::new(), Vec::new());
    for (index, case) in serde_json::from_slice::<Vec<Value>>(&cases).unwrap().iter().enumerate() {
        let bytes = |field: &str| -> Vec<u8> {
            let hex = case[field].as_str().unwrap();
            (0..hex.len())
                .step_by(2)
                .map(|at| u8::from_str_radix(&hex[at..at + 2], 16).unwrap())
                .collect()
        };
        let key = VerifyingKey::from_bytes(&bytes("pub_key").try_into().unwrap()).unwrap();
        let (message, signature) = (bytes("message"), bytes("signature").try_into().unwrap());
        if key.verify(&message, &signature) {
            pass_singly.push(index);
        }
        assert!(!passes_strictly(&key, &message, &signature), "only singly does 3 pass");
        let mut batch = SignatureBatch::new();
        if batch.add_signature(&key, &message, &signature) && batch.verify() {
            pass_in_a_batch.push(index);
        }
    }
    assert_eq!(pass_singly, [3], "libsodium's answer");
    // 0, 1, 10 and 11 have keys of small order, for which anyone can sign.
    assert_eq!(pass_in_a_batch, [2, 3, 4, 5, 9]);
}

#[test]
fn a_malformed_entry_of_a_keys_file_spoils_only_itself() {
    let good = key("a").verifying_key().to_string();
    let file = json!({"a": {"ed25519:1": [7, good], "ed25519:2": "AAAA", "rsa:1": good}, "b": 7});
    let (read, problems) = Keys::read_file(file.to_string().as_bytes()).unwrap();
    assert_eq!((read, problems.len()), (keys(&["a"]), 4));
}

#[test]
fn a_stored_copy_names_the_one_of_many_keys_that_verified_it() {
    let all: Vec<_> = (0..100).map(|seed| SigningKey::from_seed("a", "1", [seed; 32])).collect();
    let keys_of = |secrets: &[SigningKey]| {
        let mut keys = Keys::default();
        secrets.iter().for_each(|it| _ = keys.insert("a", "ed25519:1", it.verifying_key()));
        keys
    };
    let template = roomstate_event::Template {
        room_id: "!room:a".into(),
        sender: "@ada:a".into(),
        event_type: "m.room.message".into(),
        content: "{}".into(),
        ..Default::default()
    };
    let event = template.build(roomstate_event::RoomVersion::V11).unwrap().sign(&all[99]);
    let (with, without) = (keys_of(&all), keys_of(&all[..99]));
    assert_eq!(event.verify(&with), Ok(()));
    assert!(matches!(event.verify(&without), Err(SignatureError::Bad { .. })));

    let mut packed = Vec::new();
    event.clone().verified_copy(&with).pack(&mut packed);
    let input = &mut roomstate_event::codec::Reader::new(&packed);
    let stored = Pdu::unpack(input, roomstate_event::RoomVersion::V11, "!room:a").unwrap();
    assert_eq!((stored.to_json(), stored.verify(&with)), (event.to_json(), Ok(())));
    // None of the other 99 keys is tried, so the error is not that the signature is bad.
    assert!(matches!(stored.verify(&without), Err(SignatureError::UnknownKey { .. })));
    let batch = vec![[event, stored]; 100].concat();
    assert_eq!(roomstate_event::verify_all(&batch, &with, [1; 32]), [true; 200]);
    assert_eq!(roomstate_event::verify_all(&batch, &without, [1; 32]), [false; 200]);
}

#[test]
fn a_policy_signature_of_the_senders_own_server_is_kept_and_spoils_no_copy() {
    let key = |id, seed| SigningKey::from_seed("p.test", id, [seed; 32]);
    let [own, published, in_room] = [key("a", 1), key(POLICY_KEY_ID, 2), key(POLICY_KEY_ID, 3)];
    let template = roomstate_event::Template {
        room_id: "!room:p.test".into(),
        sender: "@bot:p.test".into(),
        event_type: "m.room.message".into(),
        content: "{}".into(),
        ..Default::default()
    };
    let (unsigned, mut keys) = (template.build(V11).unwrap(), Keys::default());
    let signed = unsigned.sign(&own).sign(&in_room);
    for known in [&own, &published] {
        keys.insert("p.test", known.key_id(), known.verifying_key());
        assert_eq!(signed.verify(&keys), Ok(()));
        assert_eq!(signed.sign(&key("junk", 4)).verified_copy(&keys).to_json(), signed.to_json());
        assert!(unsigned.sign(&in_room).verify(&keys).is_err());
        assert!(unsigned.sign(&key("a", 5)).sign(&published).verify(&keys).is_err());
    }
    assert_eq!(unsigned.sign(&published).sign(&key("junk", 4)).verify(&keys), Ok(()));
    let mut policy_key = Keys::default();
    policy_key.insert("p.test", published.key_id(), published.verifying_key());
    assert!(matches!(signed.verify(&policy_key), Err(SignatureError::UnknownKey { .. })));
}
