//! The records of all hosts, put together and checked.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result};
use roomstate_event::{EventId, Pdu};
use roomstate_node::join::Stage;
use serde::Serialize;

use super::cast::Cast;
use super::clients::Household;
use super::inbox::{Authors, Inbox};
use super::meter::{Spent, Stretch};
use super::moderation::Audit;
use super::oracle::Oracle;
use super::reach::Reach;
use super::records::{Ending, Join, Load, Outage, Record, Setup, Timeline, Usage, User, Wait};
use super::schedule::Schedule;
use super::split::Camp;
use super::stock::VERSION;

/// A time that is `None` is infinite: the thing never happened.
pub struct Outcome {
    pub schedule: Schedule,
    pub room_events: usize,
    pub room_notaries: bool,
    /// Those of honest newcomers.
    pub joins: Vec<JoinRow>,
    pub users: Vec<UserRow>,
    /// Of every honest resident that gave one.
    pub timelines: BTreeMap<usize, Timeline>,
    /// Of every honest newcomer whose join was verified.
    pub inboxes: BTreeMap<usize, Inbox>,
    /// The same, in a storm with clients.
    pub households: BTreeMap<usize, Household>,
    /// With spam, of every honest server in the room.
    pub audits: Vec<Audit>,
    /// When each remark of a wide storm was acknowledged.
    pub said: BTreeMap<usize, f64>,
    pub loads: Vec<Load>,
    pub outages: Vec<Outage>,
    pub usage: Vec<Usage>,
    pub spent: Vec<(usize, Stretch, Spent)>,
    pub hosts_sent_mib: Vec<f64>,
    pub first_packets_ms: Vec<f64>,
    pub healed_ms: Vec<Option<f64>>,
    /// Acknowledged events that no honest resident has.
    pub lost: usize,
    /// Servers whose last state is not the resolution of all events.
    pub disagreeing: Vec<usize>,
    /// Empty unless the residents disagree with each other.
    pub split: Vec<Camp>,
    pub troubles: Vec<String>,
    /// Those that the data folders were on.
    pub file_systems: BTreeSet<String>,
}

/// A line of `joins.jsonl`. Its times run from the scheduled arrival.
#[derive(Debug, Serialize)]
pub struct JoinRow {
    /// Its place in the schedule's `arrivals`.
    pub arrival: usize,
    pub server: usize,
    pub at_ms: u64,
    /// How far it was to go.
    pub until: Stage,
    pub verified_ms: Option<f64>,
    pub first_message_ms: Option<f64>,
    pub whole_state_ms: Option<f64>,
    pub resident_ms: Option<f64>,
    pub floor_ms: Option<u64>,
    /// Whether, when it arrived, an honest contact was running, in the room and not cut off from it.
    pub living_contact: bool,
    /// Whether, when it arrived, an honest contact and one of the room's notaries were running and
    /// not cut off from it.
    pub in_reach: bool,
    pub first_contact_in_reach: bool,
    /// Whether too few of its witnesses had been in reach for 30 s.
    pub short_of_witnesses: bool,
    /// If too few of its witnesses were in reach on arrival, when enough were again.
    pub quorum_ms: Option<f64>,
    /// The same, if its contact does not count as a witness.
    pub join_quorum_ms: Option<f64>,
    /// Like `quorum_ms`, for the moment at which its first message was sent.
    pub message_quorum_ms: Option<f64>,
    /// How many messages its timeline and its recorded clients lack at the end.
    pub undelivered: usize,
    pub downloaded_bytes: Option<u64>,
    pub from_both_sides: bool,
    pub is_the_merge: bool,
    pub requests: usize,
    pub basis: Option<String>,
    pub certificate_bytes: Option<u64>,
    pub default_settings: bool,
    /// While it believed a lying notary.
    pub misled: Option<Wait>,
    /// While its send waited, with the only notary down.
    pub without_notary: Option<Wait>,
    pub wrong: Option<&'static str>,
    pub error: Option<String>,
}

impl JoinRow {
    /// When the join was verified, unless its answer was wrong.
    pub fn right_ms(&self) -> Option<f64> {
        self.verified_ms.filter(|_| self.wrong.is_none())
    }

    /// A member that had everybody in reach.
    #[cfg(test)]
    pub fn verified_after(verified_ms: Option<f64>) -> Self {
        Self {
            arrival: 0,
            server: 0,
            at_ms: 0,
            until: Stage::Verified,
            verified_ms,
            first_message_ms: None,
            whole_state_ms: None,
            resident_ms: None,
            floor_ms: None,
            living_contact: true,
            in_reach: true,
            first_contact_in_reach: true,
            short_of_witnesses: false,
            quorum_ms: None,
            join_quorum_ms: None,
            message_quorum_ms: None,
            undelivered: 0,
            downloaded_bytes: None,
            from_both_sides: false,
            is_the_merge: false,
            requests: 1,
            basis: None,
            certificate_bytes: None,
            default_settings: false,
            misled: None,
            without_notary: None,
            wrong: None,
            error: None,
        }
    }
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
    inboxes: BTreeMap<usize, Inbox>,
    households: BTreeMap<usize, Household>,
    users: BTreeMap<usize, User>,
    spam: Vec<EventId>,
    said: BTreeMap<usize, (f64, EventId)>,
    loads: Vec<Load>,
    audits: Vec<Audit>,
    events: Vec<Pdu>,
    endings: Vec<Ending>,
    timelines: BTreeMap<usize, Timeline>,
    outages: Vec<Outage>,
    usage: Vec<Usage>,
    spent: Vec<(usize, Stretch, Spent)>,
    first_packets_ms: Vec<f64>,
    healed_ms: Vec<Option<f64>>,
    troubles: Vec<String>,
    file_systems: BTreeSet<String>,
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
        let joins = honest.map(|number| sorted.join_row(number, (&cast, &setup), &mut oracle));
        let mut joins = joins.collect::<Result<Vec<_>>>()?;
        sorted.check_inboxes(&mut joins, &cast, &mut oracle)?;
        let users = (0..schedule.users.len()).map(|it| sorted.user_row(it, schedule)).collect();
        let acknowledged = sorted.users.values().filter_map(|user| user.acknowledged);
        let acknowledged = acknowledged.chain(sorted.joins.values().filter_map(|it| it.message));
        let later = sorted.joins.values().filter_map(|it| it.without_notary?.event_id);
        let later = later.chain(sorted.spam.iter().copied());
        let acknowledged = acknowledged.chain(sorted.said.values().copied());
        let lost =
            acknowledged.map(|(_, id)| id).chain(later).filter(|id| !oracle.holds(id)).count();

        let split = Camp::all(&sorted.endings, &sorted.timelines, oracle.events());
        sorted.check_records_are_whole(&oracle);
        let joined = joins.iter().filter(|it| it.verified_ms.is_some()).map(|it| it.server);
        let disagreeing =
            sorted.disagreeing(schedule.honest_residents().chain(joined).collect(), &mut oracle)?;

        let silent = (0..setup.hosts.len()).filter(|host| !sorted.done.contains_key(host));
        sorted
            .troubles
            .extend(silent.map(|host| format!("the records of host {host} are not whole")));
        sorted.usage.retain(|usage| schedule.is_honest(usage.server));
        Ok(Self {
            room_events: setup.stock.events_at_start(&cast, 0),
            room_notaries: !setup.stock.notaries().is_empty(),
            joins,
            users,
            timelines: sorted.timelines,
            inboxes: sorted.inboxes,
            households: sorted.households,
            audits: sorted.audits,
            said: sorted.said.into_iter().map(|(number, (ms, _))| (number, ms)).collect(),
            loads: sorted.loads,
            outages: sorted.outages,
            usage: sorted.usage,
            spent: sorted.spent,
            hosts_sent_mib: sorted.done.into_values().flatten().collect(),
            first_packets_ms: sorted.first_packets_ms,
            healed_ms: sorted.healed_ms,
            lost,
            disagreeing,
            split,
            troubles: sorted.troubles,
            file_systems: sorted.file_systems,
            schedule: cast.schedule,
        })
    }

    pub fn reach(&self) -> Reach<'_> {
        Reach { schedule: &self.schedule, outages: &self.outages }
    }
}

impl Sorted {
    fn new(records: Vec<Record>) -> Result<Self> {
        let mut all = Self::default();
        for record in records {
            match record {
                Record::Setup(setup) => all.setup = Some(setup),
                Record::Join(join) => drop(all.joins.insert(join.arrival, *join)),
                Record::Inbox(it) => drop(all.inboxes.insert(it.server, it)),
                Record::Household(it) => drop(all.households.insert(it.server, it)),
                Record::User(user) => drop(all.users.insert(user.user, user)),
                Record::Spam(events) => all.spam.extend(events),
                Record::Audit(audit) => all.audits.push(audit),
                Record::Said(number, it) => all.said.extend(it.map(|it| (number, it))),
                Record::Load(load) => all.loads.push(load),
                Record::Outage(outage) => all.outages.push(outage),
                Record::Event(json) => all.events.push(Pdu::parse(json.get().as_bytes(), VERSION)?),
                Record::Timeline(it) => drop(all.timelines.insert(it.server, it)),
                Record::Ending(ending) => all.endings.push(ending),
                Record::Usage(usage) => all.usage.push(usage),
                Record::Spent(server, stretch, spent) => all.spent.push((server, stretch, spent)),
                Record::FirstPacket(ms) => all.first_packets_ms.push(ms),
                Record::Healed(ms) => all.healed_ms.push(ms),
                Record::FileSystem(name) => drop(all.file_systems.insert(name)),
                Record::Trouble(text) => all.troubles.push(text),
                Record::Done { host, sent_mib } => drop(all.done.insert(host, sent_mib)),
            }
        }
        all.events.sort_by_key(|event| (event.depth(), event.id()));
        all.endings.sort_by_key(|ending| ending.server);
        let states = all.endings.iter_mut().filter_map(|ending| ending.state.as_mut());
        states.for_each(|state| state.heads.sort_unstable());
        Ok(all)
    }

    /// An event that a resident builds on and nobody has written down would look like a loss.
    fn check_records_are_whole(&mut self, oracle: &Oracle) {
        for Ending { server, state, .. } in &self.endings {
            let mut heads = state.iter().flat_map(|state| &state.heads);
            if self.timelines.contains_key(server) && !heads.all(|head| oracle.holds(head)) {
                self.troubles.push(format!("the records lack events that resident {server} has"));
            }
        }
    }

    /// Residents and members must end with all forward extremities, and none may be stale.
    fn disagreeing(&mut self, mut all: BTreeSet<usize>, oracle: &mut Oracle) -> Result<Vec<usize>> {
        let truth = oracle.current()?;
        for Ending { server, state, .. } in std::mem::take(&mut self.endings) {
            let Some(state) = state else { continue };
            if state.is_fresh()
                && state.heads == truth.heads
                && state.state_hash == truth.state_hash
            {
                all.remove(&server);
            }
        }
        Ok(all.into_iter().collect())
    }

    /// Each timeline and client must show each later message once, with its text and its true state hash.
    fn check_inboxes(&self, rows: &mut [JoinRow], cast: &Cast, oracle: &mut Oracle) -> Result<()> {
        let (authors, mut truths) = (Authors::new(cast), BTreeMap::new());
        for event in &self.events {
            if let Some(arrival) = authors.arrival(event.event_type(), event.sender()) {
                let greeting = cast.greeting(cast.schedule.arrivals[arrival].server);
                truths.insert(arrival, oracle.fingerprints(&event.id(), &greeting)?);
            }
        }
        let acknowledged = self.joins.values().filter(|join| join.message.is_some());
        let made =
            Vec::from_iter(acknowledged.filter_map(|it| Some((it.arrival, it.reached_ms[0]?))));
        let unread = Inbox::default();
        for row in rows.iter_mut().filter(|row| row.verified_ms.is_some()) {
            let own = self.inboxes.get(&row.server).unwrap_or(&unread);
            let clients = self.households.get(&row.server).into_iter().flat_map(|it| &it.inboxes);
            for (inbox, is_client) in clients.map(|it| (it, true)).chain([(own, false)]) {
                if inbox.since_ms.is_none() {
                    row.undelivered += made.len();
                    continue;
                }
                row.undelivered += made.iter().filter(|(it, ms)| inbox.lacks(*it, *ms)).count();
                let shown =
                    (0..cast.schedule.arrivals.len()).filter(|&it| inbox.times_shown(it) > 0);
                let truth: Option<u64> =
                    shown.map(|it| Some((*truths.get(&it)?)?[usize::from(is_client)])).sum();
                if truth != Some(inbox.fingerprints) {
                    row.wrong.get_or_insert(match (truth, is_client) {
                        (Some(_), false) => "its timeline shows a message wrongly or twice",
                        (Some(_), true) => "its /sync shows a message wrongly or twice",
                        (None, _) => "it shows a message that no resident has accepted",
                    });
                }
            }
        }
        Ok(())
    }

    /// Whether a contact could serve or refer a newcomer. Another newcomer must have joined first.
    fn is_in_room(&self, schedule: &Schedule, server: usize, at_ms: f64) -> bool {
        let join = || self.joins.values().find(|it| schedule.arrivals[it.arrival].server == server);
        server < schedule.residents
            || join().and_then(|it| it.reached_ms[0]).is_some_and(|ms| ms <= at_ms)
    }

    fn join_row(
        &self,
        number: usize,
        (cast, setup): (&Cast, &Setup),
        oracle: &mut Oracle,
    ) -> Result<JoinRow> {
        let (schedule, unrecorded) = (&cast.schedule, Join::default());
        let (arrival, join) = (&schedule.arrivals[number], self.joins.get(&number));
        let (join, at_ms) = (join.unwrap_or(&unrecorded), arrival.at_ms as f64);
        let reach = Reach { schedule, outages: &self.outages };
        let mut in_reach =
            Vec::from_iter(arrival.contacts.iter().filter(reach.on_arrival(arrival)));
        in_reach.retain(|&&contact| self.is_in_room(schedule, contact, at_ms));
        let living_contact = !in_reach.is_empty();
        if !setup.stock.notaries().is_empty() && !reach.has_notary(arrival) {
            in_reach.clear();
        }
        let [verified_ms, whole_state_ms, resident_ms] =
            join.reached_ms.map(|reached| reached.map(|ms| since(at_ms, ms)));
        let answer = join.answers.first();
        Ok(JoinRow {
            arrival: number,
            server: arrival.server,
            at_ms: arrival.at_ms,
            until: setup.goals.of(number),
            verified_ms,
            first_message_ms: join.message.map(|(ms, _)| since(at_ms, ms)),
            whole_state_ms,
            resident_ms,
            floor_ms: schedule.floor_ms(arrival),
            living_contact,
            in_reach: !in_reach.is_empty(),
            first_contact_in_reach: arrival
                .contacts
                .first()
                .is_some_and(|it| in_reach.contains(&it)),
            short_of_witnesses: reach.was_long_short_of_witnesses(arrival),
            quorum_ms: reach.lasting_quorum(arrival, at_ms, 0.0).map(|ms| since(at_ms, ms)),
            join_quorum_ms: reach.quorum_for_join(arrival).map(|ms| since(at_ms, ms)),
            message_quorum_ms: join.reached_ms[0]
                .and_then(|sent_ms| reach.quorum_for_message(arrival, sent_ms))
                .map(|ms| since(at_ms, ms)),
            undelivered: 0,
            downloaded_bytes: join.downloaded_bytes,
            from_both_sides: answer.is_some_and(|it| oracle.is_from_both_sides(&it.event_id)),
            is_the_merge: answer.map_or(Ok(false), |it| oracle.is_the_merge(&it.event_id))?,
            requests: join.requests,
            basis: answer.map(|it| it.basis.clone()),
            certificate_bytes: answer.map(|it| it.certificate_bytes),
            default_settings: schedule.servers[arrival.server].default_settings,
            misled: join.misled,
            without_notary: join.without_notary,
            wrong: oracle.fault_in(join, &cast.first_user(arrival.server))?,
            error: join.message_error.clone().or_else(|| join.error.clone()),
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
            in_outage: Reach { schedule, outages: &self.outages }.was_down(
                user.server,
                at_ms,
                until_ms,
            ),
        }
    }
}

fn since(start_ms: f64, end_ms: f64) -> f64 {
    ((end_ms - start_ms) * 10.0).round() / 10.0
}
