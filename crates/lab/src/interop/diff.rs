//! `roomstate diff`, with Synapse as one side.

use std::process::Command;

use anyhow::{Context, Result, ensure};
use roomstate_event::Keys;
use serde_json::{Value, json};

use super::Lab;
use super::compare::{agree, events};
use super::joins::join_unverified;
use super::user::User;
use crate::loopback::Resident;
use crate::tamper::miscompute;

/// The two agree, are then cut apart, and at last a server with a bug is held against Synapse.
pub fn with_synapse(lab: &Lab) -> Result<()> {
    let (sam, ours) = (lab.synapse_user("sam")?, lab.resident()?);
    let (room, ada) = (&sam.create_room(lab.version, "public")?, User::of(&ours, "ada"));
    let chat = |user: &User| Result::<Vec<_>>::from_iter((0..12).map(|_| user.say(room, "Hello")));
    chat(&sam)?;
    let name = sam.set(room, "m.room.name", json!({"name": "Lost by a bug"}))?;
    let after_name = chat(&sam)?.remove(0);
    join_unverified(lab, &ada, room)?;
    agree(room, &[&sam, &ada])?;

    lab.step("diff finds no difference", || {
        let found = diff(lab, &ours, &ours, room, 0)?;
        Ok(format!("compared at {} events", found["states_compared"]))
    })?;
    lab.step("diff says what each side of a partition lacks", || {
        lab.cut(&[ours.name()]);
        let (theirs, own) = (chat(&sam)?, chat(&ada)?);
        let found = diff(lab, &ours, &ours, room, 3);
        lab.cut(&[]);
        let (found, expected) = (found?, json!([theirs.last(), own.first()]));
        let firsts = [0, 1].map(|side| &found["sides"][side]["lacks"]["first"]);
        ensure!(json!(firsts) == expected, "expected {expected}: {found}");
        Ok("Synapse's head, and the first of our events".into())
    })?;
    lab.step("diff finds where a server with a bug parts from Synapse", || {
        let keys = Keys::from_json(ours.text("GET", "/_roomstate/v1/keys", "")?.as_bytes())?;
        let key = lab.key()?;
        let folder = Resident::folder_of(&lab.folder, key.server());
        miscompute(&folder, keys, events(lab, &ours, room)?, name.parse()?)?;
        let found = diff(lab, &lab.resident_with(key, &[])?, &ours, room, 1)?;
        let entry = json!([{"type": "m.room.name", "state_key": "", "event_ids": [null, name]}]);
        ensure!(found["split"]["event_id"] == after_name && found["entries"] == entry, "{found}");
        Ok(format!("compared at {} events", found["states_compared"]))
    })
}

/// What the command says of `server` and Synapse, asking in the name of `member`.
fn diff(lab: &Lab, server: &Resident, member: &Resident, room: &str, code: i32) -> Result<Value> {
    let key = Resident::folder_of(&lab.folder, member.name()).with_added_extension("key");
    let mut command = Command::new(lab.binary);
    command.args(["diff", server.api(), &format!("matrix://{}", lab.synapse.name())]);
    command.args(["--json", "--trial", "--room", room, "--name", member.name()]);
    let output = command.arg("--signing-key").arg(key).output()?;
    ensure!(output.status.code() == Some(code), "expected exit code {code}: {output:?}");
    serde_json::from_slice(&output.stdout).context("no JSON")
}
