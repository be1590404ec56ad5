//! Each kind of server joins a room that lives on the other.

use std::time::Instant;

use anyhow::{Context, Result, ensure};
use serde_json::json;

use super::Lab;
use super::compare::{agree, agree_at, arrives, events};
use super::user::{User, text};
use crate::loopback::Resident;

/// The room lives on `host` and `other`. A third server has members in it and then vanishes, so
/// that its key can only come from a notary.
pub fn synapse_joins_through_us(lab: &Lab) -> Result<()> {
    let [host, other, vanishing] = [lab.key()?, lab.key()?, lab.key()?];
    let all = [format!("replicas={},{},{}", host.server(), other.server(), vanishing.server())];
    let host = lab.resident_with(host, &all)?;
    let other = lab.resident_with(other, &all)?;
    let vanishing = lab.resident_with(vanishing, &all)?;
    let (admin, guest) = (User::of(&host, "admin"), User::of(&other, "guest"));
    let room = &admin.create_room(lab.version, "public")?;
    populate(lab, room, &admin, [&other, &vanishing, &host])?;
    agree(room, &[&admin, &guest, &User::of(&vanishing, "guest")])?;
    let key_query = format!("/_matrix/key/v2/query/{}", vanishing.name());
    lab.ask(&host.key, lab.notary.name(), &key_query)?;
    drop(vanishing);

    let sam = lab.synapse_user("sam")?;
    lab.step("Synapse joins through us, with keys from our notary", || {
        sam.join(room, host.name())?;
        agree(room, &[&sam, &admin])
    })?;
    lab.step("both kinds change the state", || {
        let before = events(lab, &host, room)?.len();
        guest.set_membership(room, guest.id(), "join")?;
        agree(room, &[&sam, &guest])?;
        sam.say(room, "Hello")?;
        let renamed = json!({"membership": "join", "displayname": "Sam"});
        sam.send(room, "m.room.member", Some(sam.id()), renamed)?;
        admin.set(room, "m.room.name", json!({"name": "Both kinds"}))?;
        agree(room, &[&sam, &admin, &guest])?;
        agree_at(lab, &host, &events(lab, &host, room)?[before..])
    })?;
    lab.step("we resolve the room, with keys from Synapse as our notary", || {
        let notaries = [format!("federation.notaries={}", lab.synapse.name())];
        let trusting = lab.resident_with(lab.key()?, &notaries)?;
        trusting.text("POST", "/_roomstate/v1/import", &host.export(room)?)?;
        agree(room, &[&sam, &User::of(&trusting, "reader")])
    })
}

/// The room lives on Synapse, and has more history than one request brings.
pub fn we_join_through_synapse(lab: &Lab) -> Result<()> {
    let (sam, members) =
        (lab.synapse_user("sam")?, [lab.synapse_user("al")?, lab.synapse_user("bo")?]);
    let room = &sam.create_room(lab.version, "public")?;
    members.iter().try_for_each(|it| it.join(room, lab.synapse.name()).map(drop))?;
    for number in 0..2 * lab.args.changes {
        let member = &members[lab.roll(members.len())];
        let renamed = json!({"membership": "join", "displayname": number.to_string()});
        match lab.roll(4) {
            0 => member.send(room, "m.room.member", Some(member.id()), renamed)?,
            1 => sam.set(room, "m.room.topic", json!({"topic": number.to_string()}))?,
            _ => member.say(room, "Hello")?,
        };
    }
    // The first has a witness too, which is of no use here.
    let with_witness = |name: &str| {
        lab.resident_with(lab.key()?, &["copies=0".into(), format!("witnesses.servers={name}")])
    };
    let (first, second) = (with_witness(lab.notary.name())?, lab.resident()?);
    let (ada, eve) = (User::of(&first, "ada"), User::of(&second, "eve"));
    lab.step("we join through Synapse, and compute the state", || {
        let start = Instant::now();
        join_unverified(lab, &ada, room)?;
        let ms = start.elapsed().as_millis();
        agree(room, &[&sam, &ada])?;
        let found = agree_at(lab, &first, &events(lab, &first, room)?)?;
        Ok(format!("a resident after {ms} ms, with {found}"))
    })?;
    lab.step("another server gets a verified join from us", || {
        let statuses = eve.join(room, first.name())?;
        let (verified, last) = statuses.first().zip(statuses.last()).context("no status")?;
        ensure!(verified["stage"] == "verified" && verified["basis"] == "history", "{verified}");
        ensure!(last["stage"] == "resident" && last["error"].is_null(), "{last}");
        agree(room, &[&sam, &ada, &eve])
    })?;
    lab.step("a third, which also names Synapse, has its join verified by a witness", || {
        let third = with_witness(second.name())?;
        let request = json!({"via": [lab.synapse.name(), first.name()], "until": "verified"});
        let status = third.post(&format!("/{room}/join"), request)?;
        ensure!(status["stage"] == "verified" && status["basis"] == "witnesses", "{status}");
        arrives(&sam, room, &text(&status, "event_id")?)?;
        agree(room, &[&sam, &ada, &eve])
    })?;
    lab.step("we join a room whose history Synapse hides", || {
        let room = &sam.create_room(lab.version, "public")?;
        sam.set(room, "m.room.history_visibility", json!({"history_visibility": "joined"}))?;
        sam.set_membership(room, members[0].id(), "invite")?;
        sam.set_level(room, members[0].id(), 50)?;
        let secret = sam.say(room, "Before they came")?;
        join_unverified(lab, &ada, room)?;
        let held = events(lab, &first, room)?;
        ensure!(held.iter().any(|it| it.id().to_string() == secret && !it.is_whole()));
        agree(room, &[&sam, &ada])
    })
}

/// Joins through Synapse. No status may claim more than has been computed by then.
pub fn join_unverified(lab: &Lab, user: &User, room: &str) -> Result<()> {
    let statuses = user.join(room, lab.synapse.name())?;
    let (last, earlier) = statuses.split_last().context("no status")?;
    for status in earlier {
        let claims = json!([status["stage"], status["basis"], status["state_hash"]]);
        ensure!(claims == json!(["unverified", "none", null]), "{status}");
    }
    ensure!(last["stage"] == "resident" && last["basis"] == "recomputed", "{last}");
    Ok(())
}

/// Users of these servers come and go.
fn populate(lab: &Lab, room: &str, admin: &User, servers: [&Resident; 3]) -> Result<()> {
    for number in 0..lab.args.changes {
        let server = servers[if number < servers.len() { number } else { lab.roll(servers.len()) }];
        let user = User::of(server, &format!("user{number}"));
        crate::loopback::eventually("a peer has the room", || {
            user.set_membership(room, user.id(), "join")
        })?;
        match lab.roll(10) {
            0 => user.set_membership(room, user.id(), "leave")?,
            1 => admin.set_membership(room, user.id(), "ban")?,
            2 => admin.set(room, "m.room.topic", json!({"topic": user.id()}))?,
            _ => continue,
        };
    }
    Ok(())
}
