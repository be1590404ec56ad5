//! The offline commands on what an admin has: dumps, databases, gaps and no keys.

mod databases;
mod dumps;
#[path = "../support/mod.rs"]
#[expect(dead_code, reason = "these tests run the program in a folder of their own")]
mod support;

use std::process::Command;

use roomstate_event::{Keys, Pdu};
use serde_json::Value;
use support::{Run, SERVERS};

/// A folder to run `roomstate` in, with the story's keys in `keys`.
struct Desk(tempfile::TempDir);

impl Desk {
    fn new() -> Self {
        let desk = Self(tempfile::tempdir().unwrap());
        desk.write("keys", keys().to_json());
        desk
    }

    fn write(&self, name: &str, text: impl ToString) {
        std::fs::write(self.0.path().join(name), text.to_string()).unwrap();
    }

    /// The arguments are separated by spaces.
    fn run(&self, arguments: &str) -> Run {
        let mut command = Command::new(env!("CARGO_BIN_EXE_roomstate"));
        let output = command.args(arguments.split(' ')).current_dir(&self.0).output().unwrap();
        let text = |bytes| String::from_utf8(bytes).unwrap();
        let code = output.status.code().unwrap();
        Run { code, stdout: text(output.stdout), stderr: text(output.stderr) }
    }
}

fn keys() -> Keys {
    let mut keys = Keys::default();
    for key in SERVERS.map(support::key) {
        keys.insert(key.server(), key.key_id(), key.verifying_key());
    }
    keys
}

fn value(event: &Pdu) -> Value {
    serde_json::from_str(&event.to_json()).unwrap()
}

fn lines<T: ToString>(values: impl IntoIterator<Item = T>) -> String {
    values.into_iter().map(|value| value.to_string() + "\n").collect()
}
