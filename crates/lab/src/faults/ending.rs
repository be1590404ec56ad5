//! When the faults are over: waits until the servers agree, and takes down what each holds.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::Range;
use std::time::Duration;

use anyhow::Result;
use rayon::prelude::*;
use roomstate_event::{EventId, Pdu};
use tokio::time::{Instant, sleep_until};

use super::clients::{Clients, Wanted, in_time};
use super::record::{Asked, Call, Got, Holding, Micros};
use super::reply::parse;
use super::rooms::TestRoom;
use crate::api::room_path;
use crate::testbed::blocking;

const FIRST_PAUSE: Duration = Duration::from_millis(200);
const LONGEST_PAUSE: Duration = Duration::from_secs(3);
const LINES_AT_ONCE: usize = 1 << 14;

/// The end of a run.
pub struct Ending<'a> {
    pub clients: &'a Clients,
    pub export_patience: Duration,
}

impl Ending<'_> {
    /// Gives the time at which the servers agreed and had all that was acknowledged, or else says
    /// what was amiss at the deadline.
    pub async fn converge(&self, deadline: Instant) -> Result<Micros, String> {
        let mut pause = FIRST_PAUSE;
        loop {
            let is_late = Instant::now() >= deadline;
            match self.look(is_late).await {
                Err(_) if !is_late => sleep_until(deadline.min(Instant::now() + pause)).await,
                outcome => return outcome,
            }
            pause = pause.mul_f64(1.2).min(LONGEST_PAUSE);
        }
    }

    async fn look(&self, is_last: bool) -> Result<Micros, String> {
        let (extremities, time) = (self.agreement().await, self.clients.now());
        if extremities.is_ok() || is_last {
            let taken = self.take_holdings().await;
            extremities.clone().and(taken)?;
        }
        // A late request may bring another event at any time, so this is asked before the last look.
        for (room, TestRoom { home, .. }) in self.clients.rooms.iter().enumerate() {
            if let Some(home) = home.filter(|_| extremities.is_ok()) {
                self.clients.ask(home, room, None, Wanted::History).await;
            }
        }
        let is_steady = extremities? == self.agreement().await?;
        is_steady.then_some(time).ok_or("the forward extremities still move".into())
    }

    /// Residents hold every room, and newcomers are sure to be let into those that servers made.
    fn holders(&self, room: usize) -> Range<usize> {
        let Clients { rooms, cast, .. } = self.clients;
        0..if rooms[room].home.is_some() { cast.honest() } else { cast.residents }
    }

    /// Each room's forward extremities, if all servers are ready and give the same.
    async fn agreement(&self) -> Result<Vec<String>, String> {
        for server in 0..self.clients.cast.honest() {
            if !self.clients.says_yes(server, "/ready").await {
                return Err(format!("server {server} is not ready"));
            }
        }
        let mut agreed = Vec::new();
        for room in 0..self.clients.rooms.len() {
            let mut views: BTreeMap<String, Vec<usize>> = BTreeMap::new();
            for server in self.holders(room) {
                match self.clients.ask(server, room, None, Wanted::None).await {
                    Got::State(it) => views.entry(format!("{:?}", it.at)).or_default().push(server),
                    other => {
                        return Err(format!("in room {room}, server {server} gives {other:?}"));
                    }
                }
            }
            if views.len() > 1 {
                let groups = views.values();
                return Err(format!("in room {room} these have different extremities: {groups:?}"));
            }
            agreed.extend(views.into_keys());
            for server in self.holders(room).end..self.clients.cast.honest() {
                self.follows_posted_room(server, room, &agreed[room]).await?;
            }
        }
        Ok(agreed)
    }

    /// A newcomer that has joined a posted room has the residents' extremities. If the room's own
    /// story has removed it, it may say instead that it has not caught up, or refuse.
    async fn follows_posted_room(
        &self,
        server: usize,
        room: usize,
        agreed: &str,
    ) -> Result<(), String> {
        let is_join = |call: &Call| {
            (call.server, call.room, &call.asked) == (server, room, &Asked::Join)
                && call.state().is_some()
        };
        if !self.clients.record().calls.iter().any(is_join) {
            return Ok(());
        }
        let got = self.clients.ask(server, room, None, Wanted::None).await;
        let admits_it = match &got {
            Got::State(own) if format!("{:?}", own.at) == agreed => return Ok(()),
            Got::State(own) => own.caught_up == Some(false),
            other => matches!(other, Got::Forbidden | Got::Busy { .. }),
        };
        match admits_it && self.is_out(server, room).await {
            true => Ok(()),
            false => Err(format!("in room {room}, the newcomer {server} differs: {got:?}")),
        }
    }

    /// Whether the first resident says that a newcomer's user is not joined.
    async fn is_out(&self, newcomer: usize, room: usize) -> bool {
        let user = self.clients.user("new", newcomer);
        let query = format!("entry?type=m.room.member&state_key={user}&inline=false");
        let path = room_path(&self.clients.rooms[room].id, &query);
        let entry = self.clients.fetch(0, &path, None).await.and_then(|body| parse(&body));
        entry.is_ok_and(|it| it["event"]["content"]["membership"] != "join")
    }

    /// Exports every room from every holder.
    async fn take_holdings(&self) -> Result<(), String> {
        let (mut holdings, mut outcome) = (Vec::new(), Ok(()));
        for room in 0..self.clients.rooms.len() {
            let mut exports = Vec::new();
            for server in self.holders(room) {
                match in_time(self.export_patience, self.export(server, room)).await {
                    Ok(holding) => exports.push(holding),
                    Err(got) => outcome = Err(format!("server {server} exports {got:?}")),
                }
            }
            outcome = outcome.and(self.compare(room, &exports));
            holdings.extend(exports);
        }
        self.clients.record().holdings = holdings;
        for room in 0..self.clients.rooms.len() {
            for server in self.holders(room).end..self.clients.cast.honest() {
                let export = in_time(self.export_patience, self.export(server, room)).await;
                self.clients.record().at_newcomers.extend(export.unwrap_or_default().events);
            }
        }
        outcome
    }

    /// Each export must have every acknowledged event, and none twice. Rejected events are in
    /// nobody's forward extremities, and must get to every replica too.
    fn compare(&self, room: usize, exports: &[Holding]) -> Result<(), String> {
        let record = self.clients.record();
        let saved = record.calls.iter().filter(|call| call.room == room).flat_map(Call::saved);
        let saved: BTreeSet<&EventId> = saved.collect();
        let at_replicas = exports.iter().filter(|it| it.server < record.replicas);
        let replicated = at_replicas.flat_map(|it| &it.events).chain(saved.clone()).collect();
        for Holding { server, events, .. } in exports {
            let wanted = if *server < record.replicas { &replicated } else { &saved };
            let has = BTreeSet::from_iter(events);
            if let Some(lacking) = wanted.difference(&has).next() {
                return Err(format!("in room {room}, server {server} has not resolved {lacking}"));
            } else if has.len() < events.len() {
                return Err(format!("in room {room}, server {server} exports an event twice"));
            }
        }
        Ok(())
    }

    /// Events that the clients did not know of are kept, for the offline resolution.
    async fn export(&self, server: usize, room: usize) -> Result<Holding, Got> {
        let (clients, test_room) = (self.clients, &self.clients.rooms[room]);
        let mut reply = clients.open(server, &room_path(&test_room.id, "export"), None).await?;
        let made = clients.made().clone();
        let made = made.iter().filter(|(number, _)| *number == room).map(|(_, event)| event);
        let known: HashMap<_, _> =
            test_room.events.iter().chain(made).map(|it| (it.id(), it)).collect();
        let mut holding = Holding { server, room, ..Holding::default() };
        let (mut lines, mut has_ended) = (Vec::new(), false);
        while !has_ended {
            let line = reply.line().await?;
            has_ended = line.is_none();
            lines.extend(line.map(|line| String::from_utf8_lossy(&line).trim_end().to_owned()));
            if has_ended || lines.len() == LINES_AT_ONCE {
                blocking(|| self.read(&std::mem::take(&mut lines), &known, &mut holding));
            }
        }
        Ok(holding)
    }

    fn read(&self, lines: &[String], known: &HashMap<EventId, &Pdu>, holding: &mut Holding) {
        let (clients, room) = (self.clients, holding.room);
        let check = |line: &String| -> Result<Pdu> {
            let event = Pdu::parse(line.as_bytes(), clients.rooms[room].version)?;
            let is_as_sent = known.get(&event.id()).is_some_and(|sent| sent.to_json() == *line);
            if !is_as_sent && !clients.hostile.iter().any(|name| name == event.origin()) {
                event.verify(&clients.keys)?;
            }
            Ok(event)
        };
        for (event, line) in lines.par_iter().map(check).collect::<Vec<_>>().into_iter().zip(lines)
        {
            holding.blank.extend(event.iter().filter(|it| !it.is_whole()).map(Pdu::id));
            match event {
                Ok(event) if known.contains_key(&event.id()) => holding.events.push(event.id()),
                Ok(event) => {
                    holding.events.push(event.id());
                    clients.made().push((room, event));
                }
                Err(error) => holding.damaged.push(format!("{error}: {line}")),
            }
        }
    }
}
