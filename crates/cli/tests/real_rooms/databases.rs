//! Gaps, on a file of assumptions and on a database's stored states. `roomstate-lab audit` has the
//! test against a real Synapse.

use roomstate_event::{EventId, Pdu, RoomVersion};
use roomstate_lab::gaps::{RoomWithGaps, create_database};
use roomstate_testkit::generate::{Recipe, Shape, generate};
use roomstate_testkit::script::{ALICE, BOB, MEMBER, POWER_LEVELS, Script};
use serde_json::{Value, json};

use crate::support::Story;
use crate::{Desk, keys, lines};

/// A room with a partition and 60 gaps, in all the files of `roomstate-lab gaps` and in `db`.
fn harbor() -> (Desk, Vec<Pdu>) {
    let (desk, recipe) = (Desk::new(), Recipe::new(Shape::Harbor, RoomVersion::V11, 0.0005, 1));
    let generated = generate(&recipe).unwrap();
    let mut room = RoomWithGaps::new(generated.events.clone(), 60).unwrap();
    let (folder, keys) = (desk.0.path(), generated.servers.keys());
    room.write_files(folder, &keys).unwrap();
    room.write_to(&create_database(&folder.join("db")).unwrap(), &keys).unwrap();
    (desk, generated.events)
}

fn change(desk: &Desk, statement: &str) {
    let database = rusqlite::Connection::open(desk.0.path().join("db")).unwrap();
    assert!(database.execute(statement, []).unwrap() > 0, "{statement}");
}

fn findings(desk: &Desk, kind: &str) -> Vec<Value> {
    let all = desk.run("audit db --json").answers().into_iter();
    all.filter(|line| line["finding"] == kind).collect()
}

const FILE: &str = "gaps.jsonl --assumptions assumptions.jsonl --keys keys.json";

#[test]
fn resolve_and_explain_cross_gaps_and_say_so() {
    let (desk, events) = harbor();
    let whole = desk.run("resolve whole.jsonl --keys keys.json --all --json").answers();
    let real = |id: &Value| whole.iter().find(|it| it["event_id"] == *id).unwrap();
    let merge = events
        .iter()
        .rfind(|it| it.prev_events().len() > 1 && it.state_key().is_some())
        .unwrap()
        .id();
    let explained = desk
        .run(&format!("explain whole.jsonl --keys keys.json --at {merge} --json"))
        .answer(merge);
    for source in [FILE, "db"] {
        let run = desk.run(&format!("resolve {source} --all --json"));
        let (answers, mut assumed) = (run.answers(), 0);
        assert_eq!((run.code, answers.len(), &*run.stderr), (3, events.len() - 60, ""));
        for answer in &answers {
            let real = real(&answer["event_id"]);
            if answer["status"] != "assumed" {
                assert_eq!(answer, real);
                continue;
            }
            let found =
                json!([answer["verdict"], answer["state_hash"], answer["entries"], answer["seal"]]);
            assert_eq!(found, json!([real["status"], real["state_hash"], real["entries"], null]));
            // Only the nearest gaps are named, so an answer does not grow with the room.
            assert!((1..10).contains(&answer["assumptions"].as_array().unwrap().len()), "{answer}");
            assumed += 1;
        }
        assert!(assumed > events.len() / 2);
        let run = desk.run(&format!("explain {source} --at {merge} --json"));
        let found = run.answer(merge);
        assert_eq!((run.code, &found["status"]), (3, &json!("assumed")));
        assert_eq!(
            (&found["state_hash"], &found["merge"]),
            (&explained["state_hash"], &explained["merge"])
        );
        let [present, real] = [source, "whole.jsonl --keys keys.json"]
            .map(|it| desk.run(&format!("resolve {it} --json")).answers().remove(0));
        assert_eq!(
            (&present["status"], &present["state_hash"]),
            (&json!("assumed"), &real["state_hash"])
        );
    }
    let gaps = desk.run("resolve gaps.jsonl --keys keys.json --gaps").stdout.lines().count();
    assert!(gaps >= 50 && desk.run(&format!("resolve {FILE} --gaps")).stdout.is_empty());
    assert_eq!(desk.run(&format!("prove db --keys keys.json --at {merge} --out proof")).code, 3);
}

#[test]
fn diff_crosses_gaps_and_finds_a_state_that_was_assumed_wrongly() {
    let (desk, _) = harbor();
    let diff = |other: &str| desk.run(&format!("diff db {other} --keys keys.json --json"));
    let run = diff("whole.jsonl");
    let report = &run.answers()[0];
    assert_eq!((run.code, &report["assumed"], &report["split"]), (3, &json!(true), &Value::Null));
    assert_eq!(
        (&report["sides"][0]["lacks"]["events"], &report["differing_entries"]),
        (&json!(60), &json!(0))
    );
    assert_eq!(diff("db").answers()[0]["status"], "same");

    let text = std::fs::read_to_string(desk.0.path().join("assumptions.jsonl")).unwrap();
    let mut assumptions: Vec<Value> =
        text.lines().map(|it| serde_json::from_str(it).unwrap()).collect();
    let last = assumptions
        .iter_mut()
        .rfind(|it| it["add"].as_array().is_some_and(|it| it.len() > 2))
        .unwrap();
    let (at, lost) = (last["event_id"].clone(), last["add"].as_array_mut().unwrap().pop().unwrap());
    desk.write("wrong", lines(assumptions));
    let run = desk.run("diff whole.jsonl gaps.jsonl --keys keys.json --assumptions wrong --json");
    let report = &run.answers()[0];
    assert_eq!((run.code, &report["split"]["event_id"]), (1, &at));
    assert_eq!(report["entries"][0]["event_ids"], json!([lost, null]));
}

#[test]
fn an_audit_finds_each_kind_of_damage_and_changes_nothing() {
    let (desk, events) = harbor();
    let file = || std::fs::read(desk.0.path().join("db")).unwrap();
    let before = file();
    assert!(
        findings(&desk, "wrong_state").is_empty() && findings(&desk, "wrong_verdict").is_empty()
    );
    assert!(before == file());

    change(&desk, "DELETE FROM current_state_events WHERE type = 'm.room.join_rules'");
    let [wrong] = &findings(&desk, "wrong_state")[..] else { panic!("not one wrong state") };
    assert_eq!(
        (&wrong["event_id"], &wrong["entries"][0]["type"]),
        (&Value::Null, &json!("m.room.join_rules"))
    );

    change(&desk, "DELETE FROM state_group_edges WHERE state_group = 3");
    let wrong = findings(&desk, "wrong_state").remove(0);
    assert_eq!((&wrong["event_id"], &wrong["state_group"]), (&json!(events[2].id()), &json!(3)));

    change(&desk, &format!("INSERT INTO rejections VALUES ('{}')", events[1].id()));
    assert_eq!(findings(&desk, "wrong_verdict")[0]["event_id"], json!(events[1].id()));

    change(&desk, "INSERT INTO rooms VALUES ('!old:a.example', '1')");
    change(&desk, "INSERT INTO events VALUES (NULL, 1, '$1:a.example', '!old:a.example', 0)");
    assert_eq!(findings(&desk, "skipped")[0]["room_id"], "!old:a.example");
    let text = desk.run("audit db").stdout;
    for words in ["WRONG STORED STATE", "WRONG VERDICT", "NOT AUDITED", "Audited 1 room"] {
        assert!(text.contains(words), "{text}");
    }
    assert!(desk.run("resolve db").stderr.contains("name one with --room"));
}

#[test]
fn a_database_s_redacted_power_levels_are_assumed_and_a_forged_event_is_not() {
    let (desk, story) = (Desk::new(), Story::new(RoomVersion::V11, "!room:a.example", 0));
    let mut room = RoomWithGaps::new(story.events().map(Pdu::clone).into(), 0).unwrap();
    room.write_to(&create_database(&desk.0.path().join("db")).unwrap(), &keys()).unwrap();
    let replace = |event: &Pdu| {
        change(
            &desk,
            &format!(
                "UPDATE event_json SET json = '{}' WHERE event_id = '{}'",
                event.to_json(),
                event.id()
            ),
        )
    };
    let real = desk.run("resolve db --all --json");
    assert_eq!((real.code, &*real.stderr), (0, ""));

    replace(&story.power.redacted());
    let found = desk.run("resolve db --all --json").answer(story.merge.id());
    assert_eq!(found["assumptions"], json!([{"kind": "copy", "event_id": story.power.id()}]));
    assert_eq!(found["state_hash"], real.answer(story.merge.id())["state_hash"]);

    // Had Synapse rejected the whole event, its redacted copy might pass all the same.
    change(&desk, &format!("INSERT INTO rejections VALUES ('{}')", story.power.id()));
    assert_eq!(findings(&desk, "wrong_verdict"), [] as [Value; 0]);
    change(&desk, &format!("DELETE FROM rejections WHERE event_id = '{}'", story.power.id()));

    replace(&story.rejoin.sign(&roomstate_event::SigningKey::from_seed("b.example", "1", [0; 32])));
    let run = desk.run("resolve db --all --json");
    assert_eq!(run.answer(story.rejoin.id())["status"], "not_yet_resolvable");
    assert!(run.stderr.contains("signatures are wrong: 1"), "{}", run.stderr);
}

/// The story as a database in `db`, up to the event before its fork.
fn sound_database() -> (Desk, Story) {
    let (desk, story) = (Desk::new(), Story::new(RoomVersion::V11, "!room:a.example", 0));
    let events = story.events().into_iter().take(6).cloned().collect();
    let mut room = RoomWithGaps::new(events, 0).unwrap();
    room.write_to(&create_database(&desk.0.path().join("db")).unwrap(), &keys()).unwrap();
    assert_eq!(desk.run("audit db").code, 0);
    (desk, story)
}

#[test]
fn a_state_group_s_row_without_an_event_removes_its_key() {
    let (desk, _) = sound_database();
    let remove = |event_type: &str| {
        let row = format!("SELECT MAX(id), '{event_type}', '', NULL FROM state_groups");
        change(&desk, &format!("INSERT INTO state_groups_state {row}"));
    };
    remove("m.room.avatar");
    assert_eq!(desk.run("audit db").code, 0);
    remove("m.room.create");
    let wrong = &findings(&desk, "wrong_state")[0]["entries"][0];
    assert_eq!((&wrong["type"], &wrong["stored"]), (&json!("m.room.create"), &Value::Null));
}

#[test]
fn a_row_that_cannot_be_read_makes_a_database_incomplete() {
    for damage in ["UPDATE event_json SET json = substr(json, 1, 100)", "DELETE FROM event_json"] {
        for is_newest in [false, true] {
            let (desk, story) = sound_database();
            let event = if is_newest { &story.topic } else { &story.power };
            change(&desk, &format!("{damage} WHERE event_id = '{}'", event.id()));
            for command in ["audit db", "resolve db", "explain db", "diff db db"] {
                assert_eq!(desk.run(command).code, 3, "{command} after {damage}");
            }
            let found = &findings(&desk, "incomplete")[0];
            let events = if is_newest { 1 } else { 4 };
            assert_eq!(json!([found["events"], found["unreadable"]]), json!([events, 1]));
        }
    }
}

#[test]
fn events_that_have_lost_their_stored_states_after_a_gap_are_not_passed_over() {
    let (desk, _) = harbor();
    assert_eq!(findings(&desk, "incomplete"), [] as [Value; 0]);
    change(&desk, "DELETE FROM event_to_state_groups");
    assert_eq!(findings(&desk, "incomplete").len(), 1);
    // Outliers need no state, but a room of nothing else leaves nothing to compare.
    change(&desk, "UPDATE events SET outlier = 1");
    change(&desk, "UPDATE local_current_membership SET membership = 'invite'");
    change(&desk, "DELETE FROM current_state_events");
    change(&desk, "DELETE FROM event_forward_extremities");
    let found = &findings(&desk, "incomplete")[0];
    assert_eq!(
        json!([found["events"], found["missing_rows"]]),
        json!([0, {"event_forward_extremities": 1}])
    );
}

#[test]
fn an_entry_whose_event_cannot_be_judged_is_not_called_wrong() {
    let (desk, story) = (Desk::new(), Story::new(RoomVersion::V11, "!room:a.example", 0));
    let mut room = RoomWithGaps::new(story.events().map(Pdu::clone).into(), 0).unwrap();
    // Bob's server has since shown another key under the same ID.
    let (mut keys, other) = (keys().only_of(["a.example"]), crate::support::key("c.example"));
    keys.insert("b.example", other.key_id(), other.verifying_key());
    room.write_to(&create_database(&desk.0.path().join("db")).unwrap(), &keys).unwrap();
    let run = desk.run("audit db --json");
    let kinds = Vec::from_iter(run.answers().into_iter().map(|line| line["finding"].clone()));
    assert_eq!(json!([run.code, kinds]), json!([3, ["incomplete", "totals"]]), "{run:?}");
    assert!(run.answers()[0]["entries"].as_u64() > Some(0));
}

#[test]
fn diff_tells_of_a_database_that_has_not_stored_what_its_events_give() {
    let (desk, _) = sound_database();
    std::fs::copy(desk.0.path().join("db"), desk.0.path().join("sound")).unwrap();
    assert_eq!(desk.run("diff sound db").code, 0);
    change(&desk, "DELETE FROM current_state_events WHERE type = 'm.room.topic'");
    let run = desk.run("diff sound db --json");
    let sides = &run.answers()[0]["sides"];
    let found = json!([run.code, sides[0]["stored_wrongly"], sides[1]["stored_wrongly"]]);
    assert_eq!(found, json!([1, null, {"states": 1, "verdicts": 0}]));
    assert!(desk.run("diff db sound").stdout.contains("A has not stored what its events give"));
}

#[test]
fn no_table_loses_rows_unnoticed() {
    let newest = "WHERE event_id IN (SELECT event_id FROM event_forward_extremities)";
    let rules = "WHERE event_id IN (SELECT event_id FROM current_state_events \
                 WHERE type = 'm.room.join_rules')";
    for (damage, table) in [
        ("DELETE FROM event_to_state_groups".into(), "event_to_state_groups"),
        (format!("DELETE FROM event_to_state_groups {newest}"), "event_to_state_groups"),
        ("DELETE FROM current_state_events".into(), "current_state_events"),
        ("DELETE FROM event_forward_extremities".into(), "event_forward_extremities"),
        (format!("UPDATE events SET outlier = 1 {newest}"), "event_forward_extremities"),
        ("UPDATE events SET outlier = 1".into(), "event_forward_extremities"),
        (format!("UPDATE events SET outlier = 1 {rules}"), "events"),
        (format!("DELETE FROM events {newest}"), "events"),
        (format!("DELETE FROM events {rules}"), "events"),
        ("UPDATE rooms SET room_version = '10'".into(), "rooms"),
    ] {
        let (desk, _) = sound_database();
        std::fs::copy(desk.0.path().join("db"), desk.0.path().join("sound")).unwrap();
        change(&desk, &damage);
        let found = findings(&desk, "incomplete");
        assert!(found.iter().any(|it| it["missing_rows"][table].is_u64()), "{damage}: {found:?}");
        assert!(desk.run("audit db").stdout.contains(table), "{damage}");
        for command in ["audit db", "diff sound db", "diff db sound", "diff db db"] {
            assert_ne!(desk.run(command).code, 0, "{command} after {damage}");
        }
    }
}

#[test]
fn a_room_is_audited_as_long_as_any_table_has_it() {
    for damage in ["DELETE FROM rooms", "DELETE FROM events"] {
        let (desk, _) = sound_database();
        change(&desk, damage);
        let run = desk.run("audit db --json");
        assert_eq!((run.code, &run.answers()[0]["room_id"]), (3, &json!("!room:a.example")));
    }
}

#[test]
fn what_synapse_itself_leaves_out_is_not_missing() {
    let mut script = Script::new(RoomVersion::V11);
    let (power, room_id) = (script.fixture.pdus[2].id(), script.fixture.room.room_id().to_string());
    script.join(BOB);
    script.add(script.state(BOB, MEMBER, BOB, json!({"membership": "leave"})));
    let desk = database_of(script);
    // A join that failed, an outlier, and a room that the last user has left.
    change(&desk, "INSERT INTO rooms VALUES ('!failed:a.example', '11')");
    let power = format!("WHERE event_id = '{power}'");
    change(&desk, &format!("UPDATE events SET outlier = 1 {power}"));
    change(&desk, &format!("DELETE FROM event_to_state_groups {power}"));
    change(&desk, &format!("UPDATE users SET name = '{BOB}'"));
    change(&desk, "UPDATE local_current_membership SET membership = 'leave'");
    for table in ["current_state_events", "event_forward_extremities"] {
        change(&desk, &format!("DELETE FROM {table}"));
        let codes =
            ["audit db", &format!("diff db db --room {room_id}")].map(|it| desk.run(it).code);
        assert_eq!(codes, [0, 0]);
    }
}

#[test]
fn a_room_that_has_lost_its_current_state_and_local_members_is_not_taken_for_a_left_one() {
    for (damage, table) in [
        ("DELETE FROM local_current_membership", "current_state_events"),
        ("DELETE FROM event_forward_extremities", "current_state_events"),
        ("UPDATE events SET outlier = 1", "current_state_events"),
        ("DELETE FROM users", "users"),
        ("UPDATE users SET name = '@stranger:c.example'", "users"),
        ("INSERT INTO users VALUES ('@stranger:c.example')", "users"),
    ] {
        let (desk, _) = sound_database();
        change(&desk, "DELETE FROM current_state_events");
        change(&desk, "UPDATE local_current_membership SET membership = 'leave'");
        change(&desk, damage);
        assert_eq!([desk.run("audit db").code, desk.run("diff db db").code], [3, 3], "{damage}");
        assert_eq!(findings(&desk, "incomplete")[0]["missing_rows"][table], 1, "{damage}");
    }
}

#[test]
fn a_room_counts_as_left_if_its_forward_extremities_resolve_to_no_local_join() {
    // Bob's join stays in one branch. The other removes him, or has him lose to new join rules.
    for (rival, has_left) in [("leave", true), ("ban", true), ("rules", true), ("topic", false)] {
        let mut script = Script::new(RoomVersion::V10);
        let (before, joined) = (script.head, script.join(BOB));
        script.add(script.message(&[joined]));
        script.head = if matches!(rival, "leave" | "ban") { joined } else { before };
        script.add(match rival {
            "leave" => script.state(BOB, MEMBER, BOB, json!({"membership": "leave"})),
            "ban" => script.state(ALICE, MEMBER, BOB, json!({"membership": "ban"})),
            "rules" => script.state(ALICE, "m.room.join_rules", "", json!({"join_rule": "invite"})),
            _ => script.state(ALICE, "m.room.topic", "", json!({})),
        });
        let desk = database_of(script);
        change(&desk, &format!("UPDATE users SET name = '{BOB}'"));
        for table in ["current_state_events", "local_current_membership"] {
            change(&desk, &format!("DELETE FROM {table}"));
        }
        assert_eq!(findings(&desk, "incomplete").is_empty(), has_left, "{rival}");
    }
}

#[test]
fn nothing_is_left_beside_a_stopped_synapse_s_file_and_a_started_one_s_log_is_read() {
    let (desk, _) = sound_database();
    let path = desk.0.path().join("db");
    let start = || rusqlite::Connection::open(&path).unwrap();
    start().execute_batch("PRAGMA journal_mode = WAL").unwrap();
    assert_eq!(desk.run("audit db").code, 0);
    assert!(["db-wal", "db-shm"].iter().all(|it| !desk.0.path().join(it).exists()));

    let mut input = roomstate_offline::Input::open(&[path.display().to_string()]).unwrap();
    let synapse = start();
    synapse.execute("INSERT INTO events VALUES (NULL, 1, '$1', '!new:a.example', 0)", []).unwrap();
    assert_eq!(input.rooms().unwrap().len(), 2);
}

fn database_of(script: Script) -> Desk {
    let (desk, mut room) = (Desk::new(), RoomWithGaps::new(script.fixture.pdus, 0).unwrap());
    let database = create_database(&desk.0.path().join("db")).unwrap();
    room.write_to(&database, &script.fixture.keys).unwrap();
    desk
}

/// A room in which Alice says something after each of these earlier messages, counted from 1. Zero
/// is the room's last state event. Returns that event and the messages.
fn conversation(parents: &[usize]) -> (Desk, Vec<EventId>) {
    let mut script = Script::new(RoomVersion::V10);
    let (mut ids, mut depths) = (vec![script.head], vec![10]);
    for &parent in parents {
        ids.push(script.add(script.message(&[ids[parent]])));
        depths.push(depths[parent] + 1);
    }
    let desk = database_of(script);
    for (id, depth) in ids.iter().zip(depths) {
        let update = format!("UPDATE events SET topological_ordering = {depth}");
        change(&desk, &format!("{update} WHERE event_id = '{id}'"));
    }
    (desk, ids)
}

/// Stores these forward extremities, and returns whether `audit` and `diff` pass the database.
fn passes_with(desk: &Desk, ids: &[EventId], extremities: &[usize]) -> bool {
    change(desk, "DELETE FROM event_forward_extremities");
    for id in extremities.iter().map(|&it| ids[it]) {
        change(
            desk,
            &format!("INSERT INTO event_forward_extremities SELECT '{id}', room_id FROM rooms"),
        );
    }
    let codes = ["audit db", "diff db db"].map(|it| desk.run(it).code);
    if codes != [0, 0] {
        assert_eq!(codes, [3, 3]);
        assert!(
            findings(desk, "incomplete")[0]["missing_rows"]["event_forward_extremities"].is_u64()
        );
    }
    codes == [0, 0]
}

#[test]
fn forward_extremities_pass_only_if_synapse_could_have_left_them() {
    let chain = [0, 1, 2];
    let fan = [0, 0, 0];
    let far_behind = Vec::from_iter([0, 0, 0].into_iter().chain(3..24));
    for (parents, extremities, is_sound) in [
        (&chain[..], &[3][..], true),
        (&chain, &[2], false),
        (&chain, &[0], false),
        (&chain, &[1, 3], false),
        (&fan, &[1, 2, 3], true),
        (&fan, &[1, 2], false),
        (&fan, &[1, 3], false),
        // A new join and the admin API drop all that is older than what they keep.
        (&fan, &[2, 3], true),
        (&fan, &[3], true),
        // Synapse may give up one that is more than 20 behind.
        (&far_behind, &[1, 24], true),
        (&far_behind[..23], &[1, 23], false),
        (&far_behind, &[1, 2], false),
    ] {
        let (desk, ids) = conversation(parents);
        assert_eq!(
            passes_with(&desk, &ids, extremities),
            is_sound,
            "{extremities:?} of {parents:?}"
        );
    }
}

#[test]
fn an_event_that_never_became_a_forward_extremity_is_not_missed() {
    let soft_failed = r#"UPDATE event_json SET internal_metadata = '{"soft_failed":true}'"#;
    for (excuse, may_be_one) in [
        (soft_failed, false),
        ("UPDATE events SET stream_ordering = -1", false),
        (&soft_failed.replace("true", "false"), true),
        ("INSERT INTO ex_outlier_stream SELECT 99, event_id FROM events", true),
        ("INSERT INTO un_partial_stated_event_stream SELECT event_id, 1 FROM events", true),
    ] {
        let (desk, ids) = conversation(&[0, 1]);
        change(&desk, &format!("{excuse} WHERE event_id = '{}'", ids[2]));
        let passes = [0, 1, 2].map(|it| passes_with(&desk, &ids, &[it]));
        assert_eq!(passes, [false, true, may_be_one], "{excuse}");
    }
    // An outlier that was backfilled later has the place of that second arrival.
    let (desk, ids) = conversation(&[0, 1, 2]);
    change(&desk, &format!("UPDATE events SET stream_ordering = -1 WHERE event_id = '{}'", ids[2]));
    change(&desk, &format!("INSERT INTO ex_outlier_stream VALUES (-2, '{}')", ids[1]));
    assert!(passes_with(&desk, &ids, &[3]) && !passes_with(&desk, &ids, &[1]));
    // What is built on a soft-failed event replaces that event's parent, unless it came first.
    let (desk, ids) = conversation(&[0, 0, 2, 3]);
    change(&desk, &format!("{soft_failed} WHERE event_id = '{}'", ids[3]));
    assert!(passes_with(&desk, &ids, &[1, 4]) && !passes_with(&desk, &ids, &[1, 2, 4]));
    change(&desk, &format!("UPDATE events SET stream_ordering = 99 WHERE event_id = '{}'", ids[3]));
    assert!(passes_with(&desk, &ids, &[1, 2, 4]));
}

#[test]
fn a_forward_extremity_may_stay_behind_a_rejected_event() {
    let mut script = Script::new(RoomVersion::V10);
    let before = script.head;
    script.add(script.state(BOB, "m.room.topic", "", json!({})));
    let after = script.add(script.message(&[script.head]));
    let (desk, ids) = (database_of(script), [before, after]);
    assert!(passes_with(&desk, &ids, &[0, 1]) && passes_with(&desk, &ids, &[1]));
}

/// Alice bans Bob on one branch, and says two things on another, which is the only forward
/// extremity. The current state still has the ban. Returns Bob's join, the ban and the first message.
fn ban_without_its_extremity() -> (Desk, [EventId; 3]) {
    let mut script = Script::new(RoomVersion::V10);
    let join = script.join(BOB);
    let ban = script.add(script.state(ALICE, MEMBER, BOB, json!({"membership": "ban"})));
    let message = script.add(script.message(&[join]));
    script.add(script.message(&[message]));
    let desk = database_of(script);
    change(&desk, &format!("DELETE FROM event_forward_extremities WHERE event_id = '{ban}'"));
    (desk, [join, ban, message])
}

fn put_in_current_state(desk: &Desk, membership: EventId) {
    let update = format!("UPDATE current_state_events SET event_id = '{membership}'");
    change(desk, &format!("{update} WHERE state_key = '{BOB}'"));
}

#[test]
fn a_ban_that_went_with_its_forward_extremity_is_not_passed_over() {
    let (desk, [join, ban, _]) = ban_without_its_extremity();
    put_in_current_state(&desk, join);
    let codes = || ["audit db", "diff db db"].map(|it| desk.run(it).code);
    assert_eq!(codes(), [3, 3]);
    let missing = &findings(&desk, "incomplete")[0]["missing_rows"];
    assert_eq!(*missing, json!({"event_forward_extremities": 1}));
    // A backfilled event is no extremity, unless it came again as a new one.
    change(&desk, &format!("UPDATE events SET stream_ordering = -1 WHERE event_id = '{ban}'"));
    assert_eq!(codes(), [0, 0]);
    change(&desk, &format!("INSERT INTO ex_outlier_stream VALUES (99, '{ban}')"));
    assert_eq!(codes(), [3, 3]);
    let soft_failed = r#"UPDATE event_json SET internal_metadata = '{"soft_failed":true}'"#;
    change(&desk, &format!("{soft_failed} WHERE event_id = '{ban}'"));
    assert_eq!(codes(), [0, 0]);
}

#[test]
fn a_ban_that_has_outlasted_its_forward_extremity_is_not_called_wrong() {
    let (desk, _) = ban_without_its_extremity();
    assert_eq!(desk.run("audit db").code, 3);
    change(&desk, "DELETE FROM current_state_events WHERE type = 'm.room.join_rules'");
    let entries = &findings(&desk, "wrong_state")[0]["entries"];
    assert_eq!(json!([entries[0]["type"], entries[1]]), json!(["m.room.join_rules", null]));
}

#[test]
fn a_purged_branch_counts_as_dropped_and_an_out_of_band_membership_does_not() {
    let (desk, [join, ban, _]) = ban_without_its_extremity();
    let of_ban = format!("WHERE event_id = '{ban}'");
    change(&desk, &format!("UPDATE events SET outlier = 1 {of_ban}"));
    change(&desk, &format!("DELETE FROM event_to_state_groups {of_ban}"));
    assert_eq!(desk.run("audit db").code, 3);
    put_in_current_state(&desk, join);
    assert_eq!(desk.run("audit db").code, 3);
    let metadata = json!({"out_of_band_membership": true});
    change(&desk, &format!("UPDATE event_json SET internal_metadata = '{metadata}' {of_ban}"));
    assert_eq!(desk.run("audit db").code, 0);
}

fn lose(desk: &Desk, event: EventId) {
    for table in ["events", "event_json", "event_to_state_groups"] {
        change(desk, &format!("DELETE FROM {table} WHERE event_id = '{event}'"));
    }
}

#[test]
fn a_former_forward_extremity_may_lie_behind_a_later_gap() {
    let (desk, [join, ban, message]) = ban_without_its_extremity();
    put_in_current_state(&desk, join);
    lose(&desk, message);
    let lines = desk.run("audit db --json").answers();
    assert_eq!(Vec::from_iter(lines.iter().map(|it| &it["finding"])), ["state_reset", "totals"]);
    change(&desk, &format!("UPDATE events SET topological_ordering = 99 WHERE event_id = '{ban}'"));
    assert_eq!(desk.run("audit db").code, 3);
}

#[test]
fn a_ban_that_was_dropped_before_a_gap_is_not_passed_over() {
    let (desk, [join, ban, message]) = ban_without_its_extremity();
    put_in_current_state(&desk, join);
    lose(&desk, message);
    assert_eq!(desk.run("audit db").code, 1);
    let reset = &findings(&desk, "state_reset")[0];
    let found = json!([reset["kind"], reset["lost"], reset["in_effect"], reset["assumed"]]);
    assert_eq!(found, json!(["gap", ban, true, true]));
    let soft_failed = r#"UPDATE event_json SET internal_metadata = '{"soft_failed":true}'"#;
    change(&desk, &format!("{soft_failed} WHERE event_id = '{ban}'"));
    assert_eq!(desk.run("audit db").code, 0);
}

#[test]
fn only_another_ban_stands_in_for_one_that_was_dropped_before_a_gap() {
    for (steps, code) in [(&["join"][..], 1), (&["leave", "join"], 1), (&["ban", "leave"], 0)] {
        let mut script = Script::new(RoomVersion::V10);
        let join = script.join(BOB);
        let ban = script.add(script.state(ALICE, MEMBER, BOB, json!({"membership": "ban"})));
        script.add(script.message(&[join]));
        for &step in steps {
            let sender = if steps[0] == "ban" { ALICE } else { BOB };
            script.add(script.state(sender, MEMBER, BOB, json!({"membership": step})));
        }
        let (last, hidden) = (script.head, script.add(script.message(&[script.head])));
        script.add(script.message(&[hidden]));
        let desk = database_of(script);
        change(&desk, &format!("DELETE FROM event_forward_extremities WHERE event_id = '{ban}'"));
        put_in_current_state(&desk, last);
        lose(&desk, hidden);
        assert_eq!(desk.run("audit db").code, code, "{steps:?}");
    }
}

#[test]
fn a_topic_that_may_have_been_dropped_before_a_gap_is_not_passed() {
    let mut script = Script::new(RoomVersion::V10);
    let fork = script.head;
    let before = script.add(script.message(&[fork]));
    let kept = script.add(script.state(ALICE, "m.room.topic", "", json!({"topic": "kept"})));
    script.head = fork;
    let lost = script.add(script.state(ALICE, "m.room.topic", "", json!({"topic": "lost"})));
    let hidden = script.add(script.message(&[kept]));
    script.add(script.message(&[hidden]));
    let desk = database_of(script);
    change(&desk, &format!("DELETE FROM event_forward_extremities WHERE event_id = '{lost}'"));
    let update = format!("UPDATE current_state_events SET event_id = '{kept}'");
    change(&desk, &format!("{update} WHERE type = 'm.room.topic'"));
    assert_eq!(desk.run("audit db").code, 3);
    lose(&desk, before);
    lose(&desk, hidden);
    let run = desk.run("audit db");
    assert!(run.code == 3 && run.stdout.contains("CANNOT TELL"), "{}", run.stdout);
    let [open] = &findings(&desk, "cannot_tell")[..] else { panic!("{}", run.stdout) };
    assert_eq!(open["entries"][0]["event_id"], json!(lost));
}

#[test]
fn a_topic_that_was_replaced_within_a_gap_is_passed() {
    let mut script = Script::new(RoomVersion::V10);
    script.add(script.state(ALICE, "m.room.topic", "", json!({"topic": "old"})));
    let hidden = script.add(script.message(&[script.head]));
    script.add(script.state(ALICE, "m.room.topic", "", json!({"topic": "new"})));
    let desk = database_of(script);
    lose(&desk, hidden);
    assert_eq!(desk.run("audit db").code, 0);
}

#[test]
fn a_parent_whose_child_may_have_been_purged_is_not_called_a_lost_row() {
    // The first message is a forward extremity. The other three form a line beside it.
    let (desk, ids) = conversation(&[0, 0, 2, 3]);
    let understate = "UPDATE events SET topological_ordering = 0";
    change(&desk, &format!("{understate} WHERE event_id = '{}'", ids[3]));
    assert_eq!(desk.run("audit db").code, 0);
    lose(&desk, ids[3]);
    assert_eq!((desk.run("audit db").code, findings(&desk, "incomplete")), (3, vec![]));
    assert_eq!(findings(&desk, "cannot_tell")[0]["extremities"], json!([ids[2]]));
}

#[test]
fn an_audit_neither_quotes_nor_puts_back_what_was_redacted() {
    let invite = (MEMBER, "@guest:c.test", json!({"membership": "invite", "reason": "buy coins"}));
    let topic = ("m.room.topic", "", json!({"topic": "buy coins"}));
    let redactors = [(ALICE, true), (BOB, true), ("@stranger:c.test", false)];
    for (event_type, key, content) in [invite, topic] {
        for ((redactor, counts), has_gap) in
            redactors.into_iter().flat_map(|it| [(it, false), (it, true)])
        {
            let mut script = Script::new(RoomVersion::V10);
            let levels = |bob: i64| json!({"users": {ALICE: 100, BOB: bob}, "invite": 50});
            script.join(BOB);
            script.join(redactor);
            let fork = script.add(script.state(ALICE, POWER_LEVELS, "", levels(50)));
            let spam = script.add(script.state(BOB, event_type, key, content.clone()));
            script.head = fork;
            let demotion = script.add(script.state(ALICE, POWER_LEVELS, "", levels(0)));
            script.add(script.message(&[spam, demotion]));
            let hidden = script.add(script.message(&[script.head]));
            let mut redaction = script.message(&[hidden]);
            (redaction.sender, redaction.content) =
                (redactor.into(), json!({"redacts": spam}).to_string());
            redaction.event_type = "m.room.redaction".into();
            script.add(redaction);
            let desk = database_of(script);
            if has_gap {
                lose(&desk, hidden);
            }
            for command in ["audit db", "audit db --json"] {
                let run = desk.run(command);
                let found = (run.code, run.stdout.contains("buy coins"));
                assert_eq!(found, (1, !counts), "{}", run.stdout);
            }
        }
    }
}

#[test]
fn a_dropped_branch_that_has_set_no_state_is_not_missed() {
    for is_joined_late in [false, true] {
        let mut script = Script::new(RoomVersion::V10);
        let levels = |of_bob: i64| json!({"users": {ALICE: 100, BOB: of_bob}});
        script.join(BOB);
        script.add(script.state(ALICE, POWER_LEVELS, "", levels(50)));
        let first_topic = script.add(script.state(ALICE, "m.room.topic", "", json!({})));
        let before_gap = script.add(script.message(&[first_topic]));
        let fork = script.add(script.message(&[before_gap]));
        let stale = script.add(script.message(&[fork]));
        script.head = fork;
        // A merge with any older state would undo this topic.
        script.add(script.state(BOB, "m.room.topic", "", json!({"topic": "new"})));
        script.add(script.state(ALICE, POWER_LEVELS, "", levels(0)));
        let desk = database_of(script);
        if is_joined_late {
            lose(&desk, before_gap);
        }
        change(&desk, &format!("DELETE FROM event_forward_extremities WHERE event_id = '{stale}'"));
        // The admin API has left the current state as it was.
        assert_eq!(desk.run("audit db").code, 3);
        let topic = "SELECT event_id FROM event_json WHERE json LIKE '%\"topic\":\"new\"%'";
        let update = format!("UPDATE current_state_events SET event_id = ({topic})");
        change(&desk, &format!("{update} WHERE type = 'm.room.topic'"));
        assert_eq!(desk.run("audit db").code, 0);
    }
}

fn store_copy(desk: &Desk, copy: &Pdu) {
    let (json, id) = (copy.to_json(), copy.id());
    change(desk, &format!("UPDATE event_json SET json = '{json}' WHERE event_id = '{id}'"));
}

#[test]
fn a_verdict_that_rests_on_pruned_levels_is_not_called_wrong() {
    let guest = "@guest:b.test";
    for deed in ["accepted invite", "rejected invite", "levels", "topic"] {
        let mut script = Script::new(RoomVersion::V10);
        script.join(BOB);
        let (of_bob, invite) = if deed == "accepted invite" { (-5, -10) } else { (50, 100) };
        let levels = json!({"users": {ALICE: 100, BOB: of_bob}, "invite": invite});
        script.add(script.state(ALICE, POWER_LEVELS, "", levels.clone()));
        let pruned = script.fixture.pdus.last().unwrap().redacted();
        let done = script.add(match deed {
            "levels" => script.state(BOB, POWER_LEVELS, "", levels),
            "topic" => script.state(BOB, "m.room.topic", "", json!({})),
            _ => script.state(BOB, MEMBER, guest, json!({"membership": "invite"})),
        });
        script.join(guest);

        let desk = database_of(script);
        assert_eq!(desk.run("audit db").code, 0);
        store_copy(&desk, &pruned);
        if deed == "topic" {
            assert_eq!(desk.run("audit db").code, 0);
            change(&desk, &format!("INSERT INTO rejections VALUES ('{done}')"));
            assert_eq!(findings(&desk, "wrong_verdict").len(), 1);
            continue;
        }
        assert_eq!([desk.run("audit db").code, desk.run("diff db db").code], [3, 3], "{deed}");
        // A join that does not cite the invite replaces it, so the present is beyond doubt.
        let in_doubt = 3 - usize::from(deed == "rejected invite");
        assert_eq!(findings(&desk, "incomplete")[0]["after_pruning"], in_doubt, "{deed}");
    }
}

#[test]
fn a_verdict_that_rests_on_pruned_levels_excuses_no_later_damage() {
    let guest = "@guest:b.test";
    for (banned, is_merged) in [(BOB, false), (BOB, true), (guest, false), (guest, true)] {
        let mut script = Script::new(RoomVersion::V10);
        script.join(BOB);
        let levels = json!({"users": {ALICE: 100}, "invite": 100});
        script.add(script.state(ALICE, POWER_LEVELS, "", levels));
        let pruned = script.fixture.pdus.last().unwrap().redacted();
        script.add(script.state(BOB, MEMBER, guest, json!({"membership": "invite"})));
        let ban = script.add(script.state(ALICE, MEMBER, banned, json!({"membership": "ban"})));
        let topic = script.add(script.state(ALICE, "m.room.topic", "", json!({})));
        if is_merged {
            let beside = script.add(script.message(&[ban]));
            script.add(script.message(&[topic, beside]));
        }
        let desk = database_of(script);
        store_copy(&desk, &pruned);
        assert_eq!(desk.run("audit db").code, 3);

        change(&desk, &format!("DELETE FROM current_state_events WHERE event_id = '{ban}'"));
        change(&desk, &format!("INSERT INTO rejections VALUES ('{topic}')"));
        let (states, verdicts) = (findings(&desk, "wrong_state"), findings(&desk, "wrong_verdict"));
        assert_eq!([states.len(), verdicts.len()], [1, 1], "{banned} {is_merged}");
        assert!(states[0].to_string().contains(&ban.to_string()), "{states:?}");
    }
}

/// Bob invites a guest, who then takes these `steps`, while another branch raises the level for
/// invites. Returns that event as pruning leaves it.
fn invite_beside_stricter_levels(steps: &[&str], is_merged: bool) -> (Desk, Pdu) {
    let (guest, mut script) = ("@guest:b.test", Script::new(RoomVersion::V10));
    let levels = |invite: i64| json!({"users": {ALICE: 100}, "invite": invite, "state_default": 0});
    script.join(BOB);
    script.join(guest);
    script.add(script.state(guest, MEMBER, guest, json!({"membership": "leave"})));
    script.add(script.state(ALICE, "m.room.join_rules", "", json!({"join_rule": "invite"})));
    let fork = script.add(script.state(ALICE, POWER_LEVELS, "", levels(0)));
    let stricter = script.add(script.state(ALICE, POWER_LEVELS, "", levels(50)));
    let pruned = script.fixture.pdus.last().unwrap().redacted();
    script.head = fork;
    script.add(script.state(ALICE, "m.room.topic", "", json!({})));
    script.add(script.state(BOB, MEMBER, guest, json!({"membership": "invite"})));
    for step in steps {
        script.add(match *step {
            "avatar" => script.state(guest, "m.room.avatar", "", json!({})),
            "again" => script.state(ALICE, MEMBER, guest, json!({"membership": "invite"})),
            _ => script.state(guest, MEMBER, guest, json!({"membership": step})),
        });
    }
    if is_merged {
        script.add(script.message(&[script.head, stricter]));
    }
    (database_of(script), pruned)
}

#[test]
fn a_merge_that_rests_on_pruned_levels_is_not_called_wrong() {
    for (steps, is_merged) in [
        (&[][..], true),
        (&[], false),
        (&["join"], true),
        (&["join", "join"], false),
        (&["leave"], true),
        (&["join", "leave"], false),
        (&["join", "avatar", "leave", "again"], true),
        (&["join", "avatar", "leave", "again"], false),
    ] {
        let (desk, pruned) = invite_beside_stricter_levels(steps, is_merged);
        assert!(findings(&desk, "wrong_state").is_empty());
        store_copy(&desk, &pruned);
        assert_eq!([desk.run("audit db").code, desk.run("diff db db").code], [3, 3], "{steps:?}");
        let in_doubt = 1 + usize::from(is_merged);
        assert_eq!(findings(&desk, "incomplete")[0]["after_pruning"], in_doubt, "{steps:?}");
    }
}

#[test]
fn a_reset_that_rests_on_pruned_levels_is_in_doubt_if_its_merge_has_overwritten_it() {
    // Pruning would invent a reset in the first case, and hide one in the second.
    for (of_bob, [old, new], code) in [(-5, [-10, -9], 0), (0, [0, 50], 1)] {
        let mut script = Script::new(RoomVersion::V10);
        let levels = |invite: i64| json!({"users": {ALICE: 100, BOB: of_bob}, "invite": invite});
        let (guest, invite) = ("@guest:b.test", json!({"membership": "invite"}));
        script.join(BOB);
        let fork = script.add(script.state(ALICE, POWER_LEVELS, "", levels(old)));
        let invited = script.add(script.state(BOB, MEMBER, guest, invite.clone()));
        script.head = fork;
        script.add(script.state(ALICE, POWER_LEVELS, "", levels(new)));
        let pruned = script.fixture.pdus.last().unwrap().redacted();
        let mut merge = script.state(ALICE, MEMBER, guest, invite);
        merge.prev_events.push(invited);
        script.add(merge);
        let desk = database_of(script);
        assert_eq!(desk.run("audit db").code, code);
        store_copy(&desk, &pruned);
        assert_eq!(desk.run("audit db").code, 3, "{of_bob}");
        assert_eq!(findings(&desk, "incomplete")[0]["after_pruning"], 1);
    }
}

#[test]
fn pruned_levels_excuse_no_entry_of_a_merge_that_does_not_rest_on_them() {
    let (desk, pruned) = invite_beside_stricter_levels(&[], false);
    store_copy(&desk, &pruned);
    // The invite is stored as the pruned levels give it, and the topic is lost.
    let topic = "type = 'm.room.topic'";
    let invite = "SELECT event_id FROM event_json WHERE json LIKE '%\"membership\":\"invite\"%'";
    let update = format!("UPDATE current_state_events SET event_id = ({invite})");
    change(&desk, &format!("{update} WHERE state_key = '@guest:b.test'"));
    change(&desk, &format!("DELETE FROM current_state_events WHERE {topic}"));
    assert_eq!(findings(&desk, "wrong_state").len(), 1);
}

#[test]
fn a_room_that_was_left_by_a_merge_under_pruned_levels_lacks_no_rows() {
    for is_merged in [false, true] {
        let mut script = Script::new(RoomVersion::V10);
        let (carol, levels) =
            ("@carol:a.test", |it: i64| json!({"users": {ALICE: 100}, "invite": it}));
        script.join(carol);
        script.join(BOB);
        script.add(script.state(BOB, MEMBER, BOB, json!({"membership": "leave"})));
        script.add(script.state(ALICE, "m.room.join_rules", "", json!({"join_rule": "invite"})));
        let fork = script.add(script.state(ALICE, POWER_LEVELS, "", levels(0)));
        let stricter = script.add(script.state(ALICE, POWER_LEVELS, "", levels(50)));
        let pruned = script.fixture.pdus.last().unwrap().redacted();
        script.head = fork;
        script.add(script.state(carol, MEMBER, BOB, json!({"membership": "invite"})));
        let joined = script.join(BOB);
        if is_merged {
            script.add(script.message(&[joined, stricter]));
        }
        let desk = database_of(script);
        change(&desk, &format!("UPDATE users SET name = '{BOB}'"));
        for table in ["current_state_events", "local_current_membership"] {
            change(&desk, &format!("DELETE FROM {table}"));
        }
        assert!(findings(&desk, "incomplete").is_empty());
        store_copy(&desk, &pruned);
        let found = &findings(&desk, "incomplete")[0];
        let in_doubt = 1 + usize::from(is_merged);
        assert_eq!(json!([found["missing_rows"], found["after_pruning"]]), json!([{}, in_doubt]));
        assert_eq!([desk.run("audit db").code, desk.run("diff db db").code], [3, 3]);
    }
}

#[test]
fn a_merge_that_checks_a_pruned_join_again_is_not_called_wrong() {
    // In this version, pruning strips who has vouched for a join.
    let mut script = Script::new(RoomVersion::V8);
    let rules = json!({"join_rule": "restricted", "allow": []});
    let fork = script.add(script.state(ALICE, "m.room.join_rules", "", rules));
    let (carol, via) = ("@carol:a.test", "join_authorised_via_users_server");
    let join =
        script.add(script.state(carol, MEMBER, carol, json!({"membership": "join", via: ALICE})));
    let pruned = script.fixture.pdus.last().unwrap().redacted();
    script.head = fork;
    script.add(script.state(ALICE, "m.room.topic", "", json!({})));
    script.add(script.message(&[script.head, join]));
    let desk = database_of(script);
    assert_eq!(desk.run("audit db").code, 0);
    store_copy(&desk, &pruned);
    assert_eq!([desk.run("audit db").code, desk.run("diff db db").code], [3, 3]);
}

#[test]
fn an_outlier_whose_verdict_rests_on_pruned_levels_makes_no_later_event_wrong() {
    for is_accepted in [true, false] {
        let (guest, mut script) = ("@guest:b.test", Script::new(RoomVersion::V10));
        script.join(BOB);
        let (of_bob, invite) = if is_accepted { (-5, -10) } else { (50, 100) };
        let levels = json!({"users": {ALICE: 100, BOB: of_bob}, "invite": invite});
        script.add(script.state(ALICE, POWER_LEVELS, "", levels));
        let pruned = script.fixture.pdus.last().unwrap().redacted();
        let lost = script.add(script.message(&[script.head]));
        let invite = script.add(script.state(BOB, MEMBER, guest, json!({"membership": "invite"})));
        let hidden = script.add(script.message(&[invite]));
        // One only has the invite in its state, and the other only cites it.
        if is_accepted {
            script.add(script.message(&[hidden]));
        } else {
            let mut join = script.state(guest, MEMBER, guest, json!({"membership": "join"}));
            join.auth_events = script.finish(join.clone()).auth_events().to_vec();
            join.auth_events.push(invite);
            script.insert(roomstate_testkit::script::signed(&join, RoomVersion::V10));
            script.add(script.message(&[script.head]));
        }
        let desk = database_of(script);
        let gone = format!("WHERE event_id IN ('{lost}', '{hidden}')");
        for table in ["events", "event_to_state_groups"] {
            change(&desk, &format!("DELETE FROM {table} {gone}"));
        }
        change(&desk, &format!("UPDATE events SET outlier = 1 WHERE event_id = '{invite}'"));
        change(&desk, &format!("DELETE FROM event_to_state_groups WHERE event_id = '{invite}'"));
        assert!(findings(&desk, "wrong_state").is_empty());
        store_copy(&desk, &pruned);
        assert_eq!(desk.run("audit db").code, 3, "{is_accepted}: {}", desk.run("audit db").stdout);
    }
}
