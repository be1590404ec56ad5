//! `roomstate resolve`, run as a user runs it.

mod support;

use roomstate_event::RoomVersion::{self, V10, V11, V12};
use roomstate_event::{EventId, Keys, Pdu, SigningKey};
use roomstate_room::MemoryLog;
use roomstate_store::import::{EventsFile, Import};
use roomstate_testkit::line::Line;
use serde_json::json;
use support::{ALICE, BOB, Run, SERVERS, Story, roomstate};

const ROOM_ID: &str = "!room:a.example";

fn stories() -> [Story; RoomVersion::ALL.len()] {
    RoomVersion::ALL.map(|version| Story::new(version, ROOM_ID, 0))
}

fn resolve(lines: &[String], options: &[&str]) -> Run {
    roomstate(&[&["resolve", "events", "--keys", "keys"], options].concat(), lines, &SERVERS)
}

fn resolve_all(lines: &[String]) -> Run {
    resolve(lines, &["--all", "--json", "--with-state"])
}

fn assert_waits(run: &Run, event: &Pdu, missing: &Pdu) {
    let answer = run.answer(event.id());
    assert_eq!((run.code, &answer["status"]), (3, &json!("not_yet_resolvable")));
    assert_eq!(answer["missing"], json!([missing.id()]));
    assert_eq!(answer.get("state_hash"), None);
}

fn forged(event: &Pdu) -> String {
    event.sign(&SigningKey::from_seed(event.origin(), "1", [0; 32])).to_json()
}

#[test]
fn verdicts_and_states() {
    for story in stories() {
        let run = resolve_all(&story.lines());
        assert_eq!((run.code, run.stderr.as_str(), run.answers().len()), (0, "", 9));
        assert_eq!(run.answers()[0]["entries"], 0, "the create event comes first");
        assert_eq!(run.answer(story.topic.id())["status"], "accepted");

        // The ban wins, and takes Bob's topic with it.
        let merge = run.answer(story.merge.id());
        let state = json!([
            ["m.room.create", "", story.create.id()],
            ["m.room.join_rules", "", story.rules.id()],
            ["m.room.member", ALICE, story.alice.id()],
            ["m.room.member", BOB, story.ban.id()],
            ["m.room.power_levels", "", story.power.id()],
        ]);
        assert_eq!((&merge["state"], &merge["entries"]), (&state, &json!(5)));

        let rejoin = run.answer(story.rejoin.id());
        assert_eq!(rejoin["status"], "rejected");
        assert!(
            rejoin["rule"].is_string() && rejoin["reason"].as_str().unwrap().contains("banned")
        );
        assert_eq!(rejoin["state_hash"], merge["state_hash"]);
        assert_ne!(rejoin["seal"], merge["seal"]);
    }
}

#[test]
fn the_current_state_comes_with_its_heads() {
    let story = Story::new(V12, ROOM_ID, 0);
    let at_merge = resolve_all(&story.lines()).answer(story.merge.id());
    let run = resolve(&story.lines_without(&story.merge), &["--json", "--with-state"]);
    let ([current], 3) = (&run.answers()[..], run.code) else { panic!("{run:?}") };
    assert_eq!((&current["status"], &current["waiting"]), (&json!("incomplete"), &json!(1)));
    let mut heads = [story.topic.id(), story.ban.id()];
    heads.sort();
    assert_eq!(current["heads"], json!(heads));
    assert_eq!(
        (&current["state_hash"], &current["state"]),
        (&at_merge["state_hash"], &at_merge["state"])
    );
    assert_eq!(
        (&current["unresolved"], &current["missing"]),
        (&json!(1), &json!([story.merge.id()]))
    );
}

#[test]
fn each_at_gets_its_answer_in_turn() {
    let story = Story::new(V11, ROOM_ID, 0);
    let ids =
        [story.rejoin.id(), EventId::from_bytes([0; 32]), story.bob.id()].map(|id| id.to_string());
    let asked: Vec<&str> = ids.iter().flat_map(|id| ["--at", id]).collect();
    let run = resolve(&story.lines(), &[&asked[..], &["--json"]].concat());
    let statuses: Vec<_> = run.answers().iter().map(|answer| answer["status"].clone()).collect();
    assert_eq!(
        (run.code, json!(statuses)),
        (3, json!(["rejected", "not_yet_resolvable", "accepted"]))
    );
    assert_eq!(run.answers()[2].get("state"), None);

    let for_people = resolve(&story.lines(), &asked[..2]);
    assert_eq!(for_people.code, 0);
    assert!(for_people.stdout.starts_with(&format!("{} rejected by rule ", ids[0])));
}

#[test]
fn order_repeats_threads_and_pipes_change_nothing() {
    for story in stories() {
        let expected = resolve_all(&story.lines()).stdout;
        // Enough repeats for many chunks, with the create event at the very end.
        let backwards = story.lines().into_iter().rev();
        let lines: Vec<_> = backwards.flat_map(|line| vec![format!("{line}\r\n"); 150]).collect();
        for (events, threads) in [("events", "1"), ("events", "5"), ("-", "2")] {
            let args = [
                "resolve",
                events,
                "--keys",
                "keys",
                "--threads",
                threads,
                "--all",
                "--json",
                "--with-state",
            ];
            let run = roomstate(&args, &lines, &SERVERS);
            assert_eq!((run.code, &run.stdout, run.stderr.as_str()), (0, &expected, ""));
        }
    }
}

#[test]
fn bad_lines_are_named_and_the_others_count() {
    for story in stories() {
        let bob = story.bob.to_json();
        let elsewhere = Story::new(V11, "!other:a.example", 0);
        let bad = [
            (bob[..200].to_owned(), "ends too early"),
            ("hello".into(), "invalid JSON"),
            (forged(&story.bob), "bad signature"),
            (forged(&story.create), "bad signature"),
            (story.power.redacted().to_json(), "whole copy"),
            (bob.replace(r#""x""#, "1.5"), "float"),
            ("[".repeat(100_000), "nested too deeply"),
            ("x".repeat(3 << 20), "too large"),
            (elsewhere.alice.to_json(), "another room"),
            (elsewhere.create.to_json().replace(r#""11""#, r#""5""#), r#""5" is not supported"#),
        ];
        let lines: Vec<_> = bad.iter().map(|(line, _)| line.clone()).chain(story.lines()).collect();
        let run = resolve_all(&lines);
        // Nothing shows that the line which breaks off is of an event that the file also has whole.
        assert_eq!((run.code, &run.stdout), (3, &resolve_all(&story.lines()).stdout));
        let without_it = resolve_all(&lines[1..]);
        assert_eq!((without_it.code, &without_it.stdout), (0, &run.stdout));
        // Each kind has its count, and at most three examples. Alone, every line is an example.
        let counts = run.stderr.lines().filter(|line| !line.starts_with(' '));
        let counts = counts.map(|line| line.rsplit(' ').next().unwrap().parse::<usize>().unwrap());
        assert_eq!(counts.sum::<usize>(), bad.len(), "{}", run.stderr);
        for (number, (line, reason)) in bad.iter().enumerate() {
            let lines = [vec![String::new(); number], vec![line.clone()], story.lines()].concat();
            let told = resolve_all(&lines).stderr;
            let [_, example, _] = told.lines().collect::<Vec<_>>()[..] else { panic!("{told}") };
            let is_named = example.starts_with(&format!("    line {}: ", number + 1));
            assert!(is_named && example.contains(reason), "{told}");
        }
    }
}

#[test]
fn a_missing_ancestor_is_named() {
    for story in stories() {
        let run = resolve_all(&story.lines_without(&story.topic));
        assert_waits(&run, &story.merge, &story.topic);
        assert_waits(&run, &story.rejoin, &story.topic);
        assert_eq!(run.answer(story.ban.id()), resolve_all(&story.lines()).answer(story.ban.id()));
    }
}

#[test]
fn an_unknown_key_is_named() {
    let story = Story::new(V12, ROOM_ID, 0);
    let args = ["resolve", "events", "--keys", "keys", "--all", "--json"];
    let run = roomstate(&args, &story.lines(), &["a.example"]);
    assert_eq!(run.answer(story.rules.id())["status"], "accepted");
    for event in [&story.bob, &story.ban] {
        assert_waits(&run, event, &story.bob);
        assert_eq!(run.answer(event.id())["missing_keys"], json!([["b.example", "ed25519:1"]]));
    }
}

#[test]
fn a_redacted_copy_will_do_unless_redaction_could_change_a_verdict() {
    for story in stories() {
        let with_redacted = |event: &Pdu| {
            resolve_all(&[story.lines_without(event), vec![event.redacted().to_json()]].concat())
        };
        let run = with_redacted(&story.bob);
        match story.create.version() {
            RoomVersion::V8 => assert_waits(&run, &story.merge, &story.bob),
            _ => assert_eq!(run.stdout, resolve_all(&story.lines()).stdout),
        }
        let run = with_redacted(&story.power);
        assert_waits(&run, &story.power, &story.power);
        assert_waits(&run, &story.merge, &story.power);
        if story.create.version() <= V10 {
            assert_waits(&with_redacted(&story.create), &story.merge, &story.create);
        }
    }
}

#[test]
fn without_a_good_create_event_nothing_is_resolvable() {
    for story in stories() {
        let without = story.lines_without(&story.create);
        let with_another_id = story.create.to_json().replace(r#""depth":0"#, r#""depth":1"#);
        for instead in [String::new(), forged(&story.create), with_another_id] {
            let lines = [without.clone(), vec![instead]].concat();
            let run = resolve_all(&lines);
            story.events()[1..].iter().for_each(|event| assert_waits(&run, event, &story.create));
            assert_eq!(resolve(&lines, &[]).code, 3);
        }
    }
}

#[test]
fn the_room_is_the_one_that_most_events_belong_to() {
    for story in stories() {
        let expected = resolve_all(&story.lines()).stdout;
        // Before version 12 the first four claim the same room ID.
        let rivals = (1..5).map(|variant| Story::new(story.create.version(), ROOM_ID, variant));
        let others = RoomVersion::ALL.map(|version| Story::new(version, "!other:a.example", 9));
        for rival in rivals.chain(others) {
            let repeated = vec![rival.create.to_json(); 20];
            for lines in
                [[repeated.clone(), story.lines()].concat(), [story.lines(), repeated].concat()]
            {
                assert_eq!(resolve_all(&lines).stdout, expected);
            }
            let id = rival.create.id().to_string();
            let lines = [story.lines(), rival.lines()[..2].to_vec()].concat();
            let chosen = resolve(&lines, &["--create", &id, "--json"]);
            assert_eq!(chosen.answers()[0]["heads"], json!([rival.alice.id()]));
        }
    }
}

#[test]
fn unusable_input_exits_with_2() {
    let story = Story::new(V11, ROOM_ID, 0);
    let unsupported = story.create.to_json().replace(r#""11""#, r#""5""#);
    let unsupported = Pdu::from_unhashed_json(unsupported.as_bytes(), V11).unwrap().to_json();
    let with_files =
        |events, keys| roomstate(&["resolve", events, "--keys", keys], &story.lines(), &SERVERS);
    for (run, complaint) in [
        (resolve(&[], &[]), "no events"),
        (resolve(&["{}".into()], &[]), "line 1: the event has no `type`"),
        (resolve(&[unsupported], &[]), r#"line 1: room version "5" is not supported"#),
        (resolve(&story.lines(), &["--at", "nonsense"]), "--at"),
        (resolve(&story.lines(), &["--threads", "0"]), "--threads"),
        (with_files("absent", "keys"), "cannot use absent"),
        (with_files("events", "events"), "cannot use the keys"),
    ] {
        assert!(
            run.code == 2 && run.stdout.is_empty() && run.stderr.contains(complaint),
            "{run:?}"
        );
    }
}

#[test]
fn an_assumed_state_crosses_a_gap_and_is_labelled() {
    for story in stories() {
        let Story { topic, merge, rejoin, .. } = &story;
        let truth = resolve_all(&story.lines());
        let entries = truth.answer(merge.id())["state"].as_array().unwrap().clone();
        let mut ids: Vec<_> = entries.iter().map(|entry| entry[2].clone()).collect();
        let file = tempfile::NamedTempFile::new().unwrap();
        let option = format!("--assume-state={}={}", merge.id(), file.path().display());
        let assuming = |lines: &[String], state: serde_json::Value, options: &[&str]| {
            std::fs::write(&file, state.to_string()).unwrap();
            resolve(lines, &[&["--json", "--with-state", &option], options].concat())
        };

        let gapped = story.lines_without(topic);
        let gaps = resolve(&gapped, &["--gaps", "--at", &rejoin.id().to_string()]);
        assert_eq!(gaps.stdout, format!("{}\n", merge.id()));
        let run = assuming(&gapped, json!({"pdu_ids": ids}), &["--all"]);
        assert_eq!(run.code, 3);
        for event in [merge, rejoin] {
            let (found, real) = (run.answer(event.id()), truth.answer(event.id()));
            assert_eq!((&found["status"], &found["verdict"]), (&json!("assumed"), &real["status"]));
            assert_eq!(
                (&found["state"], &found["state_hash"]),
                (&real["state"], &real["state_hash"])
            );
            assert_eq!(found["assumptions"], json!([{"kind": "state", "event_id": merge.id()}]));
            assert_eq!((&found["missing"], found.get("seal")), (&json!([topic.id()]), None));
        }
        assert_eq!(run.answer(story.ban.id()), truth.answer(story.ban.id()));
        let current = assuming(&gapped, json!(ids), &[]);
        let answer = &current.answers()[0];
        assert_eq!((current.code, &answer["status"]), (3, &json!("assumed")));
        assert_eq!(answer["heads"], json!([merge.id()]));

        ids.push(json!(story.bob.id()));
        let clash = assuming(&gapped, json!(ids), &[]);
        assert!(clash.code == 2 && clash.stderr.contains("same type and state key"), "{clash:?}");
        let whole = assuming(&story.lines(), json!(ids), &["--all"]);
        assert_eq!((whole.code, whole.stdout), (0, truth.stdout), "the real answers win");
        assert!(whole.stderr.contains("is not the one that was assumed"));
    }
}

#[test]
fn an_assumed_copy_counts_only_if_it_is_signed() {
    for story in stories() {
        let (truth, id) = (resolve_all(&story.lines()), story.power.id().to_string());
        let with = |copy: String| {
            let lines = [story.lines_without(&story.power), vec![copy]].concat();
            resolve(&lines, &["--all", "--json", "--assume-copy", &id])
        };
        let run = with(story.power.redacted().to_json());
        assert_eq!((run.code, &run.answer(story.alice.id())["status"]), (3, &json!("accepted")));
        for event in &story.events()[2..] {
            let (found, real) = (run.answer(event.id()), truth.answer(event.id()));
            assert_eq!((&found["status"], &found["verdict"]), (&json!("assumed"), &real["status"]));
            assert_eq!(found["state_hash"], real["state_hash"]);
        }
        assert_eq!(with(forged(&story.power.redacted())).code, 2);
        assert_eq!(with(story.power.to_json()).code, 0);
    }
}

#[test]
fn no_answer_about_the_present_hides_that_events_wait() {
    let story = Story::new(RoomVersion::V11, "!room:a.example", 0);
    let (whole, stump) = (story.lines(), story.lines_without(&story.rules));
    let without_create = story.lines_without(&story.create);
    let explain = ["explain", "events", "--type", "m.room.member", "--state-key", support::BOB];
    for command in [&["resolve", "events"][..], &explain, &["diff", "events", "events"]] {
        let run = |lines, flags: &[&str]| {
            roomstate(&[command, &["--keys", "keys"], flags].concat(), lines, &SERVERS)
        };
        let (complete, incomplete) = (run(&whole, &["--json"]), run(&stump, &["--json"]));
        assert_eq!((complete.code, &complete.answers()[0]["waiting"]), (0, &json!(0)));
        let waiting = if command[0] == "diff" { 10 } else { 5 };
        assert_eq!((incomplete.code, &incomplete.answers()[0]["waiting"]), (3, &json!(waiting)));
        let headless = run(&without_create, &["--json"]);
        assert_eq!((headless.code, &headless.answers()[0]["waiting"]), (3, &json!(8)));
        let text = run(&stump, &[]).stdout;
        assert!(text.contains(&format!("leaves out {waiting} events")), "{text}");
        for misleading in ["not in the state", "current state", "The same events"] {
            assert!(!text.contains(misleading), "{text}");
        }
    }
    let checkpoint = ["checkpoint", "events", "--keys", "keys", "--out", "checkpoint"];
    assert_eq!(roomstate(&checkpoint, &whole, &SERVERS).code, 0);
    let incomplete = roomstate(&checkpoint, &stump, &SERVERS);
    assert!(incomplete.code == 3 && incomplete.stderr.contains("leaves out 5 events"));
}

#[test]
fn no_flipped_bit_takes_an_event_out_unnoticed() {
    let (key, file) =
        (SigningKey::from_seed("a.example", "1", [1; 32]), tempfile::NamedTempFile::new().unwrap());
    let mut keys = Keys::default();
    keys.insert(key.server(), key.key_id(), key.verifying_key());
    let import = Import { threads: std::num::NonZeroUsize::MIN, ..Import::new(&keys) };
    for version in [V10, V12] {
        let mut line = Line::found(version, &key, 1_700_000_000_000);
        let start = String::from_iter(line.events.iter().map(|it| it.to_json() + "\n"));
        let ban = line.add(&key, "m.room.member", Some(BOB), json!({"membership": "ban"}));
        for bit in 0..8 * ban.to_json().len() {
            let mut last = ban.to_json().into_bytes();
            last[bit / 8] ^= 1 << (bit % 8);
            std::fs::write(&file, [start.as_bytes(), &last].concat()).unwrap();
            let mut events = EventsFile::open(file.path()).unwrap();
            let found = import.run(&mut events, MemoryLog::default(), &mut Vec::new()).unwrap();
            let is_noticed = found.unresolved_len() > 0;
            assert!(is_noticed || found.room.unwrap().holds(&ban.id()), "{}", last.escape_ascii());
        }
    }
}
