//! The two kinds of server are cut apart, make conflicting changes, and heal.

use std::collections::BTreeSet;
use std::fs;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use roomstate_event::Pdu;
use rusqlite::{Connection, OpenFlags};
use serde_json::{Value, json};

use super::Lab;
use super::compare::{agree, agree_at, arrives, events, same, state_ids};
use super::joins::join_unverified;
use super::user::{User, text};
use crate::loopback::Resident;

const EXPORT: &str = include_str!("export.sql");
const ROUNDS: usize = 3;
/// On each side, in each round. Synapse drops events from its queue when that holds over 100.
const CHANGES: usize = 25;

/// One side's users. The first cannot be banned or demoted, so the side always has a voice.
type Side<'a> = [User<'a>; 4];

pub fn cut_and_heal(lab: &Lab) -> Result<()> {
    let resident = &lab.resident()?;
    let ours = ["ada", "bo", "cy", "di"].map(|name| User::of(resident, name));
    let [a, b, c, d] = ["sam", "al", "jo", "mo"].map(|name| lab.synapse_user(name));
    let theirs = [a?, b?, c?, d?];
    let (ada, sam) = (&ours[0], &theirs[0]);
    let room = &sam.create_room(lab.version, "public")?;
    sam.set_level(room, ada.id(), 100)?;
    for moderator in [&ours[1], &theirs[1]] {
        sam.set_level(room, moderator.id(), 50)?;
    }
    join_unverified(lab, ada, room)?;
    for user in ours[1..].iter().chain(&theirs[1..]) {
        user.set_membership(room, user.id(), "join")?;
    }
    agree(room, &[ada, sam])?;

    lab.step("cut apart, in conflict, and healed", || {
        let mut conflicts = 0;
        for _ in 0..ROUNDS {
            lab.cut(&[lab.synapse.name()]);
            quarrel(lab, room, &ours, &theirs)?;
            quarrel(lab, room, &theirs, &ours)?;
            let last = [ada.say(room, "Ours")?, sam.say(room, "Theirs")?];
            ensure!(sam.event(room, &last[0]).is_err(), "an event has crossed the cut");
            conflicts += ada.state(room)?.symmetric_difference(&sam.state(room)?).count();
            lab.cut(&[]);
            arrives(sam, room, &last[0])?;
            arrives(ada, room, &last[1])?;
            // Each side resolves the two forks for a merge of its own.
            let merges = [ada.say(room, "Merged")?, sam.say(room, "Merged")?];
            arrives(sam, room, &merges[0])?;
            arrives(ada, room, &merges[1])?;
        }
        let metrics = resident.text("GET", "/metrics", "")?;
        ensure!(!metrics.contains("/federation/v1/state"), "Synapse has taken a state from us");
        let events = events(lab, resident, room)?;
        let merges = events.iter().filter(|event| event.prev_events().len() > 1).count();
        ensure!(merges >= ROUNDS && conflicts > 0, "nothing was in conflict");
        let found = agree_at(lab, resident, &events)?;
        Ok(format!("{found}, with {merges} merges of {conflicts} differing entries"))
    })?;
    lab.step("Synapse's database goes through `roomstate resolve`", || export(lab, resident, room))
}

/// One side changes what the other changes too. The rules refuse some of it.
fn quarrel(lab: &Lab, room: &str, side: &Side, other: &Side) -> Result<()> {
    for _ in 0..CHANGES {
        let actor = &side[lab.roll(2)];
        let target = [side, other][lab.roll(2)][1 + lab.roll(3)].id();
        let (member, word) = (&side[1 + lab.roll(3)], lab.roll(1000).to_string());
        let join_rule = ["public", "public", "invite", lab.closed_join_rule()][lab.roll(4)];
        let renamed = json!({"membership": "join", "displayname": word});
        let outcome = match lab.roll(10) {
            0 => actor.set(room, "m.room.topic", json!({"topic": word})),
            1 => actor.set(room, "m.room.name", json!({"name": word})),
            2 => actor.set(room, "m.room.join_rules", json!({"join_rule": join_rule})),
            3 | 4 => actor.set_level(room, target, [0, 25, 50, 75][lab.roll(4)]),
            5 => actor.set_membership(room, target, "ban"),
            6 | 7 => actor.set_membership(room, target, "leave"),
            _ => member.send(room, "m.room.member", Some(member.id()), renamed),
        };
        if let Err(error) = outcome {
            ensure!(error.to_string().contains(": 403 "), error);
        }
    }
    Ok(())
}

/// Runs the documented query, and holds the state at each event against Synapse's own.
fn export(lab: &Lab, resident: &Resident, room: &str) -> Result<String> {
    let file = lab.synapse.folder.join("homeserver.db");
    let database = Connection::open_with_flags(file, OpenFlags::SQLITE_OPEN_READ_ONLY)?;
    let mut query = database.prepare(EXPORT)?;
    let lines: Vec<String> =
        query.query_map([room], |row| row.get(0))?.collect::<Result<_, _>>()?;
    let keys = [&lab.synapse.key, &resident.key].into_iter();
    let keys =
        keys.map(|key| (key.server(), json!({key.key_id(): key.verifying_key().to_string()})));
    let files = ["events.jsonl", "keys.json"].map(|name| lab.folder.join(name));
    fs::write(&files[0], lines.join("\n"))?;
    fs::write(&files[1], Value::from_iter(keys).to_string())?;

    let mut resolve = Command::new(lab.binary);
    resolve.arg("resolve").arg(&files[0]).arg("--keys").arg(&files[1]);
    let output = resolve.args(["--all", "--with-state", "--json", "--threads", "2"]).output()?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let mut unanswered = BTreeSet::new();
    for line in &lines {
        unanswered.insert(Pdu::parse(line.as_bytes(), lab.version)?.id().to_string());
    }
    for line in String::from_utf8(output.stdout)?.lines() {
        let answer: Value = serde_json::from_str(line)?;
        let id = text(&answer, "event_id")?;
        let state: Vec<[String; 3]> = serde_json::from_value(answer["state"].clone())?;
        // A slow Synapse may have got a carrier. It tells no state at an event that it has rejected.
        if database.prepare("SELECT 1 FROM rejections WHERE event_id = ?")?.exists([&id])? {
            ensure!(answer["status"] == "rejected", "only Synapse rejects {id}");
        } else {
            let [theirs, _] = state_ids(lab, &resident.key, lab.synapse.name(), room, &id)?;
            same(&theirs, &state.into_iter().map(|[.., id]| id).collect()).context(id.clone())?;
        }
        unanswered.remove(&id);
    }
    ensure!(unanswered.is_empty() && !lines.is_empty(), "no answer for {unanswered:?}");
    Ok(format!("the same state at {} events", lines.len()))
}
