//! A room with a policy server, which Synapse, a resident and a member must treat alike.

use std::time::Instant;

use anyhow::{Context, Result, ensure};
use roomstate_event::Pdu;
use roomstate_protocol::Timers;
use serde_json::json;

use super::Lab;
use super::compare::{agree, arrives, events};
use super::user::{User, get};
use crate::loopback::eventually;
use crate::policy_server::{PolicyServer, Service};

pub fn moderated_room(lab: &Lab) -> Result<()> {
    let (host, witness, policy) =
        (lab.resident()?, lab.resident()?, PolicyServer::start(lab.version)?);
    let member =
        lab.resident_with(lab.key()?, &[format!("witnesses.servers={}", witness.name())])?;
    let users = [lab.synapse_user("sam")?, User::of(&host, "ada"), User::of(&member, "mia")];
    let [sam, ada, mia] = &users;
    let room = &ada.create_room(lab.version, "public")?;
    policy.join(room, host.name())?;
    ada.set(room, "m.room.policy", policy.entry())?;
    let (before, began) = (events(lab, &host, room)?.len(), Instant::now());
    let wes = &User::of(&witness, "wes");
    wes.join(room, host.name())?;
    sam.join(room, host.name())?;
    agree(room, &[sam, ada, wes])?;
    let join = json!({"user": mia.id(), "via": [host.name()], "until": "verified"});
    member.post(&format!("/{room}/join"), join)?;
    let was_slow = began.elapsed() >= Timers::DEFAULT.author.policy_patience;

    let all_show = |expected: &[&str]| {
        eventually("all show the same messages", || {
            users.iter().try_for_each(|user| {
                let shown = messages(user, room)?;
                ensure!(shown == expected, "{} has {shown:?}", user.id());
                Ok(())
            })
        })
    };
    lab.step("every event gets the policy server's signature once, and keeps it", || {
        let bodies = ["Mia's", "Ada's", "Sam's"];
        for (count, user) in [mia, ada, sam].into_iter().enumerate() {
            let id = user.say(room, bodies[count])?;
            all_show(&bodies[..=count])?;
            let copy = lab.event(&host.key, lab.synapse.name(), &id)?.to_string();
            ensure!(policy.has_signed(&Pdu::parse(copy.as_bytes(), lab.version)?), "{copy}");
            arrives(wes, room, &id)?;
        }
        ensure!(policy.times_asked("Ada's") + policy.times_asked("Sam's") == 2);
        let mut later = events(lab, &witness, room)?.split_off(before);
        later.retain(|it| it.event_type().starts_with("m.room."));
        // A contact waits only so long for the signature of a join.
        let is_excused = |it: &Pdu| was_slow && it.state_key().is_some();
        ensure!(later.iter().all(|it| policy.has_signed(it) || is_excused(it)), "{later:?}");
        Ok(format!("{} events", later.len()))
    })?;
    lab.step("what it refuses is neither sent nor shown, and the states stay equal", || {
        for user in &users {
            let error = user.say(room, "Our spam").err().context("spam was sent")?;
            ensure!(format!("{error:#}").contains("that is spam"), "{error:#}");
        }
        for body in ["Their spam", "Unsigned"] {
            policy.say(room, &[host.name(), lab.synapse.name()], body, false)?;
        }
        all_show(&["Mia's", "Ada's", "Sam's", "Unsigned"])?;
        agree(room, &[sam, ada, wes])
    })?;
    lab.step("a policy server that fails can be removed", || {
        policy.set_service(Service::Failing);
        let removal = ada.set(room, "m.room.policy", json!({}))?;
        arrives(sam, room, &removal)?;
        ada.say(room, "Free spam")?;
        all_show(&["Mia's", "Ada's", "Sam's", "Unsigned", "Free spam"])?;
        agree(room, &[sam, ada, wes])
    })
}

/// The texts that a user sees by scrolling back, oldest first.
fn messages(user: &User, room: &str) -> Result<Vec<String>> {
    let path = format!("/rooms/{room}/messages?dir=b&limit=100");
    let (events, body) = match user {
        User::OfSynapse(account) => {
            (account.call("GET", &path, None)?["chunk"].take(), "/content/body")
        }
        User::Ours(server, _) => (get(server, &path)?["events"].take(), "/event/content/body"),
    };
    let events = events.as_array().context("no events")?.iter().rev();
    Ok(events.filter_map(|it| it.pointer(body)?.as_str().map(Into::into)).collect())
}
