//! Holds what members have told their clients against an offline resolution.

use std::collections::{HashMap, HashSet};
use std::ops::Range;

use anyhow::Result;
use roomstate_event::{EventId, Pdu};
use serde::Deserialize;
use serde_json::Value;

use super::ROOM;
use crate::faults::check::{self, Findings, Oracle, seconds};
use crate::faults::clients::Clients;
use crate::faults::promise::Promise;
use crate::faults::record::{Micros, Place, Record};
use crate::faults::scenario::oracles;

/// A member says that it is stale when it lacks what its witnesses have held for this long.
const STALE_AFTER: Micros = 5_000_000;

/// What the checks need to know beyond the record of calls.
#[derive(Default)]
pub struct Minutes {
    /// Each ban, with a time at which every witness held it.
    pub bans: Vec<(EventId, Micros)>,
    /// The messages that the administrator has tried to redact.
    pub redacted: Vec<EventId>,
    /// Each member's lives, the present one last.
    pub lives: Vec<Life>,
}

/// What a member has said from a join on, until it lost its disk or the story ended.
#[derive(Default)]
pub struct Life {
    pub member: usize,
    /// Every event that was sent within this span must be in the timeline.
    pub span: Range<Micros>,
    /// The `next` of the last page, which may be of the life before.
    pub token: Option<String>,
    /// Whether the client came with such a token, and so must be told that events are missing.
    pub must_be_limited: bool,
    /// The current states, in order, with the time at which they were asked for.
    pub states: Vec<(Micros, Present)>,
    /// The timeline, in order.
    pub pages: Vec<TimelinePage>,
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

impl Minutes {
    /// A member's present life.
    pub fn life(&mut self, member: usize) -> &mut Life {
        let index = self.lives.iter().rposition(|life| life.member == member);
        &mut self.lives[index.unwrap_or_default()]
    }
}

impl Life {
    /// The acknowledged events that were sent within its span.
    pub fn due<'a>(&self, record: &'a Record) -> impl Iterator<Item = &'a EventId> + use<'a> {
        let span = self.span.clone();
        let calls = record.calls.iter().filter(move |call| span.contains(&call.time.start));
        calls.flat_map(|call| call.saved())
    }

    /// The events that its timeline has had, with their content unless that is `redacted`.
    pub fn whole(&self, redacted: &[EventId]) -> HashSet<EventId> {
        let events = self.pages.iter().flat_map(|page| &page.events);
        let shown =
            events.filter(|it| !it.hidden && (!it.redacted || redacted.contains(&it.event_id)));
        shown.map(|it| it.event_id).collect()
    }
}

impl Present {
    /// Whether the witnesses have all of the member's own events.
    pub fn has_delivered(&self) -> bool {
        self.member.unconfirmed == 0
    }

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
    for life in &minutes.lives {
        let member = life.member;
        let mut blame = |promise, what| findings.add(promise, format!("server {member} {what}"));
        states_are_right(life, minutes, oracle, &mut blame);
        timeline_is_right(life, oracle, &events, &mut blame);
        // Nobody who talks is banned meanwhile, so every acknowledged event must come.
        let whole = life.whole(&minutes.redacted);
        for id in life.due(&record).filter(|id| !whole.contains(id)) {
            blame(Promise::ShownOnce, format!("never shows {id} with its content"));
        }
        findings.answers_checked += life.states.len();
    }
    Ok(findings)
}

/// Each state is true. It lacks a ban of the witnesses' only if it is called stale, and never
/// after an earlier state had that ban.
fn states_are_right(
    life: &Life,
    minutes: &Minutes,
    oracle: &mut Oracle,
    blame: &mut impl FnMut(Promise, String),
) {
    let mut seen = vec![false; minutes.bans.len()];
    for (asked, present) in &life.states {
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
fn timeline_is_right(
    life: &Life,
    oracle: &mut Oracle,
    events: &HashMap<EventId, &Pdu>,
    blame: &mut impl FnMut(Promise, String),
) {
    let mut shown = HashMap::new();
    for (number, page) in life.pages.iter().enumerate() {
        if page.limited != (number == 0 && life.must_be_limited) {
            let what = format!("says `limited: {}` before {}", page.limited, page.next);
            blame(Promise::ShownOnce, what);
        }
        for event in &page.events {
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
}
