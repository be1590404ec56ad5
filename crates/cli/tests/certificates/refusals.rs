//! Whatever is wrong with what the sender gave leads to exit code 1, and the user's mistakes to 2.

use base64::prelude::{BASE64_STANDARD, Engine};
use roomstate_event::{RoomVersion, Template};
use roomstate_federation::KeyDocument;
use serde_json::json;

use crate::desk::{Desk, at};
use crate::support::{ALICE, BOB, key};

const TRUST: &str = "--policy policy.json --checkpoint held";

/// A desk with a certificate on each basis for the last event, and the argument that names that.
fn certified() -> (Desk, String) {
    let desk = Desk::new(RoomVersion::V12);
    let place = at(&desk.story.rejoin);
    let witnesses = desk.statements(&place, &["w1", "w2", "w3"]);
    desk.make("checkpoint", &format!("{} --out held", at(&desk.story.bob)));
    desk.make("prove", &format!("{place} --notes notes.jsonl --out history"));
    for (name, made_from) in [("checkpoint", "--checkpoint held"), ("witnesses", &witnesses)] {
        desk.make("prove", &format!("{place} {made_from} --signing-key sender.key --out {name}"));
    }
    (desk, place)
}

#[test]
fn a_tampered_certificate_is_refused() {
    let (desk, place) = certified();
    for name in ["history", "checkpoint", "witnesses"] {
        let (bytes, check) = (desk.read(name), format!("tampered {place} {TRUST}"));
        let changed = |at: usize, byte: u8| [&bytes[..at], &[byte], &bytes[at + 1..]].concat();
        // The library's tests change every byte. These are about the exit code.
        let places = (0..8).chain((8..bytes.len()).step_by(bytes.len() / 24));
        let flipped = places.map(|at| changed(at, bytes[at] ^ 1));
        let cut = [0, 3, bytes.len() - 1].map(|length| bytes[..length].to_vec());
        let odd = [changed(0, b'{'), changed(0, b'U'), [&bytes[..], b"\n"].concat()];
        for tampered in flipped.chain(cut).chain(odd) {
            desk.write("tampered", tampered);
            desk.assert_refused(&check, "refused: ");
        }
        desk.write("tampered", bytes);
        desk.verified(&check);
    }
}

#[test]
fn an_answer_to_another_question_is_refused() {
    let (desk, place) = certified();
    for name in ["history", "checkpoint", "witnesses"] {
        desk.assert_refused(&format!("{name} {} {TRUST}", at(&desk.story.merge)), "another event");
        let other_room = format!("{name} {place} {TRUST} --create {}", desk.story.bob.id());
        desk.assert_refused(&other_room, "another room");
    }
}

#[test]
fn no_basis_stands_in_for_another() {
    let (desk, place) = certified();
    desk.assert_refused(&format!("witnesses {place} --checkpoint held"), "`witnesses` basis");
    desk.assert_refused(&format!("checkpoint {place} --policy policy.json"), "`checkpoint` basis");
    desk.make("checkpoint", &format!("{} --out other", at(&desk.story.power)));
    desk.assert_refused(&format!("checkpoint {place} --checkpoint other"), "does not hold");

    let with_sender = desk.statements(&place, &["w1", "w2", "sender"]);
    desk.make("prove", &format!("{place} {with_sender} --signing-key sender.key --out c"));
    desk.assert_refused(&format!("c {place} {TRUST}"), "2 of the verifier's witnesses");
}

#[test]
fn a_json_answer_must_say_what_its_certificate_proves() {
    let (desk, place) = certified();
    let mut answer = desk.verified(&format!("witnesses {place} {TRUST}"));
    let text = BASE64_STANDARD.encode(desk.read("witnesses"));
    desk.write("text", format!("{text}\n"));
    assert_eq!(desk.verified(&format!("text {place} {TRUST}")), answer);

    let check = format!("answer {place} {TRUST}");
    desk.write("answer", answer.to_string());
    desk.assert_refused(&check, "no certificate");
    answer["certificate"] = json!(text);
    desk.write("answer", answer.to_string());
    desk.verified(&check);
    for (field, lie) in [
        ("event_id", json!(desk.story.merge.id())),
        ("status", json!("accepted")),
        ("state_hash", answer["seal"].clone()),
        ("seal", answer["state_hash"].clone()),
        ("entries", json!(6)),
        ("basis", json!("history")),
    ] {
        let mut answer = answer.clone();
        answer[field] = lie;
        desk.write("answer", answer.to_string());
        desk.assert_refused(&check, "the answer that it claims");
    }
}

#[test]
fn a_fraud_proof_holds_offline_and_silences_the_liar() {
    let (desk, place) = certified();
    let mut proof = desk.fraud_proof("w2");
    desk.write("fraud", &proof);
    let expected =
        json!({"status": "fraud", "server": "w2.example", "event_id": desk.story.rejoin.id()});
    assert_eq!(desk.verified("fraud"), expected);
    desk.assert_refused(&format!("fraud {place} {TRUST}"), "not a certificate");
    let check = format!("witnesses {place} {TRUST} --fraud-proofs fraud");
    desk.assert_refused(&check, "2 of the verifier's witnesses");

    *proof.last_mut().unwrap() ^= 1;
    desk.write("fraud", &proof);
    desk.assert_refused("fraud", "w2.example");
    assert_eq!(desk.verify(&check).code, 2);
}

#[test]
fn unusable_files_and_arguments_are_no_refusals() {
    let (desk, place) = certified();
    for arguments in [
        format!("nowhere {place}"),
        format!("history {place} --policy held"),
        format!("history {place} --checkpoint policy.json"),
        format!("history {place} --policy policy.json --statements history"),
        format!("history {place} --save-checkpoint mine"),
        "history --at nonsense".into(),
        "history".into(),
    ] {
        assert_eq!(desk.verify(&arguments).code, 2, "{arguments}");
    }
    for arguments in ["--checkpoint held --out c", "--notes held --out c", "--out nowhere/c"] {
        assert_eq!(desk.on_events("prove", &format!("{place} {arguments}")).code, 2, "{arguments}");
    }
    assert_eq!(desk.on_events("prove", "--out c").code, 2);
}

#[test]
fn nothing_is_proven_or_signed_over_a_gap() {
    let desk = Desk::new(RoomVersion::V12);
    desk.write("events.jsonl", desk.story.lines_without(&desk.story.ban).join("\n"));
    let place = at(&desk.story.rejoin);
    let run = desk.on_events("prove", &format!("{place} --out c --json"));
    assert_eq!((run.code, &run.answers()[0]["missing"]), (3, &json!([desk.story.ban.id()])));
    assert_eq!(desk.on_events("witness", &format!("{place} --signing-key w1.key --out c")).code, 3);
    assert_eq!(desk.on_events("checkpoint", &format!("{place} --out c")).code, 3);
    assert!(!desk.path("c").exists());
}

#[test]
fn an_event_without_ancestors_is_not_verified_under_a_create_event_of_the_senders() {
    let desk = Desk::new(RoomVersion::V11);
    let create = |sender: &str, state_key: &str| {
        let template = Template {
            room_id: desk.story.create.room_id().into(),
            sender: sender.into(),
            event_type: "m.room.create".into(),
            state_key: Some(state_key.into()),
            content: json!({"room_version": "11"}).to_string(),
            ..Template::default()
        };
        let event = template.build(RoomVersion::V11).unwrap();
        event.sign(&key(event.origin()))
    };
    let (orphan, real) = (create(ALICE, "x"), &desk.story.create);
    let place = at(&orphan);
    for (name, create) in [("honest", real), ("forged", &create(BOB, ""))] {
        desk.write("events.jsonl", create.to_json() + "\n" + &orphan.to_json());
        desk.make("prove", &format!("{place} --create {} --out {name}", create.id()));
        desk.assert_refused(&format!("{name} {place}"), "--create");
    }
    desk.verified(&format!("honest {place} --create {}", real.id()));
    desk.assert_refused(&format!("forged {place} --create {}", real.id()), "another room");
}

#[test]
fn a_file_of_notarised_keys_does_not_stand_in_for_the_create_event() {
    let desk = Desk::new(RoomVersion::V11);
    let create = |sender: &str, state_key: &str, content: serde_json::Value| {
        let template = Template {
            room_id: desk.story.create.room_id().into(),
            sender: sender.into(),
            event_type: "m.room.create".into(),
            state_key: Some(state_key.into()),
            content: content.to_string(),
            ..Template::default()
        };
        let event = template.build(RoomVersion::V11).unwrap();
        event.sign(&key(event.origin()))
    };
    let orphan = create(ALICE, "x", json!({}));
    let notary = key(BOB.split_once(':').unwrap().1);
    let notaries = json!({notary.server(): {notary.key_id(): notary.verifying_key().to_string()}});
    let invented =
        create(BOB, "", json!({"room_version": "11", "org.roomstate.notaries": notaries}));
    let document =
        KeyDocument::publishing(&key(orphan.origin()), &[], i64::from(u32::MAX)).unwrap();
    desk.write(
        "documents",
        invented.to_json() + "\n" + document.countersigned(&notary).unwrap().json(),
    );
    desk.write("events.jsonl", invented.to_json() + "\n" + &orphan.to_json());
    let place = at(&orphan);
    desk.make("prove", &format!("{place} --create {} --out forged", invented.id()));
    desk.assert_refused(&format!("forged {place} --believe-notaries documents"), "--create");
}
