//! What the servers of #open-harbor send on a busy day: joins and messages, in bursts, each from a
//! view of the room that is a little out of date.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result};
use rand::Rng;
use rand_chacha::ChaCha8Rng;
use roomstate_event::{EventId, MAX_PREV_EVENTS, Pdu, RoomVersion, SigningKey, Template};
use roomstate_federation::now_ms;
use roomstate_room::{Log, Room};
use roomstate_testkit::generate::Servers;

/// Harborline's rate in the storm: 11 users and 5 servers join each second, and those 5 speak.
pub const BUSY: f64 = 21.0;
/// The events a second of a large room in which little happens.
pub const QUIET: f64 = 2.0;
/// The rate in each second, as a multiple of the mean.
const BURSTS: [f64; 5] = [0.5, 0.5, 3.0, 0.5, 0.5];
const MEAN_LAG_S: f64 = 0.3;
const LONGEST_LAG_S: f64 = 2.0;

/// Writes events on top of a room.
pub struct Traffic {
    servers: Servers,
    random: ChaCha8Rng,
    version: RoomVersion,
    /// The room's ID, and the `auth_events` of a join, of which the join rules come last.
    base: Template,
    /// The forward extremities after each event, with its time in seconds.
    views: Vec<(f64, BTreeSet<(u64, EventId)>)>,
    /// The users who have joined: when, with which event, and on which server.
    users: Vec<(f64, Pdu, usize)>,
    clock: f64,
}

impl Traffic {
    /// Begins at the forward extremities of `room`.
    pub fn new(room: &mut Room<impl Log>, servers: Servers, random: ChaCha8Rng) -> Result<Self> {
        let (heads, version) = (room.heads(), room.version());
        let state = room.state_after(&heads)?;
        let state = room.state(state);
        let entry = |wanted: &str| {
            let found = state.iter().find(|(event_type, ..)| **event_type == *wanted);
            found.map(|(.., id)| *id).context("the room lacks an entry")
        };
        let mut auth_events = vec![entry("m.room.power_levels")?, entry("m.room.join_rules")?];
        if version != RoomVersion::V12 {
            auth_events.insert(0, entry("m.room.create")?);
        }
        let base = Template { room_id: room.room_id().into(), auth_events, ..Template::default() };
        let view = heads.into_iter().map(|id| (room.len() as u64, id)).collect();
        let (views, users) = (vec![(f64::MIN, view)], Vec::new());
        Ok(Self { servers, random, version, base, views, users, clock: 0.0 })
    }

    /// The join of a server's user `bot`, which every later event descends from.
    pub fn admit(&mut self, key: &SigningKey) -> Result<Pdu> {
        let join = self.write(self.join_of("bot", key), key, f64::MAX)?;
        self.views.drain(..self.views.len() - 1);
        self.views[0].0 = f64::MIN;
        Ok(join)
    }

    /// The events of the next seconds, each with the time from now at which it is sent.
    pub fn next(&mut self, seconds: u32, mean_rate: f64) -> Result<Vec<(Duration, Pdu)>> {
        let (start, mut events) = (self.clock, Vec::new());
        while self.clock < start + f64::from(seconds) {
            let rate = mean_rate * BURSTS[self.clock as usize % BURSTS.len()];
            self.clock += self.exponential(1.0 / rate);
            events.push((Duration::from_secs_f64(self.clock - start), self.event()?));
        }
        Ok(events)
    }

    fn event(&mut self) -> Result<Pdu> {
        let seen_until = self.clock - self.exponential(MEAN_LAG_S).min(LONGEST_LAG_S);
        let speakers = self.users.partition_point(|(joined, ..)| *joined <= seen_until);
        if speakers == 0 || self.random.random_bool(0.5) {
            let server = self.servers.pick(&mut self.random);
            let key = self.servers.signing_keys()[server].clone();
            let template = self.join_of(&format!("guest{}", self.users.len()), &key);
            let join = self.write(template, &key, seen_until)?;
            self.users.push((self.clock, join.clone(), server));
            return Ok(join);
        }
        // A few users say most, and a few messages are long.
        let speaker = (speakers as f64).powf(self.random.random()) as usize - 1;
        let length = (40.0 / self.random.random_range(0.005..1.0)) as usize;
        let body: String = (0..length).map(|_| self.random.random_range('a'..='z')).collect();
        let (_, join, server) = &self.users[speaker];
        let mut template = Template {
            sender: join.sender().into(),
            event_type: "m.room.message".into(),
            content: format!(r#"{{"body":"{body}","msgtype":"m.text"}}"#),
            ..self.base.clone()
        };
        template.auth_events.pop();
        template.auth_events.push(join.id());
        self.write(template, &self.servers.signing_keys()[*server].clone(), seen_until)
    }

    fn join_of(&self, localpart: &str, key: &SigningKey) -> Template {
        let user = format!("@{localpart}:{}", key.server());
        Template {
            sender: user.clone(),
            event_type: "m.room.member".into(),
            state_key: Some(user),
            content: format!(r#"{{"displayname":"{localpart}","membership":"join"}}"#),
            ..self.base.clone()
        }
    }

    /// Signs an event whose parents are the forward extremities of an earlier moment.
    fn write(&mut self, mut template: Template, key: &SigningKey, seen_until: f64) -> Result<Pdu> {
        let seen = &self.views[self.views.partition_point(|(at, _)| *at <= seen_until) - 1].1;
        let parents = Vec::from_iter(seen.iter().take(MAX_PREV_EVENTS).copied());
        template.prev_events = parents.iter().map(|(_, id)| *id).collect();
        template.depth = parents.last().map_or(0, |(depth, _)| depth + 1);
        template.origin_server_ts = now_ms();
        let event = template.build(self.version)?.sign(key);
        let mut view = self.views[self.views.len() - 1].1.clone();
        view.retain(|head| !parents.contains(head));
        view.insert((event.depth(), event.id()));
        self.views.push((self.clock, view));
        Ok(event)
    }

    fn exponential(&mut self, mean: f64) -> f64 {
        -(1.0 - self.random.random::<f64>()).ln() * mean
    }
}
