//! The test vectors in `docs/vectors` stay valid, and the prover still makes exactly them.
//!
//! `ROOMSTATE_WRITE_VECTORS=1` rewrites them. That is for a new version of the format or the rules.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use roomstate_event::RoomVersion;
use serde_json::{Value, json};

use crate::desk::{Desk, after, at, run};
use crate::support::{ALICE, BOB};

const VERSIONS: [RoomVersion; 3] = [RoomVersion::V8, RoomVersion::V10, RoomVersion::V12];
const SENDER: &str = "--signing-key sender.key";
const POLICY: &str = "--policy policy.json";

fn committed(version: RoomVersion) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("../../docs/vectors/v{version}"))
}

#[test]
fn the_vectors_give_the_answers_that_they_list() {
    for folder in VERSIONS.map(committed) {
        assert!(check_cases(&folder) > 10);
    }
}

/// `tools/verifier/record_join.py` records these anew.
#[test]
fn the_recorded_joins_give_the_answers_that_they_list() {
    for name in ["v8", "v10", "v12", "v12-restricted", "v12-old-auth"] {
        assert!(check_cases(&committed(RoomVersion::V12).join("../join").join(name)) > 3);
    }
}

/// Returns how many cases the folder has.
fn check_cases(folder: &Path) -> usize {
    let cases = fs::read_to_string(folder.join("cases.jsonl")).unwrap();
    for case in cases.lines().map(|line| serde_json::from_str::<Value>(line).unwrap()) {
        let arguments = case["verify"].as_str().unwrap();
        let run = run(folder, &format!("verify --keys keys.json --json {arguments}"));
        assert_eq!(run.code, i32::from(case["answer"].is_null()), "{arguments}: {run:?}");
        assert_eq!(run.answers().pop().unwrap_or_default(), case["answer"], "{arguments}");
    }
    cases.lines().count()
}

#[test]
fn the_prover_reproduces_the_vectors() {
    for version in VERSIONS {
        let (desk, committed) = (make_vectors(version), committed(version));
        let made = files(desk.folder());
        if std::env::var_os("ROOMSTATE_WRITE_VECTORS").is_some() {
            for (name, bytes) in &made {
                fs::create_dir_all(committed.join(name).parent().unwrap()).unwrap();
                fs::write(committed.join(name), bytes).unwrap();
            }
        }
        let committed = files(&committed);
        assert_eq!(Vec::from_iter(made.keys()), Vec::from_iter(committed.keys()));
        made.iter()
            .for_each(|(name, bytes)| assert!(committed[name] == *bytes, "{name:?} differs"));
    }
}

fn make_vectors(version: RoomVersion) -> Desk {
    let desk = Desk::new(version);
    let story = &desk.story;
    let (merge, rejoin) = (at(&story.merge), at(&story.rejoin));
    let fork = after(&[&story.topic, &story.ban]);
    let entries = format!(
        "--entry m.room.member {BOB} banned.entry --entry m.room.member {ALICE} whole.entry \
         --entry m.room.create '' create.entry --entry m.room.topic '' topic.entry \
         --entry m.room.member @carol:c.example carol.entry"
    );
    let prove = |arguments: String| desk.make("prove", &arguments);
    let on_witnesses = |name: &str, place: &str, anchor: &str, witnesses: &[&str]| {
        prove(format!("{place} {} {SENDER} --out {name}.cert", desk.statements(anchor, witnesses)));
        format!("{name}.cert {place} {POLICY}")
    };

    prove(format!("{rejoin} --out history.cert {entries} --chunks chunks"));
    prove(format!("{fork} --notes notes.jsonl {SENDER} --out history-notes.cert"));
    desk.make("checkpoint", &format!("{} --out checkpoint.json", at(&story.bob)));
    prove(format!("{rejoin} --checkpoint checkpoint.json {SENDER} --out checkpoint.cert"));
    desk.write("fraud.proof", desk.fraud_proof("w2"));
    let refused = [
        on_witnesses("too-few-witnesses", &rejoin, &rejoin, &["w1", "w4"]),
        on_witnesses("sender-as-witness", &rejoin, &rejoin, &["w1", "w2", "sender"]),
        format!("witnesses-seal.cert {merge} {POLICY}"),
        format!("witnesses-seal.cert {rejoin} {POLICY} --entry m.room.member {BOB} carol.entry"),
        format!("witnesses-heads.cert {fork} {POLICY} --fraud-proofs fraud.proof"),
        format!("checkpoint.cert {rejoin} {POLICY}"),
    ];
    let valid = [
        format!("history.cert {rejoin} --chunks chunks"),
        format!("history-notes.cert {fork}"),
        format!("checkpoint.cert {rejoin} --checkpoint checkpoint.json"),
        on_witnesses("witnesses-step", &merge, &fork, &["w1", "w2", "w3"]),
        on_witnesses("witnesses-heads", &fork, &fork, &["w1", "w2", "w3"]),
        on_witnesses("witnesses-seal", &rejoin, &rejoin, &["w1", "w2", "w3"]) + " " + &entries,
        "fraud.proof".into(),
    ];

    let answers = valid.iter().map(|arguments| (arguments, desk.verified(arguments)));
    let cases = answers.chain(refused.iter().map(|arguments| (arguments, Value::Null)));
    let line = |(verify, answer)| format!("{}\n", json!({"verify": verify, "answer": answer}));
    desk.write("cases.jsonl", cases.map(line).collect::<String>());
    desk
}

fn files(root: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let paths = [root.to_owned(), root.join("chunks")].map(|folder| fs::read_dir(folder).unwrap());
    let paths = paths.into_iter().flatten().map(|entry| entry.unwrap().path());
    let read = |path: PathBuf| (path.strip_prefix(root).unwrap().into(), fs::read(&path).unwrap());
    paths.filter(|path| path.is_file()).map(read).collect()
}
