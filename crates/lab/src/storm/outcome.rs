//! The records of all hosts, put together and checked.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result};
use roomstate_event::Pdu;
use roomstate_server::join::Stage;
use serde::Serialize;

use super::cast::Cast;
use super::oracle::Oracle;
use super::records::{Ending, Join, Outage, Record, Setup, Timeline, Usage, User};
use super::schedule::Schedule;
use super::stock::VERSION;

/// A time that is `None` is infinite: the thing never happened.
pub struct Outcome {
    pub schedule: Schedule,
    pub until: Stage,
    pub room_events: usize,
    /// Those of honest newcomers.
    pub joins: Vec<JoinRow>,
    pub users: Vec<UserRow>,
    /// Of every honest resident that gave one.
    pub timelines: BTreeMap<usize, Timeline>,
    pub outages: Vec<Outage>,
    pub usage: Vec<Usage>,
    pub hosts_sent_mib: Vec<f64>,
    pub first_packets_ms: Vec<f64>,
    pub healed_ms: Vec<Option<f64>>,
    /// Acknowledged users' joins that the residents do not have.
    pub lost: usize,
    /// Servers whose last state is not the resolution of all events.
    pub disagreeing: Vec<usize>,
    pub troubles: Vec<String>,
}

/// A line of `joins.jsonl`. Its times run from the scheduled arrival.
#[derive(Debug, Serialize)]
pub struct JoinRow {
    pub server: usize,
    pub at_ms: u64,
    pub verified_ms: Option<f64>,
    pub whole_state_ms: Option<f64>,
    pub resident_ms: Option<f64>,
    pub floor_ms: Option<u64>,
    /// Whether some contact was honest, running and on its side of the partition when it arrived.
    pub in_reach: bool,
    pub first_contact_in_reach: bool,
    pub from_both_sides: bool,
    pub is_the_merge: bool,
    pub requests: usize,
    pub basis: Option<String>,
    pub certificate_bytes: Option<u64>,
    pub wrong: Option<&'static str>,
    pub error: Option<String>,
}

/// A line of `users.jsonl`.
#[derive(Debug, Serialize)]
pub struct UserRow {
    pub server: usize,
    pub at_ms: u64,
    pub acknowledged_ms: Option<f64>,
    /// Whether its server was killed or paused before it could answer.
    pub in_outage: bool,
}

#[derive(Default)]
struct Sorted {
    setup: Option<Box<Setup>>,
    joins: BTreeMap<usize, Join>,
    users: BTreeMap<usize, User>,
    events: Vec<Pdu>,
    endings: Vec<Ending>,
    timelines: BTreeMap<usize, Timeline>,
    outages: Vec<Outage>,
    usage: Vec<Usage>,
    first_packets_ms: Vec<f64>,
    healed_ms: Vec<Option<f64>>,
    troubles: Vec<String>,
    done: BTreeMap<usize, Option<f64>>,
}

impl Outcome {
    pub fn of(records: Vec<Record>) -> Result<Self> {
        let mut sorted = Sorted::new(records)?;
        let setup = sorted.setup.take().context("the records of the first host are missing")?;
        let cast = Cast::new(setup.script.schedule()?, &setup.hosts, setup.first_port)?;
        let mut oracle = Oracle::new(&setup.stock, &cast, &sorted.events)?;
        let schedule = &cast.schedule;

        let honest = (0..schedule.arrivals.len())
            .filter(|&number| schedule.is_honest(schedule.arrivals[number].server));
        let joins = honest.map(|number| sorted.join_row(number, &cast, &mut oracle));
        let joins = joins.collect::<Result<Vec<_>>>()?;
        let users = (0..schedule.users.len()).map(|it| sorted.user_row(it, schedule)).collect();
        let acknowledged = sorted.users.values().filter_map(|user| user.acknowledged);
        let lost = acknowledged.filter(|(_, id)| !oracle.holds(id)).count();

        let truth = oracle.current()?;
        let residents = schedule.honest_residents();
        let settled = joins.iter().filter(|it| it.resident_ms.is_some()).map(|it| it.server);
        let mut disagreeing: BTreeSet<_> = residents.chain(settled).collect();
        for Ending { server, state } in sorted.endings {
            let Some(mut state) = state else { continue };
            state.heads.sort_unstable();
            if state.heads == truth.heads && state.state_hash == truth.state_hash {
                disagreeing.remove(&server);
            }
        }

        let silent = (0..setup.hosts.len()).filter(|host| !sorted.done.contains_key(host));
        sorted
            .troubles
            .extend(silent.map(|host| format!("the records of host {host} are not whole")));
        sorted.usage.retain(|usage| schedule.is_honest(usage.server));
        Ok(Self {
            until: setup.until,
            room_events: setup.stock.events_at_start(&cast, 0),
            joins,
            users,
            timelines: sorted.timelines,
            outages: sorted.outages,
            usage: sorted.usage,
            hosts_sent_mib: sorted.done.into_values().flatten().collect(),
            first_packets_ms: sorted.first_packets_ms,
            healed_ms: sorted.healed_ms,
            lost,
            disagreeing: disagreeing.into_iter().collect(),
            troubles: sorted.troubles,
            schedule: cast.schedule,
        })
    }
}

/// Whether the server was killed, paused or not yet ready again at any time in this span.
pub fn was_down(outages: &[Outage], server: usize, from_ms: f64, to_ms: f64) -> bool {
    let overlaps = |it: &Outage| it.from_ms <= to_ms && it.until_ms.is_none_or(|end| from_ms < end);
    outages.iter().any(|outage| outage.server == server && overlaps(outage))
}

impl Sorted {
    fn new(records: Vec<Record>) -> Result<Self> {
        let mut all = Self::default();
        for record in records {
            match record {
                Record::Setup(setup) => all.setup = Some(setup),
                Record::Join(join) => drop(all.joins.insert(join.arrival, join)),
                Record::User(user) => drop(all.users.insert(user.user, user)),
                Record::Outage(outage) => all.outages.push(outage),
                Record::Event(json) => all.events.push(Pdu::parse(json.get().as_bytes(), VERSION)?),
                Record::Timeline(it) => drop(all.timelines.insert(it.server, it)),
                Record::Ending(ending) => all.endings.push(ending),
                Record::Usage(usage) => all.usage.push(usage),
                Record::FirstPacket(ms) => all.first_packets_ms.push(ms),
                Record::Healed(ms) => all.healed_ms.push(ms),
                Record::Trouble(text) => all.troubles.push(text),
                Record::Done { host, sent_mib } => drop(all.done.insert(host, sent_mib)),
            }
        }
        all.events.sort_by_key(|event| (event.depth(), event.id()));
        Ok(all)
    }

    fn join_row(&self, number: usize, cast: &Cast, oracle: &mut Oracle) -> Result<JoinRow> {
        let (schedule, unrecorded) = (&cast.schedule, Join::default());
        let (arrival, join) = (&schedule.arrivals[number], self.joins.get(&number));
        let (join, at_ms) = (join.unwrap_or(&unrecorded), arrival.at_ms as f64);
        let mut in_reach = schedule.honest_in_reach(arrival, &arrival.contacts);
        in_reach.retain(|&contact| !was_down(&self.outages, contact, at_ms, at_ms));
        let [verified_ms, whole_state_ms, resident_ms] =
            join.reached_ms.map(|reached| reached.map(|ms| since(at_ms, ms)));
        let answer = join.answers.first();
        Ok(JoinRow {
            server: arrival.server,
            at_ms: arrival.at_ms,
            verified_ms,
            whole_state_ms,
            resident_ms,
            floor_ms: schedule.floor_ms(arrival),
            in_reach: !in_reach.is_empty(),
            first_contact_in_reach: arrival
                .contacts
                .first()
                .is_some_and(|it| in_reach.contains(it)),
            from_both_sides: answer.is_some_and(|it| oracle.is_from_both_sides(&it.event_id)),
            is_the_merge: answer.map_or(Ok(false), |it| oracle.is_the_merge(&it.event_id))?,
            requests: join.requests,
            basis: answer.map(|it| it.basis.clone()),
            certificate_bytes: answer.map(|it| it.certificate_bytes),
            wrong: oracle.fault_in(join, &cast.first_user(arrival.server))?,
            error: join.error.clone(),
        })
    }

    fn user_row(&self, number: usize, schedule: &Schedule) -> UserRow {
        let (user, record) = (schedule.users[number], self.users.get(&number));
        let (at_ms, done_ms) = (user.at_ms as f64, record.and_then(|it| Some(it.acknowledged?.0)));
        // One that had already waited past its target is late, whatever came after.
        let until_ms = done_ms.unwrap_or(f64::INFINITY).min(at_ms + 1000.0);
        UserRow {
            server: user.server,
            at_ms: user.at_ms,
            acknowledged_ms: done_ms.map(|ms| since(at_ms, ms)),
            in_outage: was_down(&self.outages, user.server, at_ms, until_ms),
        }
    }
}

fn since(start_ms: f64, end_ms: f64) -> f64 {
    ((end_ms - start_ms) * 10.0).round() / 10.0
}
