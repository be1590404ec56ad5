//! Honest certificates pass, say what `resolve` says, and name their basis.

use roomstate_event::RoomVersion;
use serde_json::{Value, json};

use crate::desk::{Desk, after, at, run};
use crate::support::BOB;

fn assert_same_answer(verified: &Value, resolved: &Value, basis: &str) {
    for field in ["event_id", "status", "state_hash", "entries"] {
        assert_eq!(verified[field], resolved[field], "{field} on the {basis} basis");
    }
    assert_eq!(verified["basis"], basis);
}

#[test]
fn every_basis_gives_the_answer_of_resolve_at_every_event() {
    for version in [RoomVersion::V10, RoomVersion::V12] {
        let desk = Desk::new(version);
        let resolved = desk.make("resolve", "--all --json");
        desk.make("checkpoint", &format!("{} --out held", at(&desk.story.create)));
        for event in desk.story.events() {
            let witnesses = desk.statements(&at(event), &["w1", "w2", "w4"]);
            for (basis, made_from, checked_by) in [
                ("history", "", "--threads 1"),
                ("history", "--notes notes.jsonl --signing-key sender.key", ""),
                ("checkpoint", "--checkpoint held --signing-key sender.key", "--checkpoint held"),
                ("witnesses", &(witnesses + " --signing-key sender.key"), "--policy policy.json"),
            ] {
                let proven =
                    desk.make("prove", &format!("{} {made_from} --out c --json", at(event)));
                let verified = desk.verified(&format!("c {} {checked_by}", at(event)));
                assert_same_answer(&verified, &resolved.answer(event.id()), basis);
                assert_same_answer(&verified, &proven.answers()[0], basis);
            }
        }
    }
}

#[test]
fn people_are_told_the_basis_and_what_it_assumes() {
    let desk = Desk::new(RoomVersion::V12);
    let story = &desk.story;
    let witnesses = desk.statements(&after(&[&story.topic, &story.ban]), &["w1", "w2", "w3"]);
    desk.make(
        "prove",
        &format!("{} {witnesses} --signing-key sender.key --out c", at(&story.merge)),
    );
    let verify = format!("verify c --keys keys.json --policy policy.json {}", at(&story.merge));
    let text = run(desk.folder(), &verify).stdout;
    assert!(text.contains("`witnesses` basis: w1.example, w2.example, w3.example"), "{text}");
    assert!(text.contains("fewer than 3 of the witnesses lie"), "{text}");
}

#[test]
fn notes_make_the_history_smaller() {
    let desk = Desk::new(RoomVersion::V11);
    desk.make("prove", &format!("{} --out plain", at(&desk.story.rejoin)));
    desk.make("prove", &format!("{} --notes notes.jsonl --out noted", at(&desk.story.rejoin)));
    assert!(desk.read("noted").len() + 5 * 64 < desk.read("plain").len());
}

#[test]
fn a_verified_seal_is_the_next_checkpoint() {
    let desk = Desk::new(RoomVersion::V12);
    let story = &desk.story;
    let witnesses = desk.statements(&at(&story.bob), &["w1", "w2", "w3"]);
    desk.make("prove", &format!("{} {witnesses} --signing-key sender.key --out c", at(&story.bob)));
    desk.verified(&format!("c {} --policy policy.json --save-checkpoint mine", at(&story.bob)));
    for place in [after(&[&story.topic, &story.ban]), at(&story.merge)] {
        desk.make("prove", &format!("{place} --checkpoint mine --signing-key sender.key --out c"));
        desk.verified(&format!("c {place} --checkpoint mine --save-checkpoint mine"));
    }
    desk.make("checkpoint", "--out computed");
    assert_eq!(desk.read("mine"), desk.read("computed"));
}

#[test]
fn statements_that_the_verifier_fetched_count_too() {
    let desk = Desk::new(RoomVersion::V12);
    let place = at(&desk.story.bob);
    let (stapled, fetched) =
        (desk.statements(&place, &["w1"]), desk.statements(&place, &["w2", "w3"]));
    desk.make("prove", &format!("{place} {stapled} --signing-key sender.key --out c"));
    desk.assert_refused(
        &format!("c {place} --policy policy.json"),
        "1 of the verifier's witnesses",
    );
    desk.verified(&format!("c {place} --policy policy.json {fetched}"));
}

#[test]
fn entries_and_the_whole_state_are_proven_under_a_verified_hash() {
    let desk = Desk::new(RoomVersion::V12);
    let place = at(&desk.story.rejoin);
    let parts =
        format!("--entry m.room.member {BOB} bob --entry m.room.topic '' topic --chunks all");
    desk.make("prove", &format!("{place} --out c {parts}"));
    let answer = desk.verified(&format!("c {place} {parts}"));
    assert_eq!(answer["proven"][0]["event_id"], json!(desk.story.ban.id()));
    assert_eq!(answer["proven"][0]["content"]["membership"], "ban");
    assert_eq!(
        answer["proven"][1],
        json!({"type": "m.room.topic", "state_key": "", "event_id": null})
    );
    let resolved = desk.make("resolve", &format!("{place} --with-state --json"));
    assert_eq!(answer["state"], resolved.answers()[0]["state"]);

    desk.make(
        "prove",
        &format!("{} --out c0 --entry m.room.member {BOB} old", at(&desk.story.ban)),
    );
    desk.assert_refused(&format!("c {place} --entry m.room.member {BOB} old"), "another root");
    desk.assert_refused(&format!("c {place} --entry m.room.member {BOB} topic"), "the proof in");
    std::fs::remove_file(desk.path("all/1.chunk")).unwrap();
    desk.assert_refused(&format!("c {place} --chunks all"), "leaves out the chunk 1");
}

#[test]
fn a_new_key_can_sign() {
    let desk = Desk::new(RoomVersion::V12);
    let place = at(&desk.story.bob);
    let made = run(desk.folder(), "key new.key --name new.example");
    assert!(made.code == 0 && made.answers()[0]["new.example"].is_object(), "{made:?}");
    assert_eq!(desk.on_events("prove", &format!("{place} --signing-key new.key --out c")).code, 2);
    desk.make("prove", &format!("{place} --signing-key new.key --name new.example --out c"));
    desk.assert_refused(&format!("c {place}"), "new.example");
    assert_eq!(run(desk.folder(), "key new.key --name new.example --add-to keys.json").code, 0);
    assert_eq!(desk.verified(&format!("c {place}"))["sender"], "new.example");
}
