//! `roomstate replicas` runs three servers, and leaves none behind.

use std::fs;
use std::io::{BufRead, BufReader};
use std::net::{TcpListener, TcpStream};
use std::path::Path;
use std::process::{Child, Command, Stdio};

use roomstate_api::Api;
use serde_json::{Value, json};

use crate::harness::{BINARY, eventually, free_address};

struct Running(Child);

impl Drop for Running {
    fn drop(&mut self) {
        Command::new("kill").arg(self.0.id().to_string()).status().unwrap();
        assert!(self.0.wait().unwrap().success() || std::thread::panicking());
    }
}

fn command(folder: &Path) -> Command {
    let mut command = Command::new(BINARY);
    command.arg("replicas").arg(folder).stderr(Stdio::piped());
    command
}

/// The first of six free ports in a row.
fn free_ports() -> u16 {
    let next = |()| free_address().rsplit(':').next().unwrap().parse::<u16>().unwrap();
    let mut rows = std::iter::repeat_with(|| [(); 6].map(next));
    rows.find(|row| row[5] == row[0] + 5).unwrap()[0]
}

fn occupy(port: u16) -> TcpListener {
    TcpListener::bind(("127.0.0.1", port)).unwrap()
}

fn on_ports(first: u16) -> [String; 2] {
    [format!("--port={first}"), format!("--api-port={}", first + 3)]
}

fn until_ready(command: &mut Command) -> Running {
    let mut running = Running(command.spawn().unwrap());
    let lines = BufReader::new(running.0.stderr.as_mut().unwrap()).lines().map(Result::unwrap);
    let lines = Vec::from_iter(lines.take(4));
    assert!(lines.last().unwrap().starts_with("Ctrl-C"), "{lines:?}");
    running
}

#[test]
fn one_command_starts_three_replicas_and_starts_them_again_from_their_files() {
    let (folder, port) = (tempfile::tempdir().unwrap(), free_ports());
    let api = |number: u16| Api::new(&format!("http://127.0.0.1:{}", port + 3 + number), None);
    let running = until_ready(command(folder.path()).args(on_ports(port)));
    let request = json!({"creator": format!("@ada:127.0.0.1:{port}")}).to_string();
    let created: Value = api(0).call("POST", "/_roomstate/v1/rooms", &request).unwrap();
    assert_eq!(created["copies"], 1);
    drop(running);
    assert!((port..port + 6).all(|it| TcpStream::connect(("127.0.0.1", it)).is_err()));
    let _running = until_ready(&mut command(folder.path()));
    (0..3).for_each(|it| assert_eq!(json!(api(it).only_room().unwrap()), created["room_id"]));
}

#[test]
fn a_port_that_is_taken_stops_all_three_and_is_named() {
    let (folder, port) = (tempfile::tempdir().unwrap(), free_ports());
    let _taken = occupy(port + 2);
    let output = command(folder.path()).args(on_ports(port)).output().unwrap();
    let error = String::from_utf8(output.stderr).unwrap();
    assert!(
        error.contains(&format!("{} did not start", port + 2)) && error.contains("in use"),
        "{error}"
    );
    assert_eq!(output.status.code(), Some(2));
    assert!(TcpStream::connect(("127.0.0.1", port)).is_err());
    assert!(fs::exists(folder.path().join("replica-3/roomstate.toml")).unwrap());
}

#[test]
fn a_folder_that_was_moved_is_refused_until_its_settings_name_the_new_place() {
    let (parent, port) = (tempfile::tempdir().unwrap(), free_ports());
    let (old, new) = (parent.path().join("old"), parent.path().join("new"));
    drop(until_ready(command(&old).args(on_ports(port))));
    fs::rename(&old, &new).unwrap();
    let assert_refused = || {
        // Replicas that start after all end at once, instead of running for ever.
        let taken = occupy(port);
        let output = command(&new).output().unwrap();
        drop(taken);
        // A process that another test is starting may share the socket for a moment.
        eventually(|| TcpStream::connect(("127.0.0.1", port)).is_err());
        let error = String::from_utf8(output.stderr).unwrap();
        assert!(error.contains("moved") && error.contains(old.to_str().unwrap()), "{error}");
        assert_eq!(output.status.code(), Some(2));
    };
    assert_refused();
    assert!(!old.exists());

    // Nor may it run on the data of other replicas that have taken the old place.
    drop(until_ready(command(&old).args(on_ports(port))));
    for number in 1..=3 {
        assert_refused();
        let file = new.join(format!("replica-{number}/roomstate.toml"));
        let settings = fs::read_to_string(&file).unwrap();
        fs::write(file, settings.replace(old.to_str().unwrap(), new.to_str().unwrap())).unwrap();
    }
    until_ready(&mut command(&new));
}
