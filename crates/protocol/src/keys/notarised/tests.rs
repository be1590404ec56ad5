use roomstate_event::{RoomVersion, SigningKey, Template, sign_json};
use serde_json::{Value, json};

use super::*;

const ROOM: &str = "!room:notary";

fn key(server: &str, seed: u8) -> SigningKey {
    SigningKey::from_seed(server, "1", [seed; 32])
}

fn event(sender: &SigningKey, event_type: &str, content: Value) -> Pdu {
    let template = Template {
        room_id: ROOM.into(),
        sender: format!("@ada:{}", sender.server()),
        event_type: event_type.into(),
        state_key: Some(String::new()),
        content: content.to_string(),
        ..Template::default()
    };
    template.build(RoomVersion::V11).unwrap().sign(sender)
}

fn room_naming(notaries: Value) -> Option<NotarisedKeys> {
    NotarisedKeys::of(&event(&key("notary", 1), "m.room.create", json!({NOTARIES_FIELD: notaries})))
}

fn room() -> NotarisedKeys {
    room_naming(json!({"notary": {"ed25519:1": key("notary", 1).verifying_key()}})).unwrap()
}

fn published(owner: &SigningKey) -> KeyDocument {
    KeyDocument::publishing(owner, &[], 1).unwrap()
}

fn signed(owner: &SigningKey, notary: &SigningKey) -> String {
    published(owner).countersigned(notary).unwrap().json().into()
}

fn appointing(new: &SigningKey, room_id: Option<&RoomId>, by: &SigningKey) -> String {
    let new = (new.server(), new.key_id(), &new.verifying_key());
    Appointment::new(new, room_id.map(Into::into), by).to_json()
}

fn admits(room: &NotarisedKeys, sender: &SigningKey) -> bool {
    event(sender, "m.room.topic", json!({})).verify(room.event_keys()).is_ok()
}

#[test]
fn a_room_has_notaries_if_its_create_event_has_one_good_entry() {
    let good = key("notary", 1).verifying_key();
    for (field, expected) in [
        (json!(null), false),
        (json!(["notary"]), false),
        (json!({"notary": {"ed25519:1": "junk"}}), false),
        (json!({"notary": {"ed25519:1": good}, "other": 7}), true),
    ] {
        assert_eq!(room_naming(field.clone()).is_some(), expected, "{field}");
    }
}

#[test]
fn an_event_needs_a_key_that_a_notary_key_has_signed() {
    let (notary, ada, next, heir) = (key("notary", 1), key("a", 2), key("notary", 3), key("b", 4));
    let pinned = KeyDocument::vouching("a", "ed25519:1", &ada.verifying_key(), &notary).unwrap();
    let altered = appointing(&key("b", 9), None, &notary)
        .replace(&key("b", 9).verifying_key().to_string(), &heir.verifying_key().to_string());
    let cases: [(&str, Vec<String>, bool); 13] = [
        ("nothing", vec![], false),
        ("its own word", vec![published(&ada).json().into()], false),
        ("a notary's word", vec![signed(&ada, &notary)], true),
        ("a key that a notary has pinned", vec![pinned.json().into()], true),
        ("a stranger's word", vec![signed(&ada, &heir)], false),
        ("another key under its ID", vec![signed(&key("a", 9), &notary)], false),
        (
            "a second key under one ID",
            vec![signed(&key("a", 9), &notary), signed(&ada, &notary)],
            true,
        ),
        (
            "the new owner of a notary's name",
            vec![signed(&next, &notary), signed(&ada, &next)],
            false,
        ),
        ("a notary's next key", vec![appointing(&next, None, &notary), signed(&ada, &next)], true),
        (
            "a chain of appointments",
            vec![
                appointing(&next, None, &notary),
                appointing(&heir, Some(&ROOM.into()), &next),
                signed(&ada, &heir),
            ],
            true,
        ),
        (
            "an appointment for another room",
            vec![appointing(&heir, Some(&"!x".into()), &notary), signed(&ada, &heir)],
            false,
        ),
        ("a self-appointment", vec![appointing(&heir, None, &heir), signed(&ada, &heir)], false),
        ("an altered appointment", vec![altered, signed(&ada, &heir)], false),
    ];
    for (name, offered, expected) in cases {
        let mut room = room();
        offered.iter().for_each(|json| _ = room.offer(json));
        assert_eq!(admits(&room, &ada), expected, "{name}");
        assert!(admits(&room, &notary), "{name}: no notary key is ever removed");
    }
}

#[test]
fn a_notary_s_signature_on_json_never_appoints() {
    let (notary, stranger) = (key("notary", 1), key("b", 4));
    let mut forged: Value = serde_json::from_str(&appointing(&stranger, None, &notary)).unwrap();
    forged.as_object_mut().unwrap().remove("signature");
    let mut signed = forged.clone();
    sign_json(&mut signed, &notary).unwrap();
    forged["signature"] = signed["signatures"]["notary"]["ed25519:1"].clone();
    assert!(!room().offer(&forged.to_string()) && !room().offer(&signed.to_string()));
}

#[test]
fn only_what_events_need_is_saved_and_a_restart_gets_it_back() {
    let (notary, heir, last) = (key("notary", 1), key("b", 4), key("c", 5));
    let (used, unused, mut before) = (key("a", 2), key("a", 3), room());
    let offered = [
        appointing(&heir, None, &notary),
        appointing(&last, None, &heir),
        signed(&used, &last),
        signed(&unused, &last),
    ];
    assert!(offered.iter().all(|json| before.offer(json)));
    assert!(!offered.iter().any(|json| before.offer(json)));
    let stored = event(&used, "m.room.topic", json!({})).verified_copy(before.event_keys());
    before.spare_documents_for(&stored).iter().for_each(|it| assert!(before.keep(it)));

    let (mut saved, mut after) = (before.take_unsaved(), room());
    assert_eq!(saved, offered[..3]);
    saved.reverse();
    after.restore(saved);
    assert!(admits(&after, &used) && !admits(&after, &unused) && !after.has_unsaved());
    assert_eq!(after.appointments(), before.appointments());
    after.restore(Vec::new());
    assert_eq!(after.take_unsaved(), offered[..3], "a file that lost them gets them again");
}

#[test]
fn a_flood_of_documents_displaces_none_that_an_event_needs() {
    let (notary, mut room) = (key("notary", 1), room());
    let (stored, on_its_way, unused) = (key("a", 2), key("b", 3), key("c", 4));
    [&stored, &on_its_way, &unused].iter().for_each(|it| assert!(room.offer(&signed(it, &notary))));
    let needed = |room: &NotarisedKeys, sender| {
        room.spare_documents_for(&event(sender, "m.room.topic", json!({}))).pop().unwrap()
    };
    room.keep(&needed(&room, &stored));
    let carried = needed(&room, &on_its_way);
    let padding = "x".repeat(15_000);
    for number in 0..=MAX_SPARE_BYTES / padding.len() {
        let name = format!("{number}{padding}");
        let junk = KeyDocument::vouching(&name, "ed25519:1", &notary.verifying_key(), &notary);
        assert!(room.offer_document(&junk.unwrap()));
    }
    room.keep(&carried);
    assert_eq!([&stored, &on_its_way, &unused].map(|it| admits(&room, it)), [true, true, false]);
}

#[test]
fn rooms_share_one_limit_on_spare_documents_and_those_that_hold_little_lose_none() {
    assert_eq!(spare_limit(vec![MAX_SPARE_BYTES, 0, MAX_SPARE_BYTES]), None);
    let limit = spare_limit([vec![MAX_SPARE_BYTES; 30], vec![3000; 1000]].concat()).unwrap();
    assert_eq!(limit, (MAX_SPARE_BYTES_IN_ALL - 3_000_000) / 30);

    let (mut room, [old, new]) = (room(), [key("old", 2), key("new", 3)]);
    [&old, &new].iter().for_each(|owner| assert!(room.offer(&signed(owner, &key("notary", 1)))));
    room.limit_spare(room.spare_bytes() - 1);
    assert_eq!([admits(&room, &old), admits(&room, &new), room.is_crowded()], [false, true, true]);
}
