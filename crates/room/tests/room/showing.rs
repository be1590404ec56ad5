//! A timeline hides what the current state forbids.

use std::collections::BTreeSet;

use roomstate_event::{EventId, RoomVersion, Template};
use roomstate_room::Age;
use roomstate_testkit::fixture::Fixture;
use roomstate_testkit::script::{ALICE, BOB, MEMBER, POWER_LEVELS, Script};
use serde_json::json;

fn shown(script: &mut Script, heads: &[EventId], held: EventId, age: Age) -> BTreeSet<EventId> {
    let room = &mut script.fixture.room;
    let positions = room.events_between(heads, &[held], usize::MAX, usize::MAX);
    let events = room.judge_stretch(heads, &positions, age).unwrap();
    events.iter().filter(|event| event.is_shown).map(|event| event.pdu.id()).collect()
}

fn message_of_bob(script: &mut Script, after: EventId, body: &str) -> EventId {
    let content = json!({"body": body}).to_string();
    script.add(Template { sender: BOB.into(), content, ..script.message(&[after]) })
}

#[test]
fn events_have_their_true_verdicts_and_a_message_that_passes_is_shown() {
    for seed in 0..60 {
        let room = &mut Fixture::new(seed).room;
        let heads = room.heads();
        let state = room.state_after(&heads).unwrap();
        let positions = room.events_between(&heads, &[], usize::MAX, usize::MAX);
        for event in room.judge_stretch(&heads, &positions, Age::New).unwrap() {
            let record = room.record(&event.pdu.id()).unwrap();
            assert_eq!(
                (event.is_accepted, event.state_hash),
                (record.accepted, record.before.state)
            );
            assert!(event.is_accepted || !event.is_shown);
            let passes = room.check_against(state, &event.pdu).is_ok();
            let is_message = event.pdu.state_key().is_none();
            assert!(event.is_shown || !(is_message && event.is_accepted && passes));
        }
    }
}

#[test]
fn a_goodbye_is_shown_and_what_evades_a_ban_is_not() {
    for version in [RoomVersion::V10, RoomVersion::V12] {
        let mut script = Script::new(version);
        let join = script.join(BOB);
        let goodbye = message_of_bob(&mut script, join, "goodbye");
        let ban = script.add(script.state(ALICE, MEMBER, BOB, json!({"membership": "ban"})));
        let evasion = message_of_bob(&mut script, goodbye, "still here");
        let renamed = json!({"membership": "join", "displayname": "still here"});
        let renaming = script.add(script.state(BOB, MEMBER, BOB, renamed));
        // New power levels descend from the evasion, but it is the ban that forbids it.
        let levels = json!({"invite": 51, "users": {}});
        let levels = match version.privileged_creators() {
            true => levels,
            false => json!({"invite": 51, "users": {ALICE: 100}}),
        };
        let merge = script.state(ALICE, POWER_LEVELS, "", levels);
        let merge = script.add(Template { prev_events: vec![ban, renaming], ..merge });

        assert_eq!(shown(&mut script, &[merge], join, Age::New), [goodbye, ban, merge].into());
        assert_eq!(shown(&mut script, &[merge], ban, Age::New), [merge].into());
        assert!(!shown(&mut script, &[merge], join, Age::Old).contains(&evasion));
    }
}

#[test]
fn a_new_message_must_pass_the_current_power_levels_and_an_old_one_need_not() {
    let mut script = Script::new(RoomVersion::V12);
    let join = script.join(BOB);
    let silence = script.add(script.state(ALICE, POWER_LEVELS, "", json!({"events_default": 50})));
    let late = message_of_bob(&mut script, join, "late");
    assert_eq!(shown(&mut script, &[silence, late], silence, Age::New), [].into());
    assert_eq!(shown(&mut script, &[silence, late], silence, Age::Old), [late].into());
}

#[test]
fn a_late_message_is_hidden_by_power_levels_that_it_does_not_cite_and_by_a_leave() {
    for version in [RoomVersion::V11, RoomVersion::V12] {
        for is_leave in [true, false] {
            let mut script = Script::new(version);
            let join = script.join(BOB);
            let users = if version.privileged_creators() { json!({}) } else { json!({ALICE: 100}) };
            let change = script.add(match is_leave {
                true => script.state(BOB, MEMBER, BOB, json!({"membership": "leave"})),
                false => script.state(
                    ALICE,
                    POWER_LEVELS,
                    "",
                    json!({"events_default": 50, "users": users}),
                ),
            });
            let late = message_of_bob(&mut script, join, "late");
            assert_eq!(shown(&mut script, &[change, late], change, Age::New), [].into());
            assert_eq!(shown(&mut script, &[late], join, Age::New), [late].into());
        }
    }
}

#[test]
fn an_old_message_of_a_user_who_is_banned_now_is_hidden() {
    let mut script = Script::new(RoomVersion::V11);
    let join = script.join(BOB);
    let ban = script.add(script.state(ALICE, MEMBER, BOB, json!({"membership": "ban"})));
    let late = message_of_bob(&mut script, join, "late");
    assert_eq!(shown(&mut script, &[ban, late], ban, Age::Old), [].into());
}

#[test]
fn a_message_stays_although_its_sender_has_no_entry_and_a_redaction_does_not() {
    let mut script = Script::new(RoomVersion::V11);
    let without_bob = script.add(script.state(ALICE, "m.room.topic", "", json!({})));
    let join = script.join(BOB);
    let said = message_of_bob(&mut script, join, "hello");
    let redaction = script.add(Template {
        sender: BOB.into(),
        event_type: "m.room.redaction".into(),
        content: json!({"redacts": said}).to_string(),
        ..script.message(&[said])
    });
    let room = &mut script.fixture.room;
    let positions = [said, redaction].map(|it| room.position(&it).unwrap());
    let events = room.judge_stretch(&[without_bob], &positions, Age::New).unwrap();
    assert_eq!(
        Vec::from_iter(events.iter().map(|it| (it.is_accepted, it.is_shown))),
        [(true, true), (true, false)]
    );
}
