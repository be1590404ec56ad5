//! A folder with a small room, a sender's and four witnesses' keys, and a policy.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use roomstate_certificate::{OriginNote, Testimony};
use roomstate_event::{Keys, Pdu, RoomVersion, SigningKey};
use roomstate_room::{Dispute, MemoryLog, Move, Room};
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::support::{Run, SERVERS, Story, key};

const SIGNERS: [&str; 5] = ["sender", "w1", "w2", "w3", "w4"];

pub struct Desk {
    pub story: Story,
    folder: TempDir,
    keys: Keys,
}

impl Desk {
    pub fn new(version: RoomVersion) -> Self {
        let mut keys = Keys::default();
        for key in SERVERS.map(key).into_iter().chain(SIGNERS.map(signer)) {
            keys.insert(key.server(), key.key_id(), key.verifying_key());
        }
        let story = Story::new(version, "!room:a.example", 0);
        let desk = Self { story, folder: tempfile::tempdir().unwrap(), keys };
        desk.write("events.jsonl", desk.story.lines().join("\n") + "\n");
        desk.write("keys.json", desk.keys.to_json() + "\n");
        desk.write("notes.jsonl", SERVERS.map(|server| desk.note(server) + "\n").concat());
        let witnesses = SIGNERS.map(|name| signer(name).server().to_owned());
        desk.write("policy.json", format!("{}\n", json!({"witnesses": witnesses, "threshold": 3})));
        for name in SIGNERS {
            desk.write(&format!("{name}.key"), signer(name).to_file_text());
        }
        desk
    }

    pub fn folder(&self) -> &Path {
        self.folder.path()
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.folder().join(name)
    }

    pub fn read(&self, name: &str) -> Vec<u8> {
        fs::read(self.path(name)).unwrap()
    }

    pub fn write(&self, name: &str, contents: impl AsRef<[u8]>) {
        fs::write(self.path(name), contents).unwrap();
    }

    /// Runs a command on the room's events.
    pub fn on_events(&self, command: &str, rest: &str) -> Run {
        run(self.folder(), &format!("{command} events.jsonl --keys keys.json {rest}"))
    }

    /// The same, and it must succeed.
    pub fn make(&self, command: &str, rest: &str) -> Run {
        let run = self.on_events(command, rest);
        assert_eq!(run.code, 0, "{command} {rest}: {run:?}");
        run
    }

    pub fn verify(&self, rest: &str) -> Run {
        run(self.folder(), &format!("verify --keys keys.json --json {rest}"))
    }

    /// The answer, which must be verified.
    pub fn verified(&self, rest: &str) -> Value {
        let run = self.verify(rest);
        assert_eq!(run.code, 0, "{rest}: {run:?}");
        run.answers().remove(0)
    }

    #[track_caller]
    pub fn assert_refused(&self, rest: &str, reason: &str) {
        let run = self.verify(rest);
        assert!(run.code == 1 && run.stdout.is_empty() && run.stderr.contains(reason), "{run:?}");
    }

    /// Has these witnesses sign for `place`. Returns the argument that names their statements.
    pub fn statements(&self, place: &str, witnesses: &[&str]) -> String {
        let sign = |name: &&str| {
            self.make(
                "witness",
                &format!("{place} --signing-key {name}.key --out {name}.statement"),
            );
            format!(" {name}.statement")
        };
        format!("--statements{}", witnesses.iter().map(sign).collect::<String>())
    }

    /// A fraud proof against a witness that says that the banned user's join was accepted.
    pub fn fraud_proof(&self, witness: &str) -> Vec<u8> {
        let mut room = Room::create(self.story.create.clone(), MemoryLog::default()).unwrap();
        for event in self.story.events() {
            room.insert(event).unwrap();
        }
        let testify = |room: &mut Room<_>, id| {
            let mut record = room.record(&id).unwrap();
            record.accepted |= id == self.story.rejoin.id();
            Testimony::new(room.create_id(), record, &signer(witness))
        };
        let lie = testify(&mut room, self.story.rejoin.id()).signed();
        let mut dispute = Dispute::open(&room, lie, &self.keys).unwrap();
        loop {
            let questions = match dispute.next(&mut room).unwrap() {
                Move::Ask(questions) => questions,
                Move::Convict(proof) => return proof,
                other => panic!("{other:?}"),
            };
            for id in questions {
                let testimony = testify(&mut room, id);
                dispute.hear(&room, testimony, &self.keys);
            }
        }
    }

    fn note(&self, server: &str) -> String {
        let own = self.story.events().into_iter().filter(|event| event.origin() == server);
        let note =
            OriginNote::new(self.story.create.id(), own.map(Pdu::id).collect(), &key(server));
        serde_json::to_string(&note).unwrap()
    }
}

/// Runs `roomstate` in a folder. `''` is an empty argument.
pub fn run(folder: &Path, arguments: &str) -> Run {
    let arguments = arguments.split_whitespace().map(|word| word.trim_matches('\''));
    let mut command = Command::new(env!("CARGO_BIN_EXE_roomstate"));
    let output = command.args(arguments).current_dir(folder).output().unwrap();
    let [stdout, stderr] = [output.stdout, output.stderr].map(|it| String::from_utf8(it).unwrap());
    Run { code: output.status.code().unwrap(), stdout, stderr }
}

pub fn at(event: &Pdu) -> String {
    format!("--at {}", event.id())
}

pub fn after(events: &[&Pdu]) -> String {
    events.iter().fold("--after".into(), |text, event| format!("{text} {}", event.id()))
}

fn signer(name: &str) -> SigningKey {
    SigningKey::from_seed(&format!("{name}.example"), "1", [name.as_bytes()[1]; 32])
}
