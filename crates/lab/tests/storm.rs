//! A small storm with all its hardships. No figure is looked at, only whether promises are kept,
//! and whether the report would have noticed if they were not.
//!
//! It needs `roomstate` beside `roomstate-lab`, as `cargo test --workspace` leaves it.

use std::fs;
use std::path::Path;
use std::process::Command;

use serde_json::{Value, json};

const SMALL: &str = "--room-scale 0.001 --newcomers 12 --duration 8 --users-per-hour 10000";

/// The exit code and the last line.
fn storm(arguments: &str, folder: &Path) -> (Option<i32>, Value) {
    let mut command = Command::new(env!("CARGO_BIN_EXE_roomstate-lab"));
    let output = command.arg("storm").args(arguments.split(' ')).current_dir(folder).output();
    let output = output.unwrap();
    eprint!("{}", String::from_utf8_lossy(&output.stderr));
    let last = String::from_utf8_lossy(&output.stdout).lines().last().map(serde_json::from_str);
    (output.status.code(), last.expect("there is no report").unwrap())
}

/// The report on a copy of the records in which `spoil` has changed the first that it can.
fn report_spoilt(folder: &Path, spoil: fn(&mut Value) -> Option<()>) -> Value {
    let records = fs::read_to_string(folder.join("out/records-0.jsonl")).unwrap();
    let mut records: Vec<Value> = records.lines().map(|it| it.parse().unwrap()).collect();
    records.iter_mut().find_map(spoil).expect("there is no such record");
    let lines: String = records.iter().map(|record| format!("{record}\n")).collect();
    fs::write(folder.join("spoilt.jsonl"), lines).unwrap();
    let (code, summary) = storm("--report spoilt.jsonl", folder);
    assert_eq!(code, Some(1), "{summary}");
    summary
}

fn set(record: &mut Value, pointer: &str, value: Value) -> Option<()> {
    record.pointer_mut(pointer).map(|field| *field = value)
}

#[test]
fn a_storm_keeps_every_promise_and_its_report_notices_each_broken_one() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    let (code, summary) =
        storm(&format!("{SMALL} --until resident --patience 240 --data data --out out"), folder);
    assert_eq!(code, Some(0), "{summary}");
    assert_eq!((&summary["joins"], &summary["wrong"]), (&json!(12), &json!(0)));
    assert_eq!(fs::read_dir(folder.join("data")).unwrap().count(), 0);

    let wrong_hash = |it: &mut Value| set(it, "/join/answers/0/state_hash", json!("00"));
    assert_eq!(report_spoilt(folder, wrong_hash)["wrong"], 1);
    let never_resident = |it: &mut Value| {
        it.pointer("/join/answers/0")?;
        set(it, "/join/reached_ms/2", Value::Null)
    };
    assert_eq!(report_spoilt(folder, never_resident)["unfinished"], 1);
    let vanished =
        |it: &mut Value| set(it, "/user/acknowledged/1", json!(format!("${}", "A".repeat(43))));
    assert_eq!(report_spoilt(folder, vanished)["lost"], 1);
    let other_state = |it: &mut Value| set(it, "/ending/state/state_hash", json!("00"));
    let split = report_spoilt(folder, other_state);
    assert_eq!([&split["disagreeing"], &split["split"][1], &split["lost"]], [1, 1, 0]);
    let unrecorded =
        |it: &mut Value| set(it, "/ending/state/heads/0", json!(format!("${}", "A".repeat(43))));
    assert_eq!(report_spoilt(folder, unrecorded)["troubles"], 1);
}

#[test]
fn members_talk_in_a_storm_and_its_report_notices_each_broken_promise() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    // For another number of residents than the storm has.
    let mut prepare = Command::new(env!("CARGO_BIN_EXE_roomstate-lab"));
    prepare.args("storm --prepare room --room-scale 0.001 --residents 16".split(' '));
    assert!(prepare.current_dir(folder).status().unwrap().success());
    let small = SMALL.replace("--room-scale 0.001", "--prepared room");
    let (code, summary) = storm(&format!("{small} --patience 240 --data data --out out"), folder);
    assert_eq!(code, Some(0), "{summary}");
    assert_eq!((&summary["room_notaries"], &summary["split"]), (&json!(true), &json!([])));
    for field in
        ["/first_message_p99_ms", "/with_witnesses/left_out", "/with_quorum/left_out", "/attackers"]
    {
        assert!(summary.pointer(field).is_some_and(Value::is_number), "{field} of {summary}");
    }

    for phase in ["verified", "first_message", "delivery"] {
        let times =
            ["half_ms", "p90_ms", "last_ms"].map(|it| summary["phases"][phase][it].as_f64());
        assert!(times[0].is_some() && times.is_sorted(), "{phase} of {summary}");
    }
    for servers in ["newcomers_joining", "residents"] {
        assert!(summary["time_shares"][servers]["computing"].as_f64() > Some(0.0), "{summary}");
    }

    let silent = |it: &mut Value| {
        it.pointer("/join/message/0")?;
        set(it, "/join/message", Value::Null)
    };
    assert_eq!(report_spoilt(folder, silent)["unfinished"], 1);
    let vanished =
        |it: &mut Value| set(it, "/join/message/1", json!(format!("${}", "A".repeat(43))));
    assert_eq!(report_spoilt(folder, vanished)["lost"], 1);
    let other_text = |it: &mut Value| set(it, "/inbox/fingerprints", json!(1));
    assert_eq!(report_spoilt(folder, other_text)["wrong"], 1);
    let shown_nothing = |it: &mut Value| {
        set(it, "/inbox/shown", json!(""))?;
        set(it, "/inbox/fingerprints", json!(0))
    };
    assert_ne!(report_spoilt(folder, shown_nothing)["undelivered"], 0);
    let other_state = |it: &mut Value| {
        it.pointer("/ending/state/member")?;
        set(it, "/ending/state/state_hash", json!("00"))
    };
    assert_eq!(report_spoilt(folder, other_state)["disagreeing"], 1);
    let stale = |it: &mut Value| set(it, "/ending/state/member/stale", json!(true));
    assert_eq!(report_spoilt(folder, stale)["disagreeing"], 1);
}

#[test]
fn newcomers_with_one_short_list_wait_for_its_quorum_and_count_in_the_headline() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    let lists = "--lists shared --quorum 2-of-3 --limit-ms 999000";
    let (code, summary) = storm(&format!("{SMALL} {lists} --patience 240 --out out"), folder);
    assert_eq!(code, Some(0), "{summary}");
    let (headline, by_quorum) = (&summary["headline"], &summary["by_quorum"]["verified"]);
    assert_eq!([&headline["share"], &headline["limit_ms"]], [&json!(1.0), &json!(999_000)]);
    assert!(by_quorum["share_without"].as_f64() > Some(0.0), "{summary}");
    assert!(by_quorum["after_return_worst_ms"].is_number(), "{summary}");
    assert_ne!(summary["file_systems"][0].as_str().unwrap(), "unknown");

    let (code, strict) = storm("--report out --limit-ms 0", folder);
    assert_eq!((code, &strict["headline"]["share"]), (Some(0), &json!(0.0)));
    assert_eq!(strict["headline"]["newcomers"], headline["newcomers"]);
}

#[test]
fn bans_and_redactions_hold_in_a_storm_and_its_report_notices_if_not() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    let (code, summary) = storm(&format!("{SMALL} --spammers 4 --patience 240 --out out"), folder);
    assert_eq!(code, Some(0), "{summary}");
    let count = |field: &str| summary["moderation"][field].as_u64().unwrap();
    // Nine residents are honest. Members must have been searched too, and not blindly.
    assert!(count("audited") >= count("with_kept_words") && count("with_kept_words") > 9);

    let faulty = |it: &mut Value| set(it, "/audit/faults", json!(["it shows spam"]));
    assert_eq!(report_spoilt(folder, faulty)["moderation"]["faulty"], 1);
    let vanished = |it: &mut Value| set(it, "/spam/3", json!(format!("${}", "A".repeat(43))));
    assert_eq!(report_spoilt(folder, vanished)["lost"], 1);
}

#[test]
fn a_wide_storm_counts_its_witnesses_questions_and_its_report_notices_a_missing_remark() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    let wide = SMALL.replace("--duration 8", "--duration 20 --wide --spammers 2");
    let (code, summary) = storm(&format!("{wide} --patience 240 --out out"), folder);
    assert_eq!(code, Some(0), "{summary}");
    let [calm, after_death] = ["calm", "after_death"].map(|it| &summary["wide"][it]);
    assert_eq!([&calm["messages"], &after_death["messages"]], [10, 16]);
    assert_eq!(after_death["servers"], 21, "the dead witness is not read");
    assert!(after_death["questions_at_busiest_witness"].as_f64() > Some(0.0), "{summary}");
    assert!(after_death["delivery_p99_ms"].is_number(), "{summary}");
    assert!(calm["routes"]["timeline"].is_null(), "the storm's own requests do not count");

    let unheard = |it: &mut Value| {
        it.pointer("/inbox/since_ms")?.as_f64().filter(|ms| *ms < 19_500.0)?;
        set(it, "/inbox/limited", json!(false)).and(set(it, "/inbox/talk_ms/25", Value::Null))
    };
    assert_eq!(report_spoilt(folder, unheard)["undelivered"], 1);
    let vanished = |it: &mut Value| set(it, "/said/1/1", json!(format!("${}", "A".repeat(43))));
    assert_eq!(report_spoilt(folder, vanished)["lost"], 1);
    let unsaid = |it: &mut Value| set(it, "/said/1", Value::Null);
    assert_eq!(report_spoilt(folder, unsaid)["unacknowledged"], 1);
}

#[test]
fn clients_sync_in_a_storm_and_its_report_notices_each_broken_promise() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    let (code, summary) = storm(&format!("{SMALL} --clients 3 --patience 240 --out out"), folder);
    assert_eq!(code, Some(0), "{summary}");
    assert_eq!(summary["clients"]["users"], 36);

    let other_text = |it: &mut Value| set(it, "/household/inboxes/1/fingerprints", json!(1));
    assert_eq!(report_spoilt(folder, other_text)["wrong"], 1);
    let shown_nothing = |it: &mut Value| {
        set(it, "/household/inboxes/0/since_ms", json!(0))?;
        set(it, "/household/inboxes/0/limited", json!(false))?;
        set(it, "/household/inboxes/0/shown", json!(""))?;
        set(it, "/household/inboxes/0/fingerprints", json!(0))
    };
    assert_eq!(report_spoilt(folder, shown_nothing)["undelivered"], 12);
    let shut_out = |it: &mut Value| set(it, "/household/joins_ms/1", Value::Null);
    assert_eq!(report_spoilt(folder, shut_out)["unacknowledged"], 1);
    let spam = |it: &mut Value| set(it, "/household/faults", json!(["it has shown spam"]));
    assert_eq!(report_spoilt(folder, spam)["moderation"]["faulty"], 1);
}
