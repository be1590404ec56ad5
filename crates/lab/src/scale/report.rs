//! What a run has shown, and whether that is good enough.

use std::fmt;
use std::time::Duration;

use roomstate_protocol::Time;

use super::feed::Feeds;
use super::join::JoinRecord;
use super::network::{Machine, time_of};
use super::waits::Wait;
use super::world::World;
use crate::storm::schedule::{Arrival, Schedule};

/// The target for the p99 of verified joins, which also holds just after the heal.
const JOIN_TARGET_MS: u64 = 3000;
/// Every resident is to have merged both sides this long after the heal.
const HEAL_TARGET_MS: u64 = 30_000;
/// Large merges may take a resident's core for a quarter of that time, in the room of full size.
const MAX_LARGE_MERGES: u64 = 35;
/// Of the joins, this percentage may be on parents that are too new for a witness.
const MAX_TOO_NEW_PERCENT: usize = 4;
/// The same for the joins just after the heal. In a long storm those are too few to show in the whole.
const MAX_TOO_NEW_PERCENT_AFTER_HEAL: usize = 8;
/// Under attack, 99% of the honest events are to be built on within this time, and all bans within that.
const HONEST_TARGET_MS: u64 = 5000;
const BAN_TARGET_MS: u64 = 30_000;
/// An event that is older than this when the run ends must have reached every resident.
const SPREADING_MS: i64 = 10_000;

/// The figures of one run. Joins count if an honest contact and enough witnesses were in reach.
#[derive(Clone, Debug, PartialEq)]
pub struct Report {
    /// The wait for a verified join, in milliseconds. One that failed counts as [`u64::MAX`].
    pub join_ms: Spread,
    /// The wait of the joins that began in the 30 seconds after the heal.
    pub join_ms_after_heal: Spread,
    /// The wait of the joins that do not count.
    pub other_join_ms: Spread,
    /// The joins whose parents were too new for a witness on their own side of the partition.
    pub too_new_joins: usize,
    /// Those of them that began in the 30 seconds after the heal.
    pub too_new_after_heal: usize,
    /// The joins that were verified, but stale.
    pub stale_joins: usize,
    /// The templates that each newcomer has asked for.
    pub templates: Spread,
    /// The join events that each newcomer has signed.
    pub join_events: Spread,
    /// The events that were made in the run.
    pub events: usize,
    /// When each honest event that is a large merge was made, in milliseconds after the heal.
    pub large_merges: Vec<i64>,
    /// The large merges that each resident has worked out, for events, templates and questions.
    pub large_resolutions: Spread,
    /// When each resident that was never down first held a merge of both sides, in milliseconds
    /// after the heal.
    pub merged_ms: Spread,
    /// From the making of an honest event, once the heal is over, until a resident has resolved it.
    /// This and the next two are in milliseconds, and count until the run's end at most.
    pub resolved_ms: Spread,
    /// The same, until its chosen parents descend from it.
    pub built_on_ms: Spread,
    /// From a ban's arrival at a resident until that builds on it.
    pub ban_ms: Spread,
    /// The events that attackers have made.
    pub hostile_events: usize,
    /// The honest events that some resident lacks at the end, although they have had time to spread.
    pub unspread_events: usize,
    /// The requests that each resident has served.
    pub requests: Spread,
    /// Those of them that were questions to a witness.
    pub questions: Spread,
    /// Those of them that leads and feeders have put for members.
    pub feed_questions: Spread,
    /// The messages of gossip and of feeds that each resident has sent.
    pub messages: Spread,
    /// The most connections that each resident had at once.
    pub connections: Spread,
    /// The most connections that each newcomer had at once.
    pub newcomer_connections: Spread,
    /// Each resident's processor time, in milliseconds.
    pub work_ms: Spread,
    /// How long each member was stale, in milliseconds.
    pub stale_ms: Spread,
}

/// Some numbers in ascending order.
#[derive(Clone, Debug, PartialEq)]
pub struct Spread(Vec<u64>);

impl Report {
    pub(super) fn new(
        world: &World,
        feeds: &Feeds,
        joins: &[(Arrival, JoinRecord)],
        waits: &[Wait],
    ) -> Self {
        let (schedule, events, now) =
            (&world.network.schedule, world.events.borrow(), world.clock.now());
        let heal_ms = schedule.heal_ms.unwrap_or(0);
        let (heal, residents) = (time_of(heal_ms), 0..schedule.residents);
        let heal_unix_ms = now.unix_ms - millis(now.since(heal)) as i64;
        let others = joins.iter().filter(|(arrival, _)| !has_help(schedule, arrival));
        let joins = joins.iter().filter(|(arrival, _)| has_help(schedule, arrival));
        let after_heal =
            joins.clone().filter(|it| (heal_ms..heal_ms + HEAL_TARGET_MS).contains(&it.0.at_ms));
        let wait_ms =
            |it: &(_, JoinRecord)| it.1.verified.map_or(u64::MAX, |(.., wait)| millis(wait));
        let (machines, newcomers) = world.network.machines.split_at(schedule.residents);
        let connections = |machine: &Machine| machine.most_connections.get() as u64;
        let since_heal = |at: Option<Time>| at.map_or(u64::MAX, |at| millis(at.since(heal)));
        let (hostile, made): (Vec<_>, Vec<_>) =
            events.made().map(|index| events.get(index)).partition(|it| it.is_hostile());
        let (bans, honest): (Vec<_>, Vec<_>) = waits.iter().partition(|it| it.is_ban);
        let span = |from: Time, to: Option<Time>| millis(to.unwrap_or(now.time).since(from));
        let is_unspread = |&index: &usize| {
            events.get(index).timestamp + SPREADING_MS < now.unix_ms
                && !events.get(index).is_hostile()
                && residents.clone().any(|server| !world.room(server).log.has(index))
        };
        Self {
            join_ms: joins.clone().map(wait_ms).collect(),
            too_new_after_heal: after_heal.clone().filter(|it| it.1.was_too_new).count(),
            join_ms_after_heal: after_heal.map(wait_ms).collect(),
            other_join_ms: others.map(wait_ms).collect(),
            too_new_joins: joins.clone().filter(|it| it.1.was_too_new).count(),
            stale_joins: joins.clone().filter(|it| it.1.is_stale).count(),
            templates: joins.clone().map(|it| it.1.templates_asked as u64).collect(),
            join_events: joins.map(|it| it.1.join_events as u64).collect(),
            events: events.made().len(),
            large_merges: (made.iter().filter(|event| events.is_large_merge(&event.parents)))
                .map(|event| event.timestamp - heal_unix_ms)
                .collect(),
            large_resolutions: (residents
                .clone()
                .map(|it| world.room(it).large_merges.len() as u64))
            .collect(),
            merged_ms: residents
                .clone()
                .filter(|&it| schedule.faults.iter().all(|fault| fault.server != it))
                .map(|it| since_heal(world.room(it).merged_at))
                .collect(),
            resolved_ms: honest.iter().map(|it| span(it.made_at, it.resolved_at)).collect(),
            built_on_ms: honest.iter().map(|it| span(it.made_at, it.merged_at)).collect(),
            ban_ms: bans
                .iter()
                .filter_map(|it| Some(span(it.resolved_at?, it.merged_at)))
                .collect(),
            hostile_events: hostile.len(),
            unspread_events: events.made().filter(is_unspread).count(),
            requests: machines.iter().map(|it| it.requests.get()).collect(),
            questions: world.residents.iter().map(|it| it.questions.get()).collect(),
            feed_questions: world.residents.iter().map(|it| it.feed_questions.get()).collect(),
            messages: machines.iter().map(|it| it.messages.get()).collect(),
            connections: machines.iter().map(connections).collect(),
            newcomer_connections: newcomers.iter().map(connections).collect(),
            work_ms: machines.iter().map(|it| millis(it.work.get())).collect(),
            stale_ms: feeds
                .members
                .borrow()
                .iter()
                .map(|it| millis(it.stale_for(now.time)))
                .collect(),
        }
    }

    /// The limits that the run has broken.
    pub fn failures(&self) -> Vec<&'static str> {
        let max_too_new = self.join_ms.0.len() * MAX_TOO_NEW_PERCENT / 100;
        let max_after_heal = self.join_ms_after_heal.0.len() * MAX_TOO_NEW_PERCENT_AFTER_HEAL / 100;
        let is_attacked = self.hostile_events > 0;
        let checks = [
            (self.too_new_joins <= max_too_new, "witnesses lack the parents of too many joins"),
            (
                self.too_new_after_heal <= max_after_heal,
                "witnesses lack the parents of too many joins after the heal",
            ),
            (self.join_ms.at(100) < u64::MAX, "a join has failed"),
            (self.join_ms.at(99) <= JOIN_TARGET_MS, "joins are slow"),
            (self.join_ms_after_heal.at(99) <= JOIN_TARGET_MS, "joins after the heal are slow"),
            (
                is_attacked || self.large_resolutions.at(100) <= MAX_LARGE_MERGES,
                "there are too many large merges",
            ),
            (self.merged_ms.at(100) <= HEAL_TARGET_MS, "a resident is late to merge both sides"),
            (!is_attacked || self.built_on_ms.at(99) <= HONEST_TARGET_MS, "honest events wait"),
            (!is_attacked || self.ban_ms.at(100) <= BAN_TARGET_MS, "a ban is merged late"),
            (self.unspread_events == 0, "an event has not reached every resident"),
        ];
        checks.into_iter().filter(|(holds, _)| !holds).map(|(_, failure)| failure).collect()
    }
}

impl fmt::Display for Report {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let rows = [
            ("A verified join, ms", &self.join_ms),
            ("... in the 30 s after the heal", &self.join_ms_after_heal),
            ("... that had too few servers in reach", &self.other_join_ms),
            ("Templates that a newcomer asks for", &self.templates),
            ("Join events that it signs", &self.join_events),
            ("Its connections", &self.newcomer_connections),
            ("How long it is a stale member, ms", &self.stale_ms),
            ("A resident has merged both sides, ms", &self.merged_ms),
            ("It has resolved an honest event, ms", &self.resolved_ms),
            ("... and builds on it", &self.built_on_ms),
            ("It builds on a ban that it holds, ms", &self.ban_ms),
            ("Large merges that it works out", &self.large_resolutions),
            ("Requests that it serves", &self.requests),
            ("... questions to it as a witness", &self.questions),
            ("... of those for members", &self.feed_questions),
            ("Gossip and feed messages that it sends", &self.messages),
            ("Its connections", &self.connections),
            ("Its processor time, ms", &self.work_ms),
        ];
        writeln!(
            out,
            "{:40}{:>9}{:>11}{:>9}{:>9}{:>9}",
            "", "count", "mean", "p50", "p99", "most"
        )?;
        rows.iter().try_for_each(|(label, spread)| writeln!(out, "{label:40}{spread}"))?;
        let seconds = Vec::from_iter(
            self.large_merges.iter().take(40).map(|ms| format!("{:.1}", *ms as f64 / 1000.0)),
        );
        let (events, large, stale) = (self.events, self.large_merges.len(), self.stale_joins);
        let (too_new, after_heal) = (self.too_new_joins, self.too_new_after_heal);
        writeln!(
            out,
            "{stale} joins were stale, and {too_new} too new for a witness, {after_heal} of those after the heal."
        )?;
        writeln!(out, "{large} of {events} events were large merges of honest servers.")?;
        writeln!(out, "The first were made so many seconds after the heal: {}", seconds.join(" "))
    }
}

impl Spread {
    /// The number that this percentage of them do not exceed, or 0 if there are none.
    pub fn at(&self, percent: usize) -> u64 {
        (self.0.len() * percent).div_ceil(100).checked_sub(1).map_or(0, |index| self.0[index])
    }
}

impl FromIterator<u64> for Spread {
    fn from_iter<I: IntoIterator<Item = u64>>(numbers: I) -> Self {
        let mut numbers = Vec::from_iter(numbers);
        numbers.sort_unstable();
        Self(numbers)
    }
}

impl fmt::Display for Spread {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let finite = self.0.iter().filter(|it| **it < u64::MAX);
        let mean = finite.clone().sum::<u64>() as f64 / finite.count() as f64;
        write!(out, "{:>9}{mean:>11.2}", self.0.len())?;
        [50, 99, 100].into_iter().try_for_each(|percent| match self.at(percent) {
            u64::MAX => write!(out, "{:>9}", "never"),
            number => write!(out, "{number:>9}"),
        })
    }
}

/// Whether an honest resident among a newcomer's contacts, and enough honest witnesses besides it,
/// were running and in reach for as long as the join may take.
fn has_help(schedule: &Schedule, arrival: &Arrival) -> bool {
    let is_running = |&server: &usize| {
        let mut faults = schedule.faults.iter().filter(|it| it.server == server);
        server < schedule.residents
            && faults.all(|it| {
                it.at_ms + it.for_ms < arrival.at_ms || arrival.at_ms + JOIN_TARGET_MS < it.at_ms
            })
    };
    let helpful =
        |servers| schedule.honest_in_reach(arrival, servers).into_iter().filter(is_running);
    helpful(&arrival.contacts).any(|contact| {
        helpful(&arrival.witnesses).filter(|&it| it != contact).count() >= arrival.threshold
    })
}

fn millis(span: Duration) -> u64 {
    span.as_millis() as u64
}
