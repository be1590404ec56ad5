//! The first command: it ends well, and leaves nothing behind however it ends.
#![cfg(unix)]

use std::io::{BufRead, BufReader};
use std::net::TcpStream;
use std::path::Path;
use std::process::{Command, Stdio};

fn demo(folder: &Path) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_roomstate"));
    command.args(["demo", "--scale", "0.002"]).env("TMPDIR", folder);
    command
}

fn shell(line: &str) -> String {
    let output = Command::new("sh").args(["-c", line]).output().unwrap();
    assert!(output.status.success(), "{line}: {output:?}");
    String::from_utf8(output.stdout).unwrap()
}

fn is_empty(folder: &Path) -> bool {
    folder.read_dir().unwrap().next().is_none()
}

#[test]
fn the_sides_differ_and_then_everybody_but_the_forger_has_one_hash() {
    let folder = tempfile::tempdir().unwrap();
    let output = demo(folder.path()).output().unwrap();
    let text = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success(), "{text}{}", String::from_utf8_lossy(&output.stderr));
    let is_hash = |word: &&str| word.len() == 16 && u64::from_str_radix(word, 16).is_ok();
    let hashes: Vec<_> = text.split_whitespace().filter(is_hash).collect();
    let first_shown = |hash| hashes.iter().position(|other| other == hash).unwrap();
    let pattern: Vec<_> = hashes.iter().map(first_shown).collect();
    assert_eq!(pattern, [0, 1, 2, 3, 3, 3, 3, 7, 3, 3, 3, 3, 3], "{text}");
    assert!(text.contains("Hello, harbor") && text.contains("Welcome aboard"));
    assert!(text.contains("refused") && text.contains("× faster"));
    assert!(text.lines().all(|line| line.chars().count() <= 80));
    assert!(is_empty(folder.path()));
}

#[test]
fn the_exit_code_is_1_if_something_is_off() {
    let output = demo(Path::new("/no/such/folder")).output().unwrap();
    assert_eq!(output.status.code(), Some(1));
}

#[test]
fn it_can_be_kept_running_for_its_suggestions_until_it_is_interrupted() {
    let folder = tempfile::tempdir().unwrap();
    let mut child = demo(folder.path()).arg("--keep").stdout(Stdio::piped()).spawn().unwrap();
    let lines = BufReader::new(child.stdout.take().unwrap()).lines().map(Result::unwrap);
    let lines = Vec::from_iter(lines.take_while(|line| !line.contains("Ctrl-C")));
    let commands: Vec<_> = lines.iter().filter(|line| line.starts_with("curl")).collect();
    let field = |name| lines.iter().find_map(|line| line.strip_prefix(name)).unwrap_or_default();
    let login = serde_json::json!({"type": "m.login.password", "user": field("user "), "password": field("password ")});
    let api = roomstate_api::Api::new(field("server "), None);
    let logged_in = api.expect(200, "POST", "/_matrix/client/v3/login", &login.to_string());
    let has_curl = Command::new("curl").arg("--version").output().is_ok();
    let run = |line| Command::new("sh").args(["-c", line]).env("no_proxy", "*").output().unwrap();
    let outputs: Vec<_> = commands.iter().filter(|_| has_curl).map(|line| run(line)).collect();

    // Only the demo gets the signal, so it has to end the servers itself.
    shell(&format!("kill -INT {}", child.id()));
    assert_eq!(child.wait().unwrap().code(), Some(130));
    assert!(is_empty(folder.path()));
    assert_eq!(commands.len(), 4);
    logged_in.unwrap();
    for command in commands {
        assert!(
            TcpStream::connect(command.split('/').find(|it| it.starts_with("127.")).unwrap())
                .is_err()
        );
    }
    let expected = ["state_hash", "event_id", "m.room.name", "verified on the `history` basis"];
    for (output, expected) in outputs.iter().zip(expected) {
        assert!(String::from_utf8_lossy(&output.stdout).contains(expected), "{output:?}");
    }
}
