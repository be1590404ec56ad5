//! Every format gives the answers that one PDU a line gives.

use roomstate_event::{Pdu, RoomVersion, base64};
use roomstate_federation::KeyDocument;
use serde_json::{Value, json};

use crate::support::{BOB, SERVERS, Story, key};
use crate::{Desk, lines, value};

const ALL: &str = "--keys keys --all --json";

fn story(version: RoomVersion) -> (Story, Desk) {
    let (story, desk) = (Story::new(version, "!room:a.example", 0), Desk::new());
    desk.write("plain", lines(story.lines()));
    (story, desk)
}

fn values(events: &[&Pdu]) -> Vec<Value> {
    events.iter().map(|event| value(event)).collect()
}

#[test]
fn arrays_documents_and_several_files_are_read_like_lines() {
    for version in RoomVersion::ALL {
        let (story, desk) = story(version);
        let (expected, events) =
            (desk.run(&format!("resolve plain {ALL}")), values(&story.events()));
        desk.write("array", json!(events));
        desk.write("pretty", format!("\u{feff}{:#}", json!(events)));
        desk.write("jq", lines(events.iter().map(|event| format!("{event:#}"))));
        desk.write("tardis", json!({"tardis_version": 1, "events": events}));
        desk.write("backfill", json!({"origin": "a.example", "pdus": events[4..]}));
        desk.write("start", lines(&events[..5]).trim_end());
        for files in ["array", "pretty", "jq", "tardis", "backfill start", "start array plain"] {
            let run = desk.run(&format!("resolve {files} {ALL}"));
            assert_eq!((run.code, &run.stdout, &*run.stderr), (0, &expected.stdout, ""), "{files}");
        }
        let prove =
            format!("prove backfill start --keys keys --at {} --out proof", story.merge.id());
        assert_eq!(desk.run(&prove).code, 0);
        desk.write("cut", &format!("{:#}", json!(events))[..900]);
        let cut = desk.run("resolve cut --keys keys");
        assert!(
            cut.code == 2 && cut.stderr.lines().count() == 1 && cut.stderr.contains("EOF"),
            "{cut:?}"
        );
    }
}

#[test]
fn only_the_fields_that_the_content_hash_does_not_cover_are_dropped() {
    for version in RoomVersion::ALL {
        let (story, desk) = story(version);
        // The sender's own odd field is covered. Power levels count only if the hash matches.
        let mut power = value(&story.power);
        (power["prev_events"], power["org.example.own"]) = (json!([story.merge.id()]), json!(1));
        let power = Pdu::from_unhashed_json(power.to_string().as_bytes(), version).unwrap();
        let power = power.sign(&key("a.example"));
        let mut events = values(&[&story.events()[..], &[&power]].concat());
        desk.write("plain", lines(&events));
        for event in &mut events {
            event["__shortstatehash"] = json!(u64::MAX);
            event["origin"] = json!("exporter.example");
            event["room_id"] = json!(story.create.room_id());
        }
        desk.write("exported", lines(&events));
        let [expected, run] =
            ["plain", "exported"].map(|it| desk.run(&format!("resolve {it} {ALL}")));
        assert_eq!((run.code, &run.stdout, &*run.stderr), (0, &expected.stdout, ""));
        assert_eq!(run.answer(power.id())["status"], "accepted");
    }
}

#[test]
fn an_answer_to_send_join_or_state_is_an_assumption() {
    for version in RoomVersion::ALL {
        let (story, desk) = story(version);
        let Story { create, alice, power, rules, bob, ban, merge, rejoin, .. } = &story;
        let real = desk.run(&format!("resolve plain {ALL}")).answer(rejoin.id());
        let (state, chain) = (values(&[create, alice, power, rules, ban]), values(&[bob]));
        let mut joined = json!({"state": state, "auth_chain": chain, "event": value(rejoin)});
        desk.write("v2", &joined);
        desk.write("v1", json!([200, joined]));
        desk.write("state", json!({"pdus": state, "auth_chain": chain, "event_id": merge.id()}));
        desk.write("later", lines(values(&[merge, rejoin])));
        for files in ["v2", "v1", "state later"] {
            let run = desk.run(&format!("resolve {files} {ALL}"));
            let found = run.answer(rejoin.id());
            assert_eq!(
                (run.code, &found["status"], found.get("seal")),
                (3, &json!("assumed"), None)
            );
            assert_eq!(
                (&found["verdict"], &found["state_hash"]),
                (&real["status"], &real["state_hash"])
            );
            let signed =
                desk.run(&format!("prove {files} --keys keys --at {} --out proof", rejoin.id()));
            assert!(signed.code == 3 && !desk.0.path().join("proof").exists(), "{signed:?}");
        }
        joined["members_omitted"] = json!(true);
        desk.write("partial", &joined);
        let partial = desk.run(&format!("resolve partial {ALL}")).answer(rejoin.id());
        assert_eq!(partial["status"], "not_yet_resolvable");
    }
}

#[test]
fn a_tardis_scenario_with_made_up_ids_is_resolved_and_audited() {
    let desk = Desk::new();
    let event = |id: &str, kind: &str, key: &str, content: &str, prev: &str, auth: &str| {
        format!(
            "{{event_id: '{id}', type: 'm.room.{kind}', sender: '@a:x', state_key: '{key}', \
             content: {content}, prev_events: [{prev}], auth_events: [{auth}]}}, // a comment\n"
        )
    };
    let auth = "'$CREATE', '$JOIN'";
    let events = [
        event("$CREATE", "create", "", "{creator: '@a:x'}", "", ""),
        event("$JOIN", "member", "@a:x", "{membership: 'join'}", "'$CREATE'", "'$CREATE'"),
        event("$OLD", "topic", "", "{topic: 'old'}", "'$JOIN'", auth),
        event("$NEW", "topic", "", "{topic: 'new'}", "'$OLD'", auth),
        event("$LATE", "name", "", "{name: 'Lounge'}", "'$NEW', '$MISSING'", auth),
    ];
    let stored = "precalculated_state_after: {$LATE: ['$CREATE', '$JOIN', '$OLD', '$LATE']}";
    desk.write(
        "a.json5",
        format!("{{tardis_version: 1, {stored}, events: [{}]}}", events.concat()),
    );
    let run = desk.run("audit a.json5 --unverified --json");
    let [reset, _] = &run.answers()[..] else { panic!("{run:?}") };
    assert_eq!(
        (run.code, &reset["kind"], &reset["room_name"]),
        (1, &json!("gap"), &json!("Lounge"))
    );
    assert!(run.stderr.contains(&format!("{} $NEW", reset["lost"].as_str().unwrap())), "{run:?}");
    assert_eq!(reset["repairs"][0]["content"], json!({"topic": "new"}));
}

#[test]
fn without_keys_every_answer_is_labelled_and_nothing_is_signed() {
    let (story, desk) = story(RoomVersion::V12);
    let at = story.merge.id();
    for command in
        ["resolve plain", "resolve plain --all", "explain plain", "diff plain plain", "audit plain"]
    {
        let checked = desk.run(&format!("{command} --keys keys --json"));
        let unchecked = desk.run(&format!("{command} --unverified --json"));
        assert!(unchecked.code == checked.code && !checked.stdout.contains(r#""verified""#));
        for (mut expected, found) in checked.answers().into_iter().zip(unchecked.answers()) {
            expected["verified"] = json!(false);
            expected.get_mut("unverified_rooms").into_iter().for_each(|it| *it = json!(1));
            assert_eq!(expected, found);
        }
        assert!(desk.run(&format!("{command} --unverified")).stdout.contains("UNVERIFIED"));
        assert!(desk.run(command).stderr.contains("--unverified"));
    }
    for command in ["prove", "checkpoint"] {
        assert_eq!(desk.run(&format!("{command} plain --unverified --at {at} --out x")).code, 2);
    }
}

#[test]
fn key_documents_are_keys_and_a_bad_entry_spoils_only_itself() {
    let (_, desk) = story(RoomVersion::V11);
    let expected = desk.run(&format!("resolve plain {ALL}")).stdout;
    let document = |server| KeyDocument::publishing(&key(server), &[], 0).unwrap();
    let [a, mut b] = SERVERS.map(|it| serde_json::from_str::<Value>(document(it).json()).unwrap());
    b["old_verify_keys"] = b["verify_keys"].take();
    b["verify_keys"] = json!({"ed25519:short": {"key": base64::encode([1; 5])}});
    for keys in
        [lines([&a, &b]), json!([a, b]).to_string(), json!({"server_keys": [a, b]}).to_string()]
    {
        desk.write("keys", keys);
        let run = desk.run(&format!("resolve plain {ALL}"));
        assert!(
            run.stdout == expected && run.stderr.contains("ed25519:short of b.example"),
            "{run:?}"
        );
    }
}

#[test]
fn a_wrong_file_is_summed_up_in_a_few_lines() {
    let (story, desk) = story(RoomVersion::V11);
    desk.write("many", lines(std::iter::repeat_n(story.lines(), 2000).flatten()));
    desk.write("junk", "not JSON\n".repeat(70_000));
    desk.write("none", "{}");
    for (command, told) in [
        ("resolve many --keys none", ["keys are unknown: 18000", "roomstate keys fetch"]),
        ("resolve junk --keys keys", ["not canonical JSON: 70000", "line 3: "]),
        ("resolve plain junk --keys keys", ["not canonical JSON: 70000", "junk, line 3: "]),
    ] {
        let stderr = desk.run(command).stderr;
        let lines = stderr.lines().filter(|line| !line.contains("% read after"));
        assert!(lines.count() <= 7 && told.iter().all(|it| stderr.contains(it)), "{stderr}");
    }
}

#[test]
fn two_lists_of_state_are_compared() {
    let (story, desk) = story(RoomVersion::V12);
    let Story { create, alice, bob, ban, .. } = &story;
    let for_clients = |it: &Pdu| json!({"event_id": it.id(), "type": it.event_type(), "state_key": it.state_key(), "sender": it.sender()});
    desk.write("clients", json!([create, alice, bob].map(for_clients)));
    desk.write("state", json!({"pdus": values(&[create, alice, ban]), "auth_chain": []}));
    desk.write("ids", json!({"pdu_ids": [create.id(), alice.id(), ban.id()]}));
    desk.write("text", lines([ban.id(), alice.id(), create.id()]));
    for same in ["state ids", "ids text"] {
        assert_eq!(desk.run(&format!("diff {same}")).code, 0);
    }
    let run = desk.run("diff clients state --json");
    let entry =
        json!({"type": "m.room.member", "state_key": BOB, "event_ids": [bob.id(), ban.id()]});
    assert_eq!((run.code, &run.answers()[0]["entries"]), (1, &json!([entry])));
    assert_eq!(desk.run("diff clients plain --keys keys").code, 2);
}

#[test]
fn a_file_that_breaks_off_in_a_line_is_incomplete() {
    let (story, desk) = story(RoomVersion::V11);
    let start = lines(&story.lines()[..6]);
    let last = story.ban.to_json().replacen('{', r#"{"unsigned":{"é":[-1,true,"\u00e9"]},"#, 1);
    let write = |tail: &[u8]| {
        std::fs::write(desk.0.path().join("cut"), [start.as_bytes(), tail].concat()).unwrap()
    };
    for end in (1..40).chain([last.len() - 1]) {
        write(&last.as_bytes()[..end]);
        let run = desk.run("resolve cut --keys keys --json");
        let found = &run.answers()[0];
        let found = json!([run.code, found["status"], found["waiting"], found["unreadable"]]);
        assert_eq!(found, json!([3, "incomplete", 1, 1]), "after {end} bytes");
    }
    desk.write("start", &start);
    let commands =
        ["resolve cut --all", "resolve cut start", "explain cut", "audit cut", "diff cut start"];
    for command in commands.into_iter().chain(["import cut --data data"]) {
        assert_eq!(desk.run(&format!("{command} --keys keys")).code, 3, "{command}");
    }
    let (head, tail) = last.split_at(100);
    for damaged in [format!("{head}\n{start}"), format!("{head}\0\0{tail}"), format!("\0{tail}")] {
        write(damaged.as_bytes());
        assert_eq!(desk.run("resolve cut --keys keys").code, 3, "{damaged}");
    }
    for whole in [&*last, "{}", r#"{"invalid":"\ud800"}"#, "no event"] {
        write(whole.as_bytes());
        assert_eq!(desk.run("resolve cut --keys keys").code, 0, "{whole}");
    }
}

#[test]
fn a_file_with_a_long_tail_of_zeros_or_a_response_among_its_lines_is_incomplete() {
    let (story, desk) = story(RoomVersion::V11);
    let (start, ban) = (lines(&story.lines()[..6]), story.ban.to_json());
    let long = format!(r#"{{"pad":"{}","pdus":[{ban}]}}"#, " ".repeat(2 << 20));
    for tail in ["\0".repeat(2 << 20), format!(r#"{{"pdus":[{ban}]}}"#), format!("[{ban}]"), long] {
        desk.write("mixed", format!("{start}{tail}"));
        for command in ["resolve mixed", "import mixed --data data"] {
            assert_eq!(desk.run(&format!("{command} --keys keys")).code, 3, "{:?}", &tail[..9]);
            let _ = std::fs::remove_dir_all(desk.0.path().join("data"));
        }
    }
    for harmless in [r#"{"sender":1}"#, r#"{"pdus":[]}"#, "[INFO] done"] {
        desk.write("mixed", format!("{start}{harmless}"));
        assert_eq!(desk.run("resolve mixed --keys keys").code, 0, "{harmless}");
    }
}

#[test]
fn a_file_with_a_line_whose_beginning_is_spoilt_is_incomplete() {
    let (story, desk) = story(RoomVersion::V11);
    let (start, ban) = (lines(&story.lines()[..6]), story.ban.to_json());
    let (marked, listed) = (format!("\u{feff}{ban}"), format!(",{ban},"));
    let spoilt = [&ban[40..], &ban[ban.len() - 10..], &marked, &listed].map(str::as_bytes);
    for (number, line) in spoilt.into_iter().chain([&[0xff; 4096][..]]).enumerate() {
        std::fs::write(desk.0.path().join("spoilt"), [start.as_bytes(), line].concat()).unwrap();
        assert_eq!(desk.run("resolve spoilt --keys keys").code, 3, "case {number}");
    }
}

#[test]
fn a_list_of_gaps_says_that_it_passes_over_events_that_cannot_be_used() {
    let (story, desk) = story(RoomVersion::V11);
    let (start, ban) = (lines(&story.lines()[..6]), story.ban.to_json());
    let gaps = |tail: &str, more: &str| {
        desk.write("file", format!("{start}{tail}"));
        desk.run(format!("resolve file --keys keys --gaps {more}").trim_end()).code
    };
    let unknown_key = ban.replace("ed25519:", "ed25519:other");
    assert_eq!([&*ban, &unknown_key, &ban[..50]].map(|it| gaps(it, "")), [0, 3, 3]);
    let at = format!("--at {}", story.ban.id());
    assert_eq!([&*ban, &unknown_key, ""].map(|it| gaps(it, &at)), [0, 3, 3]);
}

#[test]
fn a_scenario_that_is_nested_too_deeply_is_refused() {
    let desk = Desk::new();
    for (open, close) in [("[", "]"), ("{a:", "}"), ("[']',/*]*/", "]")] {
        let notes = format!("{}0{}", open.repeat(200_000), close.repeat(200_000));
        desk.write("deep", format!("{{tardis_version: 1, events: [], notes: {notes}}}"));
        let run = desk.run("resolve deep --unverified");
        assert!(run.code == 2 && run.stderr.contains("nested too deeply"), "{run:?}");
    }
}

#[test]
fn events_in_another_format_get_an_error_that_names_it() {
    let (story, desk) = story(RoomVersion::V11);
    let each = |wrap: fn(&String) -> String| lines(story.lines().iter().map(wrap)).into_bytes();
    let wide = format!("\u{feff}{}", lines(story.lines()));
    for (bytes, words) in [
        (each(|it| format!("\"{}\"", it.replace('"', "\"\""))), "CSV"),
        (each(|it| format!("$id|{it}")), "column"),
        (each(|it| json!({"json": it}).to_string()), "column"),
        (format!("```json\n{:#}\n```", json!(values(&story.events()))).into(), "Markdown"),
        (wide.encode_utf16().flat_map(u16::to_le_bytes).collect(), "UTF-16"),
        (vec![0x1f, 0x8b, 8, 0], "gzip"),
        (b"[\n{},\n]".into(), "invalid JSON"),
    ] {
        std::fs::write(desk.0.path().join("odd"), bytes).unwrap();
        let run = desk.run("resolve odd --keys keys");
        let error = run.stderr.lines().last().unwrap();
        assert!(run.code == 2 && error.contains(words), "{run:?}");
        assert_eq!(error.matches("cannot use odd").count(), 1, "{error}");
    }
}

#[test]
fn keys_may_begin_with_a_byte_order_mark() {
    let (_, desk) = story(RoomVersion::V11);
    desk.write("keys", format!("\u{feff}{}", crate::keys().to_json()));
    assert_eq!(desk.run("resolve plain --keys keys").code, 0);
    let text = format!("\u{feff}{}", key(SERVERS[0]).to_file_text());
    assert!(roomstate_event::SigningKey::from_file_text(SERVERS[0], &text).is_ok());
}
