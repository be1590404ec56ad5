//! When each resident had which event, found out without giving its room any work.
//!
//! While the storm runs, only the number of resolved events is read. A server exports its events
//! in the order in which it resolved them, so afterwards that gives each event its time.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use anyhow::Result;
use roomstate_event::{EventId, Pdu};
use serde_json::value::RawValue;
use tokio::time::sleep;

use super::api::Api;
use super::cast::Cast;
use super::clock::Clock;
use super::inbox::Authors;
use super::moderation::MARK;
use super::records::{Record, Timeline};
use super::schedule::Schedule;
use super::stock::{Preamble, Stock, VERSION};
use super::wide::note_remark;

/// Times of arrival are late by up to this much.
const POLL: Duration = Duration::from_millis(50);

/// Across hosts, so many residents write each event down, besides the one that made it.
const SCRIBES: usize = 8;

/// Decides which exported events go into a host's records.
pub struct Scribes {
    /// The honest residents, if they take turns. All events from each of 1,000 hosts would be
    /// gigabytes. The report notices if the turns have missed an event that a resident builds on.
    turns: Option<Vec<usize>>,
    written: HashSet<String>,
}

impl Scribes {
    pub fn new(schedule: &Schedule, is_across_hosts: bool) -> Self {
        let turns = is_across_hosts.then(|| schedule.honest_residents().collect());
        Self { turns, written: HashSet::new() }
    }

    /// The event's record, unless this host has written it, or this server leaves it to others.
    fn record(&mut self, event: &Pdu, server: usize, is_own: bool) -> Result<Option<Record>> {
        let [a, b, c, ..] = *event.id().as_bytes();
        let first = u32::from_be_bytes([0, a, b, c]) as usize;
        let is_its_turn = self.turns.as_ref().is_none_or(|all| {
            (0..SCRIBES).any(|it| all[(first + it * all.len() / SCRIBES) % all.len()] == server)
        });
        let json = event.to_json();
        let is_due = (is_own || is_its_turn) && self.written.insert(json.clone());
        Ok(is_due.then(|| RawValue::from_string(json)).transpose()?.map(Record::Event))
    }
}

/// Which of the two sides' tips are among each event's ancestors.
pub struct Descent(HashMap<EventId, [bool; 2]>);

impl Descent {
    pub fn new(Preamble { tips, .. }: &Preamble) -> Self {
        Self([(tips[0].id(), [true, false]), (tips[1].id(), [false, true])].into())
    }

    /// Takes events with their ancestors first.
    pub fn add(&mut self, event: &Pdu) {
        let parents = || event.prev_events().iter().filter_map(|id| self.0.get(id));
        let sides = [0, 1].map(|side| parents().any(|sides| sides[side]));
        self.0.entry(event.id()).or_insert(sides);
    }

    pub fn is_from_both(&self, id: &EventId) -> bool {
        self.0.get(id) == Some(&[true; 2])
    }
}

/// One resident's count of events, each time that it was seen to change.
pub struct Observer {
    pub server: usize,
    counts: Vec<(u32, usize)>,
}

impl Observer {
    pub fn new(server: usize) -> Self {
        Self { server, counts: Vec::new() }
    }

    /// Runs until it is dropped.
    pub async fn watch(&mut self, api: &Api, clock: Clock) {
        loop {
            if let Some(count) = api.resolved().await
                && self.counts.last().is_none_or(|&(_, last)| count > last)
            {
                self.counts.push((clock.now_ms() as u32, count));
            }
            sleep(POLL).await;
        }
    }

    /// The resident's timeline, and its share of the events that the storm has made.
    pub async fn records(
        &self,
        api: &Api,
        cast: &Cast,
        stock: &Stock,
        preamble: &Preamble,
        scribes: &mut Scribes,
    ) -> Result<Vec<Record>> {
        let schedule = &cast.schedule;
        let probes = (0..schedule.users.len()).step_by(schedule.probe_stride());
        let probes: HashMap<_, _> = probes.map(|user| cast.user(user)).zip(0..).collect();
        let (probes_ms, mut descent) = (vec![None; probes.len()], Descent::new(preamble));
        let authors = Authors::new(cast);
        let messages_ms = vec![None; authors.probes()];
        let (server, talk_ms) = (self.server, vec![None; schedule.talk().len()]);
        let mut timeline =
            Timeline { server, probes_ms, messages_ms, talk_ms, merged_ms: None, events: 0 };
        let origins: HashSet<_> = (0..schedule.servers.len()).map(|it| cast.name(it)).collect();
        let name = cast.name(self.server);

        let mut position = stock.events_at_start(cast, schedule.side(self.server));
        let (mut lines, mut records) = (api.export(position).await?, Vec::new());
        while let Some(line) = lines.next().await? {
            let event = Pdu::parse(line.trim_ascii_end(), VERSION)?;
            let seen = self.counts.partition_point(|&(_, count)| count <= position);
            let seen_ms = self.counts.get(seen).map(|&(ms, _)| ms);
            descent.add(&event);
            if descent.is_from_both(&event.id()) {
                timeline.merged_ms = timeline.merged_ms.or(seen_ms);
            }
            if let Some(&probe) = probes.get(event.sender()) {
                timeline.probes_ms[probe] = timeline.probes_ms[probe].or(seen_ms);
            }
            let arrival = authors.arrival(event.event_type(), event.sender());
            if let Some(probe) = arrival.and_then(|it| authors.probe(it)) {
                timeline.messages_ms[probe] = timeline.messages_ms[probe].or(seen_ms);
            }
            note_remark(&mut timeline.talk_ms, event.event_type(), seen_ms);
            if origins.contains(event.origin()) {
                records.extend(scribes.record(&event, self.server, event.origin() == name)?);
            } else if memchr::memmem::find(&line, MARK.as_bytes()).is_some() {
                let is_own = schedule.spam.iter().any(|it| it.server == self.server);
                records.extend(scribes.record(&event, self.server, is_own)?);
            }
            position += 1;
        }
        timeline.events = position;
        records.push(Record::Timeline(timeline));
        Ok(records)
    }
}
