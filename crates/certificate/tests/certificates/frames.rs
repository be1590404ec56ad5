//! Frames: honest ones prove a resident's verdicts, and hide what the current state forbids.

use std::collections::BTreeSet;

use roomstate_certificate::frame::{self, Age, Context, Frame, SealedEvent};
use roomstate_certificate::{At, Invalid, Link, RoomRef};
use roomstate_event::{EventId, RoomVersion, Template};
use serde_json::json;

use roomstate_testkit::fixture::Fixture;
use roomstate_testkit::refused;
use roomstate_testkit::script::{ALICE, BOB, MEMBER, POWER_LEVELS, Script};

fn pack(fixture: &mut Fixture, heads: &[EventId], held: &[EventId], age: Age) -> Vec<u8> {
    let room = &mut fixture.room;
    let positions = room.events_between(heads, held, frame::MAX_EVENTS, usize::MAX);
    let events = positions.into_iter().map(|at| room.event_at(at).unwrap()).collect();
    room.pack_frame(heads, events, age).unwrap()
}

fn verify(
    fixture: &mut Fixture,
    bytes: &[u8],
    heads: &[EventId],
    age: Age,
) -> Result<Frame, Invalid> {
    let at = At::heads(heads.iter().copied());
    let state_hash = fixture.room.finding(&at).unwrap().state_hash;
    let trusted: Vec<Link> = fixture.room.statement(&at).unwrap().claim.links().into();
    frame::verify(bytes, Context { create: &fixture.pdus[0], state_hash, age }, &trusted)
}

fn shown(script: &mut Script, heads: &[EventId], held: EventId, age: Age) -> BTreeSet<EventId> {
    let bytes = pack(&mut script.fixture, heads, &[held], age);
    let frame = verify(&mut script.fixture, &bytes, heads, age).unwrap();
    frame.events.iter().filter(|event| event.is_shown).map(|event| event.pdu.id()).collect()
}

fn message_of_bob(script: &mut Script, after: EventId, body: &str) -> EventId {
    let content = json!({"body": body}).to_string();
    script.add(Template { sender: BOB.into(), content, ..script.message(&[after]) })
}

fn below(fixture: &Fixture, ids: &[EventId]) -> BTreeSet<EventId> {
    let mut found = BTreeSet::from_iter(ids.iter().copied());
    for pdu in fixture.pdus.iter().rev() {
        if found.contains(&pdu.id()) {
            found.extend(pdu.prev_events());
        }
    }
    found
}

#[test]
fn a_frame_has_exactly_the_events_that_the_member_lacks_with_their_true_records() {
    for seed in 0..60 {
        let mut fixture = Fixture::new(seed);
        let (heads, held) = (fixture.room.heads(), [fixture.pdus[fixture.pdus.len() / 2].id()]);
        let state = fixture.room.state_after(&heads).unwrap();
        let bytes = pack(&mut fixture, &heads, &held, Age::New);
        let frame = verify(&mut fixture, &bytes, &heads, Age::New).unwrap();

        let lacking = &below(&fixture, &heads) - &below(&fixture, &held);
        assert_eq!(BTreeSet::from_iter(frame.events.iter().map(|it| it.pdu.id())), lacking);
        assert_eq!(frame.power_levels, fixture.room.get(state, POWER_LEVELS, ""));
        for event in &frame.events {
            assert_eq!(event.record, fixture.room.record(&event.pdu.id()).unwrap());
            let stored = SealedEvent::from_bytes(&event.to_bytes(), &RoomRef::of(&fixture.pdus[0]));
            let held = fixture.room.event(&event.pdu.id()).unwrap().unwrap();
            assert_eq!(stored.unwrap().signed_copy().to_json(), held.to_json());
            assert_eq!(event.pdu.signatures().len(), 0);
            assert!(event.record.accepted || !event.is_shown);
            let passes = fixture.room.check_against(state, &event.pdu).is_ok();
            let is_message = event.pdu.state_key().is_none();
            assert!(event.is_shown || !(is_message && event.record.accepted && passes));
        }
    }
}

#[test]
fn no_bit_of_a_frame_can_be_changed_but_in_its_unchecked_signatures() {
    let mut script = Script::new(RoomVersion::V12);
    let (held, join) = (script.head, script.join(BOB));
    let ban = script.add(script.state(ALICE, MEMBER, BOB, json!({"membership": "ban"})));
    let heads = [ban, message_of_bob(&mut script, join, "late")];
    let honest = pack(&mut script.fixture, &heads, &[held], Age::New);
    let copies =
        |frame: &Frame| Vec::from_iter(frame.events.iter().map(|it| it.signed_copy().to_json()));
    let proven = |mut frame: Frame| {
        frame.events.iter_mut().for_each(|it| it.signatures = Default::default());
        let events = Vec::from_iter(frame.events.iter().map(SealedEvent::to_bytes));
        (events, frame.power_levels, frame.of_former_members, frame.forbidden)
    };
    let truth = verify(&mut script.fixture, &honest, &heads, Age::New).unwrap();
    for bit in 0..honest.len() * 8 {
        let mut bytes = honest.clone();
        bytes[bit / 8] ^= 1 << (bit % 8);
        if let Ok(frame) = verify(&mut script.fixture, &bytes, &heads, Age::New) {
            assert_ne!(copies(&frame), copies(&truth), "bit {bit}");
            assert_eq!(proven(frame), proven(truth.clone()), "bit {bit}");
        }
    }
}

#[test]
fn an_event_that_the_heads_do_not_lead_to_is_refused() {
    let mut script = Script::new(RoomVersion::V11);
    let join = script.join(BOB);
    let [one, other] = ["one", "other"].map(|body| message_of_bob(&mut script, join, body));
    let bytes = pack(&mut script.fixture, &[one], &[join], Age::New);
    refused!(verify(&mut script.fixture, &bytes, &[other], Age::New), Invalid::Unanchored(_));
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
fn an_unmerged_message_may_rest_on_an_unmerged_join_only_if_both_would_pass_now() {
    for (event_type, content, is_shown) in [
        ("m.room.topic", json!({"topic": "all is well"}), true),
        ("m.room.join_rules", json!({"join_rule": "invite"}), false),
        (POWER_LEVELS, json!({"events_default": 50}), false),
    ] {
        let mut script = Script::new(RoomVersion::V12);
        let change = script.state(ALICE, event_type, "", content);
        let (change, join) = (script.finish(change), script.join(BOB));
        let message = message_of_bob(&mut script, join, "hello");
        let heads = [script.insert(change)];
        let room = &mut script.fixture.room;
        let events = [room.event(&message).unwrap().unwrap()];
        let mut shows = |age| room.judge_frame(&heads, &events, age).unwrap()[0].is_shown;
        assert_eq!([shows(Age::Unmerged), shows(Age::New)], [is_shown, false], "{event_type}");
    }
}

#[test]
fn events_come_once_and_after_their_parents() {
    let mut script = Script::new(RoomVersion::V11);
    let join = script.join(BOB);
    let first = message_of_bob(&mut script, join, "first");
    let heads = [first, message_of_bob(&mut script, first, "second")];
    for (order, is_right) in [([0, 1], true), ([1, 0], false), ([1, 1], false)] {
        let room = &mut script.fixture.room;
        // A room takes the newest event first.
        let events =
            order.iter().rev().map(|&at| room.event(&heads[at]).unwrap().unwrap()).collect();
        let bytes = room.pack_frame(&heads, events, Age::Old).unwrap();
        assert_eq!(
            verify(&mut script.fixture, &bytes, &heads, Age::Old).is_ok(),
            is_right,
            "{order:?}"
        );
    }
}

#[test]
fn a_sealed_event_is_read_back_as_it_was_stored() {
    let mut script = Script::new(RoomVersion::V12);
    let (held, heads) = (script.head, [script.join(BOB)]);
    let bytes = pack(&mut script.fixture, &heads, &[held], Age::New);
    let event = verify(&mut script.fixture, &bytes, &heads, Age::New).unwrap().events.remove(0);
    let read =
        SealedEvent::from_bytes(&event.to_bytes(), &RoomRef::of(&script.fixture.pdus[0])).unwrap();
    assert_eq!((read.pdu.id(), read.record, read.is_shown), (heads[0], event.record, true));
}

#[test]
fn a_frame_that_would_be_too_large_keeps_the_newest_events() {
    let mut script = Script::new(RoomVersion::V12);
    let join = script.join(BOB);
    for _ in 0..12 {
        let head = script.head;
        message_of_bob(&mut script, head, &"x".repeat(60_000));
    }
    let head = script.head;
    let bytes = pack(&mut script.fixture, &[head], &[join], Age::New);
    let frame = verify(&mut script.fixture, &bytes, &[head], Age::New).unwrap();
    assert!((1..=4).contains(&frame.events.len()));
    assert_eq!(frame.events.last().map(|event| event.pdu.id()), Some(head));
}
