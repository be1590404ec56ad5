//! What gaps cost a witness, and a Synapse that joins with the module.
//!
//! A stock Synapse joins the whole room, and one with the module joins through it. Then the room's
//! first residents vanish with its history, and invites are redacted. Two new witnesses follow the stock
//! Synapse across all that, and another Synapse with the module joins.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use roomstate_federation::escape;
use serde::Serialize;
use serde_json::json;

use super::course::Course;
use super::homeserver::Homeserver;
use super::residents::{Residents, join};
use super::results::Heat;
use crate::loopback::{Network, Resident, eventually, free_port};

#[derive(Serialize)]
pub struct Figures {
    members: usize,
    gaps: usize,
    verified_in_whole_room: Heat,
    /// From each witness's start until it has caught up.
    witness_serving_s: Vec<f64>,
    attested_beyond_gaps: Heat,
}

pub fn run(course: &Course, gaps: usize) -> Result<Figures> {
    let residents = Residents::start(course)?;
    let (ports, keys) =
        ([free_port()?, free_port()?, free_port()?], [course.new_key()?, course.new_key()?]);
    let (first_names, later_names) =
        (residents.names(), keys.each_ref().map(|it| it.server().to_owned()));
    let known =
        [&first_names[..], &later_names, &ports.map(|it| format!("127.0.0.1:{it}"))].concat();
    let mut state = residents.state.clone();

    let home = Homeserver::start(course, ports[0], &known, None)?;
    home.join(residents.contact(), &residents.processes(), &mut state)?;
    home.become_resident()?;
    let with_module = |port, witnesses: &[String]| {
        let config = json!({
            "mode": "on", "unverifiable": "refuse", "witnesses": witnesses, "assume_from": [home.name()],
        });
        Homeserver::start(course, port, &known, Some(config))
    };
    let verified_in_whole_room = with_module(ports[1], &first_names[1..])?
        .join(home.name(), &home.processes(), &mut state)
        .context("the module joins the whole room")?;
    drop(residents);

    for number in 0..gaps {
        let (room, user) = (course.room_id(), format!("@guest{number}:{}", home.name()));
        let path = format!("/rooms/{room}/state/m.room.member/{user}");
        let content = json!({"membership": "invite", "reason": "spam"});
        let invite = home.user.call("PUT", &path, Some(&content))?["event_id"].take();
        let invite = invite.as_str().context("no invite")?;
        let path = format!("/rooms/{room}/redact/{}/{number}", escape(invite));
        home.user.call("PUT", &path, Some(&json!({})))?;
        state.insert(invite.into());
    }
    let (mut witnesses, mut witness_serving_s) = (Vec::new(), Vec::new());
    // A witness would send to the generated servers. This network reaches only loopback.
    let network = Network::new(|_, _| Duration::ZERO)?;
    for key in keys {
        let start = Instant::now();
        let settings = [format!("assume.from={}", home.name()), network.connect(key.server())?];
        let witness = course.start(key, &settings)?;
        let status = join(course, &witness, home.name(), Default::default())?.1;
        ensure!(status.basis == "assumed", "a witness's join rests on {}", status.basis);
        state.insert(status.event_id.to_string());
        await_entries(course, &witness, state.len())?;
        witness_serving_s.push(start.elapsed().as_secs_f64());
        witnesses.push(witness);
    }
    witnesses.iter().try_for_each(|it| await_entries(course, it, state.len()))?;
    let attested_beyond_gaps = with_module(ports[2], &later_names)?
        .join(home.name(), &home.processes(), &mut state)
        .context("the module joins beyond the gaps")?;
    let members = course.members;
    Ok(Figures { members, gaps, verified_in_whole_room, witness_serving_s, attested_beyond_gaps })
}

fn await_entries(course: &Course, witness: &Resident, entries: usize) -> Result<()> {
    eventually("a witness has caught up", || {
        let current = witness.conflict(&format!("/rooms/{}/state", course.room_id()))?;
        ensure!(current["entries"] == entries && current["caught_up"] == true, "{current}");
        Ok(())
    })
}

impl Figures {
    pub fn print(&self, json: bool) {
        let figures = json!(self);
        if json { println!("{figures}") } else { println!("{figures:#}") }
    }
}
