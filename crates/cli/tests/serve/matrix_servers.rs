//! What a server that speaks only Matrix sends us, and what it must get from us.

use std::process::Command;

use serde_json::{Value, json};

use crate::scene::Scene;

const BINARY: &str = env!("CARGO_BIN_EXE_roomstate");

/// Our own server stands in for Synapse, and is asked in the name of the room's second resident.
#[test]
fn diff_learns_the_heads_of_a_private_room_or_says_that_it_has_not() {
    let scene = Scene::new(2);
    let (theirs, ours) = (&scene.residents[0], &scene.residents[1]);
    let diff = || {
        let mut command = Command::new(BINARY);
        command.current_dir(ours.path("")).args(["diff", "events", "--unverified", "--json"]);
        command.arg(format!("matrix://{}", theirs.name)).args(["--trial", "--name", &ours.name]);
        let output = command.args(["--signing-key", "data/signing.key"]).output().unwrap();
        let report: Value = serde_json::from_slice(&output.stdout).unwrap_or_default();
        json!([output.status.code(), report["status"]])
    };
    let export = || std::fs::write(ours.path("events"), theirs.get(&scene.path("export")).bytes);
    scene.set_join_rule("invite");
    export().unwrap();
    assert_eq!(diff(), json!([0, "same"]));
    scene.set_membership(0, "@troll:far.test", "ban");
    assert_eq!(diff(), json!([3, "lacks_events"]));

    scene.set_membership(0, &scene.admin(1), "leave");
    export().unwrap();
    scene.say(0);
    assert_eq!(diff(), json!([3, "incomplete"]));
}
