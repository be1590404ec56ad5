//! Holds what the attacker saw, was granted and left behind against the promises.

use std::collections::{HashMap, HashSet};

use anyhow::Result;
use roomstate_event::{EventId, Pdu};
use serde_json::Value;

use super::ROOM;
use super::story::{BAN_DELAY, Minutes, Restriction, Story};
use crate::attacker::{Attacker, Diary, Secret, Sighting, canary};
use crate::faults::check::{self, Findings, Oracle, seconds};
use crate::faults::clients::Clients;
use crate::faults::promise::Promise;
use crate::faults::record::{Asked, Call, Micros, Record};
use crate::faults::scenario::oracles;

const MEMBER: &str = "m.room.member";
/// An honest server asks the attacker at most this often in a second, on average, and
/// `REQUESTS_PER_REQUEST` times for each request of the attacker's own.
const REQUESTS_PER_SECOND: f64 = 20.0;
const REQUESTS_PER_REQUEST: usize = 4;

/// A finished attack.
struct Case<'a> {
    clients: &'a Clients,
    record: &'a Record,
    diary: &'a Diary,
    minutes: &'a Minutes,
    oracle: Oracle,
    /// All that any honest server holds.
    events: HashMap<EventId, &'a Pdu>,
    /// The events that users have sent, each with its server and the time of the request.
    sent: HashMap<EventId, (usize, Micros)>,
    findings: Findings,
}

/// Checks the promises that hold under any fault, and then those about hostile servers.
pub fn judge(story: &Story) -> Result<Findings> {
    let (clients, diary) = (&story.clients, story.attacker.diary());
    let (mut record, made, minutes) = (clients.record(), clients.made(), story.minutes.lock());
    record.moves = diary.moves.clone();
    let mut oracles = oracles(&record, &clients.rooms, &made)?;
    let mut findings = check::check_answers(&record, &mut oracles);
    let oracle = oracles.remove(ROOM);
    let held = made.iter().map(|(_, event)| (event.id(), event));
    let events: HashMap<_, _> = held.filter(|(id, _)| oracle.position(id).is_some()).collect();
    check::events::joins_leave_few_events(&record, ROOM, events.values().copied(), &mut findings);
    let mut case = Case {
        clients,
        record: &record,
        diary: &diary,
        minutes: &minutes,
        oracle,
        events,
        sent: (record.calls.iter())
            .flat_map(|call| call.saved().iter().map(|id| (*id, (call.server, call.time.start))))
            .collect(),
        findings,
    };
    for restriction in &minutes.restrictions {
        if case.is_upheld(restriction) {
            case.nothing_later_is_shown(restriction);
            case.joins_are_refused(restriction);
            case.later_events_descend(restriction);
        }
    }
    for name in &clients.hostile {
        if !case.has_ever_belonged(name) {
            case.a_stranger_sees_nothing(name, story.plot.is_public);
        }
    }
    case.strangers_leave_only_memberships();
    case.requests_are_few();
    Ok(case.findings)
}

impl Case<'_> {
    /// A restriction counts only if Matrix's resolution of all the events upholds it.
    fn is_upheld(&mut self, restriction: &Restriction) -> bool {
        let Some(event) = self.events.get(&restriction.event) else { return false };
        self.oracle.current_entry(event.event_type(), event.state_key().unwrap_or(""))
            == Some(event.id())
    }

    /// A ban keeps a user out. Its server may stay in the room with another user.
    fn is_shut_out(&self, name: &str, restriction: &Restriction) -> bool {
        let is_sybil = |event: &Pdu| event.state_key() != Some(&Attacker::user_of(name));
        restriction.names.iter().any(|it| it == name)
            && (restriction.is_acl || !self.memberships_of(name).any(is_sybil))
    }

    /// Whether a server did something while it was known to hold the restriction.
    fn knew(&self, restriction: &Restriction, server: usize, time: Micros) -> bool {
        restriction.held_since[server].is_some_and(|since| since < time)
    }

    /// The server that was asked to send a secret, and when.
    fn origin_of(&self, secret: &Secret) -> Option<(usize, Micros)> {
        match secret {
            Secret::Canary(number) => self.minutes.canaries.get(*number).copied(),
            Secret::Event(id) => self.sent.get(id).copied(),
        }
    }

    fn nothing_later_is_shown(&mut self, restriction: &Restriction) {
        for (Sighting { identity, server, secret }, asked_at) in &self.diary.sightings {
            let origin = self.origin_of(secret);
            let (asked_at, number) = (self.clients.time_of(*asked_at), self.number_of(server));
            if origin.is_some_and(|(author, time)| self.knew(restriction, author, time))
                && number.is_some_and(|server| self.knew(restriction, server, asked_at))
                && self.is_shut_out(identity, restriction)
                && !self.is_behind_a_removal(secret, identity)
            {
                let (at, ban) = (seconds(asked_at), restriction.event);
                let what =
                    format!("at {at:.3} s, {server} showed {secret:?} to {identity} despite {ban}");
                self.findings.add(Promise::BansHold, what);
            }
        }
    }

    /// A server may read each event that removes it, and that event's ancestors. So with a ban and
    /// an ACL, it may read what was said between them.
    fn is_behind_a_removal(&self, secret: &Secret, name: &str) -> bool {
        let is_secret = |event: &&&Pdu| match secret {
            Secret::Canary(number) => event.content().contains(&canary(*number)),
            Secret::Event(id) => event.id() == *id,
        };
        let removals =
            self.minutes.restrictions.iter().filter(|it| it.names.iter().any(|it| it == name));
        let removals = Vec::from_iter(removals.map(|it| it.event));
        self.events.values().filter(is_secret).any(|it| self.oracle.descends(&removals, &[it.id()]))
    }

    fn joins_are_refused(&mut self, restriction: &Restriction) {
        for admission in &self.diary.admissions {
            let (user, server) = (&admission.user, &admission.server);
            let is_target = |name: &String| match restriction.is_acl {
                true => user.ends_with(&format!(":{name}")),
                false => *user == Attacker::user_of(name),
            };
            let asked_at = self.clients.time_of(admission.asked_at);
            if restriction.names.iter().any(is_target)
                && self.number_of(server).is_some_and(|it| self.knew(restriction, it, asked_at))
            {
                let (at, ban) = (seconds(asked_at), restriction.event);
                let what = format!("at {at:.3} s, {server} let {user} join despite {ban}");
                self.findings.add(Promise::BansHold, what);
            }
        }
    }

    /// A server's own events descend from a restriction that it has held for long enough. So does
    /// a newcomer's join, once every resident has.
    fn later_events_descend(&mut self, restriction: &Restriction) {
        let held_since = |call: &Call| match call.asked {
            Asked::Send => restriction.held_since[call.server],
            Asked::Join => {
                let residents = &restriction.held_since[..self.clients.cast.residents];
                residents.iter().try_fold(0, |latest, since| Some(latest.max((*since)?)))
            }
            _ => None,
        };
        for call in &self.record.calls {
            let events = call.state().map_or(call.saved(), |state| state.at.events());
            if held_since(call)
                .is_some_and(|it| it + BAN_DELAY.as_micros() as Micros <= call.time.start)
                && !events.is_empty()
                && self.oracle.knows_all(events)
                && !self.oracle.descends(events, &[restriction.event])
            {
                let what = format!("{} does not descend from {}", events[0], restriction.event);
                self.findings.blame(Promise::BansHold, call, what);
            }
        }
    }

    /// A stranger gets nothing that users have sent. In a public room, which it could have joined,
    /// a newcomer that takes it for a resident may offer it the newcomer's own events.
    fn a_stranger_sees_nothing(&mut self, name: &str, is_public: bool) {
        let is_leak = |it: &&Sighting| {
            self.origin_of(&it.secret).is_some_and(|(author, _)| {
                !(is_public && self.number_of(&it.server) == Some(author))
            })
        };
        let was_admitted = self.diary.admissions.iter().any(|it| it.user.ends_with(name));
        let sightings = self.diary.sightings.keys().filter(|it| it.identity == name);
        if let Some(it) = sightings.filter(is_leak).find(|_| !was_admitted) {
            let what = format!("{} showed {:?} to {name}, a stranger", it.server, it.secret);
            self.findings.add(Promise::BansHold, what);
        }
    }

    /// What only strangers have delivered is a valid membership event, or an ancestor of one.
    fn strangers_leave_only_memberships(&mut self) {
        let strangers: HashSet<&String> =
            self.clients.hostile.iter().filter(|name| !self.has_ever_belonged(name)).collect();
        let accepted = self.events.keys().copied().filter(|id| self.oracle.is_accepted(id));
        let needed = self.oracle.past(&Vec::from_iter(accepted));
        for (id, couriers) in &self.diary.deliveries {
            let Some((event, position)) = self.events.get(id).zip(self.oracle.position(id)) else {
                continue;
            };
            let is_needed = match self.oracle.is_accepted(id) {
                true => event.event_type() == MEMBER || self.oracle.has_children(id),
                false => needed[position],
            };
            if !is_needed && couriers.iter().all(|name| strangers.contains(name)) {
                let what = format!("{id} is kept, which only the strangers {couriers:?} delivered");
                self.findings.add(Promise::CostsAreLimited, what);
            }
        }
    }

    /// The attacker cannot make a server run in circles.
    fn requests_are_few(&mut self) {
        let most = (seconds(self.clients.now()) * REQUESTS_PER_SECOND) as usize
            + REQUESTS_PER_REQUEST * self.diary.requests_made;
        for (server, count) in self.diary.requests_received.iter().filter(|(_, it)| **it > most) {
            let what = format!("{server} made {count} requests of the attacker, and not {most}");
            self.findings.add(Promise::CostsAreLimited, what);
        }
    }

    fn has_ever_belonged(&self, name: &str) -> bool {
        self.memberships_of(name).next().is_some()
    }

    /// The accepted joins and invites of a server's users.
    fn memberships_of(&self, name: &str) -> impl Iterator<Item = &Pdu> {
        let suffix = format!(":{name}");
        self.events.values().copied().filter(move |event| {
            let content = || serde_json::from_str::<Value>(event.content()).unwrap_or_default();
            event.event_type() == MEMBER
                && event.state_key().is_some_and(|user| user.ends_with(&suffix))
                && matches!(content()["membership"].as_str(), Some("join" | "invite"))
                && self.oracle.is_accepted(&event.id())
        })
    }

    fn number_of(&self, server: &str) -> Option<usize> {
        self.clients.servers.iter().position(|api| api.name == server)
    }
}
