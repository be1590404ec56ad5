//! Holds what members have told their clients against an offline resolution.

use std::collections::HashMap;

use anyhow::Result;
use roomstate_event::{EventId, Pdu};
use serde::Deserialize;
use serde_json::Value;

use super::{CAST, ROOM};
use crate::faults::check::{self, Findings, Oracle, Promise, seconds};
use crate::faults::clients::Clients;
use crate::faults::record::{Micros, Place, Record};
use crate::faults::scenario::oracles;

/// A member says that it is stale when it lacks what its witnesses have held for this long.
const STALE_AFTER: Micros = 5_000_000;

/// What the checks need to know beyond the record of calls.
#[derive(Default)]
pub struct Minutes {
    /// When the last member had joined.
    pub joined: Micros,
    /// Each ban, with a time at which every witness held it.
    pub bans: Vec<(EventId, Micros)>,
    /// Each member's current states, in order, with the time at which they were asked for.
    pub states: Vec<(usize, Micros, Present)>,
    /// Each member's timeline, in order.
    pub timelines: Vec<(usize, TimelinePage)>,
}

/// A member's answer about the current state.
#[derive(Clone, Debug, Deserialize)]
pub struct Present {
    heads: Vec<EventId>,
    state_hash: String,
    entries: u64,
    member: Standing,
}

#[derive(Clone, Debug, Deserialize)]
struct Standing {
    stale: bool,
    has_gap: bool,
    unconfirmed: usize,
}

/// A member's answer about its timeline.
#[derive(Deserialize)]
pub struct TimelinePage {
    pub events: Vec<Shown>,
    pub next: String,
    limited: bool,
}

/// An event in a timeline.
#[derive(Deserialize)]
pub struct Shown {
    pub event_id: EventId,
    status: String,
    state_hash: String,
    hidden: bool,
    redacted: bool,
    event: Value,
}

impl Present {
    /// Whether the member has these heads, and has nothing left to fetch or to deliver.
    pub fn is_settled_at(&self, heads: &[EventId]) -> bool {
        let Standing { stale, has_gap, unconfirmed } = self.member;
        self.heads == heads && !stale && !has_gap && unconfirmed == 0
    }
}

/// Checks the promises that hold under any fault, and then those about members.
pub fn judge(clients: &Clients, minutes: &Minutes) -> Result<Findings> {
    let (record, made) = (clients.record(), clients.made());
    let mut oracles = oracles(&record, &clients.rooms, &made)?;
    let mut findings = check::check_answers(&record, &mut oracles);
    let (oracle, events) = (&mut oracles[ROOM], made.iter().map(|(_, it)| (it.id(), it)).collect());
    for member in CAST.newcomer_numbers() {
        let mut blame = |promise, what| findings.add(promise, format!("server {member} {what}"));
        states_are_right(member, minutes, oracle, &mut blame);
        let shown = timeline_is_right(member, minutes, oracle, &events, &mut blame);
        timeline_is_whole(&shown, minutes, &record, &mut blame);
    }
    findings.answers_checked += minutes.states.len();
    Ok(findings)
}

/// Each state is true. It lacks a ban of the witnesses' only if it is called stale, and never
/// after an earlier state had that ban.
fn states_are_right(
    member: usize,
    minutes: &Minutes,
    oracle: &mut Oracle,
    blame: &mut impl FnMut(Promise, String),
) {
    let mut seen = vec![false; minutes.bans.len()];
    for (_, asked, present) in minutes.states.iter().filter(|(server, ..)| *server == member) {
        let (at, right) = (seconds(*asked), oracle.right(&Place::After(present.heads.clone())));
        if right != Some((true, present.state_hash.clone(), present.entries)) {
            blame(Promise::RightState, format!("says {present:?} at {at:.3} s, and not {right:?}"));
        }
        for ((ban, held_since), was_seen) in minutes.bans.iter().zip(&mut seen) {
            if oracle.descends(&present.heads, &[*ban]) {
                *was_seen |= held_since <= asked;
            } else if *was_seen {
                blame(Promise::BansHold, format!("has lost the ban {ban} at {at:.3} s"));
            } else if !present.member.stale && held_since + STALE_AFTER < *asked {
                blame(Promise::SaysStale, format!("lacks {ban} at {at:.3} s, and is not stale"));
            }
        }
    }
}

/// Each event is true, and comes once. One that came blank may come again with its content.
/// Returns whether each has come whole.
fn timeline_is_right(
    member: usize,
    minutes: &Minutes,
    oracle: &mut Oracle,
    events: &HashMap<EventId, &Pdu>,
    blame: &mut impl FnMut(Promise, String),
) -> HashMap<EventId, bool> {
    let mut shown = HashMap::new();
    for (_, stretch) in minutes.timelines.iter().filter(|(server, _)| *server == member) {
        if stretch.limited {
            blame(Promise::ShownOnce, format!("has lost events before {}", stretch.next));
        }
        for event in &stretch.events {
            let id = event.event_id;
            let right =
                oracle.right(&Place::Before(id)).map(|(accepted, hash, _)| (accepted, hash));
            let content =
                events.get(&id).and_then(|it| serde_json::from_str::<Value>(it.content()).ok());
            if right != Some((event.status == "accepted", event.state_hash.clone()))
                || !event.redacted && content.as_ref() != Some(&event.event["content"])
            {
                blame(Promise::RightState, format!("shows {id} wrongly: {}", event.event));
            }
            if !event.hidden
                && shown
                    .insert(id, !event.redacted)
                    .is_some_and(|was_whole| was_whole || event.redacted)
            {
                blame(Promise::ShownOnce, format!("shows {id} twice"));
            }
        }
    }
    shown
}

/// Nobody who talks is banned, and nothing is redacted. So every acknowledged event must come
/// whole.
fn timeline_is_whole(
    shown: &HashMap<EventId, bool>,
    minutes: &Minutes,
    record: &Record,
    blame: &mut impl FnMut(Promise, String),
) {
    let calls = record.calls.iter().filter(|call| call.time.start >= minutes.joined);
    for id in calls.flat_map(|call| call.saved()) {
        match shown.get(id) {
            Some(true) => {}
            Some(false) => blame(Promise::ShownOnce, format!("shows {id} only as a blank")),
            None => blame(Promise::ShownOnce, format!("never shows {id}")),
        }
    }
}
